//! `timestamp with time zone`.

use std::fmt;

use chrono::{Datelike, Months, NaiveDate};
use minicbor::{Decode, Encode};

use super::zone::offset_text;
use super::{DAY, Interval, Zone, out_of_range, too_late};
use crate::Result;

const UNIX_MICROS_AT_2000: i64 = 946_684_800_000_000;
const COMMON_ERA_DAY_AT_2000: i64 = 730_120;
/// From 4714-11-24 BC, as in PostgreSQL, to about the year 260,000, where the calendar library ends.
const DAYS: std::ops::Range<i64> = -2_451_545..94_000_000;
/// The first day and the first year that PostgreSQL has no timestamp for.
const POSTGRESQL_DAYS_END: i128 = 106_751_983;
const POSTGRESQL_YEARS_END: i64 = 294_277;

/// Microseconds since 2000-01-01 UTC, as in PostgreSQL. The extremes stand for the infinities.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct Timestamp(pub i64);

impl Timestamp {
    pub const INFINITY: Self = Self(i64::MAX);
    pub const NEGATIVE_INFINITY: Self = Self(i64::MIN);

    pub fn from_unix_micros(micros: i64) -> Self {
        Self(micros.saturating_sub(UNIX_MICROS_AT_2000))
    }

    pub fn unix_micros(self) -> i64 {
        self.0.saturating_add(UNIX_MICROS_AT_2000)
    }

    pub fn is_finite(self) -> bool {
        self != Self::INFINITY && self != Self::NEGATIVE_INFINITY
    }

    /// A finite timestamp, if `micros` is in range.
    pub(crate) fn checked(micros: i128) -> Result<Self> {
        match i64::try_from(micros) {
            Ok(micros) if DAYS.contains(&micros.div_euclid(DAY)) => Ok(Self(micros)),
            _ if (0..POSTGRESQL_DAYS_END * i128::from(DAY)).contains(&micros) => Err(too_late()),
            _ => Err(out_of_range("timestamp")),
        }
    }

    /// `micros` after the start of `date`.
    pub(crate) fn on(date: NaiveDate, micros: i64) -> Result<Self> {
        let days = i64::from(date.num_days_from_ce()) - COMMON_ERA_DAY_AT_2000;
        Self::checked(i128::from(days) * i128::from(DAY) + i128::from(micros))
    }

    pub(crate) fn add(self, interval: Interval) -> Result<Self> {
        if !self.is_finite() {
            return Ok(self);
        }
        let months = Months::new(interval.months.unsigned_abs());
        let date = self.date();
        let year = i64::from(date.year()) + (i64::from(date.month0()) + i64::from(interval.months)).div_euclid(12);
        let beyond = || if (0..POSTGRESQL_YEARS_END).contains(&year) { too_late() } else { out_of_range("timestamp") };
        let date = if interval.months < 0 { date.checked_sub_months(months) } else { date.checked_add_months(months) };
        let start = Self::on(date.ok_or_else(beyond)?, self.time_of_day())?;
        Self::checked(i128::from(start.0) + Interval { months: 0, ..interval }.span())
    }

    pub(crate) fn since(self, earlier: Self) -> Result<Interval> {
        if !self.is_finite() || !earlier.is_finite() {
            let code = crate::sqlstate::DATETIME_FIELD_OVERFLOW;
            return Err(crate::SqlError::new(code, "cannot subtract infinite timestamps"));
        }
        let micros = self.0.checked_sub(earlier.0).ok_or_else(|| out_of_range("interval"))?;
        Ok(Interval { months: 0, days: (micros / DAY) as i32, micros: micros % DAY })
    }

    /// The calendar's difference: whole years and months, then what is left. It goes by what the clocks of `zone` show.
    pub(crate) fn age(self, earlier: Self, zone: &Zone) -> Result<Interval> {
        self.since(earlier)?;
        if self < earlier {
            return earlier.age(self, zone)?.negate();
        }
        let [later, earlier] = [self, earlier].map(|moment| moment.shown_at(zone.offset_at(moment)));
        let (end, start) = (later.date(), earlier.date());
        let micros = later.time_of_day() - earlier.time_of_day();
        let mut days = end.day() as i32 - start.day() as i32 - i32::from(micros < 0);
        let mut months = (end.year() - start.year()) * 12 + end.month() as i32 - start.month() as i32;
        if days < 0 {
            (days, months) = (days + i32::from(start.num_days_in_month()), months - 1);
        }
        Ok(Interval { months, days, micros: micros.rem_euclid(DAY) })
    }

    /// As JSON shows it: ISO 8601, with a `T` and an offset in full.
    pub(crate) fn to_iso_8601(self) -> String {
        fmt::from_fn(|formatter| self.write_locally(formatter, true)).to_string().replacen(' ', "T", 1)
    }

    fn write_locally(self, formatter: &mut fmt::Formatter<'_>, always_has_minutes: bool) -> fmt::Result {
        match Zone::in_force().offset_at(self) {
            0 if !always_has_minutes => self.write_with_clock(formatter, "+00"),
            offset => self.shown_at(offset).write_with_clock(formatter, &offset_text(offset, always_has_minutes)),
        }
    }

    pub(super) fn date(self) -> NaiveDate {
        let days = self.0.div_euclid(DAY).clamp(DAYS.start - 1, DAYS.end) + COMMON_ERA_DAY_AT_2000;
        NaiveDate::from_num_days_from_ce_opt(days as i32).expect("the range lies within the calendar's")
    }

    pub(crate) fn time_of_day(self) -> i64 {
        self.0.rem_euclid(DAY)
    }
}

/// In the zone in force.
impl fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_locally(formatter, false)
    }
}
