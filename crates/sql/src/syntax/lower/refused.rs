//! Words the errors for the statements and nodes that PostgreSQL has and Tidemark does not, with what to do instead.

use std::fmt::{self, Write};

use pg_query::NodeEnum;

use super::{alter, role};
use crate::error::{SqlError, unsupported};
use crate::syntax::scan::{self, Piece};

/// First words, and a hint for each row of them.
#[rustfmt::skip]
const STATEMENTS: &[(&[&str], &str)] = &[
    (&["checkpoint", "cluster", "reindex"],
        "Leave it out: there are no statistics, and old row versions are collected by themselves."),
    (&["prepare", "execute"], "Use your driver's prepared statements, or a function."),
    
    (&["comment", "import", "load", "reassign", "security"], "Leave it out."),
    // Each of these works as a statement of its own.
    (&["abort", "begin", "close", "commit", "copy", "deallocate", "declare", "discard", "explain", "fetch", "move", "grant",
        "refresh", "release", "reset", "revoke", "rollback", "savepoint", "set", "show", "start", "truncate", "listen", "unlisten"],
        "Send it as a statement of its own. It cannot stand in a function, in a procedure or after EXPLAIN."),
];

/// The words that follow CREATE, ALTER or DROP.
#[rustfmt::skip]
const OBJECTS: &[(&[&str], &str)] = &[
    
    (&["type"], "Use an enum, a composite type or a domain."),
    
    (&["rule"], "Use a trigger."),
    (&["database"], "There is one database, tidemark."),
];

/// The error for a valid statement that is not handled where it stands. Its first words only choose the wording.
pub fn statement(text: &str) -> SqlError {
    let words = scan::pieces(text).filter(|(piece, _)| *piece == Piece::Atom).take(6);
    let words = words.map(|(_, range)| format!("{:.63}", &text[range]).to_ascii_lowercase());
    let mut words = words.filter(|word| !["or", "replace", "temp", "temporary", "unlogged"].contains(&word.as_str()));
    let (verb, object) = (words.next().unwrap_or_default(), words.next().unwrap_or_default());
    let hint_in = |table: &[(&[&str], &'static str)], word: &str| {
        table.iter().find(|(words, _)| words.contains(&word)).map(|&(_, hint)| hint)
    };
    if !["create", "alter", "drop"].contains(&verb.as_str()) {
        return unsupported(verb.to_uppercase(), hint_in(STATEMENTS, &verb).unwrap_or("Leave it out."));
    }
    let what = format!("{verb} {object}").to_uppercase().replace("MATERIALIZED", "MATERIALIZED VIEW");
    let other_form = match (verb.as_str(), object.as_str()) {
        ("alter", "table") => alter::ALTER_HINT,
        ("alter", "role" | "user") => role::OPTIONS_HINT,
        ("alter", _) => return unsupported(what, hint_in(OBJECTS, &object).unwrap_or("Drop it, and make it again.")),
        (_, "table" | "function" | "index" | "unique" | "materialized" | "extension" | "role" | "user") => {
            "Send it as a statement of its own, outside any function."
        }
        _ => {
            let hint =
                hint_in(OBJECTS, &object).unwrap_or("The schema has tables, indexes, views, sequences and functions.");
            return unsupported(what, hint);
        }
    };
    unsupported(format!("this use of {what}"), other_form)
}

/// The error for a part of a statement that is not handled where it stands.
pub fn node(written: Option<&NodeEnum>) -> SqlError {
    let (what, hint) = match written {
        Some(NodeEnum::RangeTableSample(_)) => ("TABLESAMPLE", "Use WHERE random() < fraction."),
        Some(NodeEnum::CurrentOfExpr(_)) => ("WHERE CURRENT OF", "Name the row by its key."),
        Some(NodeEnum::MergeStmt(_)) => ("MERGE in WITH", "Send it as a statement of its own."),
        Some(other) => {
            let mut kind = Kind(String::new());
            // It fails on purpose, as soon as the node's kind has been written.
            let _ = write!(kind, "{other:?}");
            return unsupported(format!("this syntax ({})", words_of(&kind.0)), "Use plain operators and functions.");
        }
        None => ("this form of the statement", "Leave out its unusual clauses."),
    };
    unsupported(what, hint)
}

/// `DropColumn` gives "drop column".
pub fn words_of(name: &str) -> String {
    let spaced: String =
        name.chars().flat_map(|letter| letter.is_uppercase().then_some(' ').into_iter().chain([letter])).collect();
    spaced.trim_start().to_lowercase()
}

/// Takes the first word that is written to it, and refuses more.
struct Kind(String);

impl Write for Kind {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.0.push_str(text);
        Err(fmt::Error)
    }
}
