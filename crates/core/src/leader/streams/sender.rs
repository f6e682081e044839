//! Sends this site's committed stream to its holders.
//!
//! Holders that are equally far along and behind the same relay share a packet. There are no timers for lost packets:
//! empty ones keep coming, a holder reports any that does not follow on, and the stream goes back to where it stands.
//!
//! All holders are looked at only at a beat, or when the marks have reached a [`Milestone`]. Between those, a poll costs
//! nothing for a holder of which there is no news.

mod cursor;
mod parts;
mod recent;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_base::{Moment, SiteId, Stage, Tick};
use tidemark_wire::bookmark::Lack;
use tidemark_wire::message::{Body, Keepsake, Progress};
use tidemark_wire::promises::Marks;
use tidemark_wire::stream::{Destination, Item, Notice, Packet, Record, StreamNumber};

use self::cursor::{Cursor, Milestone};
use self::parts::Parts;
pub(in crate::leader) use self::recent::Recent;
use super::provenance::tag;
use super::reseed::Reseed;
use crate::context::Context;
use crate::leader::Host;
use crate::leader::contacts::Contacts;
use crate::leader::pending::Pending;
use crate::leader::time::clocks::Clocks;
use crate::leader::time::lanes::phases::Phases;
use crate::remains::advice_on_lost_disks;
use crate::site::{Outbox, SiteState, starts_joining};
use crate::{DiskError, LogIndex, Output, StreamStatus, Term};

pub(in crate::leader) struct Sender {
    context: Arc<Context>,
    term: Term,
    /// For each holder that has told this leader where it stands.
    cursors: BTreeMap<SiteId, Cursor>,
    /// The holders to look at in the next poll.
    due: BTreeSet<SiteId>,
    milestone: Milestone,
    recent: Recent,
    /// A holder that has records that this site lacks, and the first entry proposed since it said so.
    doubt: Option<(SiteId, Option<LogIndex>)>,
    /// The sites that have been reported for making such records up.
    liars: BTreeSet<SiteId>,
    /// The next tide, to announce.
    tide: Tick,
}

impl Sender {
    pub fn new(context: Arc<Context>, term: Term) -> Self {
        let (cursors, due, milestone, recent, liars) = Default::default();
        Self { context, term, cursors, due, milestone, recent, doubt: None, liars, tide: Tick(0) }
    }

    /// Takes in the committed `marks`.
    pub fn note_marks(&mut self, marks: Marks, clocks: &Clocks, is_beat: bool) {
        let milestone = Milestone {
            early: marks.early,
            last_tide: clocks.tides.last,
            last_step: clocks.late.as_ref().map_or(Tick(0), |late| late.step_around(marks.late).0),
            summary: if marks.summary > marks.late { marks.summary } else { Tick(0) },
        };
        self.tide = clocks.tides.next;
        if std::mem::replace(&mut self.milestone, milestone) != milestone || is_beat {
            self.look_at_all();
        }
    }

    fn look_at_all(&mut self) {
        self.due = self.cursors.keys().copied().collect();
    }

    pub fn replan(&mut self, context: Arc<Context>, now: Moment, outbox: &Outbox) {
        let is_fresh = starts_joining(context.placement(), context.stage(), context.site);
        self.cursors.retain(|&holder, _| context.placement().has_site(holder) && !is_fresh);
        self.cursors.iter_mut().for_each(|(&holder, cursor)| cursor.replan(&context, now, holder, outbox));
        self.doubt.take_if(|(holder, _)| !context.placement().has_site(*holder));
        self.context = context;
        self.look_at_all();
    }

    /// Has `holder` sent each new mark up to `tick`, even if its clock follows none.
    pub fn want_marks(&mut self, holder: SiteId, tick: Tick) {
        self.cursors.get_mut(&holder).into_iter().for_each(|cursor| cursor.wants_marks_through = tick);
    }

