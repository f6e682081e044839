//! A worker: one process with one thread, which holds some of every site's terminals and offers their part of the load.
//!
//! Poisson processes add up to a Poisson process, so workers need share nothing but the time of the start.

mod arrivals;
pub mod messages;
mod site;
mod timer;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::io::BufReader;
use tokio::task::{JoinSet, LocalSet};

use self::arrivals::Arrivals;
use self::messages::{Order, Reply, Schedule, Setup, receive, send};
use self::site::Site;
use self::timer::{Pauses, Timer};
use crate::options::EVERY_SITE;
use crate::tally::Second;

/// How long answers may take once the load has ended. Later ones count as never.
const GRACE: Duration = Duration::from_secs(10);

/// Obeys the orders on standard input until it closes.
pub fn run() -> Result<()> {
    // Linux shares a full machine out by sessions, and each local node has its own. All the workers together would get one
    // node's share, and their queue would pass for the store's. This also keeps Ctrl-C from them.
    let _ = rustix::process::setsid();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    LocalSet::new().block_on(&runtime, async {
        if let Err(error) = serve().await {
            // If nobody listens any more, there is nobody to tell.
            let _ = reply(Reply::Failed(format!("{error:#}"))).await;
        }
    });
    Ok(())
}

async fn serve() -> Result<()> {
    let mut orders = BufReader::new(tokio::io::stdin());
    let setup: Setup = receive(&mut orders).await?;
    let mut random = ChaCha8Rng::seed_from_u64(setup.seed);
    let pauses = Rc::new(Pauses::new(setup.pause).context("cannot make a timer")?);
    let sites: Vec<_> = setup.parts.iter().map(|part| Site::new(&setup, part, &pauses, &mut random)).collect();
    loop {
        match receive(&mut orders).await? {
            Order::Connect => {
                let mut connecting = JoinSet::new();
                for site in &sites {
                    connecting.spawn_local(site.clone().connect_all());
                }
                connecting.join_all().await.into_iter().collect::<Result<()>>()?;
                reply(Reply::Connected).await?;
            }
            Order::Run(schedule) => {
                let start = Instant::now() + schedule.until_start();
                sites.iter().for_each(|site| site.begin(start, &schedule));
                tokio::try_join!(offer(&sites, start, &schedule, &mut random), report(&sites, start, &schedule))?;
                let deadline = Instant::now() + GRACE;
                while sites.iter().any(|site| site.waiting() > 0) && Instant::now() < deadline {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
                reply(Reply::Finished(sites.iter().map(|site| (site.name.clone(), site.end())).collect())).await?;
            }
        }
    }
}

/// Hands each site its transactions at their scheduled times.
async fn offer(sites: &[Rc<Site>], start: Instant, schedule: &Schedule, random: &mut ChaCha8Rng) -> Result<()> {
    let timer = Timer::new().context("cannot make a timer")?;
    let (mut processes, mut due) = (Vec::new(), BinaryHeap::new());
    for (index, site) in sites.iter().enumerate() {
        let surges: Vec<_> =
            schedule.surges.iter().filter(|surge| [&*site.name, EVERY_SITE].contains(&&*surge.site)).collect();
        let rate = schedule.rate * site.share;
        processes.push(Arrivals::new(rate, &surges, schedule.warmup as f64, schedule.load_seconds() as f64));
        due.extend(processes[index].next(random).map(|time| Reverse((time, index))));
    }
    while let Some(Reverse((time, index))) = due.pop() {
        timer.sleep_until(start + time).await?;
        sites[index].arrive(start + time, random);
        due.extend(processes[index].next(random).map(|time| Reverse((time, index))));
        // A worker that is behind never sleeps, but must still let its terminals run.
        tokio::task::consume_budget().await;
    }
    Ok(())
}

async fn report(sites: &[Rc<Site>], start: Instant, schedule: &Schedule) -> Result<()> {
    for number in 1..=schedule.load_seconds() {
        tokio::time::sleep_until((start + Duration::from_secs(number)).into()).await;
        let mut second = Second::default();
        sites.iter().for_each(|site| site.report(&mut second));
        reply(Reply::Second(second)).await?;
    }
    Ok(())
}

async fn reply(reply: Reply) -> Result<()> {
    send(&mut tokio::io::stdout(), &reply).await
}
