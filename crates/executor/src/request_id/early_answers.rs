//! The answers that a request id keeps from before its transaction's end, so that a repeat can be given them at the same waits.

use bytes::Bytes;
use minicbor::{Decode, Encode};

use super::SHORT_ANSWERS_BYTES_MAX;
use crate::Answer;
use crate::executor::ANSWER_BYTES_MAX;
use crate::program::encode;

/// The answers that a transaction without BEGIN has given before its end, at a Flush or a COPY. Its commit gives only the rest.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct EarlyAnswers {
    #[n(0)]
    count: usize,
    /// One after another.
    #[cbor(n(1), with = "minicbor::bytes")]
    encoded: Vec<u8>,
    /// What they take once a repeat has decoded them.
    #[cbor(skip)]
    footprint: usize,
    #[cbor(skip)]
    has_overflowed: bool,
}

impl EarlyAnswers {
    /// They are written with the transaction, so they must leave room for the 32 MiB of rows that it is promised.
    const BYTES_MAX: usize = 16 << 20;

    /// Whether it stays small with these `answers`. Only so much is kept on the mere chance that a repeat will want it.
    pub fn is_short_with(&self, answers: &[Answer]) -> bool {
        // An answer with no rows has no footprint, but still takes a few bytes.
        self.bytes() + answers.iter().map(|it| it.bytes_to_record() + 16).sum::<usize>() <= SHORT_ANSWERS_BYTES_MAX
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn bytes(&self) -> usize {
        self.encoded.len()
    }

    pub fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    /// Keeps all of them, or none if they are too large.
    pub fn add(&mut self, answers: &[Answer]) {
        self.footprint += answers.iter().map(Answer::bytes_to_record).sum::<usize>();
        self.has_overflowed |= self.footprint > ANSWER_BYTES_MAX;
        if self.has_overflowed {
            return;
        }
        let encoded = Vec::from_iter(answers.iter().map(encode));
        self.has_overflowed = self.bytes() + encoded.iter().map(Bytes::len).sum::<usize>() > Self::BYTES_MAX;
        if !self.has_overflowed {
            self.count += answers.len();
            encoded.iter().for_each(|answer| self.encoded.extend_from_slice(answer));
        }
    }

    /// The encoding of one list of these and the `rest`.
    pub(super) fn encode_with(&self, rest: &[Answer]) -> Bytes {
        let mut encoder = minicbor::Encoder::new(Vec::new());
        encoder.array((self.count + rest.len()) as u64).expect("a vector takes all that is written");
        encoder.writer_mut().extend_from_slice(&self.encoded);
        for answer in rest {
            encoder.encode(answer).expect("a vector takes all that is written");
        }
        encoder.into_writer().into()
    }
}
