//! Books slots with tokio-postgres and deadpool, each exactly once. Usage: `book DSN FIRST_SLOT COUNT`

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use deadpool_postgres::{Manager, Pool, PoolError};
use tokio::sync::Semaphore;
use tokio_postgres::NoTls;

/// The outcome is unknown, or the refusal is one that passes. See docs/errors.md.
const WORTH_ANOTHER_NODE: [&str; 4] = ["40003", "55T01", "57P01", "57P03"];
const WORTH_REPEATING_HERE: [&str; 3] = ["53T01", "55T02", "57014"];
const PATIENCE: Duration = Duration::from_secs(60);
const ANSWER_TIME: Duration = Duration::from_secs(5);

struct Site {
    /// One for each node, so that a node that fails can be left with all its connections.
    pools: Vec<Pool>,
    /// The node in use.
    current: AtomicUsize,
    desks: Semaphore,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, dsn, first, count] = &arguments[..] else { bail!("usage: book DSN FIRST_SLOT COUNT") };
    let (first, count): (i32, i32) = (first.parse()?, count.parse()?);
    print!("{}", book_all(dsn, first..first + count).await?);
    Ok(())
}

pub async fn book_all(dsn: &str, slots: Range<i32>) -> Result<String> {
    let (login, rest) = dsn.rsplit_once('@').context("the DSN has no login")?;
    let (hosts, database) = rest.split_once('/').context("the DSN has no database")?;
    let mut pools = Vec::new();
    for host in hosts.split(',') {
        let config = format!("{login}@{host}/{database}").parse()?;
        pools.push(Pool::builder(Manager::new(config, NoTls)).max_size(4).build()?);
    }
    let site = Arc::new(Site { pools, current: AtomicUsize::new(0), desks: Semaphore::new(4) });
    let bookings: Vec<_> = slots.map(|slot| (slot, tokio::spawn(book(site.clone(), slot)))).collect();
    let (mut report, mut has_failed) = (String::new(), false);
    for (slot, booking) in bookings {
        let answer = booking.await?.inspect_err(|_| has_failed = true).unwrap_or_else(|error| format!("{error:#}"));
        report += &format!("slot {slot}: {answer}\n");
    }
    if has_failed { bail!(report) } else { Ok(report) }
}

async fn book(site: Arc<Site>, slot: i32) -> Result<String> {
    let _desk = site.desks.acquire().await?;
    // One id for the booking, however many attempts it takes.
    let request_id: u128 = rand::random();
    let (deadline, mut may_be_booked) = (Instant::now() + PATIENCE, false);
    loop {
        let node = site.current.load(Ordering::Relaxed);
        let error = match tokio::time::timeout(ANSWER_TIME, attempt(&site.pools[node], request_id, slot)).await {
            Ok(Ok(answer)) => return Ok(answer),
            Ok(Err(PoolError::Backend(error))) => Some(error),
            _ => None,
        };
        // An error without a code did not come from the node: the connection is lost.
        let code = error.as_ref().and_then(|error| Some(error.code()?.code()));
        let needs_another_node = code.is_none_or(|code| WORTH_ANOTHER_NODE.contains(&code));
        let may_pass = needs_another_node || code.is_some_and(|code| WORTH_REPEATING_HERE.contains(&code));
        may_be_booked |= matches!(code, None | Some("40003"));
        if !may_pass || Instant::now() > deadline {
            // An error speaks only for its own attempt.
            match error.filter(|_| !may_be_booked) {
                Some(error) => bail!(error),
                None => bail!("slot {slot} may be booked: repeat request {request_id:x} to find out"),
            }
        }
        if needs_another_node {
            let next = (node + 1) % site.pools.len();
            let _ = site.current.compare_exchange(node, next, Ordering::Relaxed, Ordering::Relaxed);
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

async fn attempt(pool: &Pool, request_id: u128, slot: i32) -> Result<String, PoolError> {
    let client = pool.get().await?;
    let call = client.prepare_cached("SELECT tidemark.request_id($1), book($2, $3, $4, $5, $6)").await?;
    let (request_id, calls) = (format!("{request_id:x}"), ["NLRTM", "DEHAM", "BEANR"]);
    Ok(client.query_one(&call, &[&request_id, &"SGSIN", &7, &slot, &4711_i64, &calls]).await?.get("book"))
}
