//! Who may log in, and how much of the node clients may take.

use std::sync::Arc;

use tokio_rustls::rustls::ServerConfig;

use crate::{Connections, Limits, Tally};

#[derive(Clone)]
pub struct FrontConfig {
    /// The founder: the administrator who is not in the catalog.
    pub user: String,
    pub password: String,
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
    pub fn new(user: impl Into<String>, password: impl Into<String>) -> Self {
        let (limits, connections, tally) = Default::default();
        let shared_secret = rand::random::<[u8; 32]>().into();
        Self { user: user.into(), password: password.into(), shared_secret, tls: None, limits, connections, tally }
    }
}
