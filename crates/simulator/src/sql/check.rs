//! Judges what SQL clients were told, against what the disks show to have committed and against the [`Model`].

use std::collections::BTreeMap;

use tidemark_base::{Mode, Placement, Position};

use super::request::{Attempt, Request, Told, held};
use super::statement::{Model, Statement};
use crate::check::{Violation, ensure};
use crate::coverage::{Coverage, Path};

/// The errors that any transaction may get while there are faults. None of them has any effect.
const REFUSALS: [&str; 8] = ["53100", "53200", "53T01", "55T01", "55T02", "57014", "57P03", "58030"];

pub struct Check<'a> {
    pub requests: &'a [Request],
    /// By request: where it committed, if it wrote.
    pub receipts: &'a BTreeMap<usize, Position>,
    pub placement: &'a Placement,
}

impl Check<'_> {
    pub fn all(&self, coverage: &mut Coverage) -> Result<(), Violation> {
        for (number, request) in self.requests.iter().enumerate() {
            self.check_effect(number, request)?;
            for (index, attempt) in request.attempts.iter().enumerate() {
                match &attempt.told {
                    Told::Committed(Some(position)) => self.check_position(number, index, *position)?,
                    Told::Error { code, message } => {
                        let fits = self.is_error_due(number, attempt, code, message);
                        ensure!(fits, Effects, "Q{number} had no cause for {code}: {request:#?}");
                    }
                    Told::Committed(None) | Told::RolledBack | Told::Nothing => {}
                }
                note_coverage(request, index, self.receipts.contains_key(&number), coverage);
            }
        }
        self.replay()
    }

    /// What was acknowledged has taken effect, and what was refused or rolled back has not.
    fn check_effect(&self, number: usize, request: &Request) -> Result<(), Violation> {
        let is_acknowledged = request.attempts.iter().any(|attempt| matches!(attempt.told, Told::Committed(_)));
        let is_unknown = request.attempts.iter().any(|attempt| attempt.told.is_unknown());
        let is_misuse = request.request_id.is_some_and(|owner| owner != number);
        match self.receipts.get(&number) {
            None => {
                ensure!(!(is_acknowledged && request.writes), Durability, "Q{number} is lost: {request:#?}");
            }
            Some(position) => {
                let may_commit = (is_acknowledged || is_unknown) && !request.rolls_back && !is_misuse;
                ensure!(may_commit, Effects, "Q{number} took effect at {position}: {request:#?}");
                let reads_report = self.reads_report_copy(request);
                ensure!(!reads_report, Ownership, "Q{number} wrote, and read a report copy: {request:#?}");
            }
        }
        Ok(())
    }

    fn check_position(&self, number: usize, index: usize, position: Position) -> Result<(), Violation> {
        let request = &self.requests[number];
        let is_true = !request.writes || self.receipts.get(&number) == Some(&position);
        ensure!(is_true, Effects, "Q{number} did not commit at {position}: {request:#?}");
        let is_fresh = request.after.is_none_or(|(_, after)| position >= after);
        ensure!(is_fresh, Freshness, "Q{number} is older than it demanded: {request:#?}");
        // A repeat may get the position of the first attempt.
        let (first, is_repeat) = (&request.attempts[0], index > 0);
        let is_present = !request.writes || position > first.site_had_acknowledged;
        ensure!(is_present, Freshness, "Q{number} is before what its site had acknowledged: {request:#?}");
        let is_monotonic = is_repeat || position >= first.previous || !first.warnings.is_empty();
        ensure!(is_monotonic, Freshness, "Q{number} went back without a warning: {request:#?}");
        Ok(())
    }

    fn is_error_due(&self, number: usize, attempt: &Attempt, code: &str, message: &str) -> bool {
        let request = &self.requests[number];
        let is_repeat = !std::ptr::eq(attempt, &request.attempts[0]);
        match code {
            "40001" => request.style.is_interactive,
            "40003" => request.writes && !request.rolls_back,
            "22012" => request.statements.iter().any(|statement| matches!(statement, Statement::DivideByZero)),
            "55T03" => request.writes && self.reads_report_copy(request),
            "55T05" if request.writes => {
                let receipt = self.receipts.get(&number);
                is_repeat && request.style.is_block && receipt.is_some_and(|at| message.contains(&at.to_string()))
            }
            "55T05" => is_repeat && request.style.is_block,
            "55T06" => request.request_id.is_some_and(|owner| owner != number),
            "57014" if message.contains("user request") => attempt.was_cancelled,
            _ => REFUSALS.contains(&code),
        }
    }

    fn reads_report_copy(&self, request: &Request) -> bool {
        let is_report = |table: &str, wanted: Option<&str>| {
            let mut owners = held(self.placement, request.site, table);
            owners.any(|(owner, mode)| mode == Mode::Report && wanted.is_none_or(|wanted| wanted == owner))
        };
        request.statements.iter().any(|statement| statement.reads(is_report))
    }

    /// Runs all that committed on the model, in position order, and compares every answer of every commit.
    fn replay(&self) -> Result<(), Violation> {
        // A read at the position of a write comes after it.
        let mut order: Vec<_> = self.receipts.iter().map(|(&number, &position)| (position, false, number)).collect();
        for (number, request) in self.requests.iter().enumerate().filter(|(_, request)| !request.writes) {
            let position = |attempt: &Attempt| if let Told::Committed(at) = attempt.told { at } else { None };
            order.extend(request.attempts.iter().filter_map(position).map(|position| (position, true, number)));
        }
        order.sort_unstable();
        let (mut model, mut last_write) = (Model::default(), None);
        for (position, is_read, number) in order {
            let request = &self.requests[number];
            ensure!(
                is_read || last_write.replace(position) != Some(position),
                Serializability,
                "two writers share {position}"
            );
            let is_held =
                |table: &str, owner: &str| held(self.placement, request.site, table).any(|held| held.0 == owner);
            let due: Vec<_> = request.statements.iter().map(|statement| model.run(statement, is_held)).collect();
            for attempt in &request.attempts {
                let is_here = matches!(attempt.told, Told::Committed(told) if !is_read || told == Some(position));
                ensure!(
                    !is_here || attempt.answers == due,
                    Serializability,
                    "Q{number} at {position} should have been told {due:?}: {request:#?}"
                );
            }
        }
        Ok(())
    }
}

