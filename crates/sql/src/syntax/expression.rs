//! Lowers expressions, turning each special form into the operator or function that PostgreSQL turns it into.

use sqlparser::ast::{self, BinaryOperator, Expr as Written, UnaryOperator};

use super::DEPTH_MAX;
use super::cursor::{identifier, qualified};
use super::tree::{Call, Expr, Name, Set, TypeName};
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
        stack::with_room(|| inner.structure(written))
    }

    pub fn optional(self, written: Option<Written>) -> Checked<Option<Expr>> {
        written.map(|written| self.expr(written)).transpose()
    }

    pub fn list(self, written: Vec<Written>) -> Checked<Vec<Expr>> {
        written.into_iter().map(|written| self.expr(written)).collect()
    }

    pub fn arguments(self, written: Vec<ast::FunctionArg>) -> Checked<Vec<Expr>> {
        let lower = |argument| match argument {
            ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(expr)) => self.expr(expr),
            ast::FunctionArg::Unnamed(_) => Err(refuse_foreign("an argument")),
            _ => Err(unsupported("a named argument here", "Pass the arguments in order.")),
        };
        written.into_iter().map(lower).collect()
    }

    fn named_argument(self, written: ast::FunctionArg) -> Checked<(String, Expr)> {
        match written {
            ast::FunctionArg::ExprNamed {
                name: Written::Identifier(name),
                arg: ast::FunctionArgExpr::Expr(value),
                operator: ast::FunctionArgOperator::RightArrow | ast::FunctionArgOperator::Assignment,
            } => Ok((identifier(name)?, self.expr(value)?)),
            _ => Err(refuse_foreign("an argument")),
        }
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

    /// Functions with a syntax of their own.
    fn special_call(self, written: Written) -> Checked<Expr> {
        use ast::{CeilFloorKind::DateTimeField as Unit, DateTimeField::NoDateTime};
        let text = |text: String| Written::value(ast::Value::SingleQuotedString(text));
        let (function, arguments) = match written {
            Written::Ceil { expr, field: Unit(NoDateTime) } => ("ceil", vec![*expr]),
            Written::Floor { expr, field: Unit(NoDateTime) } => ("floor", vec![*expr]),
            Written::Position { expr, r#in } => ("position", vec![*r#in, *expr]),
            Written::Extract { field, expr, syntax: ast::ExtractSyntax::From } => {
                ("extract", vec![text(field.to_string().trim_matches('\'').to_ascii_lowercase()), *expr])
            }
            Written::AtTimeZone { timestamp, time_zone } => ("timezone", vec![*time_zone, *timestamp]),
            Written::Substring { expr, substring_from, substring_for, shorthand, special: _ } => {
                let from =
                    substring_from.map_or(Written::value(ast::Value::Number("1".to_owned(), false)), |from| *from);
                let arguments = [*expr, from].into_iter().chain(substring_for.map(|count| *count));
                (if shorthand { "substr" } else { "substring" }, arguments.collect())
            }
            Written::Overlay { expr, overlay_what, overlay_from, overlay_for } => {
                let arguments = [expr, overlay_what, overlay_from].into_iter().chain(overlay_for);
                ("overlay", arguments.map(|argument| *argument).collect())
            }
            Written::Trim { trim_where, trim_what, expr, trim_characters } => {
                let function = match trim_where {
                    Some(ast::TrimWhereField::Leading) => "ltrim",
                    Some(ast::TrimWhereField::Trailing) => "rtrim",
                    Some(ast::TrimWhereField::Both) | None => "btrim",
                };
                let arguments = [expr].into_iter().chain(trim_what).map(|argument| *argument);
                (function, arguments.chain(trim_characters.into_iter().flatten()).collect())
            }
            other => {
                let what = format!("the expression {:.80}", other.to_string());
                return Err(unsupported(what, "Write it with plain operators and functions."));
            }
        };
        Ok(Expr::call(function, self.list(arguments)?))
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
        Ok(Expr::Cast(self.boxed(*value)?, TypeName { name: "interval".to_owned(), modifiers: vec![], array: false }))
    }

    fn function(self, function: ast::Function) -> Checked<Expr> {
        #[rustfmt::skip]
        let ast::Function {
            name: written, args, within_group, filter, over,
            uses_odbc_syntax: false, parameters: ast::FunctionArguments::None, null_treatment: None,
        } = function else { return Err(refuse_foreign("a call")) };
        if over.is_some() || !within_group.is_empty() {
            return Err(unsupported("a window function or WITHIN GROUP", "Use GROUP BY, or a loop in a function."));
        }
        let (name, filter) = (name(written)?, self.optional(filter.map(|filter| *filter))?);
        let mut call =
            Call { name, arguments: vec![], named: vec![], star: false, distinct: false, filter, order_by: vec![] };
        match args {
            ast::FunctionArguments::None => {}
            ast::FunctionArguments::Subquery(query) if call.name.name == "array" => {
                return Ok(Expr::ArrayOf(self.query(*query)?));
            }
            ast::FunctionArguments::Subquery(_) => return Err(syntax_error("syntax error at or near \"SELECT\"")),
            ast::FunctionArguments::List(ast::FunctionArgumentList { duplicate_treatment, mut args, clauses }) => {
                call.distinct = duplicate_treatment == Some(ast::DuplicateTreatment::Distinct);
                call.star = matches!(args[..], [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Wildcard)]);
                while let Some(last) = args.pop_if(|last| !matches!(last, ast::FunctionArg::Unnamed(_))) {
                    call.named.push(self.named_argument(last)?);
                }
                call.arguments = if call.star { vec![] } else { self.arguments(args)? };
                for clause in clauses {
                    let ast::FunctionArgumentClause::OrderBy(keys) = clause else {
                        return Err(refuse_foreign("a call"));
                    };
                    call.order_by = self.order(keys)?;
                }
            }
        }
        Ok(if call.name == Name::bare("row") && call.named.is_empty() {
            Expr::Row(call.arguments)
        } else {
            Expr::Call(Box::new(call))
        })
    }
}

