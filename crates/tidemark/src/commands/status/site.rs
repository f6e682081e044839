//! What a site's nodes have answered.

use serde::Serialize;
use tidemark_core::Status;
use tidemark_server::NodeStatus;

use crate::local::{Condition, Processes};
use crate::survey::{Member, Roster, ask_each, leader};

#[derive(Serialize)]
pub struct Site {
    #[serde(skip)]
    pub name: String,
    pub leader: Option<String>,
    pub nodes: Vec<Node>,
}

#[derive(Serialize)]
pub struct Node {
    pub name: String,
    /// Unknown on another machine.
    process: Option<Condition>,
    #[serde(flatten)]
    pub status: Option<NodeStatus>,
    /// Why there is no status.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

/// Asks every node. The sites are in the order of the cluster file.
pub async fn survey(roster: &Roster, processes: Option<&Processes>) -> Vec<Site> {
    let ask = |member: Member| {
        let process = processes.map(|processes| processes.condition(&member));
        async move {
            let answer = match process {
                Some(Condition::Paused) => Err("paused".to_string()),
                Some(Condition::Stopped) => Err("stopped".to_string()),
                _ => member.admin.status().await.map_err(|error| error.root_cause().to_string()),
            };
            (
                member.site,
                Node { name: member.name, process, error: answer.as_ref().err().cloned(), status: answer.ok() },
            )
        }
    };
    let mut sites: Vec<Site> = Vec::new();
    for (name, node) in ask_each(&roster.members, ask).await {
        match sites.last_mut().filter(|site| site.name == name) {
            Some(site) => site.nodes.push(node),
            None => sites.push(Site { name, leader: None, nodes: vec![node] }),
        }
    }
    for site in &mut sites {
        site.leader = leader(site.statuses()).map(|status| status.core.node.clone());
    }
    sites
}

impl Site {
    pub fn backup(&self) -> Option<&tidemark_archive::BackupStatus> {
        crate::survey::leader(self.statuses())?.backup.as_ref()
    }

    pub fn statuses(&self) -> impl Iterator<Item = &NodeStatus> {
        self.nodes.iter().filter_map(|node| node.status.as_ref())
    }

    pub fn leader_status(&self) -> Option<&Status> {
        leader(self.statuses()).map(|status| &status.core)
    }

    /// The leader's, or else that of the node that is furthest on.
    pub fn best_status(&self) -> Option<&Status> {
        self.leader_status().or_else(|| self.statuses().map(|status| &status.core).max_by_key(|status| status.applied))
    }

    pub fn serving_count(&self) -> usize {
        self.statuses().filter(|status| status.core.serving).count()
    }

    /// Whether it can take no write at all.
    pub fn is_down(&self) -> bool {
        self.leader_status().is_none_or(|leader| !leader.serving)
    }
}
