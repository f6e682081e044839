//! From text to our own syntax tree.
//!
//! `sqlparser` tokenizes, and parses queries and expressions. It accepts many dialects, so its tree is lowered at
//! once, and every clause that we do not handle is refused. Session commands, DDL and PL/pgSQL are read from its
//! tokens by hand. Every tree that leaves this module is at most [`DEPTH_MAX`] deep, so later passes may recurse.
//!
//! - Reading: `scan` finds where statements and quotes end, `tokens` mends the tokens, and `cursor` steps over them.
//!   `long_insert` cuts a long list of rows into batches first.
//! - By hand: `session`, `setting_call` and `copy` for the session; `ddl` and `alter`; `procedure` for PL/pgSQL.
//! - Lowered: `statement`, `query`, `join`, `expression`, `call` and `names`. `refused` has hints for what is lacking.
//! - The results: [`tree`], [`schema_tree`] and [`procedure_tree`].

mod alter;
mod call;
mod copy;
mod cursor;
mod ddl;
mod expression;
mod join;
mod long_insert;
mod names;
mod procedure;
pub mod procedure_tree;
mod query;
mod refused;
pub mod scan;
pub mod schema_tree;
mod session;
mod setting_call;
mod statement;
mod tokens;
pub mod tree;

pub use cursor::Cursor;
pub use ddl::COLUMNS_MAX;
pub use long_insert::LongInsert;
pub use names::NAME_BYTES_MAX;
pub use procedure::parse_block;
pub use session::{split, split_paying};
pub use statement::{parse_expression, parse_statement};
pub use tokens::bytes_to_compile;

pub const DEPTH_MAX: usize = 256;
