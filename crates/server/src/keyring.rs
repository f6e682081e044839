//! The node's secrets that are in force. SIGHUP replaces them together with the certificates, or neither.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::ensure;
use parking_lot::RwLock;
use tidemark_front::LoginSecrets;
use tokio::sync::watch;

use crate::{Certificates, NodeSecrets};

pub struct Keyring {
    file: PathBuf,
    current: RwLock<Arc<NodeSecrets>>,
    for_logins: watch::Sender<LoginSecrets>,
}

impl Keyring {
    /// `secrets` are those in `file`.
    pub fn new(file: PathBuf, secrets: NodeSecrets) -> Self {
        Self { file, for_logins: watch::Sender::new(for_logins(&secrets)), current: RwLock::new(secrets.into()) }
    }

    /// After an error nothing has changed. Returns whether another authority now vouches for this node.
    pub fn reload(&self, tls: Option<&Certificates>) -> anyhow::Result<bool> {
        let secrets = NodeSecrets::load(&self.file)?;
        ensure!(secrets.client_user == self.current().client_user, "another client_user takes a restart");
        let has_new_authority = tls.map_or(Ok(false), Certificates::reload)?;
        self.for_logins.send_replace(for_logins(&secrets));
        *self.current.write() = secrets.into();
        Ok(has_new_authority)
    }

    pub fn current(&self) -> Arc<NodeSecrets> {
        self.current.read().clone()
    }

    pub fn for_logins(&self) -> watch::Receiver<LoginSecrets> {
        self.for_logins.subscribe()
    }
}

fn for_logins(secrets: &NodeSecrets) -> LoginSecrets {
    LoginSecrets { verifier: secrets.client_verifier.clone(), shared_secret: secrets.node_secret.clone().into() }
}
