//! A holder keeps another port's receipts in bales, and whoever comes to need them finds every one.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use bytes::Bytes;
use tidemark_base::{Fragment, Placement, Retirement, SiteId, Span};
#[cfg(debug_assertions)]
use tidemark_core::Mistake;
use tidemark_core::{OpenBales, Stack, Version, unpack_bale};
use tidemark_simulator::{Path, Return};
use tidemark_sql::setting::{USE_UNACCEPTED_ROWS, WITHOUT_SITES};

use super::*;
use crate::retirements::retire;

/// H and K hold P's rows, and L does not.
const FILE: &str = "
sites = { H = 3, K = 1, L = 1, P = 1 }
links = { H = { K = 5, L = 5, P = 5 }, K = { L = 5, P = 5 }, L = { P = 5 } }
report_copies.pools.P = ['H', 'K']
";
/// Their bales are more than a look-up reads at a time.
const MANY: u64 = 3000;
const FEW: u64 = 20;

fn id(number: u64) -> String {
    let [high, low] = [0x9e37_79b9_7f4a_7c15_u64, 0xbf58_476d_1ce4_e5b9].map(|it| it.wrapping_mul(number + 1));
    let mut text = format!("{high:016x}{low:016x}");
    [8, 13, 18, 23].into_iter().for_each(|place| text.insert(place, '-'));
    text
}

fn sale(number: u64, slots: u64) -> String {
    let update = format!("UPDATE pools SET free = free + {slots} {} AND {number} >= 0", row("P"));
    format!("SET tidemark.request_id = '{}'; {update}", id(number))
}

impl Sessions {
    fn port(&self, name: &str) -> SiteId {
        self.cluster.placement().site_named(name).unwrap()
    }

    fn sell(&mut self, numbers: std::ops::Range<u64>) {
        let session = self.open("P", 0);
        numbers.for_each(|number| assert_eq!(self.ask(session, &sale(number, 1)), "SET; UPDATE 1"));
        self.pass(millis(1000));
    }

    /// P's receipts at a node: those that are rows, and those that are in bales.
    fn receipts(&self, site: &str, member: u8) -> [Vec<(Bytes, Version)>; 2] {
        let (mut rows, mut baled) = (Vec::new(), Vec::new());
        let all = Span { start: Bytes::new(), end: Bytes::from_static(&[u8::MAX]) };
        let mut visit = |key: &[u8], version| {
            match Stack::of_bale(key) {
                Some(stack) => baled.extend(unpack_bale(stack, &version).unwrap()),
                None => rows.extend(Fragment::of(key).is_receipts().then(|| (Bytes::copy_from_slice(key), version))),
            }
            ControlFlow::Continue(())
        };
        self.cluster.store(NodeId { site: self.port(site), member }).versions(&all, &mut visit).unwrap();
        [rows, baled]
    }

    fn lose_port(&mut self, heir: &str) {
        let (old, lost) = (self.cluster.plan_in_force(self.port(heir)), self.port("P"));
        self.cluster.inject(Fault::Crash(NodeId { site: lost, member: 0 })).unwrap();
        self.cluster.run_for(millis(3000)).unwrap();
        let last = Placement::new(old.placement.spec().handed_over("P", heir).without("P"));
        let at = self.port(heir);
        retire(&mut self.cluster, &Retirement::of("P", heir, old.with_placement(last, &old)), at).unwrap();
    }

    /// The different answers that the repeats of the first `count` sales get.
    fn repeat(&mut self, site: &str, member: u8, count: u64) -> BTreeSet<String> {
        let session = self.open(site, member);
        (0..count).map(|number| self.ask(session, &sale(number, 1))).collect()
    }
}

fn start(rest: &str) -> Sessions {
    Sessions::start(&format!("{FILE}{rest}"), "P", &["P"])
}

fn only(answer: &str) -> BTreeSet<String> {
    [format!("SET; {answer}")].into()
}

#[test]
fn a_holder_has_no_row_for_another_ports_request_and_few_bytes() {
    let mut it = start("");
    it.sell(0..MANY);
    for (site, member) in [("H", 0), ("H", 1), ("H", 2), ("K", 0), ("P", 0)] {
        let [rows, baled] = it.receipts(site, member);
        assert_eq!((rows.len(), baled.len() as u64), (0, MANY), "at {site}");
        // A real store leaves a bale open for seconds.
        let mut open = OpenBales::default();
        let full = Vec::from_iter(baled.iter().filter_map(|receipt| open.add(receipt, drop)));
        let bales = full.into_iter().chain(open.close());
        let bytes: usize = bales.map(|(key, bale)| key.len() + bale.value.unwrap().len()).sum();
        // The id takes 16, two digests 16, and the position 3.
        assert!(bytes as u64 <= 37 * MANY, "{bytes} bytes at {site}");
    }
}