pub fn refuse_foreign(what: &str) -> SqlError {
    unsupported(format!("this form of {what}"), "Leave out its unusual clauses.")
}

pub fn name(written: ast::ObjectName) -> Checked<Name> {
    let part = |part| match part {
        ast::ObjectNamePart::Identifier(ident) => identifier(ident),
        ast::ObjectNamePart::Function(_) => Err(refuse_foreign("a name")),
    };
    qualified(written.0.into_iter().map(part).collect::<Checked<_>>()?)
}

/// `sqlparser` has a variant for each spelling of each dialect's types, so this goes by how they print.
pub fn type_name(written: &ast::DataType) -> Checked<TypeName> {
    use ast::ArrayElemTypeDef::{Qualified, SquareBracket};
    if let ast::DataType::Array(SquareBracket(element, _) | Qualified(element, _)) = written {
        if matches!(**element, ast::DataType::Array(_)) {
            return Err(unsupported("an array of arrays", "Arrays have one dimension."));
        }
        return Ok(TypeName { array: true, ..type_name(element)? });
    }
    let text = written.to_string().to_ascii_lowercase().replace('"', "");
    let text = text.strip_prefix("pg_catalog.").unwrap_or(&text);
    let Some((head, (modifiers, tail))) =
        text.split_once('(').and_then(|(head, rest)| Some((head, rest.split_once(')')?)))
    else {
        return Ok(TypeName { name: text.to_owned(), modifiers: vec![], array: false });
    };
    let modifiers = modifiers.split(',').map(|modifier| modifier.trim().parse()).collect::<Result<_, _>>();
    let modifiers = modifiers.map_err(|_| syntax_error("invalid type modifier"))?;
    Ok(TypeName { name: format!("{head}{tail}"), modifiers, array: false })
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
