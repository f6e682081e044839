//! What users' types add to expressions: the constraints of domains, and the functions on enums.

use tidemark_base::Access;
use tidemark_value::{CastContext, Function, Modifier, Type, UserType, Value};

use super::row_value::field_of;
use super::variable::Kind;
use super::{Binding, Compiler, Typed};
use crate::error::{Result, fail, sqlstate, too_complex};
use crate::plan::{Expr, Intrinsic, Literals, Operation, Slot};
use crate::syntax::parse_expression;
use crate::syntax::tree::TypeName;

/// A domain's check may cast to that very domain.
const CHECKS_NESTED_MAX: usize = 32;

/// Fails unless its default and its constraints compile.
pub fn check_domain(domain: UserType, access: &mut dyn Access) -> Result<Literals> {
    let mut compiler = Compiler::new(access);
    let stored = compiler.catalog.domain(domain)?;
    let default = compiler.domain_default(stored.of, Modifier::Domain(domain))?;
    let of = default.of;
    let mismatch = || {
        fail(
            sqlstate::DATATYPE_MISMATCH,
            format!("domain {} is of type {} but default expression is of type {of}", domain.shown, stored.of),
        )
    };
    let default = compiler.cast(default, stored.of, CastContext::Assignment)?.ok_or_else(mismatch)?;
    compiler.constrained(default, stored.of, Modifier::Domain(domain))?;
    Ok(compiler.unit.literals)
}