#[test]
fn an_heir_knows_every_request_whether_it_held_the_rows_or_was_filled() {
    for (heir, members) in [("H", 0..3), ("L", 0..1)] {
        let mut it = start("");
        it.sell(0..MANY);
        it.lose_port(heir);
        for member in members {
            assert_eq!(it.receipts(heir, member).map(|it| it.len() as u64), [MANY, 0]);
            assert_eq!(it.repeat(heir, member, MANY), only("!55T05"), "at {heir}");
        }
        let session = it.open(heir, 0);
        assert_eq!(it.ask(session, &sale(0, 2)), "SET; !55T06");
        assert_eq!(it.ask(session, &sale(MANY, 1)), "SET; UPDATE 1");
        assert_eq!(value(&it.ask(session, "SELECT free FROM pools")), MANY + 1);
        assert_eq!(it.receipts("K", 0)[0].len(), 0, "another holder has no use for rows");
    }
}

#[cfg(debug_assertions)]
#[test]
fn a_fill_that_leaves_bales_out_lets_requests_run_again() {
    Mistake::ScanSkipsBales.plant(|| {
        let mut it = start("");
        it.sell(0..FEW);
        it.lose_port("L");
        assert_eq!(it.repeat("L", 0, FEW), only("UPDATE 1"));
    });
}

#[test]
fn a_reseed_brings_the_receipts_that_its_writer_has_in_bales() {
    let mut mix = Mix::quiet(plan_of(&FILE.replace("['H', 'K']", "['K']")));
    mix.tuning.sizes.stream_bytes_max = 2000;
    let mut it = Sessions::start_on(mix, "P", &["P"]);
    let holder = NodeId { site: it.port("K"), member: 0 };
    it.sell(0..FEW);
    it.cluster.inject(Fault::Kill(holder)).unwrap();
    it.sell(FEW..MANY);
    it.pass(millis(3000));
    it.cluster.inject(Fault::Start(holder, Return::Intact)).unwrap();
    it.pass(millis(10_000));
    assert!(it.cluster.coverage().count(Path::Reseeded) > 0);
    it.lose_port("K");
    assert_eq!(it.repeat("K", 0, MANY), only("!55T05"));
}

/// The receipts alone take 30 s, and a leader lasts 7.
#[test]
fn a_fill_of_receipts_outlasts_leaders_whose_bales_differ() {
    let file = FILE.replace("P = 1", "P = 3");
    let mut mix = Mix::quiet(plan_of(&file));
    (mix.tuning.sizes.step_versions_max, mix.tuning.upkeep.fill_rows_per_second) = (64, 100);
    let mut it = Sessions::start_on(mix, "P", &["P"]);
    it.sell(0..MANY);
    let (writer, holder) = (it.port("P"), it.port("L"));
    let stack = Stack::of(&it.receipts("P", 0)[1][0].0).unwrap();
    it.cluster.store(NodeId { site: writer, member: 1 }).unbale(stack);
    let mut plan = it.cluster.plan_in_force(holder);
    let mut spec = plan.placement.spec().clone();
    spec.report_copies.get_mut("pools").unwrap().get_mut("P").unwrap().insert("L".into());
    plan.placement = plan.placement.followed_by(spec);
    let number = it.cluster.change_plan(it.port("H"), &plan);
    let mut leaders = 0;
    while !it.cluster.run_until(millis(7000), |it| it.stage_at(holder) > Some((number, Stage::Fill))).unwrap() {
        leaders += 1;
        assert!(leaders < 40, "the fill does not end");
        let leader = it.cluster.leader(writer).unwrap();
        it.cluster.inject(Fault::Kill(leader)).unwrap();
        it.cluster.inject(Fault::Start(leader, Return::Intact)).unwrap();
    }
    let keys = |site| BTreeSet::from_iter(it.receipts(site, 0).into_iter().flatten().map(|(key, _)| key));
    assert!(leaders > 3 && keys("L").len() as u64 == MANY && keys("L") == keys("P"), "{leaders}, {}", keys("L").len());
}

