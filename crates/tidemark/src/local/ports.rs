//! Finds loopback ports for a new cluster, in blocks of a hundred.
//!
//! A free port may belong to a node that is about to start, or that has been killed and will be back. So a block is
//! taken only by whoever listens on its first port, which settles races between `up`s, and it is then claimed by a
//! link to the cluster's file, which lasts as long as that file does.

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};

use crate::survey::Member;

const FIRST_BLOCK: u16 = 5600;
const BLOCK_SIZE: u16 = 100;

/// Keep it until the nodes listen.
pub struct Reservation {
    pub ports: Vec<u16>,
    _locks: Vec<TcpListener>,
}

pub fn reserve(count: usize, cluster_file: &Path, avoid: &[u16]) -> anyhow::Result<Reservation> {
    let (mut ports, mut locks) = (Vec::new(), Vec::new());
    let blocks = (FIRST_BLOCK..=ephemeral_start() - BLOCK_SIZE).step_by(BLOCK_SIZE.into());
    // Only when nothing else is left, take the ports of clusters that are not running.
    for (block, heeds_claims) in blocks.clone().map(|block| (block, true)).chain(blocks.map(|block| (block, false))) {
        if ports.len() >= count {
            break;
        }
        let inside = block + 1..block + BLOCK_SIZE;
        if avoid.iter().any(|&port| port == block || inside.contains(&port)) {
            continue;
        }
        let Ok(lock) = listen(block) else { continue };
        let is_claimed = claim_file(block).canonicalize().is_ok_and(|claimant| claimant != cluster_file);
        if (heeds_claims && is_claimed) || inside.clone().any(|port| listen(port).is_err()) {
            continue;
        }
        // Without a claim the cluster still runs, and only risks its ports while it is down.
        let _ = claim(block, cluster_file);
        ports.extend(inside);
        locks.push(lock);
    }
    ensure!(ports.len() >= count, "cannot find {count} free loopback ports; stop other clusters, or use fewer nodes");
    ports.truncate(count);
    Ok(Reservation { ports, _locks: locks })
}

/// Waits a little, since a process that was killed a moment ago may still be closing its sockets.
pub fn check_free(member: &Member) -> anyhow::Result<()> {
    let start = Instant::now();
    for address in member.addresses.all() {
        let bind = || TcpListener::bind((address.host.as_str(), address.port));
        while bind().is_err() && start.elapsed() < Duration::from_secs(2) {
            std::thread::sleep(Duration::from_millis(20));
        }
        bind().with_context(|| {
            let (name, port) = (&member.name, address.port);
            format!("{name} needs {address}; stop the program that has it (`ss -ltnp sport = {port}`), or use `up --new-ports`")
        })?;
    }
    Ok(())
}

fn listen(port: u16) -> std::io::Result<TcpListener> {
    TcpListener::bind(("127.0.0.1", port))
}

/// Not under TMPDIR, which may differ between two commands that share the machine's ports.
fn claim_file(block: u16) -> PathBuf {
    format!("/tmp/tidemark-ports-{}/{block}", rustix::process::getuid().as_raw()).into()
}

fn claim(block: u16, cluster_file: &Path) -> std::io::Result<()> {
    let link = claim_file(block);
    std::fs::create_dir_all(link.parent().expect("claims have a folder"))?;
    let _ = std::fs::remove_file(&link);
    std::os::unix::fs::symlink(cluster_file, link)
}

/// From here up, the kernel may give a stopped node's port to any outgoing connection.
fn ephemeral_start() -> u16 {
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let start = range.split_whitespace().next().and_then(|start| start.parse().ok());
    start.filter(|&start| start >= 10_000).unwrap_or(32_768)
}
