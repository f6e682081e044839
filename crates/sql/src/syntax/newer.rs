//! The parser has PostgreSQL 18's grammar. These are the places where that reads a text of PostgreSQL 15 in another way.

use std::borrow::Cow;

use super::scan::pieces;

/// Plain names in 15, which the parser takes only in some places.
const KEYWORDS: &str = "json_array json_arrayagg json_exists json_object json_objectagg json_query json_scalar \
    json_serialize json_table json_value merge_action system_user";

/// In 15, `E'\v'` is the letter and not a vertical tab. Blanks follow a string that shrinks, so that every token keeps its place.
pub fn without_newer_escapes(text: &str) -> Cow<'_, str> {
    if !text.contains("\\v") {
        return text.into();
    }
    let mut plain = String::with_capacity(text.len());
    for (_, range) in pieces(text) {
        let piece = &text[range.clone()];
        if piece.starts_with("E'") || piece.starts_with("e'") {
            plain += &Vec::from_iter(piece.split(r"\\").map(|part| part.replace(r"\v", "v"))).join(r"\\");
            plain += &" ".repeat(range.end - plain.len());
        } else {
            plain += piece;
        }
    }
    plain.into()
}

/// The first of the newer keywords in `text`, and the text with all of them in double quotes.
pub fn with_newer_keywords_quoted(text: &str) -> Option<(&'static str, String)> {
    let (mut first, mut quoted) = (None, String::new());
    for (_, range) in pieces(text) {
        let piece = &text[range];
        let keyword = KEYWORDS.split(' ').find(|keyword| keyword.eq_ignore_ascii_case(piece));
        quoted.extend(keyword.map_or(["", piece, ""], |keyword| ["\"", keyword, "\""]));
        first = first.or(keyword);
    }
    Some((first?, quoted))
}
