//! Compiles a function: its arguments and results, and its body if that is plain SQL.

use tidemark_base::Access;
use tidemark_value::{Cast, CastContext, Modifier, SqlError, Type, Value};

use super::step::{Body, Returns, plain_target};
use super::variable::{Kind, Place};
use super::{Compiler, spend_on_parsing};
use crate::catalog::{Dependency, Function, Language, Privilege, own_name, signature};
use crate::error::{Error, Result, fail, sqlstate, unsupported};
use crate::plan::{Data, Expr, Head, Routine, Rows, RowsAllowed, Step, Target, Unit};
use crate::role::Requirement;
use crate::sampling::Oracle;
use crate::syntax::tree::Statement;
use crate::syntax::{parse_block, parse_statement, scan};

/// Fails with the errors that `CREATE FUNCTION` reports. The rest are in the steps that they belong to.
///
/// What it read of the catalog is added to `dependencies` either way.
pub fn compile_function<'run>(
    function: &Function,
    oracle: Oracle<'run>,
    access: &'run mut dyn Access,
    dependencies: &mut Vec<Dependency>,
) -> Result<Routine> {
    spend_on_parsing(&function.body, access)?;
    let mut compiler = Compiler::new(access);
    compiler.planning.oracle = oracle;
    compiler.catalog.fixed_search_path = function.search_path.clone().map(Some);
    let compiled = compiler.function(function);
    compiler.note_zone();
    dependencies.extend(std::mem::take(&mut compiler.catalog.dependencies));
    dependencies.sort_unstable();
    dependencies.dedup();
    let (results, body) = compiled?;
    let calls_lazily = compiler.ends_in_query_with_calls;
    let unit = Unit { dependencies: dependencies.clone(), ..compiler.finish(&function.body) };
    if !function.volatile && (unit.writes || unit.locks_rows) {
        return Err(unsupported("a write in a function that is not VOLATILE", "Leave out STABLE and IMMUTABLE.").into());
    }
    let results = results.iter().map(|place| place.slot).collect();
    Ok(Routine {
        title: title(function),
        execution: execution(function),
        is_definer: function.is_definer,
        search_path: function.search_path.as_deref().map(Into::into),
        strict: function.strict,
        volatile: function.volatile,
        returns_set: function.returns_set,
        calls_lazily,
        results,
        body,
        unit,
    })
}

/// Stands for a function that no longer compiles, such as one whose table has been dropped.
pub fn failing_routine(function: &Function, error: SqlError, dependencies: Vec<Dependency>) -> Routine {
    let unit = Unit { frame_slots: function.arguments.len(), dependencies, ..Unit::default() };
    Routine {
        title: title(function),
        execution: execution(function),
        is_definer: function.is_definer,
        search_path: function.search_path.as_deref().map(Into::into),
        strict: false,
        volatile: true,
        returns_set: true,
        calls_lazily: false,
        results: vec![],
        body: vec![Step::Fail(error)],
        unit,
    }
}

pub(super) fn anonymous_block(compiler: &mut Compiler, source: &str) -> Result<Vec<Step>> {
    // To the statement around it, the body was a single token.
    spend_on_parsing(source, compiler.catalog.access)?;
    Body::compile(compiler, &parse_block(source)?, Returns::Nothing, &[], false)
}

