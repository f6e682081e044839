//! The clients of the counters. Their habits change every few seconds, so that the store changes its lanes and summaries.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tidemark_harness::{Answer, Control};

use super::Run;
use super::clients::is_lost_to_reseed;
use super::session::{Failed, Session, naming, without_effect, without_naming};
use crate::counters::{
    CounterAction, CounterAttempt, CounterChange, CounterFeed, LaneSample, PLANS, SCARCE_KEYS, STOCK, first_count,
};
use crate::record::{Commit, Event, Fragment, FragmentIndex, Id, NodeIndex, Outcome, SECOND};

const KEYS: i64 = 12;
const SEASON_SECONDS: u64 = 15;
const REPEATS_MAX: usize = 10;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
const FEED_PAGE: usize = 5_000;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);

type Step = (FragmentIndex, CounterAction);

/// What most bookings want to know of other owners. The seasons take turns.
#[derive(Clone, Copy, PartialEq)]
enum Season {
    AnyRoom,
    /// Whether there is room for up to three, which needs a wider summary.
    RoomForSeveral,
    /// The counters of several owners, which no lane makes quick.
    ExactRoom,
}

pub struct Booker {
    run: Arc<Run>,
    session: Session,
    random: ChaCha8Rng,
}

pub fn create_tables() -> [String; 2] {
    [STOCK, PLANS].map(|table| {
        format!("CREATE TABLE {table} (port text, k bigint, free bigint NOT NULL, writer bigint NOT NULL, PRIMARY KEY (port, k))")
    })
}

/// The feeds of all the counters that the session's node holds.
pub async fn read_feeds(run: &Run, session: &mut Session) -> Result<Result<(), Failed>> {
    let (node, site) = (session.node, run.layout.nodes[session.node].site);
    for (fragment, held) in run.layout.counters.iter().enumerate().filter(|(_, one)| one.readable_at(site, true)) {
        match whole_feed(session, held).await? {
            Ok(changes) => run.record(&Event::CounterFeed(CounterFeed { fragment, node, changes }))?,
            Err(failed) if is_lost_to_reseed(run, node, held, &failed) => {}
            Err(failed) => return Ok(Err(failed)),
        }
    }
    Ok(Ok(()))
}

/// Records what the leaders say of their lanes. Never ends, unless the record cannot be written.
pub async fn note_lanes(run: Arc<Run>, control: Control) -> Result<()> {
    loop {
        tokio::time::sleep(if run.layout.carries { SAMPLE_INTERVAL / 4 } else { SAMPLE_INTERVAL }).await;
        let asked = run.now();
        let Ok(status) = control.status().await else { continue };
        for name in &run.layout.sites {
            let site = &status["sites"][name];
            let mut nodes = site["nodes"].as_array().into_iter().flatten();
            let Some(leader) = nodes.find(|node| node["name"] == site["leader"] && node["lanes"].is_object()) else {
                continue;
            };
            let lanes = serde_json::from_value(leader["lanes"].clone()).context("cannot read the lanes in `status`")?;
            let term = leader["term"].as_u64().unwrap_or_default();
            let [suspended, witnesses, carried] = ["suspended", "witnesses", "carried"]
                .map(|key| serde_json::from_value(leader[key].clone()).unwrap_or_default());
            let (time, site) = (run.now(), name.clone());
            run.record(&Event::LaneSample(LaneSample {
                time,
                site,
                term,
                lanes,
                asked,
                suspended,
                witnesses,
                carried,
            }))?;
        }
    }
}

impl Booker {
    pub fn new(run: &Arc<Run>, node: NodeIndex, random: ChaCha8Rng) -> Self {
        Self { run: run.clone(), session: Session::new(run, node), random }
    }

