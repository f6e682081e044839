//! Whether all sites work out the same for a query, if they have the same rows. It follows a result back to what it is made from.

use std::collections::BTreeSet;
use std::ops::Range;

use tidemark_value::Volatility;

use crate::plan::{Data, Expr, Generator, Hashing, Input, Operation, Plan, Select, SetCall, Slot, Source, Stored};
use crate::stack::with_stack;
use crate::syntax::tree::SetOperator;

/// What the sites must agree on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Subject {
    /// Which rows there are. Each site may pick them by its own state, as it has its own snapshot too.
    Rows,
    /// The values of some columns, in whichever rows there are.
    Values,
    Both,
}

pub struct Agreement<'plan> {
    plan: &'plan Plan,
    subject: Subject,
    /// The slots that are known so far to bear on the subject.
    read: BTreeSet<Slot>,
    /// The named queries that have been followed, each with the columns that were wanted.
    followed: Vec<(&'plan Stored, Subject, Vec<usize>)>,
    may_have_ties: Option<&'plan Select>,
}

impl<'plan> Agreement<'plan> {
    pub fn on(subject: Subject, plan: &'plan Plan) -> Self {
        Self { plan, subject, read: BTreeSet::new(), followed: Vec::new(), may_have_ties: None }
    }

    pub fn despite_ties_in(self, may_have_ties: Option<&'plan Select>) -> Self {
        Self { may_have_ties, ..self }
    }

    /// `value` is made from each row that `query` puts at `first`.
    pub fn holds(mut self, value: Option<&'plan Expr>, query: &'plan Select, first: Slot) -> bool {
        self.exprs(value) && self.select(query, &self.wanted(&(first..first + query.width)))
    }

    /// For a value of `VALUES`, which may name the local site outside any query.
    pub fn holds_but_for_site(&mut self, value: &'plan Expr) -> bool {
        let may_name_site = matches!(value, Expr::System(..))
            || matches!(value, Expr::Intrinsic(it) if it.operation == Operation::LocalSite);
        (may_name_site || self.node(value))
            && value.children().iter().all(|it| with_stack(|| self.holds_but_for_site(it)))
    }

    fn wanted(&self, row: &Range<Slot>) -> Vec<usize> {
        self.read.range(row.clone()).map(|slot| slot - row.start).collect()
    }

    fn exprs(&mut self, exprs: impl IntoIterator<Item = &'plan Expr>) -> bool {
        exprs.into_iter().all(|expr| with_stack(|| self.expr(expr)))
    }

    fn conditions(&mut self, exprs: impl IntoIterator<Item = &'plan Expr>) -> bool {
        self.subject == Subject::Values || self.exprs(exprs)
    }

    /// Where rows decide values, agreement on `one` of them takes both.
    fn strictly(&mut self, is_needed: bool, one: Subject, follow: impl FnOnce(&mut Self) -> bool) -> bool {
        let subject = self.subject;
        if is_needed && subject == one {
            self.subject = Subject::Both;
        }
        let holds = with_stack(|| follow(self));
        self.subject = subject;
        holds
    }

    fn expr(&mut self, expr: &'plan Expr) -> bool {
        self.node(expr) && self.exprs(expr.children())
    }

    fn node(&mut self, expr: &'plan Expr) -> bool {
        match expr {
            Expr::Slot(slot) => {
                self.read.insert(*slot);
                true
            }
            Expr::Builtin(builtin) => builtin.function.volatility != Volatility::Volatile,
            Expr::System(..) => self.subject == Subject::Rows,
            Expr::Intrinsic(intrinsic) => !intrinsic.operation.is_volatile(),
            Expr::Call { callee, .. } => self.routine(*callee as usize),
            Expr::Subquery(it) => self.strictly(true, Subject::Values, |this| this.whole(&it.select)),
            _ => true,
        }
    }

    fn routine(&self, callee: usize) -> bool {
        let (mut left, mut seen) = (vec![self.plan.links[callee]], BTreeSet::new());
        while let Some(index) = left.pop() {
            let (routine, links) = &self.plan.routines[index];
            let unit = &routine.unit;
            if routine.volatile || unit.has_volatile_call || unit.reads_local_state() && self.subject != Subject::Rows {
                return false;
            }
            left.extend(links.iter().filter(|&&link| seen.insert(link)));
        }
        true
    }

    fn whole(&mut self, query: &'plan Select) -> bool {
        self.select(query, &Vec::from_iter(0..query.width))
    }

