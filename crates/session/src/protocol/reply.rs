//! Messages to the client. Each is written straight into the output, so that a row costs no allocation.

use bytes::BufMut;
use pgwire::messages::response::TransactionStatus;
use tidemark_sql::{Column, Tag};
use tidemark_value::{SqlError, Type, Value, wire};

pub const PARSE_COMPLETE: u8 = b'1';
pub const BIND_COMPLETE: u8 = b'2';
pub const CLOSE_COMPLETE: u8 = b'3';
pub const NO_DATA: u8 = b'n';
pub const PORTAL_SUSPENDED: u8 = b's';
pub const EMPTY_QUERY: u8 = b'I';
pub const COPY_DONE: u8 = b'c';
const ROW_DESCRIPTION: u8 = b'T';
pub const COPY_IN: u8 = b'G';
pub const COPY_OUT: u8 = b'H';

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Severity<'a> {
    Fatal,
    Error,
    /// Not an error: `WARNING`, `NOTICE` and so on.
    Notice(&'a str),
}

/// Whether each of some values travels in binary.
#[derive(Clone, Debug, Default)]
pub enum Formats {
    #[default]
    Text,
    Binary,
    Each(Box<[bool]>),
}

impl Formats {
    pub fn is_binary(&self, index: usize) -> bool {
        match self {
            Self::Text => false,
            Self::Binary => true,
            Self::Each(each) => each.get(index) == Some(&true),
        }
    }
}

pub fn message(out: &mut Vec<u8>, tag: u8, body: impl FnOnce(&mut Vec<u8>)) {
    out.push(tag);
    with_length(out, 4, body);
}

/// A message with no body.
pub fn bare(out: &mut Vec<u8>, tag: u8) {
    message(out, tag, |_| ());
}

/// Removes the BindComplete that `out` ends in, if it does, with any description of the portal after it.
/// All that comes before `start` stays.
pub fn take_back_bind(out: &mut Vec<u8>, start: usize) {
    let (mut at, mut bind) = (start, None);
    while let Some([tag, length @ ..]) = out.get(at..).and_then(<[u8]>::first_chunk::<5>) {
        match *tag {
            BIND_COMPLETE => bind = Some(at),
            ROW_DESCRIPTION | NO_DATA => {}
            _ => bind = None,
        }
        at += 1 + u32::from_be_bytes(*length) as usize;
    }
    out.truncate(bind.unwrap_or(at));
}

pub fn authentication(out: &mut Vec<u8>, code: u32, data: &[u8]) {
    message(out, b'R', |out| {
        out.put_u32(code);
        out.put_slice(data);
    });
}

/// Tells a client that asked for more that it gets version 3.0, and none of its `options`.
pub fn negotiate_version(out: &mut Vec<u8>, options: &[&str]) {
    message(out, b'v', |out| {
        out.put_u32(3 << 16);
        out.put_u32(options.len() as u32);
        options.iter().for_each(|option| string(out, option));
    });
}

pub fn backend_key(out: &mut Vec<u8>, key: u64) {
    message(out, b'K', |out| out.put_u64(key));
}

pub fn parameter_status(out: &mut Vec<u8>, name: &str, value: &str) {
    message(out, b'S', |out| {
        string(out, name);
        string(out, value);
    });
}

pub fn notification(out: &mut Vec<u8>, notification: &tidemark_sql::notifications::Notification) {
    message(out, b'A', |out| {
        out.put_u32(notification.process_id);
        string(out, &notification.channel);
        string(out, &notification.payload);
    });
}

pub fn ready_for_query(out: &mut Vec<u8>, status: TransactionStatus) {
    message(out, b'Z', |out| out.push(status as u8));
}

pub fn command_complete(out: &mut Vec<u8>, tag: impl std::fmt::Display) {
    use std::io::Write;

    message(out, b'C', |out| write!(out, "{tag}\0").expect("a vector takes every write"));
}

pub fn command_words(out: &mut Vec<u8>, tag: &str) {
    message(out, b'C', |out| string(out, tag));
}

/// As [`command_complete`], without the machinery of formatting for the usual tags.
pub fn completion(out: &mut Vec<u8>, tag: Tag) {
    let (words, count) = match tag {
        Tag::Select(count) => ("SELECT ", count),
        Tag::Insert(count) => ("INSERT 0 ", count),
        Tag::Update(count) => ("UPDATE ", count),
        Tag::Delete(count) => ("DELETE ", count),
        _ => return command_complete(out, tag),
    };
    message(out, b'C', |out| {
        out.extend_from_slice(words.as_bytes());
        out.extend_from_slice(itoa::Buffer::new().format(count).as_bytes());
        out.push(0);
    });
}