    /// Works until the run stops, pausing for `pause` on average between requests.
    pub async fn work(mut self, pause: Duration) -> Result<()> {
        while !self.run.is_stopping() {
            self.run.pause(pause.mul_f64(self.random.random_range(0.0..2.0))).await;
            if self.session.connect().await.is_err() {
                tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
                continue;
            }
            if self.random.random_bool(0.3) {
                self.write_back().await?;
            } else {
                let steps = self.draw();
                self.see_through(&steps).await?;
            }
        }
        Ok(())
    }

    /// A third of the writes have a request id. Such a request is repeated at any node until its outcome is known. Some
    /// are sent to two nodes at once, so that one try meets the other committed but not yet answered.
    async fn see_through(&mut self, steps: &[Step]) -> Result<()> {
        let (run, id) = (self.run.clone(), self.run.next_id());
        let writes = steps.iter().any(|(_, action)| matches!(action, CounterAction::Add { .. }));
        let request = Request { run: &run, id, steps, has_id: writes && self.random.random_bool(0.33) };
        if !request.has_id {
            return request.attempt(&mut self.session, false).await.map(drop);
        }
        let nodes = run.layout.nodes_of(run.layout.nodes[self.session.node].site);
        let repeat = async |node, delay| {
            let mut other = Session::new(&run, node);
            tokio::time::sleep(delay).await;
            if other.connect().await.is_err() { Ok(None) } else { request.attempt(&mut other, true).await.map(Some) }
        };
        let any_node = |random: &mut ChaCha8Rng| *nodes.choose(random).expect("its own node");
        if self.random.random_bool(0.1) {
            let second = repeat(any_node(&mut self.random), Duration::from_millis(self.random.random_range(0..80)));
            return tokio::try_join!(request.attempt(&mut self.session, true), second).map(drop);
        }
        if matches!(request.attempt(&mut self.session, false).await?, Outcome::Unknown { .. }) {
            for _ in 0..REPEATS_MAX {
                if let Some(Outcome::Committed(_)) = repeat(any_node(&mut self.random), PAUSE_AFTER_FAILURE).await? {
                    break;
                }
            }
        }
        Ok(())
    }

    /// A booking as an ORM sends it, under `tidemark.counters`.
    async fn write_back(&mut self) -> Result<()> {
        let (other, CounterAction::AtLeast { from, to, .. }) = self.predicate(Season::AnyRoom) else { unreachable!() };
        let (own, CounterAction::Add { key, amount }) = self.add(STOCK) else { unreachable!() };
        let looks = [(other, CounterAction::Look { from, to }), (own, CounterAction::Look { from: key, to: key })];
        let mut steps = vec![self.read(PLANS), looks[0], looks[1], (own, CounterAction::Add { key, amount })];
        let (run, id, start, mut results) = (self.run.clone(), self.run.next_id(), self.run.now(), Vec::new());
        let mut answered = self.session.query(&format!("BEGIN; SET LOCAL tidemark.counters = '{STOCK}.free'")).await;
        for (fragment, action) in &mut steps {
            let shown = results.last().and_then(|rows: &Vec<Vec<i64>>| Some(rows.first()?[1]));
            if let (CounterAction::Add { amount, .. }, Some(0)) = (&mut *action, shown) {
                *amount = 1;
            }
            if answered.is_ok() {
                let text = statement(&run.layout.counters[*fragment], *action, id, shown);
                answered = self.session.query(&text).await;
                results.extend(answered.as_ref().map_or(Ok(Vec::new()), numbers).context(text)?);
            }
        }
        let ended = self.session.query(if answered.is_ok() { "COMMIT" } else { "ROLLBACK" }).await;
        let end = run.now();
        let outcome = match answered.map_err(without_effect).and(ended) {
            Ok(_) => Outcome::Committed(Commit { view: self.session.view().await?, ..Commit::default() }),
            Err(failed) => failed,
        };
        let (node, repeat, writes_back) = (self.session.node, false, true);
        run.record(&Event::CounterAttempt(CounterAttempt {
            id,
            steps,
            repeat,
            writes_back,
            node,
            start,
            end,
            outcome,
            results,
        }))
    }

