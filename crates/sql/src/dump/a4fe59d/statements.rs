//! Mends the statements that a4fe59d wrote into its backups, and that cannot be run as they are.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::Command;
use crate::catalog::{NEWER_KEYWORDS, PUBLIC, own_name, parse_name, quoted, resolve_type};
use crate::ddl::is_builtin;
use crate::dump::{column_default, identity_statement, search_path_list};
use crate::syntax::scan::{Piece, pieces};
use crate::syntax::schema_tree::Schema;
use crate::syntax::tree::Statement;
use crate::syntax::{Word, parse_statement, split, words};

const IDENTITY: &str = " AS IDENTITY (SEQUENCE NAME ";

/// A record's statement, in a form that today's parser takes. One that it takes already is left alone.
pub fn mend_statement(kind: &str, statement: &str) -> String {
    let parses = |one: &crate::Statement| one.command != Command::Engine || parse_statement(one.text).is_ok();
    let is_sound = |text: &str| split(text).is_ok_and(|all| all.iter().all(parses));
    let mut mended = statement.to_owned();
    if is_sound(&mended) {
        return mended;
    }
    let with_path = match kind {
        "view" => requote_search_path(statement, "SET LOCAL search_path = ", "; CREATE VIEW "),
        "function" => requote_search_path(statement, " SET search_path = ", " LANGUAGE "),
        _ => None,
    };
    mended = quote_words(&with_path.unwrap_or(mended), &["system_user"]);
    if kind == "table" {
        mended = bracket_defaults(&mended);
    }
    // The other words are names only in some places, and `json` is a type too.
    if is_sound(&mended) { mended } else { quote_words(&mended, &NEWER_KEYWORDS) }
}

/// The name of a table or a column.
pub fn mend_name(name: &str) -> String {
    quote_words(name, &NEWER_KEYWORDS)
}

/// The statements of all the sequences, given those of the tables. It was not written which type an identity's sequence has,
/// nor which of two that one column owns is its identity's, and one could be owned by a column that had been dropped.
///
/// Returns a line for each identity whose sequence had to be guessed.
pub fn mend_sequences(sequences: &mut [&mut String], tables: &[&str]) -> Vec<String> {
    let mut doubts = Vec::new();
    let identities: Vec<_> = sequences.iter().map(|statement| Identity::of(statement)).collect();
    for (statement, identity) in sequences.iter_mut().zip(&identities) {
        let Some(identity) = identity else {
            if statement.contains(".\"........pg.dropped.") {
                statement.truncate(statement.find(" OWNED BY ").unwrap_or(statement.len()));
            }
            continue;
        };
        let Identity { table, column, name, options, .. } = identity;
        let rivals = identities.iter().flatten().filter(|other| (&other.table, &other.column) == (table, column));
        let own = rivals.max_by_key(|rival| (rival.has_made_up_name(), &rival.name));
        let bounds = [identity.option("MINVALUE"), identity.option("MAXVALUE")];
        let fits = |max: i64| bounds.iter().all(|bound| (-max - 1..=max).contains(bound));
        let types = [("smallint", i16::MAX.into()), ("integer", i32::MAX.into()), ("bigint", i64::MAX)];
        let of_column = identity.column_type(tables).unwrap_or_default();
        let wide_enough = types.iter().skip_while(|(of, _)| *of != of_column).find(|(_, max)| fits(*max));
        let of = wide_enough.map_or("bigint", |(of, _)| of);
        if let Some(own) = own.map(|own| &own.name).filter(|own| *own != name) {
            doubts.push(format!("identity {table}.{column}: it now draws from {own}, and may have drawn from {name}"));
            **statement = format!("CREATE SEQUENCE {name} AS {of} {options} OWNED BY {table}.{column}");
        } else if of != of_column {
            **statement = identity_statement(&identity.head, name, Some(of), identity.option("INCREMENT"), options);
        }
    }
    doubts
}

