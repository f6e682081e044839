//! Reads rows through an index, and shows and advances the building of indexes.
//!
//! The planner chooses an index only once it is built. A run at an older position, such as that of a stalled copy, may still
//! meet a part that is not, and then scans the owner's rows for the same answer. So does one that reads incomplete rows.

use bytes::Bytes;
use tidemark_base::{Direction, Format, Fragment, OwnerId, SchemaBarrier, Span};
use tidemark_value::Value;

use super::generator::Offer;
use super::scan::{Reading, VisitKey, refused};
use super::seek::Piece;
use super::turning::group_of;
use super::{Held, Machine};
use crate::catalog::{Catalog, Index, IndexEntry};
use crate::error::{Result, unsupported};
use crate::indexing::{self, ALL_ROWS, Stage};
use crate::mending::{self, Mended, Step};
use crate::plan::Reference;
use crate::validation;

/// For one call of `tidemark.mend_indexes`. The bytes are those of the rows and of their entries.
const MENDING_STEPS_MAX: usize = 32;
const MENDING_BYTES_MAX: usize = 4 << 20;

impl<'run> Machine<'run> {
    /// Visits the first `wanted` rows whose entries are in `pieces`, which are in the order of the reading.
    pub fn read_index(
        &mut self,
        reading: &Reading,
        index: &Index,
        pieces: &[Piece],
        wanted: u64,
        visit: VisitKey<'_, 'run>,
    ) -> Result {
        let owner_of = |piece: &Piece| Fragment::of(&piece.start).owner;
        let mut left = wanted;
        for pieces in pieces.chunk_by(|one, next| owner_of(one) == owner_of(next)) {
            let (owner, mut held) = (owner_of(&pieces[0]), Held::new(self.memory));
            let spans: Vec<_> = pieces.iter().map(|piece| index.entries_in(piece.span())).collect();
            let progress = indexing::progress(index, owner, self.access)
                .map_err(|error| refused(error, reading.writes_named_owners()))?;
            let scanned = match progress.stage {
                Stage::Built if !self.access.may_be_torn(Fragment { table: index.id, owner }) => None,
                Stage::Built | Stage::Building | Stage::Failed => {
                    Some(self.scan_for_entries(reading, index, owner, &spans, &mut held)?)
                }
            };
            for (at, span) in spans.into_iter().enumerate() {
                let visited = match &scanned {
                    None if let Some(turn) = reading.scan.turn => {
                        self.read_turning(reading, turn, span, left, visit)?
                    }
                    None => self.read_range(reading, None, span, left, visit)?,
                    Some(entries) => self.read_listed(reading, &entries[at], left, visit)?,
                };
                if !reading.scan.limits_each_range {
                    left = left.saturating_sub(visited);
                }
                if left == 0 {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// The rows of `tidemark.indexes`.
    pub fn indexes(&mut self, offer: Offer<'_, 'run>) -> Result {
        for table in Catalog::new(self.access).tables()? {
            for index in &table.indexes {
                let owners = table.owners(self.access.placement());
                for owner in self.access.owners(index.id).into_iter().filter(|owner| owners.contains(owner)) {
                    let progress = indexing::progress(index, owner, self.access)?;
                    let state = match progress.stage {
                        Stage::Building => "building",
                        Stage::Built => "ready",
                        Stage::Failed => "failed",
                    };
                    let [name, table, owner, state] =
                        [&index.name, &table.name, self.access.placement().owner_name(owner), state].map(Value::text);
                    if !offer(self, &mut [name, table, owner, state, progress.rows.cast_signed().into()])? {
                        return Ok(());
                    }
                }
            }
        }
        Ok(())
    }

    /// `tidemark.build_index`. It takes a step only if the caller knows how many rows are built, so that of several
    /// nodes that try, one goes on. It gives no row once there is nothing left to do. If only a validation's last verdict is
    /// left, the count is [`ALL_ROWS`].
    pub fn build_index(
        &mut self,
        name: &str,
        owner: &Value,
        rows_built: i64,
        pages: i64,
        offer: Offer<'_, 'run>,
    ) -> Result {
        let table = Catalog::new(self.access).indexed_table(name)?;
        let index = table.iter().flat_map(|table| &table.indexes).find(|index| index.name == name);
        let (Some(table), Some(index), Some(owner)) = (&table, index, self.owner_named(owner)) else { return Ok(()) };
        if self.snapshots.is_any_kept() {
            // The new entries would not match the rows that the snapshot shows.
            return Err(
                unsupported("building an index inside another statement", "Make it a statement of its own.").into()
            );
        }
        // A row that was written under an older schema has no entry, so it must be there for the building to find.
        self.access.follow_older_schemas(SchemaBarrier::ThisSite);
        let mut progress = indexing::progress(index, owner, self.access)?;
        let advanced = progress.rows.cast_signed() == rows_built;
        let pages = pages.try_into().unwrap_or(1);
        if validation::lacks_verdict(index, owner, &progress, self.access)? {
            let give = if rows_built == ALL_ROWS { validation::give_last_verdict } else { validation::give_verdict };
            give(index, owner, &progress, self.access)?;
        } else if advanced && index.rule.is_some() {
            self.try_older_rows((table, index, owner), pages, &mut progress)?;
        } else if advanced {
            indexing::build(table, index, owner, pages, &mut progress, self.access)?;
        }
        if progress.stage == Stage::Building {
            offer(self, &mut [progress.rows.cast_signed().into(), advanced.into()])?;
        } else if validation::lacks_verdict(index, owner, &progress, self.access)? {
            offer(self, &mut [ALL_ROWS.into(), true.into()])?;
        }
        Ok(())
    }

    /// `tidemark.mend_indexes`. It gives a row, and one more for each broken constraint, unless there was nothing left to do.
    pub fn mend_indexes(&mut self, mended: Mended, from: &[u8], offer: Offer<'_, 'run>) -> Result {
        if self.snapshots.is_any_kept() {
            return Err(
                unsupported("mending an index inside another statement", "Make it a statement of its own.").into()
            );
        }
        // Nobody else writes incomplete rows, so a long call meets no conflict. Each costs its caller a round trip.
        let is_long = mended == Mended::Incomplete && self.access.format() >= Format::THIRTEEN;
        let (mut next, mut breaches, mut bytes) = (None::<Bytes>, Vec::new(), 0);
        let (mut keys, mut table) = (0, Value::Null);
        for _ in 0..if is_long { MENDING_STEPS_MAX } else { 1 } {
            let Some(step) = mending::step(mended, next.as_deref().unwrap_or(from), self.access)? else { break };
            breaches.extend_from_slice(&step.duplicates);
            breaches.extend(self.breaches(&step.table, &step.rows)?);
            if mended == Mended::Older {
                breaches.extend(self.orphans(&step)?);
            }
            bytes += step.bytes + step.rows.iter().map(|(_, row)| row.value.len()).sum::<usize>();
            (next, keys, table) = (Some(step.next), keys + step.keys, Value::text(&step.table.name));
            if bytes >= MENDING_BYTES_MAX || breaches.len() >= indexing::PAGE_ROWS {
                break;
            }
        }
        let Some(next) = next else { return Ok(()) };
        for breach in [Value::Null].into_iter().chain(breaches.iter().map(Value::text)) {
            if !offer(self, &mut [Value::Bytea(next[..].into()), breach, keys.into(), table.clone()])? {
                break;
            }
        }
        Ok(())
    }

    /// In words, the rows of `step` that lack a parent under a key with a generated column, as far as this site holds the parents.
    fn orphans(&mut self, Step { table, rows, .. }: &Step) -> Result<Vec<String>> {
        let (mut found, mut row) = (Vec::new(), vec![Value::Null; table.columns.len()]);
        for key in table.foreign_keys.iter().filter(|key| key.is_valid) {
            let reference = Reference::new(key, table.clone(), Catalog::new(self.access).named_table(&key.parent)?)?;
            for (row_key, stored) in
                rows.iter().filter(|_| mending::has_generated_column(key, table, &reference.parent))
            {
                table.decode(row_key, &stored.value, self.access.placement(), &mut row)?;
                if self.lacks_parent(&reference, Fragment::of(row_key).owner, &reference.child_values(&row)?)? {
                    let row = table.describe_key(&row);
                    found.push(format!("{}: {row} has no parent, against {}", table.name, key.name));
                }
            }
        }
        Ok(found)
    }

    fn lacks_parent(&mut self, reference: &Reference, child: OwnerId, values: &[Value]) -> Result<bool> {
        if values.iter().any(Value::is_null) {
            return Ok(false);
        }
        for owner in reference.parent.owners(self.access.placement()) {
            let name = Value::text(self.access.placement().owner_name(owner));
            let may_have_it = reference
                .named_owner(values)
                .map_or(reference.key.admits(owner, child), |it| name.as_str() == Some(it));
            let parameters = [values, &[name]].concat();
            if may_have_it
                && (!reference.holds_parents(owner, self.access)
                    || mending::is_away(owner, self.access)
                    || self.run_inner(&reference.find_parent, &reference.types, &parameters)? > 0)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// For each of `spans`, the entries that belong in it, each with its row's key, in the order of the reading.
    fn scan_for_entries(
        &mut self,
        reading: &Reading,
        index: &Index,
        owner: OwnerId,
        spans: &[Span],
        held: &mut Held,
    ) -> Result<Vec<Vec<(Bytes, Bytes)>>> {
        let backward = reading.direction == Direction::Backward;
        let mut found = vec![Vec::new(); spans.len()];
        let table = &reading.scan.table;
        let mut row = vec![Value::Null; table.columns.len()];
        let mut rest = Some(Fragment { table: table.id, owner }.span());
        while let Some(span) = rest {
            let page = self.visible_page(&span, Direction::Forward, indexing::PAGE_ROWS, None)?;
            for (key, stored) in page.rows {
                self.spend(16 + 4 * row.len())?;
                table.decode(&key, &stored.value, self.access.placement(), &mut row)?;
                let entry = match super::index_entry(table, index, owner, &row, self.access)? {
                    Some(IndexEntry { error: Some(error), .. }) => return Err((*error).into()),
                    Some(entry) => entry.key,
                    None => continue,
                };
                let at = spans.partition_point(|span| if backward { span.start > entry } else { span.end <= entry });
                if spans.get(at).is_some_and(|span| span.contains(&entry)) {
                    held.add(2 * size_of::<Bytes>() + entry.len() + key.len())?;
                    found[at].push((entry, Bytes::copy_from_slice(&key)));
                }
            }
            rest = page.rest;
        }
        for entries in &mut found {
            self.spend(entries.len() * 16)?;
            entries.sort_unstable_by(|one, other| if backward { other.cmp(one) } else { one.cmp(other) });
            if let Some(turn) = reading.scan.turn {
                entries
                    .chunk_by_mut(|one, next| group_of(&one.0, turn) == group_of(&next.0, turn))
                    .for_each(<[_]>::reverse);
            }
        }
        Ok(found)
    }

    fn read_listed(
        &mut self,
        reading: &Reading,
        entries: &[(Bytes, Bytes)],
        wanted: u64,
        visit: VisitKey<'_, 'run>,
    ) -> Result<u64> {
        let mut visited = 0u64;
        for (_, key) in entries {
            visited = self.read_key(reading, None, key, visit)?.saturating_add(visited);
            if visited >= wanted {
                break;
            }
        }
        Ok(visited)
    }
}
