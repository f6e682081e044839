//! From syntax to plans: resolves names and types, folds constants, and chooses the keys to read.
//!
//! A statement or a function is compiled by itself, as a [`Unit`]. It needs the signatures of the functions that it
//! calls, but not their bodies, which the engine links in afterwards. So recursion needs no care here.
//!
//! One [`Compiler`] has a part in each module:
//!
//! - Names: `scope` for columns, `variable` for a function's variables, `with` for named queries.
//! - Expressions: `expr`, `operator`, `row`, `call`, `aggregate` with `ordered_set`, `window`, `sets` and `constants`.
//! - Statements: `select` with `output`, `from`, `join`, `grouping` and `combination`; `write` with `arbiter`, `joined_write` and `merge`.
//! - Functions: `routine`, and `step` for PL/pgSQL.
//! - Whose rows a statement means: `reach`.
//!
//! The `planner` works on what those have compiled. For it, `seek` finds a scan's keys in the `terms` of its condition, `seek_order`
//! its direction, and `summary` how much of each row is needed. `index` compiles the texts of indexes, and `implication` tells whether
//! a partial one has all the rows that are wanted. `tested` goes through a plan once it is linked.

mod aggregate;
mod arbiter;
mod assumptions;
mod call;
mod combination;
mod constants;
mod copies;
mod expr;
mod from;
mod generated;
mod grouping;
mod implication;
mod index;
mod intrinsic;
mod join;
mod joined_write;
mod locking;
mod merge;
mod operator;
mod ordered_set;
mod output;
mod outside;
mod planner;
mod procedure;
mod reach;
mod records;
mod refresh;
mod routine;
mod row;
mod row_json;
mod row_value;
mod scope;
mod seals;
mod seek;
mod seek_order;
mod select;
mod sets;
mod step;
mod stored;
mod summary;
mod terms;
mod tested;
mod trigger;
mod user_type;
mod variable;
mod view;
mod window;
mod with;
mod write;

use crate::catalog::Dependency;
use std::collections::{BTreeMap, BTreeSet};
use tidemark_value::Zone;

use tidemark_base::{Access, TableId};
use tidemark_value::{Cast, CastContext, Context, Modifier, Timestamp, Type, Value, work};

pub use generated::not_for_copy;
pub use index::{examine_form, examine_generation, formulas_of, may_fail};
pub use output::default_name;
pub use routine::compile_attached;
pub use routine::{compile_function, failing_routine};
pub use row_value::shape_of;
use scope::Scope;
pub use seals::{require_sealed, seals_of};
pub use step::{Late, Visible};
pub use stored::meaning_as_written;
pub use stored::{
    Binding, Meaning, Setting, calls_in_argument_default, identity_sequence, is_of_identity, literals_of_argument,
    literals_of_table, literals_of_view, meaning, sequences_behind_default, sequences_in_default,
};
pub use tested::{Reading, TestedSlots};
pub use trigger::{check_condition, compile_truncation, trigger_callee};
pub use user_type::{check_domain, has_domain};
use variable::Variable;
pub use view::compile_view;
pub use write::require_givable_id;
pub use write::{
    CompiledRule, check_table, compile_check_when_absent, compile_rule, compile_steady_default, writable_column,
};

use crate::catalog::{Catalog, Privilege, Table};
use crate::error::{Error, Result, SqlError, fail, sqlstate, too_complex};
use crate::plan::{Action, CreateFrom, Data, Expr, Slot, Unit};
use crate::role::Requirement;
use crate::run::{evaluate_constant, pay};
use crate::sampling::Oracle;
use crate::stack;
use crate::syntax::LongInsert;
use crate::syntax::scan::{self, Piece};
use crate::syntax::tree::{self, InsertRows, Statement};
use crate::{Column, Description, syntax, system};

