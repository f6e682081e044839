//! The client's side of SCRAM-SHA-256 (RFC 5802, RFC 7677), remembering the salted password.
//!
//! Deriving it costs about a millisecond, and the libraries do so for every connection. Passwords are not
//! normalised with SASLprep, which changes no ASCII password.

use std::io;
use std::num::NonZeroU32;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use parking_lot::Mutex;
use ring::rand::{SecureRandom, SystemRandom};
use ring::{digest, hmac, pbkdf2};
use x509_cert::der::Decode;
use x509_cert::der::oid::db::rfc5912 as oids;

const BOUND_MECHANISM: &str = "SCRAM-SHA-256-PLUS";
const ITERATIONS_MAX: u32 = 100_000;
const REMEMBERED_MAX: usize = 1024;

pub struct Scram {
    /// Says whether the proof is bound to the server's certificate.
    header: &'static str,
    /// The digest of that certificate, if so.
    binding: Vec<u8>,
    /// The first message without its channel-binding header.
    first_bare: String,
}

pub struct Proof {
    pub message: String,
    pub expected_reply: String,
}

/// The certificate's digest by the hash of its own signature (RFC 5929), for the kinds with which a node offers binding.
fn end_point(certificate: &[u8]) -> io::Result<Vec<u8>> {
    let hash = match x509_cert::Certificate::from_der(certificate).map_err(io::Error::other)?.signature_algorithm.oid {
        oids::SHA_384_WITH_RSA_ENCRYPTION | oids::ECDSA_WITH_SHA_384 => &digest::SHA384,
        oids::SHA_512_WITH_RSA_ENCRYPTION | oids::ECDSA_WITH_SHA_512 => &digest::SHA512,
        _ => &digest::SHA256,
    };
    Ok(digest::digest(hash, certificate).as_ref().to_vec())
}

impl Scram {
    /// With TLS, the proof is bound to the server's `certificate`, so that server cannot pass it on to another. If it does not
    /// offer that, the proof says so, and no server that does offer it takes the proof.
    pub fn new(certificate: Option<&[u8]>, mechanisms: &[&str]) -> io::Result<Self> {
        let (header, binding) = match certificate {
            Some(certificate) if mechanisms.contains(&BOUND_MECHANISM) => {
                ("p=tls-server-end-point,,", end_point(certificate)?)
            }
            Some(_) => ("y,,", Vec::new()),
            None => ("n,,", Vec::new()),
        };
        let mut nonce = [0; 18];
        SystemRandom::new().fill(&mut nonce).map_err(|_| io::Error::other("no randomness"))?;
        Ok(Self { header, binding, first_bare: format!("n=,r={}", STANDARD.encode(nonce)) })
    }

    pub fn mechanism(&self) -> &'static str {
        if self.binding.is_empty() { "SCRAM-SHA-256" } else { BOUND_MECHANISM }
    }

    pub fn first(&self) -> String {
        format!("{}{}", self.header, self.first_bare)
    }

    pub fn prove(&self, password: &str, challenge: &[u8]) -> io::Result<Proof> {
        self.try_prove(password, challenge).ok_or_else(|| io::Error::other("a malformed SCRAM challenge"))
    }

    fn try_prove(&self, password: &str, challenge: &[u8]) -> Option<Proof> {
        let challenge = str::from_utf8(challenge).ok()?;
        let field = |message: &str, name| message.split(',').find_map(|part| part.strip_prefix(name)).map(String::from);
        let own_nonce = field(&self.first_bare, "r=")?;
        let nonce = field(challenge, "r=").filter(|nonce| nonce.starts_with(&own_nonce))?;
        let salted = salted_password(Derivation {
            password: password.to_owned(),
            salt: STANDARD.decode(field(challenge, "s=")?).ok()?,
            iterations: NonZeroU32::new(
                field(challenge, "i=")?.parse().ok().filter(|count| *count <= ITERATIONS_MAX)?,
            )?,
        });

        let without_proof =
            format!("c={},r={nonce}", STANDARD.encode([self.header.as_bytes(), &self.binding].concat()));
        let transcript = format!("{},{challenge},{without_proof}", self.first_bare);
        let client_key = sign(&salted, "Client Key");
        let signature = sign(digest::digest(&digest::SHA256, client_key.as_ref()).as_ref(), &transcript);
        let proof: Vec<u8> = client_key.as_ref().iter().zip(signature.as_ref()).map(|(a, b)| a ^ b).collect();
        Some(Proof {
            message: format!("{without_proof},p={}", STANDARD.encode(proof)),
            expected_reply: format!("v={}", STANDARD.encode(sign(sign(&salted, "Server Key").as_ref(), &transcript))),
        })
    }
}

#[derive(PartialEq)]
struct Derivation {
    password: String,
    salt: Vec<u8>,
    iterations: NonZeroU32,
}

fn salted_password(from: Derivation) -> [u8; 32] {
    static REMEMBERED: Mutex<Vec<(Derivation, [u8; 32])>> = Mutex::new(Vec::new());
    let mut remembered = REMEMBERED.lock();
    if let Some((_, salted)) = remembered.iter().find(|(known, _)| *known == from) {
        return *salted;
    }
    let mut salted = [0; 32];
    pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, from.iterations, &from.salt, from.password.as_bytes(), &mut salted);
    if remembered.len() == REMEMBERED_MAX {
        remembered.clear();
    }
    remembered.push((from, salted));
    salted
}

fn sign(key: &[u8], text: &str) -> hmac::Tag {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), text.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_the_test_vector_of_rfc_7677_fresh_and_remembered() {
        let scram = Scram { first_bare: "n=user,r=rOprNGfwEbeRWgbNEkqO".into(), ..Scram::new(None, &[]).unwrap() };
        let challenge = b"r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096";
        for _ in 0..2 {
            let proof = scram.prove("pencil", challenge).unwrap();
            assert!(proof.message.ends_with(",p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ="));
            assert_eq!(proof.expected_reply, "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
        }
        assert!(scram.prove("pencil", b"r=another,s=AAAA,i=4096").is_err());
    }
}
