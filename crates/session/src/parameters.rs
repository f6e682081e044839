//! Turns the parameters of a Bind message into values.
//!
//! That is usually quick. But `'[1e1999, ...]'` as a `jsonb` grows three hundred times and takes seconds, so it is metered like
//! any cast: what the session's own thread cannot afford starts again on a background thread.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::Reservation;
use tidemark_executor::{Digest, sent_digest};
use tidemark_value::{Result, SqlError, Type, Value, wire, work};

use crate::errors;
use crate::memory::Reserve;
use crate::protocol::reply::Formats;
use crate::statements::Prepared;

/// The most work to do on the thread that the session shares with other clients.
const INLINE_NANOSECONDS_MAX: usize = 2_000_000;

#[derive(Clone)]
pub struct SentParameters {
    pub prepared: Arc<Prepared>,
    pub formats: Formats,
    /// One for each of the statement's parameters. `None` is NULL.
    pub data: Vec<Option<Bytes>>,
}

/// The same, wherever they lie.
pub struct Parameters<'a, Data> {
    pub oids: &'a [u32],
    pub formats: &'a Formats,
    pub data: &'a [Option<Data>],
}

impl SentParameters {
    pub fn borrow(&self) -> Parameters<'_, Bytes> {
        Parameters { oids: &self.prepared.oids, formats: &self.formats, data: &self.data }
    }

    /// `memory` is held only until it returns.
    pub fn read_at_length(&self, mut memory: Reservation, is_interrupted: &dyn Fn() -> bool) -> Result<Vec<Value>> {
        self.borrow().read(|_, bytes| if is_interrupted() { Err(errors::cancelled()) } else { memory.grow(bytes) })
    }
}

impl<Data: AsRef<[u8]>> Parameters<'_, Data> {
    /// See [`tidemark_executor::Call::sent`].
    pub fn digest(&self, declared: &[Type]) -> Digest {
        let oid = |at: usize| declared.get(at).unwrap_or(&Type::Unknown).oid();
        sent_digest(self.data.iter().enumerate().map(|(at, bytes)| {
            // Without the version that it begins with, a binary `jsonb` is what would be sent for `json` or `text`.
            let is_binary = self.formats.is_binary(at);
            let skipped = usize::from(is_binary && self.oids[at] == Type::Jsonb.oid());
            (oid(at), is_binary, bytes.as_ref().map(|bytes| bytes.as_ref().get(skipped..).unwrap_or_default()))
        }))
    }

    /// Gives nothing if it would take too long.
    pub fn read_briefly(&self) -> Result<Option<Vec<Value>>> {
        let mut spent = 0;
        let values = self.read(|nanoseconds, bytes| {
            spent += nanoseconds + bytes;
            if spent <= INLINE_NANOSECONDS_MAX { Ok(()) } else { Err(errors::timed_out()) }
        });
        if spent <= INLINE_NANOSECONDS_MAX { values.map(Some) } else { Ok(None) }
    }

    /// `pay` is told of nanoseconds of work and of bytes of values, and may refuse them.
    fn read(&self, mut pay: impl FnMut(usize, usize) -> Result<()>) -> Result<Vec<Value>> {
        let mut values = Vec::with_capacity(self.data.len());
        work::take();
        for (index, (bytes, &oid)) in self.data.iter().zip(self.oids).enumerate() {
            let is_binary = self.formats.is_binary(index);
            let read =
                || bytes.as_ref().map_or(Ok(Value::Null), |bytes| wire::read_parameter(oid, is_binary, bytes.as_ref()));
            let in_context = |error: SqlError| error.with_context(format_args!("portal parameter ${}", index + 1));
            let value = work::metered(read, |nanoseconds| pay(nanoseconds, 0)).map_err(in_context)?;
            pay(work::take(), value.footprint())?;
            values.push(value);
        }
        Ok(values)
    }
}
