//! Compiles a function: its arguments and results, and its body if that is plain SQL.

use super::row_value::shape_of;
use crate::plan::{Attachment, Callee};
use tidemark_base::Access;
use tidemark_value::Modifier;
use tidemark_value::{Cast, CastContext, SqlError, Type, Value};

use super::step::{Body, Returns, plain_target};
use super::variable::Place;
use super::{Compiler, spend_on_parsing};
use crate::catalog::{Dependency, Function, Language, Privilege, own_name, signature};
use crate::error::{Error, Result, fail, sqlstate, unsupported};
use crate::plan::{Data, Expr, Fetching, Head, Routine, Rows, RowsAllowed, Step, Unit};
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
    compile_attached(function, None, oracle, access, dependencies)
}

/// The same for one that may be called as a trigger, or late.
pub fn compile_attached<'run>(
    function: &Function,
    callee: Option<&Callee>,
    oracle: Oracle<'run>,
    access: &'run mut dyn Access,
    dependencies: &mut Vec<Dependency>,
) -> Result<Routine> {
    let mut compiler = Compiler::new(access);
    (compiler.planning.oracle, compiler.is_late) = (oracle, callee.is_some_and(|it| it.is_late));
    compile_with(compiler, function, callee.and_then(|it| it.attachment.as_deref()), dependencies)
}

/// The same for one whose results are stored, so that no session's temporary tables may bear on it.
pub(super) fn compile_for_all_sessions(function: &Function, access: &mut dyn Access) -> Result<Routine> {
    let mut compiler = Compiler::new(access);
    compiler.catalog.is_for_all_sessions = true;
    compile_with(compiler, function, None, &mut Vec::new())
}

fn compile_with(
    mut compiler: Compiler,
    function: &Function,
    attachment: Option<&Attachment>,
    dependencies: &mut Vec<Dependency>,
) -> Result<Routine> {
    spend_on_parsing(&function.body, compiler.catalog.access)?;
    compiler.catalog.fixed_search_path = function.search_path.clone().map(Some);
    let compiled = if is_trigger(function) {
        compiler.trigger_function(function, attachment)
    } else {
        compiler.function(function)
    };
    compiler.note_zone();
    dependencies.extend(std::mem::take(&mut compiler.catalog.dependencies));
    dependencies.sort_unstable();
    dependencies.dedup();
    let (results, body) = compiled?;
    let calls_lazily = compiler.ends_in_query_with_calls;
    compiler.unit.writes |= compiler.unit.is_dynamic && function.volatile;
    let unit = compiler.finish(&function.body).depending_on(dependencies.clone());
    if !function.volatile && (unit.writes || unit.locks_rows) {
        return Err(unsupported("a write in a function that is not VOLATILE", "Leave out STABLE and IMMUTABLE.").into());
    }
    let shape = shape_of(results.iter().map(|place| &place.column));
    let results = results.iter().map(|place| place.slot).collect();
    Ok(Routine {
        title: title(function),
        execution: execution(function),
        is_definer: function.is_definer,
        search_path: function.search_path.as_deref().map(Into::into),
        strict: function.strict && !is_trigger(function),
        volatile: function.volatile,
        returns_set: function.returns_set,
        calls_lazily,
        results,
        shape,
        body,
        unit,
    })
}

/// Stands for a function that no longer compiles, such as one whose table has been dropped.
pub fn failing_routine(function: &Function, error: SqlError, dependencies: Vec<Dependency>) -> Routine {
    let unit = Unit { frame_slots: function.arguments.len(), ..Unit::default() }.depending_on(dependencies);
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
        shape: Default::default(),
        body: vec![Step::Fail(error)],
        unit,
    }
}

pub(super) fn anonymous_block(compiler: &mut Compiler, source: &str) -> Result<Vec<Step>> {
    // To the statement around it, the body was a single token.
    spend_on_parsing(source, compiler.catalog.access)?;
    let steps = Body::compile(compiler, &parse_block(source)?, Returns::Nothing, &[], false)?;
    compiler.unit.writes |= compiler.unit.is_dynamic;
    Ok(steps)
}

