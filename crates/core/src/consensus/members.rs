//! Which run of each other member this node is talking to, and whether it is there.
//!
//! Every message names the run of its sender and of its receiver, and is dropped unless both are current. So nothing
//! that a member promised before a restart is counted after the restart is known, and nothing said to the earlier
//! run is believed by the later.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{Moment, NodeId, Tick};

use super::wire::Letter;
use crate::message::Body;
use crate::{EntryId, Output, Term};

/// One run of a node, from a start to the next crash. Random, since an old disk would repeat a counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Incarnation(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Addressed {
    pub(super) from: Incarnation,
    to: Option<Incarnation>,
    pub(super) letter: Letter,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Hello {
    pub sent: Moment,
    /// When the receiver's latest hello was sent. It shows that messages get through both ways.
    pub echo: Moment,
    pub time: Option<Tick>,
    pub condition: Condition,
    pub wants_admission: bool,
}

/// What a member says of itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Condition {
    pub is_voter: bool,
    pub is_disk_full: bool,
    /// Whether its real data lies set aside as damaged, so that its log says nothing of what it once held.
    pub has_set_aside: bool,
    pub term: Term,
    pub last: EntryId,
}

pub(super) struct Members {
    node: NodeId,
    incarnation: Incarnation,
    silence: Duration,
    /// By member. This node's own place stays empty.
    known: Vec<Option<Member>>,
}

struct Member {
    incarnation: Incarnation,
    known_since: Moment,
    /// Its latest hello, which it sent after it had heard from this run.
    hello: Hello,
}

impl Members {
    pub fn new(node: NodeId, size: u8, incarnation: Incarnation, silence: Duration) -> Self {
        Self { node, incarnation, silence, known: (0..size).map(|_| None).collect() }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    pub fn others(&self) -> impl Iterator<Item = u8> + use<> {
        let own = self.node.member;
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

    pub fn is_admitted(&self, member: u8) -> bool {
        self.get(member).is_some_and(|known| !known.hello.wants_admission)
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

    /// Takes in a hello, and says whether it comes from what is now the member's current run.
    ///
    /// A run replaces the known one only by echoing a hello sent since the known one was adopted. An earlier run had
    /// died by then, so a stray message of its own cannot bring it back.
    pub fn hear(&mut self, now: Moment, member: u8, addressed: &Addressed, hello: &Hello) -> bool {
        if addressed.to != Some(self.incarnation) {
            return false;
        }
        match &mut self.known[usize::from(member)] {
            Some(known) if known.incarnation == addressed.from => {
                if hello.sent >= known.hello.sent {
                    known.hello = hello.clone();
                }
            }
            Some(known) if hello.echo <= known.known_since => return false,
            place => *place = Some(Member { incarnation: addressed.from, known_since: now, hello: hello.clone() }),
        }
        true
    }

    /// Addresses `hello` to the member's known run, or else to a `stranger` that sent one at the given moment.
    pub fn greeting(&self, member: u8, stranger: Option<(Incarnation, Moment)>, hello: Hello) -> Output {
        let to = stranger.or(self.get(member).map(|known| (known.incarnation, known.hello.sent)));
        let letter = Letter::Hello(Hello { echo: to.map_or(Moment(0), |(_, sent)| sent), ..hello });
        self.address(member, to.map(|(incarnation, _)| incarnation), letter)
    }

    /// `None` while no run of that member is known.
    pub fn seal(&self, member: u8, letter: Letter) -> Option<Output> {
        Some(self.address(member, Some(self.incarnation_of(member)?), letter))
    }

    pub fn open(&self, member: u8, addressed: Addressed) -> Option<Letter> {
        let is_current = addressed.to == Some(self.incarnation) && self.incarnation_of(member) == Some(addressed.from);
        is_current.then_some(addressed.letter)
    }

    fn address(&self, member: u8, to: Option<Incarnation>, letter: Letter) -> Output {
        Body::Member(Addressed { from: self.incarnation, to, letter }).to(NodeId { member, ..self.node })
    }

    fn get(&self, member: u8) -> Option<&Member> {
        self.known.get(usize::from(member))?.as_ref()
    }
}
