//! Signatures and seals, which the driver provides because it has the keys.

use bytes::Bytes;
use tidemark_base::Tick;

/// Signs with a key that only this node has, and checks other nodes' signatures.
pub trait Notary: Send + Sync {
    fn sign(&self, statement: &[u8]) -> Bytes;

    /// `signer` is a node's name. A signature outlives its key's validity, if the statement is `dated` from before the end of that.
    fn verify(&self, signer: &str, statement: &[u8], signature: &[u8], dated: Tick) -> bool;

    /// A new secret, for [`Self::stamp`].
    fn draw_key(&self) -> [u8; 16];

    /// What nobody can work out without `key`. It is the same at every node and in every release.
    fn stamp(&self, key: &[u8], statement: &[u8]) -> u64;

    /// What another node needs to make its [`Seal`] with this one. It is no secret. It changes with the certificate, but a seal
    /// lasts until this node stops.
    fn introduction(&self) -> Bytes;

    /// `None` unless the node with this name made the introduction.
    fn seal_with(&self, node: &str, introduction: &[u8]) -> Option<Box<dyn Seal>>;
}

/// Shared by two nodes. No third can read, make or alter what it closes.
pub trait Seal: Send {
    fn close(&self, contents: &[u8]) -> Bytes;

    /// Opens what either of the two has closed.
    fn open(&self, sealed: &[u8]) -> Option<Bytes>;
}