    fn draw(&mut self) -> Vec<Step> {
        let season = [Season::AnyRoom, Season::RoomForSeveral, Season::ExactRoom]
            [(self.run.now() / SECOND / SEASON_SECONDS % 3) as usize];
        let mut booking = vec![self.predicate(season), self.read(PLANS), self.add(STOCK)];
        match self.random.random_range(0..1000) {
            0..150 => return vec![self.predicate(season), self.predicate(season), self.read(PLANS)],
            150..200 => return vec![self.predicate(season), self.read(STOCK)],
            200..260 => return vec![self.read(PLANS), self.add(PLANS)],
            260..263 => booking.push(self.add(PLANS)),
            263..280 => booking.push((booking[2].0, CounterAction::Delete { key: self.other_key(booking[2].1) })),
            280..320 => booking.insert(0, self.read(STOCK)),
            _ if season == Season::ExactRoom => {
                booking.splice(..1, [self.read(STOCK), self.read(STOCK)]).for_each(drop)
            }
            _ => {}
        }
        booking
    }

    /// Half are on a scarce row, where a missed sell-out would show.
    fn predicate(&mut self, season: Season) -> Step {
        let keys = if self.random.random_bool(0.5) { SCARCE_KEYS } else { KEYS };
        let key = self.random.random_range(0..keys);
        let (from, to) = if self.random.random_bool(0.1) { (0, KEYS) } else { (key, key) };
        let free = if season == Season::RoomForSeveral { self.random.random_range(1..=3) } else { 1 };
        (self.readable(STOCK), CounterAction::AtLeast { from, to, free })
    }

    fn read(&mut self, table: &str) -> Step {
        (self.readable(table), CounterAction::Read { key: self.random.random_range(0..KEYS) })
    }

    /// A group's rows are written seldom, since every such write is an exact read of the other members'.
    fn add(&mut self, table: &str) -> Step {
        let is_shared = self.random.random_bool(0.05);
        let fragment =
            self.fragment(table, |one, site| one.writers.contains(&site) && (is_shared || one.writers.len() == 1));
        let amount = if self.random.random_bool(0.6) { -1 } else { 1 };
        (fragment, CounterAction::Add { key: self.random.random_range(0..KEYS), amount })
    }

    /// A scarce key, and not the one that `action` adds to, so that the row which names the transaction stays.
    fn other_key(&mut self, action: CounterAction) -> i64 {
        let key = self.random.random_range(0..SCARCE_KEYS);
        key + i64::from(matches!(action, CounterAction::Add { key: added, .. } if added == key))
    }

    fn readable(&mut self, table: &str) -> FragmentIndex {
        self.fragment(table, |one, site| one.readable_at(site, false))
    }

    fn fragment(&mut self, table: &str, usable: impl Fn(&Fragment, usize) -> bool) -> FragmentIndex {
        let (all, site) = (&self.run.layout.counters, self.run.layout.nodes[self.session.node].site);
        let usable: Vec<_> = (0..all.len()).filter(|&it| all[it].table == table && usable(&all[it], site)).collect();
        *usable.choose(&mut self.random).expect("a site has its own rows")
    }
}

struct Request<'a> {
    run: &'a Run,
    id: Id,
    steps: &'a [Step],
    has_id: bool,
}

