//! The brief form of a header, which every holder keeps for a day in its request's receipt.
//!
//! Its fingerprints have only the first 64 bits of each digest, like an outline. The id itself is kept whole, so a repeat is always found.
//! The digests only tell it from another request under the same id.

use minicbor::data::Type;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};

use super::{Fingerprint, Header, RequestId, WithDropped};
use crate::program::Digest;

const KEPT_BYTES: usize = 8;

impl Fingerprint {
    /// The rest of each digest is then zero.
    pub(super) fn is_brief(&self) -> bool {
        !self.0.is_empty() && self.0.iter().all(|digest| digest[KEPT_BYTES..].iter().all(|&byte| byte == 0))
    }
}

/// A brief one is a string of bytes, and any other a list of digests.
impl<C> Encode<C> for Fingerprint {
    fn encode<W: encode::Write>(&self, out: &mut Encoder<W>, context: &mut C) -> Result<(), encode::Error<W::Error>> {
        if !self.is_brief() {
            return self.0.encode(out, context);
        }
        out.bytes_len((KEPT_BYTES * self.0.len()) as u64)?;
        self.0.iter().try_for_each(|it| out.writer_mut().write_all(&it[..KEPT_BYTES])).map_err(encode::Error::write)
    }
}

impl<'bytes, C> Decode<'bytes, C> for Fingerprint {
    fn decode(input: &mut Decoder<'bytes>, context: &mut C) -> Result<Self, decode::Error> {
        if input.datatype()? != Type::Bytes {
            return Vec::decode(input, context).map(Self);
        }
        let padded = |start: &[u8; KEPT_BYTES]| Digest::from(std::array::from_fn(|at| *start.get(at).unwrap_or(&0)));
        Ok(Self(input.bytes()?.as_chunks().0.iter().map(padded).collect()))
    }
}

impl Header {
    /// One with no calls stays as it is, since its first fingerprint could not say that it is brief.
    pub(super) fn into_brief(mut self) -> Self {
        if !self.fingerprint.0.is_empty() {
            let forms = [&mut self.as_sent, &mut self.across_types, &mut self.with_pings];
            shorten(&mut self.fingerprint, forms, [&mut self.with_dropped, &mut self.with_lookups]);
        }
        Self { name_at: None, ..self }
    }
}

impl RequestId {
    /// For comparison with a brief header.
    pub(super) fn in_brief(&self) -> Self {
        let mut it = self.clone();
        let forms = [&mut it.as_sent, &mut it.across_types, &mut it.with_pings];
        shorten(&mut it.fingerprint, forms, [&mut it.with_dropped, &mut it.with_lookups]);
        it
    }
}

fn shorten(plain: &mut Fingerprint, forms: [&mut Option<Fingerprint>; 3], sent: [&mut Option<WithDropped>; 2]) {
    let sent = sent.into_iter().flatten();
    let sent = sent.flat_map(|it| [Some(&mut it.fingerprint), it.as_sent.as_mut(), it.across_types.as_mut()]).flatten();
    for fingerprint in [plain].into_iter().chain(forms.into_iter().flatten()).chain(sent) {
        fingerprint.0.iter_mut().for_each(|digest| digest[KEPT_BYTES..].fill(0));
    }
}