#[test]
fn a_standby_and_a_port_that_forwards_keep_rows_from_the_start() {
    for rest in ["standby.P = 'K'", "accepts_writes.P = ['K']"] {
        let mut it = start(rest);
        it.sell(0..FEW);
        assert_eq!(it.receipts("K", 0)[1].len(), 0, "{rest}");
        assert_eq!(it.receipts("H", 0)[0].len(), 0, "{rest}");
    }
}

#[test]
fn a_port_has_made_rows_of_its_bales_before_it_begins_to_forward() {
    let mut it = start("");
    it.sell(0..MANY);
    let holder = it.port("K");
    let mut plan = it.cluster.plan_in_force(holder);
    plan.settings.accepts_writes = Some([("P".into(), ["K".into()].into())].into());
    plan.placement = plan.placement.followed_by(plan.placement.spec().clone());
    let number = it.cluster.change_plan(it.port("H"), &plan);
    it.pass_until(|it| it.cluster.stage_at(holder) >= Some((number, Stage::Fence)));
    assert_eq!(it.receipts("K", 0).map(|it| it.len() as u64), [MANY, 0]);
}

#[test]
fn a_member_that_was_down_makes_rows_of_its_bales_before_it_serves() {
    let mut it = start("");
    it.sell(0..MANY);
    let absent = NodeId { site: it.port("H"), member: 2 };
    it.cluster.inject(Fault::Kill(absent)).unwrap();
    it.lose_port("H");
    it.cluster.inject(Fault::Start(absent, Return::Intact)).unwrap();
    it.pass_until(|it| it.cluster.status(absent).is_some_and(|it| it.serving));
    assert_eq!(it.receipts("H", 2).map(|it| it.len() as u64), [MANY, 0]);
    it.pass(millis(500));
    assert_eq!(it.repeat("H", 2, MANY), only("!55T05"));
}

/// As at a node that has just been started with another `accepts_writes`.
#[cfg(debug_assertions)]
#[test]
fn a_look_up_that_was_not_foreseen_searches_the_bales_and_has_many_unbaled() {
    Mistake::ForeseeNoLookUp.plant(|| {
        for count in [FEW, MANY] {
            let mut it = start("");
            it.sell(0..count);
            it.lose_port("K");
            assert_eq!(it.receipts("K", 0).map(|it| it.len() as u64), [0, count]);
            let session = it.open("K", 0);
            assert_eq!(it.ask(session, &sale(count, 1)), "SET; UPDATE 1");
            assert_eq!(it.receipts("K", 0)[0].is_empty(), count == FEW);
            assert_eq!(it.repeat("K", 0, count), only("!55T05"));
        }
    });
}

#[test]
fn a_backup_without_the_port_is_given_every_id_in_its_bales() {
    let mut it = start("");
    it.sell(0..MANY);
    it.cluster.inject(Fault::Crash(NodeId { site: it.port("P"), member: 0 })).unwrap();
    it.pass(millis(3000));
    let (session, mut after, mut ids, mut pages) = (it.open("H", 0), String::new(), BTreeSet::new(), 0);
    assert_eq!(it.ask(session, &format!("SET {USE_UNACCEPTED_ROWS} = on; SET {WITHOUT_SITES} = 'P'")), "SET; SET");
    loop {
        let query = format!("SELECT place::text || ' ' || request_id FROM tidemark.traced_request_ids('P', '{after}')");
        let replies = it.ask(session, &query);
        assert!(!replies.contains('!'), "{replies}");
        let rows = Vec::from_iter(replies.split(['[', ']']).filter_map(|row| row.strip_prefix("\\x")?.split_once(' ')));
        assert_eq!(rows.len(), MANY as usize - ids.len(), "after {after:?}");
        // One call gives them all, so this goes on from a place in the middle.
        let Some((place, _)) = rows.get(MANY as usize / 2).or(rows.last()) else { break };
        (after, pages) = (format!("\\x{place}"), pages + 1);
        ids.extend(rows.iter().filter(|(at, _)| at <= place).map(|(_, id)| id.to_string()));
    }
    assert!(pages > 1 && ids == (0..MANY).map(id).collect(), "{} ids in {pages} pages", ids.len());
    assert_eq!(it.receipts("H", 0)[0].len(), 0);
}
