//! A query as it was written, with its names resolved: its sources, its conditions and its outputs.

use std::collections::BTreeSet;
use std::ops::{Index, Range};
use std::rc::Rc;
use std::sync::Arc;

use tidemark_value::{Cast, Type};

use super::facts::equated;
use crate::catalog::Table;
use crate::compile::Compiler;
use crate::compile::outside::picks_rows;
use crate::compile::scope::Scope;
use crate::compile::terms::split_terms;
use crate::plan::{
    Comparison, Conflict, Data, Expr, Insert, Joined, Part, Scan, Select, Slot, Source, Sources, Subquery, Write,
    WriteKind,
};
use crate::syntax::tree;

/// A query in `FROM` is copied once for each query around it. Beyond this, in one statement, its rows name no owners.
const COPIED_NODES_MAX: usize = 100_000;

/// Counts among the tables of a stored query that depends on an outer row. Only its own query knows when its rows are out of date.
const NEVER_SETTLED: Slot = Slot::MAX;

/// Those of the statement being compiled.
#[derive(Default)]
pub struct Outlines {
    all: Vec<Outline>,
    leaves: Vec<Rc<Leaf>>,
    /// The subqueries of the queries that are still being compiled.
    open: Vec<usize>,
    /// The tables' owner columns, and the columns of subqueries that are just those.
    owner_columns: BTreeSet<Slot>,
    copied_nodes: usize,
    /// Whether the statement may change what `currval` gives.
    pub may_draw: bool,
}

#[derive(Default)]
pub struct Outline {
    pub from: Group,
    pub outputs: Vec<Rc<Expr>>,
    /// The keys of `GROUP BY` that are no plain columns.
    pub keys: Vec<(Slot, Rc<Expr>)>,
    /// Conditions that drop no row of `from`, such as an aggregate's `FILTER`.
    pub mentions: Vec<Rc<Term>>,
    /// Whether one row of `from` can bear on the outputs for another, as under `LIMIT` or in a window.
    pub picks_rows: bool,
    /// An output that is an owner column, if rows that differ in it still have no bearing on each other.
    pub partition: Option<usize>,
    /// Whether it gives a row even if `from` has none.
    pub is_total: bool,
    pub is_volatile: bool,
    /// Whether it is a view that may leave out rows of its tables.
    pub hides_rows: bool,
    pub subqueries: Vec<(usize, Place)>,
    /// If it is a subquery: the columns of the queries around it that it reads.
    pub outer: Vec<Slot>,
    /// If it follows `IN`: that each output equals what is sought, and that it is not known to differ.
    pub sought: Vec<[Rc<Term>; 2]>,
    /// If it is a write: the owner columns of the rows that it writes.
    pub written: Vec<Slot>,
    /// The [`Scan::admitted`] of every table in it, at any depth.
    pub tables: BTreeSet<Slot>,
    /// Whether, at any depth, it does more with an owner column than hand it on or equate it with another.
    may_name_owners: bool,
}

/// What is known of its query's row where a subquery stands, unless that is in a term.
#[derive(Clone, Copy)]
pub enum Place {
    Anywhere,
    AfterFilter,
    AfterWrite,
}

/// An inner join.
#[derive(Default)]
pub struct Group {
    pub members: Vec<Member>,
    pub terms: Vec<Rc<Term>>,
}

pub enum Member {
    Leaf(Rc<Leaf>),
    /// The nullable side of a join, with the join's condition among its terms, and its slots.
    Optional(Group, Range<Slot>),
    Full([(Group, Range<Slot>); 2], Vec<Rc<Term>>),
}

/// A source that is no join.
pub struct Leaf {
    pub kind: Kind,
    pub row: Range<Slot>,
    /// All that running it may change.
    pub slots: Range<Slot>,
    /// The columns outside it that it reads.
    pub reads: Vec<Slot>,
    /// Set if running it once more has no effect.
    pub source: Option<Source>,
    pub nodes: usize,
    pub tables: BTreeSet<Slot>,
}

