//! Cuts expressions out of a statement's text, since that is the form in which the catalog stores them.
//!
//! The parser's tree says where a node starts, but not where it ends. So the end is found by counting brackets.

use std::ops::Range;

use pg_query::Node;

use super::Lowering;
use crate::error::{Checked, syntax_error};
use crate::syntax::scan::{self, Piece};

impl<'text> Lowering<'text> {
    /// The text of `expression`, which follows the first of `words` in `within`, and ends before a comma or a closing
    /// bracket. The expression is lowered too, to refuse now what could not be compiled later.
    pub fn source_after(self, expression: &Node, within: Range<usize>, words: &[&str]) -> Checked<String> {
        self.expr(expression)?;
        let start = self.end_of_first(within.clone(), words)?;
        let end = self.outermost(start..within.end).find(|(_, piece)| *piece == ",").map_or(within.end, |(at, _)| at);
        Ok(self.text_until_closed(start..end).to_owned())
    }

    /// Where the first of `words` ends, among those in `within` that are outside all brackets that open there.
    pub fn end_of_first(self, within: Range<usize>, words: &[&str]) -> Checked<usize> {
        let is_wanted = |piece: &str| words.iter().any(|word| word.eq_ignore_ascii_case(piece));
        let (at, word) = self
            .outermost(within)
            .find(|(_, piece)| is_wanted(piece))
            .ok_or_else(|| syntax_error(format!("syntax error: expected {}", words[0].to_uppercase())))?;
        Ok(at + word.len())
    }

    /// The text in `within`, trimmed, up to a semicolon or to a bracket that was opened before it.
    pub fn text_until_closed(self, within: Range<usize>) -> &'text str {
        let mut pieces = self.outermost(within);
        let Some((start, first)) = pieces.next() else { return "" };
        &self.text[start..pieces.last().map_or(start + first.len(), |(at, last)| at + last.len())]
    }

    /// From a node's location to the end of the statement.
    pub fn rest_from(self, location: i32) -> Range<usize> {
        usize::try_from(location).unwrap_or(0)..self.text.len()
    }

    /// The pieces that are outside all brackets, and the outermost brackets themselves, each with where it starts.
    pub fn outermost(self, within: Range<usize>) -> impl Iterator<Item = (usize, &'text str)> {
        let text = self.text.get(within.clone()).unwrap_or_default();
        let pieces = scan::pieces(text).filter(|(piece, _)| *piece != Piece::Blank);
        let marked = pieces.scan(0usize, move |depth, (piece, range)| {
            let before = *depth;
            match piece {
                Piece::Symbol(b';') => return None,
                Piece::Symbol(b'(' | b'[') => *depth += 1,
                Piece::Symbol(b')' | b']') => *depth = depth.checked_sub(1)?,
                _ => {}
            }
            Some((before.min(*depth) == 0).then(|| (within.start + range.start, &text[range])))
        });
        marked.flatten()
    }
}
