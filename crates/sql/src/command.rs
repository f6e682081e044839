//! What a query string holds: statements for the [`crate::Engine`], and commands that a session runs by itself.

use minicbor::{Decode, Encode};

use crate::error::{SqlError, fail, sqlstate};

/// One statement of a query string.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement<'query> {
    /// Its own source text, without the semicolon or the blanks and comments around it.
    pub text: &'query str,
    pub command: Command,
}

/// Who runs a statement. Names are folded to lower case unless they were quoted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    /// For the engine, which also refuses whatever nobody supports.
    Engine,
    /// `BEGIN`, or `START TRANSACTION` if `start`, which differs only in its command tag.
    Begin {
        modes: Modes,
        start: bool,
    },
    /// `COMMIT` or `END`.
    Commit,
    /// `ROLLBACK` or `ABORT`.
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    /// The name is always in lower case. No value means `DEFAULT`; a list is joined with `", "`.
    Set {
        name: String,
        value: Option<String>,
        local: bool,
    },
    SetTransaction(Modes),
    /// `SET TRANSACTION SNAPSHOT`
    SetSnapshot(String),
    SetSessionCharacteristics(Modes),
    /// No name means `ALL`.
    Reset(Option<String>),
    /// No name means `ALL`.
    Show(Option<String>),
    /// A SELECT of nothing but calls of `set_config`, `current_setting` and `tidemark.request_id`.
    Setting(Vec<SettingCall>),
    Discard(Discard),
    Declare(Declaration),
    Fetch(Motion),
    Close(String),
    /// `CLOSE ALL`, which pools send to clean a connection.
    CloseAll,
    Listen(String),
    /// None is `*`.
    Unlisten(Option<String>),
    /// `query` is a statement for the engine, and `oids` are the types that are declared for its parameters.
    Prepare {
        name: String,
        oids: Vec<u32>,
        query: String,
    },
    /// Each argument is a string in quotes, or NULL.
    Execute {
        name: String,
        arguments: Vec<Option<String>>,
    },
    /// `LOCK TABLE ... IN ACCESS SHARE MODE`, with each table's name as SQL.
    Lock(Vec<String>),
    /// No name means `ALL`.
    Deallocate(Option<String>),
    /// `COPY ... FROM STDIN`. `insert` is a statement for the engine that inserts one row: its parameters' types are
    /// the columns' types, and [`crate::Engine::execute_many`] runs it for all the rows.
    CopyIn {
        table: String,
        insert: String,
        options: CopyOptions,
    },
    /// `COPY ... TO STDOUT`. `query` is a statement for the engine that returns the rows.
    CopyOut {
        query: String,
        options: CopyOptions,
    },
}

/// `DECLARE ... CURSOR`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Declaration {
    pub name: String,
    /// A statement for the engine.
    pub query: String,
    /// `WITH HOLD`: it outlasts its transaction, if that commits.
    pub holds: bool,
    /// False after `NO SCROLL`, and with `FOR UPDATE`.
    pub scrolls: bool,
}

/// `FETCH`, or `MOVE`, which returns no rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Motion {
    pub cursor: String,
    pub returns_rows: bool,
    pub way: Way,
}

/// A negative number goes backwards, or counts from the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// Over so many rows.
    Over(i64),
    /// To the one row with this number.
    Absolute(i64),
    /// To the one row that is this far from the current one.
    Relative(i64),
}

/// SET or SHOW in the form of a function call, which may have parameters.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SettingCall {
    pub name: Argument,
    /// The value to set, and whether only for the transaction.
    pub change: Option<(Argument, bool)>,
    /// Whether an unknown name gives NULL.
    pub missing_ok: bool,
    /// Whether it is `tidemark.request_id()`, whose value may not be empty.
    pub names_request: bool,
    /// The name of the result's column.
    pub label: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Argument {
    /// No text means NULL.
    Literal(Option<String>),
    /// Counted from 0.
    Parameter(usize),
}

/// The modes of a transaction. Isolation levels and `DEFERRABLE` are checked and dropped: all is serializable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Modes {
    pub read_only: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Discard {
    All,
    Plans,
    Sequences,
    Temp,
}

/// The options of `COPY`, checked against each other and with the format's defaults filled in.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct CopyOptions {
    #[n(0)]
    pub format: CopyFormat,
    #[n(1)]
    pub delimiter: u8,
    #[n(2)]
    pub null: String,
    #[n(3)]
    pub header: bool,
    #[n(4)]
    pub quote: u8,
    #[n(5)]
    pub escape: u8,
    /// None is UTF-8. A session converts any other as the data arrives.
    #[cbor(skip)]
    pub encoding: Option<CopyEncoding>,
    #[n(6)]
    pub by_column: Option<Box<CopyColumns>>,
}

/// The options of `COPY FROM` that go by the columns' names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct CopyColumns {
    #[n(0)]
    pub matches_header: bool,
    #[n(1)]
    pub force_null: Vec<String>,
    #[n(2)]
    pub force_not_null: Vec<String>,
    /// Of all that are copied, in order. See [`Self::bind`].
    #[n(3)]
    pub names: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyEncoding {
    Latin1,
    Win1252,
}

impl CopyOptions {
    /// The defaults of a format.
    pub fn of(format: CopyFormat) -> Self {
        let (delimiter, null) = if format == CopyFormat::Csv { (b',', String::new()) } else { (b'\t', "\\N".into()) };
        Self { format, delimiter, null, header: false, quote: b'"', escape: b'"', encoding: None, by_column: None }
    }
}

impl CopyColumns {
    /// Takes the description of the statement.
    pub fn bind(&mut self, description: &crate::Description) -> Result<(), SqlError> {
        let names = &description.copied_columns;
        for (option, listed) in [("FORCE_NULL", &self.force_null), ("FORCE_NOT_NULL", &self.force_not_null)] {
            if let Some(name) = listed.iter().find(|name| !description.table_columns.contains(name)) {
                return Err(fail(sqlstate::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist")));
            }
            if let Some(name) = listed.iter().find(|name| !names.contains(name)) {
                let message = format!("{option} column \"{name}\" not referenced by COPY");
                return Err(fail(sqlstate::INVALID_COLUMN_REFERENCE, message));
            }
        }
        names.clone_into(&mut self.names);
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum CopyFormat {
    #[n(0)]
    Text,
    #[n(1)]
    Csv,
    #[n(2)]
    Binary,
}
