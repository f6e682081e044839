//! What the engine tells its caller about a statement, before and after running it.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::adapter;
use tidemark_value::{Modifier, SqlError, Type, Value};

use crate::{LocalTimes, Validation};

/// What is known of a statement without running it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Description {
    /// None is `Unknown`.
    pub parameters: Vec<Type>,
    /// None if it is not a statement that returns rows.
    pub columns: Option<Vec<Column>>,
    /// Whether it, or any function that it may call, contains a write, DDL or `FOR UPDATE`.
    pub can_write: bool,
    /// The same, with `FOR UPDATE` left out.
    pub can_change_rows: bool,
    /// Whether it, or any function that it may call, contains `FOR UPDATE`.
    pub locks_rows: bool,
    /// Whether it, or any function that it may call, draws from a sequence.
    pub draws: bool,
    /// Whether it only reads the system catalogs, as the queries do that drivers send unasked.
    pub is_lookup: bool,
    /// Whether it may call a `VOLATILE` function that reads tables. In PostgreSQL that sees what is written between two fetches.
    pub sees_later_writes: bool,
    /// Whether it, or any function that it may call, has `current_setting` or reads a value in `pg_settings`.
    pub reads_settings: bool,
    /// Whether it may read a sequence's last value. Of the system tables, only a column of `pg_sequences` shows one.
    pub reads_sequences: bool,
    /// Whether it calls a user's function, or one that reads the schema. In PostgreSQL those find what a name means at each row.
    pub looks_up_names: bool,
    /// Whether its plan depends on a type of a user's.
    pub uses_own_types: bool,
    /// Whether it is right only in UTC, or in the default `IntervalStyle`.
    pub assumes_formats: bool,
    pub local_times: LocalTimes,
    /// The tables in its own `FROM` clauses and those of its views, each with the serial behind its OID.
    pub tables: BTreeSet<(String, u32)>,
    /// The serials of those that no `WHERE false` keeps it from reading. PostgreSQL does not open the others.
    pub opened_tables: Vec<u32>,
    /// For `COPY FROM`: the column that each parameter fills.
    pub copied_columns: Vec<String>,
    /// And all that its table has.
    pub table_columns: Vec<String>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Column {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub of: Type,
    #[n(2)]
    pub modifier: Modifier,
    /// The OID of the table and the number of the column that it comes straight from. Equality leaves this out, so that a
    /// prepared statement outlives a table that is dropped and made again.
    #[n(3)]
    pub origin: Option<(u32, i16)>,
    /// The fields of a `record`, if the compiler knows that all its values have these.
    #[cbor(skip)]
    pub shape: Option<tidemark_value::Shape>,
}

/// The result of a statement.
#[derive(Clone, Debug)]
pub struct Answer {
    /// Of the plan that ran, which DDL may have changed since the statement was described.
    pub description: Arc<Description>,
    pub rows: Vec<Vec<Value>>,
    /// If it is set, it has all the rows. See [`crate::Caller::may_spool`].
    pub spool: Option<Arc<crate::Spool>>,
    /// Set if the run has stopped short. See [`crate::Portion`].
    pub cut: Option<Box<crate::Cut>>,
    pub tag: Tag,
    pub notices: Vec<Notice>,
    /// Set if it was a compare-and-set that matched, and can give this answer only while that key has that version.
    pub won: Option<RowVersion>,
    /// If there are any, **the transaction must not commit**. Run it again once they have passed.
    pub unvalidated: Vec<Validation>,
    /// See [`crate::Caller::has_counters`].
    pub shown: Option<crate::counters::Shown>,
    /// Whether `FOR UPDATE` has found a row that it does not queue for, since it shows that row's counter.
    pub has_locked_counter: bool,
    /// As in its description, and also by what was compiled only as it ran.
    pub locks_rows: bool,
    /// The changes of the schema or of roles that a `DO` has run, as the audit log shows them.
    pub executed: Option<String>,
}

/// A row's key, and a value of its `_version`.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RowVersion {
    #[cbor(n(0), with = "adapter")]
    pub key: Bytes,
    #[n(1)]
    pub version: u64,
}

