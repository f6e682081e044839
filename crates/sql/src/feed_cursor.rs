//! A place in a change feed that says which history it belongs to. Consumers store its text, so that is a disk format.

use std::fmt;

use ring::digest;
use tidemark_base::{Format, Fragment, Placement, Position, encoding};
use tidemark_value::{Modifier, Type};

use crate::catalog::Table;

/// Of a cursor's text.
const LENGTH: usize = 64;

/// Within one history, the texts sort as the changes do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeedCursor {
    pub history: History,
    /// Of the last change that its holder has.
    pub seq: u64,
    /// Of that change too, or the least position at a feed's start. It shows a fork that no catalog knows of, as when every
    /// data folder is put back from a copy.
    pub position: Position,
}

/// One owner's feed of one table, until the table is truncated, its keys are spelt otherwise, or a site that could write those rows is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct History(u64);

impl History {
    pub fn of(table: &Table, fragment: Fragment, placement: &Placement, format: Format) -> Self {
        let floor = table.floor(fragment, placement);
        let history = Self::digest((table.made_by, table.rows_since, table.oid_serial(), fragment.owner.0, floor));
        padded_keys(table, format)
            .fold(history, |history, (at, width)| Self::of_bytes(&encoding::encode(&(history.0, at as u64, width))))
    }

    fn digest(parts: (Option<u64>, Option<i64>, u32, u16, u64)) -> Self {
        Self::of_bytes(&encoding::encode(&parts))
    }

    fn of_bytes(bytes: &[u8]) -> Self {
        let digest = digest::digest(&digest::SHA256, bytes);
        Self(u64::from_be_bytes(*digest.as_ref().first_chunk().expect("a digest has 32 bytes")))
    }
}

/// The key's columns that a feed pads with spaces or zeros, which a stored key lacks, each with its length or scale. All nodes
/// spell a key alike, so there are none before format 11.
pub fn padded_keys(table: &Table, format: Format) -> impl Iterator<Item = (usize, u32)> {
    table.key.iter().filter(move |_| format >= Format::ELEVEN).filter_map(|&at| {
        let column = &table.columns[at];
        match (column.of.element().unwrap_or(column.of), column.modifier) {
            (Type::Bpchar, Modifier::Length(length)) => Some((at, length)),
            (_, Modifier::Numeric { scale: scale @ 1.., .. }) => Some((at, scale.unsigned_abs().into())),
            _ => None,
        }
    })
}

impl FeedCursor {
    pub fn parse(text: &str) -> Option<Self> {
        let mut parts = Some(text).filter(|text| text.len() == LENGTH)?.splitn(3, ':');
        let mut number = || u64::from_str_radix(parts.next()?, 16).ok();
        Some(Self { history: History(number()?), seq: number()?, position: parts.next()?.parse().ok()? })
    }
}

impl fmt::Display for FeedCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}:{:016x}:{}", self.history.0, self.seq, self.position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_cursor_keeps_its_meaning() {
        let history = History::digest((Some(1), Some(2), 3, 4, 5));
        let (cursor, text) = (
            FeedCursor { history, seq: 26, position: Position::MIN },
            "88f1a02e4d223d69:000000000000001a:0000000000000000-0000-00000000",
        );
        assert_eq!((cursor.to_string().as_str(), FeedCursor::parse(text)), (text, Some(cursor)));
        assert!((0..LENGTH).all(|length| FeedCursor::parse(&text[..length]).is_none()));
    }
}