    fn select(&mut self, query: &'plan Select, wanted: &[usize]) -> bool {
        let is_cut = query.limit.is_some() || query.offset.is_some();
        let picks_rows = |at| match query.distinct {
            true if query.distinct_on.is_empty() || query.distinct_on.contains(&at) => true,
            is_distinct => (is_distinct || is_cut) && query.sort.iter().any(|key| key.index == at),
        };
        let has_windows = query.expansion.as_ref().is_some_and(|it| it.windows.is_some());
        let compete = is_cut || has_windows || !query.distinct_on.is_empty();
        let has_ties = query.picks_among_ties && self.may_have_ties.is_none_or(|it| !std::ptr::eq(it, query));
        // Where rows compete, one that one site's state leaves out makes room for another site's.
        if self.subject != Subject::Values && has_ties
            || compete
                && self.subject == Subject::Rows
                && !Self::on(Subject::Both, self.plan).despite_ties_in(self.may_have_ties).select(query, wanted)
        {
            return false;
        }
        let late = query.late.iter().flat_map(|late| &late.outputs).map(|(at, output)| (*at, output));
        let outputs = Vec::from_iter(query.outputs.iter().enumerate().chain(late));
        let has_rows = self.subject != Subject::Values;
        if !self
            .exprs(outputs.iter().filter(|it| wanted.contains(&it.0) || has_rows && picks_rows(it.0)).map(|it| it.1))
        {
            return false;
        }
        let (grouping, expansion, mut is_of_many) = (query.grouping.iter(), query.expansion.iter(), false);
        let mut holds = expansion.clone().all(|it| self.sets(&it.sets));
        for windows in expansion.flat_map(|it| &it.windows) {
            if windows.passes.iter().flat_map(|pass| &pass.calls).any(|call| self.read.contains(&call.result)) {
                (holds, is_of_many) = (holds && self.exprs(&windows.inputs), true);
            }
        }
        for grouping in grouping {
            holds &= self.conditions(grouping.having.iter().chain(grouping.keys.iter().map(|(key, _)| key)));
            for call in &grouping.aggregates {
                if self.read.contains(&call.result) {
                    (holds, is_of_many) = (holds && self.exprs(call.arguments.iter().chain(&call.filter)), true);
                }
            }
            holds &= grouping.keys.iter().all(|(key, slot)| !self.read.contains(slot) || self.expr(key))
                && self.sets(&grouping.sets);
        }
        let conditions = query.filter.iter().chain(query.guard.as_deref()).chain(&query.limit).chain(&query.offset);
        holds
            && self.strictly(is_of_many, Subject::Values, |this| {
                this.conditions(conditions) && this.source(&query.source, &query.row)
            })
    }

    fn sets(&mut self, sets: &'plan [Vec<SetCall>]) -> bool {
        sets.iter().rev().flatten().all(|call| self.function(&call.generator, &call.arguments, &call.row))
    }

    fn function(&mut self, generator: &Generator, arguments: &'plan [Expr], row: &Range<Slot>) -> bool {
        let is_alike = match generator.source() {
            Generator::Series(_) | Generator::Unnest | Generator::Builtin(_) | Generator::Single => true,
            Generator::Routine { callee, .. } => self.routine(*callee),
            _ => self.subject == Subject::Rows,
        };
        self.subject == Subject::Values && self.wanted(row).is_empty() || is_alike && self.exprs(arguments)
    }

    fn source(&mut self, source: &'plan Source, row: &Range<Slot>) -> bool {
        let wanted = self.wanted(row);
        match source {
            Source::Nothing | Source::Working(_) => true,
            Source::Table(scan) => self.conditions(scan.exprs()),
            Source::Select(query) => self.select(query, &wanted),
            Source::Values(rows) => self.exprs(rows.iter().flat_map(|row| wanted.iter().filter_map(|&at| row.get(at)))),
            Source::Function { generator, arguments, .. } => self.function(generator, arguments, row),
            Source::Join(inputs) => self.join(inputs),
            Source::FullJoin(join) => self.strictly(true, Subject::Rows, |this| {
                this.hashing(&join.hashing) && join.sides.iter().all(|side| this.join(side))
            }),
            Source::Combination(both)
                if self.subject == Subject::Values || both.all && both.operator == SetOperator::Union =>
            {
                both.branches.iter().all(|branch| with_stack(|| self.select(&branch.select, &wanted)))
            }
            Source::Combination(both) => both.branches.iter().all(|branch| with_stack(|| self.whole(&branch.select))),
            Source::Stored(stored) => {
                if self
                    .followed
                    .iter()
                    .any(|it| std::ptr::eq(it.0, &**stored) && it.1 == self.subject && it.2 == wanted)
                {
                    return true;
                }
                self.followed.push((stored, self.subject, wanted.clone()));
                matches!(&stored.statement, Data::Select(query) if self.select(query, &wanted))
            }
            Source::Recursive(_) if self.subject == Subject::Values && wanted.is_empty() => true,
            Source::Recursive(both) => self.whole(&both.seed) && self.whole(&both.step.select),
            Source::Unplanned(_) => false,
        }
    }

    /// An input may read those before it.
    fn join(&mut self, inputs: &'plan [Input]) -> bool {
        let has_table = inputs.iter().any(|input| matches!(input.source, Source::Table(_)));
        inputs.iter().rev().all(|input| {
            // An outer join's condition picks values too. So does any condition among rows that the statement makes up.
            self.conditions(&input.after)
                && self.strictly(input.optional || !has_table, Subject::Rows, |this| {
                    this.conditions(input.guard.iter().chain(&input.filter))
                        && input.hashing.iter().all(|hashing| this.hashing(hashing))
                        && this.source(&input.source, &input.row)
                })
        })
    }

    fn hashing(&mut self, hashing: &'plan Hashing) -> bool {
        self.conditions(hashing.keys.iter().flatten().chain(&hashing.owner).chain(&hashing.rest))
    }
}
