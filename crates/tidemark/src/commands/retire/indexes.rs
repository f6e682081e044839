//! Has the sites mend the indexes of incomplete rows, which may have come without their entries, and may break constraints.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use tidemark_harness::{Endpoints, Target, Topology, Writer};
use tidemark_sql::literal;
use tidemark_sql::setting::USE_UNACCEPTED_ROWS;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at};

use crate::output::note;

/// `retire` is refused until none is left, so each run can show the next.
pub const SHOWN_MAX: usize = 1000;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const SITES_SHOWN: usize = 4;

/// Returns what breaks a constraint. It may be cut short anywhere, and done again.
pub async fn mend(endpoints: &Endpoints, survivors: &Topology) -> anyhow::Result<Vec<String>> {
    let targets = survivors.sites.iter().map(|site| Ok((site.clone(), endpoints.direct(site)?)));
    let call = format!("SET LOCAL {USE_UNACCEPTED_ROWS} = on; SELECT * FROM tidemark.mend_indexes");
    go_through(targets.collect::<anyhow::Result<_>>()?, &call).await
}

/// Takes all the steps of all these sites at once, by a `call` that lacks only its argument. Returns what breaks a constraint.
pub async fn go_through(targets: Vec<(String, Target)>, call: &str) -> anyhow::Result<Vec<String>> {
    let (progress, mut tasks) = (Arc::new(Mutex::new(Progress::default())), JoinSet::new());
    for (site, target) in targets {
        let (call, progress) = (call.to_owned(), progress.clone());
        tasks.spawn(async move { take_steps(&site, target, &call, &progress).await.map(|found| (site, found)) });
    }
    let (mut ticks, mut breaches) =
        (interval_at(Instant::now() + PROGRESS_INTERVAL, PROGRESS_INTERVAL), BTreeMap::new());
    loop {
        tokio::select! {
            ended = tasks.join_next() => match ended {
                Some(ended) => breaches.extend([ended??]),
                None => return Ok(breaches.into_values().flatten().take(SHOWN_MAX).collect()),
            },
            _ = ticks.tick() => progress.lock().await.show(),
        }
    }
}

async fn take_steps(site: &str, target: Target, call: &str, progress: &Mutex<Progress>) -> anyhow::Result<Vec<String>> {
    let (mut writer, mut from, mut breaches) = (Writer::new(target, 0), String::new(), Vec::new());
    progress.lock().await.tables.insert(site.to_owned(), None);
    loop {
        // To run at the present costs a round trip to the other sites. Once a step has, the later ones find all that was written before.
        let lag = if from.is_empty() { "" } else { "SET LOCAL tidemark.max_lag = DEFAULT; " };
        let query = format!("{lag}{call}({}::bytea)", literal(&from));
        let rows = writer.read(&query).await.with_context(|| format!("cannot mend the indexes at {site}"))?.rows;
        // An earlier release gives only the first two columns.
        let column = |at: usize| rows.first().and_then(|row| row.get(at)?.clone());
        let mut progress = progress.lock().await;
        let Some(next) = column(0) else {
            progress.tables.remove(site);
            return Ok(breaches);
        };
        progress.keys += column(2).and_then(|keys| keys.parse().ok()).unwrap_or(0);
        progress.tables.insert(site.to_owned(), column(3));
        breaches.extend(rows.iter().filter_map(|row| row.get(1)?.clone()));
        breaches.truncate(SHOWN_MAX);
        from = next;
    }
}

#[derive(Default)]
struct Progress {
    keys: u64,
    /// Where each site is that has not ended.
    tables: BTreeMap<String, Option<String>>,
}

impl Progress {
    fn show(&self) {
        let place = |(site, table): (&String, &Option<String>)| {
            table.as_ref().map_or(site.clone(), |it| format!("{site} ({it})"))
        };
        let mut places = Vec::from_iter(self.tables.iter().take(SITES_SHOWN).map(place));
        places
            .extend((self.tables.len() > SITES_SHOWN).then(|| format!("and {} more", self.tables.len() - SITES_SHOWN)));
        note!("Checked {} rows and index entries. Still at work: {}.", self.keys, places.join(", "));
    }
}

pub fn require_none(breaches: &[String]) -> anyhow::Result<()> {
    ensure!(
        breaches.is_empty(),
        "nothing is accepted, since some rows are out of date, and break constraints:\n  {}\n\
         Change or delete them at a site that writes them, after `SET {USE_UNACCEPTED_ROWS} = on`",
        breaches.join("\n  ")
    );
    Ok(())
}
