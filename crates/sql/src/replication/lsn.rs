//! Log sequence numbers. Consumers store them, so their meaning is a disk format. See journal/logical-replication.md.
//!
//! A position has 112 bits and an LSN 64. So an LSN is a tick and 11 more bits, which count the changes and commits that are sent in
//! that tick. If they run out, the count goes on into the next ticks' numbers, and soon falls behind the time again.
//!
//! An LSN whose low bits are all ones is **whole**: it follows everything up to its tick, and nothing else. Counting starts afresh
//! from any whole LSN, and gives the same numbers as if it had gone on.

use std::fmt;
use std::str::FromStr;

use minicbor::{Decode, Encode};
use tidemark_base::Tick;

const COUNT_BITS: u32 = 11;
const COUNT_MASK: u64 = (1 << COUNT_BITS) - 1;
/// A transaction ends one above its commit, and some consumers add one more. Neither may be taken for whole.
const STRIDE: u64 = 4;
const READING: u64 = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct Lsn(pub u64);

impl Lsn {
    pub fn start_of(tick: Tick) -> Self {
        Self(tick.0 << COUNT_BITS)
    }

    pub fn end_of(tick: Tick) -> Self {
        Self(tick.0 << COUNT_BITS | COUNT_MASK)
    }

    /// One that is only a reading of the site's clock, just after `tick`. No change and no commit has it.
    pub fn reading(tick: Tick) -> Self {
        Self((tick.0 + 1) << COUNT_BITS | READING)
    }

    /// Copies trail the clock, so nobody can know that it has every change before a reading.
    pub fn is_reading(self) -> bool {
        self.0 & COUNT_MASK == READING
    }

    pub fn tick(self) -> Tick {
        Tick(self.0 >> COUNT_BITS)
    }

    pub fn is_whole(self) -> bool {
        self.0 & COUNT_MASK == COUNT_MASK
    }

    /// For the second message of a change that takes two.
    pub fn beside(self) -> Self {
        Self(self.0 + 1)
    }

    /// The number of the change or the commit that comes so many places later.
    pub fn after(self, places: u64) -> Self {
        Self(self.0 + places * STRIDE)
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

impl FromStr for Lsn {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let half = |digits: &str| {
            let is_plain = digits.bytes().all(|digit| digit.is_ascii_hexdigit());
            u32::from_str_radix(digits, 16).ok().filter(|_| is_plain).map(u64::from).ok_or(())
        };
        let (high, low) = text.split_once('/').ok_or(())?;
        Ok(Self(half(high)? << 32 | half(low)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_lsn_keeps_its_meaning() {
        let tick = Tick(1_800_000_000_000_000);
        assert_eq!(Lsn::end_of(tick).to_string(), "3328B944/C40007FF");
        assert_eq!("3328b944/C40007ff".parse().map(|it: Lsn| (it.tick(), it.is_whole())), Ok((tick, true)));
        assert!(["", "1", "1/", "+1/1", "1/100000000"].iter().all(|text| text.parse::<Lsn>().is_err()));
    }

    #[test]
    fn no_count_is_taken_for_whole() {
        let counted = (0..2000).map(|places| Lsn::start_of(Tick(7)).after(places));
        assert!(
            counted.flat_map(|it| [0, 1, 2].map(|more| Lsn(it.0 + more))).all(|it| !it.is_whole() && !it.is_reading())
        );
    }
}
