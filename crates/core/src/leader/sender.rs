//! Sends this site's committed stream to its holders.
//!
//! Holders that are equally far along and behind the same relay share a packet. There are no timers for lost packets:
//! empty ones keep coming, a holder reports any that does not follow on, and the stream goes back to where it stands.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidemark_base::{Moment, SiteId, Tick};

use super::Surroundings;
use super::contacts::Contacts;
use super::reseed::Reseed;
use super::route::Route;
use super::tides::Tides;
use crate::context::Context;
use crate::message::{Body, Progress};
use crate::site::Outbox;
use crate::stream::{Destination, Item, Packet, Record, StreamNumber};
use crate::{DiskError, LogIndex, StreamStatus, Term};

pub(super) struct Sender {
    context: Arc<Context>,
    term: Term,
    /// For each holder that has told this leader where it stands.
    cursors: BTreeMap<SiteId, Cursor>,
    /// The last records, each with its log entry and its size.
    recent: VecDeque<(LogIndex, Record, usize)>,
    recent_bytes: usize,
    /// A holder that has more of the stream than this site has, and the first entry proposed since it said so.
    doubt: Option<(SiteId, Option<LogIndex>)>,
    /// The next tide, to announce.
    tide: Tick,
}

struct Cursor {
    confirmed: StreamNumber,
    accepted: StreamNumber,
    /// All that is for the holder up to here has been sent.
    sent: StreamNumber,
    /// What the holder has if no packet was lost. Before `sent` when the records between were not for it.
    after: StreamNumber,
    mark: Tick,
    /// Whether the holder's clock or reads wait on this site's marks.
    needs_marks: bool,
    /// The last record that should not wait for the next mark.
    urgent: StreamNumber,
    sent_at: Moment,
    rewound_at: Moment,
    in_flight: VecDeque<(StreamNumber, usize)>,
    in_flight_bytes: usize,
    route: Route,
    reseed: Option<Reseed>,
}

impl Sender {
    pub fn new(context: Arc<Context>, term: Term) -> Self {
        Self {
            context,
            term,
            cursors: BTreeMap::new(),
            recent: VecDeque::new(),
            recent_bytes: 0,
            doubt: None,
            tide: Tick(0),
        }
    }

    pub fn is_reseeding(&self, holder: SiteId) -> bool {
        self.cursors.get(&holder).is_some_and(|cursor| cursor.reseed.is_some())
    }

    pub fn confirmations(&self) -> Vec<(SiteId, StreamNumber)> {
        self.cursors.iter().map(|(&holder, cursor)| (holder, cursor.confirmed)).collect()
    }

    pub fn note_record(&mut self, index: LogIndex, record: Record) {
        for item in &record.items {
            let Item::Notice { to, .. } = item else { continue };
            for site in to {
                self.cursors.entry(*site).and_modify(|cursor| cursor.urgent = record.number);
            }
        }
        let bytes = record.bytes();
        self.recent_bytes += bytes;
        self.recent.push_back((index, record, bytes));
    }

    pub fn note_progress(&mut self, now: Moment, holder: SiteId, progress: &Progress, outbox: &Outbox) {
        if progress.confirmed > outbox.last {
            self.doubt.get_or_insert((holder, None));
        }
        if progress.accepted > outbox.last || progress.confirmed > progress.accepted {
            return;
        }
        let is_new = !self.cursors.contains_key(&holder);
        let cursor = self.cursors.entry(holder).or_insert_with(|| Cursor::new(&self.context, now, holder));
        cursor.confirmed = cursor.confirmed.max(progress.confirmed);
        cursor.accepted = progress.accepted;
        cursor.route.note_relayed(progress.relayed);
        while let Some((_, bytes)) = cursor.in_flight.pop_front_if(|(through, _)| *through <= cursor.confirmed) {
            cursor.in_flight_bytes -= bytes;
        }
        if let Some(reseed) = &mut cursor.reseed {
            reseed.note_progress(progress.reseed);
        }
        let is_reseeded = cursor.reseed.take_if(|reseed| reseed.is_done(progress.confirmed)).is_some();
        if is_new || is_reseeded || progress.gap > cursor.rewound_at {
            cursor.rewind(now, outbox);
        }
    }

    /// A leader that is told of records that it lacks has usually been replaced. If it can still commit, it has not:
    /// the whole site is back on old disks, and holders would take its new records for ones that they already have.
    pub fn settle_doubt(&mut self, applied: LogIndex, next: LogIndex) -> Result<(), DiskError> {
        let Some((holder, since)) = &mut self.doubt else { return Ok(()) };
        if applied < *since.get_or_insert(next) {
            return Ok(());
        }
        let holder = self.context.name(*holder);
        Err(DiskError::Failed(format!(
            "{holder} has later data from this site than its nodes have; restore their disks"
        )))
    }

