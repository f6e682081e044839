//! Finds out whether a site has stopped. Giving up one that has not loses all that it goes on to confirm.
//!
//! Silence counts only while the other sites are listening, and only if the site's own nodes do not answer either. The watch goes on
//! while the backup is read, since a site that has been back meanwhile may have written what was not read. For the same reason a
//! watch with a gap proves nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use tokio::net::TcpStream;
use tokio::sync::watch;

use super::{POLL_INTERVAL, list};
use crate::commands::apply::standing::leaders;
use crate::survey::{Member, Roster};

pub const CONSENT: &str = "--give-up-running";
/// A site counts as lost only if no other has heard from it for this long. That is ample for an election.
pub const WATCHED_FOR: Duration = Duration::from_secs(3);
/// By then the pings that a site sent before it died have arrived, and no longer count as recent.
pub const ECHOES_FOR: Duration = Duration::from_millis(1500);
/// How long a watch waits for the other sites to listen.
const DEAF_MAX: Duration = Duration::from_secs(15);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const KNOCKS_AWAITED_FOR: Duration = Duration::from_millis(300);

/// The watch has a gap, in which a site may have come back and stopped again.
#[derive(Debug)]
pub struct Interrupted;

impl std::fmt::Display for Interrupted {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(
            "this command was suspended or reached no site for a while, and a lost site may have been back meanwhile",
        )
    }
}

impl std::error::Error for Interrupted {}

/// The leaders of the other sites.
pub struct Listeners {
    others: Roster,
    /// By site: the term of its leader, and since when that has answered every time.
    leaders: BTreeMap<String, (u64, Instant)>,
}

/// Goes on in a thread of its own until it is dropped.
#[derive(Clone)]
pub struct Watch(watch::Receiver<Seen>);

/// All that a watch has found so far.
#[derive(Clone, Default)]
struct Seen {
    /// When it began the last round of questions that has ended.
    as_of: Option<Instant>,
    listening_since: BTreeMap<String, Instant>,
    heard: BTreeSet<String>,
    /// By site.
    signs: BTreeMap<String, Sign>,
    /// By both clocks, since the first stands still while the machine sleeps.
    awake_at: Option<(Instant, SystemTime)>,
    has_gap: bool,
}

/// That a node has not stopped, or may not have.
#[derive(Clone)]
enum Sign {
    Answers { node: String, advice: Option<String> },
    Unknown { node: String },
}

impl Listeners {
    pub fn new(others: Roster) -> Self {
        Self { others, leaders: BTreeMap::new() }
    }

