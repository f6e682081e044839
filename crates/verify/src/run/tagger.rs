//! The clients of the table of tags. Like those of the lists, they crowd on a few keys and tags at a time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::Run;
use super::clients::is_lost_to_reseed;
use super::session::{Failed, Session};
use crate::record::{Commit, Event, Fragment, FragmentIndex, Id, NodeIndex, Outcome, SECOND};
use crate::tags::{BUCKETS, TABLE, TagAction, TagAttempt, TagChange, TagFeed};

/// New keys, and new tags, each second. Within a minute an owner has more rows than one step of building an index takes.
const PER_SECOND: i64 = 12;
/// For each client, so that the table stays within the limit on columns.
const COLUMNS_MAX: usize = 12;
const FEED_PAGE: usize = 5_000;

pub struct Tagger {
    run: Arc<Run>,
    session: Session,
    random: ChaCha8Rng,
    columns_added: usize,
}

pub fn create_table() -> String {
    format!(
        "CREATE TABLE {TABLE} (port text, k bigint, tag bigint NOT NULL, bucket bigint NOT NULL, \
         writer bigint NOT NULL, PRIMARY KEY (port, k), UNIQUE (port, tag))"
    )
}

/// The final reads of one node, once its indexes are built: scans would give the right answers without them.
pub async fn read_everything(run: &Run, session: &mut Session) -> Result<Result<(), Failed>> {
    match session.query("SELECT min(index_name || ' of ' || owner) FROM tidemark.indexes WHERE state <> 'ready'").await
    {
        Ok(ref answer) if let Some(index) = answer.outcomes.first().and_then(|outcome| outcome.value()) => {
            return Ok(Err(Outcome::Refused { code: "unbuilt".into(), message: index.to_owned() }));
        }
        Ok(_) => {}
        Err(failed) => return Ok(Err(failed)),
    }
    let site = run.layout.nodes[session.node].site;
    for (index, fragment) in run.layout.tags.iter().enumerate().filter(|(_, one)| one.readable_at(site, true)) {
        for action in [TagAction::ByTag { from: 0, to: i64::MAX }, TagAction::ByBucket { bucket: -1 }] {
            let outcome = attempt(run, session, index, action).await?;
            if outcome.code().is_some() {
                return Ok(Err(outcome));
            }
        }
        let is_source = site == fragment.writers[0] || run.layout.may_reseed && fragment.writers.contains(&site);
        if is_source && run.layout.nodes_of(site)[0] == session.node {
            match whole_feed(session, fragment).await? {
                Ok(changes) => run.record(&Event::TagFeed(TagFeed { fragment: index, changes }))?,
                Err(failed) if is_lost_to_reseed(run, session.node, fragment, &failed) => {}
                Err(failed) => return Ok(Err(failed)),
            }
        }
    }
    Ok(Ok(()))
}

impl Tagger {
    pub fn new(run: &Arc<Run>, node: NodeIndex, random: ChaCha8Rng) -> Self {
        Self { run: run.clone(), session: Session::new(run, node), random, columns_added: 0 }
    }

    /// Sends what `choose` gives until the run stops, pausing for `pause` on average in between.
    pub async fn work(mut self, choose: fn(&mut Self) -> (FragmentIndex, TagAction), pause: Duration) -> Result<()> {
        while !self.run.is_stopping() {
            self.run.pause(pause.mul_f64(self.random.random_range(0.0..2.0))).await;
            if !self.run.is_stopping() && self.session.connect().await.is_ok() {
                let (fragment, action) = choose(&mut self);
                attempt(&self.run, &mut self.session, fragment, action).await?;
            }
        }
        Ok(())
    }

    pub fn write(&mut self) -> (FragmentIndex, TagAction) {
        let (key, tag) = (self.number(), self.number());
        let action = match self.random.random_range(0..10) {
            0..5 => TagAction::Put { key, tag },
            5..9 => TagAction::Claim { key, tag, unless_in: self.fragment(|one, site| one.readable_at(site, false)) },
            _ => TagAction::Release { tag },
        };
        (self.fragment(|one, site| one.writers.contains(&site)), action)
    }

    pub fn read(&mut self) -> (FragmentIndex, TagAction) {
        let [fragment, other] = [(); 2].map(|()| self.fragment(|one, site| one.readable_at(site, true)));
        let middle = self.number();
        let (from, to) = (middle - PER_SECOND, middle + PER_SECOND);
        let action = match self.random.random_range(0..3) {
            0 => TagAction::ByTag { from, to },
            1 => TagAction::ByBucket { bucket: self.random.random_range(0..BUCKETS) },
            _ => TagAction::Join { from, to, other, left: self.random.random(), hashed: self.random.random() },
        };
        (fragment, action)
    }

    pub fn alter(&mut self) -> (FragmentIndex, TagAction) {
        match self.random.random_range(0..4) {
            0 if self.columns_added < COLUMNS_MAX => {
                self.columns_added += 1;
                (0, TagAction::AddColumn)
            }
            1 => (0, TagAction::DropIndex),
            _ => (0, TagAction::CreateIndex),
        }
    }

    /// Mostly one of this second's, but sometimes an older one, which an index under construction may have passed.
    fn number(&mut self) -> i64 {
        let first = (self.run.now() / SECOND) as i64 * PER_SECOND;
        let lowest = if self.random.random_bool(0.2) { 0 } else { first };
        self.random.random_range(lowest..first + PER_SECOND)
    }