impl Request<'_> {
    async fn attempt(&self, session: &mut Session, repeat: bool) -> Result<Outcome> {
        let Self { run, id, steps, has_id } = *self;
        let statements =
            steps.iter().map(|&(fragment, action)| statement(&run.layout.counters[fragment], action, id, None));
        let name = has_id.then(|| naming(run.layout.seed, id));
        let text = name.into_iter().chain(statements).collect::<Vec<_>>().join("; ");
        let (start, answered, end) = (run.now(), session.query(&text).await, run.now());
        let (outcome, results) = match answered.map(|answer| without_naming(answer, has_id)) {
            Ok(answer) => {
                let results = numbers(&answer).context(text)?;
                (Outcome::Committed(Commit { view: session.view().await?, ..Commit::default() }), results)
            }
            Err(failed) => (failed, Vec::new()),
        };
        let (steps, node) = (steps.to_vec(), session.node);
        run.record(&Event::CounterAttempt(CounterAttempt {
            id,
            steps,
            repeat,
            writes_back: false,
            node,
            start,
            end,
            outcome: outcome.clone(),
            results,
        }))?;
        Ok(outcome)
    }
}

/// The rows of each statement.
fn numbers(answer: &Answer) -> Result<Vec<Vec<Vec<i64>>>, std::num::ParseIntError> {
    let numbers = |row: &Vec<Option<String>>| row.iter().map(|it| it.as_deref().unwrap_or_default().parse()).collect();
    answer.outcomes.iter().map(|outcome| outcome.rows.iter().map(numbers).collect()).collect()
}

/// An addition is made to the number that was `shown`, if there is one.
fn statement(Fragment { table, owner, .. }: &Fragment, action: CounterAction, id: Id, shown: Option<i64>) -> String {
    let rows = format!("FROM {table} WHERE port = '{owner}'");
    match action {
        CounterAction::AtLeast { from, to, free: 1 } if from == to => {
            format!("SELECT k {rows} AND k = {from} AND free > 0")
        }
        CounterAction::AtLeast { from, to, free } if from == to => {
            format!("SELECT k {rows} AND k = {from} AND free >= {free}")
        }
        CounterAction::AtLeast { from, to, free } => {
            format!("SELECT k {rows} AND k BETWEEN {from} AND {to} AND free >= {free} ORDER BY k")
        }
        CounterAction::Read { key } => format!("SELECT k, free, writer {rows} AND k = {key}"),
        CounterAction::Look { from, to } if from == to => format!("SELECT k, free {rows} AND k = {from}"),
        CounterAction::Look { from, to } => format!("SELECT k, free {rows} AND k BETWEEN {from} AND {to} ORDER BY k"),
        CounterAction::Add { key, amount } => format!(
            "INSERT INTO {table} VALUES ('{owner}', {key}, {}, {id}) ON CONFLICT (port, k) \
             DO UPDATE SET free = {}, writer = {id} RETURNING k, free, writer",
            first_count(key),
            shown.map_or_else(|| format!("greatest({table}.free + {amount}, 0)"), |shown| (shown + amount).to_string())
        ),
        CounterAction::Delete { key } => format!("DELETE {rows} AND k = {key} RETURNING k, free, writer"),
    }
}

async fn whole_feed(
    session: &mut Session,
    Fragment { table, owner, .. }: &Fragment,
) -> Result<Result<Vec<CounterChange>, Failed>> {
    let (mut changes, mut cursor) = (Vec::new(), "0".to_owned());
    loop {
        let after = changes.len();
        let statement = format!(
            "SELECT seq, position, key ->> 'k', new_row, cursor FROM tidemark.changes('{table}', '{owner}', '{cursor}', {FEED_PAGE})"
        );
        let answer = match session.query(&statement).await {
            Ok(answer) => answer,
            Err(failed) => return Ok(Err(failed)),
        };
        for columns in answer.outcomes.iter().flat_map(|outcome| &outcome.rows) {
            let [Some(seq), Some(position), Some(key), row, Some(next)] = &columns[..] else {
                bail!("unexpected columns {columns:?}")
            };
            cursor.clone_from(next);
            let row = row.as_deref().map(serde_json::from_str).transpose()?;
            changes.push(CounterChange { seq: seq.parse()?, position: position.clone(), key: key.parse()?, row });
        }
        if changes.len() - after < FEED_PAGE {
            return Ok(Ok(changes));
        }
    }
}
