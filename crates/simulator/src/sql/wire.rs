//! The client's side of the few messages of the PostgreSQL protocol that simulated clients use.

use std::collections::BTreeSet;

use bytes::{Buf, BytesMut};
use tidemark_session::protocol::{Frame, tag};

pub enum Reply {
    /// As `[1,2]`.
    Row(String),
    Complete(String),
    Error {
        code: String,
        message: String,
    },
    Warning(String),
    /// Says whether the connection is outside any block.
    Ready(bool),
    Other,
}

pub fn query(text: &str) -> Frame {
    frame(tag::QUERY, &[text.as_bytes(), b"\0"])
}

/// Executes each statement with its parameters, and ends with a Sync. A statement is prepared under its own text as its
/// name, unless it is among those that are `prepared` already.
pub fn pipeline(statements: &[(String, Vec<String>)], prepared: &mut BTreeSet<String>) -> Vec<Frame> {
    let mut frames = Vec::new();
    for (text, parameters) in statements {
        let name = text.as_bytes();
        if prepared.insert(text.clone()) {
            frames.push(frame(tag::CLOSE, &[b"S", name, b"\0"]));
            frames.push(frame(tag::PARSE, &[name, b"\0", name, b"\0\0\0"]));
        }
        let values = parameters.iter().map(|value| [&(value.len() as u32).to_be_bytes(), value.as_bytes()].concat());
        let (count, values) = ((parameters.len() as u16).to_be_bytes(), values.collect::<Vec<_>>().concat());
        frames.push(frame(tag::BIND, &[b"\0", name, b"\0\0\0", &count, &values, b"\0\0"]));
        frames.push(frame(tag::EXECUTE, &[b"\0\0\0\0\0"]));
    }
    frames.push(frame(tag::SYNC, &[]));
    frames
}

/// `bytes` must be whole messages.
pub fn replies(mut bytes: &[u8]) -> Vec<Reply> {
    let mut replies = Vec::new();
    while !bytes.is_empty() {
        let (tag, length) = (bytes.get_u8(), bytes.get_u32() as usize);
        let mut body = bytes.split_off(..length - 4).expect("a session sends whole messages");
        replies.push(match tag {
            b'D' => {
                let count = body.get_u16();
                let value = |_| match usize::try_from(body.get_i32()) {
                    Ok(length) => text(body.split_off(..length).expect("the value is all there")),
                    Err(_) => "NULL".into(),
                };
                Reply::Row(format!("[{}]", (0..count).map(value).collect::<Vec<_>>().join(",")))
            }
            b'C' => Reply::Complete(text(&body[..body.len() - 1])),
            b'E' => Reply::Error { code: field(body, b'C'), message: field(body, b'M') },
            b'N' => Reply::Warning(field(body, b'M')),
            b'Z' => Reply::Ready(body == b"I"),
            _ => Reply::Other,
        });
    }
    replies
}

fn frame(tag: u8, parts: &[&[u8]]) -> Frame {
    Frame { tag, body: BytesMut::from(&parts.concat()[..]) }
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into()
}

/// One field of an error or a notice. It is empty if there is none with this code.
fn field(body: &[u8], code: u8) -> String {
    let found = body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(&[code]));
    String::from_utf8_lossy(found.unwrap_or_default()).into_owned()
}
