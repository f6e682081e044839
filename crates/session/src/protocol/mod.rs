//! The messages of the PostgreSQL protocol, version 3.0. Nothing here knows of transactions.

pub(crate) mod copy_encoding;
mod copy_writer;
pub mod reply;
pub mod tag;

use bytes::BytesMut;
pub use copy_writer::CopyWriter;
use pgwire::messages::{DecodeContext, Message};
use tidemark_value::{SqlError, sqlstate};

/// One message, without its length.
pub struct Frame {
    pub tag: u8,
    pub body: BytesMut,
}

/// Why a connection ends.
#[derive(Debug)]
pub enum Hangup {
    /// There is nothing to say, or nobody to say it to.
    Quiet,
    Fatal(SqlError),
}

impl Frame {
    pub fn decode<M: Message>(mut self) -> Result<M, SqlError> {
        let length = self.body.len() + 4;
        let message = M::decode_body(&mut self.body, length, &DecodeContext::default()).ok();
        let invalid = || SqlError::new(sqlstate::PROTOCOL_VIOLATION, "invalid message format");
        message.filter(|_| self.body.is_empty()).ok_or_else(invalid)
    }

    /// Checks the first `count` strings of the body, because decoding would quietly replace what is not UTF-8.
    pub fn check_strings(&self, count: usize) -> Result<(), SqlError> {
        let mut strings = self.body[..].split(|&byte| byte == 0).take(count);
        strings.try_for_each(|string| tidemark_value::wire::read_utf8(string).map(drop))
    }
}

impl Hangup {
    pub fn violation(message: impl Into<String>) -> Self {
        Self::Fatal(SqlError::new(sqlstate::PROTOCOL_VIOLATION, message))
    }
}

impl From<SqlError> for Hangup {
    fn from(error: SqlError) -> Self {
        Self::Fatal(error)
    }
}