    /// How much of the stream `holder` has committed, if it has told this leader.
    pub fn confirmed_by(&self, holder: SiteId) -> Option<StreamNumber> {
        self.cursors.get(&holder).map(|cursor| cursor.confirmed)
    }

    /// See [`Progress::chunk_gap`].
    pub fn chunk_gap(&self, holder: SiteId) -> Option<Moment> {
        self.cursors.get(&holder)?.chunk_gap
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
                if let Some(cursor) = self.cursors.get_mut(site) {
                    cursor.urgent = record.number;
                    self.due.insert(*site);
                }
            }
        }
        self.recent.push(index, record);
    }

    /// Whether `progress` fits this site's stream. If it proves records that the site lacks, the site is in doubt.
    pub fn check_progress(&mut self, holder: SiteId, progress: &Progress, outbox: &Outbox) -> bool {
        if self.has_only_idle_records_more(holder, progress, outbox) {
            return false;
        }
        let is_forked = outbox.is_forked(progress.accepted, progress.tenure);
        if progress.confirmed.min(progress.accepted) > outbox.last || is_forked {
            if !outbox.is_made_up(&self.context, holder, progress) {
                self.note_doubt(holder);
            } else if self.liars.insert(holder) {
                let site = self.context.name(holder);
                tracing::error!(
                    site,
                    "another site claims records that this one never made; it may have been taken over"
                );
            }
        }
        !is_forked && progress.accepted <= outbox.last && progress.confirmed <= progress.accepted
    }

    /// Whether the site has gone back, but has lost only what a change of placement has put in its stream.
    fn has_only_idle_records_more(&self, holder: SiteId, progress: &Progress, outbox: &Outbox) -> bool {
        progress.idle.as_ref().is_some_and(|idle| outbox.has_all_before(idle))
            && (progress.accepted > outbox.last || outbox.is_forked(progress.accepted, progress.tenure))
            && !outbox.is_made_up(&self.context, holder, progress)
    }

    /// The same for a site that has no name here. With certificates, it is believed only if it shows this site's stamp.
    pub fn check_keepsake(&mut self, site: SiteId, keepsake: Keepsake, outbox: &Outbox) {
        let Keepsake { received, tenure, stamp, .. } = keepsake;
        let is_stamped = || stamp.is_some() && stamp == outbox.stamp(&self.context, received, tenure);
        let has_more = received > outbox.last || outbox.is_forked(received, tenure);
        if has_more && (self.context.notary.is_none() || is_stamped()) {
            self.note_doubt(site);
        }
    }

    pub fn note_progress(&mut self, host: &Host, holder: SiteId, progress: &Progress, pending: &mut Pending) {
        let (now, outbox) = (host.now, &host.replica.state.outbox);
        let Some(idle) = progress.idle.as_ref().filter(|_| self.has_only_idle_records_more(holder, progress, outbox))
        else {
            if self.check_progress(holder, progress, outbox) {
                self.move_cursor(now, holder, progress, outbox.has_gone_back(holder, progress.accepted), outbox);
            }
            return;
        };
        // It would take this site's records for those that it has. So it is reseeded, once the stream has passed them.
        if outbox.last <= progress.accepted {
            self.cursors.remove(&holder);
            return pending.give_notice([holder].into_iter().collect(), Notice::FeedEnds(Default::default()));
        }
        let common =
            Progress { accepted: idle.after, confirmed: idle.after.min(progress.confirmed), ..progress.clone() };
        self.move_cursor(now, holder, &common, true, outbox);
    }

    fn move_cursor(&mut self, now: Moment, holder: SiteId, progress: &Progress, lacks_records: bool, outbox: &Outbox) {
        let has_lost_rows = progress.has_lost_rows == Some(true);
        let has_gone_back = lacks_records || has_lost_rows;
        let is_void = |it: &Cursor| {
            progress.accepted < it.confirmed
                || it.gone_back.is_some() != has_gone_back
                || has_lost_rows && !it.has_lost_rows
        };
        if self.cursors.get(&holder).is_some_and(is_void) {
            self.cursors.remove(&holder);
        }
        let is_new = !self.cursors.contains_key(&holder);
        let cursor = self.cursors.entry(holder).or_insert_with(|| Cursor::new(&self.context, self.term, now, holder));
        cursor.has_lost_rows = has_lost_rows;
        if has_gone_back {
            cursor.gone_back.get_or_insert((now, now)).1 = now;
        }
        if cursor.note_progress(now, progress, &self.context.tuning) || is_new {
            cursor.rewind(now, outbox);
        }
        self.due.insert(holder);
    }

    /// Goes back to where `holder` last said that it stood, without waiting for it to report a gap, unless that has been done too often.
    pub fn send_again(&mut self, now: Moment, holder: SiteId, outbox: &Outbox) {
        if let Some(cursor) = self.cursors.get_mut(&holder)
            && cursor.presumes_loss(now)
        {
            cursor.rewind(now, outbox);
            self.due.insert(holder);
        }
    }

    pub fn filled_lines(&self, now: Moment) -> impl Iterator<Item = SiteId> {
        self.cursors.iter().filter(move |(_, cursor)| cursor.pace.fills_line(now)).map(|(&holder, _)| holder)
    }

    /// `site` has shown that this one once had more in its log.
    pub fn note_doubt(&mut self, site: SiteId) {
        self.doubt.get_or_insert((site, None));
    }

    /// Whether a holder has told of records that this site lacks.
    pub fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    /// A leader that is told of records that it lacks has usually been replaced. If it can still commit, it has not:
    /// the whole site is back on old disks, and holders would take its new records for ones that they already have.
    pub fn settle_doubt(&mut self, applied: LogIndex, next: LogIndex) -> Result<(), DiskError> {
        let Some((holder, since)) = &mut self.doubt else { return Ok(()) };
        if applied < *since.get_or_insert(next) {
            return Ok(());
        }
        let plans = [Some(&*self.context.plan), self.context.later_file()];
        let plan = plans.into_iter().flatten().find(|plan| plan.placement.has_site(*holder));
        let holder = plan.map_or("a site that was added since", |plan| plan.placement.site_name(*holder));
        Err(DiskError::Failed(format!(
            "{holder} has later data from this site than its nodes have; restore their disks. {}",
            advice_on_lost_disks(self.context.name(self.context.site))
        )))
    }

    /// Returns the holders that have just been found to need records that are gone. Their reseeds will stand in for
    /// the stream up to `barrier` or later, so no fence at them may be used after that entry.
    pub fn begin_reseeds(&mut self, host: &Host, barrier: LogIndex) -> Vec<SiteId> {
        let outbox = &host.replica.state.outbox;
        let mut begun = Vec::new();
        for &holder in &self.due {
            let Some(cursor) = self.cursors.get_mut(&holder).filter(|cursor| cursor.reseed.is_none()) else { continue };
            let cut = outbox.holders.get(&holder).and_then(|holder| holder.cut_short);
            if let Some((first, last)) = cursor.gone_back {
                // A leader that has been replaced says the same, but not for long.
                let is_sure = last.since(first) >= self.context.tuning.timeouts.wait_max;
                if is_sure {
                    tracing::warn!(
                        holder = self.context.name(holder),
                        "a holder has lost updates that it had; reseeding it"
                    );
                    let is_after_change = host.replica.context.step().is_none_or(|step| {
                        step.stage == Stage::Settled && cursor.confirmed > host.replica.state.placing.adopted_at
                    });
                    let lack = if is_after_change && !cursor.has_lost_rows {
                        Lack::Streamed
                    } else {
                        Lack::Anything(self.context.base_plan.placement.spec().number)
                    };
                    cursor.reseed = Some(Reseed::new(holder, lack, barrier));
                    begun.push(holder);
                }
            } else if let Some(cut) = cut.filter(|cut| cursor.sent.max(cursor.confirmed) < cut.through) {
                tracing::warn!(holder = self.context.name(holder), "a holder has fallen off the stream; reseeding it");
                cursor.reseed = Some(Reseed::new(holder, Lack::Since(cut.since.max(cursor.complete_before)), barrier));
                begun.push(holder);
            } else if cursor.sent < cursor.confirmed {
                cursor.accepted = cursor.accepted.max(cursor.confirmed);
                cursor.rewind(host.now, outbox);
            }
        }
        begun
    }

    /// Sends what is due, and says whether there is more that could go at once. It looks at the same holders as
    /// [`Self::begin_reseeds`] just has.
    pub fn send(&mut self, host: &mut Host, contacts: &mut Contacts, is_beat: bool) -> Result<bool, DiskError> {
        let (now, state, tuning) = (host.now, &host.replica.state, &self.context.tuning);
        let own = &state.frontier.own;
        let is_home = is_beat && state.frontier.is_home(self.context.placement(), self.context.site);
        let mut has_more = false;
        // By where they stand, the next hop, and whether there is room for records.
        let mut groups: BTreeMap<(StreamNumber, SiteId, bool), Vec<SiteId>> = BTreeMap::new();
        let mut tests: BTreeMap<SiteId, Vec<Destination>> = BTreeMap::new();
        for holder in std::mem::take(&mut self.due) {
            if !contacts.is_active(now, holder) {
                continue;
            }
            let cursor = self.cursors.get_mut(&holder).expect("a holder is due only while it has a cursor");
            let can_tag = || contacts.relay_keys(holder).theirs.is_some();
            if cursor.route.allow_relays(now, self.context.notary.is_none() || can_tag()) && cursor.reseed.is_none() {
                cursor.rewind(now, &state.outbox);
            }
            if is_beat && cursor.review(&self.context, now, (holder, is_home), contacts, state) {
                self.due.insert(holder);
                continue;
            }
            if let Some(relay) = cursor.route.relay.filter(|_| is_beat && cursor.route.is_bypassing()) {
                tests.entry(relay).or_default().push(Destination { site: holder, after: None, tag: None });
            }
            if let Some(reseed) = &mut cursor.reseed {
                has_more |= reseed.poll(
                    &self.context,
                    host,
                    contacts,
                    &self.recent,
                    (&mut cursor.attempts, cursor.chunk_gap),
                )?;
                self.due.insert(holder);
                continue;
            }
            // The stream would go on from after what it has lost.
            if cursor.gone_back.is_some() || state.outbox.has_gone_back(holder, cursor.sent) {
                continue;
            }
            // It has gone back since [`Self::begin_reseeds`] looked. To go on would skip the records that are gone.
            let cut = state.outbox.holders.get(&holder).and_then(|holder| holder.cut_short);
            if cut.is_some_and(|cut| cursor.sent.max(cursor.confirmed) < cut.through) {
                self.due.insert(holder);
                continue;
            }
            let (addressed, needless) =
                state.outbox.holders.get(&holder).map(|it| (it.addressed, it.needless)).unwrap_or_default();
            let has_records = addressed > cursor.sent;
            cursor.sent =
                if has_records { cursor.sent.max(state.outbox.trimmed).max(needless) } else { state.outbox.last };
            let has_room = !has_records || cursor.is_window_open(now, tuning);
            if has_records && cursor.pace.room(now) == 0 && !contacts.is_silent(now, holder) {
                cursor.pace.note_held(now);
                contacts.hurry(now, holder);
            }
            let is_due = has_room && cursor.has_news(has_records, own.marks, self.milestone, tuning);
            if is_due || is_beat && cursor.is_quiet(now, tuning) {
                groups.entry((cursor.sent, cursor.route.first_hop(holder), has_room)).or_default().push(holder);
            }
        }
        let mut parts = Parts::default();
        for ((sent, hop, has_room), holders) in groups {
            let Some(leader) = contacts.leader(hop) else { continue };
            let last_early_mark = self.cursors[&holders[0]].early_mark();
            let Some(mut packet) = self.fill(host, sent, &holders, has_room.then_some(&mut parts))? else { continue };
            tag(&mut packet, hop, &self.context, contacts);
            if has_room && packet.through < state.outbox.last {
                has_more = true;
                self.due.extend(holders);
            }
            let begins_phase = packet.marks.early > last_early_mark;
            contacts.note_packet(now, hop, begins_phase.then(|| Phases::new(&self.context).length()));
            host.outputs.push(Output::send(leader, Body::Packet(packet)));
        }
        for (relay, destinations) in tests {
            let mut test = self.empty_packet(host, StreamNumber(0)).map(|packet| Packet { destinations, ..packet });
            test.iter_mut().for_each(|packet| tag(packet, relay, &self.context, contacts));
            host.outputs.extend(
                test.zip(contacts.leader(relay)).map(|(packet, leader)| Output::send(leader, Body::Packet(packet))),
            );
        }
        self.recent.trim(host.replica.stored, self.context.tuning.sizes.recent_bytes);
        Ok(has_more)
    }

    pub fn describe(&self, now: Moment, contacts: &Contacts, state: &SiteState) -> Vec<StreamStatus> {
        let describe = |holder| {
            let cursor = self.cursors.get(&holder);
            let bypassing = cursor.is_some_and(|cursor| cursor.route.is_bypassing());
            let relays = self.context.plan.relays(self.context.site, holder).iter();
            let relays = relays.filter(|_| cursor.is_none_or(|cursor| cursor.route.first_hop(holder) != holder));
            let kept = state.outbox.holders.get(&holder).cloned().unwrap_or_default();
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
        let (placement, own) = (self.context.placement(), self.context.site);
        let mut holders = placement.audience(own);
        if state.frontier.is_home(placement, own) {
            holders.extend(placement.sites().filter(|&site| site != own));
        }
        holders.into_iter().map(describe).collect()
    }

    /// Makes the next packet for `holders`, which have all been sent the stream up to `sent`. Without `parts` it has no records.
    fn fill(
        &mut self,
        host: &Host,
        sent: StreamNumber,
        holders: &[SiteId],
        parts: Option<&mut Parts>,
    ) -> Result<Option<Packet>, DiskError> {
        let (state, tuning) = (&host.replica.state, &self.context.tuning);
        let allowed = holders.iter().map(|holder| self.cursors[holder].pace.message_bytes_max(host.now));
        let bytes_max = allowed.fold(tuning.sizes.packet_bytes, usize::min);
        let Some(mut packet) = self.empty_packet(host, sent) else { return Ok(None) };
        let mut bytes = 0;
        if let Some(parts) = parts {
            let records = self.recent.read(&*host.replica.view.store, sent, state.outbox.last, bytes_max)?;
            (packet.records, bytes) = parts.of(&records, holders, self.context.placement());
            records.last().inspect(|last| (packet.through, packet.marks) = (last.number, last.marks));
        }
        if packet.through == state.outbox.last {
            packet.marks = state.frontier.own.marks;
        }
        packet.tenure = state.outbox.tenure_of(packet.through);
        packet.stamp = state.outbox.stamp(&self.context, packet.through, packet.tenure);
        packet.idle = state.outbox.idle_at(packet.through);
        for site in holders {
            let cursor = self.cursors.get_mut(site).expect("it was grouped by its cursor");
            let after = cursor.note_sent(host.now, &packet, bytes, &state.outbox);
            packet.destinations.push(Destination { site: *site, after: Some(after), tag: None });
        }
        Ok(Some(packet))
    }

    fn empty_packet(&self, host: &Host, through: StreamNumber) -> Option<Packet> {
        Some(Packet {
            writer: self.context.site,
            stream_id: host.replica.state.frontier.stream_id?,
            sent: (self.term, host.now),
            destinations: Vec::new(),
            records: Default::default(),
            through,
            marks: Marks::default(),
            tide: self.tide,
            schema: host.replica.state.frontier.changes.adopted,
            tenure: None,
            stamp: None,
            idle: None,
        })
    }
}
