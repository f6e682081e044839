//! The two ways in which a statement can fail.

use std::fmt::Display;

use tidemark_base::Stop;
use tidemark_value::SqlState;
pub use tidemark_value::{SqlError, sqlstate};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Error {
    /// For the client. The statement may have written some rows, so the transaction must not commit.
    Sql(SqlError),
    /// From [`tidemark_base::Access`], unchanged.
    Stop(Stop),
}

impl Error {
    /// Parts the two: `?` then passes a stop up, and leaves what is to be told to the client.
    pub fn apart<T>(result: Result<T, Self>) -> Result<Result<T, SqlError>, Stop> {
        match result {
            Ok(value) => Ok(Ok(value)),
            Err(Self::Sql(error)) => Ok(Err(error)),
            Err(Self::Stop(stop)) => Err(stop),
        }
    }
}

impl From<SqlError> for Error {
    fn from(error: SqlError) -> Self {
        Self::Sql(error)
    }
}

impl From<Stop> for Error {
    fn from(stop: Stop) -> Self {
        Self::Stop(stop)
    }
}

/// The result of work that may read or write the store.
pub type Result<T = (), E = Error> = std::result::Result<T, E>;

/// The result of work that does not touch the store.
pub type Checked<T> = Result<T, SqlError>;

#[cold]
pub fn fail(code: SqlState, message: impl Into<String>) -> SqlError {
    SqlError::new(code, message)
}

pub fn syntax_error(message: impl Into<String>) -> SqlError {
    fail(sqlstate::SYNTAX_ERROR, message)
}

pub fn unsupported(what: impl Display, hint: &str) -> SqlError {
    SqlError::unsupported(what, hint)
}

pub fn too_complex() -> SqlError {
    fail(sqlstate::STATEMENT_TOO_COMPLEX, "statement is too complex")
        .with_hint("Nest less deeply, or split it into several.")
}

/// For an expression or a statement that names a field of a record without such a row, and has ended without reading it. In PostgreSQL
/// that fails only until the connection has planned it once.
pub fn unread_field() -> SqlError {
    unsupported("naming a field of a record that has no such row", "Test for the row in an IF of its own.")
}

pub fn forwarded_setval() -> SqlError {
    unsupported("setval in a transaction that is forwarded to another site", "Call setval in a transaction of its own.")
}
