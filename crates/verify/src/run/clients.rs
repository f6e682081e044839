//! The clients. Each stays with one node and has one role, so that writes held up by a fault never stop the reads,
//! and the writes that need no other site, from being tried.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::requests::Requests;
use super::session::{Failed, Session};
use super::{Run, sql};
use crate::judge::{ALREADY_COMMITTED, is_excusable};
use crate::record::{
    Change, Commit, Event, FeedRead, Fragment, FragmentIndex, NodeIndex, Outcome, Request, SchemaChange, Style,
};

const FEED_PAGE: usize = 500;
const REPEATS_MAX: usize = 30;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub enum Role {
    Reader,
    LocalWriter,
    Mixed,
    FeedFollower,
    SchemaChanger,
    Canceller,
}

pub struct Client {
    run: Arc<Run>,
    session: Session,
    requests: Requests,
    /// How far it has followed each feed.
    cursors: BTreeMap<FragmentIndex, Place>,
    /// Tables that it has made and not yet tried to drop.
    tables: Vec<String>,
}

impl Client {
    pub fn new(run: &Arc<Run>, node: NodeIndex, random: ChaCha8Rng) -> Self {
        let (session, requests) = (Session::new(run, node), Requests::new(run, run.layout.nodes[node].site, random));
        Self { run: run.clone(), session, requests, cursors: BTreeMap::new(), tables: Vec::new() }
    }

    /// Works until the run stops, pausing for `pause` on average between requests.
    pub async fn work(mut self, role: Role, pause: Duration) -> Result<()> {
        while !self.run.is_stopping() {
            self.run.pause(pause.mul_f64(self.requests.random.random_range(0.0..2.0))).await;
            if self.session.connect().await.is_err() {
                tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
                continue;
            }
            let request = match role {
                Role::Reader => Some(self.requests.plain_read()),
                Role::LocalWriter => Some(self.requests.local_write()),
                Role::Mixed => self.mixed().await?,
                Role::Canceller => Some(self.requests.perhaps_cancelled()),
                Role::FeedFollower => self.follow_feed().await.map(|()| None)?,
                Role::SchemaChanger => self.change_schema().await.map(|()| None)?,
            };
            if let Some(request) = request {
                self.see_through(&request).await?;
            }
        }
        Ok(())
    }

    async fn mixed(&mut self) -> Result<Option<Request>> {
        Ok(match self.requests.random.random_range(0..100) {
            0..50 => Some(self.requests.write()),
            50..60 => Some(self.requests.read_and_write()),
            60..75 => Some(self.requests.plain_read()),
            75..85 => Some(self.requests.fresh_read()),
            85..87 => self.requests.trespass(),
            _ => {
                let read = self.requests.read_for_version();
                let Outcome::Committed(commit) = self.session.attempt(&read, false).await? else { return Ok(None) };
                let found = commit.results[0].first().and_then(|row| Some((row.key, row.version?)));
                found.map(|(key, version)| self.requests.compare_and_set(read.steps[0].fragment, key, version))
            }
        })
    }

    /// Repeats a request with an id at any node of the site, or of its owner, until its outcome is known, and now and then even if it is.
    async fn see_through(&mut self, request: &Request) -> Result<()> {
        let first = self.session.attempt(request, false).await?;
        let unknown = matches!(first, Outcome::Unknown { .. });
        if !request.has_request_id || request.style == Style::RolledBack {
            return Ok(());
        }
        let repeats = if unknown { REPEATS_MAX } else { usize::from(self.requests.random.random_bool(0.1)) };
        let mut nodes = self.run.layout.nodes_of(self.run.layout.nodes[self.session.node].site);
        nodes.extend(request.forwarded_to.into_iter().flat_map(|owner| self.run.layout.nodes_of(owner)));
        for _ in 0..repeats {
            let mut other = Session::new(&self.run, *nodes.choose(&mut self.requests.random).expect("its own node"));
            if other.connect().await.is_ok() {
                let outcome = other.attempt(request, !matches!(first, Outcome::Refused { .. })).await?;
                if matches!(outcome.code(), None | Some(ALREADY_COMMITTED)) || !unknown || self.run.is_stopping() {
                    break;
                }
            }
            tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
        }
        Ok(())
    }

