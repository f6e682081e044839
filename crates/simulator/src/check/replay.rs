//! Replays every transaction, read-only ones too, in position order on the [`Model`], with the catalog. Only what they
//! saw of roles may be out of date, and [`Schemas`] judges by how much.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_base::{Mode, NodeId, Placement, Position, TableId};
use tidemark_core::Outcome;

use super::model::Model;
use super::schema::{Schemas, Use};
use super::{Violation, ensure};
use crate::coverage::{Coverage, Path};
use crate::history::{History, Submission};
use crate::program::{Observation, Transcript, decode};
use crate::retiring::Remains;

struct Turn<'a> {
    position: Position,
    /// A transaction that does not commit sees the writer at its own position, if there is one.
    commits: bool,
    can_write: bool,
    is_idle_login: bool,
    /// `None` if it ran on a view.
    id: Option<u64>,
    node: NodeId,
    /// It must have every change to the schema that was acknowledged before this.
    current_at: Duration,
    /// When its client learnt the outcome, if ever.
    ended: Option<Duration>,
    /// The one placement that it can have gone by, if it lay wholly within a settled period.
    settled: Option<&'a Placement>,
    after: Option<Position>,
    transcript: &'a [Observation],
}

pub fn check(
    history: &History,
    placements: &[&Placement],
    remains: Option<&Remains>,
    clock_error: Duration,
    coverage: &mut Coverage,
) -> Result<(), Violation> {
    let placement = placements[0];
    let writeless = history.finished().filter(|(submission, ..)| !submission.writes());
    let writeless: Vec<(_, _, Transcript)> =
        writeless.map(|(submission, _, finished)| (submission, finished.position, decode(&finished.answer))).collect();
    let turns = turns_in_order(history, &writeless, clock_error);
    let deletions = turns
        .iter()
        .filter(|turn| turn.commits)
        .flat_map(|turn| turn.transcript)
        .filter(|seen| matches!(seen, Observation::Deleted { .. }));
    let thinned: BTreeSet<_> = deletions.map(Observation::fragment).collect();
    if let Some(remains) = remains {
        check_before_loss(&turns, remains, Model::new(placement, thinned.clone()), placement)?;
    }
    let (mut model, mut schemas) = (Model::new(placement, thinned.clone()), Schemas::new(placement, thinned));

    let has_model = |seen: &&Observation| {
        !remains.is_some_and(|it| it.is_ragged(seen.fragment()) || it.may_have_vanished(seen.fragment()))
    };
    let observations = turns.iter().filter(|turn| turn.commits).flat_map(|turn| turn.transcript);
    let reclaimed: BTreeSet<_> = observations.filter_map(Observation::reclaimed_table).collect();

    let mut last_commit = None;
    for turn in &turns {
        let blame = |violation| turn.blame(placement, violation);
        if let Some(remains) = remains.filter(|remains| remains.site == turn.node.site) {
            let kept = kept_writes(turn, remains, &reclaimed, &model, coverage).map_err(blame)?;
            let writes = model.run(kept.into_iter().filter(has_model)).map_err(blame)?;
            model.commit(turn.position, writes);
            continue;
        }
        check_ownership(turn, placements, &model, coverage).map_err(blame)?;
        let Turn { position, commits, id, current_at, after, transcript, is_idle_login, .. } = *turn;
        schemas
            .run(
                &Use { site: turn.node.site, position, id, current_at, commits, is_idle_login, after, transcript },
                history,
                coverage,
            )
            .map_err(blame)?;
        // Once the others have settled, they ask that site for no fence. It has shown the catalog as it was after some change.
        if is_idle_login {
            continue;
        }
        let writes =
            model.run(transcript.iter().filter(|seen| !seen.is_of_roles()).filter(has_model)).map_err(blame)?;
        if turn.commits {
            ensure!(last_commit.replace(position) != Some(position), Serializability, "two writers share {position}");
            coverage.reach(Path::Committed);
            model.commit(position, writes);
        }
    }
    Ok(())
}

/// Until a site is given up, all see one history, with every write that will be lost. So what had ended by then is judged in full,
/// at that site too, and whatever the store later says that it has lost.
fn check_before_loss(
    turns: &[Turn],
    remains: &Remains,
    mut model: Model,
    placement: &Placement,
) -> Result<(), Violation> {
    let follows_loss = |turn: &Turn| {
        turn.commits && turn.node.site != remains.site && turn.ended.unwrap_or(turn.current_at) >= remains.given_up_at
    };
    for turn in turns.iter().take_while(|turn| !follows_loss(turn)).filter(|turn| !turn.is_idle_login) {
        let has_ended = turn.ended.is_some_and(|at| at < remains.given_up_at);
        let is_judged =
            |seen: &&Observation| !seen.fragment().is_schema() && (has_ended || turn.commits && seen.is_write());
        let writes = model.run(turn.transcript.iter().filter(is_judged)).map_err(|it| turn.blame(placement, it))?;
        if turn.commits {
            model.commit(turn.position, writes);
        }
    }
    Ok(())
}

impl Turn<'_> {
    fn blame(&self, placement: &Placement, Violation { concern, words }: Violation) -> Violation {
        let who = self.id.map_or("a read".into(), |id| format!("T{id}"));
        Violation::new(concern, format!("{who} on {} at {} {words}", placement.node_name(self.node), self.position))
    }
}

