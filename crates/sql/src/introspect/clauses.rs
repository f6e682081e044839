//! Cuts a query into its clauses, as text with single spaces and without `pg_catalog.`.
//!
//! Keywords count only in capitals, as psql writes them.

use crate::syntax::scan::{self, Piece};

pub struct Clauses {
    /// Never empty.
    pub outputs: Vec<Output>,
    pub from: String,
    /// What AND joins in WHERE.
    pub conditions: Vec<String>,
    pub order: Option<String>,
    /// Whether it has a UNION.
    pub has_more: bool,
}

pub struct Output {
    pub source: String,
    /// With its quotes, if it has any.
    pub alias: Option<String>,
}

impl Clauses {
    pub fn of(text: &str) -> Option<Self> {
        let text = normalise(text);
        let selects = split(text.strip_prefix("SELECT ")?, " UNION ");
        let (rest, order) = cut(selects[0], " ORDER BY ");
        let (rest, filter) = cut(rest, " WHERE ");
        let (outputs, from) = cut(rest, " FROM ");
        let output = |text: &str| {
            let (source, alias) = Some(cut(text, " AS ")).filter(|cut| cut.1.is_some()).unwrap_or(cut(text, " as "));
            Output { source: source.to_owned(), alias: alias.map(str::to_owned) }
        };
        Some(Self {
            outputs: split(outputs, ",").into_iter().map(output).collect(),
            from: from?.to_owned(),
            conditions: filter.into_iter().flat_map(|filter| split(filter, " AND ")).map(str::to_owned).collect(),
            order: order.map(|order| order.replace(", ", ",")),
            has_more: selects.len() > 1,
        })
    }
}

impl Output {
    pub fn name(&self) -> String {
        let column = self.source.rsplit('.').next().filter(|name| name.bytes().all(|byte| byte.is_ascii_lowercase()));
        self.alias.as_deref().map(|alias| alias.trim_matches('"')).or(column).unwrap_or("?column?").to_owned()
    }
}

fn normalise(text: &str) -> String {
    let mut normal = String::new();
    for (piece, range) in scan::pieces(text) {
        match piece {
            Piece::Blank if normal.ends_with(' ') => {}
            Piece::Blank => normal.push(' '),
            Piece::Symbol(b'.') if normal.ends_with("pg_catalog") => normal.truncate(normal.len() - "pg_catalog".len()),
            _ => normal.push_str(&text[range]),
        }
    }
    normal
}

/// At the first `separator` outside all brackets and quotes.
fn cut<'text>(text: &'text str, separator: &str) -> (&'text str, Option<&'text str>) {
    let mut depth = 0;
    for (piece, range) in scan::pieces(text) {
        if let Some(rest) = text[range.start..].strip_prefix(separator).filter(|_| depth == 0) {
            return (text[..range.start].trim(), Some(rest.trim()));
        }
        depth += i32::from(piece == Piece::Symbol(b'(')) - i32::from(piece == Piece::Symbol(b')'));
    }
    (text.trim(), None)
}

fn split<'text>(text: &'text str, separator: &str) -> Vec<&'text str> {
    let cuts = std::iter::successors(Some(cut(text, separator)), |(_, rest)| Some(cut((*rest)?, separator)));
    cuts.map(|(part, _)| part).collect()
}
