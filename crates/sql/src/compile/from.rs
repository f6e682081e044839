//! What may follow `FROM`.

use std::sync::Arc;

use tidemark_value::{Cast, CastContext, Type, common_type, is_set_function, resolve_function, resolve_operator};

use super::call::{Invocation, Resolved, is_builtin_schema};
use super::outside::Outside;
use super::scope::Relation;
use super::{Binding, Compiler, Typed, types_of};
use crate::catalog::{Dependency, Index, Privilege, Table, signature};
use crate::error::{Checked, Result, SqlError, fail, sqlstate};
use crate::indexing::unbuilt_part;
use crate::mending::Mended;
use crate::plan::{Expr, Generator, Intrinsic, Operation, Scan, Slot, Source};
use crate::syntax::tree::{self, Name};
use crate::{Column, syntax, system};

const COPIES: [(&str, Type); 6] = [
    ("table_name", Type::Text),
    ("owner", Type::Text),
    ("mode", Type::Text),
    ("complete_through", Type::Text),
    ("lag_ms", Type::Int8),
    ("suspended", Type::Text),
];
const CHANGES: [(&str, Type); 6] = [
    ("seq", Type::Int8),
    ("position", Type::Text),
    ("op", Type::Text),
    ("key", Type::Json),
    ("new_row", Type::Json),
    ("cursor", Type::Text),
];

const INDEXES: [(&str, Type); 5] = [
    ("index_name", Type::Text),
    ("table_name", Type::Text),
    ("owner", Type::Text),
    ("state", Type::Text),
    ("rows_built", Type::Int8),
];
const SEQUENCE_BLOCKS: [(&str, Type); 4] =
    [("sequence_name", Type::Text), ("site", Type::Text), ("first_value", Type::Int8), ("last_value", Type::Int8)];
const BUILD_INDEX_ARGUMENTS: [Type; 4] = [Type::Text, Type::Text, Type::Int8, Type::Int8];
const BUILD_INDEX: [(&str, Type); 2] = [("rows_built", Type::Int8), ("advanced", Type::Bool)];
/// `duplicate` describes any broken constraint. Commands of other releases ask for these by name.
const MEND_INDEXES: [(&str, Type); 4] =
    [("next_key", Type::Bytea), ("duplicate", Type::Text), ("keys", Type::Int8), ("table_name", Type::Text)];

const SCHEMA_DUMP: [(&str, Type); 3] = [("kind", Type::Text), ("name", Type::Text), ("text", Type::Text)];
const REQUEST_IDS: [(&str, Type); 4] =
    [("place", Type::Bytea), ("role_name", Type::Text), ("request_id", Type::Text), ("record", Type::Bytea)];
const KEYWORDS: [(&str, Type); 2] = [("word", Type::Text), ("catcode", Type::Char)];

/// A generator, its arguments and its columns.
type Generated = (Generator, Vec<Expr>, Vec<Column>);

