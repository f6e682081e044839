//! One form for a parameter's value whatever its type, by which a repeat is recognized after a migration.

use tidemark_value::{Type, Value};

use crate::program::digest;
use crate::{Call, Input};

/// Its parameters, with [`plain`] values for those whose types were inferred. None if that changes nothing.
pub(super) fn plain_input(call: &Call) -> Option<Input> {
    let (Input::Parameters(values), Some(declared)) = (&call.input, &call.statement.declared) else { return None };
    let is_inferred = |at: usize| declared.get(at).is_none_or(|&of| of == Type::Unknown);
    let changed = || values.iter().enumerate().map(|(at, value)| is_inferred(at).then(|| plain(value)).flatten());
    let merged = || changed().zip(values).map(|(plain, value)| plain.unwrap_or_else(|| value.clone())).collect();
    changed().any(|it| it.is_some()).then(|| Input::Parameters(merged()))
}

/// One form for what a driver such as asyncpg sends for one value of its program under different types: 5 is the same as an
/// `integer`, a `numeric` or a `real`. None if the value has that form already.
fn plain(value: &Value) -> Option<Value> {
    let by_digits = |text: String| {
        let text = if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.') } else { &text };
        // A float of eight bytes may have over 300 digits.
        let otherwise = || {
            if text.len() > 64 {
                Value::text(format!("{:x}", u128::from_be_bytes(*digest(&text))))
            } else {
                Value::text(text)
            }
        };
        text.parse().map_or_else(|_| otherwise(), Value::Int)
    };
    Some(match value {
        // SQL would show a large or small one with an exponent, and Rust never does.
        Value::Float(number) if number.is_finite() => by_digits(number.to_string()),
        Value::Real(number) if number.is_finite() => by_digits(number.to_string()),
        Value::Numeric(_) | Value::Float(_) | Value::Real(_) => by_digits(shortened(value.to_string())),
        Value::Uuid(_) | Value::Inet(_) => Value::text(value.to_string()),
        Value::Padded(text) | Value::Json(text) => Value::text(text),
        Value::Date(time) | Value::WallTime(time) => Value::Timestamp(*time),
        Value::Array(all) => Value::Array(all.iter().map(|it| plain(it).unwrap_or_else(|| it.clone())).collect()),
        _ => return None,
    })
}

/// The float 0.1 is exactly a `numeric` of 55 digits, and is sent as that. This gives it back its short form.
fn shortened(digits: String) -> String {
    // A float has as many decimal places as binary ones, and up to 15 digits it has no shorter form.
    let places = digits.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    let is_exact = |float: &f64| {
        let has_no_more_places = (float * 2_f64.powi(places as i32)).fract() == 0.0;
        digits.len() > 15 && places > 0 && has_no_more_places && format!("{float:.places$}") == digits
    };
    let float = digits.parse::<f64>().ok().filter(is_exact);
    float.map_or(digits, |float| float.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Eight bytes from a client must not become hundreds, in a form that is made for every request with an id.
    #[test]
    fn the_plain_form_of_a_float_is_short_and_is_that_of_its_exact_digits() {
        for float in [0.1, -2.5e-7, 1e300, 2_f64.powi(-300), f64::MAX, 5e-324] {
            let form = plain(&Value::Float(float)).expect("a float has another form");
            assert!(form.to_string().len() <= 64, "{float:e} became {form}");
            assert_ne!(Some(form), plain(&Value::Float(float.next_down())));
        }
        // It is written out to as many places as were sent, and not to all the 1,074 that a float can have.
        for places in [55, 60] {
            assert_eq!(shortened(format!("{:.places$}", 0.1)), "0.1");
        }
        assert_eq!(shortened(format!("{:.54}", 0.1)), format!("{:.54}", 0.1));
    }

    /// Each side counts its best of many short rounds, so a busy machine changes nothing.
    #[test]
    fn a_tiny_numeric_is_compared_with_a_float_in_less_time_than_writing_that_out_takes() {
        let time = |work: &dyn Fn() -> String| {
            let began = std::time::Instant::now();
            std::hint::black_box(work());
            began.elapsed()
        };
        let (float, digits) = (std::hint::black_box(1e-300), format!("{:.300}", 1e-300));
        let round = |_| (time(&|| shortened(digits.clone())), time(&|| format!("{float:.1074}")));
        let (compared, written_out): (Vec<_>, Vec<_>) = (0..2000).map(round).unzip();
        let [compared, written_out] = [compared, written_out].map(|times| times.into_iter().min().unwrap());
        assert!(2 * compared < written_out, "{compared:?} against {written_out:?}");
    }
}