pub enum Kind {
    /// One with an owner column, and its [`Scan::admitted`].
    Table(Arc<Table>, Slot),
    /// A view, a subquery, or the branches of a `UNION` or the like.
    Queries(Vec<usize>),
    /// A named query that runs once for all its uses.
    Stored(usize),
    Recursive {
        seed: usize,
        step: usize,
        working: Slot,
    },
    Working(Slot),
    OneRow(Vec<Rc<Expr>>),
    /// The columns of `USING`, each the `COALESCE` of its sides.
    Merged(Vec<Expr>),
    Other,
}

pub struct Term {
    pub expr: Expr,
    /// Set if it stands for a [`crate::plan::Test::Written`] of the one slot that it reads.
    pub is_write_done: Option<bool>,
}

/// A compiled query that has yet to be planned.
pub struct QueryParts<'parts> {
    pub written: &'parts tree::Select,
    pub scope: &'parts Scope,
    /// `WHERE`, `HAVING` and `LIMIT`.
    pub conditions: [&'parts Option<Expr>; 3],
    pub keys: &'parts [(Expr, Slot)],
    pub results: &'parts [Expr],
    pub is_volatile: bool,
    /// The slots of `FROM`.
    pub slots: Range<Slot>,
    /// What [`Outlines::mark`] gave at its start, and after its `WHERE`.
    pub marks: [usize; 2],
}

impl Outlines {
    pub fn mark(&self) -> usize {
        self.open.len()
    }

    /// There are none while owners are derived, which plans copies of the statement's queries.
    pub fn get(&self, query: usize) -> Option<&Outline> {
        self.all.get(query)
    }

    pub fn note_view(&mut self, view: &Select) {
        self.all[view.outline].hides_rows = view.hides_rows;
    }

    pub fn is_owner_column(&self, expr: &Expr) -> bool {
        expr.as_slot().is_some_and(|slot| self.owner_columns.contains(&slot))
    }

    /// For a `source` that was compiled from `first_slot` on. If it may run again, it has this many `nodes`.
    pub fn leaf(
        &mut self,
        source: &Source,
        row: Range<Slot>,
        first_slot: Slot,
        references: &[Slot],
        nodes: Option<usize>,
    ) -> Rc<Leaf> {
        let (mut inner, mut tables) = (Vec::new(), BTreeSet::new());
        let kind = match source {
            Source::Table(Scan { table, admitted: Some(admitted), .. }) => Kind::Table(table.clone(), *admitted),
            Source::Select(select) => Kind::Queries(vec![select.outline]),
            Source::Combination(both) => Kind::Queries(both.branches.iter().map(|it| it.select.outline).collect()),
            Source::Stored(stored) if let Data::Select(select) = &stored.statement => Kind::Stored(select.outline),
            Source::Recursive(it) => {
                Kind::Recursive { seed: it.seed.outline, step: it.step.select.outline, working: it.working }
            }
            Source::Working(slot) => Kind::Working(*slot),
            Source::Values(rows) if let [row] = &rows[..] => Kind::OneRow(row.iter().cloned().map(Rc::new).collect()),
            _ => Kind::Other,
        };
        match (&kind, source) {
            (Kind::Table(table, admitted), _) => {
                tables.insert(*admitted);
                self.owner_columns.insert(row.start + table.key[0]);
            }
            (Kind::Queries(queries), _) => inner.extend(queries),
            (Kind::Recursive { seed, step, .. }, _) => inner.extend([seed, step]),
            (_, Source::Stored(stored)) => inner.extend(stored.statement.outlines()),
            (_, Source::Values(rows)) => rows.iter().flatten().for_each(|it| add_subqueries(it, &mut inner)),
            (_, Source::Function { arguments, .. }) => arguments.iter().for_each(|it| add_subqueries(it, &mut inner)),
            _ => {}
        }
        tables.extend(inner.iter().flat_map(|&query| &self[query].tables));
        let hands_owners_on = match kind {
            Kind::Queries(_) if inner.len() == 1 => true,
            // The conditions in these are not seen from outside, so any owners that they name must be found from their rows.
            Kind::Queries(_) | Kind::Stored(_) => inner.iter().all(|&query| !self[query].may_name_owners),
            _ => false,
        };
        for (at, slot) in row.clone().enumerate().filter(|_| hands_owners_on) {
            if inner.iter().all(|&query| self[query].outputs.get(at).is_some_and(|it| self.is_owner_column(it))) {
                self.owner_columns.insert(slot);
            }
        }
        let is_nested = matches!(kind, Kind::Queries(_));
        self.copied_nodes += nodes.filter(|_| is_nested).unwrap_or(0);
        let may_copy = nodes.is_some() && (!is_nested || self.copied_nodes <= COPIED_NODES_MAX);
        let source = (may_copy || matches!(source, Source::Stored(_))).then(|| source.clone());
        let reads = BTreeSet::from_iter(references.iter().copied().filter(|&slot| slot < first_slot));
        if matches!(source, Some(Source::Stored(_))) && !reads.is_empty() {
            tables.insert(NEVER_SETTLED);
        }
        Rc::new(Leaf {
            kind,
            slots: first_slot..row.end,
            row,
            reads: Vec::from_iter(reads),
            source,
            nodes: nodes.unwrap_or(0),
            tables,
        })
    }

