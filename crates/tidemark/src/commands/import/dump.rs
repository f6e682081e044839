//! Reads a plain-text dump through once: keeps its statements, and checks its rows and notes where they are.

use std::collections::BTreeMap;
use std::io::{BufRead, Read, Seek};

use anyhow::{Context, bail, ensure};
use pg_query::protobuf::{self as pg, AlterTableType, ConstrType, ObjectType, a_const::Val};
use pg_query::{Node, NodeEnum, ParserOptions};
use tidemark_sql::{qualified_name, quoted};

use crate::commands::load::RECORD_BYTES_MAX;
use crate::commands::load::records::{Records, shown};

const FIRST_COMMENT: &str = "-- PostgreSQL database dump";
const LAST_COMMENT: &str = "-- PostgreSQL database dump complete";

pub struct Statement {
    pub line: u64,
    pub text: String,
    pub kind: Kind,
}

/// Names are as SQL, with their schemas.
pub enum Kind {
    /// It holds for all the others.
    Setting,
    /// It runs before the rows are sent. So do keys and indexes, which are far quicker to keep up than to add.
    Schema,
    /// The same, for one that makes this table.
    Table {
        name: String,
        /// By column, but for arrays.
        types: BTreeMap<String, ColumnType>,
    },
    /// The same, for one that makes this view or materialized view.
    View(String),
    /// It runs after them: a foreign key, a constraint that is NOT VALID, a trigger, or a comment, which may be on those.
    Late(Option<ForeignKey>),
    /// Of a materialized view. It runs last, by itself, since it may take all that a transaction can write.
    Refresh,
    /// A call of `setval`.
    Counter { sequence: String, value: i64, is_called: bool },
    /// A COPY, whose rows begin at this byte and line.
    Rows { table: String, columns: Vec<String>, start: u64, first_line: u64, count: u64 },
    /// `OWNER TO`. Objects have no owners here, and that role need not exist.
    Ownership { owner: String, object: Owned },
}

pub enum Owned {
    /// A table, a view or a sequence.
    Relation(String),
    Routine,
    Other,
}

pub struct ColumnType {
    pub name: String,
    /// How many digits it keeps after the point, if it rounds.
    pub places: Option<usize>,
}

pub struct ForeignKey {
    pub child: Key,
    pub parent: Key,
    pub is_valid: bool,
    pub matches_fully: bool,
}

/// One side of a foreign key. A parent may leave out its columns.
pub struct Key {
    pub table: String,
    pub columns: Vec<String>,
}

/// The tables whose rows name their owners.
pub struct Spread {
    /// The column, by the table.
    pub columns: BTreeMap<String, String>,
    pub owners: Vec<String>,
}

pub fn read(mut file: impl BufRead + Seek, spread: &Spread) -> anyhow::Result<Vec<Statement>> {
    file.stream_position().context("it is read twice, so it must be a file and not a pipe")?;
    require_plain_text(file.fill_buf()?)?;
    let (mut all, mut bytes, mut text) = (Vec::new(), Vec::new(), String::new());
    let (mut number, mut first, mut awaits_end) = (0, 0, false);
    loop {
        bytes.clear();
        if file.by_ref().take(RECORD_BYTES_MAX as u64).read_until(b'\n', &mut bytes)? == 0 {
            break;
        }
        number += 1;
        let Ok(line) = str::from_utf8(&bytes) else { bail!(not_utf8(number)) };
        let line = if number == 1 { line.trim_start_matches('\u{feff}') } else { line };
        if text.is_empty() {
            let line = line.trim();
            awaits_end = line == FIRST_COMMENT || awaits_end && line != LAST_COMMENT;
            if line.is_empty() || ["--", "\\restrict ", "\\unrestrict "].iter().any(|it| line.starts_with(it)) {
                continue;
            }
            ensure!(
                !line.starts_with('\\'),
                "line {number}: {line:.40} is a command for psql; dump one database with pg_dump, without --create"
            );
            first = number;
        }
        text.push_str(line);
        ensure!(text.len() < RECORD_BYTES_MAX, "line {first}: the statement is too long; is a quote left open?");
        if !line.contains(';') {
            continue;
        }
        let Some(statements) = parse(&text, first).with_context(|| format!("line {first}"))? else { continue };
        text.clear();
        for mut statement in statements {
            if let Kind::Rows { table, columns, start, first_line, count } = &mut statement.kind {
                let is_same = |it: &Statement| matches!(&it.kind, Kind::Rows { table: other, .. } if other == table);
                ensure!(!all.iter().any(is_same), "line {first}: this is a second COPY for {table}");
                (*start, *first_line) = (file.stream_position()?, number + 1);
                *count = check_rows(&mut file, &mut number, table, columns, spread)?;
            }
            all.push(statement);
        }
    }
    ensure!(text.is_empty(), "line {first}: the file ends inside this statement");
    ensure!(!awaits_end, "line {number}: the file has been cut short: it lacks the line \"{LAST_COMMENT}\"");
    ensure!(!all.is_empty(), "it has no statements");
    Ok(all)
}