/// Some forms repeat an operand, so a plan can be far larger than its text.
const NODES_MAX: usize = 2_000_000;
const NODE_BYTES: usize = 128;
const NODES_PER_RESERVATION: usize = (1 << 20) / NODE_BYTES;
/// A query's plan is as large as this many nodes of an expression.
const QUERY_NODES: usize = 16;
/// What compiling costs in units of [`Access::spend`], for each node and by the memory that parsing fills. Both are measured.
const NODE_UNITS: u32 = 2;
const PARSED_BYTES_PER_UNIT: usize = 100;
/// Once folding has cost this much, in bytes made and nanoseconds alike, constants are left to be computed when they are
/// needed. That keeps large values out of cached plans.
const FOLDING_COST_MAX: usize = 16 << 20;

/// A compiled statement, before its callees are linked in.
pub struct Compiled {
    pub action: Action,
    pub description: Description,
    pub unit: Unit,
}

struct Compiler<'run> {
    catalog: Catalog<'run>,
    unit: Unit,
    /// `$1` and so on. One whose type is still unknown is in the slot with its own index.
    parameters: Vec<(Slot, Type)>,
    /// What the session takes for the id of the request. Only a statement from a client has one.
    request_id: Option<crate::Argument>,
    /// Innermost last, as are the `variables`.
    scopes: Vec<Scope>,
    variables: Vec<Variable>,
    /// The slot of each record whose fields the current expression or statement names, with the shapes that have that field.
    named_records: Vec<(Slot, Vec<usize>)>,
    named_queries: Vec<with::Visible>,
    /// Whether a column hides a variable of the same name, as in SQL functions. If not, the name is ambiguous.
    columns_win: bool,
    /// Every reference to a column so far. What an expression reads is what was added while it was compiled.
    references: Vec<Slot>,
    /// The first slot of each row that an outer join may fill with NULLs, and the [presence](crate::plan::Input::presence) of that row.
    nullable_rows: Vec<(Slot, Option<Slot>)>,
    /// The first slot of each row of a table or a view whose columns have aliases, and the names that those hide.
    aliased_rows: Vec<(Slot, Vec<String>)>,
    /// The first slot of each row of a view, and the places and names of the columns that are newer than the view which reads it.
    view_rows: Vec<(Slot, Vec<(usize, String)>)>,
    records: records::Records,
    /// Each column that `USING` computes, and the slots that it is made from.
    merged_columns: Vec<(Slot, Vec<Slot>)>,
    /// The slots of the system tables' columns that PostgreSQL computes at each fetch.
    computed_columns: Vec<(Slot, system::Computed)>,
    /// Every table in a `FROM` so far, with the first slot of its row.
    tables_read: Vec<(Slot, TableId)>,
    table_names: BTreeSet<(String, u32)>,
    /// See [`Description::opened_tables`].
    opened_tables: Vec<u32>,
    /// The first slot of each row that a scan fills, by the slot of its owner column.
    rows_by_owner: BTreeMap<Slot, Slot>,
    outlines: reach::Outlines,
    /// Those that `FOR UPDATE` applies to, in the statement being compiled. None unless that is a query.
    tables_locked: Option<Vec<TableId>>,
    keys: locking::Keys,
    planning: planner::Planning<'run>,
    /// Counted in the same way: all volatile calls, and what decides whether a statement keeps a snapshot.
    volatile_calls: usize,
    uses: Uses,
    /// Whether it has called a function that reads the session or the schema.
    has_system_call: bool,
    /// Set while an index's text is compiled: whether something that is not immutable has been folded.
    has_mutable_constant: Option<bool>,
    /// Of the statement being compiled, if one is.
    memos: Option<Vec<Slot>>,
    /// In a `CHECK` or a `DEFAULT`.
    refuses_subqueries: bool,
    /// In one of those, or in a view. Its literals were read when it was made, so the session's zone has no bearing on them.
    in_stored_text: bool,
    /// The zone for those literals. A text is stored in words that mean in UTC what they meant to its author.
    authors_zone: Zone,
    /// [`Zone::uses`] at the start. If there are more at the end, the plan is right only in this zone.
    zone_uses: u64,
    local_times: crate::LocalTimes,
    in_argument_default: bool,
    in_identity_default: bool,
    is_copying: bool,
    /// See [`crate::plan::Callee::is_late`].
    is_late: bool,
    calling: Option<procedure::Calling>,
    /// Set while the `WHEN` of one of its triggers is compiled.
    conditioned_table: Option<std::sync::Arc<Table>>,
    /// The rows and fields that it names.
    conditioned_names: Vec<crate::syntax::tree::Name>,
    /// How many checks of domains are being compiled, one inside the other.
    domain_checks: usize,
    /// Whether the latest statement of a SQL function is a query that calls users' functions.
    ends_in_query_with_calls: bool,
    nodes: usize,
    copies: copies::Copies,
    /// As the syntax counts it, but through the queries that `WITH` puts in.
    depth: usize,
    deepest: usize,
    in_named_query: bool,
    /// Whether the statement has several parts that write.
    shares_statement: bool,
    folding_cost: usize,
    /// Set once an operation on [`constants`] has failed.
    constant_refusal: Option<SqlError>,
    /// Those of the view whose query is being compiled.
    view_widths: Vec<(String, usize)>,
    /// A materialized view whose name stands for its query, the next time that it is read.
    refreshed_view: Option<String>,
    /// Set while the meaning of a stored text is being written down.
    bindings: Option<Vec<Binding>>,
}