/// `Display` gives PostgreSQL's command tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub enum Tag {
    #[n(0)]
    Select(#[n(0)] u64),
    #[n(1)]
    Insert(#[n(0)] u64),
    #[n(2)]
    Update(#[n(0)] u64),
    #[n(3)]
    Delete(#[n(0)] u64),
    #[n(4)]
    Copy(#[n(0)] u64),
    #[n(100)]
    Merge(#[n(0)] u64),
    #[n(101)]
    LockTable,
    #[n(123)]
    Notify,
    #[n(102)]
    CreateTableAs,
    #[n(103)]
    CreateMaterializedView,
    #[n(104)]
    AlterMaterializedView,
    #[n(105)]
    DropMaterializedView,
    /// With the rows that the view now has, which the tag does not show.
    #[n(106)]
    Refresh(#[n(0)] u64),
    #[n(107)]
    CreateExtension,
    #[n(108)]
    DropExtension,
    #[n(5)]
    CreateTable,
    #[n(6)]
    DropTable,
    #[n(7)]
    CreateFunction,
    #[n(8)]
    DropFunction,
    #[n(9)]
    Do,
    #[n(10)]
    AlterTable,
    #[n(11)]
    CreateIndex,
    #[n(12)]
    DropIndex,
    #[n(13)]
    Explain,
    /// Its rows have times, and so differ in each run.
    #[n(90)]
    ExplainAnalyze,
    #[n(40)]
    Vacuum,
    #[n(41)]
    Analyze,
    #[n(42)]
    AlterSequence,
    #[n(43)]
    AlterView,
    #[n(44)]
    AlterFunction,
    #[n(45)]
    AlterSchema,
    #[n(14)]
    CreateRole,
    #[n(15)]
    AlterRole,
    #[n(16)]
    DropRole,
    #[n(17)]
    GrantRole,
    #[n(18)]
    RevokeRole,
    #[n(50)]
    CreateSequence,
    #[n(52)]
    DropSequence,
    #[n(53)]
    CreateView,
    #[n(55)]
    DropView,
    #[n(56)]
    AlterIndex,
    #[n(57)]
    CreateSchema,
    #[n(58)]
    DropSchema,
    #[n(59)]
    TruncateTable,
    #[n(60)]
    Comment,
    #[n(70)]
    Grant,
    #[n(71)]
    Revoke,
    #[n(61)]
    SetConstraints,
    #[n(62)]
    AlterDatabase,
    /// This and those with higher numbers are from format 12 on.
    #[n(110)]
    CreateType,
    #[n(111)]
    AlterType,
    #[n(112)]
    DropType,
    #[n(113)]
    CreateDomain,
    #[n(114)]
    AlterDomain,
    #[n(115)]
    DropDomain,
    #[n(116)]
    CreateTrigger,
    #[n(117)]
    AlterTrigger,
    #[n(118)]
    DropTrigger,
    #[n(119)]
    Call,
    #[n(120)]
    CreateProcedure,
    #[n(121)]
    AlterProcedure,
    #[n(122)]
    DropProcedure,
    #[n(140)]
    CreatePublication,
    #[n(141)]
    AlterPublication,
    #[n(142)]
    DropPublication,
    /// This and the next are from format 13 on.
    #[n(150)]
    AlterRoutine,
    #[n(151)]
    DropRoutine,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Notice {
    #[n(0)]
    pub severity: Severity,
    #[n(1)]
    pub fields: SqlError,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(index_only)]
pub enum Severity {
    #[n(0)]
    Info,
    #[n(1)]
    Notice,
    #[n(2)]
    Warning,
}

impl PartialEq for Column {
    fn eq(&self, other: &Self) -> bool {
        (&self.name, self.of, self.modifier) == (&other.name, other.of, other.modifier)
    }
}

impl Eq for Column {}

impl Tag {
    /// The nearest that every node knows.
    pub(crate) fn in_format(self, format: tidemark_base::Format) -> Self {
        match self {
            _ if format >= tidemark_base::Format::THIRTEEN => self,
            Self::AlterRoutine => Self::AlterFunction,
            Self::DropRoutine => Self::DropFunction,
            _ => self,
        }
    }
}

impl Column {
    pub fn new(name: impl Into<String>, of: Type) -> Self {
        Self { name: name.into(), of, modifier: Modifier::None, origin: None, shape: None }
    }

    /// Roughly the memory that it takes.
    pub fn footprint(&self) -> usize {
        size_of::<Self>() + self.name.len()
    }
}

impl Severity {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Info => "INFO",
            Self::Notice => "NOTICE",
            Self::Warning => "WARNING",
        }
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Select(rows) => write!(formatter, "SELECT {rows}"),
            Self::Insert(rows) => write!(formatter, "INSERT 0 {rows}"),
            Self::Update(rows) => write!(formatter, "UPDATE {rows}"),
            Self::Delete(rows) => write!(formatter, "DELETE {rows}"),
            Self::Copy(rows) => write!(formatter, "COPY {rows}"),
            Self::Merge(rows) => write!(formatter, "MERGE {rows}"),
            Self::LockTable => formatter.write_str("LOCK TABLE"),
            Self::Notify => formatter.write_str("NOTIFY"),
            Self::CreateTableAs => formatter.write_str("CREATE TABLE AS"),
            Self::CreateMaterializedView => formatter.write_str("CREATE MATERIALIZED VIEW"),
            Self::AlterMaterializedView => formatter.write_str("ALTER MATERIALIZED VIEW"),
            Self::DropMaterializedView => formatter.write_str("DROP MATERIALIZED VIEW"),
            Self::Refresh(_) => formatter.write_str("REFRESH MATERIALIZED VIEW"),
            Self::CreateExtension => formatter.write_str("CREATE EXTENSION"),
            Self::DropExtension => formatter.write_str("DROP EXTENSION"),
            Self::CreateTable => formatter.write_str("CREATE TABLE"),
            Self::DropTable => formatter.write_str("DROP TABLE"),
            Self::CreateFunction => formatter.write_str("CREATE FUNCTION"),
            Self::DropFunction => formatter.write_str("DROP FUNCTION"),
            Self::AlterTable => formatter.write_str("ALTER TABLE"),
            Self::CreateIndex => formatter.write_str("CREATE INDEX"),
            Self::DropIndex => formatter.write_str("DROP INDEX"),
            Self::Vacuum => formatter.write_str("VACUUM"),
            Self::Analyze => formatter.write_str("ANALYZE"),
            Self::AlterFunction => formatter.write_str("ALTER FUNCTION"),
            Self::AlterSchema => formatter.write_str("ALTER SCHEMA"),
            Self::Explain | Self::ExplainAnalyze => formatter.write_str("EXPLAIN"),
            Self::Do => formatter.write_str("DO"),
            Self::CreateRole => formatter.write_str("CREATE ROLE"),
            Self::AlterRole => formatter.write_str("ALTER ROLE"),
            Self::DropRole => formatter.write_str("DROP ROLE"),
            Self::GrantRole => formatter.write_str("GRANT ROLE"),
            Self::RevokeRole => formatter.write_str("REVOKE ROLE"),
            Self::CreateSequence => formatter.write_str("CREATE SEQUENCE"),
            Self::AlterSequence => formatter.write_str("ALTER SEQUENCE"),
            Self::DropSequence => formatter.write_str("DROP SEQUENCE"),
            Self::CreateView => formatter.write_str("CREATE VIEW"),
            Self::AlterView => formatter.write_str("ALTER VIEW"),
            Self::DropView => formatter.write_str("DROP VIEW"),
            Self::AlterIndex => formatter.write_str("ALTER INDEX"),
            Self::CreateSchema => formatter.write_str("CREATE SCHEMA"),
            Self::DropSchema => formatter.write_str("DROP SCHEMA"),
            Self::TruncateTable => formatter.write_str("TRUNCATE TABLE"),
            Self::Grant => formatter.write_str("GRANT"),
            Self::CreatePublication => formatter.write_str("CREATE PUBLICATION"),
            Self::AlterPublication => formatter.write_str("ALTER PUBLICATION"),
            Self::AlterRoutine => formatter.write_str("ALTER ROUTINE"),
            Self::DropRoutine => formatter.write_str("DROP ROUTINE"),
            Self::DropPublication => formatter.write_str("DROP PUBLICATION"),
            Self::CreateTrigger => formatter.write_str("CREATE TRIGGER"),
            Self::AlterTrigger => formatter.write_str("ALTER TRIGGER"),
            Self::DropTrigger => formatter.write_str("DROP TRIGGER"),
            Self::Call => formatter.write_str("CALL"),
            Self::CreateProcedure => formatter.write_str("CREATE PROCEDURE"),
            Self::AlterProcedure => formatter.write_str("ALTER PROCEDURE"),
            Self::DropProcedure => formatter.write_str("DROP PROCEDURE"),
            Self::CreateType => formatter.write_str("CREATE TYPE"),
            Self::AlterType => formatter.write_str("ALTER TYPE"),
            Self::DropType => formatter.write_str("DROP TYPE"),
            Self::CreateDomain => formatter.write_str("CREATE DOMAIN"),
            Self::AlterDomain => formatter.write_str("ALTER DOMAIN"),
            Self::DropDomain => formatter.write_str("DROP DOMAIN"),
            Self::Revoke => formatter.write_str("REVOKE"),
            Self::Comment => formatter.write_str("COMMENT"),
            Self::AlterDatabase => formatter.write_str("ALTER DATABASE"),
            Self::SetConstraints => formatter.write_str("SET CONSTRAINTS"),
        }
    }
}
