//! The SQL that we support, and nothing else. Names are already folded to lower case.

use std::sync::Arc;

use super::schema_tree::Schema;

/// The alias of the table in the query that `COPY table TO` becomes. It has no generated columns to give.
pub const COPIED: &str = "tidemark.copied";

/// What `GROUPING(...)` calls. No identifier has a NUL, so no user's function can be meant.
pub const GROUPING: &str = "grouping\0";

/// The same for `LOCK TABLE`. It takes a table's name, the number of the mode, and whether to wait.
pub const LOCK_TABLE: &str = "lock\0";
/// The same for `NOTIFY`. It is true.
pub const NOTIFY: &str = "notify\0";

#[derive(Clone, Debug, PartialEq)]
pub enum Statement {
    Data(Data),
    Schema(Schema),
    /// `CREATE TABLE AS`.
    CreateFrom {
        table: super::schema_tree::DerivedTable,
        query: Data,
    },
    Refresh {
        view: Name,
        concurrently: bool,
        with_data: bool,
    },
    /// `LOCK TABLE`, as a condition that takes the locks.
    Lock(Expr),
    /// `NOTIFY`, as a call of `pg_notify`.
    Notify(Expr),
    /// With whether it is to be run too.
    Explain(Data, bool),
    /// A `DO` block's source.
    Do(String),
    Call(Box<Call>),
    /// No names means `ALL`.
    SetConstraints {
        names: Vec<Name>,
        is_deferred: bool,
    },
    Role(crate::role::RoleStatement),
    /// One that has nothing to do here, such as VACUUM, but fails unless these tables exist.
    Nothing {
        tag: crate::Tag,
        tables: Vec<Name>,
    },
}

