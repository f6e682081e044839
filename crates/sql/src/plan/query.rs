//! Compiled queries.
//!
//! A [`Source`] puts each of its rows in slots and calls back. A join runs each of its inputs inside the callback
//! of the one before.

use std::ops::Range;
use std::sync::Arc;

use tidemark_base::{Direction, Summary, TableId};
use tidemark_value::{Aggregate, Cast, Function, Type};

use super::{Comparison, Data, Expr, Reach, Slot, Sources, Windows};
use crate::catalog::{Index, Sequence, Table};
use crate::syntax::tree::SetOperator;
use crate::system::SystemTable;

#[derive(Clone)]
pub struct Select {
    pub source: Source,
    /// Where the source puts its row, unless it is a join.
    pub row: Range<Slot>,
    /// The slots below this keep their values while it runs: parameters, variables, and the rows of the queries around it.
    pub first_slot: Slot,
    /// The part of `WHERE` that reads no row. Unless it holds, the source is not run. A table's scan has its own.
    pub guard: Option<Box<Expr>>,
    /// What is left of `WHERE` once the source has done its part.
    pub filter: Option<Expr>,
    /// Only if it is a whole statement: see [`super::Data::keeps_snapshot`].
    pub keeps_snapshot: bool,
    /// Whether it is, or has taken in, a view whose reader must not see the rows that it leaves out.
    pub hides_rows: bool,
    /// Whether another plan might give other rows.
    pub picks_among_ties: bool,
    pub for_update: bool,
    /// Set if it has `FOR UPDATE` or is a whole statement with one inside, unless that statement is a write.
    pub locks: Option<Box<Locks>>,
    /// The tables that it locks with `SKIP LOCKED` or `NOWAIT`.
    pub claims: Vec<Claim>,
    /// Those that it locks without either.
    pub plain_locks: Vec<Claim>,
    pub grouping: Option<Grouping>,
    pub expansion: Option<Box<Expansion>>,
    /// The first `width` are the result. The rest are only for sorting.
    pub outputs: Vec<Expr>,
    pub width: usize,
    /// Outputs that wait until the rows are sorted and limited. In `outputs` they are NULL.
    pub late: Option<Box<LateOutputs>>,
    pub distinct: bool,
    /// With `distinct`, the outputs that rows are compared by, if not by all. The first in the sort stands for its like.
    pub distinct_on: Vec<usize>,
    /// Empty if the source's order will do.
    pub sort: Vec<SortKey>,
    /// By how many of those keys, if not by all, each range of the source is in order already.
    pub presorted: usize,
    /// For groups or distinct rows: a key that the source is sorted by, and that the result is sorted by first.
    pub leading: Option<Box<Expr>>,
    pub direction: Direction,
    /// Whether the first rows of the result are among the first rows of the source, so that a limit can stop it.
    pub stops_early: bool,
    pub limit: Option<Expr>,
    pub offset: Option<Expr>,
    /// The memos to clear when it starts: those of its correlated named queries, and all if it is a whole statement.
    pub memos: Vec<Slot>,
    /// Its number among the outlines from which the compiler derives `reaches`, which only a whole statement has.
    pub outline: usize,
    pub reaches: Vec<Reach>,
}

impl Select {
    /// Every row and column of `source`, which puts them in `row`.
    pub fn all_of(source: Source, row: Range<Slot>) -> Self {
        Self {
            outputs: row.clone().map(Expr::Slot).collect(),
            width: row.len(),
            source,
            first_slot: row.start,
            row,
            guard: None,
            filter: None,
            keeps_snapshot: false,
            hides_rows: false,
            picks_among_ties: false,
            for_update: false,
            locks: None,
            claims: vec![],
            plain_locks: vec![],
            grouping: None,
            expansion: None,
            late: None,
            distinct: false,
            distinct_on: vec![],
            sort: vec![],
            presorted: 0,
            leading: None,
            direction: Direction::Forward,
            stops_early: true,
            limit: None,
            offset: None,
            memos: vec![],
            outline: 0,
            reaches: vec![],
        }
    }