/// How often the things that can read or write rows have come up so far.
#[derive(Clone, Copy, Default)]
struct Uses {
    /// Calls of users' functions. Even a `STABLE` one may write, by calling another.
    calls: usize,
    /// Tables in `FROM`, and calls of `STABLE` functions, which read as their caller does.
    reads: usize,
    /// Calls of `nextval`, `currval` and `lastval`.
    sequence_calls: usize,
}

impl Uses {
    /// Whether what was compiled since `earlier` may read rows after one of its functions has written some.
    fn may_read_after_call(self, earlier: Self) -> bool {
        self.calls > earlier.calls && self.reads > earlier.reads
    }
}

/// An expression with its type. If that is `Unknown`, the expression is a literal or a parameter.
struct Typed {
    expr: Expr,
    of: Type,
    modifier: Modifier,
}

pub fn compile_statement<'run>(
    text: &str,
    declared: &[Type],
    is_late: bool,
    oracle: Oracle<'run>,
    access: &'run mut dyn Access,
) -> Result<Compiled> {
    let mut compiler = Compiler::new(access);
    (compiler.planning.oracle, compiler.is_late) = (oracle, is_late);
    whole_statement(compiler, text, declared, None)
}

/// One that is written out in a function has that function's `parameters`.
fn whole_statement(
    mut compiler: Compiler,
    text: &str,
    declared: &[Type],
    parameters: Option<&[(Slot, Type)]>,
) -> Result<Compiled> {
    spend_on_statement(text, compiler.catalog.access)?;
    let statement = syntax::parse_statement(text)?;
    if let Some(parameters) = parameters {
        compiler.parameters = parameters.to_vec();
    } else if let Statement::Data(_) | Statement::Explain(..) | Statement::Call(_) | Statement::CreateFrom { .. } =
        statement
    {
        let mut types = declared.iter().map(|&of| compiler.catalog.declared_type(of)).collect::<Result<Vec<_>>>()?;
        types.resize(declared.len().max(parameter_count(text)), Type::Unknown);
        compiler.request_id = crate::request_id_in(text);
        compiler.parameters = types.into_iter().map(|of| (compiler.allocate(1), of)).collect();
    }
    let (mut copied_columns, mut table_columns) = (Vec::new(), Vec::new());
    let (action, columns) = match statement {
        Statement::Explain(data, is_run) => {
            let action = if is_run { Action::Analyze } else { Action::Explain };
            (action(compiler.statement(&data, &[])?.0), Some(vec![Column::new("QUERY PLAN", Type::Text)]))
        }
        Statement::Data(data) => {
            let (plan, columns) = compiler.statement(&data, &[])?;
            match data {
                tree::Data::Insert(insert) if insert.rows == InsertRows::Parameters => {
                    (copied_columns, table_columns) = compiler.columns_of_copy(&insert)?;
                    (Action::Copy(plan), None)
                }
                _ => (Action::Data(plan), columns),
            }
        }
        Statement::Call(call) => {
            compiler.procedure_call(&call).map(|(data, columns, _)| (Action::Call(data), columns))?
        }
        Statement::Schema(schema) => {
            compiler.unit.writes = true;
            (Action::Schema(schema), None)
        }
        Statement::CreateFrom { table, query } => {
            let (query, columns) = compiler.statement(&query, &[])?;
            compiler.unit.writes = true;
            (Action::CreateFrom(Box::new(CreateFrom { table, columns: columns.unwrap_or_default(), query })), None)
        }
        Statement::Refresh { view, concurrently, with_data } => {
            (Action::Refresh(Box::new(compiler.refresh(&view, concurrently, with_data)?)), None)
        }
        Statement::Lock(locks) => (Action::Lock(compiler.expr(&locks)?.expr), None),
        Statement::Notify(call) => (Action::Notify(compiler.expr(&call)?.expr), None),
        Statement::Role(statement) => {
            compiler.unit.writes = true;
            (Action::Role(statement), None)
        }
        Statement::Nothing { tag, tables } => {
            tables.iter().try_for_each(|name| compiler.catalog.existing_table(name).map(drop))?;
            (Action::Nothing(tag), None)
        }
        Statement::SetConstraints { names, is_deferred } => (Action::SetConstraints(names, is_deferred), None),
        Statement::Do(source) => (Action::Do(routine::anonymous_block(&mut compiler, &source)?), None),
    };
    let parameters: Vec<_> = compiler.parameters.iter().map(|&(_, of)| of).collect();
    if let Some(index) = parameters.iter().position(|&of| of == Type::Unknown) {
        let message = format!("could not determine data type of parameter ${}", index + 1);
        return Err(fail(sqlstate::INDETERMINATE_DATATYPE, message).into());
    }
    let (tables, opened_tables) =
        (std::mem::take(&mut compiler.table_names), std::mem::take(&mut compiler.opened_tables));
    // PostgreSQL reads the body of a DO at each run.
    let local_times =
        if let Action::Do(_) = action { Default::default() } else { std::mem::take(&mut compiler.local_times) };
    compiler.unit.bytes += local_times.bytes();
    let unit = compiler.finish(text);
    // What it may do is known only once its functions are linked in.
    let description = Description {
        parameters,
        columns,
        tables,
        opened_tables,
        copied_columns,
        table_columns,
        local_times,
        ..Description::default()
    };
    Ok(Compiled { action, description, unit })
}

