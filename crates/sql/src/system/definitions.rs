//! Objects as the SQL that defines them, in the forms that `pg_get_indexdef` and its kin have. Tools take these apart with patterns.
//!
//! PostgreSQL keeps an expression as a tree, and prints it with every cast and parenthesis. We keep its text, and show that.
//! Only a default that is a literal or a keyword is brought into PostgreSQL's form, since tools read those for their values.

use std::collections::HashMap;

use tidemark_value::{Modifier, Type, Value, Zone, wire};

use super::names::{full_name, relation_name, type_name};
use super::objects::{Constraint, Index, Objects, Relation, Routine};
use crate::catalog::{
    Argument, ColumnStyle, Function, IndexForm, Language, PUBLIC, identifiers, literal, parse_name, quoted,
};
use crate::syntax::scan::{self, Piece};

const KEYWORDS: [&str; 7] =
    ["CURRENT_TIMESTAMP", "CURRENT_DATE", "CURRENT_USER", "LOCALTIMESTAMP", "LOCALTIME", "true", "false"];
/// A longer literal is shown as it was written, since reading it is not paid for.
const LITERAL_BYTES_MAX: usize = 1024;

/// The default `source` of a column of type `of`.
pub fn default_text(source: &str, of: Type) -> String {
    if let Some(keyword) = KEYWORDS.iter().find(|keyword| keyword.eq_ignore_ascii_case(source)) {
        return (*keyword).to_owned();
    }
    let is_one_string = scan::pieces(source).count() == 1 && source.starts_with('\'');
    let literal = match source.strip_prefix('\'').and_then(|rest| rest.strip_suffix('\'')) {
        _ if source.len() > LITERAL_BYTES_MAX => None,
        Some(inside) if is_one_string => {
            Zone::UTC.apply(|| wire::read_text(of, &inside.replace("''", "'"))).ok().map(|value| (value, of))
        }
        _ if source.starts_with(|first| matches!(first, '0'..='9' | '-' | '.')) => {
            wire::read_number_literal(source).ok()
        }
        _ => None,
    };
    match literal {
        None => source.to_owned(),
        Some((Value::Bool(truth), _)) => truth.to_string(),
        Some((Value::Int(number @ 0..), Type::Int4)) => number.to_string(),
        Some((number, Type::Numeric))
            if let text = number.to_string()
                && text.contains('.')
                && !text.starts_with('-') =>
        {
            text
        }
        Some((value, of)) => format!("'{}'::{}", value.to_string().replace('\'', "''"), Modifier::None.describe(of)),
    }
}

/// The numbers of the columns whose names occur in an expression, each once.
pub fn columns_mentioned(source: &str, table: &Relation) -> Vec<i32> {
    let mut unseen: HashMap<_, _> = table.columns.iter().map(|column| (column.name.as_str(), column.number)).collect();
    let words = scan::pieces(source).filter(|(piece, _)| *piece == Piece::Atom);
    words.filter_map(|(_, range)| unseen.remove(identifiers(&source[range], '.')?.last()?.as_str())).collect()
}

/// The OIDs of the relations that a stored text names in strings, as in `nextval('a')`, `pg_table_size('a')` and `'a'::regclass`.
pub fn relations_in_strings(objects: &Objects, source: &str) -> Vec<u32> {
    let pieces = Vec::from_iter(scan::pieces(source).map(|(_, range)| &source[range]));
    let has_cast = mentions(source, "regclass");
    let takes_relation = |function: &str| function.ends_with("val") || function.starts_with("pg_");
    let relation = |(at, piece): (usize, &&str)| {
        let text = piece.strip_prefix('\'')?.strip_suffix('\'')?;
        let is_argument = matches!(pieces[..at], [.., function, "("] if takes_relation(&function.to_ascii_lowercase()));
        let name = (has_cast || is_argument).then(|| parse_name(&text.replace("''", "'")))?.ok()?;
        let schema = objects.schema_named(name.qualifier.as_deref().unwrap_or(PUBLIC))?;
        objects.relation_named(Some(schema), &name.name).map(|it| it.oid)
    };
    pieces.iter().enumerate().filter_map(relation).collect()
}

/// The names that stand before a parenthesis, without their schemas.
pub fn names_called(source: &str) -> impl Iterator<Item = String> {
    let pairs = scan::pieces(source).zip(scan::pieces(source).skip(1));
    let calls = pairs.filter(|((name, _), (next, _))| *name == Piece::Atom && *next == Piece::Symbol(b'('));
    calls.filter_map(|((_, range), _)| identifiers(&source[range], '.')?.pop())
}

