//! Lowers expressions, turning each special form into the operator or function that PostgreSQL turns it into.

use sqlparser::ast::{self, BinaryOperator, Expr as Written, UnaryOperator};

use super::DEPTH_MAX;
use super::names::{identifier, name, qualified, type_name};
use super::tree::{Expr, Name, Set, TypeName};
use crate::error::{Checked, SqlError, fail, sqlstate, syntax_error, too_complex, unsupported};
use crate::stack;

/// The wire protocol counts parameters in 16 bits.
const PARAMETERS_MAX: usize = 65_535;

/// Counts how deep the tree has become.
#[derive(Clone, Copy)]
pub struct Lowering {
    depth: usize,
}

impl Lowering {
    pub const TOP: Self = Self { depth: 0 };

    pub fn deeper(self, levels: usize) -> Checked<Self> {
        if self.depth + levels > DEPTH_MAX { Err(too_complex()) } else { Ok(Self { depth: self.depth + levels }) }
    }

    pub fn expr(self, written: Written) -> Checked<Expr> {
        let inner = self.deeper(1)?;
        stack::with_stack(|| inner.structure(written))
    }

    pub fn optional(self, written: Option<Written>) -> Checked<Option<Expr>> {
        written.map(|written| self.expr(written)).transpose()
    }

    pub fn list(self, written: Vec<Written>) -> Checked<Vec<Expr>> {
        written.into_iter().map(|written| self.expr(written)).collect()
    }

    fn boxed(self, written: Written) -> Checked<Box<Expr>> {
        self.expr(written).map(Box::new)
    }

    fn structure(self, written: Written) -> Checked<Expr> {
        Ok(match written {
            Written::Value(value) => literal(value.value)?,
            Written::Identifier(ident) => word(ident)?,
            Written::CompoundIdentifier(parts) => {
                Expr::Name(qualified(parts.into_iter().map(identifier).collect::<Checked<_>>()?)?)
            }
            Written::CompoundFieldAccess { root, access_chain } => self.access(*root, access_chain)?,
            Written::Nested(inner) => self.expr(*inner)?,
            Written::BinaryOp { left, op: op @ (BinaryOperator::And | BinaryOperator::Or), right } => {
                self.chain(*left, op, *right)?
            }
            Written::BinaryOp { left, op: BinaryOperator::Plus | BinaryOperator::Minus, .. }
                if ends_in_loose_prefix(&left) =>
            {
                return Err(misread("a prefix operator before a sum", "Write ~(a + b) or (~a) + b."));
            }
            Written::UnaryOp { op: UnaryOperator::Minus | UnaryOperator::Plus, expr }
                if matches!(*expr, Written::BinaryOp { .. }) =>
            {
                return Err(misread("a sign before a power", "Write -(a ^ b) or (-a) ^ b."));
            }
            Written::BinaryOp { left, op, right } => {
                Expr::Binary { operator: operator(op)?, left: self.boxed(*left)?, right: self.boxed(*right)? }
            }
            Written::UnaryOp { op, expr } => match (op, self.expr(*expr)?) {
                (UnaryOperator::Not, operand) => not(true, operand),
                (UnaryOperator::Minus, Expr::Number(digits)) => {
                    Expr::Number(digits.strip_prefix('-').map_or_else(|| format!("-{digits}"), str::to_owned))
                }
                (op, operand) => Expr::Prefix { operator: op.to_string(), operand: Box::new(operand) },
            },
            Written::Cast { kind: ast::CastKind::Cast | ast::CastKind::DoubleColon, expr, data_type, format: None } => {
                Expr::Cast(self.boxed(*expr)?, type_name(&data_type)?)
            }
            Written::TypedString(ast::TypedString { data_type, value, uses_odbc_syntax: false }) => {
                Expr::Cast(Box::new(literal(value.value)?), type_name(&data_type)?)
            }
            Written::Interval(interval) => self.interval(interval)?,
            Written::Case { operand, conditions, else_result, .. } => Expr::Case {
                operand: operand.map(|operand| self.boxed(*operand)).transpose()?,
                arms: (conditions.into_iter())
                    .map(|arm| Ok((self.expr(arm.condition)?, self.expr(arm.result)?)))
                    .collect::<Checked<_>>()?,
                otherwise: else_result.map(|otherwise| self.boxed(*otherwise)).transpose()?,
            },
            Written::Function(function) => self.function(function)?,
            Written::Tuple(fields) => Expr::Row(self.list(fields)?),
            Written::Array(ast::Array { elem, named: true }) => Expr::Array(self.list(elem)?),
            Written::Exists { subquery, negated } => not(negated, Expr::Exists(self.query(*subquery)?)),
            Written::Subquery(query) => Expr::Scalar(self.query(*query)?),
            Written::Collate { expr, collation } => match name(collation)?.name.as_str() {
                "C" | "POSIX" | "default" => self.expr(*expr)?,
                _ => return Err(unsupported("a collation other than \"C\"", "Text always compares as bytes.")),
            },
            other => self.predicate(other)?,
        })
    }

