//! What a text will cost the parser, which cannot be interrupted or told to use less memory once it has begun.

use std::ops::Range;

use super::DEPTH_MAX;
use super::scan::{self, Piece};
use crate::error::{Checked, fail, sqlstate, too_complex};

const PIECES_MAX: usize = 4_000_000;
/// PostgreSQL's lexer reads a run of operator characters again for each token in it.
const OPERATOR_RUN_MAX: usize = 1000;
/// Enough to assign about 70 columns at once: see [`Copies`].
const REPEATED_PIECES_MAX: usize = 20_000;

/// Counts how often each piece of a text appears in the tree that the parser returns.
///
/// In `SET (a, b, c) = value` each column gets a copy of the whole value, which may itself hold such an assignment. So
/// 4 KB of text can make a tree of 600 MB. This errs on the high side: it takes a comparison of rows for an assignment
/// too, and ends the value only at a comma or a closing bracket.
#[derive(Default)]
struct Copies {
    /// One for each bracket that is open. None are kept until the word `SET` has been seen.
    levels: Vec<Level>,
    is_at_assignment: bool,
    /// The length of the list that has just closed, if it began where an assignment could.
    closed_columns: Option<usize>,
}

#[derive(Clone, Copy)]
struct Level {
    /// Of the brackets as a whole, and of the item between commas that is being read.
    copies: usize,
    item_copies: usize,
    /// How many items there have been, if these brackets may hold the columns of an assignment.
    columns: Option<usize>,
}

/// Roughly the most memory that `source` takes on its way to a plan.
pub fn bytes_to_compile(source: &str) -> usize {
    let mut copies = Copies::default();
    let bytes = |(piece, range): (Piece, Range<usize>)| {
        let written = &source[range];
        // A text with more copies than this is refused without being parsed.
        (bytes_for_piece(piece, written) + 6 * written.len()) * copies.of(piece, written).min(REPEATED_PIECES_MAX)
    };
    scan::pieces(source).take(PIECES_MAX).map(bytes).fold(0, usize::saturating_add)
}

/// The figures are measured. Each of the parser's nodes takes over 600 bytes, a list of them has room for four at first,
/// and every name and operator is such a list.
pub fn bytes_for_piece(piece: Piece, text: &str) -> usize {
    const QUERIES: [&str; 9] = ["select", "perform", "values", "table", "with", "insert", "update", "delete", "join"];
    match piece {
        Piece::Atom if matches!(text.as_bytes()[0], b'0'..=b'9' | b'\'' | b'$') => 850,
        Piece::Atom if QUERIES.iter().any(|word| word.eq_ignore_ascii_case(text)) => 8000,
        Piece::Atom => 3400,
        Piece::Symbol(b'(' | b'[') => 2500,
        Piece::Symbol(b',' | b')' | b']' | b'.' | b':' | b';' | b'$') => 150,
        Piece::Symbol(_) => 3400,
        Piece::Blank => 10,
    }
}

/// Refuses what would cost the parser far more than its length suggests.
pub fn check_size(text: &str) -> Checked<()> {
    let (mut brackets, mut operator_run) = (0usize, 0);
    let (mut copies, mut repeated) = (Copies::default(), 0usize);
    for (count, (piece, range)) in scan::pieces(text).enumerate() {
        match piece {
            _ if count == PIECES_MAX => {
                return Err(fail(sqlstate::PROGRAM_LIMIT_EXCEEDED, "statement is too long")
                    .with_hint("Use COPY, or several statements."));
            }
            Piece::Symbol(b'(' | b'[') if brackets == DEPTH_MAX => return Err(too_complex()),
            Piece::Symbol(b'(' | b'[') => brackets += 1,
            Piece::Symbol(b')' | b']') => brackets = brackets.saturating_sub(1),
            _ => {}
        }
        let written = &text[range];
        repeated = repeated.saturating_add(copies.of(piece, written) - 1);
        if repeated > REPEATED_PIECES_MAX {
            return Err(too_complex().with_hint("Assign each column by itself."));
        }
        // The start of a comment is read like an operator, also inside another comment.
        if !matches!(piece, Piece::Symbol(_)) && !written.starts_with("/*") {
            operator_run = 0;
            continue;
        }
        for byte in written.bytes() {
            operator_run = if b"+-*/<>=~!@#%^&|`?".contains(&byte) { operator_run + 1 } else { 0 };
            if operator_run > OPERATOR_RUN_MAX {
                return Err(too_complex());
            }
        }
    }
    Ok(())
}

impl Copies {
    /// Must be called for each piece in turn.
    fn of(&mut self, piece: Piece, text: &str) -> usize {
        let is_set = piece == Piece::Atom && text.eq_ignore_ascii_case("set");
        if is_set && self.levels.is_empty() {
            self.levels.push(Level { copies: 1, item_copies: 1, columns: None });
        }
        let depth = self.levels.len();
        let Some(level) = self.levels.last_mut().filter(|_| piece != Piece::Blank) else { return 1 };
        let (copies, closed_columns) = (level.item_copies, self.closed_columns.take());
        match piece {
            Piece::Symbol(b'=') => level.item_copies = copies.saturating_mul(closed_columns.unwrap_or(1)),
            Piece::Symbol(b',' | b';') => {
                (level.item_copies, level.columns) = (level.copies, level.columns.map(|count| count + 1));
            }
            Piece::Symbol(b'(' | b'[') if depth <= DEPTH_MAX => {
                self.levels.push(Level { copies, item_copies: copies, columns: self.is_at_assignment.then_some(1) });
            }
            Piece::Symbol(b')' | b']') if depth > 1 => {
                self.closed_columns = self.levels.pop().and_then(|closed| closed.columns);
            }
            _ => {}
        }
        self.is_at_assignment = is_set || piece == Piece::Symbol(b',');
        copies
    }
}