/// Whether `name` is one of the words of `source`.
pub fn mentions(source: &str, name: &str) -> bool {
    let mut words = scan::pieces(source).filter(|(piece, _)| *piece == Piece::Atom);
    words.any(|(_, range)| identifiers(&source[range], '.').is_some_and(|parts| parts.iter().any(|part| part == name)))
}

/// If it is `pretty`, the table's schema is left out where it can be.
pub fn index(objects: &Objects, relation: &Relation, index: &Index, is_pretty: bool) -> Option<String> {
    let (table, unique) = (objects.relation(index.table)?, if index.is_unique { "UNIQUE " } else { "" });
    let on = if is_pretty { relation_name(objects, table) } else { full_name(objects, table.schema, &table.name) };
    let keys = (0..index.key_count).filter_map(|at| index_column(relation, index, at, is_pretty));
    let predicate = index.predicate.as_ref().map(|source| expression(source, is_pretty));
    Some(format!(
        "CREATE {unique}INDEX {} ON {on} USING btree ({}){}",
        quoted(&relation.name),
        ColumnStyle::list(keys, &index.styles),
        IndexForm::clauses(included(relation, index), predicate.as_deref())
    ))
}

/// The one at this place, as `CREATE INDEX` has it.
pub fn index_column(relation: &Relation, index: &Index, at: usize, is_pretty: bool) -> Option<String> {
    if *index.columns.get(at)? != 0 {
        return Some(quoted(&relation.columns[at].name));
    }
    let source = &index.expressions[index.columns[..at].iter().filter(|&&number| number == 0).count()];
    Some(if is_call(source) { source.clone() } else { format!("({})", expression(source, is_pretty)) })
}

/// What `pg_index.indexprs` has.
pub fn index_expressions(index: &Index) -> Option<String> {
    (!index.expressions.is_empty()).then(|| Vec::from_iter(index.expressions.iter().map(|it| shown(it))).join(", "))
}

/// An expression that gives a stored value.
pub fn shown(source: &str) -> String {
    if is_call(source) { source.to_owned() } else { expression(source, false) }
}

fn included<'index>(relation: &'index Relation, index: &Index) -> impl Iterator<Item = &'index str> {
    relation.columns[index.key_count..].iter().map(|column| column.name.as_str())
}

/// Whether it is only a name and its arguments, which needs no parentheses in an index.
fn is_call(source: &str) -> bool {
    source.split_once('(').is_some_and(|(name, _)| {
        let arguments = &source[name.len()..];
        name.starts_with(|first: char| first.is_ascii_alphabetic())
            && name.chars().all(|letter| letter.is_ascii_alphanumeric() || letter == '_')
            && !name.eq_ignore_ascii_case("not")
            && expression(arguments, false) == arguments
    })
}

pub fn constraint(objects: &Objects, constraint: &Constraint, is_pretty: bool) -> Option<String> {
    let columns = objects.relation(constraint.table).map(|table| list(table, &constraint.columns)).unwrap_or_default();
    let text = match (&constraint.check, &constraint.foreign) {
        (Some(source), _) => format!("CHECK ({})", expression(source, is_pretty)),
        (_, Some(foreign)) => {
            let table = objects.relation(foreign.table)?;
            let target = format!("{}({})", relation_name(objects, table), list(table, &foreign.columns));
            let set = foreign.set_on_delete.as_ref().zip(objects.relation(constraint.table));
            let clauses = foreign.rules.clauses(set.map(|(columns, child)| list(child, columns)));
            format!("FOREIGN KEY ({columns}) REFERENCES {target}{clauses}")
        }
        _ => {
            let index = objects.relation(constraint.index).and_then(|it| Some(included(it, it.index.as_ref()?)));
            let include = IndexForm::clauses(index.into_iter().flatten(), None);
            format!("{} ({columns}){include}", constraint_kind(constraint))
        }
    };
    Some(text + if constraint.is_not_valid { " NOT VALID" } else { "" })
}

