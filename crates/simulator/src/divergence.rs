//! Rows that change without a trace, and whether comparing copies finds those and nothing else.
//!
//! Until it is found, a changed row gives wrong answers, which the other checkers would rightly report. So random seeds
//! change one only at their very end. All through every run, any alarm without a changed row is a violation.

use std::ops::ControlFlow;

use bytes::Bytes;
use tidemark_base::{Fragment, NodeId, Position, SiteId, Tick};
use tidemark_core::{CheckReport, CheckRequest, Input, MismatchKind, Status, Store, Version};

use crate::check::{Violation, ensure};
use crate::coverage::Path;
use crate::fault::Fault;
use crate::machine::Task;
use crate::simulation::Simulation;

/// What happens to the first row of a fragment. If there is none, a row appears in any case.
#[derive(Clone, Copy, Debug)]
pub enum RowChange {
    Altered,
    Lost,
    /// A row appears after all the others.
    Invented,
}

impl Simulation {
    /// Has a site compare all that it holds, as `tidemark check` does, and waits for the report.
    pub fn check_copies(&mut self, site: SiteId, releases: bool) -> Result<CheckReport, Violation> {
        let (request, mut report) = (CheckRequest { id: self.dice.seed(), releases }, None);
        self.eventually(|simulation| {
            if let Some(leader) = simulation.leader(site) {
                let last_check = simulation.status(leader).and_then(|status| status.comparison.last_check);
                report = last_check.filter(|report| report.id == request.id);
                if report.is_none() {
                    simulation.perform(leader, Task::Input(Input::Check(request)))?;
                }
            }
            Ok(report.is_none().then(|| format!("{site:?} has not finished comparing its copies")))
        })?;
        Ok(report.expect("it has finished"))
    }

    /// Asks the leader of `site`, if it has one, and does not wait.
    pub fn start_check(&mut self, site: SiteId, request: CheckRequest) -> Result<(), Violation> {
        self.leader(site).map_or(Ok(()), |leader| self.perform(leader, Task::Input(Input::Check(request))))
    }

    /// The rows that a node's store has at a position, whether or not the node would serve them.
    pub fn stored_rows(&self, node: NodeId, fragment: Fragment, at: Position) -> Vec<(Bytes, Version)> {
        let mut rows = Vec::new();
        let mut visit = |key: &[u8], version: Version| {
            rows.extend(version.value.is_some().then(|| (Bytes::copy_from_slice(key), version)));
            ControlFlow::Continue(())
        };
        let direction = tidemark_base::Direction::Forward;
        self.machine(node).disk.store.scan(&fragment.span(), at, direction, &mut visit).expect("memory does not fail");
        rows
    }

    pub(crate) fn change_row(&mut self, node: NodeId, fragment: Fragment, change: RowChange) {
        let value = Some(Bytes::from_static(b"wrong"));
        let (key, version) = match (self.stored_rows(node, fragment, Position::MAX).into_iter().next(), change) {
            (Some((key, version)), RowChange::Altered) => (key, Version { value, ..version }),
            (Some((key, version)), RowChange::Lost) => (key, Version { value: None, ..version }),
            _ => (fragment.key(&[u8::MAX; 2]), Version { position: Position::end_of(Tick(0)), number: 1, value }),
        };
        self.machine_mut(node).disk.overwrite(key, version);
        self.has_changed_rows = true;
    }

    pub(crate) fn check_for_false_alarms(&mut self, status: &Status) -> Result<(), Violation> {
        let comparison = &status.comparison;
        self.coverage.reach_if(comparison.rows_read > 0 && !self.is_healed, Path::ComparedUnderFaults);
        let alarm = comparison.mismatches.first().or(comparison.last_outvoted.as_ref());
        ensure!(
            self.has_changed_rows || alarm.is_none(),
            Comparison,
            "{} raised a false alarm: {alarm:?}",
            status.node
        );
        Ok(())
    }

