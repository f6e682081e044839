//! Makes one input of a join: a source that is read anew for each earlier row, or once into a hash table.

use std::ops::Range;

use super::Goal;
use super::barrier::never_fails;
use super::join_order::{Rows, SourceSet, Term};
use crate::compile::Compiler;
use crate::compile::seek::precision;
use crate::compile::seek_order::Following;
use crate::compile::terms::{conjunction, rejects_nulls, split_terms};
use crate::error::Result;
use crate::plan::{Comparison, Expr, FullJoin, Hashing, Input, Joined, Kept, Part, Slot, Source, Sources};

/// A source at one place in a join.
pub struct Placing<'placing> {
    pub joined: &'placing Joined,
    pub bit: SourceSet,
    pub rows: &'placing Rows,
    /// What its rows must satisfy.
    pub terms: Vec<&'placing Term>,
    /// See [`Input::after`].
    pub after: Vec<&'placing Term>,
}

impl Placing<'_> {
    /// Whether the earlier rows could tell it where to look.
    pub fn may_seek(&self) -> bool {
        let all = || Vec::from_iter(self.terms.iter().map(|term| &term.expr));
        let own = || self.terms.iter().filter(|term| term.needs & !self.bit == 0).map(|term| &term.expr).collect();
        match &self.joined.part {
            Part::Source(Source::Table(scan)) => {
                let with_earlier = precision(scan, all());
                with_earlier.is_one_row() || crate::compile::seek::is_narrowed(scan, all(), own())
            }
            Part::Source(Source::Select(_) | Source::Combination(_)) | Part::Group(_) => {
                self.joined.is_repeatable && self.terms.iter().any(|term| term.needs & !self.bit != 0)
            }
            Part::Source(_) | Part::Full(..) => false,
        }
    }
}

impl Compiler<'_> {
    /// The input that reads its source anew each time, with how it gives the goal's orders.
    pub fn reread_input(&mut self, placing: &Placing, goal: Goal) -> Result<(Input, Vec<Following>)> {
        self.input(placing, placing.terms.iter().map(|term| term.expr.clone()).collect(), goal)
    }

    /// The input that reads its source once for each run of its query.
    pub fn hashed_input(&mut self, placing: &Placing, goal: Goal) -> Result<Input> {
        let is_own = |expr: &Expr| placing.rows.needs(expr) & !placing.bit == 0;
        let (own, mut hashing) = divide(placing, &is_own);
        if placing.joined.may_be_kept
            && hashing.owner.is_none()
            && own.iter().chain(hashing.keys.iter().map(|[here, _]| here)).all(|it| self.is_fixed(it, placing))
        {
            hashing.kept = self.keep(0);
        }
        Ok(Input { hashing: Some(hashing), ..self.input(placing, own, Goal::all(goal.read))?.0 })
    }

    /// For the first input of a subquery that outer rows narrow by equalities, where those do not help to find its rows.
    /// It is hashed once for the whole statement. That makes a semi-join of `EXISTS`, and an anti-join of `NOT EXISTS`.
    pub fn kept_input(&mut self, placing: &Placing, plain: &Input, goal: Goal) -> Result<Option<Input>> {
        if !placing.joined.may_be_kept || self.memos.is_none() || placing.joined.for_update {
            return Ok(None);
        }
        let (own, mut hashing) = divide(placing, &|expr| self.is_fixed(expr, placing));
        let seeks = match &placing.joined.part {
            Part::Source(Source::Table(scan)) => crate::compile::seek::is_narrowed(
                scan,
                placing.terms.iter().map(|it| &it.expr).collect(),
                own.iter().collect(),
            ),
            _ => false,
        };
        let has_effects = placing.terms.iter().any(|term| term.expr.is_volatile());
        let settles_late = hashing.rest.iter().any(|rest| rest.has_part(&|part| matches!(part, Expr::Settle(_))));
        if hashing.keys.is_empty() || seeks || settles_late || has_effects || !self.planning.may_try_more() {
            return Ok(None);
        }
        let input = self.input(placing, own, Goal::all(goal.read))?.0;
        let (whole, narrowed) = (self.estimate_input(&input)?, self.estimate_input(plain)?);
        if !matches!(input.source, Source::Table(_)) && whole.total() > 4.0 * narrowed.total() {
            return Ok(None);
        }
        // As many runs go without the table as cost what it does. So this is never much worse than either way.
        let each_run = narrowed.startup + narrowed.run * (goal.wanted / narrowed.rows).min(1.0);
        hashing.kept = self.keep(((whole.startup + whole.run) / each_run.max(1.0)).clamp(1.0, 1e9) as u32);
        Ok(Some(Input { hashing: Some(hashing), ..input }))
    }

    fn keep(&mut self, after_runs: u32) -> Option<Kept> {
        let memo = self.memos.is_some().then(|| self.allocate(1))?;
        self.memos.iter_mut().for_each(|memos| memos.push(memo));
        Some(Kept { memo, after_runs })
    }

    /// Whether nothing but the source's own row can change the value of `expr` while the statement runs.
    fn is_fixed(&self, expr: &Expr, placing: &Placing) -> bool {
        expr.is_steady(&|slot| slot >= self.planning.first_slot && !placing.joined.row.contains(&slot))
    }

    /// `terms` are tested as the source is read.
    fn input(&mut self, placing: &Placing, mut terms: Vec<Expr>, goal: Goal) -> Result<(Input, Vec<Following>)> {
        let Joined { part, row, optional, for_update, presence, .. } = placing.joined.clone();
        self.make_effort(8 + placing.joined.row.len() + terms.iter().map(Expr::nodes).sum::<usize>())?;
        let (mut followings, mut guard) = (Vec::new(), None);
        if !matches!(part, Part::Source(Source::Table(_))) {
            // As in PostgreSQL, `SELECT * FROM book(7) WHERE false` books nothing.
            guard = conjunction(terms.extract_if(.., |term| placing.rows.needs(term) == 0).collect());
        }
        let (source, mut columns, filter): (_, Vec<_>, _) = match part {
            Part::Source(Source::Table(mut scan)) => {
                let mut filter = conjunction(terms);
                followings = self.choose_way(&mut scan, &mut filter, goal)?;
                (Source::Table(scan), row.clone().collect(), filter)
            }
            Part::Source(mut source) => {
                let left = self.plan_subqueries(&mut source, &row, terms, goal)?;
                (source, row.clone().collect(), conjunction(left))
            }
            Part::Group(sources) => {
                let (inputs, _) = self.plan_join(sources, conjunction(terms), Goal::all(goal.read))?;
                let columns = columns_of(&inputs);
                (Source::Join(inputs), columns, None)
            }
            Part::Full(sides, on) => {
                let join = self.plan_full_join(*sides, on, &terms, Goal::all(goal.read))?;
                let columns = join.columns.concat();
                (Source::FullJoin(Box::new(join)), columns, conjunction(terms))
            }
        };
        columns.extend(presence);
        let direction = followings.first().map_or(tidemark_base::Direction::Forward, |following| following.direction);
        let after = conjunction(placing.after.iter().map(|term| term.expr.clone()).collect());
        let hashing = None;
        Ok((
            Input { source, row, columns, presence, guard, filter, direction, hashing, optional, for_update, after },
            followings,
        ))
    }

    /// `later` are tested on its rows. Those that no row of NULLs can pass may also narrow their own side.
    fn plan_full_join(
        &mut self,
        sides: [(Sources, Range<Slot>); 2],
        on: Option<Expr>,
        later: &[Expr],
        goal: Goal,
    ) -> Result<FullJoin> {
        let rows = Rows(sides.iter().map(|(_, slots)| slots.clone()).collect());
        let mut terms = Vec::new();
        on.into_iter().for_each(|on| split_terms(on, &mut terms));
        let (mut keys, mut rest) = (Vec::new(), Vec::new());
        for term in terms {
            match key_of(&term, &|side| rows.needs(side) == 0b10, &|side| rows.needs(side) == 0b01) {
                Some(key) => keys.push(key.map(Expr::clone)),
                None => rest.push(term),
            }
        }
        let mut planned = Vec::new();
        for ((sources, slots), bit) in sides.into_iter().zip([0b01, 0b10]) {
            let is_column = |expr: &Expr| expr.as_slot().is_some_and(|slot| slots.contains(&slot));
            let narrows = |it: &&Expr| rows.needs(it) == bit && it.reads_no_table() && rejects_nulls(it, &is_column);
            let filter = conjunction(later.iter().filter(narrows).cloned().collect());
            self.copies.allow_nodes(filter.as_ref().map_or(0, Expr::nodes));
            planned.push(self.plan_join(sources, filter, goal)?.0);
        }
        let sides = [planned.remove(0), planned.remove(0)];
        let hashing = Hashing { owner: None, keys, rest: conjunction(rest), kept: None };
        Ok(FullJoin { columns: sides.each_ref().map(|inputs| columns_of(inputs)), sides, hashing })
    }
}

