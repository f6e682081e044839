//! `EXPLAIN`: a plan in words, down into the functions that it calls, since that is where a booking's work is.
//!
//! It reads no row, unless `ANALYZE` runs the statement first. Besides seek or scan, it shows what decides whom a transaction waits for: see [`owners`] and [`lanes`].

mod lanes;
mod owners;

use tidemark_base::Direction;
use tidemark_value::Value;

use super::profile::{Profile, describe};
use super::{ALL, Buffer, Machine};
use crate::error::Result;
use crate::plan::{Change, Choice, Conflict, Data, Expr, Generator, Head, Input, Probe, Scan, Select, Source, Step};
use crate::plan::{Write, WriteKind};
use crate::stack;

struct Explainer<'explain, 'run, 'rows> {
    machine: &'explain mut Machine<'run>,
    lines: &'explain mut Buffer<'rows>,
    depth: usize,
    /// Of the statement or function being shown.
    links: &'run [usize],
    /// The slots below this have their values now: the statement's parameters, and nothing in a function.
    known_slots: usize,
    /// For each of the plan's routines, whether it has been shown.
    shown: Vec<bool>,
    findings: lanes::Findings,
    profile: Option<Box<Profile>>,
}

impl Machine<'_> {
    #[cold]
    pub fn explain(&mut self, data: &Data, lines: &mut Buffer) -> Result {
        let (links, known_slots, shown) =
            (&self.plan.links[..], self.plan.description.parameters.len(), vec![false; self.plan.routines.len()]);
        let (findings, profile) = (lanes::Findings::default(), self.profile.take());
        let mut explainer = Explainer { machine: self, lines, depth: 0, links, known_slots, shown, findings, profile };
        explainer.data(data)?;
        explainer.show_lane()
    }

    /// The session adds what the statement has waited for, since that is known only afterwards.
    #[cold]
    pub fn analyze(&mut self, data: &Data, lines: &mut Buffer) -> Result {
        let (began, limit) = (self.access.elapsed(), self.rows_left.take());
        self.profile = Some(Box::default());
        self.data(data, ALL, &mut |_, _| Ok(()))?;
        let (took, read) = (self.access.elapsed().saturating_sub(began), self.rows_read);
        let spilled = self.profile.as_ref().map_or(0, |profile| profile.spilled_bytes.div_ceil(1 << 20));
        (self.rows_left, self.compared) = (limit, None);
        self.explain(data, lines)?;
        let totals = [
            Some(format!("Rows Read: {read}")),
            (spilled > 0).then(|| format!("Spilled to Disk: {spilled} MiB")),
            Some(format!("Execution Time: {:.3} ms", took.as_secs_f64() * 1e3)),
        ];
        totals.into_iter().flatten().try_for_each(|line| lines.push(&mut [Value::text(line)]))
    }
}

