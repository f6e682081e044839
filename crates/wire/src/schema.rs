//! How sites agree on the control log, which has the schema and the placement: one instance of Paxos for each entry, in which every site is an acceptor.
//!
//! `core/src/leader/control/schema/mod.rs` tells the whole story. Any message may be lost, repeated or late.

use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, Keys, NodeId, Position, SiteId, Span, Tick, adapter};
use tidemark_consensus::Term;

use crate::change::Decree;
use crate::piece::COUNT_MAX;
use crate::promises::FenceId;
pub use crate::stream::ChangeNumber;
use crate::stream::{StreamId, Update};

/// An entry of the control log: what one transaction wrote to the catalog. Its position identifies it.
///
/// One that writes nothing is *void*. It is no transaction, and only uses up its number, so that the fences for that number are
/// lifted. It repeats the position of the change before, and may carry a decree. Only a decree changes the voters.
#[derive(Clone, Debug, Encode, Decode)]
pub struct SchemaChange {
    /// The transaction ran under all the changes before this number, so it is valid under no other.
    #[n(0)]
    pub number: ChangeNumber,
    /// The site that ran it.
    #[n(1)]
    pub origin: SiteId,
    #[n(2)]
    pub catalog: Update,
    /// The sites of which a majority decides the next change.
    #[n(3)]
    pub voters: Vec<SiteId>,
    /// What else the transaction wrote that other sites hold. If that is large, this only names its pieces, which every
    /// holder has already. A holder uses it only if the origin is lost before its stream has brought the rows.
    #[n(4)]
    pub rows: Option<Update>,
    #[n(5)]
    pub decree: Option<Decree>,
}

/// A change as it travels and is stored, with the word of a site that may change the schema.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Attested {
    #[cbor(n(0), with = "adapter")]
    pub change: Arc<SchemaChange>,
    /// Absent if nodes have no certificates.
    #[n(1)]
    pub signature: Option<Signature>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Signature {
    #[n(0)]
    pub signer: NodeId,
    #[cbor(n(1), with = "adapter")]
    pub bytes: Bytes,
}

/// One attempt to decide a change. No two leaders share one, and a leader never uses one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Ballot {
    #[n(0)]
    pub round: u64,
    #[n(1)]
    pub site: SiteId,
    #[n(2)]
    pub term: Term,
}

/// What a site has said about the change after the last that it adopted.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Vote {
    /// It accepts nothing under a lower ballot.
    #[n(0)]
    pub promised: Option<Ballot>,
    #[n(1)]
    pub accepted: Option<(Ballot, Attested)>,
}

/// The keys of the catalog that a site means to write in the next change. It replaces any fence of that site's with a lower id, so
/// one with no keys is a withdrawal.
#[derive(Clone, Debug, Encode, Decode)]
pub struct CatalogFence {
    #[n(0)]
    pub id: FenceId,
    /// Rising, and disjoint.
    #[cbor(n(1), with = "adapter")]
    pub keys: Arc<[Span]>,
}