fn require_plain_text(start: &[u8]) -> anyhow::Result<()> {
    match start {
        _ if start.starts_with(b"PGDMP") || start.starts_with(b"toc.dat\0") => {
            bail!("it is one of pg_dump's archives; make it plain text with `pg_restore -f dump.sql FILE`")
        }
        [0x1f, 0x8b, ..] => bail!("it is compressed; run gunzip first"),
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => {
            bail!("it is UTF-16, as PowerShell's > writes it; dump again with `pg_dump -f dump.sql`")
        }
        _ => Ok(()),
    }
}

fn not_utf8(line: u64) -> String {
    format!("line {line}: this is not UTF-8; dump again with `pg_dump --encoding UTF8`")
}

/// Counts the rows of one COPY, and leaves `file` after its end marker, and `line` at that.
fn check_rows(
    file: impl BufRead,
    line: &mut u64,
    table: &str,
    columns: &[String],
    spread: &Spread,
) -> anyhow::Result<u64> {
    let field = |name: &String| {
        let found = columns.iter().position(|column| column == name);
        found.with_context(|| format!("line {line}: {table} has no column {name}, which --owner-column names"))
    };
    let owner_field = spread.columns.get(table).map(field).transpose()?;
    let (mut records, mut count) = (Records::new(file, RECORD_BYTES_MAX).after_line(*line), 0);
    let mut has_returns = None;
    while records.advance()? {
        let (line, fields) = (records.line(), records.fields().count());
        ensure!(str::from_utf8(records.record()).is_ok(), not_utf8(line));
        let has_return = records.record().ends_with(b"\r\n");
        ensure!(
            *has_returns.get_or_insert(has_return) == has_return,
            "line {line}: the row does not end as the one before it does; end all lines with LF, or all with CRLF"
        );
        ensure!(
            fields == columns.len().max(1),
            "line {line}: the row has {fields} fields, and {table} has {} columns",
            columns.len()
        );
        if let Some(owner) = owner_field.and_then(|field| records.fields().nth(field)) {
            let is_known = spread.owners.iter().any(|known| known.as_bytes() == owner);
            ensure!(is_known, "line {line}: {} is not a site or a group, so it cannot own the row", shown(owner));
        }
        count += 1;
    }
    ensure!(!records.record().is_empty(), "line {line}: the file has been cut short, among the rows of {table}");
    *line = records.line();
    Ok(count)
}

/// The statements of `text`, which starts at `line`. None if the last has yet to end.
fn parse(text: &str, line: u64) -> anyhow::Result<Option<Vec<Statement>>> {
    let trees = match pg_query::parse(text, ParserOptions::DEFAULT) {
        Err(pg_query::Error::Parse(why)) if why.starts_with("unterminated") || why.ends_with("at end of input") => {
            return Ok(None);
        }
        Err(pg_query::Error::Parse(why)) => match tidemark_sql::split(text) {
            Err(error) if let Some(hint) = error.hint.clone() => bail!("{why:.200}. {hint}"),
            _ => bail!("{why:.200}"),
        },
        parsed => parsed?.protobuf.stmts,
    };
    // The parser gives no length to a statement that lacks its semicolon.
    if trees.last().is_some_and(|last| last.stmt_len == 0) {
        return Ok(None);
    }
    let statement = |tree: &pg::RawStmt| {
        let kind = kind_of(tree.stmt.as_deref().and_then(inner).context("the statement is empty")?)?;
        Ok(Statement { line, text: text[tree.stmt_location as usize..][..tree.stmt_len as usize].trim().into(), kind })
    };
    trees.iter().map(statement).collect::<anyhow::Result<_>>().map(Some)
}

