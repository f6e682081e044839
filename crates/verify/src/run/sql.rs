//! The SQL that steps are sent as, and the reading of what comes back.

use anyhow::{Context, Result, bail};
use serde_json::Value;

use crate::record::{Action, Change, Fragment, Id, Row};

pub fn create_table(table: &str) -> String {
    format!("CREATE TABLE {table} (port text, k integer, items text NOT NULL, PRIMARY KEY (port, k))")
}

pub fn statement(Fragment { table, owner, .. }: &Fragment, action: Action, id: Id) -> String {
    match action {
        Action::Read { from, to, for_update } => {
            let keys = if from == to { format!("= {from}") } else { format!("BETWEEN {from} AND {to} ORDER BY k") };
            let lock = if for_update { " FOR UPDATE" } else { "" };
            format!("SELECT k, items, _version FROM {table} WHERE port = '{owner}' AND k {keys}{lock}")
        }
        Action::Append { key } => format!(
            "INSERT INTO {table} VALUES ('{owner}', {key}, '{id}') ON CONFLICT (port, k) \
             DO UPDATE SET items = {table}.items || ' ' || excluded.items RETURNING k, items"
        ),
        Action::CompareAndSet { key, version } => format!(
            "UPDATE {table} SET items = items || ' {id}' \
             WHERE port = '{owner}' AND k = {key} AND _version = {version} RETURNING k, items"
        ),
        Action::Delete { key } => {
            format!("DELETE FROM {table} WHERE port = '{owner}' AND k = {key} RETURNING k, items")
        }
    }
}

/// `after` is a cursor, or 0. The last column is each change's own.
pub fn changes(Fragment { table, owner, .. }: &Fragment, after: &str, rows_max: usize) -> String {
    let feed = format!("tidemark.changes('{table}', '{owner}', '{after}', {rows_max})");
    format!("SELECT seq, position, op, key, new_row, cursor FROM {feed}")
}

pub fn parse_row(columns: &[Option<String>]) -> Result<Row> {
    let [Some(key), Some(items), rest @ ..] = columns else { bail!("unexpected columns {columns:?}") };
    let version = rest.first().map(|version| anyhow::Ok(version.as_deref().context("a null _version")?.parse()?));
    Ok(Row { key: key.parse()?, items: parse_items(items)?, version: version.transpose()? })
}

pub fn parse_change(columns: &[Option<String>]) -> Result<Change> {
    let [Some(seq), Some(position), Some(op), Some(key), new_row, _] = columns else {
        bail!("unexpected columns {columns:?}");
    };
    let key = serde_json::from_str::<Value>(key)?["k"].as_i64().with_context(|| format!("no k in the key {key}"))?;
    let items = match new_row {
        Some(row) => {
            parse_items(serde_json::from_str::<Value>(row)?["items"].as_str().context("no items in new_row")?)?
        }
        None => Vec::new(),
    };
    Ok(Change { seq: seq.parse()?, position: position.clone(), op: op.clone(), key: key.try_into()?, items })
}

fn parse_items(text: &str) -> Result<Vec<Id>> {
    text.split(' ').map(|item| item.parse().with_context(|| format!("nobody wrote the list {text:?}"))).collect()
}
