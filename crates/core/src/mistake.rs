//! Mistakes that the simulator plants, to show that its checkers can fail.
//!
//! This module and every use of it are under `cfg(debug_assertions)`, so a release build has no trace of them. A cargo
//! feature would not do: features unify across a workspace, and would carry them into the release binary.

use std::cell::Cell;
use std::time::Duration;

use tidemark_base::{Position, Tick};
use tidemark_consensus::Mistake as ConsensusMistake;
use tidemark_wire::promises::Promises;
use tidemark_wire::stream::{Item, Notice, Packet, StreamNumber};

use crate::context::Context;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    /// A site takes no stack of receipts for one that it will look up.
    ForeseeNoLookUp,
    /// A reseed or a fill leaves out the receipts that are in bales.
    ScanSkipsBales,
    /// A holder reads keys that it has promised not to.
    IgnoreFence,
    /// A host takes a late copy of a forwarded request for a new one.
    ForgetForwardedRequest,
    /// Clocks that have once moved in fine steps go on doing so, and so do those of all that hear of it.
    KeepFineSteps,
    /// A node goes on in a format that its program does not know.
    IgnoreFormat,
    /// A new leader lets go the answers that were waiting for holders.
    AnswerAtTakeOver,
    /// A new leader covers no summary at first, whatever its predecessor has assured.
    ForgetEarlierAssurances,
    /// A write that leaves a summary as it was is answered before the write that made it so.
    AnswerSecondClosing,
    /// A transaction takes an assurance to cover any part of any row.
    TrustUncoveredRows,
    /// A block is given its window without its partners' word on how far they had answered.
    WindowWithoutQuestion,
    /// Does that only for a block that goes ahead of its partners' marks.
    HeadStartWithoutQuestion,
    /// A block that has had a window takes it to confirm its reads of any copy.
    WindowConfirmsAllCopies,
    /// A writer gives up on a holder that may still be going by its witnesses' vouches.
    AnswerWhileVouchedFor,
    /// A holder goes by a vouch however long ago that was made.
    VouchNeverEnds,
    /// A transaction that is not covered waits for its own clock, and takes every other site's to show the same.
    TrustWallClocks,
    /// A node that cannot date its log goes on saying so after it has heard the time.
    TimeGapNeverEnds,
    /// A writer uses a fence as soon as it is granted, without waiting for its clock to reach the start.
    SkipClockWait,
    /// A holder takes a stream that has gone around its relays to be complete a little past its mark.
    ReadPastMarkOnBypass,
    /// A writer leaves a transaction's changes in key order, so that an insert can come before the delete that made room for it.
    FeedInKeyOrder,
    /// A plan that has once been checked against the catalog is used under any later one.
    KeepPlanAcrossSchemas,
    /// A run that was made ahead, on another thread, counts although its rows have been written since.
    TrustRunAhead,
    /// A run that was kept counts although a deletion has since passed the versions of its new rows.
    OverlookDeletions,
    /// A run is told where a feed ends in the store, and not at its own position.
    EndFeedPastSnapshot,
    /// A compare-and-set believes any version in the store, unless its frontier knows of a reseed.
    OverlookLaterReseed,
    /// A node counts a log write as durable as soon as it has asked for it.
    AcknowledgeBeforeSync,
    /// A node votes before anyone has vouched for its disk.
    VoteWithEmptyDisk,
    /// A restarted majority goes on from its best log, although a disk shows that later entries were committed.
    ForgetWhatWasCommitted,
    /// The same, and a node counts as emptied only while its log has no entry at all.
    TrustHalfFilledLog,
    /// A member that is declared lost is taken to have had nothing that the others lack.
    TrustLostMember,
    /// A node joins its site with the log of another cluster.
    JoinWithForeignDisk,
    /// A node that was stopped gracefully votes at once, whatever disk it comes back with.
    TrustAnyDiskAfterStop,
    /// A member vouches for a graceful stop to every later incarnation, and not only to the next.
    VouchTwice,
    /// A site whose disks are all empty starts to serve without asking the others whether it once had data.
    StartAfreshUnasked,
    /// A leader that cannot reach another site hands over, although its followers cannot either.
    HandOverWhenCutOff,
    /// A node that was stopped gracefully waits to be admitted like any other.
    IgnoreGracefulStop,
    /// A snapshot that is no longer needed is installed, and the node goes on from the entry that it had reached before.
    InstallLateSnapshot,
    /// A snapshot's files are checked through the cache, which may hold a sound copy of a damaged block.
    CheckSnapshotInCache,
    /// A snapshot is installed whichever cluster it comes from, if its source was a sound member when it was asked.
    TrustSnapshotSource,
    /// A node asks only the leader for a snapshot.
    AskOnlyLeaderForSnapshot,
    /// A node waits for as long as a snapshot's source keeps the connection open.
    WaitForSnapshotForever,
    /// A node with a damaged store neither stands for election nor starts to rebuild until another leads.
    WaitForSuccessorWhenDamaged,
    /// The log is kept for a member that is catching up whatever room is left.
    KeepLogRegardlessOfSpace,
    /// Only a hung log makes a leader hand over, and not a hung store.
    OverlookHungStore,
    /// Damaged data is deleted as soon as its node votes.
    DeleteSetAsideEarly,
    /// A holder acts on a lift at once, and takes the updates that it covered later.
    LiftBeforeUpdate,
    /// A writer goes on using a fence for a little of the time by which it has postponed it.
    WriteAfterPostponing,
    /// A leader reuses what a transaction read, although it was written again before the clock next moved.
    OverlookChanges,
    /// A holder reads whole rows of a late fragment as far as their summary's mark.
    ReadRowBySummaryMark,
    /// A writer takes a deletion or an insert to leave a row's summary as it was.
    ExistenceIsNoSummary,
    /// A site's early lane reads rows that its late lane may still write.
    EarlyLaneIgnoresLate,
    /// A writer uses a late fragment before the start that a holder on a backedge has granted.
    LateBeforeGrantedStart,
    /// A writer narrows a summary without waiting for the old one's mark.
    NarrowSummaryAtOnce,
    /// The end of a reseed lifts the fences that the writer has announced, too.
    ReseedDropsAnnouncedFences,
    /// An early write is answered before the site's present has passed it.
    AnswerBeforePresent,
    /// A reseed starts again whenever the stream is trimmed past the point at which it began.
    ReseedNeedsItsBase,
    /// A reseed leaves out what its writer commits while it runs.
    ReseedSkipsStream,
    /// A reseed whose step ends between two versions of a row goes on with the next row.
    ReseedStopsInsideRow,
    /// A reseed takes no account of the large updates that are being staged or installed when it begins.
    ReseedOverlooksLargeUpdates,
    /// A node deletes the pieces of an installed update while the state that it would restart from still names them.
    DeletePiecesBeforeSaving,
    /// A new leader leaves its predecessor's uncommitted pieces where they are.
    KeepAbandonedPieces,
    /// A scan misses the rows of a large update that are not installed yet.
    ScanSkipsLargeUpdates,
    /// A leader puts all the pieces of an update into one entry.
    StageAllAtOnce,
    /// A leader puts all that arrives between two polls into one entry.
    FillEntryUntilPoll,
    /// Writers never ask for the fences that a new placement needs until it has settled.
    SwitchWithoutFences,
    /// A site is ready for the next step of a change before its holders have had its stream up to the last.
    StepAheadOfStream,

    /// A site goes by a new placement alone before its clock has passed all that others read under the old one.
    SettleAtOnce,
    /// A site keeps the rows of a copy that it has dropped, and uses them if it gets the copy again.
    KeepDroppedCopy,
    /// A site reads a new copy at positions from before it was filled.
    ReadNewCopyInThePast,
    /// A new copy is not told that its writer writes it in the late lane.
    NewCopyMissesLateTerms,
    /// A fill leaves out the rows that were last written by a former member of their group.
    FillOnlyOwnRows,
    /// Every survivor keeps its own copy of a lost site's rows, however far that got.
    TakeCopiesForEqual,
    /// A survivor empties a copy of a lost site's rows before the furthest one has come.
    EmptyCopyBeforeGathering,
    /// It goes on to another change while part of that one is still on its shelf.
    StepWithHalfACopy,
    /// A copy that is brought forward is not sent the last update that it has missed.
    OmitLastMissedUpdate,
    /// The fences and late marks of a site that has been removed stay in force.
    KeepLostFences,
    /// Transactions that can write read what is left of a lost site's rows before the operator has accepted it.
    UseUnacceptedRows,
    /// A transaction reads the catalog behind a fence.
    IgnoreCatalogFence,
    /// A change of the schema takes a position without regard to where its fences start.
    ChangeBeforeFenceStarts,
    /// The removal of a lost site needs a majority of all the voters, even if only half are left.
    CountRemovedVoter,
    /// The rows of an undecided change to the schema are read as if it had never run.
    ReadPreparedRows,
    /// A site proposes its own change to the schema, although the votes show that another may have been decided.
    IgnoreAcceptedChange,
    /// A change to the schema counts as decided once its own site has accepted it.
    DecideSchemaAlone,
    /// A holder takes rows that were written under a schema that it has not adopted.
    TakeRowsBeforeSchema,
    /// A run that must follow every transaction under an older schema does not wait for them.
    SkipSchemaBarrier,
    /// A write is answered without waiting for the holders whose writers may read it.
    AnswerBeforeHolders,
    /// A leader that has room refuses a request whenever it has one other open.
    RefuseSecondRequest,
    /// A leader looks at every long transaction again until the one that holds keys has run.
    WakeAllForKeyHolder,
    /// A write that has asked to wait for the standby does not.
    AnswerBeforeStandby,
    /// A holder goes by a writer's last assurance for ever.
    AssuranceNeverEnds,
    /// A writer's assurances do not tell of the writes that it has answered without the holder.
    AssureWithoutFloor,
    /// A follower answers pings for its site whether or not it has a leader or a majority.
    StandInWithoutMajority,
    /// A suspended peer is not made eager again.
    StaySuspended,
    /// A visible change does not wait for its witnesses.
    WriteWithoutReceipts,
    /// It waits for them, but is made in a tick that they have vouched for.
    WriteBelowVouch,
    /// A fragment becomes late, or gets a narrower summary, without an intent.
    ChangeTermsUnwitnessed,
    /// A holder reads whole late rows by what the witnesses say.
    CarryLateRows,
    /// A holder reads keys that the witnesses say are in doubt.
    IgnoreDoubts,
    /// A holder takes an intent for settled once a witness has its closing.
    ClosedIsSettled,
    /// A witness forgets closed intents, and does not say so.
    ForgetWithoutFloor,
}

