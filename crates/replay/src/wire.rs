//! Sends a script's exchanges to Tidemark or to PostgreSQL, and turns what comes back into replies that can be compared.
//!
//! No stock driver lets its caller choose every message, as row limits, Flush and mixed pipelines need.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use postgres_protocol::IsNull;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::backend::{ErrorFields, Message};
use postgres_protocol::message::frontend;
use tidemark_harness::{Address, Login};

use crate::script::{Action, Dialect, Statement, Value};

/// A longer value is kept only as its length and checksum.
const VALUE_BYTES_MAX: usize = 1000;
/// A socket takes this much without waiting for the other end to read.
const SOCKET_BUFFER_BYTES: usize = 16 << 10;
const PREPARED_MAX: usize = 5000;

pub struct Connection {
    socket: TcpStream,
    input: BytesMut,
    dialect: Dialect,
    /// The name of each statement that has been prepared, by its text.
    prepared: HashMap<String, String>,
    statements_named: usize,
    /// For the transaction of the next exchange. Its SET goes ahead in the same pipeline, and its reply is left out.
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reply {
    /// Each column's name and type.
    Columns(Vec<(String, u32)>),
    Row(Vec<Option<String>>),
    CopiedRow(String),
    /// Raised by one of the schema's functions. The server's own notices are worded differently, and left out.
    Notice(String),
    Suspended,
    Complete(String),
    /// The SQLSTATE of an error that the client went on from.
    Caught(String),
}

/// All that came back for some exchanges.
#[derive(Default)]
pub struct Response {
    pub replies: Vec<Reply>,
    pub error: Option<ServerError>,
    pub has_warning: bool,
    /// The messages of severity INFO, and between them the tag of each SAVEPOINT and ROLLBACK.
    pub information: Vec<String>,
    pub is_in_block: bool,
}

#[derive(Clone, Debug, Default)]
pub struct ServerError {
    pub severity: String,
    pub code: String,
    pub message: String,
    pub detail: String,
}

impl Connection {
    /// Every later read and write gives up after `timeout` too.
    pub fn open(address: &Address, login: &Login, dialect: Dialect, timeout: Duration) -> io::Result<Self> {
        let socket = TcpStream::connect((address.host.as_str(), address.port))?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(timeout))?;
        socket.set_write_timeout(Some(timeout))?;
        let mut connection = Self {
            socket,
            input: BytesMut::new(),
            dialect,
            prepared: HashMap::new(),
            statements_named: 0,
            request_id: None,
        };
        connection.log_in(login)?;
        Ok(connection)
    }

    /// Whether it is time for a new connection, because the server limits prepared statements.
    pub fn is_worn_out(&self) -> bool {
        self.statements_named > PREPARED_MAX
    }

    /// Runs one query string.
    pub fn query(&mut self, text: &str) -> io::Result<Response> {
        let mut response = Response::default();
        self.exchange(&[Action::Query(vec![Statement::plain(text)])], &mut response)?;
        Ok(response)
    }

    /// Runs one query string that must not fail, and returns its rows.
    pub fn rows(&mut self, text: &str) -> io::Result<Vec<Vec<Option<String>>>> {
        let response = self.query(text)?;
        if let Some(error) = response.error {
            return Err(io::Error::other(format!("{}: {}", error.code, error.message)));
        }
        let row = |reply| if let Reply::Row(row) = reply { Some(row) } else { None };
        Ok(response.replies.into_iter().filter_map(row).collect())
    }

    /// Sends the actions, and adds all their answers to `response`. After an `Err` the connection is unusable.
    pub fn exchange(&mut self, actions: &[Action], response: &mut Response) -> io::Result<()> {
        let earlier = response.replies.len();
        self.send_and_receive(actions, response)?;
        self.request_id = None;
        let is_caught = actions.iter().flat_map(Action::statements).any(|statement| statement.is_caught);
        if let Some(error) = response
            .error
            .take_if(|error| is_caught && (error.code.starts_with("23") || error.code == crate::script::OVER_QUOTA))
        {
            response.replies.truncate(earlier);
            response.replies.push(Reply::Caught(error.code));
        }
        Ok(())
    }

