//! Calls PostgreSQL's parser, on a text of bounded size and a stack with room for the deepest tree that it can return.
//!
//! `pg_query` hands its tree over as a protobuf message. The decoder's own limit on nesting would refuse a sum of 60
//! terms, so the workspace lifts it. What bounds the depth instead is the parser's check of its own stack, and
//! [`STACK_BYTES_MAX`] is enough to decode and drop whatever passes that check.

use std::ops::Range;

use pg_query::protobuf::ScanToken;
use pg_query::{NodeEnum, ParserOptions};

use super::cost::check_size;
use super::newer::{with_newer_keywords_quoted, without_newer_escapes};
use super::scan::{self, Piece};
use crate::error::{Checked, SqlError, fail, sqlstate, syntax_error, too_complex, unsupported};
use crate::stack;

/// One byte can add a level to the tree, as in `-+-+1`.
const STACK_BYTES_PER_BYTE: usize = 4096;
const STACK_BYTES_MAX: usize = 64 << 20;

/// What a text is expected to be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Grammar {
    Statement,
    /// All that may follow `SELECT`. The result is a query.
    Expression,
    TypeName,
}

/// Parses `text`, which must be one statement, and lets `read` have the tree. A deep tree must not outlive `read`,
/// since only this stack has the room to drop it.
pub fn parse<T>(text: &str, grammar: Grammar, read: impl FnOnce(NodeEnum) -> Checked<T>) -> Checked<T> {
    with_trees(text, grammar, |trees| match <[NodeEnum; 1]>::try_from(trees) {
        Ok([tree]) => read(tree),
        Err(trees) if trees.is_empty() => Err(syntax_error("syntax error at end of input")),
        Err(_) => Err(syntax_error("cannot insert multiple commands into a prepared statement")),
    })
}

/// Whether PostgreSQL's grammar accepts `text`, which may have any number of statements.
pub fn is_valid(text: &str) -> bool {
    with_trees(text, Grammar::Statement, |_| Ok(())).is_ok()
}

/// The tokens of `text`, without its comments.
pub fn tokenize(text: &str) -> Checked<Vec<ScanToken>> {
    use pg_query::protobuf::Token::{CComment, SqlComment};
    check_size(text)?;
    // Not `scan_tokens`, which makes a slice from a null pointer if there are none.
    let mut tokens = pg_query::scan(text).map_err(|error| translate(text, error))?.tokens;
    tokens.retain(|token| !matches!(token.token(), CComment | SqlComment));
    Ok(tokens)
}

fn with_trees<T>(text: &str, grammar: Grammar, read: impl FnOnce(Vec<NodeEnum>) -> Checked<T>) -> Checked<T> {
    check_size(text)?;
    MEASURED_STACK.with(|()| {});
    let bytes = (stack::ROOM_BYTES + text.len() * STACK_BYTES_PER_BYTE).min(STACK_BYTES_MAX);
    stacker::maybe_grow(bytes, bytes, || {
        let parse = |text: &str| match grammar {
            Grammar::Statement => pg_query::parse(text, ParserOptions::DEFAULT),
            Grammar::Expression => pg_query::parse(text, ParserOptions::PLPGSQL_EXPR),
            Grammar::TypeName => pg_query::parse(&format!("NULL::{text}"), ParserOptions::PLPGSQL_EXPR),
        };
        let explain = |error| match with_newer_keywords_quoted(text).filter(|(_, quoted)| parse(quoted).is_ok()) {
            Some((word, _)) => unsupported(format!("the bare name {word}"), &format!("Write it as \"{word}\".")),
            None => translate(text, error),
        };
        let statements = parse(&without_newer_escapes(text)).map_err(explain)?.protobuf.stmts;
        read(statements.into_iter().filter_map(|statement| statement.stmt?.node).collect())
    })
}

thread_local! {
    /// The parser sets its limit on depth from the thread's own stack. On a segment that `stacker` has added it may
    /// keep the limit that it had, which is at first only 100 KiB. So each thread calls it once before any is added.
    static MEASURED_STACK: () = drop(pg_query::scan(""));
}

/// `pg_query` keeps only the message of PostgreSQL's error, so the code is found from that.
#[cold]
fn translate(text: &str, error: pg_query::Error) -> SqlError {
    let message = match error {
        pg_query::Error::Parse(message) | pg_query::Error::Scan(message) => message,
        pg_query::Error::Conversion(_) => "invalid byte sequence for encoding \"UTF8\": 0x00".to_owned(),
        other => return fail(sqlstate::INTERNAL_ERROR, format!("the parser failed: {other}")),
    };
    // What follows the first quote is the client's own text.
    let cause = message.split('"').next().unwrap_or_default();
    let says = |phrases: &[&str]| phrases.iter().any(|phrase| cause.contains(phrase));
    let is_password = |(_, range): (Piece, Range<usize>)| text[range].eq_ignore_ascii_case("password");
    if says(&["stack depth", "memory exhausted", "nested too deeply", "out of memory"]) {
        too_complex()
    } else if says(&["implemented", "supported"]) {
        fail(sqlstate::FEATURE_NOT_SUPPORTED, message).with_hint("PostgreSQL does not support this either.")
    } else if says(&["invalid byte sequence"]) {
        fail(sqlstate::CHARACTER_NOT_IN_REPERTOIRE, message)
    } else if cause.starts_with("frame ") {
        fail(sqlstate::WINDOWING_ERROR, message)
    } else if says(&["at or near", "unrecognized role option"]) && scan::pieces(text).any(is_password) {
        // The usual message would quote what may be the password.
        syntax_error("syntax error in a statement that may hold a password")
    } else {
        syntax_error(message)
    }
}
