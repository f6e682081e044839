//! The extended protocol: prepared statements and portals.

use std::sync::Arc;

use pgwire::messages::extendedquery::{Bind, Close, Describe, Execute, Parse};
use tidemark_sql::{Column, Command, Description};
use tidemark_value::{Result, SqlError, Type, Value, sqlstate, wire};

use super::pending::{Cursor, Fetch, Style};
use super::{Block, Failure, Protocol, Session, setting_call, show};
use crate::errors;
use crate::protocol::Frame;
use crate::protocol::reply::{self, Formats};
use tidemark_executor::{Input, Statement};

const STATEMENT: u8 = b'S';
const PORTAL: u8 = b'P';

pub struct Prepared {
    /// The parameters' types as the client knows them, which may be finer than ours.
    oids: Vec<u32>,
    kind: Kind,
    /// Roughly the memory that it takes.
    pub bytes: usize,
}

enum Kind {
    Empty,
    Session(Box<Command>),
    Engine(Arc<Statement>, Arc<Description>),
}

pub struct Portal {
    prepared: Arc<Prepared>,
    formats: Formats,
    progress: Progress,
}

enum Progress {
    Bound(Vec<Value>),
    Fetching(Cursor),
    Done,
}

pub fn no_such_statement(name: &str) -> SqlError {
    SqlError::new(sqlstate::INVALID_SQL_STATEMENT_NAME, format!("prepared statement \"{name}\" does not exist"))
}

