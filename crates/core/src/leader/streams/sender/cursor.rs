//! Where one holder stands in this site's stream, and when it is due another packet.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::repair::Budget;
use tidemark_base::{Fragment, Moment, Position, SiteId, Tick};
use tidemark_wire::message::Progress;
use tidemark_wire::promises::{LateFragment, Marks};
use tidemark_wire::stream::{Packet, StreamNumber};

use crate::context::Context;
use crate::leader::contacts::Contacts;
use crate::leader::streams::pace::Pace;
use crate::leader::streams::reseed::{Attempts, Reseed};
use crate::leader::streams::route::{Haste, Route};
use crate::site::{Outbox, SiteState};
use crate::{Term, Tuning};

/// For going back before the holder has reported a gap, which saves a round trip if what was under way is really lost.
const GUESSES: Budget = Budget::new(3, Duration::from_secs(3));

pub(super) struct Cursor {
    pub confirmed: StreamNumber,
    pub accepted: StreamNumber,
    /// All that is for the holder up to here has been sent.
    pub sent: StreamNumber,
    /// What the holder has if no packet was lost. Before `sent` when the records between were not for it.
    after: StreamNumber,
    marks: Marks,
    pub wants_marks_through: Tick,
    /// Whether the holder's clock or reads wait on this site's early mark.
    needs_marks: bool,
    /// Whether it holds any of this site's late fragments.
    pub holds_late: bool,
    /// Those fragments, as they were when that was worked out.
    late: Option<Arc<BTreeMap<Fragment, LateFragment>>>,
    /// Whether it gets a packet with each early mark, needed or not, and so none in between.
    pub is_paced: bool,
    /// Whether it holds any rows that this site writes.
    holds_rows: bool,
    /// Whether it has no use for this site's marks, and has confirmed all that was for it. It then gets a packet only now and then.
    is_bystander: bool,
    /// The last record that should not wait for the next mark.
    pub urgent: StreamNumber,
    sent_at: Moment,
    rewound_at: Moment,
    guesses: Budget,
    reported_at: Moment,
    /// What the line allows. The rest bounds what the holder has yet to commit.
    pub pace: Pace,
    in_flight: VecDeque<(StreamNumber, usize)>,
    in_flight_bytes: usize,
    pub route: Route,
    pub reseed: Option<Reseed>,
    pub attempts: Attempts,
    pub chunk_gap: Option<Moment>,
    /// An earlier reseed has brought the holder all that this site committed before this position.
    pub complete_before: Position,
    /// When it first and last said that it lacks records or rows which it has confirmed, if it has said nothing else.
    pub gone_back: Option<(Moment, Moment)>,
    /// See [`Progress::has_lost_rows`].
    pub has_lost_rows: bool,
}

/// As much of the site's marks as any holder waits for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Milestone {
    pub early: Tick,
    pub last_tide: Tick,
    /// Where the step that the late mark is in began.
    pub last_step: Tick,
    /// Zero unless it is ahead of the late mark.
    pub summary: Tick,
}

impl Cursor {
    pub fn new(context: &Context, term: Term, now: Moment, holder: SiteId) -> Self {
        Self {
            confirmed: StreamNumber(0),
            accepted: StreamNumber(0),
            sent: StreamNumber(0),
            after: StreamNumber(0),
            wants_marks_through: Tick(0),
            marks: Marks::default(),
            needs_marks: context.placement().marked_writers(holder).contains(&context.site),
            holds_late: false,
            late: None,
            is_paced: false,
            holds_rows: context.placement().audience(context.site).contains(&holder),
            is_bystander: false,
            urgent: StreamNumber(0),
            sent_at: Moment(0),
            rewound_at: now,
            guesses: GUESSES,
            reported_at: now,
            pace: Pace::default(),
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            route: Route::new(context, now, holder),
            reseed: None,
            attempts: Attempts::new(term),
            chunk_gap: None,
            complete_before: Position::MIN,
            gone_back: None,
            has_lost_rows: false,
        }
    }

    pub fn replan(&mut self, context: &Context, now: Moment, holder: SiteId, outbox: &Outbox) {
        self.needs_marks = context.placement().marked_writers(holder).contains(&context.site);
        (self.holds_rows, self.is_bystander) = (context.placement().audience(context.site).contains(&holder), false);
        self.late = None;
        if self.route.replan(context, now, holder) && self.reseed.is_none() {
            self.rewind(now, outbox);
        }
    }

    /// At each beat. Every site holds some rows of one that `is_home`. Returns whether the stream has taken another way.
    pub fn review(
        &mut self,
        context: &Context,
        now: Moment,
        (holder, is_home): (SiteId, bool),
        contacts: &Contacts,
        state: &SiteState,
    ) -> bool {
        let round_trip = contacts.round_trip(holder);
        if let Some(round_trip) = round_trip {
            self.pace.note_round_trip(now, round_trip + self.route.excess());
        }
        let (late, is_held) = (&state.frontier.own.late, |it: &Fragment| context.placement().receives(holder, *it));
        if !self.late.as_ref().is_some_and(|known| Arc::ptr_eq(known, late)) {
            (self.holds_late, self.late) = (late.keys().any(is_held), Some(late.clone()));
        }
        self.is_paced = context.has_many_sites() && !late.is_empty();
        self.is_bystander = !self.holds_rows
            && contacts.is_sparing(&state.frontier)
            && state.frontier.own.panel.as_ref().is_none_or(|panel| !panel.witnesses.contains(&holder))
            && state.outbox.holders.get(&holder).is_none_or(|it| it.addressed <= self.confirmed)
            && !is_home;
        if self.suit_route(now, state.frontier.has_late_lane()) && self.reseed.is_none() {
            self.rewind(now, &state.outbox);
            return true;
        }
        let has_left_relays =
            self.route.review(now, round_trip.unwrap_or_default(), contacts.lull(holder)) && self.reseed.is_none();
        if has_left_relays {
            tracing::info!(holder = context.name(holder), "the relays are late; sending direct");
            if self.presumes_loss(now) {
                self.rewind(now, &state.outbox);
            }
        }
        has_left_relays
    }