impl Compiler<'_> {
    pub fn from(
        &mut self,
        written @ tree::From { source, alias, column_aliases, .. }: &tree::From,
    ) -> Result<(Source, Relation)> {
        if let tree::Source::Table(name) = source
            && let Some(source) = self.transition_table(name)
        {
            let alias = alias.clone().or_else(|| Some(name.name.clone()));
            return self.from(&tree::From { source, alias, ..written.clone() });
        }
        let (source, mut relation) = match source {
            tree::Source::Table(name) if let Some((generator, all)) = view(name) => {
                let source = Source::Function { generator, arguments: vec![], ordinality: false };
                (source, Relation { schema: name.qualifier.clone(), ..self.relation(&name.name, columns(all)) })
            }
            tree::Source::Table(name) if let Some(index) = self.find_named_query(name) => {
                self.bind(|| Binding::Place(index));
                let first_table = self.tables_read.len();
                let (source, columns) = self.named_query(index)?;
                // As in PostgreSQL, a FOR UPDATE outside it locks none of its rows.
                self.tables_read.truncate(first_table);
                (source, self.relation(&name.name, columns))
            }
            tree::Source::Table(name) if let Some(table) = system::find_table(name) => {
                self.unit.reads_system_tables = true;
                let source =
                    Source::Function { generator: Generator::System(table), arguments: vec![], ordinality: false };
                let schema = name.qualifier.clone().or_else(|| Some("pg_catalog".to_owned()));
                let mut columns = table.columns();
                let unlisted = table.has_table_oid().then_some(columns.len());
                columns.extend(unlisted.map(|_| Column::new("tableoid", Type::Oid)));
                let relation = Relation { schema, unlisted, ..self.relation(&name.name, columns) };
                self.computed_columns.extend(table.computed_columns().map(|(at, how)| (relation.first + at, how)));
                (source, relation)
            }
            tree::Source::Table(name) if let Some(found) = self.view_or_sequence(name, written)? => found,
            tree::Source::Table(name) => {
                let mut table = self.table_to_scan(name)?;
                self.require(Privilege::Select, &table);
                self.bind(|| Binding::Relation(table.oid_serial()));
                self.narrow_for_view(&mut table);
                self.uses.reads += 1;
                let relation = self.table_relation(&table, None)?;
                self.tables_read.push((relation.first, table.id));
                self.table_names.insert((table.name.clone(), table.oid_serial()));
                self.opened_tables.push(table.oid_serial());
                (Source::Table(self.scan(table, relation.first)), relation)
            }
            tree::Source::Function { name, arguments, named, defined, ordinality } => {
                let arguments = self.exprs(self.passed(arguments))?;
                // A stored query that reads from 0 may rely on what `*` stands for.
                let unlisted = (is_ours(name, "changes") && !has_feed_cursor(&arguments)).then_some(CHANGES.len() - 1);
                let (generator, arguments, columns) =
                    self.generator(name, alias.as_ref().unwrap_or(&name.name), arguments, named)?;
                let (generator, mut columns) = self.spread(generator, columns, defined)?;
                columns.extend(ordinality.then(|| Column::new("ordinality", Type::Int8)));
                let relation = Relation { unlisted, ..self.relation(&name.name, columns) };
                (Source::Function { generator, arguments, ordinality: *ordinality }, relation)
            }
            tree::Source::Join(_) => unreachable!("the caller takes joins apart"),
            tree::Source::Select(select) => {
                let (spreads_rows, takes_keys) = (column_aliases.is_empty(), self.keys.are_wanted);
                let outside = Outside { spreads_rows, takes_keys, ..Outside::default() };
                let (select, columns) = self.query(select, &[], &outside)?;
                self.subquery_source("", select, columns)
            }
            tree::Source::Values(rows) => self.values(rows)?,
            tree::Source::Combination(combination) => {
                let (combination, columns) = self.combination(combination)?;
                (Source::Combination(Box::new(combination)), self.relation("", columns))
            }
        };
        if let Some(alias) = alias {
            (relation.name, relation.schema) = (alias.clone(), None);
        }
        let visible: Vec<_> = relation.visible().map(|slot| slot - relation.first).collect();
        if column_aliases.len() > visible.len() {
            let message = format!("table \"{}\" has fewer columns than are named", relation.name);
            return Err(fail(sqlstate::INVALID_COLUMN_REFERENCE, message).into());
        }
        if !column_aliases.is_empty() && self.has_named_row_type(&written.source, &source)? {
            let names = visible.iter().map(|&at| relation.columns[at].name.clone());
            self.aliased_rows.push((relation.first, names.collect()));
        }
        visible.into_iter().zip(column_aliases).for_each(|(at, alias)| relation.columns[at].name.clone_from(alias));
        Ok((source, relation))
    }

    /// A scan that has yet to be planned, into the slots from `row` on.
    pub fn scan(&mut self, table: Arc<Table>, row: Slot) -> Scan {
        self.planning.tables.insert(row, table.clone());
        self.rows_by_owner.insert(row + table.key[0], row);
        Scan { admitted: table.home.is_none().then(|| self.allocate(1)), ..Scan::whole(table, row) }
    }

    /// Whether its rows are those of a table or a view.
    fn has_named_row_type(&mut self, written: &tree::Source, source: &Source) -> Result<bool> {
        Ok(match (written, source) {
            (tree::Source::Table(name), _) => self.find_named_query(name).is_none(),
            (_, Source::Function { generator: Generator::Spread(_, shapes), ordinality: false, .. }) => {
                shapes.len() == 1
            }
            _ => false,
        })
    }

    /// A table, with the indexes marked that the planner must do without for now.
    pub fn table_to_scan(&mut self, name: &Name) -> Result<Arc<Table>> {
        let mut table = self.catalog.existing_table(name)?;
        self.compile_indexes(&table)?;
        let owners = table.owners(self.catalog.access.placement());
        for index in
            Arc::make_mut(&mut table).indexes.iter_mut().filter(|index| !index.always_built && !index.is_validating())
        {
            if let Some(progress_key) = unbuilt_part(index, &owners, self.catalog.access)? {
                index.is_unbuilt = true;
                self.catalog.dependencies.insert(Dependency::UnbuiltIndex { progress_key });
            }
        }
        Ok(table)
    }

    /// Adds the retired indexes to those of a table that is to be written. The planner does without them. The validations
    /// of rules are set apart.
    pub fn with_retired_indexes(mut table: Arc<Table>) -> Arc<Table> {
        if table.indexes.iter().any(|index| index.rule.is_some()) {
            let Table { indexes, rules_on_trial, .. } = Arc::make_mut(&mut table);
            rules_on_trial.extend(indexes.extract_if(.., |index| index.rule.is_some()));
        }
        if !table.retired_indexes.is_empty() {
            let Table { indexes, retired_indexes, .. } = Arc::make_mut(&mut table);
            indexes.extend(retired_indexes.drain(..).map(|index| Index {
                is_unbuilt: true,
                is_retired: true,
                ..index
            }));
        }
        table
    }

    pub fn relation(&mut self, name: &str, columns: Vec<Column>) -> Relation {
        Relation {
            name: name.to_owned(),
            schema: None,
            first: self.allocate(columns.len()),
            columns,
            table: None,
            unlisted: None,
        }
    }

    fn values(&mut self, written: &[Vec<tree::Expr>]) -> Result<(Source, Relation)> {
        let rows = written.iter().map(|row| self.exprs(row)).collect::<Result<Vec<_>>>()?;
        let common = |index: usize| common_type("VALUES", &rows.iter().map(|row| row[index].of).collect::<Vec<_>>());
        let types = (0..written[0].len()).map(common).collect::<Checked<Vec<_>>>()?;
        let rows = rows.into_iter().map(|row| self.convert_all(row, &types)).collect::<Result<_>>()?;
        let columns = types.iter().zip(1..).map(|(&of, number)| Column::new(format!("column{number}"), of)).collect();
        Ok((Source::Values(rows), self.relation("", columns)))
    }

    /// A function that gives one nameless column has it named `label`.
    pub fn generator(
        &mut self,
        name: &Name,
        label: &str,
        arguments: Vec<Typed>,
        named: &[(String, tree::Expr)],
    ) -> Result<Generated> {
        let arguments = match self.resolve(name, arguments, named)? {
            Resolved::Other(arguments) => arguments,
            Resolved::User(Invocation { function, callee, arguments }) => {
                let labelled =
                    |it: Column| if it.name.is_empty() { Column { name: label.to_owned(), ..it } } else { it };
                let columns = function.outputs().into_iter().map(labelled).collect();
                return Ok((Generator::Routine { callee, is_listed: false }, arguments, columns));
            }
        };
        let types = types_of(&arguments);
        let missing = || {
            fail(
                sqlstate::UNDEFINED_FUNCTION,
                format!("function {} does not exist", signature(&name.to_string(), &types)),
            )
        };
        self.unit.reads_feed_or_draw |= is_ours(name, "changes") || is_ours(name, "feed_cursor");
        if is_ours(name, "changes") {
            let after = if has_feed_cursor(&arguments) { Type::Text } else { Type::Int8 };
            let arguments = self.convert_arguments(arguments, &[Type::Text, Type::Text, after, Type::Int8], missing)?;
            return Ok((Generator::Changes { with_rows: true }, arguments, columns(&CHANGES)));
        }
        if is_ours(name, "feed_cursor") {
            let arguments = self.convert_arguments(arguments, &[Type::Text, Type::Text], missing)?;
            let call =
                Intrinsic { operation: Operation::FeedCursor, sequence: None, arguments, is_for_identity: false };
            let column = Column::new(label, Type::Text);
            return Ok((Generator::Single, vec![Expr::Intrinsic(Box::new(call))], vec![column]));
        }
        let of_ids = [("request_ids", Generator::RequestIds), ("traced_request_ids", Generator::TracedRequestIds)];
        if let Some((_, generator)) = of_ids.into_iter().find(|it| is_ours(name, it.0)) {
            let arguments = self.convert_arguments(arguments, &[Type::Text, Type::Bytea], missing)?;
            return Ok((generator, arguments, columns(&REQUEST_IDS)));
        }
        if is_ours(name, "build_index") {
            self.unit.writes = true;
            let arguments = self.convert_arguments(arguments, &BUILD_INDEX_ARGUMENTS, missing)?;
            return Ok((Generator::BuildIndex, arguments, columns(&BUILD_INDEX)));
        }
        let mends = [("mend_indexes", Mended::Incomplete), ("mend_older_indexes", Mended::Older)];
        if let Some((_, mended)) = mends.into_iter().find(|it| is_ours(name, it.0)) {
            self.unit.writes = true;
            let arguments = self.convert_arguments(arguments, &[Type::Bytea], missing)?;
            return Ok((Generator::MendIndexes(mended), arguments, columns(&MEND_INDEXES)));
        }
        match name.name.as_str() {
            "generate_series" if is_builtin_schema(name) => Ok(self.series(label, arguments, missing)?),
            "unnest" if is_builtin_schema(name) && !types.is_empty() => {
                let label = if types.len() == 1 { label } else { "unnest" };
                let columns = types.iter().map(|of| Some(Column::new(label, of.element()?))).collect::<Option<_>>();
                let arrays = arguments.into_iter().map(|array| array.expr).collect();
                Ok((Generator::Unnest, arrays, columns.ok_or_else(missing)?))
            }
            // No publication has lists of columns or row filters.
            "pg_get_publication_tables" if is_builtin_schema(name) => {
                let tables = self.builtin_call(&Name::bare("publication.tables"), arguments)?.expr;
                let none = || Expr::Constant(tidemark_value::Value::Null);
                let shown = [("relid", Type::Oid), ("attrs", Type::Int2.array()?), ("qual", Type::Text)];
                Ok((Generator::Unnest, vec![tables, none(), none()], columns(&shown)))
            }
            "pg_get_keywords" if is_builtin_schema(name) && types.is_empty() => {
                let lists = syntax::keywords().iter().cloned().map(Expr::Constant);
                Ok((Generator::Unnest, lists.collect(), columns(&KEYWORDS)))
            }
            builtin if is_builtin_schema(name) && is_set_function(builtin) => {
                let function = resolve_function(builtin, &types)?;
                let column = |&(name, of): &(&str, Option<Type>)| {
                    Column::new(if name.is_empty() { label } else { name }, of.unwrap_or(function.result))
                };
                let columns = function.set.unwrap_or_default().iter().map(column).collect();
                let arguments = self.convert_all(arguments, &function.arguments)?;
                Ok((Generator::Builtin(function), arguments, columns))
            }
            _ => {
                let Typed { expr, of, .. } = self.builtin_call(name, arguments)?;
                Ok((Generator::Single, vec![expr], vec![Column::new(label, of)]))
            }
        }
    }

    fn series(&mut self, label: &str, mut arguments: Vec<Typed>, missing: impl Fn() -> SqlError) -> Result<Generated> {
        let types = types_of(&arguments);
        if types.iter().all(|&of| of == Type::Unknown) {
            let message = format!("function {} is not unique", signature("generate_series", &types));
            return Err(fail(sqlstate::AMBIGUOUS_FUNCTION, message).into());
        }
        let of =
            [Type::Timestamptz, Type::Timestamp, Type::Numeric, Type::Int8].into_iter().find(|of| types.contains(of));
        let (of, step) = match of.unwrap_or(Type::Int4) {
            Type::Timestamp => (Type::Timestamp, Type::Interval),
            of if of == Type::Timestamptz || types.contains(&Type::Date) || types.contains(&Type::Interval) => {
                (Type::Timestamptz, Type::Interval)
            }
            of => (of, of),
        };
        self.unit.assumes.time_zone |= of == Type::Timestamptz;
        if arguments.len() == 2 {
            arguments.push(Typed::constant(1, Type::Int4));
        }
        let arguments = self.convert_arguments(arguments, &[of, of, step], missing)?;
        Ok((Generator::Series(resolve_operator("+", &[of, step])?), arguments, vec![Column::new(label, of)]))
    }

    fn convert_arguments(
        &mut self,
        arguments: Vec<Typed>,
        to: &[Type],
        missing: impl Fn() -> SqlError,
    ) -> Result<Vec<Expr>> {
        let fits = |(argument, &to): (&Typed, &Type)| Cast::resolve(argument.of, to, CastContext::Implicit).is_some();
        if arguments.len() != to.len() || !arguments.iter().zip(to).all(fits) {
            return Err(missing().into());
        }
        self.convert_all(arguments, to)
    }
}

