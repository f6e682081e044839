//! Compiled expressions. Every cast is explicit, so running one never looks at a type.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_base::{Detail, Summary};
use tidemark_value::{Cast, CastContext, Function, Modifier, SqlError, Value, Volatility};

use super::{Select, Slot};
use crate::catalog::{Sequence, Signature};
use crate::system::SystemFunction;

#[derive(Clone)]
pub enum Expr {
    Constant(Value),
    Slot(Slot),
    Not(Box<Expr>),
    And(Vec<Expr>),
    Or(Vec<Expr>),
    Compare(Comparison, Box<[Expr; 2]>),
    /// `IS NOT DISTINCT FROM`.
    Same(Box<[Expr; 2]>),
    /// `operands[0] = ANY (operands[1])`. If `sorted`, the array is known to be.
    Member {
        operands: Box<[Expr; 2]>,
        sorted: bool,
    },
    /// Whether the row of all the operands but the last is among the [`SubqueryKind::SortedRows`] of the last.
    RowMember(Vec<Expr>),
    /// Any other `ANY` or `ALL`: `operands[1]` is tested with each element of `operands[0]` in the slot.
    Quantified {
        all: bool,
        element: Slot,
        operands: Box<[Expr; 2]>,
    },
    Builtin(Box<Builtin>),
    Intrinsic(Box<Intrinsic>),
    Call {
        callee: u32,
        /// Tells it from other functions in any unit.
        function: Arc<Signature>,
        volatile: bool,
        arguments: Vec<Expr>,
    },
    /// A function that reads the schema or the session.
    System(&'static SystemFunction, Vec<Expr>),
    Cast(Cast, Box<Expr>),
    Fit(Modifier, CastContext, Box<Expr>),
    /// The second expression, with the value of the first in the slot.
    Let(Slot, Box<[Expr; 2]>),
    /// Conditions and results by turns, then the result if none holds.
    Case(Vec<Expr>),
    Coalesce(Vec<Expr>),
    /// `GREATEST` or `LEAST`.
    Extreme(Ordering, Vec<Expr>),
    Array(Vec<Expr>),
    Element(Box<[Expr; 2]>),
    /// The array and its two bounds.
    Slice(Box<[Expr; 3]>),
    Subquery(Arc<Subquery>),
    /// An expression of PL/pgSQL, which is a statement of its own, if that [keeps a snapshot](super::Data::keeps_snapshot).
    Statement(Box<Expr>),
    /// A domain's check that calls a user's function, which the session's scope does not narrow.
    Unscoped(Box<Expr>),
    /// True, unless computing the value fails.
    Settle(Box<Expr>),
    /// The first, or NULL if that fails and the second does not hold.
    Guarded(Box<[Expr; 2]>),
    /// Whether the role has these privileges.
    Permitted(Arc<[crate::role::Requirement]>),
    /// A part of a function that did not compile. As in PostgreSQL, that matters only once it is reached.
    Fail(SqlError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

#[derive(Clone)]
pub struct Builtin {
    pub name: String,
    pub function: Function,
    pub arguments: Vec<Expr>,
}

/// A call of a built-in function that needs the store or the catalog.
#[derive(Clone)]
pub struct Intrinsic {
    pub operation: Operation,
    /// The one that the first argument names, if that is a constant.
    pub sequence: Option<Arc<Sequence>>,
    pub arguments: Vec<Expr>,
    /// An identity column draws for whoever may write it.
    pub is_for_identity: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Operation {
    NextValue,
    CurrentValue,
    LastValue,
    SetValue,
    SerialSequence,
    RestoreSequence,
    RestoreCrossings,
    /// See [`tidemark_value::wire::exact_text`].
    ExactText,
    RestoreRequestIds,
    RestoreWrites,
    GatheredKeys,
    /// Whether the statement is a restore's `COPY`.
    RestoresRows,
    TriggerDepth,
    LocalSite,
    NewRowId,
    FeedCursor,
    /// The arguments give its key.
    Lock(crate::advisory::LockCall),
    /// The arguments give the table's serial and its name.
    LockTable(crate::advisory::LockCall, tidemark_base::TableId),
    /// The arguments give the channel and the payload.
    Notify {
        is_statement: bool,
    },
    /// The argument gives the process id.
    Signal {
        terminates: bool,
    },
    BlockingProcesses,
    ResetStatistics,
    /// The first argument has a group's values.
    Pick(tidemark_value::OrderedSet),
}

impl Operation {
    pub fn names_sequence(self) -> bool {
        matches!(self, Self::NextValue | Self::CurrentValue | Self::SetValue | Self::RestoreSequence)
    }

    /// The local site counts, because a default that uses it cannot be computed once for all rows.
    pub fn is_volatile(self) -> bool {
        !matches!(self, Self::SerialSequence | Self::Pick(_) | Self::RestoresRows)
    }
}

pub struct Subquery {
    pub kind: SubqueryKind,
    pub select: Select,
    /// Applied to these columns of each row that it returns.
    pub casts: Vec<(usize, Cast)>,
    /// The columns of enclosing queries that it reads.
    pub outer: Vec<Slot>,
    /// How its plan uses those, and the statement's parameters.
    pub uses: Vec<Use>,
    pub volatile: bool,
    /// Set if it runs once for its whole statement: this slot says whether it has, and the next holds its value.
    pub memo: Option<Slot>,
}

/// One reading of a slot.
#[derive(Clone)]
pub struct Use {
    pub slot: Slot,
    /// Set if all that matters is whether the value compares in this way with that expression.
    pub compared: Option<(Comparison, Expr)>,
    /// Whether it goes on to more than a test.
    pub is_shown: bool,
    /// Whether it was found as an operand that could be `compared`, even if the other has since turned out to vary.
    pub is_operand: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SubqueryKind {
    Exists,
    Scalar,
    Array,
    SortedArray,
    /// Its only row, as an array.
    Row,
    /// An array of sorted arrays: the rows without a NULL, the other rows, and then the values of each column.
    SortedRows,
}

impl SubqueryKind {
    /// Where the columns start in the value of [`Self::SortedRows`].
    pub const FIRST_COLUMN: usize = 2;
}

impl Expr {
    pub const NULL: Self = Self::Constant(Value::Null);

    /// The expressions directly inside this one, those of subqueries aside.
    pub fn children(&self) -> &[Expr] {
        match self {
            Self::Constant(_) | Self::Slot(_) | Self::Subquery(_) | Self::Permitted(_) | Self::Fail(_) => &[],
            Self::Not(one)
            | Self::Settle(one)
            | Self::Statement(one)
            | Self::Unscoped(one)
            | Self::Cast(_, one)
            | Self::Fit(_, _, one) => std::slice::from_ref(one),
            Self::Compare(_, two) | Self::Same(two) | Self::Let(_, two) | Self::Element(two) | Self::Guarded(two) => {
                &two[..]
            }
            Self::Member { operands, .. } | Self::Quantified { operands, .. } => &operands[..],
            Self::Slice(three) => &three[..],
            Self::Builtin(builtin) => &builtin.arguments,
            Self::Intrinsic(intrinsic) => &intrinsic.arguments,
            Self::And(many) | Self::Or(many) | Self::Case(many) | Self::Coalesce(many) | Self::Array(many) => many,
            Self::Extreme(_, many)
            | Self::RowMember(many)
            | Self::System(_, many)
            | Self::Call { arguments: many, .. } => many,
        }
    }

    pub fn children_mut(&mut self) -> &mut [Expr] {
        match self {
            Self::Constant(_) | Self::Slot(_) | Self::Subquery(_) | Self::Permitted(_) | Self::Fail(_) => &mut [],
            Self::Not(one)
            | Self::Settle(one)
            | Self::Statement(one)
            | Self::Unscoped(one)
            | Self::Cast(_, one)
            | Self::Fit(_, _, one) => std::slice::from_mut(one),
            Self::Compare(_, two) | Self::Same(two) | Self::Let(_, two) | Self::Element(two) | Self::Guarded(two) => {
                &mut two[..]
            }
            Self::Member { operands, .. } | Self::Quantified { operands, .. } => &mut operands[..],
            Self::Slice(three) => &mut three[..],
            Self::Builtin(builtin) => &mut builtin.arguments,
            Self::Intrinsic(intrinsic) => &mut intrinsic.arguments,
            Self::And(many) | Self::Or(many) | Self::Case(many) | Self::Coalesce(many) | Self::Array(many) => many,
            Self::Extreme(_, many)
            | Self::RowMember(many)
            | Self::System(_, many)
            | Self::Call { arguments: many, .. } => many,
        }
    }

    /// How many nodes a clone makes. Subqueries are shared.
    pub fn nodes(&self) -> usize {
        1 + self.children().iter().map(Self::nodes).sum::<usize>()
    }

    /// Whether it has the same value each time, as long as only the slots that `vary` do.
    pub fn is_steady(&self, vary: &impl Fn(Slot) -> bool) -> bool {
        self.is_steady_by_itself(vary) && self.children().iter().all(|child| child.is_steady(vary))
    }

    /// As [`Self::is_volatile`], in a statement that leaves every sequence as it is.
    pub fn is_volatile_without_draws(&self) -> bool {
        let is_last_value = matches!(self, Self::Intrinsic(it) if matches!(it.operation, Operation::CurrentValue | Operation::LastValue));
        !is_last_value && !self.is_steady_by_itself(&|_| false)
            || self.children().iter().any(Self::is_volatile_without_draws)
    }

    fn is_steady_by_itself(&self, vary: &impl Fn(Slot) -> bool) -> bool {
        match self {
            Self::Slot(slot) => !vary(*slot),
            Self::Builtin(builtin) => builtin.function.volatility != Volatility::Volatile,
            Self::Call { volatile, .. } => !volatile,
            Self::System(function, _) => !function.is_volatile(),
            Self::Intrinsic(intrinsic) => {
                intrinsic.operation == Operation::LocalSite || !intrinsic.operation.is_volatile()
            }
            Self::Subquery(subquery) => {
                subquery.memo.is_some() || !subquery.volatile && !subquery.outer.iter().any(|&slot| vary(slot))
            }
            _ => true,
        }
    }

    /// Whether evaluating it again may give another value, or have another effect.
    pub fn is_volatile(&self) -> bool {
        !self.is_steady(&|_| false)
    }

    /// Adds every slot whose value it may read from outside itself, and perhaps some of its own.
    pub fn add_slots_read(&self, slots: &mut BTreeSet<Slot>) {
        match self {
            Self::Slot(slot) => slots.extend([slot]),
            Self::Subquery(subquery) => slots.extend(&subquery.outer),
            _ => self.children().iter().for_each(|child| child.add_slots_read(slots)),
        }
    }

    /// How costly PostgreSQL takes it to be, in calls of users' functions. Beside one of those, built-in ones are free.
    pub fn cost(&self) -> usize {
        let own = match self {
            Self::Call { .. } => 1,
            Self::Subquery(subquery) if subquery.memo.is_none() && subquery.kind == SubqueryKind::Scalar => 4,
            Self::Subquery(subquery) => usize::from(subquery.memo.is_none() && subquery.volatile),
            _ => 0,
        };
        own + self.children().iter().map(Self::cost).sum::<usize>()
    }

    pub fn reads_no_table(&self) -> bool {
        !self.has_part(&|part| matches!(part, Self::Call { .. } | Self::Subquery(_) | Self::System(..)))
    }

    /// Whether it, or any expression inside it, `is_meant`. Those of subqueries are left aside.
    pub fn has_part(&self, is_meant: &impl Fn(&Self) -> bool) -> bool {
        is_meant(self) || self.children().iter().any(|child| child.has_part(is_meant))
    }

    pub fn as_slot(&self) -> Option<Slot> {
        if let Self::Slot(slot) = self { Some(*slot) } else { None }
    }

    /// Its value, if constants decide that without any function. What it leaves out would never be evaluated.
    pub fn known_value(&self) -> Option<Value> {
        self.value_given(&|_| None)
    }

    /// The same, if some `slots` are known too.
    pub fn value_given(&self, slots: &dyn Fn(Slot) -> Option<Value>) -> Option<Value> {
        let both = |[left, right]: &[Self; 2]| Some((left.value_given(slots)?, right.value_given(slots)?));
        Some(match self {
            Self::Constant(value) => value.clone(),
            Self::Slot(slot) => slots(*slot)?,
            Self::Not(operand) => operand.value_given(slots)?.as_bool().map(|truth| !truth).into(),
            Self::Same(operands) => both(operands).map(|(left, right)| left == right)?.into(),
            Self::Compare(comparison, operands) => {
                let (left, right) = both(operands)?;
                (!left.is_null() && !right.is_null()).then(|| comparison.holds(left.cmp(&right))).into()
            }
            Self::Member { operands, .. } => {
                let (needle, array) = both(operands)?;
                let elements = array.as_array().filter(|all| !needle.is_null() && !all.iter().any(Value::is_null))?;
                elements.contains(&needle).into()
            }
            Self::And(operands) | Self::Or(operands) => {
                let decisive = matches!(self, Self::Or(_));
                let mut result = Some(!decisive);
                for operand in operands {
                    match operand.value_given(slots)?.as_bool() {
                        Some(truth) if truth == decisive => return Some(decisive.into()),
                        Some(_) => {}
                        None => result = None,
                    }
                }
                result.into()
            }
            Self::Coalesce(operands) => {
                let mut values = operands.iter().map(|operand| operand.value_given(slots));
                values.find(|value| !matches!(value, Some(Value::Null))).unwrap_or(Some(Value::Null))?
            }
            Self::Extreme(wins, operands) => operands.iter().try_fold(Value::Null, |best, operand| {
                let value = operand.value_given(slots)?;
                Some(if best.is_null() || !value.is_null() && value.cmp(&best) == *wins { value } else { best })
            })?,
            Self::Case(parts) => {
                let mut rest = &parts[..];
                while rest.len() > 1 && rest[0].value_given(slots)?.as_bool() != Some(true) {
                    rest = &rest[2..];
                }
                rest.get(1).unwrap_or(&rest[0]).value_given(slots)?
            }
            _ => return None,
        })
    }

    pub fn as_constant(&self) -> Option<&Value> {
        if let Self::Constant(value) = self { Some(value) } else { None }
    }
}

impl Comparison {
    pub fn named(operator: &str) -> Option<Self> {
        Some(match operator {
            "=" => Self::Equal,
            "<>" => Self::NotEqual,
            "<" => Self::Less,
            "<=" => Self::LessOrEqual,
            ">" => Self::Greater,
            ">=" => Self::GreaterOrEqual,
            _ => return None,
        })
    }

    #[inline]
    pub fn holds(self, ordering: Ordering) -> bool {
        match self {
            Self::Equal => ordering.is_eq(),
            Self::NotEqual => ordering.is_ne(),
            Self::Less => ordering.is_lt(),
            Self::LessOrEqual => ordering.is_le(),
            Self::Greater => ordering.is_gt(),
            Self::GreaterOrEqual => ordering.is_ge(),
        }
    }

    /// Has `summary` keep enough of an integer column to tell whether it compares in this way with `value`.
    pub fn keep_enough(self, summary: &mut Summary, column: u16, value: &Value) {
        // A comparison with NULL gives NULL, whatever is in the column.
        let Some(value) = value.as_int() else { return };
        let (low, high) = match self {
            Self::Greater | Self::LessOrEqual => (value, value.saturating_add(1)),
            Self::Less | Self::GreaterOrEqual => (value.saturating_sub(1), value),
            Self::Equal | Self::NotEqual => (value.saturating_sub(1), value.saturating_add(1)),
        };
        summary.keep(column, Detail::Clamped { low, high });
    }

    /// The one that is true where this is false.
    pub fn negated(self) -> Self {
        match self {
            Self::Equal => Self::NotEqual,
            Self::NotEqual => Self::Equal,
            Self::Less => Self::GreaterOrEqual,
            Self::LessOrEqual => Self::Greater,
            Self::Greater => Self::LessOrEqual,
            Self::GreaterOrEqual => Self::Less,
        }
    }

    /// The comparison that means the same with its operands swapped.
    pub fn mirrored(self) -> Self {
        match self {
            Self::Less => Self::Greater,
            Self::LessOrEqual => Self::GreaterOrEqual,
            Self::Greater => Self::Less,
            Self::GreaterOrEqual => Self::LessOrEqual,
            Self::Equal | Self::NotEqual => self,
        }
    }
}
