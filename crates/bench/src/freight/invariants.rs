//! What must hold once the load has stopped and the copies have caught up.
//!
//! These look at the final state, so they catch double sales, lost updates and copies that differ. That the run was
//! serializable is for `verify` to show.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use tidemark_harness::Row;

use super::{Freight, POOL_KINDS, VOYAGES};
use crate::admin::Admin;
use crate::tally::Ledger;

/// What a site's bookings must add up to.
pub struct Account {
    pub site: String,
    pub bookings_before: i64,
    /// What its terminals were told since.
    pub ledger: Ledger,
}

/// The violations among what a site loaded: its own rows, their copies, and the groups that it is the first of.
pub async fn check(admin: &mut Admin, freight: &Freight, account: &Account) -> Result<Vec<String>> {
    let Account { site, bookings_before, ledger } = account;
    let mut wrong = own_rows(admin, freight, site).await?;
    let change = count_bookings(admin, site).await? - bookings_before;
    if !ledger.possible_change().contains(&change) {
        wrong.push(format!("{site}: bookings changed by {change}, but its terminals were told {ledger:?}"));
    }
    wrong.extend(copies(admin, freight, site).await?);
    for (group, members) in freight.topology.groups.iter().filter(|(_, members)| members[0] == *site) {
        wrong.extend(pool(admin, group, members).await?);
    }
    Ok(wrong)
}

pub async fn count_bookings(admin: &mut Admin, site: &str) -> Result<i64> {
    let rows = admin.rows(site, &format!("SELECT count(*) FROM bookings WHERE port = '{site}'")).await?;
    number(rows.first().context("count(*) returned no row")?, 0)
}

async fn own_rows(admin: &mut Admin, freight: &Freight, site: &str) -> Result<Vec<String>> {
    let mut by_voyage = async |value: &str, table: &str, rest: &str| {
        pairs(admin, site, &format!("SELECT voyage, {value} FROM {table} WHERE port = '{site}' {rest}")).await
    };
    let taken = by_voyage("capacity - free", "sailings", "AND free < capacity").await?;
    let sold = by_voyage("count(*)", "slots", "AND sold GROUP BY voyage").await?;
    let booked = by_voyage("count(*)", "bookings", "GROUP BY voyage").await?;
    let slots = by_voyage("count(*)", "slots", "GROUP BY voyage").await?;
    let sailings = by_voyage("capacity", "sailings", "").await?;
    let loaded: BTreeMap<_, _> = (1..=VOYAGES).map(|voyage| (voyage, freight.capacity(voyage))).collect();

    let mut wrong = Vec::new();
    if slots != loaded || sailings != loaded {
        wrong.push(format!("{site}: sailings or slots are missing, or were loaded with another --records"));
    }
    if taken != sold || sold != booked {
        wrong.push(format!("{site}: sailings, slots and bookings disagree"));
    }
    Ok(wrong)
}

async fn copies(admin: &mut Admin, freight: &Freight, site: &str) -> Result<Vec<String>> {
    let mut wrong = Vec::new();
    for copies in freight.topology.copies.iter().filter(|copies| copies.owner == site) {
        let digest = match copies.table.as_str() {
            "berth_plans" => "count(*), sum(revision * voyage), sum(berth * voyage)",
            "sailings" => "count(*), sum(free::bigint * voyage)",
            "bookings" => "count(*), sum(slot), sum(customer), sum(revisions)",
            "slots" => "count(*), sum(CASE WHEN sold THEN slot ELSE 0 END)",
            "leases" => "count(*), sum(boxes * kind)",
            _ => continue,
        };
        let sql = format!("SELECT {digest} FROM {} WHERE port = '{site}'", copies.table);
        let primary = admin.rows(site, &sql).await?;
        for holder in &copies.holders {
            if admin.rows(holder, &sql).await? != primary {
                wrong.push(format!("{holder}: its copy of {site}'s {} differs", copies.table));
            }
        }
    }
    Ok(wrong)
}

async fn pool(admin: &mut Admin, group: &str, members: &[String]) -> Result<Vec<String>> {
    let mut leased: BTreeMap<_, _> = (1..=POOL_KINDS).map(|kind| (kind, 0)).collect();
    for site in members {
        let sql = format!("SELECT kind, boxes FROM leases WHERE port = '{site}' AND grp = '{group}'");
        for (kind, boxes) in pairs(admin, site, &sql).await? {
            *leased.entry(kind).or_default() += boxes;
        }
    }
    let (sql, mut wrong) = (format!("SELECT kind, capacity - free FROM pools WHERE grp = '{group}'"), Vec::new());
    for site in members {
        if pairs(admin, site, &sql).await? != leased {
            wrong.push(format!("{site}: pool {group} disagrees with the leases"));
        }
    }
    Ok(wrong)
}

async fn pairs(admin: &mut Admin, site: &str, sql: &str) -> Result<BTreeMap<i64, i64>> {
    admin.rows(site, sql).await?.iter().map(|row| Ok((number(row, 0)?, number(row, 1)?))).collect()
}

fn number(row: &Row, column: usize) -> Result<i64> {
    Ok(row.get(column).and_then(Option::as_deref).context("a number is missing")?.parse()?)
}
