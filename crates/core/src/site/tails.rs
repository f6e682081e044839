//! The last updates that have come from each writer. If that one is lost, they bring forward the copies that are a little behind.
//!
//! They are only in memory, so they cost a booking no write. A copy that they do not reach is [replaced](super::shelf) instead.
//!
//! They are hardly ever wanted, so they stay encoded in their log entries. To free them decoded, seconds later, took a trip to memory for each.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Placement, SiteId, Tick};
use tidemark_wire::event::Event;
use tidemark_wire::stream::{StreamNumber, Update};

use crate::codec::{decode_sharing, encode};

/// By the writer's marks, so that nothing more is forgotten once it has fallen silent.
const AGE_MAX: Duration = Duration::from_secs(2);
const BYTES_MAX: usize = 2 << 20;
/// A larger entry is not kept for the sake of a packet in it.
const SHARED_BYTES_MAX: usize = 64 << 10;

#[derive(Clone, Debug, Default)]
pub(crate) struct Tails {
    by_writer: BTreeMap<SiteId, Tail>,
}

#[derive(Clone, Debug, Default)]
struct Tail {
    /// It has all that the stream has brought after this record.
    after: StreamNumber,
    packets: VecDeque<Packet>,
    bytes: usize,
}

#[derive(Clone, Debug)]
struct Packet {
    through: StreamNumber,
    mark: Tick,
    /// Encoded events, of which the one at `place` brought it.
    events: Bytes,
    place: usize,
    /// Of its updates.
    bytes: usize,
}

impl Tails {
    /// Takes in the event at `place` in the encoded `entry`.
    pub(super) fn note(&mut self, event: &Event, entry: &Bytes, place: usize) {
        let &Event::Receive { writer, through, ref marks, .. } = event else { return };
        let tail = self.by_writer.entry(writer).or_insert_with(|| Tail { after: through, ..Tail::default() });
        let (mark, bytes) = (marks.early, event.updates().map(Update::bytes).sum());
        // The pieces of a large update are not kept, and a prepared one comes out of position order.
        if event.updates().any(|update| update.manifest.is_some() || update.position.is_prepared()) {
            *tail = Tail { after: through, ..Tail::default() };
        } else if bytes > 0 {
            let is_shared = entry.len() <= SHARED_BYTES_MAX;
            let (events, place) = if is_shared { (entry.clone(), place) } else { (encode(&[event]), 0) };
            tail.bytes += bytes;
            tail.packets.push_back(Packet { through, mark, events, place, bytes });
        }
        while let Some(oldest) = tail.packets.pop_front_if(|it| tail.bytes > BYTES_MAX || mark.since(it.mark) > AGE_MAX)
        {
            (tail.after, tail.bytes) = (oldest.through, tail.bytes - oldest.bytes);
        }
    }

    /// A reseed stands in for some of the stream.
    pub(super) fn forget(&mut self, writer: SiteId) {
        self.by_writer.remove(&writer);
    }

    /// Under another placement, a stream may have brought the updates of other copies.
    pub(super) fn adopt(&mut self, next: &Placement) {
        self.by_writer.retain(|&writer, _| next.is_sealed_site(writer));
    }

    /// In the stream's order: every update of `writer` after the record `after`, and perhaps a few before. `None` if some are gone.
    pub fn since(&self, writer: SiteId, after: StreamNumber) -> Option<impl Iterator<Item = Update>> {
        let tail = self.by_writer.get(&writer).filter(|tail| tail.after <= after)?;
        Some(tail.packets.iter().filter(move |packet| packet.through > after).flat_map(Packet::updates))
    }
}

impl Packet {
    fn updates(&self) -> Vec<Update> {
        let events: Vec<Event> = decode_sharing(&self.events).expect("an entry that was applied can be decoded");
        events[self.place].updates().cloned().collect()
    }
}
