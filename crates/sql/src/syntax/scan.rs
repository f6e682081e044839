//! A pass over the bytes that knows only where quotes and comments end.
//!
//! It finds the statements of a query string without building a token, so a session can route a statement that is
//! already compiled at almost no cost, and it sizes a text before the parser spends a kibibyte on each token.

use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Piece {
    /// One white-space character, or a comment.
    Blank,
    /// A word, digits, or anything in quotes.
    Atom,
    Symbol(u8),
}

/// The pieces of `text`. A quote or comment that never ends is one atom, which the parser will refuse.
pub fn pieces(text: &str) -> impl Iterator<Item = (Piece, Range<usize>)> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let rest = text.get(start..).filter(|rest| !rest.is_empty())?;
        let (piece, length) = first_piece(rest).unwrap_or((Piece::Atom, rest.len()));
        start += length;
        Some((piece, start - length..start))
    })
}

/// The statements between semicolons, trimmed. Empty ones are left out.
pub fn statements(text: &str) -> impl Iterator<Item = &str> {
    let mut pieces = pieces(text).filter(|(piece, _)| *piece != Piece::Blank);
    let is_end = |piece: &Piece| *piece == Piece::Symbol(b';');
    std::iter::from_fn(move || {
        let (_, first) = pieces.find(|(piece, _)| !is_end(piece))?;
        let last = pieces.by_ref().take_while(|(piece, _)| !is_end(piece)).last();
        Some(&text[first.start..last.map_or(first.end, |(_, last)| last.end)])
    })
}

fn first_piece(text: &str) -> Option<(Piece, usize)> {
    let bytes = text.as_bytes();
    let run = |from: usize, keep: fn(u8) -> bool| from + bytes[from..].iter().take_while(|&&byte| keep(byte)).count();
    Some(match *bytes {
        [b'-', b'-', ..] => (Piece::Blank, run(2, |byte| byte != b'\n' && byte != b'\r')),
        [b'/', b'*', ..] => (Piece::Blank, comment_length(bytes)?),
        [b'e' | b'E', b'\'', ..] => (Piece::Atom, 1 + quoted_length(&bytes[1..], true)?),
        [b'\'' | b'"', ..] => (Piece::Atom, quoted_length(bytes, false)?),
        [b'$', next, ..] if !next.is_ascii_digit() => {
            let tag_end = run(1, is_letter_or_digit);
            if bytes.get(tag_end) != Some(&b'$') {
                return Some((Piece::Symbol(b'$'), 1));
            }
            let (tag, body) = text.split_at(tag_end + 1);
            (Piece::Atom, body.find(tag)? + 2 * tag.len())
        }
        [b'0'..=b'9', ..] => (Piece::Atom, run(1, |byte| byte.is_ascii_digit())),
        [first, ..] if is_letter_or_digit(first) => {
            (Piece::Atom, run(1, |byte| is_letter_or_digit(byte) || byte == b'$'))
        }
        [first, ..] if is_space(first) => (Piece::Blank, 1),
        _ => (Piece::Symbol(*bytes.first()?), 1),
    })
}

fn is_letter_or_digit(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

fn quoted_length(bytes: &[u8], backslash_escapes: bool) -> Option<usize> {
    let quote = bytes[0];
    let mut index = 1;
    loop {
        index += match *bytes.get(index)? {
            b'\\' if backslash_escapes => 2,
            byte if byte != quote => 1,
            _ if bytes.get(index + 1) == Some(&quote) => 2,
            // The next part has backslash escapes too, although no `E` stands before it.
            _ if backslash_escapes && let Some(length) = continuation_length(&bytes[index + 1..]) => 1 + length,
            _ => return Some(index + 1),
        };
    }
}

/// A string goes on if only blanks and `--` comments, with a newline among them, come before another quote. Counts that quote.
fn continuation_length(bytes: &[u8]) -> Option<usize> {
    let (mut has_newline, mut is_in_comment) = (false, false);
    for (index, &byte) in bytes.iter().enumerate() {
        match byte {
            b'\n' | b'\r' => (has_newline, is_in_comment) = (true, false),
            _ if is_in_comment || is_space(byte) => {}
            b'-' if bytes.get(index + 1) == Some(&b'-') => is_in_comment = true,
            _ => return (byte == b'\'' && has_newline).then_some(index + 1),
        }
    }
    None
}

/// The parser skips a vertical tab too.
fn is_space(byte: u8) -> bool {
    byte.is_ascii_whitespace() || byte == 0x0b
}

fn comment_length(bytes: &[u8]) -> Option<usize> {
    let (mut index, mut depth) = (2, 1);
    while depth > 0 {
        match bytes.get(index..index + 2)? {
            b"/*" => (index, depth) = (index + 2, depth + 1),
            b"*/" => (index, depth) = (index + 2, depth - 1),
            _ => index += 1,
        }
    }
    Some(index)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limits on a statement's cost go by the pieces, so no token may hide from them in what they take for a string.
    #[test]
    fn the_parsers_own_lexer_finds_the_same_commas() {
        use pg_query::protobuf::Token;
        let parts = ["E'a'", "'", "\\'", "\n", "\x0b", "--", "/*", "*/", "$a$", "\"", "1", "U&", ","];
        for number in 0..parts.len().pow(5) {
            let text: String = (0..5).map(|place| parts[number / parts.len().pow(place) % parts.len()]).collect();
            for text in [format!("{text},"), format!("E''{text},--'")] {
                let Ok(lexed) = pg_query::scan(&text) else { continue };
                let commas = lexed.tokens.iter().filter(|it| it.token() == Token::Ascii44).map(|it| it.start as usize);
                let found = pieces(&text).filter(|(piece, _)| *piece == Piece::Symbol(b',')).map(|(_, at)| at.start);
                assert!(commas.eq(found), "{text:?}");
            }
        }
    }

    #[test]
    fn semicolons_inside_quotes_and_comments_do_not_split() {
        let text = r#" a ';''' ";" ; /* ; /* ; */ ; */ b E'\';' -- ;
            ;; $x$ $$ ; $x$ $1 a$b$ ; 'é;"#;
        assert_eq!(
            statements(text).collect::<Vec<_>>(),
            [r#"a ';''' ";""#, r"b E'\';'", "$x$ $$ ; $x$ $1 a$b$", "'é;"]
        );
    }
}