impl Compiler<'_> {
    /// The places of the results, and the steps.
    fn function(&mut self, function: &Function) -> Result<(Vec<Place>, Vec<Step>)> {
        let sql = function.language == Language::Sql;
        let mut next_input = self.allocate(function.inputs().count());
        let mut outputs = Vec::new();
        for argument in &function.arguments {
            let mut place = self.place(argument.name.as_deref().unwrap_or_default(), argument.of, Modifier::None);
            if argument.input {
                self.argument_default(argument)?;
                (place.slot, next_input) = (next_input, next_input + 1);
            }
            if argument.input || !sql {
                self.parameters.push((place.slot, argument.of));
                self.declare(&place.column.name, Some(own_name(&function.name)), Kind::Scalar(place.clone()));
            }
            outputs.extend(argument.output.then_some(place));
        }
        let mut returns = Returns::Outputs;
        if outputs.is_empty() || sql {
            // A row of a table is rounded and cut to fit its columns, which a plain result is not.
            let table = function.returned_table.as_ref().map(|name| self.catalog.table(name)).transpose()?.flatten();
            let place = |(index, (name, of)): (usize, &(Option<String>, Type))| {
                let modifier = table
                    .as_ref()
                    .and_then(|table| table.visible_columns().nth(index))
                    .map_or(Modifier::None, |(_, column)| column.modifier);
                self.place(name.as_deref().unwrap_or_default(), *of, modifier)
            };
            outputs = function.results.iter().enumerate().map(place).collect();
            returns = if outputs[0].column.of == Type::Void { Returns::Nothing } else { Returns::Value };
        }
        let mut steps = Vec::new();
        // In PostgreSQL, a void function gives an empty string if it is in PL/pgSQL, and NULL if it is in SQL.
        if returns == Returns::Nothing && !sql {
            steps.push(Step::Assign(plain_target(outputs[0].slot), Expr::Constant(Value::VOID)));
        }
        steps.extend(match function.language {
            Language::PlPgSql => {
                Body::compile(self, &parse_block(&function.body)?, returns, &outputs, function.returns_set)?
            }
            Language::Sql => self.sql_body(function, if returns == Returns::Nothing { &[] } else { &outputs })?,
        });
        Ok((outputs, steps))
    }

    /// Runs each statement. The rows of the last are the result, which goes to `results` unless it is void.
    fn sql_body(&mut self, function: &Function, results: &[Place]) -> Result<Vec<Step>> {
        self.columns_win = true;
        let unused = self.allocate(1);
        let types: Vec<_> = results.iter().map(|place| place.column.of).collect();
        let texts: Vec<_> = scan::statements(&function.body).collect();
        let (mut all, mut last_columns) = (Vec::new(), None);
        for (index, text) in texts.iter().enumerate() {
            let Statement::Data(data) = parse_statement(text)? else {
                return Err(unsupported("DDL or DO in a function", "Run it as a statement of its own.").into());
            };
            let calls = self.uses.calls + self.volatile_calls;
            let (statement, columns) = self.statement(&data, if index + 1 == texts.len() { &types } else { &[] })?;
            self.ends_in_query_with_calls =
                matches!(statement, Data::Select(_)) && self.uses.calls + self.volatile_calls > calls;
            all.push(Rows {
                statement,
                lacks_record: None,
                targets: vec![],
                shape: None,
                found: unused,
                row_count: unused,
            });
            last_columns = columns;
        }
        let run = |rows| Step::Run(Box::new(rows), RowsAllowed::Any);
        if results.is_empty() {
            return Ok(all.into_iter().map(run).collect());
        }
        let mismatch = || {
            Error::from(fail(
                sqlstate::INVALID_FUNCTION_DEFINITION,
                format!("return type mismatch in function \"{}\"", function.name),
            ))
        };
        let columns = last_columns.filter(|columns| columns.len() == results.len()).ok_or_else(mismatch)?;
        let mut last = all.pop().ok_or_else(mismatch)?;
        for (column, place) in columns.iter().zip(results) {
            let cast = Cast::resolve(column.of, place.column.of, CastContext::Assignment).ok_or_else(mismatch)?;
            self.note_conversion(column.of, place.column.of);
            last.targets.push(Target { cast: Some(cast), modifier: place.column.modifier, ..plain_target(place.slot) });
        }
        let last = match function.returns_set {
            false => run(last),
            true => {
                let body = vec![Step::Emit(results.iter().map(|place| place.slot).collect())];
                Step::Loop { label: 0, head: Box::new(Head::Rows(Box::new(last))), body }
            }
        };
        Ok(all.into_iter().map(run).chain([last]).collect())
    }
}

fn execution(function: &Function) -> Requirement {
    Requirement::new(Privilege::Execute, "function", &function.name, &function.grants_in_force())
}

fn title(function: &Function) -> String {
    match function.language {
        Language::Sql => format!("SQL function \"{}\"", function.name),
        Language::PlPgSql => format!("PL/pgSQL function {}", signature(&function.name, &function.input_types())),
    }
}
