//! `to_char` for timestamps and intervals. A pattern that PostgreSQL knows and we do not is refused, never copied as plain text.

use chrono::Datelike;

use super::{HOUR, Interval, MINUTE, SECOND, Timestamp, Zone};
use crate::{Result, SqlError, sqlstate};

pub(super) const PATTERN_BYTES_MAX: usize = 4096;
const WEEKDAYS: [&str; 7] = ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];
/// Where one keyword starts another, the longer comes first. Each is taken in capitals or in lower case.
const KEYWORDS: &str = "A.D. A.M. AD AM B.C. BC CC DAY Day DDD DD DY Dy D FF1 FF2 FF3 FF4 FF5 FF6 FX HH24 HH12 HH IDDD ID \
    IW IYYY IYY IY I J MI MM MONTH Month MON Mon MS OF P.M. PM Q RM SSSSS SSSS SS TZH TZM TZ US WW W Y,YYY YYYY YYY YY Y";

impl Timestamp {
    /// A timestamp without a time zone has no `zone`.
    pub(crate) fn format(self, pattern: &str, zone: Option<&Zone>) -> Result<Option<String>> {
        if self.is_finite() {
            expand(pattern, |keyword, unpadded| self.field(keyword, unpadded, zone))
        } else {
            Ok(None)
        }
    }

    fn field(self, keyword: &str, unpadded: bool, zone: Option<&Zone>) -> Option<String> {
        let offset = zone.map_or(0, |zone| zone.offset_at(self));
        let (shown, sign, east) = (self.shown_at(offset), if offset < 0 { '-' } else { '+' }, offset.abs());
        let (date, micros) = (shown.date(), shown.time_of_day());
        let width = |padded: usize| if unpadded { 0 } else { padded };
        let number = |value: i64, padded| format!("{value:00$}", width(padded));
        let word = |name: &str, padded| {
            let name = format!("{name:0$}", width(padded));
            match keyword.as_bytes() {
                [_, b'A'..=b'Z', ..] => name.to_ascii_uppercase(),
                [b'a'..=b'z', ..] => name.to_ascii_lowercase(),
                _ => name,
            }
        };
        let month = chrono::Month::try_from(date.month() as u8).ok()?.name();
        let weekday = date.weekday().num_days_from_sunday();
        Some(match keyword.to_ascii_uppercase().as_str() {
            "YYYY" => number(date.year_ce().1.into(), 4),
            "YY" => number((date.year_ce().1 % 100).into(), 2),
            "IYYY" if date.year() > 1 => number(date.iso_week().year().into(), 4),
            "Q" => number(date.quarter().into(), 1),
            "MM" => number(date.month().into(), 2),
            "MONTH" => word(month, 9),
            "MON" => word(&month[..3], 0),
            "IW" => number(date.iso_week().week().into(), 2),
            "WW" => number((date.ordinal0() / 7 + 1).into(), 2),
            "DDD" => number(date.ordinal().into(), 3),
            "DD" => number(date.day().into(), 2),
            "D" => number((weekday + 1).into(), 1),
            "ID" => number(date.weekday().number_from_monday().into(), 1),
            "DAY" => word(WEEKDAYS[weekday as usize], 9),
            "DY" => word(&WEEKDAYS[weekday as usize][..3], 0),
            "HH24" => number(micros / HOUR, 2),
            "HH12" | "HH" => number((micros / HOUR + 11) % 12 + 1, 2),
            "AM" | "PM" => word(if micros < 12 * HOUR { "AM" } else { "PM" }, 0),
            "MI" => number(micros % HOUR / MINUTE, 2),
            "SS" => number(micros % MINUTE / SECOND, 2),
            "MS" | "FF3" => format!("{:03}", micros % SECOND / 1000),
            "US" | "FF6" => format!("{:06}", micros % SECOND),
            "TZ" => {
                let name = zone.map(|zone| zone.abbreviation_at(self)).unwrap_or_default();
                if keyword == "tz" { name.to_ascii_lowercase() } else { name }
            }
            "OF" if east % HOUR == 0 => format!("{sign}{}", number(east / HOUR, 2)),
            "OF" => format!("{sign}{}:{:02}", number(east / HOUR, 2), east % HOUR / MINUTE),
            "TZH" => format!("{sign}{:02}", east / HOUR),
            "TZM" => format!("{:02}", east % HOUR / MINUTE),
            _ => return None,
        })
    }
}