    /// Returns its [`Joined::leaf`].
    pub fn keep(&mut self, leaf: Rc<Leaf>) -> usize {
        self.leaves.push(leaf);
        self.leaves.len() - 1
    }

    pub fn merged(&mut self, columns: &[Expr], row: Range<Slot>) -> Rc<Leaf> {
        for (slot, column) in row.clone().zip(columns) {
            if column.children().iter().all(|side| self.is_owner_column(side)) {
                self.owner_columns.insert(slot);
            }
        }
        let (kind, tables) = (Kind::Merged(columns.to_vec()), BTreeSet::new());
        Rc::new(Leaf { kind, slots: row.clone(), row, reads: vec![], source: None, nodes: 0, tables })
    }

    pub fn query(&mut self, sources: &Sources, parts: QueryParts) -> usize {
        let QueryParts { written, scope, conditions: [filter, having, limit], .. } = parts;
        let is_total = parts.keys.is_empty() && (!scope.aggregates.is_empty() || having.is_some())
            || written.grouping_sets.as_ref().is_some_and(|it| it.sets.iter().any(Vec::is_empty));
        let mut from = Group::of(sources, &self.leaves);
        let mut mentions = Vec::from_iter(scope.aggregates.iter().flat_map(|call| terms(call.filter.clone())));
        from.terms.extend(terms(filter.clone()));
        if is_total { &mut mentions } else { &mut from.terms }.extend(terms(having.clone()));
        let arguments = scope.aggregates.iter().flat_map(|call| &call.arguments).chain(scope.windows.inputs());
        mentions.extend(arguments.flat_map(conditions_in).map(Term::new));
        if let Some(limit) =
            limit.as_ref().filter(|it| it.reads_no_table() && it.as_constant().is_none_or(|it| it.as_int() == Some(0)))
        {
            from.terms
                .push(Term::new(Expr::Not(Box::new(Expr::Same(Box::new([limit.clone(), Expr::Constant(0.into())]))))));
        }
        let place = |at: usize, subquery: &Outline| {
            let is_for_row = !is_total || subquery.reads_any(&parts.slots);
            if at >= parts.marks[1] && is_for_row { Place::AfterFilter } else { Place::Anywhere }
        };
        let subqueries = (parts.marks[0]..).zip(self.open.split_off(parts.marks[0]));
        let computed = parts.keys.iter().filter(|(key, slot)| key.as_slot() != Some(*slot));
        let parts_rows = |output: &Expr| {
            self.is_owner_column(output) && output.as_slot().is_some_and(|slot| scope.windows.is_partitioned_by(slot))
        };
        self.add(Outline {
            partition: parts.results.iter().position(parts_rows).filter(|_| !picks_rows(written)),
            from,
            outputs: parts.results.iter().cloned().map(Rc::new).collect(),
            keys: computed.map(|(key, slot)| (*slot, Rc::new(key.clone()))).collect(),
            mentions,
            picks_rows: picks_rows(written) || scope.windows.is_used(),
            is_total,
            is_volatile: parts.is_volatile,
            subqueries: subqueries.map(|(at, query)| (query, place(at, &self[query]))).collect(),
            ..Outline::default()
        })
    }

