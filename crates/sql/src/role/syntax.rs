//! The statements on roles, as the syntax hands them over.

use std::fmt;

#[derive(Clone, Debug, PartialEq)]
pub enum RoleStatement {
    Create { name: String, attributes: Vec<Attribute> },
    Alter { name: String, attributes: Vec<Attribute> },
    Drop { names: Vec<String>, if_exists: bool },
    Grant { groups: Vec<String>, names: Vec<String> },
    Revoke { groups: Vec<String>, names: Vec<String> },
}

#[derive(Clone, Debug, PartialEq)]
pub enum Attribute {
    Login(bool),
    Superuser(bool),
    Replication(bool),
    Password(Option<Password>),
    InGroups(Vec<String>),
    ConnectionsMax(Option<u32>),
    StatementTimeMax(Option<std::time::Duration>),
    Sites(Option<Vec<String>>),
    /// An [inherited](crate::setting::Inherited) setting, and its value unless it is reset.
    Setting(&'static str, Option<String>),
    /// `RESET ALL`
    NoSettings,
}

#[derive(Clone, PartialEq)]
pub struct Password(pub String);

impl fmt::Debug for Password {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Password(..)")
    }
}
