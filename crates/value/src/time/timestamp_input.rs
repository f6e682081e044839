//! Reading timestamps. A date has ISO 8601's order of fields, or its month in words. PostgreSQL's other forms are refused as
//! unsupported, not as wrong.

use std::str::FromStr;

use chrono::NaiveDate;

use super::{DAY, HOUR, MINUTE, SECOND, Timestamp, Zone, read_clock};
use crate::wire::{is_space, trim};
use crate::{Result, SqlError, Type, sqlstate};

impl FromStr for Timestamp {
    type Err = SqlError;

    fn from_str(input: &str) -> Result<Self> {
        Self::read(input, Type::Timestamptz)
    }
}

impl Timestamp {
    /// A timestamp without a time zone ignores an offset, and a date the clock as well.
    pub(crate) fn read(input: &str, of: Type) -> Result<Self> {
        let text = trim(input).to_ascii_lowercase();
        match text.as_str() {
            "infinity" => return Ok(Self::INFINITY),
            "-infinity" => return Ok(Self::NEGATIVE_INFINITY),
            "epoch" => return Ok(Self::from_unix_micros(0)),
            "now" | "today" | "tomorrow" | "yesterday" => {
                return Err(SqlError::unsupported(format_args!("the timestamp \"{input}\""), "Use now()."));
            }
            _ => {}
        }
        let fields = Fields::read(&text).ok_or_else(|| unreadable(input, of))?;
        let zone = fields.zone.clone().transpose()?;
        let overflow = |what| SqlError::new(sqlstate::DATETIME_FIELD_OVERFLOW, format!("{what}: \"{input}\""));
        fields.require_early_enough(of)?;
        let Some((date, micros)) = fields.date().zip(fields.time_of_day()) else {
            return Err(overflow("date/time field value out of range"));
        };
        let Some(offset) = fields.offset else {
            let message = format!("time zone displacement out of range: \"{input}\"");
            return Err(SqlError::new(sqlstate::INVALID_TIME_ZONE_DISPLACEMENT_VALUE, message));
        };
        let (read, what) = match of {
            Type::Date => (Self::on(date, 0), "date out of range"),
            Type::Timestamp => (Self::on(date, micros), "timestamp out of range"),
            _ => {
                let zone = zone.or_else(|| (!fields.has_zone).then(Zone::in_force));
                let shown = || Self::on(date, micros).unwrap_or(Self::NEGATIVE_INFINITY);
                let offset = zone.map_or(offset, |zone| zone.offset_showing(shown()));
                (Self::on(date, micros - offset), "timestamp out of range")
            }
        };
        read.map_err(|error| if error == super::too_late() { error } else { overflow(what) })
    }

    /// Whether `input` is a time with no offset, and so depends on the time zone that it is read in.
    pub fn is_local_time(input: &str) -> bool {
        Fields::read(&trim(input).to_ascii_lowercase()).is_some_and(|fields| !fields.has_zone)
    }

    /// `make_timestamptz` and its kin. A negative year is BC.
    pub(crate) fn make([year, month, day, hours, minutes]: [i64; 5], seconds: f64, of: Type) -> Result<Self> {
        let overflow = |message| SqlError::new(sqlstate::DATETIME_FIELD_OVERFLOW, message);
        let clock = (hours, minutes, if seconds <= 60.0 { (seconds * 1e6).round_ties_even() as i64 } else { -1 });
        let fields = Fields {
            date: [year.abs(), month, day],
            before_common_era: year < 0,
            clock,
            offset: None,
            zone: None,
            has_zone: false,
        };
        fields.require_early_enough(of)?;
        let date = fields
            .date()
            .ok_or_else(|| overflow(format!("date field value out of range: {year}-{month:02}-{day:02}")))?;
        let micros = fields
            .time_of_day()
            .ok_or_else(|| overflow(format!("time field value out of range: {hours}:{minutes:02}:{seconds:02}")))?;
        Self::on(date, micros)
    }
}

