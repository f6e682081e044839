//! Lets pings pass large messages on a connection between sites.
//!
//! A large frame does not go to the socket whole, where all that follows would wait for it. It joins a second sequence of frames,
//! which is cut into *slices* only as the socket has room, and which the other end puts together again. Whatever must stay in order
//! follows it there. Only what is [urgent](Urgency) goes between the slices.
//!
//! A slice is compressed unless they are leaving so fast that the line cannot be thin. See journal/bad-lines.md.

use std::io;
use std::time::Duration;

use tidemark_base::Moment;
use tidemark_base::repair::Budget;

use super::frame::{self, SLICE_BYTES, Slice};

/// A smaller frame holds nothing up for long, and takes the usual way if no other is waiting.
const BULK_BYTES_MIN: usize = 8 << 10;
/// Four megabytes a second, which take about a hundredth of a core. A line that keeps this empty gets none.
const COMPRESSIONS: Budget = Budget::new(64, Duration::from_millis(4));

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    InOrder,
    MayOvertake,
}

/// The frames that are leaving in slices.
pub struct Slicer {
    frames: Vec<u8>,
    sliced: usize,
    compressions: Budget,
}

impl Default for Slicer {
    fn default() -> Self {
        Self { frames: Vec::new(), sliced: 0, compressions: COMPRESSIONS }
    }
}

impl Slicer {
    pub fn unsliced_bytes(&self) -> usize {
        self.frames.len() - self.sliced
    }

    /// Takes the frame that `output` has from `start` on, if it is to go this way. A small one does if room `is_scarce`, to be
    /// compressed with those around it.
    pub fn divert(&mut self, output: &mut Vec<u8>, start: usize, is_scarce: bool) {
        if self.frames.is_empty() && output.len() - start < BULK_BYTES_MIN && !is_scarce {
            return;
        }
        if self.frames.is_empty() && start == 0 {
            self.frames = std::mem::take(output);
        } else {
            self.frames.extend_from_slice(&output[start..]);
            output.truncate(start);
        }
    }

    /// Appends the next slice, and says whether there was one.
    pub fn cut(&mut self, now: Moment, output: &mut Vec<u8>) -> bool {
        let plain = &self.frames[self.sliced..][..self.unsliced_bytes().min(SLICE_BYTES)];
        if plain.is_empty() {
            return false;
        }
        let compressed = (self.compressions.spend(now, 1) > 0).then(|| lz4_flex::compress(plain));
        match compressed.filter(|it| it.len() < plain.len()) {
            Some(bytes) => Slice { bytes: &bytes, plain_length: Some(plain.len()) }.append(output),
            None => Slice { bytes: plain, plain_length: None }.append(output),
        }
        self.sliced += plain.len();
        // Moving the rest only when it is the smaller part keeps the cost of a huge message linear.
        if self.sliced >= self.unsliced_bytes() {
            self.frames = self.frames[std::mem::take(&mut self.sliced)..].to_vec();
        }
        true
    }
}

/// Appends what `slice` stands for to the `frames` that have come in slices.
pub fn join(slice: &Slice, frames: &mut Vec<u8>) -> io::Result<()> {
    let Some(length) = slice.plain_length else {
        frames.extend_from_slice(slice.bytes);
        return Ok(());
    };
    let start = frames.len();
    frames.resize(start + length.min(SLICE_BYTES), 0);
    match lz4_flex::decompress_into(slice.bytes, &mut frames[start..]) {
        Ok(expanded) if expanded == length => Ok(()),
        _ => Err(frame::invalid("a slice does not expand to its length".into())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends `bytes` at so many slices in 10 ms. Returns what they came to on the line.
    fn carry(bytes: &[u8], slices_at_once: u64) -> usize {
        let (mut slicer, mut line, mut joined) = (Slicer::default(), Vec::new(), Vec::new());
        slicer.divert(&mut bytes.to_vec(), 0, false);
        (0..).find(|count| !slicer.cut(Moment(10_000_000 + 10_000 * count / slices_at_once), &mut line));
        let mut rest = &line[..];
        while let Some((slice, size)) = Slice::parse(rest).unwrap() {
            join(&slice, &mut joined).unwrap();
            rest = &rest[size..];
        }
        assert!(joined == bytes && rest.is_empty());
        line.len()
    }

    #[test]
    fn slices_are_compressed_on_a_slow_line_and_not_on_a_fast_one_nor_if_that_gains_nothing() {
        let rows = Vec::from_iter((0..400_000).flat_map(|row| format!("CNSHA, voyage {row}, open").into_bytes()));
        assert!(carry(&rows, 1) < rows.len() / 3);
        assert!(carry(&rows, 50) > rows.len() * 9 / 10);
        let noise = Vec::from_iter((0..100_000).map(|_| rand::random::<u8>()));
        assert_eq!(carry(&noise, 1), noise.len() + 7 * 8);
    }

    #[test]
    fn a_slice_may_not_expand_to_more_than_a_slice_or_to_other_than_it_says() {
        for (length, said) in [(SLICE_BYTES + 1, SLICE_BYTES + 1), (100, 99), (100, 101), (100, u32::MAX as usize)] {
            let slice = Slice { bytes: &lz4_flex::compress(&vec![0; length]), plain_length: Some(said) };
            assert!(join(&slice, &mut Vec::new()).is_err());
        }
    }
}
