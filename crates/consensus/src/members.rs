//! Which incarnation of each other member this node is talking to, and whether it is within reach.
//!
//! An *incarnation* is one life of a node's process. Every message travels in an [`Envelope`] that names the incarnations
//! of its sender and of its receiver, and is dropped unless both are current. So nothing that a member promised before a
//! restart is counted once the restart is known, and nothing that was said to the earlier incarnation reaches the later.
//!
//! Members learn all this from *hellos*, which each sends to every other [at every heartbeat or two](crate::beat). A hello echoes the time of
//! the last one that came the other way, which proves that the link works in both directions.
//!
//! This is also where the final state of a member that stopped gracefully is kept. It becomes a *voucher* for that
//! member's next incarnation only if no other incarnation can have taken part in Raft in between. To be sure of that,
//! the keeper must hear of every incarnation that does. A census includes the keeper; and in a group of three, a leader
//! admits an incarnation only after the third member has had a hello that names it.

use std::collections::BTreeMap;
use std::time::Duration;

use minicbor::{Decode, Encode};
use tidemark_base::Moment;

use crate::census::Report;
use crate::recovery::FinalState;
use crate::seats::Seat;
use crate::wire::Message;
use crate::{LogId, Output, StoreCondition};

/// Two other incarnations are as bad for a voucher as any greater number.
const RIVALS_MAX: usize = 3;

/// One life of a node, from a start to the next stop or crash. It is random, since an old disk would repeat a counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct Incarnation(pub u64);

#[derive(Clone, Debug, Encode, Decode)]
pub struct Envelope {
    #[n(0)]
    pub(crate) from: Incarnation,
    #[n(1)]
    pub(crate) to: Option<Incarnation>,
    #[n(2)]
    pub(crate) message: Message,
    /// The sender's table of [seats](crate::seats). A hello has it in its report instead.
    #[cbor(n(3), default)]
    pub(crate) seats: Vec<Seat>,
}

impl Envelope {
    /// Those of its sender and, if the sender knows it, of its receiver.
    pub fn incarnations(&self) -> (Incarnation, Option<Incarnation>) {
        (self.from, self.to)
    }

    /// Whether this is one of the messages that every member sends to every other at each heartbeat.
    pub fn is_hello(&self) -> bool {
        matches!(self.message, Message::Hello(_))
    }
}

#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct Hello {
    #[n(0)]
    pub sent: Moment,
    /// When the receiver's latest hello was sent. It shows that messages get through both ways.
    #[n(1)]
    pub echo: Moment,
    #[n(2)]
    pub condition: Condition,
    #[n(3)]
    pub wants_admission: bool,
    #[n(4)]
    pub has_joined: bool,
    /// By member, the incarnation that the sender is talking to.
    #[n(5)]
    pub incarnations: Vec<Option<Incarnation>>,
    /// The sender has stopped gracefully, and asks the receiver to keep this.
    #[n(6)]
    pub final_state: Option<FinalState>,
    /// Where the receiver's previous incarnation stopped.
    #[n(7)]
    pub voucher: Option<FinalState>,
    /// The holder of the receiver's seat is within the sender's reach.
    #[cbor(n(8), default)]
    pub reaches_seat_holder: bool,
}

/// What a member says of itself.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(crate) struct Condition {
    #[n(0)]
    pub report: Report,
    #[n(1)]
    pub is_disk_full: bool,
    /// It is about to stop, and will not lead.
    #[n(2)]
    pub is_leaving: bool,
    #[n(3)]
    pub store: StoreCondition,
    /// It neither leads nor stands in the term of its report, and so never will.
    #[n(4)]
    #[cbor(default)]
    pub is_following: bool,
    #[n(5)]
    #[cbor(default)]
    pub is_disk_hung: bool,
    /// It will soon have synced the seats of its report, and a claim must wait for that.
    #[n(6)]
    #[cbor(default)]
    pub is_saving_seats: bool,
}

impl Condition {
    /// Whether it asks nothing of the others.
    pub fn is_sound(self) -> bool {
        let has_store = self.store.is_usable && self.store.stalled_for.is_zero();
        self.report.is_voter && has_store && self.can_save() && !self.is_leaving && !self.is_saving_seats
    }

    pub fn can_save(self) -> bool {
        !self.is_disk_full && !self.is_disk_hung
    }

    /// Whether its next process may know nothing of a claim, although its disk is not one that a census of `group` counts as lost.
    pub fn may_forget(self, group: Option<LogId>) -> bool {
        let state = self.report.state;
        !self.can_save() || state.log_id.is_none() && (group.is_none() || state.is_complete)
    }
}