impl Explainer<'_, '_, '_> {
    fn data(&mut self, data: &Data) -> Result {
        match data {
            Data::Select(select) if self.depth == 0 && matches!(select.source, Source::Nothing) => {
                self.node("Result", |this| this.select(select))
            }
            Data::Select(select) => self.select(select),
            Data::Write(write @ Write { kind: WriteKind::Joined(joined), .. }) => self.write(write, &joined.inputs),
            Data::Write(write) => self.write(write, &[]),
            Data::Merge(merge) => self.node(&format!("Merge on {}", merge.table.name), |this| {
                this.findings.written_row = Some(merge.row);
                this.node(&format!("Join{}", this.actual(&merge.inputs[0])), |this| this.inputs(&merge.inputs))?;
                this.exprs(merge.clauses.iter().flat_map(|clause| &clause.condition))?;
                merge.writes().try_for_each(|write| this.write(write, &merge.inputs))
            }),
            Data::Refused(_, refusal) => Err(refusal.clone().into()),
            Data::With(statement) => {
                for write in &statement.writes {
                    self.node(&format!("WITH {}", write.name), |this| this.data(&write.statement))?;
                }
                self.data(&statement.main)
            }
        }
    }

    fn select(&mut self, select: &Select) -> Result {
        let windows = select.expansion.as_ref().and_then(|expansion| expansion.windows.as_ref());
        let stages = [
            (select.limit.is_some(), "Limit"),
            (!select.sort.is_empty(), if select.presorted > 0 { "Incremental Sort" } else { "Sort" }),
            (select.distinct, "Distinct"),
            (select.expansion.as_ref().is_some_and(|expansion| !expansion.sets.is_empty()), "Sets"),
            (windows.is_some(), "Window"),
            (select.grouping.is_some(), "Aggregate"),
        ];
        let mut stages: Vec<_> = stages.iter().filter(|(applies, _)| *applies).map(|(_, stage)| *stage).collect();
        let first = stages.first().map(|stage| format!("{stage}{}", self.actual(select)));
        stages.iter_mut().zip(&first).for_each(|(stage, first)| *stage = first);
        self.nodes(&stages, |this| {
            this.source(&select.source, select.direction, select.filter.as_ref(), "")?;
            if let Some(grouping) = &select.grouping {
                this.exprs(grouping.keys.iter().map(|(key, _)| key).chain(&grouping.having))?;
                this.exprs(grouping.aggregates.iter().flat_map(|call| call.arguments.iter().chain(&call.filter)))?;
            }
            this.exprs(windows.iter().flat_map(|windows| &windows.inputs))?;
            let in_keys = select.grouping.iter().flat_map(|grouping| &grouping.sets);
            for call in in_keys.chain(select.expansion.iter().flat_map(|expansion| &expansion.sets)).flatten() {
                this.generator(&call.generator, &call.arguments)?;
            }
            this.exprs(select.late.iter().flat_map(|late| &late.outputs).map(|(_, output)| output))?;
            this.exprs(select.outputs.iter().chain(select.guard.as_deref()).chain(&select.limit).chain(&select.offset))
        })
    }

    /// `role` starts the title.
    fn source(&mut self, source: &Source, direction: Direction, filter: Option<&Expr>, role: &str) -> Result {
        let title = match source {
            Source::Nothing | Source::Unplanned(_) => return self.exprs(filter),
            Source::Table(scan) => self.title(scan, direction),
            Source::Select(select) => format!("Subquery{}", self.actual(&**select)),
            Source::Values(_) => "Values".to_owned(),
            Source::Function { .. } => "Function Scan".to_owned(),
            Source::Join(inputs) => format!("Join{}", self.actual(&inputs[0])),
            Source::FullJoin(_) => "Full Join".to_owned(),
            Source::Stored(stored) => format!("Rows of {}, computed once", stored.name),
            Source::Recursive(_) => "Recursive UNION".to_owned(),
            Source::Working(_) => "Rows of the last round".to_owned(),
            Source::Combination(combination) => combination.operator.word().to_owned(),
        };
        self.node(&format!("{role}{title}"), |this| {
            match source {
                Source::Nothing | Source::Working(_) | Source::Unplanned(_) => {}
                Source::Table(scan) => this.scan(scan, filter)?,
                Source::Select(select) => this.select(select)?,
                Source::Values(rows) => this.exprs(rows.iter().flatten())?,
                Source::Function { generator, arguments, .. } => this.generator(generator, arguments)?,
                Source::FullJoin(join) => {
                    join.sides.iter().try_for_each(|side| this.inputs(side))?;
                    this.exprs(join.hashing.keys.iter().flatten().chain(&join.hashing.rest))?
                }
                // A write is shown before the statement's main part.
                Source::Stored(stored) if let Data::Select(select) = &stored.statement => this.select(select)?,
                Source::Stored(_) => {}
                Source::Recursive(recursion) => {
                    this.select(&recursion.seed).and_then(|()| this.select(&recursion.step.select))?
                }
                Source::Join(inputs) => this.inputs(inputs)?,
                Source::Combination(combination) => {
                    combination.branches.iter().try_for_each(|branch| this.select(&branch.select))?
                }
            }
            this.exprs(filter)
        })
    }

    fn generator(&mut self, generator: &Generator, arguments: &[Expr]) -> Result {
        if let Generator::Routine { callee, .. } = generator.source() {
            self.call(*callee, arguments)
        } else {
            self.exprs(arguments)
        }
    }

    fn inputs(&mut self, inputs: &[Input]) -> Result {
        inputs.iter().enumerate().try_for_each(|(at, input)| self.input(input, at == 0))
    }

    fn input(&mut self, input: &Input, is_first: bool) -> Result {
        let role = match (&input.hashing, input.optional) {
            (Some(hashing), false) if is_first && hashing.kept.is_some() => "Kept by key: ",
            _ if is_first => "",
            (None, false) => "For each row: ",
            (None, true) => "For each row, left: ",
            (Some(_), false) => "Hashed: ",
            (Some(_), true) => "Hashed, left: ",
        };
        self.source(&input.source, input.direction, input.filter.as_ref(), role)?;
        self.exprs(input.hashing.iter().flat_map(|hashing| hashing.keys.iter().flatten().chain(&hashing.rest)))?;
        self.exprs(input.guard.iter().chain(&input.after))
    }

    fn scan(&mut self, scan: &Scan, filter: Option<&Expr>) -> Result {
        if let Some(probe) = scan.probes.iter().min_by_key(|probe| reach(probe)).filter(|probe| reach(probe) > 0) {
            let key = &scan.key()[1..=reach(probe)];
            let mut columns =
                scan.index().map_or_else(|| scan.table.column_names(key).join(", "), |it| it.names(key, &scan.table));
            columns.push_str(if probe.bounds.is_empty() { "" } else { " (range)" });
            self.detail(format!("By: {columns}"))?;
        }
        self.reads(scan)?;
        if let Some(tally) = self.profile.as_ref().and_then(|profile| profile.of(scan)).filter(|it| it.read > it.rows) {
            self.detail(format!("Rows Read: {}", tally.read))?;
        }
        for arm in &scan.arms {
            self.node(&self.title(arm, Direction::Forward), |this| this.scan(arm, None))?;
        }
        if filter.is_some() {
            self.detail("Filter: tests each row".to_owned())?;
        }
        if let Some(probe) = scan.probes.first() {
            self.exprs(probe.owner.iter().chain(&probe.columns).map(|(Choice::One(expr) | Choice::AnyOf(expr))| expr))?;
        }
        self.exprs(&scan.guard)
    }

    /// `inputs` are those of the join that finds its rows, if one does.
    fn write(&mut self, write: &Write, inputs: &[Input]) -> Result {
        let all = || (0..write.table.indexes.len()).collect();
        let (verb, indexes): (_, Vec<_>) = match &write.kind {
            WriteKind::Insert(_) => ("Insert", all()),
            WriteKind::Update(_, change) => ("Update", change.indexes.clone()),
            WriteKind::Joined(joined) if let Some(change) = &joined.change => ("Update", change.indexes.clone()),
            WriteKind::Delete(..) | WriteKind::Joined(_) => ("Delete", all()),
        };
        self.node(&format!("{verb} on {}", write.table.name), |this| {
            this.writes(write, inputs)?;
            this.findings.written_row = (!matches!(write.kind, WriteKind::Insert(_))).then_some(write.row);
            let indexes = indexes.iter().map(|&at| &write.table.indexes[at]).filter(|index| !index.is_retired);
            let names: Vec<_> = indexes.map(|index| index.name.as_str()).collect();
            if !names.is_empty() {
                this.detail(format!("Maintains: {}", names.join(", ")))?;
            }
            let mut rows = |scan: &Scan, filter: Option<&Expr>| {
                this.node(&this.title(scan, Direction::Forward), |this| {
                    this.scan(scan, filter).and_then(|()| this.exprs(filter))
                })
            };
            match &write.kind {
                WriteKind::Delete(scan, filter) => rows(scan, filter.as_ref())?,
                WriteKind::Update(scan, change) => {
                    rows(scan, change.filter.as_ref()).and_then(|()| this.exprs(assigned(change)))?
                }
                WriteKind::Joined(joined) => {
                    if let Some(first) = joined.inputs.first() {
                        this.node(&format!("Join{}", this.actual(first)), |this| this.inputs(&joined.inputs))?;
                    }
                    this.exprs(joined.change.iter().flat_map(assigned))?
                }
                WriteKind::Insert(insert) => {
                    insert.query.iter().try_for_each(|(select, _)| this.select(select))?;
                    this.exprs(insert.rows.iter().flatten().chain(insert.defaults.iter().map(|(_, expr)| expr)))?;
                    if let Conflict::Update(_, change) = &insert.conflict {
                        this.exprs(assigned(change).chain(&change.filter))?;
                    }
                }
            }
            this.exprs(write.checks.iter().chain(&write.returning))
        })
    }

    /// Shows the subqueries and calls in expressions.
    fn exprs<'plan>(&mut self, exprs: impl IntoIterator<Item = &'plan Expr>) -> Result {
        exprs.into_iter().try_for_each(|expr| self.expr(expr))
    }

    fn expr(&mut self, expr: &Expr) -> Result {
        self.machine.spend(1)?;
        match expr {
            Expr::Subquery(subquery) if subquery.memo.is_some() => {
                self.node("Subquery, once", |this| this.select(&subquery.select))
            }
            Expr::Subquery(subquery) => self.node("Subquery, for each row", |this| this.select(&subquery.select)),
            Expr::Call { callee, arguments, .. } => self.call(*callee as usize, arguments),
            _ => self.exprs(expr.children()),
        }
    }

    fn call(&mut self, callee: usize, arguments: &[Expr]) -> Result {
        self.exprs(arguments)?;
        let at = self.links[callee];
        let (routine, links) = &self.machine.plan.routines[at];
        if std::mem::replace(&mut self.shown[at], true) {
            return self.node(&format!("Call of {}, as above", routine.title), |_| Ok(()));
        }
        // The function's slots are only written, to try owners' names, and must not be the statement's parameters.
        let frame = std::mem::replace(&mut self.machine.frame, self.machine.slots.len());
        self.machine.slots.resize(self.machine.frame + routine.unit.frame_slots, Value::Null);
        let caller = (std::mem::replace(&mut self.links, links), std::mem::take(&mut self.known_slots));
        let callers_place = self.machine.linkage.routine.replace(at);
        self.node(&format!("Call of {}", routine.title), |this| this.steps(&routine.body))?;
        self.machine.linkage.routine = callers_place;
        self.machine.slots.truncate(std::mem::replace(&mut self.machine.frame, frame));
        (self.links, self.known_slots) = caller;
        Ok(())
    }

    /// All that the steps may do, whichever branches they take.
    fn steps(&mut self, steps: &[Step]) -> Result {
        steps.iter().try_for_each(|step| match step {
            Step::Assign(_, expr) => self.expr(expr),
            Step::AssignElement(assignment) => self.exprs(&assignment.1),
            Step::Run(rows, _) => self.data(&rows.statement),
            Step::If { arms, otherwise } => {
                arms.iter().try_for_each(|(condition, body)| self.expr(condition).and_then(|()| self.steps(body)))?;
                self.steps(otherwise)
            }
            Step::Block { body, .. } => self.steps(body),
            Step::Loop { head, body, .. } => {
                match &**head {
                    Head::While(expr) | Head::Elements { array: expr, .. } => self.expr(expr)?,
                    Head::Integers { bounds, .. } => self.exprs(bounds)?,
                    Head::Executed(..) => {}
                    Head::Rows(rows, _) | Head::Cursor(rows) => self.data(&rows.statement)?,
                }
                self.node("Loop", |this| this.steps(body))
            }
            Step::Raise(raise) => self.exprs(&raise.arguments),
            Step::Attempt(attempt) => attempt
                .handlers
                .iter()
                .map(|it| &it.body)
                .fold(self.steps(&attempt.body), |shown, body| shown.and_then(|()| self.steps(body))),
            Step::Execute(..) | Step::Late(_) => self.node("A step that is planned when it is reached", |_| Ok(())),
            Step::RaiseAgain(_) => Ok(()),
            Step::Exit(_) | Step::Continue(_) | Step::Return | Step::Emit(_) | Step::Fail(_) => Ok(()),
        })
    }

    fn title(&self, scan: &Scan, direction: Direction) -> String {
        scan_title(scan, direction) + &self.actual(scan)
    }

    /// What a part of the plan has done, under `ANALYZE`.
    fn actual<T>(&self, part: &T) -> String {
        self.profile.as_ref().map_or_else(String::new, |profile| describe(profile.of(part)))
    }

    fn node(&mut self, title: &str, inside: impl FnOnce(&mut Self) -> Result) -> Result {
        self.nodes(&[title], inside)
    }

    /// Each title inside the one before.
    fn nodes(&mut self, titles: &[&str], inside: impl FnOnce(&mut Self) -> Result) -> Result {
        for title in titles {
            self.detail(if self.depth == 0 { (*title).to_owned() } else { format!("->  {title}") })?;
            self.depth += 1;
        }
        stack::with_stack(|| inside(self))?;
        self.depth -= titles.len();
        Ok(())
    }

    fn detail(&mut self, text: String) -> Result {
        let indent = " ".repeat((6 * self.depth).saturating_sub(4));
        self.machine.spend(16 + indent.len())?;
        self.lines.push(&mut [Value::text(indent + &text)])
    }
}

fn scan_title(scan: &Scan, direction: Direction) -> String {
    let seeks = scan.probes.iter().all(|probe| reach(probe) > 0 || scan.key().len() == 1);
    let verb = if seeks { "Seek" } else { "Scan" };
    let backward = if direction == Direction::Backward { " Backward" } else { "" };
    let only = if scan.is_covered { "Only " } else { "" };
    match scan.index() {
        None if !scan.arms.is_empty() => format!("Seek{backward} on {}, by the keys of", scan.table.name),
        Some(index) => format!("Index {only}{verb}{backward} using {} on {}", index.name, scan.table.name),
        None => format!("{verb}{backward} on {}", scan.table.name),
    }
}

/// How many key columns after the owner a probe says something about.
fn reach(probe: &Probe) -> usize {
    probe.columns.len() + usize::from(!probe.bounds.is_empty())
}

fn assigned(change: &Change) -> impl Iterator<Item = &Expr> {
    change.assignments.iter().map(|(_, expr)| expr)
}
