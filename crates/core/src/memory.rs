//! Disks in memory, for the simulator and for tests. They also say what the real ones must do.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use bytes::Bytes;
use tidemark_base::{Direction, Position, Span};

use crate::{
    Batch, DiskError, Log, LogEntry, LogIndex, LogState, LogWrite, OpenBales, RecordWrite, Retention, Stack, Store,
    Version, Visit, unpack_bale,
};

#[derive(Default)]
pub struct MemoryStore(RwLock<Contents>);

#[derive(Clone, Default)]
struct Contents {
    /// Each key's versions, oldest first.
    rows: BTreeMap<Bytes, Vec<Version>>,
    records: BTreeMap<Bytes, Bytes>,
}

impl Contents {
    fn insert(&mut self, (key, version): (Bytes, Version)) {
        let versions = self.rows.entry(key).or_default();
        match versions.binary_search_by_key(&version.position, |other| other.position) {
            Ok(place) => versions[place] = version,
            Err(place) => versions.insert(place, version),
        }
    }
}

impl Clone for MemoryStore {
    fn clone(&self) -> Self {
        Self(RwLock::new(read(&self.0).clone()))
    }
}

impl MemoryStore {
    /// Writes everything in `batch` but its retention, which is for [`MemoryStore::collect`].
    pub fn write(&self, batch: &Batch) {
        assert!(batch.long_values.is_empty(), "they have been joined");
        let mut contents = write(&self.0);
        let mut open = OpenBales::default();
        let full = Vec::from_iter(batch.receipts.iter().filter_map(|receipt| open.add(receipt, drop)));
        batch.versions.iter().cloned().chain(full).chain(open.close()).for_each(|row| contents.insert(row));
        for span in &batch.dropped {
            contents.rows.retain(|key, _| !span.contains(key));
        }
        for record in &batch.records {
            match record {
                RecordWrite::Put { key, value } => drop(contents.records.insert(key.clone(), value.clone())),
                RecordWrite::DeleteRange { start, end } => contents.records.retain(|key, _| key < start || key >= end),
            }
        }
    }

    /// Drops at once every version that may go.
    pub fn collect(&self, retention: &Retention) {
        write(&self.0).rows.retain(|key, versions| {
            let mut newer = versions.iter().skip(1).map(|version| version.position).collect::<Vec<_>>().into_iter();
            versions.retain(|version| !retention.is_obsolete(key, version.position, newer.next()));
            let is_gone = |old: &Version| old.value.is_none() && retention.is_deletion_obsolete(key, old.position);
            if let Some(last) = versions.iter().rposition(is_gone) {
                versions.drain(..=last);
            }
            !versions.is_empty()
        });
    }
}

impl Store for MemoryStore {
    fn pack(
        &self,
        span: &Span,
        direction: Direction,
        may_pack: bool,
    ) -> Result<Option<std::sync::Arc<tidemark_base::Pack>>, DiskError> {
        let pack = (may_pack && direction == Direction::Forward).then(|| crate::read_pack(self, span)).transpose()?;
        Ok(pack.filter(|pack| !pack.span.is_empty()).map(Into::into))
    }

    fn get(&self, key: &[u8], at: Position) -> Result<Option<Version>, DiskError> {
        Ok(read(&self.0).rows.get(key).and_then(|versions| newest(versions, at)))
    }

    fn scan(&self, span: &Span, at: Position, direction: Direction, visit: Visit<Version>) -> Result<(), DiskError> {
        let contents = read(&self.0);
        let rows = range(&contents.rows, &span.start, &span.end, direction);
        let _ = rows.filter_map(|(key, all)| Some((key, newest(all, at)?))).try_for_each(|(key, one)| visit(key, one));
        Ok(())
    }

    fn versions(&self, span: &Span, visit: Visit<Version>) -> Result<(), DiskError> {
        let contents = read(&self.0);
        let _ = range(&contents.rows, &span.start, &span.end, Direction::Forward)
            .try_for_each(|(key, all)| all.iter().rev().try_for_each(|one| visit(key, one.clone())));
        Ok(())
    }