/// A statement on rows.
#[derive(Clone, Debug, PartialEq)]
pub enum Data {
    Select(Box<Select>),
    Insert(Box<Insert>),
    Update(Box<Update>),
    Delete(Box<Delete>),
    Merge(Box<Merge>),
    /// Around a statement that writes, or with a named query that does. Any other query holds its own.
    With(Vec<Arc<NamedQuery>>, Box<Data>),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Select {
    pub with: Vec<Arc<NamedQuery>>,
    pub distinct: bool,
    /// With `distinct`, what rows are compared by, if not by all their columns.
    pub distinct_on: Vec<Expr>,
    pub items: Vec<Item>,
    pub from: Option<From>,
    pub filter: Option<Expr>,
    pub group_by: Vec<Expr>,
    pub grouping_sets: Option<GroupingSets>,
    pub having: Option<Expr>,
    pub windows: Vec<(String, Window)>,
    pub order_by: Vec<Order>,
    pub limit: Option<Expr>,
    pub offset: Option<Expr>,
    pub locking: Option<Locking>,
}

/// What `ROLLUP`, `CUBE` and `GROUPING SETS` come to.
#[derive(Clone, Debug, PartialEq)]
pub struct GroupingSets {
    /// The keys of each, by their places in [`Select::group_by`].
    pub sets: Vec<Vec<usize>>,
    pub distinct: bool,
}

/// `FOR UPDATE`, or a weaker lock. All four strengths are the same queue here, but not the same claim.
#[derive(Clone, Debug, PartialEq)]
pub struct Locking {
    /// What follows `OF`. None means all.
    pub tables: Vec<String>,
    /// Each clause with its own such list. There are none unless one has `SKIP LOCKED` or `NOWAIT`.
    pub clauses: Vec<(Vec<String>, crate::claims::Strength, Option<crate::claims::IfClaimed>)>,
}

/// One query of a `WITH`.
#[derive(Clone, Debug, PartialEq)]
pub struct NamedQuery {
    pub name: String,
    pub columns: Vec<String>,
    /// Only the `WITH` of a whole statement may have one that writes.
    pub statement: Data,
    /// Whether its list is `RECURSIVE`, which it need not be itself.
    pub recursive: bool,
    pub materialized: bool,
    /// Whether PostgreSQL would materialize it unasked, since its name is used more than once.
    pub is_shared: bool,
}

#[derive(Debug, PartialEq)]
pub struct Combination {
    pub operator: SetOperator,
    pub all: bool,
    pub left: Box<Select>,
    pub right: Box<Select>,
}

/// A long chain of these needs more stack than any other tree of its depth.
impl Clone for Combination {
    fn clone(&self) -> Self {
        crate::stack::with_stack(|| Self { left: self.left.clone(), right: self.right.clone(), ..*self })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetOperator {
    Union,
    Intersect,
    Except,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Item {
    /// `*` or `name.*`.
    All(Option<String>),
    /// `(call).*`.
    Fields(Box<Call>),
    /// `(row).*`, for any other value.
    FieldsOf(Expr),
    One {
        expr: Expr,
        alias: Option<String>,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct From {
    pub source: Source,
    pub alias: Option<String>,
    pub column_aliases: Vec<String>,
    /// Whether it may use the columns before it.
    pub lateral: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Join {
    pub kind: JoinKind,
    pub left: From,
    pub right: From,
    pub matching: Matching,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    Inner,
    Left,
    Right,
    Full,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Matching {
    All,
    On(Expr),
    Using(Vec<String>),
    Natural,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Source {
    Table(Name),
    Function {
        name: Name,
        arguments: Vec<Expr>,
        named: Vec<(String, Expr)>,
        /// The column definition list of one that returns `record`.
        defined: Vec<(String, TypeName)>,
        ordinality: bool,
    },
    Select(Box<Select>),
    Values(Vec<Vec<Expr>>),
    Combination(Combination),
    /// It has no alias.
    Join(Box<Join>),
}

/// The name of a table, function or column, with its schema or table if that was given.
#[derive(Clone, Debug, PartialEq)]
pub struct Name {
    pub qualifier: Option<String>,
    pub name: String,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Order {
    pub expr: Expr,
    pub descending: bool,
    pub nulls_first: bool,
}

/// The table that a statement writes.
#[derive(Clone, Debug, PartialEq)]
pub struct Target {
    pub table: Name,
    pub alias: Option<String>,
    pub returning: Vec<Item>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Insert {
    pub target: Target,
    pub columns: Vec<String>,
    pub rows: InsertRows,
    pub on_conflict: Option<OnConflict>,
    /// `OVERRIDING SYSTEM VALUE`.
    pub overrides: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum InsertRows {
    Values(Vec<Vec<Expr>>),
    Select(Box<Select>),
    /// One row of parameters, one for each column. `COPY FROM` runs this for each of its rows.
    Parameters,
}

#[derive(Clone, Debug, PartialEq)]
pub struct OnConflict {
    pub arbiter: Option<Arbiter>,
    /// None for `DO NOTHING`.
    pub update: Option<Change>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Arbiter {
    Inferred { columns: Vec<String>, expressions: Vec<Expr>, predicate: Option<Expr> },
    Constraint(String),
}

/// `SET ... WHERE ...`.
#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    pub assignments: Vec<(String, Expr)>,
    pub filter: Option<Expr>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Update {
    pub target: Target,
    pub from: Option<From>,
    pub change: Change,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Delete {
    pub target: Target,
    pub using: Option<From>,
    pub filter: Option<Expr>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Merge {
    pub target: Target,
    pub source: From,
    pub on: Expr,
    pub clauses: Vec<MergeClause>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct MergeClause {
    pub is_for_matched: bool,
    pub condition: Option<Expr>,
    pub action: MergeAction,
}

#[derive(Clone, Debug, PartialEq)]
pub enum MergeAction {
    Insert(Box<Insert>),
    Update(Vec<(String, Expr)>),
    Delete,
    Nothing,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Expr {
    Null,
    Boolean(bool),
    Number(String),
    String(String),
    /// `$1` is 0.
    Parameter(usize),
    Name(Name),
    /// `name COLLATE "C"` as a key of `ORDER BY` or `DISTINCT ON`, where it means a column and never an output.
    Collated(Name),
    Default,
    Not(Box<Expr>),
    And(Vec<Expr>),
    Or(Vec<Expr>),
    Prefix {
        operator: String,
        operand: Box<Expr>,
    },
    Binary {
        operator: String,
        left: Box<Expr>,
        right: Box<Expr>,
    },
    /// `left operator ANY (set)`, or `ALL`. `IN` is `= ANY`.
    Quantified {
        operator: String,
        all: bool,
        left: Box<Expr>,
        set: Set,
    },
    Between {
        operand: Box<Expr>,
        low: Box<Expr>,
        high: Box<Expr>,
    },
    IsNull(Box<Expr>),
    /// For a record, this is not the opposite of `IsNull`.
    IsNotNull(Box<Expr>),
    /// `IS TRUE`, `IS FALSE` or `IS UNKNOWN`.
    Is(Box<Expr>, Option<bool>),
    IsDistinct(Box<Expr>, Box<Expr>),
    Cast(Box<Expr>, TypeName),
    Case {
        operand: Option<Box<Expr>>,
        arms: Vec<(Expr, Expr)>,
        otherwise: Option<Box<Expr>>,
    },
    Call(Box<Call>),
    Window(Box<Call>, Box<Over>),
    Row(Vec<Expr>),
    /// `name.*`.
    Star(String),
    /// `(row).field`.
    Field(Box<Expr>, String),
    Array(Vec<Expr>),
    Element {
        array: Box<Expr>,
        index: Box<Expr>,
    },
    Slice {
        array: Box<Expr>,
        low: Option<Box<Expr>>,
        high: Option<Box<Expr>>,
    },
    Exists(Box<Select>),
    Scalar(Box<Select>),
    ArrayOf(Box<Select>),
    /// One of the `count` columns of a subquery that stands for a row, as in `SET (a, b) = (SELECT ...)`.
    ColumnOf {
        select: Arc<Select>,
        index: usize,
        count: usize,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub enum Set {
    Array(Box<Expr>),
    List(Vec<Expr>),
    Select(Box<Select>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Call {
    pub name: Name,
    pub arguments: Vec<Expr>,
    /// The arguments given as `name => value`, which follow the others.
    pub named: Vec<(String, Expr)>,
    /// As in `count(*)`.
    pub star: bool,
    pub distinct: bool,
    pub filter: Option<Expr>,
    pub order_by: Vec<Order>,
    /// Whether that order was written as `WITHIN GROUP`.
    pub is_within_group: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Over {
    Named(String),
    Window(Box<Window>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Window {
    /// The named window that it adds to.
    pub base: Option<String>,
    pub partition_by: Vec<Expr>,
    pub order_by: Vec<Order>,
    pub frame: Option<Frame<Expr>>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Frame<Offset> {
    pub unit: FrameUnit,
    pub start: FrameBound<Offset>,
    pub end: FrameBound<Offset>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameUnit {
    Rows,
    Range,
    Groups,
}

#[derive(Clone, Debug, PartialEq)]
pub enum FrameBound<Offset> {
    UnboundedPreceding,
    Preceding(Offset),
    CurrentRow,
    Following(Offset),
    UnboundedFollowing,
}

/// A type as written, such as `numeric(10, 2)[]`.
#[derive(Clone, Debug, PartialEq)]
pub struct TypeName {
    pub name: String,
    pub modifiers: Vec<i64>,
    pub array: bool,
    /// Set for `table.column%TYPE`.
    pub of_column: Option<Name>,
}

/// Joins the first two parts of `schema.table.column` in a [`Name::qualifier`]. No identifier has this character.
const PART_SEPARATOR: char = '\0';

impl Name {
    /// The qualifier of a column that is written as `schema.table.column`.
    pub fn table_in(schema: &str, table: &str) -> String {
        format!("{schema}{PART_SEPARATOR}{table}")
    }

    /// The table that a column's qualifier names, with its schema if that was given.
    pub fn of_table(qualifier: &str) -> Self {
        let (schema, table) = Self::parts_of(qualifier);
        Self { qualifier: schema.map(str::to_owned), name: table.to_owned() }
    }

    /// The same without a copy.
    pub fn parts_of(qualifier: &str) -> (Option<&str>, &str) {
        qualifier.split_once(PART_SEPARATOR).map_or((None, qualifier), |(schema, table)| (Some(schema), table))
    }

    pub fn bare(name: impl Into<String>) -> Self {
        Self { qualifier: None, name: name.into() }
    }
}

impl std::fmt::Display for Name {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match &self.qualifier {
            Some(qualifier) => write!(formatter, "{}.{}", qualifier.replace(PART_SEPARATOR, "."), self.name),
            None => formatter.write_str(&self.name),
        }
    }
}

impl TypeName {
    /// As the name of a table whose rows it stands for.
    pub fn as_table(&self) -> Name {
        match self.name.split_once('.') {
            Some((schema, name)) => Name { qualifier: Some(schema.to_owned()), name: name.to_owned() },
            None => Name::bare(&self.name),
        }
    }

    pub fn plain(name: &str) -> Self {
        Self { name: name.to_owned(), modifiers: vec![], array: false, of_column: None }
    }
}

impl SetOperator {
    pub fn word(self) -> &'static str {
        match self {
            Self::Union => "UNION",
            Self::Intersect => "INTERSECT",
            Self::Except => "EXCEPT",
        }
    }
}

impl Expr {
    pub fn call(name: &str, arguments: Vec<Expr>) -> Self {
        let name = Name::bare(name);
        Self::Call(Box::new(Call {
            name,
            arguments,
            named: vec![],
            star: false,
            distinct: false,
            filter: None,
            order_by: vec![],
            is_within_group: false,
        }))
    }
}

impl Select {
    /// Its `UNION`, `INTERSECT` or `EXCEPT`, if that is what it is.
    pub fn combination(&self) -> Option<&Combination> {
        if let Source::Combination(combination) = &self.from.as_ref()?.source { Some(combination) } else { None }
    }

    /// `SELECT * FROM source`.
    pub fn all_of(source: Source) -> Self {
        Self { items: vec![Item::All(None)], from: Some(From::of(source)), ..Self::default() }
    }
}

impl From {
    pub fn of(source: Source) -> Self {
        Self { source, alias: None, column_aliases: vec![], lateral: false }
    }

    pub fn join(kind: JoinKind, left: Self, right: Self, matching: Matching) -> Self {
        Self::of(Source::Join(Box::new(Join { kind, left, right, matching })))
    }
}

impl Data {
    /// Whether its main part is a query, whatever its named queries do.
    pub fn is_query(&self) -> bool {
        matches!(self, Self::Select(_)) || matches!(self, Self::With(_, main) if main.is_query())
    }
}

impl NamedQuery {
    pub fn writes(&self) -> bool {
        !matches!(self.statement, Data::Select(_))
    }
}
