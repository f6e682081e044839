//! What operators are shown of a statement's text: its outline, its kind, and its words without any password.
//!
//! Nothing here parses, since a text may be wrong, and every statement passes through [`id`].

use std::fmt::Write;
use std::ops::Range;

use crate::catalog::quoted;
use crate::syntax::scan::{Piece, pieces};

/// As for `pg_stat_activity`. Two statements that differ only after this have one outline.
const OUTLINE_BYTES_MAX: usize = 1023;
/// Constants shrink, so more of a text is read than is kept.
const READ_BYTES_MAX: usize = 16 << 10;
const LOGGED_BYTES_MAX: usize = 4096;
const EXECUTED_BYTES_MAX: usize = 32 << 10;
const HIDDEN: &str = "<hidden>";

#[derive(Clone, Copy, PartialEq)]
enum Token {
    Word,
    QuotedName,
    Constant,
    Parameter,
    Symbol,
}

/// The same for statements that differ only in their constants, comments, spaces and the case of their words.
pub fn id(text: &str) -> i64 {
    // FNV-1a, so that every node and release gives the same.
    let mix = |hash: u64, byte: u8| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    let hash = outlined(text).fold(0xcbf2_9ce4_8422_2325, |hash, (token, range)| {
        let bytes = text.as_bytes()[range].iter().copied();
        match token {
            Token::Constant | Token::Parameter => mix(hash, 0),
            Token::Word => mix(bytes.map(|byte| byte.to_ascii_lowercase()).fold(hash, mix), 1),
            Token::QuotedName | Token::Symbol => bytes.fold(hash, mix),
        }
    });
    hash.cast_signed()
}

/// The text with parameters in place of its constants, as in `pg_stat_statements`.
pub fn outline(text: &str) -> String {
    let parameters = outlined(text).filter(|(token, _)| *token == Token::Parameter);
    let highest = parameters.filter_map(|(_, range)| text[range][1..].parse::<u32>().ok()).max();
    let (mut shown, mut end, mut number) = (String::new(), 0, u64::from(highest.unwrap_or(0)));
    for (token, range) in outlined(text) {
        shown.extend((end > 0 && end < range.start).then_some(' '));
        end = range.end;
        if token == Token::Constant {
            number += 1;
            write!(shown, "${number}").expect("a string takes any text");
        } else {
            shown.push_str(&text[range]);
        }
    }
    shown.truncate(shown.floor_char_boundary(OUTLINE_BYTES_MAX));
    without_password(shown)
}

/// The first function of the user's own that a SELECT calls at its top level.
pub fn function_called(text: &str) -> Option<String> {
    let tokens = Vec::from_iter(outlined(text).map(|(token, range)| (token, text[range].to_ascii_lowercase())));
    let word = |at: usize| tokens.get(at).map_or("", |(_, word)| word.as_str());
    let mut depth = 0;
    (0..tokens.len()).filter(|_| word(0) == "select").find_map(|at| {
        depth += i32::from(matches!(word(at), "(" | "[")) - i32::from(matches!(word(at), ")" | "]"));
        let (name, before) = (word(at), word(at.wrapping_sub(1)));
        let is_call = depth == 0 && tokens[at].0 == Token::Word && word(at + 1) == "(";
        let is_in_place = match before {
            "." => !matches!(word(at.wrapping_sub(2)), "tidemark" | "pg_catalog"),
            _ => matches!(before, "select" | "from" | ","),
        };
        let is_builtin = || {
            tidemark_value::is_function(name)
                || tidemark_value::is_aggregate(name)
                || name.starts_with("pg_")
                || name.is_ascii() && quoted(name) != name
        };
        (is_call && is_in_place && name.len() <= crate::NAME_BYTES_MAX && !is_builtin()).then(|| name.to_owned())
    })
}

