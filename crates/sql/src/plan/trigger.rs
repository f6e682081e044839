//! The triggers that a write fires.

use std::sync::Arc;

use tidemark_value::Shape;

use super::{Expr, Slot};
use crate::catalog::Event;

/// The first arguments of a trigger's function, which differ between its calls: `NEW`, `OLD` and the two transition tables.
pub const TRIGGER_ROWS: usize = 4;

#[derive(Clone)]
pub struct Triggers {
    /// In the order of their names. A trigger is here once for each of its events that the write may bring about.
    pub firings: Vec<Arc<Firing>>,
    /// Of the table's rows, with the column of each field.
    pub shape: Shape,
    pub columns: Vec<usize>,
    /// Where the conditions find `NEW`. `OLD` follows it.
    pub new_row: Slot,
}

pub struct Firing {
    pub event: Event,
    pub is_before: bool,
    pub is_for_each_row: bool,
    pub has_transitions: bool,
    pub condition: Option<Expr>,
    pub callee: usize,
    /// The columns that it may assign, if it fires before each row of an update.
    pub may_set: Vec<usize>,
    /// The function's other arguments, which are the `TG_` variables.
    pub facts: Vec<tidemark_value::Value>,
}

impl Triggers {
    pub fn of(&self, event: Event, is_before: bool, is_for_each_row: bool) -> impl Iterator<Item = &Arc<Firing>> {
        let wanted = (event, is_before, is_for_each_row);
        self.firings.iter().filter(move |it| (it.event, it.is_before, it.is_for_each_row) == wanted)
    }
}

/// What a trigger's function is compiled for.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Attachment {
    pub table: String,
    pub old_table: Option<String>,
    pub new_table: Option<String>,
}
