//! Compiles the expressions and the predicate of an index, and refuses those that could give one row two values.

use std::collections::BTreeSet;
use std::sync::Arc;
use tidemark_value::Zone;

use tidemark_base::Access;
use tidemark_value::{Cast, Type, Volatility};

use super::planner::is_total;
use super::{Compiler, Typed};
use crate::catalog::{Dependency, Function, Index, IndexExpression, IndexForm, Table, VERSION};
use crate::error::{Error, Result, fail, sqlstate, unsupported};
use crate::plan::{Builtin, Expr, Formulas, Literals, Routine};
use crate::run::bare_plan;
use crate::syntax::parse_expression;

/// PostgreSQL calls these stable, since they go by a session's settings or by the catalog.
const STABLE: &str = "array_to_json array_to_string concat concat_ws convert convert_from convert_to format json_build_array \
    json_build_object jsonb_build_array jsonb_build_object make_timestamptz to_char to_date to_json to_jsonb to_number";
/// And these, if they take a `timestamptz`.
const STABLE_ON_MOMENTS: &str = "date date_part date_trunc extract";
/// These have a result for any text or JSON.
const TOTAL: &str = "lower upper btrim md5 length -> ->> #> #>>";

/// What compiling a form has shown.
pub struct Examined {
    pub formulas: Formulas,
    /// Those of the expressions.
    pub types: Vec<Type>,
    pub reads: Vec<usize>,
    pub functions: Vec<String>,
    pub literals: Literals,
    /// Whether this transaction has written one of those functions, which other sites then do not know.
    pub calls_new_function: bool,
    pub dependencies: BTreeSet<Dependency>,
}

/// Fails unless the texts of `form`, under this search path, are fit for an index of `table`.
pub fn examine_form(table: &Table, form: &IndexForm, path: Option<&str>, access: &mut dyn Access) -> Result<Examined> {
    let mut compiler = Compiler { has_mutable_constant: Some(false), ..Compiler::new(access) };
    let table =
        form.written_for.as_ref().map_or_else(|| table.clone(), |names| super::write::as_known_to(names, table));
    let relation = compiler.table_relation(&Arc::new(table), None)?;
    let (first, columns) = (relation.first, relation.columns.len() - 1);
    assert_eq!(first, 0, "a new compiler has given out no slot");
    let mut compile = |source: &String, is_predicate| {
        let (written, part) = (parse_expression(source)?, if is_predicate { "predicate" } else { "expression" });
        let clause = if is_predicate { "index predicates" } else { "index expressions" };
        let typed = compiler.isolated(vec![relation.clone()], clause, |compiler| {
            compiler.under_search_path(path.map(str::to_owned), |compiler| match is_predicate {
                true => compiler.expr_as(&written, Type::Bool, "WHERE").map(Typed::boolean),
                false => compiler.settled(&written),
            })
        })?;
        compiler.require_immutable(&typed.expr, &format!("functions in index {part} must be marked IMMUTABLE"))?;
        Result::<Typed>::Ok(typed)
    };
    let predicate = form.predicate.as_ref().map(|source| compile(source, true)).transpose()?.map(|it| it.expr);
    let typed = form.expressions.iter().map(|it| compile(&it.source, false)).collect::<Result<Vec<_>>>()?;
    let (expressions, types) = typed.into_iter().map(|it| (it.expr, it.of)).unzip();
    let reads = Vec::from_iter(BTreeSet::from_iter(compiler.references.iter().copied()));
    if reads.contains(&columns) {
        return Err(unsupported(
            format!("{VERSION} in an index or a generated column"),
            "Follow changes with tidemark.changes.",
        )
        .into());
    }
    let (mut plan, mut functions) = (bare_plan(compiler.unit.frame_slots), Vec::new());
    for callee in &compiler.unit.callees {
        let function = compiler.catalog.functions(&callee.name)?.swap_remove(callee.overload);
        functions.push(function.behaviour());
        plan.links.push(plan.routines.len());
        plan.routines.push((Arc::new(pure_routine(function, path, compiler.catalog.access)?), vec![]));
    }
    let calls_new_function =
        !functions.is_empty() && compiler.catalog.dependencies.iter().any(Dependency::is_uncommitted);
    let formulas = Formulas { expressions, predicate, columns, plan };
    let (literals, dependencies) = (compiler.unit.literals, compiler.catalog.dependencies);
    Ok(Examined { formulas, types, reads, functions, literals, calls_new_function, dependencies })
}

