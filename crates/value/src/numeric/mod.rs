//! PostgreSQL's `numeric`: an integer coefficient over a power of ten, which remembers its scale (`1.50` stays `1.50`).
//!
//! A coefficient that fits 64 bits is always held inline, so sums of money never allocate. PostgreSQL allows 131,072
//! digits; we allow [`DIGITS_MAX`] on each side of the point, because a site runs its transactions one at a time.

mod arithmetic;
mod digits;
mod transcendental;

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

pub(crate) use arithmetic::Rounding;
use num_bigint::BigInt;
use num_traits::{Signed, ToPrimitive};
pub(crate) use transcendental::{check_logarithm, check_power, check_root};

use crate::value::ordered_bits;
use crate::{Result, SqlError, sqlstate, work};

pub(crate) const DIGITS_MAX: u32 = 2000;

/// Parse one with `str::parse`. Equality, order and hash ignore the scale.
#[derive(Clone, Debug)]
pub struct Numeric(Form);

#[derive(Clone, Debug)]
enum Form {
    Small(i64, u16),
    Big(Arc<BigInt>, u16),
    /// NaN or an infinity, which behave as they do in floating point.
    Special(f64),
}

impl Numeric {
    /// The number of digits shown after the point.
    pub fn scale(&self) -> u32 {
        match self.0 {
            Form::Small(_, scale) | Form::Big(_, scale) => scale.into(),
            Form::Special(_) => 0,
        }
    }

    /// Whether it is neither NaN nor an infinity.
    pub fn is_finite(&self) -> bool {
        self.as_special().is_none()
    }

    pub(crate) fn new(coefficient: BigInt, scale: u32) -> Result<Self> {
        if scale > DIGITS_MAX {
            return Err(overflow());
        }
        if let Some(small) = coefficient.to_i64() {
            return Ok(Self(Form::Small(small, scale as u16)));
        }
        // A digit takes more than three bits, so the exact comparison is rarely needed.
        let digits_max = DIGITS_MAX + scale;
        if coefficient.bits() > u64::from(digits_max) * 3 && coefficient.abs() >= power_of_ten(digits_max) {
            return Err(overflow());
        }
        Ok(Self(Form::Big(Arc::new(coefficient), scale as u16)))
    }

    pub(crate) fn scaled(coefficient: i128, scale: u32) -> Result<Self> {
        match i64::try_from(coefficient) {
            Ok(small) if scale <= DIGITS_MAX => Ok(Self(Form::Small(small, scale as u16))),
            _ => Self::new(coefficient.into(), scale),
        }
    }

    /// NaN or an infinity. What floating point makes finite out of those (`1 / Infinity`) is a whole number.
    pub(crate) fn special(value: f64) -> Self {
        if value.is_finite() { Self::from(value as i64) } else { Self(Form::Special(value)) }
    }

    pub(crate) fn as_special(&self) -> Option<f64> {
        if let Form::Special(value) = self.0 { Some(value) } else { None }
    }

    pub(crate) fn small_coefficient(&self) -> Option<i64> {
        if let Form::Small(coefficient, _) = self.0 { Some(coefficient) } else { None }
    }

    /// Zero if the number is special.
    pub(crate) fn coefficient(&self) -> BigInt {
        match &self.0 {
            Form::Small(coefficient, _) => BigInt::from(*coefficient),
            Form::Big(coefficient, _) => BigInt::clone(coefficient),
            Form::Special(_) => BigInt::ZERO,
        }
    }

    /// -1, 0 or 1, or the special value: all that matters of an operand when the other one is special.
    pub(crate) fn outline(&self) -> f64 {
        match &self.0 {
            Form::Small(coefficient, _) => coefficient.signum() as f64,
            Form::Big(coefficient, _) if coefficient.is_negative() => -1.0,
            Form::Big(..) => 1.0,
            Form::Special(value) => *value,
        }
    }

    /// About how many digits it is written with, beyond those that fit inline. It is sent as text, so `1e-2000` is large.
    pub(crate) fn extra_bytes(&self) -> usize {
        let wide = if let Form::Big(coefficient, _) = &self.0 { coefficient.bits() as usize / 3 } else { 0 };
        wide.max(self.scale() as usize)
    }

    /// Both coefficients at the larger scale, if that is cheap.
    fn aligned_small(&self, other: &Self) -> Option<(i128, i128)> {
        let scale = self.scale().max(other.scale());
        let align = |number: &Self| {
            Some(i128::from(number.small_coefficient()?) * i128::from(10_i64.checked_pow(scale - number.scale())?))
        };
        Some((align(self)?, align(other)?))
    }

    /// Both coefficients at the larger scale.
    fn aligned(&self, other: &Self) -> (BigInt, BigInt) {
        let scale = self.scale().max(other.scale());
        let align = |number: &Self| number.coefficient() * power_of_ten(scale - number.scale());
        (align(self), align(other))
    }

    fn either_special(&self, other: &Self) -> bool {
        self.as_special().or(other.as_special()).is_some()
    }
}

impl From<i64> for Numeric {
    fn from(value: i64) -> Self {
        Self(Form::Small(value, 0))
    }
}

impl Ord for Numeric {
    fn cmp(&self, other: &Self) -> Ordering {
        if let Some((left, right)) = self.aligned_small(other) {
            return left.cmp(&right);
        }
        if self.either_special(other) {
            return ordered_bits(self.outline()).cmp(&ordered_bits(other.outline()));
        }
        let (left, right) = self.aligned(other);
        left.cmp(&right)
    }
}

impl PartialOrd for Numeric {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Numeric {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Numeric {}

impl Hash for Numeric {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.digits().hash(state);
    }
}

fn power_of_ten(exponent: u32) -> BigInt {
    work::note(100 + 2 * exponent as usize);
    BigInt::from(10).pow(exponent)
}

/// For a value that PostgreSQL may well be able to hold.
pub(crate) fn overflow() -> SqlError {
    let hint = format!("A numeric has at most {DIGITS_MAX} digits on each side of the point. Round it, or use text.");
    SqlError::unsupported("a numeric with so many digits", hint)
}

/// For a value with so many digits before and after the point.
fn overflow_by(whole: i64, scale: i64) -> SqlError {
    match whole > 131_072 || scale > 16_383 {
        true => SqlError::new(sqlstate::NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format"),
        false => overflow(),
    }
}
