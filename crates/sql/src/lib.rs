//! SQL and PL/pgSQL, compiled to reads and writes of keys.
//!
//! This crate knows the store only as a [`tidemark_base::Access`], and nothing of sessions, sockets or clocks. Given the
//! same reads and the same `Context`, a statement does and answers the same, so a transaction can be run again.
//!
//! A statement passes through these modules in order:
//!
//! - `syntax` turns text into a tree of only what is supported, and refuses the rest.
//! - `compile` resolves that against the `catalog`, and chooses which keys to read, by `sampling` where it has a choice.
//! - `plan` is the result, which the [`Engine`] caches.
//! - `run` executes it; `ddl` executes changes to the catalog; `indexing` fills an index that is added to a table,
//!   and `validation` proves beforehand that a unique one will hold. `cleanup` finishes what was dropped.
//!
//! Beside these, `role` keeps who may log in, `system` shows the catalog as `pg_catalog` and `information_schema`,
//! and `dump` writes it out for a backup.

pub mod activity;
pub mod advisory;
mod answer;
mod catalog;
pub mod claims;
mod cleanup;
mod command;
mod compile;
pub mod counters;
mod ddl;
mod drawing;
mod dump;
mod engine;
mod error;
mod feed_cursor;
mod indexing;
mod local_times;
mod mending;
#[cfg(debug_assertions)]
mod mistake;
mod naming;
pub mod notifications;
pub mod outline;
mod plan;
pub mod replication;
mod role;
pub mod row_locks;
mod run;
mod sampling;
mod scope;
pub mod setting;
mod spelling;
mod spool;
mod stack;
pub mod statistics;
mod survey;
mod syntax;
mod system;
pub mod temporary;
mod validation;
mod waited_read;

pub use answer::{Answer, Column, Description, Notice, RowVersion, Severity, Tag};
pub use catalog::{Series, begin_new_history, literal, quoted, summarize, table_ids, unfenced, written_name};
pub use cleanup::{Garbage, awaiting_cleanup, clean_up, clean_up_some, garbage, next_garbage};
pub use command::{
    Argument, Command, CopyColumns, CopyEncoding, CopyFormat, CopyOptions, Declaration, Discard, Modes, Motion,
    SettingCall, Statement, Way,
};
pub use compile::spend_on_statement;
pub use ddl::note_handovers;
pub use drawing::{
    CountersSeen, Demand, Draws, LastValues, LaterDraws, Reserved, SetCounters, Shortfall, Supply, tell_counters,
    untold_counters,
};
pub use dump::requests::{request_keys, request_of_key};
pub use dump::{ConstraintParts, DUMP_EDITION, DumpedTypes, TableParts, a4fe59d, listed_columns, qualified_name};
pub use engine::{Caller, Engine, FoundPlan};
pub use error::Error;
pub use error::forwarded_setval;
pub use indexing::{ALL_ROWS, UnbuiltPart, UnfinishedIndexes, unbuilt_indexes, unfinished_indexes};
pub use local_times::LocalTimes;
#[cfg(debug_assertions)]
pub use mistake::Mistake;
pub use naming::{describe_key, describe_key_to, table_homes, table_layouts, table_name, table_names};
pub use role::{Grantee, Group, Rights, Role, Verifier};
pub use run::{Cut, Portion, Tally, Tap, take_changed_rows, take_counter_conflict};
pub use sampling::Guesses;
pub use spool::Spool;
pub use survey::{Finding as SurveyFinding, Survey, has_unsure_keys};
pub use syntax::request_id::request_id_in;
pub use syntax::{NAME_BYTES_MAX, barred_from_blocks, needs_block, split, split_paying};
pub use system::DATABASE_NAME;
pub use validation::{Finding, Validation, ValidationStep};
pub use waited_read::{WaitInWords, explain_wait};