impl Compiler<'_> {
    pub fn resolve_type(&mut self, written: &TypeName) -> Result<(Type, Modifier)> {
        let (of, modifier) = self.catalog.resolve_type(written)?;
        self.bind_type(of, modifier);
        Ok((of, modifier))
    }

    pub fn bind_type(&mut self, of: Type, modifier: Modifier) {
        if let Some(user) = modifier.domain(of).map(|(domain, _)| domain).or(of.user()) {
            self.bind(|| Binding::Type(user.oid));
        }
    }

    /// What a column of this type gets if it has no default of its own.
    pub fn domain_default(&mut self, of: Type, modifier: Modifier) -> Result<Typed> {
        let source = match modifier.domain(of) {
            Some((domain, false)) => self.catalog.domain(domain)?.default,
            _ => None,
        };
        let Some(source) = source else { return Ok(Typed::constant(Value::Null, Type::Unknown)) };
        let written = parse_expression(&source)?;
        self.unbound(|it| {
            it.isolated(vec![], "DEFAULT expressions", |it| it.under_search_path(None, |it| it.expr(&written)))
        })
    }

    /// `value`, which fails unless it keeps the constraints of each domain in its type.
    pub fn constrained(&mut self, value: Expr, of: Type, modifier: Modifier) -> Result<Expr> {
        Ok(match self.domain_check(of, modifier)? {
            Some((slot, checked)) => Expr::Let(slot, Box::new([value, checked])),
            None => value,
        })
    }

    /// The same for the value in a new slot, if there is any constraint.
    pub fn domain_check(&mut self, of: Type, modifier: Modifier) -> Result<Option<(Slot, Expr)>> {
        if !has_domain(of, modifier) {
            return Ok(None);
        }
        let (slot, mut parts) = (self.allocate(1), Vec::new());
        self.unbound(|compiler| compiler.violations(slot, of, modifier, &mut parts))?;
        if parts.is_empty() {
            return Ok(None);
        }
        if self.is_copying {
            // The rows of a backup have passed once.
            let (operation, arguments) = (Operation::RestoresRows, vec![]);
            let restores = Intrinsic { operation, sequence: None, arguments, is_for_identity: false };
            parts.splice(..0, [Expr::Intrinsic(Box::new(restores)), Expr::Slot(slot)]);
        }
        parts.push(Expr::Slot(slot));
        Ok(Some((slot, Expr::Case(parts))))
    }

    /// Adds the arms of a `CASE` that fail for the value in `slot`.
    fn violations(&mut self, slot: Slot, of: Type, modifier: Modifier, parts: &mut Vec<Expr>) -> Result {
        let is_null = || Expr::Same(Box::new([Expr::Slot(slot), Expr::NULL]));
        if let Some((domain, false)) = modifier.domain(of) {
            let stored = self.catalog.domain(domain)?;
            if stored.not_null {
                let message = format!("domain {} does not allow null values", domain.shown);
                parts.extend([is_null(), Expr::Fail(fail(sqlstate::NOT_NULL_VIOLATION, message))]);
            }
            self.violations(slot, stored.of, stored.modifier, parts)?;
            for check in &stored.checks {
                let message = format!("value for domain {} violates check constraint \"{}\"", domain.shown, check.name);
                let holds = self.under_search_path(None, |it| it.domain_condition(&check.source, slot, of))?;
                let calls = holds.has_part(&|part| matches!(part, Expr::Call { .. }));
                let holds = if calls { Expr::Unscoped(Box::new(holds)) } else { holds };
                parts.extend([
                    Expr::Not(Box::new(holds)),
                    Expr::Fail(fail(sqlstate::CHECK_VIOLATION, message).with_constraint(&check.name)),
                ]);
            }
        } else if let Some(of) = of.element()
            && let Some((element, checked)) = self.domain_check(of, modifier)?
        {
            let operands = Box::new([Expr::Slot(slot), Expr::Settle(Box::new(checked))]);
            // It holds unless it fails.
            parts.extend([Expr::Not(Box::new(Expr::Quantified { all: true, element, operands })), Expr::NULL]);
        } else if let Some(shape) = of.shape() {
            let mut tests = vec![Expr::Not(Box::new(is_null()))];
            for (at, field) in shape.iter().enumerate().filter(|(_, it)| has_domain(it.of, it.modifier)) {
                let checked =
                    self.constrained(field_of(Expr::Slot(slot), of, at, field.of), field.of, field.modifier)?;
                tests.push(Expr::Settle(Box::new(checked)));
            }
            tests.push(Expr::Constant(false.into()));
            parts.extend([Expr::And(tests), Expr::NULL]);
        }
        Ok(())
    }

    /// A domain's check, on the value in `slot`.
    pub fn domain_condition(&mut self, source: &str, slot: Slot, of: Type) -> Result<Expr> {
        if self.domain_checks >= CHECKS_NESTED_MAX {
            return Err(too_complex().into());
        }
        let (written, mut value) = (parse_expression(source)?, self.place("value", of, Modifier::None));
        value.slot = slot;
        self.domain_checks += 1;
        let condition = self.isolated(vec![], "check constraints", |compiler| {
            compiler.declare("value", None, Kind::Scalar(value));
            compiler.expr_as(&written, Type::Bool, "CHECK")
        });
        self.domain_checks -= 1;
        condition
    }

    /// `enum_first`, `enum_last` or `enum_range`, for `arguments` of the enum `of`.
    pub fn enum_call(&mut self, name: &str, of: Type, mut arguments: Vec<Typed>) -> Result<Typed> {
        self.note_folded(None);
        let labels = of.user().map_or(&[][..], UserType::labels).iter().cloned().map(Value::Label);
        let (all, array) = (Vec::from_iter(labels), of.array()?);
        let end = match name {
            "enum_first" => all.first(),
            "enum_last" => all.last(),
            _ => {
                if arguments.len() == 1 {
                    arguments = vec![Typed::constant(Value::Null, of), Typed::constant(Value::Null, of)];
                }
                arguments.insert(0, Typed::constant(all, array));
                return self.builtin(name, Function::enum_range(of)?, arguments);
            }
        };
        let empty = || fail(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, format!("enum {of} contains no values"));
        Ok(Typed::new(end.cloned().map_or_else(|| Expr::Fail(empty()), Expr::Constant), of))
    }
}

pub fn has_domain(of: Type, modifier: Modifier) -> bool {
    of.has_part(modifier, &|_, modifier| matches!(modifier, Modifier::Domain(_)))
}

/// The enum that a call of one of the functions on enums is about, if it is such a call.
pub fn called_enum(name: &str, types: &[Type]) -> Option<Type> {
    let fits = matches!((name, types.len()), ("enum_first" | "enum_last", 1) | ("enum_range", 1 | 2));
    let of = types.iter().copied().find(|of| fits && of.is_enum())?;
    types.iter().all(|&other| other == of || other == Type::Unknown).then_some(of)
}
