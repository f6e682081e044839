//! No transaction went by a row whose replacement had been acknowledged, at any site, before it began, whatever the wall clocks show.
//!
//! Only the tables under `allow_stale` are exempt. One that reads only a summary may lack a write that has left that as it was.
//!
//! A block begins before its COMMIT is sent. That is allowed for only where a lease has held the clock for it ever since.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::time::Duration;

use tidemark_base::{Fragment, Lane, LayoutId, Mode, Plan, Position};
use tidemark_core::{Outcome, Queueing};

use super::rows::{Rows, last_writes};
use super::{Violation, ensure};
use crate::history::{History, Submission};
use crate::program::{Observation, summarize, transcript_of};
use crate::retiring::Remains;

/// The cluster has had any of `plans`. The writes of a lost site may have been lost with it.
pub fn check(history: &History, plans: &[&Plan], remains: Option<&Remains>) -> Result<(), Violation> {
    if plans.iter().any(|plan| !plan.settings.leave_behind) {
        return Ok(());
    }
    let rows = Rows::of(history, remains);
    let mut acknowledged = BTreeMap::<_, Vec<_>>::new();
    for (submission, ended, finished) in history.finished() {
        let id = submission.program.id;
        let is_promised = Some(submission.node.site) != remains.map(|it| it.site) && finished.absent.is_empty();
        let transcript = history.receipts.get(&id).filter(|_| is_promised).into_iter().flat_map(|it| &it.transcript);
        for (key, value) in last_writes(transcript) {
            if value.is_some() || rows.was_there(key, finished.position) {
                acknowledged.entry(key).or_default().push((id, ended, finished.position, key, value));
            }
        }
    }
    for (id, receipt) in &history.receipts {
        let (submission, transcript) = (&history.submissions[id], &receipt.transcript);
        let layout = |seen: &Observation| Some(seen.fragment().table.layout).filter(|&it| it >= LayoutId::PRIVATE);
        // No write waits for a site that has been given up, and whatever that commits from then on is discarded.
        let promised_until =
            remains.filter(|it| it.site == submission.node.site).map_or(Duration::MAX, |it| it.given_up_at);
        let began = lease_asked_at(history, plans, submission, receipt.position).unwrap_or(submission.began);
        let is_promised = |table| !plans.iter().any(|plan| plan.waives(table));
        for seen in transcript.iter().filter(|seen| layout(seen).is_some_and(is_promised)) {
            let keys = match seen {
                Observation::Got { key, .. } => (Included(key), Included(key)),
                Observation::Scanned { span, limit, rows, backward } if *limit > 0 && !span.is_empty() => {
                    match rows.get(limit - 1) {
                        None => (Included(&span.start), Excluded(&span.end)),
                        Some((last, _)) if *backward => (Included(last), Excluded(&span.end)),
                        Some((last, _)) => (Included(&span.start), Included(last)),
                    }
                }
                Observation::Summarized { span, .. } => (Included(&span.start), Excluded(&span.end)),
                _ => continue,
            };
            let writes = acknowledged.range::<&bytes::Bytes, _>(keys).flat_map(|(_, writes)| writes);
            for (writer, ended, position, key, value) in writes {
                if let Observation::Summarized { summary, rows, .. } = seen
                    && rows.iter().find(|row| row.0 == **key).map(|row| row.1.clone())
                        == value.map(|value| summarize(value, summary))
                {
                    continue;
                }
                ensure!(
                    *position <= receipt.position || *ended > began || *ended >= promised_until,
                    Freshness,
                    "T{id} began on {} at {:?} and ran at {}, on a row that T{writer} had replaced at {position} by {ended:?}: {seen:?}",
                    plans[0].placement.node_name(submission.node),
                    began,
                    receipt.position
                );
            }
        }
    }
    Ok(())
}

/// If `commit` ends a retry whose lease stopped the clock, and ran at that very tick: when the retry asked for the lease.
/// Such a lease is one for a block that has read, or queued for, rows which other sites write, or in the late lane, which the early one does.
fn lease_asked_at(history: &History, plans: &[&Plan], commit: &Submission, at: Position) -> Option<Duration> {
    let Some(Queueing::Leave(locker)) = commit.queueing else { return None };
    let is_its_own = |it: &&Submission| matches!(it.queueing, Some(Queueing::Join(other, _)) if other == locker);
    let site = commit.node.site;
    let is_written_elsewhere = |fragment: Fragment| {
        let placements = plans.iter().map(|plan| &plan.placement).filter(|placement| placement.has_site(site));
        let mut holdings = placements.filter_map(|placement| placement.holding(site, fragment));
        !fragment.is_schema() && holdings.any(|holding| holding.mode != Mode::Own)
    };
    let mut asked_at = None;
    for join in history.submissions.range(..commit.program.id).rev().map(|(_, it)| it).filter(is_its_own) {
        let Some((_, Outcome::Finished(granted))) = &join.ended else { break };
        let Some(Queueing::Join(_, rows)) = &join.queueing else { break };
        let read = transcript_of(granted).into_iter().map(|seen| seen.fragment());
        let mut used = read.chain(rows.iter().map(|key| Fragment::of(key)));
        let stops_clock = join.is_retry && (at.lane() == Lane::Late || used.any(is_written_elsewhere));
        // Only a lease with deferred rows goes on through the block's next request.
        let has_all_rows = granted.grant.as_ref().is_none_or(|it| it.deferred.is_empty());
        if !stops_clock || granted.position.tick != at.tick || asked_at.is_some() && has_all_rows {
            break;
        }
        asked_at = Some(join.began);
    }
    asked_at
}