/// A `time`, in microseconds since midnight. A date before it and an offset after it are checked and ignored.
pub(crate) fn read_time(input: &str) -> Result<i64> {
    let text = trim(input).to_ascii_lowercase();
    let (text, afternoon) = match (text.strip_suffix("am"), text.strip_suffix("pm")) {
        (Some(clock), _) => (clock, Some(false)),
        (_, Some(clock)) => (clock, Some(true)),
        _ => (text.as_str(), None),
    };
    let fields = Fields::read(&format!("2000-01-01 {text}")).or_else(|| Fields::read(text));
    let mut fields =
        fields.filter(|it| text.contains(':') && it.zone.is_none()).ok_or_else(|| unreadable(input, Type::Time))?;
    // After a sign, the first clock would be an offset.
    if text
        .split(':')
        .next()
        .unwrap_or_default()
        .trim_end_matches(|digit: char| digit.is_ascii_digit())
        .ends_with(['+', '-'])
    {
        return Err(SqlError::new(
            sqlstate::INVALID_DATETIME_FORMAT,
            format!("invalid input syntax for type time: \"{input}\""),
        ));
    }
    if let Some(afternoon) = afternoon {
        let hours = fields.clock.0;
        fields.clock.0 = if hours > 12 { -1 } else { hours % 12 + 12 * i64::from(afternoon) };
    }
    fields.date().and(fields.offset).and(fields.time_of_day()).ok_or_else(|| {
        SqlError::new(sqlstate::DATETIME_FIELD_OVERFLOW, format!("date/time field value out of range: \"{input}\""))
    })
}

struct Fields {
    date: [i64; 3],
    before_common_era: bool,
    clock: (i64, i64, i64),
    /// In microseconds east; `None` if out of range.
    offset: Option<i64>,
    /// If it names one, in place of an offset.
    zone: Option<Result<Zone>>,
    /// Whether it has either.
    has_zone: bool,
}

impl Fields {
    fn read(text: &str) -> Option<Self> {
        Self::read_in_order(text).or_else(|| Self::read_in_order(&with_numbered_month(text)?))
    }

    fn read_in_order(text: &str) -> Option<Self> {
        let before_common_era = text.ends_with("bc");
        // Asia/Baghdad has no era.
        let common_era = text.strip_suffix("ad").filter(|rest| !rest.ends_with(char::is_alphabetic));
        let text = text.strip_suffix("bc").or(common_era).unwrap_or(text);
        let (date, rest) = text.split_at(text.find([' ', 't', 'z', '+']).unwrap_or(text.len()));
        let date = match *date.splitn(3, ['-', '/']).collect::<Vec<_>>() {
            [year, month, day] if year.len() >= 3 && month.len() <= 2 => [year, month, day],
            [packed] if packed.len() == 8 => [packed.get(..4)?, packed.get(4..6)?, packed.get(6..)?],
            _ => return None,
        };
        let rest = trim(rest.strip_prefix('t').unwrap_or(rest));
        let (clock, zone) = rest.split_at(rest.find(|c| !matches!(c, '0'..='9' | ':' | '.')).unwrap_or(rest.len()));
        let mut named = None;
        let offset = match trim(zone) {
            "" | "z" | "utc" | "gmt" | "zulu" | "etc/utc" => Some(0),
            name if name.starts_with(char::is_alphabetic) && !name.contains(is_space) => {
                let (zone, is_word) = (Zone::named(name), name.chars().all(char::is_alphabetic));
                named = Some((name.contains('/') || is_word && zone.is_ok()).then_some(zone)?);
                Some(0)
            }
            zone => {
                let [hours, minutes, seconds] = read_offset(zone.strip_prefix(['+', '-'])?)?;
                let sign = if zone.starts_with('-') { -1 } else { 1 };
                (hours < 16 && minutes < 60 && seconds < 60)
                    .then_some(sign * (hours * HOUR + minutes * MINUTE + seconds * SECOND))
            }
        };
        Some(Self {
            date: [number(date[0])?, number(date[1])?, number(date[2])?],
            before_common_era,
            clock: if clock.is_empty() { (0, 0, 0) } else { read_clock(clock)? },
            offset,
            zone: named,
            has_zone: !trim(zone).is_empty(),
        })
    }

