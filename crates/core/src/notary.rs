//! Signatures, which the driver provides because it has the keys.

use bytes::Bytes;
use tidemark_base::Tick;

/// Signs with a key that only this node has, and checks other nodes' signatures.
pub trait Notary: Send + Sync {
    fn sign(&self, statement: &[u8]) -> Bytes;

    /// `signer` is a node's name. A signature outlives its key's validity, if the statement is `dated` from before the end of that.
    fn verify(&self, signer: &str, statement: &[u8], signature: &[u8], dated: Tick) -> bool;
}
