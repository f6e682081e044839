//! TLS for all three of a node's ports, from one certificate that the cluster's own [`Authority`] has signed.
//!
//! The certificate names the node's hosts, for clients, and the node itself, for peers and operators. The second name
//! is what counts among nodes, so one that takes over another's address does not become it. `clients` says what
//! else the client port may show, and ask for.

mod authority;
mod clients;
mod notary;
mod operators;
mod renewal;
mod verifier;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
pub use authority::{Authority, NodeTrust};
use crypto_box::SecretKey;
pub use renewal::Certificates;
use ring::digest;
use tidemark_front::Tls;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::rustls::client::{Resumption, WantsClientCert, verify_server_name};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use tokio_rustls::rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, crypto};
use tokio_rustls::{TlsAcceptor, TlsConnector, client};
use x509_cert::der::Decode;
use x509_cert::ext::pkix::AuthorityKeyIdentifier;

use crate::admin::Expiries;
use crate::private_files;
use crate::secrets::random_bytes;

pub const AUTHORITY_FILE: &str = "authority.pem";
const CERTIFICATE_FILE: &str = "node.pem";
const KEY_FILE: &str = "node.key";
/// A certificate and its key from the last authority, for the admin port, while operators may know no other. It may be missing or empty.
const OPERATORS_FILE: &str = "operators.pem";
/// An administrator's certificate and key.
pub const ADMINISTRATOR_FILES: [&str; 2] = ["administrator.pem", "administrator.key"];

/// A node's certificate and key, ready for each use.
pub struct Credentials {
    /// For clients, who prove themselves with a password.
    pub public: Arc<Tls>,
    /// For the admin port, whose callers have a token.
    pub operators: TlsAcceptor,
    /// For other nodes, which must show a certificate too.
    pub peers: TlsAcceptor,
    pub dialer: Trust,
    notary: notary::CertificateNotary,
    pub expiries: Expiries,
    of_peers: Arc<dyn ClientCertVerifier>,
    /// Tells the authority that has signed the node's certificate from any other.
    authority_id: Option<AuthorityKeyIdentifier>,
}

/// What a port shows its callers.
struct Shown {
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
    /// It starts with the chain's first certificate.
    pem: Vec<u8>,
}

/// What it takes to know a node when calling it.
#[derive(Clone)]
pub struct Trust(TlsConnector);

/// A connection with or without TLS.
pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

impl Credentials {
    /// Reads a folder that [`Authority::issue`] wrote, and checks that it is `node`'s.
    pub fn load(folder: &Path, node: &str) -> anyhow::Result<Self> {
        Self::load_with(folder, node, SecretKey::from_bytes(random_bytes()))
    }

    fn load_with(folder: &Path, node: &str, sealing_key: SecretKey) -> anyhow::Result<Self> {
        let load = || {
            let roots = Arc::new(roots(&folder.join(AUTHORITY_FILE))?);
            let certificate_pem = std::fs::read(folder.join(CERTIFICATE_FILE)).context(CERTIFICATE_FILE)?;
            let chain = vec![CertificateDer::from_pem_slice(&certificate_pem).context(CERTIFICATE_FILE)?];
            let key = PrivateKeyDer::from_pem_slice(private_files::read(&folder.join(KEY_FILE))?.as_bytes())
                .context(KEY_FILE)?;
            check_identity(&chain, node)?;
            let verifier = verifier::of_callers(roots.clone())?;
            let now = UnixTime::now();
            verifier.verify_client_cert(&chain[0], &[], now).context("run `tidemark deploy` again to renew it")?;
            let mut expiries = Expiries { node: expiry(&chain[0])?, authority: 0 };
            for authority in CertificateDer::pem_file_iter(folder.join(AUTHORITY_FILE))? {
                expiries.authority = expiries.authority.max(expiry(&authority?)?);
            }

            let own = Shown { chain: chain.clone(), key: key.clone_key(), pem: certificate_pem };
            let listening = |verifier| {
                own.listening(verifier).with_context(|| format!("{KEY_FILE} does not go with {CERTIFICATE_FILE}"))
            };
            let (former, anyone) = (folder.join(OPERATORS_FILE), WebPkiClientVerifier::no_client_auth());
            let mut operators = listening(anyone.clone())?;
            if clients::is_given(&former) {
                let former = clients::read(&former, &former).and_then(|it| it.listening(anyone));
                operators = operators::showing_either(&*former.context(OPERATORS_FILE)?, &operators, &chain[0], &roots);
            }
            let (operators, peers) = (operators.into(), listening(verifier.clone())?.into());
            let (public, public_expiry) = clients::load(folder, own)?;
            expiries.node = expiries.node.min(public_expiry);
            let notary =
                notary::CertificateNotary::new(chain[0].clone(), key.clone_key(), verifier.clone(), sealing_key)?;
            let authority_id = x509_cert::Certificate::from_der(&chain[0])?.tbs_certificate.get()?.map(|(_, id)| id);
            let dialer = Trust::new(calling(roots)?.with_client_auth_cert(chain, key)?);
            anyhow::Ok(Self {
                public: public.into(),
                operators,
                peers,
                notary,
                dialer,
                expiries,
                of_peers: verifier,
                authority_id,
            })
        };
        load().with_context(|| format!("cannot use the certificate in {}", folder.display()))
    }

