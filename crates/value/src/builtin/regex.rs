//! The operators and functions that take a regular expression, and SIMILAR TO.

use std::ops::Range;

use super::Catalog;
use super::slots::{BOOL, BPCHAR, INT4, TEXT, TEXT_ARRAY};
use crate::regex::{Options, Regex};
use crate::value::check_size;
use crate::{Context, Result, SqlError, Value, array, sqlstate, work};

pub(super) fn register(catalog: &mut Catalog) {
    for two in [&[TEXT, TEXT], &[BPCHAR, TEXT]] {
        catalog.add("~", two, BOOL, |_, a| Ok(is_match(a, false)?.into()));
        catalog.add("!~", two, BOOL, |_, a| Ok((!is_match(a, false)?).into()));
        catalog.add("~*", two, BOOL, |_, a| Ok(is_match(a, true)?.into()));
        catalog.add("!~*", two, BOOL, |_, a| Ok((!is_match(a, true)?).into()));
    }
    for parameters in [&[TEXT, TEXT][..], &[TEXT, TEXT, TEXT]] {
        catalog.add("regexp_like", parameters, BOOL, |_, a| {
            Ok(once("regexp_like", &a[1], a.get(2))?.is_match(a[0].str()?)?.into())
        });
        catalog.add("regexp_match", parameters, TEXT_ARRAY, |_, a| {
            let (regex, text) = (once("regexp_match", &a[1], a.get(2))?, a[0].str()?);
            regex.find(text, 0)?.map_or(Ok(Value::Null), |found| captured(&regex, text, found))
        });
        catalog.add_set("regexp_matches", parameters, TEXT_ARRAY, |_, a| {
            let ((regex, is_global), text) = (compile(&a[1], a.get(2))?, a[0].str()?);
            let found = regex.matches(text, 0).take(if is_global { usize::MAX } else { 1 });
            array::collect(found.map(|found| captured(&regex, text, found?)))
        });
        catalog.add("regexp_split_to_array", parameters, TEXT_ARRAY, |_, a| split("regexp_split_to_array", a));
        catalog.add_set("regexp_split_to_table", parameters, TEXT, |_, a| split("regexp_split_to_table", a));
    }
    catalog.add("regexp_replace", &[TEXT, TEXT, TEXT], TEXT, replace);
    catalog.add("regexp_replace", &[TEXT, TEXT, TEXT, TEXT], TEXT, replace);
    catalog.add("substring", &[TEXT, TEXT], TEXT, |_, a| first_group(a[0].str()?, a[1].str()?));
    catalog.add("substring", &[TEXT, TEXT, TEXT], TEXT, |context, a| {
        first_group(a[0].str()?, from_similar(context, &a[1..])?.str()?)
    });
    catalog.add("similar_to_escape", &[TEXT], TEXT, from_similar);
    catalog.add("similar_to_escape", &[TEXT, TEXT], TEXT, from_similar);
    for count in 2..=4 {
        catalog.add("regexp_count", &[TEXT, TEXT, INT4, TEXT][..count], INT4, |_, a| {
            let (regex, text) = (once("regexp_count", &a[1], a.get(3))?, a[0].str()?);
            let mut found = start(text, a.get(2))?.into_iter().flat_map(|from| regex.matches(text, from));
            found.try_fold(0, |count, found| found.map(|_| count + 1)).map(Value::Int)
        });
    }
    for count in 2..=6 {
        catalog.add("regexp_substr", &[TEXT, TEXT, INT4, INT4, TEXT, INT4][..count], TEXT, nth_match);
    }
}

fn is_match(a: &[Value], ignores_case: bool) -> Result<bool> {
    Regex::new(a[1].str()?, Options { ignores_case, ..Options::default() })?.is_match(a[0].str()?)
}

/// The pattern, and whether the flags ask for every match.
fn compile(pattern: &Value, flags: Option<&Value>) -> Result<(Regex, bool)> {
    let (flags, mut options) = (flags.map_or(Ok(""), Value::str)?, Options::default());
    for letter in flags.chars().filter(|&letter| letter != 'g') {
        if !options.apply(letter)? {
            return Err(SqlError::invalid_parameter(format!("invalid regular expression option: \"{letter}\"")));
        }
    }
    Ok((Regex::new(pattern.str()?, options)?, flags.contains('g')))
}

/// For a function that has no use for the flag `g`.
fn once(function: &str, pattern: &Value, flags: Option<&Value>) -> Result<Regex> {
    match compile(pattern, flags)? {
        (_, true) => Err(SqlError::invalid_parameter(format!("{function}() does not support the \"global\" option"))),
        (regex, false) => Ok(regex),
    }
}

/// The text of each group, or the whole match if there are no groups.
fn captured(regex: &Regex, text: &str, found: Range<usize>) -> Result<Value> {
    let groups = regex.groups(text, found)?.into_iter().skip(regex.group_count.min(1));
    array::collect(groups.map(|group| Ok(group.map(|group| &text[group]).into())))
}

fn first_group(text: &str, pattern: &str) -> Result<Value> {
    let regex = Regex::new(pattern, Options::default())?;
    let Some(found) = regex.find(text, 0)? else { return Ok(Value::Null) };
    Ok(regex.groups(text, found)?.swap_remove(regex.group_count.min(1)).map(|group| &text[group]).into())
}

