//! A client's session and transactions, without I/O.

pub mod errors;
mod limits;
pub mod memory;
pub mod protocol;
pub mod settings;

pub use limits::Limits;
use tidemark_core::Request;
use tidemark_executor::{Input, Program};

/// Asks the leader to run `program`, with no demands on freshness or time.
pub fn request_for(program: &Program) -> Request {
    let is_bulk = program.calls.iter().any(|call| matches!(call.input, Input::Copy(_)));
    Request { program: program.encode(), is_bulk, ..Request::default() }
}
