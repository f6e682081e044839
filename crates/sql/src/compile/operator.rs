//! Operators, including those on rows and sets. Comparisons stay visible in the plan, so that they can become seeks.

use std::sync::Arc;

use tidemark_value::{Cast, CastContext, Function, Type, Value, Volatility, common_type, resolve_operator};

use super::{Binding, Compiler, Typed, types_of};
use crate::error::{Result, fail, sqlstate, syntax_error, unsupported};
use crate::plan::{Builtin, Comparison, Expr, SubqueryKind};
use crate::syntax::tree::{Expr as Written, Set};

impl Compiler<'_> {
    pub fn operator(&mut self, name: &str, operands: Vec<Typed>) -> Result<Typed> {
        let function = resolve_operator(name, &types_of(&operands))?;
        let Some(comparison) = Comparison::named(name) else { return self.builtin(name, function, operands) };
        let operands = self.pair(operands, &function)?;
        Ok(Typed::boolean(simplified(Expr::Compare(comparison, operands))))
    }

    pub fn builtin(&mut self, name: &str, function: Function, arguments: Vec<Typed>) -> Result<Typed> {
        self.volatile_calls += usize::from(function.volatility == Volatility::Volatile);
        self.unit.reads_clock |= function.volatility == Volatility::Stable;
        for (argument, &to) in arguments.iter().zip(function.arguments.iter()) {
            if argument.of.is_integer() && !to.is_integer() {
                self.bind(|| Binding::Conversion(argument.of, to));
            }
        }
        if let ("<<" | ">>" | "to_hex", Some(&of)) = (name, function.arguments.first()) {
            self.bind(|| Binding::Width(of));
        }
        let (arguments, of) = (self.convert_all(arguments, &function.arguments)?, function.result);
        self.note_call(name, &arguments, &function.arguments, of);
        Ok(Typed::new(
            self.fold(simplified(Expr::Builtin(Box::new(Builtin { name: name.to_owned(), function, arguments }))))?,
            of,
        ))
    }

    /// Two operands, cast so that they can be tested for equality, and the type that the first then has.
    pub fn comparable(&mut self, left: Typed, right: Typed) -> Result<(Box<[Expr; 2]>, Type)> {
        let function = resolve_operator("=", &[left.of, right.of])?;
        Ok((self.pair(vec![left, right], &function)?, function.arguments[0]))
    }

    pub fn binary(&mut self, operator: &str, left: &Written, right: &Written) -> Result<Typed> {
        if let (Written::Row(left), Written::Row(right)) = (left, right) {
            let volatile_calls = self.volatile_calls;
            let comparison = self.compare_rows(operator, left, right)?;
            // An ordering repeats the earlier fields.
            if self.volatile_calls > volatile_calls && !matches!(operator, "=" | "<>") {
                return Err(unsupported(
                    "a volatile function in an ordering of rows",
                    "If it only reads, declare it STABLE.",
                )
                .into());
            }
            return Ok(Typed::boolean(comparison));
        }
        let operands = self.exprs([left, right])?;
        self.operator(operator, operands)
    }

    pub fn quantified(&mut self, operator: &str, all: bool, left: &Written, set: &Set) -> Result<Typed> {
        if let (Written::Row(_), Set::List(rows)) = (left, set) {
            let tests = rows.iter().map(|row| Ok(self.binary("=", left, row)?.expr));
            return Ok(Typed::boolean(Expr::Or(tests.collect::<Result<_>>()?)));
        }
        if let (Written::Row(fields), Set::Select(select), ("=", false) | ("<>", true)) = (left, set, (operator, all)) {
            let member = self.row_member(fields, select)?;
            return Ok(Typed::boolean(if all { Expr::Not(Box::new(member)) } else { member }));
        }
        let left = self.expr(left)?;
        let (function, mut array) = match set {
            Set::List(list) => {
                let members = self.members(left.of, list)?;
                let types: Vec<_> = members.iter().map(|(member, _)| member.of).collect();
                let common = list_operator(operator, left.of, &types);
                match common.filter(|common| is_one_test(operator, left.of, &members, common)) {
                    Some(function) => {
                        let members = members.into_iter().map(|(member, _)| member).collect();
                        let members = self.convert_all(members, &vec![function.arguments[1]; list.len()])?;
                        (function, self.fold(Expr::Array(members))?)
                    }
                    None => return self.separate_tests(operator, left, members),
                }
            }
            set => self.set(operator, left.of, set)?,
        };
        if function.result != Type::Bool {
            let message = "op ANY/ALL (array) requires operator to yield boolean";
            return Err(fail(sqlstate::WRONG_OBJECT_TYPE, message).into());
        }
        let [left_type, element_type] = [function.arguments[0], function.arguments[1]];
        let left = self.convert(left, left_type, CastContext::Implicit)?;
        if !matches!((operator, all), ("=", false) | ("<>", true)) {
            return self.with_value(Typed::new(left, left_type), |compiler, left| {
                let element = compiler.allocate(1);
                let test = compiler.operator(operator, vec![left(), Typed::new(Expr::Slot(element), element_type)])?;
                Ok(Typed::boolean(Expr::Quantified { all, element, operands: Box::new([array, test.expr]) }))
            });
        }
        let mut sorted = matches!(set, Set::Select(_));
        if let Expr::Constant(Value::Array(elements)) = &mut array {
            Arc::make_mut(elements).sort_unstable();
            sorted = true;
        }
        if let Expr::Subquery(subquery) = &array
            && matches!(subquery.kind, SubqueryKind::Array | SubqueryKind::SortedArray)
        {
            self.note_sought(std::slice::from_ref(&left), subquery);
        }
        let member = Expr::Member { operands: Box::new([left, array]), sorted };
        Ok(Typed::boolean(if all { Expr::Not(Box::new(member)) } else { member }))
    }

    /// The members of an `IN` list, each with whether it reads a column of the query that the list is in.
    fn members(&mut self, left: Type, list: &[Written]) -> Result<Vec<(Typed, bool)>> {
        let mut members = Vec::new();
        for written in list {
            let first_reference = self.references.len();
            let member = self.expr(written)?;
            let rows = || self.scopes.last().into_iter().flat_map(|scope| &scope.relations);
            let is_own = |slot| rows().any(|relation| relation.slots().contains(slot));
            members.push((member, self.references[first_reference..].iter().any(is_own)));
        }
        if !is_list_of_reals(left, &fixed_types(&members)) {
            return Ok(members);
        }
        let rounded = |(member, reads_row)| match reads_row {
            true => Ok((member, true)),
            false => Ok((Typed::new(self.convert(member, Type::Real, CastContext::Implicit)?, Type::Real), false)),
        };
        members.into_iter().map(rounded).collect()
    }

    /// An `IN` list as PostgreSQL has it: the members that read no column have one type if they are several, and each other
    /// one is compared by itself.
    fn separate_tests(&mut self, operator: &str, left: Typed, members: Vec<(Typed, bool)>) -> Result<Typed> {
        let fixed = fixed_types(&members);
        let common = list_operator(operator, left.of, &fixed).filter(|_| fixed.len() > 1).map(|it| it.arguments[1]);
        let tests = |compiler: &mut Self, left: &dyn Fn() -> Typed| {
            let mut tests = Vec::new();
            for (mut member, reads_row) in members {
                if let Some(to) = common.filter(|_| !reads_row) {
                    member = Typed::new(compiler.convert(member, to, CastContext::Implicit)?, to);
                }
                tests.push(compiler.operator(operator, vec![left(), member])?.expr);
            }
            Ok(Typed::boolean(Expr::Or(tests)))
        };
        match left.expr {
            Expr::Slot(_) | Expr::Constant(_) => tests(self, &|| Typed::new(left.expr.clone(), left.of)),
            _ => self.with_value(left, tests),
        }
    }

    /// The operator between a value of type `left` and the members of `set`, and an array of those that suits it.
    fn set(&mut self, operator: &str, left: Type, set: &Set) -> Result<(Function, Expr)> {
        match set {
            Set::Array(array) => {
                let array = self.expr(array)?;
                let element = array.of.element().or((array.of == Type::Unknown).then_some(Type::Unknown));
                let element = element.ok_or_else(|| {
                    fail(sqlstate::WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side")
                })?;
                let function = resolve_operator(operator, &[left, element])?;
                let array = self.convert(array, function.arguments[1].array()?, CastContext::Implicit)?;
                Ok((function, array))
            }
            Set::List(_) => unreachable!("the caller takes lists apart"),
            Set::Select(select) => {
                let (mut subquery, column) = self.subquery(select, SubqueryKind::SortedArray)?;
                let of = column.map_or(Type::Unknown, |column| column.of);
                let function = resolve_operator(operator, &[left, of])?;
                self.note_conversion(of, function.arguments[1]);
                subquery
                    .casts
                    .extend(Cast::resolve(of, function.arguments[1], CastContext::Implicit).map(|cast| (0, cast)));
                Ok((function, Expr::Subquery(Arc::new(subquery))))
            }
        }
    }

    /// `(a, b) < (c, d)` is `a < c OR a = c AND b < d`, and each arm of that is a range of keys.
    fn compare_rows(&mut self, operator: &str, left: &[Written], right: &[Written]) -> Result<Expr> {
        let (left, right) = (self.without_stars(left)?, self.without_stars(right)?);
        if left.len() != right.len() || left.is_empty() {
            return Err(syntax_error("unequal number of entries in row expressions").into());
        }
        let mut field =
            |operator, index: usize| Result::<_>::Ok(self.binary(operator, &left[index], &right[index])?.expr);
        let fields = 0..left.len();
        Ok(match Comparison::named(operator) {
            None => return Err(unsupported(format!("{operator} on rows"), "Rows can only be compared.").into()),
            Some(Comparison::Equal) => Expr::And(fields.map(|index| field("=", index)).collect::<Result<_>>()?),
            Some(Comparison::NotEqual) => Expr::Or(fields.map(|index| field("<>", index)).collect::<Result<_>>()?),
            Some(_) => {
                let arm = |decides: usize| {
                    let decisive = if decides + 1 == left.len() { operator } else { &operator[..1] };
                    let tests = (0..=decides).map(|index| field(if index < decides { "=" } else { decisive }, index));
                    tests.collect::<Result<_>>().map(Expr::And)
                };
                Expr::Or(fields.map(arm).collect::<Result<_>>()?)
            }
        })
    }

    fn pair(&mut self, operands: Vec<Typed>, function: &Function) -> Result<Box<[Expr; 2]>> {
        let operands = self.convert_all(operands, &function.arguments)?;
        operands.try_into().map_err(|_| syntax_error("a comparison takes two operands").into())
    }
}

