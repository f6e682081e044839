//! Outcomes that are in the log, until this node may give them out. Most go at once. Two kinds wait:
//!
//! - A commit in the early lane is above the site's present. Its answer, even an error, waits until the present has passed
//!   it, so that every transaction that the client starts afterwards comes after it.
//! - A change to the schema, or one that the site covers, waits until its holders can see it or have had their time.
//!
//! They wait here and not at the leader, because a gateway takes a failover without an outcome to mean that its request
//! never ran. Nothing can refuse them any more: each ends in success, or in `40003` if this node is stranded
//! or the present stands still.

use std::time::Duration;

use tidemark_base::{Moment, Position, SiteId, Tick};

use super::Reach;
use crate::{Outcome, Ticket, Trace, Tuning, Wait};

pub(super) struct Answers {
    wait_max: Duration,
    holders_wait: Duration,
    margin: Duration,
    /// Those that have come since the last view was made.
    new: Vec<Held>,
    waiting: Vec<Held>,
}

struct Held {
    ticket: Ticket,
    outcome: Outcome,
    /// Where it committed.
    position: Position,
    /// What the present must reach.
    awaited: Position,
    is_spreading: bool,
    /// Whether a new leader waits for all the sites that it waits for.
    is_heritable: bool,
    /// Whether a new leader has said that no other site's writers can miss it.
    is_known_to_writers: bool,
    /// If so, that it names its own site may mean that some of its rows have no standby.
    awaits_standby: bool,
    spreads_until: Moment,
    /// When it stops waiting for the holders and for the margin.
    deadline: Moment,
    /// The request's own deadline, before which its outcome is not given up as unknown.
    due: Moment,
}

impl Answers {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            wait_max: tuning.timeouts.wait_max,
            holders_wait: tuning.timeouts.holders_wait(),
            margin: tuning.clocks.answer_margin,
            new: Vec::new(),
            waiting: Vec::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.new.len() + self.waiting.len()
    }

    pub fn waits(&self) -> impl Iterator<Item = (Ticket, Wait, Option<Trace>)> {
        let wait = |held: &Held| if held.is_spreading { Wait::Holders } else { Wait::Clock };
        self.waiting.iter().map(move |held| (held.ticket, wait(held), Some(Trace::Committed(held.position))))
    }

    /// `due` is the deadline of the request. There is a `haste` if it waits for other sites: what the leader has cut from that wait.
    pub fn push(&mut self, now: Moment, due: Moment, ticket: Ticket, outcome: Outcome, haste: Option<Duration>) {
        let (is_spreading, holders_wait) =
            (haste.is_some(), self.holders_wait.saturating_sub(haste.unwrap_or_default()));
        let position = if let Outcome::Finished(finished) = &outcome { finished.position } else { Position::MIN };
        #[cfg(debug_assertions)]
        let position = if crate::Mistake::AnswerBeforePresent.is_planted() { Position::MIN } else { position };
        // One that commits at the last moment still gets the time that an election takes, but not a whole second wait.
        // The leader's word on the holders comes within a wait, and takes a moment to pass through the log.
        let latest = now + self.wait_max;
        // That word is worth waiting for only if it may spare the client a warning.
        let may_warn = may_warn(&outcome);
        let spreads_until = if may_warn { latest + self.wait_max / 8 } else { now + holders_wait };
        let deadline = if is_spreading { spreads_until } else { due.clamp(now + self.wait_max / 2, latest) };
        self.new.push(Held {
            ticket,
            outcome,
            position,
            awaited: position,
            is_spreading,
            is_heritable: !may_warn || !position.is_prepared(),
            is_known_to_writers: false,
            awaits_standby: false,
            spreads_until,
            deadline,
            due,
        });
    }

    /// The answer that was just pushed has a client with a timeout of its own, and names the sites that may lack it.
    pub fn spread_last_only_until_due(&mut self) {
        if let Some(held) = self.new.last_mut() {
            held.spreads_until = held.spreads_until.min(held.due);
        }
    }

    pub fn note_last_awaits_standby(&mut self) {
        if let Some(held) = self.new.last_mut() {
            held.awaits_standby = true;
        }
    }

    pub fn note_spread(&mut self, position: Position, absent: Option<&[SiteId]>, is_at_each_site: bool) {
        for held in self.new.iter_mut().chain(&mut self.waiting).filter(|held| held.position == position) {
            held.is_spreading = false;
            if let (Outcome::Finished(finished), Some(absent)) = (&mut held.outcome, absent) {
                (finished.absent, finished.is_at_each_site) = (absent.to_vec(), is_at_each_site);
            }
        }
    }

    pub fn note_spread_through(&mut self, tick: Tick) {
        self.inherit(tick, |held| held.is_known_to_writers = true);
    }

    pub fn note_shown_through(&mut self, tick: Tick, site: SiteId, is_own: bool) {
        self.inherit(tick, |held| {
            if let Outcome::Finished(finished) = &mut held.outcome {
                finished.absent.retain(|&absent| absent != site || is_own && held.awaits_standby);
            }
        });
    }

    /// Takes in a new leader's word on all that was committed up to `tick`.
    fn inherit(&mut self, tick: Tick, note: impl Fn(&mut Held)) {
        let all = self.new.iter_mut().chain(&mut self.waiting);
        for held in all.filter(|held| held.is_spreading && held.is_heritable && held.position.tick <= tick) {
            note(held);
            held.is_spreading = !held.is_known_to_writers || may_warn(&held.outcome);
        }
    }

    pub fn note_other_holders(&mut self) {
        self.new.iter_mut().chain(&mut self.waiting).for_each(|held| held.is_heritable = false);
    }

    /// Those to give out with a view whose present is `present`.
    pub fn take_ready(&mut self, now: Moment, present: Position) -> Vec<(Ticket, Outcome)> {
        let mut ready: Vec<_> =
            self.waiting.extract_if(.., |held| held.is_ready(now, present)).map(Held::answer).collect();
        for mut held in self.new.drain(..) {
            if held.position > present {
                held.awaited = Position { tick: held.position.tick + self.margin, ..Position::MIN };
            }
            if held.is_ready(now, present) { ready.push(held.answer()) } else { self.waiting.push(held) }
        }
        ready
    }

    /// Those that can wait no longer for a new view.
    pub fn take_overdue(&mut self, now: Moment, reach: Reach) -> Vec<(Ticket, Outcome)> {
        // Once the present has passed it, only the margin is missing, and that is not worth the deadline.
        let is_early = |held: &Held| held.awaited > held.position && held.position > reach.published;
        let grace = self.wait_max * 3 / 4;
        let is_overdue = |held: &mut Held| {
            let is_stranded =
                !reach.has_majority || reach.leader.is_none() || reach.is_disk_full || now >= held.due + grace;
            let is_over = if is_early(held) { is_stranded } else { held.position <= reach.published };
            let limit = if is_early(held) { held.deadline.max(held.due) } else { held.deadline };
            now >= limit && (is_over || reach.is_store_blocked)
        };
        // Success would promise that the site's later transactions come after it, and this node cannot know that.
        let answer = |held: Held| if is_early(&held) { (held.ticket, Outcome::Unknown) } else { held.answer() };
        self.waiting.extract_if(.., is_overdue).map(answer).collect()
    }
}

fn may_warn(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Finished(finished) if !finished.absent.is_empty())
}

impl Held {
    fn is_ready(&self, now: Moment, present: Position) -> bool {
        self.awaited <= present && (!self.is_spreading || now >= self.spreads_until)
    }

    fn answer(self) -> (Ticket, Outcome) {
        (self.ticket, self.outcome)
    }
}
