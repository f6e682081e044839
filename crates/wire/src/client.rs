//! What a client asks of its site, and what it gets back.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, OwnerId, Position, Rank, SiteId, Stop, Summary, Tick, WaitedRead, adapter};

/// The driver's name for a request. It must not repeat while the node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct Ticket(pub u64);

/// A transaction that can write. Any node takes it; the leader runs it, at the site's present.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Request {
    /// For the [`tidemark_base::Executor`].
    #[cbor(n(0), with = "adapter")]
    pub program: Bytes,
    #[n(1)]
    pub freshness: Freshness,
    /// The client's `statement_timeout`. Without one, waits for other nodes end after `Tuning::wait_max`.
    #[n(2)]
    pub timeout: Option<Duration>,
    #[n(3)]
    pub queueing: Option<Queueing>,
    /// Eager peers that it is already known to need. If one is lost it is refused, whatever else a run would find.
    #[n(4)]
    pub peers: Vec<SiteId>,
    /// With [`Queueing::Join`]: the block has lost to a conflict, and is about to start again. It also queues for the rows
    /// that the program would write, and its lease is long enough for all its statements.
    #[cbor(n(5), default)]
    pub is_retry: bool,
    /// How long the retry may need from its first statement to its COMMIT. The leader keeps the lease within its own bounds.
    /// With [`Queueing::Leave`]: how soon the client is expected to ask for the same rows again.
    #[n(6)]
    pub lease: Option<Duration>,
    /// For a retry that need not have all its rows to itself from the start.
    #[n(7)]
    pub uses: Option<Box<RowUses>>,
    /// Its client has had answers from this transaction, so it waits at no door.
    #[cbor(n(8), default)]
    pub is_under_way: bool,
    /// If it is long and meets conflicts, it would rather be refused than hold up many other writes.
    #[cbor(n(9), default)]
    pub yields: bool,
    /// A leader of 9dc97aed cannot decode a request with a gap here.
    #[n(10)]
    pub unused: tidemark_base::adapter::Unused<bool>,
    /// Whose share of the leader's threads a long run counts against. None is the founder, or the node itself.
    #[n(20)]
    pub sender: Option<Sender>,
    /// Whether the answer waits for the standby. If that has not confirmed it, [`Finished::absent`] is not empty.
    #[cbor(n(21), default)]
    pub awaits_standby: bool,
    #[n(24)]
    pub reliance: Option<Box<Reliance>>,
    /// With a reliance on reads that the block has yet to make: it is answered once those could be made and committed at once.
    /// From format 12 on.
    #[n(27)]
    pub window: Option<Box<Window>>,
    /// The reliance of this block's request for a window, which was granted. Every later position is recent enough for those reads.
    #[n(28)]
    pub confirmed: Option<Box<CopiesRead>>,
    /// Whether it takes or ends claims on rows. It then waits for no company in the log, and is not run ahead only to save the
    /// leader's thread, since all of a queue's workers read its head.
    #[n(29)]
    pub has_claims: Option<()>,
    /// With the lease of a last try: its client was prompt in the try before.
    #[n(30)]
    pub is_prompt: Option<()>,
    /// The other site at which it is to run. Only its [`Terms`](crate::forwarding::Terms) go with its program.
    #[cbor(skip)]
    pub forward_to: Option<SiteId>,
}

/// A block that wants to begin at a stop of the late clock, and to commit there. It gives its pass up with [`Queueing::Leave`].
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Window {
    #[n(0)]
    pub locker: LockerId,
    /// Those that it expects to be shown, and then to write. A [`RowGrant`] says whether it has them.
    #[cbor(n(1), with = "adapter")]
    pub rows: Vec<Bytes>,
    /// The percentage of its remaining calls that come before it reads one of those, or a partner's late row.
    #[cbor(n(2), default)]
    pub prelude: u8,
    /// Whether it has lost a try. It then goes ahead of the others, since a third would hold the clock.
    #[cbor(n(3), default)]
    pub is_retry: bool,
}

/// What an open block has read on its own node. The request's position must be as recent as if its program had read that.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Reliance {
    #[n(0)]
    pub reads: CopiesRead,
    /// The block, if it has a place in the queues for rows. The clock may be standing still for it.
    #[n(1)]
    pub locker: Option<LockerId>,
    /// Whether the block allows no lag and may go on to read any copy, so that every writer is asked. It counts from format 12.
    #[n(2)]
    pub may_read_more: Option<bool>,
    /// Set if the request asks only how far the site's own rows have got.
    #[n(3)]
    pub is_only_question: Option<()>,
}

