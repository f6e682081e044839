//! Comparisons and randomness.

use super::Catalog;
use super::slots::{
    BOOL, BPCHAR, BYTEA, CHAR, DATE, FLOAT, INET, INT2, INT4, INT8, INTERVAL, JSONB, NAME, NUMERIC, OID, REAL, TEXT,
    TIME, TIMESTAMP, UUID, WALL_TIME,
};
use crate::overload::Slot;
use crate::{Value, Volatility};

pub(super) fn register(catalog: &mut Catalog) {
    let (numbers, times) =
        ([INT2, INT4, INT8, NUMERIC, REAL, FLOAT, OID], [DATE, TIME, WALL_TIME, TIMESTAMP, INTERVAL]);
    let others = [BOOL, TEXT, BPCHAR, NAME, CHAR, UUID, BYTEA, INET, JSONB, Slot::SameArray, Slot::SameEnum, Slot::Row];
    for slot in others.into_iter().chain(numbers).chain(times) {
        catalog.add("=", &[slot, slot], BOOL, |_, a| Ok((a[0] == a[1]).into()));
        catalog.add("<>", &[slot, slot], BOOL, |_, a| Ok((a[0] != a[1]).into()));
        catalog.add("<", &[slot, slot], BOOL, |_, a| Ok((a[0] < a[1]).into()));
        catalog.add("<=", &[slot, slot], BOOL, |_, a| Ok((a[0] <= a[1]).into()));
        catalog.add(">", &[slot, slot], BOOL, |_, a| Ok((a[0] > a[1]).into()));
        catalog.add(">=", &[slot, slot], BOOL, |_, a| Ok((a[0] >= a[1]).into()));
    }
    catalog.add_variadic("num_nulls", &[Slot::Any], INT4, |_, a| Ok((count_nulls(a) as i64).into()));
    catalog.add_variadic("num_nonnulls", &[Slot::Any], INT4, |_, a| Ok(((a.len() - count_nulls(a)) as i64).into()));

    catalog.add_impure("random", Volatility::Volatile, FLOAT, |context, _| {
        Ok(Value::Float((u128::from_le_bytes(context.draw()) >> 76) as f64 / (1_u64 << 52) as f64))
    });
}

fn count_nulls(values: &[Value]) -> usize {
    values.iter().filter(|value| value.is_null()).count()
}
