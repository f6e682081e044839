//! A set of parents' ids that fits in a note. Of many it keeps only the first digits, which still tell one site's serial ids from another's.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use tidemark_value::Value;

const PREFIXES_MAX: usize = 1024;

/// This is a disk format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Ids {
    #[n(0)]
    prefixes: BTreeSet<String>,
    /// None while they are whole.
    #[n(1)]
    length: Option<usize>,
}

impl Ids {
    pub fn insert(&mut self, key: &[Value]) {
        self.prefixes.insert(self.prefix(key));
        while self.prefixes.len() > PREFIXES_MAX {
            let length = self.prefixes.iter().map(String::len).max().unwrap_or(1) - 1;
            self.prefixes = self.prefixes.iter().map(|it| it[..length.min(it.len())].to_owned()).collect();
            self.length = Some(length);
        }
    }

    pub fn may_have(&self, key: &[Value]) -> bool {
        self.prefixes.contains(&self.prefix(key))
    }

    /// Other types are left out, since equal values of theirs may be spelt in two ways.
    fn prefix(&self, key: &[Value]) -> String {
        let mut text = String::from_iter(key.iter().filter_map(|value| match value {
            Value::Int(number) => Some(format!("{number:016x}")),
            Value::Uuid(_) => Some(value.to_string()),
            _ => None,
        }));
        text.truncate(self.length.unwrap_or(text.len()));
        text
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_ids_are_all_kept_apart_from_a_block_between_them() {
        let (mut ids, drawn) = (Ids::default(), || (1..20_000).chain(1_500_000_000..1_500_020_000).map(Value::Int));
        drawn().for_each(|id| ids.insert(&[id]));
        assert!(ids.prefixes.len() <= PREFIXES_MAX && drawn().all(|id| ids.may_have(&[id])));
        assert!(!ids.may_have(&[Value::Int(1_100_000_000)]));
    }
}