    /// For [`Select::all_of`].
    pub fn all_of(&mut self, source: &Source, row: Range<Slot>) -> usize {
        let members = vec![Member::Leaf(self.leaf(source, row.clone(), row.start, &[], None))];
        let outputs = row.map(Expr::Slot).map(Rc::new).collect();
        self.add(Outline { from: Group { members, terms: vec![] }, outputs, ..Outline::default() })
    }

    /// An `UPDATE` or a `DELETE` of the row with this `owner` column. The `marks` are from before and after its `FROM`.
    pub fn change(&mut self, sources: &Sources, filter: Option<Expr>, owner: Option<Slot>, marks: [usize; 2]) -> usize {
        let mut from = Group::of(sources, &self.leaves);
        from.terms.extend(terms(filter));
        let query = self.write(from, Vec::from_iter(owner), marks[0]);
        self.all[query].subqueries[..marks[1] - marks[0]].iter_mut().for_each(|(_, place)| *place = Place::Anywhere);
        query
    }

    /// The same with no other source.
    pub fn plain_change(&mut self, scan: &Scan, filter: Option<Expr>, mark: usize) -> usize {
        let (source, row) = (Source::Table(scan.clone()), scan.row..scan.row + scan.table.columns.len() + 1);
        let members = vec![Member::Leaf(self.leaf(&source, row, scan.row, &[], Some(0)))];
        self.write(Group { members, terms: terms(filter) }, vec![scan.row + scan.table.key[0]], mark)
    }

    pub fn insert(&mut self, table: &Table, insert: &Insert, mark: usize) -> usize {
        let (mut from, mut written) = (Group::default(), vec![]);
        if let Some((select, first)) = &insert.query {
            let (row, tables) = (*first..first + select.width, self[select.outline].tables.clone());
            let kind = Kind::Queries(vec![select.outline]);
            let leaf = Leaf { kind, slots: row.clone(), row, reads: vec![], source: None, nodes: 0, tables };
            from.members.push(Member::Leaf(Rc::new(leaf)));
            let owner = insert.columns.iter().position(|&column| column == table.key[0]);
            written.extend(owner.and_then(|at| match &insert.rows[0][at] {
                Expr::Fit(_, _, owner) => owner.as_slot(),
                owner => owner.as_slot(),
            }));
        }
        self.write(from, written, mark)
    }

    fn write(&mut self, from: Group, written: Vec<Slot>, mark: usize) -> usize {
        let subqueries = self.open.drain(mark..).map(|query| (query, Place::AfterFilter)).collect();
        self.add(Outline { from, written, subqueries, ..Outline::default() })
    }

    /// Adds the subqueries of `ON CONFLICT` and `RETURNING`, which are those that are left since the `mark`.
    pub fn finish_write(&mut self, write: &Write, mark: usize) {
        let excluded = match &write.kind {
            WriteKind::Insert(Insert { conflict: Conflict::Update(excluded, _), .. }) => Some(*excluded),
            _ => None,
        };
        let owners = [write.row].into_iter().chain(excluded).map(|row| row + write.table.key[0]);
        self.owner_columns.extend(owners.clone());
        self.all[write.outline].written.extend(owners);
        self.all[write.outline].written.dedup();
        for query in self.open.split_off(mark) {
            let tables = self[query].tables.clone();
            self.all[write.outline].tables.extend(tables);
            self.all[write.outline].subqueries.push((query, Place::AfterWrite));
        }
    }

    /// Notes a subquery in an expression, unless that expression is part of no statement.
    pub fn subquery(&mut self, subquery: &Subquery) {
        if let Some(outline) = self.all.get_mut(subquery.select.outline) {
            outline.outer.clone_from(&subquery.outer);
            self.open.push(subquery.select.outline);
        }
    }

