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
/// Words that may stand before a bracket, and that no function can be called without quotes.
const NO_FUNCTIONS: &str = "all and any as char check decimal default exists from in not numeric on or select unique using values varchar where";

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

/// [`for_audit`], but a query or a write keeps the arguments of its functions, which cannot set a role's password.
pub fn for_log(text: &str) -> String {
    if may_pass_password(text) { for_audit(text) } else { with_constants(text) }
}

/// A query string as it was written, unless [`for_log`] would hide the constants of any of its statements.
pub fn for_activity(query: String) -> String {
    let ends = tokens(&query).filter(|(_, range)| &query[range.clone()] == ";").map(|(_, range)| range.end);
    let mut start = 0;
    if !ends.chain([query.len()]).any(|end| may_pass_password(&query[std::mem::replace(&mut start, end)..end])) {
        return without_password(query);
    }
    let mut shown = String::new();
    show_without_constants(&query, 0, &mut shown);
    without_password(shown)
}

/// Whether it may hand a constant to code that can change roles.
fn may_pass_password(statement: &str) -> bool {
    let first = tokens(statement).next().map_or(String::new(), |(_, range)| statement[range].to_ascii_lowercase());
    first == "do" || matches!(&*first, "call" | "create" | "alter") && may_call_function(statement)
}

/// One statement on one line. Comments go, so that none can push the rest out.
///
/// No text tells what the code that it runs does with a constant, and a run may fail before it would. So a block, which may fire
/// any trigger, and a statement that may call any function, are shown without theirs.
pub fn for_audit(text: &str) -> String {
    let is_block = tokens(text).next().is_some_and(|(_, range)| text[range].eq_ignore_ascii_case("do"));
    if !is_block && !may_call_function(text) {
        return with_constants(text);
    }
    let mut shown = String::new();
    show_without_constants(text, 0, &mut shown);
    shown
}

