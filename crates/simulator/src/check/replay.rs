//! Replays every transaction, read-only ones too, in position order on the [`Model`]. What they saw of the
//! catalog is judged apart, by [`Schemas`].

use std::collections::BTreeSet;

use tidemark_base::{Mode, NodeId, Placement, Position};

use super::model::Model;
use super::schema::{Schemas, Use};
use super::{Violation, ensure};
use crate::coverage::{Coverage, Path};
use crate::history::History;
use crate::program::{Observation, Transcript, decode};
use crate::retiring::Remains;
use crate::workload::FIXED_SERIAL;

struct Turn<'a> {
    position: Position,
    /// A transaction that does not commit sees the writer at its own position, if there is one.
    commits: bool,
    can_write: bool,
    /// `None` if it ran on a view.
    id: Option<u64>,
    node: NodeId,
    after: Option<Position>,
    transcript: &'a [Observation],
}

pub fn check(
    history: &History,
    placements: &[&Placement],
    remains: Option<&Remains>,
    coverage: &mut Coverage,
) -> Result<(), Violation> {
    let placement = placements[0];
    let writeless = history.finished().filter(|(submission, ..)| !submission.writes());
    let writeless: Vec<(_, _, Transcript)> =
        writeless.map(|(submission, _, finished)| (submission, finished.position, decode(&finished.answer))).collect();
    let mut turns = Vec::new();
    for (&id, receipt) in &history.receipts {
        let (position, node, transcript) = (receipt.position, history.submissions[&id].node, &receipt.transcript);
        let after = history.submissions[&id].freshness.after;
        turns.push(Turn { position, commits: true, can_write: true, id: Some(id), node, after, transcript });
    }
    let deletions =
        turns.iter().flat_map(|turn| turn.transcript).filter(|seen| matches!(seen, Observation::Deleted { .. }));
    let thinned: BTreeSet<_> = deletions.map(Observation::fragment).collect();
    let (mut model, mut schemas) = (Model::new(placement, thinned.clone()), Schemas::new(placement, thinned));
    for &(submission, position, ref transcript) in &writeless {
        let (id, node) = (Some(submission.program.id), submission.node);
        turns.push(Turn {
            position,
            commits: false,
            can_write: true,
            id,
            node,
            after: submission.freshness.after,
            transcript,
        });
    }
    for read in &history.reads {
        let crate::Read { position, can_write, node, ref transcript, .. } = *read;
        turns.push(Turn {
            position,
            commits: false,
            can_write,
            id: None,
            node,
            after: read.freshness.after,
            transcript,
        });
    }
    turns.sort_by_key(|turn| (turn.position, !turn.commits));

    let mut last_commit = None;
    for turn in &turns {
        let blame = |Violation { concern, words }| {
            let who = turn.id.map_or("a read".into(), |id| format!("T{id}"));
            Violation::new(concern, format!("{who} on {} at {} {words}", placement.node_name(turn.node), turn.position))
        };
        if let Some(remains) = remains.filter(|remains| remains.site == turn.node.site) {
            let kept = kept_writes(turn, remains, &model, coverage).map_err(blame)?;
            let writes = model.run(kept).map_err(blame)?;
            model.commit(turn.position, writes);
            continue;
        }
        check_ownership(turn, placements, &model, coverage).map_err(blame)?;
        let Turn { position, commits, id, after, transcript, .. } = *turn;
        schemas
            .run(&Use { site: turn.node.site, position, id, commits, after, transcript }, history, coverage)
            .map_err(blame)?;
        let writes = model.run(transcript.iter().filter(|seen| !seen.fragment().is_schema())).map_err(blame)?;
        if turn.commits {
            ensure!(last_commit.replace(position) != Some(position), Serializability, "two writers share {position}");
            coverage.reach(Path::Committed);
            model.commit(position, writes);
        }
    }
    Ok(())
}

/// What is left of a lost site's transaction. Its reads are not judged, since it may have read what has been lost with it.
fn kept_writes<'a>(
    turn: &Turn<'a>,
    remains: &Remains,
    model: &Model,
    coverage: &mut Coverage,
) -> Result<Vec<&'a Observation>, Violation> {
    let writes = turn.transcript.iter().filter(|seen| turn.commits && seen.is_write());
    let (kept, lost): (Vec<_>, Vec<_>) = writes.partition(|write| remains.has(write, turn.position));
    coverage.reach_if(!lost.is_empty(), Path::LostWriteDropped);
    // A deletion may have found no row, or have taken back a put, and then nothing was sent. A dropped table keeps nothing.
    let has_deletions = turn.transcript.iter().any(|seen| matches!(seen, Observation::Deleted { .. }));
    for fragment in lost.iter().map(|write| write.fragment()).filter(|_| !kept.is_empty() && !has_deletions) {
        coverage.reach(Path::LostTransactionTorn);
        let is_named = !remains.loss.is_whole((fragment.table.layout, fragment.owner));
        let is_exempt = fragment.table.serial != FIXED_SERIAL;
        ensure!(
            is_named || is_exempt,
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
