//! Where one holder stands in this site's stream, and when it is due another packet.

use std::collections::VecDeque;

use tidemark_base::{Moment, Position, SiteId, Tick};

use crate::Tuning;
use crate::context::Context;
use crate::leader::reseed::Reseed;
use crate::leader::route::Route;
use crate::message::Progress;
use crate::site::Outbox;
use crate::stream::{Packet, StreamNumber};

pub(super) struct Cursor {
    pub confirmed: StreamNumber,
    pub accepted: StreamNumber,
    /// All that is for the holder up to here has been sent.
    pub sent: StreamNumber,
    /// What the holder has if no packet was lost. Before `sent` when the records between were not for it.
    after: StreamNumber,
    mark: Tick,
    /// Whether the holder's clock or reads wait on this site's marks.
    needs_marks: bool,
    /// The last record that should not wait for the next mark.
    pub urgent: StreamNumber,
    sent_at: Moment,
    rewound_at: Moment,
    in_flight: VecDeque<(StreamNumber, usize)>,
    in_flight_bytes: usize,
    pub route: Route,
    pub reseed: Option<Reseed>,
    /// An earlier reseed has brought the holder all that this site committed before this position.
    pub complete_before: Position,
}

impl Cursor {
    pub fn new(context: &Context, now: Moment, holder: SiteId) -> Self {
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
            complete_before: Position::MIN,
        }
    }

    /// Returns whether the stream must go back, because a packet was lost or a reseed has ended.
    pub fn note_progress(&mut self, progress: &Progress) -> bool {
        self.confirmed = self.confirmed.max(progress.confirmed);
        self.accepted = progress.accepted;
        self.route.note_relayed(progress.relayed);
        while let Some((_, bytes)) = self.in_flight.pop_front_if(|(through, _)| *through <= self.confirmed) {
            self.in_flight_bytes -= bytes;
        }
        if let Some(reseed) = &mut self.reseed {
            reseed.note_progress(progress.reseed);
        }
        if let Some(reseed) = self.reseed.take_if(|reseed| reseed.is_done(progress.confirmed)) {
            self.complete_before = reseed.complete_before(progress.confirmed);
            return true;
        }
        progress.gap > self.rewound_at
    }

    pub fn has_room(&self, tuning: &Tuning) -> bool {
        self.in_flight_bytes < tuning.in_flight_bytes_max
    }

    /// Whether the holder is waiting for something, now that the site's mark is `mark`. Ordinary records go with a mark.
    pub fn has_news(&self, has_records: bool, mark: Tick, last_tide: Tick, tuning: &Tuning) -> bool {
        let passes_tide = self.mark < last_tide && last_tide <= mark;
        let has_new_mark = passes_tide || mark.since(self.mark) >= tuning.mark_interval / 2;
        self.urgent > self.sent || has_new_mark && (self.needs_marks || has_records)
    }

    /// Whether it is time for a packet, even an empty one, so that the holder can tell if any was lost.
    pub fn is_quiet(&self, now: Moment, tuning: &Tuning) -> bool {
        now.since(self.sent_at) >= tuning.heartbeat * 3 / 2
    }

    /// Returns what `packet`, with its `bytes` of records, follows on from.
    pub fn note_sent(&mut self, now: Moment, packet: &Packet, bytes: usize, outbox: &Outbox) -> StreamNumber {
        let after = self.after;
        (self.sent, self.mark, self.sent_at) = (packet.through, packet.mark, now);
        if packet.through != outbox.last {
            self.urgent = outbox.last;
        }
        if bytes > 0 {
            self.after = packet.through;
            self.in_flight.push_back((packet.through, bytes));
            self.in_flight_bytes += bytes;
        }
        after
    }

    /// Goes back to where the holder last said that it stood. [`super::Sender::begin_reseeds`] must look before any more is
    /// sent, since the records from there on may be gone.
    pub fn rewind(&mut self, now: Moment, outbox: &Outbox) {
        (self.sent, self.after, self.urgent) = (self.accepted, self.accepted, outbox.last);
        (self.mark, self.rewound_at, self.in_flight_bytes) = (Tick(0), now, 0);
        self.in_flight.clear();
    }
}
