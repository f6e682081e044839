//! The parts of a [`Value`]'s encoding in programs and answers that cannot be derived.

use crate::Record;
use std::cell::Cell;
use std::sync::Arc;

use minicbor::decode::Error as DecodeError;
use minicbor::encode::{Error as EncodeError, Write};
use minicbor::{Decode, Decoder, Encode, Encoder};

use crate::{Numeric, Value};

/// The numbers of [`Value::Array`], [`Value::Vector`] and [`Value::ZeroBased`].
const ARRAYS: [i64; 3] = [10, 20, 21];

/// As its text, which keeps its scale.
impl<C> Encode<C> for Numeric {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), EncodeError<W::Error>> {
        encoder.str(&self.to_string())?.ok()
    }
}

impl<C> Decode<'_, C> for Numeric {
    fn decode(decoder: &mut Decoder, _: &mut C) -> Result<Self, DecodeError> {
        decoder.str()?.parse().map_err(|_| DecodeError::message("a numeric is malformed"))
    }
}

pub fn encode_text<C, W: Write>(text: &str, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), EncodeError<W::Error>> {
    encoder.str(text)?.ok()
}

pub fn decode_text<'bytes, C, T: From<&'bytes str>>(
    decoder: &mut Decoder<'bytes>,
    _: &mut C,
) -> Result<T, DecodeError> {
    decoder.str().map(T::from)
}

pub fn encode_shared<C, W: Write, T: Encode<()>>(
    shared: &Arc<T>,
    encoder: &mut Encoder<W>,
    _: &mut C,
) -> Result<(), EncodeError<W::Error>> {
    encoder.encode(&**shared)?.ok()
}

pub fn decode_shared<'bytes, C, T: Decode<'bytes, ()>>(
    decoder: &mut Decoder<'bytes>,
    _: &mut C,
) -> Result<Arc<T>, DecodeError> {
    decoder.decode().map(Arc::new)
}

/// It counts how deep it is, so that hostile bytes cannot exhaust the stack.
pub fn decode_record<C>(decoder: &mut Decoder, _: &mut C) -> Result<Arc<Record>, DecodeError> {
    thread_local!(static DEPTH: Cell<usize> = const { Cell::new(0) });
    let depth = DEPTH.replace(DEPTH.get() + 1);
    let record = if depth < crate::record::DEPTH_MAX {
        decoder.decode()
    } else {
        Err(DecodeError::message("rows are nested too deep"))
    };
    DEPTH.set(depth);
    record.map(Arc::new)
}

pub fn encode_bytes<C, W: Write>(
    bytes: &[u8],
    encoder: &mut Encoder<W>,
    _: &mut C,
) -> Result<(), EncodeError<W::Error>> {
    encoder.bytes(bytes)?.ok()
}

pub fn decode_bytes<C>(decoder: &mut Decoder, _: &mut C) -> Result<Arc<[u8]>, DecodeError> {
    decoder.bytes().map(Arc::from)
}

pub fn encode_array<C, W: Write>(
    elements: &[Value],
    encoder: &mut Encoder<W>,
    _: &mut C,
) -> Result<(), EncodeError<W::Error>> {
    encoder.encode(elements)?.ok()
}

/// Arrays have one dimension. Refusing any other before it is decoded keeps hostile bytes from exhausting the stack.
pub fn decode_array<C>(decoder: &mut Decoder, _: &mut C) -> Result<Arc<[Value]>, DecodeError> {
    let length = decoder.array()?.ok_or_else(|| DecodeError::message("an array has no length"))?;
    let element = |_| {
        let mut ahead = decoder.clone();
        ahead.array()?;
        if ARRAYS.contains(&ahead.i64()?) {
            Err(DecodeError::message("an array contains an array"))
        } else {
            decoder.decode()
        }
    };
    (0..length).map(element).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_array_inside_an_array_is_refused() {
        let flat = Value::Array([Value::Int(1), Value::Null].into());
        let decodes = |value: &Value| minicbor::decode::<Value>(&minicbor::to_vec(value).unwrap()).is_ok();
        assert!(decodes(&flat) && !decodes(&Value::Array([flat].into())));
    }
}