/// The same for the expression of a generated column. Returns the columns that it reads.
pub fn examine_generation(
    table: &Table,
    source: &str,
    path: Option<&str>,
    access: &mut dyn Access,
) -> Result<(Vec<usize>, Literals)> {
    let expression = IndexExpression { source: source.to_owned(), of: Type::Unknown, name: String::new() };
    let form = IndexForm { expressions: vec![expression], ..IndexForm::default() };
    match Error::apart(examine_form(table, &form, path, access))? {
        Ok(examined) => Ok((examined.reads, examined.literals)),
        Err(error) if error.code == sqlstate::INVALID_OBJECT_DEFINITION => {
            Err(fail(error.code, "generation expression is not immutable").into())
        }
        Err(error) => Err(error.into()),
    }
}

/// PostgreSQL takes `IMMUTABLE` on trust. Here every holder must find the same entry, so the body may use only its arguments.
fn pure_routine(mut function: Function, path: Option<&str>, access: &mut dyn Access) -> Result<Routine> {
    let own_path = function.search_path.take().filter(|_| path != Some(IndexForm::SEARCH_PATH));
    function.search_path = own_path.or(path.map(str::to_owned));
    let routine = super::routine::compile_for_all_sessions(&function, access)?;
    let unit = &routine.unit;
    let reads_more = !unit.requirements.is_empty() || !unit.callees.is_empty() || unit.reads_feed_or_draw;
    if reads_more
        || unit.has_volatile_call
        || unit.reads_local_state()
        || unit.has_failing_step
        || unit.assumes.time_zone
    {
        let what = format!(
            "storing what {} gives, which uses more than its arguments and immutable built-ins,",
            function.name
        );
        return Err(unsupported(what, "Write its result into an ordinary column.").into());
    }
    Ok(Routine { search_path: None, is_definer: false, ..routine })
}

/// Those of one of `table`'s indexes that has texts. If they no longer compile, they fail on every row.
pub fn formulas_of<'index>(table: &Table, index: &'index Index, access: &mut dyn Access) -> Result<&'index Formulas> {
    let form = index.form.as_ref().expect("the index has texts");
    if let Some(formulas) = index.formulas() {
        return Ok(formulas);
    }
    let examined = Error::apart(Zone::UTC.apply(|| examine_form(table, form, Some(IndexForm::SEARCH_PATH), access)))?;
    let is_replaced = || fail(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, "a function of the index has been replaced");
    let formulas = match examined.and_then(|it| (it.functions == form.functions).then_some(it).ok_or_else(is_replaced))
    {
        Ok(examined) => examined.formulas,
        Err(error) => {
            let (expressions, columns) = (vec![Expr::Fail(error.clone()); form.expressions.len()], table.columns.len());
            Formulas { expressions, predicate: Some(Expr::Fail(error)), columns, plan: bare_plan(columns) }
        }
    };
    Ok(form.compiled.0.get_or_init(|| Arc::new(formulas)))
}

/// False only if the texts have a value for every row.
pub fn may_fail(formulas: &Formulas) -> bool {
    let is_partial = |part: &Expr| match part {
        Expr::Builtin(builtin) if is_among(TOTAL, builtin) => {
            !matches!(builtin.function.arguments[0], Type::Text | Type::Jsonb)
        }
        _ => !is_total(part),
    };
    formulas.expressions.iter().chain(&formulas.predicate).any(|expr| expr.has_part(&is_partial))
}

