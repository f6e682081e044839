//! Decides, from every member's report of its disk, whether a group that has lost its majority of voters may go on.
//! These are pure functions.
//!
//! A committed entry was synced by a majority. So if only a minority of the disks is old, empty or damaged, the entry is
//! still on a sound one, and therefore in the most advanced log. If more disks are at fault, it may not be. The rule
//! is then that the group never goes on without an entry of which any disk still has a trace:
//!
//! - Each disk records the latest entry that its node knew to be committed, even before it holds that entry, and the
//!   record outlives being set aside. If the best log ends before such an entry, the group waits.
//! - A log that was set aside may hold entries that were committed without its node's knowledge. If a majority of the
//!   members may once have held more than the best log does, and one of them has such a log, the group waits.
//! - If a majority of the disks is empty, or has yet to be filled again, the group waits too. Even a member that stayed
//!   up cannot know that the others committed nothing without it.
//! - Where an operator has let the group go on, a disk that comes back with more is never mixed with the others.
//! - Every log carries the id of its group. Logs with different ids are never compared, or mixed.
//!
//! For example, A and B commit entries up to 500 while C, which has 100, is down. B's disk is replaced, and B has
//! copied 300 entries when A finds its own log damaged and sets it aside. The best log is now B's. But B wrote down that
//! entry 500 is committed before it began to copy, and so did A, so the group waits for an operator to mend A's log.
//!
//! If most disks are rolled back and leave no trace, the group goes on from the best log that is left.

use minicbor::{Decode, Encode};

use crate::{EntryId, LogId, Loss, LostLog, RecoveryState, Term};

/// What a member says of its disk.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub(crate) struct Report {
    #[n(0)]
    pub is_voter: bool,
    #[n(1)]
    pub term: Term,
    #[n(2)]
    pub last: EntryId,
    #[n(3)]
    pub state: RecoveryState,
    #[n(4)]
    pub lost_log: Option<LostLog>,
    /// An operator has agreed to go on without missing entries, as long as no member is past this term.
    #[n(5)]
    pub accepted_loss: Option<Term>,
}

/// Where a group goes on from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Resumption {
    pub log_id: Option<LogId>,
    /// No member has taken part in a later term.
    pub term: Term,
    pub best: EntryId,
    /// Whether so many disks have lost their entries that the best log may lack committed ones.
    pub may_have_lost_entries: bool,
    /// Whether a set-aside log may hold such entries. It must then be kept.
    pub abandons_logs: bool,
}

/// Why a group cannot go on without an operator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Obstacle {
    /// These members' disks show that an entry was committed which no log holds.
    MissingEntry { witnesses: Vec<u8>, entry: EntryId, best: EntryId, term: Term },
    /// These members have set aside logs that may hold committed entries which no other log holds.
    DamagedLogs { members: Vec<u8>, term: Term },
    /// These members, a majority, may once have had committed entries that no other log holds.
    EmptyDisks { members: Vec<u8>, term: Term },
    /// These members, a majority, have set another cluster's data aside, and nobody has any of this one's.
    OnlyForeignData { members: Vec<u8> },
    /// These members' logs have entries that the group has gone on without.
    Forked { members: Vec<u8> },
    /// The disks come from different groups. These members have the one that was founded last.
    MixedGroups { latest: Vec<u8> },
}

impl Report {
    /// The group whose data it has, or had before that was set aside.
    fn log_id(&self) -> Option<LogId> {
        self.state.log_id.or(self.lost_log.and_then(|lost| lost.log_id))
    }

    /// Whether its log goes past the point from which the group went on at `loss`, of which it knows nothing.
    pub fn is_forked_by(&self, loss: Option<Loss>) -> bool {
        loss > self.state.loss && loss.is_some_and(|loss| self.last > loss.kept)
    }

    /// Forgets a set-aside log that came from another group than `log_id`.
    fn within(mut self, log_id: Option<LogId>) -> Self {
        self.lost_log =
            self.lost_log.filter(|lost| !lost.is_foreign && (lost.log_id.is_none() || lost.log_id == log_id));
        self
    }

    fn committed(&self) -> EntryId {
        self.state.committed.max(self.lost_log.unwrap_or_default().committed)
    }

    /// Whether the member may once have acknowledged an entry past `best`, as far as its disk can tell.
    fn may_have_held_more(&self, best: EntryId) -> bool {
        #[cfg(debug_assertions)]
        if crate::Mistake::TrustHalfFilledLog.is_planted() && self.last != EntryId::default() {
            return false;
        }
        let is_covered = |lost: LostLog| lost.is_complete && lost.last.is_some_and(|last| last <= best);
        !self.state.is_complete && !self.lost_log.is_some_and(is_covered)
    }
}