/// In parentheses unless it is `pretty`. One that came from `pg_dump` has them already.
pub fn expression(source: &str, is_pretty: bool) -> String {
    let mut depth = 0;
    let mut outermost = scan::pieces(source).filter(|(piece, _)| {
        depth -= i32::from(*piece == Piece::Symbol(b')'));
        let is_outermost = depth == 0;
        depth += i32::from(*piece == Piece::Symbol(b'('));
        is_outermost
    });
    let is_enclosed = source.starts_with('(') && outermost.nth(2).is_none();
    match (is_enclosed, is_pretty) {
        (true, true) => source[1..source.len() - 1].trim().to_owned(),
        (false, false) => format!("({source})"),
        _ => source.to_owned(),
    }
}

pub fn constraint_kind(constraint: &Constraint) -> &'static str {
    match constraint.kind {
        'p' => "PRIMARY KEY",
        'u' => "UNIQUE",
        'f' => "FOREIGN KEY",
        _ => "CHECK",
    }
}

pub fn trigger(objects: &Objects, oid: u32, is_pretty: bool) -> Option<String> {
    let found = objects.triggers.iter().find(|it| it.oid == oid)?;
    let (table, function) = (objects.relation(found.table)?, objects.routine(found.function)?);
    let on = if is_pretty { relation_name(objects, table) } else { full_name(objects, table.schema, &table.name) };
    let columns = Vec::from_iter(found.columns.iter().filter_map(|&number| Some(table.column(number)?.name.as_str())));
    Some(found.trigger.definition(&columns, (&on, &super::names::routine_name(objects, function, false))))
}

pub fn view(relation: &Relation) -> Option<String> {
    relation.query.as_ref().map(|query| format!(" {query};"))
}

pub fn function(objects: &Objects, routine: &Routine) -> String {
    let Routine { function, .. } = routine;
    let traits = [
        (!function.volatile, if function.is_immutable { " IMMUTABLE" } else { " STABLE" }),
        (function.strict, " STRICT"),
        (function.is_definer, " SECURITY DEFINER"),
    ];
    let traits: String = traits.into_iter().filter_map(|(has, word)| has.then_some(word)).collect();
    let setting = function.search_path.as_ref().map(|path| {
        let schemas = Vec::from_iter(identifiers(path, ',').unwrap_or_default().iter().map(|schema| literal(schema)));
        format!(" SET search_path TO {}\n", if schemas.is_empty() { "''".to_owned() } else { schemas.join(", ") })
    });
    let mut quote = format!("${}", function.kind().to_lowercase());
    while function.body.contains(&quote) {
        quote += &"x".repeat(quote.len());
    }
    format!(
        "CREATE OR REPLACE {} {}({})\n{} LANGUAGE {}\n{traits}{}{}AS {quote}${}{quote}$\n",
        function.kind(),
        full_name(objects, routine.schema, &routine.name),
        arguments(function, true),
        result(objects, routine).map_or(String::new(), |result| format!(" RETURNS {result}\n")),
        language(function),
        if traits.is_empty() { "" } else { "\n" },
        setting.unwrap_or_default(),
        function.body,
    )
}

pub fn arguments(function: &Function, with_defaults: bool) -> String {
    let shown = |one: &Argument| {
        let default = one.default.as_ref().filter(|_| with_defaults).map(|source| default_text(source, one.of));
        let mode = if function.is_procedure && !one.output { "IN " } else { "" };
        mode.to_owned() + &argument(&Argument { default, ..one.clone() })
    };
    function.arguments.iter().map(shown).collect::<Vec<_>>().join(", ")
}

pub fn argument(argument: &Argument) -> String {
    let mode = match (argument.input, argument.output) {
        (true, true) => "INOUT ",
        (false, _) => "OUT ",
        (true, false) => "",
    };
    let name = argument.name.as_ref().map_or(String::new(), |name| format!("{} ", quoted(name)));
    let default = argument.default.as_ref().map_or(String::new(), |source| format!(" DEFAULT {source}"));
    format!(
        "{mode}{name}{}{default}",
        argument.domain.map_or_else(|| argument.of.to_string(), |it| it.describe(argument.of))
    )
}

/// A procedure has none.
pub fn result(objects: &Objects, routine: &Routine) -> Option<String> {
    let set_of = if routine.function.returns_set { "SETOF " } else { "" };
    (!routine.function.is_procedure)
        .then(|| format!("{set_of}{}", type_name(objects, routine.result, None).unwrap_or_default()))
}

pub fn language(function: &Function) -> &'static str {
    if function.language == Language::Sql { "sql" } else { "plpgsql" }
}

fn list(table: &Relation, numbers: &[i32]) -> String {
    numbers.iter().filter_map(|&number| Some(quoted(&table.column(number)?.name))).collect::<Vec<_>>().join(", ")
}