/// One statement on one line, with its constants, but for a role's password. Comments go, so that none can push the rest out.
pub fn for_log(text: &str) -> String {
    let word = |at: usize| tokens(text).nth(at).map_or(String::new(), |(_, range)| text[range].to_ascii_lowercase());
    if word(0) == "do" {
        let constants = tokens(text).filter(|(token, _)| *token == Token::Constant).map(|(_, range)| &text[range]);
        let body = unquoted(constants.max_by_key(|it| it.len()).unwrap_or_default());
        if may_give_password(&body) {
            let mut shown = "DO".to_owned();
            show_without_constants(&body, true, &mut shown);
            return shown;
        }
    }
    let is_of_role = matches!(&*word(0), "create" | "alter") && matches!(&*word(1), "role" | "user" | "group");
    let (mut shown, mut end, mut is_after_password) = (String::new(), 0, false);
    for (token, range) in tokens(text) {
        let room = LOGGED_BYTES_MAX.saturating_sub(shown.len());
        if room == 0 {
            shown.push_str("...");
            break;
        }
        let (gap, written) = (if end > 0 && end < range.start { " " } else { "" }, &text[range.clone()]);
        end = range.end;
        // A password can have several parts, or lack its quotes. Only the options that may follow it are shown.
        let options = "login nologin superuser nosuperuser inherit connection limit in role group null";
        if is_after_password && !options.split(' ').any(|option| option.eq_ignore_ascii_case(written)) {
            if !shown.ends_with(HIDDEN) {
                shown.extend([" ", HIDDEN]);
            }
            continue;
        }
        is_after_password &= !shown.ends_with(HIDDEN);
        is_after_password |= is_of_role && token == Token::Word && written.eq_ignore_ascii_case("password");
        shown.extend([gap, &written[..written.ceil_char_boundary(room)]]);
    }
    if is_of_role { shown } else { without_password(shown) }
}

/// Adds a `statement`, as [`for_log`] gives it, to the list of those that a block has run.
pub(crate) fn add_executed(statement: &str, list: &mut String) {
    if list.len() < EXECUTED_BYTES_MAX {
        let separator = if list.is_empty() { "" } else { "; " };
        list.extend([separator, statement]);
        list.extend((list.len() >= EXECUTED_BYTES_MAX).then_some("; ..."));
    }
}

/// Whether a block has the word, or may run code that has it. Its run cannot tell, since that may fail or take another branch.
fn may_give_password(body: &str) -> bool {
    let is_builtin = |name: &str| tidemark_value::is_function(name) || tidemark_value::is_aggregate(name);
    let (mut may_name_function, mut is_qualified) = (false, false);
    let mut runs_code = tokens(body).map(|(token, range)| {
        let word = body[range].to_ascii_lowercase();
        let runs_code = matches!(&*word, "call" | "execute") || word == "(" && may_name_function;
        let is_known =
            !is_qualified && (is_builtin(&word) || matches!(&*word, "if" | "elsif" | "while") || is_reserved(&word));
        (may_name_function, is_qualified) =
            (token == Token::QuotedName || token == Token::Word && !is_known, word == ".");
        runs_code
    });
    body.to_ascii_lowercase().contains("password") || runs_code.any(|it| it)
}

fn is_reserved(word: &str) -> bool {
    word.bytes().all(|byte| byte.is_ascii_lowercase()) && quoted(word) != word
}

/// Near enough for a log. Anything but a string is empty.
fn unquoted(constant: &str) -> String {
    if let Some((tag, rest)) = constant.strip_prefix('$').and_then(|rest| rest.split_once('$')) {
        return rest.strip_suffix(&format!("${tag}$")).unwrap_or(rest).to_owned();
    }
    let Some((prefix, rest)) = constant.split_once('\'') else { return String::new() };
    let rest = rest.strip_suffix('\'').unwrap_or(rest).replace("''", "'");
    if prefix.is_empty() { rest } else { rest.replace("\\'", "'").replace("\\n", "\n") }
}