    /// Returns the holders that have just been found to need records that are gone. Their reseeds will stand in for
    /// the stream up to `barrier` or later, so no fence at them may be used after that entry.
    pub fn begin_reseeds(&mut self, around: &Surroundings, barrier: LogIndex) -> Vec<SiteId> {
        let outbox = &around.replica.state.outbox;
        let mut begun = Vec::new();
        for (&holder, cursor) in self.cursors.iter_mut().filter(|(_, cursor)| cursor.reseed.is_none()) {
            let cut = outbox.holders.get(&holder).and_then(|holder| holder.cut_short);
            if let Some(cut) = cut.filter(|cut| cursor.sent.max(cursor.confirmed) < cut.through) {
                tracing::warn!(holder = self.context.name(holder), "a holder has fallen off the stream; reseeding it");
                cursor.reseed = Some(Reseed::new(self.term, holder, cut.since, barrier));
                begun.push(holder);
            } else if cursor.sent < cursor.confirmed {
                cursor.accepted = cursor.accepted.max(cursor.confirmed);
                cursor.rewind(around.now, outbox);
            }
        }
        begun
    }

    /// Sends what is due, and says whether there is more that could go at once.
    pub fn send(
        &mut self,
        around: &mut Surroundings,
        contacts: &Contacts,
        tides: &Tides,
        is_beat: bool,
    ) -> Result<bool, DiskError> {
        self.tide = tides.next;
        let (now, state, tuning) = (around.now, &around.replica.state, &self.context.tuning);
        let mut has_more = false;
        // By where they stand, the next hop, and whether there is room for records.
        let mut groups: BTreeMap<(StreamNumber, SiteId, bool), Vec<SiteId>> = BTreeMap::new();
        let mut tests: BTreeMap<SiteId, Vec<Destination>> = BTreeMap::new();
        for (&holder, cursor) in self.cursors.iter_mut().filter(|(holder, _)| contacts.is_active(now, **holder)) {
            if is_beat && cursor.route.review(now) && cursor.reseed.is_none() {
                tracing::info!(holder = self.context.name(holder), "the relays are late; sending direct");
                cursor.rewind(now, &state.outbox);
                continue;
            }
            if let Some(relay) = cursor.route.relay.filter(|_| is_beat && cursor.route.is_bypassing()) {
                tests.entry(relay).or_default().push(Destination { site: holder, after: None });
            }
            if let Some(reseed) = &mut cursor.reseed {
                has_more |= reseed.poll(&self.context, around, contacts)?;
                continue;
            }
            let addressed = state.outbox.holders.get(&holder).map_or(StreamNumber(0), |holder| holder.addressed);
            let has_records = addressed > cursor.sent;
            cursor.sent = if has_records { cursor.sent.max(state.outbox.trimmed) } else { state.outbox.last };
            // The oldest packet does not count, or one large transaction would hold up the marks behind it.
            let oldest_bytes = cursor.in_flight.front().map_or(0, |(_, bytes)| *bytes);
            let has_room = cursor.in_flight_bytes - oldest_bytes < tuning.in_flight_bytes_max;
            let mark = state.frontier.mark();
            let has_new_mark =
                mark.since(cursor.mark) >= tuning.mark_interval / 2 || cursor.mark < tides.last && tides.last <= mark;
            let is_due =
                has_room && (cursor.urgent > cursor.sent || has_new_mark && (cursor.needs_marks || has_records));
            let is_quiet = is_beat && now.since(cursor.sent_at) >= tuning.heartbeat * 3 / 2;
            if is_due || is_quiet {
                groups.entry((cursor.sent, cursor.route.first_hop(holder), has_room)).or_default().push(holder);
            }
        }
        for ((sent, hop, has_room), holders) in groups {
            let Some(leader) = contacts.leader(hop) else { continue };
            let Some(packet) = self.fill(around, sent, &holders, has_room)? else { continue };
            has_more |= has_room && packet.through < state.outbox.last;
            around.outputs.push(Body::Packet(packet).to(leader));
        }
        for (relay, destinations) in tests {
            let test = self.empty_packet(around, StreamNumber(0)).map(|packet| Packet { destinations, ..packet });
            around
                .outputs
                .extend(test.zip(contacts.leader(relay)).map(|(packet, leader)| Body::Packet(packet).to(leader)));
        }
        while let Some((.., bytes)) = self.recent.pop_front_if(|(index, ..)| {
            *index <= around.replica.stored && self.recent_bytes > self.context.tuning.recent_bytes
        }) {
            self.recent_bytes -= bytes;
        }
        Ok(has_more)
    }

