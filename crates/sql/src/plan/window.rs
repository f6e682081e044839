//! Compiled window functions.
//!
//! Each row of the query is collected as its [`Windows::inputs`], to which all the indexes here refer. Each pass then
//! sorts those rows, and computes its calls.

use std::ops::Range;

use tidemark_value::Aggregate;

use super::{Expr, Slot, SortKey};
use crate::syntax::tree::Frame;

#[derive(Clone, Default)]
pub struct Windows {
    pub inputs: Vec<Expr>,
    /// The slots that the query reads afterwards. Their values are the last of the `inputs`.
    pub carried: Vec<Slot>,
    pub passes: Vec<WindowPass>,
}

/// The calls that share a `PARTITION BY` and an `ORDER BY`.
#[derive(Clone)]
pub struct WindowPass {
    /// The first `partition_keys` make the partitions. Rows that are equal in all are **peers**.
    pub sort: Vec<SortKey>,
    pub partition_keys: usize,
    pub calls: Vec<WindowCall>,
}

#[derive(Clone)]
pub struct WindowCall {
    pub function: WindowFunction,
    pub arguments: Range<usize>,
    pub filter: Option<usize>,
    /// An offset is the index of its input. In a `RANGE` two more inputs follow that: the row's sort key, and the key at
    /// which its frame starts or ends, as values of one type.
    pub frame: Frame<usize>,
    pub result: Slot,
}

#[derive(Clone)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumulativeDistribution,
    Tile,
    /// `lead` with 1, and `lag` with -1. The arguments are the value, the distance and the default.
    Shift(i64),
    First,
    Last,
    Nth,
    Aggregate(Aggregate),
}
