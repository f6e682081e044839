//! Plants each kind of anomaly in a small sound record, and expects the judge to name the promise that it breaks.

use super::{Promise, judge};
use crate::record::*;

const A: usize = 0;
const B: usize = 1;

/// Sites A and B have one node each, and copy each other's fragment. B's writes need A.
///
/// T1 at A makes A/0 and A/4. T2 at B sees A/0 and makes B/0. T3 at A appends to A/0 and deletes A/4, but its client
/// never hears. T4 at B is refused. T5 at A makes A/4 anew. T6 at B reads. T7 at A compares and sets. T8 and T9 are
/// the final reads.
fn sound() -> Record {
    let fragment = |owner: &str, site: usize, peers: Vec<usize>| Fragment {
        table: "t".into(),
        owner: owner.into(),
        writers: vec![site],
        copies: vec![1 - site],
        eager_peers: [(site, peers)].into(),
        ..Fragment::default()
    };
    let layout = Layout {
        began: 0.0,
        seed: 0,
        sites: vec!["A".into(), "B".into()],
        nodes: vec![Node { name: "A-1".into(), site: A }, Node { name: "B-1".into(), site: B }],
        fragments: vec![fragment("A", A, vec![]), fragment("B", B, vec![A])],
        tags: vec![],
        ..Layout::default()
    };
    let delete = (Step { fragment: A, action: Action::Delete { key: 4 } }, vec![]);
    let swap =
        (Step { fragment: A, action: Action::CompareAndSet { key: 0, version: 2 } }, vec![row(0, &[1, 3, 7], None)]);
    let last = |id, node| {
        let of_a = vec![row(0, &[1, 3, 7], Some(3)), row(4, &[5], Some(2))];
        let mut last = committed(id, node, vec![read(A, 0, 9, of_a), read(B, 0, 9, vec![row(0, &[2], Some(1))])]);
        last.request.purpose = Purpose::Final;
        last
    };
    let attempts = vec![
        committed(1, A, vec![append(A, 0, &[1]), append(A, 4, &[1])]),
        committed(2, B, vec![read(A, 0, 9, vec![row(0, &[1], Some(1)), row(4, &[1], Some(1))]), append(B, 0, &[2])]),
        Attempt {
            outcome: Outcome::Unknown { code: "40003".into() },
            ..committed(3, A, vec![append(A, 0, &[]), delete])
        },
        Attempt { outcome: refused("55T01"), ..committed(4, B, vec![append(B, 0, &[])]) },
        committed(5, A, vec![append(A, 4, &[5])]),
        committed(
            6,
            B,
            vec![read(A, 0, 0, vec![row(0, &[1, 3], Some(2))]), read(B, 0, 0, vec![row(0, &[2], Some(1))])],
        ),
        committed(7, A, vec![swap]),
        last(8, A),
        last(9, B),
    ];
    let of_a: [(_, _, _, &[Id]); 6] = [
        (1, "insert", 0, &[1]),
        (1, "insert", 4, &[1]),
        (3, "update", 0, &[1, 3]),
        (3, "delete", 4, &[]),
        (5, "insert", 4, &[5]),
        (7, "update", 0, &[1, 3, 7]),
    ];
    let feeds =
        [A, B].into_iter().flat_map(|node| [feed(node, A, &of_a), feed(node, B, &[(2, "insert", 0, &[2])])]).collect();
    let outcome = Outcome::Committed(Commit::default());
    let schema_changes = vec![SchemaChange { table: "new".into(), create: true, node: A, start: 0, end: 1, outcome }];
    let table_probes = [A, B].map(|node| TableProbe { table: "new".into(), node, exists: true }).into();
    Record { layout, attempts, feeds, schema_changes, table_probes, complete: true, ..Record::default() }
}

#[test]
fn a_sound_record_passes() {
    let verdict = judge(&sound());
    assert!(verdict.anomalies.is_empty(), "{:#?}", verdict.anomalies);
}