    /// Whether a peer that shows `certificate` would be let in now.
    pub fn trusts(&self, certificate: &[u8]) -> bool {
        self.of_peers.verify_client_cert(&certificate.into(), &[], UnixTime::now()).is_ok()
    }
}

impl Shown {
    /// Fails if the key is not the certificate's.
    fn listening(&self, callers: Arc<dyn ClientCertVerifier>) -> anyhow::Result<Arc<ServerConfig>> {
        let config = ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
        let mut config =
            config.with_client_cert_verifier(callers).with_single_cert(self.chain.clone(), self.key.clone_key())?;
        // Connections last long, so resuming them would save nothing.
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config))
    }
}

impl Trust {
    /// For a caller that has no certificate of its own.
    pub fn load(authority_file: &Path) -> anyhow::Result<Self> {
        operators::calling(roots(authority_file)?).map(Self::new)
    }

    pub fn of(authorities_pem: &str) -> anyhow::Result<Self> {
        operators::calling(roots_in(authorities_pem.as_bytes())?).map(Self::new)
    }

    /// Fails unless the other end holds `node`'s key.
    pub async fn connect(&self, node: &str, socket: TcpStream) -> std::io::Result<client::TlsStream<TcpStream>> {
        self.0.connect(server_name(node), socket).await
    }

    fn new(mut config: ClientConfig) -> Self {
        config.resumption = Resumption::disabled();
        Self(Arc::new(config).into())
    }
}

/// Checks only the name. The handshake has checked the signatures.
pub fn check_identity(chain: &[CertificateDer], node: &str) -> anyhow::Result<()> {
    let certificate = ParsedCertificate::try_from(chain.first().context("it has no certificate")?)?;
    ensure!(verify_server_name(&certificate, &server_name(node)).is_ok(), "its certificate is not that of {node}");
    Ok(())
}

/// In seconds since 1970.
fn expiry(certificate: &CertificateDer) -> anyhow::Result<u64> {
    Ok(x509_cert::Certificate::from_der(certificate)?.tbs_certificate.validity.not_after.to_unix_duration().as_secs())
}

/// A digest, because a DNS name is shorter than a node's may be, and blind to case.
fn identity(node: &str) -> String {
    format!("{}.node.tidemark.invalid", short_digest(node))
}

/// No node's certificate has such a name, and no role's has a node's.
fn role_identity(role: &str) -> String {
    format!("{}.role.tidemark.invalid", short_digest(role))
}

fn short_digest(name: &str) -> String {
    hex::encode(&digest::digest(&digest::SHA256, name.as_bytes()).as_ref()[..16])
}

fn server_name(node: &str) -> ServerName<'static> {
    identity(node).try_into().expect("hex digits make a DNS name")
}

/// The file may hold several, while one authority replaces another.
fn roots(path: &Path) -> anyhow::Result<RootCertStore> {
    let read = || roots_in(&std::fs::read(path)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

fn roots_in(pem: &[u8]) -> anyhow::Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(pem) {
        roots.add(certificate?)?;
    }
    ensure!(!roots.is_empty(), "it holds no certificate");
    Ok(roots)
}

fn calling(roots: Arc<RootCertStore>) -> anyhow::Result<ConfigBuilder<ClientConfig, WantsClientCert>> {
    let builder = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
    Ok(builder.dangerous().with_custom_certificate_verifier(verifier::of_listeners(roots)?))
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds without more C tools")]
fn provider() -> Arc<crypto::CryptoProvider> {
    // Not P-384, which would let a caller choose a handshake that costs the node several times as much.
    let kx_groups = vec![crypto::ring::kx_group::X25519, crypto::ring::kx_group::SECP256R1];
    Arc::new(crypto::CryptoProvider { kx_groups, ..crypto::ring::default_provider() })
}

#[cfg(test)]
mod tests {
    use tokio_rustls::rustls::NamedGroup;

    use super::*;

    #[tokio::test]
    async fn a_caller_that_prefers_the_costly_curve_gets_a_cheap_one() {
        let folder = tempfile::tempdir().unwrap();
        Authority::load_or_generate(folder.path()).unwrap().issue(folder.path(), "A-1", &[]).unwrap();
        let acceptor = TlsAcceptor::from(Credentials::load(folder.path(), "A-1").unwrap().public.config.clone());

        let mut costly = (*provider()).clone();
        costly.kx_groups.insert(0, crypto::ring::kx_group::SECP384R1);
        let caller = ClientConfig::builder_with_provider(costly.into()).with_safe_default_protocol_versions().unwrap();
        let caller = caller.with_root_certificates(roots(&folder.path().join(AUTHORITY_FILE)).unwrap());
        let caller = TlsConnector::from(Arc::new(caller.with_no_client_auth()));
        let (near, far) = tokio::io::duplex(1 << 16);
        let (_, accepted) = tokio::try_join!(caller.connect(server_name("A-1"), near), acceptor.accept(far)).unwrap();
        assert_eq!(accepted.get_ref().1.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);
    }
}
