//! What a server's front door does beside its sessions: it builds indexes, renews and ends the leases of validations, and
//! cleans up after dropped tables. The transactions are the server's own, but the loops in `front` need tokio, so these stand in.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Access, NodeId, Position, Workload, encoding};
use tidemark_core::{Attempt, Budget, Input, Outcome, ReadRequest, Refusal, Ticket};
use tidemark_executor::{self as executor, Call, Program, Report, Statement};
use tidemark_session::{request_for, validation_step};
use tidemark_sql::{ALL_ROWS, Error, UnbuiltPart, Validation, ValidationStep, garbage, next_garbage, unbuilt_indexes};
use tidemark_value::{Type, Value};

use crate::check::Violation;
use crate::coverage::Path;
use crate::machine::Task;
use crate::simulation::Simulation;

const RENEW_INTERVAL: Duration = Duration::from_secs(2);
const REFUSALS_MAX: usize = 4;
/// Less than a server's, so that runs are long enough for it. Ending a validation must be safe at any time.
const ABANDONED_AFTER: Duration = Duration::from_secs(4);
const STEP: &str = "SELECT rows_built, advanced FROM tidemark.build_index($1, $2, $3, $4)";

/// A session's hold on a validation. Its node ends the validation once the session has dropped or ended this.
pub type Lease = Rc<RefCell<LeaseState>>;

pub struct LeaseState {
    index: Validation,
    pub is_given_up: bool,
    pub has_ended: bool,
    refusals: Vec<Refusal>,
}

/// All that one process has under way.
#[derive(Default)]
pub struct Background {
    /// Those for which no step is under way, each with the time of its last renewal.
    leases: Vec<(Lease, Duration)>,
    /// By index and owner: the count of rows to go on from.
    rows_built: BTreeMap<UnbuiltPart, i64>,
    /// The validations that it has seen, and since when their leases have stood.
    seen: Vec<(Validation, Duration)>,
    chores: BTreeMap<Ticket, Chore>,
}

enum Chore {
    Build(UnbuiltPart),
    Lease(Lease, ValidationStep),
    Tidy,
}

impl LeaseState {
    pub fn new(index: Validation) -> Lease {
        Rc::new(RefCell::new(Self { index, is_given_up: false, has_ended: false, refusals: Vec::new() }))
    }

    pub fn refusal(&self) -> Option<Refusal> {
        self.refusals.get(REFUSALS_MAX - 1).cloned()
    }
}

impl Simulation {
    pub(super) fn keep_lease(&mut self, node: NodeId, lease: Lease) {
        let now = self.now;
        self.background(node).leases.push((lease, now));
    }

    /// One look at what there is to do.
    pub(crate) fn do_chores(&mut self, node: NodeId) {
        self.tend_leases(node);
        let parts = self.list(node, unbuilt_indexes).unwrap_or_default();
        self.background(node).rows_built.retain(|part, _| parts.contains(part));
        for part in parts {
            let is_under_way = |chore: &Chore| matches!(chore, Chore::Build(it) if *it == part);
            if !self.background(node).chores.values().any(is_under_way) && self.dice.chance(0.4) {
                let rows_built = self.background(node).rows_built.remove(&part).unwrap_or(0);
                self.begin_chore(node, &build_step(&part, rows_built), Chore::Build(part));
            }
        }
        // Nothing could check a change of the schema that a lost site had under way.
        if !self.mix.departure.as_ref().is_some_and(|it| it.is_lost && it.site == node.site) {
            self.tidy_schema(node);
        }
    }

    /// Returns the outcome if it is not that of a chore.
    pub(super) fn end_chore(&mut self, node: NodeId, ticket: Ticket, outcome: Outcome) -> Option<Outcome> {
        let now = self.now;
        let Some(chore) = self.background(node).chores.remove(&ticket) else { return Some(outcome) };
        match (chore, outcome) {
            (Chore::Build(part), Outcome::Finished(finished)) => {
                let holders = self.process(node).node.plan().placement.audience(node.site).clone();
                let report: Report = encoding::decode(&finished.answer).expect("it is the executor's");
                let row = report.answers.first().and_then(|answer| answer.rows.first());
                if let Some(&Value::Int(rows)) = row.and_then(|row| row.first())
                    && (rows != ALL_ROWS || !finished.absent.iter().any(|site| holders.contains(site)))
                {
                    self.background(node).rows_built.insert(part, rows);
                }
            }
            (Chore::Lease(lease, ValidationStep::Renew), outcome) => {
                let refusals = &mut lease.borrow_mut().refusals;
                match outcome {
                    Outcome::Refused(refusal) => refusals.push(refusal),
                    Outcome::Finished(done) if done.absent.is_empty() => refusals.clear(),
                    Outcome::Finished(done) => refusals.push(Refusal::SitesAway(done.absent)),
                    Outcome::Unknown => {}
                }
                self.background(node).leases.push((lease.clone(), now));
            }
            (Chore::Lease(lease, _), _) => lease.borrow_mut().has_ended = true,
            (Chore::Build(_) | Chore::Tidy, _) => {}
        }
        None
    }