    /// The end of a run. One site's copies must be found to agree, and then a changed row must be found.
    pub(crate) fn exercise_comparison(&mut self) -> Result<(), Violation> {
        // A request whose outcome was given as unknown may still be on its way, and would rightly change the rows.
        if let Some(rest) = self.network.stragglers_until.checked_sub(self.now) {
            self.run_for(rest)?;
            self.settle()?;
            self.run_for(self.mix.tuning.timeouts.wait_max)?;
            self.settle()?;
        }
        let node = self.dice.pick(&self.nodes());
        let report = self.check_all_copies(node.site)?;
        ensure!(self.has_changed_rows || report.mismatches.is_empty(), Comparison, "a false alarm: {report:?}");
        let (fragment, _) = self.dice.pick(&self.workload.holdings[self.rank_of(node.site)]);
        let change = self.dice.pick(&[RowChange::Altered, RowChange::Lost, RowChange::Invented]);
        let has_other_writer = self.placement().writers(fragment.owner) != [node.site];
        if self.has_changed_rows {
            Ok(())
        } else if has_other_writer && self.dice.chance(0.5) {
            self.expect_copy_to_be_kept(node, fragment, change)
        } else if self.placement().nodes(node.site).len() >= 3 {
            self.expect_member_to_be_rebuilt(node, fragment, change)
        } else {
            Ok(())
        }
    }

    /// A member whose log is kept short may be away fetching a snapshot, even with no fault.
    fn check_all_copies(&mut self, site: SiteId) -> Result<CheckReport, Violation> {
        let mut report = CheckReport::default();
        self.eventually(|simulation| {
            report = simulation.check_copies(site, false)?;
            let is_done = report.not_compared.is_empty() || !report.mismatches.is_empty();
            Ok((!is_done).then(|| format!("{site:?} cannot compare everything: {report:?}")))
        })?;
        Ok(report)
    }

    fn expect_member_to_be_rebuilt(
        &mut self,
        node: NodeId,
        fragment: Fragment,
        change: RowChange,
    ) -> Result<(), Violation> {
        let rows = self.stored_rows(node, fragment, Position::MAX);
        self.inject(Fault::ChangeRow(node, fragment, change))?;
        self.check_all_copies(node.site)?;
        self.settle()?;
        for member in self.placement().nodes(node.site) {
            let outvoted = self.status(member).and_then(|status| status.comparison.last_outvoted);
            ensure!(member == node || outvoted.is_none(), Comparison, "a sound member was outvoted: {outvoted:?}");
            let is_right = self.stored_rows(member, fragment, Position::MAX) == rows;
            ensure!(is_right, Comparison, "{} has a wrong row in {fragment:?} after a check", self.name(member));
            self.coverage.reach_if(outvoted.is_some(), Path::MemberOutvoted);
        }
        Ok(())
    }

    fn expect_copy_to_be_kept(&mut self, node: NodeId, fragment: Fragment, change: RowChange) -> Result<(), Violation> {
        for member in self.placement().nodes(node.site) {
            self.inject(Fault::ChangeRow(member, fragment, change))?;
        }
        let rows = self.stored_rows(node, fragment, Position::MAX);
        let report = self.check_all_copies(node.site)?;
        let owner = self.placement().owner_name(fragment.owner);
        let is_found = matches!(
            Vec::from_iter(&report.mismatches)[..],
            [found] if found.owner == owner && matches!(found.kind, MismatchKind::Differs { .. })
        );
        ensure!(is_found, Comparison, "{fragment:?} differs at {:?}, but a check gave {report:?}", node.site);
        let is_kept = self.stored_rows(node, fragment, Position::MAX) == rows;
        ensure!(is_kept, Comparison, "the copy of {fragment:?} at {:?} was overwritten", node.site);
        self.coverage.reach(Path::CopyKept);
        Ok(())
    }
}
