//! A client's connection, cut into messages.
//!
//! Both buffers are small while the client is idle, and count against the node's memory when they are not. Nothing is
//! written until [`Socket::flush`], so a transaction's replies leave in one system call.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::server::Acceptor;

use super::reply::{self, Severity};
use super::{Frame, Hangup};
use crate::memory::Reserve;
use tidemark_base::{MemoryPool, Reservation};

const IDLE_BUFFER_BYTES: usize = 1 << 10;
const READ_BYTES_MAX: usize = 256 << 10;
/// How far to read ahead, while a statement runs, in order to notice that the client has gone.
const READ_AHEAD_BYTES_MAX: usize = 8 << 10;
const FAREWELL_TIME_MAX: Duration = Duration::from_secs(1);

pub struct Socket {
    pub output: Vec<u8>,
    stream: Box<dyn Stream>,
    input: BytesMut,
    /// Doubles while reads fill it, and starts again when the input has been used up.
    read_bytes: usize,
    at_end: bool,
    /// A write has failed, perhaps in the middle of a message.
    broken: bool,
    input_memory: Reservation,
    output_memory: Reservation,
}

trait Stream: AsyncRead + AsyncWrite + Unpin + Send + Sync {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send + Sync> Stream for T {}

impl Socket {
    pub fn new(stream: impl AsyncRead + AsyncWrite + Unpin + Send + Sync + 'static, memory: &Arc<MemoryPool>) -> Self {
        Self {
            output: Vec::new(),
            stream: Box::new(stream),
            input: BytesMut::new(),
            read_bytes: IDLE_BUFFER_BYTES,
            at_end: false,
            broken: false,
            input_memory: memory.reserve(),
            output_memory: memory.reserve(),
        }
    }

    /// Counts its buffers against another pool from now on.
    pub fn move_to(&mut self, memory: &Arc<MemoryPool>) {
        (self.input_memory, self.output_memory) = (memory.reserve(), memory.reserve());
    }

    /// The next message, if all of it has arrived.
    pub fn buffered_frame(&mut self, bytes_max: usize) -> Result<Option<Frame>, Hangup> {
        let Some(&tag) = self.input.first() else { return Ok(None) };
        Ok(self.buffered_body(1, bytes_max)?.map(|body| Frame { tag, body }))
    }

    /// Whether the input begins with messages that have these tags and bodies.
    pub fn begins_with(&self, messages: &[(u8, &[u8])]) -> bool {
        let after = messages.iter().try_fold(&self.input[..], |rest, &(tag, body)| {
            rest.strip_prefix(&[tag])?.strip_prefix(&(4 + body.len() as u32).to_be_bytes())?.strip_prefix(body)
        });
        after.is_some()
    }

    /// For `messages` that it [begins with](Self::begins_with).
    pub fn skip(&mut self, messages: &[(u8, &[u8])]) {
        self.input.advance(messages.iter().map(|(_, body)| 5 + body.len()).sum());
    }

    pub async fn frame(&mut self, bytes_max: usize) -> Result<Frame, Hangup> {
        loop {
            if let Some(frame) = self.buffered_frame(bytes_max)? {
                return Ok(frame);
            }
            self.fill().await?;
        }
    }

    /// The body of one of the first messages of a connection, which have no tag.
    pub async fn untagged_body(&mut self, bytes_max: usize) -> Result<BytesMut, Hangup> {
        loop {
            if let Some(body) = self.buffered_body(0, bytes_max)? {
                return Ok(body);
            }
            self.fill().await?;
        }
    }

    /// Reads once. Nothing is lost if the future is dropped.
    pub async fn fill(&mut self) -> Result<(), Hangup> {
        if self.input.is_empty() && self.read_bytes > IDLE_BUFFER_BYTES {
            (self.input, self.read_bytes) = (BytesMut::new(), IDLE_BUFFER_BYTES);
        }
        self.input_memory.resize(self.input.len())?;
        self.input.reserve(self.read_bytes);
        let count = self.stream.read_buf(&mut (&mut self.input).limit(self.read_bytes)).await.unwrap_or(0);
        if count == self.read_bytes {
            self.read_bytes = (4 * count).min(READ_BYTES_MAX);
        }
        self.at_end = count == 0;
        if self.at_end { Err(Hangup::Quiet) } else { Ok(()) }
    }

    /// Whether part of a message has come.
    pub fn has_input(&self) -> bool {
        !self.input.is_empty()
    }

    /// Completes if the client closes the connection. What it sends meanwhile is kept.
    pub async fn closed(&mut self) {
        while !self.at_end {
            if self.input.len() >= READ_AHEAD_BYTES_MAX || (self.fill().await.is_err() && !self.at_end) {
                std::future::pending::<()>().await;
            }
        }
    }