/// The default of a function's argument was looked up under each caller's search path, and so could name an object of any schema
/// without saying which. This gives each statement a path under which those are found. `relations` names the tables and sequences.
///
/// Returns a line for each name that more than one schema has.
pub fn mend_argument_defaults(functions: &mut [&mut String], relations: &[&str]) -> Vec<String> {
    let parse = |statement: &str| match parse_statement(statement) {
        Ok(Statement::Schema(Schema::CreateFunction(function))) => Some(function),
        _ => None,
    };
    let parsed: Vec<_> = functions.iter().map(|statement| parse(statement)).collect();
    let function_names: Vec<_> = parsed.iter().flatten().map(|function| function.name.clone()).collect();
    let relation_names: Vec<_> = relations.iter().filter_map(|name| parse_name(name).ok()).collect();
    let mut doubts = Vec::new();
    for (statement, function) in functions.iter_mut().zip(&parsed) {
        let Some(function) = function else { continue };
        let (own_schema, mut path) = (function.name.qualifier.as_deref().unwrap_or(PUBLIC), Vec::new());
        for (name, is_call) in function.arguments.iter().flat_map(|it| &it.default).flat_map(|it| bare_names(it)) {
            let named = if is_call { &function_names } else { &relation_names }.iter().filter(|it| it.name == name);
            let mut schemas = BTreeSet::from_iter(named.map(|it| it.qualifier.as_deref().unwrap_or(PUBLIC)));
            schemas.extend((is_call && is_builtin(&name)).then_some("pg_catalog"));
            let usual = ["pg_catalog", PUBLIC].into_iter().find(|schema| schemas.contains(schema));
            let other = schemas.get(own_schema).or(schemas.first()).filter(|_| usual.is_none());
            path.extend(other.map(|schema| quoted(schema)));
            if schemas.iter().any(|schema| !["pg_catalog", PUBLIC].contains(schema)) && schemas.len() > 1 {
                let (function, schemas) = (&function.name, Vec::from_iter(schemas).join(", "));
                doubts.push(format!("function {function}: a default names {name}, which each of {schemas} has"));
            }
        }
        if !path.is_empty() {
            **statement = format!("SET LOCAL search_path = public, {}; {statement}", path.join(", "));
        }
    }
    doubts
}

/// The functions and the relations that an expression names without a schema, each with whether it is a function.
fn bare_names(source: &str) -> Vec<(String, bool)> {
    let words = words(source).unwrap_or_default();
    let takes_relation = |word: &Word| ["nextval", "currval", "setval", "regclass"].iter().any(|name| word.is(name));
    let may_name_relation = words.iter().any(|(_, word)| takes_relation(word));
    let bare_name = |(at, (_, word)): (usize, &(Range<usize>, Word))| match word {
        Word::Name(name) if words.get(at.wrapping_sub(1)).is_none_or(|(_, before)| *before != Word::Dot) => {
            words.get(at + 1).filter(|(next, _)| source[next.start..].starts_with('(')).map(|_| (name.clone(), true))
        }
        Word::String(text) if may_name_relation => {
            parse_name(text).ok().filter(|name| name.qualifier.is_none()).map(|name| (name.name, false))
        }
        _ => None,
    };
    words.iter().enumerate().filter_map(bare_name).collect()
}

/// The parts of `ALTER TABLE table ALTER column ADD GENERATED ... AS IDENTITY (SEQUENCE NAME name options)`.
struct Identity {
    /// Up to `AS IDENTITY`.
    head: String,
    table: String,
    column: String,
    name: String,
    options: String,
}

impl Identity {
    fn of(statement: &str) -> Option<Self> {
        let (head, rest) = statement.rsplit_once(IDENTITY)?;
        let (table, column) =
            head.strip_prefix("ALTER TABLE ")?.rsplit_once(" ADD GENERATED ")?.0.split_once(" ALTER ")?;
        let (name, options) = rest.strip_suffix(')')?.split_at(rest.rfind(" START ")?);
        let [head, table, column, name, options] = [head, table, column, name, options.trim()].map(str::to_owned);
        Some(Self { head, table, column, name, options })
    }