/// `reports` has every member of a group of `size`, except those that an operator has declared lost.
pub(crate) fn decide(reports: &[(u8, Report)], size: usize) -> Result<Resumption, Obstacle> {
    let log_id = group_of(reports, size);
    let is_stray = |id: Option<LogId>| id.is_some() && id != log_id;
    if reports.iter().any(|(_, it)| is_stray(it.state.log_id) || log_id.is_none() && is_stray(it.log_id())) {
        let latest = reports.iter().filter_map(|(_, report)| report.log_id()).max();
        return Err(Obstacle::MixedGroups { latest: members_where(reports, |it| it.log_id() == latest) });
    }
    let members = members_where(reports, |it| it.lost_log.is_some_and(|lost| lost.is_foreign));
    if log_id.is_none() && members.len() > size / 2 {
        return Err(Obstacle::OnlyForeignData { members });
    }
    let members = forked(reports);
    if !members.is_empty() {
        return Err(Obstacle::Forked { members });
    }
    let reports: Vec<_> = reports.iter().map(|&(member, report)| (member, report.within(log_id))).collect();
    let all = || reports.iter().map(|(_, report)| report);
    let best = all().map(|it| it.last).max().unwrap_or_default();
    let committed = all().map(Report::committed).max().unwrap_or_default();
    #[cfg(debug_assertions)]
    let committed =
        if crate::Mistake::ForgetWhatWasCommitted.is_planted() || crate::Mistake::TrustHalfFilledLog.is_planted() {
            best
        } else {
            committed
        };
    let terms = all().flat_map(|it| [it.term, it.lost_log.unwrap_or_default().term]);
    let term = terms.fold(committed.term, Term::max);

    let lost = size - reports.len();
    #[cfg(debug_assertions)]
    let lost = if crate::Mistake::TrustLostMember.is_planted() { 0 } else { lost };
    let is_majority_in_doubt = lost + all().filter(|it| it.may_have_held_more(best)).count() > size / 2;
    // A log that cannot be read at all shows nothing. It is worth an operator's look only if every node has restarted.
    let has_voter = all().any(|it| it.is_voter);
    let may_hold_more = |it: &Report| it.lost_log.is_some_and(|lost| lost.last.map_or(!has_voter, |last| last > best));

    let obstacle = if committed > best {
        let witnesses = members_where(&reports, |it| it.committed() > best);
        Some(Obstacle::MissingEntry { witnesses, entry: committed, best, term })
    } else if !is_majority_in_doubt {
        None
    } else if all().any(may_hold_more) {
        Some(Obstacle::DamagedLogs { members: members_where(&reports, may_hold_more), term })
    } else {
        let is_sound = |member| reports.iter().any(|(other, it)| *other == member && !it.may_have_held_more(best));
        let members = (0..size as u8).filter(|&member| !is_sound(member)).collect();
        log_id.map(|_| Obstacle::EmptyDisks { members, term })
    };
    let may_have_lost_entries = obstacle.is_some();
    let is_longer = |lost: LostLog| lost.last.is_none_or(|last| last.max(lost.committed) > best);
    let abandons_logs = may_have_lost_entries && all().any(|it| it.lost_log.is_some_and(is_longer));
    match obstacle {
        Some(obstacle) if all().all(|it| it.accepted_loss < Some(term)) => Err(obstacle),
        _ => Ok(Resumption { log_id, term, best, may_have_lost_entries, abandons_logs }),
    }
}

/// The members whose logs have entries that their group has gone on without: because an operator said so, or because
/// most disks were rolled back, and a later leader's log is shorter than what these had committed.
pub(crate) fn forked(reports: &[(u8, Report)]) -> Vec<u8> {
    let is_forked = |it: &Report, other: &Report| {
        let committed = it.state.committed.index.min(it.last.index);
        it.is_forked_by(other.state.loss)
            || other.last.term > it.last.term && other.last.index < committed && it.state.committed <= it.last
    };
    members_where(reports, |it| {
        let mut kin = reports.iter().filter(|(_, other)| other.state.log_id == it.state.log_id);
        !it.is_voter && kin.any(|(_, other)| is_forked(it, other))
    })
}

