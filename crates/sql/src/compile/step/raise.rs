//! `RAISE`, and `ASSERT`, which is a `RAISE` under a condition.

use tidemark_value::Type;

use super::{Body, plain_target};
use crate::error::{Result, sqlstate};
use crate::plan::{Raise, Step};
use crate::syntax::procedure_tree::{self as tree, Level};
use crate::syntax::tree::{Expr as Written, TypeName};

impl Body<'_, '_> {
    pub(super) fn raise(&mut self, written: &tree::Raise) -> Result<Step> {
        let arguments =
            written.arguments.iter().map(|argument| self.lazy_expr(|body| Ok(body.compiler.settled(argument)?.expr)));
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        let severity = match written.level {
            Level::Exception => None,
            Level::Notice(severity) => Some(severity),
            // Its arguments are still evaluated.
            Level::Unseen => {
                let (unused, label) = (self.compiler.allocate(1), self.enclosing.len());
                let body = arguments.into_iter().map(|argument| Step::Assign(plain_target(unused), argument)).collect();
                return Ok(Step::Block { label, body });
            }
        };
        let mut option =
            |option: &Option<Written>| option.as_ref().map(|option| self.value(option, Type::Text)).transpose();
        let (code, message) = (option(&written.code)?, option(&written.message)?);
        let (detail, hint) = (option(&written.detail)?, option(&written.hint)?);
        let [table, column, constraint] = written.names.each_ref().map(option);
        Ok(Step::Raise(Box::new(Raise {
            severity,
            format: written.format.clone(),
            arguments,
            code,
            message,
            detail,
            hint,
            names: [table?, column?, constraint?],
        })))
    }

    pub(super) fn assert(&mut self, condition: &Written, message: Option<&Written>) -> Result<Step> {
        let literal = |text: &str| Written::String(text.to_owned());
        let as_text = |written: &Written| Written::Cast(Box::new(written.clone()), TypeName::plain("text"));
        let messages = message.map(as_text).into_iter().chain([literal("assertion failed")]).collect();
        let (code, message) =
            (Some(literal(sqlstate::ASSERT_FAILURE.as_str())), Some(Written::call("coalesce", messages)));
        let raise = self.raise(&tree::Raise { code, message, ..Default::default() })?;
        Ok(Step::If { arms: vec![(self.value(condition, Type::Bool)?, vec![])], otherwise: vec![raise] })
    }
}
