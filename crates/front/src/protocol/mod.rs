//! The PostgreSQL protocol, version 3.0: bytes in and out, and the login. Nothing here knows of transactions.

mod guesses;
pub mod login;
mod socket;

pub use socket::Socket;
pub use tidemark_session::protocol::{Frame, Hangup, reply, tag};
