//! Plants each kind of anomaly in a small sound record of counters.

use crate::counters::CounterAction::{Add, AtLeast, Delete, Read};
use crate::counters::{Counter, CounterAction, CounterAttempt, CounterChange, CounterFeed};
use crate::judge::tests::{expect_anomaly, refused};
use crate::judge::{Promise, judge};
use crate::record::{Commit, Faults, Fragment, Id, Layout, Node, Outcome, Phase, Record, SECOND, View};

const HAS_ROOM: CounterAction = AtLeast { from: 0, to: 0, free: 1 };

/// Attempt `n` has id `n`, and stands at `pn`. T1 gives B room for one, which T2 sees from A. T3 sells it, but its client
/// never hears. T4 finds no room. T5 is refused. T6 deletes B's row and makes another, and T7 reads.
fn sound() -> Record {
    let fragment = |owner: &str, site, peers| Fragment {
        owner: owner.into(),
        eager_peers: [(site, peers)].into(),
        ..Fragment::default()
    };
    let nodes = vec![Node { name: "A-1".into(), site: 0 }, Node { name: "B-1".into(), site: 1 }];
    let counters = vec![fragment("A", 0, vec![]), fragment("B", 1, vec![0])];
    let layout = Layout { nodes, sites: vec!["A".into(), "B".into()], counters, ..Layout::default() };
    let take = |key| Add { key, amount: -1 };
    let counter_attempts = vec![
        committed(1, 1, &[(1, take(0), &[&[0, 1, 1]])]),
        committed(2, 0, &[(1, HAS_ROOM, &[&[0]]), (0, take(0), &[&[0, 1, 2]])]),
        CounterAttempt { outcome: Outcome::Unknown { code: "lost".into() }, ..committed(3, 1, &[(1, take(0), &[])]) },
        committed(4, 0, &[(1, HAS_ROOM, &[]), (0, take(0), &[&[0, 0, 4]])]),
        CounterAttempt { outcome: refused("55T01"), ..committed(5, 1, &[(1, take(1), &[])]) },
        committed(6, 1, &[(1, take(1), &[&[1, 1, 6]]), (1, Delete { key: 0 }, &[&[0, 0, 3]])]),
        committed(7, 0, &[(1, Read { key: 1 }, &[&[1, 1, 6]])]),
    ];
    let of_b = [(1, 0, Some(1)), (3, 0, Some(0)), (6, 0, None), (6, 1, Some(1))];
    let counter_feeds = vec![feed(0, 0, &[(2, 0, Some(1)), (4, 0, Some(0))]), feed(1, 1, &of_b), feed(1, 0, &of_b)];
    Record { layout, counter_attempts, counter_feeds, complete: true, ..Record::default() }
}

#[test]
fn a_sound_record_passes() {
    let verdict = judge(&sound());
    assert!(verdict.anomalies.is_empty(), "{:#?}", verdict.anomalies);
    assert!(verdict.checked[Promise::Counters as usize] > 0);
}

#[test]
fn a_replay_that_lacks_a_whole_feed_is_reported_as_skipped() {
    let mut record = sound();
    record.layout.may_reseed = true;
    assert_eq!(judge(&record).not_replayed, []);
    record.counter_feeds.retain(|feed| feed.fragment == 0);
    assert_eq!(judge(&record).not_replayed, [Promise::Counters]);
}

#[test]
fn a_block_that_gets_no_answer_from_a_running_node_is_found() {
    plant(Promise::DocumentedErrors, "T5", |record| {
        let attempt = &mut record.counter_attempts[4];
        (attempt.writes_back, attempt.outcome, attempt.end) = (true, refused("silent"), attempt.start + 6 * SECOND);
    });
}

#[test]
fn a_site_that_refuses_most_of_them_with_every_site_in_reach_is_found() {
    plant(Promise::Progress, "transactions on counters committed at B", |record| {
        record.phases.push(Phase { start: 0, end: 100 * SECOND, name: String::new(), faults: Faults::default() });
        let refusal = record.counter_attempts[4].clone();
        record.counter_attempts.extend((10..20).map(|id| CounterAttempt { id, ..refusal.clone() }));
    });
}

#[test]
fn a_missed_sell_out_is_found() {
    plant(Promise::Counters, "T4", |record| record.counter_attempts[3].results[0] = vec![vec![0]]);
}

