//! Measures a store that has a day's request ids, while the oldest expire: `id_cost IDS MORE MEMORY_MIB FOLDER`.
//!
//! Unless `FOLDER` exists, it is loaded with `IDS` of every age. Then `MORE` come, each looked up and written, as fast as they go. The store is flushed and
//! its retention moves as they would if `IDS` came in 25 hours. The cost is steady after about a fifth of `IDS`.

use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};
use tidemark_base::{Fragment, OwnerId, Position, Tick};
use tidemark_core::{Batch, Retention, Store, Version};
use tidemark_store::{DataFolder, DiskStore, Identity};

const KEPT_MICROS: u64 = 25 * 3600 * 1_000_000;
const FLUSH_MICROS: u64 = 30 * 1_000_000;
const IDS_A_BATCH: u64 = 4;
const REPORTS: u64 = 10;

fn main() {
    let mut arguments = std::env::args().skip(1);
    let [ids, more, memory_mib] = [(); 3].map(|()| arguments.next().and_then(|it| it.parse().ok()).expect("a number"));
    let path = std::path::PathBuf::from(arguments.next().expect("a folder"));
    let is_new = !path.exists();
    let identity = Identity { cluster: None, node: "bench".into(), placement: Default::default() };
    let store = DataFolder::open(&path, &identity, (memory_mib << 20) as usize).unwrap().store();
    let mut random = ChaCha8Rng::seed_from_u64(1);
    if is_new {
        load(&store, ids, &mut random);
    }
    random.set_stream(1);

    println!("ids      look-up: mean, p99, worst      CPU: its own, background   bytes: written, kept   files");
    let (mut now, step) = (KEPT_MICROS, KEPT_MICROS / ids * IDS_A_BATCH);
    for report in (1..=REPORTS).filter(|_| more > 0) {
        let (before, mut waits) = (Spent::now(), Vec::new());
        for _ in 0..more / REPORTS / IDS_A_BATCH {
            now += step;
            let new = (0..IDS_A_BATCH).map(|_| (key(random.random()), version(now, &mut random)));
            let batch = Batch { versions: new.collect(), ..Batch::default() };
            for (key, _) in &batch.versions {
                let began = Instant::now();
                assert_eq!(store.get(key, Position::MAX).unwrap(), None);
                waits.push(began.elapsed());
            }
            store.write(&batch).unwrap();
            if now % FLUSH_MICROS < step {
                let (horizon, requests_from) = (position(now), position(now - KEPT_MICROS));
                store.set_retention(Retention { horizon, requests_from, ..Retention::default() });
                store.flush().unwrap();
                await_compactions();
            }
        }
        waits.sort_unstable();
        let (after, count) = (Spent::now(), waits.len() as u32);
        let tables = std::fs::read_dir(store_folder(&path)).unwrap().filter_map(|it| it.ok()?.metadata().ok());
        let sizes = Vec::from_iter(tables.map(|it| it.len()));
        println!(
            "{:9} {:9.1?} {:9.1?} {:9.1?} {:13.1?} {:9.1?} {:14} {:6} {:7}",
            report * more / REPORTS,
            waits.iter().sum::<Duration>() / count,
            waits[waits.len() * 99 / 100],
            waits[waits.len() - 1],
            (after.own - before.own) / count,
            (after.background - before.background) / count,
            (after.written_bytes - before.written_bytes) / u64::from(count),
            sizes.iter().sum::<u64>() / ids,
            sizes.len(),
        );
    }
}

/// In the order of their keys, which is quick, and leaves nearly all in the last level, as a day's work would.
fn load(store: &DiskStore, ids: u64, random: &mut ChaCha8Rng) {
    let spacing = u128::MAX / u128::from(ids);
    for first in (0..ids).step_by(4096) {
        let mut id = |number| {
            let key = key(u128::from(number) * spacing + random.random_range(0..spacing));
            (key, version(random.random_range(0..KEPT_MICROS), random))
        };
        let versions = (first..ids.min(first + 4096)).map(&mut id).collect();
        store.write(&Batch { versions, ..Batch::default() }).unwrap();
    }
    store.collect().unwrap();
}

/// At the true rate they would have ended before the next flush.
fn await_compactions() {
    const WHILE: Duration = Duration::from_millis(20);
    let is_at_work = || {
        let tasks = std::fs::read_dir("/proc/self/task").unwrap();
        let mut states = tasks.filter_map(|it| std::fs::read_to_string(it.ok()?.path().join("stat")).ok());
        states.any(|it| it.contains("(rocksdb:low) R") || it.contains("(rocksdb:low) D"))
    };
    while (0..2).any(|_| (std::thread::sleep(WHILE), is_at_work()).1) {}
}

fn store_folder(data: &std::path::Path) -> std::path::PathBuf {
    let mut folders = std::fs::read_dir(data).unwrap().map(|it| it.unwrap().path());
    folders.find(|it| it.join("CURRENT").exists()).expect("it has a store")
}

/// A role's serial, and a packed UUID.
fn key(uuid: u128) -> Bytes {
    Fragment::requests(OwnerId(1)).key(&[&[0, 0, 0, 0, 0xff][..], &uuid.to_be_bytes()].concat())
}

/// A booking's record has two digests and an answer, and as much again that is the same in all.
fn version(micros: u64, random: &mut ChaCha8Rng) -> Version {
    let value = [&random.random::<[u8; 20]>()[..], &[7; 30], &random.random::<[u8; 20]>(), &[9; 30]].concat();
    Version { position: position(micros), number: 1, value: Some(value.into()) }
}

fn position(micros: u64) -> Position {
    Position { tick: Tick(1_800_000_000_000_000 + micros), ..Position::MIN }
}

struct Spent {
    own: Duration,
    background: Duration,
    written_bytes: u64,
}

impl Spent {
    fn now() -> Self {
        let [own, all] = [ClockId::ThreadCPUTime, ClockId::ProcessCPUTime].map(|it| clock_gettime(it).try_into());
        let (own, all): (Duration, Duration) = (own.unwrap(), all.unwrap());
        let counts = std::fs::read_to_string("/proc/self/io").unwrap();
        let written_bytes = counts.lines().find_map(|it| it.strip_prefix("wchar: ")?.parse().ok()).unwrap();
        Self { own, background: all - own, written_bytes }
    }
}