    fn fragment(&mut self, usable: impl Fn(&Fragment, usize) -> bool) -> FragmentIndex {
        let (tags, site) = (&self.run.layout.tags, self.run.layout.nodes[self.session.node].site);
        let usable: Vec<_> = (0..tags.len()).filter(|&index| usable(&tags[index], site)).collect();
        *usable.choose(&mut self.random).expect("a site has its own rows")
    }
}

async fn attempt(run: &Run, session: &mut Session, fragment: FragmentIndex, action: TagAction) -> Result<Outcome> {
    let id = run.next_id();
    let statement = statement(&run.layout.tags, fragment, action, id);
    let (start, answered, end) = (run.now(), session.query(&statement).await, run.now());
    let (outcome, rows) = match answered {
        Ok(answer) => {
            let numbers = |row: &Vec<Option<String>>| {
                row.iter().skip(1).map(|text| text.as_deref().map(str::parse).transpose()).collect()
            };
            let rows = answer.outcomes.iter().flat_map(|outcome| &outcome.rows).map(numbers).collect::<Result<_, _>>();
            let commit =
                Commit { view: session.view().await?, warned: !answer.warnings.is_empty(), ..Commit::default() };
            (Outcome::Committed(commit), rows.context(statement)?)
        }
        Err(failed) => (failed, vec![]),
    };
    run.record(&Event::TagAttempt(TagAttempt {
        id,
        fragment,
        action,
        node: session.node,
        start,
        end,
        outcome: outcome.clone(),
        rows,
    }))?;
    Ok(outcome)
}

fn statement(fragments: &[Fragment], fragment: FragmentIndex, action: TagAction, id: Id) -> String {
    let (owner, bucket) = (&fragments[fragment].owner, id as i64 % BUCKETS);
    let insert = |key, tag| {
        format!("INSERT INTO {TABLE} (port, k, tag, bucket, writer) SELECT '{owner}', {key}, {tag}, {bucket}, {id}")
    };
    let own_rows = format!("FROM {TABLE} WHERE port = '{owner}'");
    match action {
        TagAction::Put { key, tag } => format!(
            "{} ON CONFLICT (port, k) DO UPDATE SET tag = excluded.tag, bucket = {bucket}, writer = {id} RETURNING *",
            insert(key, tag)
        ),
        TagAction::Claim { key, tag, unless_in } => format!(
            "{} WHERE NOT EXISTS (SELECT 1 FROM {TABLE} WHERE port = '{}' AND tag = {tag}) ON CONFLICT DO NOTHING RETURNING *",
            insert(key, tag),
            fragments[unless_in].owner
        ),
        TagAction::Release { tag } => format!("DELETE {own_rows} AND tag = {tag} RETURNING *"),
        TagAction::ByTag { from, to } => format!("SELECT * {own_rows} AND tag BETWEEN {from} AND {to} ORDER BY k"),
        TagAction::ByBucket { bucket: ..0 } => format!("SELECT * {own_rows} AND bucket >= 0 ORDER BY k"),
        TagAction::ByBucket { bucket } => format!("SELECT * {own_rows} AND bucket = {bucket} ORDER BY k"),
        TagAction::Join { from, to, other, left, hashed } => format!(
            "SELECT x.port, x.k, x.writer, y.k, y.writer FROM {TABLE} x {} JOIN {TABLE} y ON y.port = '{}' AND {} \
             WHERE x.port = '{owner}' AND x.tag BETWEEN {from} AND {to} ORDER BY x.k",
            if left { "LEFT" } else { "INNER" },
            fragments[other].owner,
            if hashed { "y.tag + 1 = x.tag + 1" } else { "y.tag = x.tag" }
        ),
        TagAction::AddColumn => format!("ALTER TABLE {TABLE} ADD COLUMN added_{id} bigint NOT NULL DEFAULT {id}"),
        TagAction::CreateIndex => format!("CREATE INDEX IF NOT EXISTS verify_buckets ON {TABLE} (bucket)"),
        TagAction::DropIndex => "DROP INDEX IF EXISTS verify_buckets".to_owned(),
    }
}

async fn whole_feed(
    session: &mut Session,
    Fragment { owner, .. }: &Fragment,
) -> Result<Result<Vec<TagChange>, Failed>> {
    let (mut changes, mut cursor) = (Vec::new(), "0".to_owned());
    loop {
        let after = changes.len();
        let statement = format!(
            "SELECT position, key ->> 'k', new_row, cursor FROM tidemark.changes('{TABLE}', '{owner}', '{cursor}', {FEED_PAGE})"
        );
        let answer = match session.query(&statement).await {
            Ok(answer) => answer,
            Err(failed) => return Ok(Err(failed)),
        };
        for columns in answer.outcomes.iter().flat_map(|outcome| &outcome.rows) {
            let [Some(position), Some(key), row, Some(next)] = &columns[..] else {
                anyhow::bail!("unexpected columns {columns:?}")
            };
            cursor.clone_from(next);
            let row = row.as_deref().map(serde_json::from_str).transpose()?;
            changes.push(TagChange { position: position.clone(), key: key.parse()?, row });
        }
        if changes.len() - after < FEED_PAGE {
            return Ok(Ok(changes));
        }
    }
}
