//! The store answers every allowed read as a `MemoryStore` that never collects would.

use bytes::Bytes;
use proptest::prelude::*;
use tidemark_base::{Direction, Fragment, OwnerId, Position, Span};
use tidemark_core::{Batch, MemoryStore, RecordWrite, Retention, Store, Version};
use tidemark_store::DataFolder;

use crate::support::*;

const FRAGMENTS: [Fragment; 3] = [Fragment::SCHEMA, TABLE, Fragment { owner: OwnerId(256), ..TABLE }];

#[derive(Clone, Debug)]
enum Step {
    /// Each row gets a number of versions, from some ticks after what is settled.
    Write {
        rows: Vec<(Bytes, u64, u64, bool)>,
        dropped: Option<Span>,
        records: Vec<(Bytes, Option<Bytes>)>,
    },
    /// One transaction that is large enough to go past the cache.
    Bulk {
        keys: Vec<Bytes>,
        ticks: u64,
    },
    Retain {
        horizon_step: u64,
        settled_step: u64,
        pin: Option<u64>,
        unpin: bool,
    },
    Read {
        span: Span,
        ticks: u64,
        limit: usize,
    },
    Flush,
    Collect,
    Reopen,
    Snapshot,
}

/// Few bytes, and the ones that escaping must get right.
fn awkward(lengths: std::ops::Range<usize>) -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(prop::sample::select(&[0, 1, u8::MAX]), lengths)
}

fn in_fragment(lengths: std::ops::Range<usize>) -> impl Strategy<Value = Bytes> {
    (prop::sample::select(&FRAGMENTS), awkward(lengths)).prop_map(|(fragment, rest)| fragment.key(&rest))
}

fn span() -> impl Strategy<Value = Span> {
    prop_oneof![
        (in_fragment(0..5), in_fragment(0..5)).prop_map(|(start, end)| Span { start, end }),
        in_fragment(0..3).prop_map(|prefix| Span::prefix(&prefix)),
    ]
}

fn step() -> impl Strategy<Value = Step> {
    use prop::{collection::vec, option};
    let row = (in_fragment(2..3), 0..40u64, prop_oneof![6 => Just(1u64), 1 => 1..150u64], prop::bool::weighted(0.3));
    let record = (awkward(0..3).prop_map(Bytes::from), option::weighted(0.2, awkward(0..3).prop_map(Bytes::from)));
    prop_oneof![
        12 => (vec(row, 0..8), option::weighted(0.05, span()), vec(record, 0..4))
            .prop_map(|(rows, dropped, records)| Step::Write { rows, dropped, records }),
        1 => (vec(in_fragment(2..3), 2..12), 0..40u64).prop_map(|(keys, ticks)| Step::Bulk { keys, ticks }),
        5 => (0..40u64, 0..40u64, option::of(0..20u64), any::<bool>())
            .prop_map(|(horizon_step, settled_step, pin, unpin)| Step::Retain { horizon_step, settled_step, pin, unpin }),
        12 => (span(), 0..60u64, 1..30usize).prop_map(|(span, ticks, limit)| Step::Read { span, ticks, limit }),
        2 => Just(Step::Flush),
        2 => Just(Step::Collect),
        1 => prop_oneof![Just(Step::Reopen), Just(Step::Snapshot)],
    ]
}

#[derive(Default)]
struct Model {
    store: MemoryStore,
    retention: Retention,
    batch_count: u64,
    has_dropped: bool,
}