#[test]
fn a_sell_out_that_is_seen_too_soon_is_found() {
    plant(Promise::Counters, "T2", |record| record.counter_attempts[1].results[0].clear());
}

#[test]
fn an_exact_read_that_got_only_the_summary_is_found() {
    plant(Promise::Counters, "T7", |record| record.counter_attempts[6].results[0][0][2] = 0);
}

#[test]
fn a_block_under_counters_may_be_shown_any_number_on_the_right_side_of_zero() {
    let shown = |record: &mut Record, free| {
        record.layout.counters[1].table = crate::counters::STOCK.into();
        let attempt = &mut record.counter_attempts[1];
        (attempt.writes_back, attempt.steps[0].1) = (true, CounterAction::Look { from: 0, to: 0 });
        attempt.results[0] = vec![vec![0, free]];
    };
    let mut record = sound();
    shown(&mut record, 7);
    assert!(judge(&record).anomalies.is_empty());
    plant(Promise::Counters, "T2", |record| shown(record, 0));
    plant(Promise::Counters, "T2", |record| {
        shown(record, 7);
        record.counter_attempts[1].writes_back = false;
    });
}

#[test]
fn a_wrong_change_by_a_write_with_an_unknown_outcome_is_found() {
    plant(Promise::Counters, "should have made", |record| {
        record.counter_attempts[2].steps[0].1 = Add { key: 0, amount: 1 }
    });
}

#[test]
fn a_request_that_took_effect_in_both_lanes_is_found() {
    let again = CounterChange { seq: 3, position: "p8".into(), key: 0, row: Some(Counter { free: 0, writer: 4 }) };
    plant(Promise::AtMostOnce, "T4", |record| record.counter_feeds[0].changes.push(again));
}

#[test]
fn a_lost_write_and_a_refused_one_that_took_effect_are_found() {
    plant(Promise::Durable, "T4", |record| drop(record.counter_feeds[0].changes.pop()));
    plant(Promise::NoEffect, "T3", |record| record.counter_attempts[2].outcome = refused("57014"));
}

#[test]
fn a_feed_in_stream_order_or_that_differs_between_nodes_is_found() {
    plant(Promise::Feed, "out of order", |record| record.counter_feeds[0].changes[0].position = "p5".into());
    plant(Promise::Feed, "differs", |record| drop(record.counter_feeds[2].changes.pop()));
}

#[test]
fn an_answer_that_came_before_the_present_is_found() {
    plant(Promise::Monotonic, "T2", |record| {
        (record.counter_attempts[3].start, record.counter_attempts[3].end) = (0, 1)
    });
}

#[test]
fn a_late_write_that_commits_while_its_eager_peer_is_cut_off_is_found() {
    let faults = Faults { cut_off: [0].into(), ..Faults::default() };
    let cut = Phase { start: 4 * SECOND, end: 7 * SECOND, name: "a cut".into(), faults };
    plant(Promise::RefusedAfterCut, "T6", |record| record.phases.push(cut));
}

fn plant(promise: Promise, words: &str, change: impl FnOnce(&mut Record)) {
    let mut record = sound();
    change(&mut record);
    expect_anomaly(&record, promise, words);
}

fn committed(id: Id, node: usize, answers: &[(usize, CounterAction, &[&[i64]])]) -> CounterAttempt {
    let steps = answers.iter().map(|&(fragment, action, _)| (fragment, action)).collect();
    let results = answers.iter().map(|(.., rows)| rows.iter().map(|row| row.to_vec()).collect()).collect();
    let view = Some(View { position: format!("p{id}"), lag_ms: 0.0 });
    let outcome = Outcome::Committed(Commit { view, ..Commit::default() });
    CounterAttempt {
        id,
        steps,
        repeat: false,
        writes_back: false,
        node,
        start: id * SECOND,
        end: id * SECOND + 1,
        outcome,
        results,
    }
}

/// Each change is its writer, its key and the new count.
fn feed(fragment: usize, node: usize, changes: &[(Id, i64, Option<i64>)]) -> CounterFeed {
    let change = |(seq, &(writer, key, free)): (u64, &(Id, i64, Option<i64>))| CounterChange {
        seq,
        position: format!("p{writer}"),
        key,
        row: free.map(|free| Counter { free, writer }),
    };
    CounterFeed { fragment, node, changes: (1..).zip(changes).map(change).collect() }
}
