//! The messages of a `COPY ... TO STDOUT`.

use bytes::BufMut;
use tidemark_executor::BINARY_SIGNATURE;
use tidemark_sql::{Column, CopyFormat, CopyOptions};
use tidemark_value::{Value, wire};

use crate::protocol::reply::{self, Formats};

const COPY_DATA: u8 = b'd';

/// Writes everything from CopyOutResponse to CopyDone, with one row in each message, as clients expect.
pub struct CopyWriter<'a> {
    options: &'a CopyOptions,
    columns: &'a [Column],
    /// The binary header, until it is written. It shares a message with what follows: drivers rely on that.
    header: Vec<u8>,
    text: Vec<u8>,
}

impl<'a> CopyWriter<'a> {
    pub fn begin(out: &mut Vec<u8>, options: &'a CopyOptions, columns: &'a [Column]) -> Self {
        reply::copy_response(out, reply::COPY_OUT, options.format == CopyFormat::Binary, columns.len());
        let mut writer = Self { options, columns, header: [BINARY_SIGNATURE, &[0; 8]].concat(), text: Vec::new() };
        if options.header {
            writer.row(out, &columns.iter().map(|column| Value::text(&column.name)).collect::<Vec<_>>());
        }
        writer
    }

    pub fn row(&mut self, out: &mut Vec<u8>, row: &[Value]) {
        reply::message(out, COPY_DATA, |out| {
            if self.options.format == CopyFormat::Binary {
                out.append(&mut self.header);
                reply::fields(out, row, self.columns, &Formats::Binary);
            } else {
                write_line(out, self.options, row, &mut self.text);
            }
        });
    }

    pub fn end(mut self, out: &mut Vec<u8>) {
        if self.options.format == CopyFormat::Binary {
            reply::message(out, COPY_DATA, |out| {
                out.append(&mut self.header);
                out.put_i16(-1);
            });
        }
        reply::bare(out, reply::COPY_DONE);
    }
}

fn write_line(out: &mut Vec<u8>, options: &CopyOptions, row: &[Value], text: &mut Vec<u8>) {
    for (index, value) in row.iter().enumerate() {
        if index > 0 {
            out.push(options.delimiter);
        }
        if value.is_null() {
            out.put_slice(options.null.as_bytes());
            continue;
        }
        text.clear();
        wire::write_text(value, text);
        if options.format == CopyFormat::Csv {
            write_quoted(out, options, text, row.len() == 1);
        } else {
            write_escaped(out, options.delimiter, text);
        }
    }
    out.push(b'\n');
}

fn write_escaped(out: &mut Vec<u8>, delimiter: u8, text: &[u8]) {
    for &byte in text {
        match byte {
            0x08..=0x0d => out.put_slice(&[b'\\', b"btnvfr"[usize::from(byte - 0x08)]]),
            _ if byte == b'\\' || byte == delimiter => out.put_slice(&[b'\\', byte]),
            _ => out.push(byte),
        }
    }
}

fn write_quoted(out: &mut Vec<u8>, options: &CopyOptions, text: &[u8], alone: bool) {
    let is_special = |byte: &u8| [options.delimiter, options.quote, b'\n', b'\r'].contains(byte);
    let looks_like_the_end = alone && text == b"\\.";
    if text != options.null.as_bytes() && !looks_like_the_end && !text.iter().any(is_special) {
        return out.put_slice(text);
    }
    out.push(options.quote);
    for &byte in text {
        if byte == options.quote || byte == options.escape {
            out.push(options.escape);
        }
        out.push(byte);
    }
    out.push(options.quote);
}

#[cfg(test)]
mod tests {
    use tidemark_executor::CopyReader;
    use tidemark_value::{Result, Type};

    use super::*;

    #[test]
    fn every_format_reads_back_what_it_wrote() {
        let awkward = ["", "\\N", "\\.", "a,b", "tab\there", "line\r\nbreak", "\"quoted\"", "back\\slash", " é "];
        let mut rows: Vec<_> = awkward.iter().map(|text| vec![Value::text(text), Value::Int(-7)]).collect();
        rows.push(vec![Value::Null, Value::Null]);
        let columns = [Type::Text, Type::Int4].map(|of| Column::new(of.to_string(), of));
        for format in [CopyFormat::Text, CopyFormat::Csv, CopyFormat::Binary] {
            let options = CopyOptions { header: format != CopyFormat::Binary, ..CopyOptions::of(format) };
            let mut messages = Vec::new();
            let mut writer = CopyWriter::begin(&mut messages, &options, &columns);
            rows.iter().for_each(|row| writer.row(&mut messages, row));
            writer.end(&mut messages);
            assert_eq!(read(&options, &copy_data(&messages)).unwrap(), rows, "{format:?}");
        }
    }

    #[test]
    fn text_has_escapes_and_an_end_marker() {
        let rows = read(&CopyOptions::of(CopyFormat::Text), b"\\x41\\101\\q\\\tz\t1\r\n\\.\r\nignored").unwrap();
        assert_eq!(rows, [[Value::text("AAq\tz"), Value::Int(1)]]);
    }

    #[test]
    fn bad_data_is_refused_with_its_line() {
        let cases: [(_, &[u8], _); 6] = [
            (CopyFormat::Text, b"a\t1\nb\n", "22P04"),
            (CopyFormat::Text, b"a\t1\nb\t2\t3\n", "22P04"),
            (CopyFormat::Text, b"a\t1\nb\tx\n", "22P02"),
            (CopyFormat::Text, b"a\t1\n\\0\t2\n", "22021"),
            (CopyFormat::Csv, b"a,1\n\"b,2\n", "22P04"),
            (
                CopyFormat::Binary,
                b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x02\xff\xff\xff\xff\xff\xff\xff\xff\0\x02\0",
                "22P04",
            ),
        ];
        for (format, data, code) in cases {
            let error = read(&CopyOptions::of(format), data).unwrap_err();
            assert_eq!((error.code.as_str(), error.context.as_deref()), (code, Some("COPY t, line 2")), "{data:?}");
        }
    }

    fn read(options: &CopyOptions, data: &[u8]) -> Result<Vec<Vec<Value>>> {
        CopyReader::new("t", options, &[Type::Text, Type::Int4], data).collect()
    }

    fn copy_data(mut messages: &[u8]) -> Vec<u8> {
        let mut data = Vec::new();
        while let [tag, a, b, c, d, rest @ ..] = messages {
            let body;
            (body, messages) = rest.split_at(u32::from_be_bytes([*a, *b, *c, *d]) as usize - 4);
            data.extend(if *tag == b'd' { body } else { &[] });
        }
        data
    }
}
