//! What the store tells of itself: `tidemark.copies`, `tidemark.schema_dump` and `tidemark.schema_state`.

use tidemark_base::{Access, Fragment};
use tidemark_value::Value;

use super::Machine;
use super::generator::Offer;
use crate::catalog::Catalog;
use crate::error::Result;

impl<'run> Machine<'run> {
    pub fn copies(&mut self, offer: Offer<'_, 'run>) -> Result {
        let mut rows = Vec::new();
        for table in Catalog::new(self.access).tables()? {
            for owner in table.owners(self.access.placement()) {
                let Some(state) = self.access.copy_state(Fragment { table: table.id, owner }) else { continue };
                let suspended = Vec::from_iter(state.suspended.iter().map(|&it| self.access.placement().site_name(it)));
                rows.push(vec![
                    Value::text(&table.name),
                    Value::text(self.access.placement().owner_name(owner)),
                    Value::text(state.mode.as_str()),
                    Value::text(state.complete_through.to_string()),
                    Value::Int(i64::try_from(state.lag_ms).unwrap_or(i64::MAX)),
                    if suspended.is_empty() { Value::Null } else { Value::text(suspended.join(", ")) },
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
}
