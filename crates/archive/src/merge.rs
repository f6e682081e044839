//! Merges what the sites have saved into the rows at one position.
//!
//! For each owner one base is the **authority**: the one that has every site's writes through the latest position. Its rows up
//! to there are given first, and what any other object has up to there is passed over, since the deletions that hide it may be
//! forgotten. All later versions are then given in position order, so the last word on each key is right. A version waits in
//! memory only until every site's segments are complete through it.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};

use anyhow::Context;
use bytes::Bytes;
use tidemark_base::{Fragment, LayoutId, OwnerId, Position, Provenance, encoding};
use tidemark_core::LogIndex;
use tidemark_core::archive::Replay;

use crate::inventory::Thread;
use crate::layout::{Chain, Segment, SegmentName, pop_row};
use crate::sequel::Later;
use crate::{Bucket, Choice};

/// Later versions are gathered to this size, so that a hot row is written once for many.
const GATHERED_BYTES: usize = 16 << 20;
const SEGMENTS_AHEAD: usize = 16;
/// This many may wait in memory for one that proves them complete.
const SEGMENTS_UNPROVED_MAX: usize = 4;

/// Keys in order, each with its value, or `None` if it has been deleted.
pub type Rows = Vec<(Bytes, Option<Bytes>)>;

type Catalog = BTreeMap<Bytes, Bytes>;

/// Is given rows, from several threads. What it gets later for a key replaces what it got before.
type Sink<'a> = &'a (dyn Fn(Rows) -> anyhow::Result<()> + Sync);

/// Gives the last layout that is wanted of an owner's rows, unless all are.
type Reach<'a> = &'a dyn Fn(OwnerId) -> Option<LayoutId>;

struct Merge<'a> {
    choice: &'a Choice,
    /// By owner: how far its authority has all writes, and whose base that is.
    authorities: BTreeMap<OwnerId, (Position, &'a str)>,
    waiting: Mutex<BTreeMap<Position, Rows>>,
}

/// Where the reading of one site's segments stands.
struct Reader<S> {
    segments: S,
    replay: Replay,
    entry: LogIndex,
    complete: Position,
    through: Position,
}

pub struct Merged {
    pub catalog: Catalog,
    /// The last one that all the sites have saved.
    pub shared_catalog: Catalog,
    /// What could not be read of all that was saved after the position.
    pub later_flaws: Vec<String>,
}

/// Gives rows to `sink`, and returns the catalog. Those past an owner's `last_layout` may be wrong or missing, since each base is read
/// only as far as that asks.
pub fn restore_some(bucket: &Bucket, choice: &Choice, last_layout: Reach, sink: Sink) -> anyhow::Result<Catalog> {
    Ok(merge(bucket, choice, last_layout, sink, &|_, _, _| {})?.catalog)
}

/// The same for every row. It then goes on as far as [`crate::Inventory::extend`] has said.
pub fn restore_and_read_on(bucket: &Bucket, choice: &Choice, sink: Sink, later: Later) -> anyhow::Result<Merged> {
    merge(bucket, choice, &|_| None, sink, later)
}

fn merge(bucket: &Bucket, choice: &Choice, last_layout: Reach, sink: Sink, later: Later) -> anyhow::Result<Merged> {
    let mut authorities = BTreeMap::new();
    for (site, thread) in &choice.sites {
        for (&owner, &through) in &thread.base.coverage.owners {
            let best = authorities.entry(owner).or_insert((through, site.as_str()));
            *best = (through, site.as_str()).max(*best);
        }
    }
    let merge = Merge { choice, authorities, waiting: Mutex::default() };
    merge.bases(bucket, choice, last_layout, sink)?;
    merge.segments(bucket, choice, sink, &|key, position, value| {
        if !choice.has(position) {
            later(key, position, value);
        }
    })
}

/// A row loses its position here, but the heir of a lost site judges a request id by that.
fn row_of(key: Bytes, position: Position, value: Option<Bytes>) -> (Bytes, Option<Bytes>) {
    let is_id = Fragment::of(&key).is_requests();
    (key, value.map(|it| if is_id { Provenance::stamp(&it, position).into() } else { it }))
}

