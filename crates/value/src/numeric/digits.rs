//! Numerics as decimal digits: reading, printing, and conversion to and from other kinds of number.

use std::fmt;
use std::str::FromStr;

use num_bigint::BigInt;

use super::{DIGITS_MAX, Numeric, Rounding, overflow_by, power_of_ten};
use crate::wire::trim;
use crate::{Result, SqlError, Type, sqlstate, work};

/// The number `0.significant × 10^exponent`, which is the same for equal numerics of any scale.
#[derive(Debug, Hash)]
pub(crate) struct Digits {
    pub negative: bool,
    /// Starts and ends with a digit other than zero. Empty for zero, whose exponent is 0.
    pub significant: String,
    pub exponent: i32,
}

impl Digits {
    /// The power of 10,000 that the first digit falls under. PostgreSQL stores numbers in that base, which shows in
    /// its binary format and in the scales that it chooses.
    pub fn weight(&self) -> i32 {
        if self.significant.is_empty() { 0 } else { (self.exponent - 1).div_euclid(4) }
    }

    /// The digits in base 10,000, from the one at `weight` down.
    pub fn groups(&self) -> Vec<u16> {
        if self.significant.is_empty() {
            return Vec::new();
        }
        let mut padded = vec![0; (-self.exponent).rem_euclid(4) as usize];
        padded.extend(self.significant.bytes().map(|digit| u16::from(digit - b'0')));
        padded.resize(padded.len().next_multiple_of(4), 0);
        padded.chunks(4).map(|group| group.iter().fold(0, |sum, digit| sum * 10 + digit)).collect()
    }
}

impl Numeric {
    /// Those of zero, if the number is special.
    pub(crate) fn digits(&self) -> Digits {
        let mut significant = self.magnitude();
        let exponent = if significant == "0" { 0 } else { significant.len() as i32 - self.scale() as i32 };
        significant.truncate(significant.trim_end_matches('0').len());
        Digits { negative: self.outline() < 0.0, significant, exponent }
    }

    /// The same number at the least scale that holds it.
    pub(crate) fn trim_scale(&self) -> Result<Self> {
        let digits = self.digits();
        self.round((digits.significant.len() as i32 - digits.exponent).max(0), Rounding::Down)
    }

    /// Rounded to a whole number, for a cast to the integer type `to`.
    pub(crate) fn to_int(&self, to: Type) -> Result<i64> {
        if let Some(special) = self.as_special() {
            let name = if special.is_nan() { "NaN" } else { "infinity" };
            return Err(SqlError::new(sqlstate::FEATURE_NOT_SUPPORTED, format!("cannot convert {name} to {to}")));
        }
        self.round(0, Rounding::Nearest)?.small_coefficient().ok_or_else(|| SqlError::out_of_range(to))
    }

    /// Keeps 15 significant digits, as PostgreSQL does.
    pub(crate) fn from_float(value: f64) -> Result<Self> {
        format!("{value:.14e}").parse::<Self>()?.trim_scale()
    }

    fn magnitude(&self) -> String {
        match self.small_coefficient() {
            Some(small) => itoa::Buffer::new().format(small.unsigned_abs()).to_owned(),
            None => {
                work::note(10 * self.extra_bytes());
                self.coefficient().magnitude().to_string()
            }
        }
    }
}

impl FromStr for Numeric {
    type Err = SqlError;

    fn from_str(input: &str) -> Result<Self> {
        let invalid = || SqlError::invalid_input(Type::Numeric, input);
        let text = trim(input);
        let sign = if text.starts_with('-') { -1 } else { 1 };
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
        if text.eq_ignore_ascii_case("nan") {
            return Ok(Self::special(f64::NAN));
        }
        if unsigned.eq_ignore_ascii_case("inf") || unsigned.eq_ignore_ascii_case("infinity") {
            return Ok(Self::special(f64::INFINITY * f64::from(sign)));
        }
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let exponent: i64 = exponent.parse().map_err(|_| invalid())?;
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = || whole.bytes().chain(fraction.bytes());
        let count = whole.len() + fraction.len();
        if count == 0 || !digits().all(|digit| digit.is_ascii_digit()) {
            return Err(invalid());
        }
        let scale = (fraction.len() as i64).saturating_sub(exponent);
        if count > 3 * DIGITS_MAX as usize || scale.unsigned_abs() > u64::from(DIGITS_MAX) {
            return Err(overflow_by((count as i64).saturating_sub(scale), scale));
        }
        if count <= 38 && scale >= 0 {
            let coefficient = digits().fold(0, |sum, digit| sum * 10 + i128::from(digit - b'0'));
            return Self::scaled(coefficient * i128::from(sign), scale as u32);
        }
        let coefficient = BigInt::parse_bytes(&digits().collect::<Vec<_>>(), 10).ok_or_else(invalid)?;
        Self::new(coefficient * sign * power_of_ten((-scale).max(0) as u32), scale.max(0) as u32)
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sign = if self.outline() < 0.0 { "-" } else { "" };
        match self.as_special() {
            Some(special) if special.is_nan() => return formatter.write_str("NaN"),
            Some(_) => return write!(formatter, "{sign}Infinity"),
            None => {}
        }
        let (digits, scale) = (self.magnitude(), self.scale() as usize);
        match digits.split_at(digits.len().saturating_sub(scale)) {
            (whole, "") => write!(formatter, "{sign}{whole}"),
            (whole, fraction) => write!(formatter, "{sign}{whole:0>1}.{fraction:0>scale$}"),
        }
    }
}
