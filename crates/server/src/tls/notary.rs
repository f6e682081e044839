//! Signs changes to the schema with the node's TLS key, so that they can pass through sites that may not make any.
//!
//! A signature carries the signer's certificate, which is checked as if that node had called. A change is passed on with
//! its first signature for good, so the certificate may have expired since, provided that it had not when the change was made.
//!
//! It also signs the public half of a key that lasts as long as the process. Two such keys make a NaCl box, which seals what
//! takes a detour.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use crypto_box::aead::Aead;
use crypto_box::{Nonce, PublicKey, SalsaBox, SecretKey};
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use ring::hmac;
use tidemark_base::{Tick, encoding};
use tidemark_core::{Notary, Seal};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::rustls::sign::Signer;
use x509_cert::der::Decode as _;

use super::{check_identity, provider};
use crate::secrets::random_bytes;

/// No TLS handshake signs anything that starts so.
const PURPOSE: &[u8] = b"tidemark notary\0";
/// Nor does any statement about the schema start so.
const SEALING_KEY: &[u8] = b"sealing key\0";
const NONCE_BYTES: usize = 24;

pub struct CertificateNotary {
    certificate: CertificateDer<'static>,
    signer: Box<dyn Signer>,
    verifier: Arc<dyn ClientCertVerifier>,
    pub(super) sealing_key: SecretKey,
    introduction: Bytes,
}

struct BoxSeal(SalsaBox);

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
        sealing_key: SecretKey,
    ) -> anyhow::Result<Self> {
        let key = provider().key_provider.load_private_key(key)?;
        let signer = key.choose_scheme(&verifier.supported_verify_schemes()).context("the key cannot sign")?;
        let public_key = sealing_key.public_key().to_bytes().to_vec();
        let notary = Self { certificate, signer, verifier, sealing_key, introduction: Bytes::new() };
        let signature = notary.sign(&[SEALING_KEY, &public_key].concat()).to_vec();
        Ok(Self { introduction: encoding::encode(&[public_key, signature].map(ByteVec::from)).into(), ..notary })
    }

    fn check(&self, signer: &str, statement: &[u8], signature: &[u8], dated: Tick) -> Option<()> {
        let Signed { certificate, scheme, signature } = encoding::decode(signature).ok()?;
        let parsed = x509_cert::Certificate::from_der(&certificate).ok()?;
        let public_key = parsed.tbs_certificate.subject_public_key_info.subject_public_key.as_bytes()?;
        let chain = [CertificateDer::from(&certificate[..])];
        // A change that one site has made and another finishes may be older than the certificate.
        let then = Duration::from_micros(dated.0).max(parsed.tbs_certificate.validity.not_before.to_unix_duration());
        let is_valid_at = |time| self.verifier.verify_client_cert(&chain[0], &[], time).is_ok();
        let now = UnixTime::now();
        (is_valid_at(now) || is_valid_at(UnixTime::since_unix_epoch(then).min(now))).then_some(())?;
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

    fn verify(&self, signer: &str, statement: &[u8], signature: &[u8], dated: Tick) -> bool {
        self.check(signer, statement, signature, dated).is_some()
    }

    fn draw_key(&self) -> [u8; 16] {
        random_bytes()
    }

    fn stamp(&self, key: &[u8], statement: &[u8]) -> u64 {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), statement);
        u64::from_be_bytes(*tag.as_ref().first_chunk().expect("it has 32 bytes"))
    }

    fn introduction(&self) -> Bytes {
        self.introduction.clone()
    }

    fn seal_with(&self, node: &str, introduction: &[u8]) -> Option<Box<dyn Seal>> {
        let [public_key, signature]: [ByteVec; 2] = encoding::decode(introduction).ok()?;
        // With no earlier date, the certificate must be valid now.
        self.check(node, &[SEALING_KEY, &public_key].concat(), &signature, Tick(u64::MAX))?;
        Some(Box::new(BoxSeal(SalsaBox::new(&PublicKey::from_slice(&public_key).ok()?, &self.sealing_key))))
    }
}

impl Seal for BoxSeal {
    fn close(&self, contents: &[u8]) -> Bytes {
        let nonce: [u8; NONCE_BYTES] = random_bytes();
        let mut sealed = self.0.encrypt(&nonce.into(), contents).expect("a vector has room for the tag");
        sealed.extend(nonce);
        sealed.into()
    }