impl Compiler<'_> {
    /// Compiles the texts of all the indexes of a table that a plan is to keep.
    pub fn compile_indexes(&mut self, table: &Table) -> Result {
        for index in table.indexes.iter().filter(|index| index.has_texts() && index.formulas().is_none()) {
            let formulas = formulas_of(table, index, self.catalog.access)?;
            self.count_nodes(formulas.expressions.iter().chain(&formulas.predicate).map(Expr::nodes).sum())?;
        }
        Ok(())
    }

    /// For an `expr` that is all which this compiler has compiled, apart from others that have passed.
    fn require_immutable(&mut self, expr: &Expr, message: &str) -> Result {
        let mut is_immutable = self.has_mutable_constant == Some(false) && !is_mutable(expr);
        for callee in &self.unit.callees {
            is_immutable &= self.catalog.functions(&callee.name)?[callee.overload].is_immutable;
        }
        if is_immutable { Ok(()) } else { Err(fail(sqlstate::INVALID_OBJECT_DEFINITION, message).into()) }
    }

    /// For an operation that is about to become a constant. `None` is a built-in that always does.
    pub fn note_folded(&mut self, expr: Option<&Expr>) {
        if let Some(has_any) = &mut self.has_mutable_constant {
            *has_any |=
                expr.is_none_or(|it| it.children().iter().all(|it| it.known_value().is_some()) && is_mutable(it));
        }
    }
}

fn is_mutable(expr: &Expr) -> bool {
    let is_by_itself = match expr {
        Expr::Builtin(builtin) => {
            let types = &builtin.function.arguments;
            // PostgreSQL has these for a time without a zone too, and needs no cast.
            if let ("date" | "date_part" | "isfinite", [others @ .., Expr::Cast(cast, operand)]) =
                (&*builtin.name, &builtin.arguments[..])
                && matches!((cast.from, cast.to), (Type::Date | Type::Timestamp, Type::Timestamptz))
            {
                return others.iter().chain([&**operand]).any(is_mutable);
            }
            let on_moments = matches!(&*builtin.name, "+" | "-") && types.contains(&Type::Interval)
                || is_among(STABLE_ON_MOMENTS, builtin);
            builtin.function.volatility != Volatility::Immutable
                || is_among(STABLE, builtin)
                || builtin.name == "to_timestamp" && types.len() == 2
                || on_moments && types.contains(&Type::Timestamptz)
                || matches!(&*builtin.name, "||" | "quote_literal" | "quote_nullable")
                    && builtin.function.result == Type::Text
                    && types.iter().any(|&of| is_shown_by_settings(of))
        }
        Expr::Cast(cast, _) => is_stable_cast(cast),
        Expr::System(..) | Expr::Intrinsic(_) | Expr::Subquery(_) => true,
        _ => false,
    };
    is_by_itself || expr.children().iter().any(is_mutable)
}

fn is_stable_cast(cast: &Cast) -> bool {
    let (from, to) = cast.from.element().zip(cast.to.element()).unwrap_or((cast.from, cast.to));
    let is_text = |of| matches!(of, Type::Text | Type::Varchar | Type::Bpchar | Type::Name);
    is_text(to) && is_shown_by_settings(from)
        || is_text(from) && (is_shown_by_settings(to) || to == Type::Time)
        || (from == Type::Timestamptz) != (to == Type::Timestamptz)
        || super::assumptions::may_read_moment(from, to)
}

fn is_shown_by_settings(of: Type) -> bool {
    matches!(of, Type::Date | Type::Timestamp | Type::Timestamptz | Type::Interval)
        || of.element().is_some()
        || of.user().is_some()
}

fn is_among(names: &str, builtin: &Builtin) -> bool {
    names.split_whitespace().any(|name| name == builtin.name)
}
