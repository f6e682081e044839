//! Tables and functions, stored as rows of [`Fragment::SCHEMA`] so that they are versioned like data. A
//! transaction that writes any of them is a change of the schema, which a majority of the sites decides.
//!
//! A key is a byte for the kind of object, the name, and a zero byte, which no name contains. A statement's plan is
//! valid exactly as long as each key that it looked up, found or not, is unchanged.

mod dependency;
mod foreign_key;
mod former_names;
mod function;
mod grants;
mod history_start;
mod index;
mod index_form;
mod layout;
mod names;
mod new_history;
mod objects;
mod past;
mod publication;
mod renewal;
mod sequence;
mod table;
mod trigger;
mod user_type;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
pub use dependency::{Dependencies, Dependency};
pub use foreign_key::{Deferral, ForeignKey, ReferenceRules, ReferentialAction};
pub use function::{Argument, Function, Language, Signature, signature};
pub use grants::{EVERY_ROLE, Grants, Privilege};
pub use history_start::HistoryStart;
pub use index::{ColumnStyle, Index, IndexEntry, RowRule, TriedReference};
pub use index_form::{IndexExpression, IndexForm};
pub use layout::{decode_key, summarize};
use minicbor::{Decode, Encode};
pub use names::{
    NEWER_KEYWORDS, PUBLIC, TEMPORARY_SCHEMA, full_name, identifiers, is_temporary, literal, name_beside, own_name,
    parse_name, quoted, replace_search_path, search_path, set_session_search_path, shown_name, split_name,
    written_name,
};
pub use new_history::{begin_new_history, table_ids};
pub use objects::{Namespace, PUBLIC_COMMENT, View};
pub use publication::{Actions, Publication, Term};
pub use renewal::{Renewal, Sending, note_new_unique_value, note_write_to_renewed};
pub use sequence::{Block, Counter, Sequence, Series};
pub use table::{
    Check, Commented, Generation, GivenIds, HOME_COLUMN, Identity, OnCommit, ROW_ID_COLUMN, SYSTEM_COLUMNS, Table,
    TableColumn, VERSION,
};
use tidemark_base::{Access, Direction, Fragment, Position, Row, Span, Stop, TableId, encoding};
use tidemark_value::{Modifier, Type, row};

use crate::error::{Checked, Result, SqlError, fail, sqlstate, unsupported};
use crate::syntax::schema_tree::IndexKind;
use crate::syntax::tree::{Name, TypeName};
use crate::temporary;

pub use trigger::{Event, Trigger};
pub use user_type::{Domain, StoredType, TypeKind, type_key, uses_type};

const TABLE: u8 = b't';
const TYPE: u8 = b'y';
const FUNCTIONS: u8 = b'f';
const INDEX: u8 = b'i';
/// The name of a primary key that rows are stored by, and that therefore has no index. The entry counts only while its table has
/// such a key.
const STORED_KEY: u8 = b'p';
const SEQUENCE: u8 = b'q';
const VIEW: u8 = b'w';
const SCHEMA: u8 = b'n';
const TEXT_KEY_RULE: u8 = b'k';
/// The entries of this one are [`former_names`]' own.
const FORMER_NAME: u8 = b'T';
const LAST_SERIAL: u8 = b's';
/// The entries of these two are [`crate::role`]'s own.
pub const ROLE: u8 = b'u';
pub const LAST_ROLE_SERIAL: u8 = b'U';
/// And of these, [`crate::validation`]'s and [`crate::cleanup`]'s.
pub const VALIDATION: u8 = b'l';
pub const GARBAGE: u8 = b'G';