/// `writeless` are the submissions that finished without a receipt.
fn turns_in_order<'a>(
    history: &'a History,
    writeless: &'a [(&Submission, Position, Transcript)],
    clock_error: Duration,
) -> Vec<Turn<'a>> {
    let end_of =
        |it: &Submission| it.ended.as_ref().filter(|(_, outcome)| *outcome != Outcome::Unknown).map(|&(at, _)| at);
    let settled_for = |it: &Submission| history.settlements.of_submission(it.node.site, it.began, end_of(it));
    let mut turns = Vec::new();
    for (&id, receipt) in &history.receipts {
        let submission = &history.submissions[&id];
        turns.push(Turn {
            position: receipt.position,
            commits: true,
            can_write: true,
            is_idle_login: false,
            id: Some(id),
            node: submission.node,
            current_at: submission.began,
            ended: end_of(submission),
            settled: settled_for(submission),
            after: submission.freshness.after,
            transcript: &receipt.transcript,
        });
    }
    for &(submission, position, ref transcript) in writeless {
        let (id, node) = (Some(submission.program.id), submission.node);
        turns.push(Turn {
            position,
            commits: false,
            can_write: true,
            is_idle_login: false,
            id,
            node,
            current_at: submission.began,
            ended: end_of(submission),
            settled: settled_for(submission),
            after: submission.freshness.after,
            transcript,
        });
    }
    for read in &history.reads {
        let crate::Read { position, can_write, node, began, ended, ref transcript, .. } = *read;
        turns.push(Turn {
            position,
            commits: false,
            can_write,
            is_idle_login: read.is_idle_login,
            id: None,
            node,
            current_at: began.saturating_sub(read.lag + clock_error),
            ended: Some(ended),
            settled: history.settlements.of_read(node, began, ended).filter(|_| !read.used_older_view),
            after: read.freshness.after,
            transcript,
        });
    }
    turns.sort_by_key(|turn| (turn.position, !turn.commits));
    turns
}

/// What is left of a lost site's transaction. Its reads are not judged here, since it may have read what has been lost with it.
fn kept_writes<'a>(
    turn: &Turn<'a>,
    remains: &Remains,
    reclaimed: &BTreeSet<TableId>,
    model: &Model,
    coverage: &mut Coverage,
) -> Result<Vec<&'a Observation>, Violation> {
    let writes = turn.transcript.iter().filter(|seen| turn.commits && seen.is_write());
    let (kept, lost): (Vec<_>, Vec<_>) = writes.partition(|write| remains.has(write, turn.position));
    coverage.reach_if(!lost.is_empty(), Path::LostWriteDropped);
    // Only a key's last write is sent, and a deletion only if there was a row. A reclaimed table keeps nothing.
    let was_sent = |write: &&&Observation| {
        let key = write.written_key().expect("it is a write");
        let last = turn.transcript.iter().rfind(|seen| seen.written_key() == Some(key));
        (matches!(last, Some(Observation::Put { .. })) || model.has_row(key))
            && !reclaimed.contains(&write.fragment().table)
    };
    let has_left_some = kept.iter().any(|write| was_sent(&write) && !remains.may_have_vanished(write.fragment()));
    for fragment in lost.iter().filter(was_sent).map(|write| write.fragment()).filter(|_| has_left_some) {
        coverage.reach(Path::LostTransactionTorn);
        ensure!(
            !remains.loss.is_whole((fragment.table.layout, fragment.owner)),
            Durability,
            "lost its write to {}, which is said to be whole",
            model.name(fragment)
        );
    }
    Ok(kept)
}

fn check_ownership(
    turn: &Turn,
    placements: &[&Placement],
    model: &Model,
    coverage: &mut Coverage,
) -> Result<(), Violation> {
    let placements = if turn.settled.is_some() { turn.settled.as_slice() } else { placements };
    for observation in turn.transcript {
        let fragment = observation.fragment();
        let of_site = placements.iter().filter(|placement| placement.has_site(turn.node.site));
        let mut modes =
            of_site.map(|placement| placement.holding(turn.node.site, fragment).map(|holding| holding.mode));
        let allows = |mode: &Option<Mode>| match mode {
            None => false,
            Some(Mode::Own | Mode::Group) => true,
            Some(Mode::Lazy | Mode::Eager) => !observation.is_write(),
            Some(Mode::Report) => !turn.can_write,
        };
        let mode = modes.clone().find(allows).or(modes.next()).flatten();
        ensure!(
            allows(&mode),
            Ownership,
            "used {}, which its site holds as {mode:?}: {observation:?}",
            model.name(fragment)
        );
        coverage.reach_if(mode == Some(Mode::Report), Path::ReadOfReportCopy);
        coverage
            .reach_if(matches!(observation, Observation::Fed { changes, .. } if !changes.is_empty()), Path::FeedRead);
        coverage.reach_if(matches!(observation, Observation::Summarized { .. }), Path::SummaryRead);
        coverage.reach_if(matches!(observation, Observation::PastVersion { .. }), Path::LostAtOnce);
        coverage.reach_if(matches!(observation, Observation::FeedGone { .. }), Path::FeedGone);
        if turn.commits && observation.is_write() && mode == Some(Mode::Group) {
            coverage.reach(if fragment.is_schema() { Path::SchemaChanged } else { Path::GroupRowCommitted });
        }
    }
    Ok(())
}
