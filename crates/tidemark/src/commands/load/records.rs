//! Finds where each record of COPY's text format ends, and its fields. The bytes are passed on as they are.

use std::io::{BufRead, Read};
use std::ops::Range;

use anyhow::ensure;

pub const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// One record of a file in any format. A value may carry it on over line breaks.
#[derive(Clone, Default)]
pub struct Line {
    /// Where it starts, counting from 1.
    pub number: u64,
    pub text: Vec<u8>,
    /// Each with its quotes and escapes.
    pub cells: Vec<Range<usize>>,
}

pub struct Records<R> {
    input: R,
    record_bytes_max: usize,
    record: Vec<u8>,
    first_line: u64,
    lines: u64,
    /// That of the record before. A last record that has none gets the same, since COPY takes only one kind.
    line_break: &'static [u8],
}

impl Line {
    /// It has no cells yet.
    pub fn begin(&mut self, number: u64, text: &[u8]) {
        self.number = number;
        text.clone_into(&mut self.text);
        self.cells.clear();
    }

    pub fn cell(&self, at: usize) -> &[u8] {
        &self.text[self.cells[at].clone()]
    }

    pub fn cells(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.cells.len()).map(|at| self.cell(at))
    }

    /// How many cells have more than blanks.
    pub fn filled(&self) -> usize {
        self.cells().filter(|cell| !is_blank(cell)).count()
    }

    /// A lone `""` is how a row of one empty string is written.
    pub fn is_blank(&self) -> bool {
        self.cells().all(is_blank) && !(self.cells.len() == 1 && self.text.starts_with(b"\""))
    }
}

impl<R: BufRead> Records<R> {
    pub fn new(input: R, record_bytes_max: usize) -> Self {
        Self { input, record_bytes_max, record: Vec::new(), first_line: 0, lines: 0, line_break: b"\n" }
    }

    /// For an input that begins after so many lines of its file.
    pub fn after_line(self, lines: u64) -> Self {
        Self { lines, ..self }
    }

    /// Moves to the next record, if there is one.
    pub fn advance(&mut self) -> anyhow::Result<bool> {
        self.record.clear();
        let is_first = std::mem::replace(&mut self.first_line, self.lines + 1) == 0;
        let mut is_open = false;
        loop {
            let start = self.record.len();
            let read =
                self.input.by_ref().take((self.record_bytes_max - start) as u64).read_until(b'\n', &mut self.record)?;
            let line = self.first_line;
            ensure!(
                self.record.len() < self.record_bytes_max,
                "line {line}: the record is too long; is a quote left open?"
            );
            if read == 0 {
                ensure!(!is_open, "line {line}: the file ends inside this record");
                return Ok(false);
            }
            self.lines += 1;
            if !self.record.ends_with(b"\n") {
                // It would escape the line break that is added here.
                ensure!(
                    !ends_in_escape(&self.record),
                    "line {line}: the file ends inside this record, after a backslash"
                );
                self.record.extend(if self.record.ends_with(b"\r") { b"\n" } else { self.line_break });
            }
            let added = &self.record[start..];
            is_open = ends_in_escape(&added[..added.len() - 1]);
            if !is_open {
                let line_break = self.find_line_break()?;
                let is_marker = self.record.strip_suffix(line_break) == Some(b"\\.");
                // COPY refuses such a line. It may be part of a value, and then rows follow it.
                ensure!(
                    !is_marker || is_first || line_break == self.line_break,
                    "line {line}: the end marker does not end as the line before it does"
                );
                self.line_break = line_break;
                return Ok(!is_marker);
            }
        }
    }

    /// To COPY, a carriage return alone ends a record too. Here it would hide the records after it, as part of a header.
    fn find_line_break(&self) -> anyhow::Result<&'static [u8]> {
        let mut is_shielded = false;
        let is_return = |&byte: &u8| is_bare(byte, &mut is_shielded) && byte == b'\r';
        let Some(at) = self.record.iter().position(is_return) else { return Ok(b"\n") };
        ensure!(
            &self.record[at..] == b"\r\n",
            "line {}: a carriage return stands alone; end the file's lines with LF or CRLF",
            self.first_line
        );
        Ok(b"\r\n")
    }

    /// Fills `line` with the next record, if there is one. An end marker counts as one, so that what follows it is seen.
    pub fn read(&mut self, line: &mut Line) -> anyhow::Result<bool> {
        if !self.advance()? && self.record.is_empty() {
            return Ok(false);
        }
        line.begin(self.first_line, &self.record);
        let mut start = 0;
        for field in self.fields() {
            line.cells.push(start..start + field.len());
            start += field.len() + 1;
        }
        Ok(true)
    }

    /// With its line break.
    pub fn record(&self) -> &[u8] {
        &self.record
    }

    /// Where the record starts, counting from 1.
    pub fn line(&self) -> u64 {
        self.first_line
    }

    /// With their escapes. An owner's name has none.
    pub fn fields(&self) -> impl Iterator<Item = &[u8]> {
        let (text, mut is_shielded) = (&self.record[..self.record.len() - self.line_break.len()], false);
        text.split(move |&byte| is_bare(byte, &mut is_shielded) && byte == b'\t')
    }
}

pub fn unquoted(cell: &[u8]) -> &[u8] {
    if let [b'"', inside @ .., b'"'] = cell { inside } else { cell }
}

pub fn is_blank(cell: &[u8]) -> bool {
    unquoted(cell).trim_ascii_start().is_empty()
}

/// For a message.
pub fn shown(text: &[u8]) -> String {
    format!("{:?}", String::from_utf8_lossy(&text[..text.len().min(80)]))
}

/// Whether a record's next `byte` is not escaped. `is_shielded` carries that from one byte to the next.
fn is_bare(byte: u8, is_shielded: &mut bool) -> bool {
    !std::mem::replace(is_shielded, !*is_shielded && byte == b'\\')
}

fn ends_in_escape(text: &[u8]) -> bool {
    text.iter().rev().take_while(|&&byte| byte == b'\\').count() % 2 == 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_hide_delimiters_and_line_breaks() {
        let text = "a\\\tb\\\nc\tA\n\"\tB\tx\\\\\n";
        let (mut records, mut line, mut found) = (Records::new(text.as_bytes(), 1000), Line::default(), Vec::new());
        while records.read(&mut line).unwrap() {
            found.push(format!("{}:{}", line.number, String::from_utf8_lossy(line.cell(1))));
        }
        assert_eq!(found, ["1:A", "3:B"]);
    }
}
