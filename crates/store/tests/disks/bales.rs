//! A receipt is found, in a bale or as a row, from its batch on and whatever the store is doing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Fragment, LayoutId, OwnerId, Position, SiteId};
use tidemark_core::{Batch, Retention, Stack, Store, Version, unpack_bale};

use crate::support::{at, copy_snapshot, gather, open};

fn stack(issuer: u16) -> Stack {
    Stack { fragment: Fragment::receipts((LayoutId::PRIVATE, OwnerId(1))), issuer: SiteId(issuer) }
}

fn receipt(issuer: u16, number: u64) -> (Bytes, Version) {
    let id = [&[0, 0, 0, 0, 0xff], &number.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes()[..]].concat();
    let key = stack(issuer).fragment.receipt_key(&Fragment::requests(OwnerId(issuer)).key(&id));
    (key, Version { position: at(number), number: 1, value: Some(format!("the header of {:60}", number % 7).into()) })
}

fn batch(issuer: u16, numbers: Range<u64>) -> Batch {
    Batch { receipts: numbers.map(|number| receipt(issuer, number)).collect(), ..Batch::default() }
}

fn expected(issuer: u16, numbers: Range<u64>) -> BTreeMap<Bytes, Version> {
    batch(issuer, numbers).receipts.into_iter().collect()
}

/// As a fill reads them: in steps, each of which goes on after the last key.
fn found(store: &dyn Store, issuer: u16) -> BTreeMap<Bytes, Version> {
    let (mut span, mut found) = (stack(issuer).span(), BTreeMap::new());
    loop {
        let step = gather(if found.len() < 5000 { 2 } else { 500 }, |visit| store.versions(&span, visit)).unwrap();
        let Some((last, _)) = step.last() else { return found };
        span.start = [last, &[0][..]].concat().into();
        for (key, version) in step {
            match Stack::of_bale(&key) {
                Some(stack) => found.extend(unpack_bale(stack, &version).unwrap()),
                None => _ = found.insert(key, version),
            }
        }
    }
}

fn unbale(store: &dyn Store, issuer: u16) {
    while store.has_bales(stack(issuer)) {
        store.unbale(stack(issuer));
        std::thread::sleep(Duration::from_millis(2));
    }
}

#[test]
fn bales_are_found_while_they_are_open_and_after_a_restart_or_a_snapshot() {
    let [path, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let folder = open(path.path());
    for number in 0..30 {
        for issuer in [1, 3] {
            folder.store().write(&batch(issuer, 70 * number..70 * (number + 1))).unwrap();
        }
        assert_eq!(found(&*folder.store(), 1), expected(1, 0..70 * (number + 1)));
    }
    let copy = open(other.path());
    copy.install(copy_snapshot(&folder, &copy)).unwrap();
    drop(folder);
    for store in [open(path.path()).store(), copy.store()] {
        assert_eq!([0, 1, 2, 3, 4].map(|it| store.has_bales(stack(it))), [false, true, false, true, false]);
        unbale(&*store, 1);
        assert!(store.has_bales(stack(3)) && found(&*store, 3) == expected(3, 0..2100));
        assert!(gather(1, |visit| store.versions(&stack(1).bales(), visit)).unwrap().is_empty());
        assert_eq!(found(&*store, 1), expected(1, 0..2100));
    }
}

#[test]
fn no_reader_misses_a_receipt_while_it_is_unbaled_and_more_come() {
    let path = tempfile::tempdir().unwrap();
    let folder = open(path.path());
    let (store, is_done, all) = (folder.store(), AtomicBool::new(false), expected(1, 0..40_000));
    store.write(&batch(1, 0..40_000)).unwrap();
    // The cache learns that these have no rows.
    let sought = Vec::from_iter(all.iter().step_by(400));
    sought.iter().for_each(|(key, _)| assert_eq!(store.get(key, Position::MAX).unwrap(), None));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for number in 40_000..40_200 {
                store.write(&batch(1, number..number + 1)).unwrap();
                store.unbale(stack(1));
                std::thread::sleep(Duration::from_millis(1));
            }
            unbale(&*store, 1);
            is_done.store(true, SeqCst);
        });
        while !is_done.load(SeqCst) {
            let found = found(&*store, 1);
            assert!(all.iter().all(|(key, version)| found.get(key) == Some(version)));
        }
    });
    for (key, version) in expected(1, 0..40_200) {
        assert_eq!(store.get(&key, Position::MAX).unwrap(), Some(version));
    }
}

#[test]
fn no_receipt_outlives_its_copy_although_it_was_being_unbaled() {
    let path = tempfile::tempdir().unwrap();
    let folder = open(path.path());
    let store = folder.store();
    for round in 0..12 {
        store.write(&batch(1, 0..20_000)).unwrap();
        store.unbale(stack(1));
        std::thread::sleep(Duration::from_millis(round * round));
        store.write(&Batch { dropped: vec![stack(1).fragment.span()], ..batch(1, 0..5) }).unwrap();
        unbale(&*store, 1);
        assert_eq!(found(&*store, 1).len(), 0);
    }
}

#[test]
fn a_bale_expires_with_its_newest_receipt() {
    let path = tempfile::tempdir().unwrap();
    let folder = open(path.path());
    let store = folder.store();
    for numbers in [0..10, 10..20, 20..30] {
        store.write(&batch(1, numbers)).unwrap();
        store.flush().unwrap();
    }
    store.set_retention(Retention { requests_from: at(19), ..Retention::default() });
    store.collect().unwrap();
    assert_eq!(found(&*store, 1), expected(1, 10..30));
}