impl Model {
    fn run(&mut self, folder: &DataFolder, step: Step) {
        let store = folder.store();
        match step {
            Step::Write { rows, dropped, records } => {
                let batch = self.batch(rows, dropped, records);
                self.store.write(&batch);
                store.write(&batch).unwrap();
            }
            Step::Bulk { keys, ticks } => {
                let mut batch = self.batch(Vec::new(), None, Vec::new());
                let version = version(self.retention.settled.tick.0 + ticks, Some(&"b".repeat(9000)));
                batch.versions.extend(keys.into_iter().map(|key| (key, version.clone())));
                self.store.write(&batch);
                store.write(&batch).unwrap();
            }
            Step::Retain { horizon_step, settled_step, pin, unpin } => {
                let retention = &mut self.retention;
                retention.pins.drain(..usize::from(unpin).min(retention.pins.len()));
                pin.into_iter().for_each(|ticks| retention.pin(at(retention.horizon.tick.0 + ticks)));
                retention.horizon = at(retention.horizon.tick.0 + horizon_step);
                retention.settled = at(retention.settled.tick.0 + settled_step);
                store.set_retention(retention.clone());
            }
            Step::Read { span, ticks, limit } => {
                for &position in self.retention.pins.iter().chain([&at(self.retention.horizon.tick.0 + ticks)]) {
                    assert_eq!(
                        self.read(&*store, &span, position, limit),
                        self.read(&self.store, &span, position, limit)
                    );
                }
                // Earlier reads have left packs, and the writes since must have dropped them.
                for direction in [Direction::Backward, Direction::Forward].into_iter().filter(|_| !span.is_empty()) {
                    let Some(pack) = store.pack(&span, direction, true).unwrap() else { continue };
                    let (page, mut due) = (pack.page(&span, direction, limit), Vec::new());
                    let note = &mut |key: &[u8], Version { position, value, .. }| {
                        due.extend(value.map(|value| (key.to_vec(), value.to_vec(), position)));
                        std::ops::ControlFlow::Continue(())
                    };
                    self.store.scan(&page.covered, Position::MAX, direction, note).unwrap();
                    let is_kept = |(key, _, at): &(Vec<u8>, _, _)| !self.retention.is_obsolete(key, *at, None);
                    let rows = page.rows().map(|row| (row.key.to_vec(), row.value.to_vec(), row.position));
                    assert!(rows.filter(is_kept).eq(due.into_iter().filter(is_kept)), "{:?}", page.covered);
                    assert!(page.rows().all(|row| row.position <= page.newest()));
                }
                // Earlier reads have left gaps too, and the writes since must have cut them.
                store.look_for_gap(&span).unwrap();
                let spans = FRAGMENTS
                    .map(|fragment| fragment.span())
                    .into_iter()
                    .chain([span.clone()])
                    .filter(|it| !it.is_empty());
                for (gap, newest) in spans
                    .flat_map(|it| [Direction::Forward, Direction::Backward].map(|way| store.gap(&it, way)))
                    .flatten()
                {
                    let check = &mut |_: &[u8], version: Version| {
                        assert!(version.value.is_none() && version.position <= newest, "{version:?} is in {gap:?}");
                        std::ops::ControlFlow::Continue(())
                    };
                    store.scan(&gap, Position::MAX, Direction::Forward, check).unwrap();
                }
                let is_needed = |(key, it): &(Bytes, Version)| {
                    it.position >= self.retention.horizon && !self.retention.is_deletion_obsolete(key, it.position)
                };
                let needed = |store| Vec::from_iter(all_versions(store).unwrap().into_iter().filter(is_needed));
                assert_eq!(needed(&*store), needed(&self.store));
            }
            Step::Flush => assert_eq!(store.flush().unwrap().0, self.batch_count),
            Step::Collect => {
                store.set_retention(self.retention.clone());
                store.collect().unwrap();
                let least = self.store.clone();
                least.collect(&self.retention);
                // A version from before a drop is not trusted to hide one from after it.
                assert!(self.has_dropped || all_versions(&*store) == all_versions(&least));
            }
            Step::Snapshot => drop(folder.install(copy_snapshot(folder, folder)).unwrap()),
            Step::Reopen => unreachable!("the folder's owner does this"),
        }
    }

    fn batch(
        &mut self,
        rows: Vec<(Bytes, u64, u64, bool)>,
        dropped: Option<Span>,
        records: Vec<(Bytes, Option<Bytes>)>,
    ) -> Batch {
        self.batch_count += 1;
        self.has_dropped |= dropped.is_some();
        let mut batch = Batch { dropped: dropped.into_iter().collect(), ..numbered_batch(self.batch_count) };
        batch.versions.clear();
        for (key, ticks, count, is_deletion) in rows {
            let value = self.batch_count.to_string().repeat(if ticks == 0 { 2000 } else { ticks as usize - 1 });
            let first = self.retention.settled.tick.0 + ticks;
            let version = |tick| (key.clone(), version(tick, (!is_deletion).then_some(&value)));
            batch.versions.extend((first..first + count).map(version));
        }
        batch.records.extend(records.into_iter().map(|(key, end)| match end {
            Some(end) => RecordWrite::DeleteRange { start: key, end },
            None => RecordWrite::Put { key, value: self.batch_count.to_string().into() },
        }));
        batch
    }

