//! What is kept of a password: enough to check a SCRAM proof (RFC 5802), and not enough to make one.

use std::fmt;
use std::num::NonZeroU32;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use minicbor::{Decode, Encode};
use ring::{digest, hmac, pbkdf2};

/// PostgreSQL's count.
const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).expect("it is not zero");

#[derive(Clone, PartialEq, Eq, Encode, Decode)]
pub struct Verifier {
    #[n(0)]
    pub iterations: NonZeroU32,
    #[cbor(n(1), with = "minicbor::bytes")]
    pub salt: Vec<u8>,
    #[cbor(n(2), with = "minicbor::bytes")]
    pub stored_key: [u8; 32],
    #[cbor(n(3), with = "minicbor::bytes")]
    pub server_key: [u8; 32],
}

impl Verifier {
    /// What [`Self::new`] costs, in units of [`tidemark_base::Access::spend`].
    pub(super) const COST: u32 = 50_000;

    pub fn new(password: &str, salt: [u8; 16]) -> Self {
        let password = super::saslprep::prepared(password);
        let mut salted = [0; 32];
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, ITERATIONS, &salt, password.as_bytes(), &mut salted);
        let salted = hmac::Key::new(hmac::HMAC_SHA256, &salted);
        let stored_key = digest::digest(&digest::SHA256, hmac::sign(&salted, b"Client Key").as_ref());
        let key = |bytes: &[u8]| bytes.try_into().expect("SHA-256 gives 32 bytes");
        let (stored_key, server_key) = (key(stored_key.as_ref()), key(hmac::sign(&salted, b"Server Key").as_ref()));
        Self { iterations: ITERATIONS, salt: salt.into(), stored_key, server_key }
    }

    /// Looks like any other to a client, and fits no password that anyone can find.
    pub fn decoy(salt: [u8; 16]) -> Self {
        Self { iterations: ITERATIONS, salt: salt.into(), stored_key: [0; 32], server_key: [0; 32] }
    }

    /// The form that [`Self::parse`] reads.
    pub fn to_text(&self) -> String {
        let [salt, stored_key, server_key] =
            [&self.salt[..], &self.stored_key, &self.server_key].map(|bytes| BASE64_STANDARD.encode(bytes));
        format!("SCRAM-SHA-256${}:{salt}${stored_key}:{server_key}", self.iterations)
    }

    /// PostgreSQL's text form, which psql's `\password` sends so that the password itself never travels.
    pub fn parse(text: &str) -> Option<Self> {
        let (parameters, keys) = text.strip_prefix("SCRAM-SHA-256$")?.split_once('$')?;
        let ((iterations, salt), (stored_key, server_key)) = (parameters.split_once(':')?, keys.split_once(':')?);
        let decode = |text| BASE64_STANDARD.decode(text).ok();
        Some(Self {
            iterations: iterations.parse().ok()?,
            salt: decode(salt)?,
            stored_key: decode(stored_key)?.try_into().ok()?,
            server_key: decode(server_key)?.try_into().ok()?,
        })
    }
}

impl fmt::Debug for Verifier {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Verifier").finish_non_exhaustive()
    }
}