    /// All its own, which leaves out those of its source.
    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        let (grouping, expansion) = (self.grouping.iter(), self.expansion.iter());
        let sets = grouping.clone().flat_map(|it| &it.sets).chain(expansion.clone().flat_map(|it| &it.sets));
        let calls = grouping.clone().flat_map(|it| &it.aggregates);
        (self.outputs.iter().chain(&self.filter).chain(self.guard.as_deref()).chain(&self.limit).chain(&self.offset))
            .chain(self.leading.as_deref())
            .chain(self.late.iter().flat_map(|late| &late.outputs).map(|(_, output)| output))
            .chain(grouping.flat_map(|it| it.keys.iter().map(|(key, _)| key).chain(&it.having)))
            .chain(calls.flat_map(|call| call.arguments.iter().chain(&call.filter)))
            .chain(sets.flatten().flat_map(|call| &call.arguments))
            .chain(expansion.flat_map(|it| &it.windows).flat_map(|windows| &windows.inputs))
    }
}

/// One table of which a query [claims](crate::claims) or locks a row for each of its own.
#[derive(Clone)]
pub struct Claim {
    pub table: Arc<Table>,
    /// Where the columns of its key begin among the query's outputs.
    pub first_output: usize,
    pub strength: crate::claims::Strength,
    pub if_claimed: Option<crate::claims::IfClaimed>,
}

/// Which stored rows a query locks for each row of its result.
#[derive(Clone, Default)]
pub struct Locks {
    /// The tables in its `FROM`, and in the views and subqueries there. The columns of their keys are among its outputs, in this order, from `first_output` on.
    pub keyed: Vec<Arc<Table>>,
    pub first_output: usize,
    /// Those that it locks through a view or a subquery which does not pass their keys up.
    pub unkeyed: Vec<TableId>,
    /// If it is a whole statement, those that its subqueries lock with a `FOR UPDATE` of their own.
    pub nested: Vec<TableId>,
    /// Set under a `FOR` loop if it can read all its rows before it hands out the first. Its snapshot then needs only keys.
    pub reads_ahead: bool,
}

/// What is computed from the rows or groups of a query before its outputs, in this order.
#[derive(Clone)]
pub struct Expansion {
    pub windows: Option<Windows>,
    /// The calls of each list advance together, and may read the rows of earlier lists.
    pub sets: Vec<Vec<SetCall>>,
}

/// A function that returns a set, in a select list.
#[derive(Clone)]
pub struct SetCall {
    pub generator: Generator,
    pub arguments: Vec<Expr>,
    pub row: Range<Slot>,
}

/// Volatile outputs. As in PostgreSQL, `SELECT book(id) ... ORDER BY priority LIMIT 1` books once, for the first row.
#[derive(Clone)]
pub struct LateOutputs {
    /// The slots that they read. The values of these are the last of the query's `outputs`.
    pub carried: Vec<Slot>,
    /// Each after its place in the result.
    pub outputs: Vec<(usize, Expr)>,
}

#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "most sources are scans, which a box would slow")]
pub enum Source {
    /// One row of no columns.
    Nothing,
    Table(Scan),
    Select(Box<Select>),
    Values(Vec<Vec<Expr>>),
    /// With `ordinality`, the row's last slot counts the rows.
    Function {
        generator: Generator,
        arguments: Vec<Expr>,
        ordinality: bool,
    },
    Join(Vec<Input>),
    FullJoin(Box<FullJoin>),
    Combination(Box<Combination>),
    Stored(Arc<Stored>),
    Recursive(Box<Recursion>),
    /// Inside a [`Recursion`]'s step, the rows of the round before, which are in this slot.
    Working(Slot),
    Unplanned(Box<Sources>),
}

/// The right side is read once into a hash table, and its rows that nothing has matched come last.
#[derive(Clone)]
pub struct FullJoin {
    pub sides: [Vec<Input>; 2],
    /// The slots that each side fills.
    pub columns: [Vec<Slot>; 2],
    pub hashing: Hashing,
}

/// A named query or write that runs once, however often it is read.
#[derive(Clone)]
pub struct Stored {
    pub name: String,
    /// It is NULL until the statement has run, and then has its rows.
    pub memo: Slot,
    pub statement: Data,
    /// If it locks rows: how many columns it has. Those that it keeps beyond them end in the keys of its [`Locks`].
    pub locking_width: Option<usize>,
    /// The columns of enclosing queries that it reads.
    pub outer: Vec<Slot>,
}

