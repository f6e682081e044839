//! What a transaction's runs have read, so that the next need not read it again, or need not happen at all.
//!
//! A transaction that waits for a tide first runs when it comes, while the site has time to spare. Its last run is at
//! the tide, while every other site on the cycle waits. The memo moves what work it can from the one to the other.

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_base::{Direction, Keys, Position, Span};

use super::Changed;
use super::page::Page;
use crate::Version;

/// A memo is searched from end to end, and every waiting transaction has one.
const READS_MAX: usize = 32;
const BYTES_MAX: usize = 4096;
/// Room for most transactions' reads, so that they allocate once.
const READS_USUAL: usize = 10;

/// Reads of users' rows, each with what it would find at one position.
#[derive(Default)]
pub(crate) struct Memo {
    at: Position,
    reads: Vec<Read>,
    bytes: usize,
    /// Whether the last run relied on something that is not here.
    has_gaps: bool,
}

enum Read {
    Get { key: SmallVec<[u8; 24]>, found: Option<Version>, is_guess: bool },
    Scan(Box<(Scan, Page)>),
}

#[derive(Clone, PartialEq, Eq)]
pub(super) struct Scan {
    pub span: Span,
    pub direction: Direction,
    pub limit: usize,
}

impl Memo {
    /// Moves to the later position `at`, dropping the reads that could find something else there. Returns whether
    /// there were none, and the schema is the same too.
    pub fn advance(&mut self, at: Position, changed: &Changed) -> bool {
        let (since, count) = (std::mem::replace(&mut self.at, at), self.reads.len());
        #[cfg(debug_assertions)]
        let since = crate::mistake::overlook_changes(since);
        self.reads.retain(|read| !changed.is_any_since(read.keys(), since));
        self.reads.len() == count && !changed.is_all_since(since)
    }

    /// Moves reads of the newest versions back to `at`. It keeps those whose keys are still `is_unwritten`, and whose versions are
    /// below `at`. A guess is kept if `read` finds a row like it at `at`. Returns whether that is all of them.
    pub(super) fn bring_back(
        &mut self,
        at: Position,
        is_unwritten: impl Fn(Keys) -> bool,
        mut read: impl FnMut(&[u8]) -> Option<Version>,
    ) -> bool {
        let count = self.reads.len();
        self.at = at;
        self.reads.retain_mut(|kept| match kept {
            Read::Get { key, found: Some(guess), is_guess: is_guess @ true } => {
                let is_alike = |row: &Version| row.number == guess.number && row.value == guess.value;
                #[cfg(debug_assertions)]
                let is_alike = |row: &Version| is_alike(row) || crate::Mistake::TrustGuess.is_planted();
                read(key).filter(is_alike).map(|row| (*guess, *is_guess) = (row, false)).is_some()
            }
            _ => kept.newest() < at && is_unwritten(kept.keys()),
        });
        self.reads.len() == count
    }

    /// Replaces what was found of each row for which there is a `guess`. See [`super::chain`].
    pub(super) fn guess(&mut self, guess: impl Fn(&[u8]) -> Option<Version>) {
        for read in &mut self.reads {
            if let Read::Get { key, found, is_guess } = read
                && let Some(guess) = guess(key)
            {
                (*found, *is_guess) = (Some(guess), true);
            }
        }
    }

    /// See [`super::RunAhead::touch`].
    pub(super) fn touch(&self) -> usize {
        let first = |read: &Read| match read {
            Read::Get { found, .. } => found.as_ref()?.value.as_ref()?.first().copied(),
            Read::Scan(scan) => scan.1.covered.end.first().copied(),
        };
        self.reads.iter().filter_map(first).map(usize::from).sum()
    }

    pub(super) fn has_guess(&self) -> bool {
        self.reads.iter().any(|read| matches!(read, Read::Get { is_guess: true, .. }))
    }

    /// Whether it has all that the last run read, and would still be small with `bytes` more.
    pub fn is_whole_with(&self, bytes: usize) -> bool {
        !self.has_gaps && self.bytes + bytes <= BYTES_MAX
    }

    /// The value that a read of `key` alone found, if the row existed and the read is still here.
    pub fn value_of(&self, key: &[u8]) -> Option<&Bytes> {
        self.found(key)?.as_ref()?.value.as_ref()
    }

    fn found(&self, key: &[u8]) -> Option<&Option<Version>> {
        self.reads.iter().find_map(|read| match read {
            Read::Get { key: known, found, .. } if &known[..] == key => Some(found),
            _ => None,
        })
    }

    /// For a run at `at`, to which a memo that is not new must have been advanced.
    pub(super) fn begin_run(&mut self, at: Position) {
        assert!(self.reads.is_empty() || self.at == at, "a memo holds at one position only");
        (self.at, self.has_gaps) = (at, false);
        self.bytes = self.reads.iter().map(Read::bytes).sum();
    }

