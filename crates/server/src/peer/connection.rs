//! One non-blocking socket, and the bytes on their way in and out.

use std::io;
use std::time::Duration;

use socket2::SockRef;
use tidemark_base::encoding::{Decodable, Encodable};
use tidemark_base::repair::patience;
use tidemark_base::{Moment, NodeId};

use super::bulk::{self, Slicer, Urgency};
use super::frame::{self, SLICE_BYTES, Slice, Source};
use super::timeouts;
use super::warm_up::WarmUp;
use super::wire::{READ_BYTES, Wire};
use crate::poller::{Poller, Token};

/// A buffer that one huge message has stretched beyond this is given back.
const IDLE_BUFFER_BYTES_MAX: usize = 2 << 20;
/// In one flush, so that no peer can keep the thread from the others.
const SLICES_AT_ONCE_MAX: usize = 32;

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
    /// If the peer is of another site, and can take slices.
    slicer: Option<Slicer>,
    /// As `input`, for what has come in slices.
    joined: Vec<u8>,
    /// Whether the socket was full, so that the poller is watching for room.
    is_watched: bool,
    /// When it was last written, unless it is only [kept ready](timeouts).
    used_at: Option<Moment>,
    warm_up: WarmUp,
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
        let slicer = (source == Source::OtherSite).then(Slicer::default);
        if slicer.is_some() {
            SockRef::from(&wire.socket).set_tcp_notsent_lowat(SLICE_BYTES as u32)?;
        }
        let (input, output, joined) = Default::default();
        let warm_up = WarmUp::new(if source == Source::OtherSite { wire.line_round_trip } else { Duration::ZERO });
        Ok(Self {
            peer,
            source,
            token,
            wire,
            input,
            output,
            written: 0,
            slicer,
            joined,
            is_watched: false,
            used_at: None,
            warm_up,
        })
    }

    pub fn relax_if_idle(&mut self, now: Moment) {
        let is_idle = |at: &mut Moment| now.since(*at) >= timeouts::IDLE_AFTER;
        if matches!(self.source, Source::OtherSite) && self.used_at.take_if(is_idle).is_some() {
            // A socket that refuses this is broken, which the next read shows.
            let _ = timeouts::set_patience((&self.wire.socket).into(), timeouts::IDLE_PATIENCE);
        }
    }

    /// The line has become shorter since the handshake. With its old patience the connection would outlast the next outage, and TCP
    /// takes far longer to recover from that than a new one takes to make.
    pub fn shorten_round_trip(&mut self, round_trip: Duration) {
        if round_trip < self.wire.round_trip / 2 {
            // The next write sets the patience.
            (self.wire.round_trip, self.used_at) = (round_trip, None);
        }
    }

    pub fn wire(&self) -> &Wire {
        &self.wire
    }

    pub fn push(&mut self, message: &impl Encodable, urgency: Urgency) -> io::Result<()> {
        let start = self.output.len();
        frame::append(message, &mut self.output).map(|()| self.divert(start, urgency))
    }

    pub fn push_frame(&mut self, frame: Vec<u8>, urgency: Urgency) {
        let start = self.output.len();
        if self.output.is_empty() && frame.len() > self.output.capacity() {
            self.output = frame;
        } else {
            self.output.extend_from_slice(&frame);
        }
        self.divert(start, urgency);
    }

    fn divert(&mut self, start: usize, urgency: Urgency) {
        if let Some(slicer) = self.slicer.as_mut().filter(|_| urgency == Urgency::InOrder) {
            slicer.divert(&mut self.output, start, self.warm_up.is_under_way());
        }
    }

    pub fn unsent_bytes(&self) -> usize {
        self.output.len() - self.written + self.slicer.as_ref().map_or(0, Slicer::unsliced_bytes)
    }

    pub fn has_unsent(&self) -> bool {
        self.unsent_bytes() > 0 || self.wire.has_unsent()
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
        loop {
            parsed += deliver_frames(&self.input[parsed..], self.source, &mut deliver)?;
            let rest = Some(&self.input[parsed..]).filter(|rest| Slice::is_first(rest));
            let Some((slice, size)) = rest.map(Slice::parse).transpose()?.flatten() else { break };
            parsed += size;
            if self.slicer.is_none() {
                return Err(frame::invalid("this peer may send no slice".into()));
            }
            bulk::join(&slice, &mut self.joined)?;
            let delivered = deliver_frames(&self.joined, self.source, &mut deliver)?;
            discard_front(&mut self.joined, delivered);
            if Slice::is_first(&self.joined) {
                return Err(frame::invalid("a slice holds another".into()));
            }
            frame::expect_rest(&mut self.joined, self.source);
        }
        discard_front(&mut self.input, parsed);
        Ok(received)
    }

    /// Writes once, if there is anything to write, and once for each slice that there is room for. Returns the number of bytes.
    pub fn flush(&mut self, now: Moment, poller: &Poller) -> io::Result<usize> {
        if !self.has_unsent() || !self.is_watched && !self.warm_up.allows_write(now) {
            return Ok(0);
        }
        if self.used_at.replace(now).is_none() {
            timeouts::set_patience((&self.wire.socket).into(), patience(self.wire.round_trip))?;
        }
        // A write of its own would take one more of the few segments that TCP allows so far.
        if let Some(slicer) = self.slicer.as_mut().filter(|_| self.warm_up.is_under_way() && !self.is_watched) {
            slicer.cut(now, &mut self.output);
        }
        let mut sent = self.write()?;
        for _ in 0..SLICES_AT_ONCE_MAX {
            let has_room = self.output.is_empty() && !self.wire.has_unsent();
            if !has_room || !self.slicer.as_mut().is_some_and(|slicer| slicer.cut(now, &mut self.output)) {
                break;
            }
            sent += self.write()?;
        }
        let is_full = self.has_unsent();
        if is_full != self.is_watched {
            poller.watch_for_writable(&self.wire.socket, self.token, is_full)?;
            self.is_watched = is_full;
        }
        Ok(sent)
    }

    fn write(&mut self) -> io::Result<usize> {
        if self.output.is_empty() && !self.wire.has_unsent() {
            return Ok(0);
        }
        let (taken, sent) = self.wire.send(&self.output[self.written..])?;
        self.written += taken;
        // Moving the rest only when it is the smaller part keeps the cost of a huge message linear.
        if 2 * self.written >= self.output.len() {
            discard_front(&mut self.output, std::mem::take(&mut self.written));
        }
        Ok(sent)
    }
}

/// Up to the first slice, or the first frame that is not whole. Returns the number of bytes.
fn deliver_frames<T: Decodable>(bytes: &[u8], source: Source, deliver: &mut impl FnMut(T)) -> io::Result<usize> {
    let mut parsed = 0;
    while !Slice::is_first(&bytes[parsed..])
        && let Some((message, size)) = frame::parse(&bytes[parsed..], source)?
    {
        deliver(message);
        parsed += size;
    }
    Ok(parsed)
}

fn discard_front(buffer: &mut Vec<u8>, bytes: usize) {
    buffer.drain(..bytes);
    if bytes > 0 && buffer.len() < READ_BYTES {
        buffer.shrink_to(IDLE_BUFFER_BYTES_MAX);
    }
}