#[test]
fn a_lost_write() {
    catches(Promise::Durable, "T7", |record| rows(record, 9, 0)[0] = row(0, &[1, 3], Some(2)));
}

#[test]
fn a_refused_write_that_took_effect() {
    catches(Promise::NoEffect, "T4", |record| rows(record, 9, 1)[0] = row(0, &[2, 4], Some(2)));
}

#[test]
fn an_unknown_write_that_took_effect_in_part() {
    catches(Promise::NoEffect, "t/A/1", |record| attempt(record, 3).request.steps.push(append(A, 1, &[]).0));
}

#[test]
fn a_cancel_request_that_hit_another_statement_or_none() {
    let message = "canceling statement due to user request".into();
    let cancelled = Outcome::Refused { code: "57014".into(), message };
    catches(Promise::Cancel, "had not asked", |record| attempt(record, 4).outcome = cancelled.clone());
    catches(Promise::Cancel, "in spite of", |record| {
        let attempt = attempt(record, 4);
        (attempt.request.purpose, attempt.request.cancel_after_ms) = (Purpose::Endless, Some(0));
        (attempt.end, attempt.outcome) = (attempt.start + 6 * SECOND, cancelled.clone());
    });
}

#[test]
fn a_request_that_took_effect_twice() {
    catches(Promise::AtMostOnce, "twice", |record| rows(record, 9, 1)[0] = row(0, &[2, 2], Some(2)));
}

#[test]
fn a_repeat_with_another_position_or_a_refusal_that_used_up_the_id() {
    catches(Promise::AtMostOnce, "another answer", |record| {
        let mut repeat = Attempt { repeat: true, ..attempt(record, 5).clone() };
        view(&mut repeat).position = "p6".into();
        record.attempts.push(repeat);
    });
    catches(Promise::AtMostOnce, "no attempt can have", |record| {
        let retry = Attempt { outcome: refused("55T05"), ..attempt(record, 4).clone() };
        record.attempts.push(retry);
    });
}

#[test]
fn write_skew_across_sites_even_without_positions() {
    catches(Promise::Serializable, "did not see T11's write to t/B/1", |record| {
        record.attempts.push(committed(10, A, vec![read(B, 1, 1, vec![]), append(A, 1, &[10])]));
        record.attempts.push(committed(11, B, vec![read(A, 1, 1, vec![]), append(B, 1, &[11])]));
        (10..=11).for_each(|id| commit(attempt(record, id)).view = None);
    });
}

#[test]
fn an_effect_seen_without_its_cause() {
    catches(Promise::Serializable, "T6 saw its write to t/B/0", |record| rows(record, 6, 0).clear());
}

#[test]
fn two_histories_of_one_row() {
    catches(Promise::Serializable, "two histories", |record| rows(record, 6, 0)[0] = row(0, &[3, 1], Some(2)));
}

#[test]
fn a_read_that_is_not_of_its_position() {
    catches(Promise::Positions, "missed T3", |record| rows(record, 6, 0)[0] = row(0, &[1], Some(1)));
    catches(Promise::Positions, "should not have seen T1", |record| rows(record, 8, 0)[1] = row(4, &[1], Some(1)));
    catches(Promise::Positions, "got no row for t/A/4", |record| rows(record, 2, 0).truncate(1));
}

#[test]
fn two_writers_at_one_position() {
    catches(Promise::Positions, "share p1", |record| view(attempt(record, 2)).position = "p1".into());
}

#[test]
fn a_compare_and_set_that_won_with_an_old_version() {
    let stale = Action::CompareAndSet { key: 0, version: 1 };
    catches(Promise::Positions, "if version 1", |record| attempt(record, 7).request.steps[0].action = stale);
}

#[test]
fn a_version_that_skips_or_is_reused() {
    catches(Promise::Versions, "version 5", |record| rows(record, 6, 0)[0].version = Some(5));
    catches(Promise::Versions, "made t/A/4 with version 1", |record| {
        (8..=9).for_each(|id| rows(record, id, 0)[1].version = Some(1))
    });
}

