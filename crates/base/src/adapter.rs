//! Lets fields have containers that `minicbor` does not know, with `#[cbor(n(..), with = "adapter")]`.
//!
//! Each is encoded as its plain counterpart would be, so a field may change from one to the other.

use std::sync::Arc;

use bytes::Bytes;
use minicbor::decode::Error as DecodeError;
use minicbor::encode::{Error as EncodeError, Write};
use minicbor::{Decode, Decoder, Encode, Encoder};
use smallvec::{Array, SmallVec};

/// `C` is `minicbor`'s context, which nothing here uses.
pub trait Adapted<C>: Sized {
    fn write<W: Write>(&self, encoder: &mut Encoder<W>, context: &mut C) -> Result<(), EncodeError<W::Error>>;
    fn read(decoder: &mut Decoder, context: &mut C) -> Result<Self, DecodeError>;
}

pub fn encode<C, W: Write>(
    value: &impl Adapted<C>,
    encoder: &mut Encoder<W>,
    context: &mut C,
) -> Result<(), EncodeError<W::Error>> {
    value.write(encoder, context)
}

pub fn decode<C, T: Adapted<C>>(decoder: &mut Decoder, context: &mut C) -> Result<T, DecodeError> {
    T::read(decoder, context)
}

/// For `#[cbor(decode_with = ..)]`. A short list is allocated once and exactly, where `minicbor` would make room for four and then grow.
pub fn list<'b, C, T: Decode<'b, C>>(decoder: &mut Decoder<'b>, context: &mut C) -> Result<Vec<T>, DecodeError> {
    /// No more than this is allocated on the word of a length.
    const TRUSTED_BYTES_MAX: usize = 16 << 10;
    let length = decoder.array()?.ok_or_else(|| DecodeError::message("a list has no length"))?;
    let mut items = Vec::with_capacity(length.min((TRUSTED_BYTES_MAX / size_of::<T>()) as u64) as usize);
    for _ in 0..length {
        items.push(T::decode(decoder, context)?);
    }
    Ok(items)
}

/// The same for a list that is no field.
pub struct List<T>(pub Vec<T>);

impl<'b, C, T: Decode<'b, C>> Decode<'b, C> for List<T> {
    fn decode(decoder: &mut Decoder<'b>, context: &mut C) -> Result<Self, DecodeError> {
        list(decoder, context).map(Self)
    }
}

impl<C> Adapted<C> for Bytes {
    fn write<W: Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), EncodeError<W::Error>> {
        encoder.bytes(self)?.ok()
    }

    fn read(decoder: &mut Decoder, _: &mut C) -> Result<Self, DecodeError> {
        decoder.bytes().map(crate::encoding::share_or_copy)
    }
}

impl<C, T: Adapted<C>> Adapted<C> for Option<T> {
    fn write<W: Write>(&self, encoder: &mut Encoder<W>, context: &mut C) -> Result<(), EncodeError<W::Error>> {
        match self {
            Some(value) => value.write(encoder, context),
            None => encoder.null()?.ok(),
        }
    }

    fn read(decoder: &mut Decoder, context: &mut C) -> Result<Self, DecodeError> {
        match decoder.datatype()? {
            minicbor::data::Type::Null => decoder.null().map(|()| None),
            _ => T::read(decoder, context).map(Some),
        }
    }
}

impl<C, T: Adapted<C>> Adapted<C> for Vec<T> {
    fn write<W: Write>(&self, encoder: &mut Encoder<W>, context: &mut C) -> Result<(), EncodeError<W::Error>> {
        encoder.array(self.len() as u64)?;
        self.iter().try_for_each(|item| item.write(encoder, context))
    }

    fn read(decoder: &mut Decoder, context: &mut C) -> Result<Self, DecodeError> {
        let length = decoder.array()?.ok_or_else(|| DecodeError::message("a list has no length"))?;
        (0..length).map(|_| T::read(decoder, context)).collect()
    }
}

impl<C, T: Encode<C> + for<'b> Decode<'b, C>> Adapted<C> for Arc<T> {
    fn write<W: Write>(&self, encoder: &mut Encoder<W>, context: &mut C) -> Result<(), EncodeError<W::Error>> {
        T::encode(self, encoder, context)
    }

    fn read(decoder: &mut Decoder, context: &mut C) -> Result<Self, DecodeError> {
        T::decode(decoder, context).map(Self::new)
    }
}

impl<C, T: Encode<C> + for<'b> Decode<'b, C>> Adapted<C> for Arc<[T]> {
    fn write<W: Write>(&self, encoder: &mut Encoder<W>, context: &mut C) -> Result<(), EncodeError<W::Error>> {
        self[..].encode(encoder, context)
    }

    fn read(decoder: &mut Decoder, context: &mut C) -> Result<Self, DecodeError> {
        Vec::decode(decoder, context).map(Self::from)
    }
}

impl<C, A: Array<Item: Encode<C> + for<'b> Decode<'b, C>>> Adapted<C> for SmallVec<A> {
    fn write<W: Write>(&self, encoder: &mut Encoder<W>, context: &mut C) -> Result<(), EncodeError<W::Error>> {
        self[..].encode(encoder, context)
    }

    fn read(decoder: &mut Decoder, context: &mut C) -> Result<Self, DecodeError> {
        decoder.array_iter_with(context)?.collect()
    }
}

impl<C, A: Adapted<C>, B: Adapted<C>> Adapted<C> for (A, B) {
    fn write<W: Write>(&self, encoder: &mut Encoder<W>, context: &mut C) -> Result<(), EncodeError<W::Error>> {
        self.0.write(encoder.array(2)?, context)?;
        self.1.write(encoder, context)
    }

    fn read(decoder: &mut Decoder, context: &mut C) -> Result<Self, DecodeError> {
        match decoder.array()? {
            Some(2) => Ok((A::read(decoder, context)?, B::read(decoder, context)?)),
            _ => Err(DecodeError::message("expected a pair")),
        }
    }
}

/// Keeps the place of a field that the last release must be sent. Nothing reads it, so the next release may leave it out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Unused<T>(std::marker::PhantomData<T>);

impl<C, T: Default + Encode<C>> Encode<C> for Unused<T> {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>, context: &mut C) -> Result<(), EncodeError<W::Error>> {
        T::default().encode(encoder, context)
    }
}

impl<C, T> Decode<'_, C> for Unused<T> {
    fn decode(decoder: &mut Decoder, _: &mut C) -> Result<Self, DecodeError> {
        decoder.skip().map(|()| Self(std::marker::PhantomData))
    }

    fn nil() -> Option<Self> {
        Some(Self(std::marker::PhantomData))
    }
}