impl<'run> Compiler<'run> {
    fn new(access: &'run mut dyn Access) -> Self {
        Self {
            catalog: Catalog::new(access),
            unit: Unit::default(),
            parameters: vec![],
            request_id: None,
            scopes: vec![],
            variables: vec![],
            named_records: vec![],
            named_queries: vec![],
            columns_win: false,
            references: vec![],
            nullable_rows: vec![],
            aliased_rows: vec![],
            view_rows: vec![],
            records: Default::default(),
            merged_columns: vec![],
            computed_columns: vec![],
            tables_read: vec![],
            table_names: BTreeSet::new(),
            opened_tables: vec![],
            rows_by_owner: BTreeMap::new(),
            outlines: reach::Outlines::default(),
            tables_locked: None,
            keys: locking::Keys::default(),
            planning: planner::Planning::default(),
            volatile_calls: 0,
            has_system_call: false,
            has_mutable_constant: None,
            uses: Uses::default(),
            memos: None,
            refuses_subqueries: false,
            in_stored_text: false,
            authors_zone: Zone::UTC,
            zone_uses: Zone::uses(),
            local_times: Default::default(),
            in_argument_default: false,
            in_identity_default: false,
            is_copying: false,
            is_late: false,
            calling: None,
            conditioned_table: None,
            conditioned_names: Vec::new(),
            domain_checks: 0,
            ends_in_query_with_calls: false,
            nodes: 0,
            copies: copies::Copies::default(),
            depth: 0,
            deepest: 0,
            in_named_query: false,
            shares_statement: false,
            folding_cost: 0,
            constant_refusal: None,
            view_widths: vec![],
            refreshed_view: None,
            bindings: None,
        }
    }

