//! Sends each commit to PostgreSQL, message for message, and compares the answers and the rows that it changes.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};
use serde_json::Value as Json;

use super::errors::Refusal;
use super::postgres::Postgres;
use super::{Anomalies, Commit};
use crate::feed::{Change, Feeds};
use crate::history::Outcome;
use crate::layout::TABLES;
use crate::script::{Action, DRAWN, Position, Request, Statement, Value};
use crate::wire::{Connection, Reply, Response};
use crate::workload::SCHEMA;

/// A table's name, and the values of a primary key.
type RowName = (String, String);

pub fn replay(commits: &[Commit], refusals: Vec<Refusal>, feeds: &Feeds, anomalies: &mut Anomalies) -> Result<()> {
    let server = Postgres::start()?;
    let mut connection = server.connect()?;
    prepare(&mut connection, feeds).context("cannot prepare PostgreSQL")?;
    let mut unexplained: HashMap<&Position, Vec<(&str, &Change)>> = HashMap::new();
    for ((table, _), feed) in feeds {
        feed.iter().for_each(|change| unexplained.entry(&change.position).or_default().push((table, change)));
    }

    let (mut last_write, mut refusals, mut in_window) = ("", refusals.into_iter().peekable(), Vec::new());
    for (index, commit) in commits.iter().enumerate() {
        let expected = run(&mut connection, &commit.record.request, last_write)?;
        let in_feed = commit.has_written.then(|| unexplained.remove(commit.position)).flatten().unwrap_or_default();
        compare(commit, &in_feed, &expected, anomalies)?;
        if !commit.has_written {
            continue;
        }
        last_write = commit.position;
        in_window.extend(std::iter::from_fn(|| refusals.next_if(|refusal| *refusal.window.start() <= index)));
        for refusal in std::mem::take(&mut in_window) {
            connection.rows("BEGIN")?;
            let error = match run(&mut connection, &refusal.record.request, last_write)?.error {
                None => connection.query("SET CONSTRAINTS ALL IMMEDIATE")?.error,
                error => error,
            };
            connection.rows("ROLLBACK")?;
            match error.is_some_and(|error| error.code == refusal.code) {
                true => {}
                false if index < *refusal.window.end() => in_window.push(refusal),
                false => anomalies.add("an error that PostgreSQL does not give", refusal.record),
            }
        }
    }
    for changes in unexplained.values() {
        anomalies.add("the feed has changes that no request made", format_args!("{changes:?}"));
    }
    Ok(())
}

fn compare(commit: &Commit, in_feed: &[(&str, &Change)], expected: &Response, anomalies: &mut Anomalies) -> Result<()> {
    let record = commit.record;
    if let Some(error) = &expected.error {
        let case = format_args!("{record}\n    PostgreSQL: {} {}", error.code, error.message);
        anomalies.add("PostgreSQL refuses a request that committed", case);
        return Ok(());
    }
    for attempt in &record.attempts {
        if let Outcome::Committed { replies, .. } = &attempt.outcome
            && let Some(difference) = compare_replies(&record.request, replies, &expected.replies)
        {
            anomalies.add("an answer differs from PostgreSQL's", format_args!("{record}\n    {difference}"));
        }
    }
    if let Some(difference) = compare_changes(in_feed, &not_rolled_back(&record.request, &expected.information))? {
        let case = format_args!("{record}\n    replayed at {}: {difference}", commit.position);
        anomalies.add("the rows changed differ from PostgreSQL's", case);
    }
    Ok(())
}

fn prepare(connection: &mut Connection, feeds: &Feeds) -> Result<()> {
    connection.rows(SCHEMA)?;
    connection.rows(include_str!("reference.sql"))?;
    for table in TABLES.iter().filter(|table| table.is_stamped) {
        let events = format!("AFTER INSERT OR UPDATE OR DELETE ON {}", table.name);
        connection.rows(&format!("CREATE TRIGGER report {events} FOR EACH ROW EXECUTE FUNCTION report_change()"))?;
    }
    for ((table, owner), feed) in feeds.iter().filter(|(_, feed)| !feed.is_empty()) {
        let row = |(change, seq): (&Change, i64)| -> Vec<Value> {
            let [position, op, new_row] = [change.position.clone(), change.op.clone(), change.new_row.to_string()];
            vec![(*table).into(), owner.clone().into(), seq.into(), position.into(), op.into(), new_row.into()]
        };
        let copy_rows = feed.iter().zip(1..).map(row).collect();
        let copy = Statement { copy_rows, ..Statement::plain("COPY tidemark.feed FROM STDIN (FORMAT csv)") };
        let mut response = Response::default();
        connection.exchange(&[Action::Query(vec![copy])], &mut response)?;
        ensure!(response.error.is_none(), "{:?}", response.error);
    }
    connection.rows("ANALYZE tidemark.feed")?;
    Ok(())
}

