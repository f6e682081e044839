//! Roots, logarithms and powers of numerics, worked out in fixed point with guard digits and then rounded.

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{Signed, ToPrimitive, Zero};

use super::arithmetic::{inexact_scale, quotient};
use super::{DIGITS_MAX, Numeric, Rounding, overflow, overflow_by, power_of_ten};
use crate::{Result, SqlError, sqlstate};

const GUARD_DIGITS: u32 = 30;
/// A series takes time about cubic in its digits.
const SERIES_DIGITS_MAX: u32 = 500;

impl Numeric {
    pub(crate) fn sqrt(&self) -> Result<Self> {
        self.sqrt_at(inexact_scale(self.digits().weight() * 2 + 1, &[self]))
    }

    pub(crate) fn sqrt_at(&self, scale: u32) -> Result<Self> {
        check_root(self.outline())?;
        if !self.is_finite() {
            return Ok(self.clone());
        }
        let root = (self.coefficient() * power_of_ten(2 * (scale + 1)) / power_of_ten(self.scale())).sqrt();
        Self::new(quotient(root, 10.into(), Rounding::Nearest), scale)
    }

    pub(crate) fn exp(&self) -> Result<Self> {
        if let Some(special) = self.as_special() {
            return Ok(Self::special(special.exp()));
        }
        let magnitude = result_magnitude(self.approximate() * std::f64::consts::LOG10_E)?;
        let scale = inexact_scale(magnitude, &[self]);
        let fixed = Fixed::new(scale + magnitude.max(0) as u32)?;
        fixed.finish(fixed.exp(fixed.hold(self)), scale)
    }

    pub(crate) fn ln(&self) -> Result<Self> {
        check_logarithm(self.outline())?;
        if !self.is_finite() {
            return Ok(self.clone());
        }
        let scale = inexact_scale(self.ln_magnitude()?, &[self]);
        let fixed = Fixed::new(scale)?;
        fixed.finish(fixed.ln(self), scale)
    }

    pub(crate) fn log(&self, base: &Self) -> Result<Self> {
        if self.outline().is_nan() || base.outline().is_nan() {
            return Ok(Self::special(f64::NAN));
        }
        check_logarithm(base.outline())?;
        check_logarithm(self.outline())?;
        if self.either_special(base) {
            return Ok(Self::special(self.approximate().ln() / base.approximate().ln()));
        }
        let scale = inexact_scale(self.ln_magnitude()? - base.ln_magnitude()?, &[self, base]);
        let fixed = Fixed::new(scale + 2 * base.scale())?;
        let divisor = fixed.ln(base);
        if divisor.is_zero() {
            return Err(SqlError::division_by_zero());
        }
        fixed.finish(fixed.ln(self) * &fixed.one / divisor, scale)
    }

    pub(crate) fn power(&self, exponent: &Self) -> Result<Self> {
        let whole = exponent.round(0, Rounding::Down)?;
        check_power(self.outline(), exponent.outline(), whole == *exponent)?;
        if self.either_special(exponent) {
            // Floating point would take a large odd exponent for an even one.
            let odd = whole == *exponent && whole.coefficient().is_odd();
            let exponent = if odd { exponent.outline() } else { exponent.approximate() };
            return Ok(Self::special(self.approximate().powf(exponent)));
        }
        let count = whole.coefficient().to_i32().filter(|_| whole == *exponent);
        let digits = self.coefficient().bits().div_ceil(3) + u64::from(self.scale());
        if let Some(count) = count.filter(|count| digits * u64::from(count.unsigned_abs()) <= 4 * u64::from(DIGITS_MAX))
        {
            let scale = inexact_scale(0, &[self]);
            let [top, bottom] = [self.coefficient(), power_of_ten(self.scale())].map(|n| n.pow(count.unsigned_abs()));
            let (top, bottom) = if count < 0 { (bottom, top) } else { (top, bottom) };
            return Self::new(quotient(top * power_of_ten(scale), bottom, Rounding::Nearest), scale);
        }
        if self.outline() == 0.0 {
            return Self::scaled(0, 16);
        }
        let magnitude = result_magnitude(self.approximate_log10() * exponent.approximate())?;
        if count.is_some() && magnitude < -1001 {
            return Self::scaled(0, inexact_scale(0, &[self]));
        }
        let scale =
            if count.is_some() { inexact_scale(0, &[self]) } else { inexact_scale(magnitude, &[self, exponent]) };
        let fixed = Fixed::new(scale + magnitude.max(0) as u32 + exponent.digits().exponent.max(0) as u32)?;
        let result = fixed.exp(fixed.ln(&self.abs()?) * exponent.coefficient() / power_of_ten(exponent.scale()));
        fixed.finish(if self.outline() < 0.0 && whole.coefficient().is_odd() { -result } else { result }, scale)
    }

