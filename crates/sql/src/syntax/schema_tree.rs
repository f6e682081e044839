//! The DDL that we support.

use minicbor::{Decode, Encode};

use super::tree::{Name, TypeName};
use crate::catalog::Check;

/// A statement on the catalog.
#[derive(Clone, Debug, PartialEq)]
pub enum Schema {
    CreateTable(CreateTable),
    DropTables {
        names: Vec<Name>,
        if_exists: bool,
        cascade: bool,
    },
    AlterTable {
        name: Name,
        if_exists: bool,
        alterations: Vec<Alteration>,
    },
    CreateIndex {
        table: Name,
        if_not_exists: bool,
        concurrently: bool,
        index: IndexDefinition,
    },
    DropIndexes {
        names: Vec<Name>,
        if_exists: bool,
    },
    CreateFunction(CreateFunction),
    /// Each function may come with its argument types.
    DropFunctions {
        functions: Vec<(Name, Option<Vec<TypeName>>)>,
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
    /// Each with its constraint's name, if it was given one. More than one is an error.
    pub primary_keys: Vec<(Option<String>, Vec<String>)>,
    pub checks: Vec<Check>,
    pub uniques: Vec<IndexDefinition>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Alteration {
    AddColumn {
        column: ColumnDefinition,
        if_not_exists: bool,
        checks: Vec<Check>,
        uniques: Vec<IndexDefinition>,
    },
    AddUnique(IndexDefinition),
    /// `ADD CHECK ... NOT VALID`, which holds only for rows that are written from now on.
    AddCheck(Check),
    SetDefault {
        column: String,
        default: Option<String>,
    },
    DropNotNull {
        column: String,
    },
    DropConstraint {
        name: String,
        if_exists: bool,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct IndexDefinition {
    pub name: Option<String>,
    pub columns: Vec<String>,
    pub kind: IndexKind,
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

#[derive(Clone, Debug, PartialEq)]
pub struct ColumnDefinition {
    pub name: String,
    pub type_name: TypeName,
    pub not_null: bool,
    pub default: Option<String>,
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
    pub body: String,
    /// False after `SET check_function_bodies = off`: the body is then stored even if it does not compile.
    pub checks_body: bool,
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

impl CreateTable {
    pub fn empty(name: Name) -> Self {
        Self { name, if_not_exists: false, columns: vec![], primary_keys: vec![], checks: vec![], uniques: vec![] }
    }
}
