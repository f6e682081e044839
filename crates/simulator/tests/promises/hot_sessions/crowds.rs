//! Many blocks on one row: each has it as briefly as can be, and those that it cannot serve in time are refused.

use std::cell::Cell;
use std::rc::Rc;

use super::*;

fn on(id: u8, query: &str) -> String {
    query.replace("id = 1", &format!("id = {id}"))
}

fn read() -> String {
    format!("SELECT free FROM pools {}", row("A"))
}

/// A's rows 1 and 2, and a session that may change them.
fn start(file: &str) -> (Sessions, ScriptedSession) {
    let mut it = Sessions::start(file, "A", &["A"]);
    let spoiler = it.open("A", 0);
    it.ask(spoiler, "INSERT INTO pools VALUES ('A', 2, 0)");
    (it, spoiler)
}

#[test]
fn retries_that_write_a_row_blind_neither_queue_for_it_nor_keep_its_writers_waiting() {
    let (mut it, spoiler) = start(ONE_SITE);
    let blocks = [(); 3].map(|()| it.open("A", 0));
    let (first, blind) = (on(2, &format!("BEGIN; {}", read())), add_one("A").replace(" RETURNING free", ""));
    for block in blocks {
        it.ask(block, &first);
        it.ask(block, &blind);
    }
    it.ask(spoiler, &on(2, &add_one("A")));
    for block in blocks {
        assert_eq!(it.ask(block, "COMMIT"), "!40001");
    }
    for block in blocks {
        assert!(it.ask_within(block, &first, millis(15)).is_some(), "a retry has waited for another");
    }
    assert!(it.ask_within(spoiler, &add_one("A"), millis(15)).is_some(), "a writer has waited for them");
    assert!(it.ask_within(spoiler, &on(2, &add_one("A")), millis(15)).is_none(), "what they have read is unprotected");
    for block in blocks {
        it.ask(block, &blind);
        it.cluster.send_query(block, "COMMIT").unwrap();
    }
    for block in blocks {
        assert_eq!(it.await_replies(block), "COMMIT");
    }
    it.await_replies(spoiler);
    assert_eq!(value(&it.ask(spoiler, &read())), 4);
}

#[test]
fn retries_begin_while_another_has_their_crowded_row_and_all_win() {
    for lock in ["", " FOR UPDATE"] {
        let (mut it, spoiler) = start(ONE_SITE);
        let blocks = [(); 5].map(|()| it.open("A", 0));
        // Each block has a first statement of its own, so that none is spared.
        let opening = |index: usize| format!("BEGIN; SELECT {index}; SELECT 1; SELECT 2");
        let (show, write) =
            (format!("{}{lock}", read()), |free| format!("UPDATE pools SET free = {free} {}", row("A")));
        for (index, block) in blocks.into_iter().enumerate() {
            it.ask(block, &opening(index));
            it.ask(block, &show);
            it.ask(block, &write(0));
            it.ask(spoiler, &add_one("A"));
            assert_eq!(it.ask(block, "COMMIT"), "!40001");
        }
        let mut clients = Vec::new();
        for (index, block) in blocks.into_iter().enumerate() {
            let is_answered = it.ask_within(block, &opening(index), millis(12)).is_some();
            assert_eq!(is_answered, index != 1, "the first has the row, the second waits, and the rest approach it");
            if is_answered {
                it.cluster.send_query(block, &show).unwrap();
            }
            let show = show.clone();
            let client = move |replies: &str| match replies {
                "COMMIT" => None,
                "UPDATE 1" => Some("COMMIT".into()),
                _ if replies.starts_with("BEGIN") => Some(show.clone()),
                _ => Some(write(value(replies) + 1)),
            };
            clients.push((block, Box::new(client) as Client));
        }
        it.others = clients;
        it.pass_until(|it| it.others.is_empty());
        assert_eq!(value(&it.ask(spoiler, &read())), 10);
    }
}

