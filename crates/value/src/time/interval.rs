//! `interval`: months, days and microseconds, kept apart because the calendar decides what they come to.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};

use minicbor::{Decode, Encode};

use super::{DAY, HOUR, MINUTE, out_of_range, write_clock};
use crate::Result;

/// Compares as if every month had 30 days, as in PostgreSQL.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub struct Interval {
    #[n(0)]
    pub months: i32,
    #[n(1)]
    pub days: i32,
    #[n(2)]
    pub micros: i64,
}

impl Interval {
    /// The length in microseconds that comparisons use.
    pub fn span(self) -> i128 {
        (i128::from(self.months) * 30 + i128::from(self.days)) * i128::from(DAY) + i128::from(self.micros)
    }

    /// Such as `P1Y2DT3H0.5S`.
    pub fn to_iso_8601(self) -> String {
        let fields = |all: &[(i64, char)]| -> String {
            all.iter().filter(|(count, _)| *count != 0).map(|(count, unit)| format!("{count}{unit}")).collect()
        };
        let date =
            fields(&[((self.months / 12).into(), 'Y'), ((self.months % 12).into(), 'M'), (self.days.into(), 'D')]);
        let mut time = fields(&[(self.micros / HOUR, 'H'), (self.micros % HOUR / MINUTE, 'M')]);
        if self.micros % MINUTE != 0 || date.is_empty() && time.is_empty() {
            time += &format!("{}S", (self.micros % MINUTE) as f64 / 1e6);
        }
        format!("P{date}{}{time}", if time.is_empty() { "" } else { "T" })
    }

    pub(crate) fn checked(months: i128, days: i128, micros: i128) -> Result<Self> {
        match (months.try_into(), days.try_into(), micros.try_into()) {
            (Ok(months), Ok(days), Ok(micros)) => Ok(Self { months, days, micros }),
            _ => Err(out_of_range("interval")),
        }
    }

    pub(crate) fn add(self, other: Self) -> Result<Self> {
        self.add_multiple(other, 1)
    }

    pub(crate) fn subtract(self, other: Self) -> Result<Self> {
        self.add_multiple(other, -1)
    }

    pub(crate) fn negate(self) -> Result<Self> {
        Self::default().subtract(self)
    }

    /// Multiplies or divides each field. Fractions of a month become days, and fractions of a day become time.
    pub(crate) fn scale(self, by: impl Fn(f64) -> f64) -> Result<Self> {
        let to_micro = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let (months, days) = (by(self.months.into()), by(self.days.into()));
        let spare_days = to_micro(months.fract() * 30.0);
        let spare_seconds = to_micro((days.fract() + spare_days - spare_days.trunc()) * 86_400.0);
        let carried_days = (spare_seconds / 86_400.0).trunc();
        let micros = (by(self.micros as f64) + (spare_seconds - carried_days * 86_400.0) * 1e6).round_ties_even();
        if !micros.is_finite() {
            return Err(out_of_range("interval"));
        }
        Self::checked(months as i128, (days.trunc() + spare_days.trunc() + carried_days) as i128, micros as i128)
    }

    /// The interval of this `span` in the largest units that fit.
    pub(crate) fn from_span(span: i128) -> Result<Self> {
        let (days, micros) = (span / i128::from(DAY), span % i128::from(DAY));
        Self::checked(days / 30, days % 30, micros)
    }

    /// In the binary protocol's layout.
    pub(crate) fn to_bytes(self) -> [u8; 16] {
        let [days, months] = [self.days, self.months].map(|field| i128::from(field.cast_unsigned()));
        (i128::from(self.micros) << 64 | days << 32 | months).to_be_bytes()
    }

    pub(crate) fn from_bytes(bytes: [u8; 16]) -> Self {
        let packed = i128::from_be_bytes(bytes);
        Self { micros: (packed >> 64) as i64, days: (packed >> 32) as i32, months: packed as i32 }
    }

    fn add_multiple(self, other: Self, factor: i128) -> Result<Self> {
        let sum = |left: i64, right: i64| i128::from(left) + factor * i128::from(right);
        Self::checked(
            sum(self.months.into(), other.months.into()),
            sum(self.days.into(), other.days.into()),
            sum(self.micros, other.micros),
        )
    }
}

impl Ord for Interval {
    fn cmp(&self, other: &Self) -> Ordering {
        self.span().cmp(&other.span())
    }
}

impl PartialOrd for Interval {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Interval {
    fn eq(&self, other: &Self) -> bool {
        self.span() == other.span()
    }
}

impl Eq for Interval {}

impl Hash for Interval {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.span().hash(state);
    }
}

impl fmt::Display for Interval {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // A field shows its plus sign only after a negative one.
        let (mut space, mut plus) = ("", "");
        for (count, unit) in [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")] {
            if count != 0 {
                let (sign, plural) = (if count > 0 { plus } else { "" }, if count == 1 { "" } else { "s" });
                write!(formatter, "{space}{sign}{count} {unit}{plural}")?;
                (space, plus) = (" ", if count < 0 { "+" } else { "" });
            }
        }
        if self.micros != 0 || space.is_empty() {
            write!(formatter, "{space}{}", if self.micros < 0 { "-" } else { plus })?;
            write_clock(formatter, self.micros.unsigned_abs())?;
        }
        Ok(())
    }
}
