//! Building text from values of any type: `concat`, `format` and quoting.

use super::Catalog;
use super::slots::{INT8, TEXT};
use crate::cast::to_text;
use crate::overload::Slot;
use crate::value::check_size;
use crate::work::{self, Rate};
use crate::{Context, Result, SqlError, Type, Value, sqlstate, wire};

const SPECIFIER_NANOSECONDS: usize = 200;
const KEYWORD_SEARCH_NANOSECONDS: usize = 2000;

/// The keywords that PostgreSQL does not allow everywhere as a bare name.
const KEYWORDS: &str = "\
    all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both case \
    cast char character check coalesce collate collation column concurrently constraint create cross current_catalog \
    current_date current_role current_schema current_time current_timestamp current_user dec decimal default \
    deferrable desc distinct do else end except exists extract false fetch float for foreign freeze from full grant \
    greatest group grouping having ilike in initially inner inout int integer intersect interval into is isnull join \
    lateral leading least left like limit localtime localtimestamp national natural nchar none normalize not notnull \
    null nullif numeric offset on only or order out outer overlaps overlay placing position precision primary real \
    references returning right row select session_user setof similar smallint some substring symmetric table \
    tablesample then time timestamp to trailing treat trim true union unique user using values varchar variadic \
    verbose when where window with xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse \
    xmlpi xmlroot xmlserialize xmltable";

pub(super) fn register(catalog: &mut Catalog) {
    catalog.add_variadic("concat", &[Slot::Any], TEXT, |_, a| join_present("", a));
    catalog.add_variadic("concat_ws", &[TEXT, Slot::Any], TEXT, |_, a| {
        a[0].as_str().map_or(Ok(Value::Null), |separator| join_present(separator, &a[1..]))
    });
    catalog.add_lenient("format", &[TEXT], TEXT, format);
    catalog.add_variadic("format", &[TEXT, Slot::Any], TEXT, format);
    catalog.add("pg_size_pretty", &[INT8], TEXT, |_, a| Ok(size_in_words(a[0].int()?).into()));
    catalog.add("quote_ident", &[TEXT], TEXT, |_, a| Ok(quote_identifier(a[0].str()?)?.into()));
    catalog.add("quote_literal", &[Slot::Any], TEXT, |_, a| Ok(quote_literal(&to_text(&a[0])?)?.into()));
    catalog.add_lenient("quote_nullable", &[Slot::Any], TEXT, |_, a| {
        Ok(quote_literal(&if a[0].is_null() { Value::Null } else { to_text(&a[0])? })?.into())
    });
}

/// The output of each value that is not NULL, with `separator` between them.
pub(super) fn join_present<'a>(separator: &str, values: impl IntoIterator<Item = &'a Value>) -> Result<Value> {
    let mut out = String::new();
    for (index, value) in values.into_iter().filter(|value| !value.is_null()).enumerate() {
        out.push_str(if index > 0 { separator } else { "" });
        check_size(out.len())?;
        wire::append_text(value, &mut out)?;
    }
    Ok(out.into())
}

/// Expands `%[position$][-][width]type`, where the width may be `*` or `*position$`.
fn format(_: &mut Context, a: &[Value]) -> Result<Value> {
    let Some(mut rest) = a[0].as_str() else { return Ok(Value::Null) };
    let (mut out, mut next) = (String::new(), 1);
    let mut argument = |position: Option<usize>| {
        let index = position.unwrap_or(next);
        next = index + 1;
        let value = a.get(index).ok_or_else(|| SqlError::invalid_parameter("too few arguments for format()"))?;
        // One argument may be used any number of times.
        work::charge(SPECIFIER_NANOSECONDS)?;
        work::charge_for(value, Rate::Parse).map(|()| value)
    };
    while let Some((plain, after)) = rest.split_once('%') {
        out += plain;
        rest = after;
        if take(&mut rest, '%') {
            out.push('%');
            continue;
        }
        let position = take_position(&mut rest)?;
        let left = rest.starts_with('-');
        rest = rest.trim_start_matches('-');
        let width = if take(&mut rest, '*') {
            let width = argument(take_position(&mut rest)?)?;
            if width.is_null() { 0 } else { wire::read_text(Type::Int4, &wire::text_of(width)?)?.int()? }
        } else {
            take_number(&mut rest)?.unwrap_or(0).into()
        };
        let text = match rest.chars().next() {
            Some(kind @ ('s' | 'I' | 'L')) => expand(kind, argument(position)?)?,
            other => return Err(bad_specifier(other)),
        };
        rest = &rest[1..];
        let spaces = (width.unsigned_abs() as usize).saturating_sub(text.chars().count());
        check_size(out.len() + text.len() + spaces + rest.len())?;
        let padding = " ".repeat(spaces);
        out.extend(if left || width < 0 { [text, padding] } else { [padding, text] });
    }
    Ok((out + rest).into())
}

