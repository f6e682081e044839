//! The DDL that we support.

use super::type_tree::TypeStatement;
use minicbor::{Decode, Encode};
use tidemark_value::Type;

use super::publication_tree::PublicationStatement;
use super::tree::{Name, TypeName};
use crate::catalog::{Check, ColumnStyle, Deferral, Identity, Privilege, ReferenceRules};

/// A statement on the catalog.
#[derive(Clone, Debug, PartialEq)]
pub enum Schema {
    CreateTable(CreateTable),
    DropRelations {
        kind: RelationKind,
        names: Vec<Name>,
        if_exists: bool,
        cascade: bool,
    },
    AlterTable {
        name: Name,
        if_exists: bool,
        alterations: Vec<Alteration>,
    },
    Rename {
        kind: RelationKind,
        name: Name,
        if_exists: bool,
        renaming: Renaming,
    },
    Truncate {
        names: Vec<Name>,
        restarts_sequences: bool,
        cascade: bool,
    },
    CreateSequence {
        name: Name,
        if_not_exists: bool,
        options: SequenceOptions,
    },
    AlterSequence {
        name: Name,
        if_exists: bool,
        options: SequenceOptions,
    },
    CreateView(CreateView),
    CreateMaterializedView(CreateView, DerivedTable),
    CreateExtension {
        name: String,
        schema: Option<String>,
        version: Option<String>,
        if_not_exists: bool,
    },
    DropExtensions {
        names: Vec<String>,
        if_exists: bool,
        cascade: bool,
    },
    Grant(Grant),
    AlterFunction {
        name: Name,
        types: Option<Vec<TypeName>>,
        change: FunctionChange,
    },
    /// No owner means the role that runs it.
    ChangeOwner {
        object: Owned,
        owner: Option<String>,
        tag: crate::Tag,
    },
    CreateNamespace {
        name: String,
        owner: Option<String>,
        if_not_exists: bool,
    },
    DropNamespaces {
        names: Vec<String>,
        if_exists: bool,
        cascade: bool,
    },
    Comment(CommentSubject, Option<String>),
    /// Sets or resets [`crate::setting::TEXT_KEYS_NAME_OWNERS`] for a role, or without one for all.
    SetTextKeyRule {
        role: Option<String>,
        names_owners: Option<bool>,
        tag: crate::Tag,
    },
    CreateIndex {
        table: Name,
        if_not_exists: bool,
        concurrently: bool,
        index: IndexDefinition,
        styles: Vec<ColumnStyle>,
    },
    CreateFunction(CreateFunction),
    Type(TypeStatement),
    Publication(PublicationStatement),
    Trigger {
        table: Name,
        name: String,
        change: TriggerChange,
    },
    /// Each function may come with its argument types.
    DropFunctions {
        functions: Vec<(Name, Option<Vec<TypeName>>)>,
        /// None for `ROUTINE`, which fits both.
        are_procedures: Option<bool>,
        if_exists: bool,
        cascade: bool,
    },
}

/// Expressions are kept as source text, which is how the catalog stores them.
#[derive(Clone, Debug, PartialEq)]
pub struct CreateTable {
    pub name: Name,
    pub if_not_exists: bool,
    pub columns: Vec<ColumnDefinition>,
    pub constraints: Constraints,
    pub options: TableOptions,
}

