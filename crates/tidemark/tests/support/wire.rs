//! A client that sends protocol messages exactly as it is told, and shows each reply as a word or two.
//!
//! | reply | shown as |
//! | --- | --- |
//! | ParseComplete, BindComplete, CloseComplete, NoData... | `parsed`, `bound`, `closed`, `no data`... |
//! | RowDescription, DataRow | `<a,b>`, `[1,x]` |
//! | CommandComplete | its tag |
//! | an error, a notice | `!42P01`, `?25P01` |
//! | a notification | `channel:payload` |
//! | ReadyForQuery | `idle`, `open` or `failed` |

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::TcpStream;

use bytes::{Buf, BytesMut};
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;
use tokio_postgres::config::{Config, Host};

use super::PATIENCE;

pub struct Wire {
    pub stream: TcpStream,
    /// The fields of the last error, by their codes.
    pub error: BTreeMap<char, String>,
    pub unsent: Vec<u8>,
    key: Vec<u8>,
}

impl Wire {
    pub fn connect(dsn: &str) -> Self {
        let (wire, replies) = Self::log_in(dsn, &[]);
        assert!(replies.ends_with("idle"), "{replies}");
        wire
    }

    pub fn log_in(dsn: &str, parameters: &[(&str, &str)]) -> (Self, String) {
        let config: Config = dsn.parse().unwrap();
        let mut wire = Self::open(dsn);
        let identity = [("user", config.get_user().unwrap()), ("database", config.get_dbname().unwrap())];
        wire.send_with(|out| frontend::startup_message(identity.iter().chain(parameters).copied(), out));
        let mut scram = ScramSha256::new(config.get_password().unwrap(), ChannelBinding::unsupported());
        assert_eq!(wire.receive().unwrap().0, b'R');
        wire.send_with(|out| frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), out));
        scram.update(&wire.receive().unwrap().1[4..]).unwrap();
        wire.send_with(|out| frontend::sasl_response(scram.message(), out));
        let replies = wire.replies();
        (wire, replies)
    }

    /// Connects, and says nothing.
    pub fn open(dsn: &str) -> Self {
        let config: Config = dsn.parse().unwrap();
        let Host::Tcp(host) = &config.get_hosts()[0] else { panic!("not a TCP address") };
        let stream = TcpStream::connect((host.as_str(), config.get_ports()[0])).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.set_nodelay(true).unwrap();
        Self { stream, error: BTreeMap::new(), unsent: Vec::new(), key: Vec::new() }
    }

    /// Sends a query string, and checks every reply.
    #[track_caller]
    pub fn check(&mut self, sql: &str, expected: &str) {
        assert_eq!(self.query(sql).replies(), expected, "{sql}\n{:?}", self.error);
    }

    /// Sends a Sync behind what has been queued, and checks every reply.
    #[track_caller]
    pub fn check_sync(&mut self, expected: &str) {
        assert_eq!(self.message(b'S', &[]).replies(), expected, "{:?}", self.error);
    }

    /// The last row that a query string gives.
    #[track_caller]
    pub fn value(&mut self, sql: &str) -> String {
        let replies = self.query(sql).replies();
        let row = replies.rsplit_once('[').and_then(|(_, rest)| rest.split_once(']'));
        row.unwrap_or_else(|| panic!("{sql} gave {replies}\n{:?}", self.error)).0.into()
    }

    pub fn query(&mut self, sql: &str) -> &mut Self {
        self.message(b'Q', &[sql.as_bytes(), b"\0"])
    }

    pub fn parse(&mut self, name: &str, sql: &str) -> &mut Self {
        self.message(b'P', &[name.as_bytes(), b"\0", sql.as_bytes(), b"\0\0\0"])
    }

    /// Parameters go as text.
    pub fn bind(&mut self, portal: &str, statement: &str, values: &[&str], binary_results: bool) -> &mut Self {
        let mut body = format!("{portal}\0{statement}\0\0\0").into_bytes();
        body.extend((values.len() as u16).to_be_bytes());
        for value in values {
            body.extend((value.len() as u32).to_be_bytes());
            body.extend(value.bytes());
        }
        self.message(b'B', &[&body, &[0, 1, 0, binary_results.into()]])
    }

    pub fn execute(&mut self, portal: &str, rows_max: u32) -> &mut Self {
        self.message(b'E', &[portal.as_bytes(), b"\0", &rows_max.to_be_bytes()])
    }

    /// Parse, Bind and Execute.
    pub fn statement(&mut self, sql: &str, values: &[&str]) -> &mut Self {
        self.parse("", sql).bind("", "", values, false).execute("", 0)
    }

    /// Gives the transaction of the next messages an id, in the same pipeline.
    pub fn name(&mut self, request_id: &str) -> &mut Self {
        self.statement(&format!("SET tidemark.request_id = '{request_id}'"), &[]).message(b'H', &[]);
        assert_eq!(self.replies_until(b"CE"), "parsed; bound; SET");
        self
    }

    /// Queues a message. All that are queued leave together.
    pub fn message(&mut self, tag: u8, parts: &[&[u8]]) -> &mut Self {
        let body = parts.concat();
        self.unsent.extend([&[tag][..], &(body.len() as u32 + 4).to_be_bytes(), &body].concat());
        self
    }

    pub fn send(&mut self) {
        // A server that hangs up may still have said why.
        let _ = self.stream.write_all(&std::mem::take(&mut self.unsent));
    }

    /// Everything up to ReadyForQuery, CopyInResponse or the end of the connection.
    pub fn replies(&mut self) -> String {
        self.replies_until(b"ZG")
    }

    pub fn replies_until(&mut self, tags: &[u8]) -> String {
        self.send();
        let mut shown = Vec::new();
        loop {
            let Some((tag, body)) = self.receive() else { break shown.push("gone".into()) };
            shown.extend(self.show(tag, &body));
            if tags.contains(&tag) {
                break;
            }
        }
        shown.join("; ")
    }

    /// Like [`Self::replies`], but it shows only errors, which is quick however large the answer is.
    pub fn skim(&mut self) -> String {
        self.send();
        let mut shown = String::new();
        while let Some((tag, body)) = self.receive().filter(|(tag, _)| *tag != b'Z') {
            shown.extend((tag == b'E').then(|| self.show(tag, &body)).flatten());
        }
        shown
    }

    /// The bytes that cancel this connection's statement, when sent on another.
    pub fn cancel_request(&self) -> Vec<u8> {
        [&16_u32.to_be_bytes()[..], &80_877_102_u32.to_be_bytes(), &self.key].concat()
    }

    fn send_with(&mut self, write: impl FnOnce(&mut BytesMut) -> std::io::Result<()>) {
        let mut bytes = BytesMut::new();
        write(&mut bytes).unwrap();
        self.stream.write_all(&bytes).unwrap();
    }

    pub fn receive(&mut self) -> Option<(u8, Vec<u8>)> {
        let mut header = [0; 5];
        match self.stream.read_exact(&mut header) {
            Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => panic!("no answer"),
            result => result.ok()?,
        }
        let mut body = vec![0; (&header[1..]).get_u32() as usize - 4];
        self.stream.read_exact(&mut body).ok()?;
        Some((header[0], body))
    }

    fn show(&mut self, tag: u8, mut body: &[u8]) -> Option<String> {
        Some(match tag {
            b'R' => return None,
            b'K' => {
                self.key = body.to_vec();
                return None;
            }
            b'1' => "parsed".into(),
            b'2' => "bound".into(),
            b'3' => "closed".into(),
            b'n' => "no data".into(),
            b's' => "suspended".into(),
            b'I' => "empty".into(),
            b'G' => "copy in".into(),
            b'H' => "copy out".into(),
            b'c' => "copy done".into(),
            b'd' => body.escape_ascii().to_string(),
            b'A' => {
                body.advance(4);
                format!("{}:{}", string(&mut body), string(&mut body))
            }
            b'C' => string(&mut body),
            b'S' => format!("{}={}", string(&mut body), string(&mut body)),
            b'Z' => ["idle", "open", "failed"][b"ITE".iter().position(|status| *status == body[0]).unwrap()].into(),
            b't' => format!("({})", list(body, |body| body.get_u32().to_string())),
            b'T' => format!("<{}>", list(body, |body| (string(body), body.advance(18)).0)),
            b'D' => format!("[{}]", list(body, field)),
            b'E' | b'N' => {
                let fields = body.split(|&byte| byte == 0).filter_map(|field| field.split_first());
                self.error = fields.map(|(&code, text)| (code.into(), String::from_utf8_lossy(text).into())).collect();
                format!("{}{}", if tag == b'E' { '!' } else { '?' }, self.error[&'C'])
            }
            _ => panic!("unexpected message {}", char::from(tag)),
        })
    }
}

fn list(mut body: &[u8], item: impl Fn(&mut &[u8]) -> String) -> String {
    (0..body.get_u16()).map(|_| item(&mut body)).collect::<Vec<_>>().join(",")
}

fn field(body: &mut &[u8]) -> String {
    usize::try_from(body.get_i32())
        .map_or("NULL".into(), |length| body.copy_to_bytes(length).escape_ascii().to_string())
}

fn string(body: &mut &[u8]) -> String {
    let text = body.copy_to_bytes(body.iter().position(|&byte| byte == 0).unwrap());
    body.advance(1);
    String::from_utf8_lossy(&text).into()
}