    fn option(&self, word: &str) -> i64 {
        self.options.split(' ').skip_while(|it| *it != word).nth(1).and_then(|it| it.parse().ok()).unwrap_or(1)
    }

    /// Such as `orders_id_seq`. An identity that took the place of a `serial` has a number after that, and wins.
    fn has_made_up_name(&self) -> bool {
        let own = |name: &str| parse_name(name).map(|name| own_name(&name.name).to_owned()).unwrap_or_default();
        own(&self.name).starts_with(&format!("{}_{}_seq", own(&self.table), own(&self.column)))
    }

    fn column_type(&self, tables: &[&str]) -> Option<String> {
        let (name, column) = (parse_name(&self.table).ok()?, parse_name(&self.column).ok()?.name);
        tables.iter().filter(|statement| statement.contains(&self.column)).find_map(|statement| {
            let Statement::Schema(Schema::CreateTable(table)) = parse_statement(statement).ok()? else { return None };
            let schema = table.name.qualifier.as_deref().unwrap_or("public");
            let is_it = table.name.name == name.name && Some(schema) == name.qualifier.as_deref();
            let column = table.columns.iter().find(|it| is_it && it.name == column)?;
            Some(resolve_type(&column.type_name).ok()?.0.to_string())
        })
    }
}

fn requote_search_path(statement: &str, before: &str, after: &str) -> Option<String> {
    let (head, rest) = statement.split_once(before)?;
    let (path, tail) = rest.split_once(after)?;
    Some(format!("{head}{before}{}{after}{tail}", search_path_list(path)))
}

fn quote_words(text: &str, words: &[&str]) -> String {
    let piece = |(_, range): (Piece, Range<usize>)| match &text[range] {
        word if words.contains(&word) => format!("\"{word}\""),
        other => other.to_owned(),
    };
    pieces(text).map(piece).collect()
}

/// A default was the last thing in its column's definition.
fn bracket_defaults(statement: &str) -> String {
    let (mut mended, mut depth, mut default) = (String::new(), 0, None);
    for (piece, range) in pieces(statement) {
        if depth == 1
            && matches!(piece, Piece::Symbol(b',' | b')'))
            && let Some(start) = default.take()
        {
            let source = mended.split_off(start);
            mended += &format!(" {}", column_default(source.trim()));
        }
        match piece {
            Piece::Symbol(b'(' | b'[') => depth += 1,
            Piece::Symbol(b')' | b']') => depth -= 1,
            _ => {}
        }
        mended += &statement[range.clone()];
        if depth == 1 && &statement[range] == "DEFAULT" {
            default.get_or_insert(mended.len());
        }
    }
    mended
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_the_parser_no_longer_takes_is_mended_and_the_rest_is_left_alone() {
        for (kind, old, new) in [
            (
                "table",
                "CREATE TABLE t (a int DEFAULT 1, b boolean DEFAULT ARRAY[1, 2] IS NULL, system_user json DEFAULT '1')",
                "CREATE TABLE t (a int DEFAULT 1, b boolean DEFAULT (ARRAY[1, 2] IS NULL), \"system_user\" json DEFAULT '1')",
            ),
            ("index", "CREATE INDEX i ON t (system_user)", "CREATE INDEX i ON t (\"system_user\")"),
            (
                "view",
                "SET LOCAL search_path = \"\", public; CREATE VIEW public.v (a) AS SELECT 1",
                "SET LOCAL search_path = '', public; CREATE VIEW public.v (a) AS SELECT 1",
            ),
            (
                "function",
                "CREATE FUNCTION f(json_value text) RETURNS int SET search_path = \"\" LANGUAGE sql AS 'SELECT 1'",
                "CREATE FUNCTION f(\"json_value\" text) RETURNS int SET search_path = '' LANGUAGE sql AS 'SELECT 1'",
            ),
        ] {
            assert_eq!(mend_statement(kind, old), new);
            assert_eq!(mend_statement(kind, new), new);
        }
    }
}
