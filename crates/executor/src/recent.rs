//! A COMMIT carries the text, types and columns of every statement, and an application has few of those. So each thread remembers the
//! encodings of the prepared statements that it has lately sent or received, and copies or compares those bytes in one step.
//!
//! The bytes are the usual ones, and no node relies on what another remembers. An encoded value never begins with another, so input
//! that begins with a remembered encoding is that value.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::sync::Arc;

use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use rustc_hash::FxBuildHasher;
use tidemark_base::allocated;
use tidemark_value::ChangedSettings;

use crate::Statement;

/// Two statements that fall on one set both stay. Nothing counts this memory, which is under a mebibyte for a thread.
const SETS: usize = 64;
const BYTES_MAX: usize = 1024;

type Remembered<T> = Option<(Arc<T>, Box<[u8]>)>;

thread_local! {
    static STATEMENTS: RefCell<[[Remembered<Statement>; 2]; SETS]> = const { RefCell::new([const { [None, None] }; SETS]) };
    /// A block's calls nearly always have the same.
    static SETTINGS: RefCell<[Remembered<ChangedSettings>; 1]> = const { RefCell::new([None]) };
}

pub fn write_statement<C, W: Write>(
    statement: &Arc<Statement>,
    out: &mut Encoder<W>,
    context: &mut C,
) -> Result<(), encode::Error<W::Error>> {
    if !is_worth_keeping(statement) {
        return Statement::encode(statement, out, context);
    }
    STATEMENTS.with_borrow_mut(|all| {
        let set = &mut all[set_of(&statement.text)];
        if let Some((_, bytes)) = set.iter().flatten().find(|(known, _)| Arc::ptr_eq(known, statement)) {
            return out.writer_mut().write_all(bytes).map_err(encode::Error::write);
        }
        let bytes = minicbor::to_vec(&**statement).expect("a vector takes every write");
        remember(set, statement, &bytes);
        out.writer_mut().write_all(&bytes).map_err(encode::Error::write)
    })
}

pub fn read_statement<C>(input: &mut Decoder, context: &mut C) -> Result<Arc<Statement>, decode::Error> {
    let mut ahead = input.clone();
    match ahead.array().and_then(|_| ahead.str()) {
        Ok(text) if text.len() <= BYTES_MAX => {
            STATEMENTS.with_borrow_mut(|all| read(&mut all[set_of(text)], input, is_worth_keeping))
        }
        _ => Statement::decode(input, context).map(Arc::new),
    }
}

pub fn read_settings<C>(input: &mut Decoder, _: &mut C) -> Result<Option<Arc<ChangedSettings>>, decode::Error> {
    if input.datatype()? == minicbor::data::Type::Null {
        return input.null().map(|()| None);
    }
    SETTINGS.with_borrow_mut(|last| read(last, input, |_| true).map(Some))
}

/// A statement that was not prepared usually has literals, and will not come again.
fn is_worth_keeping(statement: &Statement) -> bool {
    statement.results.is_some() && statement.text.len() <= BYTES_MAX
}

fn set_of(text: &str) -> usize {
    FxBuildHasher.hash_one(text) as usize % SETS
}

fn read<T: for<'bytes> Decode<'bytes, ()>>(
    set: &mut [Remembered<T>],
    input: &mut Decoder,
    is_kept: fn(&T) -> bool,
) -> Result<Arc<T>, decode::Error> {
    let start = input.position();
    let rest = &input.input()[start..];
    if let Some((known, bytes)) = set.iter().flatten().find(|(_, bytes)| rest.starts_with(bytes)) {
        input.set_position(start + bytes.len());
        return Ok(known.clone());
    }
    let value = Arc::new(input.decode()?);
    if is_kept(&value) {
        remember(set, &value, &rest[..input.position() - start]);
    }
    Ok(value)
}

fn remember<T>(set: &mut [Remembered<T>], value: &Arc<T>, bytes: &[u8]) {
    if bytes.len() <= BYTES_MAX {
        set.rotate_right(1);
        allocated::apart(|| set[0] = Some((value.clone(), bytes.into())));
    }
}

#[cfg(test)]
mod tests {
    use tidemark_sql::Column;
    use tidemark_value::{Type, Value};

    use super::*;
    use crate::{Call, Input, Program};

    /// One text with other types, columns and settings falls on one set, and must never be taken for its neighbour.
    #[test]
    fn a_program_arrives_as_it_was_sent_whatever_is_remembered() {
        let call = |number: usize| {
            let of = [Type::Int4, Type::Int8, Type::Text][number % 3];
            let origin = Some((number as u32 % 2, 1));
            let results = (!number.is_multiple_of(5)).then(|| vec![Column { origin, ..Column::new("free", of) }]);
            let text = format!("SELECT $1, '{}'", "x".repeat(number % 7 * 200));
            let statement = Statement { text, parameters: vec![of; 1 + number % 2], results, declared: None };
            let settings =
                (!number.is_multiple_of(4)).then(|| Arc::new(vec![("a".to_owned(), "b".repeat(number / 8 % 3))]));
            Call { settings, ..Call::new(statement.into(), Input::Parameters(vec![Value::Int(number as i64)])) }
        };
        let shown =
            |it: &Call| format!("{:?}", (&it.statement.text, &it.statement.parameters, &it.settings, &it.input));
        for stride in [1, 2, 7, 21, 210] {
            let program = Program::empty().with_calls((0..200).map(|at| call(at * stride)).collect());
            let received = Program::from_bytes(&program.encode()).unwrap();
            assert_eq!(received.calls.len(), 200);
            for (received, sent) in received.calls.iter().zip(&program.calls) {
                assert_eq!((&received.statement, shown(received)), (&sent.statement, shown(sent)));
            }
        }
    }
}
