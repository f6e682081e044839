//! What is asked of every node once the faults are undone: first that it serves, and at the very end all that it holds.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;

use super::clients::{Place, last_gone, read_feed};
use super::requests::Requests;
use super::session::{Failed, Session};
use super::{Run, booker, sql, tagger};
use crate::record::{
    Action, Change, Event, FeedRead, FragmentIndex, NodeIndex, Outcome, Purpose, Recovery, Request, Step, Style,
    TableProbe,
};

/// Far more than a recovery takes, even on a busy machine: this is a check of liveness, not of speed.
const PATIENCE: Duration = Duration::from_secs(45);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const FRESH_MS: u64 = 1_000;
/// A node waits for the present before it says that a table is missing, so many are asked about at once.
const TABLE_LANES: usize = 16;

#[derive(Clone, Copy)]
pub enum Probe {
    /// It commits a write, and reads fresh rows of every fragment that it holds. A node that answers has been
    /// readmitted, so the next fault may count on it.
    Serves,
    /// Its rows and feeds, at or after every position that any client has seen.
    Holdings,
    /// Which tables it knows by then, of one of the [`TABLE_LANES`] lots.
    Tables(usize),
    /// Its tags by then, through the indexes, and the feeds of those that it is the first to write.
    Tags,
    /// The feeds of its counters by then.
    Counters,
}

/// All that is asked at the very end.
pub fn final_probes() -> Vec<Probe> {
    (0..TABLE_LANES).map(Probe::Tables).chain([Probe::Holdings, Probe::Tags, Probe::Counters]).collect()
}

/// Probes every node until it passes, records how long that took, and returns whether all did.
pub async fn probe_all(run: &Arc<Run>, kinds: &[Probe]) -> Result<bool> {
    let (start, after, mut probes) = (run.now(), run.highest_position(), JoinSet::new());
    for (node, &probe) in (0..run.layout.nodes.len()).flat_map(|node| kinds.iter().map(move |probe| (node, probe))) {
        let mut prober = Prober::new(run, node, after.clone());
        probes.spawn(async move { anyhow::Ok(prober.until_passed(probe).await?.map(|said| (node, said))) });
    }
    let failures: Vec<_> = probes.join_all().await.into_iter().filter_map(Result::transpose).collect::<Result<_>>()?;
    let passed = failures.is_empty();
    // Reading all that a node holds takes long, and is no recovery.
    if matches!(kinds, [Probe::Serves]) || !passed {
        run.record(&Event::Recovery(Recovery { start, end: run.now(), failures }))?;
    }
    Ok(passed)
}

struct Prober {
    run: Arc<Run>,
    session: Session,
    requests: Requests,
    after: Option<String>,
}

impl Prober {
    fn new(run: &Arc<Run>, node: NodeIndex, after: Option<String>) -> Self {
        let requests = Requests::new(run, run.layout.nodes[node].site, ChaCha8Rng::seed_from_u64(node as u64));
        Self { run: run.clone(), session: Session::new(run, node), requests, after }
    }

