//! Lowers calls of functions, those with a syntax of their own included.

use sqlparser::ast::{self, Expr as Written};

use super::expression::{Lowering, refuse_foreign};
use super::names::{identifier, name};
use super::tree::{Call, Expr, Name};
use crate::error::{Checked, syntax_error, unsupported};

impl Lowering {
    pub fn arguments(self, written: Vec<ast::FunctionArg>) -> Checked<Vec<Expr>> {
        let lower = |argument| match argument {
            ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(expr)) => self.expr(expr),
            ast::FunctionArg::Unnamed(_) => Err(refuse_foreign("an argument")),
            _ => Err(unsupported("a named argument here", "Pass the arguments in order.")),
        };
        written.into_iter().map(lower).collect()
    }

    pub fn function(self, function: ast::Function) -> Checked<Expr> {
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

    /// Functions with a syntax of their own.
    pub fn special_call(self, written: Written) -> Checked<Expr> {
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
}
