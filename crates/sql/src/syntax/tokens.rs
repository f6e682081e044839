//! Tokens of bounded number and depth, mended wherever `sqlparser` would read them differently from PostgreSQL.

use std::ops::Range;

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};

use super::cursor::is_word;
use super::scan::{self, Piece};
use crate::error::{Checked, fail, sqlstate, syntax_error, too_complex, unsupported};

/// Stands for PL/pgSQL's `..`, which the tokenizer would take for parts of the numbers in `1..9`.
pub const RANGE: Token = Token::Backslash;

/// A token takes 88 bytes, and a literal about 400 more.
const TOKENS_MAX: usize = 4_000_000;
pub const NESTING_MAX: usize = 100;
/// The most tokens on any path from the root of a tree to a leaf.
const PATH_MAX: usize = 50_000;
/// How many tokens a `JOIN` counts for. The parser nests `a JOIN b JOIN c` by a recursion that it does not limit.
const JOIN_PATH: usize = 32;

/// Roughly the most memory that `source` takes on its way to a plan. The figures are measured. The parser's nodes are large:
/// an expression takes over 300 bytes, a query several thousand, and a list has room for four at first.
pub fn bytes_to_compile(source: &str) -> usize {
    let bytes = |(piece, range): (Piece, Range<usize>)| bytes_for_piece(piece, &source[range]);
    scan::pieces(source).take(TOKENS_MAX).map(bytes).sum::<usize>() + 6 * source.len()
}

pub fn bytes_for_piece(piece: Piece, text: &str) -> usize {
    const QUERIES: [&str; 9] = ["select", "perform", "values", "table", "with", "insert", "update", "delete", "join"];
    match piece {
        Piece::Atom if QUERIES.iter().any(|word| word.eq_ignore_ascii_case(text)) => 20_000,
        Piece::Atom => 800,
        Piece::Symbol(b'(' | b'[') => 2000,
        Piece::Symbol(_) => 150,
        Piece::Blank => 100,
    }
}

/// The tokens, and the text that their spans refer to, which means the same as `source`.
pub fn tokenize(source: &str) -> Checked<(String, Vec<TokenWithSpan>)> {
    let text = respace(source)?;
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, &text).tokenize_with_location();
    let tokens = tokens.map_err(|error| syntax_error(format!("syntax error: {error}")))?;
    let tokens = mend(tokens);
    if tokens.windows(2).any(|pair| is_word(&pair[0].token, "between") && is_word(&pair[1].token, "symmetric")) {
        return Err(unsupported("BETWEEN SYMMETRIC", "Write BETWEEN least(a, b) AND greatest(a, b)."));
    }
    Ok((text, tokens))
}

/// A bound on the depth of any tree over `tokens`. The parser limits its own recursion, but it builds chains such as
/// `1 + 1 + ...` in a loop, and those are as deep as they are long when they are dropped.
pub fn longest_path(tokens: &[TokenWithSpan]) -> Checked<usize> {
    /// One pair of brackets: the tokens since its last comma, the deepest brackets among them, and its deepest item.
    #[derive(Clone, Copy, Default)]
    struct Level {
        run: usize,
        inner: usize,
        deepest: usize,
    }
    let depth = |level: Level| level.deepest.max(level.run + level.inner);
    let (mut outer, mut level, mut set_operations) = (Vec::new(), Level::default(), 0);
    for token in tokens {
        match &token.token {
            Token::LParen | Token::LBracket if outer.len() == NESTING_MAX => return Err(too_complex()),
            Token::LParen | Token::LBracket => outer.push(std::mem::take(&mut level)),
            Token::RParen | Token::RBracket if let Some(parent) = outer.pop() => {
                level = Level { run: parent.run + 1, inner: parent.inner.max(depth(level)), ..parent };
            }
            Token::Comma | Token::SemiColon => level = Level { deepest: depth(level), ..Level::default() },
            // These chain across commas.
            Token::Word(word) if is_chained(word.keyword) => set_operations += 1,
            Token::Word(word) if matches!(word.keyword, Keyword::JOIN | Keyword::STRAIGHT_JOIN | Keyword::APPLY) => {
                level.run += JOIN_PATH
            }
            _ => level.run += 1,
        }
    }
    let path = set_operations + depth(level) + outer.into_iter().map(depth).sum::<usize>();
    if path > PATH_MAX { Err(too_complex()) } else { Ok(path) }
}

fn is_chained(keyword: Keyword) -> bool {
    matches!(keyword, Keyword::UNION | Keyword::INTERSECT | Keyword::EXCEPT | Keyword::MINUS)
}

