//! The kinds of ECDSA signature that a company's authority may put on a certificate, and that ring cannot check.

use std::sync::OnceLock;

use p256::ecdsa::signature::Error;
use p256::ecdsa::signature::hazmat::PrehashVerifier;
use ring::digest::{self, SHA256, SHA384, SHA512};
use tokio_rustls::rustls::crypto::WebPkiSupportedAlgorithms;
use tokio_rustls::rustls::pki_types::alg_id::{
    ECDSA_P256, ECDSA_P384, ECDSA_P521, ECDSA_SHA256, ECDSA_SHA384, ECDSA_SHA512,
};
use tokio_rustls::rustls::pki_types::{AlgorithmIdentifier, InvalidSignature, SignatureVerificationAlgorithm};

/// Takes a public key, a digest and a signature.
type Check = fn(&[u8], &[u8], &[u8]) -> Result<(), Error>;

#[derive(Debug)]
struct Ecdsa {
    curve: AlgorithmIdentifier,
    kind: AlgorithmIdentifier,
    hash: &'static digest::Algorithm,
    check: Check,
}

macro_rules! check_with {
    ($curve:ident) => {
        |key, digest, signature| {
            let key = $curve::ecdsa::VerifyingKey::from_sec1_bytes(key)?;
            key.verify_prehash(digest, &$curve::ecdsa::Signature::from_der(signature)?)
        }
    };
}

static OTHERS: [Ecdsa; 5] = [
    Ecdsa { curve: ECDSA_P256, kind: ECDSA_SHA512, hash: &SHA512, check: check_with!(p256) },
    Ecdsa { curve: ECDSA_P384, kind: ECDSA_SHA512, hash: &SHA512, check: check_with!(p384) },
    Ecdsa { curve: ECDSA_P521, kind: ECDSA_SHA256, hash: &SHA256, check: check_with!(p521) },
    Ecdsa { curve: ECDSA_P521, kind: ECDSA_SHA384, hash: &SHA384, check: check_with!(p521) },
    Ecdsa { curve: ECDSA_P521, kind: ECDSA_SHA512, hash: &SHA512, check: check_with!(p521) },
];

/// Adds them to ring's, for certificates only. A node signs its handshakes with ring.
pub(crate) fn add_to(of_ring: &mut WebPkiSupportedAlgorithms) {
    static ALL: OnceLock<Vec<&dyn SignatureVerificationAlgorithm>> = OnceLock::new();
    let others = OTHERS.iter().map(|it| it as &dyn SignatureVerificationAlgorithm);
    of_ring.all = ALL.get_or_init(|| of_ring.all.iter().copied().chain(others).collect());
}

impl SignatureVerificationAlgorithm for Ecdsa {
    fn verify_signature(&self, key: &[u8], message: &[u8], signature: &[u8]) -> Result<(), InvalidSignature> {
        // The library refuses a digest of under half the curve's size. Leading zeros leave it the same number.
        let mut padded = [0; digest::SHA512_OUTPUT_LEN];
        padded[digest::SHA512_OUTPUT_LEN - self.hash.output_len()..]
            .copy_from_slice(digest::digest(self.hash, message).as_ref());
        (self.check)(key, &padded, signature).map_err(|_| InvalidSignature)
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        self.curve
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        self.kind
    }
}
