//! Chooses the order of a join, and where each term of its conditions is tested.
//!
//! `WHERE` and the conditions of inner joins are one pool of terms, each tested as soon as its columns are there. A left
//! join keeps its own condition, and may come anywhere after the sources that it names.
//!
//! The sources that can have only one row go first, and that is all there is to a booking. The others are added one by one to the
//! cheapest ways of joining fewer. Under a `LIMIT` that is done again for a join that is stopped early.

use std::collections::BTreeMap;
use std::ops::Range;

use super::Goal;
use super::estimate::{Estimate, SORTED_ROW, share_of};
use super::input::Placing;
use crate::compile::Compiler;
use crate::compile::copies::Copies;
use crate::compile::seek::precision;
use crate::compile::seek_order::{Following, Ordered};
use crate::compile::terms::{rejects_nulls, split_terms};
use crate::error::Result;
use crate::plan::{Comparison, Expr, Input, Joined, Part, Slot, Source, Sources};

/// How many sets of sources are kept for each number of sources. Up to seven sources, those are all that there are.
const SETS_MAX: usize = 35;
/// For reading all of a source in which each earlier row could have sought its own. It is in microseconds.
const UNSOUGHT_HANDICAP: f64 = 2_000.0;

/// A set of sources, by the order in which they were written.
pub type SourceSet = u64;

pub struct Term {
    pub expr: Expr,
    pub needs: SourceSet,
}

/// The row of each source.
pub struct Rows(pub Vec<Range<Slot>>);

struct Join {
    members: Vec<Member>,
    pool: Vec<Term>,
    rows: Rows,
}

struct Member {
    joined: Joined,
    /// Its own condition, if it is optional.
    on: Vec<Term>,
    /// The sources whose columns it reads itself.
    lateral: SourceSet,
    /// Those that share a term with it.
    related: SourceSet,
}

/// One way to add a source to a join.
struct Step {
    input: Input,
    followings: Vec<Following>,
    /// For one combination of the earlier rows. Only the `run` is paid for each.
    estimate: Estimate,
}

/// The first inputs of a join.
#[derive(Clone)]
struct Path {
    steps: Vec<usize>,
    placed: SourceSet,
    estimate: Estimate,
}

/// The steps that have been worked out.
#[derive(Default)]
struct Steps {
    all: Vec<Option<Step>>,
    /// By the source, and by those of the earlier ones that matter to it, unless it is the first.
    known: BTreeMap<(usize, Option<SourceSet>), Range<usize>>,
}