    /// Every kind of read, leaving out the deletions that a store is free to forget.
    fn read(&self, store: &dyn Store, span: &Span, at: Position, limit: usize) -> String {
        let matters = |key: &[u8], version: &Version| {
            version.value.is_some() || !self.retention.is_deletion_obsolete(key, version.position)
        };
        let (start, end) = (&span.start[Fragment::BYTES..], span.end.get(Fragment::BYTES..).unwrap_or(b"z"));
        let scans = [Direction::Forward, Direction::Backward].map(|direction| {
            let rows = gather(limit, |visit| {
                store.scan(span, at, direction, &mut |key, version| match matters(key, &version) {
                    true => visit(key, version),
                    false => std::ops::ControlFlow::Continue(()),
                })
            });
            (rows.unwrap(), gather(limit, |visit| store.records(start, end, direction, visit)).unwrap())
        });
        let keys = [0, 1, 255].map(|first| [0, 1, 255].map(|second| span.fragment().key(&[first, second])));
        let get = |key: &Bytes| store.get(key, at).unwrap().filter(|version| matters(key, version));
        let gets: Vec<_> = keys.as_flattened().iter().map(get).collect();
        format!("{scans:?} {gets:?} {:?}", store.record(start).unwrap())
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, max_shrink_iters: 300, ..Default::default() })]

    #[test]
    fn the_store_agrees_with_the_one_in_memory(steps in prop::collection::vec(step(), 1..120)) {
        let (path, mut model) = (tempfile::tempdir().unwrap(), Model::default());
        for life in steps.split(|step| matches!(step, Step::Reopen)) {
            let folder = open(path.path());
            assert_eq!(folder.store().applied().0, model.batch_count);
            life.iter().for_each(|step| model.run(&folder, step.clone()));
        }
    }
}

#[test]
fn a_version_that_was_dropped_hides_none_that_is_written_later() {
    let path = tempfile::tempdir().unwrap();
    let store = open(path.path()).store();
    store.write(&rows([(key(1), version(20, Some("dropped")))])).unwrap();
    store.flush().unwrap();
    store.write(&Batch { dropped: vec![TABLE.span()], ..Default::default() }).unwrap();
    store.write(&rows([(key(1), version(10, Some("kept")))])).unwrap();
    store.set_retention(Retention { horizon: at(30), ..Default::default() });
    store.collect().unwrap();
    assert_eq!(all_versions(&*store).unwrap(), [(key(1), version(10, Some("kept")))]);
}

#[test]
fn request_ids_expire() {
    let path = tempfile::tempdir().unwrap();
    let store = open(path.path()).store();
    let request = |tick: u64| (Fragment::requests(OwnerId(0)).key(&tick.to_be_bytes()), version(tick, Some("answer")));
    store.write(&rows([request(10), request(20)])).unwrap();
    store.set_retention(Retention { requests_from: at(20), ..Default::default() });
    store.collect().unwrap();
    assert_eq!(all_versions(&*store).unwrap(), [request(20)]);
}

#[test]
fn a_scan_gets_past_long_runs_of_tombstones() {
    let path = tempfile::tempdir().unwrap();
    let store = open(path.path()).store();
    let is_kept = |row: &u64| row % 500 == 250;
    store.write(&rows((0..2000).map(|row| (key(row), version(1, is_kept(&row).then_some("row")))))).unwrap();
    store.set_retention(Retention { horizon: at(5), settled: at(5), ..Default::default() });
    store.collect().unwrap();
    let found = gather(usize::MAX, |visit| store.scan(&TABLE.span(), at(5), Direction::Forward, visit)).unwrap();
    assert_eq!(found, (0..2000).filter(is_kept).map(|row| (key(row), version(1, Some("row")))).collect::<Vec<_>>());
}

#[test]
fn readers_beside_a_writer_see_all_that_it_has_written() {
    // More rows than the cache holds, so that readers keep filling it.
    const ROWS: u64 = 3000;
    let path = tempfile::tempdir().unwrap();
    let store = open(path.path()).store();
    let write = |index| {
        store.write(&Batch { versions: vec![(key(index % ROWS), version(index, None))], ..numbered_batch(index) })
    };
    (1..=ROWS).try_for_each(write).unwrap();
    std::thread::scope(|scope| {
        let read = || {
            while let applied @ ..60_000 = store.applied().0 {
                // The rows that are about to be written, and the one that just was.
                for index in applied - ROWS + 1..applied - ROWS + 4 {
                    store.get(&key(index % ROWS), at(applied)).unwrap();
                }
                assert_eq!(store.get(&key(applied % ROWS), at(applied)).unwrap(), Some(version(applied, None)));
            }
        };
        scope.spawn(read);
        scope.spawn(read);
        (ROWS + 1..=60_000).try_for_each(write).unwrap();
    });
}

#[test]
fn a_scan_misses_no_row_that_is_written_back_while_it_runs() {
    let path = tempfile::tempdir().unwrap();
    let store = open(path.path()).store();
    let written: Vec<_> = (0..100).map(|row| (key(row), version(row + 1, Some("row")))).collect();
    let flush_at_first_row = |read: &dyn Fn(tidemark_core::Visit<Version>)| {
        store.write(&Batch { dropped: vec![TABLE.span()], ..Default::default() }).unwrap();
        store.write(&rows(written.clone())).unwrap();
        let mut found = Vec::new();
        read(&mut |key, version| {
            if found.is_empty() {
                store.flush().unwrap();
            }
            found.push((Bytes::copy_from_slice(key), version));
            std::ops::ControlFlow::Continue(())
        });
        assert_eq!(found, written);
    };
    flush_at_first_row(&|visit| store.scan(&TABLE.span(), at(1000), Direction::Forward, visit).unwrap());
    flush_at_first_row(&|visit| store.versions(&TABLE.span(), visit).unwrap());
}

