//! Operators and functions on `double precision` and `real`. A finite calculation that overflows or underflows is an error.

use std::f64::consts::PI;

use super::Catalog;
use super::slots::{FLOAT, INT4, REAL};
use crate::numeric::{check_logarithm, check_power, check_root};
use crate::{Result, SqlError, Value, sqlstate};

pub(super) fn register(catalog: &mut Catalog) {
    let (one, two) = (&[FLOAT], &[FLOAT, FLOAT]);
    catalog.add("+", two, FLOAT, |_, a| add_floats(a[0].float()?, a[1].float()?));
    catalog.add("-", two, FLOAT, |_, a| add_floats(a[0].float()?, -a[1].float()?));
    catalog.add("*", two, FLOAT, |_, a| multiply(a[0].float()?, a[1].float()?));
    catalog.add("/", two, FLOAT, |_, a| divide(a[0].float()?, a[1].float()?));
    catalog.add("^ power pow", two, FLOAT, |_, a| {
        let (base, exponent) = (a[0].float()?, a[1].float()?);
        check_power(base, exponent, exponent.floor() == exponent)?;
        in_range(base.powf(exponent), [base, exponent])
    });
    catalog.add("+", one, FLOAT, |_, a| Ok(a[0].clone()));
    catalog.add("-", one, FLOAT, |_, a| plain(a, |number| -number));
    catalog.add("@ abs", one, FLOAT, |_, a| plain(a, f64::abs));
    catalog.add("round", one, FLOAT, |_, a| plain(a, f64::round_ties_even));
    catalog.add("trunc", one, FLOAT, |_, a| plain(a, f64::trunc));
    catalog.add("floor", one, FLOAT, |_, a| plain(a, f64::floor));
    catalog.add("ceil ceiling", one, FLOAT, |_, a| plain(a, f64::ceil));
    catalog.add("sign", one, FLOAT, |_, a| plain(a, |number| if number.abs() > 0.0 { number.signum() } else { 0.0 }));
    catalog.add("|/ sqrt", one, FLOAT, |_, a| checked(a, check_root, f64::sqrt));
    // PostgreSQL gives what its C library does, whose last digit is often wrong. Views in older backups may name it.
    catalog.add("||/ cbrt", one, FLOAT, |_, _| {
        Err(SqlError::unsupported("the cube root", "Write sign(x) * power(abs(x), 1 / 3::float8)."))
    });
    catalog.add("exp", one, FLOAT, |_, a| in_range(a[0].float()?.exp(), [a[0].float()?, 1.0]));
    catalog.add("ln", one, FLOAT, |_, a| checked(a, check_logarithm, f64::ln));
    catalog.add("log log10", one, FLOAT, |_, a| checked(a, check_logarithm, f64::log10));

    catalog.add("pi", &[], FLOAT, |_, _| Ok(PI.into()));
    catalog.add("radians", one, FLOAT, |_, a| multiply(a[0].float()?, PI / 180.0));
    catalog.add("degrees", one, FLOAT, |_, a| divide(a[0].float()?, PI / 180.0));
    catalog.add("sin", one, FLOAT, |_, a| trigonometric(a, f64::sin));
    catalog.add("cos", one, FLOAT, |_, a| trigonometric(a, f64::cos));
    catalog.add("tan", one, FLOAT, |_, a| trigonometric(a, f64::tan));
    catalog.add("asin", one, FLOAT, |_, a| trigonometric(a, f64::asin));
    catalog.add("acos", one, FLOAT, |_, a| trigonometric(a, f64::acos));
    catalog.add("atan", one, FLOAT, |_, a| trigonometric(a, f64::atan));
    catalog.add("atan2", two, FLOAT, |_, a| Ok(a[0].float()?.atan2(a[1].float()?).into()));
    catalog.add("cot", one, FLOAT, |_, a| trigonometric(a, |angle| angle.tan().recip()));
    catalog.add("sinh", one, FLOAT, |_, a| plain(a, f64::sinh));
    catalog.add("cosh", one, FLOAT, |_, a| plain(a, f64::cosh));
    catalog.add("tanh", one, FLOAT, |_, a| plain(a, f64::tanh));
    catalog.add("width_bucket", &[FLOAT, FLOAT, FLOAT, INT4], INT4, |_, a| {
        width_bucket(a[0].float()?, a[1].float()?, a[2].float()?, a[3].int()?)
    });
    register_reals(catalog);
}