    /// The columns that a `COPY` fills, and all that its table has.
    fn columns_of_copy(&mut self, insert: &tree::Insert) -> Result<(Vec<String>, Vec<String>)> {
        let is_moment = |&(_, of): &(Slot, Type)| of.element().unwrap_or(of) == Type::Timestamptz;
        self.unit.assumes.time_zone |= self.parameters.iter().any(is_moment);
        let (table, mut copied) = (self.catalog.existing_table(&insert.target.table)?, insert.columns.clone());
        if copied.is_empty() {
            let given = table.visible_columns().filter(|(_, column)| column.generation.is_none());
            copied.extend(given.map(|(_, column)| column.name.clone()));
        }
        Ok((copied, table.visible_columns().map(|(_, column)| column.name.clone()).collect()))
    }

    /// Notes that only a role with this `privilege` on `table` may run what is being compiled.
    fn require(&mut self, privilege: Privilege, table: &Table) {
        self.unit.requirements.push(Requirement::new(privilege, "table", &table.name, &table.grants));
    }

    /// Comes last, before the dependencies are taken.
    fn note_zone(&mut self) {
        if Zone::uses() > self.zone_uses {
            self.catalog.dependencies.insert(Dependency::TimeZone(Zone::in_force().name().to_owned()));
        }
    }

    fn finish(mut self, source: &str) -> Unit {
        self.unit.has_volatile_call = self.volatile_calls > 0;
        self.note_zone();
        self.unit.requirements.sort_unstable();
        self.unit.requirements.dedup();
        self.unit.bytes += self.unit.requirements.iter().map(Requirement::bytes).sum::<usize>();
        let bytes = self.unit.bytes + 2 * source.len() + self.nodes * NODE_BYTES;
        let (guesses, wear) = self.planning.oracle.finish();
        Unit { bytes, guesses, wear, ..self.unit }.depending_on(self.catalog.dependencies.into_iter().collect())
    }

    /// A statement, with its result's columns if it has a result. Literals in that take their types from `hints`.
    fn data(&mut self, data: &tree::Data, hints: &[Type]) -> Result<(Data, Option<Vec<Column>>)> {
        if self.depth == 0 && self.scopes.is_empty() {
            self.copies = copies::Copies::default();
        }
        let earlier = self.uses;
        if let tree::Data::Select(select) = data {
            let (mut select, columns) = self.whole_query(select, hints)?;
            select.keeps_snapshot = self.uses.may_read_after_call(earlier);
            return Ok((Data::Select(select), Some(columns)));
        }
        self.unit.writes = true;
        let first_slot = self.begin_statement();
        let (mut plan, columns) = match data {
            tree::Data::With(queries, main) if queries.iter().any(|query| query.writes()) => {
                self.with_writes(queries, |compiler| compiler.data(main, hints))?
            }
            tree::Data::With(queries, write) => self.with(queries, |compiler| compiler.data(write, hints))?.0,
            tree::Data::Merge(merge) => (Data::Merge(Box::new(self.merge(merge)?)), None),
            write => self.write(write)?,
        };
        if let Some(first_slot) = first_slot {
            let found = (self.memos.take().unwrap_or_default(), self.reaches(&plan.outlines(), first_slot)?);
            let (memos, reaches) = match &mut plan {
                Data::Select(select) => (&mut select.memos, &mut select.reaches),
                Data::Write(write) => (&mut write.memos, &mut write.reaches),
                Data::Merge(merge) => (&mut merge.memos, &mut merge.reaches),
                Data::With(statement) => (&mut statement.memos, &mut statement.reaches),
                Data::Refused(..) => unreachable!("only a finished statement is refused"),
            };
            (*memos, *reaches) = found;
        }
        Ok((plan, columns))
    }

