//! `to_char` for numbers, with the patterns `9`, `0`, `.`, `,`, `D`, `G`, `FM`, `S` and `MI`. The rest are refused.

use super::Catalog;
use super::slots::{FLOAT, INT4, INT8, NUMERIC, TEXT};
use crate::numeric::Rounding;
use crate::{Context, Numeric, Result, SqlError, Value};

const PATTERN_BYTES_MAX: usize = 200;
/// PostgreSQL drops the digits of a float beyond these.
const FLOAT_DIGITS_MAX: usize = 15;

struct Pattern<'a> {
    /// FM: without padding.
    is_compact: bool,
    sign: Sign,
    /// Digits and commas.
    whole: &'a str,
    fraction: Option<&'a str>,
    /// Text that is copied after the number.
    suffix: &'a str,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Sign {
    /// A minus or a space, just before the first digit.
    Plain,
    Leading,
    Trailing,
    TrailingMinus,
}

pub(super) fn register(catalog: &mut Catalog) {
    for slot in [INT4, INT8, NUMERIC, FLOAT] {
        catalog.add("to_char", &[slot, TEXT], TEXT, to_char);
    }
}

fn to_char(_: &mut Context, a: &[Value]) -> Result<Value> {
    let written = a[1].str()?;
    let refuse = || {
        let hint = "Use the patterns 9, 0, a point and commas, with FM or S before them, or S or MI after them.";
        SqlError::unsupported(format_args!("to_char of this number with the pattern \"{written}\""), hint)
    };
    let normal = written.replace('D', ".").replace('G', ",");
    let pattern = Pattern::read(&normal).ok_or_else(refuse)?;
    let scale = pattern.fraction.map_or(0, str::len);
    let digits = match &a[0] {
        Value::Int(number) => Numeric::from(*number).round(scale as i32, Rounding::Nearest)?.to_string(),
        Value::Numeric(number) if number.is_finite() => number.round(scale as i32, Rounding::Nearest)?.to_string(),
        Value::Float(number)
            if number.is_finite() && format!("{:.0}", number.abs()).len() + scale <= FLOAT_DIGITS_MAX =>
        {
            format!("{number:.scale$}")
        }
        _ => return Err(refuse()),
    };
    Ok(pattern.fill(&digits).ok_or_else(refuse)?.into())
}

impl<'a> Pattern<'a> {
    fn read(text: &'a str) -> Option<Self> {
        let (is_compact, text) =
            text.strip_prefix("FM").or(text.strip_prefix("fm")).map_or((false, text), |rest| (true, rest));
        let (is_leading, text) = text.strip_prefix('S').map_or((false, text), |rest| (true, rest));
        let (number, rest) =
            text.split_at(text.find(|next| !matches!(next, '9' | '0' | '.' | ',')).unwrap_or(text.len()));
        let (sign, suffix) = match (rest.strip_prefix('S'), rest.strip_prefix("MI")) {
            _ if is_leading => (Sign::Leading, rest),
            (Some(suffix), _) => (Sign::Trailing, suffix),
            (_, Some(suffix)) => (Sign::TrailingMinus, suffix),
            _ => (Sign::Plain, rest),
        };
        let (whole, fraction) =
            number.split_once('.').map_or((number, None), |(whole, fraction)| (whole, Some(fraction)));
        let is_plain = text.len() <= PATTERN_BYTES_MAX
            && whole.starts_with(['9', '0'])
            && !whole.ends_with(',')
            && fraction.is_none_or(|digits| !digits.is_empty() && !digits.contains(['.', ',']))
            && suffix.chars().all(|next| matches!(next, ' ' | '%' | '$') || !next.is_ascii());
        is_plain.then_some(Self { is_compact, sign, whole, fraction, suffix })
    }

    /// `digits` has the pattern's scale. None if it does not fit, for which PostgreSQL shows `#` by rules of its own.
    fn fill(&self, digits: &str) -> Option<String> {
        let (is_negative, digits) = digits.strip_prefix('-').map_or((false, digits), |rest| (true, rest));
        let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        let zeros = self.whole.find('0').map_or(0, |first| self.whole[first..].replace(',', "").len());
        let whole = format!("{:0>zeros$}", if whole == "0" && self.fraction.is_some() { "" } else { whole });
        let (mut left, mut shown) = (whole.chars().rev().peekable(), Vec::new());
        for place in self.whole.chars().rev() {
            shown.extend(if place == ',' { left.peek().map(|_| ',') } else { left.next() });
        }
        left.next().is_none().then_some(())?;
        let kept = match self.fraction.filter(|_| self.is_compact) {
            Some(places) => fraction.trim_end_matches('0').len().max(places.trim_end_matches('9').len()),
            None => fraction.len(),
        };
        // With nothing on either side of the point, a zero is shown after all.
        shown.extend((shown.is_empty() && kept == 0).then_some('0'));
        let blank = if self.is_compact { "" } else { " " };
        let sign = |positive| if is_negative { "-" } else { positive };
        let (before, after) = match self.sign {
            Sign::Plain => (sign(blank), ""),
            Sign::Leading => (sign("+"), ""),
            Sign::Trailing => ("", sign("+")),
            Sign::TrailingMinus => ("", sign(blank)),
        };
        let (padding, point) = (blank.repeat(self.whole.len() - shown.len()), self.fraction.map_or("", |_| "."));
        let shown: String = shown.into_iter().rev().collect();
        Some([&padding, before, &shown, point, &fraction[..kept], after, self.suffix].concat())
    }
}
