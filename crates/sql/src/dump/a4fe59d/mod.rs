//! The part of restoring a4fe59d's backups that needs the parser and the catalog. Its one caller is the module of the same name
//! in the `restore` command.

mod grants;
mod statements;
mod views;

pub use grants::sequence_grants;
pub use statements::{mend_argument_defaults, mend_name, mend_sequences, mend_statement};
pub use views::views_in_doubt;
