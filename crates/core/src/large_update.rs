//! A committed large update, as it is read from memory until the store has its rows.

use std::ops::Range;

use bytes::Bytes;
use tidemark_base::{Direction, Fragment, Operation, Position, Span};
use tidemark_wire::piece::{Block, Piece, RowRef};
use tidemark_wire::stream::Write;

use crate::Version;

/// Its rows are numbered from zero, in key order. It shares its buffers with the pieces that it was made of.
#[derive(Debug)]
pub(crate) struct LargeUpdate {
    pub position: Position,
    pub feed_order: FeedOrder,
    sections: Vec<Section>,
    row_count: usize,
}

/// How the change feed has a large update's writes to each fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FeedOrder {
    /// Not at all: it came with a reseed or a fill, as rows and not as changes.
    Absent,
    /// As an earlier release has committed it.
    ByKey,
    /// One *group* for each operation, in [`Operation::FEED_ORDER`], and each group by key.
    ByOperation,
}

/// For each group of a fragment's changes, some of their places in the feed's order, counted from the fragment's first change.
pub(crate) type Places = [Range<usize>; 3];

/// A block, with the parts of its first value that did not fit in it.
#[derive(Debug)]
struct Section {
    first_row: usize,
    /// Its rows' numbers among those of their group, in the whole update.
    groups: [Range<usize>; 3],
    value_parts: Vec<Bytes>,
    block: Block,
}

impl FeedOrder {
    pub fn group_of(self, operation: Operation) -> usize {
        if self == Self::ByOperation { operation.place_in_feed() } else { 0 }
    }
}

impl LargeUpdate {
    pub fn new(position: Position, feed_order: FeedOrder, pieces: Vec<Piece>) -> Self {
        let (mut sections, mut parts, mut row_count, mut counts) = (Vec::new(), Vec::new(), 0, [0; 3]);
        for piece in pieces {
            match piece {
                Piece::ValuePart(fragment, part) => parts.push((fragment, part)),
                Piece::Rows(block) => {
                    let (first_row, before) = (row_count, counts);
                    row_count += block.row_count();
                    for operation in Operation::FEED_ORDER {
                        counts[feed_order.group_of(operation)] += block.count_of(operation);
                    }
                    let groups = std::array::from_fn(|group| before[group]..counts[group]);
                    // The pieces for a copy that is dropped may stop coming in the middle of a value.
                    let own = parts.drain(..).filter(|(fragment, _)| *fragment == block.fragment());
                    let value_parts = own.map(|(_, part)| part).collect();
                    sections.push(Section { first_row, groups, value_parts, block });
                }
            }
        }
        Self { position, feed_order, sections, row_count }
    }

    pub fn is_in_feed(&self) -> bool {
        self.feed_order != FeedOrder::Absent
    }

    pub fn row_count(&self) -> usize {
        self.row_count
    }

    pub fn section_count(&self) -> usize {
        self.sections.len()
    }

    /// In the measure of [`Piece::weight`].
    pub fn section_weight(&self, index: usize) -> usize {
        let Section { value_parts, block, .. } = &self.sections[index];
        block.weight() + value_parts.iter().map(Bytes::len).sum::<usize>()
    }

    /// The writes of one section, which are all to one fragment. If the first value is in parts of more than `joined_bytes_max`
    /// in all, it is left empty, and its parts are returned.
    pub fn section_writes(&self, index: usize, joined_bytes_max: usize) -> (Vec<Write>, Option<Vec<Bytes>>) {
        let section @ Section { value_parts, block, .. } = &self.sections[index];
        let rest = (1..block.row_count()).map(|row| section.write(row));
        let RowRef { key, operation, number, value } = block.row(0);
        // Only a faulty peer would send a deletion with a long value.
        if value_parts.iter().map(Bytes::len).sum::<usize>() <= joined_bytes_max || operation == Operation::Delete {
            return (std::iter::once(section.write(0)).chain(rest).collect(), None);
        }
        let first = Write { key: block.share(key), operation, number, value: Bytes::new() };
        let parts = value_parts.iter().cloned().chain([block.share(value)]).collect();
        (std::iter::once(first).chain(rest).collect(), Some(parts))
    }

    pub fn get(&self, key: &[u8]) -> Option<Version> {
        // Most reads are of other tables, and end here.
        if key < self.sections.first()?.block.row(0).key || self.sections.last()?.block.last_key() < key {
            return None;
        }
        let (section, row) = self.locate(self.count_below(key))?;
        (section.block.row(row).key == key).then(|| section.write(row).version(self.position))
    }