thread_local! {
    static PLANTED: Cell<Option<Mistake>> = const { Cell::new(None) };
}

impl Mistake {
    /// Every node that `run` drives on this thread makes this mistake.
    pub fn plant<T>(self, run: impl FnOnce() -> T) -> T {
        PLANTED.set(Some(self));
        ConsensusMistake::plant(self.in_consensus());
        let result = run();
        PLANTED.set(None);
        ConsensusMistake::plant(None);
        result
    }

    /// The part of this mistake that the Raft group makes.
    fn in_consensus(self) -> Option<ConsensusMistake> {
        Some(match self {
            Self::AcknowledgeBeforeSync => ConsensusMistake::AcknowledgeBeforeSync,
            Self::VoteWithEmptyDisk => ConsensusMistake::VoteWithEmptyDisk,
            Self::ForgetWhatWasCommitted => ConsensusMistake::ForgetWhatWasCommitted,
            Self::TrustHalfFilledLog => ConsensusMistake::TrustHalfFilledLog,
            Self::TrustLostMember => ConsensusMistake::TrustLostMember,
            Self::JoinWithForeignDisk => ConsensusMistake::JoinWithForeignDisk,
            Self::TrustAnyDiskAfterStop => ConsensusMistake::TrustAnyDiskAfterStop,
            Self::VouchTwice => ConsensusMistake::VouchTwice,
            Self::IgnoreGracefulStop => ConsensusMistake::IgnoreGracefulStop,
            Self::WaitForSuccessorWhenDamaged => ConsensusMistake::WaitForSuccessorWhenDamaged,
            _ => return None,
        })
    }

