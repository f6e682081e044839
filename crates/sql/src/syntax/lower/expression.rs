//! Lowers expressions other than calls.

use std::borrow::Cow;
use std::sync::Arc;

use pg_query::protobuf::{self as pg, AExprKind, BoolExprType, BoolTestType, NullTestType, SubLinkType, a_const::Val};
use pg_query::{Node, NodeEnum};

use super::names::{column_name, name, operator, type_name};
use super::{Lowering, each, inner, items, required, unexpected};
use crate::error::{Checked, fail, sqlstate, unsupported};
use crate::stack;
use crate::syntax::tree::{Expr, Set};

/// The wire protocol counts parameters in 16 bits.
const PARAMETERS_MAX: i32 = 65_535;

impl Lowering<'_> {
    pub fn expr(self, written: &Node) -> Checked<Expr> {
        let lowering = self.deeper(1)?;
        stack::with_stack(|| lowering.any_expr(written))
    }

    pub fn optional(self, written: &Option<Box<Node>>) -> Checked<Option<Expr>> {
        written.as_deref().map(|written| self.expr(written)).transpose()
    }

    pub fn list(self, written: &[Node]) -> Checked<Vec<Expr>> {
        let mut list = Vec::with_capacity(written.len());
        for one in written {
            list.push(self.expr(one)?);
        }
        Ok(list)
    }

    /// An operand that the grammar always sets.
    pub fn operand(self, written: &Option<Box<Node>>) -> Checked<Box<Expr>> {
        self.expr(required(written)?).map(Box::new)
    }

    pub fn constant(self, pg::AConst { val, location, isnull: _ }: &pg::AConst) -> Checked<Expr> {
        Ok(match val {
            None => Expr::Null,
            Some(Val::Boolval(truth)) => Expr::Boolean(truth.boolval),
            Some(Val::Ival(number)) => Expr::Number(self.literals.value(*location, number.ival.to_string().into())),
            Some(Val::Fval(number)) => Expr::Number(self.literals.value(*location, Cow::from(&number.fval))),
            Some(Val::Sval(text)) => Expr::String(self.literals.value(*location, Cow::from(&text.sval))),
            Some(Val::Bsval(_)) => return Err(unsupported("a bit string", "Write it as a string or a number.")),
        })
    }

    fn any_expr(self, written: &Node) -> Checked<Expr> {
        Ok(match inner(written)? {
            NodeEnum::AConst(constant) => self.constant(constant)?,
            NodeEnum::ColumnRef(column) => match column.fields.last().and_then(|last| last.node.as_ref()) {
                Some(NodeEnum::AStar(_)) if let [table @ .., _, _] = &column.fields[..] => {
                    Expr::Star(super::names::starred_table(&column.fields[..=table.len()])?)
                }
                Some(NodeEnum::AStar(_)) => return Err(unsupported("* in an expression", "Name the columns.")),
                _ => Expr::Name(column_name(&column.fields)?),
            },
            NodeEnum::ParamRef(parameter) => match parameter.number {
                number @ 1..=PARAMETERS_MAX => Expr::Parameter(number as usize - 1),
                number => return Err(fail(sqlstate::UNDEFINED_PARAMETER, format!("there is no parameter ${number}"))),
            },
            NodeEnum::SetToDefault(_) => Expr::Default,
            NodeEnum::AExpr(operation) => self.operation(operation)?,
            NodeEnum::BoolExpr(logic) => match (logic.boolop(), &logic.args[..]) {
                (BoolExprType::AndExpr, operands) => Expr::And(self.list(operands)?),
                (BoolExprType::OrExpr, operands) => Expr::Or(self.list(operands)?),
                (BoolExprType::NotExpr, [operand]) => not(true, self.expr(operand)?),
                _ => return Err(unexpected(written)),
            },
            NodeEnum::NullTest(test) if test.nulltesttype() == NullTestType::IsNull => {
                Expr::IsNull(self.operand(&test.arg)?)
            }
            NodeEnum::NullTest(test) => Expr::IsNotNull(self.operand(&test.arg)?),
            NodeEnum::BooleanTest(test) => {
                let (negated, truth) = match test.booltesttype() {
                    BoolTestType::IsTrue => (false, Some(true)),
                    BoolTestType::IsNotTrue => (true, Some(true)),
                    BoolTestType::IsFalse => (false, Some(false)),
                    BoolTestType::IsNotFalse => (true, Some(false)),
                    BoolTestType::IsUnknown => (false, None),
                    BoolTestType::IsNotUnknown => (true, None),
                    BoolTestType::Undefined => return Err(unexpected(written)),
                };
                not(negated, Expr::Is(self.operand(&test.arg)?, truth))
            }
            NodeEnum::TypeCast(cast) => Expr::Cast(self.operand(&cast.arg)?, type_name(required(&cast.type_name)?)?),
            NodeEnum::CollateClause(collate) => {
                check_collation(&collate.collname)?;
                *self.operand(&collate.arg)?
            }
            NodeEnum::CaseExpr(case) => Expr::Case {
                operand: self.optional(&case.arg)?.map(Box::new),
                arms: each!(case.args, CaseWhen)
                    .map(|arm| arm.and_then(|arm| Ok((*self.operand(&arm.expr)?, *self.operand(&arm.result)?))))
                    .collect::<Checked<_>>()?,
                otherwise: self.optional(&case.defresult)?.map(Box::new),
            },
            NodeEnum::RowExpr(row) => Expr::Row(self.list(&row.args)?),
            NodeEnum::AArrayExpr(array) => Expr::Array(self.list(&array.elements)?),
            NodeEnum::AIndirection(access) => self.access(access)?,
            NodeEnum::SubLink(link) => self.subquery(link)?,
            _ => self.any_call(written)?,
        })
    }

    fn operation(self, written: &pg::AExpr) -> Checked<Expr> {
        let pg::AExpr { name, lexpr, rexpr, kind: _, rexpr_list_start: _, rexpr_list_end: _, location: _ } = written;
        let (kind, operator) = (written.kind(), operator(name)?);
        if lexpr.is_none() {
            return Ok(Expr::Prefix { operator, operand: self.operand(rexpr)? });
        }
        let left = self.operand(lexpr)?;
        Ok(match kind {
            AExprKind::AexprOp => match (&*left, *self.operand(rexpr)?) {
                (Expr::Row(fields), Expr::Scalar(select)) => {
                    let (select, count) = (Arc::new(*select), fields.len());
                    let columns = (0..count).map(|index| Expr::ColumnOf { select: Arc::clone(&select), index, count });
                    Expr::Binary { operator, left, right: Box::new(Expr::Row(columns.collect())) }
                }
                (_, right) => Expr::Binary { operator, left, right: Box::new(right) },
            },
            AExprKind::AexprLike | AExprKind::AexprIlike | AExprKind::AexprSimilar => {
                let (negated, operator) = (operator.starts_with('!'), operator.trim_start_matches('!').to_owned());
                not(negated, Expr::Binary { operator, left, right: self.operand(rexpr)? })
            }
            AExprKind::AexprOpAny | AExprKind::AexprOpAll => {
                let (all, set) = (kind == AExprKind::AexprOpAll, Set::Array(self.operand(rexpr)?));
                Expr::Quantified { operator, all, left, set }
            }
            AExprKind::AexprIn => {
                let set = Set::List(self.list(items(required(rexpr)?)?)?);
                not(operator == "<>", Expr::Quantified { operator: "=".to_owned(), all: false, left, set })
            }
            AExprKind::AexprDistinct => Expr::IsDistinct(left, self.operand(rexpr)?),
            AExprKind::AexprNotDistinct => not(true, Expr::IsDistinct(left, self.operand(rexpr)?)),
            AExprKind::AexprNullif => Expr::call("nullif", vec![*left, *self.operand(rexpr)?]),
            AExprKind::AexprBetween | AExprKind::AexprNotBetween if let [low, high] = items(required(rexpr)?)? => {
                let (low, high) = (Box::new(self.expr(low)?), Box::new(self.expr(high)?));
                not(kind == AExprKind::AexprNotBetween, Expr::Between { operand: left, low, high })
            }
            _ => return Err(unsupported(operator, "Write BETWEEN least(a, b) AND greatest(a, b).")),
        })
    }

    fn subquery(self, written: &pg::SubLink) -> Checked<Expr> {
        let pg::SubLink { testexpr, oper_name, subselect, sub_link_type: _, sub_link_id: _, xpr: _, location: _ } =
            written;
        let select = self.query(inner(required(subselect)?)?)?;
        Ok(match written.sub_link_type() {
            SubLinkType::ExistsSublink => Expr::Exists(select),
            SubLinkType::ExprSublink => Expr::Scalar(select),
            SubLinkType::ArraySublink => Expr::ArrayOf(select),
            kind @ (SubLinkType::AnySublink | SubLinkType::AllSublink) => Expr::Quantified {
                // `IN` has no operator.
                operator: if oper_name.is_empty() { "=".to_owned() } else { operator(oper_name)? },
                all: kind == SubLinkType::AllSublink,
                left: self.operand(testexpr)?,
                set: Set::Select(select),
            },
            _ => return Err(unsupported("this kind of subquery", "Use EXISTS, IN or a join.")),
        })
    }

    fn access(self, pg::AIndirection { arg, indirection }: &pg::AIndirection) -> Checked<Expr> {
        let lowering = self.deeper(indirection.len().saturating_sub(1))?;
        let mut value = lowering.operand(arg)?;
        for link in indirection {
            value = Box::new(match inner(link)? {
                NodeEnum::String(field) => Expr::Field(value, field.sval.clone()),
                NodeEnum::AIndices(subscript) => {
                    let pg::AIndices { is_slice, lidx, uidx } = &**subscript;
                    let bound = |bound| lowering.optional(bound).map(|bound| bound.map(Box::new));
                    match is_slice {
                        true => Expr::Slice { array: value, low: bound(lidx)?, high: bound(uidx)? },
                        false => Expr::Element { array: value, index: lowering.operand(uidx)? },
                    }
                }
                _ => return Err(unsupported(".* in an expression", "Name the fields.")),
            });
        }
        Ok(*value)
    }
}

/// Accepts the names of the one collation that there is.
pub fn check_collation(written: &[Node]) -> Checked<()> {
    match name(written)?.name.as_str() {
        "C" | "POSIX" | "default" => Ok(()),
        _ => Err(unsupported("a collation other than \"C\"", "Text always compares as bytes.")),
    }
}

fn not(negated: bool, expr: Expr) -> Expr {
    if negated { Expr::Not(Box::new(expr)) } else { expr }
}