/// `seed UNION [ALL] step`, in which the step runs again until it gives no new row.
#[derive(Clone)]
pub struct Recursion {
    pub seed: Select,
    pub step: Branch,
    pub all: bool,
    pub working: Slot,
    /// As [`Stored::outer`].
    pub outer: Vec<Slot>,
}

pub struct Combination {
    pub operator: SetOperator,
    pub all: bool,
    pub branches: [Branch; 2],
}

/// A long chain of these needs more stack than any other tree of its depth.
impl Clone for Combination {
    fn clone(&self) -> Self {
        crate::stack::with_stack(|| Self { branches: self.branches.clone(), ..*self })
    }
}

#[derive(Clone)]
pub struct Branch {
    pub select: Select,
    /// For the columns that do not have the common type.
    pub casts: Vec<(usize, Cast)>,
}

/// One source of a join. It is matched with each combination of rows from the inputs before it.
#[derive(Clone)]
pub struct Input {
    pub source: Source,
    /// Where the source puts its row, unless it is a join.
    pub row: Range<Slot>,
    /// The slots that it fills, as far as they are read afterwards.
    pub columns: Vec<Slot>,
    /// One of those, which is NULL only where an outer join has found no row. A table needs none, as it has `_version`.
    pub presence: Option<Slot>,
    /// As [`Select::guard`].
    pub guard: Option<Expr>,
    /// Tested as the source is read.
    pub filter: Option<Expr>,
    pub direction: Direction,
    /// Without it, the source is read anew for each combination.
    pub hashing: Option<Hashing>,
    /// Whether a combination that matches no row goes on with NULLs.
    pub optional: bool,
    pub for_update: bool,
    /// Tested on all that goes on, those NULLs included.
    pub after: Option<Expr>,
}

/// Reads a source once, and finds its rows in memory.
#[derive(Clone)]
pub struct Hashing {
    /// The owner to read, if that comes from an earlier input. Each owner is read when it first comes up.
    pub owner: Option<Expr>,
    /// Pairs that must be equal: on this input's row, and on the earlier ones.
    pub keys: Vec<[Expr; 2]>,
    /// The rest of what a match must satisfy.
    pub rest: Option<Expr>,
    pub kept: Option<Kept>,
}

/// Keeps a hash table for the rest of the statement, in a query that runs again and again.
#[derive(Clone, Copy)]
pub struct Kept {
    /// NULL at first, then the number of searches so far, and true once there is a table. False if there cannot be one.
    pub memo: Slot,
    /// So many searches read the source instead, since there may be no more.
    pub after_runs: u32,
}