impl Interval {
    pub(crate) fn format(self, pattern: &str) -> Result<Option<String>> {
        expand(pattern, |keyword, unpadded| {
            let (number, width) = match keyword.to_ascii_uppercase().as_str() {
                "YYYY" => ((self.months / 12).into(), 4),
                "MM" => ((self.months % 12).into(), 2),
                "DD" => (self.days.into(), 2),
                "HH24" => (self.micros / HOUR, 2),
                "HH12" | "HH" => ((self.micros / HOUR + 11) % 12 + 1, 2),
                "MI" => (self.micros % HOUR / MINUTE, 2),
                "SS" => (self.micros % MINUTE / SECOND, 2),
                "MS" if !unpadded => (self.micros % SECOND / 1000, 3),
                "US" if !unpadded => (self.micros % SECOND, 6),
                "AM" | "PM" => {
                    let word = if self.micros / HOUR % 24 < 12 { "AM" } else { "PM" };
                    return Some(if keyword.starts_with(['a', 'p']) {
                        word.to_ascii_lowercase()
                    } else {
                        word.to_owned()
                    });
                }
                _ => return None,
            };
            // PostgreSQL pads each negative field in a way of its own.
            (self.months >= 0 && self.days >= 0 && self.micros >= 0)
                .then(|| format!("{number:00$}", if unpadded { 0 } else { width }))
        })
    }
}

/// `field` is given each keyword and whether `FM` came before it, and gives nothing for one that it lacks.
fn expand(pattern: &str, field: impl Fn(&str, bool) -> Option<String>) -> Result<Option<String>> {
    if pattern.len() > PATTERN_BYTES_MAX {
        return Err(SqlError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, "to_char pattern is too long"));
    }
    if pattern.is_empty() {
        return Ok(None);
    }
    let (mut out, mut rest) = (String::new(), pattern);
    while let Some(first) = rest.chars().next() {
        let unpadded = rest.strip_prefix("FM").or(rest.strip_prefix("fm")).inspect(|after| rest = after).is_some();
        if let Some(keyword) = keyword_at(rest) {
            rest = &rest[keyword.len()..];
            let suffixed = ["TH", "th", "SP"].iter().any(|suffix| rest.starts_with(suffix));
            out += &field(keyword, unpadded).filter(|_| !suffixed).ok_or_else(|| unsupported(pattern))?;
        } else if unpadded || first == '\\' || rest.starts_with("TM") || rest.starts_with("tm") {
            return Err(unsupported(pattern));
        } else if let Some(quoted) = rest.strip_prefix('"') {
            let literal;
            (literal, rest) = quoted.split_once('"').unwrap_or((quoted, ""));
            if literal.contains('\\') {
                return Err(unsupported(pattern));
            }
            out += literal;
        } else {
            out.push(first);
            rest = &rest[first.len_utf8()..];
        }
    }
    Ok(Some(out))
}

pub(super) fn keyword_at(text: &str) -> Option<&str> {
    KEYWORDS.split(' ').find_map(|keyword| {
        let found = text.get(..keyword.len())?;
        let lower_case = found.eq_ignore_ascii_case(keyword) && !found.contains(|c: char| c.is_ascii_uppercase());
        (found == keyword || lower_case).then_some(found)
    })
}

fn unsupported(pattern: &str) -> SqlError {
    let hint = "Use YYYY, MM, Mon, DD, Dy, HH24, MI, SS, MS, US, TZ and OF, and put other words in double quotes.";
    SqlError::unsupported(format_args!("the to_char pattern \"{pattern}\""), hint)
}