/// A double has more than twice the digits of a real, so rounding its result gives what arithmetic in reals would.
fn register_reals(catalog: &mut Catalog) {
    let two = &[REAL, REAL];
    catalog.add("+", two, REAL, |_, a| narrowed(a[0].float()? + a[1].float()?));
    catalog.add("-", two, REAL, |_, a| narrowed(a[0].float()? - a[1].float()?));
    catalog.add("*", two, REAL, |_, a| narrowed(a[0].float()? * a[1].float()?));
    catalog.add("/", two, REAL, |_, a| narrowed(divide(a[0].float()?, a[1].float()?)?.float()?));
    catalog.add("+", &[REAL], REAL, |_, a| Ok(a[0].clone()));
    catalog.add("-", &[REAL], REAL, |_, a| narrowed(-a[0].float()?));
    catalog.add("@ abs", &[REAL], REAL, |_, a| narrowed(a[0].float()?.abs()));
}

/// The nearest `real`.
pub(crate) fn narrowed(number: f64) -> Result<Value> {
    in_range((number as f32).into(), [number; 2]).map(|_| Value::Real(number as f32))
}

fn width_bucket(number: f64, first: f64, last: f64, count: i64) -> Result<Value> {
    let problem = match () {
        () if count <= 0 => "count must be greater than zero",
        () if [number, first, last].iter().any(|each| each.is_nan()) => {
            "operand, lower bound, and upper bound cannot be NaN"
        }
        () if first.is_infinite() || last.is_infinite() => "lower and upper bounds must be finite",
        () if first == last => "lower bound cannot equal upper bound",
        () => {
            let sign = (last - first).signum();
            return crate::Type::Int4.fit(match () {
                () if sign * number < sign * first => 0,
                () if sign * number >= sign * last => count + 1,
                () => (count as f64 * (number - first) / (last - first) + 1.0) as i64,
            });
        }
    };
    Err(SqlError::new(sqlstate::INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION, problem))
}

pub(crate) fn add_floats(left: f64, right: f64) -> Result<Value> {
    let sum = left + right;
    if sum == 0.0 { Ok(sum.into()) } else { in_range(sum, [left, right]) }
}

fn multiply(left: f64, right: f64) -> Result<Value> {
    in_range(left * right, [left, right])
}

fn divide(top: f64, bottom: f64) -> Result<Value> {
    if bottom == 0.0 && !top.is_nan() {
        Err(SqlError::division_by_zero())
    } else {
        in_range(top / bottom, [top, bottom])
    }
}

/// Refuses an infinity or a zero that the operands do not account for.
fn in_range(result: f64, operands: [f64; 2]) -> Result<Value> {
    if (result == 0.0 || result.is_infinite()) && operands.iter().all(|operand| operand.is_finite() && *operand != 0.0)
    {
        let what = if result == 0.0 { "underflow" } else { "overflow" };
        return Err(SqlError::new(sqlstate::NUMERIC_VALUE_OUT_OF_RANGE, format!("value out of range: {what}")));
    }
    Ok(result.into())
}

fn plain(a: &[Value], function: fn(f64) -> f64) -> Result<Value> {
    Ok(function(a[0].float()?).into())
}

fn checked(a: &[Value], check: fn(f64) -> Result<()>, function: fn(f64) -> f64) -> Result<Value> {
    check(a[0].float()?)?;
    plain(a, function)
}

fn trigonometric(a: &[Value], function: fn(f64) -> f64) -> Result<Value> {
    let input = a[0].float()?;
    let result = function(input);
    if result.is_nan() && !input.is_nan() {
        return Err(SqlError::new(sqlstate::NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range"));
    }
    Ok(result.into())
}
