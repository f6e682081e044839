//! From text to our own syntax tree.
//!
//! `sqlparser` tokenizes, and parses queries and expressions. It accepts many dialects, so its tree is lowered at
//! once, and every clause that we do not handle is refused. Session commands, DDL and PL/pgSQL are read from its
//! tokens by hand. Every tree that leaves this module is at most [`DEPTH_MAX`] deep, so later passes may recurse.

mod alter;
mod copy;
mod cursor;
mod ddl;
mod expression;
mod join;
mod procedure;
pub mod procedure_tree;
mod query;
mod refused;
pub mod scan;
mod session;
mod setting_call;
mod statement;
mod tokens;
pub mod tree;

pub use cursor::{Cursor, NAME_BYTES_MAX};
pub use ddl::COLUMNS_MAX;
pub use procedure::parse_block;
pub use session::split;
pub use statement::{parse_expression, parse_statement};

pub const DEPTH_MAX: usize = 256;
