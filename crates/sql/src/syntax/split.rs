//! Splits a query string, and says which of its statements a session runs by itself.

use super::lower::parse_command;
use super::{parse_statement, parser, scan, setting_call};
use crate::command::{Command, Statement};
use crate::error::{SqlError, sqlstate, unsupported};

/// More than a transaction has room for. Each takes about a hundred bytes here, however short its text.
const STATEMENTS_MAX: usize = 1_000_000;
const REPARSED_BYTES_MAX: usize = 64 << 10;
const SESSION_WORDS: &[&str] = &[
    "begin",
    "start",
    "commit",
    "end",
    "rollback",
    "abort",
    "set",
    "reset",
    "show",
    "discard",
    "deallocate",
    "copy",
    "savepoint",
    "release",
    "close",
    "declare",
    "fetch",
    "move",
    "listen",
    "unlisten",
    "prepare",
    "execute",
    "lock",
];

/// The statements of a query string; none if it is empty. As in PostgreSQL, a syntax error in one of several
/// statements fails them all. A lone engine statement is not parsed here, since it is probably compiled already.
pub fn split(query: &str) -> Result<Vec<Statement<'_>>, SqlError> {
    split_paying(query, |_| Ok(()))
}

/// The same, but `pay` is shown each text before that is parsed, and may refuse it.
pub fn split_paying<E: From<SqlError>>(
    query: &str,
    mut pay: impl FnMut(&str) -> Result<(), E>,
) -> Result<Vec<Statement<'_>>, E> {
    let texts: Vec<_> = scan::statements(query).take(STATEMENTS_MAX + 1).collect();
    if texts.len() > STATEMENTS_MAX {
        let message = format!("a query string may have at most {STATEMENTS_MAX} statements");
        return Err(SqlError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, message).into());
    }
    let several = texts.len() > 1;
    let classify = |text| {
        let first = scan::pieces(text).next().map_or("", |(_, range)| &text[range]);
        let is_command = SESSION_WORDS.iter().any(|word| word.eq_ignore_ascii_case(first));
        let may_call_setting = setting_call::may_be_one(text);
        if several || is_command || may_call_setting {
            pay(text)?;
        }
        if is_command {
            return Ok(Statement { text, command: parse_command(text)? });
        }
        if may_call_setting && let Some(call) = setting_call::recognize(text) {
            return Ok(Statement { text, command: Command::Setting(call) });
        }
        match several.then(|| parse_statement(text)) {
            Some(Err(error)) if error.code == sqlstate::SYNTAX_ERROR => {
                // The statement may have been cut at a semicolon of its own, as in a rule or after BEGIN ATOMIC.
                if query.len() <= REPARSED_BYTES_MAX && !parser::is_valid(text) {
                    pay(query)?;
                    if parser::is_valid(query) {
                        let hint = "Give a function's body as a string, after AS.";
                        return Err(unsupported("a statement with statements inside it", hint).into());
                    }
                }
                Err(error.into())
            }
            _ => Ok(Statement { text, command: Command::Engine }),
        }
    };
    texts.into_iter().map(classify).collect()
}

/// What a statement is called, if PostgreSQL runs it only as a transaction of its own.
pub fn barred_from_blocks(text: &str) -> Option<&'static str> {
    // Most statements are told apart by their first letter.
    text.get(..1).filter(|first| "cdvCDV".contains(first))?;
    let starts_with = |name: &&str| {
        let words = scan::pieces(text).filter(|(piece, _)| *piece != scan::Piece::Blank).map(|(_, range)| &text[range]);
        let mut words = words.filter(|word| !word.eq_ignore_ascii_case("unique"));
        name.split(' ').all(|wanted| words.next().is_some_and(|word| word.eq_ignore_ascii_case(wanted)))
    };
    ["VACUUM", "CREATE INDEX CONCURRENTLY", "DROP INDEX CONCURRENTLY"].into_iter().find(starts_with)
}

/// Whether it is a `LOCK TABLE`.
pub fn needs_block(text: &str) -> bool {
    text.starts_with(['l', 'L'])
        && scan::pieces(text).next().is_some_and(|(_, it)| text[it].eq_ignore_ascii_case("lock"))
}