fn view(name: &Name) -> Option<(Generator, &'static [(&'static str, Type)])> {
    Some(match (name.qualifier.as_deref()?, name.name.as_str()) {
        ("tidemark", "copies") => (Generator::Copies, &COPIES),
        ("tidemark", "sequence_blocks") => (Generator::SequenceBlocks, &SEQUENCE_BLOCKS),
        ("tidemark", "indexes") => (Generator::Indexes, &INDEXES),
        ("tidemark", "schema_state") => (Generator::SchemaState, &SCHEMA_DUMP),
        ("tidemark", "schema_dump") => (Generator::SchemaDump, &SCHEMA_DUMP),
        _ => return None,
    })
}

/// Whether these arguments of `tidemark.changes` have a text in place of `after_seq`. A parameter of no type is a `seq`.
fn has_feed_cursor(arguments: &[Typed]) -> bool {
    arguments.get(2).is_some_and(|after| match after.of {
        Type::Unknown => {
            after.expr.as_constant().and_then(|it| it.as_str()).is_none_or(|it| it.trim().parse::<i64>().is_err())
        }
        of => Cast::resolve(of, Type::Text, CastContext::Implicit).is_some(),
    })
}

fn is_ours(name: &Name, expected: &str) -> bool {
    name.qualifier.as_deref() == Some("tidemark") && name.name == expected
}

fn columns(all: &[(&str, Type)]) -> Vec<Column> {
    all.iter().map(|&(name, of)| Column::new(name, of)).collect()
}