#[derive(Clone)]
pub enum Generator {
    /// `generate_series`, with the addition that it steps by.
    Series(Function),
    Unnest,
    /// Any other built-in function that returns a set.
    Builtin(Function),
    /// Its one argument, as one row.
    Single,
    /// The rows of another, in which each column that has a shape is taken apart into those fields.
    Spread(Box<Generator>, Vec<Option<tidemark_value::Shape>>),
    Copies,
    /// Unless `with_rows`, nothing reads `new_row`, and it is left NULL.
    Changes {
        with_rows: bool,
    },
    Indexes,
    SchemaDump,
    SchemaState,
    RequestIds,
    /// Those that are known by their receipts.
    TracedRequestIds,
    /// A table of `pg_catalog` or `information_schema`.
    System(&'static SystemTable),
    BuildIndex,
    MendIndexes(crate::mending::Mended),
    /// A sequence that is read as a table.
    Sequence(Arc<Sequence>),
    SequenceBlocks,
    /// A user's function, by its index among the callees. `is_listed` if it was written in the select list.
    Routine {
        callee: usize,
        is_listed: bool,
    },
}

impl Generator {
    /// The one that makes the values.
    pub fn source(&self) -> &Self {
        if let Self::Spread(source, _) = self { source } else { self }
    }
}

/// Reads rows of a table in the order of its primary key or of an index, which is then what "key" means below.
#[derive(Clone)]
pub struct Scan {
    pub table: Arc<Table>,
    /// Among the table's.
    pub index: Option<usize>,
    /// The slot of the first column. `_version` follows the last.
    pub row: Slot,
    /// Unless the table has a home: where its [`Reach`] lists the owners to read, beyond those that any statement may. That slot
    /// is NULL if none is to be skipped.
    pub admitted: Option<Slot>,
    /// The part of the condition that depends on no row. Unless it holds, nothing is read.
    pub guard: Option<Expr>,
    /// It reads every key that any of these covers, once.
    pub probes: Vec<Probe>,
    /// If there are any, it reads only the rows that one of these finds. Each stands for an arm of an `OR`.
    pub arms: Vec<Scan>,
    /// Rules out owners, when a probe names none. It reads no column but the owner.
    pub owner_filter: Option<Expr>,
    /// Whether a limit applies to each range rather than to all, because only within one are the rows in order.
    pub limits_each_range: bool,
    /// The place in the key of its index from which the columns are read in the other direction.
    pub turn: Option<usize>,
    /// Whether the filter still tests all that the probes seek, so that reading more rows changes no answer.
    pub is_retested: bool,
    /// Whether the entries of its index have all that is needed, so that the rows are not read.
    pub is_covered: bool,
    pub decodes_key: bool,
    /// Which of the table's stored columns are needed.
    pub decodes: Vec<bool>,
    /// The `_version` that the condition demands, if this is a compare-and-set.
    pub expected_version: Option<Expr>,
    /// Set if a summary of each row will do.
    pub needs: Option<Box<Needs>>,
    /// Empty for the rows that a statement writes.
    pub numbers: Vec<NumberUse>,
}

/// A column that could be a [counter](crate::counters), and whose value is shown, and not only tested.
#[derive(Clone)]
pub struct NumberUse {
    pub column: usize,
    /// Its number in the stored row.
    pub stored_as: u16,
    /// With values that are known when the scan starts.
    pub compared: Vec<(Comparison, Expr)>,
    /// Whether it is also compared with a value that varies, so that only the true number will do. See [`crate::compile::TestedSlots`] for
    /// all other tests.
    pub is_exact: bool,
}

/// How much of each row a scan uses. Columns go by their numbers in the stored row.
#[derive(Clone)]
pub struct Needs {
    pub fixed: Summary,
    /// Comparisons of a column with a value that is known only when the scan starts. Each adds to `fixed`.
    pub compared: Vec<(u16, Comparison, Expr)>,
}

impl Scan {
    pub fn number(&self, column: usize) -> Option<&NumberUse> {
        self.numbers.iter().find(|used| used.column == column)
    }

    #[inline]
    pub fn index(&self) -> Option<&Index> {
        self.index.map(|index| &self.table.indexes[index])
    }

    /// The columns that it seeks by. The first is the owner.
    #[inline]
    pub fn key(&self) -> &[usize] {
        self.index().map_or(&self.table.key, |index| &index.key)
    }

    /// The type of one of those.
    pub fn key_type(&self, position: usize) -> Type {
        let column = self.key()[position];
        self.index().and_then(|it| it.expression(column)).map_or_else(|| self.table.columns[column].of, |it| it.of)
    }

    pub fn is_never_null(&self, position: usize) -> bool {
        self.table.columns.get(self.key()[position]).is_some_and(|column| column.not_null)
    }

    /// How many of those leave at most one row, unless one is NULL.
    pub fn unique_width(&self) -> usize {
        self.index().filter(|index| index.is_unique()).map_or(self.key().len(), |index| index.width)
    }

    /// All that it evaluates to find its keys.
    pub fn exprs(&self) -> Vec<&Expr> {
        let own = self.guard.iter().chain(&self.owner_filter).chain(&self.expected_version);
        own.chain(self.probes.iter().flat_map(Probe::exprs)).chain(self.arms.iter().flat_map(Self::exprs)).collect()
    }

    /// The owner and the other key columns, if it can match only the one key that they give.
    #[inline]
    pub fn whole_key(&self) -> Option<(&Expr, &[Choice])> {
        let [Probe { owner: Some(Choice::One(owner)), columns, .. }] = &self.probes[..] else { return None };
        let is_whole = self.index.is_none() && columns.len() + 1 == self.table.key.len();
        (is_whole && columns.iter().all(|column| matches!(column, Choice::One(_)))).then_some((owner, columns))
    }