/// Reads and writes the catalog, and remembers what it has read.
pub struct Catalog<'run> {
    pub access: &'run mut dyn Access,
    pub dependencies: BTreeSet<Dependency>,
    /// In place of the session's: the search path that a stored text was written under, or a function's own.
    pub fixed_search_path: Option<Option<String>>,
    /// Set while a stored text is compiled. That means the same in every session, so no name in it finds a temporary table.
    pub is_for_all_sessions: bool,
    /// Roughly the memory of the tables that have been looked up. A plan keeps one for each mention.
    pub decoded_bytes: usize,
    /// See [`crate::setting::RESTORING`].
    pub is_restoring: bool,
    /// In DDL, the statement's [`tidemark_value::Context::seed`].
    pub statement_seed: u64,
    /// In DDL, the session's.
    pub scope: tidemark_base::Scope,
    /// Whether it has written an entry of the session's own, and one that all share.
    pub has_written: (bool, bool),
    types_at: Option<past::TypesAt>,
}

/// What a row of the catalog holds.
#[derive(Encode, Decode)]
enum Entry {
    #[n(0)]
    Table {
        #[n(0)]
        table: Box<Table>,
        /// [`Table::absent`], as a row.
        #[cbor(n(1), with = "minicbor::bytes")]
        absent: Vec<u8>,
    },
    /// All the functions of one name.
    #[n(1)]
    Functions(#[n(0)] Vec<Function>),
    #[n(2)]
    LastSerial(#[n(0)] u32),
    /// The name of an index's table. Indexes and tables share one set of names.
    #[n(3)]
    Index(#[n(0)] String),
    #[n(4)]
    Sequence(#[n(0)] Box<Sequence>),
    #[n(5)]
    View(#[n(0)] Box<View>),
    #[n(6)]
    Schema(#[n(0)] Namespace),
    /// A role's name, which is empty for all roles, and its value of [`crate::setting::TEXT_KEYS_NAME_OWNERS`].
    #[n(7)]
    TextKeyRule(#[n(0)] String, #[n(1)] bool),
    /// From format 12 on.
    #[n(12)]
    Type(#[n(0)] Box<StoredType>),
}

impl<'run> Catalog<'run> {
    pub fn new(access: &'run mut dyn Access) -> Self {
        Self {
            access,
            dependencies: BTreeSet::new(),
            fixed_search_path: None,
            is_for_all_sessions: false,
            decoded_bytes: 0,
            is_restoring: false,
            statement_seed: 0,
            scope: Default::default(),
            has_written: (false, false),
            types_at: None,
        }
    }

    pub fn table(&mut self, name: &str) -> Result<Option<Arc<Table>>> {
        let Some(row) = self.read_row(key(TABLE, name))? else { return Ok(None) };
        let table = decode(&row.value)?.into_table(row.position)?;
        self.decoded_bytes += 2 * row.value.len() + size_of_val(&table.columns[..]);
        self.complete_table(table).map(Some)
    }

    /// The table that has this index.
    pub fn indexed_table(&mut self, index: &str) -> Result<Option<Arc<Table>>> {
        match self.read(key(INDEX, index))? {
            None => self.keyed_table(index),
            Some(Entry::Index(table)) => self.table(&table),
            Some(_) => Err(unreadable().into()),
        }
    }

    /// The table whose rows are stored by the primary key of this name.
    fn keyed_table(&mut self, name: &str) -> Result<Option<Arc<Table>>> {
        let Some(Entry::Index(table)) = self.read(key(STORED_KEY, name))? else { return Ok(None) };
        Ok(self.table(&table)?.filter(|table| table.stored_key_name().as_deref() == Some(name)))
    }

    /// Whether a table, an index, a primary key, a view or a sequence has this name.
    pub fn is_taken(&mut self, name: &str) -> Result<bool> {
        for kind in [TABLE, INDEX, VIEW, SEQUENCE] {
            if self.read_row(key(kind, name))?.is_some() {
                return Ok(true);
            }
        }
        Ok(!self.is_restoring && self.keyed_table(name)?.is_some())
    }

    /// The number that the table, view or sequence of this name keeps for life.
    pub fn serial_of(&mut self, name: &str) -> Result<Option<u32>> {
        Ok(match self.table(name)? {
            Some(table) => Some(table.oid_serial()),
            None if let Some(view) = self.view(name)? => Some(view.serial),
            None => self.sequence(name)?.map(|sequence| sequence.serial),
        })
    }

    /// The names of the tables, views, sequences and functions that have been looked up and found, in order.
    pub fn objects_read(&self) -> Vec<String> {
        let name = |dependency: &Dependency| match dependency {
            Dependency::Entry { key, value: Some(_), .. } => match &key[Fragment::BYTES..] {
                [TABLE | VIEW | SEQUENCE | FUNCTIONS, name @ .., 0] => String::from_utf8(name.to_vec()).ok(),
                _ => None,
            },
            _ => None,
        };
        BTreeSet::from_iter(self.dependencies.iter().filter_map(name)).into_iter().collect()
    }

    pub fn existing_table(&mut self, name: &Name) -> Result<Arc<Table>> {
        let located = self.locate(name)?;
        let found = located.as_ref().map(|name| self.table(name)).transpose()?.flatten();
        let system = matches!(name.qualifier.as_deref(), Some("pg_catalog" | "information_schema"));
        match found {
            Some(table) => Ok(table),
            None if let Some(other) = located => Err(match self.view(&other)? {
                Some(_) => unsupported(format!("changing the view {name}"), "Change its tables."),
                None => fail(sqlstate::WRONG_OBJECT_TYPE, format!("\"{name}\" is not a table")),
            }
            .into()),
            None if crate::system::find_table(name).is_some() => {
                Err(fail(sqlstate::INSUFFICIENT_PRIVILEGE, format!("permission denied for table {}", name.name)).into())
            }
            None if system || name.name.starts_with("pg_") => {
                Err(unsupported(format!("the system table {name}"), "pg_class lists those that there are.").into())
            }
            None => Err(fail(sqlstate::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist")).into()),
        }
    }

    /// Every table, by name. This reads a range, so no plan may depend on it.
    pub fn tables(&mut self) -> Result<Vec<Arc<Table>>> {
        scan_rows(TABLE, self.access)?
            .iter()
            .map(|row| self.complete_table(decode(&row.value)?.into_table(row.position)?))
            .collect()
    }

    /// The same for the session's own, which that leaves out.
    pub fn temporary_tables(&mut self) -> Result<Vec<Arc<Table>>> {
        if !self.access.has_temporary_tables() {
            return Ok(Vec::new());
        }
        let rows = scan_rows_in(temporary::CATALOG, TABLE, self.access)?;
        rows.iter().map(|row| Ok(decode(&row.value)?.into_table(row.position)?)).collect()
    }

    /// Every function. No plan may depend on this either.
    pub fn all_functions(&mut self) -> Result<Vec<Function>> {
        let mut all = Vec::new();
        for value in scan(FUNCTIONS, self.access)? {
            let Entry::Functions(functions) = decode(&value)? else { return Err(unreadable().into()) };
            all.extend(functions);
        }
        all.iter_mut()
            .try_for_each(|function| function.change_types(|of, modifier| self.complete_both(of, modifier)))?;
        Ok(all)
    }

    /// All the functions of one name. Those that return a table's rows have the columns that it has now.
    pub fn functions(&mut self, name: &str) -> Result<Vec<Function>> {
        let mut functions = match self.read(key(FUNCTIONS, name))? {
            None => vec![],
            Some(Entry::Functions(functions)) => functions,
            Some(_) => return Err(unreadable().into()),
        };
        functions.iter_mut().try_for_each(|function| self.complete_function(function))?;
        Ok(functions)
    }

    /// A comment on a constraint or an index that it no longer has is dropped.
    pub fn put_table(&mut self, mut table: Table) -> Result<(), Stop> {
        self.note_former_table(&table.name, Some(&table))?;
        let comments = std::mem::take(&mut table.comments);
        table.comments = comments.into_iter().filter(|(part, _)| table.has_part(part)).collect();
        if let Some(name) = table.stored_key_name()
            && !self.has_key_entry(&name, &table.name)?
        {
            self.write(key(STORED_KEY, &name), &Entry::Index(table.name.clone()))?;
        }
        self.write(key(TABLE, &table.name), &Entry::of_table(table))
    }

    /// Lets `name` mean `table`, whatever that calls itself. The statement must undo this before it ends.
    pub fn lend_name(&mut self, name: &str, table: Table) -> Result<(), Stop> {
        self.write(key(TABLE, name), &Entry::of_table(table))
    }

    /// Forgets the name of the primary key that the rows of `table` are stored by, if there is one.
    pub fn free_key_name(&mut self, table: &Table) -> Result<(), Stop> {
        match table.stored_key_name() {
            Some(name) if self.has_key_entry(&name, &table.name)? => self.access.delete(key(STORED_KEY, &name)),
            _ => Ok(()),
        }
    }

    fn has_key_entry(&mut self, name: &str, table: &str) -> Result<bool, Stop> {
        let entry = encoding::encode(&Entry::Index(table.to_owned()));
        Ok(self.access.get(&key(STORED_KEY, name))?.is_some_and(|row| row.value == entry))
    }

    /// Takes the name. The index itself is part of its table's entry.
    pub fn put_index(&mut self, index: &Index, table: &Table) -> Result<(), Stop> {
        self.write(key(INDEX, &index.name), &Entry::Index(table.name.clone()))
    }

    /// Whether this transaction has given the index its name.
    pub fn has_named_index(&self, index: &Index) -> bool {
        self.access.has_written(&key(INDEX, &index.name))
    }

    /// Whether this transaction has drawn an id, and written a sequence or a type. Answers can show the id of either.
    pub fn may_have_made_sequence_or_type(&self) -> bool {
        let written = self.access.keys_written(Fragment::SCHEMA);
        let has_written = |kind| written.iter().any(|key| key.starts_with(&Fragment::SCHEMA.key(&[kind])));
        has_written(LAST_SERIAL) && (has_written(SEQUENCE) || has_written(TYPE))
    }

    pub fn free_name(&mut self, index: &Index) -> Result<(), Stop> {
        self.access.delete(key(INDEX, &index.name))
    }

    /// Takes the index at `at` out of `table`, which the caller must then write.
    pub fn drop_index(&mut self, table: &mut Table, at: usize) -> Result<(), Stop> {
        let mut index = table.indexes.remove(at);
        self.free_name(&index)?;
        self.discard_rows(index.id)?;
        // No query reads a validation.
        if !index.is_validating()
            && !table.is_new()
            && !table.id.is_temporary()
            && !self.access.is_schema_change_immediate()
        {
            index.form.iter_mut().for_each(|form| form.written_for = Some(RowRule::new(table, "true")));
            table.retired_indexes.push(Index { kind: IndexKind::Plain, ..index });
        }
        Ok(())
    }

    /// Lets every site reclaim the rows of a table or an index, once none can be using them.
    pub fn discard_rows(&mut self, id: TableId) -> Result<(), Stop> {
        match self.access.is_schema_change_immediate() {
            _ if id.is_temporary() => temporary::discard(id, self.access).map(drop),
            true => self.access.drop_table(id),
            false => self.access.put(garbage_key(id), encoding::encode(&id).into()).map(drop),
        }
    }

    pub fn drop_table(&mut self, table: &Table) -> Result {
        self.note_former_storage(table)?;
        crate::run::note_all_rows_gone(table.id, self.access);
        for index in &table.indexes {
            self.free_name(index)?;
            self.discard_rows(index.id)?;
        }
        self.free_key_name(table)?;
        self.access.delete(key(TABLE, &table.name))?;
        Ok(self.discard_rows(table.id)?)
    }

    /// Frees a table's name, and keeps its rows.
    pub fn remove_table(&mut self, name: &str) -> Result<(), Stop> {
        self.note_former_table(name, None)?;
        self.access.delete(key(TABLE, name))
    }

    /// The functions that `name` may mean. One hides those of later schemas that take the same types.
    pub fn functions_written_as(&mut self, name: &Name) -> Result<Vec<Function>> {
        let mut all: Vec<Function> = Vec::new();
        for candidate in self.candidates(name) {
            let mut functions = self.functions(&candidate)?;
            functions.retain(|function| all.iter().all(|earlier| earlier.input_types() != function.input_types()));
            all.extend(functions);
        }
        Ok(all)
    }

    pub fn put_functions(&mut self, name: &str, functions: Vec<Function>) -> Result<(), Stop> {
        match functions.is_empty() {
            true => self.access.delete(key(FUNCTIONS, name)),
            false => self.write(key(FUNCTIONS, name), &Entry::Functions(functions)),
        }
    }

    pub fn change_function(&mut self, signature: &Signature, change: impl FnMut(&mut Function)) -> Result {
        let mut functions = self.functions(&signature.name)?;
        functions.iter_mut().filter(|function| function.signature() == *signature).for_each(change);
        Ok(self.put_functions(&signature.name, functions)?)
    }

    /// Makes the transaction a change of the schema, even if it changes nothing else. It then commits only if a majority of the
    /// sites confirms that the schema it ran under is the newest. Otherwise `DROP ... IF EXISTS` at a site that has yet to hear
    /// of the object would be acknowledged, and the object would stay.
    pub fn require_newest(&mut self) -> Result {
        let last = self.last_serial()?;
        Ok(self.write(key(LAST_SERIAL, ""), &Entry::LastSerial(last))?)
    }

    pub fn new_table_id(&mut self, name: &str) -> Result<TableId> {
        let counter = if is_temporary(name) { full_name(TEMPORARY_SCHEMA, "") } else { String::new() };
        let serial = (self.counter(&counter)?.checked_add(1).filter(|&serial| serial < TableId::NOTIFICATIONS.serial))
            .ok_or_else(|| fail(sqlstate::PROGRAM_LIMIT_EXCEEDED, "every table id has been used"))?;
        self.write(key(LAST_SERIAL, &counter), &Entry::LastSerial(serial))?;
        Ok(match is_temporary(name) {
            true => TableId { serial: TableId::TEMPORARY | serial, ..temporary::CATALOG.table },
            false => TableId { layout: self.access.placement().layout(name), serial },
        })
    }

    fn last_serial(&mut self) -> Result<u32> {
        self.counter("")
    }

    fn counter(&mut self, name: &str) -> Result<u32> {
        match self.read(key(LAST_SERIAL, name))? {
            None => Ok(0),
            Some(Entry::LastSerial(last)) => Ok(last),
            Some(_) => Err(unreadable().into()),
        }
    }

    fn read(&mut self, key: Bytes) -> Result<Option<Entry>> {
        Ok(self.read_row(key)?.map(|row| decode(&row.value)).transpose()?)
    }

    fn read_row(&mut self, key: Bytes) -> Result<Option<Row>> {
        if !Fragment::of(&key).is_schema() && !self.access.has_temporary_tables() {
            self.dependencies.insert(Dependency::Room(false));
            return Ok(None);
        }
        let row = self.access.get(&key)?;
        self.access.spend(row.as_ref().map_or(0, |row| row.value.len() / 64) as u32)?;
        self.dependencies.insert(Dependency::on_entry(key, row.as_ref()));
        Ok(row)
    }

    fn write(&mut self, key: Bytes, entry: &Entry) -> Result<(), Stop> {
        let (value, (own, shared)) = (encoding::encode(entry), &mut self.has_written);
        *if Fragment::of(&key).is_schema() { shared } else { own } = true;
        self.access.put(key, value.into()).map(drop)
    }
}

impl Entry {
    fn of_table(table: Table) -> Self {
        let mut absent = Vec::new();
        table.absent.iter().for_each(|value| row::encode(value, &mut absent));
        Self::Table { table: Box::new(table), absent }
    }

    fn into_table(self, written_at: Position) -> Checked<Arc<Table>> {
        let Self::Table { table, absent: encoded } = self else { return Err(unreadable()) };
        let (mut reader, mut absent) = (row::Reader::new(&encoded), Vec::new());
        while absent.len() < table.columns.len() && !reader.is_empty() {
            absent.push(reader.read()?);
        }
        let older_columns = if written_at == Position::MAX { table.older_columns } else { table.columns.len() };
        let key_added_at = table.key_added_at.map(|it| it.min(written_at));
        Ok(Arc::new(Table { absent, older_columns, key_added_at, ..*table }))
    }
}

/// Runs `change`, whose writes to the catalog then need only a majority of the sites. A site that is away goes on without them,
/// so they must bear on no answer, or only on who may ask: refusing a revocation would be the greater harm.
pub fn unfenced<T>(access: &mut dyn Access, change: impl FnOnce(&mut dyn Access) -> T) -> T {
    access.fence_catalog_writes(false);
    let result = change(access);
    access.fence_catalog_writes(true);
    result
}

/// Only a built-in one. See [`Catalog::resolve_type`].
pub fn resolve_type(written: &TypeName) -> Checked<(Type, Modifier)> {
    let (of, modifier) = Type::from_name(&written.name, &written.modifiers)?;
    Ok((if written.array { of.array()? } else { of }, modifier))
}

/// The object that a key of the catalog stands for, in words.
pub fn describe_entry(rest: &[u8]) -> String {
    match rest {
        [TABLE | FORMER_NAME, name @ .., 0] if !name.is_empty() => format!("table {}", String::from_utf8_lossy(name)),
        [INDEX | STORED_KEY, name @ .., 0] => format!("index {}", String::from_utf8_lossy(name)),
        [FUNCTIONS, name @ .., 0] => format!("function {}", String::from_utf8_lossy(name)),
        [SEQUENCE, name @ .., 0] => format!("sequence {}", String::from_utf8_lossy(name)),
        [VIEW, name @ .., 0] => format!("view {}", String::from_utf8_lossy(name)),
        [TYPE, name @ .., 0] => format!("type {}", String::from_utf8_lossy(name)),
        [ROLE, name @ .., 0] => format!("role {}", String::from_utf8_lossy(name)),
        _ => "the schema".to_owned(),
    }
}

/// The entries of one kind, by name.
pub fn scan(kind: u8, access: &mut dyn Access) -> Result<Vec<Bytes>, Stop> {
    Ok(scan_rows(kind, access)?.into_iter().map(|row| row.value).collect())
}

fn scan_rows(kind: u8, access: &mut dyn Access) -> Result<Vec<Row>, Stop> {
    scan_rows_in(Fragment::SCHEMA, kind, access)
}

fn scan_rows_in(fragment: Fragment, kind: u8, access: &mut dyn Access) -> Result<Vec<Row>, Stop> {
    const PAGE: usize = 256;
    let mut span = Span::prefix(&fragment.key(&[kind]));
    let mut rows = Vec::new();
    loop {
        let page = access.scan(&span, Direction::Forward, PAGE)?;
        rows.extend(page.rows.iter().map(|(_, row)| row.clone()));
        if !page.advance(&mut span, Direction::Forward) {
            return Ok(rows);
        }
    }
}

pub fn key(kind: u8, name: &str) -> Bytes {
    let fragment = if is_temporary(name) { temporary::CATALOG } else { Fragment::SCHEMA };
    fragment.key(&[&[kind], name.as_bytes(), &[0]].concat())
}

pub fn table_key(name: &str) -> Bytes {
    key(TABLE, name)
}

pub fn garbage_key(id: TableId) -> Bytes {
    key(GARBAGE, &id.serial.to_string())
}

fn decode(value: &[u8]) -> Checked<Entry> {
    encoding::decode(value).map_err(|_| unreadable())
}

pub fn unreadable() -> SqlError {
    fail(sqlstate::DATA_CORRUPTED, "a catalog entry cannot be read")
        .with_hint("It may be from a newer version of Tidemark.")
}

/// A test of whether the `value` itself is NULL, as a constraint means it. Of a row, `IS NULL` asks about its fields.
pub fn null_test(value: &str, of: Type, is_null: bool) -> String {
    match matches!(of, Type::User(_)) && !of.is_enum() {
        true => format!("num_nulls({value}) = {}", u8::from(is_null)),
        false => format!("{value} IS {}NULL", if is_null { "" } else { "NOT " }),
    }
}
