//! SQL and PL/pgSQL, compiled to reads and writes of keys.
#![allow(dead_code, unused)]

mod answer;
mod command;
mod engine;
mod error;
mod syntax;

pub use answer::{Answer, Column, Description, Notice, Severity, Tag};
pub use command::{Command, CopyFormat, CopyOptions, Discard, Modes, Statement};
pub use engine::{Engine, describe_key, table_name};
pub use error::Error;
pub use syntax::split;
