//! The network faults that an operator has asked for, by name. Every node of a cluster is given the same.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::Path;

use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::private_files;

/// Kept as JSON. The default is a healthy network, with the cluster file's delays.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Raise this with every change. A node ignores faults older than those that it has, such as a request that
    /// waited while it was paused. On SIGCONT it looks in its faults file for newer ones.
    pub revision: u64,
    /// Leaves out the one-way delay of half the cluster file's round trip.
    pub no_link_delays: bool,
    /// A random extra of up to this much on each message between sites. Order is kept.
    pub jitter_ms: f64,
    /// By site: an extra delay on all that it sends to other sites.
    pub slow_ms: BTreeMap<String, u64>,
    /// By site: the most that any one node sends to it, or sends from it to other sites. The rest queues.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub thin_kbit: BTreeMap<String, u64>,
    /// By site: how much longer a connection between it and another site takes to make.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub handshake_ms: BTreeMap<String, u64>,
    pub cuts: Vec<Cut>,
}

/// Silently drops what any of `from` sends to any of `to`. A name is a node's, or a site's for all its nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cut {
    pub from: BTreeSet<String>,
    pub to: BTreeSet<String>,
    /// Whether it also drops what they send through other sites.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub no_detours: bool,
}

impl Faults {
    /// Adds cuts between `sides`. With `one_way`, only what a side sends to later sides is lost.
    pub fn cut(&mut self, sides: &[BTreeSet<String>], one_way: bool, no_detours: bool) {
        for (index, earlier) in sides.iter().enumerate() {
            for later in &sides[index + 1..] {
                for (from, to) in [(earlier, later)].into_iter().chain((!one_way).then_some((later, earlier))) {
                    let cut = Cut { from: from.clone(), to: to.clone(), no_detours };
                    if !self.cuts.contains(&cut) {
                        self.cuts.push(cut);
                    }
                }
            }
        }
    }

    /// A missing file means no faults.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let read = || match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(Self::default()),
            text => Ok(serde_json::from_slice(&text?)?),
        };
        read().with_context(|| format!("cannot read the faults file {}", path.display()))
    }

    /// Replaces the file at once, so that a node that starts meanwhile reads the old faults or the new.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        private_files::replace(path, &serde_json::to_string_pretty(self)?)
    }
}
