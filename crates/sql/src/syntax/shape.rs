//! Keeps PostgreSQL's trees of short statements by their shape, which is their text without its literals.
//!
//! A client that writes its values into each statement sends new text every time, and parsing that would cost more than
//! running it. So `SELECT book('SGSIN', 7)` is lowered from the tree of an earlier `SELECT book('NLRTM', 9)`, and each
//! constant of that tree is replaced by the new text's literal on the way.
//!
//! That is right only if the grammar did nothing with a literal but make a constant of it. So a tree is kept only if
//! lowering met every literal, at its place and with its value. `numeric(10, 2)` and `'a' <newline> 'b'` fail that test.

use std::borrow::Cow;
use std::cell::Cell;
use std::sync::{Arc, LazyLock};

use pg_query::NodeEnum;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::parser::{self, Grammar};
use super::scan::{self, Piece};
use crate::error::Checked;

/// So short a text has a tree that any stack can drop.
const TEXT_BYTES_MAX: usize = 400;
const LITERALS_MAX: usize = u64::BITS as usize - 1;
const CACHE_BYTES_MAX: u64 = 8 << 20;

static TREES: LazyLock<Cache<Box<str>, Arc<Kept>, Size>> =
    LazyLock::new(|| Cache::with_weighter(128, CACHE_BYTES_MAX, Size));

/// The literals of the text that is being lowered, by their places in the text that the tree was made from.
pub struct Literals<'text> {
    written: &'text [&'text str],
    locations: &'text [usize],
    is_from_other_text: bool,
    /// One bit for each that has been met as a constant.
    met: Cell<u64>,
}

struct Kept {
    tree: NodeEnum,
    locations: Vec<usize>,
    bytes: usize,
}

#[derive(Clone)]
struct Size;

#[derive(Default)]
struct Shape<'text> {
    /// The text, with a NUL and a letter in place of each literal.
    key: String,
    literals: Vec<&'text str>,
    locations: Vec<usize>,
}

/// Lets `lower` read the tree of a statement of this shape.
pub fn with_tree<T>(text: &str, lower: impl FnOnce(&NodeEnum, &Literals) -> Checked<T>) -> Checked<T> {
    let Some(Shape { key, literals: written, locations }) = Shape::of(text) else {
        return parser::parse(text, Grammar::Statement, |tree| lower(&tree, &Literals::none()));
    };
    if let Some(kept) = TREES.get(key.as_str()) {
        let literals =
            Literals { written: &written, locations: &kept.locations, is_from_other_text: true, met: Cell::new(0) };
        return lower(&kept.tree, &literals);
    }
    parser::parse(text, Grammar::Statement, |tree| {
        let literals = Literals { written: &written, locations: &locations, ..Literals::none() };
        let lowered = lower(&tree, &literals)?;
        if literals.met.get().count_ones() as usize == written.len() && may_be_kept(&tree) {
            TREES.insert(key.into(), Arc::new(Kept { tree, locations, bytes: super::bytes_to_compile(text) }));
        }
        Ok(lowered)
    })
}

/// Other statements are rare, and their lowering may cut pieces out of the text by the tree's locations.
fn may_be_kept(tree: &NodeEnum) -> bool {
    use NodeEnum::{
        DeleteStmt, InsertStmt, SelectStmt, TransactionStmt, UpdateStmt, VariableSetStmt, VariableShowStmt,
    };
    matches!(tree, SelectStmt(_) | InsertStmt(_) | UpdateStmt(_) | DeleteStmt(_))
        || matches!(tree, TransactionStmt(_) | VariableSetStmt(_) | VariableShowStmt(_))
}

impl Literals<'_> {
    pub fn none() -> Self {
        Self { written: &[], locations: &[], is_from_other_text: false, met: Cell::new(0) }
    }

    /// The value of the constant that the tree has at `location`, where it says `parsed`.
    pub fn value(&self, location: i32, parsed: Cow<str>) -> String {
        let Ok(index) = self.locations.binary_search(&(location as usize)) else { return parsed.into_owned() };
        let written = self.written[index];
        let value = match written.strip_prefix('\'') {
            Some(rest) => rest[..rest.len() - 1].replace("''", "'"),
            None => written.to_owned(),
        };
        if self.is_from_other_text || value == parsed {
            self.met.set(self.met.get() | 1 << index);
            return value;
        }
        parsed.into_owned()
    }
}

