//! Reads one key range, or one stretch of a change feed, and hashes it. This runs on another thread than the node's own.
//!
//! It reads through [`crate::Store::versions`], which is meant for bulk work: it neither fills the store's cache nor
//! counts as a transaction waiting for the disk.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use sha2::{Digest as _, Sha256};
use tidemark_base::{Changes, Fragment, NodeId, OwnerId, Span, TableId};
use tidemark_wire::compare::{Answer, Digest, FeedRange, Question, Verdict};

use crate::read::Pin;
use crate::site::{FeedRequest, UnstoredChanges, next_table_with_feed, read_feed};
use crate::{DiskError, Store, Version, View};

/// For limits and pacing, a row of more than this many bytes counts as several.
pub(super) const BYTES_PER_ROW: u64 = 256;
/// How many versions may be visited for each row that a question allows.
const VERSIONS_PER_ROW: u64 = 8;

/// Work for a thread of low priority. It takes some milliseconds, unless it waits for the disk.
pub struct DigestJob {
    pub(super) task: Task,
    pub(super) view: Arc<View>,
    pub(super) pin: Pin,
}

pub struct DigestResult {
    pub(super) task: Task,
    pub(super) view: Arc<View>,
    pub(super) answer: Result<Answer, DiskError>,
}

/// A question that a node has taken on.
pub(super) struct Task {
    pub asker: NodeId,
    pub question: Question,
    /// If the node has been told that it is outvoted, the grounds for that.
    pub verdict: Option<Verdict>,
}

impl DigestJob {
    pub fn run(self) -> DigestResult {
        let Self { task, view, pin } = self;
        let answer = match task.question.feed {
            None => answer(&*view.store, &task.question),
            Some(range) => answer_about_feed(&view, &task.question, range),
        };
        drop(pin);
        DigestResult { task, view, answer }
    }
}

/// The state of one scan. The store shows it keys rising, and each key's newest version first.
struct Scan<'a> {
    question: &'a Question,
    hasher: Sha256,
    rows: u32,
    bytes: u64,
    versions_left: u64,
    key: Vec<u8>,
    /// Whether the version of `key` that a read at the question's position sees has gone by.
    has_seen_key: bool,
    stop: Option<Stop>,
}

enum Stop {
    /// After the current key. This depends only on the rows, so it is the same in equal copies.
    EnoughRows,
    /// Before this key. This depends on what the store has collected.
    TooManyVersions(Bytes),
}

fn answer(store: &dyn Store, question: &Question) -> Result<Answer, DiskError> {
    let fragment = question.fragment();
    // A span that has been shortened gets more, so that the versions written since do not shorten it again.
    let is_shortened = question.span.end < fragment.span().end;
    let mut scan = Scan {
        question,
        hasher: Sha256::new(),
        rows: 0,
        bytes: 0,
        versions_left: u64::from(question.rows_max) * VERSIONS_PER_ROW * if is_shortened { 2 } else { 1 },
        key: Vec::new(),
        has_seen_key: false,
        stop: None,
    };
    store.versions(&question.span, &mut |key, version| scan.visit(key, &version))?;
    let end = match scan.stop {
        Some(Stop::TooManyVersions(key)) => return Ok(Answer::Shorten(key)),
        Some(Stop::EnoughRows) => Bytes::from([&scan.key[..], &[0]].concat()).min(question.span.end.clone()),
        None => question.span.end.clone(),
    };
    let next_table = if end == fragment.span().end { next_table(store, fragment.table)? } else { None };
    let digest = Digest { end, rows: scan.rows, bytes: scan.bytes, hash: scan.hasher.finalize().into() };
    Ok(Answer::Digest { digest, next_table })
}

/// It reads the feed as a client does, since equal feeds need not be cut into equal pages.
fn answer_about_feed(view: &View, question: &Question, range: FeedRange) -> Result<Answer, DiskError> {
    let (placement, fragment) = (view.context.placement(), question.fragment());
    let request = FeedRequest {
        reads_ahead: false,
        placement,
        writers: placement.authors(fragment.owner),
        unstored: &UnstoredChanges::new(placement, fragment, Vec::new()),
        large_updates: &view.large_updates,
        through: range.through,
        after_seq: range.after_seq,
        after_position: None,
        limit: question.rows_max as usize,
        bytes_max: question.rows_max as usize * BYTES_PER_ROW as usize,
    };
    let changes = match read_feed(&*view.store, &request, &mut |_| Ok(()))?.expect("nothing stops the read") {
        Changes::Gone { through_seq } => return Ok(Answer::FeedGone(through_seq)),
        Changes::Found(page) => page.rows,
    };
    let (mut hasher, mut bytes) = (Sha256::new(), 0);
    for change in &changes {
        for part in [&change.key, &change.value] {
            hasher.update((part.len() as u64).to_le_bytes());
            hasher.update(part);
            bytes += part.len() as u64;
        }
        hasher.update(change.seq.to_le_bytes());
        hasher.update(change.position.to_bytes());
        hasher.update([change.operation as u8]);
    }
    let (end, rows) = (question.span.end.clone(), changes.len() as u32);
    Ok(Answer::Feed(Digest { end, rows, bytes, hash: hasher.finalize().into() }))
}

