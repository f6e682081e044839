//! A change of placement, its steps, and the rows that fill its new copies.
//!
//! [`tidemark_base::Stage`] says what each stage means, and `core/src/leader/change` how the sites go through them.

use std::sync::Arc;

use minicbor::{Decode, Encode};
use tidemark_base::{
    Fragment, LayoutId, Moment, OwnerId, Placement, PlanSpec, Position, Sequence, SiteId, Stage, Survivor, TableId,
    Tick, adapter,
};
use tidemark_consensus::Term;

use crate::bookmark::Bookmark;
use crate::piece::{COUNT_MAX, StageId};
use crate::schema::ChangeNumber;
use crate::stream::{FeedEnd, Item, ReseedProgress, StreamNumber, Write};

/// Of two changes, the one with the greater id replaces the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct ChangeId {
    #[n(0)]
    pub number: u32,
    /// The site at which it was begun.
    #[n(1)]
    pub coordinator: SiteId,
}

/// If the two plans differ only in their numbers, it only undoes an unfinished change, and has the one step [`Stage::Settled`].
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Change {
    #[n(0)]
    pub old: PlanSpec,
    #[n(1)]
    pub new: PlanSpec,
    /// If the next change of a retirement is to follow without an operator's word: the plan whose order and routes it takes.
    #[n(2)]
    pub sequel: Option<PlanSpec>,
    /// The one in force, for a site that joins. No decree names the format in which a cluster has begun.
    #[n(3)]
    pub format: Option<tidemark_base::Format>,
    /// For the lost sites that it removes. Since format 11.
    #[n(4)]
    pub warrants: Option<tidemark_base::Warrants>,
}

/// One stage of one change. Later steps are greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Step {
    #[n(0)]
    pub change: ChangeId,
    /// Counts the change's steps. A stage may come again, if the change has had to go back to it.
    #[n(1)]
    pub serial: u32,
    #[n(2)]
    pub stage: Stage,
    /// A site adopts the step only once it can commit nothing more at or before this tick.
    #[n(3)]
    pub after: Tick,
    // The number 4 is spent.
}

/// What an entry of the control log says besides the schema.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Decree {
    /// Every site is to take this step. The change comes with the first of its steps that the log has.
    #[n(0)]
    Step(#[n(0)] Step, #[cbor(n(1), with = "adapter")] Option<Arc<Change>>),
    /// Every site has taken the last step of the change.
    #[n(1)]
    End,
    /// From here on a site may use this format, and no node may run a program that does not know it.
    #[n(9)]
    Format(#[n(0)] tidemark_base::Format),
}

/// A site goes by `step` from the next log entry on.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Adoption {
    #[n(0)]
    pub step: Step,
    /// With the first step of a change that the site adopts.
    #[cbor(n(1), with = "adapter")]
    pub change: Option<Arc<Change>>,
    /// Every table of which the site has rows, if the step removes any. Applying an entry reads no disk.
    #[n(2)]
    pub tables: Vec<TableId>,
    /// False in logs of format 9 and before, where a gathering emptied the copies that were behind at [`Stage::Clear`].
    #[cbor(n(3), default)]
    pub keeps_old_copies: bool,
    /// From format 11, at a site that has gone back to before a change: the copies whose fills it has lost. A reseed brings them.
    #[n(9)]
    pub unfilled: Option<Vec<(LayoutId, OwnerId)>>,
    /// Likewise: the writers whose rows it must not read until they have reseeded it.
    #[n(10)]
    pub lost_writers: Option<Vec<SiteId>>,
}

/// What a ping says of its sender's placement. All of it is committed there.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct PlacementReport {
    /// Of the placement that the sender's transactions go by.
    #[n(0)]
    pub number: u32,
    /// The last that it has adopted. `None` if the placement has never been changed.
    #[n(1)]
    pub step: Option<Step>,
    /// Its early clock, once it has done all that the step asks of it.
    #[n(2)]
    pub ready_at: Option<Tick>,
    /// Whether a site that it needs for the step does not answer.
    #[n(3)]
    pub is_hindered: bool,
    /// Whether it wants the receiver to fill its new copies now.
    #[n(4)]
    pub wants_fill: bool,
    /// The last chunk of that fill which it has stored.
    #[n(5)]
    pub filled: Option<ReseedProgress>,
    /// At [`Stage::Switch`], once it waits for nothing but other sites.
    #[n(10)]
    pub switched: Option<Switched>,
    /// From an heir to the site that hands over to it.
    #[n(12)]
    pub feeds: Option<InheritedFeeds>,
    /// With the ends of the sealed sites' streams alone. `None` while it is taking a step.
    #[n(13)]
    pub survivor: Option<Survivor>,
    /// What came with the chunk that `filled` or `feeds` names.
    #[n(14)]
    pub bookmark: Option<Box<Bookmark>>,
}

