//! Plays episodes on the cluster, one after another, and records which faults were in force when.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;
use tidemark_harness::Control;

use super::Run;
use super::episodes::{Cast, Command, Direction, Episode};
use super::probes::{Probe, probe_all};
use crate::record::{Event, Faults, NodeIndex, Phase, Time};

/// Between episodes, so that progress after each can be judged.
const CALM: Duration = Duration::from_millis(1_500);

pub struct Nemesis {
    run: Arc<Run>,
    control: Control,
    random: ChaCha8Rng,
    faults: Faults,
    saved_disk: Option<TempDir>,
}

impl Nemesis {
    pub fn new(run: &Arc<Run>, control: &Control, random: ChaCha8Rng) -> Self {
        Self { run: run.clone(), control: control.clone(), random, faults: Faults::default(), saved_disk: None }
    }

    /// Deals episodes from a shuffled deck until `end`, so that a long enough run meets every kind.
    /// Returns whether the cluster recovered from them all.
    pub async fn play(&mut self, kinds: &[Episode], end: Time) -> Result<bool> {
        let mut deck = Vec::new();
        loop {
            self.hold("", CALM).await?;
            if self.run.now() >= end {
                return Ok(true);
            }
            if deck.is_empty() {
                deck = kinds.to_vec();
                deck.shuffle(&mut self.random);
            }
            let Some(episode) = deck.pop() else { continue };
            let Some(cast) = self.cast(episode).await else { continue };
            let kind = episode.to_possible_value().expect("none is hidden");
            let name = match episode {
                Episode::KillAll => kind.get_name().to_owned(),
                _ => format!("{} {}", kind.get_name(), self.run.layout.sites[cast.site]),
            };
            eprintln!("{:6.1} s  {name}", self.run.now() as f64 / 1e6);
            for command in episode.script(cast).into_iter().chain([Command::AwaitRecovery]) {
                if !self.obey(&name, command).await? {
                    return Ok(false);
                }
            }
        }
    }

    /// Ends whatever an interrupted episode left in force.
    pub async fn undo(&mut self) {
        let down: Vec<_> = self.faults.down.iter().copied().collect();
        // A node is either paused or dead, and the other of these two does no harm.
        let revive = down.into_iter().flat_map(|node| [Command::Resume(vec![node]), Command::Start(vec![node])]);
        for command in revive.chain([Command::Heal]).chain(self.faults.slow.map(|site| Command::Slow(site, 0))) {
            let _ = self.obey("", command).await;
        }
    }

    async fn cast(&mut self, episode: Episode) -> Option<Cast> {
        let layout = &self.run.layout;
        let fit = |site: &usize| !episode.needs_spare_node() || layout.nodes_of(*site).len() >= 3;
        let site = *(0..layout.sites.len()).filter(fit).collect::<Vec<_>>().choose(&mut self.random)?;
        let mut others: Vec<_> = (0..layout.sites.len()).filter(|other| *other != site).collect();
        others.shuffle(&mut self.random);
        let mut members = layout.nodes_of(site);
        members.shuffle(&mut self.random);
        let victim = members[0];
        // Between leaders, any member will do.
        let leader = self.control.leader(&layout.sites[site]).await.ok();
        members.sort_by_key(|node| Some(&layout.nodes[*node].name) != leader.as_ref());
        Some(Cast {
            site,
            members,
            others: others.into_iter().map(|other| layout.nodes_of(other)).collect(),
            victim,
            one_way: if self.random.random_bool(0.5) { Direction::Outgoing } else { Direction::Incoming },
            delay_ms: [100, 300, 2_500][self.random.random_range(0..3)],
        })
    }

