//! The messages of a `COPY ... TO STDOUT`.

use bytes::BufMut;
use tidemark_sql::{Column, CopyFormat, CopyOptions};
use tidemark_value::{Value, wire};

use super::BINARY_SIGNATURE;
use crate::protocol::reply::{self, Formats};

const COPY_DATA: u8 = b'd';

/// Writes everything from CopyOutResponse to CopyDone, with one row in each message, as clients expect.
pub struct Writer<'a> {
    options: &'a CopyOptions,
    columns: &'a [Column],
    /// The binary header, until it is written. It shares a message with what follows: drivers rely on that.
    header: Vec<u8>,
    text: Vec<u8>,
}

impl<'a> Writer<'a> {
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