    /// Notes that the run relies on a read that is not kept here, so that the next run cannot be skipped.
    pub(super) fn note_gap(&mut self) {
        self.has_gaps = true;
    }

    pub(super) fn get<E>(
        &mut self,
        key: &[u8],
        read: impl FnOnce() -> Result<Option<Version>, E>,
    ) -> Result<Option<Version>, E> {
        if let Some(found) = self.found(key) {
            return Ok(found.clone());
        }
        // An UPDATE or DELETE often names a row that a scan has just found.
        let scanned = self.reads.iter().find_map(|read| match read {
            Read::Scan(scan) => scan.1.versions.iter().find(|(known, _)| known == key),
            Read::Get { .. } => None,
        });
        let found = scanned.map_or_else(read, |(_, version)| Ok(Some(version.clone())))?;
        self.push(|| Read::Get { key: SmallVec::from_slice(key), found: found.clone(), is_guess: false });
        Ok(found)
    }

    pub(super) fn scan<E>(&mut self, scan: &Scan, read: impl FnOnce() -> Result<Page, E>) -> Result<Page, E> {
        let known = self.reads.iter().find_map(|read| match read {
            Read::Scan(known) if known.0 == *scan => Some(&known.1),
            _ => None,
        });
        if let Some(page) = known {
            return Ok(page.clone());
        }
        let page = read()?;
        self.push(|| Read::Scan(Box::new((scan.clone(), page.clone()))));
        Ok(page)
    }

    fn push(&mut self, read: impl FnOnce() -> Read) {
        self.has_gaps |= self.reads.len() == READS_MAX;
        if self.has_gaps {
            return;
        }
        let read = read();
        self.has_gaps = !self.is_whole_with(read.bytes());
        if !self.has_gaps {
            self.bytes += read.bytes();
            self.reads.reserve(READS_USUAL.saturating_sub(self.reads.len()));
            self.reads.push(read);
        }
    }
}

impl Read {
    fn keys(&self) -> Keys<'_> {
        match self {
            Self::Get { key, .. } => Keys::One(key),
            Self::Scan(scan) => Keys::Span(&scan.1.covered.start, &scan.1.covered.end),
        }
    }

    /// Of the versions that it rests on, which include the deletions that a gap stands for.
    fn newest(&self) -> Position {
        match self {
            Self::Get { found, .. } => found.as_ref().map_or(Position::MIN, |version| version.position),
            Self::Scan(scan) => {
                scan.1.versions.iter().map(|(_, version)| version.position).fold(scan.1.newest_left_out, Position::max)
            }
        }
    }

    fn bytes(&self) -> usize {
        let row = |key: &[u8], version: Option<&Version>| {
            key.len() + size_of::<Version>() + version.and_then(|it| it.value.as_ref()).map_or(0, |value| value.len())
        };
        match self {
            Self::Get { key, found, .. } => row(key, found.as_ref()),
            Self::Scan(scan) => scan.1.versions.iter().map(|(key, version)| row(key, Some(version))).sum(),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::Tick;

    use super::*;

    #[test]
    fn a_gap_is_not_brought_back_to_before_its_deletions() {
        let at = |tick| Position::end_of(Tick(tick));
        let holds_at = |position| {
            let scan = Scan { span: Span::prefix(b"fragment"), direction: Direction::Forward, limit: 1 };
            let gap = Page { versions: Vec::new(), covered: scan.span.clone(), bytes: 0, newest_left_out: at(5) };
            let mut memo = Memo::default();
            memo.scan(&scan, || Ok::<_, ()>(gap)).unwrap();
            memo.bring_back(position, |_| true, |_| None)
        };
        assert_eq!([at(4), at(5), at(6)].map(holds_at), [false, false, true]);
    }

    #[test]
    fn a_guess_holds_only_if_the_row_is_like_it_even_if_nothing_has_written_it() {
        let at = |tick| Position::end_of(Tick(tick));
        let row =
            |tick, number, value: &'static str| Some(Version { position: at(tick), number, value: Some(value.into()) });
        let kept = |found: Option<Version>| {
            let mut memo = Memo::default();
            memo.get(b"a hot row", || Ok::<_, ()>(row(1, 1, "old"))).unwrap();
            memo.guess(|_| row(1, 2, "new"));
            let holds = memo.bring_back(at(9), |_| true, |_| found.clone());
            assert_eq!(holds, memo.found(b"a hot row").is_some());
            memo.found(b"a hot row").cloned().flatten()
        };
        assert_eq!(kept(row(5, 2, "new")), row(5, 2, "new"));
        assert!(
            [row(1, 1, "old"), row(5, 3, "new"), row(5, 2, "other"), None].into_iter().all(|it| kept(it).is_none())
        );
    }
}
