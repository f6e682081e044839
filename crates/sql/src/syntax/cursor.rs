//! The small steps that the hand-written grammars take over tokens.

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Location, Token, TokenWithSpan};

use super::names::{fold, qualified};
use super::scan;
use super::tokens::{NESTING_MAX, longest_path, tokenize};
use super::tree::{Name, TypeName};
use crate::error::{Checked, SqlError, syntax_error, too_complex, unsupported};
use crate::stack;

/// What `sqlparser` needs to build, print or drop a tree, for each token on its longest path.
const STACK_BYTES_PER_TOKEN: usize = 2048;

pub struct Cursor<'text> {
    text: &'text str,
    parser: Parser<'static>,
}

impl<'text> Cursor<'text> {
    /// Lets `grammar` read all of `text`, on a stack with room for whatever tree `sqlparser` can make of it.
    pub fn read<T>(text: &str, grammar: impl FnOnce(&mut Cursor) -> Checked<T>) -> Checked<T> {
        let (text, tokens) = tokenize(text)?;
        let bytes = stack::ROOM_BYTES + longest_path(&tokens)? * STACK_BYTES_PER_TOKEN;
        stacker::maybe_grow(bytes, bytes, || Cursor::over(&text, tokens).read_all(grammar))
    }

    /// Lets `grammar` read all of `tokens`, which came from this cursor.
    pub fn read_part<T>(
        &self,
        tokens: Vec<TokenWithSpan>,
        grammar: impl FnOnce(&mut Self) -> Checked<T>,
    ) -> Checked<T> {
        Self::over(self.text, tokens).read_all(grammar)
    }

    /// Runs one of `sqlparser`'s own rules.
    pub fn parse<T>(&mut self, rule: impl FnOnce(&mut Parser<'static>) -> Result<T, ParserError>) -> Checked<T> {
        rule(&mut self.parser).map_err(|error| match error {
            ParserError::RecursionLimitExceeded => too_complex(),
            ParserError::ParserError(text) | ParserError::TokenizerError(text) => {
                syntax_error(format!("syntax error: {}", text.chars().take(300).collect::<String>()))
            }
        })
    }

    /// The source text of what `grammar` reads.
    pub fn source_of<T>(&mut self, grammar: impl FnOnce(&mut Self) -> Checked<T>) -> Checked<&'text str> {
        let start = self.offset_ahead();
        grammar(self)?;
        Ok(scan::statements(&self.text[start..self.offset_ahead()]).next().unwrap_or_default())
    }

    pub fn peek(&self, ahead: usize) -> &Token {
        &self.parser.peek_nth_token_ref(ahead).token
    }

    pub fn take(&mut self) -> TokenWithSpan {
        self.parser.next_token()
    }

    pub fn at_end(&self) -> bool {
        self.peek(0) == &Token::EOF
    }

    /// Whether these unquoted words, separated by spaces, come next.
    pub fn at(&self, words: &str) -> bool {
        words.split(' ').enumerate().all(|(ahead, word)| is_word(self.peek(ahead), word))
    }

    pub fn eat(&mut self, words: &str) -> bool {
        let found = self.at(words);
        if found {
            words.split(' ').for_each(|_| self.parser.advance_token());
        }
        found
    }

    pub fn eat_any<'words>(&mut self, choices: &[&'words str]) -> Option<&'words str> {
        choices.iter().copied().find(|words| self.eat(words))
    }

    pub fn expect(&mut self, words: &str) -> Checked<()> {
        if self.eat(words) { Ok(()) } else { Err(self.unexpected()) }
    }

    pub fn eat_token(&mut self, token: Token) -> bool {
        self.parser.consume_token(&token)
    }

    pub fn expect_token(&mut self, token: Token) -> Checked<()> {
        if self.eat_token(token) { Ok(()) } else { Err(self.unexpected()) }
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
            Token::EOF => syntax_error("syntax error at end of input"),
            token => syntax_error(format!("syntax error at or near \"{:.100}\"", token.to_string())),
        }
    }

    pub fn identifier(&mut self) -> Checked<String> {
        let Token::Word(word) = self.peek(0) else { return Err(self.unexpected()) };
        let name = fold(word.value.clone(), word.quote_style.is_some())?;
        self.parser.advance_token();
        Ok(name)
    }

    pub fn name(&mut self) -> Checked<Name> {
        let mut parts = vec![self.identifier()?];
        while self.eat_token(Token::Period) {
            parts.push(self.identifier()?);
        }
        qualified(parts)
    }

    pub fn string(&mut self) -> Option<String> {
        let text = match self.peek(0) {
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => text.clone(),
            Token::DollarQuotedString(quoted) => quoted.value.clone(),
            _ => return None,
        };
        self.parser.advance_token();
        Some(text)
    }

    pub fn type_name(&mut self) -> Checked<TypeName> {
        super::names::type_name(&self.parse(Parser::parse_data_type)?)
    }

    /// One or more items between commas.
    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Checked<T>) -> Checked<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat_token(Token::Comma) {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// A list in parentheses, which may be empty.
    pub fn bracketed<T>(&mut self, item: impl FnMut(&mut Self) -> Checked<T>) -> Checked<Vec<T>> {
        self.expect_token(Token::LParen)?;
        let items = if self.peek(0) == &Token::RParen { vec![] } else { self.list(item)? };
        self.expect_token(Token::RParen)?;
        Ok(items)
    }

    /// The tokens up to a semicolon, or to the first that `ends` accepts outside all brackets and `CASE`s.
    pub fn tokens_until(&mut self, ends: impl Fn(&Token) -> bool) -> Vec<TokenWithSpan> {
        let (mut tokens, mut depth) = (Vec::new(), 0usize);
        loop {
            match self.peek(0) {
                Token::EOF | Token::SemiColon => return tokens,
                token if depth == 0 && ends(token) => return tokens,
                Token::LParen | Token::LBracket => depth += 1,
                Token::RParen | Token::RBracket => depth = depth.saturating_sub(1),
                token if is_word(token, "case") => depth += 1,
                token if is_word(token, "end") => depth = depth.saturating_sub(1),
                _ => {}
            }
            tokens.push(self.take());
        }
    }

    fn over(text: &'text str, tokens: Vec<TokenWithSpan>) -> Self {
        let parser = Parser::new(&PostgreSqlDialect {}).with_recursion_limit(NESTING_MAX);
        Self { text, parser: parser.with_tokens_with_locations(tokens) }
    }

    fn read_all<T>(mut self, grammar: impl FnOnce(&mut Self) -> Checked<T>) -> Checked<T> {
        let tree = grammar(&mut self)?;
        while self.eat_token(Token::SemiColon) {}
        if self.at_end() { Ok(tree) } else { Err(self.unexpected()) }
    }

    fn offset_ahead(&self) -> usize {
        if self.at_end() {
            return self.text.len();
        }
        let Location { line, column } = self.parser.peek_token_ref().span.start;
        let start: usize = self.text.split_inclusive('\n').take(line as usize - 1).map(str::len).sum();
        self.text[start..].char_indices().nth(column as usize - 1).map_or(self.text.len(), |(offset, _)| start + offset)
    }
}

pub fn is_word(token: &Token, expected: &str) -> bool {
    matches!(token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(expected))
}
