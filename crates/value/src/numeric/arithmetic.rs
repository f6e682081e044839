//! Arithmetic on numerics. Sums and products are exact; a quotient is rounded at the scale that PostgreSQL chooses.

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::Signed;

use super::{DIGITS_MAX, Numeric, power_of_ten};
use crate::{Result, SqlError, work};

#[derive(Clone, Copy)]
pub(crate) enum Rounding {
    /// Halves go away from zero.
    Nearest,
    /// Toward zero.
    Down,
    Floor,
    Ceiling,
}

impl Numeric {
    pub fn add(&self, other: &Self) -> Result<Self> {
        let scale = self.scale().max(other.scale());
        if let Some((left, right)) = self.aligned_small(other) {
            return Self::scaled(left + right, scale);
        }
        if self.either_special(other) {
            return Ok(Self::special(self.outline() + other.outline()));
        }
        let (left, right) = self.aligned(other);
        Self::new(left + right, scale)
    }

    pub(crate) fn negate(&self) -> Result<Self> {
        self.multiply(&Self::from(-1))
    }

    pub(crate) fn abs(&self) -> Result<Self> {
        if self.outline() < 0.0 { self.negate() } else { Ok(self.clone()) }
    }

    pub fn subtract(&self, other: &Self) -> Result<Self> {
        self.add(&other.negate()?)
    }

    pub(crate) fn multiply(&self, other: &Self) -> Result<Self> {
        let scale = self.scale() + other.scale();
        if let (Some(left), Some(right)) = (self.small_coefficient(), other.small_coefficient()) {
            return Self::scaled(i128::from(left) * i128::from(right), scale);
        }
        if self.either_special(other) {
            return Ok(Self::special(self.outline() * other.outline()));
        }
        Self::new(self.coefficient() * other.coefficient(), scale)
    }

    pub(crate) fn divide(&self, divisor: &Self) -> Result<Self> {
        let (top, bottom) = (self.digits(), divisor.digits());
        let smaller_lead = top.groups().first() <= bottom.groups().first();
        let weight = top.weight() - bottom.weight() - i32::from(smaller_lead);
        self.divide_at(divisor, inexact_scale(weight * 4, &[self, divisor]), Rounding::Nearest)
    }

    pub(crate) fn divide_at(&self, divisor: &Self, scale: u32, rounding: Rounding) -> Result<Self> {
        self.check_divisor(divisor)?;
        if self.either_special(divisor) {
            return Ok(Self::special(self.outline() / divisor.outline()));
        }
        let (top, bottom) = self.aligned(divisor);
        Self::new(quotient(top * power_of_ten(scale), bottom, rounding), scale)
    }

    pub(crate) fn remainder(&self, divisor: &Self) -> Result<Self> {
        self.check_divisor(divisor)?;
        if !self.is_finite() || divisor.outline().is_nan() {
            return Ok(Self::special(f64::NAN));
        }
        if !divisor.is_finite() {
            return Ok(self.clone());
        }
        let (top, bottom) = self.aligned(divisor);
        Self::new(top % bottom, self.scale().max(divisor.scale()))
    }

    /// Applies a function of whole numbers, such as gcd, counting in units of the last digit.
    pub(crate) fn combine_whole(&self, other: &Self, function: fn(&BigInt, &BigInt) -> BigInt) -> Result<Self> {
        if self.either_special(other) {
            return Ok(Self::special(f64::NAN));
        }
        let (left, right) = self.aligned(other);
        // The binary algorithm for gcd makes a pass over the numbers for each of their bits.
        work::charge(left.bits().max(right.bits()).pow(2) as usize / 64)?;
        Self::new(function(&left, &right), self.scale().max(other.scale()))
    }

    /// To `scale` digits after the point. A negative scale rounds to tens, hundreds and so on.
    pub(crate) fn round(&self, scale: i32, rounding: Rounding) -> Result<Self> {
        // One digit past each limit is enough to give zero, or the overflow.
        let scale = scale.clamp(-(DIGITS_MAX as i32) - 1, DIGITS_MAX as i32 + 1);
        if !self.is_finite() || scale == self.scale() as i32 {
            return Ok(self.clone());
        }
        let kept = scale.max(0) as u32;
        let dropped = (self.scale() as i32 - scale).max(0) as u32;
        let zeros = kept + dropped - self.scale();
        if let (Some(small), ..=18, ..=18) = (self.small_coefficient(), dropped, zeros) {
            return Self::scaled(
                quotient(i128::from(small), 10_i128.pow(dropped), rounding) * 10_i128.pow(zeros),
                kept,
            );
        }
        Self::new(quotient(self.coefficient(), power_of_ten(dropped), rounding) * power_of_ten(zeros), kept)
    }

    fn check_divisor(&self, divisor: &Self) -> Result<()> {
        if divisor.outline() == 0.0 && !self.outline().is_nan() { Err(SqlError::division_by_zero()) } else { Ok(()) }
    }
}

/// The scale of a result near `10^magnitude` that cannot be exact: 16 significant digits, and no less than any operand.
pub(super) fn inexact_scale(magnitude: i32, operands: &[&Numeric]) -> u32 {
    operands.iter().map(|operand| operand.scale()).fold((16 - magnitude).max(0) as u32, u32::max).min(1000)
}

pub(super) fn quotient<T: Integer + Signed + Clone>(top: T, bottom: T, rounding: Rounding) -> T {
    let (whole, rest) = top.div_rem(&bottom);
    let sign = rest.signum() * bottom.signum();
    let away = match rounding {
        Rounding::Nearest => rest.abs() + rest.abs() >= bottom.abs(),
        Rounding::Down => false,
        Rounding::Floor => sign.is_negative(),
        Rounding::Ceiling => sign.is_positive(),
    };
    if away { whole + sign } else { whole }
}