    pub fn describe(&self, now: Moment, contacts: &Contacts, outbox: &Outbox) -> Vec<StreamStatus> {
        let describe = |holder| {
            let cursor = self.cursors.get(&holder);
            let bypassing = cursor.is_some_and(|cursor| cursor.route.is_bypassing());
            let relays = self.context.plan.relays(self.context.site, holder).iter().filter(|_| !bypassing);
            let kept = outbox.holders.get(&holder).cloned().unwrap_or_default();
            StreamStatus {
                holder: self.context.name(holder).to_owned(),
                relays: relays.map(|&relay| self.context.name(relay).to_owned()).collect(),
                bypassing,
                reachable: cursor.is_some() && !contacts.is_silent(now, holder),
                round_trip_ms: contacts.round_trip(holder).map(|round_trip| round_trip.as_secs_f64() * 1000.0),
                unconfirmed: kept
                    .addressed
                    .0
                    .saturating_sub(cursor.map_or(kept.confirmed, |cursor| cursor.confirmed).0),
                reseeding: self.is_reseeding(holder),
            }
        };
        self.context.placement().audience(self.context.site).into_iter().map(describe).collect()
    }

    /// Makes the next packet for `holders`, which have all been sent the stream up to `sent`.
    fn fill(
        &mut self,
        around: &Surroundings,
        sent: StreamNumber,
        holders: &[SiteId],
        has_room: bool,
    ) -> Result<Option<Packet>, DiskError> {
        let (state, bytes_max) = (&around.replica.state, self.context.tuning.packet_bytes);
        let Some(mut packet) = self.empty_packet(around, sent) else { return Ok(None) };
        if has_room && sent < state.outbox.last {
            let first_recent = self.recent.front().map_or(u64::MAX, |(_, record, _)| record.number.0);
            let skipped = (sent.0 + 1).checked_sub(first_recent);
            let stored = if skipped.is_none() {
                Outbox::read(&*around.replica.view.store, sent, bytes_max)?
            } else {
                Vec::new()
            };
            let recent = self.recent.range(skipped.map_or(self.recent.len(), |skipped| skipped as usize)..);
            let mut bytes = 0;
            // After a restart the store may be ahead of the state.
            for record in
                stored.iter().chain(recent.map(|(_, record, _)| record)).take((state.outbox.last.0 - sent.0) as usize)
            {
                packet.records.extend(record.part_for(holders, self.context.placement()));
                (packet.through, packet.mark) = (record.number, record.mark);
                bytes += record.bytes();
                if bytes >= bytes_max {
                    break;
                }
            }
        }
        let is_complete = packet.through == state.outbox.last;
        if is_complete {
            packet.mark = state.frontier.mark();
        }
        let bytes = packet.records.iter().map(Record::bytes).sum();
        for site in holders {
            let cursor = self.cursors.get_mut(site).expect("it was grouped by its cursor");
            packet.destinations.push(Destination { site: *site, after: Some(cursor.after) });
            (cursor.sent, cursor.mark) = (packet.through, packet.mark);
            cursor.sent_at = around.now;
            if !is_complete {
                cursor.urgent = state.outbox.last;
            }
            if bytes > 0 {
                cursor.after = packet.through;
                cursor.in_flight.push_back((packet.through, bytes));
                cursor.in_flight_bytes += bytes;
            }
        }
        Ok(Some(packet))
    }

    fn empty_packet(&self, around: &Surroundings, through: StreamNumber) -> Option<Packet> {
        Some(Packet {
            writer: self.context.site,
            lineage: around.replica.state.frontier.lineage?,
            sent: (self.term, around.now),
            destinations: Vec::new(),
            records: Vec::new(),
            through,
            mark: Tick(0),
            tide: self.tide,
        })
    }
}

impl Cursor {
    fn new(context: &Context, now: Moment, holder: SiteId) -> Self {
        let needs_marks =
            context.placement().holdings(holder).any(|(.., holding)| holding.marked_writers.contains(&context.site));
        Self {
            confirmed: StreamNumber(0),
            accepted: StreamNumber(0),
            sent: StreamNumber(0),
            after: StreamNumber(0),
            mark: Tick(0),
            needs_marks,
            urgent: StreamNumber(0),
            sent_at: Moment(0),
            rewound_at: now,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            route: Route::new(context, now, holder),
            reseed: None,
        }
    }

    /// Goes back to where the holder last said that it stood. [`Sender::begin_reseeds`] must look before any more is
    /// sent, since the records from there on may be gone.
    fn rewind(&mut self, now: Moment, outbox: &Outbox) {
        (self.sent, self.after, self.urgent) = (self.accepted, self.accepted, outbox.last);
        (self.mark, self.rewound_at, self.in_flight_bytes) = (Tick(0), now, 0);
        self.in_flight.clear();
    }
}