    fn open(&self, sealed: &[u8]) -> Option<Bytes> {
        let (closed, nonce) = sealed.split_last_chunk::<NONCE_BYTES>()?;
        self.0.decrypt(&Nonce::from(*nonce), closed).ok().map(Bytes::from)
    }
}

#[cfg(test)]
mod tests {
    use std::time::{SystemTime, UNIX_EPOCH};

    use tokio_rustls::rustls::pki_types::pem::PemObject;
    use tokio_rustls::rustls::server::WebPkiClientVerifier;

    use super::*;
    use crate::tls::{AUTHORITY_FILE, Authority, CERTIFICATE_FILE, Credentials, KEY_FILE, roots};

    /// Makes the notary of a node of a cluster.
    fn notaries() -> impl Fn(&str, &str) -> CertificateNotary {
        let folder = tempfile::tempdir().unwrap();
        move |cluster, node| {
            let own = folder.path().join(cluster).join(node);
            Authority::load_or_generate(&folder.path().join(cluster)).unwrap().issue(&own, node, &[]).unwrap();
            Credentials::load(&own, node).unwrap().notary
        }
    }

    #[test]
    fn a_third_node_can_neither_open_nor_alter_nor_make_what_two_seal() {
        let notary = notaries();
        let (a, b, relay) = (notary("ours", "A-1"), notary("ours", "B-1"), notary("ours", "C-1"));
        let (at_a, at_b) =
            (a.seal_with("B-1", &b.introduction()).unwrap(), b.seal_with("A-1", &a.introduction()).unwrap());
        let sealed = at_a.close(b"a booking");
        assert_eq!(at_b.open(&sealed).unwrap(), "a booking");
        assert!(!sealed.windows(7).any(|part| part == b"booking"));
        for index in 0..sealed.len() {
            let mut altered = sealed.to_vec();
            altered[index] ^= 1;
            assert_eq!((at_b.open(&altered), at_b.open(&sealed[..index])), (None, None));
        }
        assert_eq!(relay.seal_with("A-1", &a.introduction()).unwrap().open(&sealed), None);
        assert_eq!(at_b.open(&relay.seal_with("B-1", &b.introduction()).unwrap().close(b"a booking")), None);
        assert!(b.seal_with("A-1", &relay.introduction()).is_none());
        assert!(b.seal_with("A-1", &notary("theirs", "A-1").introduction()).is_none());
    }

    #[test]
    fn a_signature_holds_only_for_its_statement_its_node_and_its_cluster() {
        let notary = notaries();
        let (signer, checker, stranger) = (notary("ours", "A-1"), notary("ours", "B-1"), notary("theirs", "A-1"));
        let signature = signer.sign(b"decided");
        assert!(checker.verify("A-1", b"decided", &signature, Tick(0)));
        assert!(!checker.verify("A-1", b"proposed", &signature, Tick(0)));
        assert!(!checker.verify("A-1", b"decided", &checker.sign(b"decided"), Tick(0)));
        assert!(!checker.verify("A-1", b"decided", &stranger.sign(b"decided"), Tick(0)));
        assert!(!checker.verify("A-1", b"decided", &signature[..signature.len() - 1], Tick(0)));
    }

    #[test]
    fn an_expired_certificate_vouches_only_for_what_is_dated_from_before_its_end() {
        let folder = tempfile::tempdir().unwrap();
        let notary = |node: &str, end: Duration| {
            let (own, authority) = (folder.path().join(node), Authority::load_or_generate(folder.path()).unwrap());
            authority.issue_until(&own, node, &[], UNIX_EPOCH + end).unwrap();
            let key = PrivateKeyDer::from_pem_file(own.join(KEY_FILE)).unwrap();
            let certificate = CertificateDer::from_pem_file(own.join(CERTIFICATE_FILE)).unwrap();
            let roots = Arc::new(roots(&own.join(AUTHORITY_FILE)).unwrap());
            let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider()).build().unwrap();
            CertificateNotary::new(certificate, key, verifier, SecretKey::from_bytes(random_bytes())).unwrap()
        };
        let (now, day) = (SystemTime::now().duration_since(UNIX_EPOCH).unwrap(), Duration::from_secs(86_400));
        let (signature, checker) = (notary("A-1", now - 2 * day).sign(b"decided"), notary("B-1", now + day));
        let is_believed =
            |dated: Duration| checker.verify("A-1", b"decided", &signature, Tick(dated.as_micros() as u64));
        assert_eq!([now - 3 * day, now - day, now + day].map(is_believed), [true, false, false]);
    }
}