pub fn parameter_description(out: &mut Vec<u8>, oids: &[u32]) {
    message(out, b't', |out| {
        out.put_u16(oids.len() as u16);
        oids.iter().for_each(|&oid| out.put_u32(oid));
    });
}

/// The answer to a Describe. There are no `columns` if the statement returns no rows.
pub fn result_description(out: &mut Vec<u8>, columns: Option<&[Column]>, formats: &Formats) {
    match columns {
        Some(columns) => row_description(out, columns, formats),
        None => bare(out, NO_DATA),
    }
}

pub fn row_description(out: &mut Vec<u8>, columns: &[Column], formats: &Formats) {
    row_description_with_sizes(out, columns, formats, |column| column.of.size());
}

pub fn row_description_with_sizes(out: &mut Vec<u8>, columns: &[Column], formats: &Formats, size: fn(&Column) -> i16) {
    message(out, ROW_DESCRIPTION, |out| {
        out.put_u16(columns.len() as u16);
        for (index, column) in columns.iter().enumerate() {
            string(out, &column.name);
            let (table, number) = column.origin.unwrap_or_default();
            out.put_u32(table);
            out.put_i16(number);
            out.put_u32(column.of.oid());
            out.put_i16(size(column));
            out.put_i32(column.modifier.typmod());
            out.put_u16(formats.is_binary(index).into());
        }
    });
}

pub fn data_row(out: &mut Vec<u8>, row: &[Value], columns: &[Column], formats: &Formats) {
    message(out, b'D', |out| fields(out, row, columns, formats));
}

/// A count of values, and each with its length: the body of a DataRow, and also a row of binary COPY.
pub fn fields(out: &mut Vec<u8>, row: &[Value], columns: &[Column], formats: &Formats) {
    out.put_u16(row.len() as u16);
    for (index, (value, column)) in row.iter().zip(columns).enumerate() {
        field(out, value, column.of, formats.is_binary(index));
    }
}

/// `tag` is [`COPY_IN`] or [`COPY_OUT`].
pub fn copy_response(out: &mut Vec<u8>, tag: u8, binary: bool, columns: usize) {
    message(out, tag, |out| {
        out.push(binary.into());
        out.put_u16(columns as u16);
        (0..columns).for_each(|_| out.put_u16(binary.into()));
    });
}

pub fn warning(out: &mut Vec<u8>, warning: &SqlError) {
    report(out, Severity::Notice("WARNING"), warning);
}

pub fn report(out: &mut Vec<u8>, severity: Severity, error: &SqlError) {
    let (tag, severity) = match severity {
        Severity::Fatal => (b'E', "FATAL"),
        Severity::Error => (b'E', "ERROR"),
        Severity::Notice(level) => (b'N', level),
    };
    let position = error.position.map(|position| position.to_string());
    let fields = [
        (b'S', Some(severity)),
        (b'V', Some(severity)),
        (b'C', Some(error.code.as_str())),
        (b'M', Some(error.message.as_str())),
        (b'D', error.detail.as_deref()),
        (b'H', error.hint.as_deref()),
        (b'P', position.as_deref()),
        (b'W', error.context.as_deref()),
        (b's', error.schema.as_deref()),
        (b't', error.table.as_deref()),
        (b'c', error.column.as_deref()),
        (b'n', error.constraint.as_deref()),
        // The name of PostgreSQL's routine is how JDBC and asyncpg know to prepare a statement again.
        (b'R', crate::errors::is_stale_statement(error).then_some("RevalidateCachedQuery")),
    ];
    message(out, tag, |out| {
        for (code, text) in fields.into_iter().filter_map(|(code, text)| Some((code, text?))) {
            out.push(code);
            string(out, text);
        }
        out.push(0);
    });
}

fn field(out: &mut Vec<u8>, value: &Value, of: Type, binary: bool) {
    match value {
        Value::Null => out.put_i32(-1),
        _ if binary => with_length(out, 0, |out| wire::write_binary(value, of, out)),
        _ => with_length(out, 0, |out| wire::write_text(value, out)),
    }
}

fn with_length(out: &mut Vec<u8>, extra: usize, body: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.put_u32(0);
    body(out);
    let length = (out.len() - start - 4 + extra) as u32;
    out[start..start + 4].copy_from_slice(&length.to_be_bytes());
}

/// A zero byte would end the string early and garble the message, so it is left out.
fn string(out: &mut Vec<u8>, text: &str) {
    text.as_bytes().split(|&byte| byte == 0).for_each(|part| out.extend_from_slice(part));
    out.push(0);
}