    /// Returns its first slot, unless what follows is only a part of a statement.
    fn begin_statement(&mut self) -> Option<Slot> {
        self.memos.is_none().then(|| {
            (self.memos, self.outlines) = (Some(vec![]), reach::Outlines::default());
            self.planning.begin_statement(self.unit.frame_slots);
            self.allocate(0)
        })
    }

    fn write(&mut self, data: &tree::Data) -> Result<(Data, Option<Vec<Column>>)> {
        let (earlier, mark) = (self.uses, self.outlines.mark());
        let (mut write, columns) = match data {
            tree::Data::Insert(insert) => self.insert(insert)?,
            tree::Data::Update(update) => self.update(update)?,
            tree::Data::Delete(delete) => self.delete(delete)?,
            tree::Data::Select(_) | tree::Data::Merge(_) | tree::Data::With(..) => unreachable!("compiled above"),
        };
        self.outlines.finish_write(&write, mark);
        // `currval` must see the draws of the rows so far, and none of a later row.
        let follows_draws = self.unit.reads_sequences && self.uses.sequence_calls > earlier.sequence_calls + 1;
        write.row_by_row = self.shares_statement || follows_draws || self.uses.calls > earlier.calls;
        write.skips_written = write.row_by_row && self.uses.calls == earlier.calls;
        write.keeps_snapshot |= follows_draws;
        // One that changes existing rows also learns from its snapshot whether a function has got to them first.
        write.keeps_snapshot |= self.uses.may_read_after_call(earlier) || write.row_by_row && !write.kind.only_adds();
        Ok((Data::Write(write), (!columns.is_empty()).then_some(columns)))
    }

    /// Compiles a part that lies `levels` further down, with stack to spare.
    fn deeper<T>(&mut self, levels: usize, compile: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        // The syntax has bounded all else.
        if self.in_named_query && self.depth + levels > syntax::DEPTH_MAX {
            return Err(too_complex().into());
        }
        self.depth += levels;
        self.deepest = self.deepest.max(self.depth);
        let compiled = stack::with_stack(|| compile(self));
        self.depth -= levels;
        compiled
    }

    /// The first of `count` new slots.
    fn allocate(&mut self, count: usize) -> Slot {
        self.unit.frame_slots += count;
        self.unit.frame_slots - count
    }

    fn count_nodes(&mut self, count: usize) -> Result {
        let count = count + std::mem::take(&mut self.catalog.decoded_bytes) / NODE_BYTES;
        self.nodes += count;
        if self.nodes > NODES_MAX {
            return Err(too_complex().into());
        }
        if self.nodes / NODES_PER_RESERVATION > (self.nodes - count) / NODES_PER_RESERVATION {
            self.catalog.access.hold(self.nodes * NODE_BYTES + self.unit.bytes)?;
        }
        Ok(self.catalog.access.spend(count as u32 * NODE_UNITS)?)
    }

    /// Must follow each step of planning that is given the [`copies::Copies`].
    fn count_copies(&mut self) -> Result {
        let nodes = self.copies.take_nodes().ok_or_else(too_complex)?;
        self.count_nodes(nodes)
    }

