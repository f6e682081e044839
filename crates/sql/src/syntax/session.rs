//! Splits a query string, and reads the commands that a session runs by itself.

use sqlparser::tokenizer::Token;

use super::cursor::Cursor;
use super::{copy, parse_statement, scan, setting_call};
use crate::command::{Command, Discard, Modes, Statement};
use crate::error::{Checked, SqlError, sqlstate, unsupported};

/// More than a transaction has room for. Each takes about a hundred bytes here, however short its text.
const STATEMENTS_MAX: usize = 1_000_000;
const SESSION_WORDS: [&str; 16] = [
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
    "unlisten",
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
            return Ok(Statement { text, command: Cursor::read(text, command)? });
        }
        if may_call_setting && let Some(call) = setting_call::recognize(text) {
            return Ok(Statement { text, command: Command::Setting(call) });
        }
        match several.then(|| parse_statement(text)) {
            Some(Err(error)) if error.code == sqlstate::SYNTAX_ERROR => Err(error.into()),
            _ => Ok(Statement { text, command: Command::Engine }),
        }
    };
    texts.into_iter().map(classify).collect()
}

fn command(cursor: &mut Cursor) -> Checked<Command> {
    cursor.refuse_any(&["commit prepared", "rollback prepared"], "Use COMMIT or ROLLBACK.")?;
    match cursor.identifier()?.as_str() {
        "begin" => {
            cursor.eat_any(&["work", "transaction"]);
            Ok(Command::Begin { modes: modes(cursor)?, start: false })
        }
        "start" => {
            cursor.expect("transaction")?;
            Ok(Command::Begin { modes: modes(cursor)?, start: true })
        }
        word @ ("commit" | "end" | "rollback" | "abort") => {
            cursor.eat_any(&["work", "transaction"]);
            if word == "rollback" && cursor.eat("to") {
                cursor.eat("savepoint");
                return Ok(Command::RollbackTo(cursor.identifier()?));
            }
            cursor.refuse_any(&["and chain"], "Start the next transaction with BEGIN.")?;
            cursor.eat("and no chain");
            Ok(if matches!(word, "commit" | "end") { Command::Commit } else { Command::Rollback })
        }
        "savepoint" => Ok(Command::Savepoint(cursor.identifier()?)),
        "release" => {
            cursor.eat("savepoint");
            Ok(Command::Release(cursor.identifier()?))
        }
        "set" => set(cursor),
        "reset" => Ok(Command::Reset(setting_or_all(cursor)?)),
        "show" => Ok(Command::Show(setting_or_all(cursor)?)),
        "discard" => match cursor.eat_any(&["all", "plans", "sequences", "temp", "temporary"]) {
            Some("all") => Ok(Command::Discard(Discard::All)),
            Some("plans") => Ok(Command::Discard(Discard::Plans)),
            Some("sequences") => Ok(Command::Discard(Discard::Sequences)),
            Some(_) => Ok(Command::Discard(Discard::Temp)),
            None => Err(cursor.unexpected()),
        },
        "close" if cursor.eat("all") => Ok(Command::CloseAll),
        "close" => Err(unsupported("CLOSE of one cursor", "Your driver closes its portals by itself.")),
        "unlisten" if cursor.eat_token(Token::Mul) => Ok(Command::Unlisten),
        "unlisten" => cursor.identifier().map(|_| Command::Unlisten),
        "deallocate" => {
            cursor.eat("prepare");
            Ok(Command::Deallocate(if cursor.eat("all") { None } else { Some(cursor.identifier()?) }))
        }
        _ => copy::command(cursor),
    }
}

fn modes(cursor: &mut Cursor) -> Checked<Modes> {
    let mut modes = Modes::default();
    while !cursor.at_end() {
        if cursor.eat("isolation level") {
            let levels = ["serializable", "repeatable read", "read committed", "read uncommitted"];
            cursor.eat_any(&levels).ok_or_else(|| cursor.unexpected())?;
        } else if let Some(access) = cursor.eat_any(&["read only", "read write"]) {
            modes.read_only = Some(access == "read only");
        } else {
            cursor.eat_any(&["deferrable", "not deferrable"]).ok_or_else(|| cursor.unexpected())?;
        }
        cursor.eat_token(Token::Comma);
    }
    Ok(modes)
}

fn set(cursor: &mut Cursor) -> Checked<Command> {
    if cursor.eat("session characteristics as transaction") {
        return Ok(Command::SetSessionCharacteristics(modes(cursor)?));
    }
    let local = cursor.eat_any(&["local", "session"]) == Some("local");
    cursor.refuse_any(&["role", "authorization"], "Connect as that user.")?;
    cursor.refuse_any(&["constraints"], "Constraints are always checked at once.")?;
    cursor.refuse_any(&["transaction snapshot"], "Use SET tidemark.after.")?;
    if cursor.eat("transaction") {
        return Ok(Command::SetTransaction(modes(cursor)?));
    }
    let name = match cursor.eat_any(&["time zone", "names", "schema"]) {
        Some("time zone") => "timezone".to_owned(),
        Some("names") => "client_encoding".to_owned(),
        Some(_) => "search_path".to_owned(),
        None => {
            let name = setting(cursor)?;
            if !cursor.eat("to") {
                cursor.expect_token(Token::Eq)?;
            }
            name
        }
    };
    let default = cursor.eat("default") || name == "timezone" && cursor.eat("local");
    let value = if default { None } else { Some(cursor.list(plain_value)?.join(", ")) };
    Ok(Command::Set { name, value, local })
}

/// A string, a word or a signed number.
pub fn plain_value(cursor: &mut Cursor) -> Checked<String> {
    if let Some(text) = cursor.string() {
        return Ok(text);
    }
    let negative = cursor.eat_token(Token::Minus);
    let signed = negative || cursor.eat_token(Token::Plus);
    match cursor.peek(0).clone() {
        Token::Number(digits, _) => {
            cursor.take();
            Ok(if negative { format!("-{digits}") } else { digits })
        }
        _ if signed => Err(cursor.unexpected()),
        _ => cursor.identifier(),
    }
}

fn setting_or_all(cursor: &mut Cursor) -> Checked<Option<String>> {
    Ok(match cursor.eat_any(&["all", "time zone", "transaction isolation level", "session authorization"]) {
        Some("all") => None,
        Some("time zone") => Some("timezone".to_owned()),
        Some("session authorization") => Some("session_authorization".to_owned()),
        Some(_) => Some("transaction_isolation".to_owned()),
        None => Some(setting(cursor)?),
    })
}

fn setting(cursor: &mut Cursor) -> Checked<String> {
    Ok(cursor.name()?.to_string().to_ascii_lowercase())
}
