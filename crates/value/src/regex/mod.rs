//! PostgreSQL's regular expressions, in collation "C".
//!
//! They follow POSIX, and so differ from Perl's and from those of Rust's libraries in which text they match: the longest that
//! starts earliest, whatever the order of the alternatives. `substring('abc' from 'a|ab')` is `ab`. Groups then divide that
//! match among themselves, the earlier ones first.
//!
//! `parse` makes a tree of a pattern, `program` turns that into an automaton, and `search` runs it. A search follows all paths
//! at once, so it never backtracks, and it pays the [`crate::work`] meter for each step. Back references would need
//! backtracking, and are refused.

mod parse;
mod program;
mod search;

use std::ops::Range;

use crate::{Result, SqlError, sqlstate};

pub struct Regex {
    steps: Vec<program::Step>,
    root: program::Part,
    pub group_count: usize,
}

#[derive(Clone, Copy, Default)]
pub struct Options {
    pub ignores_case: bool,
    /// Whether `.` and `[^x]` never match a newline.
    pub stops_at_newline: bool,
    /// Whether `^` and `$` also match around a newline.
    pub anchors_lines: bool,
    /// Whether white space and comments in the pattern count for nothing.
    pub is_expanded: bool,
    /// Whether the whole pattern is plain text.
    pub is_literal: bool,
}

impl Regex {
    pub fn new(pattern: &str, options: Options) -> Result<Self> {
        let (tree, group_count) = parse::parse(pattern, options)?;
        let mut steps = Vec::new();
        let root = program::compile(&tree, &mut steps)?;
        Ok(Self { steps, root, group_count })
    }

    pub fn is_match(&self, text: &str) -> Result<bool> {
        Ok(search::Search::new(self, text).find(0, search::Goal::Any)?.is_some())
    }

    /// The first match that starts at or after the byte offset `from`.
    pub fn find(&self, text: &str, from: usize) -> Result<Option<Range<usize>>> {
        let goal = if self.root.prefers_short == Some(true) { search::Goal::Shortest } else { search::Goal::Longest };
        search::Search::new(self, text).find(from, goal)
    }

    /// Every match from `from` on. After an empty one, the next search starts a character later.
    pub fn matches<'a>(&'a self, text: &'a str, from: usize) -> impl Iterator<Item = Result<Range<usize>>> + 'a {
        let mut from = Some(from);
        std::iter::from_fn(move || {
            let found = self.find(text, from.take()?).transpose()?;
            if let Ok(Range { start, end }) = found {
                from =
                    if start < end { Some(end) } else { text[end..].chars().next().map(|next| end + next.len_utf8()) };
            }
            Some(found)
        })
    }

    /// Where the match `whole` is, and then where each group is within it.
    pub fn groups(&self, text: &str, whole: Range<usize>) -> Result<Vec<Option<Range<usize>>>> {
        let mut groups = vec![None; 1 + self.group_count];
        groups[0] = Some(whole.clone());
        search::Search::new(self, text).divide(&self.root, whole, &mut groups)?;
        Ok(groups)
    }
}

impl Options {
    /// Takes one of the letters that functions accept as flags, and patterns in `(?...)`. Says whether it is one.
    pub fn apply(&mut self, letter: char) -> Result<bool> {
        match letter {
            'c' | 'i' => self.ignores_case = letter == 'i',
            'm' | 'n' | 'p' | 's' | 'w' => {
                self.stops_at_newline = matches!(letter, 'm' | 'n' | 'p');
                self.anchors_lines = matches!(letter, 'm' | 'n' | 'w');
            }
            't' | 'x' => self.is_expanded = letter == 'x',
            'q' => self.is_literal = true,
            'b' | 'e' => return Err(unsupported("the basic or extended syntax")),
            _ => return Ok(false),
        }
        Ok(true)
    }
}

fn invalid(problem: &str) -> SqlError {
    SqlError::new(sqlstate::INVALID_REGULAR_EXPRESSION, format!("invalid regular expression: {problem}"))
}

fn unsupported(what: &str) -> SqlError {
    SqlError::unsupported(format_args!("{what} in a regular expression"), "Write the pattern without it.")
}