/// Any constant of such a block may become a password, so all are hidden. Its statements stay, and so do those in the text of an `EXECUTE`.
fn show_without_constants(body: &str, is_outermost: bool, shown: &mut String) {
    let (mut is_after_password, mut is_after_execute) = (false, false);
    for (token, range) in tokens(body) {
        let Some(room @ 1..) = LOGGED_BYTES_MAX.checked_sub(shown.len()) else { return shown.push_str("...") };
        if token == Token::Constant && is_after_execute && is_outermost {
            show_without_constants(&unquoted(&body[range]), false, shown);
            is_after_execute = false;
            continue;
        }
        let written = if token == Token::Constant || is_after_password { HIDDEN } else { &body[range] };
        let is = |word: &str| written.eq_ignore_ascii_case(word);
        (is_after_password, is_after_execute) =
            (is("password"), is("execute") || is_after_execute && (is("format") || is("(")));
        shown.extend([" ", &written[..written.ceil_char_boundary(room)]]);
    }
}

/// Cuts any text off where it may go on to give a role's password.
pub fn without_password(mut query: String) -> String {
    let lower = query.to_ascii_lowercase();
    let after = |from: usize, words: &[&str]| {
        let is_apart = |at: usize| lower.as_bytes().get(at).is_none_or(|&it| !it.is_ascii_alphanumeric() && it != b'_');
        let found = words.iter().flat_map(|word| lower[from..].match_indices(word));
        let spans = found.map(|(at, word)| (from + at, from + at + word.len()));
        spans.filter(|&(start, end)| is_apart(start.wrapping_sub(1)) && is_apart(end)).map(|(_, end)| end).min()
    };
    let steps: [&[&str]; 3] = [&["create", "alter"], &["role", "user", "group"], &["password"]];
    if let Some(end) = steps.into_iter().try_fold(0, after) {
        query.replace_range(end.., &format!(" {HIDDEN}"));
    }
    query
}

/// The tokens that an outline has room for.
fn outlined(text: &str) -> impl Iterator<Item = (Token, Range<usize>)> {
    let mut bytes = 0;
    tokens(&text[..text.floor_char_boundary(READ_BYTES_MAX)]).take_while(move |(token, range)| {
        let has_room = bytes < OUTLINE_BYTES_MAX;
        bytes += if matches!(token, Token::Constant | Token::Parameter) { 3 } else { range.len() };
        has_room
    })
}

fn tokens(text: &str) -> impl Iterator<Item = (Token, Range<usize>)> {
    let (bytes, mut taken, mut is_after_value) = (text.as_bytes(), 0, false);
    let is_digit = |at: usize| bytes.get(at).is_some_and(u8::is_ascii_digit);
    pieces(text).filter_map(move |(piece, Range { start, end })| {
        let (token, end) = match (piece, &bytes[start..end]) {
            _ if start < taken || piece == Piece::Blank => return None,
            (Piece::Symbol(b'$'), _) if is_digit(end) => (Token::Parameter, number_end(bytes, end)),
            (Piece::Symbol(b'-' | b'.'), _) if is_digit(end) && !is_after_value => {
                (Token::Constant, number_end(bytes, end))
            }
            (Piece::Symbol(_), _) => (Token::Symbol, end),
            (_, [b'0'..=b'9', ..]) => (Token::Constant, number_end(bytes, start)),
            (_, [b'"', ..]) => (Token::QuotedName, end),
            // The last is a comment that never ends.
            (_, [b'\'' | b'$' | b'/', ..] | [_, b'\'', ..]) => (Token::Constant, end),
            (_, word) if word.eq_ignore_ascii_case(b"true") || word.eq_ignore_ascii_case(b"false") => {
                (Token::Constant, end)
            }
            _ => (Token::Word, end),
        };
        (taken, is_after_value) = (end, token != Token::Symbol || matches!(bytes[start], b')' | b']'));
        Some((token, start..end))
    })
}

