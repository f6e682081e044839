//! The DDL for enums, composite types and domains.

use super::schema_tree::{Alteration, Renaming};
use super::tree::{Name, TypeName};
use crate::catalog::Check;

#[derive(Clone, Debug, PartialEq)]
pub enum TypeStatement {
    Create(Name, TypeDefinition),
    /// `is_domain` if it was written with `DOMAIN`. `TYPE` fits any.
    Alter {
        name: Name,
        is_domain: bool,
        change: TypeChange,
    },
    Drop {
        names: Vec<TypeName>,
        is_domain: bool,
        if_exists: bool,
        cascade: bool,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub enum TypeDefinition {
    Enum(Vec<String>),
    Composite(Vec<(String, TypeName)>),
    Domain { base: TypeName, not_null: bool, default: Option<String>, checks: Vec<Check> },
}

#[derive(Clone, Debug, PartialEq)]
pub enum TypeChange {
    /// Without a neighbour it goes last.
    AddLabel {
        label: String,
        neighbour: Option<String>,
        is_after: bool,
        if_not_exists: bool,
    },
    RenameLabel {
        old: String,
        new: String,
    },
    /// Its fields are its columns.
    Rename(Renaming),
    Fields(Vec<Alteration>),
    SetDefault(Option<String>),
    SetNotNull(bool),
    AddCheck(Check),
    DropCheck {
        name: String,
        if_exists: bool,
    },
    ValidateCheck(String),
    Comment(Option<String>),
    /// No owner means the role that runs it.
    Owner(Option<String>),
}