/// Ends each operator where PostgreSQL does: before a comment, and before the sign in `a>-1`.
fn respace(source: &str) -> Checked<String> {
    let mut text = String::with_capacity(source.len() + 8);
    let (mut previous, mut may_end_in_sign) = (Piece::Blank, false);
    for (count, (piece, range)) in scan::pieces(source).enumerate() {
        if count == TOKENS_MAX {
            return Err(fail(sqlstate::PROGRAM_LIMIT_EXCEEDED, "statement is too long")
                .with_hint("Use COPY, or several statements."));
        }
        let mut written = &source[range];
        match (previous, piece) {
            (Piece::Symbol(b'.'), Piece::Symbol(b'.')) => {
                text.pop();
                written = " \\";
            }
            (Piece::Symbol(_), Piece::Blank) if written.len() > 1 => text.push(' '),
            (Piece::Symbol(_), Piece::Symbol(b'+' | b'-')) if !may_end_in_sign => text.push(' '),
            _ => {}
        }
        may_end_in_sign = match piece {
            Piece::Symbol(b'+' | b'-' | b'*' | b'/' | b'<' | b'>' | b'=') => may_end_in_sign,
            Piece::Symbol(symbol) => b"~!@#%^&|`?".contains(&symbol),
            _ => false,
        };
        text.push_str(written);
        previous = piece;
    }
    Ok(text)
}

fn mend(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut rest = tokens.into_iter().filter(|token| !matches!(token.token, Token::Whitespace(_))).peekable();
    let mut mended: Vec<TokenWithSpan> = Vec::new();
    // For each open parenthesis, whether one that was added closes with it.
    let mut doubled = Vec::new();
    while let Some(mut token) = rest.next() {
        let added = |added| TokenWithSpan::new(added, token.span);
        let back = |steps| mended.iter().nth_back(steps).map_or(&Token::EOF, |token| &token.token);
        match &mut token.token {
            // Without parentheses, NOT EXISTS would bind more tightly than the operator after it.
            Token::LParen if keyword(back(0)) == Keyword::EXISTS && keyword(back(1)) == Keyword::NOT => {
                doubled.push(true);
                mended.insert(mended.len() - 1, added(Token::LParen));
            }
            Token::LParen => doubled.push(false),
            Token::RParen if doubled.pop() == Some(true) => mended.push(added(Token::RParen)),
            word if is_word(word, "isnull") && back(0) != &Token::Period && keyword(back(0)) != Keyword::AS => {
                mended.extend(["IS", "NULL"].map(|word| added(Token::make_keyword(word))));
                continue;
            }
            // All four strengths of lock are the same queue here.
            word if is_word(word, "no")
                && keyword(back(0)) == Keyword::FOR
                && rest.peek().is_some_and(|next| is_word(&next.token, "key")) =>
            {
                continue;
            }
            word if is_word(word, "key")
                && keyword(back(0)) == Keyword::FOR
                && rest.peek().is_some_and(|next| matches!(keyword(&next.token), Keyword::UPDATE | Keyword::SHARE)) =>
            {
                continue;
            }
            // It only spells out the default.
            word if is_word(word, "asymmetric") && is_word(back(0), "between") => continue,
            // Right after a select list, ON would be taken for an alias.
            on if is_word(on, "on")
                && rest.peek().is_some_and(|next| is_word(&next.token, "conflict"))
                && ends_in_select_list(&mended) =>
            {
                mended.extend(["WHERE", "TRUE"].map(|word| added(Token::make_keyword(word))));
            }
            Token::Word(word) if is_only_a_name(word.keyword, back(0), rest.peek().map(|next| &next.token)) => {
                word.keyword = Keyword::NoKeyword;
            }
            _ => {}
        }
        mended.push(token);
    }
    mended
}

fn keyword(token: &Token) -> Keyword {
    if let Token::Word(word) = token { word.keyword } else { Keyword::NoKeyword }
}

fn ends_in_select_list(tokens: &[TokenWithSpan]) -> bool {
    use Keyword::{CONFLICT, DISTINCT, FETCH, FROM, GROUP, HAVING, INSERT, LIMIT, OFFSET, ORDER, SELECT, WHERE};
    let mut depth = 0;
    for (at, token) in tokens.iter().enumerate().rev() {
        let before = |steps| at.checked_sub(steps).map_or(Keyword::NoKeyword, |at| keyword(&tokens[at].token));
        match (&token.token, keyword(&token.token)) {
            (Token::RParen, _) => depth += 1,
            (Token::LParen, _) => depth -= 1,
            (_, CONFLICT) if before(1) == Keyword::ON => return false,
            _ if depth != 0 || before(1) == Keyword::AS => {}
            (_, FROM) if before(1) == DISTINCT && before(2) != SELECT => {}
            (_, SELECT) => return true,
            (_, INSERT | FROM | WHERE | GROUP | HAVING | ORDER | LIMIT | OFFSET | FETCH) => return false,
            _ => {}
        }
    }
    false
}

/// Whether PostgreSQL would take for a name a word that `sqlparser` would not.
fn is_only_a_name(keyword: Keyword, before: &Token, after: Option<&Token>) -> bool {
    match keyword {
        Keyword::TOP | Keyword::DIRECTORY | Keyword::LOCAL | Keyword::REPLACE => true,
        Keyword::CUBE | Keyword::ROLLUP | Keyword::EXISTS | Keyword::TRIM | Keyword::UNNEST => {
            after != Some(&Token::LParen)
        }
        Keyword::INTERVAL => before != &Token::DoubleColon && !matches!(after, Some(Token::SingleQuotedString(_))),
        _ => false,
    }
}
