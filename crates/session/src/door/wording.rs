//! Tells which statements are alike, for the door.

use std::hash::{BuildHasher, Hasher};

use rustc_hash::{FxBuildHasher, FxHasher};
use tidemark_executor::Statement;

/// In a list, these stand where other rows have numbers or strings.
const VALUES: [&[u8]; 4] = [b"null", b"true", b"false", b"default"];

/// The words and operators that a statement uses, however often and in whatever order. So lists of all lengths are alike, and so
/// are the chains of `OR` or `WHEN` that an ORM makes of them.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Wording(u64);

impl Wording {
    pub fn of(statement: &Statement) -> Self {
        let mut set = [0_u64; 8];
        let mut add = |word: &[u8]| {
            let mut hasher = FxHasher::default();
            word.iter().filter(|byte| !byte.is_ascii_digit()).for_each(|&byte| hasher.write_u8(byte));
            let hash = hasher.finish().wrapping_mul(0x9e37_79b9_7f4a_7c15);
            [37, 46, 55]
                .map(|shift| (hash >> shift) as usize % 512)
                .into_iter()
                .for_each(|bit| set[bit / 64] |= 1 << (bit % 64));
        };
        for text in statement.text.split('\'').step_by(2).map(str::as_bytes) {
            for word in text.chunk_by(|&one, &next| is_in_word(one) && is_in_word(next)) {
                let is_operator = b"+*/<>=|&%".contains(&word[0]);
                let is_name = is_in_word(word[0]) && !word[0].is_ascii_digit();
                if is_operator || is_name && !VALUES.iter().any(|value| word.eq_ignore_ascii_case(value)) {
                    add(word);
                }
            }
        }
        Self(FxBuildHasher.hash_one(set))
    }
}

fn is_in_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn are_alike(one: &str, other: &str) -> bool {
        Wording::of(&Statement::plain(one)) == Wording::of(&Statement::plain(other))
    }

    #[test]
    fn statements_are_alike_whatever_their_values_and_the_lengths_of_their_lists() {
        assert!(are_alike("INSERT INTO t VALUES (1, 'a')", "INSERT INTO t VALUES (-2.5, NULL), (DEFAULT, 'it''s')"));
        assert!(are_alike("DELETE FROM t WHERE a IN ($1)", "DELETE FROM t WHERE a IN ($1, $2, $10)"));
        assert!(are_alike(
            "SET a = CASE WHEN k = 1 THEN 2 END",
            "SET a = CASE WHEN k = 3 THEN 4 WHEN k = 5 THEN 6 END"
        ));
        assert!(!are_alike("INSERT INTO t VALUES (1)", "INSERT INTO u VALUES (1)"));
        assert!(!are_alike("DELETE FROM t WHERE a = 1", "DELETE FROM t WHERE a < 1"));
    }
}
