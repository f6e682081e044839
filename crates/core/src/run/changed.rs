//! Tells whether a read made at an earlier position would still find the same.
//!
//! A run at position p sees the versions that the leader has recorded so far and that are at or before p. A later run
//! sees more in two ways: versions recorded since, and versions that were already here but were ahead of the clock. So
//! each written key is noted with the later of its version's position and that of the site's early lane at that time. If that is
//! before p, the run at p saw the write.
//!
//! The late lane's writes are most of the traffic, and its transactions seldom wait. So those are noted only by fragment.
//! And while no transaction at all has had to wait, nothing is noted.
//!
//! It may wrongly say that keys have changed, which costs a read. It never wrongly says that they have not.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::{Fragment, Keys, Lane, Position, Tick};
use tidemark_wire::event::Event;

use crate::site::Frontier;

/// More writes than this in a period or two are a bulk load, which nobody is waiting to read.
const KEYS_MAX: usize = 100_000;
/// Longer than most transactions wait.
const WANTED_FOR: Duration = Duration::from_secs(2);

pub(crate) struct Changed {
    keys: BTreeMap<Abridged, Position>,
    late_fragments: BTreeMap<Fragment, Position>,
    /// Any key may have changed as late as this.
    floor: Position,
    /// No key has changed later than this.
    ceiling: Position,
    /// Keys are noted until the early clock is here.
    wanted_until: Tick,
}

/// The start of a key. It keeps the keys' order, and compares without following a pointer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Abridged(u128, u128);

impl Changed {
    pub fn new(frontier: &Frontier) -> Self {
        let newest = frontier.newest_version();
        Self {
            keys: BTreeMap::new(),
            late_fragments: BTreeMap::new(),
            floor: newest,
            ceiling: newest,
            wanted_until: Tick(0),
        }
    }

    /// A transaction has kept its run for later, and so others probably will.
    pub fn note_wanted(&mut self, frontier: &Frontier) {
        self.wanted_until = frontier.clock(Lane::Early) + WANTED_FOR;
    }

    /// Whether everything has changed since a run at `at`, for all that is known.
    pub fn is_all_since(&self, at: Position) -> bool {
        self.floor >= at
    }

    pub fn is_any_since(&self, keys: Keys, at: Position) -> bool {
        self.is_all_since(at)
            || self.late_fragments.get(&keys.fragment()).is_some_and(|&changed| changed >= at)
            || match keys {
                Keys::One(key) => self.keys.get(&Abridged::of(key)).is_some_and(|&changed| changed >= at),
                Keys::Span(start, end) => {
                    self.keys.range(Abridged::of(start)..=Abridged::of(end)).any(|(_, &changed)| changed >= at)
                }
            }
    }

    /// Takes in an event, before `frontier` does.
    pub fn note(&mut self, event: &Event, frontier: &Frontier) {
        let present = frontier.next_position(Lane::Early);
        for update in event.updates() {
            let changed = update.position.max(present);
            self.ceiling = self.ceiling.max(changed);
            // Every run reads the schema, and it seldom changes. So those reads are not checked one by one.
            let is_sweeping = present.tick > self.wanted_until
                || self.keys.len() + update.writes.len() > KEYS_MAX
                || update.manifest.is_some()
                || update.writes.iter().any(|write| Fragment::may_concern_any_run(&write.key));
            if is_sweeping {
                self.forget_through(self.ceiling);
                continue;
            }
            for write in &update.writes {
                let known = match update.position.lane() {
                    Lane::Early => self.keys.entry(Abridged::of(&write.key)).or_insert(changed),
                    Lane::Late => self.late_fragments.entry(Fragment::of(&write.key)).or_insert(changed),
                };
                *known = changed.max(*known);
            }
        }
        // Its first chunks may have come to an earlier leader.
        if let Event::Reseed { chunk, .. } = event
            && let Some(end) = &chunk.end
        {
            self.forget_through(self.ceiling.max(end.early_position).max(present));
        }
    }

    /// Gives up on runs made at or before `position`.
    pub fn forget_through(&mut self, position: Position) {
        self.floor = self.floor.max(position);
        self.keys.retain(|_, changed| *changed > self.floor);
        self.late_fragments.retain(|_, changed| *changed > self.floor);
    }
}

