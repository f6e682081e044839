//! Which owners' rows of a table can bear on a statement's outcome. [`crate::compile`] derives that from the statement as it
//! was written, so no choice of index or of join order has a say in it.

use std::sync::Arc;

use super::{Choice, Expr, Scan, Select, Slot};
use crate::catalog::Table;

/// For one use of a table that has an owner column. A statement has them in the order in which they must be worked out.
#[derive(Clone)]
pub struct Reach {
    pub table: Arc<Table>,
    /// Where the tests expect the name of the owner in question.
    pub owner: Slot,
    /// See [`Scan::admitted`].
    pub admitted: Slot,
    pub is_written: bool,
    /// It reads no table.
    pub by_values: Test,
    /// It may, so it is tried only on the owners for which the answer matters.
    pub by_rows: Option<Test>,
}

/// Whether an owner's rows could match, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Match {
    No,
    /// No condition speaks of the owner, so the scope decides.
    Unnamed,
    /// A condition on the owner column lets it pass, or might.
    Possible,
    Named,
}

/// Gives each owner a [`Match`].
#[derive(Clone)]
pub enum Test {
    Always(Match),
    /// A condition that is the same for every owner.
    Guard(Expr),
    /// A condition on the owner's name.
    Holds(Expr),
    Among(Choice),
    /// The owner is that of a row which the statement is to write, or if `is_done` has written.
    Written {
        is_done: bool,
    },
    Key(Box<KeyTest>),
    All(Vec<Test>),
    Any(Vec<Test>),
    ForSomeRow(Box<RowTest>),
}

/// With the owner outside the primary key: an id that one owner has is no other's.
#[derive(Clone)]
pub struct KeyTest {
    pub ids: Choice,
    /// It finds the row whose owner is in the slot `sought`, and whose id is in the next.
    pub scan: Scan,
    pub filter: Option<Expr>,
    pub sought: Slot,
}

/// For owners that other rows name, as in `JOIN closures x ON x.port = calls.destination`.
#[derive(Clone)]
pub struct RowTest {
    pub rows: Select,
    /// Where `test` expects their columns.
    pub slots: Vec<Slot>,
    pub test: Test,
    /// Set if a view may hide some of these rows.
    pub hiding: Option<Hiding>,
}

#[derive(Clone)]
pub struct Hiding {
    /// Whether the role may read the view's tables. If not, the rows are not tried at all: a refusal that went by them would tell of them.
    pub is_permitted: Expr,
    /// It takes over after an error, and in it a condition that fails is taken to hold. If the row is not hidden, the statement
    /// meets the error itself.
    pub on_error: Test,
}

impl Test {
    pub const UNNAMED: Self = Self::Always(Match::Unnamed);

    pub fn all(mut tests: Vec<Self>) -> Self {
        tests.retain(|test| !test.says_nothing());
        match tests.len() {
            0 => Self::UNNAMED,
            1 => tests.remove(0),
            _ => Self::All(tests),
        }
    }

    pub fn any(tests: Vec<Self>) -> Self {
        if tests.iter().any(Self::says_nothing) && !tests.iter().any(Self::may_name) {
            return Self::UNNAMED;
        }
        Self::Any(tests)
    }

    pub fn says_nothing(&self) -> bool {
        matches!(self, Self::Always(Match::Unnamed))
    }

    /// Whether only the owners of the rows that the statement writes can pass it.
    pub fn keeps_to_written(&self) -> bool {
        match self {
            Self::Written { .. } => true,
            Self::All(tests) => tests.iter().any(Self::keeps_to_written),
            Self::Any(tests) => tests.iter().all(Self::keeps_to_written),
            _ => false,
        }
    }

    /// Whether it can give more than [`Match::Unnamed`].
    pub fn may_name(&self) -> bool {
        match self {
            Self::Always(outcome) => *outcome > Match::Unnamed,
            Self::Holds(_) | Self::Among(_) => true,
            Self::Guard(_) | Self::Written { .. } | Self::Key(_) => false,
            Self::All(tests) | Self::Any(tests) => tests.iter().any(Self::may_name),
            Self::ForSomeRow(rows) => rows.test.may_name(),
        }
    }
}