    async fn follow_feed(&mut self) -> Result<()> {
        let fragment = *self.requests.reportable.choose(&mut self.requests.random).expect("a site has its own rows");
        if self.run.layout.fragments[fragment].is_passing_at(self.run.layout.nodes[self.session.node].site) {
            return Ok(());
        }
        let place = self.cursors.entry(fragment).or_default();
        let after_seq = place.seq;
        let changes = match read_feed(&self.run, &mut self.session, fragment, place).await? {
            Ok(changes) if changes.is_empty() => return Ok(()),
            Ok(changes) => changes,
            Err(failed) => {
                self.cursors.extend(last_gone(&failed).map(|place| (fragment, place)));
                return Ok(());
            }
        };
        let (node, end) = (self.session.node, self.run.now());
        self.run.record(&Event::Feed(FeedRead { node, fragment, end, after_seq, changes, is_final: false }))
    }

    async fn change_schema(&mut self) -> Result<()> {
        let dropped = self.tables.pop_if(|_| self.requests.random.random_bool(0.4));
        let (create, table) = (dropped.is_none(), dropped.unwrap_or_else(|| self.run.new_table()));
        let statement = match create {
            true => sql::create_table(&table),
            false => format!("SET LOCAL tidemark.scope = 'all'; DROP TABLE {table}"),
        };
        let start = self.run.now();
        let answered = self.session.query(&statement).await;
        let end = self.run.now();
        let outcome = match answered {
            Ok(_) => Outcome::Committed(Commit { view: self.session.view().await?, ..Commit::default() }),
            Err(failed) => failed,
        };
        if create && outcome.code().is_none() {
            self.tables.push(table.clone());
        }
        let node = self.session.node;
        self.run.record(&Event::SchemaChange(SchemaChange { table, create, node, start, end, outcome }))
    }
}

/// How far a feed has been read.
pub struct Place {
    pub seq: u64,
    pub cursor: String,
}

impl Default for Place {
    fn default() -> Self {
        Self { seq: 0, cursor: "0".to_owned() }
    }
}

/// That of the last change that is no longer kept, if that is why a feed could not be read.
pub fn last_gone(failed: &Failed) -> Option<Place> {
    const CHANGES_TRIMMED: &str = "55T04";
    let Outcome::Refused { code, message } = failed else { return None };
    let seq = message.split(' ').find_map(|word| word.parse().ok()).filter(|_| code == CHANGES_TRIMMED)?;
    Some(Place { seq, cursor: message.split_once("follows cursor ")?.1.split([';', ' ']).next()?.to_owned() })
}

pub fn is_lost_to_reseed(run: &Run, node: NodeIndex, fragment: &Fragment, failed: &Failed) -> bool {
    run.layout.may_lose_feed(fragment, node) && last_gone(failed).is_some()
}

/// One page of a change feed, past which it moves the `place`. The outer error is for an answer that no fault excuses.
pub async fn read_feed(
    run: &Run,
    session: &mut Session,
    fragment: FragmentIndex,
    place: &mut Place,
) -> Result<Result<Vec<Change>, Failed>> {
    let fragment = &run.layout.fragments[fragment];
    let statement = sql::changes(fragment, &place.cursor, FEED_PAGE);
    let answer = match session.query(&statement).await {
        Ok(answer) => answer,
        Err(failed) if is_lost_to_reseed(run, session.node, fragment, &failed) => return Ok(Err(failed)),
        Err(Outcome::Refused { code, message }) if !is_excusable(&code) => {
            bail!("{} refused {statement} with {code}: {message}", session.name());
        }
        Err(failed) => return Ok(Err(failed)),
    };
    let rows = answer.outcomes.iter().flat_map(|outcome| &outcome.rows);
    let changes: Vec<_> = rows.clone().map(|row| sql::parse_change(row)).collect::<Result<_>>().context(statement)?;
    if let Some((change, cursor)) = changes.last().zip(rows.last().and_then(|row| row.last()?.clone())) {
        *place = Place { seq: change.seq, cursor };
    }
    Ok(Ok(changes))
}
