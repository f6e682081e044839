//! Measures how long small writes wait beside large transactions, and how long those take.
//!
//! It starts two sites of three nodes, 40 ms apart, of which B copies A's rows. One client at every node makes small writes
//! to another table, while A commits each of the loads in turn. Any error ends the measurement.
//!
//! ```sh
//! cargo build --release -p tidemark
//! cargo run --release -p tidemark-bench --example large_updates -- target/release/tidemark
//! ```

use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use postgres::{Client, NoTls};
use serde_json::Value;

const CLUSTER: &str = "[sites]\nA = 3\nB = 3\n[links]\nA = { B = 40 }\n[copies.large]\nA = [\"B\"]\n";
const SCHEMA: &str = "CREATE TABLE large (port text, id integer, body text, PRIMARY KEY (port, id));
                      CREATE TABLE small (port text, id integer, PRIMARY KEY (port, id));";
const SITES: [&str; 2] = ["A", "B"];
/// Long enough for the stores to finish with a load.
const REST: Duration = Duration::from_secs(2);

struct Load {
    name: &'static str,
    is_copy: bool,
    transactions: u32,
    rows_each: u32,
    row_bytes: usize,
}

const LOADS: [Load; 5] = [
    Load { name: "one small row", is_copy: false, transactions: 1, rows_each: 1, row_bytes: 10 },
    Load { name: "INSERT of 400,000 rows", is_copy: false, transactions: 1, rows_each: 400_000, row_bytes: 10 },
    Load { name: "INSERT of 8,192 rows of 4 KiB", is_copy: false, transactions: 1, rows_each: 8192, row_bytes: 4096 },
    Load { name: "INSERT of one row of 30 MB", is_copy: false, transactions: 1, rows_each: 1, row_bytes: 30_000_000 },
    Load { name: "20 COPYs of 100,000 rows", is_copy: true, transactions: 20, rows_each: 100_000, row_bytes: 100 },
];

fn main() -> Result<()> {
    let program = std::env::args().nth(1).context("name the tidemark program to measure")?;
    let (program, folder) = (Path::new(&program).canonicalize()?, tempfile::tempdir()?);
    std::fs::write(folder.path().join("cluster.toml"), CLUSTER)?;
    std::fs::write(folder.path().join("schema.sql"), SCHEMA)?;
    let run = |words: &str| {
        let output = Command::new(&program).args(words.split(' ')).current_dir(folder.path()).output()?;
        ensure!(output.status.success(), "`tidemark {words}` failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    };
    let pid = std::process::id();
    run(&format!("up cluster.toml --schema schema.sql --dir data --detach --memory 1024 --stop-with {pid}"))?;
    let endpoints: Value = serde_json::from_slice(&std::fs::read(folder.path().join("data/endpoints.json"))?)?;
    measure(&endpoints).and(run("down --dir data"))
}

fn measure(endpoints: &Value) -> Result<()> {
    let (longest_micros, is_done) = (SITES.map(|_| AtomicU64::new(0)), &AtomicBool::new(false));
    std::thread::scope(|scope| {
        let mut writers = Vec::new();
        for (site, longest) in SITES.into_iter().zip(&longest_micros) {
            writers
                .extend((0..3).map(|node| scope.spawn(move || write_small(endpoints, site, node, longest, is_done))));
        }
        let loaded = run_loads(endpoints, &longest_micros);
        is_done.store(true, Ordering::Relaxed);
        writers.into_iter().try_for_each(|writer| writer.join().expect("a client does not panic")).and(loaded)
    })
}

fn run_loads(endpoints: &Value, longest_micros: &[AtomicU64; 2]) -> Result<()> {
    let (mut owner, mut holder) = (connect(endpoints, "A", 0)?, connect(endpoints, "B", 0)?);
    let take_longest = || longest_micros.each_ref().map(|longest| longest.swap(0, Ordering::Relaxed) / 1000);
    let mut last_id = 0;
    std::thread::sleep(REST);
    for load in LOADS {
        take_longest();
        let began = Instant::now();
        for _ in 0..load.transactions {
            commit(&mut owner, &load, last_id + 1)?;
            last_id += load.rows_each;
        }
        let committed = began.elapsed();
        while holder.query(&format!("SELECT id FROM large WHERE port = 'A' AND id = {last_id}"), &[])?.is_empty() {
            std::thread::sleep(Duration::from_millis(5));
        }
        let copied = began.elapsed();
        std::thread::sleep(REST);
        let ([at_owner, at_holder], name) = (take_longest(), load.name);
        println!(
            "{name}: committed {committed:.2?}, copied {copied:.2?}; longest wait {at_owner} ms at A, {at_holder} ms at B"
        );
    }
    Ok(())
}

fn commit(client: &mut Client, load: &Load, first_id: u32) -> Result<()> {
    let (last_id, bytes) = (first_id + load.rows_each - 1, load.row_bytes);
    if !load.is_copy {
        let rows = format!("SELECT 'A', i, repeat('x', {bytes}) FROM generate_series({first_id}, {last_id}) i");
        return Ok(client.batch_execute(&format!("INSERT INTO large {rows}"))?);
    }
    let (mut copy, body) = (client.copy_in("COPY large FROM STDIN")?, "x".repeat(bytes));
    (first_id..=last_id).try_for_each(|id| writeln!(copy, "A\t{id}\t{body}"))?;
    Ok(copy.finish().map(drop)?)
}

fn write_small(endpoints: &Value, site: &str, node: usize, longest: &AtomicU64, is_done: &AtomicBool) -> Result<()> {
    let mut client = connect(endpoints, site, node)?;
    for id in (node..).step_by(3).take_while(|_| !is_done.load(Ordering::Relaxed)) {
        let began = Instant::now();
        client.batch_execute(&format!("INSERT INTO small VALUES ('{site}', {id})"))?;
        longest.fetch_max(began.elapsed().as_micros() as u64, Ordering::Relaxed);
        std::thread::sleep(Duration::from_millis(2));
    }
    Ok(())
}

fn connect(endpoints: &Value, site: &str, node: usize) -> Result<Client> {
    let site = &endpoints["sites"][site];
    let (login, _) = site["dsn"].as_str().and_then(|dsn| dsn.split_once('@')).context("a site has no address")?;
    Ok(Client::connect(&format!("{login}@127.0.0.1:{}/tidemark", site["nodes"][node]["port"]), NoTls)?)
}