/// Of the segments in which a site has caught up, only the last says by its name how far that got. This reads a long run of them
/// from its end, and finds how far each is complete.
fn with_progress(bucket: &Bucket, chain: &Chain, segments: &[SegmentName]) -> anyhow::Result<Vec<SegmentName>> {
    let (mut names, mut start) = (segments.to_vec(), 0);
    for run in segments.chunk_by(|one, next| one.complete == next.complete) {
        let (first, last) = (start, (start + run.len()).min(segments.len() - 1));
        start += run.len();
        if run.len() <= SEGMENTS_UNPROVED_MAX {
            continue;
        }
        let (proved, mut complete) = (run[0].complete, segments[last].complete);
        let later = segments[first + 1..=last].iter().rev().map(|&it| chain.segment(it));
        for (name, next) in names[first..last].iter_mut().rev().zip(bucket.get_each(later, SEGMENTS_UNPROVED_MAX)) {
            for excerpt in encoding::decode_sharing::<Segment>(&next?)?.excerpts {
                let commits = excerpt.commits()?.into_iter().filter(|it| it.position > proved);
                complete = commits.map(|it| it.position.previous()).fold(complete, Position::min);
            }
            name.complete = complete;
        }
    }
    Ok(names)
}

impl Merge<'_> {
    fn bases(&self, bucket: &Bucket, choice: &Choice, last_layout: Reach, sink: Sink) -> anyhow::Result<()> {
        // For each base, the last layout that is wanted, and the first part that is known to go past it. The parts are in key order.
        let (mut parts, mut ends) = (Vec::new(), BTreeMap::new());
        for (site, Thread { chain, base, .. }) in &choice.sites {
            parts.extend((0..base.parts).map(|part| (part, site, chain.part(&base.label(), part))));
            let layouts = base.coverage.owners.keys().map(|&owner| last_layout(owner).unwrap_or(LayoutId(u16::MAX)));
            ends.insert(site, (layouts.fold(LayoutId::SCHEMA, LayoutId::max), AtomicU32::new(u32::MAX)));
        }
        // So the threads are mostly at different sites' stores.
        parts.sort();
        let next = AtomicUsize::new(0);
        let work = || {
            while let Some((number, site, name)) = parts.get(next.fetch_add(1, Ordering::Relaxed)) {
                let (last_layout, last_part) = &ends[site];
                let wanted = (*number <= last_part.load(Ordering::Relaxed)).then(|| name.clone());
                let done = bucket.get_each(wanted, 1).try_for_each(|part| {
                    let (rows, reached) = self.sort_out(site, part?).with_context(|| format!("{name} is malformed"))?;
                    if reached > *last_layout {
                        last_part.fetch_min(*number, Ordering::Relaxed);
                    }
                    sink(rows)
                });
                done.inspect_err(|_| next.store(parts.len(), Ordering::Relaxed))?;
            }
            anyhow::Ok(())
        };
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(16);
        std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..threads).map(|_| scope.spawn(work)));
            threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))
        })
    }

    /// Returns the rows for which this base is the authority, and the layout of its last. The others wait.
    fn sort_out(&self, site: &str, mut part: Bytes) -> Option<(Rows, LayoutId)> {
        let (mut rows, mut reached) = (Vec::new(), LayoutId::SCHEMA);
        while !part.is_empty() {
            let (key, position, value) = pop_row(&mut part)?;
            reached = Fragment::of(&key).table.layout;
            match self.authority_over(&key, position) {
                Some(authority) if authority == site => rows.push(row_of(key, position, value)),
                #[cfg(debug_assertions)]
                Some(_) if crate::is_planted("MergeEveryBase") => self.hold(&key, position, value.as_deref()),
                Some(_) => {}
                None => self.hold(&key, position, value.as_deref()),
            }
        }
        Some((rows, reached))
    }

    fn segments(&self, bucket: &Bucket, choice: &Choice, sink: Sink, later: Later) -> anyhow::Result<Merged> {
        let take = |replay: &mut Replay, through: Position, excerpt: &Bytes| {
            replay.take(excerpt, |(key, version)| {
                version.value.iter().for_each(|value| later(&key, version.position, value));
                if version.position <= through && self.authority_over(&key, version.position).is_none() {
                    self.hold(&key, version.position, version.value.as_deref());
                }
            })
        };
        let mut readers = Vec::new();
        for Thread { chain, base, segments, through } in choice.sites.values() {
            let contents = bucket.get_each(segments.iter().map(|&it| chain.segment(it)), SEGMENTS_AHEAD);
            let (segments, mut replay) =
                (with_progress(bucket, chain, segments)?.into_iter().zip(contents), Replay::default());
            base.staged.iter().try_for_each(|staged| take(&mut replay, *through, staged))?;
            readers.push(Reader { segments, replay, entry: base.entry, complete: Position::MIN, through: *through });
        }
        let (mut catalog, mut gathered, mut bytes) = (BTreeMap::new(), BTreeMap::new(), 0);
        let mut shared = None;
        while let Some(reader) = readers.iter_mut().min_by_key(|it| it.complete) {
            let is_done = reader.complete == Position::MAX;
            while let Some(rows) = self.next_through(reader.complete) {
                for (key, value) in rows {
                    bytes += 64 + key.len() + value.as_ref().map_or(0, Bytes::len);
                    if Fragment::of(&key).is_catalog() { &mut catalog } else { &mut gathered }.insert(key, value);
                }
            }
            if bytes >= GATHERED_BYTES || is_done {
                sink(std::mem::take(&mut gathered).into_iter().collect())?;
                bytes = 0;
            }
            if is_done {
                break;
            }
            reader.complete = Position::MAX;
            if let Some((name, contents)) = reader.segments.next() {
                let segment: Segment = encoding::decode_sharing(&contents?)?;
                let mut unread = segment.excerpts.iter().filter(|it| it.entry > reader.entry);
                unread.try_for_each(|excerpt| take(&mut reader.replay, reader.through, &excerpt.items))?;
                (reader.entry, reader.complete) = (reader.entry.max(name.last), name.complete);
            } else {
                shared.get_or_insert_with(|| catalog.clone());
            }
        }
        let chains = choice.sites.values().map(|it| &it.chain);
        let mut ends = BTreeMap::from_iter(chains.zip(readers.into_iter().map(|it| (it.replay, it.entry))));
        let mut later_flaws = Vec::new();
        for sequel in &choice.sequels {
            later_flaws.extend(sequel.read(bucket, ends.remove(&sequel.chain), later)?);
        }
        let live =
            |all: BTreeMap<_, Option<_>>| all.into_iter().filter_map(|(key, value)| Some((key, value?))).collect();
        Ok(Merged { catalog: live(catalog), shared_catalog: live(shared.unwrap_or_default()), later_flaws })
    }

    /// The site whose base has the last word on `key` as of `position`, if any has.
    fn authority_over(&self, key: &[u8], position: Position) -> Option<&str> {
        let fragment = Some(Fragment::of(key)).filter(|it| !it.is_schema())?;
        self.authorities.get(&fragment.owner).filter(|(through, _)| position <= *through).map(|&(_, site)| site)
    }

    /// It takes copies, since a slice would keep its whole object in memory. Notes concern only work on the schema that was under way.
    fn hold(&self, key: &[u8], position: Position, value: Option<&[u8]>) {
        if self.choice.has(position) && Fragment::of(key) != Fragment::NOTES {
            let row = row_of(Bytes::copy_from_slice(key), position, value.map(Bytes::copy_from_slice));
            self.waiting.lock().expect("no thread panics").entry(position).or_default().push(row);
        }
    }

    fn next_through(&self, complete: Position) -> Option<Rows> {
        let mut waiting = self.waiting.lock().expect("no thread panics");
        waiting.first_entry().filter(|it| *it.key() <= complete).map(|it| it.remove())
    }
}