fn kind_of(tree: &NodeEnum) -> anyhow::Result<Kind> {
    Ok(match tree {
        NodeEnum::VariableSetStmt(_) => Kind::Setting,
        NodeEnum::CreateStmt(create) if !create.if_not_exists => Kind::Table {
            name: name_of(create.relation.as_ref())?,
            types: create.table_elts.iter().filter_map(column_and_type).collect(),
        },
        NodeEnum::ViewStmt(create) => Kind::View(name_of(create.view.as_ref())?),
        NodeEnum::CreateTableAsStmt(create) => {
            Kind::View(name_of(create.into.as_ref().and_then(|it| it.rel.as_ref()))?)
        }
        NodeEnum::AlterOwnerStmt(alter) => {
            use ObjectType::{ObjectFunction, ObjectProcedure, ObjectRoutine};
            let is_routine = matches!(alter.object_type(), ObjectFunction | ObjectProcedure | ObjectRoutine);
            ownership(alter.newowner.as_ref(), if is_routine { Owned::Routine } else { Owned::Other })
        }
        NodeEnum::CommentStmt(_) | NodeEnum::CreateTrigStmt(_) => Kind::Late(None),
        NodeEnum::RefreshMatViewStmt(_) => Kind::Refresh,
        // `pg_dump` writes this only for a constraint that is NOT VALID, which the rows need not pass.
        NodeEnum::AlterDomainStmt(_) => Kind::Late(None),
        NodeEnum::SelectStmt(select) => kind_of_call(select).context("pg_dump writes no such query")?,
        NodeEnum::InsertStmt(_) => bail!("the rows must be in COPY's format; dump again without --inserts"),
        NodeEnum::DropStmt(_) => bail!("an import drops nothing; dump again without --clean"),
        // The statements run in another order than the file's, and are first tried in a block that must not commit.
        NodeEnum::TransactionStmt(_)
        | NodeEnum::UpdateStmt(_)
        | NodeEnum::DeleteStmt(_)
        | NodeEnum::TruncateStmt(_)
        | NodeEnum::DoStmt(_) => bail!("pg_dump writes no such statement; take it out, and run it after the import"),
        NodeEnum::CopyStmt(copy) => {
            let is_plain = copy.is_from && copy.filename.is_empty() && copy.options.is_empty();
            ensure!(is_plain, "only COPY ... FROM stdin with no options is read, as pg_dump writes it");
            let (table, columns) = (name_of(copy.relation.as_ref())?, copy.attlist.iter().filter_map(word));
            Kind::Rows { table, columns: columns.map(Into::into).collect(), start: 0, first_line: 0, count: 0 }
        }
        NodeEnum::AlterTableStmt(alter)
            if let [only] = &alter.cmds[..]
                && let Some(NodeEnum::AlterTableCmd(command)) = inner(only) =>
        {
            match (command.subtype(), command.def.as_deref().and_then(inner)) {
                (AlterTableType::AtChangeOwner, _) => {
                    ownership(command.newowner.as_ref(), Owned::Relation(name_of(alter.relation.as_ref())?))
                }
                (kind, _) if kind.as_str_name().contains("Trig") => Kind::Late(None),
                (_, Some(NodeEnum::Constraint(key))) if key.contype() == ConstrType::ConstrForeign => {
                    Kind::Late(Some(ForeignKey {
                        child: key_of(alter.relation.as_ref(), &key.fk_attrs)?,
                        parent: key_of(key.pktable.as_ref(), &key.pk_attrs)?,
                        is_valid: !key.skip_validation,
                        matches_fully: key.fk_matchtype == "f",
                    }))
                }
                (_, Some(NodeEnum::Constraint(it))) if it.skip_validation => Kind::Late(None),
                _ => Kind::Schema,
            }
        }
        _ => Kind::Schema,
    })
}

/// `CURRENT_USER` has no name.
fn ownership(owner: Option<&pg::RoleSpec>, object: Owned) -> Kind {
    Kind::Ownership { owner: owner.map(|role| role.rolename.clone()).unwrap_or_default(), object }
}

fn kind_of_call(select: &pg::SelectStmt) -> Option<Kind> {
    let NodeEnum::ResTarget(target) = inner(select.target_list.first()?)? else { return None };
    let NodeEnum::FuncCall(call) = inner(target.val.as_deref()?)? else { return None };
    let argument = |at: usize| match inner(call.args.get(at)?)? {
        NodeEnum::AConst(constant) => constant.val.as_ref(),
        _ => None,
    };
    match (word(call.funcname.last()?)?, argument(0)?) {
        ("set_config", _) => Some(Kind::Setting),
        ("setval", Val::Sval(name)) => Some(Kind::Counter {
            sequence: qualified_name(&name.sval).ok()?,
            value: match argument(1)? {
                Val::Ival(small) => small.ival.into(),
                Val::Fval(large) => large.fval.parse().ok()?,
                _ => return None,
            },
            is_called: !matches!(argument(2), Some(Val::Boolval(it)) if !it.boolval),
        }),
        _ => None,
    }
}

fn column_and_type(element: &Node) -> Option<(String, ColumnType)> {
    let NodeEnum::ColumnDef(column) = inner(element)? else { return None };
    let of = column.type_name.as_ref().filter(|it| it.array_bounds.is_empty())?;
    let name = word(of.names.last()?)?;
    let modifier = |at: usize| match inner(of.typmods.get(at)?)? {
        NodeEnum::AConst(pg::AConst { val: Some(Val::Ival(it)), .. }) => it.ival.try_into().ok(),
        _ => None,
    };
    let places = match name {
        "numeric" => modifier(1).or(modifier(0).map(|_| 0)),
        "interval" => modifier(1),
        "time" | "timestamp" | "timestamptz" => modifier(0),
        _ => None,
    };
    Some((column.colname.clone(), ColumnType { name: name.into(), places }))
}

fn key_of(table: Option<&pg::RangeVar>, columns: &[Node]) -> anyhow::Result<Key> {
    Ok(Key { table: name_of(table)?, columns: columns.iter().filter_map(word).map(Into::into).collect() })
}

fn name_of(table: Option<&pg::RangeVar>) -> anyhow::Result<String> {
    let table = table.context("the statement names no table")?;
    let parts = [&table.schemaname, &table.relname].into_iter().filter(|part| !part.is_empty());
    Ok(qualified_name(&Vec::from_iter(parts.map(|part| quoted(part))).join("."))?)
}

fn inner(node: &Node) -> Option<&NodeEnum> {
    node.node.as_ref()
}

fn word(node: &Node) -> Option<&str> {
    if let NodeEnum::String(word) = inner(node)? { Some(&word.sval) } else { None }
}