#[test]
fn a_scan_shows_no_row_whose_deletion_is_written_back_and_swept_while_it_runs() {
    type Read = fn(&dyn Store, tidemark_core::Visit<Version>);
    let reads: [Read; _] = [
        |store, visit| store.scan(&TABLE.span(), at(9), Direction::Forward, visit).unwrap(),
        |store, visit| store.scan(&TABLE.span(), at(9), Direction::Backward, visit).unwrap(),
        |store, visit| store.versions(&TABLE.span(), visit).unwrap(),
    ];
    for (read, is_cached) in reads.into_iter().flat_map(|read| [(read, false), (read, true)]) {
        let path = tempfile::tempdir().unwrap();
        let store = open(path.path()).store();
        store.write(&rows((0..100).map(|row| (key(row), version(1, Some("row")))))).unwrap();
        store.flush().unwrap();
        store.write(&rows((10..90).map(|row| (key(row), version(2, None))))).unwrap();
        store.set_retention(Retention { horizon: at(5), settled: at(5), ..Default::default() });
        let mut newest = std::collections::BTreeMap::new();
        read(&*store, &mut |found, version| {
            if newest.is_empty() {
                store.collect().unwrap();
                (10..90).filter(|_| is_cached).for_each(|row| assert_eq!(store.get(&key(row), at(9)).unwrap(), None));
            }
            newest.entry(Bytes::copy_from_slice(found)).or_insert(version);
            std::ops::ControlFlow::Continue(())
        });
        assert_eq!(newest.values().filter(|version| version.value.is_some()).count(), 20);
    }
}

/// The horizon follows the writes closely, so that versions are dropped while generations are being written back.
#[test]
fn readers_of_hot_rows_see_every_version_that_is_kept() {
    const ROWS: u64 = 7;
    const WINDOW: u64 = 500;
    let path = tempfile::tempdir().unwrap();
    let store = open(path.path()).store();
    let write = |index: u64| {
        let versions = vec![(key(index % ROWS), version(index, Some("row")))];
        store.write(&Batch { versions, ..numbered_batch(index) }).unwrap();
        store.set_retention(Retention { horizon: at(index.saturating_sub(WINDOW)), ..Default::default() });
    };
    (1..=WINDOW).for_each(write);
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| {
            while let applied @ ..40_000 = store.applied().0 {
                let tick = applied - applied % (WINDOW / 2);
                let found = gather(usize::MAX, |visit| store.scan(&TABLE.span(), at(tick), Direction::Forward, visit));
                let mut ticks: Vec<_> = found.unwrap().into_iter().map(|(_, version)| version.number).collect();
                ticks.sort_unstable();
                let got = store.get(&key(tick % ROWS), at(tick)).unwrap();
                if store.applied().0 <= tick + WINDOW {
                    assert_eq!(ticks, Vec::from_iter(tick + 1 - ROWS..=tick));
                    assert_eq!(got, Some(version(tick, Some("row"))));
                }
            }
        });
        (WINDOW + 1..=40_000).take_while(|_| !reader.is_finished()).for_each(write);
    });
}

#[test]
fn a_gap_grows_with_its_neighbours_and_is_cut_by_a_write() {
    let parent = tempfile::tempdir().unwrap();
    let folder = open(parent.path());
    let (store, key) = (folder.store(), |number: u8| TABLE.key(&[number]));
    let span = |start, end| Span { start: key(start), end: key(end) };
    let write = |number, tick, keys: std::ops::Range<u8>, value| {
        let versions = keys.map(|number| (key(number), version(tick, value))).collect();
        store.write(&Batch { versions, ..numbered_batch(number) }).unwrap();
    };
    write(1, 1, 1..100, Some("row"));
    write(2, 2, 1..60, None);
    for (start, end) in [(1, 30), (30, 60), (60, 70)] {
        store.look_for_gap(&span(start, end)).unwrap();
    }
    assert_eq!(store.gap(&span(5, 99), Direction::Forward), Some((span(5, 60), at(2))));
    assert_eq!(store.gap(&span(0, 50), Direction::Backward), Some((span(1, 50), at(2))));
    assert_eq!(store.gap(&span(0, 99), Direction::Forward), None);
    write(3, 3, 20..21, Some("again"));
    assert_eq!(store.gap(&span(5, 99), Direction::Forward), Some((span(5, 20), at(2))));
    assert_eq!(store.gap(&span(20, 99), Direction::Forward), None);
    assert_eq!(store.gap(&span(21, 99), Direction::Forward), Some((span(21, 60), at(2))));
}