    /// Returns whether the stream's way has changed, so that what is under way must go again.
    fn suit_route(&mut self, now: Moment, has_late_lane: bool) -> bool {
        let haste = match () {
            () if self.holds_late || self.is_paced => Haste::LateMarks,
            () if has_late_lane && self.needs_marks => Haste::Turns,
            () => Haste::None,
        };
        self.route.suit(now, haste)
    }

    /// Returns whether the stream must go back, because a packet was lost or a reseed has ended.
    pub fn note_progress(&mut self, now: Moment, progress: &Progress, tuning: &Tuning) -> bool {
        if now.since(std::mem::replace(&mut self.reported_at, now)) >= self.pace.pause_max(tuning.timeouts.silence) {
            self.pace.note_return(now);
        }
        self.pace.note_arrived(now, progress.accepted.0);
        self.confirmed = self.confirmed.max(progress.confirmed);
        self.accepted = progress.accepted;
        self.route.note_relayed(progress.relayed);
        while let Some((_, bytes)) = self.in_flight.pop_front_if(|(through, _)| *through <= self.confirmed) {
            self.in_flight_bytes -= bytes;
        }
        self.chunk_gap = progress.chunk_gap;
        self.attempts.hear(progress.reseed, progress.bookmark.clone());
        if let Some(reseed) = &mut self.reseed {
            reseed.note_progress(progress.reseed);
        }
        // A holder that has lost rows may have had all of the stream before the reseed began.
        let is_whole = progress.has_lost_rows != Some(true);
        if let Some(reseed) = self.reseed.take_if(|reseed| is_whole && reseed.is_done(progress.confirmed)) {
            self.complete_before = reseed.complete_before(progress.confirmed);
            return true;
        }
        progress.gap > self.rewound_at
    }

    pub fn is_window_open(&self, now: Moment, tuning: &Tuning) -> bool {
        self.in_flight_bytes < tuning.sizes.in_flight_bytes_max && self.pace.room(now) > 0
    }

    /// The stream has taken another way. Returns whether to send what was under way again, without waiting for a gap to show.
    pub fn presumes_loss(&mut self, now: Moment) -> bool {
        self.reseed.is_none() && !self.pace.fills_line(now) && self.guesses.spend(now, 1) > 0
    }

    /// Whether the holder is waiting for something, now that the site's marks are `marks`. Ordinary records go with a mark.
    pub fn has_news(&self, has_records: bool, marks: Marks, milestone: Milestone, tuning: &Tuning) -> bool {
        let Milestone { last_tide, last_step, .. } = milestone;
        let passes_tide = self.marks.early < last_tide && last_tide <= marks.early;
        let has_early_mark = passes_tide || marks.early.since(self.marks.early) >= tuning.clocks.mark_interval / 2;
        let has_late_mark = self.marks.late < last_step || marks.summary > self.marks.summary.max(marks.late);
        self.urgent > self.sent
            || (has_early_mark || self.marks.late < last_step) && self.marks.late < self.wants_marks_through
            || has_early_mark && (self.needs_marks || has_records || self.is_paced && !self.is_bystander)
            || has_late_mark && self.holds_late
    }

    /// The last that it has been sent.
    pub fn early_mark(&self) -> Tick {
        self.marks.early
    }

    /// Whether it is time for a packet, even an empty one, so that the holder can tell if any was lost.
    pub fn is_quiet(&self, now: Moment, tuning: &Tuning) -> bool {
        let usual = tuning.timeouts.heartbeat * 11 / 10 + self.route.lull();
        now.since(self.sent_at) >= if self.is_bystander { tuning.timeouts.wait_max } else { usual }
    }

    /// Returns what `packet`, with its `bytes` of records, follows on from.
    pub fn note_sent(&mut self, now: Moment, packet: &Packet, bytes: usize, outbox: &Outbox) -> StreamNumber {
        let after = self.after;
        (self.sent, self.marks, self.sent_at) = (packet.through, packet.marks, now);
        if packet.through != outbox.last {
            self.urgent = outbox.last;
        }
        if bytes > 0 {
            self.after = packet.through;
            self.in_flight.push_back((packet.through, bytes));
            self.in_flight_bytes += bytes;
            self.pace.note_sent(now, packet.through.0, bytes);
        }
        after
    }

    /// Goes back to where the holder last said that it stood. [`super::Sender::begin_reseeds`] must look before any more is
    /// sent, since the records from there on may be gone.
    pub fn rewind(&mut self, now: Moment, outbox: &Outbox) {
        (self.sent, self.after, self.urgent) = (self.accepted, self.accepted, outbox.last);
        (self.marks, self.rewound_at, self.in_flight_bytes) = (Marks::default(), now, 0);
        self.is_bystander = false;
        self.in_flight.clear();
        self.pace.note_loss();
    }
}
