//! The kinds of trouble, each as a short script that undoes all that it does.
//!
//! Only a minority of a site ever loses its disk, since that is all that is promised. A restarted node counts for
//! nothing until it is readmitted, so each episode starts from a cluster in which every node has been seen to serve.

use std::time::Duration;

use clap::ValueEnum;

use crate::record::{NodeIndex, SiteIndex};

/// Long enough for a failover or for a site to be left behind, and then for progress to be judged.
const HOLD: Command = Command::Hold(Duration::from_millis(3_500));
const BRIEFLY: Command = Command::Hold(Duration::from_millis(1_000));

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Episode {
    KillLeader,
    PauseLeader,
    IsolateLeader,
    /// The leader hears its site but is not heard, or the other way round.
    IsolateLeaderOneWay,
    WipeDisk,
    OldDisk,
    /// The only nodes up are one that missed the last writes and one with an empty disk.
    WipeBesideStale,
    /// The same, but the one that missed them is the old leader.
    WipeBesideDeposed,
    /// Each member in turn, with no time for the last one to be readmitted.
    RollingKill,
    KillMajority,
    KillSite,
    PauseSite,
    /// Every node at once.
    KillAll,
    CutSite,
    CutSiteOneWay,
    FlapSite,
    /// Half of the sites from the other half.
    Split,
    SlowSite,
    /// One site is cut off while another's leader dies.
    CutAndKill,
    /// About half of the links between sites, but none of one site's. That leaves detours, so it excuses no refusal.
    CutLinks,
}

#[derive(Clone)]
pub enum Command {
    Kill(Vec<NodeIndex>),
    Start(Vec<NodeIndex>),
    Pause(Vec<NodeIndex>),
    Resume(Vec<NodeIndex>),
    Wipe(NodeIndex),
    SaveDisk(NodeIndex),
    RestoreDisk(NodeIndex),
    Cut(Vec<NodeIndex>, Direction),
    /// Between the nodes of two sites, beside other such cuts.
    CutLink(Vec<NodeIndex>, Vec<NodeIndex>),
    Heal,
    Slow(SiteIndex, u64),
    Hold(Duration),
    AwaitRecovery,
}

/// What is dropped, seen from the nodes that are cut off.
#[derive(Clone, Copy)]
pub enum Direction {
    Both,
    Outgoing,
    Incoming,
}

/// The seeded choices for one episode.
pub struct Cast {
    pub site: SiteIndex,
    /// The site's nodes, leader first.
    pub members: Vec<NodeIndex>,
    /// The nodes of each other site.
    pub others: Vec<Vec<NodeIndex>>,
    /// Any member.
    pub victim: NodeIndex,
    pub one_way: Direction,
    pub delay_ms: u64,
}

impl Episode {
    /// Whether it needs a site that outlives the loss of a node.
    pub fn needs_spare_node(self) -> bool {
        matches!(
            self,
            Self::WipeDisk | Self::OldDisk | Self::WipeBesideStale | Self::WipeBesideDeposed | Self::KillMajority
        )
    }

    pub fn script(self, cast: Cast) -> Vec<Command> {
        use Command::*;
        let Cast { site, members, others, victim, one_way, delay_ms } = cast;
        let (leader, one) = (|| vec![members[0]], || vec![victim]);
        let kill = |nodes: Vec<NodeIndex>| vec![Kill(nodes.clone()), HOLD, Start(nodes)];
        let pause = |nodes: Vec<NodeIndex>| vec![Pause(nodes.clone()), HOLD, Resume(nodes)];
        let cut = |nodes, direction| vec![Cut(nodes, direction), HOLD, Heal];
        match self {
            Self::KillLeader => kill(leader()),
            Self::PauseLeader => pause(leader()),
            Self::IsolateLeader => cut(leader(), Direction::Both),
            Self::IsolateLeaderOneWay => cut(leader(), one_way),
            Self::WipeDisk => vec![Kill(one()), Wipe(victim), BRIEFLY, Start(one())],
            Self::OldDisk => {
                let save = [Kill(one()), SaveDisk(victim), Start(one()), AwaitRecovery, BRIEFLY];
                save.into_iter().chain([Kill(one()), RestoreDisk(victim), Start(one())]).collect()
            }
            Self::WipeBesideStale => wipe_beside_stale(&members),
            Self::WipeBesideDeposed => wipe_beside_stale(&members.iter().copied().rev().collect::<Vec<_>>()),
            Self::RollingKill => {
                let gap = || Hold(Duration::from_millis(delay_ms.min(500)));
                members.iter().flat_map(|&node| [Kill(vec![node]), gap(), Start(vec![node])]).collect()
            }
            Self::KillMajority => kill(members.iter().copied().filter(|node| *node != victim).collect()),
            Self::KillSite => kill(members),
            Self::PauseSite => pause(members),
            Self::KillAll => {
                let all = [members, others.concat()].concat();
                vec![Kill(all.clone()), BRIEFLY, Start(all)]
            }
            Self::CutSite => cut(members, Direction::Both),
            Self::CutSiteOneWay => cut(members, one_way),
            Self::FlapSite => {
                let hold = |ms| Hold(Duration::from_millis(ms));
                let flap = |ms| [Cut(members.clone(), Direction::Both), hold(ms), Heal, hold(250)];
                [200, 700, 450, 900].into_iter().flat_map(flap).collect()
            }
            Self::Split => {
                cut([members, others[..others.len().saturating_sub(1) / 2].concat()].concat(), Direction::Both)
            }
            Self::SlowSite => vec![Slow(site, delay_ms), HOLD, Slow(site, 0)],
            Self::CutLinks => {
                let sites = Vec::from_iter([members].into_iter().chain(others.into_iter().skip(1)));
                let (near, far) = sites.split_at(sites.len() / 2);
                let cuts = near.iter().flat_map(|one| far.iter().map(|other| CutLink(one.clone(), other.clone())));
                cuts.chain([HOLD, Heal]).collect()
            }
            Self::CutAndKill => {
                let lost = others.first().cloned().unwrap_or_default();
                vec![Cut(lost, Direction::Both), Kill(leader()), HOLD, Heal, Start(leader())]
            }
        }
    }
}

/// Lets the last members fall behind, and then leaves them alone with one whose disk is empty. Were it to vote, they
/// would be a majority that lacks the last writes.
fn wipe_beside_stale(members: &[NodeIndex]) -> Vec<Command> {
    use Command::*;
    let (current, stale) = members.split_at(members.len() / 2 + 1);
    let (&wiped, kept) = current.split_last().expect("a majority has members");
    let fall_behind = [Cut(stale.to_vec(), Direction::Both), BRIEFLY, BRIEFLY, Kill(current.to_vec()), Wipe(wiped)];
    fall_behind.into_iter().chain([Heal, Start(vec![wiped]), HOLD, Start(kept.to_vec())]).collect()
}