    /// About `log10(|ln(self)|)`, by the estimate that sets PostgreSQL's scale.
    fn ln_magnitude(&self) -> Result<i32> {
        let offset = self.subtract(&Self::from(1))?;
        Ok(match offset.abs()? {
            distance if distance.outline() == 0.0 => 0,
            distance if distance <= Self::scaled(1, 1)? => distance.digits().exponent - 1,
            _ => (self.approximate_log10() * std::f64::consts::LN_10).abs().log10() as i32,
        })
    }

    fn approximate(&self) -> f64 {
        self.to_string().parse().unwrap_or(f64::NAN)
    }

    fn approximate_log10(&self) -> f64 {
        let digits = self.digits();
        format!("0.{}e1", digits.significant).parse().map_or(0.0, f64::log10) + f64::from(digits.exponent - 1)
    }
}

pub(crate) fn check_root(argument: f64) -> Result<()> {
    let code = sqlstate::INVALID_ARGUMENT_FOR_POWER_FUNCTION;
    if argument < 0.0 { Err(SqlError::new(code, "cannot take square root of a negative number")) } else { Ok(()) }
}

pub(crate) fn check_logarithm(argument: f64) -> Result<()> {
    if argument <= 0.0 {
        let what = if argument == 0.0 { "zero" } else { "a negative number" };
        return Err(SqlError::new(
            sqlstate::INVALID_ARGUMENT_FOR_LOGARITHM,
            format!("cannot take logarithm of {what}"),
        ));
    }
    Ok(())
}

pub(crate) fn check_power(base: f64, exponent: f64, exponent_is_whole: bool) -> Result<()> {
    let message = if base == 0.0 && exponent < 0.0 {
        "zero raised to a negative power is undefined"
    } else if base < 0.0 && !exponent_is_whole && !exponent.is_nan() {
        "a negative number raised to a non-integer power yields a complex result"
    } else {
        return Ok(());
    };
    Err(SqlError::new(sqlstate::INVALID_ARGUMENT_FOR_POWER_FUNCTION, message))
}

fn result_magnitude(log10: f64) -> Result<i32> {
    if log10 <= f64::from(DIGITS_MAX) {
        Ok(log10.max(-f64::from(DIGITS_MAX)) as i32)
    } else {
        Err(overflow_by(log10 as i64, 0))
    }
}

/// Arithmetic on integers that stand for multiples of `1 / one`.
struct Fixed {
    one: BigInt,
}

impl Fixed {
    fn new(digits: u32) -> Result<Self> {
        if digits > SERIES_DIGITS_MAX { Err(overflow()) } else { Ok(Self { one: power_of_ten(digits + GUARD_DIGITS) }) }
    }

    fn hold(&self, number: &Numeric) -> BigInt {
        number.coefficient() * &self.one / power_of_ten(number.scale())
    }

    fn finish(&self, value: BigInt, scale: u32) -> Result<Numeric> {
        Numeric::new(quotient(value * power_of_ten(scale), self.one.clone(), Rounding::Nearest), scale)
    }

    /// Halves the argument until the Taylor series is quick, then squares the sum as often.
    fn exp(&self, argument: BigInt) -> BigInt {
        let halvings = (&argument / &self.one).bits() + 8;
        let step = argument.abs() >> halvings;
        let (mut sum, mut term, mut index) = (BigInt::ZERO, self.one.clone(), 0_u32);
        while !term.is_zero() {
            sum += &term;
            index += 1;
            term = term * &step / &self.one / index;
        }
        let result = (0..halvings).fold(sum, |sum, _| &sum * &sum / &self.one);
        if argument.is_negative() { &self.one * &self.one / result } else { result }
    }

    /// Takes square roots until the series for `2 atanh((x - 1) / (x + 1))` is quick, then doubles the sum as often.
    fn ln(&self, number: &Numeric) -> BigInt {
        const ROOTS: u32 = 16;
        // Working on the reciprocal of a small number keeps its leading zeros from using up the digits.
        let small = *number < Numeric::from(1);
        let start =
            if small { &self.one * power_of_ten(number.scale()) / number.coefficient() } else { self.hold(number) };
        let near_one = (0..ROOTS).fold(start, |value, _| (value * &self.one).sqrt());
        let mut power = (&near_one - &self.one) * &self.one / (&near_one + &self.one);
        let square = &power * &power / &self.one;
        let (mut sum, mut index) = (BigInt::ZERO, 1_u32);
        while !power.is_zero() {
            sum += &power / index;
            index += 2;
            power = power * &square / &self.one;
        }
        (if small { -sum } else { sum }) << (ROOTS + 1)
    }
}
