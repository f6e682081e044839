//! The parser's keywords, for `pg_get_keywords`.

use std::sync::LazyLock;

use pg_query::protobuf::{KeywordKind, Token};
use tidemark_value::Value;

/// The scanner's tokens have numbers below this.
const TOKENS_MAX: i32 = 1000;

/// Two arrays: the words, and for each the letter that says where it may be used as a name.
pub fn keywords() -> &'static [Value; 2] {
    static KEYWORDS: LazyLock<[Value; 2]> = LazyLock::new(|| {
        // A token is named after its keyword, with `_P` after those that would clash with a name in C.
        let names = (0..TOKENS_MAX).filter_map(|number| Token::try_from(number).ok()).map(|token| token.as_str_name());
        let mut words: Vec<_> = names.map(|name| name.trim_end_matches("_P").to_ascii_lowercase()).collect();
        words.sort_unstable();
        words.dedup();
        let tokens = pg_query::scan(&words.join(" ")).map(|scanned| scanned.tokens).unwrap_or_default();
        let letter = |kind| match kind {
            KeywordKind::UnreservedKeyword => Some('U'),
            KeywordKind::ColNameKeyword => Some('C'),
            KeywordKind::TypeFuncNameKeyword => Some('T'),
            KeywordKind::ReservedKeyword => Some('R'),
            KeywordKind::NoKeyword => None,
        };
        let rows =
            words.into_iter().zip(tokens).filter_map(|(word, token)| Some((word, letter(token.keyword_kind())?)));
        let (words, letters): (Vec<Value>, Vec<Value>) =
            rows.map(|(word, letter)| (word.into(), letter.into())).unzip();
        [words.into(), letters.into()]
    });
    &KEYWORDS
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_word_that_the_parser_reserves_anywhere_is_quoted() {
        let [words, letters] = super::keywords().each_ref().map(|array| array.as_array().unwrap());
        let reserved = words.iter().zip(letters).filter(|(_, letter)| letter.as_str() != Some("U"));
        let bare = reserved.filter_map(|(word, _)| word.as_str()).filter(|word| crate::catalog::quoted(word) == *word);
        assert_eq!(Vec::from_iter(bare), [""; 0]);
    }
}