pub fn columns_of(inputs: &[Input]) -> Vec<Slot> {
    inputs.iter().flat_map(|input| &input.columns).copied().collect()
}

/// Divides the terms between the one reading of a source, and the search among its rows. What `is_own` is the same in every search.
fn divide(placing: &Placing, is_own: &dyn Fn(&Expr) -> bool) -> (Vec<Expr>, Hashing) {
    let owner_slot = match &placing.joined.part {
        Part::Source(Source::Table(scan)) => Some(scan.row + scan.table.key[0]),
        _ => None,
    };
    let reads_row = |side: &Expr| placing.rows.needs(side) & placing.bit != 0;
    let (mut own, mut owner, mut keys, mut rest) = (Vec::new(), None, Vec::new(), Vec::new());
    for Term { expr, .. } in &placing.terms {
        match key_of(expr, &|side| reads_row(side) && is_own(side) && !side.is_volatile(), &|side| !reads_row(side)) {
            _ if is_own(expr) => own.push(expr.clone()),
            Some([here, earlier]) if owner.is_none() && owner_slot.is_some() && here.as_slot() == owner_slot => {
                owner = Some(earlier.clone());
                own.push(expr.clone());
            }
            Some([here, earlier]) => {
                // The key is computed before the rest is tested, though some of that may be there to keep it from failing.
                let is_guard = |it: &&Expr| !never_fails(earlier) && !reads_row(it) && !it.is_volatile();
                let guard = conjunction(rest.iter().filter(is_guard).cloned().collect());
                let guarded = guard.map(|guard| Expr::Guarded(Box::new([earlier.clone(), guard])));
                keys.push([here.clone(), guarded.unwrap_or_else(|| earlier.clone())]);
            }
            None => rest.push(expr.clone()),
        }
    }
    (own, Hashing { owner, keys, rest: conjunction(rest), kept: None })
}

/// The sides of `term`, if it equates one that `is_here` with one that `is_earlier`.
pub fn key_of<'term>(
    term: &'term Expr,
    is_here: &dyn Fn(&Expr) -> bool,
    is_earlier: &dyn Fn(&Expr) -> bool,
) -> Option<[&'term Expr; 2]> {
    let Expr::Compare(Comparison::Equal, pair) = term else { return None };
    [[&pair[0], &pair[1]], [&pair[1], &pair[0]]]
        .into_iter()
        .find(|[here, earlier]| is_here(here) && is_earlier(earlier))
}