#[test]
fn a_feed_with_a_gap_a_difference_or_an_early_end() {
    catches(Promise::Feed, "where 2 was due", |record| drop(record.feeds[2].changes.remove(1)));
    catches(Promise::Feed, "but A-1 gave", |record| record.feeds[2].changes[1].key = 3);
    catches(Promise::Feed, "ends after 5", |record| record.feeds[2].changes.truncate(5));
}

#[test]
fn feeds_that_agree_with_each_other_but_not_with_the_commits() {
    let everywhere = |record: &mut Record, change: fn(&mut Vec<Change>)| {
        for feed in record.feeds.iter_mut().filter(|feed| feed.fragment == A) {
            change(&mut feed.changes);
            feed.changes.iter_mut().zip(1..).for_each(|(change, seq)| change.seq = seq);
        }
    };
    catches(Promise::Feed, "skips the delete", |record| everywhere(record, |changes| drop(changes.remove(3))));
    catches(Promise::Feed, "out of commit order", |record| everywhere(record, |changes| changes.swap(4, 5)));
    catches(Promise::Feed, "what committed there", |record| {
        everywhere(record, |changes| changes[4].op = "update".into())
    });
}

#[test]
fn a_connection_that_goes_back_unless_it_is_warned() {
    let go_back = |record: &mut Record, warned| {
        let mut stale = committed(10, A, vec![read(A, 1, 1, vec![])]);
        *view(&mut stale) = View { position: "p1".into(), lag_ms: 1_000.0 };
        commit(&mut stale).warned = warned;
        record.attempts.push(stale);
    };
    catches(Promise::Monotonic, "went back", |record| go_back(record, false));
    let mut record = sound();
    go_back(&mut record, true);
    assert!(judge(&record).anomalies.is_empty());
}

#[test]
fn a_write_behind_its_sites_present() {
    catches(Promise::Monotonic, "its site had acknowledged", |record| view(attempt(record, 5)).position = "p0".into());
}

#[test]
fn lag_that_is_understated_unwarned_or_over_the_limit() {
    catches(Promise::HonestLag, "claimed to be 0 ms behind", |record| view(attempt(record, 6)).position = "p4".into());
    catches(Promise::HonestLag, "no warning", |record| view(attempt(record, 6)).lag_ms = 3_000.0);
    catches(Promise::HonestLag, "at or after p7", |record| attempt(record, 6).request.after = Some("p7".into()));
    catches(Promise::HonestLag, "with max_lag 100", |record| {
        attempt(record, 6).request.max_lag_ms = Some(100);
        view(attempt(record, 6)).lag_ms = 200.0;
    });
}

#[test]
fn a_write_that_commits_without_its_eager_peer() {
    catches(Promise::RefusedAfterCut, "T5", |record| {
        record.layout.fragments[A].eager_peers.insert(A, vec![B]);
        record.phases.push(cut_off(B));
    });
    let mut record = sound();
    record.phases.push(cut_off(B));
    assert!(judge(&record).anomalies.iter().all(|anomaly| anomaly.promise != Promise::RefusedAfterCut));
}

#[test]
fn a_write_that_is_answered_without_the_standby_that_it_awaits() {
    catches(Promise::Durable, "its standby", |record| {
        record.layout.standbys.insert(A, B);
        record.phases.push(cut_off(B));
        attempt(record, 5).request.awaits_standby = true;
    });
}