    /// None if there is no such cast in this context.
    fn cast(&mut self, typed: Typed, to: Type, context: CastContext) -> Result<Option<Expr>> {
        let Some(cast) = Cast::resolve(typed.of, to, context) else { return Ok(None) };
        let typed = match self.row_by_fields(typed, to)? {
            Ok(row) => return self.constrained(row, to, Modifier::None).map(Some),
            Err(typed) => typed,
        };
        self.note_cast(&typed, to);
        self.unit.looks_up_names |= system::reference_lookup(to).is_some();
        let needs_lookup = typed.of != to;
        let is_from_client =
            typed.expr.as_slot().is_some_and(|it| it < self.parameters.len()) && self.variables.is_empty();
        // An integer compares alike in every type. See `builtin` for where its type matters.
        if typed.of != to && context != CastContext::Explicit && !typed.of.is_integer() {
            self.bind(|| Binding::Conversion(typed.of, to));
        }
        let expr = match (typed.of, typed.expr) {
            (Type::Unknown, Expr::Constant(mut literal)) => {
                if let Some(text) = literal.as_str().filter(|_| to == Type::Regclass) {
                    literal = self.fixed_relation(text)?.map_or(literal, Value::text);
                }
                let access = &mut *self.catalog.access;
                let mut read = || work::metered(|| cast.apply(literal.clone()), |nanoseconds| pay(access, nanoseconds));
                let value = if self.in_stored_text { self.authors_zone.apply(read) } else { read() }?;
                if let (Some(text), Value::Label(label)) = (literal.as_str(), &value) {
                    self.rebind_string(text, Binding::Label(label.rank));
                }
                if self.bindings.is_some() && assumptions::has_moment(to) {
                    self.bind_moment(&literal, &value, to);
                }
                // Its text has been counted, but an array is many times as large, and jsonb can be hundreds of times.
                self.count_nodes(value.footprint().saturating_sub(literal.footprint()) / NODE_BYTES)?;
                Expr::Constant(value)
            }
            (Type::Unknown, Expr::Slot(index)) => {
                let inferred = &mut self.parameters[index].1;
                if *inferred != Type::Unknown && *inferred != to {
                    let message = format!("inconsistent types deduced for parameter ${}", index + 1);
                    return Err(fail(sqlstate::AMBIGUOUS_PARAMETER, message).into());
                }
                *inferred = to;
                Expr::Slot(index)
            }
            (_, expr) if cast.is_identity() => expr,
            (_, expr) => self.fold(Expr::Cast(cast, Box::new(expr)))?,
        };
        // The fields of a composite type are trusted to keep their domains, so whatever becomes one is checked.
        let expr = if typed.of != to || is_from_client { self.constrained(expr, to, Modifier::None)? } else { expr };
        Ok(Some(if needs_lookup { looked_up(expr, to) } else { expr }))
    }

    /// A cast that resolution has already found to exist, or that exists between any two types.
    fn convert(&mut self, typed: Typed, to: Type, context: CastContext) -> Result<Expr> {
        let from = typed.of;
        self.cast(typed, to, context)?
            .ok_or_else(|| fail(sqlstate::CANNOT_COERCE, format!("cannot cast type {from} to {to}")).into())
    }

    fn convert_all(&mut self, all: Vec<Typed>, to: &[Type]) -> Result<Vec<Expr>> {
        all.into_iter().zip(to).map(|(typed, &to)| self.convert(typed, to, CastContext::Implicit)).collect()
    }

    /// Gives a type to an expression whose context did not: `wanted`, or else text.
    fn settle(&mut self, typed: Typed, wanted: Option<Type>) -> Result<Typed> {
        if typed.of != Type::Unknown {
            return Ok(typed);
        }
        let of = wanted.unwrap_or(Type::Text);
        Ok(Typed::new(self.convert(typed, of, CastContext::Implicit)?, of))
    }

