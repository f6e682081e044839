//! `WITH`. A query that has a name is compiled anew wherever that name stands in `FROM`, so that it reads only as many
//! rows as each use wants.
//!
//! PostgreSQL runs it at most once. That gives the same rows unless it is volatile or writes. So such a query, and one
//! that is `MATERIALIZED`, is compiled once, and [`Stored`] keeps its rows for all its uses.

use std::collections::BTreeSet;
use std::mem::replace;
use std::sync::Arc;

use tidemark_value::{Cast, common_type};

use super::Compiler;
use super::aggregate::require_order;
use super::outside::Outside;
use crate::Column;
use crate::error::{Result, fail, sqlstate, syntax_error, unsupported};
use crate::plan::{Branch, Data, Recursion, Select, Slot, Source, Stored, WithWrites};
use crate::syntax::tree::{self, Combination, Name, NamedQuery, SetOperator};

/// A named query, with how many scopes were around it. It must not see those of the place where it is used.
pub struct Visible {
    query: Arc<NamedQuery>,
    scopes: usize,
    /// How many named queries it may use: those before it, or with `RECURSIVE` all up to the end of its list.
    sees: usize,
    state: State,
    is_compiled: bool,
}

enum State {
    Idle,
    /// It is being compiled, and may not refer to itself here.
    Compiling,
    /// What follows its `UNION` is being compiled, in which its name stands for the rows of the last round.
    Stepping {
        working: Slot,
        columns: Vec<Column>,
        uses: usize,
        /// How many named queries are visible there. One that sees fewer was defined outside.
        visible: usize,
    },
    Stored(StoredQuery),
}

#[derive(Clone)]
struct StoredQuery {
    plan: Arc<Stored>,
    columns: Option<Vec<Column>>,
    /// How many levels deep its plan is.
    height: usize,
}

