//! Shows that the judge can fail: a small true history passes, and each way of falsifying it is caught.

use std::time::Duration;

use serde_json::json;

use super::*;
use crate::feed::Change;
use crate::history::{Attempt, Outcome};
use crate::script::{Action, Bound, Effect, Request, Statement};
use crate::wire::{Reply, ServerError};

const INSERT: &str = "INSERT INTO ledger VALUES ('A', 1, NULL, 1)";
const BIGINT: u32 = 20;

struct History {
    /// A write; a read that sees it; and the same write again, which breaks the primary key.
    records: [Record; 3],
    feed: Vec<Change>,
}

fn record(number: i64, effect: Effect, text: &str, outcome: Outcome) -> Record {
    let exchanges = vec![vec![Action::Query(vec![Statement::new(effect, text, []).may_fail(&["23505"])])]];
    let always_stamps = effect == Effect::Stamps;
    let request = Request {
        is_forwarded: false,
        number,
        site: "A".into(),
        style: "string",
        exchanges,
        has_id: false,
        always_stamps,
        bound: Bound::None,
    };
    let began = Duration::from_secs(2 * number as u64);
    let ended = began + Duration::from_secs(1);
    let attempt = Attempt { node: "A-1".into(), connection: number, began, ended, has_warning: false, outcome };
    Record { request, attempts: vec![attempt], reuses_id_of: None }
}

fn committed(position: &str, replies: Vec<Reply>) -> Outcome {
    Outcome::Committed { position: Some(position.into()), was_local: true, replies }
}

fn counted(position: &str, count: &str) -> Outcome {
    let columns = Reply::Columns(vec![("count".into(), BIGINT)]);
    committed(position, vec![columns, Reply::Row(vec![Some(count.into())]), Reply::Complete("SELECT 1".into())])
}

fn refused(code: &str) -> Outcome {
    Outcome::Refused(ServerError { code: code.into(), ..ServerError::default() })
}

#[track_caller]
fn check(falsify: impl FnOnce(&mut History), expected: &[&str]) {
    let records = [
        record(1, Effect::Stamps, INSERT, committed("p5", vec![Reply::Complete("INSERT 0 1".into())])),
        record(2, Effect::Reads, "SELECT count(*) FROM ledger", counted("p5", "1")),
        record(3, Effect::Stamps, INSERT, refused("23505")),
    ];
    let (key, new_row) = (json!({"port": "A", "id": 1}), json!({"port": "A", "id": 1, "seen": null, "tx": 1}));
    let mut history =
        History { records, feed: vec![Change { position: "p5".into(), op: "insert".into(), key, new_row }] };
    falsify(&mut history);
    let (feeds, mut anomalies) = (Feeds::from([(("ledger", "A".into()), history.feed)]), Anomalies::default());
    judge(&history.records, &feeds, &mut anomalies).unwrap();
    assert_eq!(Vec::from_iter(anomalies.0.into_keys()), expected);
}

#[test]
fn a_true_history_passes_even_if_its_writer_never_heard() {
    check(|history| history.records[0].attempts[0].outcome = Outcome::Unknown, &[]);
}

#[test]
fn a_read_must_see_the_write_at_its_position() {
    check(
        |history| history.records[1].attempts[0].outcome = counted("p5", "0"),
        &["an answer differs from PostgreSQL's"],
    );
}

#[test]
fn a_refused_write_must_leave_no_trace() {
    let anomaly = "a request that was refused or rolled back took effect";
    check(|history| history.records[0].attempts[0].outcome = refused("55T01"), &[anomaly]);
}

#[test]
fn an_acknowledged_write_must_be_there() {
    check(|history| history.feed.clear(), &["an acknowledged write is lost", "an answer differs from PostgreSQL's"]);
}

#[test]
fn the_feed_must_show_what_was_written() {
    check(|history| history.feed[0].new_row["seen"] = "x".into(), &["the rows changed differ from PostgreSQL's"]);
}

#[test]
fn an_error_must_have_been_due() {
    let another_row = record(3, Effect::Stamps, "INSERT INTO ledger VALUES ('A', 2, NULL, 3)", refused("23505"));
    check(|history| history.records[2] = another_row, &["an error that PostgreSQL does not give"]);
}

#[test]
fn a_write_must_see_what_its_site_has_acknowledged() {
    let replies = vec![Reply::Complete("UPDATE 0".into())];
    let mut early = record(3, Effect::Stamps, "UPDATE ledger SET tx = 3", committed("p4", replies));
    early.request.always_stamps = false;
    check(|history| history.records[2] = early, &["a writer missed what its site had acknowledged"]);
}