    fn predicate(self, written: Written) -> Checked<Expr> {
        let is = |negated, operand: Box<Written>, truth| Ok(not(negated, Expr::Is(self.boxed(*operand)?, truth)));
        match written {
            Written::IsNull(operand) => Ok(Expr::IsNull(self.boxed(*operand)?)),
            Written::IsNotNull(operand) => Ok(Expr::IsNotNull(self.boxed(*operand)?)),
            Written::IsTrue(operand) => is(false, operand, Some(true)),
            Written::IsNotTrue(operand) => is(true, operand, Some(true)),
            Written::IsFalse(operand) => is(false, operand, Some(false)),
            Written::IsNotFalse(operand) => is(true, operand, Some(false)),
            Written::IsUnknown(operand) => is(false, operand, None),
            Written::IsNotUnknown(operand) => is(true, operand, None),
            Written::IsDistinctFrom(left, right) => Ok(Expr::IsDistinct(self.boxed(*left)?, self.boxed(*right)?)),
            Written::IsNotDistinctFrom(left, right) => {
                Ok(not(true, Expr::IsDistinct(self.boxed(*left)?, self.boxed(*right)?)))
            }
            Written::Between { expr, negated, low, high } => {
                let (operand, low, high) = (self.boxed(*expr)?, self.boxed(*low)?, self.boxed(*high)?);
                Ok(not(negated, Expr::Between { operand, low, high }))
            }
            Written::In { expr, target, negated, global: false } => {
                let set = match target {
                    ast::InTarget::List(list) if !list.is_empty() => Set::List(self.list(list)?),
                    ast::InTarget::Subquery(query) => Set::Select(self.query(*query)?),
                    _ => return Err(syntax_error("syntax error: IN takes a list or a subquery")),
                };
                Ok(not(
                    negated,
                    Expr::Quantified { operator: "=".to_owned(), all: false, left: self.boxed(*expr)?, set },
                ))
            }
            Written::AnyOp { left, compare_op, right, .. } => self.quantified(*left, compare_op, false, *right),
            Written::AllOp { left, compare_op, right } => self.quantified(*left, compare_op, true, *right),
            Written::Like { negated, expr, pattern, any: false, escape_char } => {
                Ok(not(negated, self.like("~~", *expr, *pattern, escape_char)?))
            }
            Written::ILike { negated, expr, pattern, any: false, escape_char } => {
                Ok(not(negated, self.like("~~*", *expr, *pattern, escape_char)?))
            }
            other => self.special_call(other),
        }
    }

    fn like(self, operator: &str, text: Written, pattern: Written, escape: Option<Box<Written>>) -> Checked<Expr> {
        let pattern = match escape {
            Some(escape) => Expr::call("like_escape", self.list(vec![pattern, *escape])?),
            None => self.expr(pattern)?,
        };
        Ok(Expr::Binary { operator: operator.to_owned(), left: self.boxed(text)?, right: Box::new(pattern) })
    }

    /// Flattens `a OR b OR ...` without recursion, so that a long list is not a deep tree.
    fn chain(self, mut left: Written, connective: BinaryOperator, right: Written) -> Checked<Expr> {
        let mut operands = vec![right];
        let first = loop {
            match left {
                Written::BinaryOp { left: earlier, op, right } if op == connective => {
                    operands.push(*right);
                    left = *earlier;
                }
                first => break first,
            }
        };
        operands.push(first);
        operands.reverse();
        let operands = self.list(operands)?;
        Ok(if connective == BinaryOperator::And { Expr::And(operands) } else { Expr::Or(operands) })
    }

    fn quantified(self, left: Written, op: BinaryOperator, all: bool, right: Written) -> Checked<Expr> {
        let set = match right {
            Written::Subquery(query) => Set::Select(self.query(*query)?),
            array => Set::Array(self.boxed(array)?),
        };
        Ok(Expr::Quantified { operator: operator(op)?, all, left: self.boxed(left)?, set })
    }

