//! What the client port shows, and what it asks of administrators. Each of these files may be missing or empty.
//!
//! | file | holds |
//! | --- | --- |
//! | `company.pem`, `company.key` | A chain from any authority, and its key, which the operator has put there. |
//! | `clients.pem` | A certificate and its key from the last authority, while terminals move on to the next. |
//! | `administrators.pem` | The authorities of the certificates that administrators must show. |

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use tidemark_front::Tls;
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use x509_cert::der::asn1::ContextSpecific;
use x509_cert::der::oid::db::rfc5912 as oids;
use x509_cert::der::{Decode, SliceReader, TagNumber};
use x509_cert::spki::AlgorithmIdentifierOwned;

use super::{Shown, expiry, role_identity, roots, verifier};
use crate::private_files;

pub const CLIENTS_FILE: &str = "clients.pem";
pub const ADMINISTRATORS_FILE: &str = "administrators.pem";
const COMPANY_FILES: [&str; 2] = ["company.pem", "company.key"];

/// Also gives the expiry of the certificate that it shows, which is the node's `own` if there is no other.
pub(super) fn load(folder: &Path, own: Shown) -> anyhow::Result<(Tls, u64)> {
    let is_given = |name: &str| is_given(&folder.join(name));
    let authorities = is_given(ADMINISTRATORS_FILE).then(|| roots(&folder.join(ADMINISTRATORS_FILE))).transpose()?;
    let of_administrators = authorities.map(|roots| verifier::of_callers(Arc::new(roots))).transpose()?;
    let callers = of_administrators.clone().map_or_else(WebPkiClientVerifier::no_client_auth, verifier::judging_later);

    let other = [COMPANY_FILES, [CLIENTS_FILE; 2]].into_iter().find(|files| files.iter().any(|name| is_given(name)));
    let (shown, config) = match other {
        Some([chain, key]) => {
            let shown = read(&folder.join(chain), &folder.join(key)).context(chain)?;
            let config = shown.listening(callers).with_context(|| format!("{key} does not go with {chain}"))?;
            (shown, config)
        }
        None => own.listening(callers).map(|config| (own, config))?,
    };
    let mut tls = Tls::new(config, can_bind_logins(&shown.chain[0])?.then_some(&shown.pem[..]));
    if let Some(verifier) = of_administrators {
        tls.check_of_administrators = Some(Box::new(move |shown, role| check(&*verifier, &shown.into(), role).is_ok()));
    }
    Ok((tls, expiry(&shown.chain[0])?))
}

pub(super) fn is_given(file: &Path) -> bool {
    file.metadata().is_ok_and(|file| file.len() > 0)
}

/// A client hashes the certificate as its signature does (RFC 5929). pgwire takes SHA-256 for any signature that it does not know,
/// and where that is another hash, every bound login would fail.
fn can_bind_logins(certificate: &CertificateDer) -> anyhow::Result<bool> {
    let AlgorithmIdentifierOwned { oid, parameters } =
        x509_cert::Certificate::from_der(certificate)?.signature_algorithm;
    if let Some(parameters) = parameters.filter(|_| oid == oids::ID_RSASSA_PSS) {
        let mut reader = SliceReader::new(parameters.value())?;
        let hash = ContextSpecific::<AlgorithmIdentifierOwned>::decode_explicit(&mut reader, TagNumber::N0)?;
        // The default is SHA-1, in place of which a client takes SHA-256.
        return Ok(hash.is_none_or(|hash| [oids::ID_SHA_1, oids::ID_SHA_256].contains(&hash.value.oid)));
    }
    Ok([
        oids::SHA_1_WITH_RSA_ENCRYPTION,
        oids::SHA_256_WITH_RSA_ENCRYPTION,
        oids::SHA_384_WITH_RSA_ENCRYPTION,
        oids::SHA_512_WITH_RSA_ENCRYPTION,
        oids::ECDSA_WITH_SHA_256,
        oids::ECDSA_WITH_SHA_384,
        oids::ECDSA_WITH_SHA_512,
    ]
    .contains(&oid))
}

pub(super) fn read(chain_file: &Path, key_file: &Path) -> anyhow::Result<Shown> {
    let key = PrivateKeyDer::from_pem_slice(private_files::read(key_file)?.as_bytes())?;
    let pem = std::fs::read(chain_file)?;
    let chain = CertificateDer::pem_slice_iter(&pem).collect::<Result<Vec<_>, _>>()?;
    ensure!(expiry(chain.first().context("it holds no certificate")?)? > UnixTime::now().as_secs(), "it has expired");
    Ok(Shown { chain, key, pem })
}

fn check(verifier: &dyn ClientCertVerifier, certificate: &CertificateDer, role: &str) -> anyhow::Result<()> {
    verifier.verify_client_cert(certificate, &[], UnixTime::now())?;
    Ok(verify_server_name(&ParsedCertificate::try_from(certificate)?, &role_identity(role).try_into()?)?)
}
