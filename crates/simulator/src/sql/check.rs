//! Judges what SQL clients were told, against what the disks show to have committed and against the [`Model`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidemark_base::{Mode, Placement, Position, SiteId};

use super::forwarding::{cannot_sum, has_moved};
use super::loss::LostSite;
use super::request::{Attempt, Request, Told, held};
use super::statement::{Model, Statement, numbers};
use crate::check::{Concern, Violation, ensure};
use crate::coverage::{Coverage, Path};
use crate::history::History;
use crate::mix::Mix;
use crate::retiring::Remains;

/// The errors that any transaction may get while there are faults. None of them has any effect.
const REFUSALS: [&str; 8] = ["53100", "53200", "53T01", "55T01", "55T02", "57014", "57P03", "58030"];

pub struct Check<'a> {
    pub requests: &'a [Request],
    /// By request: where it committed, if it wrote.
    pub receipts: &'a BTreeMap<usize, Position>,
    /// The requests that have cause to say that their index was dropped again and again.
    pub outlasted_drops: &'a BTreeSet<usize>,
    /// All that the cluster may have had. The first has every name.
    pub placements: &'a [&'a Placement],
    pub mix: &'a Mix,
    /// Of this only the faults and the settled placements are known.
    pub history: &'a History,
    pub loss: Option<(&'a Remains, &'a LostSite)>,
    /// Where the first schema was made.
    pub schema: Position,
}

pub fn is_of_faults(code: &str) -> bool {
    code == "40003" || REFUSALS.contains(&code)
}

