//! The statements on publications.

use super::tree::Name;
use crate::catalog::Actions;

#[derive(Clone, Debug, PartialEq)]
pub enum PublicationStatement {
    /// No `tables` means all.
    Create {
        name: String,
        tables: Option<Vec<Name>>,
        options: PublicationOptions,
    },
    Alter {
        name: String,
        change: PublicationChange,
    },
    Drop {
        names: Vec<String>,
        if_exists: bool,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub enum PublicationChange {
    AddTables(Vec<Name>),
    DropTables(Vec<Name>),
    SetTables(Vec<Name>),
    SetOptions(PublicationOptions),
    Rename(String),
    /// No owner means the role that runs it.
    Owner(Option<String>),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct PublicationOptions {
    pub actions: Option<Actions>,
    pub is_via_root: Option<bool>,
}
