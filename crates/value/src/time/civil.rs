//! `date` and `timestamp without time zone`: a day, and a time on a wall clock that could hang anywhere.
//!
//! Both are held as the [`Timestamp`] at which a clock in UTC shows them. So they share its arithmetic, and only their
//! input and output are their own. Named zones come from a database inside the program, which is the same at every node.

use std::fmt;

use chrono::Datelike;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};

use super::{DAY, SECOND, Timestamp, out_of_range, too_late};
use crate::{Result, SqlError};

/// The first day that PostgreSQL has no `date` for, counted from 2000-01-01.
const POSTGRESQL_DAYS_END: i64 = 2_145_031_949;
/// Dates fall on the same days of the week again after 400 years.
const CALENDAR_CYCLE_SECONDS: i64 = 146_097 * 86_400;

impl Timestamp {
    /// The start of its day.
    pub(crate) fn midnight(self) -> Self {
        if self.is_finite() { Self(self.0 - self.time_of_day()) } else { self }
    }

    /// From days since 2000-01-01, of which the extremes stand for the infinities.
    pub(crate) fn from_days(days: i32) -> Result<Self> {
        match days {
            i32::MAX => Ok(Self::INFINITY),
            i32::MIN => Ok(Self::NEGATIVE_INFINITY),
            days => Self(0).add_days(days.into()),
        }
    }

    pub(crate) fn days(self) -> i32 {
        match self {
            Self::INFINITY => i32::MAX,
            Self::NEGATIVE_INFINITY => i32::MIN,
            finite => finite.0.div_euclid(DAY) as i32,
        }
    }

    pub(crate) fn add_days(self, days: i64) -> Result<Self> {
        if !self.is_finite() {
            return Ok(self);
        }
        let is_in_postgresql = (0..POSTGRESQL_DAYS_END).contains(&days.saturating_add(self.days().into()));
        Self::checked(i128::from(self.0) + i128::from(days) * i128::from(DAY))
            .map_err(|_| if is_in_postgresql { too_late() } else { out_of_range("date") })
    }

    /// What a clock in `zone` shows at this moment.
    pub(crate) fn wall_time(self, zone: &str) -> Result<Self> {
        self.shift(zone, |zone, moment| zone.to_offset(moment))
    }

    /// The moment at which a clock in `zone` shows this. Of two it is the later, and a time that the clock skips is read
    /// as if it had not, as in PostgreSQL.
    pub(crate) fn moment(self, zone: &str) -> Result<Self> {
        self.shift(zone, |zone, shown| match zone.to_ambiguous_timestamp(Offset::UTC.to_datetime(shown)).offset() {
            AmbiguousOffset::Unambiguous { offset }
            | AmbiguousOffset::Gap { before: offset, .. }
            | AmbiguousOffset::Fold { after: offset, .. } => -offset,
        })
    }

    fn shift(self, name: &str, offset: impl Fn(&TimeZone, jiff::Timestamp) -> Offset) -> Result<Self> {
        if !self.is_finite() {
            return Ok(self);
        }
        // PostgreSQL reads any other name as an abbreviation, or as an offset whose sign is the reverse of ISO 8601's.
        if !name.contains('/') && !name.eq_ignore_ascii_case("utc") {
            let hint = "Give its full name, such as Asia/Singapore, or UTC.";
            return Err(SqlError::unsupported(format_args!("the time zone \"{name:.63}\""), hint));
        }
        let zone = jiff::tz::db().get(name).ok().filter(|zone| !zone.is_unknown());
        let zone =
            zone.ok_or_else(|| SqlError::invalid_parameter(format!("time zone \"{name:.63}\" not recognized")))?;
        // jiff ends within the year 9999. A zone's last rule repeats as the calendar does.
        let seconds = self.unix_micros().div_euclid(SECOND);
        let cycles = (seconds / CALENDAR_CYCLE_SECONDS - 2).max(0);
        let instant = jiff::Timestamp::from_second(seconds - cycles * CALENDAR_CYCLE_SECONDS)
            .map_err(|_| out_of_range("timestamp"))?;
        // The database is kept exact only from then on, and its builds differ on what came before.
        let is_fixed =
            name.eq_ignore_ascii_case("utc") || name.get(..4).is_some_and(|it| it.eq_ignore_ascii_case("etc/"));
        if self.unix_micros() < -DAY && !is_fixed {
            return Err(SqlError::unsupported("a time zone before 1970", "Leave the time in UTC, or add the offset."));
        }
        Self::checked((self.0 + i64::from(offset(&zone, instant).seconds()) * SECOND).into())
    }

    /// Shows the day, and then whatever `rest` writes, with the era last.
    pub(crate) fn write(
        self,
        formatter: &mut fmt::Formatter<'_>,
        rest: impl FnOnce(&mut fmt::Formatter<'_>) -> fmt::Result,
    ) -> fmt::Result {
        if !self.is_finite() {
            return formatter.write_str(if self.0 < 0 { "-infinity" } else { "infinity" });
        }
        let date = self.date();
        let (common_era, year) = date.year_ce();
        write!(formatter, "{year:04}-{:02}-{:02}", date.month(), date.day())?;
        rest(formatter)?;
        formatter.write_str(if common_era { "" } else { " BC" })
    }

    pub(crate) fn write_with_clock(self, formatter: &mut fmt::Formatter<'_>, zone: &str) -> fmt::Result {
        self.write(formatter, |formatter| {
            formatter.write_str(" ")?;
            super::write_clock(formatter, self.time_of_day().unsigned_abs())?;
            formatter.write_str(zone)
        })
    }
}