impl Check<'_> {
    pub fn all(&self, coverage: &mut Coverage) -> Result<(), Violation> {
        for (number, request) in self.requests.iter().enumerate() {
            self.check_effect(number, request)?;
            for (index, attempt) in request.attempts.iter().enumerate() {
                match &attempt.told {
                    Told::Committed(Some(position)) => self.check_position(number, index, *position)?,
                    Told::Error { code, message } => {
                        let placements = &self.placements_during(request, attempt);
                        let fits = Check { placements, ..*self }.is_error_due(number, attempt, code, message);
                        ensure!(fits, Effects, "Q{number} had no cause for {code}: {request:#?}");
                    }
                    Told::Committed(None) | Told::RolledBack | Told::Nothing => {}
                }
                note_coverage(request, index, self.receipts.contains_key(&number), coverage);
            }
        }
        self.replay(coverage)
    }

    /// The one placement on which every site had settled for all of `attempt`, or else all that the cluster may have had.
    fn placements_during(&self, request: &Request, attempt: &Attempt) -> Vec<&Placement> {
        let (settlements, Range { start, end }) = (&self.history.settlements, attempt.span());
        let is_settled = |placement: &&Placement| {
            let may_go = request.is_forwarded || self.mix.has_forwarding();
            let mut sites = placement.sites().filter(|&site| may_go || site == attempt.node.site);
            sites.all(|site| {
                settlements.of_submission(site, start, Some(end)).is_some_and(|it| std::ptr::eq(it, *placement))
            })
        };
        let settled = settlements.of_read(attempt.node, start, end).filter(is_settled);
        settled.map_or_else(|| self.placements.to_vec(), |placement| vec![placement])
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
        if !is_repeat && position < first.previous {
            let is_warned = first.warnings.iter().any(|it| it.starts_with("reading an older prefix"));
            ensure!(is_warned, Freshness, "Q{number} went back without a warning: {request:#?}");
            ensure!(self.may_have_met_stall(first), Freshness, "Q{number} had no cause to go back: {request:#?}");
        }
        Ok(())
    }

    fn is_error_due(&self, number: usize, attempt: &Attempt, code: &str, message: &str) -> bool {
        let request = &self.requests[number];
        let is_repeat = !std::ptr::eq(attempt, &request.attempts[0]);
        match code {
            // The replay has a closer look at these.
            "23505" => self.may_meet_unique_index(request),
            "55000" => self.may_meet_unique_index(request) && message.contains("unique index"),
            "40001" => request.style.is_interactive,
            "0A000" => {
                let makes_index = |it: &Request| it.statements.iter().any(|it| matches!(it, Statement::CreateIndex(_)));
                request.has_counters() && message.contains("an index uses it") && self.requests.iter().any(makes_index)
            }
            "40003" if !self.has_cause(request, attempt, code) => false,
            "40003" => {
                // Another site may have recorded its id.
                let may_go = |it: &&Placement| self.sites_for(it, attempt.node.site, request).len() > 1;
                (request.writes || request.request_id.is_some() && self.placements.iter().any(may_go))
                    && !request.rolls_back
            }
            "22012" => request.statements.iter().any(|statement| matches!(statement, Statement::DivideByZero)),
            "42501" if message.ends_with("has been retired") => {
                self.placements.iter().any(|placement| placement.is_retired(attempt.node.site))
            }
            // Its own site has yet to hear of that owner.
            "42501" if request.is_forwarded && message.contains("is not a site or a group") => {
                let owner = message.split('"').nth(1).unwrap_or_default();
                self.placements.iter().any(|placement| placement.owner_named(owner).is_none())
            }
            "42501" | "55T03" if request.is_forwarded => {
                let is_barred = |placement: &&Placement| {
                    request.statements.iter().any(|it| match it {
                        Statement::Sum(_) => cannot_sum(placement, [attempt.node.site, request.site], it),
                        _ => {
                            !may_read(placement, request.site, request, it)
                                || code == "42501" && !may_write(placement, request.site, it)
                        }
                    })
                };
                // From another site, its owner's rows and a group's may belong in two places, and so may what it reads first.
                let may_part = |placement: &&Placement| {
                    let owner = self.mix.placements()[0].site_name(request.site);
                    request.statements.iter().any(|it| {
                        it.written_key().is_some_and(|key| key.owner != owner)
                            || !may_read(placement, attempt.node.site, request, it)
                    })
                };
                // A block then goes after those rows, and can write only where they are.
                let lacks_first_read = |placement: &&Placement| {
                    let mut first = request.statements.iter().take_while(|it| !matches!(it, Statement::Receipt { .. }));
                    first.any(|it| !may_read(placement, attempt.node.site, request, it))
                };
                let may_follow_move = code == "55T03" || message.contains("one transaction may not");
                may_follow_move && has_moved(request, attempt) && self.placements.iter().any(may_part)
                    || code == "55T03" && request.style.is_interactive && self.placements.iter().any(lacks_first_read)
                    || self.placements.iter().any(is_barred)
            }
            // It has gone after rows that its site lacks, and has written a group's there.
            "42501"
                if message.contains("one transaction may not") && self.is_error_due(number, attempt, "55T03", "") =>
            {
                true
            }
            // It has written a group's rows at another site, and would have gone on to write its own.
            "55T03" if message.contains("cannot check its read") && self.is_error_due(number, attempt, "42501", "") => {
                true
            }
            "42501" => {
                let is_allowed =
                    |placement| request.statements.iter().all(|it| may_write(placement, attempt.node.site, it));
                !self.placements.iter().copied().all(is_allowed)
            }
            "55T03" => {
                self.placements.iter().any(|placement| {
                    !request.statements.iter().all(|it| may_read(placement, attempt.node.site, request, it))
                }) || self.may_have_lost_summed_copy(attempt.node.site, request)
            }
            // A lost site that goes on running never hears of a schema that was made after its removal.
            "42P01" | "42883" => self.loss.is_some_and(|(remains, lost_site)| {
                attempt.node.site == remains.site && lost_site.is_gathered_by(self.schema)
            }),
            "55T05" if request.writes => {
                let receipt = self.receipts.get(&number);
                is_repeat && request.style.is_block && receipt.is_some_and(|at| message.contains(&at.to_string()))
            }
            "55T05" => is_repeat && request.style.is_block,
            "55T06" => request.request_id.is_some_and(|owner| owner != number),
            "57014" if message.contains("user request") => attempt.was_cancelled,
            _ => REFUSALS.contains(&code) && self.has_cause(request, attempt, code),
        }
    }

    /// A block or an old view cannot go on reading all that its site held, once one of those copies has been dropped.
    fn may_have_lost_summed_copy(&self, site: SiteId, request: &Request) -> bool {
        let differs = |table| {
            let owners = |placement| BTreeSet::from_iter(held(placement, site, table).map(|(owner, _)| owner));
            self.placements.iter().any(|placement| owners(placement) != owners(self.placements[0]))
        };
        request.statements.iter().any(|statement| matches!(statement, Statement::Sum(table) if differs(table)))
    }

    /// Runs all that committed on the model, in position order, and compares every answer of every commit. Each must
    /// have gone by one placement from its beginning to its end.
    fn replay(&self, coverage: &mut Coverage) -> Result<(), Violation> {
        // A read at the position of a write comes after it.
        let mut order: Vec<_> = self.receipts.iter().map(|(&number, &position)| (position, false, number)).collect();
        for (number, request) in self.requests.iter().enumerate().filter(|(_, request)| !request.writes) {
            let position = |attempt: &Attempt| if let Told::Committed(at) = attempt.told { at } else { None };
            order.extend(request.attempts.iter().filter_map(position).map(|position| (position, true, number)));
        }
        order.sort_unstable();
        let (mut model, mut last_write, mut has_dropped_orphans) = (Model::default(), None, false);
        let mut states = vec![(Position::MIN, Model::default())];
        // The tables and owners whose rows the model cannot know: those of a copy that was kept half reseeded, and those made of them.
        let mut unknown = BTreeSet::new();
        let has_unique =
            self.requests.iter().flat_map(|it| &it.statements).any(|it| matches!(it, Statement::CreateUnique(_)));
        for (position, is_read, number) in order {
            let request = &self.requests[number];
            if let Some((remains, lost_site)) = self.loss {
                lost_site.drop_orphans_by(position, &mut model, &mut has_dropped_orphans);
                if request.site == remains.site {
                    if !is_read {
                        let write = (position, request);
                        unknown.extend(lost_site.keep(remains, self.placements[0], write, &mut model, coverage)?);
                        model.rows.retain(|key, _| !unknown.contains(&(key.table, key.owner.clone())));
                    }
                    if has_unique && !is_read {
                        self.check_no_duplicate(number, position, &model, &[])?;
                        states.push((position, model.clone()));
                    }
                    continue;
                }
            }
            ensure!(
                is_read || last_write.replace(position) != Some(position),
                Serializability,
                "two writers share {position}"
            );
            let is_unknown = |table: &str, owner: Option<&str>| {
                unknown.iter().any(|(it, its_owner)| *it == table && owner.is_none_or(|owner| owner == its_owner))
            };
            let written = || request.statements.iter().filter_map(Statement::written_key);
            if request.statements.iter().any(|it| it.reads(is_unknown))
                || written().any(|key| is_unknown(key.table, Some(&key.owner)))
            {
                if !is_read {
                    // Its changes of the schema are known all the same.
                    request.statements.iter().for_each(|it| drop(model.run(it, |_, _| true)));
                    unknown.extend(written().map(|key| (key.table, key.owner.clone())));
                    model.rows.retain(|key, _| !unknown.contains(&(key.table, key.owner.clone())));
                    states.push((position, model.clone()));
                }
                continue;
            }
            let is_here =
                |it: &&Attempt| matches!(it.told, Told::Committed(told) if !is_read || told == Some(position));
            let runs = self.runs(request, position, &model);
            ensure!(!runs.is_empty(), Ownership, "Q{number} used rows that its site may not: {request:#?}");
            let is_told = |due: &Vec<String>, attempt: &Attempt| request.relied_on(&attempt.answers) == *due;
            let mut told = request.attempts.iter().filter(is_here);
            let run = match is_read {
                true => told.all(|attempt| runs.iter().any(|(due, _)| is_told(due, attempt))).then_some(&runs[0]),
                false => runs.iter().find(|(due, _)| told.clone().all(|attempt| is_told(due, attempt))),
            };
            let Some((_, after)) = run else {
                let due = BTreeSet::from_iter(runs.iter().map(|(due, _)| due));
                let words = format!("Q{number} at {position} should have been told one of {due:?}: {request:#?}");
                return Err(Violation::new(Concern::Serializability, words));
            };
            if has_unique && !is_read {
                self.check_no_duplicate(number, position, &model, &request.statements)?;
                coverage.reach_if(after.unique.len() > model.unique.len(), Path::UniqueIndexMade);
                states.push((position, after.clone()));
            }
            if let [Statement::Look { key, .. }, Statement::WriteBack(..), ..] = &request.statements[..] {
                let mut shown = told.filter_map(|attempt| numbers(&attempt.answers[0]).next());
                coverage.reach_if(shown.any(|n| model.rows.get(key) != Some(&n)), Path::DifferenceWritten);
            }
            if !is_read {
                model = after.clone();
            }
        }
        if unknown.is_empty() { self.check_duplicates_were_there(&states, coverage) } else { Ok(()) }
    }

    /// Where `request` may have run, if it was sent to `client`.
    fn sites_for(&self, placement: &Placement, client: SiteId, request: &Request) -> Vec<SiteId> {
        if request.is_forwarded {
            return vec![placement.writers(placement.owner_of(request.site)).last().copied().unwrap_or(client)];
        }
        // A block goes after rows that its site lacks, since it may yet write them.
        let is_lacking = || request.statements.iter().any(|it| !may_read(placement, client, request, it));
        let goes = self.mix.has_forwarding() && request.style.is_interactive && !request.writes && is_lacking();
        if goes { placement.sites().collect() } else { vec![client] }
    }

    /// The answers and the effects of `request` under each placement that allows it.
    fn runs(&self, request: &Request, position: Position, model: &Model) -> Vec<(Vec<String>, Model)> {
        let mut runs = Vec::new();
        for attempt in &request.attempts {
            let client = attempt.node.site;
            let places =
                |placement| self.sites_for(placement, client, request).into_iter().map(move |it| (placement, it));
            for (placement, site) in self.placements_during(request, attempt).into_iter().flat_map(places) {
                let mut model = model.clone();
                // The heir may read at a position from before the loss, but not rows of which no copy was left.
                if let Some((_, lost_site)) =
                    self.loss.filter(|(it, _)| !request.writes && placement.is_removed(it.site))
                {
                    lost_site.hide_orphans_before(position, &mut model);
                }
                let is_held = |table: &str, owner: &str| held(placement, client, table).any(|held| held.0 == owner);
                let due = Vec::from_iter(request.statements.iter().map(|statement| model.run(statement, is_held)));
                let is_allowed = |(statement, due): (&Statement, &String)| match statement {
                    Statement::Sum(_) if site != client => !cannot_sum(placement, [client, site], statement),
                    // It has not come to its write.
                    Statement::Book { berth_owner, .. } if due.starts_with("[-1]") => {
                        !is_barred(placement, site, request, "berths", Some(berth_owner))
                    }
                    _ if due == "DELETE 0"
                        || due == " UPDATE 0"
                        || matches!(statement, Statement::GetForUpdate(_) | Statement::Look { .. }) =>
                    {
                        may_read(placement, site, request, statement)
                    }
                    _ => may_read(placement, site, request, statement) && may_write(placement, site, statement),
                };
                if request.statements.iter().zip(&due).all(is_allowed) {
                    runs.push((due, model));
                }
            }
        }
        runs
    }
}

