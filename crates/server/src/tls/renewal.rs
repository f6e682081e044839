//! The credentials in force, which SIGHUP replaces all at once or not at all. Open connections of clients keep those that they began with.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use tidemark_base::Tick;
use tidemark_core::{Notary, Seal};
use tidemark_front::Tls;
use tokio::sync::watch;

use super::Credentials;

pub struct Certificates {
    folder: PathBuf,
    node: String,
    current: RwLock<Arc<Credentials>>,
    for_clients: watch::Sender<Arc<Tls>>,
}

impl Certificates {
    pub fn load(folder: &Path, node: &str) -> anyhow::Result<Self> {
        let first = Credentials::load(folder, node)?;
        let for_clients = watch::Sender::new(first.public.clone());
        Ok(Self { folder: folder.into(), node: node.into(), current: RwLock::new(first.into()), for_clients })
    }

    /// Reads the folder again. After an error nothing has changed. Returns whether another authority now vouches for the node.
    pub fn reload(&self) -> anyhow::Result<bool> {
        let sealing_key = self.current().notary.sealing_key.clone();
        let renewed = Credentials::load_with(&self.folder, &self.node, sealing_key)?;
        self.for_clients.send_replace(renewed.public.clone());
        let has_new_authority = renewed.authority_id != self.current().authority_id;
        *self.current.write() = renewed.into();
        Ok(has_new_authority)
    }

    pub fn current(&self) -> Arc<Credentials> {
        self.current.read().clone()
    }

    pub fn for_clients(&self) -> watch::Receiver<Arc<Tls>> {
        self.for_clients.subscribe()
    }
}

impl Notary for Certificates {
    fn sign(&self, statement: &[u8]) -> Bytes {
        self.current().notary.sign(statement)
    }

    fn verify(&self, signer: &str, statement: &[u8], signature: &[u8], dated: Tick) -> bool {
        self.current().notary.verify(signer, statement, signature, dated)
    }

    fn draw_key(&self) -> [u8; 16] {
        self.current().notary.draw_key()
    }

    fn stamp(&self, key: &[u8], statement: &[u8]) -> u64 {
        self.current().notary.stamp(key, statement)
    }

    fn introduction(&self) -> Bytes {
        self.current().notary.introduction()
    }

    fn seal_with(&self, node: &str, introduction: &[u8]) -> Option<Box<dyn Seal>> {
        self.current().notary.seal_with(node, introduction)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Authority;

    #[test]
    fn after_a_reload_the_new_certificate_vouches_for_the_same_sealing_key() {
        let folder = tempfile::tempdir().unwrap();
        let issue = |cluster: &str, node: &str| {
            let own = folder.path().join(node);
            Authority::load_or_generate(&folder.path().join(cluster)).unwrap().issue(&own, node, &[]).unwrap();
            own
        };
        let [a, b] = ["A-1", "B-1"].map(|node| Certificates::load(&issue("old", node), node).unwrap());
        let earlier = b.seal_with("A-1", &a.introduction()).unwrap();
        let is_believed =
            || [b.seal_with("A-1", &a.introduction()).is_some(), b.verify("A-1", b"it", &a.sign(b"it"), Tick(0))];
        issue("new", "B-1");
        b.reload().unwrap();
        assert_eq!(is_believed(), [false; 2]);
        issue("new", "A-1");
        a.reload().unwrap();
        assert_eq!(is_believed(), [true; 2]);
        let sealed = a.seal_with("B-1", &b.introduction()).unwrap().close(b"a booking");
        assert_eq!(earlier.open(&sealed).unwrap(), "a booking");
    }
}