    /// With no fault, every index must get built, and every validation and dropped table must go.
    pub(super) fn await_chores(&mut self) -> Result<(), Violation> {
        self.eventually(|simulation| {
            let complaint = |node| {
                let parts = simulation.list(node, unbuilt_indexes);
                let validations = simulation.list(node, Validation::all);
                let dropped = simulation.list(node, garbage).map(|found| found.len());
                let is_done = parts == Some(Vec::new()) && validations == Some(Vec::new()) && dropped == Some(0);
                let name = simulation.name(node);
                (!is_done)
                    .then(|| format!("{name} has yet to build {parts:?}, end {validations:?} and clean up {dropped:?}"))
            };
            Ok(simulation.nodes().into_iter().find_map(complaint))
        })
    }

    fn tend_leases(&mut self, node: NodeId) {
        for (lease, renewed_at) in std::mem::take(&mut self.background(node).leases) {
            let step = match () {
                () if lease.borrow().is_given_up || Rc::strong_count(&lease) == 1 => ValidationStep::End,
                () if self.now >= renewed_at + RENEW_INTERVAL => ValidationStep::Renew,
                () => {
                    self.background(node).leases.push((lease, renewed_at));
                    continue;
                }
            };
            let program = validation_step(&lease.borrow().index, step);
            self.begin_chore(node, &program, Chore::Lease(lease, step));
        }
    }

    fn tidy_schema(&mut self, node: NodeId) {
        let (now, before) = (self.now, std::mem::take(&mut self.background(node).seen));
        let since = |index: &Validation| before.iter().find(|it| it.0 == *index).map_or(now, |it| it.1);
        let all = self.list(node, Validation::all).unwrap_or_default();
        let seen = Vec::from_iter(all.into_iter().map(|index| (index.clone(), since(&index))));
        let abandoned = seen.iter().find(|(_, since)| now >= *since + ABANDONED_AFTER).map(|it| it.0.clone());
        self.background(node).seen = seen;
        // Usually only one node tries.
        let chance = 0.1 / self.nodes().len() as f64;
        if self.background(node).chores.values().any(|chore| matches!(chore, Chore::Tidy)) || !self.dice.chance(chance)
        {
            return;
        }
        if let Some(index) = abandoned {
            self.coverage.reach(Path::TrialExpired);
            self.begin_chore(node, &validation_step(&index, ValidationStep::Expire), Chore::Tidy);
        } else if let Some(found) = self.list(node, next_garbage).filter(|found| !found.is_empty()) {
            let program = Program::of(Call::new(Statement::plain(""), executor::Input::CleanUpOf(found)));
            self.begin_chore(node, &program, Chore::Tidy);
        }
    }

    fn begin_chore(&mut self, node: NodeId, program: &Program, chore: Chore) {
        let ticket = Ticket(self.workload.next_id());
        self.background(node).chores.insert(ticket, chore);
        self.assign(node, Duration::ZERO, Task::Input(Input::Submit { ticket, request: request_for(program) }));
    }

    /// What `list` finds in the catalog, if the node can tell just now.
    fn list<T>(&self, node: NodeId, list: fn(&mut dyn Access) -> Result<Vec<T>, Error>) -> Option<Vec<T>> {
        let process = self.machine(node).process.as_ref()?;
        let began = process.clock.read(self.now);
        let request =
            ReadRequest { began, freshness: Default::default(), previous: Position::MIN, workload: Workload::Read };
        let budget = Budget { units: u64::MAX, interrupted: &|| false, sender: None };
        match process.view.as_ref()?.read(began, request, budget, &mut |access| Error::apart(list(access))) {
            Attempt::Answered(answer) => answer.value.ok(),
            _ => None,
        }
    }

    fn background(&mut self, node: NodeId) -> &mut Background {
        self.sql().background.entry(node).or_default()
    }
}

fn build_step(UnbuiltPart { index, owner, .. }: &UnbuiltPart, rows_built: i64) -> Program {
    let parameters = vec![Type::Text, Type::Text, Type::Int8, Type::Int8];
    let statement = Statement { text: STEP.to_owned(), parameters, results: None, declared: None };
    let values = vec![Value::text(index), Value::text(owner), rows_built.into(), 1_i64.into()];
    Program::of(Call::new(Arc::new(statement), executor::Input::Parameters(values)))
}
