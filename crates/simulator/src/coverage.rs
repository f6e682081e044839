//! Counts how often each rare path was taken. A green run that never went down a path says nothing about it.

use std::collections::BTreeMap;
use std::fmt;

use tidemark_core::Status;

macro_rules! paths {
    ($($name:ident),* $(,)?) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Path { $($name),* }

        impl Path {
            pub const ALL: &[Self] = &[$(Self::$name),*];
        }
    };
}

paths! {
    Committed, CommittedAfterWaiting, GroupRowCommitted, SchemaChanged, ProgramFailed, RanInBackground, LostAtOnce, PlaceGiven,
    RanUnderOlderSchema, SchemaChangedWithoutSome, FollowedAllSites,
    UnknownButCommitted, UnknownAndLost, StandbyAwaited, RefusedNoStandby,
    RefusedUnreachable, RefusedBehind, RefusedOverloaded, RefusedDiskFull, RefusedTimedOut, RefusedStopped,
    ReadAnswered, ReadWaited, ReadWentBack, ReadAtPin, ReadOfReportCopy, FeedRead, FeedGone,
    SnapshotAnswered, SnapshotReplayed, SnapshotConflicted,
    SqlCommittedInOnePiece, SqlBlockCommitted, SqlRead, SqlReadWithWarning, SqlRanInBackground, SqlFunctionReplaced,
    SqlConflicted, SqlRetried, SqlRetryWon, SqlRowsFoundFree, SqlReportCopyRefused, SqlCancelledTooLate, SqlInDoubt, SqlUnknownButCommitted,
    SqlRepeatAnswered, SqlRepeatRefused, SqlRequestIdTaken,
    ForwardedInOnePiece, ForwardedBlock, ForwardedBlockConflicted, ForwardedUnknownButCommitted, RepeatedAtAnotherSite,
    LogWritesLost, BatchesLost, LogTrimmed, StoreCopied, VersionsCollected, TableReclaimed,
    OldDiskCaughtUp, EmptyDiskCaughtUp, MajorityRestarted,
    ReadMetDamage, WriteMetDamage, StoreSetAside, EverythingSetAside, SetAsideDeleted, DamagedLogTrimmed, TornLogCaughtUp,
    ForeignDiskCaughtUp, MajorityOfDisksAtFault, MajorityHealedUnaided, OperatorMendedDisks,
    RestartedBesideDeadNode, MemberDeclaredLost, RollbackFoundOut, SiteEmptied, CaughtUpWhileWriting,
    WriteHung, WriteRefused, WriteFailed, OutcomesReleased,
    SnapshotFromFollower, SnapshotDiscarded, SnapshotHung, SnapshotDamaged, SnapshotBehindLog,
    ComparedUnderFaults, MemberOutvoted, CopyKept,
    Pinned, LeftBehind, Bypassed, Detoured, Reseeded, UpdateStaged, UpdateUninstalled,
    FenceStanding, FencePostponed, FenceOpen, FenceClosed, TideHeld, HoldExpired, PeriodLengthened,
    LateLane, LateSummary, EarlyCommit, FencedLateCommit, TurnTaken, SummaryRead,
    PlacementChanged, ChangeFellBack, ChangeUndone, ChangeReplaced, SiteJoined, CopyFilled,
    SiteHandedOver, LostSiteRetired, LostWriteDropped, LostTransactionTorn, UnacceptedRowsRefused,
    Shed, Prefetched, WallClockJumped,
    // From here on, only runs that must be asked for by name reach them.
    LostBeforeFence, DifferenceWritten, LostAtFence, LostAtSwitch, LeftoverKept,
    UniqueIndexMade, UniqueIndexRefused, DuplicateRefused, WriteRefusedByTrial, TrialExpired,
    Suspended, Witnessed, Carried,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<Path, u64>);

impl Coverage {
    pub fn count(&self, path: Path) -> u64 {
        self.0.get(&path).copied().unwrap_or(0)
    }

    /// Of those that plain seeds can reach.
    pub fn unreached(&self) -> Vec<Path> {
        Path::ALL.iter().copied().filter(|&path| path < Path::LostBeforeFence && self.count(path) == 0).collect()
    }

    pub(crate) fn reach(&mut self, path: Path) {
        *self.0.entry(path).or_default() += 1;
    }

    pub(crate) fn reach_if(&mut self, is_reached: bool, path: Path) {
        if is_reached {
            self.reach(path);
        }
    }

    /// These count the samples in which something is so, or has happened under the present leader.
    pub(crate) fn note_status(&mut self, status: &Status) {
        self.reach_if(status.updates_staged > 0, Path::UpdateStaged);
        self.reach_if(status.uninstalled_bytes > 0, Path::UpdateUninstalled);
        self.reach_if(!status.outages.suspended.is_empty(), Path::Suspended);
        self.reach_if(!status.outages.witnesses.is_empty(), Path::Witnessed);
        self.reach_if(!status.outages.carried.is_empty(), Path::Carried);
        self.reach_if(status.pins > 0, Path::Pinned);
        self.reach_if(!status.leading.left_behind.is_empty(), Path::LeftBehind);
        self.reach_if(status.leading.streams.iter().any(|stream| stream.bypassing), Path::Bypassed);
        self.reach_if(!status.leading.detours.is_empty(), Path::Detoured);
        self.reach_if(status.leading.streams.iter().any(|stream| stream.reseeding), Path::Reseeded);
        self.reach_if(status.fences.iter().any(|fence| fence.standing), Path::FenceStanding);
        self.reach_if(status.leading.tides.postponements > 0, Path::FencePostponed);
        self.reach_if(status.leading.tides.fences_open > 0, Path::FenceOpen);
        self.reach_if(status.leading.tides.fences_closed > 0, Path::FenceClosed);
        self.reach_if(status.leading.tides.holds > 0, Path::TideHeld);
        self.reach_if(status.leading.tides.holds_expired > 0, Path::HoldExpired);
        self.reach_if(status.leading.lanes.has_late_lane, Path::LateLane);
        self.reach_if(status.leading.lanes.late_tables.iter().any(|table| table.has_summary), Path::LateSummary);
        self.reach_if(status.leading.lanes.early_commits > 0, Path::EarlyCommit);
        self.reach_if(status.leading.lanes.fenced_commits > 0, Path::FencedLateCommit);
        self.reach_if(status.leading.lanes.turns_taken > 0, Path::TurnTaken);
        self.reach_if(status.leading.transactions_shed > 0, Path::Shed);
    }

    pub(crate) fn add(&mut self, other: &Self) {
        for (&path, count) in &other.0 {
            *self.0.entry(path).or_default() += count;
        }
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Path::ALL.iter().try_for_each(|&path| writeln!(formatter, "{:>10} {path:?}", self.count(path)))
    }
}
