//! Which rows there were at each position, by the receipts. A deletion that finds no row changes nothing, and needs nobody.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_base::Position;

use crate::history::History;
use crate::program::Observation;
use crate::retiring::Remains;

/// Whether each write surely left a row. One of a lost site may have been lost with it.
pub struct Rows<'a>(BTreeMap<(&'a Bytes, Position), bool>);

impl<'a> Rows<'a> {
    pub fn of(history: &'a History, remains: Option<&Remains>) -> Self {
        let mut writes = BTreeMap::new();
        for (id, receipt) in &history.receipts {
            let is_kept = remains.is_none_or(|it| it.site != history.submissions[id].node.site);
            for (key, value) in last_writes(&receipt.transcript) {
                writes.insert((key, receipt.position), is_kept && value.is_some());
            }
        }
        Self(writes)
    }

    /// Whether a transaction at `position` found the row.
    pub fn was_there(&self, key: &Bytes, position: Position) -> bool {
        self.0.range((key, Position::MIN)..(key, position)).next_back().is_some_and(|(_, &is_there)| is_there)
    }
}

/// What a transaction has left of each row that it wrote.
pub fn last_writes<'a>(seen: impl IntoIterator<Item = &'a Observation>) -> BTreeMap<&'a Bytes, Option<&'a Bytes>> {
    let value = |seen: &'a Observation| if let Observation::Put { value, .. } = seen { Some(value) } else { None };
    seen.into_iter().filter_map(|seen| Some((seen.written_key()?, value(seen)))).collect()
}