    /// `expr` is already of type `of`.
    fn fit(&mut self, expr: Expr, of: Type, modifier: Modifier, context: CastContext) -> Result<Expr> {
        let fitted = match modifier.plain() {
            Modifier::None => expr,
            plain => self.fold(Expr::Fit(plain, context, Box::new(expr)))?,
        };
        self.constrained(fitted, of, modifier)
    }

    /// An operation that fails is left for run time. See [`constants`].
    fn fold(&mut self, expr: Expr) -> Result<Expr> {
        self.note_folded(Some(&expr));
        let (access, cost) = (&mut *self.catalog.access, &mut self.folding_cost);
        if *cost >= FOLDING_COST_MAX {
            return Ok(expr);
        }
        work::take();
        let outcome = work::metered(
            || evaluate_constant(&expr, &mut Context::new(Timestamp(0), 0)).transpose(),
            |nanoseconds| {
                *cost += nanoseconds;
                if *cost >= FOLDING_COST_MAX { Err(too_complex().into()) } else { pay(access, nanoseconds) }
            },
        );
        let bytes = outcome.iter().flatten().map(Value::footprint).sum::<usize>();
        let nanoseconds = work::take() + bytes;
        *cost += nanoseconds;
        self.unit.bytes += bytes;
        pay(access, nanoseconds)?;
        let value = Error::apart(outcome)?.inspect_err(|error| self.note_failed_constant(error));
        Ok(value.ok().flatten().map_or(expr, Expr::Constant))
    }
}

impl Typed {
    fn new(expr: Expr, of: Type) -> Self {
        Self { expr, of, modifier: Modifier::None }
    }

    fn boolean(expr: Expr) -> Self {
        Self::new(expr, Type::Bool)
    }

    fn constant(value: impl Into<Value>, of: Type) -> Self {
        Self::new(Expr::Constant(value.into()), of)
    }
}

/// Parsing cannot be interrupted, so its time and memory are paid for first: a long text then leaves the site's serial thread in time.
fn spend_on_parsing(text: &str, access: &mut dyn Access) -> Result {
    let bytes = spend_time_on_parsing(text, access)?;
    Ok(access.hold(bytes)?)
}

/// The same for a text that is one statement, of which the parser may hold only a part at once.
pub fn spend_on_statement(text: &str, access: &mut dyn Access) -> Result {
    let bytes = spend_time_on_parsing(text, access)?;
    Ok(access.hold(LongInsert::of(text).map_or(bytes, |insert| insert.bytes_to_compile()))?)
}

/// Returns the memory that parsing all of `text` fills.
fn spend_time_on_parsing(text: &str, access: &mut dyn Access) -> Result<usize> {
    access.spend(u32::try_from(text.len() / 2).unwrap_or(u32::MAX))?;
    let bytes = syntax::bytes_to_compile(text);
    access.spend(u32::try_from(bytes / PARSED_BYTES_PER_UNIT).unwrap_or(u32::MAX))?;
    Ok(bytes)
}

/// Finishes the input of a value of type `of`. A name or a number becomes a `regclass` only by a look at the catalog.
fn looked_up(expr: Expr, of: Type) -> Expr {
    match system::reference_lookup(of) {
        Some(lookup) => Expr::System(lookup, vec![expr]),
        None => expr,
    }
}

fn types_of(all: &[Typed]) -> Vec<Type> {
    all.iter().map(|typed| typed.of).collect()
}

/// The highest `$n`. Parameters take the first slots, so this must be known before anything else has one.
fn parameter_count(text: &str) -> usize {
    let number = |after: &str| after[..after.bytes().take_while(u8::is_ascii_digit).count()].parse::<u16>().ok();
    let signs = scan::pieces(text).filter(|(piece, _)| *piece == Piece::Symbol(b'$'));
    signs.filter_map(|(_, range)| number(&text[range.end..])).max().map_or(0, usize::from)
}
