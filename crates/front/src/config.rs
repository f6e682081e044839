//! Who may log in, and how much of the node clients may take.

use std::sync::Arc;

use pgwire::api::auth::sasl::scram::ScramServerAuth;
use tidemark_sql::Verifier;
use tokio::sync::watch;
use tokio_rustls::rustls::ServerConfig;

use crate::{Connections, Limits, Tally, founder_verifier};

#[derive(Clone)]
pub struct FrontConfig {
    /// The founder: the administrator who is not in the catalog.
    pub user: String,
    pub secrets: watch::Receiver<LoginSecrets>,
    /// If given, clients must use TLS. Each login uses what this holds when it begins.
    pub tls: Option<watch::Receiver<Arc<Tls>>>,
    pub limits: Limits,
    /// Keep a clone, to watch the connections from outside.
    pub connections: Connections,
    /// Likewise, for the transactions.
    pub tally: Arc<Tally>,
    /// The runtimes over which connections are spread. With none, they stay on the one that accepts them.
    pub threads: Vec<tokio::runtime::Handle>,
}

pub struct LoginSecrets {
    /// From [`founder_verifier`]. The node never needs the password itself.
    pub verifier: Verifier,
    /// The same at every node, so that all give an unknown user the same salt.
    pub shared_secret: Vec<u8>,
}

/// Whether a client's certificate is that of the role with this name.
pub type CertificateCheck = Box<dyn Fn(&[u8], &str) -> bool + Send + Sync>;

pub struct Tls {
    pub config: Arc<ServerConfig>,
    /// If set, an administrator must pass it, so that a password alone makes nobody one.
    pub check_of_administrators: Option<CertificateCheck>,
    pub(crate) scram: ScramServerAuth,
}

impl Tls {
    /// The certificate is the one that `config` shows, if clients may bind their proof of the password to it.
    pub fn new(config: Arc<ServerConfig>, certificate_pem: Option<&[u8]>) -> Self {
        let mut scram = ScramServerAuth::new();
        if certificate_pem.is_none_or(|pem| scram.configure_certificate(pem).is_err()) {
            tracing::warn!("clients cannot bind their logins to this kind of certificate");
        }
        Self { config, check_of_administrators: None, scram }
    }

    pub(crate) fn admits_administrator(&self, role: &str, certificate: Option<&[u8]>) -> bool {
        self.check_of_administrators.as_ref().is_none_or(|check| certificate.is_some_and(|shown| check(shown, role)))
    }
}

impl FrontConfig {
    /// No TLS, and the default limits.
    pub fn new(user: &str, password: &str) -> Self {
        let shared_secret = rand::random::<[u8; 32]>();
        let verifier = founder_verifier(user, password, &shared_secret);
        Self::with_secrets(user, watch::channel(LoginSecrets { verifier, shared_secret: shared_secret.into() }).1)
    }

    pub fn with_secrets(user: &str, secrets: watch::Receiver<LoginSecrets>) -> Self {
        let (limits, connections, tally, threads) = Default::default();
        Self { user: user.into(), secrets, tls: None, limits, connections, tally, threads }
    }
}
