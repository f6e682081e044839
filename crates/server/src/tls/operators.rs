//! While a rotation is at `switch`, some operators trust only the old authority, and others only the new one.
//!
//! So a caller names those that it trusts, among its application protocols, and the admin port shows a certificate that fits. TLS's own
//! extension for that goes by the authorities' names, which are all the same. A port that has one certificate ignores the list.

use std::sync::Arc;

use ring::digest;
use tokio_rustls::rustls::pki_types::{CertificateDer, TrustAnchor, UnixTime};
use tokio_rustls::rustls::server::{ClientHello, ResolvesServerCert};
use tokio_rustls::rustls::sign::CertifiedKey;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};

use super::verifier;

#[derive(Debug)]
struct Either {
    former: Arc<dyn ResolvesServerCert>,
    own: Arc<dyn ResolvesServerCert>,
    /// Of the authority that has signed the node's own certificate.
    label: Option<Vec<u8>>,
}

pub(super) fn calling(roots: RootCertStore) -> anyhow::Result<ClientConfig> {
    let protocols = [b"http/1.1".to_vec()].into_iter().chain(roots.roots.iter().map(label)).collect();
    let mut config = super::calling(Arc::new(roots))?.with_no_client_auth();
    config.alpn_protocols = protocols;
    Ok(config)
}

/// Shows what `former` does, unless the caller trusts the one of `roots` that has signed `own`'s `certificate`.
pub(super) fn showing_either(
    former: &ServerConfig,
    own: &ServerConfig,
    certificate: &CertificateDer,
    roots: &RootCertStore,
) -> Arc<ServerConfig> {
    let has_signed = |root: &&TrustAnchor<'static>| {
        let verifier = verifier::of_callers(Arc::new(RootCertStore { roots: vec![(*root).clone()] }));
        verifier.is_ok_and(|it| it.verify_client_cert(certificate, &[], UnixTime::now()).is_ok())
    };
    let (mut config, label) = (former.clone(), roots.roots.iter().find(has_signed).map(label));
    config.cert_resolver =
        Arc::new(Either { former: former.cert_resolver.clone(), own: own.cert_resolver.clone(), label });
    Arc::new(config)
}

fn label(root: &TrustAnchor) -> Vec<u8> {
    let digest = digest::digest(&digest::SHA256, &root.subject_public_key_info);
    format!("tidemark-authority-{}", hex::encode(&digest.as_ref()[..16])).into()
}

impl ResolvesServerCert for Either {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let trusts_own = hello.alpn().into_iter().flatten().any(|it| Some(it) == self.label.as_deref());
        if trusts_own { self.own.resolve(hello) } else { self.former.resolve(hello) }
    }
}
