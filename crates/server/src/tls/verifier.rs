//! Accepts only a certificate that the cluster's authority has signed itself.
//!
//! The authority issues no intermediate certificates, so none is ever needed. If the standard verifiers were shown any,
//! they would search for a path through them before checking a single signature, and 60 KB of made-up ones keep that
//! search busy for ten seconds. Whoever calls a node, or answers at a peer's address, chooses what is shown.

use std::sync::Arc;

use tokio_rustls::rustls::client::WebPkiServerVerifier;
use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use tokio_rustls::rustls::{
    DigitallySignedStruct, DistinguishedName, Error, PeerMisbehaved, RootCertStore, SignatureScheme,
};

use super::provider;

/// One of rustls's own verifiers, which does all the checking but is shown no intermediate certificates.
#[derive(Debug)]
struct WithoutIntermediates<Verifier: ?Sized>(Arc<Verifier>);

/// Asks for a certificate, and checks only that a caller who shows one holds its key.
#[derive(Debug)]
struct JudgingLater(Arc<dyn ClientCertVerifier>);

/// For the client port. A driver may show a certificate that it has for some other server, and most roles need none.
pub fn judging_later(verifier: Arc<dyn ClientCertVerifier>) -> Arc<dyn ClientCertVerifier> {
    Arc::new(JudgingLater(verifier))
}

/// For the node that is called.
pub fn of_callers(roots: Arc<RootCertStore>) -> anyhow::Result<Arc<dyn ClientCertVerifier>> {
    Ok(Arc::new(WithoutIntermediates(WebPkiClientVerifier::builder_with_provider(roots, provider()).build()?)))
}

/// For whoever calls a node.
pub fn of_listeners(roots: Arc<RootCertStore>) -> anyhow::Result<Arc<dyn ServerCertVerifier>> {
    Ok(Arc::new(WithoutIntermediates(WebPkiServerVerifier::builder_with_provider(roots, provider()).build()?)))
}

/// The methods that the two traits share, passed on unchanged.
macro_rules! delegate_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            check_scheme(&self.supported_verify_schemes(), signature)?;
            self.0.verify_tls12_signature(message, certificate, signature)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            check_scheme(&self.supported_verify_schemes(), signature)?;
            self.0.verify_tls13_signature(message, certificate, signature)
        }
    };
}

impl ClientCertVerifier for JudgingLater {
    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }

    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    /// That of the keys that the authority makes.
    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ECDSA_NISTP256_SHA256]
    }

    delegate_signature_checks!();
}

impl ClientCertVerifier for WithoutIntermediates<dyn ClientCertVerifier> {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.0.verify_client_cert(certificate, &[], now)
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }

    delegate_signature_checks!();
}

impl ServerCertVerifier for WithoutIntermediates<WebPkiServerVerifier> {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.0.verify_server_cert(certificate, &[], name, ocsp_response, now)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }

    delegate_signature_checks!();
}

/// So that a stranger cannot choose a signature that costs more to check than those that were offered.
fn check_scheme(offered: &[SignatureScheme], signature: &DigitallySignedStruct) -> Result<(), Error> {
    let objection = PeerMisbehaved::SignedHandshakeWithUnadvertisedSigScheme;
    offered.contains(&signature.scheme).then_some(()).ok_or(objection.into())
}

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

    use super::*;

    fn authority(name: &str) -> CertificateParams {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters
    }

    /// A search through the intermediates would find this chain valid.
    #[test]
    fn neither_end_searches_for_a_path_through_intermediates() {
        let key = || KeyPair::generate().unwrap();
        let root = CertifiedIssuer::self_signed(authority("root"), key()).unwrap();
        let intermediate = CertifiedIssuer::signed_by(authority("intermediate"), key(), &root).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(root.der().clone()).unwrap();
        let roots = Arc::new(roots);
        let (callers, listeners) = (of_callers(roots.clone()).unwrap(), of_listeners(roots).unwrap());

        let (shown, name, now) = ([intermediate.der().clone()], "node".try_into().unwrap(), UnixTime::now());
        for (issuer, is_accepted) in [(&root, true), (&intermediate, false)] {
            let leaf = CertificateParams::new(["node".to_owned()]).unwrap().signed_by(&key(), issuer).unwrap();
            assert_eq!(callers.verify_client_cert(leaf.der(), &shown, now).is_ok(), is_accepted);
            assert_eq!(listeners.verify_server_cert(leaf.der(), &shown, &name, &[], now).is_ok(), is_accepted);
        }
    }
}
