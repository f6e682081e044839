//! Operations on constants that fail, such as `1 / 0`.
//!
//! PostgreSQL computes them when it plans, so the statement fails even if no row reaches them. But it first drops some parts,
//! and which ones depends on its planner. Here such an operation stays in the plan, and gives its own error if it is reached.
//! A statement that gets by without that is refused, unless the operation is in a part that PostgreSQL surely drops.

use tidemark_value::{SqlError, Type};

use super::{Compiler, Typed};
use crate::Column;
use crate::error::{Result, unsupported};
use crate::plan::{Data, Expr};
use crate::syntax::tree::{self, Expr as Written};

impl Compiler<'_> {
    /// A whole statement. The rest is as for [`Self::data`].
    pub fn statement(&mut self, written: &tree::Data, hints: &[Type]) -> Result<(Data, Option<Vec<Column>>)> {
        Ok(match self.with_own_constants(|compiler| compiler.data(written, hints))? {
            ((data, columns), Some(refusal)) => (Data::Refused(Box::new(data), refusal), columns),
            (compiled, None) => compiled,
        })
    }

    /// Also returns the refusal that the constants of this part call for. They do not count for what is around it.
    pub fn with_own_constants<T>(
        &mut self,
        compile: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, Option<SqlError>)> {
        let outer = self.constant_refusal.take();
        let compiled = compile(self);
        let own = std::mem::replace(&mut self.constant_refusal, outer);
        Ok((compiled?, own))
    }

    /// Compiles a part whose constants do not count if it `is_dropped`.
    pub fn part<T>(&mut self, is_dropped: bool, compile: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if is_dropped { Ok(self.with_own_constants(compile)?.0) } else { compile(self) }
    }

    /// Our own limits and refusals are no reason for PostgreSQL to fail.
    pub fn note_failed_constant(&mut self, error: &SqlError) {
        if self.constant_refusal.is_none() && !["0A", "5"].iter().any(|class| error.code.as_str().starts_with(class)) {
            let what = format!("an operation on constants that fails ({error}) in a part that no row reaches");
            self.constant_refusal = Some(unsupported(what, "Correct it, or leave it out."));
        }
    }

    /// The operands of `OR` if `decisive` is true, else of `AND`.
    pub fn conditions(&mut self, written: &[Written], construct: &str, decisive: bool) -> Result<Vec<Expr>> {
        let (mut conditions, mut is_decided) = (Vec::new(), false);
        for written in written {
            let condition = self.part(is_decided, |compiler| compiler.expr_as(written, Type::Bool, construct))?;
            is_decided |= condition.known_value().is_some_and(|value| value.as_bool() == Some(decisive));
            conditions.push(condition);
        }
        Ok(conditions)
    }

    /// The arguments of `COALESCE`.
    pub fn alternatives(&mut self, written: &[Written]) -> Result<Vec<Typed>> {
        let (mut alternatives, mut is_decided) = (Vec::new(), false);
        for written in written {
            let alternative = self.part(is_decided, |compiler| compiler.expr(written))?;
            is_decided |= alternative.expr.known_value().is_some_and(|value| !value.is_null());
            alternatives.push(alternative);
        }
        Ok(alternatives)
    }
}