impl Compiler<'_> {
    /// The places of the results, and the steps.
    fn function(&mut self, function: &Function) -> Result<(Vec<Place>, Vec<Step>)> {
        let sql = function.language == Language::Sql;
        let mut next_input = self.allocate(function.inputs().count());
        let (mut outputs, mut steps) = (Vec::new(), Vec::new());
        for argument in &function.arguments {
            let mut place = self.place(argument.name.as_deref().unwrap_or_default(), argument.of, argument.modifier());
            if function.is_procedure && !argument.input {
                (place.slot, next_input) = (next_input, next_input + 1);
                steps.push(Step::Assign(plain_target(place.slot), Expr::NULL));
            } else if argument.input {
                self.argument_default(argument)?;
                (place.slot, next_input) = (next_input, next_input + 1);
                if argument.domain.is_some() {
                    steps.push(Step::Assign(self.target(&place, argument.of)?, Expr::Slot(place.slot)));
                }
            }
            if argument.input || !sql {
                self.parameters.push((place.slot, argument.of));
                self.declare(&place.column.name, Some(own_name(&function.name)), place.clone().into_kind());
            }
            outputs.extend(argument.output.then_some(place));
        }
        let mut returns = Returns::Outputs;
        if outputs.is_empty() || sql {
            outputs = function.outputs().iter().map(|it| self.place(&it.name, it.of, it.modifier)).collect();
            returns = if outputs[0].column.of == Type::Void { Returns::Nothing } else { Returns::Value };
        }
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

    fn trigger_function(
        &mut self,
        function: &Function,
        attachment: Option<&Attachment>,
    ) -> Result<(Vec<Place>, Vec<Step>)> {
        let row = self.trigger_variables(attachment, own_name(&function.name))?;
        let results = vec![self.place("", row, Modifier::None)];
        let steps = Body::compile(self, &parse_block(&function.body)?, Returns::Value, &results, false)?;
        Ok((results, steps))
    }

    /// Runs each statement. The rows of the last are the result, which goes to `results` unless it is void.
    fn sql_body(&mut self, function: &Function, results: &[Place]) -> Result<Vec<Step>> {
        self.columns_win = true;
        let (found, unused) = (self.allocate(1), self.allocate(1));
        let whole = if let [only] = results
            && only.column.of.is_row()
        {
            Some(only)
        } else {
            None
        };
        let mut fields =
            whole.and_then(|it| Some(it.fields(it.column.of.shape()?))).unwrap_or_else(|| results.to_vec());
        let types: Vec<_> = fields.iter().map(|place| place.column.of).filter(|&of| of != Type::record()).collect();
        let texts: Vec<_> = scan::statements(&function.body).collect();
        let (mut all, mut last_columns) = (Vec::new(), None);
        for (index, text) in texts.iter().enumerate() {
            let Statement::Data(data) = parse_statement(text)? else {
                return Err(unsupported("DDL, DO or CALL in a SQL function", "Write the function in PL/pgSQL.").into());
            };
            let calls = self.uses.calls + self.volatile_calls;
            let (statement, columns) = self.statement(&data, if index + 1 == texts.len() { &types } else { &[] })?;
            self.ends_in_query_with_calls =
                matches!(statement, Data::Select(_)) && self.uses.calls + self.volatile_calls > calls;
            all.push(Rows { statement, lacks_record: None, targets: vec![], shape: None, found, row_count: unused });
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
        let columns = last_columns.ok_or_else(mismatch)?;
        match (whole, &columns[..]) {
            (Some(whole), [only]) if Cast::resolve(only.of, whole.column.of, CastContext::Implicit).is_some() => {
                fields = results.to_vec()
            }
            (Some(whole), _) if whole.column.of == Type::record() => fields = whole.fields(&shape_of(&columns)),
            _ => {}
        }
        if columns.len() != fields.len() {
            return Err(mismatch());
        }
        let mut last = all.pop().ok_or_else(mismatch)?;
        for (column, place) in columns.iter().zip(&fields) {
            Cast::resolve(column.of, place.column.of, CastContext::Assignment).ok_or_else(mismatch)?;
            self.note_conversion(column.of, place.column.of);
            last.targets.push(self.target(place, column.of)?);
        }
        let last = match function.returns_set {
            false => run(last),
            true => {
                let body = vec![Step::Emit(results.iter().map(|place| place.slot).collect())];
                Step::Loop { label: 0, head: Box::new(Head::Rows(Box::new(last), Fetching::InBatches)), body }
            }
        };
        // Without a row the result is NULL, and not a row of NULLs.
        let clear = |whole: &Place| Step::If {
            arms: vec![(Expr::Slot(found), vec![])],
            otherwise: vec![Step::Assign(plain_target(whole.slot), Expr::NULL)],
        };
        Ok(all.into_iter().map(run).chain([last]).chain(whole.map(clear)).collect())
    }
}

fn is_trigger(function: &Function) -> bool {
    function.results[..] == [(None, Type::trigger())]
}

/// Whoever may write a table fires its triggers.
fn execution(function: &Function) -> Requirement {
    let mut grants = function.grants_in_force();
    if is_trigger(function) {
        grants.set(Privilege::Execute, crate::catalog::EVERY_ROLE, true);
    }
    Requirement::new(Privilege::Execute, "function", &function.name, &grants)
}

fn title(function: &Function) -> String {
    match function.language {
        Language::Sql => format!("SQL function \"{}\"", function.name),
        Language::PlPgSql => format!("PL/pgSQL function {}", signature(&function.name, &function.input_types())),
    }
}
