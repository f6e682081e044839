//! One non-blocking socket, and the bytes on their way in and out.

use std::io::{self, ErrorKind, Write};
use std::net::TcpStream;

use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use serde::de::DeserializeOwned;
use tidemark_base::NodeId;

use super::frame;
use crate::poller::Poller;

/// The least room offered to one read.
const READ_BYTES: usize = 64 << 10;
/// A buffer that one huge message has stretched beyond this is given back.
const IDLE_BUFFER_BYTES_MAX: usize = 2 << 20;

pub struct Connection {
    pub peer: NodeId,
    token: u64,
    stream: TcpStream,
    /// Starts at the start of a frame.
    input: Vec<u8>,
    /// Whole frames, of which the first `written` bytes have gone.
    output: Vec<u8>,
    written: usize,
    /// Whether the socket was full, so that the poller is watching for room.
    is_watched: bool,
}

impl Connection {
    pub fn new(peer: NodeId, token: u64, stream: TcpStream, poller: &Poller) -> io::Result<Self> {
        stream.set_nonblocking(true)?;
        poller.add(&stream, token)?;
        Ok(Self { peer, token, stream, input: Vec::new(), output: Vec::new(), written: 0, is_watched: false })
    }

    /// Where to append frames.
    pub fn output(&mut self) -> &mut Vec<u8> {
        &mut self.output
    }

    pub fn push_frame(&mut self, frame: Vec<u8>) {
        if self.output.is_empty() && frame.len() > self.output.capacity() {
            self.output = frame;
        } else {
            self.output.extend_from_slice(&frame);
        }
    }

    pub fn unsent_bytes(&self) -> usize {
        self.output.len() - self.written
    }

    /// Reads once, so that no peer can keep the thread from the others. Returns the number of bytes.
    pub fn receive<T: DeserializeOwned>(&mut self, mut deliver: impl FnMut(T)) -> io::Result<usize> {
        frame::expect_rest(&mut self.input);
        self.input.reserve(READ_BYTES);
        let received = match rustix::io::read(&self.stream, spare_capacity(&mut self.input)) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(received) => received,
            Err(Errno::AGAIN | Errno::INTR) => return Ok(0),
            Err(error) => return Err(error.into()),
        };
        let mut parsed = 0;
        while let Some((message, size)) = frame::parse(&self.input[parsed..])? {
            deliver(message);
            parsed += size;
        }
        discard_front(&mut self.input, parsed);
        Ok(received)
    }

    /// Writes once, if there is anything to write. Returns the number of bytes.
    pub fn flush(&mut self, poller: &Poller) -> io::Result<usize> {
        if self.output.is_empty() {
            return Ok(0);
        }
        let sent = match self.stream.write(&self.output[self.written..]) {
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => 0,
            sent => sent?,
        };
        self.written += sent;
        // Moving the rest only when it is the smaller part keeps the cost of a huge message linear.
        if self.written >= self.unsent_bytes() {
            discard_front(&mut self.output, std::mem::take(&mut self.written));
        }
        let is_full = !self.output.is_empty();
        if is_full != self.is_watched {
            poller.watch_for_room(&self.stream, self.token, is_full)?;
            self.is_watched = is_full;
        }
        Ok(sent)
    }
}

fn discard_front(buffer: &mut Vec<u8>, bytes: usize) {
    buffer.drain(..bytes);
    if bytes > 0 && buffer.len() < READ_BYTES {
        buffer.shrink_to(IDLE_BUFFER_BYTES_MAX);
    }
}
