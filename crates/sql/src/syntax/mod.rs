//! From text to our own syntax tree.
//!
//! PostgreSQL's own grammar reads the text (`parser`). Its tree is lowered at once to ours (`lower`), and every node
//! and field that we do not handle is refused. Every tree that leaves this module is at most [`DEPTH_MAX`] deep, so later
//! passes may recurse.
//!
//! - Before the parser: `scan` finds where statements and quotes end, and `split` says who runs each statement.
//!   `long_insert` cuts a long list of rows into batches, and `shape` spares the parser a text that differs from an
//!   earlier one only in its literals. `cost` says what a parse will take, and refuses a text that is out of bounds.
//! - PL/pgSQL: `procedure` has the grammar, and `cursor` steps over PostgreSQL's tokens for it.
//! - The results: [`tree`], [`schema_tree`] and [`procedure_tree`].

mod cost;
mod cursor;
mod keywords;
mod long_insert;
mod lower;
mod newer;
mod parser;
mod procedure;
pub mod procedure_tree;
pub mod publication_tree;
pub mod request_id;
pub mod scan;
pub mod schema_tree;
mod setting_call;
mod shape;
mod split;
pub mod tree;
pub mod type_tree;
mod words;

pub use cost::bytes_to_compile;
pub use keywords::keywords;
pub use long_insert::LongInsert;
pub use lower::{
    COLUMNS_MAX, NAME_BYTES_MAX, parse_data, parse_expression, parse_statement, parse_type_name, qualified,
};
pub use procedure::parse_block;
pub use split::{barred_from_blocks, needs_block, split, split_paying};
pub use words::{Word, words};

pub const DEPTH_MAX: usize = 256;
