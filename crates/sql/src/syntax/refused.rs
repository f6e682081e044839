//! The statements and the kinds of object that PostgreSQL has and Tidemark does not, each with what to do instead.

use sqlparser::tokenizer::Token;

use super::cursor::Cursor;
use crate::error::{Checked, SqlError, unsupported};

/// First words, and a hint for each row of them.
#[rustfmt::skip]
const STATEMENTS: &[(&[&str], &str)] = &[
    (&["analyse", "analyze", "checkpoint", "cluster", "reindex", "vacuum"],
        "Leave it out: there are no statistics, and old row versions are collected by themselves."),
    (&["truncate"], "Use DELETE at each site, or drop the table and make it again."),
    (&["prepare", "execute"], "Use your driver's prepared statements, or a function."),
    (&["declare", "fetch", "move"], "Set your driver's fetch size, or page with WHERE key > $1 ORDER BY key LIMIT n."),
    (&["listen", "notify"], "Poll tidemark.changes(table_name, owner, after_seq, max_rows)."),
    (&["lock"], "Every transaction is serializable without it. SELECT ... FOR UPDATE queues for rows."),
    (&["merge"], "Use INSERT ... ON CONFLICT."),
    (&["call"], "Make it a function, and SELECT it."),
    (&["table"], "Write SELECT * FROM."),
    (&["comment", "import", "load", "reassign", "refresh", "security"], "Leave it out."),
    // Each of these works as a statement of its own.
    (&["abort", "alter", "begin", "close", "commit", "copy", "create", "deallocate", "discard", "drop", "explain", "grant",
        "release", "reset", "revoke", "rollback", "savepoint", "set", "show", "start", "unlisten"],
        "Only SELECT, INSERT, UPDATE and DELETE can stand in a function or after EXPLAIN."),
];

#[rustfmt::skip]
const OBJECTS: &[(&[&str], &str)] = &[
    (&["temp table", "temporary table"], "Use WITH, an array, or an ordinary table."),
    (&["unlogged table"], "Leave out UNLOGGED."),
    (&["view", "materialized view"], "Use a function that RETURNS TABLE."),
    (&["sequence"], "Use gen_random_uuid(), or count in a row of the owner's: UPDATE ... SET n = n + 1 RETURNING n."),
    (&["type", "domain"], "Use a plain type with a CHECK."),
    (&["procedure"], "Use a function."),
    (&["trigger", "rule"], "Write through a function."),
    (&["schema", "database"], "There is one database, tidemark, with one schema, public."),
    (&["extension"], "gen_random_uuid(), md5() and sha256() are built in."),
];

pub fn statement(cursor: &Cursor) -> Checked<()> {
    STATEMENTS.iter().try_for_each(|(words, hint)| cursor.refuse_any(words, hint))
}

/// The error for whatever follows `verb`, which is CREATE, ALTER or DROP.
pub fn object(cursor: &Cursor, verb: &str) -> SqlError {
    let known = OBJECTS.iter().find_map(|&(kinds, hint)| Some((*kinds.iter().find(|kind| cursor.at(kind))?, hint)));
    let (kind, hint) = match (known, cursor.peek(0)) {
        (Some(known), _) => known,
        (None, Token::Word(word)) if verb == "ALTER" => (&*word.value, "Only tables and roles can be altered."),
        (None, Token::Word(word)) => (&*word.value, "The schema has tables, indexes and functions."),
        (None, _) => return cursor.unexpected(),
    };
    unsupported(format!("{verb} {:.63}", kind.to_uppercase()), hint)
}
