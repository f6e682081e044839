//! A small PostgreSQL client: one socket, two buffers, no task of its own.
//!
//! A stock driver spends a task, a channel and a key derivation on each connection, which 30,000 terminals cannot
//! afford. This one sends what libpq sends, in text format, with one write for each exchange. A call that is
//! cancelled, or that fails with [`Failure::Lost`], leaves the connection unusable: drop it.

use std::fmt::Display;
use std::io;

use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use postgres_protocol::IsNull;
use postgres_protocol::message::backend::{ErrorFields, Message};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::scram::Scram;
use crate::socket::{Socket, certificate, has_spoken, open_socket};
use crate::{Address, Login};

pub struct Connection {
    socket: Socket,
    input: BytesMut,
    output: BytesMut,
    cancel_key: CancelKey,
}

/// What lets another socket cancel a connection's statement.
#[derive(Clone, Copy, Default)]
pub struct CancelKey {
    process: i32,
    secret: i32,
}

pub type Row = Vec<Option<String>>;

/// What one statement returned.
#[derive(Debug, Default)]
pub struct Outcome {
    pub rows: Vec<Row>,
    pub tag: String,
}

/// All that the server said in one exchange without an error.
#[derive(Debug, Default)]
pub struct Answer {
    pub outcomes: Vec<Outcome>,
    pub warnings: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// `message` includes the detail and the hint.
    #[error("{code}: {message}")]
    Error { code: String, message: String },
    #[error("connection lost: {0}")]
    Lost(io::Error),
}

/// Whether a SQLSTATE says that a statement had no effect, because of a fault or a busy machine, and may succeed later.
/// `57P03` is PostgreSQL's "starting up".
pub fn is_passing_refusal(code: &str) -> bool {
    ["55T01", "55T02", "53T01", "57014", "57P03"].contains(&code)
}

impl Answer {
    /// The first value that the first statement returned.
    pub fn value(&self) -> Option<&str> {
        self.outcomes.first()?.value()
    }
}

impl Outcome {
    pub fn value(&self) -> Option<&str> {
        self.rows.first()?.first()?.as_deref()
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Lost(error)
    }
}

impl Failure {
    /// The SQLSTATE, or `lost`.
    pub fn code(&self) -> &str {
        match self {
            Self::Error { code, .. } => code,
            Self::Lost(_) => "lost",
        }
    }

    /// Whether the transaction may have committed all the same.
    pub fn outcome_unknown(&self) -> bool {
        matches!(self.code(), "lost" | "40003")
    }
}

impl CancelKey {
    /// Returns once the server has hung up, which it does after it has passed the request on.
    pub async fn cancel(self, address: &Address, login: &Login) -> io::Result<()> {
        let (mut socket, mut request) = (open_socket(address, login).await?, BytesMut::new());
        frontend::cancel_request(self.process, self.secret, &mut request);
        socket.write_all(&request).await?;
        socket.flush().await?;
        socket.read(&mut [0]).await.map(drop)
    }
}

impl Connection {
    pub async fn open(address: &Address, login: &Login) -> Result<Self, Failure> {
        let socket = open_socket(address, login).await?;
        let mut connection =
            Self { socket, input: BytesMut::new(), output: BytesMut::new(), cancel_key: CancelKey::default() };
        let parameters = [("user", login.user.as_str()), ("database", login.database.as_str())];
        let options = login.options.as_deref().map(|options| ("options", options));
        frontend::startup_message(parameters.into_iter().chain(options), &mut connection.output)?;
        connection.authenticate(login).await?;
        connection.answer(None).await?;
        Ok(connection)
    }

    /// Runs one query string.
    pub async fn query(&mut self, sql: &str) -> Result<Answer, Failure> {
        frontend::query(sql, &mut self.output)?;
        self.answer(None).await
    }

    /// Runs one query string, and keeps only its first rows: up to the one with which they reach `bytes_max`. The tag counts all.
    pub async fn query_start(&mut self, sql: &str, bytes_max: usize) -> Result<Answer, Failure> {
        frontend::query(sql, &mut self.output)?;
        self.answer_within(None, bytes_max).await
    }

    /// Runs a `COPY ... FROM STDIN` with these rows.
    pub async fn copy_in(&mut self, sql: &str, rows: &[u8]) -> Result<Answer, Failure> {
        frontend::query(sql, &mut self.output)?;
        self.answer(Some(rows)).await
    }

    /// Adds a Parse to the pipeline. The server infers the parameters' types.
    pub fn prepare(&mut self, name: &str, sql: &str) -> Result<(), Failure> {
        Ok(frontend::parse(name, sql, [], &mut self.output)?)
    }

    /// Adds Bind, Describe and Execute to the pipeline.
    pub fn execute(&mut self, name: &str, parameters: &[i64]) -> Result<(), Failure> {
        self.execute_with(name, parameters)
    }

    /// The same, with parameters of any type.
    pub fn execute_with(&mut self, name: &str, parameters: impl IntoIterator<Item: Display>) -> Result<(), Failure> {
        let as_text = |value, buffer: &mut BytesMut| {
            std::fmt::Write::write_fmt(buffer, format_args!("{value}"))?;
            Ok(IsNull::No)
        };
        frontend::bind("", name, [], parameters, as_text, [0], &mut self.output)
            .map_err(|_| io::Error::other("the parameters do not fit in a message"))?;
        frontend::describe(b'P', "", &mut self.output)?;
        Ok(frontend::execute("", 0, &mut self.output)?)
    }