/// How much an heir has of the change feeds of the site that hands over to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum InheritedFeeds {
    /// The fill is not over.
    #[n(0)]
    Filling,
    /// All, up to this record of the stream.
    #[n(1)]
    Through(#[n(0)] StreamNumber),
    /// A reseed has dropped them, and they must be sent again.
    #[n(2)]
    Dropped(#[n(0)] Refill),
}

/// A fill of the feeds alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Refill {
    /// The record of the stream at which the reseed ended. It is the base of the chunks.
    #[n(0)]
    pub base: StreamNumber,
    /// The last that the heir has stored in its present step.
    #[n(1)]
    pub last_chunk: Option<ReseedProgress>,
}

/// What the other sites must know of one at the switch, to end a change without sites that have been lost.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Switched {
    /// The holders that have yet to confirm its stream.
    #[n(0)]
    pub awaited: Vec<SiteId>,
    /// Its early clock, or the newest version that it has of another site's if that is later.
    #[n(1)]
    pub clock: Tick,
}

/// Part of the rows that one writer has of another site's new copies.
#[derive(Clone, Debug, Encode, Decode)]
pub struct FillChunk {
    #[n(0)]
    pub change: ChangeId,
    #[n(1)]
    pub progress: ReseedProgress,
    /// Versions by any site, each as an update or as pieces and an update.
    #[n(2)]
    pub items: Vec<Item>,
    #[n(3)]
    pub end: Option<FillEnd>,
    /// The rows were written under this change of the schema, or earlier ones.
    #[n(4)]
    pub schema: ChangeNumber,
    /// Only after the chunk that has the `end` of the rows.
    #[cbor(n(5), default)]
    pub feed: Vec<EarlierChanges>,
    /// Whether the feeds have yet to end.
    #[cbor(n(6), default)]
    pub is_feed_due: bool,
    /// If the chunk is of a [`Refill`]. Each step starts that again.
    #[n(7)]
    pub refill_in: Option<Step>,
    /// Whether the items are the next updates of a lost site's stream, which the holder has missed.
    #[cbor(n(8), default)]
    pub is_missed: bool,
    #[n(9)]
    pub bookmark: Option<Box<Bookmark>>,
    /// As in a [`ReseedChunk`](crate::stream::ReseedChunk).
    #[n(10)]
    pub resumes: Option<Box<ReseedProgress>>,
    /// Likewise.
    #[n(11)]
    pub sent: Option<(Term, Moment)>,
}

/// What a chunk does to a copy of a lost site's rows that is being replaced.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Replacement {
    /// Its rows, which wait until all have come.
    #[n(0)]
    pub shelved: Vec<Item>,
    /// With the last of them: the fragments whose old rows go.
    #[n(1)]
    pub cleared: Vec<Fragment>,
}

/// Consecutive changes that one sequence of one writer has made to a fragment. A fill sends the latest first.
#[derive(Clone, Debug, Encode, Decode)]
pub struct EarlierChanges {
    #[n(0)]
    pub strand: (Fragment, SiteId, Sequence),
    /// Where the strand stood before them.
    #[n(1)]
    pub before: FeedEnd,
    #[n(2)]
    pub changes: Vec<(Position, Write)>,
    /// Whether it is one change whose value is left out, because earlier chunks have brought that in pieces.
    #[n(3)]
    pub is_staged: bool,
}

/// What a copy needs beside its rows.
#[derive(Clone, Debug, Encode, Decode)]
pub struct FillEnd {
    /// Where the changes by the former members of a group end. Each present writer tells of its own in its stream.
    #[n(0)]
    pub feeds: Vec<((Fragment, SiteId, Sequence), FeedEnd)>,
    /// The highest `_version` that a deletion in each fragment has had.
    #[n(1)]
    pub deleted: Vec<(Fragment, u64)>,
    /// The versions that only a read before this tick would need have been left out.
    #[n(2)]
    pub exact_from: Tick,
    /// The copies that were sent only the updates that they had missed.
    #[cbor(n(3), default)]
    pub kept: Vec<(LayoutId, OwnerId)>,
}

