//! A place in the one serial order.

use std::fmt;
use std::str::FromStr;

use minicbor::{Decode, Encode};

use crate::{Rank, Tick};

/// Where a transaction stands in the serial order. Writers count from 1 within a tick, so no two share one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Position {
    #[n(0)]
    pub tick: Tick,
    /// One of the ranks of the site that committed.
    #[n(1)]
    pub rank: Rank,
    /// Its top bit is set in the late lane.
    #[n(2)]
    pub counter: u32,
}

/// One of a site's two clocks, and the transactions that run by it. A site that has only one has the early lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(index_only)]
pub enum Lane {
    /// Runs ahead of the present, so that its writes have reached their holders by the time that they take effect.
    #[n(0)]
    Early,
    /// Runs at the present.
    #[n(1)]
    Late,
}

/// The three sequences in which a site commits. Within each, its updates are published in position order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(index_only)]
pub enum Sequence {
    #[n(0)]
    Early,
    #[n(1)]
    Late,
    /// Transactions that change the schema. They take a position in a lane, but are published only once the sites have
    /// decided the change, and by then the lane has gone on.
    #[n(2)]
    Prepared,
}

const LATE_BIT: u32 = 1 << 31;
/// The counters that are multiples of this are kept for prepared transactions, so a position tells its [`Sequence`].
const PREPARED_STRIDE: u32 = 1 << 20;

impl Position {
    pub const MIN: Self = Self::start_of(Tick(0), Rank(0));
    pub const MAX: Self = Self::end_of(Tick::MAX);
    pub const BYTES: usize = 14;

    /// Just before everything that the site with this rank commits in `tick`.
    pub const fn start_of(tick: Tick, rank: Rank) -> Self {
        Self { tick, rank, counter: 0 }
    }

    /// Just before everything that the site with this rank commits in `tick` and `lane`.
    pub const fn start_of_lane(tick: Tick, rank: Rank, lane: Lane) -> Self {
        Self { tick, rank, counter: if matches!(lane, Lane::Late) { LATE_BIT } else { 0 } }
    }

    pub fn lane(self) -> Lane {
        if self.counter & LATE_BIT == 0 { Lane::Early } else { Lane::Late }
    }

    /// The next position in the same tick and lane.
    pub fn next(self) -> Self {
        assert!(self.counter | LATE_BIT != u32::MAX, "a clock moves before its counter runs out");
        let next = Self { counter: self.counter + 1, ..self };
        if next.is_prepared() { next.next() } else { next }
    }

    /// The next position in the same tick and lane that a prepared transaction can have, unless they have run out.
    pub fn next_prepared(self) -> Option<Self> {
        let counter = (self.counter | (PREPARED_STRIDE - 1)).wrapping_add(1);
        (self.counter & !LATE_BIT < LATE_BIT / 2).then_some(Self { counter, ..self })
    }

    pub fn is_prepared(self) -> bool {
        self.counter.is_multiple_of(PREPARED_STRIDE) && self.counter & !LATE_BIT != 0
    }

    pub fn sequence(self) -> Sequence {
        match self.lane() {
            _ if self.is_prepared() => Sequence::Prepared,
            Lane::Early => Sequence::Early,
            Lane::Late => Sequence::Late,
        }
    }

    /// After everything that any site commits in `tick`.
    pub const fn end_of(tick: Tick) -> Self {
        Self { tick, rank: Rank(u16::MAX), counter: u32::MAX }
    }

    /// Just before this position, which must be that of a commit.
    pub fn previous(self) -> Self {
        Self { counter: self.counter.saturating_sub(1), ..self }
    }

    /// Bytes that sort as positions do.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..8].copy_from_slice(&self.tick.0.to_be_bytes());
        bytes[8..10].copy_from_slice(&self.rank.0.to_be_bytes());
        bytes[10..].copy_from_slice(&self.counter.to_be_bytes());
        bytes
    }

    pub fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        let [tick @ .., s0, s1, c0, c1, c2, c3] = bytes;
        Self {
            tick: Tick(u64::from_be_bytes(tick)),
            rank: Rank(u16::from_be_bytes([s0, s1])),
            counter: u32::from_be_bytes([c0, c1, c2, c3]),
        }
    }
}

/// Fixed-width hexadecimal, so that clients can compare positions as bytes.
impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}-{:04x}-{:08x}", self.tick.0, self.rank.0, self.counter)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("not a position; use a value from SHOW tidemark.position")]
pub struct NotAPosition;

impl FromStr for Position {
    type Err = NotAPosition;

    fn from_str(text: &str) -> Result<Self, NotAPosition> {
        let parse = || {
            let mut parts = text.split('-');
            let tick = Tick(u64::from_str_radix(parts.next()?, 16).ok()?);
            let rank = Rank(u16::from_str_radix(parts.next()?, 16).ok()?);
            Some(Self { tick, rank, counter: u32::from_str_radix(parts.next()?, 16).ok()? })
        };
        parse().filter(|position| position.to_string() == text).ok_or(NotAPosition)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prepared_position_is_between_ordinary_ones_and_is_never_given_to_one() {
        for lane in [Lane::Early, Lane::Late] {
            let last = Position::start_of_lane(Tick(5), Rank(1), lane).next();
            let prepared = last.next_prepared().unwrap();
            assert!(last.next() < prepared && prepared < prepared.next() && prepared.lane() == lane);
            assert!(prepared.is_prepared() && !last.previous().is_prepared() && !prepared.next().is_prepared());
            assert_eq!(prepared.previous().next(), prepared.next());
        }
    }

    #[test]
    fn text_and_bytes_sort_as_positions_do() {
        let at = |tick, rank, counter| Position { tick: Tick(tick), rank: Rank(rank), counter };
        let rising = [Position::MIN, at(9, 300, 7), at(16, 0, 256), at(16, 1, 0), Position::end_of(Tick(16))];
        for pair in rising.windows(2) {
            assert!(pair[0] < pair[1]);
            assert!(pair[0].to_string() < pair[1].to_string());
            assert!(pair[0].to_bytes() < pair[1].to_bytes());
            assert_eq!(pair[1].to_string().parse::<Position>().unwrap(), pair[1]);
            assert_eq!(Position::from_bytes(pair[1].to_bytes()), pair[1]);
        }
        assert!("1-2-3".parse::<Position>().is_err());
    }
}
