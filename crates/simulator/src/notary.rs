//! Stands in for signatures and seals. A simulated node has no way to sign but through its own notary, so a checksum is enough.

use std::hash::{Hash, Hasher};

use bytes::Bytes;
use tidemark_base::Tick;
use tidemark_core::{Notary, Seal};

/// Signs as the node with this name.
pub struct NameNotary(pub String);

impl Notary for NameNotary {
    fn sign(&self, statement: &[u8]) -> Bytes {
        checksum(&self.0, statement).to_vec().into()
    }

    fn verify(&self, signer: &str, statement: &[u8], signature: &[u8], _: Tick) -> bool {
        checksum(signer, statement) == signature
    }

    fn draw_key(&self) -> [u8; 16] {
        u128::from(self.stamp(self.0.as_bytes(), b"key")).to_le_bytes()
    }

    fn stamp(&self, key: &[u8], statement: &[u8]) -> u64 {
        checksum("stamp", &[key, statement].concat()).iter().fold(0, |all, &byte| all << 8 | u64::from(byte))
    }

    fn introduction(&self) -> Bytes {
        self.sign(b"introduction")
    }

    fn seal_with(&self, node: &str, introduction: &[u8]) -> Option<Box<dyn Seal>> {
        let pair = format!("{} {}", node.min(&self.0), node.max(&self.0));
        self.verify(node, b"introduction", introduction, Tick(0)).then(|| Box::new(PairSeal(pair)) as _)
    }
}

/// Has the names of its two nodes.
struct PairSeal(String);

impl Seal for PairSeal {
    fn close(&self, contents: &[u8]) -> Bytes {
        [contents, &checksum(&self.0, contents)].concat().into()
    }

    fn open(&self, sealed: &[u8]) -> Option<Bytes> {
        let (contents, sum) = sealed.split_last_chunk()?;
        (checksum(&self.0, contents) == *sum).then(|| Bytes::copy_from_slice(contents))
    }
}

fn checksum(signer: &str, statement: &[u8]) -> [u8; 8] {
    let mut hasher = rustc_hash::FxHasher::default();
    (signer, statement).hash(&mut hasher);
    hasher.finish().to_be_bytes()
}
