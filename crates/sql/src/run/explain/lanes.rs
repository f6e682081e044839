//! Which lane a statement runs in, what keeps it from committing locally, and what would change that.
//!
//! With one lane, a transaction is local if no row that it writes has an eager peer, and it meets no other site's fence.
//! With two, it is local if it writes only late rows, changes no summary that other sites rely on, and needs no more of
//! other sites' late rows than their summaries. The lanes are learned from the traffic, so this tells how they stand now.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::{Detail, Fragment, LaneTerms, Mode, OwnerId, Summary};

use super::Explainer;
use crate::error::Result;
use crate::plan::{Change, Conflict, Needs, Scan, Slot, Write, WriteKind};
use crate::setting::{COUNTERS, changed};
use crate::waited_read::{ONE_LANE_ADVICE, advice, describe, list, name, shortfall, uncovered};

/// What the reads and writes that have been shown so far mean for the whole statement.
#[derive(Default)]
pub struct Findings {
    touches_late: bool,
    /// The early tables that it writes.
    writes_early: BTreeSet<String>,
    writes_late: bool,
    /// Whether it writes at a site that has one lane.
    writes_in_only_lane: bool,
    /// The row of an UPDATE or DELETE whose scan is yet to be shown.
    pub written_row: Option<Slot>,
    /// Each cause of a wait, with the advice for it.
    waits: Vec<(String, String)>,
    /// Whether one of those is for a turn.
    takes_turn: bool,
}

const SUMMARY_ADVICE: &str =
    "Have the queries that read this table at other sites use fewer columns, or only compare them.";

impl Explainer<'_, '_, '_> {
    /// `owners` are those whose rows the scan may read. Unless they are `exact`, it may read only some.
    pub fn note_read(&mut self, scan: &Scan, owners: &BTreeSet<OwnerId>, exact: bool) -> Result {
        let counted = self.needs_with_counters(scan)?;
        let (access, table) = (&*self.machine.access, &*scan.table);
        let is_written = self.findings.written_row.take_if(|row| *row == scan.row).is_some();
        // Owners with the same summary share a line.
        let mut late = BTreeMap::<(Option<Summary>, bool), (BTreeSet<String>, bool)>::new();
        // With one lane, the owners whose rows another site fences here before it writes them.
        let mut fenced = BTreeSet::new();
        let mut touches_late = false;
        for &owner in owners {
            let fragment = Fragment { table: table.id, owner };
            // Reading rows that may not be used in this way is refused, and is no wait.
            let Some(holding) = self.holding(table, owner).filter(|holding| !is_written || holding.is_writable())
            else {
                continue;
            };
            for &writer in access.placement().writers(owner) {
                let terms = access.lane_terms(writer, fragment);
                let asks_for_fences = writer != access.site() && !holding.marked_writers.contains(&writer);
                if terms.is_none() && asks_for_fences && holding.mode != Mode::Report {
                    fenced.insert(access.placement().owner_name(owner));
                }
                let Some(LaneTerms::Late(summary)) = terms else { continue };
                touches_late = true;
                if writer != access.site() {
                    // A group's row is read exactly, whatever the counters.
                    let is_copy = !holding.is_writable();
                    let (owners, has_copy) = late.entry((summary, is_copy && counted.is_some())).or_default();
                    *has_copy |= is_copy;
                    owners.insert(access.placement().owner_name(owner).to_owned());
                }
            }
        }
        self.findings.touches_late |= touches_late;
        if !fenced.is_empty() {
            let owners = Vec::from_iter(fenced).join(", ");
            let cause = format!(
                "May wait, to read {} of {owners}: another site fences the rows while it writes them",
                table.name
            );
            self.findings.add_wait(cause, ONE_LANE_ADVICE);
        }
        for ((promised, is_counted), (owners, has_copy)) in late {
            let needs = if is_counted { counted.as_ref() } else { scan.needs.as_deref() };
            let Some((is_certain, reason)) = excess(scan, needs, promised.as_ref()) else { continue };
            let whole = needs.filter(|_| has_copy).map(|it| it.fixed.clone()).unwrap_or_default();
            let advice = advice(table, &whole, promised.as_ref(), self.machine.access)?;
            let verb = if is_certain && exact { "Waits" } else { "May wait" };
            let owners = Vec::from_iter(owners).join(", ");
            self.findings.add_wait(format!("{verb} for a turn, to read {} of {owners}: {reason}", table.name), &advice);
            self.findings.takes_turn = true;
        }
        Ok(())
    }

    /// What `scan` needs of a copy, if its table has counters.
    fn needs_with_counters(&mut self, scan: &Scan) -> Result<Option<Needs>> {
        let Some(mut needs) = scan.needs.as_deref().cloned() else { return Ok(None) };
        let setting = changed(self.machine.context.session.settings.as_deref(), COUNTERS).unwrap_or_default();
        let mut has_any = false;
        for counter in crate::counters::of_table(COUNTERS, setting, &scan.table, self.machine.access)? {
            has_any = true;
            let Some(used) = scan.number(counter.column) else { continue };
            needs.fixed = counter.in_place_of_whole(&needs.fixed, used.stored_as);
            for (comparison, other) in &used.compared {
                match other.as_constant() {
                    Some(value) => crate::counters::keep_enough(&mut needs.fixed, used.stored_as, *comparison, value),
                    None => needs.compared.push((used.stored_as, *comparison, other.clone())),
                }
            }
        }
        Ok(has_any.then_some(needs))
    }

    pub fn note_write(&mut self, write: &Write, owner: OwnerId) {
        let (access, table) = (&*self.machine.access, &*write.table);
        match access.lane_terms(access.site(), Fragment { table: table.id, owner }) {
            None => {
                let peers = self.holding(table, owner).into_iter().flat_map(|holding| &holding.eager_peers);
                let peers = Vec::from_iter(peers.map(|&peer| access.placement().site_name(peer))).join(", ");
                self.findings.writes_in_only_lane = true;
                if !peers.is_empty() {
                    let rows = format!("{} of {}", table.name, access.placement().owner_name(owner));
                    let cause =
                        format!("Waits for a fence at {peers}, or for a tide if the rows are hot, to write {rows}");
                    self.findings.add_wait(cause, ONE_LANE_ADVICE);
                }
            }
            Some(LaneTerms::Early) => drop(self.findings.writes_early.insert(table.name.clone())),
            Some(LaneTerms::Late(summary)) => {
                (self.findings.touches_late, self.findings.writes_late) = (true, true);
                if let Some(reason) = summary.and_then(|summary| change_of_summary(write, &summary)) {
                    self.findings
                        .add_wait(format!("Waits for a fence, to write {}, {reason}", table.name), SUMMARY_ADVICE);
                }
            }
        }
    }

    /// Closes the plan of a statement. One that only reads runs in no lane, but a block that writes would wait for it.
    pub fn show_lane(&mut self) -> Result {
        let Findings { touches_late, writes_early, writes_late, writes_in_only_lane, mut waits, takes_turn, .. } =
            std::mem::take(&mut self.findings);
        if writes_in_only_lane {
            return self.show_lane_and_waits("the only one", waits);
        }
        let early = Vec::from_iter(writes_early).join(", ");
        if early.is_empty() && !writes_late {
            if takes_turn {
                self.detail("In a transaction that writes:".to_owned())?;
                self.show_waits(waits)?;
            }
            return Ok(());
        }
        if !touches_late {
            self.detail("Lane: early".to_owned())?;
            return self
                .detail(format!("  Waits until the present reaches it, as it writes only early tables: {early}"));
        }
        if !early.is_empty() {
            let cause = format!("Waits for a fence, to write {early} in the early lane along with late rows");
            waits.push((cause, "Write the early rows in a transaction of their own.".to_owned()));
        }
        self.show_lane_and_waits("late", waits)
    }

    fn show_lane_and_waits(&mut self, lane: &str, waits: Vec<(String, String)>) -> Result {
        self.detail(format!("Lane: {lane}{}", if waits.is_empty() { ", and local" } else { "" }))?;
        self.show_waits(waits)
    }

    fn show_waits(&mut self, waits: Vec<(String, String)>) -> Result {
        let mut waits = waits.into_iter().peekable();
        while let Some((cause, advice)) = waits.next() {
            self.detail(format!("  {cause}"))?;
            if waits.peek().is_none_or(|(_, next)| *next != advice) {
                self.detail(format!("    Hint: {advice}"))?;
            }
        }
        Ok(())
    }
}

