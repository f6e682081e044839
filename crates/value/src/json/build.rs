//! Making JSON of SQL values.

use super::{jsonb, quote};
use crate::value::check_size;
use crate::{Result, SqlError, Type, Value, work};

const RENDERED_VALUE_NANOSECONDS: usize = 100;

/// The text around and between the members of an object. A `json` value shows which function made it by its spaces.
#[derive(Clone, Copy)]
pub(crate) struct Layout {
    pub open: &'static str,
    pub colon: &'static str,
    pub comma: &'static str,
    pub close: &'static str,
}

impl Layout {
    pub const ROW: Self = Self { open: "{", colon: ":", comma: ",", close: "}" };
    pub const BUILT: Self = Self { open: "{", colon: " : ", comma: ", ", close: "}" };
    pub const AGGREGATED: Self = Self { open: "{ ", close: " }", ..Self::BUILT };
}

/// A row as an object by column name. It may be larger than any other value, so its caller must first ask [`rendered_bytes`].
pub fn object<'a>(columns: impl IntoIterator<Item = (&'a str, &'a Value)>) -> Value {
    let mut out = String::new();
    write_object(columns, &mut out, |_| Ok(())).expect("nothing is checked");
    Value::Json(out.into())
}

/// About how long a value is as JSON. Its time goes with the value's footprint.
pub fn rendered_bytes(value: &Value) -> usize {
    let escaped = |byte: u8| match byte {
        b'"' | b'\\' | b'\n' | b'\r' | b'\t' => 2,
        ..b' ' => 6,
        _ => 1,
    };
    let of_text = |text: &str| 3 + text.bytes().map(escaped).sum::<usize>();
    match value {
        Value::Text(text) => of_text(text),
        Value::Padded(text) => of_text(text),
        Value::Label(label) => of_text(&label.name),
        Value::Json(_) | Value::Jsonb(_) => value.footprint(),
        Value::Numeric(number) => 1 + number.to_string().len(),
        Value::Null | Value::Bool(_) | Value::Int(_) => 21,
        Value::Record(record) => {
            let names = record.shape.iter().map(|field| 1 + of_text(&field.name));
            2 + names.chain(record.fields().map(rendered_bytes)).sum::<usize>()
        }
        _ if let Some(elements) = value.as_array() => 2 + elements.iter().map(rendered_bytes).sum::<usize>(),
        _ => 2 * value.footprint(),
    }
}

/// From keys and values by turns. `of` is `Json` or `Jsonb`.
pub(crate) fn object_of(of: Type, layout: Layout, keys_and_values: &[Value]) -> Result<Value> {
    let mut out = layout.open.to_owned();
    for (index, pair) in keys_and_values.chunks(2).enumerate() {
        let [key, value] = pair else {
            return Err(SqlError::invalid_parameter("argument list must have even number of elements"));
        };
        if key.as_array().is_some() || matches!(key, Value::Json(_) | Value::Jsonb(_) | Value::Record(_)) {
            return Err(SqlError::invalid_parameter("key value must be scalar, not array, composite, or json"));
        }
        if key.is_null() {
            return Err(SqlError::invalid_parameter(match of {
                Type::Jsonb => format!("argument {}: key must not be null", 2 * index + 1),
                _ => format!("argument {} cannot be null", 2 * index + 1),
            }));
        }
        let key = render(key)?;
        let key = if key.starts_with('"') { key } else { quote(&key) };
        out.extend([if index > 0 { layout.comma } else { "" }, &key, layout.colon]);
        write(value, &mut out, check_size)?;
    }
    finish(of, out + layout.close)
}

pub(crate) fn array_of(of: Type, comma: &str, elements: &[Value]) -> Result<Value> {
    let mut out = "[".to_owned();
    for (index, element) in elements.iter().enumerate() {
        let comma = if element.is_null() { ", " } else { comma };
        out.push_str(if index > 0 { comma } else { "" });
        write(element, &mut out, check_size)?;
    }
    finish(of, out + "]")
}

/// As `to_json` gives it.
pub(crate) fn render(value: &Value) -> Result<String> {
    let mut out = String::new();
    write(value, &mut out, check_size).map(|()| out)
}

/// Is told the length of the text after each part, and may stop it.
type Check = fn(usize) -> Result<()>;

fn write(value: &Value, out: &mut String, check: Check) -> Result<()> {
    work::note(RENDERED_VALUE_NANOSECONDS);
    match value {
        Value::Record(record) => {
            write_object(record.shape.iter().map(|it| it.name.as_str()).zip(record.fields()), out, check)?;
        }
        Value::Array(elements) | Value::Vector(elements) | Value::ZeroBased(elements) => {
            out.push('[');
            for (index, element) in elements.iter().enumerate() {
                out.push_str(if index > 0 { "," } else { "" });
                write(element, out, check)?;
            }
            out.push(']');
        }
        _ => out.push_str(&scalar(value)),
    }
    check(out.len())
}

fn write_object<'a>(
    fields: impl IntoIterator<Item = (&'a str, &'a Value)>,
    out: &mut String,
    check: Check,
) -> Result<()> {
    out.push('{');
    for (index, (name, value)) in fields.into_iter().enumerate() {
        out.extend([if index > 0 { "," } else { "" }, &quote(name), ":"]);
        write(value, out, check)?;
    }
    out.push('}');
    Ok(())
}

fn scalar(value: &Value) -> String {
    match value {
        Value::Null | Value::Int(_) | Value::Json(_) | Value::Jsonb(_) => value.to_string(),
        Value::Bool(truth) => truth.to_string(),
        Value::Numeric(number) if number.is_finite() => number.to_string(),
        Value::Float(_) | Value::Real(_) if value.float().is_ok_and(f64::is_finite) => value.to_string(),
        Value::Timestamp(timestamp) => quote(&timestamp.to_iso_8601()),
        Value::WallTime(_) => quote(&value.to_string().replacen(' ', "T", 1)),
        _ => quote(&value.to_string()),
    }
}

fn finish(of: Type, text: String) -> Result<Value> {
    if of == Type::Jsonb { jsonb(&text) } else { Ok(Value::Json(text.into())) }
}
