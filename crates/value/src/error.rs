//! The error that a client is sent.

use std::fmt;
use std::ops::{Deref, DerefMut};

use minicbor::{Decode, Encode};

use crate::{SqlState, Type, sqlstate};

pub type Result<T, E = SqlError> = std::result::Result<T, E>;

/// Each text in an error or a notice is cut to this. An error must be sent even when there is no memory for answers, so it
/// must be small, whatever input it quotes.
pub const ERROR_TEXT_BYTES_MAX: usize = 8 << 10;

/// An error for a client. It is one pointer wide, so that a `Result` stays small; it derefs to its [`ErrorFields`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct SqlError(Box<ErrorFields>);

/// The fields of PostgreSQL's ErrorResponse.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct ErrorFields {
    #[n(0)]
    pub code: SqlState,
    #[n(1)]
    pub message: String,
    #[n(2)]
    pub detail: Option<String>,
    #[n(3)]
    pub hint: Option<String>,
    /// Where in the query text, in characters from 1.
    #[n(4)]
    pub position: Option<u32>,
    /// The calls that led here, innermost first, one a line.
    #[n(5)]
    pub context: Option<String>,
    #[n(6)]
    pub table: Option<String>,
    #[n(10)]
    pub schema: Option<String>,
    #[n(7)]
    pub column: Option<String>,
    #[n(8)]
    pub constraint: Option<String>,
    /// The notices that its statement raised before it failed, each after its severity. They are sent first.
    #[n(9)]
    pub notices: Option<Vec<(String, SqlError)>>,
}

impl SqlError {
    #[cold]
    pub fn new(code: SqlState, message: impl Into<String>) -> Self {
        Self(Box::new(ErrorFields {
            code,
            message: clip(message.into()),
            detail: None,
            hint: None,
            position: None,
            context: None,
            table: None,
            schema: None,
            column: None,
            constraint: None,
            notices: None,
        }))
    }

    /// `0A000`: "`what` is not supported", with a hint that says what to do instead.
    #[cold]
    pub fn unsupported(what: impl fmt::Display, hint: impl Into<String>) -> Self {
        Self::new(sqlstate::FEATURE_NOT_SUPPORTED, format!("{what} is not supported")).with_hint(hint)
    }

    pub fn with_detail(mut self, detail: impl Into<String>) -> Self {
        self.detail = Some(clip(detail.into()));
        self
    }

    pub fn with_hint(mut self, hint: impl Into<String>) -> Self {
        self.hint = Some(clip(hint.into()));
        self
    }

    /// Adds an outer line to the context.
    pub fn with_context(mut self, line: impl fmt::Display) -> Self {
        let context = self.context.take().map_or_else(|| line.to_string(), |inner| format!("{inner}\n{line}"));
        self.context = Some(clip(context));
        self
    }

    pub fn with_table(mut self, (schema, table): (&str, &str)) -> Self {
        (self.schema, self.table) = (Some(clip(schema.into())), Some(clip(table.into())));
        self
    }

    pub fn with_column(mut self, column: impl Into<String>) -> Self {
        self.column = Some(clip(column.into()));
        self
    }

    pub fn with_constraint(mut self, constraint: impl Into<String>) -> Self {
        self.constraint = Some(clip(constraint.into()));
        self
    }

    /// Roughly the memory that it takes.
    pub fn footprint(&self) -> usize {
        let longer = [&self.detail, &self.hint, &self.context].into_iter().flatten();
        let notices = self.notices.iter().flatten().map(|(_, notice)| notice.footprint()).sum::<usize>();
        size_of::<ErrorFields>() + self.message.len() + longer.map(String::len).sum::<usize>() + notices
    }

    #[cold]
    pub fn invalid_input(of: Type, input: &str) -> Self {
        Self::new(sqlstate::INVALID_TEXT_REPRESENTATION, format!("invalid input syntax for type {of}: \"{input}\""))
    }

    #[cold]
    pub fn out_of_range(of: Type) -> Self {
        Self::new(sqlstate::NUMERIC_VALUE_OUT_OF_RANGE, format!("{of} out of range"))
    }

    #[cold]
    pub(crate) fn corrupt(what: &str) -> Self {
        Self::new(sqlstate::DATA_CORRUPTED, format!("a stored {what} is malformed"))
    }

    #[cold]
    pub fn division_by_zero() -> Self {
        Self::new(sqlstate::DIVISION_BY_ZERO, "division by zero")
    }

    #[cold]
    pub fn invalid_parameter(message: impl Into<String>) -> Self {
        Self::new(sqlstate::INVALID_PARAMETER_VALUE, message)
    }
}

impl Deref for SqlError {
    type Target = ErrorFields;

    fn deref(&self) -> &ErrorFields {
        &self.0
    }
}

impl DerefMut for SqlError {
    fn deref_mut(&mut self) -> &mut ErrorFields {
        &mut self.0
    }
}

impl fmt::Display for SqlError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.code, self.message)
    }
}

impl std::error::Error for SqlError {}

fn clip(text: String) -> String {
    const ELLIPSIS: &str = "...";
    if text.len() <= ERROR_TEXT_BYTES_MAX {
        return text;
    }
    [&text[..text.floor_char_boundary(ERROR_TEXT_BYTES_MAX - ELLIPSIS.len())], ELLIPSIS].concat()
}
