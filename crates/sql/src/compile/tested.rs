//! Finds the numbers that a statement decides by, through all its subqueries, variables and functions. Only the others may be
//! [counters](crate::counters) that are merely shown.
//!
//! It notes where each value goes, and then follows those ways back from every test. A value is harmless only while it is copied, computed
//! with, summed, stored or returned. Any other use is a test, such as a condition, a sort, a group or a loop's bound. The order of steps is
//! ignored, and so is which call of a function a value has come by, so it can only find too many.
//!
//! One test is left out: that of a table's bare column against another value, which the planner [notes with the scan](crate::plan::NumberUse).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use tidemark_value::{Type, Value};

use super::summary::comparison_of;
use crate::plan::{
    Action, Change, Conflict, Data, Dynamic, Expr, Generator, Head, Input, Plan, Rows, Scan, Select, SetCall, Slot,
    Source, Step, Stored, Target, WindowFunction, Windows, Write, WriteKind,
};
use crate::stack;
use crate::syntax::tree::SetOperator;

/// The row of a write has true numbers while it is found and checked, and shown ones in its other two parts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reading {
    Plain,
    Assigning,
    Returning,
}

/// A routine by its place in the plan. None is the plan's own action.
type Owner = Option<usize>;

pub struct TestedSlots(BTreeSet<(Owner, Reading, Slot)>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Harmless,
    Test,
    Slot(Owner, Reading, Slot),
    /// A column of what a routine returns.
    Result(usize, usize),
    /// A value on its way between two others.
    Between(usize),
}

/// How a value arrives at a place.
#[derive(Clone, Copy)]
enum Way {
    Copied,
    Computed,
    AsField(usize),
    FieldOf(usize),
    WhetherNull,
}

/// What of a value is tested: a bit for each field, of which the last stands for all the later ones, and [`NULLNESS`].
type Parts = u64;
/// Whether it, or any of its fields, is NULL.
const NULLNESS: Parts = 1 << 63;

/// The place of each column of a statement's rows.
type Outputs<'places> = &'places dyn Fn(usize) -> Place;

struct Tracer<'plan> {
    plan: &'plan Plan,
    owner: Owner,
    /// Whether its variables and rows go on to steps that are compiled only as it runs.
    is_open: bool,
    /// The row of the write whose assignments or `RETURNING` are being traced.
    written: Option<(Range<Slot>, Reading)>,
    sources: BTreeMap<Place, Vec<(Place, Way)>>,
    between: usize,
    /// The subqueries and named queries, which may be shared, by their addresses.
    traced: BTreeMap<usize, Place>,
    compared: Vec<Place>,
    columns: BTreeSet<Place>,
}

impl TestedSlots {
    /// A plan that `is_inner` is run by a step of another, which may test whatever it gives.
    pub fn of(plan: &Plan, is_inner: bool) -> Self {
        let (sources, traced, compared, columns) = Default::default();
        let is_open = is_inner || plan.is_dynamic;
        let mut tracer =
            Tracer { plan, owner: None, is_open, written: None, sources, between: 0, traced, compared, columns };
        tracer.action();
        (0..plan.routines.len()).for_each(|at| tracer.routine(at));
        tracer.finish()
    }

    pub fn has(&self, routine: Owner, reading: Reading, slot: Slot) -> bool {
        self.0.contains(&(routine, reading, slot))
    }
}

impl Way {
    /// What is tested of a value, if these `parts` are at the place where it arrives.
    fn back(self, parts: Parts) -> Parts {
        let bit = |field: usize| 1 << field.min(62);
        match self {
            Self::Copied => parts,
            Self::AsField(field) if parts & bit(field) == 0 => parts & NULLNESS,
            Self::Computed | Self::AsField(_) => Parts::MAX,
            Self::FieldOf(field) if parts != NULLNESS => bit(field),
            Self::FieldOf(_) | Self::WhetherNull => NULLNESS,
        }
    }
}