#[test]
fn under_carry_a_write_that_commits_without_a_peer_that_is_not_suspended_or_without_its_witnesses() {
    let carry = |record: &mut Record, at: u64, suspended: &[&str], witnesses: &[&str]| {
        let fragment = &mut record.layout.fragments[A];
        (fragment.eager_peers, fragment.writers, fragment.copies) = ([(A, vec![B])].into(), vec![A], vec![B]);
        record.layout.carries = true;
        record.phases.push(Phase { end: 100 * SECOND, ..cut_off(B) });
        (attempt(record, 5).start, attempt(record, 5).end) = (20 * SECOND, 21 * SECOND);
        let sample = serde_json::json!({
            "asked": at * SECOND, "time": at * SECOND, "site": "A", "term": 1, "suspended": suspended, "witnesses": witnesses,
            "lanes": { "has_late_lane": true, "late_tables": [], "local_commits": 0, "early_commits": 0, "fenced_commits": 0, "turns_taken": 0 },
        });
        record.lane_samples.push(serde_json::from_value(sample).unwrap());
        record.suspensions.extend(suspended.iter().map(|_| Suspension {
            site: A,
            peer: B,
            seen: at * SECOND..at * SECOND,
        }));
    };
    catches(Promise::RefusedAfterCut, "T5", |record| carry(record, 30, &[], &[]));
    catches(Promise::RefusedAfterCut, "only 0 of its witnesses", |record| carry(record, 10, &["B"], &["B"]));
    catches(Promise::RefusedAfterCut, "T5", |record| carry(record, 200, &["B"], &[]));
    let mut record = sound();
    carry(&mut record, 30, &["B"], &[]);
    assert!(judge(&record).anomalies.iter().all(|anomaly| anomaly.promise != Promise::RefusedAfterCut));
}

#[test]
fn a_write_that_commits_without_a_peer_that_every_possible_plan_needs() {
    let reshape = |record: &mut Record, first: &[usize], second: &[usize]| {
        let plan = |tried_at, peers: &[usize]| Plan {
            tried_at,
            eager_peers: vec![("t".into(), "A".into(), [(A, peers.to_vec())].into())],
            ..Plan::default()
        };
        record.plans = vec![plan(0, first), plan(1, second)];
        record.phases.push(cut_off(B));
    };
    catches(Promise::RefusedAfterCut, "T5", |record| reshape(record, &[B], &[B]));
    catches(Promise::RefusedAfterCut, "T5", |record| {
        reshape(record, &[], &[B]);
        record.reshapings.push(1..2);
    });
    let mut record = sound();
    reshape(&mut record, &[], &[B]);
    assert!(judge(&record).anomalies.iter().all(|anomaly| anomaly.promise != Promise::RefusedAfterCut));
}

#[test]
fn a_missing_copy_that_every_possible_plan_has() {
    let miss = |record: &mut Record| {
        record.layout.fragments[A].passing_copies.push(B);
        let plan = |tried_at, lacks_passing_copies| Plan { tried_at, lacks_passing_copies, ..Plan::default() };
        record.plans = vec![plan(0, false), plan(1, true), plan(2, false)];
        attempt(record, 6).outcome = refused("55T03");
    };
    catches(Promise::DocumentedErrors, "T6", |record| {
        miss(record);
        record.reshapings.push(2..3);
    });
    let mut record = sound();
    miss(&mut record);
    assert!(judge(&record).anomalies.is_empty());
}

#[test]
fn a_feed_that_begins_late_must_still_reach_the_end() {
    let mut record = sound();
    record.feeds[2].changes.drain(..3);
    record.feeds[2].after_seq = 3;
    assert!(judge(&record).anomalies.is_empty());
    record.feeds[2].changes.pop();
    expect_anomaly(&record, Promise::Feed, "ends after 5");
}

#[test]
fn failures_that_are_not_documented() {
    for code in ["XX000", "40001", "42501"] {
        catches(Promise::DocumentedErrors, code, |record| attempt(record, 4).outcome = refused(code));
    }
    catches(Promise::DocumentedErrors, "T6", |record| {
        record.phases.push(cut_off(B));
        attempt(record, 6).outcome = refused("55T02");
    });
    catches(Promise::DocumentedErrors, "may not use", |record| attempt(record, 5).request.purpose = Purpose::Trespass);
}

