//! `to_date` and `to_timestamp` with a pattern.
//!
//! PostgreSQL forgives much in its input, by rules of its own. Here the input must follow the pattern field by field, with any
//! separator for a separator. Whatever does not is refused as unsupported, so no input gets another meaning than it has there.

use super::pattern::{PATTERN_BYTES_MAX, keyword_at};
use super::{HOUR, MINUTE, Timestamp};
use crate::{Result, SqlError, Type, sqlstate};

#[derive(Default)]
struct Fields {
    /// The year, month, day, hour, minute, second, microsecond, and the hours and minutes of the offset.
    numbers: [Option<i64>; 9],
    has_short_clock: bool,
    is_afternoon: bool,
    is_west: bool,
}

impl Timestamp {
    /// What the clock in `text` shows, and its offset in microseconds east, if it has one.
    pub(crate) fn scan(text: &str, pattern: &str) -> Result<(Self, Option<i64>)> {
        let fields = Fields::read(text, pattern).ok_or_else(|| {
            let hint =
                "Use YYYY, MM, Mon, Month, DD, HH24, HH12, AM, MI, SS, MS, US, TZH and TZM, and text that fits them.";
            SqlError::unsupported(format_args!("reading \"{text}\" by the pattern \"{pattern}\""), hint)
        })?;
        let [year, month, day, hour, minute, second, micros, east_hours, east_minutes] =
            fields.numbers.map(Option::unwrap_or_default);
        let hour = if fields.has_short_clock { hour % 12 + 12 * i64::from(fields.is_afternoon) } else { hour };
        let fields_fit = hour < 24 && second < 60 && east_hours < 16 && east_minutes < 60;
        let date_and_clock = [if year == 0 { -1 } else { year }, month.max(1), day.max(1), hour, minute];
        let shown = Self::make(date_and_clock, second as f64, Type::Timestamp).ok().filter(|_| fields_fit).ok_or_else(
            || {
                SqlError::new(
                    sqlstate::DATETIME_FIELD_OVERFLOW,
                    format!("date/time field value out of range: \"{text}\""),
                )
            },
        )?;
        let has_offset = fields.numbers[7..].iter().any(Option::is_some);
        let offset = east_hours * HOUR + east_minutes * MINUTE;
        Ok((Self(shown.0 + micros), has_offset.then_some(if fields.is_west { -offset } else { offset })))
    }
}

impl Fields {
    fn read(mut text: &str, mut pattern: &str) -> Option<Self> {
        let mut fields = Self::default();
        let is_separator = |character: char| character == ' ' || character.is_ascii_punctuation();
        (pattern.len() <= PATTERN_BYTES_MAX).then_some(())?;
        while !text.is_empty() && !pattern.is_empty() {
            if let Some(keyword) = keyword_at(pattern) {
                pattern = &pattern[keyword.len()..];
                text = fields.take(&keyword.to_ascii_uppercase(), text, keyword_at(pattern).is_some())?;
            } else if let Some(quoted) = pattern.strip_prefix('"') {
                let literal;
                (literal, pattern) = quoted.split_once('"')?;
                text = text.strip_prefix(literal)?;
            } else {
                pattern = pattern.strip_prefix(|character| is_separator(character) && character != '\\')?;
                text = text.strip_prefix(is_separator)?;
            }
        }
        let clock_fits = !fields.has_short_clock || matches!(fields.numbers[3], Some(1..=12));
        (text.is_empty() && clock_fits).then_some(fields)
    }

    /// Reads one field from the start of `text`, and returns the rest. If another field follows at once, it must be `full`.
    fn take<'text>(&mut self, keyword: &str, mut text: &'text str, full: bool) -> Option<&'text str> {
        let starts_with = |word: &str| text.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word));
        let (place, width) = match keyword {
            "YYYY" => (0, 4),
            "MM" => (1, 2),
            "DD" => (2, 2),
            "HH24" | "HH12" | "HH" => (3, 2),
            "MI" => (4, 2),
            "SS" => (5, 2),
            "MS" => (6, 3),
            "US" => (6, 6),
            "TZH" => (7, 2),
            "TZM" => (8, 2),
            "MON" | "MONTH" => {
                let name = |number| chrono::Month::try_from(number).map_or("", |month| month.name());
                let written = |number| if keyword == "MON" { &name(number)[..3] } else { name(number) };
                let number = (1..=12).find(|&number| starts_with(written(number)))?;
                return self.numbers[1].replace(number.into()).is_none().then(|| &text[written(number).len()..]);
            }
            "AM" | "PM" => {
                (self.has_short_clock, self.is_afternoon) = (true, starts_with("pm"));
                return (starts_with("am") || starts_with("pm")).then(|| &text[2..]);
            }
            _ => return None,
        };
        self.has_short_clock |= matches!(keyword, "HH12" | "HH");
        if keyword == "TZH" {
            self.is_west = text.starts_with('-');
            text = text.strip_prefix(['+', '-'])?;
        }
        let digits = text.bytes().take(width).take_while(u8::is_ascii_digit).count();
        let number: i64 = text[..digits].parse().ok().filter(|_| digits == width || !full)?;
        let number = if place == 6 { number * 10_i64.pow(6 - digits as u32) } else { number };
        self.numbers[place].replace(number).is_none().then(|| &text[digits..])
    }
}
