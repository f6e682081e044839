//! Signs changes to the schema with the node's TLS key, so that they can pass through sites that may not make any.
//!
//! A signature carries the signer's certificate, which is checked as if that node had called.

use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::encoding;
use tidemark_core::Notary;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::rustls::sign::Signer;
use x509_cert::der::Decode as _;

use super::{check_identity, provider};

/// No TLS handshake signs anything that starts so.
const PURPOSE: &[u8] = b"tidemark notary\0";

pub struct CertificateNotary {
    certificate: CertificateDer<'static>,
    signer: Box<dyn Signer>,
    verifier: Arc<dyn ClientCertVerifier>,
}

#[derive(Encode, Decode)]
struct Signed {
    #[cbor(n(0), with = "minicbor::bytes")]
    certificate: Vec<u8>,
    /// As TLS numbers them.
    #[n(1)]
    scheme: u16,
    #[cbor(n(2), with = "minicbor::bytes")]
    signature: Vec<u8>,
}

impl CertificateNotary {
    pub fn new(
        certificate: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
        verifier: Arc<dyn ClientCertVerifier>,
    ) -> anyhow::Result<Self> {
        let key = provider().key_provider.load_private_key(key)?;
        let signer = key.choose_scheme(&verifier.supported_verify_schemes()).context("the key cannot sign")?;
        Ok(Self { certificate, signer, verifier })
    }

    fn check(&self, signer: &str, statement: &[u8], signature: &[u8]) -> Option<()> {
        let Signed { certificate, scheme, signature } = encoding::decode(signature).ok()?;
        let parsed = x509_cert::Certificate::from_der(&certificate).ok()?;
        let public_key = parsed.tbs_certificate.subject_public_key_info.subject_public_key.as_bytes()?;
        let chain = [CertificateDer::from(&certificate[..])];
        self.verifier.verify_client_cert(&chain[0], &[], UnixTime::now()).ok()?;
        check_identity(&chain, signer).ok()?;
        let mut schemes = provider().signature_verification_algorithms.mapping.iter();
        let (_, algorithms) = schemes.find(|(known, _)| u16::from(*known) == scheme)?;
        algorithms.first()?.verify_signature(public_key, &[PURPOSE, statement].concat(), &signature).ok()
    }
}

impl Notary for CertificateNotary {
    fn sign(&self, statement: &[u8]) -> Bytes {
        let signature = self.signer.sign(&[PURPOSE, statement].concat()).expect("the system gives random bytes");
        let (certificate, scheme) = (self.certificate.to_vec(), self.signer.scheme().into());
        encoding::encode(&Signed { certificate, scheme, signature }).into()
    }

    fn verify(&self, signer: &str, statement: &[u8], signature: &[u8]) -> bool {
        self.check(signer, statement, signature).is_some()
    }
}

#[cfg(test)]
mod tests {
    use crate::tls::{Authority, Credentials};

    #[test]
    fn a_signature_holds_only_for_its_statement_its_node_and_its_cluster() {
        let folder = tempfile::tempdir().unwrap();
        let notary = |cluster: &str, node: &str| {
            let own = folder.path().join(cluster).join(node);
            Authority::load_or_generate(&folder.path().join(cluster)).unwrap().issue(&own, node, &[]).unwrap();
            Credentials::load(&own, node).unwrap().notary
        };
        let (signer, checker, stranger) = (notary("ours", "A-1"), notary("ours", "B-1"), notary("theirs", "A-1"));
        let signature = signer.sign(b"decided");
        assert!(checker.verify("A-1", b"decided", &signature));
        assert!(!checker.verify("A-1", b"proposed", &signature));
        assert!(!checker.verify("A-1", b"decided", &checker.sign(b"decided")));
        assert!(!checker.verify("A-1", b"decided", &stranger.sign(b"decided")));
        assert!(!checker.verify("A-1", b"decided", &signature[..signature.len() - 1]));
    }
}