    /// Notes `(values) IN (subquery)`. The columns that are `never_null` need no allowance for that.
    pub fn sought_in(&mut self, values: &[Expr], subquery: &Subquery, never_null: impl Fn(&Expr) -> bool) {
        self.cast(&subquery.select, &subquery.casts);
        let Some(outline) = self.all.get_mut(subquery.select.outline) else { return };
        for (value, output) in values.iter().zip(&outline.outputs) {
            let pair = [Expr::clone(output), value.clone()];
            let nulls =
                pair.iter().filter(|it| !never_null(it)).map(|it| Expr::Same(Box::new([it.clone(), Expr::NULL])));
            let equal = Expr::Compare(Comparison::Equal, Box::new(pair.clone()));
            let may_be_equal = terms(Some(Expr::Or(nulls.chain([equal.clone()]).collect()))).remove(0);
            outline.sought.push([Term::new(equal), may_be_equal]);
        }
    }

    /// Notes that the result of `select` is converted.
    pub fn cast(&mut self, select: &Select, casts: &[(usize, Cast)]) {
        for (at, cast) in casts.iter().filter(|(_, cast)| !cast.is_identity()) {
            self.replace_output(select, *at, |output| Expr::Cast(*cast, Box::new(output.clone())));
        }
    }

    pub fn replace_output(&mut self, select: &Select, at: usize, new: impl FnOnce(&Expr) -> Expr) {
        if let Some(output) = self.all.get_mut(select.outline).and_then(|outline| outline.outputs.get_mut(at)) {
            *output = Rc::new(new(output));
        }
    }

    fn add(&mut self, mut outline: Outline) -> usize {
        let mut tables = BTreeSet::from_iter(outline.subqueries.iter().flat_map(|it| &self[it.0].tables).copied());
        outline.from.visit(&mut |leaf| tables.extend(&leaf.tables), &mut |_| {});
        outline.tables = tables;
        outline.may_name_owners = self.may_name_owners(&outline);
        self.all.push(outline);
        self.all.len() - 1
    }

    fn may_name_owners(&self, outline: &Outline) -> bool {
        let is_owner = |slot: &Slot| self.owner_columns.contains(slot);
        let (mut inner, mut read) = (Vec::from_iter(outline.subqueries.iter().map(|it| it.0)), Vec::new());
        let values = outline.outputs.iter().chain(outline.keys.iter().map(|(_, key)| key));
        let mut exprs = Vec::from_iter(values.map(|it| &**it).filter(|it| it.as_slot().is_none()));
        exprs.extend(outline.mentions.iter().map(|term| &term.expr));
        let mut leaf = |leaf: &Leaf| match &leaf.kind {
            Kind::Queries(queries) => inner.extend(queries),
            Kind::Stored(query) => inner.push(*query),
            _ => read.extend(&leaf.reads),
        };
        outline.from.visit(&mut leaf, &mut |term| exprs.push(&term.expr));
        exprs.retain(|expr| !equated(expr).is_some_and(|pair| pair.iter().all(is_owner)));
        read.extend(exprs.into_iter().flat_map(slots_read));
        read.iter().any(is_owner) || inner.iter().any(|&query| self[query].may_name_owners)
    }
}

impl Index<usize> for Outlines {
    type Output = Outline;

    fn index(&self, query: usize) -> &Outline {
        &self.all[query]
    }
}

impl Outline {
    pub fn is_of_one_table(&self) -> bool {
        matches!(&self.from.members[..], [Member::Leaf(leaf)] if matches!(leaf.kind, Kind::Table(..)))
    }

    fn reads_any(&self, slots: &Range<Slot>) -> bool {
        self.outer.iter().any(|slot| slots.contains(slot))
            || self.sought.iter().any(|[equal, _]| slots_read(&equal.expr).range(slots.clone()).next().is_some())
    }
}

impl Group {
    fn of(sources: &Sources, leaves: &[Rc<Leaf>]) -> Self {
        let member = |joined: &Joined| match (&joined.part, &joined.leaf) {
            (Part::Group(sources), _) => Self::of(sources, leaves),
            (Part::Full(sides, on), _) => {
                let sides = sides.each_ref().map(|(sources, slots)| (Self::of(sources, leaves), slots.clone()));
                Self { members: vec![Member::Full(sides, terms(on.clone()))], terms: vec![] }
            }
            (Part::Source(_), leaf) => {
                Self { members: leaf.iter().map(|&at| Member::Leaf(leaves[at].clone())).collect(), terms: vec![] }
            }
        };
        let mut group = Self { members: vec![], terms: terms(Some(Expr::And(sources.conditions.clone()))) };
        for joined in &sources.list {
            let mut inner = member(joined);
            if joined.optional {
                inner.terms.extend(terms(joined.on.clone()));
                group.members.push(Member::Optional(inner, joined.row.clone()));
            } else {
                group.members.extend(inner.members);
                group.terms.extend(inner.terms);
            }
        }
        group
    }

