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
const INT2_OID: u32 = 21;
const INT4_OID: u32 = 23;
const INT8_OID: u32 = 20;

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
            if let Some(number) =
                bytes.as_ref().filter(|_| !is_binary).and_then(|text| short_number(oid, text.as_ref()))
            {
                pay(0, size_of::<Value>())?;
                values.push(Value::Int(number));
                continue;
            }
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

/// Most parameters are ids: a few digits, which are sure to fit their type.
#[inline]
fn short_number(oid: u32, text: &[u8]) -> Option<i64> {
    let digits_max = match oid {
        INT2_OID => 4,
        INT4_OID => 9,
        INT8_OID => 18,
        _ => return None,
    };
    let add = |number: i64, digit: &u8| digit.is_ascii_digit().then(|| 10 * number + i64::from(digit - b'0'));
    (1..=digits_max).contains(&text.len()).then(|| text.iter().try_fold(0, add))?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_number_is_what_its_type_would_read() {
        let texts = (0..21).flat_map(|length| ["9", "0", "1"].map(|digit| digit.repeat(length)));
        let texts = Vec::from_iter(texts.chain(["-1", "+1", " 1", "1 ", "1.0", "1e1", "/", ":"].map(String::from)));
        let mut short = 0;
        for oid in [Type::Int2, Type::Int4, Type::Int8, Type::Text, Type::Numeric].map(Type::oid) {
            for (text, number) in texts.iter().filter_map(|text| Some((text, short_number(oid, text.as_bytes())?))) {
                assert_eq!(wire::read_parameter(oid, false, text.as_bytes()), Ok(Value::Int(number)), "{oid} {text}");
                short += 1;
            }
        }
        assert_eq!(short, 3 * (4 + 9 + 18));
    }
}
