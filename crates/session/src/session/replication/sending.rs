//! `START_REPLICATION`: sends a slot's changes until the consumer has had enough.
//!
//! Before it sends a stretch, it writes to the slot how far that goes. The same write saves what the consumer has confirmed, and
//! fails if another sender has taken the slot.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Buf;
use tidemark_base::{Moment, Position, Reservation, Tick};
use tidemark_core::{Freshness, ReadRequest};
use tidemark_sql::replication::{
    Consumer, Decoder, Holdings, Lsn, Need, Sender, Slot, SlotWrite, Start, cannot_go_on, keepalive,
};
use tidemark_value::{Result, SqlError, sqlstate};

use super::{PAUSE, Read, Reader, program_of};
use crate::protocol::{Frame, Hangup, reply, tag};
use crate::session::{Failure, Session};
use crate::{Host, request_for};

const COPY_BOTH: u8 = b'W';
/// The slot is written, and the consumer told where the sender is, at least this often.
const BEAT: Duration = Duration::from_secs(1);
/// The least time from one stretch to the next. It bounds what a consumer that keeps up costs its site.
const STRETCH_INTERVAL: Duration = Duration::from_millis(100);
/// A survey looks at every feed, and gets only one part in so many of the time.
const SURVEY_SHARE: u32 = 10;
/// A consumer that is silent for this long is asked to answer, and after the second is taken for gone.
const ASK_AFTER: Duration = Duration::from_secs(10);
const SILENCE_MAX: Duration = Duration::from_secs(60);
/// For how long a consumer may read nothing, while it holds more than its least room and others wait for some.
const STALL_MAX: Duration = Duration::from_secs(20);
const RESTARTS_MAX: usize = 1024;
/// The [room](Decoder::room) that a consumer always has, and what it gets while the consumers' pool is under half full.
const ROOM_BYTES_MIN: usize = 1 << 20;
const ROOM_BYTES_MAX: usize = 16 << 20;
/// A change is held as it is stored, as a row and as a message.
const COPIES: usize = 3;

struct Stream {
    name: String,
    /// As it was last written, but for what the consumer has confirmed since.
    slot: Slot,
    /// Whole LSNs that have been sent and not confirmed, rising.
    restarts: VecDeque<Lsn>,
    sent: Lsn,
    written_at: Moment,
    told_at: Moment,
    heard_at: Moment,
    is_reply_due: bool,
}

/// The decoder, as it goes to a background thread and back.
struct Work {
    decoder: Decoder,
    need: Need,
    /// The position of the last survey. No read may go back behind it.
    floor: Position,
    /// Set by a survey, until the slot has them.
    new_holdings: Option<Holdings>,
    publications: Vec<u32>,
    output: Vec<u8>,
    /// For the decoder's changes, and the output until it has been sent.
    memory: Reservation,
}

impl<H: Host> Session<H> {
    pub(super) async fn start_replication(&mut self, start: Start) -> Result<(), Failure> {
        if self.settings.text_style.has_iso_intervals {
            return Err(SqlError::unsupported("replication under this IntervalStyle", "Use postgres.").into());
        }
        let (mut stream, work) = self.take_slot(start).await?;
        reply::copy_response(&mut self.replies.output, COPY_BOTH, false, 0);
        let mut ended = self.send_changes(&mut stream, work).await;
        // The last that it has confirmed may be just behind what ended this.
        if let Err(Failure::Error(_)) = ended {
            ended = self.take_feedback(&mut stream).and(ended);
        }
        let slot = Slot { stamp: self.host().random(), sender: None, ..stream.slot.clone() };
        let release =
            SlotWrite { name: stream.name, expected: Some(stream.slot.stamp), slot: Some(slot), holdings: None };
        if ended.is_ok() {
            ended = self.write_slot(release.clone()).await.map_err(Failure::from);
        }
        if ended.is_err() {
            self.host().submit_and_forget(request_for(&program_of(release)));
            return ended;
        }
        reply::bare(&mut self.replies.output, reply::COPY_DONE);
        reply::command_complete(&mut self.replies.output, "COPY 0");
        Ok(())
    }

