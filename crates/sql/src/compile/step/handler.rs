//! `EXCEPTION`, and the steps that ask about the error which is being handled.

use tidemark_value::{Modifier, SqlState, Type};

use super::Body;
use crate::compile::variable::{Kind, Place};
use crate::error::{Result, fail, sqlstate};
use crate::plan::{Attempt, CAUGHT_FIELDS, Expr, Handler, Slot, Step};
use crate::syntax::procedure_tree::{self as tree, Diagnostic};
use crate::syntax::tree::Name;

impl Body<'_, '_> {
    /// `body`, whose writes are undone if it fails in a way that one of the `written` handlers takes.
    pub(super) fn attempt(&mut self, body: Vec<Step>, written: &[tree::Handler]) -> Result<Step> {
        let caught = self.compiler.allocate(CAUGHT_FIELDS + 1);
        for (name, slot) in [("sqlstate", caught), ("sqlerrm", caught + 1)] {
            let place = Place { slot, constant: true, ..self.compiler.place(name, Type::Text, Modifier::None) };
            self.compiler.declare(name, None, Kind::Scalar(place));
        }
        let outer = self.caught.replace(caught);
        let handler = |written: &tree::Handler| {
            let code = |name: &String| {
                let unknown =
                    || fail(sqlstate::UNDEFINED_OBJECT, format!("unrecognized exception condition \"{name}\""));
                let code = SqlState::parse(name).or_else(|| SqlState::from_condition(name));
                (name != "others").then(|| code.ok_or_else(unknown)).transpose()
            };
            Ok(Handler {
                conditions: written.conditions.iter().map(code).collect::<Result<_, _>>()?,
                body: self.steps(&written.body)?,
            })
        };
        let handlers = written.iter().map(handler).collect::<Result<_>>()?;
        self.caught = outer;
        Ok(Step::Attempt(Box::new(Attempt { body, handlers, caught })))
    }

    /// `RAISE` by itself.
    pub(super) fn raise_again(&self) -> Step {
        self.caught.map_or_else(|| outside_handler("RAISE without parameters"), Step::RaiseAgain)
    }

    pub(super) fn diagnostic(&mut self, name: &Name, item: Diagnostic) -> Result<Step> {
        let read = |slot: Slot, otherwise: tidemark_value::Value| {
            Expr::Coalesce(vec![Expr::Slot(slot), Expr::Constant(otherwise)])
        };
        let (value, of) = match (item, self.caught) {
            (Diagnostic::RowCount, _) => (read(self.row_count, 0.into()), Type::Int8),
            (Diagnostic::Caught(field), Some(caught)) => (read(caught + field, "".into()), Type::Text),
            (Diagnostic::Caught(_), None) => return Ok(outside_handler("GET STACKED DIAGNOSTICS")),
        };
        Ok(Step::Assign(self.compiler.target(&self.compiler.assignable(name)?, of)?, value))
    }
}

fn outside_handler(what: &str) -> Step {
    let code = sqlstate::STACKED_DIAGNOSTICS_ACCESSED_WITHOUT_ACTIVE_HANDLER;
    Step::Fail(fail(code, format!("{what} cannot be used outside an exception handler")))
}