/// Whether `site` lacks the rows of `owner` or, if `request` writes, has them as a report copy. No owner stands for all that it holds.
fn is_barred(placement: &Placement, site: SiteId, request: &Request, table: &str, owner: Option<&str>) -> bool {
    let modes = held(placement, site, table).filter(|(it, _)| owner.is_none_or(|owner| owner == *it));
    let modes = Vec::from_iter(modes.map(|(_, mode)| mode));
    // A site or group that has yet to be added has no rows.
    let exists = owner.is_some_and(|owner| placement.owner_named(owner).is_some());
    exists && modes.is_empty() || request.writes && modes.contains(&Mode::Report)
}

fn may_read(placement: &Placement, site: SiteId, request: &Request, statement: &Statement) -> bool {
    let is_barred = |table: &str, owner: Option<&str>| is_barred(placement, site, request, table, owner);
    !statement.reads(is_barred) && statement.written_key().is_none_or(|key| !is_barred(key.table, Some(&key.owner)))
}

fn may_write(placement: &Placement, site: SiteId, statement: &Statement) -> bool {
    let writes = |table, owner: &str| held(placement, site, table).any(|held| held.0 == owner && held.1.is_writable());
    match statement {
        Statement::Receipt { site, .. } => writes("receipts", site),
        other => other.written_key().is_none_or(|key| writes(key.table, &key.owner)),
    }
}