    async fn take_slot(&mut self, Start { slot: name, from, publications }: Start) -> Result<(Stream, Box<Work>)> {
        let mut slot = self.await_free_slot(&name).await?;
        let (own_name, own_slot) = (name.clone(), slot.clone());
        let ((holdings, is_of_this_history), _) = self
            .read_patiently(Freshness { max_lag: Some(Duration::ZERO), after: None }, move |_, access| {
                Ok((Slot::holdings(&own_name, access)?, own_slot.is_of_this_history(access)?))
            })
            .await?;
        if !is_of_this_history {
            return Err(cannot_go_on("the cluster has been restored from a backup"));
        } else if !from.is_reading() && !Decoder::may_have_sent(from, slot.offered.tick) {
            return Err(cannot_go_on(format_args!(
                "it has never sent {from}, or the site has gone back to older data"
            )));
        } else if from > Lsn(0) && from < Lsn::start_of(slot.began) {
            return Err(cannot_go_on(format_args!("it began at {}, after {from}", Lsn::end_of(slot.began))));
        }
        // The consumer may not have saved what it asks to skip, so that confirms nothing.
        let start = if from.is_reading() { slot.confirmed } else { slot.confirmed.max(from) };
        let whole_tick = |lsn: Lsn| Some(lsn.tick()).filter(|&tick| lsn.is_whole() && tick <= slot.offered.tick);
        slot.restart = whole_tick(slot.confirmed).unwrap_or(slot.restart);
        let restart = whole_tick(start).unwrap_or(slot.restart);
        if whole_tick(start).is_some() {
            slot.publications.clear();
        }
        let consumer = Consumer { publications, holdings, offered: slot.offered };
        let (decoder, now) = (Decoder::new(consumer, restart, start), self.host().now());
        let (new_holdings, publications, output, restarts) = Default::default();
        let (need, memory) = (Need::Stretch, self.runner.shared.memory.consumers.reserve());
        let work = Work { decoder, need, floor: slot.offered, new_holdings, publications, output, memory };
        let sent = start;
        let mut stream =
            Stream { name, slot, restarts, sent, written_at: now, told_at: now, heard_at: now, is_reply_due: true };
        self.save(&mut stream, None).await?;
        Ok((stream, Box::new(work)))
    }

    /// Returns when the consumer has sent CopyDone.
    async fn send_changes(&mut self, stream: &mut Stream, mut work: Box<Work>) -> Result<(), Failure> {
        let mut next_survey = None;
        loop {
            let is_survey = work.need == Need::Stretch;
            let holds_much = work.memory.bytes() > COPIES * ROOM_BYTES_MIN;
            if self.attend(stream, next_survey.filter(|_| is_survey), holds_much).await? {
                return Ok(());
            }
            if !work.make_room(self.runner.shared.limits.memory_bytes_max / 2) {
                self.runner.shared.memory.consumers_waits.fetch_add(1, Ordering::Relaxed);
                self.pause(PAUSE).await?;
                continue;
            }
            let began = self.host().now();
            let (now, zone) = (self.host().wall_clock().0, self.settings.text_style.zone.clone());
            let outcome;
            (outcome, work) =
                self.in_background(move |reader| (zone.apply(|| work.advance(reader, now)), work)).await?;
            if is_survey {
                next_survey =
                    Some(began + (SURVEY_SHARE * self.host().now().since(began)).clamp(STRETCH_INTERVAL, BEAT));
            }
            // What is whole is sent even if the next change cannot be.
            work.memory.force(work.decoder.bytes() + work.output.len());
            self.replies.output.extend(std::mem::take(&mut work.output));
            stream.note_sent(work.decoder.sent());
            // A consumer that waits for some LSN learns at once that it has all.
            stream.is_reply_due |= !is_survey && work.need == Need::Stretch;
            match outcome {
                Read::Done((), _) if is_survey => self.offer(stream, &mut work).await?,
                Read::Done(..) => {}
                Read::NotYet(_) => self.pause(PAUSE).await?,
                Read::Refused(refusal) => return Err(self.runner.explain_refusal(&refusal).into()),
                Read::Failed(error) => return Err(error.into()),
            }
        }
    }