    /// Goes through its joins, but into no other query.
    pub fn visit<'group>(&'group self, leaf: &mut dyn FnMut(&'group Leaf), term: &mut dyn FnMut(&'group Term)) {
        self.terms.iter().for_each(|it| term(it));
        for member in &self.members {
            match member {
                Member::Leaf(it) => leaf(it),
                Member::Optional(group, _) => group.visit(leaf, term),
                Member::Full(sides, on) => {
                    on.iter().for_each(|it| term(it));
                    sides.iter().for_each(|(group, _)| group.visit(leaf, term));
                }
            }
        }
    }
}

impl Term {
    pub fn new(expr: Expr) -> Rc<Self> {
        Rc::new(Self { expr, is_write_done: None })
    }

    /// No row is written whose owner is NULL, which is all that the expression says.
    pub fn written(owner: Slot, is_done: bool) -> Rc<Self> {
        let expr = Expr::Compare(Comparison::Equal, Box::new([Expr::Slot(owner), Expr::Slot(owner)]));
        Rc::new(Self { expr, is_write_done: Some(is_done) })
    }
}

impl Compiler<'_> {
    /// Notes `(values) IN (subquery)`.
    pub fn note_sought(&mut self, values: &[Expr], subquery: &Subquery) {
        let is_nullable = |row: &Slot| self.nullable_rows.iter().any(|(first, _)| first == row);
        let never_null =
            |it: &Expr| it.as_slot().and_then(|it| self.rows_by_owner.get(&it)).is_some_and(|it| !is_nullable(it));
        self.outlines.sought_in(values, subquery, never_null);
    }
}

fn terms(condition: Option<Expr>) -> Vec<Rc<Term>> {
    let mut terms = Vec::new();
    condition.into_iter().for_each(|condition| split_terms(condition, &mut terms));
    terms.into_iter().map(Term::new).collect()
}

/// `sum(CASE WHEN port = 'B' THEN 1 END)` names an owner just as a `FILTER` does.
fn conditions_in(expr: &Expr) -> Vec<Expr> {
    match expr {
        Expr::Compare(..) | Expr::Same(_) | Expr::Member { .. } | Expr::Quantified { .. } | Expr::Not(_) => {
            vec![expr.clone()]
        }
        Expr::Builtin(builtin) if builtin.function.result == Type::Bool => vec![expr.clone()],
        Expr::Let(slot, pair) => {
            let mut conditions = Vec::from_iter(pair.iter().flat_map(conditions_in));
            let of_value = Vec::from_iter(conditions.extract_if(.., |it| slots_read(it).contains(slot)));
            if !of_value.is_empty() {
                conditions.push(Expr::Let(*slot, Box::new([pair[0].clone(), Expr::Or(of_value)])));
            }
            conditions
        }
        _ => expr.children().iter().flat_map(conditions_in).collect(),
    }
}

/// Adds the outlines of the outermost subqueries in `expr`.
pub fn add_subqueries(expr: &Expr, queries: &mut Vec<usize>) {
    match expr {
        Expr::Subquery(subquery) => queries.push(subquery.select.outline),
        _ => expr.children().iter().for_each(|child| add_subqueries(child, queries)),
    }
}

/// Those that must have their values before `expr` is evaluated.
pub fn slots_read(expr: &Expr) -> BTreeSet<Slot> {
    fn remove_own(expr: &Expr, slots: &mut BTreeSet<Slot>) {
        if let Expr::Let(own, _) | Expr::Quantified { element: own, .. } = expr {
            slots.remove(own);
        }
        expr.children().iter().for_each(|child| remove_own(child, slots));
    }
    let mut slots = BTreeSet::new();
    expr.add_slots_read(&mut slots);
    remove_own(expr, &mut slots);
    slots
}