    /// Whether it is a compare-and-set whose key and version are the same in every run, whatever the data.
    pub fn compares_fixed_version(&self) -> bool {
        let Some(((owner, columns), version)) = self.whole_key().zip(self.expected_version.as_ref()) else {
            return false;
        };
        let columns = columns.iter().map(|(Choice::One(expr) | Choice::AnyOf(expr))| expr);
        columns.chain([owner, version]).all(Expr::reads_no_table)
    }
}

/// A set of keys.
#[derive(Clone)]
pub struct Probe {
    /// The terms of its arm of an `OR` that depend on no row. Unless they hold, it has no keys.
    pub guard: Option<Expr>,
    /// None means every owner that the statement reaches.
    pub owner: Option<Choice>,
    /// For the key columns after the owner, as far as they are known.
    pub columns: Vec<Choice>,
    /// A bit for each of the first of those in which a NULL finds the NULLs, as in `IS NULL`.
    pub nulls: u32,
    /// On the next key column.
    pub bounds: Vec<Bound>,
}

impl Probe {
    /// Every key of these owners.
    pub fn whole(owner: Option<Choice>) -> Self {
        Self { guard: None, owner, columns: vec![], nulls: 0, bounds: vec![] }
    }

    pub fn takes_null(&self, column: usize) -> bool {
        column < u32::BITS as usize && self.nulls & 1 << column != 0
    }

    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        let choices = self.owner.iter().chain(&self.columns).map(|(Choice::One(it) | Choice::AnyOf(it))| it);
        choices.chain(self.bounds.iter().map(Bound::expr)).chain(&self.guard)
    }
}

#[derive(Clone)]
pub enum Choice {
    One(Expr),
    /// The expression is an array.
    AnyOf(Expr),
}

#[derive(Clone)]
pub enum Bound {
    /// `NotEqual` rules out only the NULLs.
    Compare(Comparison, Expr),
    /// The same for a column of dates or local times, and a moment of another type. The keys at the bound are left to the filter.
    Near(Comparison, Expr),
    /// A `LIKE` pattern, of which only the text before the first wildcard is used.
    Like(Expr),
}

impl Bound {
    pub fn expr(&self) -> &Expr {
        let (Self::Compare(_, expr) | Self::Near(_, expr) | Self::Like(expr)) = self;
        expr
    }

    /// What every text begins with that is like `pattern`.
    pub fn literal_prefix(pattern: &str) -> &str {
        pattern.split(['%', '_', '\\']).next().unwrap_or_default()
    }
}

#[derive(Clone)]
pub struct Grouping {
    /// Each with the slot that holds it once the groups are made.
    pub keys: Vec<(Expr, Slot)>,
    /// If there are any, the first key is the number of a group's set.
    pub grouping_sets: Option<GroupingSets>,
    /// Those in the keys, which are expanded before the rows are grouped.
    pub sets: Vec<Vec<SetCall>>,
    pub aggregates: Vec<AggregateCall>,
    pub having: Option<Expr>,
    /// If not empty, the first row in each of these directions is all that the aggregates need.
    pub ends: Vec<Direction>,
}

/// Each row is grouped once for each set.
#[derive(Clone)]
pub struct GroupingSets {
    /// Meanwhile this slot has the set's number, from 1 on. Only the keys read it, so no key may be computed earlier.
    pub current: Slot,
    /// For each set, whether it has no keys, and so has a group even if there are no rows.
    pub are_empty: Vec<bool>,
}

#[derive(Clone)]
pub struct AggregateCall {
    pub name: String,
    pub aggregate: Aggregate,
    /// The aggregate's own, then those that are only for sorting.
    pub arguments: Vec<Expr>,
    pub distinct: bool,
    pub sort: Vec<SortKey>,
    pub filter: Option<Expr>,
    pub result: Slot,
}

#[derive(Clone, Copy)]
pub struct SortKey {
    pub index: usize,
    pub descending: bool,
    pub nulls_first: bool,
}

impl Generator {
    /// Whether its rows follow from its arguments alone.
    pub fn is_pure(&self) -> bool {
        matches!(self, Self::Series(_) | Self::Unnest | Self::Builtin(_) | Self::Single)
            || matches!(self, Self::Spread(inner, _) if inner.is_pure())
    }
}