/// `regexp_substr(text, pattern, start, n, flags, group)`
fn nth_match(_: &mut Context, a: &[Value]) -> Result<Value> {
    let (regex, text) = (once("regexp_substr", &a[1], a.get(4))?, a[0].str()?);
    let (from, number, group) =
        (start(text, a.get(2))?, at_least(1, "n", a.get(3))?, at_least(0, "subexpr", a.get(5))?);
    let mut found = from.into_iter().flat_map(|from| regex.matches(text, from)).enumerate();
    let Some((_, found)) = found.find(|(index, found)| index + 1 == number || found.is_err()) else {
        return Ok(Value::Null);
    };
    let group = if regex.group_count == 0 && group == 1 { 0 } else { group };
    Ok(regex.groups(text, found?)?.into_iter().nth(group).flatten().map(|group| &text[group]).into())
}

/// The offset of the character with this number, which may be just after the last.
fn start(text: &str, number: Option<&Value>) -> Result<Option<usize>> {
    Ok(text.char_indices().map(|(offset, _)| offset).chain([text.len()]).nth(at_least(1, "start", number)? - 1))
}

fn at_least(least: usize, parameter: &str, given: Option<&Value>) -> Result<usize> {
    let number = given.map_or(Ok(least as i64), Value::int)?;
    usize::try_from(number)
        .ok()
        .filter(|&number| number >= least)
        .ok_or_else(|| SqlError::invalid_parameter(format!("invalid value for parameter \"{parameter}\": {number}")))
}

/// An empty match splits nothing at either end of the text, or right after another match.
fn split(function: &str, a: &[Value]) -> Result<Value> {
    let (regex, text, mut rest) = (once(function, &a[1], a.get(2))?, a[0].str()?, 0);
    let ends = regex.matches(text, 0).map(|found| found.map(Some)).chain([Ok(None)]);
    array::collect(ends.filter_map(|found| match found {
        Ok(Some(found)) if found.start == text.len() || found.end == rest => None,
        Ok(Some(found)) => Some(Ok(text[std::mem::replace(&mut rest, found.end)..found.start].into())),
        Ok(None) => Some(Ok(text[rest..].into())),
        Err(error) => Some(Err(error)),
    }))
}

fn replace(_: &mut Context, a: &[Value]) -> Result<Value> {
    let ((regex, is_global), text, template) = (compile(&a[1], a.get(3))?, a[0].str()?, a[2].str()?);
    let (mut out, mut rest) = (String::new(), 0);
    for found in regex.matches(text, 0).take(if is_global { usize::MAX } else { 1 }) {
        let found = found?;
        work::charge(template.len() * work::Rate::Parse as usize)?;
        out += &text[std::mem::replace(&mut rest, found.end)..found.start];
        let groups = if template.contains('\\') { regex.groups(text, found)? } else { Vec::new() };
        let group = |number: u8| groups.get(usize::from(number)).cloned().flatten().map_or("", |group| &text[group]);
        let mut template = template;
        while let Some((plain, after)) = template.split_once('\\') {
            let (piece, length) = match after.bytes().next() {
                Some(digit @ b'1'..=b'9') => (group(digit - b'0'), 1),
                Some(b'&') => (group(0), 1),
                next => ("\\", usize::from(next == Some(b'\\'))),
            };
            check_size(out.len() + plain.len() + piece.len())?;
            out.extend([plain, piece]);
            template = &after[length..];
        }
        check_size(out.len() + template.len() + text.len() - rest)?;
        out += template;
    }
    Ok((out + &text[rest..]).into())
}

/// The regular expression for a pattern of SIMILAR TO. Two escaped quotation marks enclose the part for `substring` to return.
fn from_similar(_: &mut Context, a: &[Value]) -> Result<Value> {
    let mut given = a.get(1).map_or(Ok("\\"), Value::str)?.chars();
    let (escape, None) = (given.next(), given.next()) else {
        return Err(SqlError::new(sqlstate::INVALID_ESCAPE_SEQUENCE, "invalid escape string"));
    };
    let (mut out, mut characters, mut in_brackets) = ("^(?:".to_owned(), a[0].str()?.chars(), false);
    let mut separators = ["){1,1}?(", "){1,1}(?:"].into_iter();
    while let Some(character) = characters.next() {
        match character {
            _ if Some(character) == escape => match characters.next() {
                Some('"') if !in_brackets => out.push_str(separators.next().ok_or_else(|| {
                    let message = "SQL regular expression may not contain more than two escape-double-quote separators";
                    SqlError::new(sqlstate::INVALID_USE_OF_ESCAPE_CHARACTER, message)
                })?),
                next => out.extend(next.into_iter().flat_map(|next| ['\\', next])),
            },
            '\\' => out.push_str("\\\\"),
            _ if in_brackets || character == '[' => {
                in_brackets = character != ']';
                out.push(character);
            }
            '%' => out.push_str(".*"),
            '_' => out.push('.'),
            '(' => out.push_str("(?:"),
            '.' | '^' | '$' => out.extend(['\\', character]),
            _ => out.push(character),
        }
    }
    check_size(out.len()).map(|()| (out + ")$").into())
}
