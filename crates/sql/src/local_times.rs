//! The literals of a statement that mean another moment in each time zone.
//!
//! PostgreSQL reads them once, when the statement is prepared. Here it is kept as text, so a session that has changed its zone
//! since then writes the offsets into that.

use std::collections::BTreeSet;

use tidemark_value::{Type, Zone, wire};

use crate::catalog::literal;
use crate::syntax::{Word, words};

/// A long `INSERT` may have any number, and they are kept with its plan.
const KEPT_MAX: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LocalTimes(BTreeSet<(String, Type)>);

impl LocalTimes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn note(&mut self, written: &str, of: Type) {
        if self.0.len() <= KEPT_MAX {
            self.0.insert((written.to_owned(), of));
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.iter().map(|it| size_of_val(it) + it.0.len()).sum()
    }

    /// Their statement's `text`, in words that mean everywhere what it does in `zone`. None unless it is sure where each stands.
    pub fn pinned(&self, text: &str, zone: &Zone) -> Option<String> {
        let words = words(text).ok().filter(|_| self.0.len() <= KEPT_MAX)?;
        if words.iter().any(|(range, word)| *word == Word::Other && text[range.clone()].ends_with(['\'', '$'])) {
            return None;
        }
        let mut edits = Vec::new();
        for (written, of) in &self.0 {
            let mut places = words.iter().filter(|(_, word)| matches!(word, Word::String(it) if it == written));
            let (Some((range, _)), None) = (places.next(), places.next()) else { return None };
            let moment = zone.apply(|| wire::read_text(*of, written).map(|it| it.to_string())).ok()?;
            edits.push((range.clone(), literal(&moment)));
        }
        edits.sort_by_key(|(range, _)| range.start);
        edits.dedup_by_key(|(range, _)| range.start);
        let mut pinned = text.to_owned();
        edits.into_iter().rev().for_each(|(range, moment)| pinned.replace_range(range, &moment));
        Some(pinned)
    }
}
