//! Who may log in, and how much of the node clients may take.

use std::sync::Arc;

use tidemark_sql::Verifier;
use tokio_rustls::rustls::ServerConfig;

use crate::{Connections, Limits, Tally, founder_verifier};

#[derive(Clone)]
pub struct FrontConfig {
    /// The founder: the administrator who is not in the catalog.
    pub user: String,
    /// From [`founder_verifier`]. The node never needs the password itself.
    pub verifier: Verifier,
    /// The same at every node, so that all give an unknown user the same salt.
    pub shared_secret: Vec<u8>,
    /// If given, clients must use TLS.
    pub tls: Option<Tls>,
    pub limits: Limits,
    /// Keep a clone, to watch the connections from outside.
    pub connections: Connections,
    /// Likewise, for the transactions.
    pub tally: Arc<Tally>,
}

#[derive(Clone)]
pub struct Tls {
    pub config: Arc<ServerConfig>,
    /// The certificate that `config` shows, to which clients may bind their proof of the password.
    pub certificate_pem: Vec<u8>,
}

impl FrontConfig {
    /// No TLS, and the default limits.
    pub fn new(user: &str, password: &str) -> Self {
        let shared_secret = rand::random::<[u8; 32]>();
        Self::with_verifier(user, founder_verifier(user, password, &shared_secret), &shared_secret)
    }

    pub fn with_verifier(user: &str, verifier: Verifier, shared_secret: &[u8]) -> Self {
        let (limits, connections, tally) = Default::default();
        Self { user: user.into(), verifier, shared_secret: shared_secret.into(), tls: None, limits, connections, tally }
    }
}
