//! Advisory locks, against a model that looks at every holder.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use tidemark_base::{Access, Direction, Format, Fragment, LayoutId, TableId, Tick};
use tidemark_sql::advisory::{self, Claim, ClaimResult, Holding, Lock};

use crate::memory::Memory;

const LATE: Tick = Tick(3_600_000_000);

fn lock(key: i64, is_shared: bool) -> Lock {
    Lock { key: (key, None), is_shared, table_mode: None }
}

fn claim(holder: u64, holding: Holding, wanted: Option<Lock>, now: Tick, memory: &mut Memory) -> ClaimResult {
    let result = Claim { holder, holding, wanted, now, request: None }.make(memory).unwrap();
    memory.commit();
    result
}

fn holding(held: impl IntoIterator<Item = Lock>) -> Holding {
    Holding { held: Vec::from_iter(held), ..Holding::default() }
}

/// As in PostgreSQL, for the modes that the test uses: ROW EXCLUSIVE, SHARE and ACCESS EXCLUSIVE.
fn conflict(one: Lock, other: Lock) -> bool {
    one.key == other.key
        && match (one.table_mode, other.table_mode) {
            (None, None) => !one.is_shared || !other.is_shared,
            (Some(one), Some(other)) => one != other || one == 8,
            _ => false,
        }
}

#[test]
fn a_lock_is_granted_just_when_nobody_else_keeps_it_out_also_across_an_upgrade() {
    let kinds = vec![(true, None), (true, None), (false, None), (false, Some(3)), (false, Some(5)), (false, Some(8))];
    let step = (0..40_u64, 0..12_i64, prop::sample::select(kinds), 0..20);
    let mut runner = TestRunner::deterministic();
    for upgrade_at in (0..600).step_by(15) {
        let (memory, mut model) = (&mut Memory::new(), BTreeMap::<u64, BTreeSet<Lock>>::new());
        for number in 0..500 {
            memory.format = if number < upgrade_at { Format::TWELVE } else { Format::THIRTEEN };
            let (session, key, (is_shared, table_mode), action) = step.new_tree(&mut runner).unwrap().current();
            let (holder, wanted) = (session << 58, Lock { key: (key, None), is_shared, table_mode });
            let mut held = model.remove(&holder).unwrap_or_default();
            if action < 6 {
                held.retain(|lock| action > 1 && lock.key.0 % 2 == key % 2 || action > 3 && lock.key.1.is_some());
                assert_eq!(claim(holder, holding(held.clone()), None, Tick(0), memory), ClaimResult::Granted);
            } else {
                // With so many that nobody wants, it takes many claims until all holders are in lists.
                if !held.is_empty() && number + 40 >= upgrade_at && number < upgrade_at {
                    held.extend((0..400).map(|at| Lock { key: (session as i64, Some(at)), ..lock(0, false) }));
                }
                let is_in_way = |other: &BTreeSet<Lock>| other.iter().any(|&lock| conflict(lock, wanted));
                let now = if action == 6 { LATE } else { Tick(0) };
                model.retain(|_, other| now != LATE || !is_in_way(other));
                let expected = if model.values().any(is_in_way) { ClaimResult::Busy } else { ClaimResult::Granted };
                assert_eq!(claim(holder, holding(held.clone()), Some(wanted), now, memory), expected);
                held.extend(Some(wanted).filter(|_| expected == ClaimResult::Granted));
            }
            model.insert(holder, held);
        }
        while let keys @ [_, ..] = &advisory::unswept(LATE, memory).unwrap()[..] {
            advisory::sweep(keys, memory).unwrap();
            memory.commit();
        }
        let (table, owner) = (TableId { layout: LayoutId::PRIVATE, serial: TableId::INDEX }, tidemark_base::OwnerId(5));
        let left = memory.scan(&Fragment { table, owner }.span(), Direction::Forward, 9).unwrap().rows;
        assert_eq!(left.len(), usize::from(memory.format == Format::THIRTEEN), "only the row of progress stays");
    }
}

#[test]
fn a_claim_reads_a_few_rows_however_many_hold_locks() {
    let memory = &mut Memory::new();
    for session in 1..3000 {
        let (holder, own) = (2 * session as u64, lock(session, false));
        claim(holder, holding([]), Some(own), Tick(0), memory);
        claim(holder, holding([own]), Some(lock(0, true)), Tick(0), memory);
    }
    for (wanted, expected) in [
        (lock(5000, false), ClaimResult::Granted),
        (lock(0, true), ClaimResult::Granted),
        (lock(0, false), ClaimResult::Busy),
        (lock(77, true), ClaimResult::Busy),
    ] {
        memory.rows_read = 0;
        assert_eq!(claim(9000, holding([]), Some(wanted), Tick(0), memory), expected);
        claim(9000, holding([]), None, Tick(0), memory);
        assert!(memory.rows_read < 20, "{} rows for {wanted:?}", memory.rows_read);
    }
}

#[test]
fn a_holder_that_has_claimed_since_it_was_found_is_not_swept() {
    let (memory, own) = (&mut Memory::new(), lock(1, false));
    claim(2, holding([]), Some(own), Tick(0), memory);
    let keys = advisory::unswept(LATE, memory).unwrap();
    assert_eq!((keys.len(), advisory::unswept(Tick(60_000_000), memory).unwrap().len()), (1, 0));
    claim(2, holding([own]), None, Tick(0), memory);
    advisory::sweep(&keys, memory).unwrap();
    assert_eq!(claim(4, holding([]), Some(own), Tick(0), memory), ClaimResult::Busy);
}
