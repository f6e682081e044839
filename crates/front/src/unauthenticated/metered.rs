//! Makes a connection that has not logged in take another slot of the limiter for every few kilobytes that it sends.
//!
//! It sits beneath TLS, which keeps up to 64 KiB of a message that is never finished. So the limiter bounds memory,
//! and not only sockets.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::PendingConnection;

/// A whole login usually fits in one slot, even with post-quantum keys in its TLS hello.
const SLOT_BYTES: usize = 4 << 10;

pub struct Metered {
    stream: TcpStream,
    /// `None` from the first read after the login.
    pending: Option<Weak<PendingConnection>>,
    bytes_unpaid: usize,
}

impl Metered {
    pub fn new(stream: TcpStream, pending: &Arc<PendingConnection>) -> Self {
        Self { stream, pending: Some(Arc::downgrade(pending)), bytes_unpaid: 0 }
    }

    fn charge(&mut self, bytes: usize) {
        let Some(pending) = self.pending.as_ref().and_then(Weak::upgrade) else {
            self.pending = None;
            return;
        };
        self.bytes_unpaid += bytes;
        (0..self.bytes_unpaid / SLOT_BYTES).for_each(|_| pending.take_slot());
        self.bytes_unpaid %= SLOT_BYTES;
    }
}

impl AsyncRead for Metered {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let poll = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.charge(buffer.filled().len() - before);
        poll
    }
}

impl AsyncWrite for Metered {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
