//! A crowded row goes to the next block only once its last holder's commit is durable.

use super::*;

/// The first of three blocks that want a row has written it.
struct Handover {
    it: Sessions,
    leader: NodeId,
    first: ScriptedSession,
    second: ScriptedSession,
}

fn show(id: u8) -> String {
    format!("SELECT free FROM pools WHERE owner = 'A' AND id = {id}")
}

impl Handover {
    /// The second block is a retry, so that it gets the row without writing or locking it.
    fn stage(is_second_at_leader: bool) -> Self {
        let mut it = Sessions::start("sites = { A = 3 }", "A", &["A"]);
        let leader = it.cluster.leader(it.cluster.placement().site_at(0)).unwrap();
        let [first, second, third] =
            [0, u8::from(!is_second_at_leader), 2].map(|step| it.open("A", (leader.member + step) % 3));
        let (read, lock) = (format!("BEGIN; {}", show(1)), format!("BEGIN; {} FOR UPDATE", show(1)));
        it.ask(second, &read);
        it.ask(second, &add_one("A"));
        it.ask(first, &add_one("A"));
        assert_eq!(it.ask(second, "COMMIT"), "!40001");

        it.ask(first, &lock);
        assert_eq!(it.ask_within(second, &read, millis(2)), None);
        assert_eq!(it.ask_within(third, &lock, millis(2)), None);
        it.ask(first, &format!("{}; INSERT INTO pools VALUES ('A', 2, 7)", add_one("A")));
        Self { it, leader, first, second }
    }

    /// The first block sends its COMMIT, which the `faults` keep from the log, so the second is shown nothing.
    fn go_under(mut self, faults: impl IntoIterator<Item = Fault>) -> Self {
        faults.into_iter().for_each(|fault| self.it.cluster.inject(fault).unwrap());
        assert_eq!(self.it.ask_within(self.first, "COMMIT", millis(20)), None);
        assert_eq!(self.it.cluster.replies(self.second).as_deref(), None);
        self
    }

    fn on_slow_disks() -> Self {
        let staged = Self::stage(false);
        let nodes = staged.it.cluster.nodes();
        staged.go_under(nodes.into_iter().map(|node| Fault::SlowDisk(node, millis(400))))
    }
}

#[test]
fn the_next_block_sees_all_of_its_predecessors_writes_and_commits_after_it() {
    let Handover { mut it, first, second, .. } = Handover::on_slow_disks();
    assert_eq!(it.await_replies(second), "BEGIN; [2]; SELECT 1");
    let feed = "SELECT count(*) FROM tidemark.changes('pools', 'A', 0, 100)";
    for (query, due) in [(&*show(2), 7), ("SELECT sum(free) FROM pools", 9), (feed, 4), (&add_one("A"), 3)] {
        assert_eq!(it.ask_within(second, query, millis(1)).as_deref().map(value), Some(due), "{query}");
    }
    assert_eq!(it.ask(second, "COMMIT"), "COMMIT");
    assert_eq!(it.cluster.replies(first).as_deref(), Some("COMMIT"));
    assert_eq!(value(&it.ask(second, &show(1))), 3);
}

#[test]
fn the_next_block_is_not_shown_a_commit_that_is_lost_with_its_leader() {
    let staged = Handover::stage(true);
    let (leader, nodes) = (staged.leader, staged.it.cluster.nodes());
    let Handover { mut it, second, .. } = staged.go_under([Fault::Cut(vec![leader], nodes.clone())]);
    let other = it.open("A", (leader.member + 1) % 3);
    assert_eq!(it.ask(other, &format!("UPDATE pools SET free = free + 49 {}", row("A"))), "UPDATE 1");
    assert_eq!(value(&it.ask(other, &show(1))), 50);
    it.cluster.inject(Fault::Mend(vec![leader], nodes)).unwrap();
    // It began before the other's write, and cannot commit on what it has read.
    assert_eq!(it.await_replies(second), "BEGIN; [1]; SELECT 1");
    it.cluster.run_for(millis(1000)).unwrap();
    let replies = it.ask(second, &format!("{}; COMMIT", add_one("A")));
    assert!(replies.ends_with("!40001"), "{replies}");
}
