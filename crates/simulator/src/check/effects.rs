//! What clients were told agrees with the receipts in the data.

use tidemark_core::Outcome;

use super::{Violation, ensure};
use crate::coverage::{Coverage, Path};
use crate::history::History;
use crate::program::{Transcript, decode};

pub fn check(history: &History, coverage: &mut Coverage) -> Result<(), Violation> {
    for (id, submission) in &history.submissions {
        let receipt = history.receipts.get(id);
        let committed = receipt.map(|receipt| receipt.position);
        match submission.ended.as_ref().map(|(_, outcome)| outcome) {
            _ if !submission.writes() => {
                ensure!(receipt.is_none(), Effects, "T{id} failed, yet its writes took effect");
                coverage.reach_if(submission.program.fails(), Path::ProgramFailed);
            }
            Some(Outcome::Finished(finished)) => {
                let told = finished.position;
                ensure!(receipt.is_some(), Durability, "T{id} was acknowledged at {told}, but no node ever applied it");
                let answer: Transcript = decode(&finished.answer);
                let is_same = receipt.is_some_and(|receipt| receipt.position == told && receipt.transcript == answer);
                ensure!(is_same, Effects, "T{id} was answered from a run at {told} other than the one that committed");
            }
            Some(Outcome::Refused(refusal)) => {
                ensure!(receipt.is_none(), Effects, "T{id} was refused ({refusal:?}), yet committed at {committed:?}");
            }
            Some(Outcome::Unknown) | None => {
                coverage.reach(if receipt.is_some() { Path::UnknownButCommitted } else { Path::UnknownAndLost });
            }
        }
    }
    Ok(())
}
