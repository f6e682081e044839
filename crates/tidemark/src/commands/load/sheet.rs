//! Splits CSV and tab-separated text into lines of cells, as spreadsheets write them.
//!
//! The `csv` crate finds the cells. It never fails: it drops a quote that is out of place, and closes one that is left open. Nor
//! does it tell an empty cell, which is NULL, from `""`. So each cell is matched against the text that it was read from.

use std::io::{self, Read};

use anyhow::{Context, bail};

use super::RECORD_BYTES_MAX;
use super::records::Line;

pub struct Sheet<R> {
    reader: csv::Reader<Tap<R>>,
    values: csv::ByteRecord,
    /// The line breaks before the text that has yet to be split.
    breaks: u64,
    is_after_return: bool,
}

/// Keeps what the reader has taken, until that has been split.
struct Tap<R> {
    input: R,
    kept: Vec<u8>,
    split: usize,
}

impl<R: Read> Sheet<R> {
    pub fn new(input: R, delimiter: u8) -> Self {
        let tap = Tap { input, kept: Vec::new(), split: 0 };
        let reader = csv::ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(tap);
        Self { reader, values: csv::ByteRecord::new(), breaks: 0, is_after_return: false }
    }

    /// Fills `line` with the next one that is not empty, if there is one.
    pub fn read(&mut self, line: &mut Line) -> anyhow::Result<bool> {
        let start = self.reader.position().byte();
        if !self.reader.read_byte_record(&mut self.values).with_context(|| format!("line {}", self.breaks + 1))? {
            return Ok(false);
        }
        let length = (self.reader.position().byte() - start) as usize;
        let tap = self.reader.get_mut();
        let text = &tap.kept[tap.split..][..length];
        tap.split += length;
        let (empty_lines, text) = text.split_at(text.iter().take_while(|byte| b"\r\n".contains(byte)).count());
        self.breaks += count_breaks(empty_lines, &mut self.is_after_return);
        line.begin(self.breaks + 1, text);
        self.breaks += count_breaks(text, &mut self.is_after_return);

        let mut start = 0;
        for value in &self.values {
            let Some(length) = written_length(value, text.get(start..).unwrap_or_default()) else {
                bail!(
                    "line {}: field {} opens a quote, and does not end by closing it. Put the whole value in quotes, and \
                     double each quote inside it",
                    line.number,
                    line.cells.len() + 1
                );
            };
            let end = start + length;
            line.cells.push(start..end);
            start = end + 1;
        }
        Ok(true)
    }
}

/// How much of `text` spells `value`. None if it begins with a quote, and is not that value in quotes.
fn written_length(value: &[u8], text: &[u8]) -> Option<usize> {
    let Some(mut rest) = text.strip_prefix(b"\"") else { return text.starts_with(value).then_some(value.len()) };
    for piece in value.split_inclusive(|&byte| byte == b'"') {
        rest = rest.strip_prefix(piece)?;
        if piece.ends_with(b"\"") {
            rest = rest.strip_prefix(b"\"")?;
        }
    }
    Some(text.len() - rest.strip_prefix(b"\"")?.len())
}

/// CR, LF and CRLF each count once, even if `text` begins between the two.
fn count_breaks(text: &[u8], is_after_return: &mut bool) -> u64 {
    let is_break = |&&byte: &&u8| !std::mem::replace(is_after_return, byte == b'\r') && byte == b'\n' || byte == b'\r';
    text.iter().filter(is_break).count() as u64
}

impl<R: Read> Read for Tap<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.kept.drain(..std::mem::take(&mut self.split));
        if self.kept.len() >= RECORD_BYTES_MAX {
            return Err(io::Error::other("the record is too long; is a quote left open?"));
        }
        let count = self.input.read(buffer)?;
        self.kept.extend_from_slice(&buffer[..count]);
        Ok(count)
    }
}
