//! Operators and functions on text. Positions count characters from 1. In collation "C" only ASCII letters have a case.

use std::collections::{BTreeMap, BTreeSet};

use smol_str::{SmolStrBuilder, StrExt};

use super::Catalog;
use super::slots::{BOOL, BPCHAR, INT4, TEXT};
use crate::cast::to_text;
use crate::overload::Slot;
use crate::value::check_size;
use crate::work::{self, Rate};
use crate::{Context, Result, SqlError, Type, Value, sqlstate};

pub(super) fn register(catalog: &mut Catalog) {
    let (one, two, three) = (&[TEXT], &[TEXT, TEXT], &[TEXT, TEXT, TEXT]);
    catalog.add("||", two, TEXT, |_, a| join(&[a[0].str()?, a[1].str()?]));
    catalog.add("||", &[TEXT, Slot::NonArray], TEXT, |_, a| join(&[a[0].str()?, to_text(&a[1])?.str()?]));
    catalog.add("||", &[Slot::NonArray, TEXT], TEXT, |_, a| join(&[to_text(&a[0])?.str()?, a[1].str()?]));
    catalog.add("length char_length character_length", one, INT4, |_, a| Ok(length(a[0].str()?).into()));
    for parameters in [one, &[BPCHAR]] {
        catalog.add("octet_length", parameters, INT4, |_, a| Ok((a[0].str()?.len() as i64).into()));
    }
    catalog.add("bit_length", one, INT4, |_, a| Ok((a[0].str()?.len() as i64 * 8).into()));
    catalog.add("lower", one, TEXT, |_, a| Ok(a[0].str()?.to_ascii_lowercase_smolstr().into()));
    catalog.add("upper", one, TEXT, |_, a| Ok(a[0].str()?.to_ascii_uppercase_smolstr().into()));
    catalog.add("initcap", one, TEXT, initcap);
    catalog.add("reverse", one, TEXT, |_, a| Ok(Value::Text(a[0].str()?.chars().rev().collect())));
    catalog.add("ascii", one, INT4, |_, a| Ok(a[0].str()?.chars().next().map_or(0, |first| first as i64).into()));
    catalog.add("chr", &[INT4], TEXT, chr);
    catalog.add("^@ starts_with", two, BOOL, |_, a| Ok(a[0].str()?.starts_with(a[1].str()?).into()));
    catalog.add("strpos position", two, INT4, |_, a| {
        let text = a[0].str()?;
        Ok(text.find(a[1].str()?).map_or(0, |offset| length(&text[..offset]) + 1).into())
    });
    for parameters in [&[TEXT, INT4][..], &[TEXT, INT4, INT4]] {
        catalog.add("substring substr", parameters, TEXT, |_, a| {
            let (skip, take) = substring_bounds(a)?;
            Ok(characters(a[0].str()?, skip, take).into())
        });
    }
    catalog.add("left", &[TEXT, INT4], TEXT, |_, a| {
        let (text, count) = (a[0].str()?, a[1].int()?);
        Ok(characters(text, 0, if count < 0 { length(text) + count } else { count }).into())
    });
    catalog.add("right", &[TEXT, INT4], TEXT, |_, a| {
        let (text, count) = (a[0].str()?, a[1].int()?);
        Ok(characters(text, if count < 0 { -count } else { length(text) - count }, i64::MAX).into())
    });
    for parameters in [&one[..], two] {
        catalog.add("btrim", parameters, TEXT, |_, a| Ok(a[0].str()?.trim_matches(trimmed(a)?).into()));
        catalog.add("ltrim", parameters, TEXT, |_, a| Ok(a[0].str()?.trim_start_matches(trimmed(a)?).into()));
        catalog.add("rtrim", parameters, TEXT, |_, a| Ok(a[0].str()?.trim_end_matches(trimmed(a)?).into()));
    }
    for parameters in [&[TEXT, INT4][..], &[TEXT, INT4, TEXT]] {
        catalog.add("lpad", parameters, TEXT, |_, a| pad(a).and_then(|(text, padding)| join(&[&padding, text])));
        catalog.add("rpad", parameters, TEXT, |_, a| pad(a).and_then(|(text, padding)| join(&[text, &padding])));
    }
    catalog.add("overlay", &[TEXT, TEXT, INT4], TEXT, overlay);
    catalog.add("overlay", &[TEXT, TEXT, INT4, INT4], TEXT, overlay);
    catalog.add("repeat", &[TEXT, INT4], TEXT, |_, a| {
        let (text, count) = (a[0].str()?, a[1].int()?.max(0) as usize);
        check_size(text.len().saturating_mul(count))?;
        Ok(text.repeat(count).into())
    });
    catalog.add("replace", three, TEXT, replace);
    catalog.add("translate", three, TEXT, translate);
    catalog.add("split_part", &[TEXT, TEXT, INT4], TEXT, split_part);
}

