//! The tokens of a stored text, for the DDL that edits names in it.

use std::ops::Range;

use super::parser::tokenize;
use crate::catalog::identifiers;
use crate::error::Checked;

#[derive(PartialEq, Eq)]
pub enum Word {
    /// An identifier or a keyword, folded unless it is in quotes.
    Name(String),
    /// A string in plain quotes.
    String(String),
    Dot,
    Star,
    Other,
}

impl Word {
    pub fn is(&self, name: &str) -> bool {
        matches!(self, Self::Name(own) if own == name)
    }
}

pub fn words(text: &str) -> Checked<Vec<(Range<usize>, Word)>> {
    let word = |written: &str| match written.chars().next() {
        _ if written == "." => Word::Dot,
        _ if written == "*" => Word::Star,
        Some('\'') => Word::String(written[1..written.len() - 1].replace("''", "'")),
        Some(first) if matches!(first, '"' | '_') || first.is_alphabetic() && !written.ends_with('\'') => {
            identifiers(written, '.').and_then(|mut names| names.pop()).map_or(Word::Other, Word::Name)
        }
        _ => Word::Other,
    };
    let ranges = tokenize(text)?.into_iter().map(|token| token.start as usize..token.end as usize);
    Ok(ranges.map(|range| (range.clone(), word(&text[range]))).collect())
}
