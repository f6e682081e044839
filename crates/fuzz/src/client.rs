//! Any bytes from a client, through the real front door to a real node in this process.
//!
//! Promised: no panic and no internal error, whether or not the client has logged in, and the next client is served.
//! The `tidemark` crate's `protocol_fuzz` test checks the order of replies. This one keeps messages' lengths right, so
//! that damage reaches their bodies: the startup, SCRAM, binary parameters, COPY data and settings.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::BytesMut;
use parking_lot::Mutex;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;
use tidemark_base::Moment;
use tidemark_core::{Request, Ticket, View};
use tidemark_front::{Backend, FrontConfig, SqlExecutor, Submitted, serve};
use tokio::runtime::Runtime;
use tokio::sync::{oneshot, watch};

use crate::lone_site::{LoneSite, SCHEMA};
use crate::panics;

/// Parts an input into messages. Each is its tag and its body.
const BREAK: u8 = b'~';
/// An input that begins with this does not log in, and its first message has no tag.
const STRANGER: u8 = b'?';

static SERVER: LazyLock<Mutex<Server>> = LazyLock::new(|| Mutex::new(Server::start()));

struct Server {
    address: SocketAddr,
    backend: Arc<Lone>,
    _runtime: Runtime,
}

struct Lone {
    executor: Arc<SqlExecutor>,
    site: Mutex<LoneSite>,
    publisher: watch::Sender<Option<Arc<View>>>,
    views: watch::Receiver<Option<Arc<View>>>,
}

pub fn feed(bytes: &[u8]) -> bool {
    let server = SERVER.lock();
    let mut stream = server.connect();
    let mut messages = bytes.split(|&byte| byte == BREAK).filter_map(<[u8]>::split_first).peekable();
    let mut unsent = match messages.next_if(|(tag, _)| **tag == STRANGER) {
        Some((_, startup)) => framed(0, startup).split_off(1),
        None => {
            log_in(&mut stream);
            server.backend.load(&mut stream);
            Vec::new()
        }
    };
    unsent.extend(messages.flat_map(|(&tag, body)| framed(tag, body)).chain(framed(b'X', &[])));
    let mut replies = Vec::new();
    // A client may ask for a long wait. Closing the connection ends it.
    stream.set_read_timeout(Some(Duration::from_secs(1))).expect("it is not zero");
    let _ = stream.write_all(&unsent).and_then(|()| stream.read_to_end(&mut replies));
    let _ = stream.shutdown(Shutdown::Both);
    let has = |bytes: &[u8], part: &[u8]| bytes.windows(part.len()).any(|window| window == part);
    assert!(!panics::take_watched(), "the front door panicked");
    assert!(!has(&replies, b"\0CXX") || has(bytes, b"XX"), "{}", replies.escape_ascii());
    has(&replies, b"Z\0\0\0\x05")
}

/// The lines of the file, in which `%` and two hexadecimal digits stand for a byte.
pub fn examples() -> Vec<Vec<u8>> {
    let unescape = |line: &str| {
        let mut parts = line.split('%');
        let mut bytes = parts.next().unwrap_or_default().as_bytes().to_vec();
        for (digits, rest) in parts.map(|part| part.split_at(2)) {
            bytes.push(u8::from_str_radix(digits, 16).expect("two hexadecimal digits follow"));
            bytes.extend(rest.bytes());
        }
        bytes
    };
    include_str!("../seeds/conversations.txt").lines().map(unescape).collect()
}

impl Server {
    fn start() -> Self {
        panics::install_hook();
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        runtime.worker_threads(1).thread_name(panics::WATCHED_THREAD).thread_stack_size(16 << 20).enable_all();
        let runtime = runtime.build().expect("a runtime starts");
        let executor = Arc::new(SqlExecutor::new());
        let site = LoneSite::start(executor.clone(), Moment(0));
        let (publisher, views) = watch::channel(site.view.clone());
        let backend = Arc::new(Lone { executor: executor.clone(), site: Mutex::new(site), publisher, views });
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).expect("a port is free");
        let address = listener.local_addr().expect("it is bound");
        let mut config = FrontConfig::new("u", "p");
        config.limits.run_time_max = Duration::from_millis(50);
        runtime.spawn(serve(listener, backend.clone(), executor, config, std::future::pending()));
        Self { address, backend, _runtime: runtime }
    }

    fn connect(&self) -> TcpStream {
        let stream = TcpStream::connect(self.address).expect("the front door is open");
        stream.set_nodelay(true).expect("it is a TCP socket");
        stream
    }
}

impl Lone {
    /// Starts again with only the schema. Time goes on, so that no cached plan takes a new table for an old one.
    fn load(&self, stream: &mut TcpStream) {
        let site = LoneSite::start(self.executor.clone(), self.now() + Duration::from_secs(1));
        self.publisher.send_replace(site.view.clone());
        *self.site.lock() = site;
        stream.write_all(&framed(b'Q', &[SCHEMA.as_bytes(), b"\0"].concat())).expect("the session is open");
        receive(stream, b'Z');
    }
}

impl Backend for Lone {
    fn views(&self) -> &watch::Receiver<Option<Arc<View>>> {
        &self.views
    }

    fn submit(&self, request: Request) -> Submitted {
        let (mut site, (sender, outcome)) = (self.site.lock(), oneshot::channel());
        let _ = sender.send(site.submit(request));
        self.publisher.send_replace(site.view.clone());
        Submitted { ticket: Ticket(0), outcome }
    }

    fn cancel(&self, _: Ticket) {}

    fn now(&self) -> Moment {
        self.site.lock().now
    }
}

fn log_in(stream: &mut TcpStream) {
    let mut scram = ScramSha256::new(b"p", ChannelBinding::unsupported());
    let mut exchange = |write: &dyn Fn(&mut BytesMut) -> std::io::Result<()>, until| {
        let mut bytes = BytesMut::new();
        write(&mut bytes).and_then(|()| stream.write_all(&bytes)).expect("the connection is open");
        receive(stream, until)
    };
    exchange(&|bytes| frontend::startup_message([("user", "u")], bytes), b'R');
    let challenge = exchange(&|bytes| frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), bytes), b'R');
    scram.update(&challenge[4..]).expect("the challenge is sound");
    exchange(&|bytes| frontend::sasl_response(scram.message(), bytes), b'Z');
}

/// The body of the next message with this tag. No error may come first.
fn receive(stream: &mut TcpStream, wanted: u8) -> Vec<u8> {
    loop {
        let mut header = [0; 5];
        stream.read_exact(&mut header).expect("a sound client is answered");
        let [tag, length @ ..] = header;
        let mut body = vec![0; u32::from_be_bytes(length) as usize - 4];
        stream.read_exact(&mut body).expect("a message comes whole");
        assert_ne!(tag, b'E', "{}", body.escape_ascii());
        if tag == wanted {
            return body;
        }
    }
}

fn framed(tag: u8, body: &[u8]) -> Vec<u8> {
    [&[tag][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat()
}
