//! `extract` and `date_trunc`.

use chrono::{Datelike, NaiveDate};

use super::unit::Unit;
use super::{DAY, HOUR, Interval, MINUTE, SECOND, Timestamp, Zone, out_of_range};
use crate::{Numeric, Result, SqlError, Type, sqlstate};

impl Timestamp {
    /// `None` for a field that goes round in circles, such as the hour, of an infinite timestamp.
    pub(crate) fn extract(self, field: &str, zone: &Zone) -> Result<Option<Numeric>> {
        let (field, offset) = (field.to_ascii_lowercase(), zone.offset_at(self));
        let shown = self.shown_at(offset);
        let (date, unit) = (shown.date(), Unit::named(&field));
        // There is no year 0, nor a century 0.
        let counted = |year: i32, length: i32| {
            if year > 0 { (year + length - 1) / length } else { -((length - year) / length) }
        };
        let whole = |number: i32| Ok(Numeric::from(i64::from(number)));
        let number = match (unit, field.as_str()) {
            (Some(unit), _) if unit < Unit::Day => clock_field(shown.time_of_day(), unit),
            (Some(Unit::Day), _) => whole(date.day() as i32),
            (Some(Unit::Week), _) => whole(date.iso_week().week() as i32),
            (Some(Unit::Month), _) => whole(date.month() as i32),
            (Some(Unit::Quarter), _) => whole(date.quarter() as i32),
            (Some(Unit::Decade), _) => whole(date.year().div_euclid(10)),
            (Some(unit), _) => whole(counted(date.year(), unit.length() as i32 / 12)),
            (None, "epoch") => Numeric::scaled(self.unix_micros().into(), 6),
            (None, "dow") => whole(date.weekday().num_days_from_sunday() as i32),
            (None, "isodow") => whole(date.weekday().number_from_monday() as i32),
            (None, "doy") => whole(date.ordinal() as i32),
            (None, "isoyear") => whole(counted(date.iso_week().year(), 1)),
            (None, "timezone") => Ok((offset / SECOND).into()),
            (None, "timezone_hour") => Ok((offset / HOUR).into()),
            (None, "timezone_minute") => Ok((offset % HOUR / MINUTE).into()),
            (None, "julian") => Numeric::from(shown.time_of_day())
                .divide(&DAY.into())?
                .add(&(shown.0.div_euclid(DAY) + 2_451_545).into()),
            (None, _) => Err(bad_unit(&field, Type::Timestamptz)),
        }?;
        if self.is_finite() {
            return Ok(Some(number));
        }
        let rises = unit >= Some(Unit::Year) || matches!(field.as_str(), "epoch" | "isoyear" | "julian");
        Ok(rises.then(|| Numeric::special(f64::INFINITY * self.0 as f64)))
    }

    pub(crate) fn truncate(self, field: &str) -> Result<Self> {
        if !self.is_finite() {
            return Ok(self);
        }
        let field = field.to_ascii_lowercase();
        let unit = Unit::named(&field).ok_or_else(|| bad_unit(&field, Type::Timestamptz))?;
        let date = self.date();
        if unit <= Unit::Week {
            // Weeks start on Mondays, such as 2000-01-03.
            return Self::checked((self.0 - (self.0 - 2 * DAY).rem_euclid(unit.length())).into());
        }
        // Centuries start in years that end in 1.
        let origin = if unit >= Unit::Century { 12 } else { 0 };
        let months = date.year() * 12 + date.month0() as i32;
        let months = months - (months - origin).rem_euclid(unit.length() as i32);
        let start = NaiveDate::from_ymd_opt(months.div_euclid(12), months.rem_euclid(12) as u32 + 1, 1);
        Self::on(start.ok_or_else(|| out_of_range("timestamp"))?, 0)
    }

    /// Truncates what a clock in `zone` shows. Below a day the offset stays as it was, even if the clock has changed since.
    pub(crate) fn truncate_in(self, field: &str, zone: &Zone) -> Result<Self> {
        let shown = self.wall_time(zone)?;
        let start = shown.truncate(field)?;
        match Unit::named(&field.to_ascii_lowercase()) {
            Some(unit) if unit < Unit::Day && self.is_finite() => Self::checked((self.0 - (shown.0 - start.0)).into()),
            _ => start.moment(zone),
        }
    }