impl Compiler<'_> {
    /// Also returns how the join gives the goal's orders, if it does.
    pub fn plan_join(
        &mut self,
        sources: Sources,
        filter: Option<Expr>,
        goal: Goal,
    ) -> Result<(Vec<Input>, Vec<Following>)> {
        let join = Join::new(sources, filter, &mut self.copies);
        let (mut inputs, mut placed, everything) = (Vec::new(), 0, (1 << join.members.len()) - 1);
        let nodes =
            join.pool.iter().chain(join.members.iter().flat_map(|it| &it.on)).map(|it| it.expr.nodes()).sum::<usize>();
        while (everything & !placed as SourceSet).count_ones() > 1 {
            self.make_effort(nodes * join.members.len())?;
            let Some(at) = join.ready(placed).find(|&at| join.has_one_row(at, placed)) else { break };
            inputs.push(self.reread_input(&join.placing(at, placed), Goal::all(goal.read))?.0);
            placed |= 1 << at;
        }
        let left = Vec::from_iter(join.ready(placed));
        if let ([at], 1) = (&left[..], (everything & !placed).count_ones()) {
            let goal = if join.members[*at].joined.optional { Goal::all(goal.read) } else { goal };
            let (input, followings) = self.first_input(&join.placing(*at, placed), goal)?;
            inputs.push(input);
            return Ok((inputs, followings));
        }
        if !self.planning.may_try_more() {
            return self.plan_by_keys(&join, inputs, placed, goal).map(|inputs| (inputs, vec![]));
        }
        let mut steps = Steps::default();
        let start = Path { steps: vec![], placed, estimate: Estimate::rows(1.0) };
        let mut best = self.search(&join, vec![start.clone()], 1.0, &mut steps, goal)?;
        let (rows, sorting) = (best.estimate.rows, if goal.orders.is_empty() { 0.0 } else { SORTED_ROW });
        let share = share_of(goal.wanted, rows);
        if share < 1.0 {
            let starts = match goal.orders {
                [] => vec![start],
                _ => self.ordered_starts(&join, &start, share, &mut steps, goal)?,
            };
            if !starts.is_empty() {
                let early = self.search(&join, starts, share, &mut steps, goal)?;
                if early.estimate.cost(share) < best.estimate.total() + rows * sorting {
                    best = early;
                }
            }
        }
        let mut chosen = best.steps.iter().map(|&at| steps.all[at].take().expect("a path has each step once"));
        let Step { input, followings, .. } = chosen.next().expect("some sources were left");
        inputs.extend([input].into_iter().chain(chosen.map(|step| step.input)));
        Ok((inputs, followings))
    }

    /// For a source that is read once in each run of its query.
    fn first_input(&mut self, placing: &Placing, goal: Goal) -> Result<(Input, Vec<Following>)> {
        let (input, followings) = self.reread_input(placing, goal)?;
        let kept = if followings.is_empty() { self.kept_input(placing, &input, goal)? } else { None };
        Ok((kept.unwrap_or(input), followings))
    }

    /// Completes the cheapest of the `paths`, for a join of which this `share` is run.
    fn search(&mut self, join: &Join, mut paths: Vec<Path>, share: f64, steps: &mut Steps, goal: Goal) -> Result<Path> {
        while paths[0].placed.count_ones() < join.members.len() as u32 {
            let mut longer = BTreeMap::<SourceSet, Path>::new();
            for path in &paths {
                self.make_effort(join.members.len())?;
                let ready = Vec::from_iter(join.ready(path.placed));
                let is_related = |at: &usize| join.members[*at].related & path.placed != 0;
                // With many sources, rows that nothing relates are multiplied only if that cannot be helped.
                let is_narrow = join.members.len() > 7 && !path.steps.is_empty() && ready.iter().any(is_related);
                let tried = if self.planning.may_try_more() { ready.len() } else { 1 };
                for at in ready.into_iter().filter(|at| !is_narrow || is_related(at)).take(tried) {
                    for step in self.steps(join, at, path, steps, goal)? {
                        let next = path.with(at, step, steps);
                        if longer.get(&next.placed).is_none_or(|it| next.estimate.cost(share) < it.estimate.cost(share))
                        {
                            longer.insert(next.placed, next);
                        }
                    }
                }
            }
            paths = longer.into_values().collect();
            // More rows so far make all that follows dearer.
            let promise = |path: &Path| path.estimate.cost(share) + path.estimate.rows * share;
            paths.sort_by(|one, other| promise(one).total_cmp(&promise(other)));
            paths.truncate(if self.planning.may_try_more() { SETS_MAX } else { 1 });
        }
        Ok(paths.swap_remove(0))
    }

    /// The ways to add the source `at` to `path`.
    fn steps(&mut self, join: &Join, at: usize, path: &Path, steps: &mut Steps, goal: Goal) -> Result<Range<usize>> {
        let (member, is_first) = (&join.members[at], path.steps.is_empty());
        let key = (at, (!is_first).then_some(path.placed & member.related));
        if let Some(known) = steps.known.get(&key) {
            return Ok(known.clone());
        }
        let (placing, first, goal) = (join.placing(at, path.placed), steps.all.len(), Goal::all(goal.read));
        let must_reread = is_first || member.lateral != 0;
        let mut sought = None;
        if must_reread || placing.may_seek() {
            let (input, _) =
                if is_first { self.first_input(&placing, goal)? } else { self.reread_input(&placing, goal)? };
            let mut estimate = self.estimate_input(&input)?;
            if !is_first {
                (estimate.startup, estimate.run) = (0.0, estimate.startup + estimate.run);
            }
            sought = matches!(input.source, Source::Table(_)).then_some(estimate.rows);
            steps.all.push(Some(Step { input, followings: vec![], estimate }));
        }
        if !must_reread {
            let input = self.hashed_input(&placing, goal)?;
            let mut estimate = self.estimate_input(&input)?;
            estimate.once += if sought.is_some() { UNSOUGHT_HANDICAP } else { 0.0 };
            // Both ways give the same rows, and must not be told apart by two guesses at them.
            estimate.rows = sought.unwrap_or(estimate.rows);
            steps.all[first..].iter_mut().flatten().for_each(|other| other.estimate.rows = estimate.rows);
            steps.all.push(Some(Step { input, followings: vec![], estimate }));
        }
        steps.known.insert(key, first..steps.all.len());
        Ok(first..steps.all.len())
    }

    /// The tables that can go first and give the goal's order, of which this `share` will then be read.
    fn ordered_starts(
        &mut self,
        join: &Join,
        start: &Path,
        share: f64,
        steps: &mut Steps,
        goal: Goal,
    ) -> Result<Vec<Path>> {
        let mut paths = Vec::new();
        for at in join.ready(start.placed) {
            let Joined { part: Part::Source(Source::Table(scan)), optional: false, .. } = &join.members[at].joined
            else {
                continue;
            };
            if !Ordered::begins_in(&goal.orders[0], scan) {
                continue;
            }
            let plain = self.steps(join, at, start, steps, goal)?.start;
            let wanted = share * steps.all[plain].as_ref().map_or(1.0, |step| step.estimate.rows);
            let (input, followings) =
                self.reread_input(&join.placing(at, start.placed), Goal { wanted, must_follow: true, ..goal })?;
            if !followings.is_empty() {
                let estimate = self.estimate_input(&input)?;
                steps.all.push(Some(Step { input, followings, estimate }));
                paths.push(start.with(at, steps.all.len() - 1, steps));
            }
        }
        Ok(paths)
    }

    /// For a statement that is too large to search: each source is planned once, and the next is one that the earlier rows relate to.
    fn plan_by_keys(
        &mut self,
        join: &Join,
        mut inputs: Vec<Input>,
        mut placed: SourceSet,
        goal: Goal,
    ) -> Result<Vec<Input>> {
        let first = inputs.len();
        while let Some(at) = join.ready(placed).min_by_key(|&at| join.members[at].related & placed == 0) {
            let (placing, member) = (join.placing(at, placed), &join.members[at]);
            let is_table = matches!(member.joined.part, Part::Source(Source::Table(_)));
            inputs.push(match inputs.len() == first || member.lateral != 0 || is_table && placing.may_seek() {
                true => self.reread_input(&placing, Goal::all(goal.read))?.0,
                false => self.hashed_input(&placing, goal)?,
            });
            placed |= 1 << at;
        }
        Ok(inputs)
    }
}