    /// Lets the stretch that has just begun be sent. An empty one is passed over in silence, unless a write is due anyway.
    async fn offer(&mut self, stream: &mut Stream, work: &mut Work) -> Result<()> {
        let is_first = stream.slot.publications.is_empty();
        if !is_first && stream.slot.publications != work.publications {
            let message = "the consumer is in the middle of what other publications have sent";
            return Err(SqlError::new(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_hint(
                "Connect again. If that does not help, first let it catch up with the publications that it had.",
            ));
        }
        let is_due = self.host().now().since(stream.written_at) >= BEAT - 2 * STRETCH_INTERVAL;
        if is_first || is_due || work.decoder.has_changes() || work.new_holdings.is_some() {
            let before =
                (stream.slot.offered, std::mem::replace(&mut stream.slot.publications, work.publications.clone()));
            stream.slot.offered = work.floor;
            let saved = self.save(stream, work.new_holdings.take()).await;
            saved.inspect_err(|_| (stream.slot.offered, stream.slot.publications) = before)?;
            (work.decoder.consumer.offered, work.need) = (work.floor, Need::Room);
        }
        Ok(())
    }

    /// Sends what there is, and listens to the consumer, at least `until` then. Returns whether it has sent CopyDone.
    async fn attend(&mut self, stream: &mut Stream, until: Option<Moment>, holds_much: bool) -> Result<bool, Failure> {
        let (mut is_sent, mut read_at) = (true, self.host().now());
        loop {
            let (now, time) = (self.host().now(), self.host().wall_clock().0);
            if is_sent && (stream.is_reply_due || now.since(stream.told_at) >= BEAT) {
                keepalive(&mut self.replies.output, stream.sent, time, now.since(stream.heard_at) >= ASK_AFTER);
                (stream.told_at, stream.is_reply_due) = (now, false);
            }
            if now.since(stream.written_at) >= BEAT {
                self.save(stream, None).await?;
            }
            // A consumer that is busy reads nothing, and its slot must be renewed all the same.
            let (unsent, waits) = (self.replies.output.len(), self.consumers_waits());
            is_sent = self.runner.host.send_within(&mut self.replies.output, BEAT / 2).await?;
            if is_sent || self.replies.output.len() < unsent {
                read_at = now;
            } else if holds_much && now.since(read_at) > STALL_MAX && self.consumers_waits() != waits {
                let message = "the consumer has stopped reading, and others wait for the memory that it holds";
                return Err(Hangup::from(SqlError::new(sqlstate::OUT_OF_MEMORY, message)).into());
            }
            let left = until.filter(|_| is_sent).map_or(Duration::ZERO, |until| until.since(self.runner.host.now()));
            let has_input = self.host().receive(Some(left), true).await?;
            if self.take_feedback(stream)? {
                return Ok(true);
            } else if self.host().take_cancel_request() {
                return Err(crate::errors::cancelled().into());
            } else if self.runner.host.now().since(stream.heard_at) > SILENCE_MAX {
                let message = "terminating walsender process due to replication timeout";
                return Err(Hangup::from(SqlError::new(sqlstate::ADMIN_SHUTDOWN, message)).into());
            } else if is_sent && (!has_input || left.is_zero()) {
                return Ok(false);
            }
        }
    }

    fn consumers_waits(&self) -> u64 {
        self.runner.shared.memory.consumers_waits.load(Ordering::Relaxed)
    }

    /// Returns whether the consumer has sent CopyDone.
    fn take_feedback(&mut self, stream: &mut Stream) -> Result<bool, Failure> {
        while let Some(Frame { tag, body }) = self.host().next_message()? {
            stream.heard_at = self.host().now();
            match (tag, &body[..]) {
                (tag::COPY_DATA, [b'r', report @ .., wants_reply]) if report.len() == 32 => {
                    stream.confirm(Lsn((&report[8..]).get_u64()));
                    stream.is_reply_due |= *wants_reply != 0;
                }
                // What a standby says of its oldest transaction.
                (tag::COPY_DATA, [b'h', ..]) => {}
                (tag::COPY_DONE, _) => return Ok(true),
                (tag::TERMINATE, _) => return Err(Hangup::Quiet.into()),
                _ => return Err(Hangup::violation(format!("unexpected message type {tag} during replication")).into()),
            }
        }
        Ok(false)
    }

    async fn save(&mut self, stream: &mut Stream, holdings: Option<Holdings>) -> Result<()> {
        let seen = self.host().view().map_or(Tick(0), |view| view.position().tick);
        let (stamp, sender) = (self.host().random(), Some(Sender { process_id: self.host().process_id(), seen }));
        let (slot, expected) = (Slot { stamp, sender, ..stream.slot.clone() }, Some(stream.slot.stamp));
        self.write_slot(SlotWrite { name: stream.name.clone(), expected, slot: Some(slot.clone()), holdings }).await?;
        (stream.slot, stream.written_at) = (slot, self.host().now());
        Ok(())
    }
}

impl Stream {
    fn note_sent(&mut self, sent: Lsn) {
        if sent > std::mem::replace(&mut self.sent, sent) && sent.is_whole() {
            if self.restarts.len() == RESTARTS_MAX {
                self.restarts = self.restarts.iter().copied().step_by(2).collect();
            }
            self.restarts.push_back(sent);
        }
    }