impl Compiler<'_> {
    /// Compiles something that may use the names of `queries`. Also returns the memos to clear each time that it runs.
    pub fn with<T>(
        &mut self,
        queries: &[Arc<NamedQuery>],
        compile: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, Vec<Slot>)> {
        let (first, scopes) = (self.named_queries.len(), self.scopes.len());
        self.named_queries.extend(queries.iter().zip(first..).map(|(query, index)| {
            let sees = if query.recursive { first + queries.len() } else { index };
            Visible { query: query.clone(), scopes, sees, state: State::Idle, is_compiled: false }
        }));
        let compiled = compile(self).and_then(|compiled| {
            // One that nothing uses never runs, but its mistakes count. It may use those before it.
            for index in (first..first + queries.len()).rev() {
                if !self.named_queries[index].is_compiled {
                    self.part(true, |compiler| compiler.compile_named(index))?;
                }
            }
            Ok(compiled)
        });
        let correlated = self.named_queries.drain(first..).filter_map(|visible| match visible.state {
            State::Stored(stored) if !stored.plan.outer.is_empty() => Some(stored.plan.memo),
            _ => None,
        });
        let memos = correlated.collect();
        Ok((compiled?, memos))
    }

    /// A whole statement, some of whose named queries write. All its parts read the rows as they were when it began.
    pub fn with_writes<T>(
        &mut self,
        queries: &[Arc<NamedQuery>],
        main: impl FnOnce(&mut Self) -> Result<(Data, T)>,
    ) -> Result<(Data, T)> {
        let first = self.named_queries.len();
        self.shares_statement = true;
        let compiled = self.with(queries, |compiler| {
            let indexes = (first..).zip(queries).filter(|(_, query)| query.writes()).map(|(index, _)| index);
            let mut writes = Vec::new();
            for index in indexes {
                compiler.compile_named(index)?;
                writes.extend(compiler.stored(index).map(|stored| stored.plan));
            }
            Ok((writes, main(compiler)?))
        });
        self.shares_statement = false;
        let ((writes, (main, rest)), _) = compiled?;
        Ok((Data::With(Box::new(WithWrites { main, writes, memos: vec![], reaches: vec![] })), rest))
    }

    /// The innermost query of this name, which hides a table's.
    pub fn find_named_query(&self, name: &Name) -> Option<usize> {
        self.named_queries.iter().rposition(|visible| name.qualifier.is_none() && visible.query.name == name.name)
    }

    pub fn named_query(&mut self, index: usize) -> Result<(Source, Vec<Column>)> {
        // Each name may be used twice by the next, so even an empty query must count.
        self.count_nodes(16)?;
        let now_visible = self.named_queries.len();
        let Visible { query, state, .. } = &mut self.named_queries[index];
        let name = query.name.clone();
        match state {
            State::Stepping { working, columns, uses, visible } if *uses == 0 && now_visible >= *visible => {
                *uses += 1;
                self.references.push(*working);
                return Ok((Source::Working(*working), columns.clone()));
            }
            State::Compiling if union_of(query).is_none() && is_sorted_or_limited(query) => {
                return Err(unsupported("ORDER BY or LIMIT in a recursive query", "Put it outside.").into());
            }
            State::Stepping { .. } | State::Compiling => {
                let message = format!("recursive query \"{name}\" must refer to itself once, and only after its UNION");
                return Err(fail(sqlstate::INVALID_RECURSION, message).into());
            }
            State::Idle | State::Stored(_) => {}
        }
        if let Some((select, columns)) = self.compile_named(index)? {
            return Ok((Source::Select(Box::new(select)), columns));
        }
        let StoredQuery { plan, columns, height } = self.stored(index).expect("it was not inlined");
        self.references.extend(&plan.outer);
        let was_in_named_query = replace(&mut self.in_named_query, true);
        let fits = self.deeper(height, |_| Ok(()));
        self.in_named_query = was_in_named_query;
        let columns = columns.ok_or_else(|| unsupported(format!("reading \"{name}\" without RETURNING"), "Add it."))?;
        fits.map(|()| (Source::Stored(plan), columns))
    }

    /// The slots below `first_slot` that were referred to from `first_reference` on.
    fn outer_references(&self, first_reference: usize, first_slot: Slot) -> Vec<Slot> {
        let outer = self.references[first_reference..].iter().copied().filter(|&slot| slot < first_slot);
        Vec::from_iter(BTreeSet::from_iter(outer))
    }

    fn working_uses(&self) -> usize {
        let uses = |visible: &Visible| if let State::Stepping { uses, .. } = visible.state { uses } else { 0 };
        self.named_queries.iter().map(uses).sum()
    }

    fn stored(&self, index: usize) -> Option<StoredQuery> {
        if let State::Stored(stored) = &self.named_queries[index].state { Some(stored.clone()) } else { None }
    }

    /// Returns the query if it is to be inlined. Otherwise it is stored from now on.
    fn compile_named(&mut self, index: usize) -> Result<Option<(Select, Vec<Column>)>> {
        let visible = &mut self.named_queries[index];
        if matches!(visible.state, State::Stored(_)) {
            return Ok(None);
        }
        (visible.state, visible.is_compiled) = (State::Compiling, true);
        let (query, scopes, sees) = (visible.query.clone(), visible.scopes, visible.sees);
        let (first_slot, first_reference) = (self.allocate(0), self.references.len());
        let (volatile_calls, deepest) = (self.volatile_calls, replace(&mut self.deepest, self.depth));

        let (working_uses, first_locked) = (self.working_uses(), self.tables_locked.as_ref().map_or(0, Vec::len));

        let (hidden_queries, hidden_scopes) = (self.named_queries.split_off(sees), self.scopes.split_off(scopes));
        let was_in_named_query = replace(&mut self.in_named_query, true);
        let compiled = self.deeper(0, |compiler| compiler.body(index, &query));
        self.in_named_query = was_in_named_query;
        self.scopes.truncate(scopes);
        self.scopes.extend(hidden_scopes);
        self.named_queries.extend(hidden_queries);
        self.named_queries[index].state = State::Idle;

        let height = self.deepest - self.depth;
        self.deepest = self.deepest.max(deepest);
        let (statement, mut columns) = compiled?;
        columns.iter_mut().try_for_each(|columns| rename(columns, &query))?;
        // A step may refer to its recursive query only once, however often a named query inside it is used.
        let runs_once =
            query.materialized || self.volatile_calls > volatile_calls || self.working_uses() > working_uses;
        match (statement, columns) {
            (Data::Select(mut select), Some(columns)) if !runs_once => {
                // PostgreSQL computes it whole, so no condition of a reader's meets a row that it leaves out.
                select.hides_rows |= query.is_shared && super::planner::hides_rows(&select);
                self.outlines.note_view(&select);
                Ok(Some((select, columns)))
            }
            (mut statement, columns) => {
                let locking_width = self.store_keys(&mut statement, first_locked);
                if let Data::Select(select) = &mut statement {
                    self.plan(select, f64::INFINITY)?;
                }
                let (outer, memo) = (self.outer_references(first_reference, first_slot), self.allocate(1));
                let plan = Arc::new(Stored { name: query.name.clone(), memo, statement, locking_width, outer });
                self.memos.iter_mut().for_each(|memos| memos.push(plan.memo));
                self.named_queries[index].state = State::Stored(StoredQuery { plan, columns, height });
                Ok(None)
            }
        }
    }

    fn body(&mut self, index: usize, query: &NamedQuery) -> Result<(Data, Option<Vec<Column>>)> {
        let tree::Data::Select(written) = &query.statement else { return self.data(&query.statement, &[]) };
        if let Some(union) = union_of(query) {
            let (compiled, memos) = self.with(&written.with, |compiler| compiler.recursion(index, query, union))?;
            if let Some((select, columns)) = compiled {
                return Ok((Data::Select(Select { memos, ..select }), Some(columns)));
            }
        }
        self.query(written, &[], &Outside::default()).map(|(select, columns)| (Data::Select(select), Some(columns)))
    }

    /// None if the query turns out not to refer to itself.
    fn recursion(
        &mut self,
        index: usize,
        query: &NamedQuery,
        union: &Combination,
    ) -> Result<Option<(Select, Vec<Column>)>> {
        let (working, first_reference) = (self.allocate(1), self.references.len());
        let (seed, mut columns) = self.select(&union.left, &[])?;
        rename(&mut columns, query)?;
        let visible = self.named_queries.len();
        self.named_queries[index].state = State::Stepping { working, columns: columns.clone(), uses: 0, visible };
        let types: Vec<_> = columns.iter().map(|column| column.of).collect();
        let records = self.records.before_step();
        let step = self.select(&union.right, &types);
        let state = replace(&mut self.named_queries[index].state, State::Compiling);
        let (step, given) = step?;
        if matches!(state, State::Stepping { uses: 0, .. }) {
            return Ok(None);
        }
        if given.len() != columns.len() {
            return Err(syntax_error("each UNION query must have the same number of columns").into());
        }
        if step.grouping.as_ref().is_some_and(|grouping| !grouping.aggregates.is_empty()) {
            let message = "aggregate functions are not allowed in a recursive query's recursive term";
            return Err(fail(sqlstate::INVALID_RECURSION, message).into());
        }
        if !self.records.is_step_sound(&records, &columns, &given) {
            let what = "a field of a row whose shape changes in a recursive query";
            return Err(unsupported(what, "Cast the row to a composite type.").into());
        }
        // One column may pass its values to another, so each shape rests on all.
        let keeps_shapes =
            columns.iter().zip(&given).all(|(first, later)| first.shape.is_none() || first.shape == later.shape);
        let mut casts = Vec::new();
        for (at, (first, later)) in columns.iter_mut().zip(&given).enumerate() {
            let overall = common_type("UNION", &[first.of, later.of])?;
            if overall != first.of {
                let (name, number, of) = (&query.name, at + 1, first.of);
                let message = format!(
                    "recursive query \"{name}\" column {number} has type {of} in non-recursive term but type {overall} overall"
                );
                return Err(fail(sqlstate::DATATYPE_MISMATCH, message).into());
            }
            if !union.all {
                require_order(overall)?;
            }
            if later.of != overall {
                self.note_conversion(later.of, overall);
                casts.push((at, Cast::explicit(later.of, overall)?));
            }
            let shape = first.shape.take().filter(|_| keeps_shapes);
            *first = Column { shape, ..Column::new(&first.name, overall) };
        }
        self.outlines.cast(&step, &casts);
        let outer = self.outer_references(first_reference, working);
        let recursion = Recursion { seed, step: Branch { select: step, casts }, all: union.all, working, outer };
        let first = self.allocate(columns.len());
        let (source, row) = (Source::Recursive(Box::new(recursion)), first..first + columns.len());
        Ok(Some((
            Select {
                outline: self.outlines.all_of(&source, row.clone()),
                first_slot: working,
                ..Select::all_of(source, row)
            },
            columns,
        )))
    }
}

/// The `UNION` that a query must be in order to refer to itself.
fn union_of(query: &NamedQuery) -> Option<&Combination> {
    let tree::Data::Select(select) = &query.statement else { return None };
    let tree::Source::Combination(union) = &select.from.as_ref()?.source else { return None };
    (query.recursive && union.operator == SetOperator::Union && !is_sorted_or_limited(query)).then_some(union)
}

fn is_sorted_or_limited(query: &NamedQuery) -> bool {
    matches!(&query.statement, tree::Data::Select(select)
        if !select.order_by.is_empty() || select.limit.is_some() || select.offset.is_some())
}

fn rename(columns: &mut [Column], query: &NamedQuery) -> Result {
    if query.columns.len() > columns.len() {
        let message = format!("WITH query \"{}\" has fewer columns than are named", query.name);
        return Err(fail(sqlstate::INVALID_COLUMN_REFERENCE, message).into());
    }
    columns.iter_mut().zip(&query.columns).for_each(|(column, name)| column.name.clone_from(name));
    Ok(())
}