/// Drops the operands of an operation that a constant decides, as PostgreSQL does: `book(id) AND false` books nothing.
pub fn simplified(expr: Expr) -> Expr {
    let has = |truth: Option<bool>| {
        expr.children()
            .iter()
            .filter_map(Expr::known_value)
            .any(|value| truth.map_or(value.is_null(), |truth| value.as_bool() == Some(truth)))
    };
    match (&expr, expr.children()) {
        (Expr::And(_), _) if has(Some(false)) => Expr::Constant(false.into()),
        (Expr::Or(_), _) if has(Some(true)) => Expr::Constant(true.into()),
        (Expr::Compare(..), _) if has(None) => Expr::NULL,
        (Expr::Builtin(builtin), _) if builtin.function.strict && has(None) => Expr::NULL,
        (Expr::Compare(comparison, _), [Expr::Constant(left), Expr::Constant(right)]) => {
            Expr::Constant(comparison.holds(left.cmp(right)).into())
        }
        _ => expr,
    }
}

/// The operator between a value of type `left` and the type that it has in common with `members`, if there is one.
pub fn list_operator(operator: &str, left: Type, members: &[Type]) -> Option<Function> {
    let common = common_type("IN", &[&[left], members].concat()).ok()?;
    resolve_operator(operator, &[left, common]).ok()
}

