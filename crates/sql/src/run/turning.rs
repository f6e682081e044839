//! Reads an index whose first columns are wanted in one direction and the rest in the other, as for `ORDER BY priority DESC, id`.
//!
//! Entries that agree in the first columns are a **group**. A page is read in the first direction, and each group that it has whole is
//! turned round. A group that fills the page is read again, from its other end. So neither many ties nor none cost more than a few pages.

use tidemark_base::{Direction, Fragment, Span};
use tidemark_value::key;

use super::scan::{Reading, VisitKey, refused};
use super::{Held, Machine};
use crate::error::Result;

const PAGE_ROWS_MAX: u64 = 128;

impl<'run> Machine<'run> {
    /// As [`Self::read_range`]. `span` has only whole groups, and `turn` is the place in the key of the first column that is not theirs.
    #[inline(never)]
    pub fn read_turning(
        &mut self,
        reading: &Reading,
        turn: usize,
        span: Span,
        wanted: u64,
        visit: VisitKey<'_, 'run>,
    ) -> Result<u64> {
        let is_forward = reading.direction == Direction::Forward;
        let turned =
            Reading { direction: if is_forward { Direction::Backward } else { Direction::Forward }, ..*reading };
        let (mut visited, mut read, mut rest) = (0u64, 0, span);
        while visited < wanted && !rest.is_empty() {
            let limit = (wanted - visited).saturating_add(1).max(read / 8).min(PAGE_ROWS_MAX) as usize;
            let page = self.visible_page(&rest, reading.direction, limit, None);
            let page = page.map_err(|error| refused(error, reading.writes_named_owners()))?;
            let mut held = Held::new(self.memory);
            held.add(page.footprint())?;
            (read, self.rows_read) = (read + page.count() as u64, self.rows_read + page.count() as u64);
            self.spend(8 * turn * page.count())?;
            let groups =
                Vec::from_iter(page.rows.chunk_by(|one, next| group_of(&one.0, turn) == group_of(&next.0, turn)));
            let whole = if page.rest.is_some() { groups.len().saturating_sub(1) } else { groups.len() };
            for (entry, row) in groups[..whole].iter().flat_map(|group| group.iter().rev()) {
                visited = self.read_entry(reading, entry, &row.value, visit)?.saturating_add(visited);
                if visited >= wanted {
                    return Ok(visited);
                }
            }
            let Some(unread) = page.rest else { break };
            // The transaction's own later writes are hidden, which may leave a page with no rows.
            let Some(last) = groups.last().map(|group| Span::prefix(group_of(&group[0].0, turn))) else {
                rest = unread;
                continue;
            };
            let (near, far) = if is_forward { (&last.start, &last.end) } else { (&last.end, &last.start) };
            if whole == 0 {
                let group = Span {
                    start: last.start.clone().max(rest.start.clone()),
                    end: last.end.clone().min(rest.end.clone()),
                };
                visited = self.read_range(&turned, None, group, wanted - visited, visit)?.saturating_add(visited);
            }
            *(if is_forward { &mut rest.start } else { &mut rest.end }) = if whole == 0 { far } else { near }.clone();
        }
        Ok(visited)
    }
}

/// What the keys of an `entry`'s group begin with. One that cannot be read is a group by itself.
pub fn group_of(entry: &[u8], turn: usize) -> &[u8] {
    let mut rest = &entry[Fragment::BYTES..];
    let is_read = (1..turn).all(|_| key::decode(&mut rest).is_ok());
    if is_read { &entry[..entry.len() - rest.len()] } else { entry }
}
