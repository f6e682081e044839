//! One non-blocking socket, and the bytes on their way in and out.

use std::io;

use tidemark_base::encoding::Decodable;
use tidemark_base::repair::patience;
use tidemark_base::{Moment, NodeId};

use super::frame::{self, Source};
use super::timeouts;
use super::wire::{READ_BYTES, Wire};
use crate::poller::{Poller, Token};

/// A buffer that one huge message has stretched beyond this is given back.
const IDLE_BUFFER_BYTES_MAX: usize = 2 << 20;

pub struct Connection {
    pub peer: NodeId,
    pub source: Source,
    token: Token,
    wire: Wire,
    /// Starts at the start of a frame.
    input: Vec<u8>,
    /// Whole frames, of which the first `written` bytes have gone.
    output: Vec<u8>,
    written: usize,
    /// Whether the socket was full, so that the poller is watching for room.
    is_watched: bool,
    /// When it was last written, unless it is only [kept ready](timeouts).
    used_at: Option<Moment>,
}

impl Connection {
    pub fn new(peer: NodeId, source: Source, token: Token, wire: Wire, poller: &Poller) -> io::Result<Self> {
        wire.socket.set_nonblocking(true)?;
        poller.add(&wire.socket, token)?;
        if matches!(source, Source::OwnSite) {
            timeouts::set_patience((&wire.socket).into(), patience(wire.round_trip))?;
        } else {
            timeouts::probe_seldom((&wire.socket).into())?;
            timeouts::set_patience((&wire.socket).into(), timeouts::IDLE_PATIENCE)?;
        }
        let (input, output) = Default::default();
        Ok(Self { peer, source, token, wire, input, output, written: 0, is_watched: false, used_at: None })
    }

    pub fn relax_if_idle(&mut self, now: Moment) {
        let is_idle = |at: &mut Moment| now.since(*at) >= timeouts::IDLE_AFTER;
        if matches!(self.source, Source::OtherSite) && self.used_at.take_if(is_idle).is_some() {
            // A socket that refuses this is broken, which the next read shows.
            let _ = timeouts::set_patience((&self.wire.socket).into(), timeouts::IDLE_PATIENCE);
        }
    }

    pub fn wire(&self) -> &Wire {
        &self.wire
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

    pub fn has_unsent(&self) -> bool {
        !self.output.is_empty() || self.wire.has_unsent()
    }

    /// Whether the last write left something behind.
    pub fn is_full(&self) -> bool {
        self.is_watched
    }

    /// Reads once, so that no peer can keep the thread from the others. Returns the number of bytes.
    pub fn receive<T: Decodable>(&mut self, mut deliver: impl FnMut(T)) -> io::Result<usize> {
        frame::expect_rest(&mut self.input, self.source);
        let received = self.wire.receive(&mut self.input)?;
        let mut parsed = 0;
        while let Some((message, size)) = frame::parse(&self.input[parsed..], self.source)? {
            deliver(message);
            parsed += size;
        }
        discard_front(&mut self.input, parsed);
        Ok(received)
    }

    /// Writes once, if there is anything to write. Returns the number of bytes.
    pub fn flush(&mut self, now: Moment, poller: &Poller) -> io::Result<usize> {
        if !self.has_unsent() {
            return Ok(0);
        }
        if self.used_at.replace(now).is_none() {
            timeouts::set_patience((&self.wire.socket).into(), patience(self.wire.round_trip))?;
        }
        let (taken, sent) = self.wire.send(&self.output[self.written..])?;
        self.written += taken;
        // Moving the rest only when it is the smaller part keeps the cost of a huge message linear.
        if self.written >= self.unsent_bytes() {
            discard_front(&mut self.output, std::mem::take(&mut self.written));
        }
        let is_full = self.has_unsent();
        if is_full != self.is_watched {
            poller.watch_for_writable(&self.wire.socket, self.token, is_full)?;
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