/// But for a role's password.
fn with_constants(text: &str) -> String {
    let word = |at: usize| tokens(text).nth(at).map_or(String::new(), |(_, range)| text[range].to_ascii_lowercase());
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

/// Adds a `statement`, as [`for_audit`] gives it, to the list of those that a block has run.
pub(crate) fn add_executed(statement: &str, list: &mut String) {
    if list.len() < EXECUTED_BYTES_MAX {
        let separator = if list.is_empty() { "" } else { "; " };
        list.extend([separator, statement]);
        list.extend((list.len() >= EXECUTED_BYTES_MAX).then_some("; ..."));
    }
}

/// Whether it has a bracket that is not known to be anything else.
fn may_call_function(text: &str) -> bool {
    let (mut before, mut last) = ("", (Token::Symbol, ""));
    tokens(text).any(|(token, range)| {
        let is_among = |word: &str, words: &str| words.split(' ').any(|it| it.eq_ignore_ascii_case(word));
        let is_call = &text[range.clone()] == "("
            && last.0 != Token::Symbol
            && (before == "." || !is_among(last.1, NO_FUNCTIONS))
            && !is_among(before, "table into references");
        (before, last) = (last.1, (token, &text[range]));
        is_call
    })
}

/// What a string holds, if that is sure. An escape that was read wrongly could turn a constant inside it into words.
fn unquoted(constant: &str) -> Option<String> {
    if let Some((tag, rest)) = constant.strip_prefix('$').and_then(|rest| rest.split_once('$')) {
        return rest.strip_suffix(&format!("${tag}$")).map(str::to_owned);
    }
    let (prefix, rest) = constant.split_once('\'')?;
    let (mut letters, mut held) = (rest.strip_suffix('\'')?.chars(), String::new());
    while let Some(letter) = letters.next() {
        held.push(match letter {
            '\'' => letters.next().filter(|&next| next == '\'')?,
            '\\' if !prefix.is_empty() => match letters.next()? {
                'n' => '\n',
                't' => '\t',
                same @ ('\'' | '\\') => same,
                _ => return None,
            },
            other => other,
        });
    }
    Some(held)
}

/// The body of a block or a function is shown in the same way, and so is the start of the text of an `EXECUTE` in it.
fn show_without_constants(text: &str, depth: usize, shown: &mut String) {
    let (mut end, mut is_after_password, mut is_at_code, mut is_format) = (0, false, false, false);
    for (token, range) in tokens(text) {
        let Some(room @ 1..) = LOGGED_BYTES_MAX.checked_sub(shown.len()) else { return shown.push_str("...") };
        let (has_gap, written) = (end == 0 || end < range.start, &text[range.clone()]);
        end = range.end;
        if let Some(code) = (token == Token::Constant && is_at_code).then(|| unquoted(written)).flatten() {
            // What any other directive of `format` puts in may open a string.
            let is_loose = |&(at, _): &(usize, &str)| is_format && !code[at + 1..].starts_with(['I', 'L']);
            let known = code.match_indices('%').find(is_loose).map_or(code.len(), |(at, _)| at + 1);
            show_without_constants(&code[..known], depth + 1, shown);
            is_at_code = false;
            continue;
        }
        let written = if token == Token::Constant || is_after_password { HIDDEN } else { written };
        let is = |word: &str| written.eq_ignore_ascii_case(word);
        is_format = is("format") || is_format && is("(");
        is_after_password = is("password");
        is_at_code = match depth {
            0 => is("do") || is("as") || is_at_code && (is("language") || is("plpgsql")),
            1 => is("execute") || is_at_code && (is("format") || is("(")),
            _ => false,
        };
        shown.extend([
            if has_gap && !shown.is_empty() { " " } else { "" },
            &written[..written.ceil_char_boundary(room)],
        ]);
    }
}

/// Cuts any text off where it may go on to give a role's password.
fn without_password(mut query: String) -> String {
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
    fn what_may_run_other_code_is_shown_without_its_constants() {
        let steps = [
            "n := add('secret')",
            "SELECT lower('secret') INTO n",
            "INSERT INTO logins VALUES ('secret')",
            "EXECUTE 'CALL ' || 'p(''secret'')'",
            "EXECUTE E'CALL p(\\047secret\\047)'",
            "EXECUTE format('CALL p(%ssecret%s)', quote, quote)",
        ];
        let others = [
            "CREATE TABLE made AS SELECT pw('secret')",
            "CREATE TABLE made AS SELECT lower(a) FROM (VALUES ('secret')) given",
            "CREATE TABLE made AS SELECT own.values('secret')",
            "ALTER TABLE t ADD c text DEFAULT \"values\"('secret')",
            "CREATE PROCEDURE p() AS $$ BEGIN CALL pw('secret'); END $$ LANGUAGE plpgsql",
            "CALL pw('secret')",
            r"DO E'BEGIN PERFORM pw\x28''secret''); END'",
            r"DO E'BEGIN PERFORM pw(\x27secret\x27); END'",
            r"DO U&'BEGIN PERFORM pw(\0027secret\0027); END'",
            "DO 'BEGIN PERFORM pw('''\n'secret and a longer second part''); END'",
        ];
        for text in steps.map(|step| format!("DO $$ BEGIN {step}; END $$")).into_iter().chain(others.map(Into::into)) {
            assert!(![for_log(&text), for_audit(&text)].concat().contains("secret"), "{text}");
        }
        assert_eq!(for_audit("DELETE FROM t WHERE a = pw('secret')"), "DELETE FROM t WHERE a = pw(<hidden>)");
        assert_eq!(
            for_audit("DO LANGUAGE plpgsql E'BEGIN\\nDROP USER a; END'"),
            "DO LANGUAGE plpgsql BEGIN DROP USER a; END"
        );
        for text in ["DELETE FROM t WHERE a IN ('b')", "CREATE TABLE t (a varchar(9) DEFAULT 'b' CHECK (a > 'a'))"] {
            assert_eq!(for_audit(text), text);
        }
        assert_eq!(for_log("SELECT book('A', 1)"), "SELECT book('A', 1)");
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
