//! Comparisons, randomness, and taking JSON apart.

use super::Catalog;
use super::slots::{
    BOOL, BYTEA, DATE, FLOAT, INT2, INT4, INT8, INTERVAL, JSON, JSONB, NUMERIC, TEXT, TIMESTAMP, UUID, WALL_TIME,
};
use crate::overload::Slot;
use crate::{Context, Result, SqlError, Value, Volatility, json};

pub(super) fn register(catalog: &mut Catalog) {
    let (numbers, times) = ([INT2, INT4, INT8, NUMERIC, FLOAT], [DATE, WALL_TIME, TIMESTAMP, INTERVAL]);
    for slot in [BOOL, TEXT, UUID, BYTEA, Slot::SameArray].into_iter().chain(numbers).chain(times) {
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
    catalog.add_impure("gen_random_uuid", Volatility::Volatile, UUID, random_uuid);

    // Without this, a literal beside a jsonb would be joined to it as text.
    catalog.add("||", &[JSONB, JSONB], JSONB, |_, _| {
        Err(SqlError::unsupported("operator jsonb || jsonb", "Build the value in the client."))
    });
    for key in [TEXT, INT4] {
        catalog.add("->", &[JSON, key], JSON, |_, a| Ok(json::member(a[0].str()?, &a[1]).into()));
        catalog.add("->", &[JSONB, key], JSONB, |_, a| Ok(json::jsonb_member(a[0].str()?, &a[1]).into()));
        catalog
            .add("->>", &[JSON, key], TEXT, |_, a| json::unquote(json::member(a[0].str()?, &a[1]).unwrap_or("null")));
        catalog.add("->>", &[JSONB, key], TEXT, |_, a| {
            json::unquote(json::jsonb_member(a[0].str()?, &a[1]).unwrap_or("null"))
        });
    }
    for (slot, type_of) in [(JSON, "json_typeof"), (JSONB, "jsonb_typeof")] {
        catalog.add(type_of, &[slot], TEXT, |_, a| Ok(json::kind(a[0].str()?).into()));
    }
}

fn count_nulls(values: &[Value]) -> usize {
    values.iter().filter(|value| value.is_null()).count()
}

/// Version 4, variant 1.
fn random_uuid(context: &mut Context, _: &[Value]) -> Result<Value> {
    let mut bytes = context.draw();
    bytes[6] = bytes[6] & 0x0f | 0x40;
    bytes[8] = bytes[8] & 0x3f | 0x80;
    Ok(Value::Uuid(bytes))
}
