//! Pages that a bulk write has read ahead. It looks each key up before it writes it, mostly in order, and a seek costs as much as
//! ten rows of a scan. Where there are no rows yet, one page answers for all its keys.
//!
//! A page is no read by itself: the run notes each key that it takes from there. An older page is as good as a new one, since a run
//! at the leader is checked against all that was written since it began, and a snapshot's rows do not change.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_base::{Fragment, Position, Span};

use super::page::Page;
use crate::{DiskError, Version};

/// An index on a column with few values is written in as many places.
const PAGES_A_FRAGMENT: usize = 4;
const FRAGMENTS_MAX: usize = 16;
const PAGE_BYTES_MAX: usize = 512 << 10;
const PAGE_ROWS: [usize; 2] = [16, 1024];
/// In rows of a scan.
const SEEK_COST: i64 = 10;
/// A seek earns one part in this many of a row, so pages that are of no use are tried only now and then.
const PATIENCE: i64 = 16;

#[derive(Default)]
pub(super) struct Windows {
    at: Position,
    by_fragment: BTreeMap<Fragment, Window>,
}

#[derive(Default)]
struct Window {
    /// The one that was used last comes first.
    pages: Vec<Page>,
    /// What its pages have saved beyond what they cost, times [`PATIENCE`].
    credit: i64,
}

impl Windows {
    /// All the versions from `start` up to `end`, or of that one key, if a page has them or one is worth reading with `scan`.
    pub fn versions(
        &mut self,
        (start, end): (&[u8], Option<&[u8]>),
        at: Position,
        scan: impl FnOnce(&Span, usize) -> Result<Page, DiskError>,
    ) -> Result<Option<&[(Bytes, Version)]>, DiskError> {
        let fragment = Fragment::of(start);
        if std::mem::replace(&mut self.at, at) != at {
            self.by_fragment.clear();
        }
        if self.by_fragment.len() == FRAGMENTS_MAX && !self.by_fragment.contains_key(&fragment) {
            return Ok(None);
        }
        let Window { pages, credit } = self.by_fragment.entry(fragment).or_default();
        let covers = |page: &Page| page.covered.contains(start) && end.is_none_or(|end| end <= &page.covered.end[..]);
        if let Some(place) = pages.iter().position(covers) {
            pages[..=place].rotate_right(1);
            *credit = (*credit + SEEK_COST * PATIENCE).min(2 * PAGE_ROWS[1] as i64 * PATIENCE);
        } else {
            *credit += 1;
            let Ok(affordable) = usize::try_from(*credit) else { return Ok(None) };
            let rest = Span { start: Bytes::copy_from_slice(start), end: fragment.span().end };
            let page = scan(&rest, (affordable / PATIENCE as usize / 2).clamp(PAGE_ROWS[0], PAGE_ROWS[1]))?;
            *credit -= (2 * SEEK_COST + (page.versions.len() + page.bytes / 1024) as i64) * PATIENCE;
            if !covers(&page) || page.bytes > PAGE_BYTES_MAX {
                return Ok(None);
            }
            pages.truncate(PAGES_A_FRAGMENT - 1);
            pages.insert(0, page);
        }
        let versions = &pages[0].versions;
        let versions = &versions[versions.partition_point(|(key, _)| &key[..] < start)..];
        let count = versions.iter().take_while(|(key, _)| end.map_or(key == start, |end| &key[..] < end)).count();
        Ok(Some(&versions[..count]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Looks `numbers` up among the even ones, and returns how many rows it has scanned and how many keys it has left to seeks.
    fn look_up(numbers: impl Iterator<Item = u32>) -> (usize, usize) {
        let key = |number: u32| Fragment::NOTES.key(&number.to_be_bytes());
        let (mut windows, mut scanned, mut sought) = (Windows::default(), 0, 0);
        for number in numbers {
            let scan = |span: &Span, limit| {
                let version = |it: u32| (key(it), Version { position: Position::MIN, number: it.into(), value: None });
                let versions = Vec::from_iter((number.next_multiple_of(2)..).step_by(2).take(limit).map(version));
                let covered = Span { start: span.start.clone(), end: Span::after(&versions[limit - 1].0) };
                scanned += limit;
                Ok(Page { versions, covered, bytes: 0, newest_left_out: Position::MIN })
            };
            match windows.versions((&key(number), None), Position::MAX, scan).unwrap() {
                Some(found) => {
                    let found = Vec::from_iter(found.iter().map(|(_, version)| version.number as u32));
                    assert_eq!(found, Vec::from_iter(Some(number).filter(|it| it % 2 == 0)));
                }
                None => sought += 1,
            }
        }
        (scanned, sought)
    }

    #[test]
    fn rising_keys_need_no_seeks_and_scattered_ones_waste_little() {
        let (scanned, sought) = look_up((0..30_000).map(|it| it % 3 * 1_000_000 + it / 3));
        assert!(scanned < 20_000 && sought < 100, "{scanned}, {sought}");
        let (scanned, _) = look_up((0..30_000).map(|it| it * 7919 % 1_000_003 * 1000));
        assert!(scanned < 1500, "{scanned}");
    }
}