impl Step {
    /// The step after this one, if that needs no later tick.
    pub fn followed_by(self, stage: Stage) -> Self {
        Self { serial: self.serial + 1, stage, ..self }
    }
}

impl Decree {
    /// Roughly what it adds to an entry.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Step(_, Some(change)) => tidemark_base::encoding::length(&**change),
            _ => 32,
        }
    }

    pub fn is_well_formed(&self) -> bool {
        !matches!(self, Self::Step(_, Some(change)) if !change.is_well_formed())
    }
}

impl Change {
    /// The plan that reads and clocks go by at `stage`.
    pub fn in_force_at(&self, stage: Stage) -> &PlanSpec {
        if stage >= Stage::Switch { &self.new } else { &self.old }
    }

    /// Whether a coordinator could have made this.
    pub fn is_well_formed(&self) -> bool {
        self.old.is_well_formed()
            && self.new.is_well_formed()
            && self.sequel.iter().all(PlanSpec::is_well_formed)
            && self.old.placement.check_change_to(&self.new.placement).is_ok()
            && (self.is_undoing() || self.has_right_lineage())
    }

    pub fn is_undoing(&self) -> bool {
        self.new == self.old.renewed_as(&self.new)
    }

    /// Whether it removes sites that are idle or lost. That takes the one step [`Stage::Settled`], and cannot be undone.
    pub fn is_removal(&self) -> bool {
        self.new.placement.sites.len() < self.old.placement.sites.len()
    }

    pub fn first_stage(&self) -> Stage {
        if self.is_undoing() || self.is_removal() || self.old.is_closed_by(&self.new) {
            Stage::Settled
        } else {
            Stage::Announce
        }
    }

    fn has_right_lineage(&self) -> bool {
        let expected = self.old.to_plan().placement.followed_by(self.new.placement.clone());
        expected.lineage() == self.new.to_plan().placement.lineage()
    }
}

impl EarlierChanges {
    pub fn bytes(&self) -> usize {
        64 + self.changes.iter().map(|(_, write)| Position::BYTES + write.bytes()).sum::<usize>()
    }

    fn is_well_formed(&self) -> bool {
        let positions = [self.before.position].into_iter().chain(self.changes.iter().map(|&(position, _)| position));
        positions.is_sorted()
            && self.before.count <= COUNT_MAX
            && self.changes.iter().all(|(_, write)| write.key.starts_with(&self.strand.0.prefix()))
    }
}

impl FillChunk {
    /// Leaves only the items that belong to the feeds.
    pub fn take_rows(&mut self) -> Vec<Item> {
        self.items.extract_if(.., |item| item.stage() != Some(StageId::FILLED_CHANGE)).collect()
    }

    /// Whether `source` could have sent this to `holder`.
    pub fn is_from(&self, source: SiteId, holder: SiteId, placement: &Placement) -> bool {
        let is_due = |fragment: Fragment| !fragment.is_catalog() && placement.fills(source, holder, fragment);
        let is_fed = |fragment: Fragment| !fragment.is_schema() && placement.sends_feed(source, holder, fragment);
        let is_possible = |item: &Item| match item {
            Item::Piece { stage: StageId::FILLED_CHANGE, piece } => is_fed(piece.fragment()),
            Item::Update(update) => {
                placement.has_committer(update.position)
                    && update.writes.iter().all(|write| {
                        write.number <= COUNT_MAX
                            && write.key.len() >= Fragment::BYTES
                            && is_due(Fragment::of(&write.key))
                    })
                    && update.staged().iter().all(|it| it.deleted <= COUNT_MAX && is_due(it.fragment))
            }
            Item::Piece { piece, .. } => !piece.fragment().is_schema() && is_due(piece.fragment()),
            Item::Notice { .. } | Item::Discard { .. } => false,
        };
        let has_rows = self.end.is_some() || self.items.iter().any(|item| matches!(item, Item::Update(_)));
        self.items.iter().all(is_possible)
            && !(has_rows && self.refill_in.is_some())
            && self.feed.iter().all(|it| it.is_well_formed() && is_fed(it.strand.0))
            && self.end.iter().all(|end| {
                end.feeds.iter().all(|&((fragment, ..), end)| is_due(fragment) && end.count <= COUNT_MAX)
                    && end.deleted.iter().all(|&(fragment, number)| is_due(fragment) && number <= COUNT_MAX)
            })
    }
}