impl Abridged {
    pub fn of(key: &[u8]) -> Self {
        let mut halves = [[0; 16]; 2];
        let bytes = halves.as_flattened_mut();
        let length = key.len().min(bytes.len());
        bytes[..length].copy_from_slice(&key[..length]);
        Self(u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tidemark_base::{LayoutId, Operation, OwnerId, Placement, PlacementSpec, Rank, SiteId, TableId};

    use super::*;
    use tidemark_wire::promises::Marks;
    use tidemark_wire::stream::{Item, StreamId, StreamNumber, Update, Write};

    #[test]
    fn a_write_counts_if_it_came_late_or_was_ahead_of_the_clock() {
        let (late, early, ahead) = (key(b"late"), key(b"early"), key(b"ahead"));
        let mut site = Site::new();
        site.receive(&early, 5);
        site.receive(&ahead, 15);
        site.take(Event::Advance(Tick(10)));
        let ran_at = site.frontier.next_position(Lane::Early);
        site.receive(&late, 7);
        assert_eq!(
            [&early, &ahead, &late].map(|key| site.changed.is_any_since(Keys::One(key), ran_at)),
            [false, true, true]
        );
    }

    #[test]
    fn a_span_sees_a_new_key_however_long_its_bounds_are() {
        for start in [&b""[..], &[7; 40]] {
            let bound = |last: u8| key(&[start, &[last]].concat());
            let mut site = Site::new();
            site.take(Event::Advance(Tick(10)));
            let ran_at = site.frontier.next_position(Lane::Early);
            assert!(!site.changed.is_any_since(Keys::Span(&bound(1), &bound(3)), ran_at));
            site.receive(&bound(2), 7);
            assert!(site.changed.is_any_since(Keys::Span(&bound(1), &bound(3)), ran_at));
        }
    }

    #[test]
    fn what_is_forgotten_or_came_to_an_earlier_leader_counts_as_changed() {
        let mut site = Site::new();
        site.receive(&key(b"ahead"), 15);
        site.take(Event::Advance(Tick(10)));
        let ran_at = site.frontier.next_position(Lane::Early);
        assert!(Changed::new(&site.frontier).is_any_since(Keys::One(&key(b"ahead")), ran_at));
        site.changed.forget_through(Position::end_of(Tick(20)));
        assert!(site.changed.is_any_since(Keys::One(&key(b"ahead")), ran_at));
    }

    #[test]
    fn a_change_of_schema_ahead_of_the_clock_that_an_earlier_leader_adopted_changes_everything() {
        let mut site = Site::new();
        site.take(Event::Advance(Tick(10)));
        let version = crate::Version { position: Position::start_of(Tick(15), Rank(1)), number: 1, value: None };
        site.frontier.add_schema_version(Fragment::SCHEMA.key(b"table"), version);
        site.take(Event::Advance(Tick(12)));
        assert!(Changed::new(&site.frontier).is_all_since(Position::start_of(Tick(14), Rank(0))));
    }

    struct Site {
        frontier: Frontier,
        changed: Changed,
    }

    impl Site {
        fn new() -> Self {
            let frontier = Frontier::new(SiteId(0), Rank(0));
            let mut changed = Changed::new(&frontier);
            changed.note_wanted(&frontier);
            Self { changed, frontier }
        }

        fn take(&mut self, event: Event) {
            self.changed.note(&event, &self.frontier);
            let sites = vec![("A".into(), 1), ("B".into(), 1)];
            self.frontier.apply(
                &Placement::new(PlacementSpec { sites, ..Default::default() }),
                &event,
                &mut Vec::new(),
            );
        }

        fn receive(&mut self, key: &Bytes, tick: u64) {
            let writer = SiteId(1);
            let write = Write { key: key.clone(), operation: Operation::Insert, number: 1, value: Bytes::new() };
            let update = Update::whole(Position::start_of(Tick(tick), Rank(1)), vec![write]);
            let items = vec![Item::Update(update)];
            self.take(Event::Receive {
                writer,
                stream_id: StreamId(1),
                tenure: None,
                stamp: None,
                sent: None,
                idle: None,
                items,
                through: StreamNumber(1),
                marks: Marks::default(),
            });
        }
    }

    fn key(rest: &[u8]) -> Bytes {
        Fragment { table: TableId { layout: LayoutId::PRIVATE, serial: 1 }, owner: OwnerId(1) }.key(rest)
    }
}