    /// The consumer will not need the transactions that commit below `flushed`.
    fn confirm(&mut self, flushed: Lsn) {
        if flushed.is_reading() {
            return;
        }
        let confirmed = self.slot.confirmed.max(flushed.min(self.sent));
        let passed = std::iter::from_fn(|| self.restarts.pop_front_if(|it| *it <= confirmed)).last();
        let restart = Some(confirmed).filter(|it| it.is_whole() && it.tick() <= self.slot.offered.tick).or(passed);
        (self.slot.confirmed, self.slot.restart) = (confirmed, restart.map_or(self.slot.restart, Lsn::tick));
    }
}

impl Work {
    /// Reserves what the next step may take, once the last one's output has been sent. False if a wide row must wait for other
    /// consumers, and this one then holds nothing that they could be waiting for.
    fn make_room(&mut self, half_of_pool: usize) -> bool {
        let (held, next) = (self.decoder.bytes(), self.decoder.next_bytes());
        let is_wide = self.need == Need::Refill && next > ROOM_BYTES_MIN;
        self.memory.force(held);
        if is_wide && !self.memory.try_resize((held + COPIES * next).min(half_of_pool)) {
            self.decoder.shrink();
            self.memory.force(0);
            return false;
        }
        let least = self.memory.bytes();
        let has_plenty = self.memory.try_resize(least + ROOM_BYTES_MAX + half_of_pool);
        self.decoder.room = if has_plenty { ROOM_BYTES_MAX } else { ROOM_BYTES_MIN };
        self.memory.force(least + self.decoder.room);
        true
    }

    /// Begins the next stretch, or else writes some of this one.
    fn advance(&mut self, reader: &Reader, now: i64) -> Read<()> {
        let freshness = Freshness { max_lag: None, after: Some(self.floor) };
        let reader = Reader { request: ReadRequest { freshness, ..reader.request }, ..*reader };
        if self.need == Need::Stretch {
            return reader.read(|grantee, access| self.decoder.survey(grantee, access)).then(|stretch, at| {
                self.new_holdings =
                    (stretch.holdings != self.decoder.consumer.holdings).then(|| stretch.holdings.clone());
                (self.floor, self.publications) = (at, stretch.publications.clone());
                self.decoder.begin(stretch, last_whole_tick(at).max(self.decoder.through()));
            });
        }
        if self.need == Need::Refill {
            let read = reader.read(|grantee, access| self.decoder.read_on(grantee, access));
            match read.then(|refill, _| self.decoder.refill(refill)) {
                Read::Done(..) => {}
                other => return other,
            }
        }
        match self.decoder.write(&reader.view.plan().placement, now, &mut self.output) {
            Ok(need) => self.need = need,
            Err(error) => return Read::Failed(error),
        }
        Read::Done((), self.floor)
    }
}

impl<T> Read<T> {
    fn then(self, take: impl FnOnce(T, Position)) -> Read<()> {
        match self {
            Self::Done(value, position) => {
                take(value, position);
                Read::Done((), position)
            }
            Self::NotYet(refusal) => Read::NotYet(refusal),
            Self::Refused(refusal) => Read::Refused(refusal),
            Self::Failed(error) => Read::Failed(error),
        }
    }
}

fn last_whole_tick(position: Position) -> Tick {
    if position == Position::end_of(position.tick) { position.tick } else { position.tick.previous() }
}
