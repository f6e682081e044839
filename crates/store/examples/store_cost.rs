//! Measures one node's store on data like a port's: `store_cost COLD_ROWS BOOKINGS MEMORY_MIB`.
//!
//! After a bulk load, each booking reads and writes a hot row and a cold one, inserts a row, and appends records.

use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};
use tidemark_base::{Direction, Fragment, LayoutId, OwnerId, Position, Span, TableId, Tick};
use tidemark_core::{Batch, RecordWrite, Retention, Store, Version};
use tidemark_store::{DataFolder, DiskStore, Identity};

const SAILINGS: u32 = 1;
const SLOTS: u32 = 2;
const BOOKINGS: u32 = 3;
const HOT_ROWS: u64 = 3000;
/// A batch stands for a millisecond.
const BOOKINGS_A_BATCH: u64 = 4;
const KINDS: [&str; 5] = ["hot get", "cold get", "scan of 1 cold row", "scan of 10 hot rows", "write of a batch"];

fn main() {
    let numbers: Vec<u64> = std::env::args().skip(1).map(|text| text.parse().expect("a number")).collect();
    let [cold_rows, bookings, memory_mib] = numbers[..] else { panic!("give three numbers") };
    let path = tempfile::tempdir().unwrap();
    let identity = Identity { cluster: None, node: "bench".into(), placement: Default::default() };
    let began = Instant::now();
    let store = DataFolder::open(path.path(), &identity, (memory_mib << 20) as usize).unwrap().store();
    println!("opened in {:.0?}", began.elapsed());
    load(&store, cold_rows);

    let (mut random, mut spent) = (ChaCha8Rng::seed_from_u64(1), [(Duration::ZERO, 0); KINDS.len()]);
    let background = || cpu_time(ClockId::ProcessCPUTime) - cpu_time(ClockId::ThreadCPUTime);
    let before = background();
    for millisecond in 0..bookings / BOOKINGS_A_BATCH {
        run_batch(&store, 10_000 + millisecond, cold_rows, &mut random, &mut spent);
    }
    for (kind, (time, count)) in KINDS.iter().zip(spent) {
        println!("{kind:20} {:8.2?}", time / count);
    }
    println!("{:20} {:8.2?} a booking", "background", (background() - before) / bookings as u32);
}

fn load(store: &DiskStore, rows: u64) {
    let (began, mut slowest) = (Instant::now(), Duration::ZERO);
    for first in (0..rows).step_by(100_000) {
        let versions = (first..rows.min(first + 100_000)).map(|row| (key(SLOTS, row), version(1, 1, 12))).collect();
        let start = Instant::now();
        store.write(&Batch { versions, ..Default::default() }).unwrap();
        slowest = slowest.max(start.elapsed());
    }
    store.flush().unwrap();
    println!("loaded {:.0} rows a second; slowest batch {slowest:.0?}", rows as f64 / began.elapsed().as_secs_f64());
}

fn run_batch(store: &DiskStore, now: u64, cold_rows: u64, random: &mut ChaCha8Rng, spent: &mut [(Duration, u32)]) {
    let mut timed = |kind: usize, work: &mut dyn FnMut()| {
        let start = Instant::now();
        work();
        spent[kind] = (spent[kind].0 + start.elapsed(), spent[kind].1 + 1);
    };
    let scan = |table, row, limit: u32| {
        let (span, mut count) = (Span { start: key(table, row), end: key(table, row + 1000) }, 0);
        let mut visit = |_: &[u8], _| {
            count += 1;
            if count < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        store.scan(&span, position(now, 0), Direction::Forward, &mut visit).unwrap();
    };
    let mut batch = Batch::default();
    for counter in 1..=BOOKINGS_A_BATCH as u32 {
        let slot = random.random_range(0..cold_rows);
        let hot = [(); 7].map(|()| (random.random::<f64>().powi(3) * HOT_ROWS as f64) as u64);
        for (table, row) in hot.map(|row| (SAILINGS, row)).into_iter().chain([(SLOTS, slot), (BOOKINGS, slot)]) {
            let (key, at) = (key(table, row), position(now - random.random_range(1..150), 0));
            timed(usize::from(table != SAILINGS), &mut || drop(store.get(&key, at).unwrap()));
        }
        if counter == 1 {
            timed(2, &mut || scan(BOOKINGS, slot, 1));
            timed(3, &mut || scan(SAILINGS, hot[0], 10));
        }
        for (table, row, bytes) in [(SAILINGS, hot[0], 20), (SLOTS, slot, 12), (BOOKINGS, slot, 50)] {
            batch.versions.push((key(table, row), version(now, counter, bytes)));
        }
    }
    let record = |prefix, number| key(prefix, number).slice(4..);
    let put = |key, bytes| RecordWrite::Put { key, value: (0..bytes).map(|byte: u64| (now * byte) as u8).collect() };
    batch.records = vec![put(record(0, 0), 1000), put(record(1, now), 400), put(record(2 + now as u32 % 8, now), 400)];
    if now.is_multiple_of(1000) {
        batch.records.push(RecordWrite::DeleteRange { start: record(1, 0), end: record(1, now - 1000) });
        store.set_retention(Retention { horizon: position(now - 5000, 0), ..Default::default() });
    }
    timed(4, &mut || store.write(&batch).unwrap());
    if now.is_multiple_of(30_000) {
        store.flush().unwrap();
    }
}

fn key(serial: u32, row: u64) -> Bytes {
    let fragment = Fragment { table: TableId { layout: LayoutId::PRIVATE, serial }, owner: OwnerId(1) };
    fragment.key(&[(row / 1000) as u32, (row % 1000) as u32].map(u32::to_be_bytes).concat())
}

fn position(millisecond: u64, counter: u32) -> Position {
    Position { tick: Tick(1_800_000_000_000_000 + millisecond * 1000), counter, ..Position::MIN }
}

fn version(millisecond: u64, counter: u32, bytes: u64) -> Version {
    let value = (0..bytes).map(|byte| (millisecond >> (byte % 24)) as u8).collect();
    Version { position: position(millisecond, counter), number: millisecond, value: Some(value) }
}

fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}