    /// Returns what the node last said, if it never passed.
    async fn until_passed(&mut self, probe: Probe) -> Result<Option<String>> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let tried = match (self.session.connect().await, probe) {
                (Err(failure), _) => Err(Outcome::Unknown { code: failure.to_string() }),
                (Ok(()), Probe::Serves) => self.serves().await?,
                (Ok(()), Probe::Holdings) => self.holdings().await?,
                (Ok(()), Probe::Tags) => match self.set_after().await {
                    Ok(()) => tagger::read_everything(&self.run, &mut self.session).await?,
                    failed => failed,
                },
                (Ok(()), Probe::Counters) => match self.set_after().await {
                    Ok(()) => booker::read_feeds(&self.run, &mut self.session).await?,
                    failed => failed,
                },
                (Ok(()), Probe::Tables(lane)) => self.tables(lane).await?,
            };
            match tried {
                Ok(()) => return Ok(None),
                Err(_) if Instant::now() < deadline => tokio::time::sleep(RETRY_PAUSE).await,
                Err(Outcome::Refused { code, message }) => return Ok(Some(format!("{code}: {message}"))),
                Err(other) => return Ok(other.code().map(String::from)),
            }
        }
    }

    async fn serves(&mut self) -> Result<Result<(), Failed>> {
        let write = Request { style: Style::QueryString, ..self.requests.local_write() };
        let key = write.steps[0].action.written_key().expect("it appends");
        let action = Action::Read { from: key, to: key, for_update: false };
        let (layout, reportable) = (&self.run.layout, self.requests.reportable.iter());
        let (site, may_lack) = (layout.nodes[self.session.node].site, self.run.may_lack_copies.load(Ordering::Relaxed));
        let held = reportable.filter(|&&it| !(may_lack && layout.fragments[it].is_passing_at(site)));
        let steps = held.map(|&fragment| Step { fragment, action }).collect();
        let read = Request { id: self.run.next_id(), steps, max_lag_ms: Some(FRESH_MS), ..Request::default() };
        self.commit_each([write, read]).await
    }

    async fn holdings(&mut self) -> Result<Result<(), Failed>> {
        let (action, after) = (Action::Read { from: 0, to: i32::MAX, for_update: false }, self.after.clone());
        let steps = self.requests.reportable.iter().map(|&fragment| Step { fragment, action }).collect();
        let read = Request { id: self.run.next_id(), steps, after, purpose: Purpose::Final, ..Request::default() };
        if let Err(failed) = self.commit_each([read]).await? {
            return Ok(Err(failed));
        }
        let mut passed = self.set_after().await;
        for fragment in self.requests.reportable.clone() {
            if passed.is_ok() {
                passed = self.whole_feed(fragment).await?;
            }
        }
        Ok(passed)
    }

    async fn tables(&mut self, lane: usize) -> Result<Result<(), Failed>> {
        let mut passed = self.set_after().await;
        for table in self.run.tables().into_iter().skip(lane).step_by(TABLE_LANES) {
            if passed.is_ok() {
                passed = self.table(table).await?;
            }
        }
        Ok(passed)
    }

    async fn set_after(&mut self) -> Result<(), Failed> {
        let set = format!("SET tidemark.after = '{}'", self.after.as_deref().unwrap_or_default());
        self.session.query(&set).await.map(drop)
    }

    async fn commit_each(&mut self, requests: impl IntoIterator<Item = Request>) -> Result<Result<(), Failed>> {
        for request in requests {
            let outcome = self.session.attempt(&request, false).await?;
            if outcome.code().is_some() {
                return Ok(Err(outcome));
            }
        }
        Ok(Ok(()))
    }

    async fn whole_feed(&mut self, fragment: FragmentIndex) -> Result<Result<(), Failed>> {
        let mut place = match self.feed_start(fragment).await? {
            Ok(place) => place,
            Err(failed) => return Ok(Err(failed)),
        };
        let (after_seq, mut changes) = (place.seq, Vec::<Change>::new());
        loop {
            match read_feed(&self.run, &mut self.session, fragment, &mut place).await? {
                Ok(page) if page.is_empty() => break,
                Ok(page) => changes.extend(page),
                Err(failed) => return Ok(Err(failed)),
            }
        }
        let (node, end) = (self.session.node, self.run.now());
        self.run.record(&Event::Feed(FeedRead { node, fragment, end, after_seq, changes, is_final: true })).map(Ok)
    }

    /// The place before the first change that the node must keep. A copy's feed begins when it was last filled or reseeded.
    async fn feed_start(&mut self, fragment: FragmentIndex) -> Result<Result<Place, Failed>> {
        let (layout, node) = (&self.run.layout, self.session.node);
        let fragment = &layout.fragments[fragment];
        if !fragment.is_passing_at(layout.nodes[node].site) && !layout.may_lose_feed(fragment, node) {
            return Ok(Ok(Place::default()));
        }
        match self.session.query(&sql::changes(fragment, "0", 1)).await {
            Ok(_) => Ok(Ok(Place::default())),
            Err(failed) => Ok(last_gone(&failed).ok_or(failed)),
        }
    }

    async fn table(&mut self, table: String) -> Result<Result<(), Failed>> {
        const NO_SUCH_TABLE: &str = "42P01";
        let site = &self.run.layout.sites[self.run.layout.nodes[self.session.node].site];
        let exists = match self.session.query(&format!("SELECT count(*) FROM {table} WHERE port = '{site}'")).await {
            Ok(_) => true,
            Err(failed) if failed.code() == Some(NO_SUCH_TABLE) => false,
            Err(failed) => return Ok(Err(failed)),
        };
        self.run.record(&Event::TableProbe(TableProbe { table, node: self.session.node, exists })).map(Ok)
    }
}
