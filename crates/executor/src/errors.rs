//! The errors that both the executor and sessions give.

use tidemark_sql::Group;
use tidemark_value::{SqlError, sqlstate};

const ANSWERS: &str = "the answers of this transaction";

pub fn read_only(what: &str) -> SqlError {
    SqlError::new(sqlstate::READ_ONLY_SQL_TRANSACTION, format!("cannot execute {what} in a read-only transaction"))
}

pub fn too_large(what: &str, bytes_max: usize) -> SqlError {
    SqlError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, format!("{what} exceed {} MiB", bytes_max >> 20))
        .with_hint("Split the work into smaller transactions.")
}

pub fn internal(what: &str) -> SqlError {
    SqlError::new(sqlstate::INTERNAL_ERROR, format!("internal error: {what}"))
        .with_hint("This is a bug in Tidemark. Please report it, with the node's log.")
}

pub fn request_in_doubt(position: tidemark_base::Position) -> SqlError {
    let message = "this request ran at a port that has been lost, and may have taken effect only in part or not at all";
    SqlError::new(sqlstate::REQUEST_IN_DOUBT, message)
        .with_detail(format!("It committed there at position {position}."))
        .with_hint(
            "It has not been run again. Look at the rows that it writes, and send what they lack under a new id.",
        )
}

/// Its client must not take this for a failure and go on under a new id, so the code is that of an unknown outcome.
pub fn request_ran_elsewhere(site: &str, position: tidemark_base::Position) -> SqlError {
    let message = format!("this request has run at site {site}, and this site cannot answer for it");
    SqlError::new(sqlstate::STATEMENT_COMPLETION_UNKNOWN, message)
        .with_detail(format!("It committed there at position {position}, and has not been run again."))
        .with_hint(format!(
            "Keep the id. Repeat the request at {site}, or at its heir once `tidemark retire` has ended."
        ))
}

/// An earlier attempt has been forwarded to `site`, which must be asked before this one can commit anywhere else.
pub fn request_referred(site: &str) -> SqlError {
    let message = format!("an attempt under this request id has been sent to site {site}, and may take effect there");
    SqlError::new(sqlstate::STATEMENT_COMPLETION_UNKNOWN, message).with_hint("Keep the id, and repeat the request.")
}

/// The record of where the id is would be lost with `site`, and its heir would let the request take effect elsewhere too.
pub fn request_id_not_at_standby(site: &str) -> SqlError {
    let message = format!("the standby of site {site} has not confirmed where this request id is");
    SqlError::new(sqlstate::STATEMENT_COMPLETION_UNKNOWN, message)
        .with_detail("This attempt has written no rows.")
        .with_hint("Keep the id, and repeat the request. That waits for the standby again.")
}

pub fn request_overtaken() -> SqlError {
    let message = "another attempt under this request id has overtaken this one, and may take effect at another site";
    SqlError::new(sqlstate::STATEMENT_COMPLETION_UNKNOWN, message).with_hint("Keep the id, and repeat the request.")
}

/// For a role that lacks the rights that are `needed`.
pub fn denied(needed: Group) -> SqlError {
    needed.denied()
}

/// For a prepared statement whose parameters were read as types that the schema no longer gives them.
pub fn parameter_types_changed() -> SqlError {
    SqlError::new(sqlstate::FEATURE_NOT_SUPPORTED, "cached plan must not change parameter types")
        .with_hint("The schema has changed. Prepare the statement again.")
}

/// In place of an error about the schema that no longer held by the time that its transaction ran.
pub fn compiles_after_all() -> SqlError {
    SqlError::new(sqlstate::SERIALIZATION_FAILURE, "the schema has changed while the statement was being prepared")
        .with_hint("Retry the transaction.")
}

/// Whether preparing the statement again is the cure.
pub fn is_stale_statement(error: &SqlError) -> bool {
    error.code == sqlstate::FEATURE_NOT_SUPPORTED
        && [result_type_changed(), parameter_types_changed(), time_zone_changed()].contains(error)
}

/// For a prepared statement whose local times cannot be kept at the moments that they meant.
pub fn time_zone_changed() -> SqlError {
    SqlError::new(sqlstate::FEATURE_NOT_SUPPORTED, "cached plan must not change time zone")
        .with_hint("Prepare the statement again, or write its times with offsets, as in '2027-01-31 14:30+08'.")
}

pub fn answers_too_large(bytes_max: usize) -> SqlError {
    too_large(ANSWERS, bytes_max)
}

/// Whether it comes from the circumstances of one run, and not from the statement and the rows, so that a replay need not repeat it.
/// The code does not tell, since a function can raise any.
pub fn is_accidental(error: &SqlError) -> bool {
    let is_for_answers = error.code == sqlstate::PROGRAM_LIMIT_EXCEEDED && error.message.starts_with(ANSWERS);
    error.context.is_none() && (is_for_answers || error.code == sqlstate::INTERNAL_ERROR)
}

pub fn copied_table_changed() -> SqlError {
    SqlError::new(sqlstate::DATATYPE_MISMATCH, "the table changed while its rows were being copied")
}

/// For a prepared statement whose columns are no longer those that its client was told of.
pub fn result_type_changed() -> SqlError {
    SqlError::new(sqlstate::FEATURE_NOT_SUPPORTED, "cached plan must not change result type")
        .with_hint("The schema has changed. Prepare the statement again.")
}

/// A warning.
pub fn setval_rolled_back() -> SqlError {
    SqlError::new(sqlstate::WARNING, "setval may have been rolled back with its transaction")
        .with_hint("Call it again.")
}

pub fn forwarded_change(owner: &str) -> SqlError {
    let message =
        format!("permission denied: a transaction that is forwarded to {owner} may not change the schema or roles");
    SqlError::new(sqlstate::INSUFFICIENT_PRIVILEGE, message).with_hint("Make that change in a transaction of its own.")
}