/// What a site's log says about the schema.
#[derive(Clone, Debug, Encode, Decode)]
pub enum SchemaEvent {
    /// A transaction of this site has run to its end. Its `rows` commit if `proposal` is decided, and otherwise never.
    #[n(0)]
    Prepare {
        #[n(0)]
        proposal: Attested,
        #[n(1)]
        rows: Update,
        /// When its client's own timeout ends, in the time that the sites share.
        #[n(2)]
        timeout_at: Option<Tick>,
    },
    #[n(1)]
    Promise(#[n(0)] Ballot),
    #[n(2)]
    Accept(#[n(0)] Ballot, #[n(1)] Attested),
    /// The next change has been decided. Transactions that run here from now on see it, if they are above its position.
    #[n(3)]
    Adopt(#[n(0)] Attested),
    /// The site grants a fence to the site that is named, which may be itself. It starts above every position used so far.
    #[n(4)]
    Fence(#[n(0)] SiteId, #[n(1)] CatalogFence),
    /// This site may change the schema no longer, but what it has proposed or decided until now still counts.
    #[n(5)]
    Demote(#[n(0)] SiteId),
}

/// Between the leaders of any two sites.
#[derive(Clone, Debug, Encode, Decode)]
pub struct SchemaMessage {
    #[n(0)]
    pub stream_id: StreamId,
    /// The last change that the sender has adopted. A ballot or a vote is about the one after it.
    #[n(1)]
    pub adopted: ChangeNumber,
    #[n(2)]
    pub content: Content,
}

#[derive(Clone, Debug, Encode, Decode)]
pub enum Content {
    /// Asks for a report, and with a ballot also for a promise.
    #[n(0)]
    Solicit(#[n(0)] Option<Ballot>),
    #[n(1)]
    Propose(#[n(0)] Ballot, #[n(1)] Attested),
    /// The answer to those two. All of it is committed in the sender's log.
    #[n(2)]
    Report(#[n(0)] Report),
    /// Consecutive changes that have been decided.
    #[n(3)]
    Decided(#[n(0)] Vec<Attested>),
    /// Asks for a fence, and for a report.
    #[n(4)]
    Fence(#[n(0)] CatalogFence),
    /// The sender is still at work on the change for which it has asked for a fence.
    #[n(5)]
    Renew,
    /// The sender has a fence that is no longer renewed, and asks for the next number to be decided somehow.
    #[n(6)]
    Plead,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Report {
    /// Above this tick, the sender runs nothing under an older schema than the one that it has adopted.
    #[n(0)]
    pub adopted_by: Tick,
    #[n(1)]
    pub promised: Option<Ballot>,
    #[n(2)]
    pub accepted: Option<Ballot>,
    /// What it accepted. Only the site whose ballot it has promised is told, and only if that ballot is a later one.
    #[n(3)]
    pub proposal: Option<Attested>,
    /// The receiver's fence at the sender, with the last tick before its start.
    #[n(4)]
    pub fence: Option<(FenceId, Tick)>,
}

impl SchemaChange {
    pub fn position(&self) -> Position {
        self.catalog.position
    }

    pub fn is_void(&self) -> bool {
        self.catalog.writes.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.catalog.bytes()
            + self.rows.as_ref().map_or(0, Update::bytes)
            + self.decree.as_ref().map_or(0, Decree::bytes)
    }

    /// Whether `catalog` writes the catalog and nothing else, and `rows` none of it. Nothing may be done with a peer's change
    /// until this holds, and with its decree until [`Decree::is_well_formed`] does.
    pub fn is_well_formed(&self) -> bool {
        let is_catalog = |key: &[u8]| key.len() >= Fragment::BYTES && Fragment::of(key).is_catalog();
        let is_row = |key: &[u8]| key.len() >= Fragment::BYTES && !Fragment::of(key).is_schema();
        let are_rows = |rows: &Update| {
            rows.position == self.position()
                && rows.writes.iter().all(|write| is_row(&write.key) && write.number <= COUNT_MAX)
                && rows.staged().iter().all(|it| !it.fragment.is_schema() && it.deleted <= COUNT_MAX)
        };
        self.catalog.writes.iter().all(|write| is_catalog(&write.key) && write.number <= COUNT_MAX)
            && self.catalog.manifest.is_none()
            && (self.position().is_prepared() || self.is_void())
            && !self.voters.is_empty()
            && self.rows.iter().all(are_rows)
            && (self.decree.is_none() || self.is_void())
    }
}

impl CatalogFence {
    pub fn overlaps(&self, keys: Keys) -> bool {
        let (Keys::One(start) | Keys::Span(start, _)) = keys;
        self.keys.get(self.keys.partition_point(|span| &span.end[..] <= start)).is_some_and(|it| keys.overlaps(it))
    }

    /// Whether it has each of `keys`, which are single keys like its own.
    pub fn covers(&self, keys: &[Span]) -> bool {
        keys.iter().all(|key| self.keys.binary_search(key).is_ok())
    }
}

impl SchemaEvent {
    /// Roughly what it adds to an entry.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Prepare { proposal, rows, .. } => proposal.change.bytes() + rows.bytes(),
            Self::Promise(_) | Self::Demote(_) => 0,
            Self::Fence(_, fence) => fence.keys.iter().map(|span| span.start.len() + span.end.len()).sum(),
            Self::Accept(_, it) | Self::Adopt(it) => it.change.bytes(),
        }
    }
}
