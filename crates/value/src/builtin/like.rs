//! LIKE and ILIKE.
//!
//! The matcher backs up only to the last `%`, so it needs no stack, but a hostile pattern can still take time
//! proportional to the text's length times its own. A budget of steps ends that.

use super::Catalog;
use super::slots::{BOOL, BPCHAR, BYTEA, TEXT};
use crate::value::check_size;
use crate::{Context, Result, SqlError, Value, sqlstate, work};

/// Allowed beyond a few steps for each byte of input.
const SPARE_STEPS: usize = 1_000_000;
const STEP_NANOSECONDS: usize = 4;
const STEPS_PER_CHARGE: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Text,
    IgnoreCase,
    Bytes,
}

pub(super) fn register(catalog: &mut Catalog) {
    // Here the padding of a `character(n)` counts.
    for two in [&[TEXT, TEXT], &[BPCHAR, TEXT]] {
        catalog.add("~~", two, BOOL, |_, a| Ok(like(a, Mode::Text)?.into()));
        catalog.add("!~~", two, BOOL, |_, a| Ok((!like(a, Mode::Text)?).into()));
        catalog.add("~~*", two, BOOL, |_, a| Ok(like(a, Mode::IgnoreCase)?.into()));
        catalog.add("!~~*", two, BOOL, |_, a| Ok((!like(a, Mode::IgnoreCase)?).into()));
    }
    catalog.add("~~", &[BYTEA, BYTEA], BOOL, |_, a| Ok(like(a, Mode::Bytes)?.into()));
    catalog.add("!~~", &[BYTEA, BYTEA], BOOL, |_, a| Ok((!like(a, Mode::Bytes)?).into()));
    catalog.add("like_escape", &[TEXT, TEXT], TEXT, like_escape);
}

fn like(a: &[Value], mode: Mode) -> Result<bool> {
    let (text, pattern) = match mode {
        Mode::Bytes => (a[0].bytes()?, a[1].bytes()?),
        _ => (a[0].str()?.as_bytes(), a[1].str()?.as_bytes()),
    };
    let same = |left: u8, right: u8| left == right || mode == Mode::IgnoreCase && left.eq_ignore_ascii_case(&right);
    // The first byte of a UTF-8 character gives its length.
    let width = |first: u8| if mode == Mode::Bytes { 1 } else { first.leading_ones().max(1) as usize };
    let (mut text_left, mut pattern_left, mut last_percent) = (text, pattern, None);
    for step in 1..=SPARE_STEPS + 4 * (text.len() + pattern.len()) {
        if step % STEPS_PER_CHARGE == 0 {
            work::charge(STEPS_PER_CHARGE * STEP_NANOSECONDS)?;
        }
        (text_left, pattern_left) = match (text_left, pattern_left) {
            (_, [b'%']) | ([], []) => return Ok(true),
            (_, [b'%', after @ ..]) => *last_percent.insert((text_left, after)),
            ([], _) => return Ok(false),
            (_, [b'\\']) => {
                let message = "LIKE pattern must not end with escape character";
                return Err(SqlError::new(sqlstate::INVALID_ESCAPE_SEQUENCE, message));
            }
            ([first, ..], [b'_', after @ ..]) => (&text_left[width(*first)..], after),
            ([first, rest @ ..], [b'\\', wanted, after @ ..]) if same(*first, *wanted) => (rest, after),
            ([first, rest @ ..], [wanted, after @ ..]) if *wanted != b'\\' && same(*first, *wanted) => (rest, after),
            _ => match last_percent {
                Some((tried @ [first, ..], after)) => *last_percent.insert((&tried[width(*first)..], after)),
                _ => return Ok(false),
            },
        };
    }
    Err(SqlError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, "LIKE pattern takes too many steps on this text"))
}

/// Rewrites a pattern with its own escape character, or none, to one that escapes with a backslash.
fn like_escape(_: &mut Context, a: &[Value]) -> Result<Value> {
    let mut given = a[1].str()?.chars();
    let (escape, None) = (given.next(), given.next()) else {
        return Err(SqlError::new(sqlstate::INVALID_ESCAPE_SEQUENCE, "invalid escape string")
            .with_hint("Escape string must be empty or one character."));
    };
    let (mut out, mut escaped) = (String::new(), false);
    for character in a[0].str()?.chars() {
        let escapes = !escaped && Some(character) == escape;
        if escapes || (!escaped && character == '\\') {
            out.push('\\');
        }
        out.extend((!escapes).then_some(character));
        escaped = escapes;
    }
    check_size(out.len())?;
    Ok(out.into())
}