    /// Returns false if the cluster did not recover.
    async fn obey(&mut self, name: &str, command: Command) -> Result<bool> {
        match command {
            Command::Kill(nodes) => self.stop("kill", &nodes).await?,
            Command::Pause(nodes) => self.stop("pause", &nodes).await?,
            Command::Start(nodes) => self.revive("start", &nodes).await?,
            Command::Resume(nodes) => self.revive("resume", &nodes).await?,
            Command::Wipe(node) => self.strike("wipe", &[node]).await?,
            Command::SaveDisk(node) => {
                let folder = tempfile::Builder::new().prefix("old-disk-").tempdir_in(&self.control.dir)?;
                copy_folder(&self.data_dir(node)?, self.saved_disk.insert(folder).path()).await?;
            }
            Command::RestoreDisk(node) => {
                self.strike("wipe", &[node]).await?;
                copy_folder(self.saved_disk.take().context("no disk was saved")?.path(), &self.data_dir(node)?).await?;
            }
            Command::Cut(nodes, direction) => self.cut(&nodes, direction).await?,
            Command::CutLink(one, other) => self.fault(&["cut", &self.names(&one), &self.names(&other)]).await?,
            Command::Heal => {
                self.fault(&["heal"]).await?;
                self.faults.returning.append(&mut self.faults.cut_off);
            }
            Command::Slow(site, ms) => {
                self.faults.slow = (ms > 0).then_some(site);
                self.fault(&["slow", &self.run.layout.sites[site], &ms.to_string()]).await?;
            }
            Command::Hold(duration) => self.hold(name, duration).await?,
            Command::AwaitRecovery => {
                self.faults = Faults::default();
                return probe_all(&self.run, &[Probe::Serves]).await;
            }
        }
        Ok(true)
    }

    async fn hold(&self, name: &str, duration: Duration) -> Result<()> {
        let start = self.run.now();
        tokio::time::sleep(duration).await;
        let phase = Phase { start, end: self.run.now(), name: name.to_owned(), faults: self.faults.clone() };
        self.run.record(&Event::Phase(phase))
    }

    async fn stop(&mut self, verb: &str, nodes: &[NodeIndex]) -> Result<()> {
        self.faults.down.extend(nodes);
        self.strike(verb, nodes).await
    }

    async fn revive(&mut self, verb: &str, nodes: &[NodeIndex]) -> Result<()> {
        self.strike(verb, nodes).await?;
        self.faults.down.retain(|node| !nodes.contains(node));
        self.faults.returning.extend(nodes);
        Ok(())
    }

    async fn cut(&mut self, nodes: &[NodeIndex], direction: Direction) -> Result<()> {
        if nodes.is_empty() || nodes.len() == self.run.layout.nodes.len() {
            return Ok(());
        }
        let side = self.names(nodes);
        match direction {
            Direction::Both => self.fault(&["partition", &side, "rest"]).await?,
            Direction::Outgoing => self.fault(&["partition", "--one-way", &side, "rest"]).await?,
            Direction::Incoming => self.fault(&["partition", "--one-way", "rest", &side]).await?,
        }
        self.faults.cut_off = nodes.iter().copied().collect();
        Ok(())
    }

    /// With one command, so that they are struck together.
    async fn strike(&self, verb: &str, nodes: &[NodeIndex]) -> Result<()> {
        self.fault(&[verb, &self.names(nodes)]).await
    }

    fn names(&self, nodes: &[NodeIndex]) -> String {
        nodes.iter().map(|node| self.run.layout.nodes[*node].name.as_str()).collect::<Vec<_>>().join(",")
    }

    async fn fault(&self, words: &[&str]) -> Result<()> {
        self.control.fault(&words.iter().map(ToString::to_string).collect::<Vec<_>>()).await
    }

    fn data_dir(&self, node: NodeIndex) -> Result<PathBuf> {
        let name = &self.run.layout.nodes[node].name;
        let mut nodes = self.control.endpoints()?.sites.into_values().flat_map(|site| site.nodes);
        nodes.find(|node| node.name == *name).and_then(|node| node.data_dir).context("the endpoints give no data_dir")
    }
}

async fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    let status = tokio::process::Command::new("cp").arg("-a").arg(from.join(".")).arg(to).status().await?;
    ensure!(status.success(), "cannot copy {} to {}", from.display(), to.display());
    Ok(())
}