impl Join {
    fn new(Sources { list: sources, conditions }: Sources, filter: Option<Expr>, copies: &mut Copies) -> Self {
        let rows = Rows(sources.iter().map(|joined| joined.row.clone()).collect());
        let mut pool = rows.terms(filter);
        conditions.into_iter().rev().for_each(|condition| pool.extend(rows.terms(Some(condition))));
        let mut members = Vec::new();
        // From the last, because the condition of a join that turns out to be inner may do the same to earlier ones.
        for (index, mut joined) in sources.into_iter().enumerate().rev() {
            let mut on = rows.terms(joined.on.take());
            let is_column = |expr: &Expr| expr.as_slot().is_some_and(|slot| joined.row.contains(&slot));
            joined.optional &= !pool.iter().any(|term| rejects_nulls(&term.expr, &is_column));
            if !joined.optional {
                pool.append(&mut on);
            }
            let lateral = rows.sources(|row| joined.reads.iter().any(|slot| row.contains(slot))) & ((1 << index) - 1);
            members.insert(0, Member { joined, on, lateral, related: lateral });
        }
        if members.len() > 1 {
            spread_constants(&mut pool, &rows, copies);
        }
        for (at, member) in members.iter_mut().enumerate() {
            let shared = pool.iter().filter(|term| term.needs & 1 << at != 0).chain(&member.on);
            member.related = shared.fold(member.related, |related, term| related | term.needs);
        }
        Self { members, pool, rows }
    }

    /// The sources that may follow those that are `placed`.
    fn ready(&self, placed: SourceSet) -> impl Iterator<Item = usize> {
        (0..self.members.len()).filter(move |&at| {
            let Member { joined, on, lateral, .. } = &self.members[at];
            let needs = on.iter().fold(*lateral, |needs, term| needs | term.needs);
            // A volatile term counts as needing every source, but can name only earlier ones.
            placed & 1 << at == 0 && needs & ((1 << at) - 1) & !placed == 0 && (placed != 0 || !joined.optional)
        })
    }

