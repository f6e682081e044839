//! Floats as PostgreSQL prints them: the fewest digits that lie strictly between the halfway points to the neighbouring floats,
//! and of those the nearest. Of two that are as near, it takes the even one.
//!
//! Rust's own digits differ only where they lie on a halfway point, or round a tie up. Both can be told exactly.

use std::fmt::{self, Display, LowerExp};
use std::str::FromStr;

use num_traits::Float;

/// `digits` times ten to the `exponent`.
#[derive(Clone, Copy)]
struct Decimal {
    digits: u64,
    exponent: i32,
}

/// It has an exponent if there are more than `whole_digits_max` before the point.
pub fn write<F: Float + Display + LowerExp + FromStr>(
    number: F,
    whole_digits_max: u32,
    formatter: &mut fmt::Formatter<'_>,
) -> fmt::Result {
    if number.is_infinite() {
        return formatter.write_str(if number < F::zero() { "-Infinity" } else { "Infinity" });
    }
    if number.is_nan() || number.is_zero() {
        return write!(formatter, "{number}");
    }
    let Decimal { digits, exponent } = shortest(number.abs());
    let mut buffer = itoa::Buffer::new();
    let all = buffer.format(digits);
    let (digits, whole) = (all.trim_end_matches('0'), all.len() as i32 + exponent);
    formatter.write_str(if number < F::zero() { "-" } else { "" })?;
    match whole.unsigned_abs() as usize {
        _ if !(-3..=whole_digits_max.cast_signed()).contains(&whole) => {
            let point = if digits.len() > 1 { "." } else { "" };
            write!(formatter, "{}{point}{}e{:+03}", &digits[..1], &digits[1..], whole - 1)
        }
        zeros if whole <= 0 => write!(formatter, "0.{digits:0>width$}", width = zeros + digits.len()),
        whole if whole >= digits.len() => write!(formatter, "{digits:0<whole$}"),
        whole => write!(formatter, "{}.{}", &digits[..whole], &digits[whole..]),
    }
}

/// For a finite number above zero.
fn shortest<F: Float + LowerExp + FromStr>(number: F) -> Decimal {
    let (mantissa, power, _) = number.integer_decode();
    let power = i32::from(power);
    // Below a power of two, floats are twice as close.
    let below = if mantissa.is_power_of_two() { (4 * mantissa - 1, power - 2) } else { (2 * mantissa - 1, power - 1) };
    let is_halfway = |it: Decimal| it.equals(below) || it.equals((2 * mantissa + 1, power - 1));
    let rusts = Decimal::read(&format!("{number:e}"));
    let is_tie = Decimal { digits: 10 * rusts.digits - 5, exponent: rusts.exponent - 1 }.equals((mantissa, power));
    if !is_tie && !is_halfway(rusts) {
        return rusts;
    }
    let reads_back = |it: Decimal| format!("{}e{}", it.digits, it.exponent).parse().is_ok_and(|read: F| read == number);
    let mut candidates = (rusts.digits.ilog10() as usize..17).flat_map(|decimals| {
        // With a precision, Rust rounds a tie to even too.
        let nearest = Decimal::read(&format!("{number:.decimals$e}"));
        [nearest, Decimal { digits: nearest.digits + 1, ..nearest }]
    });
    candidates.find(|&it| reads_back(it) && !is_halfway(it)).unwrap_or(rusts)
}

impl Decimal {
    fn read(scientific: &str) -> Self {
        let (figures, exponent) = scientific.split_once('e').expect("the number is finite");
        let digits = figures.bytes().filter(u8::is_ascii_digit).fold(0, |all, next| 10 * all + u64::from(next - b'0'));
        let decimals = figures.len().saturating_sub(2) as i32;
        Self { digits, exponent: exponent.parse::<i32>().expect("an exponent is a number") - decimals }
    }

    /// Whether it is exactly `mantissa` times two to the `power`.
    fn equals(self, (mantissa, power): (u64, i32)) -> bool {
        let odd_part = |number: u64, fives: i32| {
            5u64.checked_pow(fives.max(0).unsigned_abs())?.checked_mul(number >> number.trailing_zeros())
        };
        self.digits.trailing_zeros() as i32 + self.exponent == mantissa.trailing_zeros() as i32 + power
            && odd_part(self.digits, self.exponent).is_some_and(|it| Some(it) == odd_part(mantissa, -self.exponent))
    }
}
