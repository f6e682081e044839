//! The small steps that the grammar of PL/pgSQL takes over PostgreSQL's tokens.

use pg_query::protobuf::{KeywordKind, ScanToken, Token};

use super::lower::{NAME_BYTES_MAX, parse_expression, qualified_column};
use super::parser::tokenize;
use super::tree::{Expr, Name};
use crate::error::{Checked, SqlError, syntax_error, unsupported};

pub struct Cursor<'text> {
    text: &'text str,
    tokens: Vec<ScanToken>,
    next: usize,
}

impl<'text> Cursor<'text> {
    /// Lets `grammar` read all of `text`.
    pub fn read<T>(text: &'text str, grammar: impl FnOnce(&mut Self) -> Checked<T>) -> Checked<T> {
        let mut cursor = Self { text, tokens: tokenize(text)?, next: 0 };
        let tree = grammar(&mut cursor)?;
        while cursor.eat(";") {}
        if cursor.peek(0).is_empty() { Ok(tree) } else { Err(cursor.unexpected()) }
    }

    /// In the whole text.
    pub fn token_count(&self) -> usize {
        self.tokens.len()
    }

    /// A token as it is written, with any quotes. Past the end there are only empty ones.
    pub fn peek(&self, ahead: usize) -> &'text str {
        self.written(self.next + ahead, self.next + ahead)
    }

    /// Whether these unquoted words or symbols, separated by spaces, come next.
    pub fn at(&self, words: &str) -> bool {
        words.split(' ').enumerate().all(|(ahead, word)| self.peek(ahead).eq_ignore_ascii_case(word))
    }

    pub fn at_identifier(&self) -> bool {
        let is_word =
            |token: &ScanToken| token.token() == Token::Ident || token.keyword_kind() != KeywordKind::NoKeyword;
        self.tokens.get(self.next).is_some_and(is_word)
    }

    pub fn is_after(&self, word: &str) -> bool {
        self.next.checked_sub(1).is_some_and(|last| self.written(last, last).eq_ignore_ascii_case(word))
    }

    pub fn eat(&mut self, words: &str) -> bool {
        let found = self.at(words);
        if found {
            self.next += words.split(' ').count();
        }
        found
    }

    pub fn eat_any<'words>(&mut self, choices: &[&'words str]) -> Option<&'words str> {
        choices.iter().copied().find(|words| self.eat(words))
    }

    pub fn expect(&mut self, words: &str) -> Checked<()> {
        if self.eat(words) { Ok(()) } else { Err(self.unexpected()) }
    }

    /// Refuses valid PostgreSQL that starts with one of `choices`.
    pub fn refuse_any(&self, choices: &[&str], hint: &str) -> Checked<()> {
        match choices.iter().find(|words| self.at(words)) {
            Some(words) => Err(unsupported(words.to_uppercase(), hint)),
            None => Ok(()),
        }
    }

    pub fn unexpected(&self) -> SqlError {
        match self.peek(0) {
            "" => syntax_error("syntax error at end of input"),
            token => syntax_error(format!("syntax error at or near \"{token:.100}\"")),
        }
    }

    /// Folded and cut to length as PostgreSQL does.
    pub fn identifier(&mut self) -> Checked<String> {
        if !self.at_identifier() {
            return Err(self.unexpected());
        }
        let mut name = match self.peek(0).strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
            Some(quoted) => quoted.replace("\"\"", "\""),
            None => self.peek(0).to_ascii_lowercase(),
        };
        name.truncate(name.floor_char_boundary(NAME_BYTES_MAX));
        self.next += 1;
        Ok(name)
    }

    pub fn name(&mut self) -> Checked<Name> {
        let mut parts = vec![self.identifier()?];
        while self.eat(".") {
            parts.push(self.identifier()?);
        }
        qualified_column(parts)
    }

    pub fn string(&mut self) -> Option<String> {
        self.tokens.get(self.next).filter(|token| token.token() == Token::Sconst)?;
        let Ok(Expr::String(text)) = parse_expression(self.peek(0)) else { return None };
        self.next += 1;
        Some(text)
    }

    /// One or more items between commas.
    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Checked<T>) -> Checked<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// Passes the text up to a semicolon, or to the first of `ends` that is outside all brackets and `CASE`s.
    pub fn text_until(&mut self, ends: &[&str]) -> &'text str {
        let (first, mut depth) = (self.next, 0usize);
        while !matches!(self.peek(0), "" | ";") && (depth > 0 || !ends.iter().any(|end| self.at(end))) {
            if ["(", "[", "case"].iter().any(|opening| self.at(opening)) {
                depth += 1;
            } else if [")", "]", "end"].iter().any(|closing| self.at(closing)) {
                depth = depth.saturating_sub(1);
            }
            self.next += 1;
        }
        if self.next == first { "" } else { self.written(first, self.next - 1) }
    }

    fn written(&self, first: usize, last: usize) -> &'text str {
        let range = self.tokens.get(first).zip(self.tokens.get(last));
        range.and_then(|(first, last)| self.text.get(first.start as usize..last.end as usize)).unwrap_or_default()
    }
}