    /// `date_bin`: the last step of `stride` from `origin` that is not after this.
    pub(crate) fn bin(self, stride: Interval, origin: Self) -> Result<Self> {
        if !self.is_finite() {
            return Ok(self);
        }
        if !origin.is_finite() {
            return Err(out_of_range("origin"));
        }
        if stride.months != 0 {
            let message = "timestamps cannot be binned into intervals containing months or years";
            return Err(SqlError::new(sqlstate::FEATURE_NOT_SUPPORTED, message));
        }
        if stride.span() <= 0 {
            return Err(SqlError::new(sqlstate::DATETIME_FIELD_OVERFLOW, "stride must be greater than zero"));
        }
        Self::checked(i128::from(self.0) - (i128::from(self.0) - i128::from(origin.0)).rem_euclid(stride.span()))
    }
}

impl Interval {
    pub(crate) fn extract(self, field: &str) -> Result<Numeric> {
        let field = field.to_ascii_lowercase();
        let months = i64::from(self.months);
        match Unit::named(&field) {
            Some(unit) if unit < Unit::Day => clock_field(self.micros, unit),
            Some(Unit::Day) => Ok(i64::from(self.days).into()),
            Some(Unit::Month) => Ok((months % 12).into()),
            Some(Unit::Quarter) => Ok((months % 12 / 3 + 1).into()),
            Some(unit) if unit >= Unit::Year => Ok((months / unit.length()).into()),
            // A year counts as 365.25 days here, which is 5.25 more than twelve months of 30.
            None if field == "epoch" => {
                Numeric::scaled(self.span() + i128::from(months / 12) * i128::from(5 * DAY + 6 * HOUR), 6)
            }
            _ => Err(bad_unit(&field, Type::Interval)),
        }
    }

    pub(crate) fn truncate(self, field: &str) -> Result<Self> {
        let field = field.to_ascii_lowercase();
        match Unit::named(&field) {
            Some(unit) if unit < Unit::Day => Ok(Self { micros: self.micros - self.micros % unit.length(), ..self }),
            Some(Unit::Day) => Ok(Self { micros: 0, ..self }),
            Some(unit) if unit >= Unit::Month => {
                Ok(Self { months: self.months - self.months % unit.length() as i32, days: 0, micros: 0 })
            }
            _ => Err(bad_unit(&field, Type::Interval)),
        }
    }
}

pub(crate) fn extract_from_time(micros: i64, field: &str) -> Result<Numeric> {
    let field = field.to_ascii_lowercase();
    match Unit::named(&field) {
        Some(unit) if unit < Unit::Day => clock_field(micros, unit),
        None if field == "epoch" => Numeric::scaled(micros.into(), 6),
        _ => Err(bad_unit(&field, Type::Time)),
    }
}

/// Refuses the fields that only a value with a clock has.
pub(crate) fn require_calendar_field(field: &str, of: Type) -> Result<()> {
    let field = field.to_ascii_lowercase();
    let is_of_the_clock = Unit::named(&field).is_some_and(|unit| unit < Unit::Day) || field.starts_with("timezone");
    if is_of_the_clock { Err(bad_unit(&field, of)) } else { Ok(()) }
}

fn clock_field(micros: i64, unit: Unit) -> Result<Numeric> {
    match unit {
        Unit::Hour => Ok((micros / HOUR).into()),
        Unit::Minute => Ok((micros % HOUR / MINUTE).into()),
        _ => Numeric::scaled((micros % MINUTE).into(), unit.length().ilog10()),
    }
}

fn bad_unit(field: &str, of: Type) -> SqlError {
    const OTHER_FIELDS: [&str; 8] =
        ["dow", "isodow", "doy", "isoyear", "julian", "timezone", "timezone_hour", "timezone_minute"];
    if Unit::named(field).is_some() || OTHER_FIELDS.contains(&field) {
        return SqlError::new(sqlstate::FEATURE_NOT_SUPPORTED, format!("unit \"{field}\" not supported for type {of}"));
    }
    SqlError::invalid_parameter(format!("unit \"{field}\" not recognized for type {of}"))
}
