//! Parses a long `INSERT ... VALUES` a batch of rows at a time.
//!
//! The parser's own tree takes about a kibibyte for each literal, which is several times what our tree and the
//! plan take together. Parsed whole, 100,000 rows of ten literals would need over a gibibyte.

use std::ops::Range;

use super::cost::{bytes_for_piece, bytes_to_compile};
use super::lower::parse_whole;
use super::scan::{self, Piece};
use super::tree::{Data, Expr, InsertRows, Statement};
use crate::error::{Checked, syntax_error};

/// A batch ends with the row that brings it to this size.
const BATCH_BYTES: usize = 32 << 10;
/// What a row and a literal take in our tree and in the plan.
const ROW_BYTES: usize = 100;
const LITERAL_BYTES: usize = 200;
/// The parser's nodes are at least this many times as large as ours.
const PARSED_TO_KEPT: usize = 4;

/// A statement's text, cut between its rows.
pub struct LongInsert<'text> {
    /// Up to the first row, and after the last.
    head: &'text str,
    tail: &'text str,
    /// At least two.
    batches: Vec<&'text str>,
    /// The memory that its rows take once they are parsed and compiled.
    kept_bytes: usize,
}

impl<'text> LongInsert<'text> {
    /// `None` if the statement is short, or has any other form.
    pub fn of(text: &'text str) -> Option<Self> {
        if text.len() <= BATCH_BYTES {
            return None;
        }
        let is_any_of = |range: &Range<usize>, words: &[&str]| {
            words.iter().any(|word| word.eq_ignore_ascii_case(&text[range.clone()]))
        };
        let mut pieces = scan::pieces(text).filter(|(piece, _)| *piece != Piece::Blank);
        pieces.next().filter(|(_, first)| is_any_of(first, &["insert"]))?;
        let (_, word) = pieces.find(|(_, range)| is_any_of(range, &["values", "select", "with", "table"]))?;
        let head = &text[..word.end];
        if !is_any_of(&word, &["values"]) || head.matches('(').count() != head.matches(')').count() {
            return None;
        }
        let (mut batches, mut start, mut kept_bytes) = (Vec::new(), word.end, 0);
        loop {
            let (end, bytes) = pass_row(text, &mut pieces)?;
            kept_bytes += bytes;
            match pieces.next() {
                Some((Piece::Symbol(b','), comma)) if end - start >= BATCH_BYTES => {
                    batches.push(&text[std::mem::replace(&mut start, comma.end)..end])
                }
                Some((Piece::Symbol(b','), _)) => {}
                Some((_, next)) if !is_any_of(&next, &["on", "returning", ";"]) => return None,
                _ => {
                    batches.push(&text[start..end]);
                    return (batches.len() > 1).then_some(Self { head, tail: &text[end..], batches, kept_bytes });
                }
            }
        }
    }

    /// Roughly the most memory that it takes on its way to a plan.
    pub fn bytes_to_compile(&self) -> usize {
        let largest = self.batches.iter().map(|batch| bytes_to_compile(batch)).max().unwrap_or(0);
        bytes_to_compile(self.head) + largest + bytes_to_compile(self.tail) + self.kept_bytes
    }

    pub(super) fn parse(&self) -> Checked<Statement> {
        let mut statement = parse_whole(&[self.head, self.batches[0], self.tail].concat())?;
        let rows = rows_of(&mut statement)?;
        for batch in &self.batches[1..] {
            let mut more = parse_whole(&["INSERT INTO batch VALUES", batch].concat())?;
            for row in std::mem::take(rows_of(&mut more)?) {
                if row.len() != rows[0].len() {
                    return Err(syntax_error("VALUES lists must all be the same length"));
                }
                rows.push(row);
            }
        }
        Ok(statement)
    }
}

/// Passes one row in its parentheses. Returns where it ends, and the memory that will be kept for it.
fn pass_row(text: &str, pieces: &mut impl Iterator<Item = (Piece, Range<usize>)>) -> Option<(usize, usize)> {
    let (_, open) = pieces.next().filter(|(piece, _)| *piece == Piece::Symbol(b'('))?;
    let (mut depth, mut bytes) = (1, ROW_BYTES);
    for (piece, range) in pieces {
        bytes += match piece {
            Piece::Symbol(b')') if depth == 1 => return Some((range.end, bytes + 3 * (range.end - open.start))),
            Piece::Symbol(b',') if depth == 1 => 0,
            Piece::Atom if depth == 1 => LITERAL_BYTES,
            _ => bytes_for_piece(piece, &text[range]) / PARSED_TO_KEPT,
        };
        match piece {
            Piece::Symbol(b'(' | b'[') => depth += 1,
            Piece::Symbol(b')' | b']') if depth > 1 => depth -= 1,
            _ => {}
        }
    }
    None
}

fn rows_of(statement: &mut Statement) -> Checked<&mut Vec<Vec<Expr>>> {
    if let Statement::Data(Data::Insert(insert)) = statement
        && let InsertRows::Values(rows) = &mut insert.rows
    {
        return Ok(rows);
    }
    Err(syntax_error("syntax error at or near \"VALUES\""))
}
