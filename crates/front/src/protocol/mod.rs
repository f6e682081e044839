//! The PostgreSQL protocol, version 3.0: bytes in and out, and the login. Nothing here knows of transactions.

mod guesses;
pub mod login;
pub mod reply;
mod socket;
pub mod tag;

pub use socket::{Frame, Hangup, Socket};
