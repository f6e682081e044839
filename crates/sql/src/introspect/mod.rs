//! Answers the catalog queries behind psql's `\d`, `\dt`, `\di`, `\df`, `\du`, `\dn` and `\l`, and behind its Tab key.
//!
//! There is no `pg_catalog` to run them on. Instead a query is cut into its clauses: FROM picks a [`Topic`], and each
//! output and each condition must be one that the topic knows. psql's versions mostly choose among the same outputs, so
//! this fits more than one of them. A query with any unknown part is not recognised, and is refused like any other on a
//! system table: it is never given an answer to a question that it did not ask.

mod clauses;
mod dump;
mod records;
mod topics;

use clauses::{Clauses, Output};
pub use dump::TableParts;
use regex_lite::{Regex, RegexBuilder};
use tidemark_base::Access;
use tidemark_value::{Type, Value};
use topics::{TOPICS, Topic};

use crate::compile::Compiled;
use crate::error::Result;
use crate::plan::{Action, Unit};
use crate::syntax::Cursor;
use crate::{Column, Description};

/// psql's longest has under 2,000.
const QUERY_BYTES_MAX: usize = 8192;
/// How each query for the Tab key ends.
const COMPLETION_LIMIT: &str = "\nLIMIT 1000";
const PATTERN_BYTES_MAX: usize = 64 << 10;
/// In units of [`Access::spend`].
const COST_OF_A_TEST: u32 = 100;

pub struct Introspection {
    topic: &'static Topic,
    outputs: Vec<Field>,
    conditions: Vec<(Field, Test)>,
}

#[derive(Clone, Copy)]
enum Field {
    /// Its place in each of the topic's records.
    Varying(usize),
    Fixed(Option<&'static str>),
    Founder,
}

enum Test {
    OneOf(Vec<String>),
    Matches(Regex),
    StartsWith(String),
}

/// Gives nothing unless `text` is recognised. The columns of the answer are all text.
pub fn compile(text: &str) -> Option<Compiled> {
    if text == dump::QUERY {
        return Some(dump::compile());
    }
    if text.len() > QUERY_BYTES_MAX || !text.contains("FROM pg_catalog.pg_") {
        return None;
    }
    let completion = text.strip_suffix(COMPLETION_LIMIT).filter(|rest| rest.contains(" LIKE "));
    // After the names, the Tab key asks for schemas, of which `public` is not worth offering.
    let clauses = Clauses::of(completion.and_then(|rest| rest.split("\nUNION ALL\n").next()).unwrap_or(text))?;
    let asks_for = |(first, from): &(&str, &str)| clauses.outputs[0].source == *first && clauses.from.starts_with(from);
    // An error would abort the transaction in which the key was pressed, so what is not known gets no suggestions.
    let offers_nothing = completion.is_some() && topics::COMPLETION_SIGNS.iter().any(|sign| text.contains(sign));
    let nothing = Introspection { topic: &topics::NOTHING, outputs: Vec::new(), conditions: Vec::new() };
    let known = TOPICS.iter().find_map(|topic| Introspection::about(topic, &clauses));
    let introspection = known.or((offers_nothing || topics::ABSENT.iter().any(asks_for)).then_some(nothing))?;
    let description =
        Description::of_query(clauses.outputs.iter().map(|output| Column::new(output.name(), Type::Text)).collect());
    let unit = Unit { bytes: 2 * text.len() + introspection.conditions.len() * PATTERN_BYTES_MAX, ..Unit::default() };
    Some(Compiled { action: Action::Introspect(introspection), description, unit })
}

impl Introspection {
    pub fn answer(&self, founder: &str, access: &mut dyn Access) -> Result<Vec<Vec<Value>>> {
        let mut rows = Vec::new();
        for record in (self.topic.records)(founder, access)? {
            access.spend(COST_OF_A_TEST * (1 + self.conditions.len() as u32))?;
            let value = |field: &Field| match *field {
                Field::Varying(place) => record[place].as_deref(),
                Field::Fixed(text) => text,
                Field::Founder => Some(founder),
            };
            if self.conditions.iter().all(|(field, test)| value(field).is_some_and(|text| test.passes(text))) {
                rows.push(self.outputs.iter().map(|field| value(field).map_or(Value::Null, Value::text)).collect());
            }
        }
        Ok(rows)
    }

    fn about(topic: &'static Topic, clauses: &Clauses) -> Option<Self> {
        let from = topic.joins.iter().fold(clauses.from.clone(), |from, join| from.replace(join, ""));
        if from != topic.from
            || clauses.has_more
            || clauses.order.as_ref().is_some_and(|by| !topic.orders.contains(&&**by))
        {
            return None;
        }
        let output = |output: &Output| topic.field(&output.source).or_else(|| topic.field(output.alias.as_ref()?));
        let conditions = clauses.conditions.iter().filter(|condition| !topic.truths.contains(&condition.as_str()));
        Some(Self {
            topic,
            outputs: clauses.outputs.iter().map(output).collect::<Option<_>>()?,
            conditions: conditions.map(|text| condition(topic, text)).collect::<Option<_>>()?,
        })
    }
}

impl Test {
    fn passes(&self, text: &str) -> bool {
        match self {
            Self::OneOf(choices) => choices.iter().any(|choice| choice == text),
            Self::Matches(pattern) => pattern.is_match(text),
            Self::StartsWith(prefix) => text.starts_with(prefix),
        }
    }
}

fn condition(topic: &Topic, text: &str) -> Option<(Field, Test)> {
    let (subject, rest) = text.split_once(' ')?;
    let (operator, operand) = rest.split_once(' ')?;
    let string = |cursor: &mut Cursor| cursor.string().ok_or_else(|| cursor.unexpected());
    let test = match operator {
        "=" => Test::OneOf(vec![Cursor::read(operand, string).ok()?]),
        "IN" => {
            Test::OneOf(Cursor::read(operand.strip_prefix('(')?.strip_suffix(')')?, |cursor| cursor.list(string)).ok()?)
        }
        "LIKE" => Test::StartsWith(prefix_of(&Cursor::read(operand, string).ok()?)?),
        "~" | "OPERATOR(~)" => {
            let pattern = Cursor::read(operand.trim_end_matches(" COLLATE default"), string).ok()?;
            Test::Matches(RegexBuilder::new(&pattern).size_limit(PATTERN_BYTES_MAX).build().ok()?)
        }
        _ => return None,
    };
    Some((topic.field(subject.strip_prefix('(').and_then(|rest| rest.strip_suffix(')')).unwrap_or(subject))?, test))
}

/// What a `LIKE` pattern has before its `%`, if that is its last character and its only wildcard.
fn prefix_of(pattern: &str) -> Option<String> {
    let prefix = pattern.strip_suffix('%')?;
    (!prefix.replace("\\_", "").contains(['%', '_', '\\'])).then(|| prefix.replace("\\_", "_"))
}