pub(crate) struct Members {
    own: u8,
    incarnation: Incarnation,
    silence: Duration,
    /// By member. This node's own slot stays empty.
    known: Vec<Option<Member>>,
    /// By member: the incarnations besides the known one that may be later than it, and when each was last heard of.
    rivals: Vec<BTreeMap<Incarnation, Moment>>,
}

struct Member {
    incarnation: Incarnation,
    known_since: Moment,
    /// Its latest hello, which it sent after it had heard from this incarnation.
    hello: Hello,
    /// The final state of the incarnation just before this one.
    voucher: Option<FinalState>,
}

impl Members {
    pub fn new(own: u8, size: u8, incarnation: Incarnation, silence: Duration) -> Self {
        let (known, rivals) = (0..size).map(|_| (None, BTreeMap::new())).unzip();
        Self { own, incarnation, silence, known, rivals }
    }

    pub fn size(&self) -> usize {
        self.known.len()
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    pub fn others(&self) -> impl Iterator<Item = u8> + use<> {
        let own = self.own;
        (0..self.known.len() as u8).filter(move |&member| member != own)
    }

    pub fn majority(&self) -> usize {
        self.known.len() / 2 + 1
    }

    pub fn incarnation_of(&self, member: u8) -> Option<Incarnation> {
        Some(self.get(member)?.incarnation)
    }

    pub fn condition(&self, member: u8) -> Option<Condition> {
        Some(self.get(member)?.hello.condition)
    }

    pub fn is_voter(&self, member: u8) -> bool {
        self.condition(member).is_some_and(|it| it.report.is_voter)
    }

    /// When the latest of this node's hellos that `member` has echoed was sent.
    pub fn answered_at(&self, member: u8) -> Option<Moment> {
        Some(self.get(member)?.hello.echo)
    }

    /// Whether `member` has had a hello that was sent at `moment` or later.
    pub fn has_heard_since(&self, member: u8, moment: Moment) -> bool {
        self.answered_at(member) >= Some(moment)
    }

    /// Whether every member that could be keeping a final state for `member` has been told of its current incarnation.
    pub fn has_announced(&self, member: u8) -> bool {
        let Some(known) = self.get(member) else { return false };
        let is_told = |other| other == member || self.has_heard_since(other, Moment(known.known_since.0 + 1));
        self.size() != 3 || self.others().all(is_told)
    }

    /// Which processes say where this node's previous incarnation stopped. Only those count that knew its `seat`
    /// as it is now, since another process may have taken that since they spoke. Nor does one that has stopped, since a
    /// census goes on without it.
    pub fn vouchers(&self, seat: Seat) -> impl Iterator<Item = (Incarnation, FinalState)> {
        let knows_seat = move |it: &&Member| it.hello.condition.report.state.seats.of(self.own) == seat;
        let running = self.known.iter().flatten().filter(|it| it.hello.has_joined);
        running.filter(knows_seat).filter_map(|it| Some((it.incarnation, it.hello.voucher?)))
    }

    pub fn vouches_for(&self, member: u8) -> bool {
        self.get(member).is_some_and(|known| known.voucher.is_some())
    }

    /// Any other process has joined, or wants to.
    pub fn has_stopped(&self, member: u8) -> bool {
        self.get(member).is_some_and(|known| !known.hello.has_joined && !known.hello.wants_admission)
    }

    pub fn is_admitted(&self, member: u8) -> bool {
        self.get(member).is_some_and(|known| known.hello.has_joined && !known.hello.wants_admission)
    }

    pub fn is_reachable(&self, now: Moment, member: u8) -> bool {
        self.get(member).is_some_and(|known| now.since(known.hello.echo) < self.silence)
    }

    pub fn reaches_majority(&self, now: Moment) -> bool {
        1 + self.others().filter(|&member| self.is_reachable(now, member)).count() >= self.majority()
    }

    /// The last time at which a majority is known to have been there, and to have heard this node.
    pub fn majority_at(&self, now: Moment) -> Moment {
        let echoes = || self.known.iter().flatten().map(|known| known.hello.echo);
        let is_backed = |&at: &Moment| 1 + echoes().filter(|&echo| echo >= at).count() >= self.majority();
        echoes().chain([now]).filter(is_backed).max().unwrap_or_default()
    }

    /// Takes in a hello, and says whether it comes from what is now the member's current incarnation.
    ///
    /// An incarnation replaces the known one only by echoing a hello sent since the known one was adopted. Any earlier
    /// one had died by then, so a delayed message of its own cannot bring it back.
    pub fn hear(&mut self, now: Moment, member: u8, envelope: &Envelope, hello: &Hello) -> bool {
        self.hear_of(now, member, envelope.from);
        for other in self.others().filter(|&other| other != member) {
            if let Some(&Some(incarnation)) = hello.incarnations.get(usize::from(other)) {
                self.hear_of(now, other, incarnation);
            }
        }
        if envelope.to != Some(self.incarnation) {
            return false;
        }
        // A process that is stopping can outlive its replacement's start, so its hellos do not show that it is the latest.
        let is_stopping = hello.final_state.is_some();
        let rivals = &mut self.rivals[usize::from(member)];
        match &mut self.known[usize::from(member)] {
            Some(known) if known.incarnation == envelope.from => {
                if hello.sent >= known.hello.sent {
                    known.hello = hello.clone();
                }
            }
            Some(known) if hello.echo <= known.known_since => return false,
            _ if is_stopping => return false,
            slot => {
                let is_next = rivals.keys().all(|&rival| rival == envelope.from);
                let voucher = slot.as_ref().and_then(|known| known.hello.final_state).filter(|_| is_next);
                #[cfg(debug_assertions)]
                let voucher = match crate::Mistake::VouchTwice.is_planted() {
                    true => slot.as_ref().and_then(|known| known.hello.final_state.or(known.voucher)),
                    false => voucher,
                };
                *slot = Some(Member { incarnation: envelope.from, known_since: now, hello: hello.clone(), voucher });
            }
        }
        // The sender was alive after the moment that it echoes, so any other incarnation heard of by then is earlier.
        rivals.retain(|&rival, heard_at| rival != envelope.from && (is_stopping || *heard_at >= hello.echo));
        true
    }

    /// `holder` has `member`'s seat, and is not the known incarnation. It is a rival until that one shows that it is the later.
    pub fn note_holder(&mut self, member: u8, holder: Incarnation) {
        if let Some(known) = &mut self.known[usize::from(member)] {
            known.voucher = None;
        }
        if !self.rivals[usize::from(member)].contains_key(&holder) {
            self.hear_of(Moment(0), member, holder);
        }
    }

    /// Addresses `hello` to the member's known incarnation, or else to a `newcomer` that sent one at the given moment.
    pub fn address_hello(&self, member: u8, newcomer: Option<(Incarnation, Moment)>, hello: Hello) -> Output {
        let to = newcomer.or(self.get(member).map(|known| (known.incarnation, known.hello.sent)));
        let message = Message::Hello(Box::new(Hello {
            echo: to.map_or(Moment(0), |(_, sent)| sent),
            incarnations: self.known.iter().map(|known| known.as_ref().map(|known| known.incarnation)).collect(),
            voucher: self.get(member).filter(|_| newcomer.is_none()).and_then(|known| known.voucher),
            ..hello
        }));
        self.envelope(member, to.map(|(incarnation, _)| incarnation), message, &[])
    }

    /// `None` while no incarnation of that member is known.
    pub fn address(&self, member: u8, message: Message, seats: &[Seat]) -> Option<Output> {
        Some(self.envelope(member, Some(self.incarnation_of(member)?), message, seats))
    }

    pub fn accepts(&self, member: u8, envelope: &Envelope) -> bool {
        self.is_current(member, envelope.from, envelope.to)
    }

    pub fn is_current(&self, member: u8, from: Incarnation, to: Option<Incarnation>) -> bool {
        to == Some(self.incarnation) && self.incarnation_of(member) == Some(from)
    }

    fn hear_of(&mut self, now: Moment, member: u8, incarnation: Incarnation) {
        if self.incarnation_of(member) == Some(incarnation) {
            return;
        }
        let rivals = &mut self.rivals[usize::from(member)];
        rivals.insert(incarnation, now);
        if rivals.len() > RIVALS_MAX {
            let (&oldest, _) = rivals.iter().min_by_key(|(_, heard_at)| **heard_at).expect("there are several");
            rivals.remove(&oldest);
        }
    }

    fn envelope(&self, member: u8, to: Option<Incarnation>, message: Message, seats: &[Seat]) -> Output {
        Output::Send { to: member, envelope: Envelope { from: self.incarnation, to, message, seats: seats.to_vec() } }
    }

    fn get(&self, member: u8) -> Option<&Member> {
        self.known.get(usize::from(member))?.as_ref()
    }
}