    fn placing(&self, at: usize, placed: SourceSet) -> Placing<'_> {
        let (Member { joined, on, .. }, bit) = (&self.members[at], 1 << at);
        let is_due = |term: &&Term| term.needs & !placed == bit || term.needs == 0 && placed == 0;
        let due = self.pool.iter().filter(is_due).collect();
        let (terms, after) = if joined.optional { (on.iter().collect(), due) } else { (due, vec![]) };
        Placing { joined, bit, rows: &self.rows, terms, after }
    }

    fn has_one_row(&self, at: usize, placed: SourceSet) -> bool {
        let placing = self.placing(at, placed);
        match &placing.joined.part {
            Part::Source(Source::Table(scan)) => {
                let is_equality = |term: &&Expr| matches!(term, Expr::Compare(Comparison::Equal, _));
                precision(scan, placing.terms.iter().map(|term| &term.expr).filter(is_equality).collect()).is_one_row()
            }
            Part::Source(Source::Values(rows)) => rows.len() == 1,
            _ => false,
        }
    }
}

impl Path {
    fn with(&self, at: usize, step: usize, steps: &Steps) -> Self {
        let next = &steps.all[step].as_ref().expect("steps are taken only at the end").estimate;
        Self {
            steps: [&self.steps[..], &[step]].concat(),
            placed: self.placed | 1 << at,
            estimate: self.estimate.then(next),
        }
    }
}

impl Rows {
    fn terms(&self, condition: Option<Expr>) -> Vec<Term> {
        let mut terms = Vec::new();
        condition.into_iter().for_each(|condition| split_terms(condition, &mut terms));
        terms.into_iter().map(|expr| Term { needs: self.needs(&expr), expr }).collect()
    }

    pub fn needs(&self, expr: &Expr) -> SourceSet {
        self.sources(|row| !expr.is_steady(&|slot| row.contains(&slot)))
    }

    fn sources(&self, chosen: impl Fn(&Range<Slot>) -> bool) -> SourceSet {
        self.0.iter().enumerate().filter(|(_, row)| chosen(row)).fold(0, |set, (index, _)| set | 1 << index)
    }
}

/// From `a.port = b.port AND b.port = 'X'`, adds `a.port = 'X'`, so that either may be read first. Likewise for `IN`.
fn spread_constants(pool: &mut Vec<Term>, rows: &Rows, copies: &mut Copies) {
    let column = |expr: &Expr| expr.as_slot().filter(|_| rows.needs(expr) != 0);
    let (mut known, mut equals) = (BTreeMap::<Slot, Expr>::new(), BTreeMap::<Slot, Vec<Slot>>::new());
    for term in pool.iter() {
        match (&term.expr, term.expr.children()) {
            (Expr::Compare(Comparison::Equal, _), [left, right]) => {
                for (one, other) in [(left, right), (right, left)] {
                    match (column(one), column(other)) {
                        (Some(one), Some(other)) => equals.entry(one).or_default().push(other),
                        (Some(slot), None) if rows.needs(other) == 0 => {
                            known
                                .insert(slot, Expr::Compare(Comparison::Equal, Box::new([one.clone(), other.clone()])));
                        }
                        _ => {}
                    }
                }
            }
            (Expr::Member { .. }, [one, array]) if let (Some(slot), 0) = (column(one), rows.needs(array)) => {
                known.entry(slot).or_insert_with(|| term.expr.clone());
            }
            _ => {}
        }
    }
    let mut reached: Vec<Slot> = known.keys().copied().collect();
    while let Some(from) = reached.pop() {
        for to in equals.remove(&from).unwrap_or_default() {
            if known.contains_key(&to) {
                continue;
            }
            if !copies.allow_nodes(2 * known[&from].nodes()) {
                return;
            }
            let mut expr = known[&from].clone();
            if let Expr::Compare(_, operands) | Expr::Member { operands, .. } = &mut expr {
                operands[0] = Expr::Slot(to);
            }
            known.insert(to, expr.clone());
            pool.push(Term { needs: rows.needs(&expr), expr });
            reached.push(to);
        }
    }
}
