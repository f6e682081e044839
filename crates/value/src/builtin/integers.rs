//! Integer arithmetic. It is done in 64 bits and then checked against the type's range, which is a constant in each body.

use num_integer::Integer;

use super::Catalog;
use super::slots::{INT4, INT8, TEXT};
use crate::overload::Slot;
use crate::{Result, SqlError, Type, Value};

pub(super) fn register(catalog: &mut Catalog) {
    register_width::<16>(catalog);
    register_width::<32>(catalog);
    register_width::<64>(catalog);
    catalog.add("to_hex", &[INT4], TEXT, |_, a| Ok(format!("{:x}", a[0].int()? as i32).into()));
    catalog.add("to_hex", &[INT8], TEXT, |_, a| Ok(format!("{:x}", a[0].int()?).into()));
}

fn register_width<const BITS: u32>(catalog: &mut Catalog) {
    let slot = Slot::Is(of_width(BITS));
    let two = &[slot, slot];
    catalog.add("+", two, slot, |_, a| fit::<BITS>(a[0].int()?.checked_add(a[1].int()?)));
    catalog.add("-", two, slot, |_, a| fit::<BITS>(a[0].int()?.checked_sub(a[1].int()?)));
    catalog.add("*", two, slot, |_, a| fit::<BITS>(a[0].int()?.checked_mul(a[1].int()?)));
    catalog.add("/", two, slot, |_, a| fit::<BITS>(a[0].int()?.checked_div(divisor(&a[1])?)));
    catalog.add("% mod", two, slot, |_, a| Ok(a[0].int()?.wrapping_rem(divisor(&a[1])?).into()));
    catalog.add("&", two, slot, |_, a| Ok((a[0].int()? & a[1].int()?).into()));
    catalog.add("|", two, slot, |_, a| Ok((a[0].int()? | a[1].int()?).into()));
    catalog.add("#", two, slot, |_, a| Ok((a[0].int()? ^ a[1].int()?).into()));
    catalog.add("<<", &[slot, INT4], slot, |_, a| {
        Ok((a[0].int()? << shift::<BITS>(&a[1])? << (64 - BITS) >> (64 - BITS)).into())
    });
    catalog.add(">>", &[slot, INT4], slot, |_, a| Ok((a[0].int()? >> shift::<BITS>(&a[1])?).into()));
    catalog.add("+", &[slot], slot, |_, a| Ok(a[0].clone()));
    catalog.add("-", &[slot], slot, |_, a| fit::<BITS>(a[0].int()?.checked_neg()));
    catalog.add("~", &[slot], slot, |_, a| Ok((!a[0].int()?).into()));
    catalog.add("@ abs", &[slot], slot, |_, a| fit::<BITS>(a[0].int()?.checked_abs()));
    if BITS > 16 {
        catalog.add("gcd", two, slot, |_, a| fit::<BITS>(wide(&a[0])?.gcd(&wide(&a[1])?).try_into().ok()));
        catalog.add("lcm", two, slot, |_, a| fit::<BITS>(wide(&a[0])?.lcm(&wide(&a[1])?).try_into().ok()));
    }
}

const fn of_width(bits: u32) -> Type {
    match bits {
        16 => Type::Int2,
        32 => Type::Int4,
        _ => Type::Int8,
    }
}

#[inline]
fn fit<const BITS: u32>(result: Option<i64>) -> Result<Value> {
    of_width(BITS).fit(result.ok_or_else(|| SqlError::out_of_range(of_width(BITS)))?)
}

fn divisor(value: &Value) -> Result<i64> {
    Some(value.int()?).filter(|&divisor| divisor != 0).ok_or_else(SqlError::division_by_zero)
}

/// PostgreSQL leaves the count to the processor, which takes it modulo the width of the register.
fn shift<const BITS: u32>(count: &Value) -> Result<u32> {
    Ok(count.int()? as u32 % BITS.max(32))
}

fn wide(value: &Value) -> Result<i128> {
    value.int().map(i128::from)
}