impl Findings {
    fn add_wait(&mut self, cause: String, advice: &str) {
        if !self.waits.iter().any(|(known, _)| *known == cause) {
            self.waits.push((cause, advice.to_owned()));
        }
    }
}

/// What a scan `needs` beyond the `promised` summary, after whether it needs that in every run.
fn excess(scan: &Scan, needs: Option<&Needs>, promised: Option<&Summary>) -> Option<(bool, String)> {
    let Some(Needs { fixed, compared }) = needs else {
        let why =
            if scan.index.is_some() { "it goes through an index" } else { "it writes or locks them, or uses _version" };
        return Some((true, format!("it needs whole rows, as {why}")));
    };
    let (table, mut needed) = (&*scan.table, uncovered(&scan.table, fixed, promised));
    let kept = |column: u16| promised?.columns().find(|(kept, _)| *kept == column).map(|(_, detail)| detail);
    let unkept = compared.iter().filter(|(column, ..)| kept(*column).is_none());
    needed.extend(unkept.map(|(column, ..)| name(table, *column).to_owned()));
    let Some(promised) = promised.filter(|_| needed.is_empty()) else {
        return Some((true, shortfall(table, needed, promised)));
    };
    let (column, ..) = compared.iter().find(|(column, ..)| kept(*column) != Some(Detail::Whole))?;
    let (column, has) = (name(table, *column), list(promised.columns().map(|kept| describe(table, kept))));
    Some((false, format!("it compares {column} with a value that may be outside the summary, which has {has}")))
}

/// When a write changes the summary of its row, if it ever does.
fn change_of_summary(write: &Write, summary: &Summary) -> Option<String> {
    let change = match &write.kind {
        WriteKind::Update(_, change) => Some(change),
        WriteKind::Joined(joined) => joined.change.as_ref(),
        WriteKind::Insert(_) | WriteKind::Delete(..) => None,
    };
    let Some(Change { assignments, .. }) = change.filter(|change| !change.moves) else {
        let may_update =
            matches!(&write.kind, WriteKind::Insert(insert) if matches!(insert.conflict, Conflict::Update(..)));
        let also = if may_update { ", or changes its summary" } else { "" };
        return Some(format!("if it adds or removes a row{also}"));
    };
    let is_assigned = |&(column, _): &(u16, Detail)| {
        assignments.iter().any(|(assigned, _)| write.table.stored.get(usize::from(column)) == Some(assigned))
    };
    let changed: Vec<_> = summary.columns().filter(is_assigned).map(|kept| describe(&write.table, kept)).collect();
    (!changed.is_empty()).then(|| format!("if it changes {}", changed.join(" or ")))
}