impl Tracer<'_> {
    fn finish(mut self) -> TestedSlots {
        for place in std::mem::take(&mut self.compared) {
            if !self.columns.contains(&place) {
                self.note(place, Way::Copied, Place::Test);
            }
        }
        let (mut tested, mut due) = (BTreeMap::from([(Place::Test, Parts::MAX)]), vec![Place::Test]);
        while let Some(place) = due.pop() {
            let parts = tested[&place];
            for &(source, way) in self.sources.get(&place).into_iter().flatten() {
                let known = tested.entry(source).or_default();
                due.extend((way.back(parts) & !*known != 0).then_some(source));
                *known |= way.back(parts);
            }
        }
        // Whether a counter is NULL is always exact.
        let slots = tested.into_iter().filter_map(|(place, parts)| match place {
            Place::Slot(owner, reading, slot) if parts != NULLNESS => Some((owner, reading, slot)),
            _ => None,
        });
        TestedSlots(slots.collect())
    }

    fn note(&mut self, source: Place, way: Way, to: Place) {
        if to != Place::Harmless {
            self.sources.entry(to).or_default().push((source, way));
        }
    }

    fn new_place(&mut self) -> Place {
        self.between += 1;
        Place::Between(self.between)
    }

    /// A place from which values go on in this `way`.
    fn before(&mut self, to: Place, way: Way) -> Place {
        if to == Place::Harmless {
            return to;
        }
        let place = self.new_place();
        self.note(place, way, to);
        place
    }

    fn slot(&self, slot: Slot) -> Place {
        let written = self.written.as_ref().filter(|(row, _)| row.contains(&slot));
        Place::Slot(self.owner, written.map_or(Reading::Plain, |(_, reading)| *reading), slot)
    }

    fn slots(&self, row: Range<Slot>) -> Vec<Place> {
        row.map(|slot| self.slot(slot)).collect()
    }

    fn action(&mut self) {
        let to = if self.is_open { Place::Test } else { Place::Harmless };
        match &self.plan.action {
            Action::Data(data)
            | Action::Call(data)
            | Action::Copy(data)
            | Action::Explain(data)
            | Action::Analyze(data) => {
                match data {
                    // The order of all its rows is only shown too.
                    Data::Select(select) if !self.is_open => self.query(select, &|_| to, true),
                    _ => self.data(data, &|_| to),
                }
            }
            Action::CreateFrom(create) => self.data(&create.query, &|_| to),
            Action::Do(steps) => self.steps(steps),
            Action::Schema(_)
            | Action::Refresh(_)
            | Action::Lock(_)
            | Action::Notify(_)
            | Action::SetConstraints(..)
            | Action::Role(_)
            | Action::Nothing(_) => {}
        }
    }

    fn routine(&mut self, at: usize) {
        let routine = &self.plan.routines[at].0;
        (self.owner, self.is_open) = (Some(at), routine.unit.is_dynamic);
        if self.is_open {
            self.test_slots(0..routine.unit.frame_slots);
        }
        self.give(&routine.results);
        self.steps(&routine.body);
    }

    fn give(&mut self, slots: &[Slot]) {
        for (column, &slot) in slots.iter().enumerate() {
            self.note(self.slot(slot), Way::Copied, self.owner.map_or(Place::Test, |at| Place::Result(at, column)));
        }
    }

    fn steps(&mut self, steps: &[Step]) {
        stack::with_stack(|| steps.iter().for_each(|step| self.step(step)));
    }

    fn step(&mut self, step: &Step) {
        match step {
            Step::Assign(target, expr) => {
                let to = self.target(target);
                self.expr(expr, to);
            }
            Step::AssignElement(assignment) => {
                let (target, [array, index, element]) = &**assignment;
                let to = self.target(target);
                self.computed([array, element], to);
                self.tests([index]);
            }
            Step::Run(rows, _) => self.rows(rows),
            Step::If { arms, otherwise } => {
                self.tests(arms.iter().map(|(condition, _)| condition));
                arms.iter().map(|(_, body)| body).chain([otherwise]).for_each(|body| self.steps(body));
            }
            Step::Block { body, .. } => self.steps(body),
            Step::Loop { head, body, .. } => {
                match &**head {
                    Head::While(expr) | Head::Elements { array: expr, .. } => self.tests([expr]),
                    Head::Integers { bounds, .. } => self.tests(bounds),
                    Head::Rows(rows, _) | Head::Cursor(rows) => self.rows(rows),
                    Head::Executed(dynamic, ..) => self.dynamic(dynamic),
                }
                self.steps(body);
            }
            Step::Emit(slots) => self.give(slots),
            Step::Raise(raise) => {
                let options = [&raise.message, &raise.detail, &raise.hint].into_iter().chain(&raise.names).flatten();
                self.computed(raise.arguments.iter().chain(options), Place::Harmless);
                self.tests(&raise.code);
            }
            Step::Attempt(attempt) => {
                self.steps(&attempt.body);
                attempt.handlers.iter().for_each(|handler| self.steps(&handler.body));
            }
            Step::Execute(dynamic, _) => self.dynamic(dynamic),
            Step::Exit(_) | Step::Continue(_) | Step::Return | Step::Fail(_) | Step::RaiseAgain(_) | Step::Late(_) => {}
        }
    }

    fn dynamic(&mut self, dynamic: &Dynamic) {
        self.tests(dynamic.arguments.iter().chain([&dynamic.text]));
    }

    fn rows(&mut self, rows: &Rows) {
        let targets = Vec::from_iter(rows.targets.iter().map(|target| self.target(target)));
        self.data(&rows.statement, &|at| targets.get(at).copied().unwrap_or(Place::Harmless));
    }

    /// Where a value goes that is assigned to it.
    fn target(&mut self, target: &Target) -> Place {
        let mut to = self.slot(target.slot);
        if let Some((field, _)) = target.field {
            to = self.before(to, Way::AsField(field));
        }
        if let Some((value, check)) = target.check.as_deref() {
            self.expr(check, to);
            to = self.slot(*value);
        }
        if self.is_open || target.cast.as_ref().is_some_and(|cast| cast.to == Type::Bool) { Place::Test } else { to }
    }

    fn data(&mut self, data: &Data, outputs: Outputs) {
        match data {
            Data::Select(select) => self.query(select, outputs, false),
            Data::Write(write) => self.write(write, outputs),
            Data::Merge(merge) => {
                self.inputs(&merge.inputs);
                self.tests(merge.clauses.iter().flat_map(|clause| &clause.condition));
                merge.writes().for_each(|write| self.write(write, outputs));
            }
            Data::With(all) => {
                all.writes.iter().for_each(|stored| self.stored(stored));
                self.data(&all.main, outputs);
            }
            Data::Refused(data, _) => self.data(data, outputs),
        }
    }

    fn write(&mut self, write: &Write, outputs: Outputs) {
        match &write.kind {
            WriteKind::Insert(insert) => {
                if let Some((query, row)) = &insert.query {
                    let row = self.slots(*row..row + query.width);
                    self.query(query, &|at| row[at], false);
                }
                let given = insert.rows.iter().flat_map(|row| insert.columns.iter().zip(row));
                for (column, value) in given.chain(insert.defaults.iter().map(|(column, value)| (column, value))) {
                    let refused = if let Conflict::Update(row, _) = insert.conflict { Some(row) } else { None };
                    self.expr(value, refused.map_or(Place::Harmless, |row| self.slot(row + column)));
                }
            }
            WriteKind::Update(scan, _) => self.scan(scan),
            WriteKind::Delete(scan, filter) => {
                self.scan(scan);
                self.tests(filter);
            }
            WriteKind::Joined(joined) => self.inputs(&joined.inputs),
        }
        let conditions = write.triggers.iter().flat_map(|it| &it.firings).flat_map(|firing| &firing.condition);
        self.tests(conditions.chain(&write.checks).chain(write.kind.change().and_then(|it| it.filter.as_ref())));
        let row = write.row..write.row + write.table.columns.len();
        let outer = self.written.replace((row.clone(), Reading::Assigning));
        if let Some(Change { assignments, .. }) = write.kind.change() {
            self.computed(assignments.iter().map(|(_, value)| value), Place::Harmless);
        }
        self.written = Some((row.clone(), Reading::Returning));
        self.columns.extend(self.slots(row));
        write.returning.iter().enumerate().for_each(|(at, expr)| self.expr(expr, outputs(at)));
        self.written = outer;
    }

    fn query(&mut self, select: &Select, outputs: Outputs, shows_order: bool) {
        let picks = !shows_order || select.limit.is_some() || select.offset.is_some() || select.distinct;
        let mut keys = BTreeSet::from_iter(select.sort.iter().filter(|_| picks).map(|key| key.index));
        keys.extend(&select.distinct_on);
        keys.extend((0..select.width).filter(|_| select.distinct && select.distinct_on.is_empty()));
        let late = select.late.iter().flat_map(|late| &late.outputs).map(|(at, output)| (*at, output));
        for (at, output) in select.outputs.iter().enumerate().chain(late) {
            let to = if at < select.width { outputs(at) } else { Place::Harmless };
            self.expr(output, if keys.contains(&at) { Place::Test } else { to });
        }
        self.tests(select.filter.iter().chain(select.guard.as_deref()).chain(select.leading.as_deref()));
        self.tests(select.limit.iter().chain(&select.offset));
        if let Some(expansion) = &select.expansion {
            self.sets(&expansion.sets);
            expansion.windows.iter().for_each(|windows| self.windows(windows));
        }
        if let Some(grouping) = &select.grouping {
            self.tests(grouping.keys.iter().map(|(key, _)| key).chain(&grouping.having));
            self.sets(&grouping.sets);
            for call in &grouping.aggregates {
                for (at, argument) in call.arguments.iter().enumerate() {
                    let is_key = call.distinct || call.sort.iter().any(|key| key.index == at);
                    self.computed([argument], if is_key { Place::Test } else { self.slot(call.result) });
                }
                self.tests(&call.filter);
            }
        }
        stack::with_stack(|| self.source(&select.source, &select.row));
    }

    fn windows(&mut self, windows: &Windows) {
        let mut places = vec![Place::Test; windows.inputs.len() - windows.carried.len()];
        for call in windows.passes.iter().flat_map(|pass| &pass.calls) {
            let values = match call.function {
                WindowFunction::Aggregate(_) => call.arguments.len(),
                WindowFunction::Tile => 0,
                _ => 1,
            };
            call.arguments.clone().take(values).for_each(|at| places[at] = self.slot(call.result));
        }
        windows.inputs.iter().zip(places).for_each(|(input, to)| self.computed([input], to));
    }

    fn sets(&mut self, sets: &[Vec<SetCall>]) {
        for call in sets.iter().flatten() {
            self.generator(&call.generator, &call.arguments, &self.slots(call.row.clone()));
        }
    }

    fn generator(&mut self, generator: &Generator, arguments: &[Expr], row: &[Place]) {
        match generator {
            Generator::Routine { callee, .. } => {
                let at = self.call(*callee, arguments);
                row.iter().enumerate().for_each(|(column, &to)| self.note(Place::Result(at, column), Way::Copied, to));
            }
            Generator::Spread(source, shapes) => {
                let (whole, mut row) = (Vec::from_iter(shapes.iter().map(|_| self.new_place())), row.iter());
                for (&value, shape) in whole.iter().zip(shapes) {
                    for (field, &to) in row.by_ref().take(shape.as_ref().map_or(1, |it| it.len())).enumerate() {
                        self.note(value, if shape.is_some() { Way::FieldOf(field) } else { Way::Copied }, to);
                    }
                }
                self.generator(source, arguments, &whole);
            }
            Generator::Single => arguments.iter().zip(row).for_each(|(value, &to)| self.expr(value, to)),
            // They decide how many rows there are.
            _ => self.tests(arguments),
        }
    }

    /// Returns the routine's place in the plan.
    fn call(&mut self, callee: usize, arguments: &[Expr]) -> usize {
        let at = self.owner.map_or(&self.plan.links, |at| &self.plan.routines[at].1)[callee];
        for (slot, argument) in arguments.iter().enumerate() {
            self.expr(argument, Place::Slot(Some(at), Reading::Plain, slot));
        }
        at
    }

    fn source(&mut self, source: &Source, row: &Range<Slot>) {
        let row = self.slots(row.clone());
        let outputs = |at: usize| row.get(at).copied().unwrap_or(Place::Test);
        match source {
            Source::Nothing | Source::Unplanned(_) | Source::Working(_) => {}
            Source::Table(scan) => self.scan(scan),
            Source::Select(select) => self.query(select, &outputs, false),
            Source::Values(rows) => {
                rows.iter().flat_map(|it| it.iter().enumerate()).for_each(|(at, value)| self.expr(value, outputs(at)))
            }
            Source::Function { generator, arguments, .. } => self.generator(generator, arguments, &row),
            Source::Join(inputs) => self.inputs(inputs),
            Source::FullJoin(join) => {
                self.tests(join.hashing.keys.iter().flatten().chain(&join.hashing.rest));
                join.sides.iter().for_each(|side| self.inputs(side));
            }
            Source::Combination(both) => {
                let compares = !both.all || both.operator != SetOperator::Union;
                for branch in &both.branches {
                    self.query(&branch.select, &|at| if compares { Place::Test } else { outputs(at) }, false);
                }
            }
            Source::Stored(stored) => self.stored(stored),
            Source::Recursive(recursion) => {
                self.test_slots(recursion.outer.iter().copied());
                self.query(&recursion.seed, &|_| Place::Test, false);
                self.query(&recursion.step.select, &|_| Place::Test, false);
            }
        }
    }

    fn stored(&mut self, stored: &Arc<Stored>) {
        if self.traced.insert(Arc::as_ptr(stored).addr(), Place::Test).is_none() {
            self.test_slots(stored.outer.iter().copied());
            self.data(&stored.statement, &|_| Place::Test);
        }
    }

    fn inputs(&mut self, inputs: &[Input]) {
        for input in inputs {
            let matching =
                input.hashing.iter().flat_map(|it| it.keys.iter().flatten().chain(&it.owner).chain(&it.rest));
            self.tests(matching.chain(&input.guard).chain(&input.filter).chain(&input.after));
            stack::with_stack(|| self.source(&input.source, &input.row));
        }
    }

    fn scan(&mut self, scan: &Scan) {
        self.columns.extend(self.slots(scan.row..scan.row + scan.table.columns.len()));
        self.tests(scan.exprs());
    }

    fn test_slots(&mut self, slots: impl Iterator<Item = Slot>) {
        slots.for_each(|slot| self.note(self.slot(slot), Way::Copied, Place::Test));
    }

    fn tests<'expr>(&mut self, exprs: impl IntoIterator<Item = &'expr Expr>) {
        exprs.into_iter().for_each(|expr| self.expr(expr, Place::Test));
    }

    fn computed<'expr>(&mut self, operands: impl IntoIterator<Item = &'expr Expr>, to: Place) {
        let to = self.before(to, Way::Computed);
        operands.into_iter().for_each(|operand| self.expr(operand, to));
    }

    fn passed(&mut self, expr: &Expr, way: Way, to: Place) {
        let to = self.before(to, way);
        self.expr(expr, to);
    }

    fn expr(&mut self, expr: &Expr, to: Place) {
        let operands = expr.children();
        match expr {
            Expr::Slot(slot) => self.note(self.slot(*slot), Way::Copied, to),
            Expr::Subquery(subquery) => {
                let (address, new) = (Arc::as_ptr(subquery).addr(), self.new_place());
                let value = *self.traced.entry(address).or_insert(new);
                self.note(value, Way::Computed, to);
                if value == new {
                    self.query(&subquery.select, &|_| value, false);
                }
            }
            Expr::Call { callee, .. } => {
                let at = self.call(*callee as usize, operands);
                let count = self.plan.routines[at].0.results.len();
                for column in 0..count {
                    self.note(
                        Place::Result(at, column),
                        if count == 1 { Way::Copied } else { Way::AsField(column) },
                        to,
                    );
                }
            }
            Expr::Let(slot, pair) => {
                self.expr(&pair[0], self.slot(*slot));
                self.expr(&pair[1], to);
            }
            Expr::Case(_) => {
                for (at, part) in operands.iter().enumerate() {
                    self.expr(part, if at % 2 == 0 && at + 1 < operands.len() { Place::Test } else { to });
                }
            }
            Expr::Same(pair) if pair[1].as_constant().is_some_and(Value::is_null) => {
                self.passed(&pair[0], Way::WhetherNull, Place::Test)
            }
            Expr::Compare(..) => {
                for (at, operand) in operands.iter().enumerate() {
                    match operand.as_slot().filter(|_| comparison_of(expr, at).is_some()) {
                        Some(slot) => self.compared.push(self.slot(slot)),
                        None => self.tests([operand]),
                    }
                }
            }
            Expr::Builtin(builtin) => match (builtin.name.as_str(), operands) {
                ("row", [_, fields @ ..]) => {
                    fields.iter().enumerate().for_each(|(at, field)| self.passed(field, Way::AsField(at), to))
                }
                ("field", [row, Expr::Constant(Value::Int(at))]) => self.passed(row, Way::FieldOf(*at as usize), to),
                ("null test", [row, _]) => self.passed(row, Way::WhetherNull, Place::Test),
                _ if builtin.function.result == Type::Bool => self.tests(operands),
                _ => self.computed(operands, to),
            },
            Expr::Cast(cast, _) if cast.to == Type::Bool => self.tests(operands),
            Expr::Cast(..) | Expr::Fit(..) | Expr::Coalesce(_) | Expr::Statement(_) | Expr::Unscoped(_) => {
                operands.iter().for_each(|operand| self.expr(operand, to))
            }
            Expr::Array(_) => self.computed(operands, to),
            Expr::Element(_) | Expr::Slice(_) | Expr::Guarded(_) => {
                self.computed(&operands[..1], to);
                self.tests(&operands[1..]);
            }
            _ => self.tests(operands),
        }
    }
}
