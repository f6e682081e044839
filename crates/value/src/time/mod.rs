//! Moments and lengths of time, held as PostgreSQL holds them. Their calendar is that of UTC, unless a [`Zone`] is given.

mod civil;
mod fields;
mod interval;
mod interval_input;
mod pattern;
mod pattern_input;
mod timestamp;
mod timestamp_input;
mod unit;
mod zone;

use std::fmt;

pub(crate) use fields::{extract_from_time, require_calendar_field};
pub use interval::Interval;
pub use timestamp::Timestamp;
pub(crate) use timestamp_input::read_time;
pub(crate) use unit::{DAY, HOUR, MINUTE, SECOND};
pub use zone::Zone;

use crate::{SqlError, sqlstate};

/// `22008`, for a "timestamp" or an "interval".
pub(crate) fn out_of_range(what: &str) -> SqlError {
    SqlError::new(sqlstate::DATETIME_FIELD_OVERFLOW, format!("{what} out of range"))
}

/// For a day past our last, which PostgreSQL has.
fn too_late() -> SqlError {
    SqlError::unsupported("a date or a timestamp so far in the future", "Use 'infinity'.")
}

/// Writes `HH:MM:SS`, and as much of a fraction as is not zero.
pub(crate) fn write_clock(formatter: &mut fmt::Formatter<'_>, micros: u64) -> fmt::Result {
    let (seconds, mut fraction, mut width) = (micros / 1_000_000, micros % 1_000_000, 6);
    write!(formatter, "{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)?;
    if fraction == 0 {
        return Ok(());
    }
    while fraction % 10 == 0 {
        (fraction, width) = (fraction / 10, width - 1);
    }
    write!(formatter, ".{fraction:0width$}")
}

/// Reads `H:M`, `H:M:S[.F]` or `M:S.F` as hours, minutes and microseconds, without checking their ranges.
fn read_clock(text: &str) -> Option<(i64, i64, i64)> {
    if !text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b':' | b'.')) {
        return None;
    }
    let (hours, minutes, seconds) = match *text.splitn(3, ':').collect::<Vec<_>>() {
        [minutes, seconds] if seconds.contains('.') => ("0", minutes, seconds),
        [hours, minutes] => (hours, minutes, "0"),
        [hours, minutes, seconds] => (hours, minutes, seconds),
        _ => return None,
    };
    let (whole, fraction) = split_number(seconds)?;
    let micros = whole.checked_mul(SECOND)?.checked_add((fraction * 1e6).round_ties_even() as i64)?;
    Some((hours.parse().ok()?, minutes.parse().ok()?, micros))
}

/// Reads digits with at most one point as a whole part and a fraction.
fn split_number(text: &str) -> Option<(i64, f64)> {
    let (whole, fraction) = text.split_at(text.find('.').unwrap_or(text.len()));
    let whole = if whole.is_empty() && fraction.len() > 1 { 0 } else { whole.parse().ok()? };
    Some((whole, if fraction.len() > 1 { fraction.parse().ok()? } else { 0.0 }))
}
