//! The records of a packet. Those that go to many holders alike are kept once, and encoded once.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use minicbor::decode::Error as DecodeError;
use minicbor::encode::{Error as EncodeError, Write};
use minicbor::{Decode, Decoder, Encode, Encoder};
use tidemark_base::{adapter, encoding};

/// It is encoded as a plain list.
#[derive(Clone, Debug)]
pub struct Records<T> {
    /// Empty while there are `shared` ones.
    own: Vec<T>,
    /// With their encoding.
    shared: Option<Arc<(Vec<T>, Vec<u8>)>>,
}

impl<T: Encode<()>> Records<T> {
    /// A clone of these costs next to nothing, and so does encoding it.
    pub fn shared(records: Vec<T>) -> Self {
        let encoded = encoding::encode(&records);
        Self { own: Vec::new(), shared: Some(Arc::new((records, encoded))) }
    }
}

impl<T> Default for Records<T> {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl<T> From<Vec<T>> for Records<T> {
    fn from(own: Vec<T>) -> Self {
        Self { own, shared: None }
    }
}

impl<T> Deref for Records<T> {
    type Target = Vec<T>;

    fn deref(&self) -> &Vec<T> {
        self.shared.as_ref().map_or(&self.own, |shared| &shared.0)
    }
}

impl<T: Clone> DerefMut for Records<T> {
    fn deref_mut(&mut self) -> &mut Vec<T> {
        if let Some(shared) = self.shared.take() {
            self.own = Arc::unwrap_or_clone(shared).0;
        }
        &mut self.own
    }
}

impl<C, T: Encode<C>> Encode<C> for Records<T> {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>, context: &mut C) -> Result<(), EncodeError<W::Error>> {
        match &self.shared {
            Some(shared) => encoder.writer_mut().write_all(&shared.1).map_err(EncodeError::write),
            None => self.own.encode(encoder, context),
        }
    }
}

impl<'b, C, T: Decode<'b, C>> Decode<'b, C> for Records<T> {
    fn decode(decoder: &mut Decoder<'b>, context: &mut C) -> Result<Self, DecodeError> {
        adapter::list(decoder, context).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_records_encode_as_a_list_and_a_change_reaches_only_its_own_clone() {
        let shared = Records::shared(vec![1_u32, 1000]);
        let mut changed = shared.clone();
        changed.push(7);
        assert_eq!(encoding::encode(&(&shared, &changed)), encoding::encode(&([1, 1000], [1, 1000, 7])));
        assert_eq!(*encoding::decode::<Records<u32>>(&encoding::encode(&shared)).unwrap(), [1, 1000]);
    }
}
