//! Compiled `INSERT`, `UPDATE` and `DELETE`.

use std::sync::Arc;

use super::{Expr, Input, NumberUse, Reach, References, Scan, Select, Slot};
use crate::catalog::Table;

#[derive(Clone)]
pub struct Write {
    pub table: Arc<Table>,
    /// Where the row is: first the old one, then the new. `_version` follows its last column.
    pub row: Slot,
    pub kind: WriteKind,
    /// In the order of the table's, and then of its rules on trial.
    pub checks: Vec<Expr>,
    /// The generated columns that it may compute.
    pub generations: Vec<(usize, Expr)>,
    pub references: Option<Box<References>>,
    pub triggers: Option<Box<super::Triggers>>,
    pub returning: Vec<Expr>,
    pub returned_numbers: Vec<NumberUse>,
    pub memos: Vec<Slot>,
    /// As [`Select::outline`].
    pub outline: usize,
    pub reaches: Vec<Reach>,
    /// Whether a user's function or `currval` must see each row done before the next is worked out.
    pub row_by_row: bool,
    /// Whether it leaves alone a row that another part of its statement has written, as writes in `WITH` do.
    pub skips_written: bool,
    /// See [`super::Data::keeps_snapshot`].
    pub keeps_snapshot: bool,
}

#[derive(Clone)]
pub enum WriteKind {
    Insert(Insert),
    Update(Scan, Change),
    Delete(Scan, Option<Expr>),
    Joined(Box<JoinedWrite>),
}

/// `UPDATE ... FROM` or `DELETE ... USING`.
#[derive(Clone)]
pub struct JoinedWrite {
    /// The table that is written is one of them.
    pub inputs: Vec<Input>,
    /// All that the inputs fill.
    pub slots: Vec<Slot>,
    /// None for a delete. Its condition is in the join.
    pub change: Option<Change>,
}

/// For each row of a join, the first clause that applies may write one row.
#[derive(Clone)]
pub struct Merge {
    pub table: Arc<Table>,
    /// Where the join puts the table's row. Its `_version` is NULL if there is none.
    pub row: Slot,
    pub inputs: Vec<Input>,
    pub clauses: Vec<MergeClause>,
    pub memos: Vec<Slot>,
    pub outline: usize,
    pub reaches: Vec<Reach>,
}

#[derive(Clone)]
pub struct MergeClause {
    pub is_for_matched: bool,
    pub condition: Option<Expr>,
    /// An insert of one row, or a [`JoinedWrite`] with no inputs of its own. None is `DO NOTHING`.
    pub write: Option<Write>,
}

impl Merge {
    pub fn writes(&self) -> impl Iterator<Item = &Write> {
        self.clauses.iter().filter_map(|clause| clause.write.as_ref())
    }
}

#[derive(Clone)]
pub struct Insert {
    /// If there is one, `rows` is one row, made anew from each row that the query puts at this slot.
    pub query: Option<(Box<Select>, Slot)>,
    /// The columns that `rows` give.
    pub columns: Vec<usize>,
    pub rows: Vec<Vec<Expr>>,
    /// The other columns.
    pub defaults: Vec<(usize, Expr)>,
    /// The columns that a `COPY` leaves out, and that have a value [for older rows](crate::catalog::Table::absent).
    pub absent: Vec<usize>,
    /// The generated columns that a `COPY` gives, as only a restore may.
    pub saved: Vec<usize>,
    /// Whether the table has row ids, and the statement gives none.
    pub draws_row_ids: bool,
    pub conflict: Conflict,
    pub arbiters: Arbiters,
}

/// The constraints that `ON CONFLICT` applies to. Breaking any other is an error.
#[derive(Clone, Default)]
pub struct Arbiters {
    pub primary_key: bool,
    pub indexes: Vec<usize>,
}

#[derive(Clone)]
pub enum Conflict {
    Fail,
    Skip,
    /// The row that was refused goes to the slot.
    Update(Slot, Change),
}

#[derive(Clone)]
pub struct Change {
    pub filter: Option<Expr>,
    pub assignments: Vec<(usize, Expr)>,
    /// Whether a trigger may change the other columns too.
    pub may_change_all: bool,
    /// Whether a key column is assigned.
    pub moves: bool,
    /// Whether it may give the primary key an equal value of another [spelling](crate::spelling).
    pub may_respell: bool,
    /// The indexes in which the row may move.
    pub indexes: Vec<usize>,
}

impl Change {
    pub fn may_change(&self, column: usize) -> bool {
        self.may_change_all || self.assignments.iter().any(|(assigned, _)| *assigned == column)
    }
}

impl WriteKind {
    pub fn only_adds(&self) -> bool {
        matches!(self, Self::Insert(Insert { conflict: Conflict::Fail | Conflict::Skip, .. }))
    }

    /// What it does to rows that exist, if it updates any.
    pub fn change(&self) -> Option<&Change> {
        match self {
            Self::Insert(Insert { conflict: Conflict::Update(_, change), .. }) | Self::Update(_, change) => {
                Some(change)
            }
            Self::Joined(joined) => joined.change.as_ref(),
            Self::Insert(_) | Self::Delete(..) => None,
        }
    }

    pub fn deletes(&self) -> bool {
        matches!(self, Self::Delete(..)) || matches!(self, Self::Joined(joined) if joined.change.is_none())
    }
}