impl<'text> Shape<'text> {
    /// Only plain strings and plain unsigned numbers are taken out. Other literals stay, as part of the shape.
    fn of(text: &'text str) -> Option<Self> {
        if text.len() > TEXT_BYTES_MAX || text.contains('\0') {
            return None;
        }
        let mut shape = Self { key: String::with_capacity(text.len() + 16), ..Self::default() };
        let mut copied = 0;
        for (_, range) in scan::pieces(text).filter(|(piece, _)| *piece == Piece::Atom) {
            let (marker, end) = match text.as_bytes()[range.start] {
                _ if range.start < copied => continue,
                // An even number of quotes means that the string ends.
                b'\'' if text[range.clone()].matches('\'').count().is_multiple_of(2) => ("\0s", range.end),
                b'0'..=b'9' if let Some(end) = plain_number_end(text, range.start) => ("\0n", end),
                _ => continue,
            };
            shape.key.extend([&text[copied..range.start], marker]);
            shape.literals.push(&text[range.start..end]);
            shape.locations.push(range.start);
            copied = end;
        }
        shape.key.push_str(&text[copied..]);
        (shape.literals.len() <= LITERALS_MAX).then_some(shape)
    }
}

/// Where the number at `start` ends, if it is like `12` or `0.5` and stands apart from its neighbours.
fn plain_number_end(text: &str, start: usize) -> Option<usize> {
    let joins = |byte: &u8| byte.is_ascii_alphanumeric() || b"_.$".contains(byte) || !byte.is_ascii();
    let end = start + text.as_bytes()[start..].iter().take_while(|byte| joins(byte)).count();
    let (whole, fraction) = text[start..end].split_once('.').unwrap_or((&text[start..end], "0"));
    let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    // The grammar folds a minus sign into the constant, and drops leading zeros.
    let is_joined = text.as_bytes()[..start].last().is_some_and(|byte| joins(byte) || *byte == b'-');
    (is_digits(whole) && is_digits(fraction) && (whole == "0" || !whole.starts_with('0')) && !is_joined).then_some(end)
}

impl Weighter<Box<str>, Arc<Kept>> for Size {
    fn weight(&self, _: &Box<str>, kept: &Arc<Kept>) -> u64 {
        kept.bytes as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::syntax::parse_statement;

    fn is_kept(text: &str) -> bool {
        TREES.contains_key(Shape::of(text).unwrap().key.as_str())
    }

    #[test]
    fn a_statement_means_the_same_whether_or_not_its_shape_is_known() {
        let pairs = [
            ("SELECT book('SGSIN', 1, ARRAY['a', ''])", "SELECT book('it''s', 99999999999, ARRAY['', '--'])", true),
            ("SELECT a - 1.5, -2 FROM t ORDER BY 1", "SELECT a - 20, -2 FROM t ORDER BY 3", true),
            ("SELECT date '2027-01-01', $1, E'\\n'", "SELECT date 'x', $1, E'\\n'", true),
            ("SELECT 1::numeric(10, 2)", "SELECT 1::numeric(5, 1)", false),
            ("SELECT 1::float(30)", "SELECT 1::float(3)", false),
            ("SELECT 'a'\n'b'", "SELECT 'c'\n'd'", false),
            ("SELECT 'a'\n''", "SELECT 'c'\n'd'", false),
            ("SELECT U&'a'", "SELECT U&'\\0062'", false),
            ("SELECT - 0", "SELECT - 1", false),
            ("SELECT -(0)", "SELECT -(1)", false),
            ("SELECT 1e+5", "SELECT 1e+6", false),
        ];
        for (first, second, kept) in pairs {
            parse_statement(first).unwrap();
            assert_eq!(is_kept(second), kept, "{second}");
            let too_long_to_keep = format!("{second}{}", " ".repeat(TEXT_BYTES_MAX));
            assert_eq!(parse_statement(second), parse_statement(&too_long_to_keep), "{second}");
        }
    }
}
