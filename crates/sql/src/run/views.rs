//! What the store tells of itself: `tidemark.copies`, `tidemark.changes`, `tidemark.schema_dump` and `tidemark.schema_state`.

use bytes::Bytes;
use tidemark_base::{Access, Change, Changes, Fragment, Operation, OwnerId};
use tidemark_value::{Value, json};

use super::generator::Offer;
use super::{Held, Machine};
use crate::catalog::{Catalog, Table};
use crate::error::{Result, fail, sqlstate};

const CHANGES_PAGE: u64 = 512;
/// How many times over a row is in memory while it is turned into JSON.
const COPIES_OF_JSON: usize = 3;
/// In the transaction's scratch: it has read this replaced table's feed from the start.
const FEED_RESTARTED: &[u8] = b"feed";

impl<'run> Machine<'run> {
    pub fn copies(&mut self, offer: Offer<'_, 'run>) -> Result {
        let mut rows = Vec::new();
        for table in Catalog::new(self.access).tables()? {
            for owner in table.owners(self.access.placement()) {
                let Some(state) = self.access.copy_state(Fragment { table: table.id, owner }) else { continue };
                rows.push(vec![
                    Value::text(&table.name),
                    Value::text(self.access.placement().owner_name(owner)),
                    Value::text(state.mode.as_str()),
                    Value::text(state.complete_through.to_string()),
                    Value::Int(i64::try_from(state.lag_ms).unwrap_or(i64::MAX)),
                ]);
            }
        }
        if let Some(draws) = self.draws.as_mut() {
            rows = draws.shown_copies(rows);
        }
        for mut row in rows {
            if !offer(self, &mut row)? {
                break;
            }
        }
        Ok(())
    }

    pub fn records(&mut self, read: fn(&mut dyn Access) -> Result<Vec<[Value; 3]>>, offer: Offer<'_, 'run>) -> Result {
        for mut record in read(self.access)? {
            if !offer(self, &mut record)? {
                break;
            }
        }
        Ok(())
    }

    pub fn changes(
        &mut self,
        table: &Table,
        fragment: Fragment,
        mut after: u64,
        mut left: u64,
        with_rows: bool,
        offer: Offer<'_, 'run>,
    ) -> Result {
        self.require_same_table(table, fragment.owner, after)?;
        // A lost site may have shown numbers that no survivor has heard of, so its removal has moved the whole feed above them.
        // A reader that has seen no change has seen none of those.
        let floor = table.floor(fragment, self.access.placement());
        let base = table.feed_base(fragment.owner) + floor;
        after = if after == 0 { floor } else { after };
        let gone = |through_seq: u64| {
            fail(sqlstate::CHANGES_TRIMMED, format!("changes up to seq {through_seq} are no longer kept"))
                .with_hint("Read the table afresh, and follow its changes from there.")
        };
        while left > 0 {
            let (limit, stored_after) = (left.min(CHANGES_PAGE), after.checked_sub(base).ok_or_else(|| gone(base))?);
            let page = match self.access.changes(fragment, stored_after, limit as usize)? {
                Changes::Found(page) => page,
                Changes::Gone { through_seq } => return Err(gone(base + through_seq).into()),
            };
            for change in &page.rows {
                after = base + change.seq;
                self.spend(64 + change.value.len())?;
                let mut row = self.change_row(table, change, after, with_rows)?;
                if !offer(self, &mut row)? {
                    return Ok(());
                }
            }
            left = if page.is_full { left - page.rows.len() as u64 } else { 0 };
        }
        Ok(())
    }

    /// Refuses to go on from `after` if the connection last read this feed when another table had the name. Only one transaction is
    /// refused, since the consumer may have started again on another connection.
    fn require_same_table(&mut self, table: &Table, owner: OwnerId, after: u64) -> Result {
        // A new table has no changes yet, and may be rolled back.
        let Some(draws) = self.draws.as_mut().filter(|_| !table.is_new()) else { return Ok(()) };
        let (feed, serial) = ((table.name.clone(), owner), table.oid_serial());
        let earlier = draws.feeds_read.as_ref().and_then(|read| read.get(&feed));
        if earlier != Some(serial) {
            draws.note_feed(feed, serial);
        }
        if earlier.is_none_or(|earlier| earlier == serial) {
            return Ok(());
        }
        let key = Bytes::from([FEED_RESTARTED, &serial.to_be_bytes(), &owner.0.to_be_bytes()].concat());
        if after == 0 {
            self.access.scratch().set(key, Some(Bytes::new()));
        } else if self.access.scratch().get(&key).is_none() {
            let message = format!("table {} is not the one whose changes this connection last read", table.name);
            let hint = "Another has taken its name. Read the table afresh, and follow its changes from there.";
            return Err(fail(sqlstate::CHANGES_TRIMMED, message).with_hint(hint).into());
        }
        Ok(())
    }

    fn change_row(&mut self, table: &Table, change: &Change, seq: u64, with_rows: bool) -> Result<[Value; 5]> {
        let mut row = vec![Value::Null; table.columns.len()];
        let (operation, deleted) = match change.operation {
            Operation::Insert => ("insert", false),
            Operation::Update => ("update", false),
            Operation::Delete => ("delete", true),
        };
        table.decode_key(&change.key, self.access.placement(), &mut row)?;
        // The key is made first, so that it reads the same for a delete, which has no stored columns.
        let object = |row: &[Value], columns: &mut dyn Iterator<Item = usize>| {
            let field = |index: usize| (table.columns[index].name.as_str(), &row[index]);
            json::object(columns.map(field))
        };
        let key = object(&row, &mut table.key.iter().copied().filter(|&column| !table.is_home_column(column)));
        let mut new_row = Value::Null;
        if !deleted && with_rows {
            table.decode_value(&change.value, std::iter::repeat(true), &mut row)?;
            let bytes = row.iter().map(json::rendered_bytes).sum::<usize>();
            let mut held = Held::new(self.memory);
            held.add(COPIES_OF_JSON * bytes).map_err(|error| {
                error.with_hint(format!("Read change {seq} without new_row, and its row from the table."))
            })?;
            self.spend(bytes)?;
            new_row = self.made(object(&row, &mut table.visible_columns().map(|(column, _)| column)))?;
        }
        Ok([seq.cast_signed().into(), change.position.to_string().into(), operation.into(), key, new_row])
    }
}