    fn date(&self) -> Option<NaiveDate> {
        let [year, month, day] = self.date;
        let year = i32::try_from(year).ok().filter(|&year| year != 0)?;
        let year = if self.before_common_era { 1 - year } else { year };
        NaiveDate::from_ymd_opt(year, month.try_into().ok()?, day.try_into().ok()?)
    }

    fn require_early_enough(&self, of: Type) -> Result<()> {
        // From the year in which our range ends, to PostgreSQL's last.
        let late_years = 259_363..=if of == Type::Date { 5_874_897 } else { 294_276 };
        let is_late = !self.before_common_era && late_years.contains(&self.date[0]);
        if is_late && self.date().is_none_or(|date| Timestamp::on(date, 0).is_err()) {
            return Err(super::too_late());
        }
        Ok(())
    }

    /// Takes `24:00:00` and a leap second, as PostgreSQL does.
    fn time_of_day(&self) -> Option<i64> {
        let (hours @ 0..=24, minutes @ 0..60, micros @ 0..61_000_000) = self.clock else { return None };
        Some(hours * HOUR + minutes * MINUTE + micros).filter(|&total| total <= DAY)
    }
}

/// Turns a leading `4 mar 2027`, `04-mar-2027` or `march 4, 2027` into `2027-3-4`.
fn with_numbered_month(text: &str) -> Option<String> {
    let separator = text.chars().find(|letter| matches!(letter, ' ' | '-'))?;
    let (first, rest) = text.split_once(separator)?;
    let (second, rest) = rest.split_once(separator)?;
    let second = second.strip_suffix(',').filter(|_| separator == ' ').unwrap_or(second);
    let (year, rest) = rest.split_once(' ').unwrap_or((rest, ""));
    let month = |word: &str| word.parse::<chrono::Month>().ok().map(|month| month.number_from_month());
    let (month, day) = month(first).map(|month| (month, second)).or_else(|| Some((month(second)?, first)))?;
    let are_digits = [year, day].iter().all(|field| field.bytes().all(|byte| byte.is_ascii_digit()));
    (are_digits && year.len() == 4 && day.len() <= 2).then(|| format!("{year}-{month}-{day} {rest}"))
}

fn read_offset(text: &str) -> Option<[i64; 3]> {
    let mut parts = [0; 3];
    for (part, digits) in parts.iter_mut().zip(text.splitn(3, ':')) {
        *part = digits.parse::<u16>().ok()?.into();
    }
    Some(if text.len() > 2 && !text.contains(':') { [parts[0] / 100, parts[0] % 100, 0] } else { parts })
}

fn number(digits: &str) -> Option<i64> {
    digits.parse::<u32>().ok().map(i64::from)
}

fn unreadable(input: &str, of: Type) -> SqlError {
    // Every other form of a date that PostgreSQL reads has at least three digits.
    if input.bytes().filter(u8::is_ascii_digit).count() >= 3 {
        let hint = "Write it as 2027-01-31 14:30:00+08, with an offset, a zone such as Asia/Singapore, or neither.";
        return SqlError::unsupported(format_args!("the form of the timestamp \"{input}\""), hint);
    }
    let name = if matches!(of, Type::Timestamp | Type::Time) { of.short_name().to_owned() } else { of.to_string() };
    let message = format!("invalid input syntax for type {name}: \"{input}\"");
    SqlError::new(sqlstate::INVALID_DATETIME_FORMAT, message)
}
