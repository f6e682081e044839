//! Which process holds each member's place, so that two never both count as that member.
//!
//! The restart rule takes it for granted that an incarnation has died once a later one is heard. A machine that was
//! replaced or moved may run on, or come back. Its process would then vote as the member, knowing nothing of what the
//! other process had acknowledged in that name.
//!
//! So before a leader proposes to admit an incarnation, it gives it the member's *seat*, with a higher rank than the
//! last holder's. The table of seats travels with every message and is saved with the log, so whoever holds the
//! admission entry knows of the seat, and a majority without that member holds the entry before the newcomer counts.
//! Any majority that the earlier process could join thus has a member that knows better. That member drops the
//! messages of a process that has joined and does not know of its seat's latest holder; and a process that has joined
//! and learns of a later holder ends. If it starts again it is a newcomer, and catches up like any other.
//!
//! A census has no leader. There the newcomer *claims* its seat in the same way, and joins only once every member that
//! it counts has reported that it holds the seat, and has synced that. A member whose disk is full, hung or new does not
//! save it, and may forget it at a restart. So its report does not count once it is known to have been replaced, and a
//! newcomer that has yet to be admitted claims again before it takes part with that member's next process. The claim
//! does wait for such a disk if an earlier holder could still [vouch](crate::recovery) for it.
//!
//! A member that learns of a new holder gives up all that rests on the earlier ones: their acknowledgements and votes,
//! the final state of a graceful stop, and any admission that was proposed before.

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};

use crate::{Incarnation, Term};

/// The most members that a group can have.
const SEATS: usize = 9;
/// A rank is a term, and then this many bits that count the holders within it.
const COUNT_BITS: u32 = 20;

/// By member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Seats([Seat; SEATS]);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Seat {
    /// Zero until a leader has given it out.
    rank: u64,
    holder: u64,
}

impl Seat {
    pub fn holder(self) -> Incarnation {
        Incarnation(self.holder)
    }

    pub fn is_held_by(self, incarnation: Incarnation) -> bool {
        self.holder == incarnation.0
    }

    /// Whether this shuts out `incarnation`, which has joined and last knew the seat as `known`.
    pub fn supersedes(self, known: Self, incarnation: Incarnation) -> bool {
        self > known && !self.is_held_by(incarnation)
    }

    fn check(self) -> u32 {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        ((self.rank.wrapping_mul(ODD) ^ self.holder).wrapping_mul(ODD) >> 32) as u32
    }
}

/// A seat carries a check of its own. A garbled one would end a sound process, and spread to every member's disk.
impl<C> Encode<C> for Seat {
    fn encode<W: encode::Write>(&self, out: &mut Encoder<W>, context: &mut C) -> Result<(), encode::Error<W::Error>> {
        (self.rank, self.holder, self.check()).encode(out, context)
    }
}

impl<'bytes, C> Decode<'bytes, C> for Seat {
    fn decode(input: &mut Decoder<'bytes>, context: &mut C) -> Result<Self, decode::Error> {
        let (rank, holder, check) = <(u64, u64, u32)>::decode(input, context)?;
        let seat = Self { rank, holder };
        (seat.check() == check).then_some(seat).ok_or_else(|| decode::Error::message("a seat is garbled"))
    }
}

impl Seats {
    pub(crate) fn of(&self, member: u8) -> Seat {
        self.0.get(usize::from(member)).copied().unwrap_or_default()
    }

    /// For the leader of `term`, or for a claim after a census that found no later term.
    pub(crate) fn give(&mut self, member: u8, incarnation: Incarnation, term: Term) {
        if !self.of(member).is_held_by(incarnation) {
            self.give_anew(member, incarnation, term);
        }
    }

    /// Raises the rank even if `incarnation` holds the seat already, so that no earlier report shows it.
    pub(crate) fn give_anew(&mut self, member: u8, incarnation: Incarnation, term: Term) {
        if let Some(seat) = self.0.get_mut(usize::from(member)) {
            *seat = Seat { rank: seat.rank.saturating_add(1).max(term.0 << COUNT_BITS), holder: incarnation.0 };
        }
    }

    pub(crate) fn merge(&mut self, other: &[Seat]) {
        self.0.iter_mut().zip(other).for_each(|(own, other)| *own = (*own).max(*other));
    }

    pub(crate) fn are_no_older_than(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).all(|(own, other)| own.rank >= other.rank)
    }

    /// Divides the table into `member`'s seat, if `incarnation` holds that, and the rest.
    pub(crate) fn split_off(mut self, member: u8, incarnation: Incarnation) -> (Self, Self) {
        let (mut held, place) = (Self::default(), usize::from(member));
        if self.of(member).is_held_by(incarnation) && place < SEATS {
            held.0[place] = std::mem::take(&mut self.0[place]);
        }
        (held, self)
    }

    /// Up to the last that has been given out.
    pub(crate) fn given(&self) -> &[Seat] {
        &self.0[..self.0.iter().rposition(|seat| seat.rank > 0).map_or(0, |last| last + 1)]
    }
}

impl<C> Encode<C> for Seats {
    fn encode<W: encode::Write>(&self, out: &mut Encoder<W>, context: &mut C) -> Result<(), encode::Error<W::Error>> {
        self.given().encode(out, context)
    }
}

impl<'bytes, C> Decode<'bytes, C> for Seats {
    fn decode(input: &mut Decoder<'bytes>, context: &mut C) -> Result<Self, decode::Error> {
        let mut seats = Self::default();
        seats.merge(&Vec::decode(input, context)?);
        Ok(seats)
    }
}
