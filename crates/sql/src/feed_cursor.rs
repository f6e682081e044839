//! A place in a change feed that says which history it belongs to. Consumers store its text, so that is a disk format.

use std::fmt;

use ring::digest;
use tidemark_base::{Fragment, Placement, Position, encoding};
use tidemark_value::{Modifier, Type};

use crate::catalog::{HistoryStart, Table};
use crate::spelling;

/// Of a cursor's text.
const LENGTH: usize = 64;
/// Begins a history that is written in base 32, with its start.
const HAS_START: char = 's';
/// Of the digest in such a one.
const DIGEST_BITS: u32 = 35;

/// Within one history, the texts sort as the changes do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeedCursor {
    pub history: History,
    /// Of the last change that its holder has.
    pub seq: u64,
    /// Of that change too, or the least position where what is kept starts. It shows a fork that no catalog knows of, as when every
    /// data folder is put back from a copy.
    pub position: Position,
}

/// One owner's feed of one table, until the table is truncated, its keys are spelt otherwise, or a site that could write those rows is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct History {
    /// When it began, or took another's name. None if it began before format 11, or with a restore of a continuous backup.
    pub start: Option<HistoryStart>,
    digest: u64,
}

impl History {
    pub fn of(table: &Table, fragment: Fragment, placement: &Placement) -> Self {
        let floor = table.floor(fragment, placement);
        let plain = Self::digest((table.made_by, table.rows_since, table.oid_serial(), fragment.owner.0, floor));
        // One that began in format 11 has always spelt its keys as their rows.
        if let Some(start) = table.history_start {
            let digest = digest_of(&encoding::encode(&(plain, start))) >> (64 - DIGEST_BITS);
            let serial = start.serial.max(table.took_place_at.unwrap_or(0));
            return Self { start: Some(HistoryStart { serial, ..start }), digest };
        }
        // Cursors from before that format have the plain digest, and so end if their keys were spelt otherwise.
        let spelt = spelling::is_kept(table).then_some((0, 0));
        let digest = padded_keys(table)
            .chain(spelt)
            .fold(plain, |digest, (at, width)| digest_of(&encoding::encode(&(digest, at as u64, width))));
        Self { start: None, digest }
    }

    /// A rename can move the start, and yet keeps the history.
    pub fn is_same(self, other: Self) -> bool {
        self.digest == other.digest && self.start.map(|it| it.cluster) == other.start.map(|it| it.cluster)
    }

    fn digest(parts: (Option<u64>, Option<i64>, u32, u16, u64)) -> u64 {
        digest_of(&encoding::encode(&parts))
    }

    fn parse(text: &str) -> Option<Self> {
        let Some(digits) = text.strip_prefix(HAS_START) else {
            return Some(Self { start: None, digest: u64::from_str_radix(text, 16).ok()? });
        };
        let number = |range| u64::from_str_radix(digits.get::<std::ops::Range<usize>>(range)?, 32).ok();
        let start = HistoryStart { serial: number(0..6)? as u32, cluster: number(6..8)? as u16 };
        Some(Self { start: Some(start), digest: number(8..digits.len())? })
    }
}

/// Always 16 characters.
impl fmt::Display for History {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(HistoryStart { serial, cluster }) = self.start else {
            return write!(formatter, "{:016x}", self.digest);
        };
        let digits = |(number, count): (u64, u32)| {
            (0..count).rev().filter_map(move |at| char::from_digit((number >> (5 * at)) as u32 % 32, 32))
        };
        let parts = [(serial.into(), 6), (cluster.into(), 2), (self.digest, DIGEST_BITS / 5)];
        write!(formatter, "{HAS_START}{}", String::from_iter(parts.into_iter().flat_map(digits)))
    }
}

fn digest_of(bytes: &[u8]) -> u64 {
    let digest = digest::digest(&digest::SHA256, bytes);
    u64::from_be_bytes(*digest.as_ref().first_chunk().expect("a digest has 32 bytes"))
}

/// The key's columns that a feed pads with spaces or zeros, which a stored key lacks, each with its length or scale.
pub fn padded_keys(table: &Table) -> impl Iterator<Item = (usize, u32)> {
    table.key.iter().filter_map(|&at| {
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
        let (history, seq) = (History::parse(parts.next()?)?, u64::from_str_radix(parts.next()?, 16).ok()?);
        Some(Self { history, seq, position: parts.next()?.parse().ok()? })
    }
}

impl fmt::Display for FeedCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{:016x}:{}", self.history, self.seq, self.position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_cursor_keeps_its_meaning() {
        let history = History { start: None, digest: History::digest((Some(1), Some(2), 3, 4, 5)) };
        let (cursor, text) = (
            FeedCursor { history, seq: 26, position: Position::MIN },
            "88f1a02e4d223d69:000000000000001a:0000000000000000-0000-00000000",
        );
        assert_eq!((cursor.to_string().as_str(), FeedCursor::parse(text)), (text, Some(cursor)));
        assert!((0..LENGTH).all(|length| FeedCursor::parse(&text[..length]).is_none()));
    }

    #[test]
    fn a_history_keeps_its_start() {
        let history = History { start: Some(HistoryStart { serial: (1 << 30) - 1, cluster: 33 }), digest: 10 };
        assert_eq!(
            (history.to_string().as_str(), History::parse("svvvvvv11000000a")),
            ("svvvvvv11000000a", Some(history))
        );
    }

    #[test]
    fn a_cursor_from_format_10_ends_exactly_if_its_keys_are_now_spelt_otherwise() {
        use tidemark_base::{LayoutId, OwnerId, PlacementSpec, TableId};

        use crate::catalog::TableColumn;

        let placement = Placement::new(PlacementSpec { sites: [("A".into(), 1)].into(), ..PlacementSpec::default() });
        let numeric = |scale| Modifier::Numeric { precision: 6, scale };
        for (of, modifier, is_respelt) in [
            (Type::Bpchar, Modifier::Length(4), true),
            (Type::Bpchar.array().unwrap(), Modifier::Length(4), true),
            (Type::Numeric, numeric(2), true),
            (Type::Numeric, Modifier::None, true),
            (Type::Interval, Modifier::None, true),
            (Type::Numeric, numeric(0), false),
            (Type::Varchar, Modifier::Length(4), false),
        ] {
            let mut table = Table::new("t".into(), TableId { layout: LayoutId::HOME, serial: 1 }, None);
            table.columns = vec![
                TableColumn::new("port".into(), Type::Text, Modifier::None),
                TableColumn::new("k".into(), of, modifier),
            ];
            table.key = vec![0, 1];
            let fragment = Fragment { table: table.id, owner: OwnerId(0) };
            let in_format_10 = History::digest((table.made_by, table.rows_since, table.oid_serial(), 0, 0));
            assert_eq!(
                History::of(&table, fragment, &placement).digest != in_format_10,
                is_respelt,
                "{of:?} {modifier:?}"
            );
        }
    }
}
