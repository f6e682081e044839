//! Stands in for signatures. A simulated node has no way to sign but through its own notary, so a checksum is enough.

use std::hash::{Hash, Hasher};

use bytes::Bytes;
use tidemark_base::Tick;
use tidemark_core::Notary;

/// Signs as the node with this name.
pub struct NameNotary(pub String);

impl Notary for NameNotary {
    fn sign(&self, statement: &[u8]) -> Bytes {
        checksum(&self.0, statement).to_vec().into()
    }

    fn verify(&self, signer: &str, statement: &[u8], signature: &[u8], _: Tick) -> bool {
        checksum(signer, statement) == signature
    }
}

fn checksum(signer: &str, statement: &[u8]) -> [u8; 8] {
    let mut hasher = rustc_hash::FxHasher::default();
    (signer, statement).hash(&mut hasher);
    hasher.finish().to_be_bytes()
}
