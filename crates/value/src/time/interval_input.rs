//! Reading intervals: `1 day 02:03:04`, `1.5 hours ago`, `1-2` and ISO 8601's `P1DT2H`.

use std::str::FromStr;

use super::unit::Unit;
use super::{DAY, HOUR, Interval, MINUTE, read_clock, split_number};
use crate::wire::trim;
use crate::{Result, SqlError, sqlstate};

const INPUT_BYTES_MAX: usize = 256;

impl FromStr for Interval {
    type Err = SqlError;

    fn from_str(input: &str) -> Result<Self> {
        let mut sum = Sum::default();
        let read = match input.strip_prefix('P') {
            _ if input.len() > INPUT_BYTES_MAX => None,
            Some(iso) => sum.read_iso_8601(iso),
            None => sum.read_words(&input.to_ascii_lowercase()),
        };
        if read.is_none() || sum.units_seen == 0 {
            let message = format!("invalid input syntax for type interval: \"{input}\"");
            return Err(SqlError::new(sqlstate::INVALID_DATETIME_FORMAT, message));
        }
        Self::checked(sum.months, sum.days, sum.micros).ok().filter(|_| !sum.field_overflowed).ok_or_else(|| {
            SqlError::new(sqlstate::INTERVAL_FIELD_OVERFLOW, format!("interval field value out of range: \"{input}\""))
        })
    }
}

#[derive(Default)]
struct Sum {
    months: i128,
    days: i128,
    micros: i128,
    /// A bit for each unit, as none may be given twice.
    units_seen: u16,
    field_overflowed: bool,
}

impl Sum {
    fn read_words(&mut self, text: &str) -> Option<()> {
        let mut rest = trim(text).trim_start_matches('@');
        let ago = rest.strip_suffix("ago").inspect(|before| rest = before).is_some();
        while !trim(rest).is_empty() {
            let sign = read_sign(&mut rest);
            let number = take(&mut rest, |c| matches!(c, '0'..='9' | '.' | ':' | '-'));
            if number.contains(':') {
                self.add_clock(sign, number)?;
            } else if let Some((years, months)) = number.split_once('-') {
                self.field_overflowed |= months.parse::<u32>().ok()? >= 12;
                self.add(sign, years, Unit::Year)?;
                self.add(sign, months, Unit::Month)?;
            } else {
                let unit = match take(&mut rest, |c| c.is_ascii_alphabetic()) {
                    "" if rest.is_empty() => Unit::Second,
                    "" if rest.split_whitespace().next()?.contains(':') => Unit::Day,
                    name => Unit::named(name).filter(|&unit| unit != Unit::Quarter)?,
                };
                self.add(sign, number, unit)?;
            }
            rest = trim(rest).trim_start_matches(',');
        }
        if ago {
            (self.months, self.days, self.micros) = (-self.months, -self.days, -self.micros);
        }
        Some(())
    }

    fn read_iso_8601(&mut self, text: &str) -> Option<()> {
        let (date, time) = text.split_once('T').unwrap_or((text, ""));
        let date_units = [('Y', Unit::Year), ('M', Unit::Month), ('W', Unit::Week), ('D', Unit::Day)];
        let time_units = [('H', Unit::Hour), ('M', Unit::Minute), ('S', Unit::Second)];
        for (mut rest, units) in [(date, &date_units[..]), (time, &time_units[..])] {
            while !rest.is_empty() {
                let sign = read_sign(&mut rest);
                let number = take(&mut rest, |c| matches!(c, '0'..='9' | '.'));
                let (after, unit) =
                    units.iter().find_map(|&(letter, unit)| Some((rest.strip_prefix(letter)?, unit)))?;
                self.add(sign, number, unit)?;
                rest = after;
            }
        }
        Some(())
    }

    fn add_clock(&mut self, sign: i128, text: &str) -> Option<()> {
        let (hours, minutes, micros) = read_clock(text)?;
        for unit in [Unit::Hour, Unit::Minute, Unit::Second, Unit::Millisecond, Unit::Microsecond] {
            self.claim(unit)?;
        }
        self.field_overflowed |= minutes >= 60 || micros >= 61_000_000;
        let total = i128::from(hours) * i128::from(HOUR) + i128::from(minutes) * i128::from(MINUTE);
        self.micros += sign * (total + i128::from(micros));
        Some(())
    }

    fn add(&mut self, sign: i128, number: &str, unit: Unit) -> Option<()> {
        self.claim(unit)?;
        let (whole, fraction) = split_number(number)?;
        let length = if matches!(unit, Unit::Day | Unit::Week) { unit.length() / DAY } else { unit.length() };
        let (whole, fraction) = (sign * i128::from(whole) * i128::from(length), sign as f64 * fraction * length as f64);
        match unit {
            Unit::Day | Unit::Week => self.add_days(whole, fraction),
            Unit::Month => {
                self.months += whole;
                self.add_days(0, fraction * 30.0);
            }
            _ if unit < Unit::Day => self.add_micros(whole, fraction),
            _ => self.months += whole + fraction.round_ties_even() as i128,
        }
        Some(())
    }

    fn add_days(&mut self, whole: i128, more: f64) {
        self.days += whole + more as i128;
        self.add_micros(0, more.fract() * DAY as f64);
    }

    fn add_micros(&mut self, whole: i128, more: f64) {
        self.micros += whole + more as i128 + more.fract().round_ties_even() as i128;
    }

    fn claim(&mut self, unit: Unit) -> Option<()> {
        let bit = 1 << unit as u16;
        (self.units_seen & bit == 0).then(|| self.units_seen |= bit)
    }
}

fn read_sign(rest: &mut &str) -> i128 {
    let text = trim(rest);
    *rest = text.strip_prefix(['+', '-']).unwrap_or(text);
    if text.starts_with('-') { -1 } else { 1 }
}

/// Skips spaces, then takes the characters that are `wanted`.
fn take<'a>(rest: &mut &'a str, wanted: impl Fn(char) -> bool) -> &'a str {
    let text = trim(rest);
    let (taken, after) = text.split_at(text.find(|c| !wanted(c)).unwrap_or(text.len()));
    *rest = after;
    taken
}