fn number_end(bytes: &[u8], start: usize) -> usize {
    start + bytes[start..].iter().take_while(|byte| byte.is_ascii_alphanumeric() || b"._".contains(byte)).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn statements_that_differ_only_in_constants_have_one_outline() {
        let first = "SELECT book('it''s', -1.5, $2) /* till 7 */ FROM \"T\"\n WHERE a - 1 = E'\\'' AND true";
        assert_eq!(outline(first), "SELECT book($3, $4, $2) FROM \"T\" WHERE a - $5 = $6 AND $7");
        assert_eq!(id(first), id("select BOOK($$x$$,7,$1) from \"T\" where a-2e3='' and false"));
        for other in ["SELECT a b", "SELECT \"AB\"", "SELECT ab + 1", "SELECT ab, 1"] {
            assert_ne!(id(other), id("SELECT ab"), "{other}");
        }
        let rows = |row: &str| format!("INSERT INTO t VALUES {}", row.repeat(5000));
        assert_eq!(id(&rows("(1, 'a'),")), id(&rows("(123456, 'é é é'),")));
        assert_eq!(outline(&"é".repeat(20_000)), "é".repeat(511));
    }

    #[test]
    fn a_statement_is_named_after_the_function_that_it_calls() {
        for (text, function) in [
            ("SELECT tidemark.request_id($1), Book($2)", Some("book")),
            ("SELECT * FROM shop.cancel(1)", Some("cancel")),
            ("SELECT count(*), lower(a), coalesce(f(b), 1), pg_sleep(1) FROM (VALUES (1)) t(a) WHERE a IN (1)", None),
            ("INSERT INTO shop.notes (a) SELECT f(1)", None),
        ] {
            assert_eq!(function_called(text).as_deref(), function, "{text}");
        }
    }

    #[test]
    fn the_log_shows_all_of_a_role_but_its_password() {
        for password in ["'se cret'", "'se'\n'cret'", "U&'secret' UESCAPE '!'", "$a$secret$a$", "secret", "\"secret\""]
        {
            let text = format!("create /* secret */ USER a PASSWORD {password} SUPERUSER IN ROLE b");
            assert_eq!(for_log(&text), "create USER a PASSWORD <hidden> SUPERUSER IN ROLE b");
            assert!(!outline(&text).contains("cret"), "{}", outline(&text));
        }
        assert_eq!(for_log("ALTER ROLE password PASSWORD 'x"), "ALTER ROLE password <hidden>");
        assert_eq!(for_log("ALTER ROLE password LOGIN PASSWORD 'x'"), "ALTER ROLE password LOGIN <hidden>");
        assert_eq!(for_log("DO $$ CREATE ROLE a PASSWORD 'x' $$"), "DO CREATE ROLE a PASSWORD <hidden>");
        assert_eq!(
            for_log("DO $$ EXECUTE 'ALTER ROLE a PASSWORD ''x''' $$"),
            "DO EXECUTE ALTER ROLE a PASSWORD <hidden>"
        );
        assert_eq!(
            for_log(&format!("DELETE /*{}*/ FROM t WHERE a = 'b'", " ".repeat(1 << 16))),
            "DELETE FROM t WHERE a = 'b'"
        );
        assert!(for_log(&"'é', ".repeat(1 << 16)).len() < LOGGED_BYTES_MAX + 8);
    }

    #[test]
    fn a_block_keeps_its_constants_unless_it_may_run_other_code() {
        for step in [
            "n := add('secret')",
            "SELECT s.lower('secret') INTO n",
            "IF \"Add\" ('secret') THEN",
            "EXECUTE 'CALL ' || 'p(''secret'')'",
        ] {
            assert!(!for_log(&format!("DO $$ BEGIN {step}; END $$")).contains("secret"), "{step}");
        }
        let block = "DO $$ BEGIN PERFORM 1; IF (true) THEN DELETE FROM t WHERE lower(a) IN ('b'); END IF; END $$";
        assert_eq!(for_log(block), block);
    }

    #[test]
    fn only_a_role_s_password_is_hidden() {
        let shown = |query: &str| without_password(query.into());
        assert_eq!(shown("BEGIN; alter\nUSER a Password'x'; END"), "BEGIN; alter\nUSER a Password <hidden>");
        for query in ["CREATE TABLE users (password text)", "SELECT created, role, password FROM accounts"] {
            assert_eq!(shown(query), query);
        }
    }
}
