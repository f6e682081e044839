//! The PL/pgSQL that we support.

use std::sync::Arc;

use super::tree::{Data, Expr, Name, Select, TypeName};
use crate::Severity;

/// Each is shared with the plans that [compile it late](crate::compile::Late).
pub type Steps = Vec<Arc<Step>>;

#[derive(Clone, Debug, PartialEq)]
pub struct Block {
    pub label: Option<String>,
    pub declarations: Vec<Declaration>,
    pub body: Steps,
    pub handlers: Vec<Handler>,
    /// `#variable_conflict use_column`, before the outermost.
    pub columns_win: bool,
    /// Roughly the memory that the outermost takes, with all that is in it.
    pub bytes: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Handler {
    /// Each is a name in lower case, or a code.
    pub conditions: Vec<String>,
    pub body: Steps,
}

/// What follows `EXECUTE`. DDL is one whose text is a constant.
#[derive(Clone, Debug, PartialEq)]
pub struct Command {
    pub text: Expr,
    pub arguments: Vec<Expr>,
    /// Set for a `CREATE TABLE AS` that is written out, whose query is like any other in the function.
    pub sees_variables: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Diagnostic {
    RowCount,
    /// A field of the error that is being handled, by its place in [`Self::CAUGHT`].
    Caught(usize),
}

impl Diagnostic {
    pub const CAUGHT: [&str; 8] = [
        "returned_sqlstate",
        "message_text",
        "pg_exception_detail",
        "pg_exception_hint",
        "pg_exception_context",
        "table_name",
        "column_name",
        "constraint_name",
    ];
}

impl Block {
    /// Whether it has `EXECUTE` or DDL, at any depth.
    pub fn is_dynamic(&self) -> bool {
        self.all_steps().any(|step| {
            matches!(
                step,
                Step::Execute { .. } | Step::ReturnExecuted(_) | Step::Loop { head: LoopHead::Executed { .. }, .. }
            )
        })
    }

    fn all_steps(&self) -> impl Iterator<Item = &Step> {
        let mut due = Vec::from_iter(self.own_steps());
        std::iter::from_fn(move || {
            let step = &**due.pop()?;
            match step {
                Step::Block(block) => due.extend(block.own_steps()),
                Step::Loop { body, .. } => due.extend(body),
                Step::If { arms, otherwise, .. } => {
                    due.extend(arms.iter().map(|(_, body)| body).chain(otherwise).flatten())
                }
                _ => {}
            }
            Some(step)
        })
    }

    fn own_steps(&self) -> impl Iterator<Item = &Arc<Step>> {
        self.handlers.iter().flat_map(|handler| &handler.body).chain(&self.body)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Declaration {
    pub name: String,
    pub kind: Declared,
    pub constant: bool,
    pub not_null: bool,
    pub initial: Option<Expr>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Declared {
    Type(TypeName),
    /// `variable%TYPE` or `table.column%TYPE`.
    TypeOf(Name),
    /// `table%ROWTYPE`.
    RowOf(Name),
    Record,
    /// `ALIAS FOR` a parameter or a variable.
    Alias(Expr),
}

#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "a body has few steps")]
pub enum Step {
    Block(Block),
    Assign {
        target: Name,
        index: Option<Expr>,
        value: Expr,
    },
    Run {
        statement: Data,
        into: Option<Destination>,
    },
    Perform(Box<Select>),
    /// `IF`, and `CASE`, which fails without an `ELSE`.
    If {
        operand: Option<Expr>,
        arms: Vec<(Vec<Expr>, Steps)>,
        otherwise: Option<Steps>,
    },
    Loop {
        label: Option<String>,
        head: LoopHead,
        body: Steps,
    },
    /// `EXIT`, or `CONTINUE` if `again`.
    Leave {
        again: bool,
        label: Option<String>,
        condition: Option<Expr>,
    },
    Return(Option<Expr>),
    ReturnNext(Option<Expr>),
    ReturnQuery(Data),
    Raise(Raise),
    Assert {
        condition: Expr,
        message: Option<Expr>,
    },
    Diagnostics(Vec<(Name, Diagnostic)>),
    Execute {
        command: Command,
        into: Option<Destination>,
    },
    ReturnExecuted(Command),
    Call(Box<super::tree::Call>),
    RaiseAgain,
    Nothing,
}

/// What follows `INTO`.
#[derive(Clone, Debug, PartialEq)]
pub struct Destination {
    pub targets: Vec<Name>,
    pub strict: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum LoopHead {
    While(Expr),
    Integers { variable: String, reverse: bool, from: Expr, to: Expr, by: Option<Expr> },
    Rows { targets: Vec<Name>, statement: Data },
    Elements { target: Name, array: Expr },
    Executed { targets: Vec<Name>, command: Command },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Level {
    #[default]
    Exception,
    Notice(Severity),
    /// `DEBUG` and `LOG`, which no client is sent.
    Unseen,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Raise {
    pub level: Level,
    /// The parts of the format between its `%` signs: one more than there are arguments, or none without a format.
    pub format: Vec<String>,
    pub arguments: Vec<Expr>,
    pub code: Option<Expr>,
    pub message: Option<Expr>,
    pub detail: Option<Expr>,
    pub hint: Option<Expr>,
    /// `TABLE`, `COLUMN` and `CONSTRAINT`.
    pub names: [Option<Expr>; 3],
}