#[test]
fn a_node_that_keeps_silent_while_the_machine_runs() {
    let silence = |record: &mut Record, blackout_seconds| {
        (attempt(record, 4).outcome, attempt(record, 4).end) = (refused("silent"), 11 * SECOND);
        record.blackouts.push(0..blackout_seconds * SECOND);
    };
    catches(Promise::DocumentedErrors, "silent", |record| silence(record, 2));
    catches(Promise::DocumentedErrors, "silent", |record| {
        silence(record, 4);
        let faults = Faults { down: [attempt(record, 4).node].into(), ..Faults::default() };
        record.phases.push(Phase { start: 0, end: 4 * SECOND, name: "pause".into(), faults });
    });
    let mut record = sound();
    silence(&mut record, 10);
    assert!(judge(&record).anomalies.is_empty());
}

#[test]
fn a_table_that_is_not_everywhere_or_was_refused() {
    catches(Promise::Schema, "B-1 lacks", |record| record.table_probes[1].exists = false);
    catches(Promise::Schema, "A-1 has", |record| record.schema_changes[0].outcome = refused("55T01"));
}

#[test]
fn a_site_that_stops_without_cause_or_never_recovers() {
    catches(Promise::Progress, "0 of 10 local writes committed at A", |record| {
        record.phases.push(cut_off(B));
        let refusal = |id| Attempt { outcome: refused("55T01"), ..committed(id, A, vec![append(A, 0, &[])]) };
        record.attempts.extend((20..30).map(refusal));
    });
    catches(Promise::Progress, "disk stalled", |record| {
        record.phases.push(cut_off(B));
        record.disk_stalls.push(0..1000 * SECOND);
        let refusal = |id| Attempt { outcome: refused("55T01"), ..committed(id, A, vec![append(A, 0, &[])]) };
        record.attempts.extend((20..30).map(refusal));
    });
    catches(Promise::Progress, "0 of 10 reads were fresh at A-1", |record| {
        record.phases.push(cut_off(B));
        record.attempts.extend((20..30).map(|id| committed(id, A, vec![read(A, 1, 1, vec![])])));
        (20..30).for_each(|id| view(attempt(record, id)).lag_ms = 1_500.0);
    });
    catches(Promise::Progress, "B-1: stuck", |record| {
        record.recoveries.push(Recovery { start: 0, end: 1, failures: vec![(B, "stuck".into())] });
    });
    catches(Promise::Progress, "final reads", |record| record.complete = false);
}

#[test]
fn a_site_that_refuses_half_of_its_writes_beside_a_fault_that_does_not_concern_it() {
    catches(Promise::Progress, "6 of 12 local writes committed at A", |record| {
        record.phases.push(cut_off(B));
        let write = |id| committed(id, A, vec![append(A, id as i32, &[id])]);
        record.attempts.extend((20..26).map(write));
        record.attempts.extend((26..32).map(|id| Attempt { outcome: refused("55T01"), ..write(id) }));
    });
}

#[test]
fn one_refusal_or_unknown_outcome_in_a_calm_unless_a_fault_is_near() {
    let mut record = sound();
    record.phases.push(Phase { name: String::new(), faults: Faults::default(), ..cut_off(B) });
    expect_anomaly(&record, Promise::Progress, "T3");
    expect_anomaly(&record, Promise::Progress, "T4");
    record.phases.push(Phase { end: 1, ..cut_off(B) });
    assert!(judge(&record).anomalies.is_empty());
    record.recoveries.push(Recovery { start: 1, end: 2, failures: Vec::new() });
    expect_anomaly(&record, Promise::Progress, "no fault near it");
    record.disk_stalls.push(0..SECOND);
    assert!(judge(&record).anomalies.is_empty());
}

