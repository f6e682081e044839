//! The one copy that the whole cluster must look like: a map, on which transactions run one at a time.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidemark_base::{Fragment, Operation, Placement, Position, Span};

use super::feed::Feeds;
use super::{Concern, Violation, ensure};
use crate::program::{Observation, Seen, summarize};

#[derive(Clone)]
pub struct Model<'a> {
    placement: &'a Placement,
    rows: BTreeMap<Bytes, Seen>,
    /// The highest `_version` that each key has had.
    highest: BTreeMap<Bytes, u64>,
    /// The fragments that anything is ever deleted from. In all others, a new row starts at 1.
    thinned: BTreeSet<Fragment>,
    feeds: Feeds,
}

/// A transaction's own writes. `None` is a deletion.
pub type Writes = BTreeMap<Bytes, Option<Seen>>;

impl<'a> Model<'a> {
    pub fn new(placement: &'a Placement, thinned: BTreeSet<Fragment>) -> Self {
        let (rows, highest, feeds) = Default::default();
        Self { placement, rows, highest, thinned, feeds }
    }

    /// Checks that a run saw what it would have seen here, and returns what it wrote.
    pub fn run<'t>(&mut self, transcript: impl IntoIterator<Item = &'t Observation>) -> Result<Writes, Violation> {
        let mut writes = Writes::new();
        for observation in transcript {
            match observation {
                Observation::Got { key, row } => {
                    let expected = writes.get(key).map_or(self.rows.get(key), Option::as_ref);
                    self.compare(key, row.as_ref(), expected)?;
                }
                Observation::Scanned { span, backward, limit, rows } => {
                    self.check_scan(span, *backward, *limit, rows, &writes)?;
                }
                Observation::Summarized { span, summary, rows } => {
                    let visible = self.visible(span, &writes).into_iter();
                    let expected: Vec<_> =
                        visible.map(|(key, row)| (key.clone(), summarize(&row.value, summary))).collect();
                    let name = self.name(span.fragment());
                    ensure!(
                        *rows == expected,
                        Serializability,
                        "summarized {name} as {rows:?}, but in the serial order it is {expected:?}"
                    );
                }
                Observation::Put { key, value, version } => {
                    self.check_version(key, *version)?;
                    let row = Seen { value: value.clone(), version: *version, position: Position::MAX };
                    writes.insert(key.clone(), Some(row));
                }
                Observation::Deleted { key } => drop(writes.insert(key.clone(), None)),
                Observation::PastVersion { key, version } => {
                    let row = writes.get(key).map_or(self.rows.get(key), Option::as_ref);
                    self.check_past(key, *version, row)?;
                }
                Observation::Fed { fragment, after_seq, limit, changes } => {
                    let checked = self.feeds.check(*fragment, *after_seq, *limit, changes);
                    checked.map_err(|words| self.bad_feed(*fragment, &words))?;
                }
                Observation::LastChange(fragment, last) => {
                    self.feeds.check_end(*fragment, *last).map_err(|words| self.bad_feed(*fragment, &words))?;
                }
                Observation::FeedGone { fragment, after_seq, through_seq } if through_seq <= after_seq => {
                    return Err(self.bad_feed(*fragment, &format!("said to be gone after {after_seq}, but is not")));
                }
                Observation::FeedGone { .. } | Observation::Followed { .. } | Observation::Held(_) => {}
            }
        }
        Ok(writes)
    }

    pub fn commit(&mut self, position: Position, writes: Writes) {
        let mut writes = Vec::from_iter(writes);
        writes.sort_by_key(|(key, row)| (row.is_some(), !self.rows.contains_key(key)));
        for (key, row) in writes {
            let Some(row) = row else {
                if self.rows.remove(&key).is_some() {
                    self.feeds.push(position, Operation::Delete, key, Bytes::new());
                }
                continue;
            };
            let operation = if self.rows.contains_key(&key) { Operation::Update } else { Operation::Insert };
            self.feeds.push(position, operation, key.clone(), row.value.clone());
            self.highest.insert(key.clone(), row.version);
            self.rows.insert(key, Seen { position, ..row });
        }
    }

    pub fn has_row(&self, key: &Bytes) -> bool {
        self.rows.contains_key(key)
    }

    pub fn name(&self, fragment: Fragment) -> String {
        if fragment.is_schema() {
            return "the schema".into();
        }
        let table = self.placement.layout_name(fragment.table.layout).unwrap_or("private");
        format!("{table}#{} of {}", fragment.table.serial, self.placement.owner_name(fragment.owner))
    }

    /// The rows of `span`, as a transaction with these `writes` sees them.
    fn visible<'w>(&'w self, span: &Span, writes: &'w Writes) -> Vec<(&'w Bytes, &'w Seen)> {
        let range = || span.start.clone()..span.end.clone();
        let mut visible: BTreeMap<_, _> = self.rows.range(range()).map(|(key, row)| (key, Some(row))).collect();
        visible.extend(writes.range(range()).map(|(key, row)| (key, row.as_ref())));
        visible.into_iter().filter_map(|(key, row)| Some((key, row?))).collect()
    }

    fn check_scan(
        &self,
        span: &Span,
        backward: bool,
        limit: usize,
        rows: &[(Bytes, Seen)],
        writes: &Writes,
    ) -> Result<(), Violation> {
        let mut expected = self.visible(span, writes);
        if backward {
            expected.reverse();
        }
        expected.truncate(limit);
        let found: Vec<_> = rows.iter().map(|(key, row)| (key, row)).collect();
        if found == expected {
            return Ok(());
        }
        for (key, _) in expected.iter().chain(&found) {
            let [found, expected] =
                [&found, &expected].map(|rows| rows.iter().find(|row| row.0 == *key).map(|row| row.1));
            self.compare(key, found, expected)?;
        }
        Err(Violation::new(Concern::Serializability, format!("scanned {} out of order", self.name(span.fragment()))))
    }

    fn compare(&self, key: &[u8], found: Option<&Seen>, expected: Option<&Seen>) -> Result<(), Violation> {
        let describe = |row: Option<&Seen>| match row {
            None => "no row".into(),
            Some(Seen { value, version, position }) => format!("version {version} from {position} ({value:?})"),
        };
        if found == expected {
            return Ok(());
        }
        let (key, found, expected) = (self.key_name(key), describe(found), describe(expected));
        let words = format!("read {key} and found {found}, but in the serial order there is {expected}");
        Err(Violation::new(Concern::Serializability, words))
    }

    /// A deletion takes the number after the row's last.
    fn check_past(&self, key: &Bytes, version: u64, row: Option<&Seen>) -> Result<(), Violation> {
        let newest = row.map(|row| row.version).or(self.highest.get(key).map(|highest| highest + 1));
        if newest > Some(version) {
            return Ok(());
        }
        let key = self.key_name(key);
        let words =
            format!("was told that {key} is past version {version}, but in the serial order it is at {newest:?}");
        Err(Violation::new(Concern::Serializability, words))
    }

    fn check_version(&self, key: &Bytes, version: u64) -> Result<(), Violation> {
        let highest = self.highest.get(key).copied().unwrap_or(0);
        let may_jump = !self.rows.contains_key(key) && self.thinned.contains(&Fragment::of(key));
        if version == highest + 1 || (may_jump && version > highest) {
            return Ok(());
        }
        let words =
            format!("gave {} version {version}, but in the serial order its last is {highest}", self.key_name(key));
        Err(Violation::new(Concern::Versions, words))
    }

    fn key_name(&self, key: &[u8]) -> String {
        format!("key {:?} in {}", &key[Fragment::BYTES..], self.name(Fragment::of(key)))
    }

    fn bad_feed(&self, fragment: Fragment, words: &str) -> Violation {
        Violation::new(Concern::Feed, format!("read the feed of {}: {words}", self.name(fragment)))
    }
}
