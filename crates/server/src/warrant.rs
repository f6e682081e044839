//! A *warrant* is the operator's signature on the removal of a lost site. Any survivor can show it to that site, and none can forge it.
//! An [appointment](tidemark_base::Appointment) is signed in the same way, so that a site can check it without being shown the token.
//!
//! The key pair is derived from the `placement_token`, of which a node's files have only the public key and a digest.

use ring::hmac;
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use tidemark_base::Warrant;
use tidemark_base::encoding::{self, Encodable};

pub fn public_key(placement_token: &[u8]) -> Vec<u8> {
    key_pair(placement_token).public_key().as_ref().to_vec()
}

/// `subject` is a site's name, an appointment, or the heirs of a removal that is to come. No encoding of one is that of another.
pub fn sign(placement_token: &[u8], cluster_id: Option<&str>, subject: impl Encodable) -> Warrant {
    let signature = key_pair(placement_token).sign(&encoding::encode(&(cluster_id, subject)));
    Warrant(signature.as_ref().try_into().expect("an Ed25519 signature has 64 bytes"))
}

pub fn is_genuine(warrant: &Warrant, public_key: &[u8], cluster_id: Option<&str>, subject: impl Encodable) -> bool {
    UnparsedPublicKey::new(&ED25519, public_key).verify(&encoding::encode(&(cluster_id, subject)), &warrant.0).is_ok()
}

/// The token is the message. As a key, a long one would stand for its SHA-256 digest, which every node has.
fn key_pair(placement_token: &[u8]) -> Ed25519KeyPair {
    let seed = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, b"tidemark warrant"), placement_token);
    Ed25519KeyPair::from_seed_unchecked(seed.as_ref()).expect("any 32 bytes are a seed")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_warrant_holds_only_for_its_token_its_cluster_and_its_site() {
        let holds = |warrant| is_genuine(&warrant, &public_key(b"token"), Some("one"), "A");
        assert!(holds(sign(b"token", Some("one"), "A")));
        assert!(!holds(sign(b"guess", Some("one"), "A")));
        assert!(!holds(sign(b"token", Some("two"), "A")));
        assert!(!holds(sign(b"token", Some("one"), "B")));
        assert!(!holds(Warrant([0; 64])));
    }
}