impl Request {
    /// That writes nothing and relies on no other site, so it is answered also where the disk is full.
    pub fn asks_only_for_present(&self) -> bool {
        self.reliance.as_ref().is_some_and(|it| it.is_only_question.is_some())
    }
}

/// Fragments that other sites write, each with a summary that was read of its rows, or none for whole rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct CopiesRead(
    #[n(0)] BTreeSet<(Fragment, Option<Summary>)>,
    /// Those of which only a later `_version` was seen. That needs no confirming, but may be the work of the request's first try.
    #[cbor(skip)]
    BTreeSet<Fragment>,
);

impl CopiesRead {
    /// With this many listed, a read counts as one of whole rows.
    const SUMMARIES_MAX: usize = 64;

    pub fn add(&mut self, fragment: Fragment, summary: Option<&Summary>) {
        self.0.insert((fragment, summary.filter(|_| self.0.len() < Self::SUMMARIES_MAX).cloned()));
    }

    pub fn add_glimpses(&mut self, fragments: impl IntoIterator<Item = Fragment>) {
        self.1.extend(fragments);
    }

    pub fn glimpses(&self) -> impl Iterator<Item = Fragment> {
        self.1.iter().copied()
    }

    /// Returns whether any of `other` is new.
    pub fn merge(&mut self, other: &Self) -> bool {
        let count = self.0.len();
        self.0.extend(other.0.iter().cloned());
        self.0.len() > count
    }

    /// Whether a position that is recent enough for these is so for a read of `summary` from `fragment`.
    pub fn covers(&self, fragment: Fragment, summary: Option<&Summary>) -> bool {
        let awaited = |summary: &Summary| summary.awaited().unwrap_or_else(|| summary.clone());
        let has_all = |read: &Summary| summary.is_some_and(|it| awaited(read).covers(&awaited(it)));
        self.iter().any(|(of, read)| of == fragment && read.is_none_or(has_all))
    }

    pub fn iter(&self) -> impl Iterator<Item = (Fragment, Option<&Summary>)> {
        self.0.iter().map(|(fragment, summary)| (*fragment, summary.as_ref()))
    }
}

/// What a failed block did with some of the rows that it wrote. It only bears on who waits for whom.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct RowUses {
    /// No answer showed these to its client.
    #[cbor(n(0), with = "adapter")]
    pub blind: Vec<Bytes>,
    /// These were first shown by one of its later statements. The retry can ask for them again when it gets there.
    #[cbor(n(1), with = "adapter")]
    pub deferrable: Vec<Bytes>,
}

/// What a block must know about the rows that it has been given.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RowGrant {
    /// The rows that it has not been given with its lease or its window. See [`RowUses::deferrable`].
    #[cbor(n(0), with = "adapter")]
    pub deferred: Vec<Bytes>,
    /// Whether its window is not open yet. Its rows may change until its partners' marks have come.
    #[cbor(n(1), default)]
    pub is_ahead: bool,
}

/// A role, as far as sharing goes. It has no bearing on what the transaction may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Sender {
    #[n(0)]
    pub role: u32,
    /// Whether it may write only through grants on single objects, as a terminal does.
    #[n(1)]
    pub is_confined: bool,
}

/// Tells the members of a site that a block wants some rows. It gets no answer, and may be lost.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RowRequest {
    #[n(0)]
    pub locker: LockerId,
    #[cbor(n(1), with = "adapter")]
    pub keys: Vec<Bytes>,
    /// Its node has found them free, and has given them to it. The leader makes others queue behind it.
    #[n(2)]
    pub is_granted: bool,
}

/// Names a *locker*: an open BEGIN...COMMIT that has a place in its site's queues for rows. Drawn at random; a clash would cost only a retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct LockerId(pub u64);

/// What a request means to the queues behind `SELECT ... FOR UPDATE`. They save retries, and promise nothing.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Queueing {
    /// Run only once the locker is first for these rows and could write them, and then keep its place for a while.
    /// It gives up its place for any others. The program writes nothing, and shows what else the block reads.
    #[n(0)]
    Join(#[n(0)] LockerId, #[cbor(n(1), with = "adapter")] Vec<Bytes>),
    /// Give up the locker's place when this request ends.
    #[n(1)]
    Leave(#[n(0)] LockerId),
}

/// What a client demands of a transaction's view. The transaction waits for it, or else is refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Freshness {
    #[n(0)]
    pub max_lag: Option<Duration>,
    #[n(1)]
    pub after: Option<Position>,
}

impl Freshness {
    /// Demands that meet both these and `other`.
    pub fn and(self, other: Self) -> Self {
        Self { max_lag: self.max_lag.into_iter().chain(other.max_lag).min(), after: self.after.max(other.after) }
    }