/// How many units `substring(x, from [, for])` passes, and how many it takes.
pub(super) fn substring_bounds(a: &[Value]) -> Result<(i64, i64)> {
    let (start, count) = (a[1].int()? - 1, a.get(2).map_or(Ok(i64::MAX), Value::int)?);
    if count < 0 { Err(negative_length()) } else { Ok((start.max(0), (count + start.min(0)).max(0))) }
}

/// Allocates nothing for a short result.
#[inline]
fn join(parts: &[&str]) -> Result<Value> {
    check_size(parts.iter().map(|part| part.len()).sum())?;
    let mut joined = SmolStrBuilder::new();
    parts.iter().for_each(|part| joined.push_str(part));
    Ok(joined.finish().into())
}

fn length(text: &str) -> i64 {
    text.chars().count() as i64
}

/// Negative counts are taken as zero.
fn characters(text: &str, skip: i64, take: i64) -> &str {
    let offset = |text: &str, count: i64| text.char_indices().nth(count.max(0) as usize).map_or(text.len(), |at| at.0);
    let rest = &text[offset(text, skip)..];
    &rest[..offset(rest, take)]
}

fn trimmed(a: &[Value]) -> Result<impl Fn(char) -> bool> {
    let mut set = BTreeSet::new();
    set.extend(a.get(1).map_or(Ok(" "), Value::str)?.chars());
    Ok(move |character| set.contains(&character))
}

/// The text cut to the width, and the padding that fills what is left.
fn pad(a: &[Value]) -> Result<(&str, String)> {
    let (width, fill) = (a[1].int()?.max(0), a.get(2).map_or(Ok(" "), Value::str)?);
    check_size(width as usize)?;
    work::charge(width as usize * Rate::Parse as usize)?;
    let text = characters(a[0].str()?, 0, width);
    Ok((text, fill.chars().cycle().take((width - length(text)) as usize).collect()))
}

fn overlay(_: &mut Context, a: &[Value]) -> Result<Value> {
    let (text, new, start) = (a[0].str()?, a[1].str()?, a[2].int()? - 1);
    if start < 0 {
        return Err(negative_length());
    }
    let count = a.get(3).map_or(Ok(length(new)), Value::int)?;
    Type::Int4.fit(start + 1 + count)?;
    join(&[characters(text, 0, start), new, characters(text, start + count, i64::MAX)])
}

fn initcap(_: &mut Context, a: &[Value]) -> Result<Value> {
    let mut in_word = false;
    let recase = |character: char| {
        let continues = std::mem::replace(&mut in_word, character.is_ascii_alphanumeric());
        if continues { character.to_ascii_lowercase() } else { character.to_ascii_uppercase() }
    };
    Ok(Value::Text(a[0].str()?.chars().map(recase).collect()))
}

fn chr(_: &mut Context, a: &[Value]) -> Result<Value> {
    let message = match a[0].int()? {
        ..0 => return Err(SqlError::invalid_parameter("character number must be positive")),
        0 => "null character not permitted".to_owned(),
        code => match char::from_u32(code as u32) {
            Some(character) => return Ok(Value::text(character.encode_utf8(&mut [0; 4]))),
            None if code > 0x10_ffff => format!("requested character too large for encoding: {code}"),
            None => format!("requested character not valid for encoding: {code}"),
        },
    };
    Err(SqlError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, message))
}

fn replace(_: &mut Context, a: &[Value]) -> Result<Value> {
    let (text, old, new) = (a[0].str()?, a[1].str()?, a[2].str()?);
    if old.is_empty() {
        return Ok(a[0].clone());
    }
    check_size(text.len() + text.matches(old).count() * new.len().saturating_sub(old.len()))?;
    Ok(text.replace(old, new).into())
}

fn translate(_: &mut Context, a: &[Value]) -> Result<Value> {
    let (mut table, mut targets) = (BTreeMap::new(), a[2].str()?.chars());
    for source in a[1].str()?.chars() {
        table.entry(source).or_insert(targets.next());
    }
    let translated = a[0].str()?.chars().filter_map(|character| *table.get(&character).unwrap_or(&Some(character)));
    join(&[&translated.collect::<String>()])
}

fn split_part(_: &mut Context, a: &[Value]) -> Result<Value> {
    let (text, delimiter) = (a[0].str()?, a[1].str()?);
    let parts = || text.split(delimiter);
    let part = match a[2].int()? {
        0 => return Err(SqlError::invalid_parameter("field position must not be zero")),
        field if delimiter.is_empty() => (field.abs() == 1).then_some(text),
        field @ 1.. => parts().nth(field as usize - 1),
        field => parts().count().checked_sub(-field as usize).and_then(|index| parts().nth(index)),
    };
    Ok(part.unwrap_or("").into())
}

fn negative_length() -> SqlError {
    SqlError::new(sqlstate::SUBSTRING_ERROR, "negative substring length not allowed")
}
