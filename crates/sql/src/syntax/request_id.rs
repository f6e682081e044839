//! Finds `tidemark.request_id(...)` in a statement's text.
//!
//! The id is looked up before the statement runs, and a repeat must be recognized even if it no longer compiles. So the session
//! reads the id from the text and the parameters alone. The compiler accepts the call only where this finds it, so none is ignored.

use super::scan::{self, Piece};
use super::tree::{Call, Expr, TypeName};
use super::{parse_expression, setting_call};
use crate::command::Argument;

pub const FUNCTION: &str = "request_id";
const FIRST_WORDS: [&str; 7] = ["select", "with", "insert", "update", "delete", "values", "("];
/// They keep the parsing of an argument cheap. No valid id needs more.
const ARGUMENT_PIECES_MAX: usize = 16;
const ARGUMENT_BYTES_MAX: usize = 8 << 10;

/// The argument of the statement's first such call, if that is a literal or a parameter.
pub fn request_id_in(text: &str) -> Option<Argument> {
    // Every statement passes here, so most must be turned away without being scanned.
    let is_in_name = |at: usize| text.get(at.wrapping_sub("request".len())..at + "_id".len());
    text.match_indices('_').find(|(at, _)| is_in_name(*at).is_some_and(|it| it.eq_ignore_ascii_case(FUNCTION)))?;

    let mut pieces = scan::pieces(text).filter(|(piece, _)| *piece != Piece::Blank).map(|(_, range)| range);
    let is = |word: &str, wanted: &str| word.trim_matches('"').eq_ignore_ascii_case(wanted);
    pieces.next().filter(|first| FIRST_WORDS.iter().any(|word| is(&text[first.clone()], word)))?;
    let mut last = [""; 4];
    let opening = pieces.find(|range| {
        last = [last[1], last[2], last[3], &text[range.clone()]];
        last.iter().zip(["tidemark", ".", FUNCTION, "("]).all(|(word, wanted)| is(word, wanted))
    })?;
    let mut depth = 1;
    let closing = pieces.take(ARGUMENT_PIECES_MAX).find(|range| {
        depth += i32::from(&text[range.clone()] == "(") - i32::from(&text[range.clone()] == ")");
        depth == 0
    })?;
    let written = &text[opening.end..closing.start];
    if let Some(number) = written.strip_prefix('$').and_then(|digits| digits.parse::<usize>().ok()) {
        return number.checked_sub(1).map(Argument::Parameter);
    }
    match written.strip_prefix('\'').and_then(|rest| rest.strip_suffix('\'')) {
        Some(plain) if !plain.contains('\'') => Some(Argument::Literal(Some(plain.to_owned()))),
        _ if written.len() > ARGUMENT_BYTES_MAX => None,
        _ => argument(&parse_expression(written).ok()?),
    }
}

pub fn is_called_by(call: &Call) -> bool {
    call.name.qualifier.as_deref() == Some("tidemark") && call.name.name == FUNCTION
}

/// None unless it is a literal or a parameter. Drivers add casts of their own.
pub fn argument(written: &Expr) -> Option<Argument> {
    match written {
        Expr::Cast(operand, to) if *to == TypeName::plain("uuid") => argument(operand),
        _ => setting_call::argument(written),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_call_is_found_however_it_is_spelled_but_not_in_quotes_or_comments() {
        let literal = |text: &str| Some(Argument::Literal(Some(text.to_owned())));
        for (text, expected) in [
            ("SELECT tidemark.request_id($1), book($2)", Some(Argument::Parameter(0))),
            ("select book($1), TIDEMARK . /* ! */ \"request_id\" ( $2::varchar )", Some(Argument::Parameter(1))),
            ("SELECT tidemark.request_id('a)'), book()", literal("a)")),
            ("INSERT INTO t VALUES (1) RETURNING tidemark.request_id(('it''s'))", literal("it's")),
            ("SELECT tidemark.request_id(E'a\\\\b'::text), 1", literal("a\\b")),
            ("SELECT tidemark.request_id('a' || 'b'), 1", None),
            ("SELECT tidemark.request_id(request_id) FROM t", None),
            ("SELECT 'tidemark.request_id($1)' -- tidemark.request_id($1)", None),
            ("SELECT public.request_id($1), é_é", None),
            ("CREATE VIEW v AS SELECT tidemark.request_id('a')", None),
        ] {
            assert_eq!(request_id_in(text), expected, "{text}");
        }
    }
}
