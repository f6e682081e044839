//! When the log entry that is being filled is sealed. This is only policy: any moment would be safe.
//!
//! An entry costs far more than a transaction in it, so the question is whether waiting would bring more of them:
//!
//! | the entry has | it is sealed, after the one before |
//! | --- | --- |
//! | an answer, while no entry is in flight and clients come one at a time | at once |
//! | a claim on a row or its end, while no entry is in flight | at once, since a queue's workers are few and each job takes several commits |
//! | an answer, while no entry is in flight and clients overlap | half an interval, or a whole one if the node is short of CPU |
//! | anything else that someone waits for | an interval |
//! | only what has arrived from other sites | with the clock's next step |
//!
//! See `journal/self-clocked-entries.md`.

use std::time::Duration;

use tidemark_base::Moment;
use tidemark_consensus::MemberSet;

use crate::Tuning;

/// The weight of the last entry in [`Cadence::overlap`] and [`Cadence::hurried`].
const WEIGHT: f32 = 1.0 / 16.0;
/// Above this share of hurried entries, the next input may well call for one. The clocks' stops alone stay below it.
const HURRIED_MAX: f32 = 0.2;

/// Who waits for an event.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::leader) enum Urgency {
    #[default]
    Nobody,
    Protocol,
    Client,
}

#[derive(Default)]
pub(in crate::leader) struct Cadence {
    /// Of the entry that is being filled.
    urgency: Urgency,
    has_overlap: bool,
    is_hurried: bool,
    /// Whether it wants no company.
    pub is_prompt: bool,
    sealed_at: Moment,
    /// Whether the last entry had an answer.
    had_client: bool,
    /// The share of the recent entries whose clients have overlapped.
    overlap: f32,
    overlap_min: f32,
    /// Whether the leader's thread or its machine has no time to spare for more entries.
    pub is_loaded: bool,
    /// Unless it is zero, the leader works in [cycles](crate::node::resting) of this length, each of which has one entry.
    pub cycle: Duration,
    /// The share of the recent entries that were hurried.
    hurried: f32,
    /// The members whose clients wait for the next entry, although it may have no answer for them.
    pub awaited_by: MemberSet,
}

impl Cadence {
    pub fn new(tuning: &Tuning) -> Self {
        Self { overlap_min: tuning.clocks.overlap_min, ..Self::default() }
    }

    pub fn is_gathering(&self) -> bool {
        self.overlap >= self.overlap_min
    }

    /// Whether entries wait for company, and are seldom hurried.
    pub fn is_steady(&self) -> bool {
        self.is_gathering() && self.hurried <= HURRIED_MAX
    }

    pub fn note(&mut self, urgency: Urgency, is_in_flight: bool) {
        let has_company = self.urgency == Urgency::Client || is_in_flight && self.had_client;
        self.has_overlap |= urgency == Urgency::Client && has_company;
        self.urgency = self.urgency.max(urgency);
    }

    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    pub fn is_in_cycles(&self) -> bool {
        !self.cycle.is_zero()
    }

    pub fn hurry_for(&mut self, member: u8) {
        (self.is_hurried, self.awaited_by) = (true, self.awaited_by.union(MemberSet::of(member)));
    }

    /// `idle` is how long an entry that nobody waits for may stay open.
    pub fn due_at(&self, is_in_flight: bool, interval: Duration, idle: Duration) -> Moment {
        match self.urgency {
            _ if self.is_hurried => Moment(0),
            Urgency::Client | Urgency::Protocol if self.is_in_cycles() => Moment(0),
            Urgency::Client if !is_in_flight && self.is_prompt => Moment(0),
            Urgency::Client if !is_in_flight => self.sealed_at + self.gap(interval),
            Urgency::Client | Urgency::Protocol => self.sealed_at + interval,
            Urgency::Nobody => self.sealed_at + idle,
        }
    }

    /// The entry has been closed, because it was due or full.
    pub fn note_closed(&mut self) {
        self.had_client = std::mem::take(&mut self.urgency) == Urgency::Client;
        self.overlap += WEIGHT * (f32::from(std::mem::take(&mut self.has_overlap)) - self.overlap);
    }

    pub fn note_sealed(&mut self, now: Moment) {
        self.hurried += WEIGHT * (f32::from(self.is_hurried) - self.hurried);
        (self.sealed_at, self.is_hurried, self.is_prompt) = (now, false, false);
    }

    fn gap(&self, interval: Duration) -> Duration {
        match self.is_gathering() {
            true if self.is_loaded => interval,
            true => interval / 2,
            false => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(4);
    const IDLE: Duration = Duration::from_millis(120);

    /// Seals an entry with this many answers at moment 0, and says when one with another answer would follow it.
    fn next_after(cadence: &mut Cadence, answers: usize) -> [u64; 2] {
        (0..answers).for_each(|_| cadence.note(Urgency::Client, false));
        cadence.note_closed();
        cadence.note_sealed(Moment(0));
        let next = Cadence { urgency: Urgency::Client, ..*cadence };
        [false, true].map(|is_in_flight| next.due_at(is_in_flight, INTERVAL, IDLE).0)
    }

    #[test]
    fn a_client_waits_for_company_only_while_there_is_some() {
        let mut cadence = Cadence::new(&Tuning::default());
        let mut after_many = |answers| (0..30).map(|_| next_after(&mut cadence, answers)).last().unwrap();
        assert_eq!([1, 2, 1].map(&mut after_many), [[0, 4000], [2000, 4000], [0, 4000]]);
        (cadence.is_loaded, cadence.overlap) = (true, 1.0);
        assert_eq!(next_after(&mut cadence, 2), [4000, 4000]);
    }

    #[test]
    fn an_entry_without_a_client_keeps_its_distance_unless_it_is_hurried() {
        let mut cadence = Cadence::new(&Tuning::default());
        assert_eq!(cadence.due_at(false, INTERVAL, IDLE), Moment(120_000));
        cadence.note(Urgency::Protocol, false);
        assert_eq!(cadence.due_at(false, INTERVAL, IDLE), Moment(4000));
        cadence.hurry();
        assert_eq!(cadence.due_at(true, INTERVAL, IDLE), Moment(0));
    }
}