fn note_coverage(request: &Request, index: usize, has_taken_effect: bool, coverage: &mut Coverage) {
    let Attempt { told, warnings, was_cancelled, .. } = &request.attempts[index];
    let is_committed = matches!(told, Told::Committed(_));
    let has = |is_wanted: fn(&Statement) -> bool| is_committed && request.statements.iter().any(is_wanted);
    for (is_reached, path) in [
        (is_committed && request.writes && !request.style.is_interactive, Path::SqlCommittedInOnePiece),
        (is_committed && request.writes && request.style.is_interactive, Path::SqlBlockCommitted),
        (is_committed && request.is_forwarded && !request.style.is_interactive, Path::ForwardedInOnePiece),
        (is_committed && request.is_forwarded && request.style.is_interactive, Path::ForwardedBlock),
        (is_committed && has_moved(request, &request.attempts[index]), Path::RepeatedAtAnotherSite),
        (told.is_error("40003") && request.is_forwarded && has_taken_effect, Path::ForwardedUnknownButCommitted),
        (told.is_error("40001") && request.is_forwarded, Path::ForwardedBlockConflicted),
        (is_committed && !request.writes, Path::SqlRead),
        (is_committed && !warnings.is_empty(), Path::SqlReadWithWarning),
        (is_committed && request.writes && *was_cancelled, Path::SqlCancelledTooLate),
        (is_committed && request.writes && index > 0, Path::SqlRepeatAnswered),
        (has(|statement| matches!(statement, Statement::SetBonus(_))), Path::SqlFunctionReplaced),
        (told.is_unknown() && has_taken_effect, Path::SqlUnknownButCommitted),
        (told.is_error("40001"), Path::SqlConflicted),
        (told.is_error("40003"), Path::SqlInDoubt),
        (told.is_error("55000"), Path::WriteRefusedByTrial),
        (told.is_error("55T03"), Path::SqlReportCopyRefused),
        (told.is_error("55T05"), Path::SqlRepeatRefused),
        (told.is_error("55T06"), Path::SqlRequestIdTaken),
    ] {
        coverage.reach_if(is_reached, path);
    }
}