    pub(crate) fn is_any_planted() -> bool {
        PLANTED.get().is_some()
    }

    pub fn is_planted(self) -> bool {
        PLANTED.get() == Some(self)
    }
}

/// What a writer tells its peers when it will next use a fence at `until`.
pub(crate) fn overstate(until: Tick) -> Tick {
    if Mistake::WriteAfterPostponing.is_planted() { until + Duration::from_millis(20) } else { until }
}

/// From when a leader looks for changes to what a run at `at` read.
pub(crate) fn overlook_changes(at: Position) -> Position {
    if Mistake::OverlookChanges.is_planted() { Position::end_of(at.tick) } else { at }
}

/// The mistakes that a holder can make with a packet that came straight from its writer or not, and its new `items`.
pub(crate) fn misread(
    context: &Context,
    (received, promises): (StreamNumber, &Promises),
    is_direct: bool,
    (mut packet, mut items): (Packet, Vec<Item>),
) -> (Packet, Vec<Item>) {
    let is_open = |id| promises.fence(id).is_some();
    let lifts = |item: &Item| matches!(item, Item::Notice { notice: Notice::Lift(id), .. } if is_open(*id));
    match PLANTED.get() {
        Some(Mistake::SkipClockWait) => {
            for item in &mut items {
                if let Item::Notice { notice: Notice::Grant { start, .. }, .. } = item {
                    *start = Position::MIN;
                }
            }
        }
        Some(Mistake::ReadPastMarkOnBypass)
            if is_direct && !context.plan.relays(packet.writer, context.site).is_empty() =>
        {
            packet.marks.early = packet.marks.early + context.tuning.timeouts.heartbeat;
        }
        Some(Mistake::LiftBeforeUpdate) if items.iter().any(lifts) => {
            items.retain(lifts);
            (packet.through, packet.marks) = (received, promises.marks);
        }
        _ => {}
    }
    (packet, items)
}