fn run(connection: &mut Connection, request: &Request, last_write: &str) -> Result<Response> {
    if request.statements().any(|statement| statement.text.contains("tidemark.changes")) {
        connection.rows(&format!("SET replay.last_write = '{last_write}'"))?;
    }
    let mut response = Response::default();
    for exchange in &request.exchanges {
        connection.exchange(exchange, &mut response)?;
        if response.error.is_some() {
            connection.rows("ROLLBACK")?;
            break;
        }
    }
    Ok(response)
}

/// Describes the first difference, if there is one.
fn compare_replies(request: &Request, actual: &[Reply], expected: &[Reply]) -> Option<String> {
    let [mut actual, mut expected] = [actual, expected].map(<[Reply]>::to_vec);
    for replies in [&mut actual, &mut expected] {
        for reply in replies.iter_mut() {
            let Reply::Row(row) = reply else { continue };
            row.iter_mut().flatten().filter(|value| value.starts_with(DRAWN)).for_each(String::clear);
        }
        // The protocol lets a notice come at any point, so only their order among themselves counts.
        replies.sort_by_key(|reply| matches!(reply, Reply::Notice(_)));
        if request.statements().any(|statement| statement.is_unordered) {
            replies.split_mut(|reply| !matches!(reply, Reply::Row(_))).for_each(<[Reply]>::sort);
        }
    }
    let at = (0..actual.len().max(expected.len())).find(|&at| actual.get(at) != expected.get(at))?;
    let completed = actual[..at].iter().filter(|reply| matches!(reply, Reply::Complete(_))).count();
    let [actual, expected] = [&actual, &expected].map(|replies| &replies[at..replies.len().min(at + 2)]);
    Some(format!("after {completed} completed statements, Tidemark gave {actual:?}\n    and PostgreSQL {expected:?}"))
}

/// The trigger also reports changes that ROLLBACK TO takes back later.
fn not_rolled_back<'a>(request: &Request, information: &'a [String]) -> Vec<&'a str> {
    let mut names = request.statements().filter_map(|statement| {
        statement.text.strip_prefix("SAVEPOINT ").or(statement.text.strip_prefix("ROLLBACK TO "))
    });
    let (mut kept, mut savepoints) = (Vec::new(), HashMap::new());
    for message in information {
        match message.as_str() {
            "SAVEPOINT" => drop(savepoints.insert(names.next(), kept.len())),
            "ROLLBACK" => kept.truncate(savepoints[&names.next()]),
            change => kept.push(change),
        }
    }
    kept
}

/// Compares only what a transaction leaves behind, since the feed need not show the steps on the way to it.
fn compare_changes(in_feed: &[(&str, &Change)], reported: &[&str]) -> Result<Option<String>> {
    // Each row that PostgreSQL touched, as it was before the transaction and as it is after it.
    let mut expected: BTreeMap<RowName, (Json, Json)> = BTreeMap::new();
    for message in reported {
        let change: Json = message.strip_prefix("change: ").context("an INFO that is not the trigger's")?.parse()?;
        let table = change["table"].as_str().unwrap_or_default();
        if !change["old"].is_null() {
            let row = expected.entry(row_name(table, &change["old"]));
            row.or_insert((change["old"].clone(), Json::Null)).1 = Json::Null;
        }
        if !change["new"].is_null() {
            expected.entry(row_name(table, &change["new"])).or_default().1 = change["new"].clone();
        }
    }
    let mut actual: BTreeMap<RowName, Json> =
        expected.iter().map(|(name, row)| (name.clone(), row.0.clone())).collect();
    for (table, change) in in_feed {
        let Some(row) = actual.get_mut(&row_name(table, &change.key)) else {
            return Ok(Some(format!("only the feed of {table} has {change:?}")));
        };
        let op = match (row.is_null(), change.new_row.is_null()) {
            (true, _) => "insert",
            (false, false) => "update",
            (false, true) => "delete",
        };
        if change.op != op {
            return Ok(Some(format!("the feed of {table} has {change:?}, for a row that was {row}")));
        }
        *row = change.new_row.clone();
    }
    let mut rows = expected.iter().zip(actual.values());
    let difference = rows.find(|((_, (_, expected)), actual)| !is_same_row(actual, expected));
    Ok(difference.map(|((name, (_, expected)), actual)| {
        format!("{name:?} is {actual} by the feed, and {expected} in PostgreSQL")
    }))
}

fn row_name(table: &str, row: &Json) -> RowName {
    let key = TABLES.iter().find(|known| known.name == table).map_or(&[][..], |table| table.key);
    (table.into(), Json::from_iter(key.iter().map(|column| row[column].clone())).to_string())
}

/// The feed also shows the columns that were added after a change.
fn is_same_row(in_feed: &Json, expected: &Json) -> bool {
    match expected.as_object() {
        Some(columns) => columns.iter().all(|(column, value)| in_feed.get(column) == Some(value)),
        None => in_feed.is_null(),
    }
}