#[test]
fn a_locker_that_waits_for_a_retrys_lease_does_not_keep_that_retry_from_its_row() {
    let (mut it, spoiler) = start(ONE_SITE);
    let [retry, holder, locker] = [(); 3].map(|()| it.open("A", 0));
    let opening = format!("BEGIN; {}; SELECT 1; SELECT 2", on(2, &read()));
    it.ask(retry, &opening);
    it.ask(retry, &add_one("A"));
    it.ask(spoiler, &add_one("A"));
    assert_eq!(it.ask(retry, "COMMIT"), "!40001");
    it.ask(holder, &format!("BEGIN; {} FOR UPDATE", read()));
    assert_eq!(it.ask_within(locker, "BEGIN; SELECT free FROM pools FOR UPDATE", millis(2)), None);
    it.ask(retry, &opening);
    it.ask(holder, "COMMIT");
    assert_eq!(it.ask_within(retry, &add_one("A"), millis(15)).as_deref(), Some("[2]; UPDATE 1"));
    assert_eq!(it.ask(retry, "COMMIT"), "COMMIT");
    assert_eq!(value(&it.await_replies(locker)), 2);
}

#[test]
fn a_block_that_has_lost_already_is_given_no_turn() {
    let (mut it, spoiler) = start(ONE_SITE);
    let [holder, loser, next] = [(); 3].map(|()| it.open("A", 0));
    let lock = format!("{} FOR UPDATE", read());
    it.ask(holder, &format!("BEGIN; {lock}"));
    it.ask(loser, &on(2, &format!("BEGIN; {}", read())));
    it.ask(spoiler, &on(2, &add_one("A")));
    assert_eq!(it.ask_within(loser, &lock, millis(10)), None);
    assert_eq!(it.ask_within(next, &format!("BEGIN; {lock}"), millis(10)), None);
    it.ask(holder, "COMMIT");
    assert_eq!(it.await_replies(loser), "!40001");
    assert_eq!(it.cluster.replies(next).as_deref(), Some("BEGIN; [0]; SELECT 1"), "it shares the loser's log entry");
}

/// Each client has the row for 20 round trips, so a line of them all would take seconds.
#[test]
fn a_row_with_too_many_lockers_refuses_some_and_serves_the_rest_in_time_at_its_full_pace() {
    let commits_with = |clients: usize| {
        let (mut it, _) = start(ONE_SITE);
        let (commits, refused) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
        for _ in 0..clients {
            let (commits, refused, mut steps) = (commits.clone(), refused.clone(), 0);
            it.add_client("A", move |replies| {
                commits.update(|count| count + u32::from(replies == "COMMIT"));
                steps = if replies.is_empty() || replies == "COMMIT" { 0 } else { steps + 1 };
                match steps {
                    _ if replies.ends_with("!53T01") => {
                        refused.update(|count| count + 1);
                        None
                    }
                    0 => Some(format!("BEGIN; {} FOR UPDATE", read())),
                    20 => Some("COMMIT".into()),
                    _ => Some(add_one("A")),
                }
            });
        }
        it.pass(millis(3000));
        (commits.get(), refused.get(), it.others.len() as u32)
    };
    let ((best, none, _), (commits, refused, left)) = (commits_with(20), commits_with(400));
    assert!(none == 0 && refused > 0 && commits * 10 >= best * 9, "{best} {none} {commits} {refused}");
    assert!(left <= commits / 3, "{left} are in a line that served {commits} in 3 s");
}

/// No line is long enough to refuse anyone by itself.
#[test]
fn many_rows_that_all_fall_behind_answer_or_refuse_within_a_second_at_their_full_pace() {
    const ROWS: u8 = 4;
    let commits_with = |clients_each: usize| {
        let (mut it, spoiler) = start(ONE_SITE);
        it.ask(spoiler, "INSERT INTO pools VALUES ('A', 3, 0), ('A', 4, 0)");
        let commits = Rc::new(Cell::new(0));
        for id in (1..=ROWS).cycle().take(clients_each * usize::from(ROWS)) {
            let (commits, mut steps) = (commits.clone(), 0);
            it.add_client("A", move |replies| {
                commits.update(|count| count + usize::from(replies == "COMMIT"));
                steps = if replies.is_empty() || replies == "COMMIT" { 0 } else { steps + 1 };
                match steps {
                    _ if replies.ends_with("!53T01") => None,
                    0 => Some(on(id, &format!("BEGIN; {} FOR UPDATE", read()))),
                    20 => Some("COMMIT".into()),
                    _ => Some(on(id, &add_one("A"))),
                }
            });
        }
        it.pass(millis(3000));
        (commits.get(), it.others.len())
    };
    let ((best, all), (commits, left)) = (commits_with(10), commits_with(100));
    assert!(all == 40 && commits * 10 >= best * 9, "{all} {best} {commits}");
    assert!(left <= commits / 3, "{left} are in lines that served {commits} in 3 s");
}