#[test]
fn a_site_that_stays_with_a_lost_one_may_grow_old_but_must_commit_its_local_writes() {
    let mut record = sound();
    record.layout.stays_with_stalled = true;
    record.phases.push(cut_off(B));
    let mut old = record.clone();
    old.attempts.extend((20..30).map(|id| committed(id, A, vec![read(A, 1, 1, vec![])])));
    (20..30).for_each(|id| view(attempt(&mut old, id)).lag_ms = 1_500.0);
    assert!(judge(&old).anomalies.iter().all(|anomaly| anomaly.promise != Promise::Progress));

    let refusal = |id| Attempt { outcome: refused("55T01"), ..committed(id, A, vec![append(A, 0, &[])]) };
    record.attempts.extend((20..30).map(refusal));
    expect_anomaly(&record, Promise::Progress, "0 of 10 local writes committed at A");
}

#[track_caller]
fn catches(promise: Promise, words: &str, plant: impl FnOnce(&mut Record)) {
    let mut record = sound();
    plant(&mut record);
    expect_anomaly(&record, promise, words);
}

#[track_caller]
pub fn expect_anomaly(record: &Record, promise: Promise, words: &str) {
    let anomalies = judge(record).anomalies;
    let caught = anomalies.iter().any(|anomaly| anomaly.promise == promise && anomaly.explanation.contains(words));
    assert!(caught, "expected {promise:?} with {words:?}, but got {anomalies:#?}");
}

/// Transaction `id` runs for 10 ms, `id` tenths of a second into the run, at position `p{id}`.
fn committed(id: Id, node: NodeIndex, answers: Vec<(Step, Vec<Row>)>) -> Attempt {
    let (steps, results) = answers.into_iter().unzip();
    let (start, view) = (id * 100 * MILLISECOND, Some(View { position: format!("p{id}"), lag_ms: 0.0 }));
    let (request, outcome) =
        (Request { id, steps, ..Request::default() }, Commit { results, view, ..Commit::default() });
    let (end, outcome) = (start + 10 * MILLISECOND, Outcome::Committed(outcome));
    Attempt { request, repeat: false, node, connection: node as u64, start, end, outcome }
}

pub fn refused(code: &str) -> Outcome {
    Outcome::Refused { code: code.into(), message: String::new() }
}

fn append(fragment: FragmentIndex, key: i32, items: &[Id]) -> (Step, Vec<Row>) {
    (Step { fragment, action: Action::Append { key } }, vec![row(key, items, None)])
}

fn read(fragment: FragmentIndex, from: i32, to: i32, rows: Vec<Row>) -> (Step, Vec<Row>) {
    (Step { fragment, action: Action::Read { from, to, for_update: false } }, rows)
}

fn row(key: i32, items: &[Id], version: Option<i64>) -> Row {
    Row { key, items: items.to_vec(), version }
}

fn feed(node: NodeIndex, fragment: FragmentIndex, changes: &[(Id, &str, i32, &[Id])]) -> FeedRead {
    let change = |(&(id, op, key, items), seq): (&(Id, &str, i32, &[Id]), u64)| Change {
        seq,
        position: format!("p{id}"),
        op: op.into(),
        key,
        items: items.to_vec(),
    };
    FeedRead {
        node,
        fragment,
        end: SECOND,
        after_seq: 0,
        changes: changes.iter().zip(1..).map(change).collect(),
        is_final: true,
    }
}

fn cut_off(node: NodeIndex) -> Phase {
    Phase {
        start: 0,
        end: 4 * SECOND,
        name: "cut".into(),
        faults: Faults { cut_off: [node].into(), ..Faults::default() },
    }
}

fn attempt(record: &mut Record, id: Id) -> &mut Attempt {
    record.attempts.iter_mut().find(|attempt| attempt.request.id == id).unwrap()
}

fn commit(attempt: &mut Attempt) -> &mut Commit {
    let Outcome::Committed(commit) = &mut attempt.outcome else { panic!("it did not commit") };
    commit
}

fn view(attempt: &mut Attempt) -> &mut View {
    commit(attempt).view.as_mut().unwrap()
}

fn rows(record: &mut Record, id: Id, step: usize) -> &mut Vec<Row> {
    &mut commit(attempt(record, id)).results[step]
}
