//! Measures ways of syncing a log, with many writers on one disk: `log_sync WRITERS SYNCS_A_SECOND BYTES SECONDS`.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Barrier;
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use rustix::fs::{FallocateFlags, OFlags};
use rustix::time::{ClockId, clock_gettime};

type Append = Box<dyn FnMut(u64, &[u8])>;
const FILE_BYTES: usize = 8 << 20;

fn main() {
    let numbers: Vec<u64> = std::env::args().skip(1).map(|text| text.parse().unwrap()).collect();
    let [writers, rate, bytes, seconds] = numbers[..] else { panic!("give four numbers") };
    for kind in ["rocksdb", "rocksdb-recycled", "fallocated", "filled", "direct", "direct-dsync"] {
        let barrier = Barrier::new(writers as usize);
        let run = || {
            let folder = tempfile::tempdir().unwrap();
            let mut append =
                if kind.starts_with("rocksdb") { rocks(folder.path(), kind) } else { file(folder.path(), kind) };
            let mut latency = Histogram::<u64>::new(2).unwrap();
            let data = vec![7; bytes as usize];
            barrier.wait();
            std::thread::sleep(Duration::from_millis(500));
            let (began, mut cpu) = (Instant::now(), Duration::ZERO);
            while began.elapsed().as_secs() < seconds {
                let (start, cpu_before) = (Instant::now(), cpu_time());
                append(latency.len(), &data);
                cpu += cpu_time() - cpu_before;
                latency.record(start.elapsed().as_micros() as u64).unwrap();
                std::thread::sleep(Duration::from_micros(1_000_000 / rate).saturating_sub(start.elapsed()));
            }
            barrier.wait();
            (latency, cpu)
        };
        let (mut latency, mut cpu) = (Histogram::<u64>::new(2).unwrap(), Duration::ZERO);
        std::thread::scope(|scope| {
            for thread in (0..writers).map(|_| scope.spawn(run)).collect::<Vec<_>>() {
                let (one, used) = thread.join().unwrap();
                latency += one;
                cpu += used;
            }
        });
        let [p50, p99] = [0.5, 0.99].map(|quantile| latency.value_at_quantile(quantile));
        let (rate, cpu) = (latency.len() / seconds / writers, cpu.as_micros() as u64 / latency.len());
        println!("{kind:18} {rate:5} syncs/s each, p50 {p50:6} us, p99 {p99:6} us, {cpu:4} us of CPU a sync");
    }
}

fn rocks(path: &Path, kind: &str) -> Append {
    let mut options = rocksdb::Options::default();
    options.create_if_missing(true);
    options.set_write_buffer_size(FILE_BYTES);
    if kind == "rocksdb-recycled" {
        options.set_recycle_log_file_num(4);
    }
    let database = rocksdb::DB::open(&options, path).unwrap();
    let mut synced = rocksdb::WriteOptions::default();
    synced.set_sync(true);
    // Goes round the files, so that there are some to recycle.
    for _ in 0..3 {
        database.put_opt("warm", vec![0; FILE_BYTES / 2], &synced).unwrap();
        database.flush().unwrap();
    }
    Box::new(move |index, data| database.put_opt(index.to_be_bytes(), data, &synced).unwrap())
}

fn file(path: &Path, kind: &'static str) -> Append {
    let path = path.join("segment");
    let mut file = File::create(&path).unwrap();
    match kind {
        "fallocated" => rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, FILE_BYTES as u64).unwrap(),
        _ => file.write_all_at(&vec![0; FILE_BYTES], 0).unwrap(),
    }
    file.sync_all().unwrap();
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    let is_direct = kind.starts_with("direct");
    if is_direct {
        let flags = if kind == "direct" { OFlags::DIRECT } else { OFlags::DIRECT | OFlags::DSYNC };
        file = File::options().write(true).custom_flags(flags.bits() as i32).open(&path).unwrap();
    }
    let buffer = vec![1u8; 1 << 20];
    Box::new(move |index, data| {
        std::hint::black_box(crc32fast::hash(data));
        let offset = index as usize * data.len() % (FILE_BYTES - (1 << 20));
        if is_direct {
            let length = (offset % 4096 + data.len()).next_multiple_of(4096);
            let aligned = &buffer[buffer.as_ptr().align_offset(4096)..][..length];
            file.write_all_at(aligned, (offset - offset % 4096) as u64).unwrap();
        } else {
            file.write_all_at(data, offset as u64).unwrap();
        }
        if kind != "direct-dsync" {
            file.sync_data().unwrap();
        }
    })
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}
