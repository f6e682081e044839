//! Most answers in a block are a count of written rows, or one short row. Such an answer is shorter than its digest, so it is kept in
//! the digest's place as it is, and neither the client's node nor the leader hashes anything.
//!
//! Two answers have the same bytes only if they are equal, but for their columns. Those are checked against the statement's instead.

use tidemark_sql::Tag;
use tidemark_value::Value;

use crate::{Answer, Call, Digest};

/// Each value begins with one of these. A text's is followed by its length, and a number's has its length in bytes added.
const NULL: u8 = 1;
const FALSE: u8 = 2;
const TEXT: u8 = 4;
const NUMBER: u8 = 5;

impl Call {
    /// Records that its client is being given `answer`.
    pub fn see(&mut self, answer: &Answer) {
        let verbatim = if answer.may_be_verbatim { self.verbatim(answer) } else { None };
        (self.seen, self.is_seen_verbatim) = (Some(verbatim.unwrap_or_else(|| answer.digest())), verbatim.is_some());
        self.has_seen_plan = (answer.tag == Tag::Explain).then_some(());
    }

    /// Whether `answer` is the one that its client has been given.
    pub fn has_seen(&self, answer: &Answer) -> bool {
        let again = || if self.is_seen_verbatim { self.verbatim(answer) } else { Some(answer.digest()) };
        // A plan goes by the site that makes it, and by what that has sampled.
        let is_plan = self.has_seen_plan.is_some() && answer.tag == Tag::Explain;
        self.seen.is_some() && (is_plan || self.seen == again())
    }

    fn verbatim(&self, answer: &Answer) -> Option<Digest> {
        let promised = self.statement.results.as_deref();
        let has_no_more = answer.columns.as_deref().is_none_or(|columns| Some(columns) == promised)
            && answer.spool.is_none()
            && answer.notices.is_empty()
            && answer.last_values.is_none()
            && answer.unused_locks.is_none()
            && answer.changed_rows.is_none();
        has_no_more.then(|| pack(answer.tag, answer.columns.is_some(), &answer.rows))?
    }
}

fn pack(tag: Tag, has_columns: bool, rows: &[Vec<Value>]) -> Option<Digest> {
    let (verb, count) = match tag {
        Tag::Select(count) => (0, count),
        Tag::Insert(count) => (1, count),
        Tag::Update(count) => (2, count),
        Tag::Delete(count) => (3, count),
        _ => return None,
    };
    let row = match rows {
        [] => &[][..],
        [row] => row,
        _ => return None,
    };
    let mut bytes = [0; 16];
    let mut rest = &mut bytes[..];
    let mut put = |part: &[u8]| rest.split_off_mut(..part.len()).map(|room| room.copy_from_slice(part));
    put(&[verb | u8::from(has_columns) << 2 | (rows.len() as u8) << 3, u8::try_from(count).ok()?])?;
    for value in row {
        match value {
            Value::Null => put(&[NULL]),
            &Value::Bool(is_true) => put(&[FALSE + u8::from(is_true)]),
            Value::Text(text) => put(&[TEXT, u8::try_from(text.len()).ok()?]).and_then(|()| put(text.as_bytes())),
            &Value::Int(number) => {
                // With its sign in the lowest bit.
                let folded = (number << 1 ^ number >> 63).cast_unsigned();
                let length = 8 - folded.leading_zeros() as usize / 8;
                put(&[NUMBER + length as u8]).and_then(|()| put(&folded.to_le_bytes()[..length]))
            }
            _ => None,
        }?;
    }
    Some(bytes.into())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn answers_that_differ_are_packed_differently_or_not_at_all() {
        let numbers = [0, 1, -1, 2, 127, 128, -128, -129, 256, 1 << 32, i64::MAX, i64::MIN].map(Value::Int);
        let texts = ["", "\u{1}", "\u{1}\u{1}", "\u{5}", "a", "twelve bytes", "thirteen byte"].map(Value::text);
        let values = [&numbers[..], &texts, &[Value::Null, Value::Bool(false), Value::Bool(true)]].concat();
        let mut all = vec![vec![], vec![vec![]], vec![vec![], vec![]]];
        for one in &values {
            all.extend([vec![vec![one.clone()]], vec![vec![one.clone()]; 2]]);
            all.extend(values.iter().map(|other| vec![vec![one.clone(), other.clone()]]));
        }
        let tags = [Tag::Select(0), Tag::Select(1), Tag::Insert(1), Tag::Update(1), Tag::Update(257), Tag::Delete(1)];
        let mut packed = BTreeMap::new();
        for (tag, has_columns) in tags.into_iter().flat_map(|tag| [(tag, false), (tag, true)]) {
            for rows in &all {
                let answer = (tag, has_columns, rows);
                let same = pack(tag, has_columns, rows).and_then(|bytes| packed.insert(*bytes, answer));
                assert_eq!(same, None, "{answer:?}");
            }
        }
        assert!(packed.len() > 3000, "{}", packed.len());
    }
}
