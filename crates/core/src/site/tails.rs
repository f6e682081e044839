//! The last updates that have come from each writer. If that one is lost, they bring forward the copies that are a little behind.
//!
//! They are only in memory, so they cost a booking no write. A copy that they do not reach is [replaced](super::shelf) instead.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidemark_base::{Placement, SiteId, Tick};
use tidemark_wire::stream::{Item, StreamNumber, Update};

/// By the writer's marks, so that nothing more is forgotten once it has fallen silent.
const AGE_MAX: Duration = Duration::from_secs(2);
const BYTES_MAX: usize = 2 << 20;

#[derive(Clone, Debug, Default)]
pub(crate) struct Tails {
    by_writer: BTreeMap<SiteId, Tail>,
}

#[derive(Clone, Debug, Default)]
struct Tail {
    /// It has all that the stream has brought after this record.
    after: StreamNumber,
    /// What each packet brought, with its last record and its mark.
    packets: VecDeque<(StreamNumber, Tick, Vec<Item>)>,
    bytes: usize,
}

impl Tails {
    /// `items` have brought the stream of `writer` up to the record `through`.
    pub(super) fn note(&mut self, writer: SiteId, through: StreamNumber, mark: Tick, mut items: Vec<Item>) {
        let tail = self.by_writer.entry(writer).or_insert_with(|| Tail { after: through, ..Tail::default() });
        items.retain(|item| matches!(item, Item::Update(_)));
        // The pieces of a large update are not kept, and a prepared one comes out of position order.
        if updates_in(&items).any(|update| update.manifest.is_some() || update.position.is_prepared()) {
            *tail = Tail { after: through, ..Tail::default() };
        } else if !items.is_empty() {
            tail.bytes += bytes_of(&items);
            tail.packets.push_back((through, mark, items));
        }
        while let Some((through, _, items)) =
            tail.packets.pop_front_if(|(_, then, _)| tail.bytes > BYTES_MAX || mark.since(*then) > AGE_MAX)
        {
            (tail.after, tail.bytes) = (through, tail.bytes - bytes_of(&items));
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
    pub fn since(&self, writer: SiteId, after: StreamNumber) -> Option<impl Iterator<Item = &Update>> {
        let tail = self.by_writer.get(&writer).filter(|tail| tail.after <= after)?;
        Some(tail.packets.iter().filter(move |(through, ..)| *through > after).flat_map(|(.., it)| updates_in(it)))
    }
}

fn updates_in(items: &[Item]) -> impl Iterator<Item = &Update> {
    items.iter().filter_map(|item| if let Item::Update(update) = item { Some(update) } else { None })
}

fn bytes_of(items: &[Item]) -> usize {
    items.iter().map(Item::bytes).sum()
}
