//! A stranger and hostile roles of each kind try to crash, stall or bloat the nodes of a site, and to gain rights there.
//!
//! Beside them, a client on each node keeps making a small write. Every one of those must commit, the site must keep its
//! leader, and no node may go over its memory budget. Afterwards, honest long statements must still find threads and memory.
//!
//! CI runs the short form. `TIDEMARK_HOSTILE_ROUNDS=5` runs the long one: each attack lasts longer, and each round calls
//! every built-in on other arguments. `TIDEMARK_HOSTILE_ONLY=TEXT` keeps to the attacks whose names contain that text.

mod builtins;
mod rights;
mod site;
mod statements;
mod stranger;
#[path = "../support/mod.rs"]
mod support;

use std::time::Duration;

use site::Site;
use support::wire::Wire;

/// Something that a hostile client does on a connection of its own. It is done on every node at once.
pub struct Attack {
    pub name: String,
    pub role: Role,
    pub action: Action,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// With no rights at all.
    Guest,
    /// With a few grants on single objects.
    Till,
    Reader,
    Writer,
}

pub enum Action {
    /// A query string. It may fail, but not for a mistake in the test, such as bad syntax.
    Query(String),
    /// A query string that must end with this error, however long that takes.
    Refused(String, &'static str),
    /// A query string that each of several connections sends, without ever reading the answer.
    Unread(String),
    /// A query string that many connections send over and over, without waiting for the answers.
    Crowd(String),
    Talk(fn(&mut Wire)),
}

#[test]
fn small_writes_keep_committing_beside_hostile_clients() {
    let rounds = std::env::var("TIDEMARK_HOSTILE_ROUNDS").ok().map(|rounds| rounds.parse().expect("a number"));
    let only = std::env::var("TIDEMARK_HOSTILE_ONLY").unwrap_or_default();
    let (timeout, builtin_timeout) = if rounds.is_some() { (3000, 100) } else { (300, 20) };
    let mut site = Site::start();
    if "stranger".contains(&only) {
        site.endure("stranger", |site| stranger::attack(site, Duration::from_millis(3 * timeout)));
    }
    for (name, attack) in rights::ATTACKS.into_iter().filter(|(name, _)| name.contains(&only)) {
        site.endure(name, attack);
    }
    for attack in statements::attacks().iter().filter(|attack| attack.name.contains(&only)) {
        let name = format!("{:?}: {}", attack.role, attack.name);
        site.endure(&name, |site| site.attack_every_node(attack, timeout));
    }
    for round in 0..rounds.unwrap_or(1) {
        let attacks: Vec<_> =
            builtins::attacks(round).into_iter().filter(|attack| attack.name.contains(&only)).collect();
        for batch in attacks.chunks(120) {
            let name = format!("round {round}, from {} to {}", batch[0].name, batch[batch.len() - 1].name);
            site.endure(&name, |site| site.share_out(batch, builtin_timeout));
        }
    }
    site.finish();
}