    fn access(self, root: Written, chain: Vec<ast::AccessExpr>) -> Checked<Expr> {
        let mut expr = self.expr(root)?;
        let mut subscripted = false;
        let bound = |bound| Ok::<_, SqlError>(self.optional(bound)?.map(Box::new));
        for link in chain {
            expr = match (expr, link) {
                (Expr::Name(Name { qualifier: None, name }), ast::AccessExpr::Dot(Written::Identifier(field))) => {
                    Expr::Name(Name { qualifier: Some(name), name: identifier(field)? })
                }
                (array, ast::AccessExpr::Subscript(subscript)) if !subscripted => {
                    subscripted = true;
                    match subscript {
                        ast::Subscript::Index { index } => {
                            Expr::Element { array: Box::new(array), index: self.boxed(index)? }
                        }
                        ast::Subscript::Slice { lower_bound, upper_bound, stride: None } => {
                            Expr::Slice { array: Box::new(array), low: bound(lower_bound)?, high: bound(upper_bound)? }
                        }
                        ast::Subscript::Slice { .. } => return Err(refuse_foreign("a slice")),
                    }
                }
                _ => {
                    return Err(unsupported("a field of a value, or a second subscript", "Arrays have one dimension."));
                }
            };
        }
        Ok(expr)
    }

    fn interval(self, interval: ast::Interval) -> Checked<Expr> {
        #[rustfmt::skip]
        let ast::Interval {
            value, leading_field: None, leading_precision: None, last_field: None, fractional_seconds_precision: None,
        } = interval else { return Err(unsupported("an interval with fields", "Write INTERVAL '1 day'.")) };
        Ok(Expr::Cast(self.boxed(*value)?, TypeName::plain("interval")))
    }
}

pub fn refuse_foreign(what: &str) -> SqlError {
    unsupported(format!("this form of {what}"), "Leave out its unusual clauses.")
}

/// `sqlparser` binds a sign less tightly than `^`, and other prefixes more tightly than `+`. PostgreSQL does the opposite
/// in both cases, and the tree no longer shows enough to mend that.
fn misread(what: &str, hint: &str) -> SqlError {
    unsupported(format_args!("{what} without parentheses"), hint)
}

/// Whether PostgreSQL would take what follows into the operand of a prefix such as `~` or `@`.
fn ends_in_loose_prefix(mut written: &Written) -> bool {
    loop {
        written = match written {
            Written::BinaryOp { right, .. } => right,
            Written::UnaryOp { op: UnaryOperator::Minus | UnaryOperator::Plus, expr } => expr,
            other => return matches!(other, Written::UnaryOp { .. }),
        };
    }
}

fn not(negated: bool, expr: Expr) -> Expr {
    if negated { Expr::Not(Box::new(expr)) } else { expr }
}

fn operator(op: BinaryOperator) -> Checked<String> {
    match op {
        BinaryOperator::PGCustomBinaryOperator(mut parts) => parts.pop().ok_or_else(|| refuse_foreign("OPERATOR")),
        op => Ok(op.to_string()),
    }
}

/// A bare word, which `sqlparser` takes for a column even if PostgreSQL reserves it.
fn word(ident: ast::Ident) -> Checked<Expr> {
    let keyword = ident.quote_style.is_none();
    let name = identifier(ident)?;
    match name.as_str() {
        "default" if keyword => Ok(Expr::Default),
        "current_schema" | "current_role" | "current_user" | "session_user" if keyword => Ok(Expr::call(&name, vec![])),
        "select" | "from" | "where" | "and" | "or" | "order" | "group" | "limit" | "then" | "else" | "when" | "end"
            if keyword =>
        {
            Err(syntax_error(format!("syntax error at or near \"{name}\"")))
        }
        _ => Ok(Expr::Name(Name::bare(name))),
    }
}

fn literal(value: ast::Value) -> Checked<Expr> {
    use ast::Value::{DollarQuotedString, EscapedStringLiteral, SingleQuotedString, UnicodeStringLiteral};
    match value {
        ast::Value::Null => Ok(Expr::Null),
        ast::Value::Boolean(truth) => Ok(Expr::Boolean(truth)),
        ast::Value::Number(digits, false) => Ok(Expr::Number(digits)),
        SingleQuotedString(text) | EscapedStringLiteral(text) | UnicodeStringLiteral(text) => Ok(Expr::String(text)),
        DollarQuotedString(quoted) => Ok(Expr::String(quoted.value)),
        ast::Value::Placeholder(text) => match text.strip_prefix('$').map(str::parse::<usize>) {
            Some(Ok(number @ 1..=PARAMETERS_MAX)) => Ok(Expr::Parameter(number - 1)),
            Some(Ok(_)) => Err(fail(sqlstate::UNDEFINED_PARAMETER, format!("there is no parameter {text}"))),
            _ => Err(syntax_error(format!("syntax error at or near \"{text}\""))),
        },
        other => {
            Err(unsupported(format!("the literal {:.80}", other.to_string()), "Write it as a string or a number."))
        }
    }
}
