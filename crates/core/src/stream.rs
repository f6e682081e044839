//! A site's stream: its committed updates in position order, with its dealings in fences among them.
//!
//! Each log entry that has something to tell other sites makes one numbered [`Record`]. Only the writer keeps the
//! stream. A holder takes a [`Packet`] only if it follows on from what the holder has, so any route is safe, and so is
//! losing, repeating or reordering packets.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidemark_base::{Fragment, Moment, Operation, Placement, Plan, Position, SiteId, Span, Tick};

use crate::site::FeedEnd;
use crate::{Term, Version};

/// `_version` and `seq` are bigints. A holder counts on from what it is told, and must not overflow.
const COUNT_MAX: u64 = i64::MAX as u64;

pub(crate) type Sites = SmallVec<[SiteId; 8]>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct StreamNumber(pub u64);

/// Drawn at random when a site first starts. A site that has lost every disk draws another, and so cannot pass off
/// its new stream as the old one. A site that was founded later has a greater one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Lineage(pub u64);

impl Lineage {
    /// The wall clock in milliseconds, and then 20 random bits.
    pub fn new(wall: Tick, random: u64) -> Self {
        Self((wall.0 / 1000) << 20 | random >> 44)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub number: StreamNumber,
    pub items: Vec<Item>,
    /// The writer commits nothing after this record at or before this tick.
    pub mark: Tick,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Item {
    /// For every holder of each row.
    Update(Update),
    Notice {
        to: Sites,
        notice: Notice,
    },
}

/// What one transaction wrote.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Update {
    pub position: Position,
    pub writes: Vec<Write>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Write {
    pub key: Bytes,
    pub operation: Operation,
    /// The row's `_version` afterwards.
    pub number: u64,
    /// Empty for a delete.
    pub value: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Notice {
    /// Asks for a fence that starts no earlier than `wanted`.
    Ask {
        fence: FenceId,
        spans: Arc<[Span]>,
        wanted: Tick,
        is_standing: bool,
    },
    /// The answer, in the holder's own stream.
    Grant {
        fence: FenceId,
        start: Position,
    },
    /// The writer will not use the fence before this tick, so it need not start sooner.
    Postpone {
        fence: FenceId,
        until: Tick,
    },
    Lift(FenceId),
    /// A new leader lifts all of its predecessors' fences.
    LiftAll,
}

/// Unique among one writer's fences, across failovers too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FenceId {
    pub term: Term,
    pub serial: u64,
}

/// A stretch of one writer's stream, cut down to what its destinations hold.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Packet {
    pub writer: SiteId,
    pub lineage: Lineage,
    /// The term of the leader that sent it, and when, on that leader's clock.
    pub sent: (Term, Moment),
    pub destinations: Vec<Destination>,
    pub records: Vec<Record>,
    pub through: StreamNumber,
    pub mark: Tick,
    /// The writer's next tide. Only a hint.
    pub tide: Tick,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Destination {
    pub site: SiteId,
    /// The packet has all that is for this site after this number. `None` if it is only a test of the route.
    pub after: Option<StreamNumber>,
}

/// Part of what a holder has missed, taken from the writer's rows since the stream no longer has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReseedChunk {
    pub lineage: Lineage,
    pub progress: ReseedProgress,
    pub updates: Vec<Update>,
    pub end: Option<ReseedEnd>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ReseedProgress {
    /// With `base`, tells one reseed from another. A later one is greater.
    pub term: Term,
    /// Where the stream stood when the reseed began.
    pub base: StreamNumber,
    pub chunk: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReseedEnd {
    /// The reseed stands in for the stream up to this number.
    pub through: StreamNumber,
    /// The writer's position there.
    pub position: Position,
    /// The writer may have collected versions that a read before this position would need.
    pub exact_from: Position,
    /// Where the writer's change feeds stood there.
    pub feeds: Vec<(Fragment, FeedEnd)>,
}

impl Write {
    pub fn version(&self, position: Position) -> Version {
        let value = (self.operation != Operation::Delete).then(|| self.value.clone());
        Version { position, number: self.number, value }
    }

    pub fn bytes(&self) -> usize {
        self.key.len() + self.value.len() + 8
    }
}

impl Item {
    /// The part of this that any of `sites` needs.
    pub fn part_for(&self, sites: &[SiteId], placement: &Placement) -> Option<Self> {
        match self {
            Self::Notice { to, .. } => to.iter().any(|site| sites.contains(site)).then(|| self.clone()),
            Self::Update(update) => {
                let is_held = |write: &&Write| {
                    sites.iter().any(|&site| placement.holding(site, Fragment::of(&write.key)).is_some())
                };
                let writes: Vec<_> = update.writes.iter().filter(is_held).cloned().collect();
                (!writes.is_empty()).then_some(Self::Update(Update { position: update.position, writes }))
            }
        }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Update(update) => update.bytes(),
            Self::Notice { notice: Notice::Ask { spans, .. }, .. } => {
                64 + spans.iter().map(|span| span.start.len() + span.end.len()).sum::<usize>()
            }
            Self::Notice { .. } => 64,
        }
    }

    fn is_well_formed(&self, writer: SiteId, placement: &Placement) -> bool {
        match self {
            Self::Update(update) => update.is_from(writer, placement),
            Self::Notice { notice: Notice::Ask { spans, .. }, .. } => {
                spans.iter().all(|span| is_writable(&span.start, writer, placement))
            }
            Self::Notice { .. } => true,
        }
    }
}

impl Update {
    pub fn bytes(&self) -> usize {
        Position::BYTES + self.writes.iter().map(Write::bytes).sum::<usize>()
    }

    /// Whether `writer` could have committed this.
    pub fn is_from(&self, writer: SiteId, placement: &Placement) -> bool {
        let is_possible = |write: &Write| write.number <= COUNT_MAX && is_writable(&write.key, writer, placement);
        self.position.site == writer && self.writes.iter().all(is_possible)
    }
}

impl ReseedChunk {
    /// Whether `writer` could have sent this.
    pub fn is_from(&self, writer: SiteId, placement: &Placement) -> bool {
        self.updates.iter().all(|update| update.is_from(writer, placement))
            && self.end.iter().flat_map(|end| &end.feeds).all(|(_, end)| end.count <= COUNT_MAX)
    }
}

impl Record {
    pub fn part_for(&self, sites: &[SiteId], placement: &Placement) -> Option<Self> {
        let items: Vec<_> = self.items.iter().filter_map(|item| item.part_for(sites, placement)).collect();
        (!items.is_empty()).then_some(Self { number: self.number, items, mark: self.mark })
    }

    pub fn bytes(&self) -> usize {
        16 + self.items.iter().map(Item::bytes).sum::<usize>()
    }
}

impl Packet {
    /// Whether this names only sites that exist, and rows that its writer may write.
    pub fn is_well_formed(&self, placement: &Placement) -> bool {
        let exists = |site: SiteId| site.index() < placement.site_count();
        exists(self.writer)
            && self.destinations.iter().all(|destination| exists(destination.site) && destination.site != self.writer)
            && self
                .records
                .iter()
                .flat_map(|record| &record.items)
                .all(|item| item.is_well_formed(self.writer, placement))
    }

    /// Nothing is signed, so only the sites that the plan puts on the way may speak for the writer.
    pub fn may_come_from(&self, sender: SiteId, plan: &Plan) -> bool {
        let is_relay_to = |destination: &Destination| plan.relays(self.writer, destination.site).contains(&sender);
        sender == self.writer || self.destinations.iter().all(is_relay_to)
    }
}

fn is_writable(key: &[u8], writer: SiteId, placement: &Placement) -> bool {
    key.len() >= Fragment::BYTES && placement.holding(writer, Fragment::of(key)).is_some_and(|held| held.is_writable())
}

#[cfg(test)]
mod tests {
    use tidemark_base::PlacementSpec;

    use super::*;

    #[test]
    fn counts_that_would_overflow_at_the_holder_are_refused() {
        let placement = Placement::new(PlacementSpec { sites: vec![("A".into(), 1)], ..PlacementSpec::default() });
        let is_taken = |number, count| {
            let key = Fragment::SCHEMA.key(b"t");
            let writes = vec![Write { key, operation: Operation::Delete, number, value: Bytes::new() }];
            let (position, feeds) = (Position::MIN, vec![(Fragment::SCHEMA, FeedEnd { count, ..FeedEnd::default() })]);
            let chunk = ReseedChunk {
                lineage: Lineage(0),
                progress: ReseedProgress { term: Term(1), base: StreamNumber(1), chunk: 0 },
                updates: vec![Update { position, writes }],
                end: Some(ReseedEnd { through: StreamNumber(1), position, exact_from: position, feeds }),
            };
            chunk.is_from(SiteId(0), &placement)
        };
        assert_eq!([is_taken(1, 1), is_taken(u64::MAX, 1), is_taken(1, u64::MAX)], [true, false, false]);
    }

    #[test]
    fn only_its_planned_relays_may_speak_for_a_writer() {
        let sites = ["A", "B", "C", "D"].map(|name| (name.into(), 1)).into();
        let [a, b, c, d] = [0, 1, 2, 3].map(SiteId);
        let plan = Plan {
            placement: Placement::new(PlacementSpec { sites, ..PlacementSpec::default() }),
            round_trips: Vec::new(),
            relays: [((a, c), vec![b])].into(),
            lags: Vec::new(),
            settings: Default::default(),
        };
        let is_taken = |sender, holders: &[SiteId]| {
            let packet = Packet {
                writer: a,
                lineage: Lineage(0),
                sent: Default::default(),
                destinations: holders.iter().map(|&site| Destination { site, after: None }).collect(),
                records: Vec::new(),
                through: StreamNumber(0),
                mark: Tick(0),
                tide: Tick(0),
            };
            packet.may_come_from(sender, &plan)
        };
        assert!(is_taken(a, &[c, d]) && is_taken(b, &[c]));
        assert!(!is_taken(d, &[c]) && !is_taken(b, &[c, d]));
    }
}
