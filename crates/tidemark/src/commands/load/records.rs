//! Finds where each record of a COPY file ends, and its fields. The bytes are passed on as they are: to parse and
//! write them again would lose the difference between NULL and an empty string.

use std::io::{BufRead, Read};

use anyhow::ensure;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Format {
    /// Commas and double quotes
    Csv,
    /// Tabs and backslashes
    Text,
}

pub struct Records<R> {
    input: R,
    format: Format,
    record_bytes_max: usize,
    record: Vec<u8>,
    first_line: u64,
    lines: u64,
    /// That of the record before. A last record that has none gets the same, since COPY takes only one kind.
    line_break: &'static [u8],
}

impl Format {
    pub fn name(self) -> &'static str {
        if self == Self::Csv { "csv" } else { "text" }
    }
}

impl<R: BufRead> Records<R> {
    pub fn new(input: R, format: Format, record_bytes_max: usize) -> Self {
        Self { input, format, record_bytes_max, record: Vec::new(), first_line: 0, lines: 0, line_break: b"\n" }
    }

    /// Moves to the next record, if there is one.
    pub fn advance(&mut self) -> anyhow::Result<bool> {
        self.record.clear();
        self.first_line = self.lines + 1;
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
                let is_escaping = self.format == Format::Text && ends_in_escape(&self.record);
                ensure!(!is_escaping, "line {line}: the file ends inside this record");
                self.record.extend(if self.record.ends_with(b"\r") { b"\n" } else { self.line_break });
            }
            let added = &self.record[start..];
            is_open = match self.format {
                Format::Csv => is_open ^ (added.iter().filter(|&&byte| byte == b'"').count() % 2 == 1),
                Format::Text => ends_in_escape(&added[..added.len() - 1]),
            };
            if !is_open {
                let line_break = self.find_line_break()?;
                let is_marker = self.record.strip_suffix(line_break) == Some(b"\\.");
                // COPY refuses such a line. It may be part of a value, and then rows follow it.
                ensure!(
                    !is_marker || line == 1 || line_break == self.line_break,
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
        let is_return = |&byte: &u8| self.is_bare(byte, &mut is_shielded) && byte == b'\r';
        let Some(at) = self.record.iter().position(is_return) else { return Ok(b"\n") };
        ensure!(
            &self.record[at..] == b"\r\n",
            "line {}: a carriage return stands alone; end the file's lines with LF or CRLF",
            self.first_line
        );
        Ok(b"\r\n")
    }

    /// Whether a record's next `byte` is neither quoted nor escaped. `is_shielded` carries that from one byte to the next.
    fn is_bare(&self, byte: u8, is_shielded: &mut bool) -> bool {
        let is_bare = !*is_shielded;
        *is_shielded =
            if self.format == Format::Csv { *is_shielded ^ (byte == b'"') } else { is_bare && byte == b'\\' };
        is_bare
    }

    /// With its line break.
    pub fn record(&self) -> &[u8] {
        &self.record
    }

    /// Where the record starts, counting from 1.
    pub fn line(&self) -> u64 {
        self.first_line
    }

    /// Without quotes around it, and empty if it is missing. An owner's name needs no other decoding.
    pub fn field(&self, index: usize) -> &[u8] {
        let (is_csv, mut is_shielded) = (self.format == Format::Csv, false);
        let mut fields = self.record.split(|&byte| {
            self.is_bare(byte, &mut is_shielded)
                && matches!((byte, is_csv), (b',', true) | (b'\t', false) | (b'\r' | b'\n', _))
        });
        match fields.nth(index).unwrap_or_default() {
            [b'"', inside @ .., b'"'] if is_csv => inside,
            field => field,
        }
    }
}

fn ends_in_escape(text: &[u8]) -> bool {
    text.iter().rev().take_while(|&&byte| byte == b'\\').count() % 2 == 1
}

#[cfg(test)]
mod tests {
    use super::*;

    fn second_fields(format: Format, text: &str) -> anyhow::Result<Vec<String>> {
        let (mut records, mut found) = (Records::new(text.as_bytes(), format, 1000), Vec::new());
        while records.advance()? {
            found.push(format!("{}:{}", records.line(), String::from_utf8_lossy(records.field(1))));
        }
        Ok(found)
    }

    #[test]
    fn quotes_and_escapes_hide_delimiters_and_line_breaks() {
        let csv = "\"a,\n\"\"b\",A,x\n,\"B\"\r\nlone\n1,C";
        assert_eq!(second_fields(Format::Csv, csv).unwrap(), ["1:A", "3:B", "4:", "5:C"]);
        let text = "a\\\tb\\\nc\tA\n\"\tB\tx\\\\\n\\.\nafter\tC\n";
        assert_eq!(second_fields(Format::Text, text).unwrap(), ["1:A", "3:B"]);
        assert!(second_fields(Format::Csv, "1,A\n\"open,B\n").unwrap_err().to_string().starts_with("line 2"));
    }
}