fn note_coverage(request: &Request, index: usize, has_taken_effect: bool, coverage: &mut Coverage) {
    let Attempt { told, warnings, was_cancelled, .. } = &request.attempts[index];
    let is_committed = matches!(told, Told::Committed(_));
    let has = |is_wanted: fn(&Statement) -> bool| is_committed && request.statements.iter().any(is_wanted);
    for (is_reached, path) in [
        (is_committed && request.writes && !request.style.is_interactive, Path::SqlCommittedInOnePiece),
        (is_committed && request.writes && request.style.is_interactive, Path::SqlBlockCommitted),
        (is_committed && !request.writes, Path::SqlRead),
        (is_committed && !warnings.is_empty(), Path::SqlReadWithWarning),
        (is_committed && request.writes && *was_cancelled, Path::SqlCancelledTooLate),
        (is_committed && request.writes && index > 0, Path::SqlRepeatAnswered),
        (has(|statement| matches!(statement, Statement::SetBonus(_))), Path::SqlFunctionReplaced),
        (told.is_unknown() && has_taken_effect, Path::SqlUnknownButCommitted),
        (told.is_error("40001"), Path::SqlConflicted),
        (told.is_error("40003"), Path::SqlInDoubt),
        (told.is_error("55T03"), Path::SqlReportCopyRefused),
        (told.is_error("55T05"), Path::SqlRepeatRefused),
        (told.is_error("55T06"), Path::SqlRequestIdTaken),
    ] {
        coverage.reach_if(is_reached, path);
    }
}
