//! Lowers `COPY`. The session frames the rows; the engine gets an ordinary statement that takes or returns them.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;

use super::names::{identifiers, table_name};
use super::{Lowering, each, inner, refuse, refused, required};
use crate::command::{Command, CopyColumns, CopyEncoding, CopyFormat, CopyOptions};
use crate::error::{Checked, fail, sqlstate, syntax_error, unsupported};
use crate::syntax::tree::{COPIED, Insert, InsertRows, Target};

impl Lowering<'_> {
    pub fn copy(self, written: &pg::CopyStmt) -> Checked<Command> {
        let pg::CopyStmt { relation, query, attlist, is_from, is_program, filename, options, where_clause } = written;
        let elsewhere = (*is_program || !filename.is_empty(), "COPY with a file or a program");
        refuse(&[elsewhere], "Use STDIN or STDOUT, or psql's \\copy.")?;
        refuse(&[(where_clause.is_some(), "COPY ... WHERE")], "Leave it out.")?;
        let options = self.copy_options(options, *is_from)?;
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

    fn copy_options(self, written: &[pg::Node], is_from: bool) -> Checked<CopyOptions> {
        let (mut plain, mut by_column) = (Vec::new(), CopyColumns::default());
        for option in each!(written, DefElem) {
            let option = option?;
            let value = match option.defname.as_str() {
                "force_quote" => return Err(unsupported("FORCE_QUOTE", "Leave it out.")),
                "force_null" => {
                    listed_columns(option).map(|names| by_column.force_null = names).map(|()| String::new())?
                }
                "force_not_null" => {
                    listed_columns(option).map(|names| by_column.force_not_null = names).map(|()| String::new())?
                }
                _ => self.plain_value(option.arg.as_deref())?,
            };
            by_column.matches_header |= option.defname == "header" && value.eq_ignore_ascii_case("match");
            plain.push((option.defname.clone(), value));
        }
        let by_column = (by_column != CopyColumns::default()).then(|| Box::new(by_column));
        let options = CopyOptions { by_column, ..check(&plain)? };
        let only_for_input = [
            (options.by_column.is_some(), "COPY TO with HEADER MATCH, FORCE_NULL or FORCE_NOT_NULL"),
            (options.encoding.is_some(), "COPY TO with an ENCODING other than UTF8"),
        ];
        refuse(&only_for_input.map(|(is_given, what)| (is_given && !is_from, what)), "Leave it out.").map(|()| options)
    }
}

fn listed_columns(option: &pg::DefElem) -> Checked<Vec<String>> {
    let Some(NodeEnum::List(list)) = option.arg.as_ref().and_then(|argument| argument.node.as_ref()) else {
        let message = format!("argument to option \"{}\" must be a list of column names", option.defname);
        return Err(fail(sqlstate::INVALID_PARAMETER_VALUE, message));
    };
    let mut names = identifiers(&list.items)?;
    names.sort_unstable();
    match names.windows(2).find(|pair| pair[0] == pair[1]) {
        Some(pair) => Err(fail(sqlstate::DUPLICATE_COLUMN, format!("column \"{}\" specified more than once", pair[0]))),
        None => Ok(names),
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
    let mut options = CopyOptions::of(format);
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
            ("header", "true" | "on" | "1" | "match") => options.header = true,
            ("force_null" | "force_not_null", _) => {
                refuse(&[(!csv, &format!("{} outside CSV", name.to_uppercase()))], "Add FORMAT csv.")?
            }
            ("encoding", "latin1" | "latin-1" | "iso-8859-1" | "iso88591") if format != CopyFormat::Binary => {
                options.encoding = Some(CopyEncoding::Latin1)
            }
            ("encoding", "win1252" | "windows-1252" | "windows1252") if format != CopyFormat::Binary => {
                options.encoding = Some(CopyEncoding::Win1252)
            }
            ("encoding", _) => {
                let hint = "Convert the data to UTF8. Text and CSV may also be in LATIN1 or WIN1252.";
                return Err(unsupported(format!("COPY with the encoding '{value}'"), hint));
            }
            ("quote", _) if csv => options.quote = byte()?,
            ("escape", _) if csv => escape = Some(byte()?),
            ("quote" | "escape" | "header", _) => {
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