/// Whether a digest of a feed has stopped at the question's limits, so that more changes may follow.
pub(super) fn is_full(question: &Question, digest: &Digest) -> bool {
    digest.rows >= question.rows_max || digest.bytes >= u64::from(question.rows_max) * BYTES_PER_ROW
}

impl Scan<'_> {
    fn visit(&mut self, key: &[u8], version: &Version) -> ControlFlow<()> {
        if key != self.key {
            if self.versions_left == 0 {
                self.stop = Some(Stop::TooManyVersions(Bytes::copy_from_slice(key)));
                return ControlFlow::Break(());
            }
            key.clone_into(&mut self.key);
            self.has_seen_key = false;
        }
        self.versions_left = self.versions_left.saturating_sub(1);
        if self.has_seen_key || version.position > self.question.at {
            return ControlFlow::Continue(());
        }
        self.has_seen_key = true;
        // A deletion counts as no row, since another node may have collected it.
        let Some(value) = version.value.as_ref().filter(|_| version.position >= self.question.written_from) else {
            return ControlFlow::Continue(());
        };
        for part in [key, value] {
            self.hasher.update((part.len() as u64).to_le_bytes());
            self.hasher.update(part);
        }
        self.hasher.update(version.position.to_bytes());
        self.hasher.update(version.number.to_le_bytes());
        self.rows += 1;
        self.bytes += (key.len() + value.len()) as u64;
        if self.rows < self.question.rows_max && self.bytes < u64::from(self.question.rows_max) * BYTES_PER_ROW {
            return ControlFlow::Continue(());
        }
        self.stop = Some(Stop::EnoughRows);
        ControlFlow::Break(())
    }
}

/// The first table after `table` of which the store has any version, or any change in a feed.
fn next_table(store: &dyn Store, table: TableId) -> Result<Option<TableId>, DiskError> {
    let end_of = |table| Fragment { table, owner: OwnerId(u16::MAX) }.span().end;
    let rest = Span { start: end_of(table), end: Bytes::from_static(&[u8::MAX; Fragment::BYTES]) };
    let mut next = None;
    store.versions(&rest, &mut |key, _| {
        next = Some(Fragment::of(key).table);
        ControlFlow::Break(())
    })?;
    Ok(next.into_iter().chain(next_table_with_feed(store, table)?).min())
}

#[cfg(test)]
mod tests {
    use tidemark_base::{LayoutId, Position, Tick};

    use super::*;
    use crate::{Batch, MemoryStore};

    const FRAGMENT: Fragment = Fragment { table: TableId { layout: LayoutId::PRIVATE, serial: 7 }, owner: OwnerId(1) };

    /// Each version is a key, the tick at which it was written, and its value.
    fn ask(versions: &[(u8, u64, Option<&'static str>)], rows_max: u32) -> Answer {
        let version = |&(key, tick, value): &(u8, u64, Option<&'static str>)| {
            let position = Position::end_of(Tick(tick));
            (FRAGMENT.key(&[key]), Version { position, number: 1, value: value.map(Bytes::from) })
        };
        let store = MemoryStore::default();
        store.write(&Batch { versions: versions.iter().map(version).collect(), ..Batch::default() });
        let at = Position::end_of(Tick(10));
        answer(
            &store,
            &Question {
                id: 0,
                span: FRAGMENT.span(),
                at,
                written_from: Position::MIN,
                rows_max,
                schema: Default::default(),
                feed: None,
            },
        )
        .unwrap()
    }

    #[test]
    fn only_what_a_read_at_the_position_sees_counts() {
        let plain = ask(&[(1, 5, Some("a")), (3, 5, Some("c"))], 100);
        let with_history = [(1, 4, Some("old")), (1, 5, Some("a")), (2, 4, Some("b")), (2, 5, None), (3, 5, Some("c"))];
        assert_eq!(ask(&with_history, 100), plain);
        assert_eq!(ask(&[(1, 5, Some("a")), (3, 5, Some("c")), (3, 11, None), (4, 11, Some("d"))], 100), plain);

        assert_ne!(ask(&[(1, 5, Some("a")), (3, 5, Some("x"))], 100), plain);
        assert_ne!(ask(&[(1, 5, Some("a")), (3, 6, Some("c"))], 100), plain);
        assert_ne!(ask(&[(1, 5, Some("a")), (4, 5, Some("c"))], 100), plain);
        assert_ne!(ask(&[(1, 5, Some("a"))], 100), plain);
    }

    #[test]
    fn the_work_is_bounded_by_rows_and_by_deletions() {
        let rows: Vec<_> = (0..100).map(|key| (key, 5, Some("row"))).collect();
        let Answer::Digest { digest, .. } = ask(&rows, 2) else { panic!("no digest") };
        assert_eq!((digest.rows, digest.end), (2, FRAGMENT.key(&[1, 0])));

        let deletions: Vec<_> = (0..100).map(|key| (key, 5, None)).collect();
        assert_eq!(ask(&deletions, 2), Answer::Shorten(FRAGMENT.key(&[16])));
    }
}
