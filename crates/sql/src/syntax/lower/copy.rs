//! Lowers `COPY`. The session frames the rows; the engine gets an ordinary statement that takes or returns them.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;

use super::names::{identifiers, table_name};
use super::{Lowering, each, inner, refuse, refused, required};
use crate::command::{Command, CopyFormat, CopyOptions};
use crate::error::{Checked, fail, sqlstate, syntax_error, unsupported};
use crate::syntax::tree::{COPIED, Insert, InsertRows, Target};

impl Lowering<'_> {
    pub fn copy(self, written: &pg::CopyStmt) -> Checked<Command> {
        let pg::CopyStmt { relation, query, attlist, is_from, is_program, filename, options, where_clause } = written;
        let elsewhere = (*is_program || !filename.is_empty(), "COPY with a file or a program");
        refuse(&[elsewhere], "Use STDIN or STDOUT, or psql's \\copy.")?;
        refuse(&[(where_clause.is_some(), "COPY ... WHERE")], "Leave it out.")?;
        let options = each!(options, DefElem).map(|option| self.copy_option(option?)).collect::<Checked<Vec<_>>>()?;
        let options = check(&options)?;
        if let Some(query) = query {
            refuse(&[(!returns_rows(inner(query)?), "COPY of a statement that returns no rows")], "Add RETURNING.")?;
            let start = self.end_of_first(0..self.text.len(), &["("])?;
            return Ok(Command::CopyOut { query: self.text_until_closed(start..self.text.len()).to_owned(), options });
        }
        let name = table_name(required(relation)?)?;
        let table = name.qualifier.iter().chain([&name.name]).map(|part| quoted(part)).collect::<Vec<_>>().join(".");
        let columns = identifiers(attlist)?.iter().map(|column| quoted(column)).collect::<Vec<_>>().join(", ");
        if *is_from {
            let columns = if columns.is_empty() { columns } else { format!(" ({columns})") };
            return Ok(Command::CopyIn {
                table: name.name,
                insert: format!("COPY {table}{columns} FROM STDIN"),
                options,
            });
        }
        let query = format!("SELECT {} FROM {table} AS \"{COPIED}\"", if columns.is_empty() { "*" } else { &columns });
        Ok(Command::CopyOut { query, options })
    }

    /// The statement that [`Command::CopyIn`] hands to the engine.
    pub fn copy_insert(self, written: &pg::CopyStmt) -> Checked<Insert> {
        if !written.options.is_empty() || !matches!(self.copy(written)?, Command::CopyIn { .. }) {
            return Err(refused::statement(self.text));
        }
        let target = Target { table: table_name(required(&written.relation)?)?, alias: None, returning: vec![] };
        Ok(Insert {
            target,
            columns: identifiers(&written.attlist)?,
            rows: InsertRows::Parameters,
            on_conflict: None,
            overrides: true,
        })
    }

    fn copy_option(self, option: &pg::DefElem) -> Checked<(String, String)> {
        refuse(&[(option.defname.starts_with("force_"), &option.defname.to_uppercase())], "Leave it out.")?;
        Ok((option.defname.clone(), self.plain_value(option.arg.as_deref())?))
    }
}

/// The engine reads the statement later, and would run one that returns no rows too.
fn returns_rows(statement: &NodeEnum) -> bool {
    match statement {
        NodeEnum::InsertStmt(insert) => insert.returning_clause.is_some(),
        NodeEnum::UpdateStmt(update) => update.returning_clause.is_some(),
        NodeEnum::DeleteStmt(delete) => delete.returning_clause.is_some(),
        _ => true,
    }
}

/// So that it means itself when it is read again, whatever it is.
fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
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
