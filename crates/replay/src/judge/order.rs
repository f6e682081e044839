//! Checks what is promised of positions, beyond their being a serial order.

use std::collections::HashMap;
use std::time::Duration;

use super::{Anomalies, Commit};
use crate::history::{Attempt, Outcome};
use crate::script::{Bound, Position};

/// `commits` are in position order.
pub fn check(commits: &[Commit], anomalies: &mut Anomalies) {
    for pair in commits.windows(2) {
        if pair[0].position == pair[1].position && pair[1].has_written {
            anomalies.add("two writers share a position", format_args!("{}\n{}", pair[0].record, pair[1].record));
        }
    }
    for commit in commits {
        let is_kept = match &commit.record.request.bound {
            Bound::None => true,
            Bound::AtLeast(position) => commit.position >= position,
            Bound::Exactly(position) => commit.position == position,
        };
        if !is_kept {
            anomalies.add("tidemark.after or tidemark.at was ignored", commit.record);
        }
    }
    check_writers_see_their_site(commits, anomalies);
    check_connections_never_go_back(commits, anomalies);
}

/// A transaction that is sent in one piece and can write must see all that its site had acknowledged when it began.
fn check_writers_see_their_site(commits: &[Commit], anomalies: &mut Anomalies) {
    // For each site, the write that was acknowledged first, among those at higher positions than the one in hand.
    let mut first_acknowledged: HashMap<&str, (Duration, &Commit)> = HashMap::new();
    for commit in commits.iter().rev() {
        let (request, attempts) = (&commit.record.request, &commit.record.attempts);
        let earlier = first_acknowledged.get(request.site.as_str()).copied();
        if let Some((acknowledged, unseen)) = earlier.filter(|_| request.can_write() && request.is_one_piece())
            && attempts.first().is_some_and(|attempt| attempt.began > acknowledged)
        {
            let case = format_args!("{}\n{}", commit.record, unseen.record);
            anomalies.add("a writer missed what its site had acknowledged", case);
        }
        let acknowledgement = attempts.iter().find(|attempt| matches!(attempt.outcome, Outcome::Committed { .. }));
        if let Some(&Attempt { ended, .. }) = acknowledgement.filter(|_| commit.has_written)
            && earlier.is_none_or(|(acknowledged, _)| ended < acknowledged)
        {
            first_acknowledged.insert(&request.site, (ended, commit));
        }
    }
}

/// Unless with a WARNING. A repeat gets its first attempt's position, and `tidemark.at` its own, so neither counts.
fn check_connections_never_go_back(commits: &[Commit], anomalies: &mut Anomalies) {
    let firsts = commits.iter().filter(|commit| !matches!(commit.record.request.bound, Bound::Exactly(_)));
    let mut firsts = Vec::from_iter(firsts.filter_map(|commit| Some((commit.record.attempts.first()?, commit))));
    firsts.retain(|(attempt, _)| matches!(attempt.outcome, Outcome::Committed { .. }));
    firsts.sort_by_key(|(attempt, _)| attempt.began);
    let mut highest: HashMap<i64, (&Position, &Commit)> = HashMap::new();
    for (attempt, commit) in firsts {
        let (position, earlier) = highest.entry(attempt.connection).or_insert((commit.position, commit));
        if commit.position >= *position {
            (*position, *earlier) = (commit.position, commit);
        } else if !attempt.has_warning {
            anomalies
                .add("a connection went back without a WARNING", format_args!("{}\n{}", earlier.record, commit.record));
        }
    }
}
