//! A client's socket, with TLS if the connection string names an authority.

use std::io;
use std::sync::Arc;

use bytes::BytesMut;
use parking_lot::Mutex;
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};
use tokio_util::either::Either;

use crate::{Address, Login};

pub type Socket = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// Gets as far as the startup message. With TLS the host must match the certificate, as for `sslmode=verify-full`.
pub async fn open_socket(address: &Address, login: &Login) -> io::Result<Socket> {
    let mut socket = TcpStream::connect((address.host.as_str(), address.port)).await?;
    socket.set_nodelay(true)?;
    let Some(authority) = &login.authority else { return Ok(Either::Left(socket)) };
    let mut request = BytesMut::new();
    frontend::ssl_request(&mut request);
    socket.write_all(&request).await?;
    if socket.read_u8().await? != b'S' {
        return Err(io::Error::other("the server does not offer TLS"));
    }
    let host = ServerName::try_from(address.host.clone()).map_err(io::Error::other)?;
    Ok(Either::Right(Box::new(Box::pin(connector(authority, login.identity.as_deref())?.connect(host, socket)).await?)))
}

/// The server's, if there is TLS.
pub(crate) fn certificate(socket: &Socket) -> Option<&[u8]> {
    let Either::Right(tls) = socket else { return None };
    Some(tls.get_ref().1.peer_certificates()?.first()?)
}

/// Whether anything has come, or the other end has hung up. It spoils the socket if so.
pub(crate) fn has_spoken(socket: &Socket) -> bool {
    let socket = match socket {
        Either::Left(socket) => socket,
        Either::Right(tls) => tls.get_ref().0,
    };
    !matches!(socket.try_read(&mut [0]), Err(error) if error.kind() == io::ErrorKind::WouldBlock)
}

/// The last one is remembered, so that thousands of terminals share it.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds without more C tools")]
fn connector(authority: &str, identity: Option<&str>) -> io::Result<TlsConnector> {
    static LAST: Mutex<Option<([String; 2], TlsConnector)>> = Mutex::new(None);
    let (mut last, wanted) = (LAST.lock(), [authority, identity.unwrap_or_default()]);
    if let Some((_, connector)) = last.as_ref().filter(|(known, _)| *known == wanted) {
        return Ok(connector.clone());
    }
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(authority.as_bytes()) {
        roots.add(certificate.map_err(io::Error::other)?).map_err(io::Error::other)?;
    }
    // The provider would start with P-384, which nodes do not take, and so lose a round trip.
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    let mut provider = CryptoProvider { kx_groups, ..ring::default_provider() };
    crate::signatures::add_to(&mut provider.signature_verification_algorithms);
    let config = ClientConfig::builder_with_provider(Arc::new(provider));
    let config = config.with_safe_default_protocol_versions().map_err(io::Error::other)?;
    let config = match (config.with_root_certificates(roots), identity.map(str::as_bytes)) {
        (config, None) => config.with_no_client_auth(),
        (config, Some(pem)) => {
            let chain = CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>().map_err(io::Error::other)?;
            let key = PrivateKeyDer::from_pem_slice(pem).map_err(io::Error::other)?;
            config.with_client_auth_cert(chain, key).map_err(io::Error::other)?
        }
    };
    Ok(last.insert((wanted.map(Into::into), Arc::new(config).into())).1.clone())
}
