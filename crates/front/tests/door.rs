//! Who gets as far as a password, at a node that never catches up. Sessions are tested against whole clusters, in the
//! `tidemark` crate.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::Moment;
use tidemark_core::{Request, Ticket, View};
use tidemark_front::rustls::pki_types::PrivateKeyDer;
use tidemark_front::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tidemark_front::{Backend, FrontConfig, Submitted, Tls, serve};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio_rustls::TlsConnector;

const STARTUP: &[u8] = b"\0\0\0\x10\0\x03\0\0user\0u\0\0";
const SSL_REQUEST: &[u8] = b"\0\0\0\x08\x04\xd2\x16\x2f";

struct CatchingUp(watch::Receiver<Option<Arc<View>>>);

impl Backend for CatchingUp {
    fn views(&self) -> &watch::Receiver<Option<Arc<View>>> {
        &self.0
    }

    fn submit(&self, _: Request) -> Submitted {
        unreachable!("nobody logs in")
    }

    fn cancel(&self, _: Ticket) {}

    fn now(&self) -> Moment {
        Moment(0)
    }
}

async fn start(adjust: impl FnOnce(&mut FrontConfig)) -> SocketAddr {
    let mut config = FrontConfig::new("u", "p");
    adjust(&mut config);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let backend = Arc::new(CatchingUp(watch::channel(None).1));
    tokio::spawn(serve(listener, backend, Arc::default(), config, std::future::pending()));
    address
}

/// All that the node says before it hangs up.
async fn answer(mut stream: impl AsyncRead + AsyncWrite + Unpin, message: &[u8]) -> String {
    stream.write_all(message).await.unwrap();
    let mut answer = Vec::new();
    stream.read_to_end(&mut answer).await.unwrap();
    String::from_utf8_lossy(&answer).into()
}

async fn connect(address: SocketAddr) -> TcpStream {
    TcpStream::connect(address).await.unwrap()
}

/// From another address than [`connect`]'s.
async fn crowd(address: SocketAddr, size: usize) -> Vec<TcpStream> {
    let mut crowd = Vec::new();
    for _ in 0..size {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.2:0".parse().unwrap()).unwrap();
        crowd.push(socket.connect(address).await.unwrap());
    }
    crowd
}

fn certified() -> (watch::Receiver<Arc<Tls>>, TlsConnector) {
    #[allow(deprecated, reason = "ring is the one provider that we build")]
    let provider = Arc::new(tidemark_front::rustls::crypto::ring::default_provider());
    let issued = rcgen::generate_simple_self_signed(["node".to_owned()]).unwrap();
    let key = PrivateKeyDer::Pkcs8(issued.signing_key.serialize_der().into());
    let server = ServerConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions().unwrap();
    let server = server.with_no_client_auth().with_single_cert(vec![issued.cert.der().clone()], key).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(issued.cert.der().clone()).unwrap();
    let client = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap();
    let client = Arc::new(client.with_root_certificates(roots).with_no_client_auth());
    (watch::channel(Tls::new(Arc::new(server), Some(issued.cert.pem().as_bytes())).into()).1, client.into())
}

#[tokio::test]
async fn a_node_that_has_not_caught_up_sends_clients_on() {
    let address = start(|_| ()).await;
    assert!(answer(connect(address).await, STARTUP).await.contains("C57P03"));
}

#[tokio::test]
async fn connections_are_limited_in_number_and_in_time_to_log_in() {
    let address = start(|config| config.limits.connections_max = 0).await;
    assert!(answer(connect(address).await, STARTUP).await.contains("C53300"));

    let address = start(|config| config.limits.login_time_max = Duration::from_millis(10)).await;
    assert_eq!(answer(connect(address).await, b"").await, "");
}

#[tokio::test]
async fn a_silent_crowd_displaces_only_its_own_and_is_told_why() {
    let address = start(|config| config.limits.connections_max = 1).await;
    let early = connect(address).await;
    let mut crowd = crowd(address, 200).await;
    assert!(answer(crowd.remove(0), b"").await.contains("C53300"));
    for terminal in [connect(address).await, early] {
        assert!(answer(terminal, STARTUP).await.contains("C57P03"));
    }
}

#[tokio::test]
async fn a_crowd_from_one_address_that_the_node_can_hold_loses_nobody() {
    let address = start(|config| config.limits.connections_max = 200).await;
    let crowd = crowd(address, 200).await;
    let answers: tokio::task::JoinSet<_> = crowd.into_iter().map(|terminal| answer(terminal, STARTUP)).collect();
    assert!(answers.join_all().await.iter().all(|answer| answer.contains("C57P03")));
}

#[tokio::test]
async fn a_startup_message_may_not_expand_without_bound() {
    let parameters: String = (0..500).map(|name| format!("{name}\0v\0")).collect();
    let length = (parameters.len() as u32 + 9).to_be_bytes();
    let startup = [&length, &STARTUP[4..8], parameters.as_bytes(), b"\0"].concat();
    assert!(answer(connect(start(|_| ()).await).await, &startup).await.contains("startup parameters"));
}

#[tokio::test]
async fn unfinished_tls_hellos_are_evicted_for_their_size() {
    let (tls, _) = certified();
    let address = start(|config| (config.tls, config.limits.connections_max) = (Some(tls), 1)).await;
    let record = |payload: &[u8]| [b"\x16\x03\x01", &(payload.len() as u16).to_be_bytes()[..], payload].concat();
    let hello = [record(b"\x01\0\xfd\xe8"), record(&[0; 16_000]).repeat(4)].concat();
    // Far fewer than there are places.
    let mut crowd = crowd(address, 8).await;
    for stream in &mut crowd {
        stream.write_all(SSL_REQUEST).await.unwrap();
        assert_eq!(stream.read_u8().await.unwrap(), b'S');
    }
    for stream in &mut crowd {
        let _ = stream.write_all(&hello).await;
    }
    // Half of the time to log in.
    let closed = tokio::time::timeout(Duration::from_secs(30), crowd[0].read_u8()).await;
    assert!(closed.unwrap().is_err());
}

#[tokio::test]
async fn a_node_with_a_certificate_speaks_only_tls() {
    let (tls, connector) = certified();
    let address = start(|config| config.tls = Some(tls)).await;
    assert!(answer(connect(address).await, STARTUP).await.contains("C28000"));
    assert!(answer(connect(address).await, &[SSL_REQUEST, STARTUP].concat()).await.contains("C08P01"));

    let mut stream = connect(address).await;
    stream.write_all(SSL_REQUEST).await.unwrap();
    assert_eq!(stream.read_u8().await.unwrap(), b'S');
    let stream = connector.connect("node".try_into().unwrap(), stream).await.unwrap();
    assert!(answer(stream, STARTUP).await.contains("C57P03"));
}
