//! Judges the `55T03` and `42501` that a guest gets, against the cluster file.
//!
//! A guest's request is made for another site, which could run all of it. So it may be refused only if it stays at its client's site
//! because it cannot write, or if the rows of some other owner that it names lead it elsewhere. And what the error says must be true.

use tidemark_harness::Topology;

use super::Anomalies;
use crate::history::{Outcome, Record};
use crate::layout::Holdings;
use crate::script::{Effect, Request, Value};

pub const CODES: [&str; 2] = ["55T03", "42501"];

pub fn check(records: &[Record], topology: &Topology, anomalies: &mut Anomalies) {
    for record in records.iter().filter(|record| record.request.is_forwarded) {
        for (index, attempt) in record.attempts.iter().enumerate() {
            let Outcome::Refused(error) = &attempt.outcome else { continue };
            let client = attempt.node.rsplit_once('-').map_or(&*attempt.node, |(site, _)| site);
            let code = error.code.as_str();
            let is_declared = record.request.statements().any(|statement| statement.errors.contains(&code));
            if CODES.contains(&code)
                && !is_declared
                && is_due((&record.request, index), client, &error.message, topology) != Some(true)
            {
                anomalies.add("a guest was refused without cause", record);
            }
        }
    }
}

fn is_due((request, attempt): (&Request, usize), client: &str, message: &str, topology: &Topology) -> Option<bool> {
    let holdings = |site| Holdings { topology, site };
    let (before, after) = message.rsplit_once("'s rows of ")?;
    let (owner, table) = (before.rsplit(' ').next()?.to_owned(), after.split(' ').next()?);
    let can_use = |site| holdings(site).writable().contains(&owner) || holdings(site).copies(table).contains(&owner);
    // Where a write or a read of those other rows would take it.
    let others = || topology.owners().filter(|&other| *other != request.site && names(request, other));
    let may_go_to = |site: &str| others().any(|other| topology.writers(other).iter().any(|it| it == site));
    let may_stray = others().any(|other| topology.writers(other) != [request.site.clone()]);

    if let Some((site, _)) =
        message.strip_prefix("site ").and_then(|it| it.split_once(", where this transaction must run"))
    {
        return Some(may_go_to(site) && !can_use(site));
    }
    if message.starts_with(&format!("site {client} holds no copy of")) {
        // A first attempt may have been sent with `tidemark.at` set. Nor can it write after a statement that does not compile.
        let may_not_compile = request.statements().any(|statement| statement.errors.contains(&"42P01"));
        let only_reads = request.effect() <= Effect::ReadsOrStamps || request.has_id && attempt == 0 || may_not_compile;
        return Some(only_reads && !holdings(client).held(table).contains(&owner) || may_stray && !can_use(client));
    }
    // The test's cluster file has no line by which a group accepts writes.
    if message.starts_with(&format!("permission denied: site {client} may not write")) {
        return Some(topology.writers(&owner).len() > 1 && !holdings(client).writable().contains(&owner));
    }
    // Such a statement reads a report copy, and the request may have gone after its owner.
    let reads_report_copy = request.statements().any(|statement| statement.errors.contains(&"55T03"));
    Some(message.starts_with("permission denied: one transaction may not write") && (may_stray || reads_report_copy))
}

fn names(request: &Request, owner: &str) -> bool {
    request.statements().any(|statement| {
        let mut values = statement.parameters.iter().chain(statement.copy_rows.iter().flatten());
        statement.text.contains(owner) || values.any(|value| matches!(value, Value::Text(text) if text.contains(owner)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::script::{Action, Bound, Statement};

    #[test]
    fn a_refusal_must_be_true_and_have_a_cause_in_the_request() {
        let topology = Topology::parse(include_str!("../../cluster.toml")).unwrap();
        let is_due = |effect, text: &str, message: &str| {
            let exchanges = vec![vec![Action::Query(vec![Statement::new(effect, text, [])])]];
            let (site, bound) = ("SOUTH".into(), Bound::None);
            let request = Request {
                is_forwarded: true,
                number: 1,
                site,
                style: "",
                exchanges,
                has_id: false,
                always_stamps: true,
                bound,
            };
            is_due((&request, 0), "NORTH", message, &topology) == Some(true)
        };
        let no_copy =
            |table| format!("site NORTH holds no copy of SOUTH's rows of {table} that this transaction may use");
        assert!(is_due(Effect::Reads, "'SOUTH'", &no_copy("bookings")));
        assert!(!is_due(Effect::Reads, "'SOUTH'", &no_copy("sailings")));
        assert!(!is_due(Effect::Stamps, "'SOUTH'", &no_copy("bookings")));
        let unchecked = |site| {
            format!("site {site}, where this transaction must run, cannot check its read of SOUTH's rows of ledger")
        };
        assert!(is_due(Effect::Stamps, "'SHARED', 'SOUTH'", &unchecked("EAST")));
        assert!(!is_due(Effect::Stamps, "'SHARED', 'SOUTH'", &unchecked("SOUTH")));
        assert!(!is_due(Effect::Stamps, "'SOUTH'", &unchecked("EAST")));
        let two = "permission denied: one transaction may not write rows at EAST and SOUTH's rows of ledger";
        assert!(is_due(Effect::Stamps, "'SHARED', 'SOUTH'", two) && !is_due(Effect::Stamps, "'SOUTH'", two));
        let denied = |owner| format!("permission denied: site NORTH may not write {owner}'s rows of pools");
        assert!(
            is_due(Effect::Stamps, "'SHARED'", &denied("SHARED"))
                && !is_due(Effect::Stamps, "'SOUTH'", &denied("SOUTH"))
        );
    }
}
