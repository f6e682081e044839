//! Measures the log's syncs, with many logs on one disk: `log_sync LOGS SYNCS_A_SECOND BYTES SECONDS`.

use std::sync::Barrier;
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use rustix::time::{ClockId, clock_gettime};
use tidemark_core::{EntryId, LogEntry, LogIndex, LogWrite, Term};
use tidemark_store::{DataFolder, Identity, MEMORY_BYTES_DEFAULT};

fn main() {
    let numbers: Vec<u64> = std::env::args().skip(1).map(|text| text.parse().expect("a number")).collect();
    let [logs, rate, bytes, seconds] = numbers[..] else { panic!("give four numbers") };
    let barrier = Barrier::new(logs as usize);
    let (mut latency, mut cpu) = (Histogram::<u64>::new(2).unwrap(), Duration::ZERO);
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..logs).map(|_| scope.spawn(|| run(&barrier, rate, bytes, seconds))).collect();
        for (one, used) in threads.into_iter().map(|thread| thread.join().unwrap()) {
            latency += one;
            cpu += used;
        }
    });
    let [p50, p99] = [0.5, 0.99].map(|quantile| latency.value_at_quantile(quantile));
    let (rate, cpu) = (latency.len() / seconds / logs, cpu.as_micros() as u64 / latency.len());
    println!("{rate} syncs a second each, p50 {p50} us, p99 {p99} us, {cpu} us of CPU a sync");
}

fn run(barrier: &Barrier, rate: u64, bytes: u64, seconds: u64) -> (Histogram<u64>, Duration) {
    let path = tempfile::tempdir().unwrap();
    let identity = Identity { cluster: None, node: "bench".into(), placement: Default::default() };
    let log = DataFolder::open(path.path(), &identity, MEMORY_BYTES_DEFAULT).unwrap().log();
    barrier.wait();
    std::thread::sleep(Duration::from_secs(1));
    let (began, mut latency, mut cpu) = (Instant::now(), Histogram::new(2).unwrap(), Duration::ZERO);
    while began.elapsed().as_secs() < seconds {
        let id = EntryId { term: Term(1), index: LogIndex(latency.len() + 1) };
        let entries = vec![LogEntry { id, data: vec![7; bytes as usize].into() }];
        let (start, cpu_before) = (Instant::now(), cpu_time());
        log.write(&[LogWrite { entries, ..Default::default() }]).unwrap();
        cpu += cpu_time() - cpu_before;
        latency.record(start.elapsed().as_micros() as u64).unwrap();
        std::thread::sleep(Duration::from_micros(1_000_000 / rate).saturating_sub(start.elapsed()));
    }
    barrier.wait();
    (latency, cpu)
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}
