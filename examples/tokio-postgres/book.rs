//! Books slots with tokio-postgres and deadpool, each exactly once. Usage: `book DSN FIRST_SLOT COUNT`

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use deadpool_postgres::{Manager, Pool, PoolError};
use tokio_postgres::{Config, NoTls};

/// The outcome is unknown, or the refusal is one that passes. See docs/sql.md.
const WORTH_REPEATING: [&str; 7] = ["40003", "53T01", "55T01", "55T02", "57014", "57P01", "57P03"];
const PATIENCE: Duration = Duration::from_secs(60);

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, dsn, first, count] = &arguments[..] else { bail!("usage: book DSN FIRST_SLOT COUNT") };
    let (first, count): (i32, i32) = (first.parse()?, count.parse()?);
    print!("{}", book_all(dsn, first..first + count).await?);
    Ok(())
}

pub async fn book_all(dsn: &str, slots: Range<i32>) -> Result<String> {
    let mut config: Config = dsn.parse()?;
    config.connect_timeout(Duration::from_secs(2));
    let pool = Pool::builder(Manager::new(config, NoTls)).max_size(4).build()?;
    let bookings: Vec<_> = slots.map(|slot| (slot, tokio::spawn(book(pool.clone(), slot)))).collect();
    let mut report = String::new();
    for (slot, booking) in bookings {
        report += &format!("slot {slot}: {}\n", booking.await??);
    }
    Ok(report)
}

async fn book(pool: Pool, slot: i32) -> Result<String, PoolError> {
    // One id for the booking, however many attempts it takes.
    let request_id = rand::random();
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt(&pool, request_id, slot).await {
            Err(PoolError::Backend(error))
                // An error without a code did not come from the node: the connection is lost.
                if error.code().is_none_or(|code| WORTH_REPEATING.contains(&code.code()))
                    && Instant::now() < deadline =>
            {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            outcome => return outcome,
        }
    }
}

async fn attempt(pool: &Pool, request_id: u128, slot: i32) -> Result<String, PoolError> {
    let client = pool.get().await?;
    let call = client.prepare_cached("SELECT book($1, $2, $3, $4, $5)").await?;
    client.batch_execute(&format!("SET tidemark.request_id = '{request_id:x}'")).await?;
    let calls = ["NLRTM", "DEHAM", "BEANR"];
    Ok(client.query_one(&call, &[&"SGSIN", &7, &slot, &4711_i64, &calls]).await?.get(0))
}
