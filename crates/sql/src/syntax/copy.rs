//! `COPY`. The session frames the rows; the engine gets an ordinary statement that takes or returns them.

use sqlparser::tokenizer::Token;

use super::cursor::{Cursor, is_word};

use super::session::plain_value;
use super::tree::{Insert, InsertRows, Target};
use crate::command::{Command, CopyFormat, CopyOptions};
use crate::error::{Checked, fail, sqlstate, syntax_error, unsupported};

/// What follows the word `COPY`.
pub fn command(cursor: &mut Cursor) -> Checked<Command> {
    if cursor.eat_token(Token::LParen) {
        let query = cursor.source_of(query)?.to_owned();
        cursor.expect_token(Token::RParen)?;
        cursor.expect("to")?;
        return Ok(Command::CopyOut { query, options: options(cursor)? });
    }
    let name = cursor.name()?;
    let table = name.qualifier.iter().chain([&name.name]).map(|part| quoted(part)).collect::<Vec<_>>().join(".");
    let columns = columns(cursor)?.iter().map(|column| quoted(column)).collect::<Vec<_>>().join(", ");
    if cursor.eat("from") {
        let insert = format!("COPY {table} ({columns}) FROM STDIN");
        return Ok(Command::CopyIn { table: name.name, insert, options: options(cursor)? });
    }
    cursor.expect("to")?;
    let query = format!("SELECT {} FROM {table}", if columns.is_empty() { "*" } else { &columns });
    Ok(Command::CopyOut { query, options: options(cursor)? })
}

/// What follows the word `COPY` in the statement that [`Command::CopyIn`] hands to the engine.
pub fn insert(cursor: &mut Cursor) -> Checked<Insert> {
    let target = Target { table: cursor.name()?, alias: None, returning: vec![] };
    let columns = columns(cursor)?;
    cursor.expect("from stdin")?;
    Ok(Insert { target, columns, rows: InsertRows::Parameters, on_conflict: None })
}

/// Passes a statement that gives rows. The engine reads it later, and would run any other too.
fn query(cursor: &mut Cursor) -> Checked<()> {
    let writes = ["insert", "update", "delete"].iter().any(|word| cursor.at(word));
    let reads =
        ["select", "values", "with", "table"].iter().any(|word| cursor.at(word)) || cursor.peek(0) == &Token::LParen;
    if !reads && !writes {
        return Err(cursor.unexpected());
    }
    let tokens = cursor.tokens_until(|token| token == &Token::RParen);
    if writes && !tokens.iter().any(|token| is_word(&token.token, "returning")) {
        return Err(unsupported("COPY of a statement that returns no rows", "Add RETURNING."));
    }
    Ok(())
}

/// So that it means itself when it is read again, whatever it is.
fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn columns(cursor: &mut Cursor) -> Checked<Vec<String>> {
    if cursor.peek(0) == &Token::LParen { cursor.bracketed(Cursor::identifier) } else { Ok(vec![]) }
}

fn options(cursor: &mut Cursor) -> Checked<CopyOptions> {
    if cursor.string().is_some() || cursor.at("program") {
        return Err(unsupported("COPY with a file or a program", "Use STDIN or STDOUT, or psql's \\copy."));
    }
    cursor.eat_any(&["stdin", "stdout"]).ok_or_else(|| cursor.unexpected())?;
    cursor.eat("with");
    let mut given = Vec::new();
    if cursor.peek(0) == &Token::LParen {
        given = cursor.bracketed(option)?;
    }
    while !cursor.at_end() {
        cursor.refuse_any(&["where", "force"], "Leave it out.")?;
        given.push(match cursor.identifier()? {
            name if name == "csv" || name == "binary" => ("format".to_owned(), name),
            name if name == "header" || name == "freeze" => (name, "true".to_owned()),
            name => {
                cursor.eat("as");
                (name, plain_value(cursor)?)
            }
        });
    }
    check(&given)
}

fn option(cursor: &mut Cursor) -> Checked<(String, String)> {
    cursor.refuse_any(&["force_quote", "force_null", "force_not_null"], "Leave it out.")?;
    let name = cursor.identifier()?;
    let bare = matches!(cursor.peek(0), Token::Comma | Token::RParen);
    Ok((name, if bare { "true".to_owned() } else { plain_value(cursor)? }))
}

fn check(given: &[(String, String)]) -> Checked<CopyOptions> {
    let format = match given.iter().find(|(name, _)| name == "format").map(|(_, value)| value.as_str()) {
        None | Some("text") => CopyFormat::Text,
        Some("csv") => CopyFormat::Csv,
        Some("binary") => CopyFormat::Binary,
        Some(other) => {
            return Err(fail(sqlstate::INVALID_PARAMETER_VALUE, format!("COPY format \"{other}\" not recognized")));
        }
    };
    let csv = format == CopyFormat::Csv;
    let (delimiter, null) = if csv { (b',', "") } else { (b'\t', "\\N") };
    let mut options = CopyOptions { format, delimiter, null: null.to_owned(), header: false, quote: b'"', escape: 0 };
    let mut escape = None;
    for (index, (name, value)) in given.iter().enumerate() {
        if given[..index].iter().any(|(earlier, _)| earlier == name) {
            return Err(syntax_error("conflicting or redundant options"));
        }
        let byte = || match value.as_bytes() {
            [b'\n' | b'\r'] => Err(fail(
                sqlstate::INVALID_PARAMETER_VALUE,
                format!("COPY {name} cannot be newline or carriage return"),
            )),
            &[byte] => Ok(byte),
            _ => Err(unsupported(format!("a COPY {name} of more than one byte"), "Use one ASCII character.")),
        };
        match (name.as_str(), value.to_ascii_lowercase().as_str()) {
            ("format" | "freeze", _) | ("header", "false" | "off" | "0") | ("encoding", "utf8" | "utf-8") => {}
            ("delimiter" | "null" | "header", _) if format == CopyFormat::Binary => {
                return Err(syntax_error(format!("cannot specify {} in BINARY mode", name.to_uppercase())));
            }
            ("delimiter", _) => options.delimiter = byte()?,
            ("null", _) => options.null.clone_from(value),
            ("header", "true" | "on" | "1") => options.header = true,
            ("quote", _) if csv => options.quote = byte()?,
            ("escape", _) if csv => escape = Some(byte()?),
            ("quote" | "escape" | "header" | "encoding", _) => {
                return Err(unsupported(format!("COPY with {name} '{value}' in this format"), "Leave it out."));
            }
            _ => return Err(syntax_error(format!("option \"{name}\" not recognized"))),
        }
    }
    options.escape = escape.unwrap_or(options.quote);
    let clash = match options.delimiter {
        delimiter if csv => delimiter == options.quote,
        delimiter => matches!(delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9'),
    };
    if clash || options.null.bytes().any(|byte| [options.delimiter, b'\n', b'\r'].contains(&byte)) {
        let message = "the COPY delimiter could not be told from the data, the quote or the null";
        return Err(fail(sqlstate::INVALID_PARAMETER_VALUE, message));
    }
    Ok(options)
}
