//! `tidemark top --statements`: every site's `pg_stat_statements`, the costliest first.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{QUERY_LETTERS_MAX, Survey, ask_sites, shortened};
use crate::survey::Roster;

pub const HEADING: [&str; 11] =
    ["site", "role", "total", "calls", "p50", "p99", "written", "retries", "refused", "failed", "statement"];

const LIST: &str = "SELECT row_to_json(s) FROM (
    SELECT usename, query, calls, total_exec_time + total_failed_time AS total_ms, p50_exec_time AS p50_ms,
        p99_exec_time AS p99_ms, rows_written, retries, refusals, errors
    FROM pg_stat_statements) s";
const SILENT_NODES: &str = "SELECT node FROM pg_stat_activity WHERE pid IS NULL";

/// A row of [`LIST`].
#[derive(Clone, Deserialize, Serialize)]
pub struct Statement {
    #[serde(default)]
    site: String,
    usename: String,
    query: String,
    calls: u64,
    /// With the calls that failed.
    total_ms: f64,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    rows_written: u64,
    retries: u64,
    refusals: u64,
    errors: u64,
}

pub async fn list(roster: &Roster, sites: &[String]) -> Survey<Statement> {
    // A node's name is not a JSON object, so one query string can give both.
    let mut survey =
        ask_sites(roster, sites, &format!("{LIST}; {SILENT_NODES}"), |site, row, unasked: &mut BTreeSet<_>| {
            if !row.starts_with('{') {
                unasked.insert(row.to_owned());
                return Ok(None);
            }
            Ok(Some(Statement { site: site.into(), ..serde_json::from_str(row)? }))
        })
        .await;
    survey.rows.sort_by(|one, other| other.total_ms.total_cmp(&one.total_ms));
    survey
}

impl Statement {
    pub fn cells(&self, query_letters_max: usize) -> Vec<String> {
        let time = |ms: Option<f64>| ms.map_or(String::new(), |ms| format!("{ms:.1} ms"));
        vec![
            self.site.clone(),
            shortened(&self.usename, QUERY_LETTERS_MAX),
            format!("{:.1} s", self.total_ms / 1e3),
            self.calls.to_string(),
            time(self.p50_ms),
            time(self.p99_ms),
            self.rows_written.to_string(),
            self.retries.to_string(),
            self.refusals.to_string(),
            self.errors.to_string(),
            shortened(&self.query, query_letters_max),
        ]
    }
}