    /// Adds a statement to the pipeline, with parameters in binary.
    pub fn run_binary(&mut self, sql: &str, parameters: &[&[u8]]) -> Result<(), Failure> {
        let as_it_is = |value: &&[u8], buffer: &mut BytesMut| {
            buffer.extend_from_slice(value);
            Ok(IsNull::No)
        };
        self.prepare("", sql)?;
        frontend::bind("", "", [1], parameters, as_it_is, [0], &mut self.output)
            .map_err(|_| io::Error::other("the parameters do not fit in a message"))?;
        Ok(frontend::execute("", 0, &mut self.output)?)
    }

    /// Ends the pipeline, sends it and waits for all its answers.
    pub async fn sync(&mut self) -> Result<Answer, Failure> {
        frontend::sync(&mut self.output);
        self.answer(None).await
    }

    pub fn cancel_key(&self) -> CancelKey {
        self.cancel_key
    }

    /// Whether the server hung up, or began to, while this connection was idle. No system call if it is quiet.
    pub fn is_closed(&self) -> bool {
        has_spoken(&self.socket)
    }

    async fn authenticate(&mut self, login: &Login) -> Result<(), Failure> {
        let (mut scram, mut expected) = (None, None);
        loop {
            match self.exchange().await? {
                Message::AuthenticationOk if expected.is_none() => return Ok(()),
                Message::AuthenticationSasl(body) if scram.is_none() => {
                    let mechanisms: Vec<_> = body.mechanisms().collect()?;
                    let scram = scram.insert(Scram::new(certificate(&self.socket), &mechanisms)?);
                    frontend::sasl_initial_response(scram.mechanism(), scram.first().as_bytes(), &mut self.output)?;
                }
                Message::AuthenticationSaslContinue(body) if let Some(scram) = &scram => {
                    let proof = scram.prove(&login.password, body.data())?;
                    frontend::sasl_response(proof.message.as_bytes(), &mut self.output)?;
                    expected = Some(proof.expected_reply);
                }
                Message::AuthenticationSaslFinal(body) => {
                    if expected.take().is_none_or(|expected| expected.as_bytes() != body.data()) {
                        return Err(io::Error::other("the server does not know the password").into());
                    }
                }
                Message::ErrorResponse(body) => return Err(read_error(body.fields())?),
                _ => return Err(io::Error::other("the server offers neither SCRAM nor trust").into()),
            }
        }
    }

    async fn answer(&mut self, copy: Option<&[u8]>) -> Result<Answer, Failure> {
        self.answer_within(copy, usize::MAX).await
    }

    /// Reads up to ReadyForQuery, so that the connection stays in step even after an error.
    async fn answer_within(&mut self, copy: Option<&[u8]>, mut room: usize) -> Result<Answer, Failure> {
        let (mut answer, mut rows, mut failure) = (Answer::default(), Vec::new(), None);
        loop {
            match self.exchange().await? {
                Message::DataRow(body) if room > 0 => {
                    room = room.saturating_sub(body.buffer().len());
                    let text = |range| String::from_utf8_lossy(&body.buffer()[range]).into_owned();
                    rows.push(body.ranges().map(|range| Ok(range.map(text))).collect()?);
                }
                Message::CommandComplete(body) => {
                    answer.outcomes.push(Outcome { rows: std::mem::take(&mut rows), tag: body.tag()?.to_owned() });
                }
                Message::CopyInResponse(_) => {
                    for piece in copy.unwrap_or_default().chunks(64 << 10) {
                        frontend::CopyData::new(piece)?.write(&mut self.output);
                    }
                    frontend::copy_done(&mut self.output);
                }
                Message::NoticeResponse(body) if is_warning(body.fields())? => {
                    answer.warnings.push(read_error(body.fields())?.to_string());
                }
                Message::BackendKeyData(body) => {
                    self.cancel_key = CancelKey { process: body.process_id(), secret: body.secret_key() };
                }
                Message::ErrorResponse(body) => failure = failure.or(Some(read_error(body.fields())?)),
                Message::ReadyForQuery(_) => return failure.map_or(Ok(answer), Err),
                _ => {}
            }
        }
    }

    /// Sends whatever is queued, and returns the next message.
    async fn exchange(&mut self) -> io::Result<Message> {
        if !self.output.is_empty() {
            // `write_all_buf` would use `writev`, which goes through the kernel's layer for files first.
            self.socket.write_all(&self.output).await?;
            self.socket.flush().await?;
            self.output.clear();
        }
        loop {
            if let Some(message) = Message::parse(&mut self.input)? {
                return Ok(message);
            }
            self.input.reserve(512);
            if self.socket.read_buf(&mut self.input).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
    }
}

fn is_warning(mut fields: ErrorFields<'_>) -> io::Result<bool> {
    fields.any(|field| Ok(field.type_() == b'S' && field.value_bytes() == b"WARNING"))
}

fn read_error(mut fields: ErrorFields<'_>) -> io::Result<Failure> {
    let (mut code, mut parts) = (String::new(), Vec::new());
    while let Some(field) = fields.next()? {
        let text = String::from_utf8_lossy(field.value_bytes()).into_owned();
        match field.type_() {
            b'C' => code = text,
            b'M' | b'D' | b'H' => parts.push(text),
            _ => {}
        }
    }
    Ok(Failure::Error { code, message: parts.join("; ") })
}