    /// Its writes to the keys in `span`.
    pub fn scan(&self, span: &Span, direction: Direction) -> impl Iterator<Item = Write> {
        let mut rows = self.count_below(&span.start)..self.count_below(&span.end);
        let next = move || if direction == Direction::Forward { rows.next() } else { rows.next_back() };
        // Only a faulty peer could have put other keys among them.
        std::iter::from_fn(next).filter_map(|row| self.write(row)).filter(|write| span.contains(&write.key))
    }

    /// Its writes to `fragment` in the feed's order, but for the first `skipped`.
    pub fn changes(&self, fragment: Fragment, skipped: usize) -> impl Iterator<Item = Write> {
        let sections = self.sections_of(fragment);
        self.places_of(fragment).into_iter().enumerate().flat_map(move |(group, places)| {
            let first = sections.first().map_or(0, |section| section.groups[group].start);
            let wanted = first.saturating_add(skipped.saturating_sub(places.start));
            let rest = &sections[sections.partition_point(|section| section.groups[group].end <= wanted)..];
            rest.iter().filter(move |section| !section.groups[group].is_empty()).flat_map(move |section| {
                (0..section.block.row_count())
                    .filter(move |&row| self.feed_order.group_of(section.block.row(row).operation) == group)
                    .skip(wanted.saturating_sub(section.groups[group].start))
                    .map(|row| section.write(row))
            })
        })
    }

    /// Those of all its writes to `fragment`.
    pub fn places_of(&self, fragment: Fragment) -> Places {
        let (sections, mut end) = (self.sections_of(fragment), 0);
        let Some((first, last)) = sections.first().zip(sections.last()) else { return Places::default() };
        std::array::from_fn(|group| {
            let start = end;
            end += last.groups[group].end - first.groups[group].start;
            start..end
        })
    }

    /// Those of the writes of one section.
    pub fn section_places(&self, index: usize) -> Places {
        let section = &self.sections[index];
        let fragment = section.block.fragment();
        let (all, first) = (self.places_of(fragment), self.sections_of(fragment).first().unwrap_or(section));
        std::array::from_fn(|group| {
            // Only a faulty peer could have sent the fragments out of order.
            let start = all[group].start + section.groups[group].start.saturating_sub(first.groups[group].start);
            start..start + section.groups[group].len()
        })
    }

    /// Its blocks, in key order.
    pub fn blocks(&self) -> impl Iterator<Item = &Block> {
        self.sections.iter().map(|section| &section.block)
    }

    fn sections_of(&self, fragment: Fragment) -> &[Section] {
        let Span { start, end } = fragment.span();
        let rest = &self.sections[self.sections.partition_point(|section| section.block.last_key() < &start[..])..];
        &rest[..rest.partition_point(|section| section.block.last_key() < &end[..])]
    }

    fn count_below(&self, bound: &[u8]) -> usize {
        let section = self.sections.get(self.sections.partition_point(|section| section.block.last_key() < bound));
        section.map_or(self.row_count, |section| section.first_row + section.block.count_below(bound))
    }

    fn write(&self, row: usize) -> Option<Write> {
        self.locate(row).map(|(section, row)| section.write(row))
    }

    fn locate(&self, row: usize) -> Option<(&Section, usize)> {
        let section = self.sections[..self.sections.partition_point(|section| section.first_row <= row)].last()?;
        (row < self.row_count).then(|| (section, row - section.first_row))
    }
}

impl Section {
    fn write(&self, row: usize) -> Write {
        let RowRef { key, operation, number, value } = self.block.row(row);
        let value = if row == 0 && !self.value_parts.is_empty() {
            let parts: Vec<_> = self.value_parts.iter().map(|part| &part[..]).chain([value]).collect();
            parts.concat().into()
        } else {
            self.block.share(value)
        };
        Write { key: self.block.share(key), operation, number, value }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_wire::piece::Packer;

    use super::*;

    #[test]
    fn a_long_value_is_handed_on_in_its_parts() {
        let (key, value) = ([0; Fragment::BYTES], Bytes::from_iter((0..100_000).map(|index| index as u8)));
        let mut packer = Packer::new(1000);
        packer.push(RowRef { key: &key, operation: Operation::Insert, number: 1, value: &value });
        let update = LargeUpdate::new(Position::MIN, FeedOrder::ByOperation, packer.finish().0);
        let (writes, parts) = update.section_writes(0, 10_000);
        assert!(writes[0].value.is_empty() && parts.unwrap().concat() == value);
        let (writes, parts) = update.section_writes(0, value.len());
        assert!(writes[0].value == value && parts.is_none());
    }
}
