//! Compiled functions. Both languages come down to the same few steps.

use std::sync::Arc;
use tidemark_value::Shape;
use tidemark_value::{SqlState, Type};

use tidemark_value::{Cast, Modifier, SqlError};

use super::{Data, Expr, Slot, Unit};
use crate::Severity;
use crate::role::Requirement;

/// A frame starts with the input arguments, in order.
pub struct Routine {
    /// How an error's context names it.
    pub title: String,
    /// What a role needs in order to call it.
    pub execution: Requirement,
    pub is_definer: bool,
    /// The search path that holds while it runs, and for all that it calls. None is the session's.
    pub search_path: Option<Arc<str>>,
    pub strict: bool,
    /// Whether its statements see what was written since the calling statement began.
    pub volatile: bool,
    pub returns_set: bool,
    /// Whether it is a SQL function whose result is that of a query that calls functions. In a select list, PostgreSQL runs
    /// that query only for as long as rows are wanted.
    pub calls_lazily: bool,
    /// Where the result is when it returns, unless that is a set.
    pub results: Vec<Slot>,
    /// Their names and types, by which several become one row.
    pub shape: Shape,
    pub body: Vec<Step>,
    pub unit: Unit,
}

pub enum Step {
    Assign(Target, Expr),
    /// `array[index] := element`, with those three in order.
    AssignElement(Box<(Target, [Expr; 3])>),
    /// Runs a statement, and assigns its first row, or NULLs.
    Run(Box<Rows>, RowsAllowed),
    If {
        arms: Vec<(Expr, Vec<Step>)>,
        otherwise: Vec<Step>,
    },
    /// `label` is unique among the blocks and loops around it.
    Block {
        label: usize,
        body: Vec<Step>,
    },
    Loop {
        label: usize,
        head: Box<Head>,
        body: Vec<Step>,
    },
    Exit(usize),
    Continue(usize),
    Return,
    /// Adds the row in these slots to the set that the function returns.
    Emit(Vec<Slot>),
    Raise(Box<Raise>),
    Fail(SqlError),
    Attempt(Box<Attempt>),
    /// Raises the error that was [caught](Attempt::caught) into these slots.
    RaiseAgain(Slot),
    Execute(Box<Dynamic>, RowsAllowed),
    Late(Box<crate::compile::Late>),
}

/// An error's code, message, detail, hint, context, table, column and constraint.
pub const CAUGHT_FIELDS: usize = 8;

/// The body of a block that has an `EXCEPTION` clause.
pub struct Attempt {
    pub body: Vec<Step>,
    pub handlers: Vec<Handler>,
    /// The first of the [`CAUGHT_FIELDS`]. The slot after them says whether a `RAISE` gave the error.
    pub caught: Slot,
}

pub struct Handler {
    /// None is `OTHERS`.
    pub conditions: Vec<Option<SqlState>>,
    pub body: Vec<Step>,
}

/// The statements of an `EXECUTE`.
pub struct Dynamic {
    pub text: Expr,
    pub arguments: Vec<Expr>,
    pub types: Vec<Type>,
    /// What its text may name besides the catalog.
    pub visible: Option<Box<crate::compile::Visible>>,
    pub taking: Taking,
    pub row_count: Slot,
}

/// Where a row goes whose columns are not known beforehand.
pub enum Taking {
    /// To a `record`.
    Whole(Slot),
    /// Each target is for values of that type. Unless it `is_exact`, others are cast.
    Columns { targets: Vec<Taker>, is_exact: bool },
}

pub struct Taker {
    pub of: Type,
    pub target: Target,
    /// For a column that has this modifier already, if such a one is not checked again. An outer join may have made it NULL.
    pub of_same_domain: Option<(Modifier, Target)>,
}

impl Taking {
    pub fn takes_any(&self) -> bool {
        !matches!(self, Self::Columns { targets, .. } if targets.is_empty())
    }
}

/// How many rows a statement in a function may give without failing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RowsAllowed {
    Any,
    /// `RETURNING ... INTO`
    AtMostOne,
    /// `INTO STRICT`
    ExactlyOne,
}

/// A variable, with what must be done to a value on its way in.
pub struct Target {
    pub slot: Slot,
    pub cast: Option<Cast>,
    pub modifier: Modifier,
    /// Its name, if it is declared NOT NULL.
    pub not_null: Option<String>,
    /// Set if it is a field of the row in the slot: its place, in a row of this shape.
    pub field: Option<(usize, Shape)>,
    /// The constraints of its domains, on the value in this other slot.
    pub check: Option<Box<(Slot, Expr)>>,
}

/// A statement, and the variables that its rows go to.
pub struct Rows {
    pub statement: Data,
    /// True if a record that the statement names has no row with those fields.
    pub lacks_record: Option<Expr>,
    pub targets: Vec<Target>,
    /// If the targets are a record's fields: the record's slot, and the number of this shape.
    pub shape: Option<(Slot, i64)>,
    pub found: Slot,
    pub row_count: Slot,
}

pub enum Head {
    While(Expr),
    /// The bounds are the first, the last and the step.
    Integers {
        variable: Slot,
        reverse: bool,
        bounds: [Expr; 3],
        found: Slot,
    },
    /// The statement runs to its end before the first turn.
    Rows(Box<Rows>, Fetching),
    /// A query that calls a user's function, and so runs only as far as the loop gets.
    Cursor(Box<Rows>),
    /// With the slot of `FOUND`. It goes like one of those two.
    Executed(Dynamic, Slot, Fetching),
    Elements {
        target: Target,
        array: Expr,
        found: Slot,
    },
}

/// Which of its rows a loop gets if its statement fails.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fetching {
    /// `FOR`: those that PostgreSQL would have fetched by then.
    InBatches,
    /// `RETURN QUERY`: all.
    AsMade,
}

pub struct Raise {
    /// None for an error.
    pub severity: Option<Severity>,
    pub format: Vec<String>,
    pub arguments: Vec<Expr>,
    pub code: Option<Expr>,
    pub message: Option<Expr>,
    pub detail: Option<Expr>,
    pub hint: Option<Expr>,
    /// Of the table, the column and the constraint.
    pub names: [Option<Expr>; 3],
}