impl Session {
    pub(super) async fn parse(&mut self, frame: Frame) -> Result<()> {
        frame.check_strings(2)?;
        let text_bytes = frame.body.len();
        let Parse { name, query, type_oids, .. } = frame.decode()?;
        let name = name.unwrap_or_default();
        let (query, mut parts) = self.split(query).await?;
        if parts.len() > 1 {
            let message = "cannot insert multiple commands into a prepared statement";
            return Err(SqlError::new(sqlstate::SYNTAX_ERROR, message));
        }
        parts.iter().try_for_each(|(_, command)| self.check_block(command))?;
        let (oids, kind) = match parts.pop() {
            None => (type_oids, Kind::Empty),
            Some((range, Command::Engine)) => self.prepare(&query[range], type_oids).await?,
            Some((_, Command::Setting(call))) => {
                (setting_call::parameter_oids(&call, type_oids), Kind::Session(Box::new(Command::Setting(call))))
            }
            Some((_, command)) => (type_oids, Kind::Session(Box::new(command))),
        };
        if !name.is_empty() && self.statements.contains_key(&name) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(SqlError::new(sqlstate::DUPLICATE_PREPARED_STATEMENT, message));
        }
        self.check_count(self.statements.len(), &name, "prepared statements")?;
        let bytes = size_of::<Prepared>() + text_bytes + size_of_val(&oids[..]) + kind.description_bytes();
        self.prepared_share.check_room(bytes)?;
        self.name_statement(name, Some(Arc::new(Prepared { oids, kind, bytes })));
        reply::bare(&mut self.socket.output, reply::PARSE_COMPLETE);
        Ok(())
    }

    pub(super) fn bind(&mut self, frame: Frame) -> Result<()> {
        let bind: Bind = frame.decode()?;
        let statement_name = bind.statement_name.unwrap_or_default();
        let prepared = self.statements.get(&statement_name).ok_or_else(|| no_such_statement(&statement_name))?.clone();
        self.check_prepared(&prepared)?;
        let (supplied, required) = (bind.parameters.len(), prepared.oids.len());
        if supplied != required {
            return Err(violation(format!(
                "bind message supplies {supplied} parameters, but prepared statement \"{statement_name}\" requires {required}"
            )));
        }
        let sent_as = formats(&bind.parameter_format_codes, supplied, "parameter")?;
        let mut values = Vec::with_capacity(supplied);
        for (index, (bytes, &oid)) in bind.parameters.iter().zip(&prepared.oids).enumerate() {
            let value = bytes
                .as_ref()
                .map_or(Ok(Value::Null), |bytes| wire::read_parameter(oid, sent_as.is_binary(index), bytes));
            let value = value.map_err(|error| error.with_context(format_args!("portal parameter ${}", index + 1)))?;
            // One by one, as a value can be a hundred times larger than its text.
            self.hold(value.footprint())?;
            values.push(value);
        }
        let formats = match prepared.columns() {
            Some(columns) => formats(&bind.result_column_format_codes, columns.len(), "result")?,
            None => Formats::Text,
        };
        let name = bind.portal_name.unwrap_or_default();
        if !name.is_empty() && self.portals.contains_key(&name) {
            return Err(SqlError::new(sqlstate::DUPLICATE_CURSOR, format!("cursor \"{name}\" already exists")));
        }
        self.check_count(self.portals.len(), &name, "portals")?;
        self.portals.insert(name, Portal { prepared, formats, progress: Progress::Bound(values) });
        reply::bare(&mut self.socket.output, reply::BIND_COMPLETE);
        Ok(())
    }

    pub(super) fn describe_message(&mut self, frame: Frame) -> Result<()> {
        let Describe { target_type, name, .. } = frame.decode()?;
        let name = name.unwrap_or_default();
        let out = &mut self.socket.output;
        let (prepared, formats) = match target_type {
            STATEMENT => {
                let prepared = self.statements.get(&name).ok_or_else(|| no_such_statement(&name))?;
                if self.block == Block::Failed && prepared.columns().is_some() {
                    return Err(errors::in_failed_transaction());
                }
                reply::parameter_description(out, &prepared.oids);
                (prepared, &Formats::Text)
            }
            PORTAL => {
                let portal = self.portals.get(&name).ok_or_else(|| no_such_portal(&name, self.block))?;
                (&portal.prepared, &portal.formats)
            }
            other => return Err(violation(format!("invalid DESCRIBE message subtype {other}"))),
        };
        match prepared.columns() {
            Some(columns) => reply::row_description(out, &columns, formats),
            None => reply::bare(out, reply::NO_DATA),
        }
        Ok(())
    }

    pub(super) async fn execute(&mut self, frame: Frame) -> Result<(), Failure> {
        let Execute { name, max_rows, .. } = frame.decode()?;
        let name = name.unwrap_or_default();
        let rows_max = usize::try_from(max_rows).ok().filter(|&rows_max| rows_max > 0);
        let portal = self.portals.get_mut(&name).ok_or_else(|| no_such_portal(&name, self.block))?;
        let (prepared, formats) = (portal.prepared.clone(), portal.formats.clone());
        match (&prepared.kind, std::mem::replace(&mut portal.progress, Progress::Done)) {
            (Kind::Empty, _) => reply::bare(&mut self.socket.output, reply::EMPTY_QUERY),
            (Kind::Session(command), Progress::Bound(values)) => {
                Box::pin(self.command(command, &values, Protocol::Extended)).await?
            }
            (Kind::Engine(statement, description), Progress::Bound(values)) => {
                let style = match rows_max {
                    Some(rows_max) => {
                        let cursor = Cursor::default();
                        portal.progress = Progress::Fetching(cursor.clone());
                        Style::Fetch(Fetch { cursor, formats, rows_max })
                    }
                    None => Style::Portal(formats),
                };
                self.note_call(statement.clone(), Input::Parameters(values), Some(description.can_write), style)?;
            }
            (_, Progress::Fetching(cursor)) => {
                portal.progress = Progress::Fetching(cursor.clone());
                Box::pin(self.fetch(Fetch { cursor, formats, rows_max: rows_max.unwrap_or(usize::MAX) })).await;
            }
            (_, Progress::Done) if prepared.columns().is_some() => {
                reply::command_complete(&mut self.socket.output, "SELECT 0");
            }
            (_, Progress::Done) => {
                let message = format!("portal \"{name}\" cannot be run");
                return Err(SqlError::new(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message).into());
            }
        }
        Ok(())
    }

    pub(super) fn close(&mut self, frame: Frame) -> Result<()> {
        let Close { target_type, name, .. } = frame.decode()?;
        match target_type {
            STATEMENT => self.name_statement(name.unwrap_or_default(), None),
            PORTAL => drop(self.portals.remove(&name.unwrap_or_default())),
            other => return Err(violation(format!("invalid CLOSE message subtype {other}"))),
        }
        reply::bare(&mut self.socket.output, reply::CLOSE_COMPLETE);
        Ok(())
    }

    async fn prepare(&mut self, text: &str, declared: Vec<u32>) -> Result<(Vec<u32>, Kind)> {
        let type_of = |&oid: &u32| {
            let hint = "Send the value as text, with no type or one of the supported types.";
            Type::from_oid(oid).ok_or_else(|| SqlError::unsupported(format_args!("the type with OID {oid}"), hint))
        };
        let types = declared.iter().map(type_of).collect::<Result<Vec<_>>>()?;
        let asked = Arc::new(Statement { text: text.to_owned(), parameters: types, results: None });
        let description = self.describe(asked.clone()).await?;
        let oid = |(index, inferred): (usize, &Type)| match asked.parameters.get(index) {
            None | Some(Type::Unknown) => inferred.oid(),
            Some(_) => declared[index],
        };
        let oids = description.parameters.iter().enumerate().map(oid).collect();
        let results = Some(description.columns.iter().flatten().map(|column| column.of).collect());
        let statement = Statement { text: text.to_owned(), parameters: description.parameters.clone(), results };
        Ok((oids, Kind::Engine(Arc::new(statement), description)))
    }

    fn check_prepared(&self, prepared: &Prepared) -> Result<()> {
        match &prepared.kind {
            Kind::Session(command) => self.check_block(command),
            Kind::Empty | Kind::Engine(..) => self.check_block(&Command::Engine),
        }
    }

    /// The unnamed one replaces itself, so it is always allowed.
    fn check_count(&self, count: usize, name: &str, what: &str) -> Result<()> {
        let count_max = self.front.limits.statements_max;
        if name.is_empty() || count < count_max {
            return Ok(());
        }
        let message = format!("a connection may have at most {count_max} {what}");
        Err(SqlError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, message).with_hint("Close those that are no longer used."))
    }
}