    fn has_bales(&self, stack: Stack) -> bool {
        let Span { start, end } = stack.bales();
        range(&read(&self.0).rows, &start, &end, Direction::Forward).next().is_some()
    }

    /// It leaves the first half of them, as if it needed time.
    fn unbale(&self, stack: Stack) {
        let (Span { start, end }, mut contents) = (stack.bales(), write(&self.0));
        let keys = Vec::from_iter(range(&contents.rows, &start, &end, Direction::Forward).map(|(key, _)| key.clone()));
        for key in &keys[keys.len() / 2..] {
            for bale in contents.rows.remove(key).unwrap_or_default() {
                unpack_bale(stack, &bale)
                    .expect("memory is not damaged")
                    .into_iter()
                    .for_each(|row| contents.insert(row));
            }
        }
    }

    fn record(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(read(&self.0).records.get(key).cloned())
    }

    fn records(&self, start: &[u8], end: &[u8], direction: Direction, visit: Visit<Bytes>) -> Result<(), DiskError> {
        let contents = read(&self.0);
        let _ = range(&contents.records, start, end, direction).try_for_each(|(key, value)| visit(key, value.clone()));
        Ok(())
    }
}

#[derive(Default)]
pub struct MemoryLog(RwLock<(LogState, Vec<LogEntry>)>);

impl Clone for MemoryLog {
    fn clone(&self) -> Self {
        Self(RwLock::new(read(&self.0).clone()))
    }
}

impl MemoryLog {
    pub fn write(&self, change: &LogWrite) {
        let (state, entries) = &mut *write(&self.0);
        if let Some(base) = change.reset {
            entries.clear();
            state.trimmed = base;
        }
        if let Some(base) = change.trim {
            entries.retain(|entry| entry.id.index > base.index);
            state.trimmed = base;
        }
        if let Some(first) = change.entries.first() {
            entries.truncate(entries.partition_point(|entry| entry.id.index < first.id.index));
            entries.extend(change.entries.iter().cloned());
        }
        state.hard_state = change.hard_state.unwrap_or(state.hard_state);
        state.recovery = change.recovery.unwrap_or(state.recovery);
        state.last = entries.last().map_or(state.trimmed, |entry| entry.id);
    }
}

impl Log for MemoryLog {
    fn state(&self) -> Result<LogState, DiskError> {
        Ok(read(&self.0).0)
    }

    fn entries(&self, from: LogIndex, to: LogIndex, bytes_max: usize) -> Result<Vec<LogEntry>, DiskError> {
        let (state, entries) = &*read(&self.0);
        if from <= state.trimmed.index || to.0 > state.last.index.0 + 1 {
            return Err(DiskError::Corrupt(format!("the log lacks entries from {from:?} to {to:?}")));
        }
        let place = |index: LogIndex| (index.0 - state.trimmed.index.0 - 1) as usize;
        let mut bytes = 0;
        let fits = |entry: &&LogEntry| {
            let has_room = bytes == 0 || bytes < bytes_max;
            bytes += entry.data.len() + 1;
            has_room
        };
        Ok(entries[place(from)..place(to)].iter().take_while(fits).cloned().collect())
    }
}

pub(crate) fn newest(versions: &[Version], at: Position) -> Option<Version> {
    versions[..versions.partition_point(|version| version.position <= at)].last().cloned()
}

/// The part of `map` from `start` up to but not including `end`, which may be the lesser.
pub(crate) fn range<'a, T>(
    map: &'a BTreeMap<Bytes, T>,
    start: &[u8],
    end: &[u8],
    direction: Direction,
) -> impl Iterator<Item = (&'a Bytes, &'a T)> + use<'a, T> {
    let mut range = map.range::<[u8], _>((Included(start), Excluded(end.max(start))));
    std::iter::from_fn(move || match direction {
        Direction::Forward => range.next(),
        Direction::Backward => range.next_back(),
    })
}

fn read<T>(lock: &RwLock<T>) -> RwLockReadGuard<'_, T> {
    lock.read().expect("no writer panics")
}

fn write<T>(lock: &RwLock<T>) -> RwLockWriteGuard<'_, T> {
    lock.write().expect("no writer panics")
}
