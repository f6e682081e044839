//! What a plan was compiled from, and so must find again each time that it is used.

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_base::{Access, CatalogKeys, CatalogMark, Fragment, Position, Row};
use tidemark_value::Zone;

use crate::error::Result;
use crate::indexing;

const BYTES_COMPARED_PER_UNIT: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Dependency {
    /// A key of the catalog, with its contents if it had a row.
    ///
    /// The row's position would not identify it. A leader runs transactions on rows that it has only proposed, and if
    /// those are lost, the next leader may write other contents at the very same position.
    Entry { key: Bytes, value: Option<Bytes>, is_uncommitted: bool },
    /// The plan does without an index, because the part whose progress is at this key was not built.
    UnbuiltIndex { progress_key: Bytes },
    /// The setting by which it resolved names without a schema.
    SearchPath(Option<String>),
    /// Whether its session had a room, in which a name could find a temporary table.
    Room(bool),
    /// The zone in which it read a literal or folded a constant.
    TimeZone(String),
}

/// All those of one plan. Their entries are compared only when the catalog may have changed.
#[derive(Default)]
pub struct Dependencies {
    /// Sorted, so the entries come first.
    all: Vec<Dependency>,
    /// Those of the entries.
    keys: CatalogKeys,
    /// Under which the entries were last found to hold. A leader's runs and its node's reads each have their own copy of the catalog.
    marks: Mutex<[Option<CatalogMark>; 2]>,
}

impl Dependencies {
    pub fn new(mut all: Vec<Dependency>) -> Self {
        all.sort_unstable();
        all.dedup();
        let keys =
            all.iter().map_while(|it| if let Dependency::Entry { key, .. } = it { Some(&key[..]) } else { None });
        Self { keys: keys.collect(), all, marks: Mutex::default() }
    }

    pub fn all(&self) -> &[Dependency] {
        &self.all
    }

    /// Whether all is as it was.
    pub fn hold(&self, access: &mut dyn Access) -> Result<bool> {
        let (entries, others) = self.all.split_at(self.keys.lengths.len());
        Ok((entries.is_empty() || self.entries_hold(entries, access)?) && Dependency::all_hold(others, access)?)
    }

    /// The same for what it has read of functions and sequences.
    pub fn of_code_hold(&self, access: &mut dyn Access) -> Result<bool> {
        let is_of_code = |it: &&Dependency| match it {
            Dependency::Entry { key, .. } => {
                matches!(key.get(tidemark_base::Fragment::BYTES), Some(&(super::FUNCTIONS | super::SEQUENCE)))
            }
            _ => true,
        };
        Dependency::all_hold(&Vec::from_iter(self.all.iter().filter(is_of_code).cloned()), access)
    }

    fn entries_hold(&self, entries: &[Dependency], access: &mut dyn Access) -> Result<bool> {
        let marks = self.marks.lock().clone();
        for mark in marks.iter().flatten() {
            if access.read_again(&self.keys, mark)? {
                return Ok(true);
            }
        }
        let hold = Dependency::all_hold(entries, access)?;
        if let Some(mark) = hold.then(|| access.mark_catalog(&self.keys)).flatten() {
            let mut marks = self.marks.lock();
            // Behind a fence, the same catalog is compared again and again.
            if !marks.iter().flatten().any(|it| it.contents.ptr_eq(&mark.contents)) {
                *marks = [Some(mark), marks[0].take()];
            }
        }
        Ok(hold)
    }
}

impl Dependency {
    pub fn on_entry(key: Bytes, row: Option<&Row>) -> Self {
        // A copy, since the row may share a large buffer that a cached plan would keep alive.
        let value = row.map(|row| Bytes::copy_from_slice(&row.value));
        Self::Entry { key, value, is_uncommitted: row.is_some_and(|row| row.position == Position::MAX) }
    }

    /// Whether all is as it was.
    pub fn all_hold(dependencies: &[Self], access: &mut dyn Access) -> Result<bool> {
        for dependency in dependencies {
            let holds = match dependency {
                Self::Entry { key, value, .. } => {
                    if dependency.bytes() >= BYTES_COMPARED_PER_UNIT {
                        access.spend((dependency.bytes() / BYTES_COMPARED_PER_UNIT) as u32)?;
                    }
                    access.get(key)?.map(|row| row.value) == *value
                }
                Self::UnbuiltIndex { progress_key } => !indexing::looks_built(progress_key, access)?,
                Self::SearchPath(setting) => super::names::search_path(access) == *setting,
                Self::Room(has_room) => access.has_temporary_tables() == *has_room,
                Self::TimeZone(name) => Zone::in_force().name() == name,
            };
            if !holds {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn is_on_type(&self) -> bool {
        matches!(self, Self::Entry { key, value: Some(_), .. } if key.starts_with(&Fragment::SCHEMA.key(&[super::TYPE])))
    }

    /// Whether it was written by the transaction that read it.
    pub fn is_uncommitted(&self) -> bool {
        matches!(self, Self::Entry { is_uncommitted: true, .. })
    }

    /// Whether it is one of the session's temporary tables or their indexes, which a name has found.
    pub fn is_temporary(&self) -> bool {
        matches!(self, Self::Entry { key, value: Some(_), .. } if Fragment::of(key).table.is_temporary())
    }

    /// Roughly the memory that it keeps alive.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Entry { key, value, .. } => key.len() + value.as_ref().map_or(0, Bytes::len),
            Self::UnbuiltIndex { progress_key } => progress_key.len(),
            Self::SearchPath(setting) => setting.as_ref().map_or(0, String::len),
            Self::Room(_) => 0,
            Self::TimeZone(name) => name.len(),
        }
    }
}
