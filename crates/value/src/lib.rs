//! SQL values: their types, operators, functions and encodings.
//!
//! Whatever is accepted here means what it means in PostgreSQL 15 with collation "C", down to the
//! messages and SQLSTATEs. Whatever PostgreSQL has and this crate lacks is refused, never approximated.
//!
//! Names and types are resolved once, when a statement is compiled: [`resolve_operator`], [`resolve_function`],
//! [`resolve_aggregate`] and [`Cast::resolve`] return plain function pointers. Those trust that each argument is NULL
//! or of the type that resolution asked for. Nothing here reads a clock or a random source, no value is larger than
//! [`VALUE_BYTES_MAX`], and every call is metered by [`work`] before it is made.
//!
//! A [`Value`] has three encodings: [`key`] sorts as bytes, [`row`] is compact, and [`wire`] is PostgreSQL's own. The
//! first two are disk formats. To add a function, register it in one of the files of `builtin`; to check it, add a line
//! to `tests/expressions`, whose outcomes `examples/differential.rs` records from a real PostgreSQL.

mod aggregate;
pub mod array;
mod builtin;
mod cast;
mod cbor;
mod context;
mod error;
mod inet;
pub mod json;
pub mod key;
mod modifier;
mod numeric;
mod ordered_set;
mod overload;
mod record;
mod regex;
mod resolve;
pub mod row;
mod size;
pub mod sqlstate;
mod time;
mod types;
mod user_type;
mod value;
pub mod wire;
pub mod work;

pub use aggregate::{Accumulator, Aggregate, is_aggregate, resolve_aggregate};
pub use builtin::quote_identifier;
pub use cast::{Cast, CastContext, common_type};
pub use context::{ChangedSettings, Context, SessionFacts};
pub use error::{ERROR_TEXT_BYTES_MAX, ErrorFields, Result, SqlError};
pub use inet::Inet;
pub use modifier::Modifier;
pub use numeric::Numeric;
pub use ordered_set::OrderedSet;
pub use record::{Field, ROW_BYTES_MAX, Record, Shape};
pub use resolve::{
    Body, BuiltinForm, Function, Volatility, builtin_forms, choose_user_function, is_function, is_set_function,
    parameter_names, resolve_function, resolve_operator,
};
pub use sqlstate::SqlState;
pub use time::{Interval, Timestamp, Zone};
pub use types::{Element, Type};
pub use user_type::{Definition, Form, Label, UserType};
pub use value::{Reference, Sharing, Text, VALUE_BYTES_MAX, Value};
