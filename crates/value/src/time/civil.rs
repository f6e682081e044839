//! `date` and `timestamp without time zone`: a day, and a time on a wall clock that could hang anywhere.
//!
//! Both are held as the [`Timestamp`] at which a clock in UTC shows them. So they share its arithmetic, and only their
//! input and output are their own. A [`Zone`] turns them into moments, and back.

use std::fmt;

use chrono::Datelike;

use super::{DAY, Interval, Timestamp, Zone, out_of_range, too_late};
use crate::Result;

/// The first day that PostgreSQL has no `date` for, counted from 2000-01-01.
const POSTGRESQL_DAYS_END: i64 = 2_145_031_949;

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
    pub(crate) fn wall_time(self, zone: &Zone) -> Result<Self> {
        self.shifted(zone.offset_at(self))
    }

    /// The moment at which a clock in `zone` shows this.
    pub(crate) fn moment(self, zone: &Zone) -> Result<Self> {
        self.shifted(-zone.offset_showing(self))
    }

    /// What a clock in the zone in force shows at this moment.
    pub(crate) fn local(self) -> Result<Self> {
        self.wall_time(&Zone::in_force())
    }

    /// In `zone`, a time before the first of these is before this moment, and one after the second is after it. They differ only
    /// near a change of the clocks.
    pub fn wall_time_bounds(self, zone: &Zone) -> [Self; 2] {
        let mut offsets = [-2 * DAY, 0, 2 * DAY].map(|away| zone.offset_at(Self(self.0.saturating_add(away))));
        offsets.sort_unstable();
        [offsets[0], offsets[2]].map(|offset| self.shown_at(offset))
    }

    pub(crate) fn shifted(self, micros: i64) -> Result<Self> {
        if self.is_finite() { Self::checked(i128::from(self.0) + i128::from(micros)) } else { Ok(self) }
    }

    /// What a clock with a zone's `offset` shows. That may be just out of range, so it must not become a value.
    pub(super) fn shown_at(self, offset: i64) -> Self {
        if self.is_finite() { Self(self.0.saturating_add(offset)) } else { self }
    }

    /// Months and days go by the calendar of the zone in force, so a day may last 23 hours.
    pub(crate) fn add_locally(self, Interval { months, days, micros }: Interval) -> Result<Self> {
        let mut sum = self;
        for (months, days) in [(months, 0), (0, days)].into_iter().filter(|&step| step != (0, 0)) {
            let zone = Zone::in_force();
            sum = sum.wall_time(&zone)?.add(Interval { months, days, micros: 0 })?.moment(&zone)?;
        }
        sum.shifted(micros)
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
