//! Gives each expression its type, as PostgreSQL would.

use std::sync::Arc;

use tidemark_value::{Cast, CastContext, Type, Value, common_type, wire};

use super::operator::simplified;
use super::outside::Outside;
use super::row_value::row_null_test;
use super::{Binding, Compiler, NODE_BYTES, Typed, types_of};
use crate::Column;
use crate::error::{Result, SqlError, fail, sqlstate, syntax_error, unsupported};
use crate::plan::{Expr, Subquery, SubqueryKind};
use crate::run::pay;
use crate::syntax::tree::{self, Expr as Written, TypeName};

const CANDIDATE_NANOSECONDS: usize = 8;

impl Compiler<'_> {
    pub fn expr(&mut self, written: &Written) -> Result<Typed> {
        let literal = if let Written::String(text) | Written::Number(text) = written { text.len() } else { 0 };
        self.count_nodes(1 + literal / NODE_BYTES)?;
        // Both are searched from end to end.
        let candidates = self.variables.len() + self.scopes.last().map_or(0, |scope| scope.grouped_exprs.len());
        pay(self.catalog.access, candidates * CANDIDATE_NANOSECONDS)?;
        if let Some(scope) = self.scopes.last().filter(|scope| scope.clause.is_none())
            && let Some((place, &(_, slot, of))) =
                scope.grouped_exprs.iter().enumerate().find(|(_, (grouped, ..))| self.is_same(grouped, written))
        {
            self.bind(|| Binding::Place(place));
            return Ok(Typed::new(Expr::Slot(slot), of));
        }
        let records = self.records.count;
        self.deeper(1, |compiler| compiler.any_expr(written))
            .inspect(|it| self.records.note_expr(written, it.of, records))
    }

    /// An expression whose context gives it no type.
    pub fn settled(&mut self, written: &Written) -> Result<Typed> {
        let typed = self.expr(written)?;
        self.settle(typed, None)
    }

    pub fn exprs<'tree>(&mut self, written: impl IntoIterator<Item = &'tree Written>) -> Result<Vec<Typed>> {
        written.into_iter().map(|written| self.expr(written)).collect()
    }

    /// An expression that `construct` needs to be of type `to`.
    pub fn expr_as(&mut self, written: &Written, to: Type, construct: &str) -> Result<Expr> {
        let typed = self.expr(written)?;
        let of = typed.of;
        let mismatch =
            || fail(sqlstate::DATATYPE_MISMATCH, format!("argument of {construct} must be type {to}, not type {of}"));
        Ok(self.cast(typed, to, CastContext::Assignment)?.ok_or_else(mismatch)?)
    }

    pub fn condition(&mut self, written: Option<&Written>, clause: &str) -> Result<Option<Expr>> {
        written.map(|written| self.expr_as(written, Type::Bool, clause)).transpose()
    }

    /// Casts the branches of `construct` to the type that they have in common.
    pub fn unify(&mut self, construct: &str, branches: Vec<Typed>) -> Result<(Vec<Expr>, Type)> {
        let of = common_type(construct, &types_of(&branches))?;
        let to = vec![of; branches.len()];
        Ok((self.convert_all(branches, &to)?, of))
    }

    /// Puts a value in a slot, for `body` to use as often as it likes.
    pub fn with_value(
        &mut self,
        value: Typed,
        body: impl FnOnce(&mut Self, &dyn Fn() -> Typed) -> Result<Typed>,
    ) -> Result<Typed> {
        let (value, slot) = (self.settle(value, None)?, self.allocate(1));
        if let Some(constant) = value.expr.known_value() {
            let body = body(self, &|| Typed::constant(constant.clone(), value.of))?;
            return Ok(Typed::new(body.expr, body.of));
        }
        let body = body(self, &|| Typed::new(Expr::Slot(slot), value.of))?;
        Ok(Typed::new(Expr::Let(slot, Box::new([value.expr, body.expr])), body.of))
    }

    /// A subquery, with its first column unless it is for `EXISTS`.
    pub fn subquery(&mut self, written: &tree::Select, kind: SubqueryKind) -> Result<(Subquery, Option<Column>)> {
        let (subquery, mut columns) = self.subquery_columns(written, kind)?;
        if kind != SubqueryKind::Exists && columns.len() != 1 {
            return Err(syntax_error("subquery must return only one column").into());
        }
        Ok((subquery, columns.pop()))
    }

    pub fn subquery_columns(&mut self, written: &tree::Select, kind: SubqueryKind) -> Result<(Subquery, Vec<Column>)> {
        if self.refuses_subqueries {
            return Err(unsupported(
                "a subquery in a CHECK, a DEFAULT, an index or a generated column",
                "In a CHECK or a DEFAULT, use a function.",
            )
            .into());
        }
        let (first_slot, first_reference, volatile_calls) =
            (self.allocate(0), self.references.len(), self.volatile_calls);
        // `EXISTS (SELECT * ...)` uses none of the columns that it names.
        let groups = !written.group_by.is_empty() || written.grouping_sets.is_some() || written.having.is_some();
        let is_plain = !written.distinct && !groups && written.order_by.is_empty();
        let lists_all = written.from.is_some() && matches!(written.items[..], [tree::Item::All(None)]);
        let bare = (kind == SubqueryKind::Exists && is_plain && lists_all)
            .then(|| tree::Select { items: vec![], ..written.clone() });
        let drops_outputs = kind == SubqueryKind::Exists && written.having.is_none() && written.offset.is_none();
        let outside = Outside { drops_outputs, is_exists: kind == SubqueryKind::Exists, ..Outside::default() };
        let (mut select, columns) = self.query(bare.as_ref().unwrap_or(written), &[], &outside)?;
        self.note_semi_join(&select, kind);
        let uses = self.plan(&mut select, if outside.is_exists { 1.0 } else { f64::INFINITY })?;
        let outer: Vec<_> =
            self.references[first_reference..].iter().copied().filter(|&slot| slot < first_slot).collect();
        let memo = (outer.is_empty() && self.memos.is_some()).then(|| self.allocate(2));
        self.memos.iter_mut().for_each(|memos| memos.extend(memo));
        let volatile = self.volatile_calls > volatile_calls;
        let subquery = Subquery { kind, select, casts: vec![], outer, uses, volatile, memo };
        self.outlines.subquery(&subquery);
        Ok((subquery, columns))
    }

    fn any_expr(&mut self, written: &Written) -> Result<Typed> {
        Ok(match written {
            Written::Null => Typed::constant(Value::Null, Type::Unknown),
            Written::Boolean(truth) => Typed::constant(*truth, Type::Bool),
            Written::Number(digits) => {
                wire::read_number_literal(digits).map(|(value, of)| Typed::constant(value, of))?
            }
            Written::String(text) => {
                self.bind(|| Binding::Text(text.clone()));
                Typed::constant(wire::read_utf8(text.as_bytes())?, Type::Unknown)
            }
            Written::Parameter(index) => match self.parameters.get(*index) {
                Some(&(slot, of)) => Typed::new(super::looked_up(Expr::Slot(slot), of), of),
                None => {
                    let message = format!("there is no parameter ${}", index + 1);
                    return Err(fail(sqlstate::UNDEFINED_PARAMETER, message).into());
                }
            },
            Written::Name(name) | Written::Collated(name) => self.name_or_row(name)?,
            Written::Default => return Err(syntax_error("DEFAULT is not allowed in this context").into()),
            Written::Row(fields) => self.written_row(fields, Self::row_value)?,
            Written::Star(name) => self.starred_row(name)?,
            Written::Not(operand) => Typed::boolean(Expr::Not(Box::new(self.expr_as(operand, Type::Bool, "NOT")?))),
            Written::And(operands) => Typed::boolean(simplified(Expr::And(self.conditions(operands, "AND", false)?))),
            Written::Or(operands) => Typed::boolean(simplified(Expr::Or(self.conditions(operands, "OR", true)?))),
            Written::IsNull(operand) => Typed::boolean(self.null_test(operand, true)?),
            Written::IsNotNull(operand) => Typed::boolean(self.null_test(operand, false)?),
            Written::Is(operand, truth) => {
                let operands = [self.expr_as(operand, Type::Bool, "IS")?, Expr::Constant((*truth).into())];
                Typed::boolean(Expr::Same(Box::new(operands)))
            }
            Written::IsDistinct(left, right) if let (Written::Row(left), Written::Row(right)) = (&**left, &**right) => {
                Typed::boolean(self.rows_differ(left, right)?)
            }
            Written::IsDistinct(left, right) => {
                let (left, right) = (self.expr(left)?, self.expr(right)?);
                Typed::boolean(Expr::Not(Box::new(Expr::Same(self.comparable(left, right)?.0))))
            }
            Written::Prefix { operator, operand } => {
                let operand = self.expr(operand)?;
                self.operator(operator, vec![operand])?
            }
            Written::Binary { operator, left, right } => self.binary_or_initial(operator, left, right)?,
            Written::Between { operand, low, high } => {
                let bounds = [self.binary(">=", operand, low)?.expr, self.binary("<=", operand, high)?.expr];
                Typed::boolean(Expr::And(bounds.into()))
            }
            Written::Quantified { operator, all, left, set } => self.quantified(operator, *all, left, set)?,
            Written::Cast(operand, to) => self.explicit_cast(operand, to)?,
            Written::Case { operand, arms, otherwise } => {
                self.without_sets(|compiler| compiler.case(operand.as_deref(), arms, otherwise.as_deref()))?
            }
            Written::Call(call) if self.allows_sets() && self.returns_set(written)? => self.set_value(call)?,
            Written::Call(call) if call.name.name == "coalesce" => self.without_sets(|compiler| compiler.call(call))?,
            Written::Call(call) => self.require_no_window(call).and_then(|()| self.call(call))?,
            Written::Window(call, over) => self.window_call(call, over)?,
            Written::Field(row, field) => self.field(row, field)?,
            Written::ColumnOf { select, index, count } => self.column_of(select, *index, *count)?,
            Written::Array(elements) => self.array(elements)?,
            Written::Element { .. } => self.element(written)?,
            Written::Slice { array, low, high } => self.slice(array, low.as_deref(), high.as_deref())?,
            Written::Exists(select) => self.subquery_value(select, SubqueryKind::Exists)?,
            Written::Scalar(select) => self.subquery_value(select, SubqueryKind::Scalar)?,
            Written::ArrayOf(select) => self.subquery_value(select, SubqueryKind::Array)?,
        })
    }

    /// A row or a record is NULL if all its fields are, and NOT NULL if none is.
    fn null_test(&mut self, operand: &Written, null: bool) -> Result<Expr> {
        let fields = match operand {
            Written::Row(fields) => self.exprs(&*self.without_stars(fields)?)?,
            Written::Name(name) if self.is_record(name) => self.record_or_null(&name.name)?,
            _ => match self.expr(operand)? {
                row if row.of.is_row() => return Ok(row_null_test(row, null)),
                value => vec![value],
            },
        };
        let test = |field: Typed| {
            let is_null = Expr::Same(Box::new([field.expr, Expr::NULL]));
            if null { is_null } else { Expr::Not(Box::new(is_null)) }
        };
        Ok(Expr::And(fields.into_iter().map(test).collect()))
    }

    fn explicit_cast(&mut self, operand: &Written, to: &TypeName) -> Result<Typed> {
        let (of, modifier) = self.resolve_type(to)?;
        let convert = |compiler: &mut Self, operand: &Written, to: Type| {
            if let (Written::Row(fields), Some(shape)) = (operand, to.shape()) {
                return compiler.cast_row(fields, to, shape, CastContext::Explicit);
            }
            let typed = compiler.expr(operand)?;
            if typed.of.element().is_some() && to != of {
                return Err(one_dimension().into());
            }
            Cast::explicit(typed.of, to)?;
            compiler.convert(typed, to, CastContext::Explicit)
        };
        let expr = match (operand, of.element()) {
            (Written::Array(elements), Some(element)) => {
                let elements = elements.iter().map(|one| convert(self, one, element)).collect::<Result<_>>()?;
                self.fold(Expr::Array(elements))?
            }
            _ => convert(self, operand, of)?,
        };
        Ok(Typed { expr: self.fit(expr, of, modifier, CastContext::Explicit)?, of, modifier })
    }

    fn case(
        &mut self,
        operand: Option<&Written>,
        arms: &[(Written, Written)],
        otherwise: Option<&Written>,
    ) -> Result<Typed> {
        let build = |compiler: &mut Self, operand: Option<&dyn Fn() -> Typed>| {
            let (mut conditions, mut are_dropped, mut is_decided) = (Vec::new(), Vec::new(), false);
            for (condition, _) in arms {
                let condition = compiler.part(is_decided, |compiler| match operand {
                    None => compiler.expr_as(condition, Type::Bool, "CASE/WHEN"),
                    Some(operand) => {
                        let choice = compiler.expr(condition)?;
                        Ok(compiler.operator("=", vec![operand(), choice])?.expr)
                    }
                })?;
                let holds = condition.known_value().map(|value| value.as_bool() == Some(true));
                are_dropped.push(is_decided || holds == Some(false));
                is_decided |= holds == Some(true);
                conditions.push(condition);
            }
            // PostgreSQL looks at the ELSE first when it chooses the type.
            let results = [(otherwise.unwrap_or(&Written::Null), is_decided)].into_iter();
            let results = results.chain(arms.iter().map(|(_, result)| result).zip(are_dropped));
            let results = results.map(|(result, is_dropped)| compiler.part(is_dropped, |it| it.expr(result)));
            let results = results.collect::<Result<_>>()?;
            let (mut results, of) = compiler.unify("CASE", results)?;
            let otherwise = results.remove(0);
            let parts = conditions.into_iter().zip(results).flat_map(<[Expr; 2]>::from).chain([otherwise]);
            Ok(Typed::new(Expr::Case(parts.collect()), of))
        };
        let Some(operand) = operand else { return build(self, None) };
        let operand = self.expr(operand)?;
        self.with_value(operand, |compiler, operand| build(compiler, Some(operand)))
    }

    fn array(&mut self, elements: &[Written]) -> Result<Typed> {
        if elements.is_empty() {
            let error = fail(sqlstate::INDETERMINATE_DATATYPE, "cannot determine type of empty array");
            return Err(error.with_hint("Explicitly cast to the desired type, for example ARRAY[]::integer[].").into());
        }
        let elements = self.exprs(elements)?;
        let (elements, of) = self.unify("ARRAY", elements)?;
        Ok(Typed::new(self.fold(Expr::Array(elements))?, of.array()?))
    }

    /// One subscript of an array, or any number of a `jsonb`, which are a path.
    fn element(&mut self, mut written: &Written) -> Result<Typed> {
        let mut indexes = Vec::new();
        while let Written::Element { array, index } = written {
            indexes.insert(0, &**index);
            written = array;
        }
        let whole = self.expr(written)?;
        if whole.of == Type::Jsonb {
            let mut path = Vec::new();
            for step in self.exprs(indexes)? {
                if ![Type::Int4, Type::Text]
                    .iter()
                    .any(|&to| Cast::resolve(step.of, to, CastContext::Implicit).is_some())
                {
                    let message = format!("subscript type {} is not supported", step.of);
                    return Err(fail(sqlstate::DATATYPE_MISMATCH, message).into());
                }
                path.push(self.convert(step, Type::Text, CastContext::Explicit)?);
            }
            let path = Typed::new(self.fold(Expr::Array(path))?, Type::Text.array()?);
            return self.operator("#>", vec![whole, path]);
        }
        let (array, of) = Self::subscripted(whole)?;
        if indexes.len() > 1 || matches!(written, Written::Slice { .. }) {
            return Err(one_dimension().into());
        }
        let operands = Box::new([array.expr, self.subscript(indexes[0])?]);
        Ok(Typed { expr: self.fold(Expr::Element(operands))?, of, modifier: array.modifier.of_elements() })
    }

    /// `name[0] = '_'` is how `pg_dump` tells the types of arrays. It is taken whole, since no `"char"` holds a byte beyond ASCII.
    fn binary_or_initial(&mut self, operator: &str, left: &Written, right: &Written) -> Result<Typed> {
        if let ("=", Written::Element { array, index }, Written::String(initial)) = (operator, left, right)
            && matches!((&**array, &**index), (Written::Name(_), Written::Number(index)) if index == "0")
            && initial.len() == 1
            && let name @ Typed { of: Type::Name, .. } = self.expr(array)?
        {
            let arguments = vec![name, self.expr(right)?];
            let function = tidemark_value::resolve_function("starts_with", &[Type::Text, Type::Text])?;
            return self.builtin("starts_with", function, arguments);
        }
        self.binary(operator, left, right)
    }

    fn subscripted(array: Typed) -> Result<(Typed, Type)> {
        let message = || format!("cannot subscript type {} because it does not support subscripting", array.of);
        let element = array.of.element().ok_or_else(|| fail(sqlstate::DATATYPE_MISMATCH, message()))?;
        Ok((array, element))
    }

    pub fn subscript(&mut self, index: &Written) -> Result<Expr> {
        self.expr_as(index, Type::Int4, "an array subscript")
    }

    fn slice(&mut self, array: &Written, low: Option<&Written>, high: Option<&Written>) -> Result<Typed> {
        if matches!(array, Written::Element { .. } | Written::Slice { .. }) {
            return Err(one_dimension().into());
        }
        let (array, _) = Self::subscripted(self.expr(array)?)?;
        let mut bound = |bound: Option<_>, missing: i32| {
            bound.map_or(Ok(Expr::Constant(missing.into())), |bound| self.subscript(bound))
        };
        Ok(Typed::new(Expr::Slice(Box::new([array.expr, bound(low, 1)?, bound(high, i32::MAX)?])), array.of))
    }

    fn subquery_value(&mut self, select: &tree::Select, kind: SubqueryKind) -> Result<Typed> {
        let (subquery, column) = self.subquery(select, kind)?;
        let expr = Expr::Subquery(Arc::new(subquery));
        Ok(match (kind, column) {
            (SubqueryKind::Scalar, Some(Column { of, modifier, .. })) => Typed { expr, of, modifier },
            (SubqueryKind::Array, Some(column)) => Typed::new(expr, column.of.array()?),
            _ => Typed::boolean(expr),
        })
    }
}

fn one_dimension() -> SqlError {
    unsupported("an array of arrays, or a second subscript", "Arrays have one dimension.")
}