fn expand(kind: char, value: &Value) -> Result<String> {
    match (kind, value) {
        ('L', _) => quote_literal(value),
        ('I', Value::Null) => {
            Err(SqlError::new(sqlstate::NULL_VALUE_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier"))
        }
        ('I', _) => quote_identifier(&wire::text_of(value)?),
        (_, Value::Null) => Ok(String::new()),
        _ => wire::text_of(value),
    }
}

fn take(rest: &mut &str, wanted: char) -> bool {
    rest.strip_prefix(wanted).inspect(|after| *rest = after).is_some()
}

fn take_number(rest: &mut &str) -> Result<Option<i32>> {
    let digits;
    (digits, *rest) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
    let too_large = |_| SqlError::new(sqlstate::NUMERIC_VALUE_OUT_OF_RANGE, "number is out of range");
    (!digits.is_empty()).then(|| digits.parse().map_err(too_large)).transpose()
}

fn take_position(rest: &mut &str) -> Result<Option<usize>> {
    let mut after = *rest;
    match take_number(&mut after)?.filter(|_| take(&mut after, '$')) {
        Some(0) => Err(SqlError::invalid_parameter("format specifies argument 0, but arguments are numbered from 1")),
        position => Ok(position.inspect(|_| *rest = after).map(|position| position as usize)),
    }
}

fn bad_specifier(found: Option<char>) -> SqlError {
    let message = match found {
        Some(found) => format!("unrecognized format() type specifier \"{found}\""),
        None => "unterminated format() type specifier".to_owned(),
    };
    SqlError::invalid_parameter(message).with_hint("For a single \"%\" use \"%%\".")
}

/// In the largest unit of which there are at least ten.
fn size_in_words(bytes: i64) -> String {
    if bytes.unsigned_abs() < 10 << 10 {
        return format!("{bytes} bytes");
    }
    let (mut halves, mut units) = (bytes / 512, ["kB", "MB", "GB", "TB", "PB"].as_slice());
    while halves.abs() >= (20 << 10) - 1 && units.len() > 1 {
        (halves, units) = (halves / 1024, &units[1..]);
    }
    format!("{} {}", (halves + halves.signum()) / 2, units[0])
}

fn quote_literal(value: &Value) -> Result<String> {
    if value.is_null() {
        return Ok("NULL".to_owned());
    }
    let text = wire::text_of(value)?;
    let prefix = if text.contains('\\') { "E" } else { "" };
    let quoted = format!("{prefix}'{}'", text.replace('\'', "''").replace('\\', "\\\\"));
    check_size(quoted.len()).map(|()| quoted)
}

/// A name as it must be written: bare if it can be.
pub fn quote_identifier(name: &str) -> Result<String> {
    work::charge(KEYWORD_SEARCH_NANOSECONDS)?;
    let bare = name.starts_with(|first: char| !first.is_ascii_digit())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && !KEYWORDS.split(' ').any(|keyword| keyword == name);
    let quoted = if bare { name.to_owned() } else { format!("\"{}\"", name.replace('"', "\"\"")) };
    check_size(quoted.len()).map(|()| quoted)
}
