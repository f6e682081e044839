//! Operators and functions on numerics.

use num_integer::Integer;

use super::Catalog;
use super::slots::{INT4, NUMERIC};
use crate::numeric::Rounding;
use crate::{Numeric, Result, Value, work};

pub(super) fn register(catalog: &mut Catalog) {
    let (one, two) = (&[NUMERIC], &[NUMERIC, NUMERIC]);
    catalog.add("+", two, NUMERIC, |_, a| binary(a, Numeric::add));
    catalog.add("-", two, NUMERIC, |_, a| binary(a, Numeric::subtract));
    catalog.add("*", two, NUMERIC, |_, a| binary(a, Numeric::multiply));
    catalog.add("/", two, NUMERIC, |_, a| binary(a, Numeric::divide));
    catalog.add("% mod", two, NUMERIC, |_, a| binary(a, Numeric::remainder));
    catalog.add("^ power pow", two, NUMERIC, |_, a| by_series(binary(a, Numeric::power)));
    catalog.add("div", two, NUMERIC, |_, a| binary(a, |top, bottom| top.divide_at(bottom, 0, Rounding::Down)));
    catalog.add("gcd", two, NUMERIC, |_, a| binary(a, |left, right| left.combine_whole(right, Integer::gcd)));
    catalog.add("lcm", two, NUMERIC, |_, a| binary(a, |left, right| left.combine_whole(right, Integer::lcm)));
    catalog.add("log", two, NUMERIC, |_, a| by_series(binary(a, |base, number| number.log(base))));
    catalog.add("+", one, NUMERIC, |_, a| Ok(a[0].clone()));
    catalog.add("-", one, NUMERIC, |_, a| unary(a, Numeric::negate));
    catalog.add("@ abs", one, NUMERIC, |_, a| unary(a, Numeric::abs));
    catalog.add("sqrt", one, NUMERIC, |_, a| unary(a, Numeric::sqrt));
    catalog.add("exp", one, NUMERIC, |_, a| by_series(unary(a, Numeric::exp)));
    catalog.add("ln", one, NUMERIC, |_, a| by_series(unary(a, Numeric::ln)));
    catalog.add("log log10", one, NUMERIC, |_, a| by_series(unary(a, |number| number.log(&10.into()))));
    catalog.add("trim_scale", one, NUMERIC, |_, a| unary(a, Numeric::trim_scale));
    catalog.add("sign", one, NUMERIC, |_, a| Ok(Numeric::special(a[0].numeric()?.outline().clamp(-1.0, 1.0)).into()));
    catalog.add("floor", one, NUMERIC, |_, a| round(a, Rounding::Floor));
    catalog.add("ceil ceiling", one, NUMERIC, |_, a| round(a, Rounding::Ceiling));
    for parameters in [&[NUMERIC][..], &[NUMERIC, INT4]] {
        catalog.add("round", parameters, NUMERIC, |_, a| round(a, Rounding::Nearest));
        catalog.add("trunc", parameters, NUMERIC, |_, a| round(a, Rounding::Down));
    }
    catalog.add("scale", one, INT4, |_, a| Ok(scale(a[0].numeric()?)));
    catalog.add("min_scale", one, INT4, |_, a| Ok(scale(&a[0].numeric()?.trim_scale()?)));
}

fn unary(a: &[Value], operation: impl Fn(&Numeric) -> Result<Numeric>) -> Result<Value> {
    operation(a[0].numeric()?).map(Value::Numeric)
}

fn binary(a: &[Value], operation: impl Fn(&Numeric, &Numeric) -> Result<Numeric>) -> Result<Value> {
    operation(a[0].numeric()?, a[1].numeric()?).map(Value::Numeric)
}

/// A series takes from about 20 microseconds to 300, with the digits of its result.
fn by_series(result: Result<Value>) -> Result<Value> {
    let digits = result.as_ref().ok().and_then(|value| value.numeric().ok()).map_or(0, Numeric::scale);
    work::note(20_000 + 600 * digits as usize);
    result
}

fn round(a: &[Value], rounding: Rounding) -> Result<Value> {
    let scale = a.get(1).map_or(Ok(0), Value::int)?;
    unary(a, |number| number.round(scale as i32, rounding))
}

fn scale(number: &Numeric) -> Value {
    number.is_finite().then_some(i64::from(number.scale())).into()
}