/// A table that gets its columns from a query.
#[derive(Clone, Debug, PartialEq)]
pub struct DerivedTable {
    pub name: Name,
    pub if_not_exists: bool,
    /// Other names for the first columns.
    pub columns: Vec<String>,
    pub options: TableOptions,
    pub with_data: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Constraints {
    /// Each with its constraint's name, if it was given one. More than one is an error.
    pub primary_keys: Vec<(Option<String>, Vec<String>)>,
    pub checks: Vec<Check>,
    pub uniques: Vec<IndexDefinition>,
    pub foreign_keys: Vec<ForeignKeyDefinition>,
}

/// The storage parameters whose names start with `tidemark.`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TableOptions {
    pub owner_column: Option<String>,
    pub home: Option<String>,
    pub accepts_ids: Option<bool>,
    /// For a backup to say what the table was made under.
    pub search_path: Option<String>,
    /// For a restore: see [`crate::catalog::Table::version_base`].
    pub version_base: u64,
    /// For a restore: see [`crate::catalog::Table::has_wide_rows`].
    pub has_wide_rows: Option<bool>,
    /// See [`crate::catalog::Table::awaits_restore`].
    pub awaits_restore: Option<bool>,
    /// This one is written as a clause of its own.
    pub on_commit: Option<crate::catalog::OnCommit>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ForeignKeyDefinition {
    pub name: Option<String>,
    pub columns: Vec<String>,
    pub parent: Name,
    /// Empty for the parent's primary key.
    pub parent_columns: Vec<String>,
    /// Empty for all of `columns`.
    pub set_on_delete: Vec<String>,
    pub rules: ReferenceRules,
    pub is_valid: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Alteration {
    Adopt(Adoption),
    AddColumn {
        column: Box<ColumnDefinition>,
        if_not_exists: bool,
        constraints: Constraints,
    },
    DropColumn {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    Column(String, ColumnChange),
    /// After `NOT VALID`, they hold only for rows that are written from now on.
    AddConstraints {
        constraints: Constraints,
        is_valid: bool,
    },
    DropConstraint {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    ValidateConstraint(String),
    SetDeferral(String, Deferral),
    SetOptions(TableOptions),
    /// No name means all. PostgreSQL's foreign keys are triggers too, and `ALL` turns them off.
    SwitchTriggers {
        name: Option<String>,
        is_enabled: bool,
        is_always: bool,
        with_foreign_keys: bool,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub enum TriggerChange {
    /// The trigger has yet to be given its function and its columns.
    Create {
        trigger: Box<crate::catalog::Trigger>,
        function: Name,
        columns: Vec<String>,
        or_replace: bool,
    },
    Drop {
        if_exists: bool,
    },
    Rename(String),
    Comment(Option<String>),
}

#[derive(Clone, Debug, PartialEq)]
pub enum ColumnChange {
    SetType {
        to: TypeName,
        using: Option<String>,
    },
    SetDefault(Option<String>),
    SetNotNull,
    DropNotNull,
    AddIdentity(Box<Generator>),
    SetIdentity(Box<Generator>),
    DropIdentity {
        if_exists: bool,
    },
    /// Only for a restore. The rows stay as they are.
    SetExpression(String),
    DropExpression {
        if_exists: bool,
    },
}

/// The objects that share one set of names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RelationKind {
    Table,
    Index,
    View,
    MaterializedView,
    Sequence,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Renaming {
    To(String),
    ToSchema(String),
    Column { old: String, new: String },
    Constraint { old: String, new: String },
}

/// The sequence of a column: an identity, or else `serial`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Generator {
    pub identity: Option<Identity>,
    pub options: SequenceOptions,
}

/// What was written. An inner `None` is the form without a value: `NO MINVALUE`, `RESTART`, `OWNED BY NONE`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SequenceOptions {
    pub name: Option<Name>,
    pub of: Option<TypeName>,
    /// In place of `of`, for a column's own sequence.
    pub column_type: Option<Type>,
    pub increment: Option<i64>,
    pub min: Option<Option<i64>>,
    pub max: Option<Option<i64>>,
    pub start: Option<i64>,
    pub restart: Option<Option<i64>>,
    pub cache: Option<i64>,
    pub owned_by: Option<Option<(Name, String)>>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateView {
    pub name: Name,
    pub or_replace: bool,
    pub columns: Vec<String>,
    pub source: String,
    /// For a restore: the relations of which the query sees only so many columns, because the others are newer than the view.
    pub widths: Vec<(String, usize)>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum CommentSubject {
    Relation(RelationKind, Name),
    Column(Name, String),
    Constraint(Name, String),
    Function(Name, Option<Vec<TypeName>>),
    Schema(String),
    Extension(String),
}

#[derive(Clone, Debug, PartialEq)]
pub struct IndexDefinition {
    pub name: Option<String>,
    pub columns: Vec<IndexElement>,
    pub included: Vec<String>,
    pub predicate: Option<String>,
    pub kind: IndexKind,
}

#[derive(Clone, Debug, PartialEq)]
pub enum IndexElement {
    Column(String),
    /// In SQL.
    Expression(String),
}

impl IndexDefinition {
    pub fn constraint(name: Option<String>, columns: Vec<String>, included: Vec<String>) -> Self {
        let columns = columns.into_iter().map(IndexElement::Column).collect();
        Self { name, columns, included, predicate: None, kind: IndexKind::Constraint }
    }
}

/// Part of the catalog's form on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum IndexKind {
    #[n(0)]
    Plain,
    #[n(1)]
    Unique,
    /// It came from a `UNIQUE` constraint, and goes only with that.
    #[n(2)]
    Constraint,
    /// It is kept up and built like a unique one, but nothing else sees it: a [`crate::Validation`].
    #[n(3)]
    Validating,
}

/// `ADD [CONSTRAINT name] {PRIMARY KEY | UNIQUE} USING INDEX index`.
#[derive(Clone, Debug, PartialEq)]
pub struct Adoption {
    pub name: Option<String>,
    pub index: String,
    pub is_primary: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ColumnDefinition {
    pub name: String,
    pub type_name: TypeName,
    pub not_null: bool,
    pub default: Option<String>,
    pub generator: Option<Generator>,
    /// The expression of a generated column.
    pub generation: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateFunction {
    pub name: Name,
    pub or_replace: bool,
    pub arguments: Vec<Argument>,
    /// None if the output arguments say what it returns.
    pub returns: Option<TypeName>,
    pub returns_set: bool,
    pub language: String,
    pub strict: bool,
    pub volatile: bool,
    pub is_immutable: bool,
    pub is_procedure: bool,
    pub body: String,
    /// False after `SET check_function_bodies = off`: the body is then stored even if it does not compile.
    pub checks_body: bool,
    pub is_definer: bool,
    pub search_path: Option<String>,
}

/// What is None stays as it is.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct FunctionChange {
    /// Whether the statement is `ALTER PROCEDURE`. None is `ALTER ROUTINE`.
    pub expects_procedure: Option<bool>,
    pub is_definer: Option<bool>,
    pub search_path: Option<Option<String>>,
}

/// `GRANT`, or else `REVOKE`.
#[derive(Clone, Debug, PartialEq)]
pub struct Grant {
    pub is_grant: bool,
    pub privileges: Vec<Privilege>,
    pub on: GrantedOn,
    pub roles: Vec<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum GrantedOn {
    Relations(Vec<Name>),
    Functions(Vec<(Name, Option<Vec<TypeName>>)>),
    Sequences(Vec<Name>),
    /// All those that are in these schemas now.
    RelationsIn(Vec<String>),
    /// With whether they are procedures, unless both kinds are meant.
    FunctionsIn(Vec<String>, Option<bool>),
    SequencesIn(Vec<String>),
    /// These two are open to every role, so the statement changes nothing.
    Schemas(Vec<String>),
    Unguarded,
}

/// The columns of `RETURNS TABLE` are output arguments too.
#[derive(Clone, Debug, PartialEq)]
pub struct Argument {
    pub name: Option<String>,
    pub type_name: TypeName,
    pub input: bool,
    pub output: bool,
    pub default: Option<String>,
}

impl Schema {
    /// Whether it succeeds without doing anything to an object that it does not find, as with `IF EXISTS`.
    pub fn may_skip_what_is_missing(&self) -> bool {
        let may_skip = |it: &Alteration| {
            matches!(
                it,
                Alteration::DropColumn { if_exists: true, .. } | Alteration::DropConstraint { if_exists: true, .. }
            )
        };
        match self {
            Self::AlterTable { if_exists, alterations, .. } => *if_exists || alterations.iter().any(may_skip),
            Self::DropRelations { if_exists, .. }
            | Self::DropNamespaces { if_exists, .. }
            | Self::DropFunctions { if_exists, .. }
            | Self::DropExtensions { if_exists, .. }
            | Self::AlterSequence { if_exists, .. }
            | Self::Type(
                TypeStatement::Drop { if_exists, .. }
                | TypeStatement::Alter { change: super::type_tree::TypeChange::DropCheck { if_exists, .. }, .. },
            )
            | Self::Trigger { change: TriggerChange::Drop { if_exists }, .. }
            | Self::Publication(PublicationStatement::Drop { if_exists, .. })
            | Self::Rename { if_exists, .. } => *if_exists,
            // These go through whatever there is, and a site that is cut off may not know of all of it.
            Self::Grant(_) | Self::SetTextKeyRule { .. } => true,
            _ => false,
        }
    }
}

impl CreateTable {
    pub fn empty(name: Name) -> Self {
        Self {
            name,
            if_not_exists: false,
            columns: vec![],
            constraints: Constraints::default(),
            options: TableOptions::default(),
        }
    }
}

/// What `OWNER TO` is said of.
#[derive(Clone, Debug, PartialEq)]
pub enum Owned {
    Relation { name: Name, if_exists: bool },
    Function(Name, Option<Vec<TypeName>>),
    Schema(String),
}