    pub fn has_little_output(&self) -> bool {
        self.output.len() <= IDLE_BUFFER_BYTES
    }

    /// Sends the output, if that needs no wait. Otherwise what is left stays there, for [`Self::flush`].
    pub fn try_flush(&mut self) -> bool {
        let context = &mut Context::from_waker(Waker::noop());
        if self.broken {
            return false;
        }
        if !self.output.is_empty() {
            let Poll::Ready(Ok(count)) = Pin::new(&mut self.stream).poll_write(context, &self.output) else {
                return false;
            };
            self.output.drain(..count);
            self.output.shrink_to(IDLE_BUFFER_BYTES);
        }
        self.output.is_empty() && matches!(Pin::new(&mut self.stream).poll_flush(context), Poll::Ready(Ok(())))
    }

    /// Sends the output. A client that leaves it unread for `patience` is dropped.
    pub async fn flush(&mut self, patience: Duration) -> Result<(), Hangup> {
        self.output_memory.force(self.output.len());
        let write = async {
            self.stream.write_all(&self.output).await?;
            self.stream.flush().await
        };
        self.broken = self.broken || !matches!(tokio::time::timeout(patience, write).await, Ok(Ok(())));
        self.output.clear();
        self.output.shrink_to(IDLE_BUFFER_BYTES);
        self.output_memory.force(0);
        if self.broken { Err(Hangup::Quiet) } else { Ok(()) }
    }

    /// Sends as much of the output as the client takes within `time_max`, and says whether that was all.
    pub async fn flush_within(&mut self, time_max: Duration) -> Result<bool, Hangup> {
        self.output_memory.force(self.output.len());
        let mut rest = &self.output[..];
        let write = async {
            self.stream.write_all_buf(&mut rest).await?;
            self.stream.flush().await
        };
        let written = tokio::time::timeout(time_max, write).await;
        let count = self.output.len() - rest.len();
        self.output.drain(..count);
        self.output.shrink_to(IDLE_BUFFER_BYTES);
        self.output_memory.force(self.output.len());
        self.broken |= matches!(written, Ok(Err(_)));
        if self.broken { Err(Hangup::Quiet) } else { Ok(written.is_ok()) }
    }

    /// Waits for `permission` between the client's hello and the costly answer to it.
    /// Returns the client's certificate, if it has shown one and holds its key.
    pub async fn accept_tls(
        &mut self,
        config: Arc<ServerConfig>,
        permission: impl Future<Output = ()>,
    ) -> Result<Option<Vec<u8>>, Hangup> {
        // Bytes sent ahead of the handshake could be anyone's, and must not pass for the client's.
        if !self.input.is_empty() {
            return Err(Hangup::violation("received unencrypted data after SSL request"));
        }
        let plain = std::mem::replace(&mut self.stream, Box::new(tokio::io::empty()));
        let hello = LazyConfigAcceptor::new(Acceptor::default(), plain).await.map_err(|_| Hangup::Quiet)?;
        permission.await;
        let stream = hello.into_stream(config).await.map_err(|_| Hangup::Quiet)?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(|chain| Some(chain.first()?.to_vec()));
        self.stream = Box::new(stream);
        Ok(certificate)
    }

    pub async fn hang_up(&mut self, hangup: Hangup) {
        let is_id_refused = matches!(&hangup, Hangup::Fatal(error) if error.code == tidemark_value::sqlstate::NO_ACTIVE_SQL_TRANSACTION);
        if let Hangup::Fatal(error) = hangup {
            reply::report(&mut self.output, Severity::Fatal, &error);
            let _ = self.flush(FAREWELL_TIME_MAX).await;
        }
        let _ = tokio::time::timeout(FAREWELL_TIME_MAX, self.stream.shutdown()).await;
        // The client may still be sending the rest of its request. If that failed, it would never read why.
        if is_id_refused {
            let _ = tokio::time::timeout(FAREWELL_TIME_MAX, tokio::io::copy(&mut self.stream, &mut tokio::io::sink()))
                .await;
        }
    }

    fn buffered_body(&mut self, offset: usize, bytes_max: usize) -> Result<Option<BytesMut>, Hangup> {
        let Some(mut header) = self.input.get(offset..offset + 4) else { return Ok(None) };
        let length = header.get_u32() as usize;
        if length < 4 {
            return Err(Hangup::violation("invalid message length"));
        }
        if length > bytes_max {
            return Err(Hangup::violation(format!("a message of {length} bytes is over the limit of {bytes_max}")));
        }
        if self.input.len() < offset + length {
            return Ok(None);
        }
        self.input.advance(offset + 4);
        Ok(Some(self.input.split_to(length - 4)))
    }
}