    /// Those of `sites` that none hears from for as long as `patience`. With no leader there is nobody to listen, so it then begins
    /// again, unless it has been at it for `limit`.
    pub async fn find_silent(
        &mut self,
        mut sites: BTreeSet<String>,
        patience: Duration,
        limit: Duration,
    ) -> anyhow::Result<BTreeSet<String>> {
        let start = Instant::now();
        let (mut heard_at, mut led_at) = (start, start);
        while !sites.is_empty() && heard_at.elapsed() < patience {
            let heard = self.ask().await;
            if self.leaders.is_empty() {
                let (names, may_wait) = (list(sites.iter()), led_at.elapsed() < DEAF_MAX && start.elapsed() < limit);
                ensure!(may_wait, "no other site has a leader to say whether {names} still runs");
                heard_at = Instant::now();
            } else {
                led_at = Instant::now();
            }
            if start.elapsed() > ECHOES_FOR {
                sites = &sites - &heard;
            } else if !sites.is_disjoint(&heard) {
                heard_at = Instant::now();
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(sites)
    }

    /// Returns the sites that they hear.
    async fn ask(&mut self) -> BTreeSet<String> {
        let (leaders, before) = (leaders(self.others.members.iter()).await, std::mem::take(&mut self.leaders));
        for (member, status) in &leaders {
            let same = before.get(&member.site).copied().filter(|&(term, _)| term == status.core.term);
            self.leaders.insert(member.site.clone(), same.unwrap_or((status.core.term, Instant::now())));
        }
        leaders.into_iter().flat_map(|(_, status)| status.core.placement.sites_heard).collect()
    }

    /// `nodes` are those of the sites that have been found silent. The sites that `hand_over` listen too from now on.
    pub fn keep_watch(mut self, nodes: Vec<Member>, hand_over: Vec<Member>) -> anyhow::Result<Watch> {
        self.others.members.extend(hand_over);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (seen, receiver) = watch::channel(Seen::default());
        // A round may be long because a node is slow, so that says nothing of this process.
        let pulse = seen.clone();
        runtime.spawn(async move {
            loop {
                pulse.send_modify(|it| {
                    it.has_gap = it.is_interrupted();
                    it.awake_at = Some((Instant::now(), SystemTime::now()));
                });
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        });
        let rounds = async move {
            let mut led_at = Instant::now();
            while !seen.is_closed() && !nodes.is_empty() {
                let began = Instant::now();
                let knocks = nodes.iter().map(|it| tokio::spawn(knock(it.clone(), seen.clone())));
                // A machine that is gone never answers, so only the first round waits for all. Late answers are still noted.
                let patience = if seen.borrow().as_of.is_none() { 2 * CONNECT_TIMEOUT } else { KNOCKS_AWAITED_FOR };
                for knock in Vec::from_iter(knocks) {
                    let _ = tokio::time::timeout(patience.saturating_sub(began.elapsed()), knock).await;
                }
                let heard = self.ask().await;
                if !self.leaders.is_empty() {
                    led_at = Instant::now();
                }
                seen.send_modify(|seen| {
                    seen.has_gap |= led_at.elapsed() > WATCHED_FOR;
                    seen.as_of = Some(began);
                    seen.listening_since = self.leaders.iter().map(|(site, it)| (site.clone(), it.1)).collect();
                    seen.heard.extend(heard);
                });
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        std::thread::spawn(move || runtime.block_on(rounds));
        Ok(Watch(receiver))
    }
}

impl Watch {
    /// Why each of the `sites` may be running, if it may.
    pub async fn doubts(&self, sites: &BTreeSet<String>) -> anyhow::Result<Vec<String>> {
        Ok(self.seen_once(|it| it.as_of.is_some()).await?.doubts(sites))
    }

    /// Fails unless the `sites` have been silent from the start until now, and all the `survivors` have been listening.
    /// With `has_consent`, their nodes may run.
    pub async fn require_stopped(
        &self,
        sites: &BTreeSet<String>,
        survivors: &BTreeSet<String>,
        has_consent: bool,
    ) -> anyhow::Result<()> {
        let start = Instant::now();
        loop {
            let now = Instant::now();
            let seen = self.seen_once(|it| it.as_of >= Some(now)).await?;
            if let Some(site) = sites.intersection(&seen.heard).next() {
                bail!("{site} has been heard from meanwhile, and is not given up. Run this again, and it hands over");
            }
            require_none(&seen.doubts(sites), has_consent)?;
            let has_listened = |site| seen.listening_since.get(site).is_some_and(|&it| it + WATCHED_FOR <= now);
            let Some(deaf) = survivors.iter().find(|&site| !has_listened(site)) else {
                ensure!(!seen.is_interrupted(), Interrupted);
                return Ok(());
            };
            ensure!(
                start.elapsed() < DEAF_MAX,
                "{deaf} has not kept one leader for long enough to say whether {} still runs",
                list(sites.iter())
            );
        }
    }

    async fn seen_once(&self, is_due: impl FnMut(&Seen) -> bool) -> anyhow::Result<Seen> {
        Ok(self.0.clone().wait_for(is_due).await.context("the watch has broken off")?.clone())
    }
}

/// Fails if there are `doubts`, unless the operator `has_consented`.
pub fn require_none(doubts: &[String], has_consented: bool) -> anyhow::Result<()> {
    ensure!(
        doubts.is_empty() || has_consented,
        "{}. Stop all its nodes, and run this again. To give it up as it is, with all that it goes on to sell, add {CONSENT}",
        doubts.join(". ")
    );
    Ok(())
}

impl Seen {
    fn is_interrupted(&self) -> bool {
        let since = |(steady, wall): (Instant, SystemTime)| steady.elapsed().max(wall.elapsed().unwrap_or_default());
        self.has_gap || self.awake_at.is_some_and(|it| since(it) > ECHOES_FOR)
    }

    fn doubts(&self, sites: &BTreeSet<String>) -> Vec<String> {
        let words = |(site, sign): (&String, &Sign)| match sign {
            Sign::Answers { advice: Some(advice), .. } => format!("{site} is running: {advice}"),
            Sign::Answers { node, advice: None } => {
                format!(
                    "{site} is running, since {node} answers. If it is only cut off, mend the link, and it can hand over alive"
                )
            }
            Sign::Unknown { node } => {
                format!("{site} may be running or paused, since the address of {node} takes connections")
            }
        };
        self.signs.iter().filter(|(site, _)| sites.contains(*site)).map(words).collect()
    }
}

/// Notes nothing unless its address takes a connection. A machine that is gone cannot be told from one that is out of reach.
async fn knock(member: Member, seen: watch::Sender<Seen>) {
    let connecting = TcpStream::connect(member.addresses.admin.to_string());
    if !matches!(tokio::time::timeout(CONNECT_TIMEOUT, connecting).await, Ok(Ok(_))) {
        return;
    }
    let (site, node) = (member.site.clone(), member.name.clone());
    seen.send_modify(|it| _ = it.signs.entry(site.clone()).or_insert(Sign::Unknown { node: node.clone() }));
    if let Some(status) = member.admin.status().await.ok().filter(|it| it.core.node == node) {
        seen.send_modify(|it| _ = it.signs.insert(site, Sign::Answers { node, advice: status.core.advice }));
    }
}