impl Kind {
    /// A short text can have a long description, as `SELECT *` does.
    fn description_bytes(&self) -> usize {
        let Self::Engine(_, description) = self else { return 0 };
        description.columns.iter().flatten().map(Column::footprint).sum()
    }
}

impl Prepared {
    fn columns(&self) -> Option<std::borrow::Cow<'_, [Column]>> {
        match &self.kind {
            Kind::Engine(_, description) => description.columns.as_deref().map(Into::into),
            Kind::Session(command) => match &**command {
                Command::Show(name) => Some(show::columns(name.as_deref()).into()),
                Command::Setting(call) => Some(setting_call::columns(call).into()),
                _ => None,
            },
            Kind::Empty => None,
        }
    }
}

/// No code means text, and one code stands for all.
fn formats(codes: &[i16], count: usize, what: &str) -> Result<Formats> {
    if let Some(code) = codes.iter().find(|code| !matches!(code, 0 | 1)) {
        return Err(SqlError::invalid_parameter(format!("unsupported format code: {code}")));
    }
    match codes {
        [] | [0] => Ok(Formats::Text),
        [_] => Ok(Formats::Binary),
        _ if codes.len() == count => Ok(Formats::Each(codes.iter().map(|&code| code == 1).collect())),
        _ => Err(violation(format!("bind message has {} {what} formats but {count} are needed", codes.len()))),
    }
}

/// A block's portals go when it fails, and that is the better explanation.
fn no_such_portal(name: &str, block: Block) -> SqlError {
    if block == Block::Failed {
        return errors::in_failed_transaction();
    }
    SqlError::new(sqlstate::INVALID_CURSOR_NAME, format!("portal \"{name}\" does not exist"))
}

fn violation(message: String) -> SqlError {
    SqlError::new(sqlstate::PROTOCOL_VIOLATION, message)
}