    /// Whether it allows no lag at all. The clocks cannot show that of another site's rows, so their writer is asked.
    pub fn wants_present(self) -> bool {
        self.max_lag == Some(Duration::ZERO)
    }

    /// The oldest position that will do for a transaction that began at `began`.
    pub fn floor(self, began: Tick) -> Position {
        let by_lag = self.max_lag.map(|lag| Position::start_of(began - lag, Rank(0)));
        by_lag.max(self.after).unwrap_or(Position::MIN)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Outcome {
    /// The program ran to its end, and a majority has synced what it did. The published view includes it.
    #[n(0)]
    Finished(#[n(0)] Finished),
    /// It had no effect, and never will.
    #[n(1)]
    Refused(#[n(0)] Refusal),
    /// A failure inside this site hides what became of it (`40003`).
    #[n(2)]
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Finished {
    #[cbor(n(0), with = "adapter")]
    pub answer: Bytes,
    #[n(1)]
    pub position: Position,
    /// How far its view was behind the moment it began.
    #[n(2)]
    pub lag: Duration,
    #[n(3)]
    pub waited_for: Vec<SiteId>,
    /// If it wrote the schema or a table under `await_holders`, the sites that have not confirmed that.
    #[cbor(n(4), default)]
    pub absent: Vec<SiteId>,
    #[n(5)]
    pub grant: Option<Box<RowGrant>>,
    /// For [`Reliance::may_read_more`]: the copies that the position may be too old for, each with a writer that has not answered.
    #[n(10)]
    pub unconfirmed: Option<Vec<(OwnerId, SiteId)>>,
    #[n(11)]
    pub waited_read: Option<Box<WaitedRead>>,
    #[n(12)]
    pub strain: Option<Strain>,
    /// Set by the gateway if only single nodes or copies of the `absent` sites lack it.
    #[cbor(skip)]
    pub is_at_each_site: bool,
}

/// The leader asks the nodes to send less. See `core/src/leader/commit/strain.rs`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Strain {
    /// Of whatever brings it the most work.
    #[n(0)]
    pub of_site: bool,
    /// Of transactions like this one.
    #[n(1)]
    pub of_kind: bool,
    /// Of wide writes, for a holder's sake.
    #[n(2)]
    pub of_wide: bool,
    /// This asks for nothing. It tells the node that transactions like this one are wide writes.
    #[n(3)]
    pub is_wide: bool,
    /// What this one has cost, so that the node can tell which kinds are to blame.
    #[n(4)]
    pub work: Option<u32>,
    /// All that the leader does in a second, whoever has caused it, divided by the number of its site's nodes.
    #[n(5)]
    pub work_per_node: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Refusal {
    /// An eager peer, or this site's own majority, is out of reach (`55T01`).
    #[n(0)]
    Unreachable(#[n(0)] SiteId),
    /// A copy is too far behind, because of `site` (`55T02`). With no owner, it is the site's own clock.
    #[n(1)]
    Behind {
        #[n(0)]
        owner: Option<OwnerId>,
        #[n(1)]
        site: SiteId,
        #[n(2)]
        lag: Duration,
    },
    /// Shed before it ran (`53T01`).
    #[n(2)]
    Overloaded,
    /// `53100`.
    #[n(3)]
    DiskFull,
    /// Its time ran out, or it was cancelled (`57014`).
    #[n(4)]
    TimedOut,
    /// The run could not go on: `55T03`, `42501`, `54000` and the like.
    #[n(5)]
    Stopped(#[n(0)] Stop),
    /// The position that a reader named is no longer kept (`55T02`).
    #[n(6)]
    Expired(#[n(0)] Position),
    /// These sites are out of reach, and too few are left to decide a change of the schema (`55T01`).
    #[n(7)]
    SitesAway(#[n(0)] Vec<SiteId>),
    /// It is long, and could commit only by holding up many other writes (`57014`). See [`Request::yields`].
    #[n(12)]
    InTheWay,
    /// It would write, and asks for a standby that the site does not have (`55000`).
    #[n(13)]
    NoStandby,
    /// All of the site's nodes have restarted, and these sites have yet to answer (`55T01`). It never leaves its node.
    #[n(20)]
    Restarted(#[n(0)] Vec<String>),
    /// It was forwarded to a site that takes no writes from its own (`42501`). It is never in a log.
    #[n(30)]
    NotAccepted,
    /// Another may have committed with a lock that conflicts with one of its own (`40001`). From format 13 on.
    #[n(40)]
    LockLost,
}