/// Whether `members` are rounded to `real`, their common type, even though they may then be compared as `double precision`.
pub fn is_list_of_reals(left: Type, members: &[Type]) -> bool {
    members.len() > 1 && common_type("IN", &[&[left], members].concat()).is_ok_and(|common| common == Type::Real)
}

fn fixed_types(members: &[(Typed, bool)]) -> Vec<Type> {
    members.iter().filter(|(_, reads_row)| !reads_row).map(|(member, _)| member.of).collect()
}

/// Whether comparing all the `members` by `common` gives what [`Compiler::separate_tests`] would.
fn is_one_test(operator: &str, left: Type, members: &[(Typed, bool)], common: &Function) -> bool {
    let is_alike = |own: Option<Function>| {
        let same = |(one, other): (&Type, &Type)| one == other || one.is_integer() && other.is_integer();
        own.is_some_and(|own| own.arguments.iter().zip(common.arguments.iter()).all(same))
    };
    let fixed = fixed_types(members);
    let mut alone = members.iter().filter(|(_, reads_row)| *reads_row || fixed.len() == 1);
    (fixed.len() < 2 || is_alike(list_operator(operator, left, &fixed)))
        && alone.all(|(member, _)| is_alike(resolve_operator(operator, &[left, member.of]).ok()))
}