    fn send_and_receive(&mut self, actions: &[Action], response: &mut Response) -> io::Result<()> {
        let output = self.encode(actions)?;
        if output.len() <= SOCKET_BUFFER_BYTES {
            self.socket.write_all(&output)?;
            return self.receive(actions, response);
        }
        // The server may stop reading until its first answers have been read.
        let mut socket = self.socket.try_clone()?;
        std::thread::scope(|scope| {
            scope.spawn(move || socket.write_all(&output));
            self.receive(actions, response)
        })
    }

    /// Sends the actions, and hangs up after `delay` without reading anything.
    pub fn abandon(mut self, actions: &[Action], delay: Duration) {
        if let Ok(output) = self.encode(actions) {
            let _ = self.socket.write_all(&output);
            std::thread::sleep(delay);
        }
    }

    fn log_in(&mut self, login: &Login) -> io::Result<()> {
        let mut scram = ScramSha256::new(login.password.as_bytes(), ChannelBinding::unsupported());
        let mut output = BytesMut::new();
        frontend::startup_message([("user", &*login.user), ("database", &*login.database)], &mut output)?;
        loop {
            self.socket.write_all(&output.split())?;
            match self.next_message()? {
                Message::AuthenticationSasl(_) => {
                    frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), &mut output)?;
                }
                Message::AuthenticationSaslContinue(body) => {
                    scram.update(body.data())?;
                    frontend::sasl_response(scram.message(), &mut output)?;
                }
                Message::ErrorResponse(body) => return Err(io::Error::other(read_error(body.fields())?.message)),
                Message::ReadyForQuery(_) => return Ok(()),
                _ => {}
            }
        }
    }

    fn encode(&mut self, actions: &[Action]) -> io::Result<BytesMut> {
        let mut output = BytesMut::new();
        if let Some(id) = &self.request_id {
            frontend::parse("", &format!("SET tidemark.request_id = '{id}'"), [], &mut output)?;
            frontend::bind("", "", [], [(); 0], |(), _| Ok(IsNull::Yes), [], &mut output)
                .map_err(|_| io::Error::other("a Bind has no parameters to refuse"))?;
            frontend::execute("", 0, &mut output)?;
        }
        for action in actions {
            match action {
                Action::Query(statements) => {
                    let texts = Vec::from_iter(statements.iter().map(|statement| statement.inlined(self.dialect)));
                    frontend::query(&texts.join("; "), &mut output)?;
                    // A server ignores COPY data that it has not asked for, so there is no need to wait until it asks.
                    for statement in statements.iter().filter(|statement| !statement.copy_rows.is_empty()) {
                        for piece in statement.csv().as_bytes().chunks(50_000) {
                            frontend::CopyData::new(piece)?.write(&mut output);
                        }
                        frontend::copy_done(&mut output);
                    }
                }
                Action::Bind { portal, statement, is_prepared, wants_binary } => {
                    let name = self.parse(statement, *is_prepared, &mut output)?;
                    let write = |value: &Value, buffer: &mut BytesMut| {
                        let text = value.text().inspect(|text| buffer.extend_from_slice(text.as_bytes()));
                        Ok(if text.is_some() { IsNull::No } else { IsNull::Yes })
                    };
                    let formats = [i16::from(*wants_binary)];
                    frontend::bind(portal, &name, [], &statement.parameters, write, formats, &mut output)
                        .map_err(|_| io::Error::other("the parameters do not fit in a message"))?;
                    frontend::describe(b'P', portal, &mut output)?;
                }
                Action::Execute { portal, row_limit } => frontend::execute(portal, *row_limit, &mut output)?,
                Action::Flush => frontend::flush(&mut output),
                Action::Sync => frontend::sync(&mut output),
            }
        }
        Ok(output)
    }

    /// Returns the name to bind. PostgreSQL parses afresh each time, since it is to say what the text means now.
    fn parse(&mut self, statement: &Statement, is_prepared: bool, output: &mut BytesMut) -> io::Result<String> {
        let (text, mut name) = (statement.text_for(self.dialect), String::new());
        if is_prepared && self.dialect == Dialect::Tidemark {
            if let Some(name) = self.prepared.get(text) {
                return Ok(name.clone());
            }
            self.statements_named += 1;
            name = format!("s{}", self.statements_named);
            self.prepared.insert(text.into(), name.clone());
        }
        frontend::parse(&name, text, [], output)?;
        Ok(name)
    }

    fn receive(&mut self, actions: &[Action], response: &mut Response) -> io::Result<()> {
        // No ReadyForQuery follows a Flush, so such an exchange is over when each Execute has been answered.
        let mut executes_left = matches!(actions.last(), Some(Action::Flush))
            .then(|| actions.iter().filter(|action| matches!(action, Action::Execute { .. })).count());
        while executes_left != Some(0) {
            let reply = match self.next_message()? {
                Message::RowDescription(body) => {
                    Reply::Columns(body.fields().map(|field| Ok((field.name().into(), field.type_oid()))).collect()?)
                }
                Message::DataRow(body) => {
                    Reply::Row(body.ranges().map(|range| Ok(range.map(|at| abridge(&body.buffer()[at])))).collect()?)
                }
                Message::CopyData(body) => Reply::CopiedRow(abridge(body.data())),
                Message::PortalSuspended => Reply::Suspended,
                Message::CommandComplete(_) if self.request_id.take().is_some() => continue,
                Message::CommandComplete(body) => Reply::Complete(body.tag()?.into()),
                Message::NoticeResponse(body) => {
                    response.add_notice(read_error(body.fields())?);
                    continue;
                }
                Message::ErrorResponse(body) => {
                    response.error.get_or_insert(read_error(body.fields())?);
                    self.forget_prepared(actions);
                    if executes_left.take().is_some() {
                        let sync = self.encode(&[Action::Sync])?;
                        self.socket.write_all(&sync)?;
                    }
                    continue;
                }
                Message::ReadyForQuery(body) => {
                    response.is_in_block = body.status() != b'I';
                    break;
                }
                _ => continue,
            };
            if matches!(reply, Reply::Suspended | Reply::Complete(_)) {
                executes_left = executes_left.map(|count| count - 1);
            }
            if let Reply::Complete(tag) = &reply
                && ["SAVEPOINT", "ROLLBACK"].contains(&tag.as_str())
            {
                response.information.push(tag.clone());
            }
            response.replies.push(reply);
        }
        Ok(())
    }

    /// After an error, some of them may not have been parsed, and others may be out of date.
    fn forget_prepared(&mut self, actions: &[Action]) {
        for action in actions {
            if let Action::Bind { statement, .. } = action {
                self.prepared.remove(&statement.text);
            }
        }
    }

    fn next_message(&mut self) -> io::Result<Message> {
        let mut buffer = [0; 16 << 10];
        loop {
            if let Some(message) = Message::parse(&mut self.input)? {
                return Ok(message);
            }
            match self.socket.read(&mut buffer)? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                count => self.input.extend_from_slice(&buffer[..count]),
            }
        }
    }
}

impl Response {
    fn add_notice(&mut self, notice: ServerError) {
        match notice.severity.as_str() {
            "WARNING" => self.has_warning = true,
            "INFO" => self.information.push(notice.message),
            _ if notice.message.starts_with("note:") => self.replies.push(Reply::Notice(notice.message)),
            _ => {}
        }
    }
}

/// Keeps short text as it is, and anything else in a form that is equal only if the bytes are, checksums permitting.
fn abridge(bytes: &[u8]) -> String {
    match std::str::from_utf8(bytes) {
        _ if bytes.len() > VALUE_BYTES_MAX => format!("<{} bytes, {:08x}>", bytes.len(), crc32fast::hash(bytes)),
        Ok(text) => text.into(),
        Err(_) => format!("<{bytes:02x?}>"),
    }
}

fn read_error(mut fields: ErrorFields<'_>) -> io::Result<ServerError> {
    let mut error = ServerError::default();
    while let Some(field) = fields.next()? {
        let text = String::from_utf8_lossy(field.value_bytes()).into_owned();
        match field.type_() {
            b'S' => error.severity = text,
            b'C' => error.code = text,
            b'M' => error.message = text,
            b'D' => error.detail = text,
            _ => {}
        }
    }
    Ok(error)
}