/// The group that these members belong to, if the reports settle that. They need not be complete.
///
/// Voters have been vouched for, so they are believed. Otherwise a majority decides, unless another disk comes from a
/// group that was founded later: most machines may have been given the folders of an earlier cluster.
pub(crate) fn group_of(reports: &[(u8, Report)], size: usize) -> Option<LogId> {
    let ids = || reports.iter().filter_map(|(_, report)| report.log_id());
    let of_voters = reports.iter().filter(|(_, report)| report.is_voter).filter_map(|(_, it)| it.state.log_id).max();
    let is_settled =
        |latest: &LogId| ids().all(|id| id == *latest) || ids().filter(|id| id == latest).count() > size / 2;
    of_voters.or(ids().max().filter(is_settled))
}

fn members_where(reports: &[(u8, Report)], holds: impl Fn(&Report) -> bool) -> Vec<u8> {
    reports.iter().filter(|(_, report)| holds(report)).map(|&(member, _)| member).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LogIndex;

    const OURS: LogId = LogId(20);
    const EARLIER: LogId = LogId(10);

    fn entry(index: u64) -> EntryId {
        EntryId { term: Term(u64::from(index > 0)), index: LogIndex(index) }
    }

    /// A restarted node whose log ends at `last`, and which knew that `committed` was committed.
    fn sound(last: u64, committed: u64) -> Report {
        let state =
            RecoveryState { log_id: Some(OURS), committed: entry(committed), is_complete: true, ..Default::default() };
        Report { term: Term(1), last: entry(last), state, ..Report::default() }
    }

    fn empty() -> Report {
        Report::default()
    }

    fn half_filled(last: u64, admitted: u64) -> Report {
        let mut report = sound(last, admitted);
        report.state.is_complete = false;
        report
    }

    /// The node of `report`, after it has set its log aside.
    fn damaged(report: Report) -> Report {
        let RecoveryState { log_id, committed, is_complete, .. } = report.state;
        let (term, last) = (report.term, Some(report.last));
        let lost_log = LostLog { log_id, term, last, committed, is_complete, is_foreign: false };
        Report { lost_log: Some(lost_log), ..empty() }
    }

    fn unreadable() -> Report {
        Report { lost_log: Some(LostLog::default()), ..empty() }
    }

    fn of_another_cluster() -> Report {
        Report { lost_log: Some(LostLog { is_foreign: true, ..LostLog::default() }), ..empty() }
    }

    fn voter(report: Report) -> Report {
        Report { is_voter: true, ..report }
    }

    fn foreign(last: u64) -> Report {
        let mut report = sound(last, last);
        report.state.log_id = Some(EARLIER);
        report
    }

    /// The index from which a group of `size` goes on, or `None` if it waits.
    fn outcome(size: usize, reports: &[Report]) -> Option<u64> {
        let reports: Vec<_> = (0..).zip(reports.iter().copied()).collect();
        decide(&reports, size).ok().map(|resumption| resumption.best.index.0)
    }

    #[test]
    fn a_minority_of_bad_disks_stops_nothing() {
        assert_eq!(outcome(3, &[empty(); 3]), Some(0));
        for bad in [empty(), sound(2, 2), half_filled(3, 9), damaged(sound(11, 9)), unreadable(), damaged(foreign(99))]
        {
            assert_eq!(outcome(3, &[bad, sound(9, 8), sound(5, 5)]), Some(9), "{bad:?}");
            assert_eq!(outcome(5, &[bad, bad, sound(9, 8), sound(5, 5), sound(5, 5)]), Some(9), "{bad:?}");
        }
    }

    #[test]
    fn one_sound_member_is_enough_only_if_the_others_show_that_they_had_no_more_or_an_operator_agrees() {
        for sound in [sound(9, 9), voter(sound(9, 9))] {
            let (covered, accepting) = (damaged(sound), Report { accepted_loss: Some(Term(1)), ..sound });
            assert_eq!(outcome(3, &[covered, covered, sound]), Some(9));
            // Only a voter settles which group's disks these are.
            let earlier = if sound.is_voter { damaged(foreign(99)) } else { empty() };
            for bad in [empty(), half_filled(3, 9), unreadable(), earlier, of_another_cluster()] {
                for (report, expected) in [(sound, None), (accepting, Some(9))] {
                    assert_eq!(outcome(3, &[bad, bad, report]), expected, "{bad:?}");
                    assert_eq!(outcome(5, &[bad, bad, bad, bad, report]), expected, "{bad:?}");
                }
            }
        }
    }

    #[test]
    fn a_folder_that_names_another_cluster_counts_as_empty_unless_most_do() {
        let stray = of_another_cluster();
        assert_eq!(outcome(3, &[stray, sound(9, 8), sound(5, 5)]), Some(9));
        assert_eq!(outcome(3, &[stray, empty(), empty()]), Some(0));
        assert_eq!(outcome(3, &[stray, stray, empty()]), None);
    }

    #[test]
    fn a_disk_that_comes_back_after_its_group_went_on_without_it_stops_the_group() {
        let later = |last| Report { last: EntryId { term: Term(2), index: LogIndex(last) }, ..sound(5, 5) };
        let mut told = later(20);
        told.state.loss = Some(Loss { term: Term(1), kept: entry(5) });
        for went_on in [told, later(7)] {
            assert_eq!(outcome(3, &[sound(9, 9), sound(9, 9), went_on]), None, "{went_on:?}");
            assert_eq!(outcome(3, &[sound(5, 5), sound(4, 4), went_on]), Some(went_on.last.index.0));
        }
    }

    #[test]
    fn any_trace_of_a_missing_commit_stops_the_group() {
        for witness in [half_filled(7, 9), damaged(sound(9, 9)), sound(5, 9)] {
            for other in [empty(), sound(2, 2)] {
                assert_eq!(outcome(3, &[witness, other, voter(sound(5, 5))]), None, "{witness:?}");
                assert_eq!(outcome(5, &[witness, other, other, sound(5, 5), sound(5, 5)]), None, "{witness:?}");
            }
        }
    }

    #[test]
    fn a_damaged_log_stops_the_group_if_its_last_entries_may_have_been_committed() {
        let (longer, behind) = (damaged(sound(9, 5)), sound(5, 5));
        for other in [empty(), half_filled(5, 5), longer] {
            assert_eq!(outcome(3, &[longer, other, behind]), None, "{other:?}");
        }
        assert_eq!(outcome(3, &[longer, damaged(behind), behind]), Some(5), "only one ever had them");
        assert_eq!(outcome(3, &[unreadable(), empty(), behind]), None);
    }

    #[test]
    fn a_member_that_is_declared_lost_counts_as_an_empty_one() {
        let (longer, behind) = (damaged(sound(9, 5)), sound(5, 5));
        assert_eq!(outcome(3, &[longer, behind]), None);
        assert_eq!(outcome(5, &[longer, empty(), behind, behind]), None);
        assert_eq!(outcome(5, &[longer, behind, behind, behind]), Some(5));
        assert_eq!(outcome(3, &[sound(9, 5), behind]), Some(9));
    }

    #[test]
    fn set_aside_logs_are_kept_if_the_group_goes_on_without_all_that_they_may_hold() {
        let abandons = |reports: [Report; 3]| decide(&(0..).zip(reports).collect::<Vec<_>>(), 3).unwrap().abandons_logs;
        let (current, accepting) = (voter(sound(9, 9)), Report { accepted_loss: Some(Term(1)), ..sound(5, 5) });
        assert!(abandons([damaged(current), empty(), accepting]));
        assert!(abandons([unreadable(), empty(), Report { accepted_loss: Some(Term(1)), ..current }]));
        assert!(!abandons([damaged(current), empty(), current]));
        assert!(!abandons([unreadable(), sound(5, 5), current]));
    }

    #[test]
    fn an_accepted_loss_holds_only_until_the_next_election() {
        let accepting = Report { accepted_loss: Some(Term(1)), ..sound(5, 5) };
        assert_eq!(outcome(3, &[damaged(sound(9, 9)), empty(), accepting]), Some(5));
        assert_eq!(outcome(3, &[damaged(sound(9, 9)), empty(), Report { term: Term(2), ..accepting }]), None);
    }

    #[test]
    fn an_earlier_group_wins_over_a_later_one_only_if_it_is_running() {
        let group = |reports: [Report; 3]| group_of(&(0..).zip(reports).collect::<Vec<_>>(), 3);
        assert_eq!(group([foreign(99), sound(5, 5), sound(5, 5)]), Some(OURS));
        assert_eq!(group([foreign(99), foreign(99), voter(sound(5, 5))]), Some(OURS));
        assert_eq!(group([voter(foreign(99)), foreign(99), sound(5, 5)]), Some(EARLIER));
        for ours in [sound(5, 5), damaged(sound(5, 5))] {
            for other in [foreign(99), empty()] {
                assert_eq!(group([foreign(99), other, ours]), None);
                assert_eq!(outcome(3, &[foreign(99), other, ours]), None);
            }
        }
        assert_eq!(outcome(3, &[foreign(99), sound(5, 5), sound(5, 5)]), None, "until that log is set aside");
    }
}
