//! `tidemark.changes` and `tidemark.feed_cursor`. A consumer gets every change after its place, or an error.

use std::cell::Cell;
use std::sync::Arc;

use tidemark_base::{Change, Changes, Fragment, Lineage, Operation, Position};
use tidemark_value::{CastContext, SqlError, Value, json};

use super::generator::Offer;
use super::{Held, Machine};
use crate::catalog::{Catalog, Privilege, Table, split_name};
use crate::error::{Checked, Result, fail, sqlstate};
use crate::feed_cursor::{FeedCursor, History, padded_keys};
use crate::role::Requirement;
use crate::spelling;
use crate::syntax::tree::Name;

const CHANGES_PAGE: u64 = 512;
/// How many times over a row is in memory while it is turned into JSON.
const COPIES_OF_JSON: usize = 3;

/// One owner's feed of one table.
struct Feed {
    table: Arc<Table>,
    fragment: Fragment,
    history: History,
    /// A lost site may have shown numbers that no survivor has heard of, so its removal has moved the whole feed above this.
    floor: u64,
    /// What is added to a stored change's number to make its `seq`.
    base: u64,
}

/// Where a consumer says that it is. None is the feed's start, which belongs to every history.
///
/// Any other number is refused: it does not say which history it is from, nor whether the columns have changed since.
fn place_of(after: &Value) -> Checked<Option<FeedCursor>> {
    match after.as_str() {
        None if after.as_int() == Some(0) => Ok(None),
        Some("0") => Ok(None),
        Some(text) if let Some(cursor) = FeedCursor::parse(text) => Ok(Some(cursor)),
        _ => Err(SqlError::invalid_parameter("that is not a cursor of a change feed").with_hint(
            "Give a cursor from tidemark.changes or tidemark.feed_cursor, or 0 for the start. A seq cannot show a gap.",
        )),
    }
}

fn count(value: &Value) -> Checked<u64> {
    let count = value.as_int().and_then(|number| u64::try_from(number).ok());
    count.ok_or_else(|| SqlError::invalid_parameter("max_rows must not be negative"))
}

impl Feed {
    /// For a consumer that would miss something up to `seq`. One that wants whatever is left can go on from the cursor in this.
    fn gone(&self, seq: u64, what: &str) -> SqlError {
        let rest = FeedCursor { history: self.history, seq, position: Position::MIN };
        start_again(format!("{what}; what is left follows cursor {rest}"))
    }
}

fn start_again(message: String) -> SqlError {
    fail(sqlstate::CHANGES_TRIMMED, message).with_hint(
        "Read the table afresh, with tidemark.feed_cursor(table_name, owner) in the same transaction, and go on by cursor.",
    )
}

fn other_history(feed: &Feed) -> SqlError {
    start_again(format!("the cursor is not from this history of table {}", feed.table.name)).with_detail(
        "It is for another table or owner, or the table has been replaced, truncated or restored, or its columns or \
         the spelling of its keys have changed, or a port has been lost.",
    )
}

impl<'run> Machine<'run> {
    pub fn changes(
        &mut self,
        [table, owner, after, most]: [&Value; 4],
        with_rows: bool,
        offer: Offer<'_, 'run>,
    ) -> Result {
        let (place, mut left) = (place_of(after)?, count(most)?);
        let Some(feed) = self.feed(table, owner)? else {
            return match place {
                None => Ok(()),
                _ => Err(start_again(no_such_owner(owner)).into()),
            };
        };
        if let Some(cursor) = place
            && !cursor.history.is_same(feed.history)
        {
            return self.check_may_be_later(cursor, &feed);
        }
        let (mut after, mut unproven) = self.resolve(place, &feed)?;
        let gone =
            |through_seq: u64| feed.gone(through_seq, &format!("changes up to seq {through_seq} are no longer kept"));
        while left > 0 {
            let stored_after = after.checked_sub(feed.base).ok_or_else(|| gone(feed.base))?;
            // The cursor's own change is read again, to see that it is the same one.
            let expected = unproven.take().filter(|_| stored_after > 0);
            let again = u64::from(expected.is_some());
            let limit = left.min(CHANGES_PAGE) + again;
            let page = match self.access.changes(feed.fragment, stored_after - again, limit as usize)? {
                Changes::Found(page) => page,
                Changes::Gone { through_seq } if expected.is_some() && through_seq == stored_after => continue,
                Changes::Gone { through_seq } => return Err(gone(feed.base + through_seq).into()),
            };
            let mut changes = page.rows.iter();
            if expected.is_some() && changes.next().map(|change| change.position) != expected {
                return Err(other_history(&feed).into());
            }
            for change in changes {
                (after, left) = (feed.base + change.seq, left - 1);
                self.spend(64 + change.value.len())?;
                let cursor = FeedCursor { history: feed.history, seq: after, position: change.position };
                let mut row = self.change_row(&feed.table, change, cursor, with_rows)?;
                if !offer(self, &mut row)? {
                    return Ok(());
                }
            }
            if !page.is_full {
                break;
            }
        }
        Ok(())
    }

    /// The cursor that goes with the rows that this transaction sees, apart from its own writes.
    pub fn feed_cursor(&mut self, table: &Value, owner: &Value) -> Result<Value> {
        let feed = self.feed(table, owner)?.ok_or_else(|| SqlError::invalid_parameter(no_such_owner(owner)))?;
        let last = self.access.last_change(feed.fragment)?;
        let (count, position) =
            last.ok_or_else(|| start_again("the changes that follow this snapshot are no longer kept".to_owned()))?;
        Ok(FeedCursor { history: feed.history, seq: feed.base + count, position }.to_string().into())
    }

    /// None if there is no such owner.
    fn feed(&mut self, table: &Value, owner: &Value) -> Result<Option<Feed>> {
        let (schema, name) = split_name(table.as_str().unwrap_or_default());
        self.spend(schema.len() + name.len())?;
        let name = Name { qualifier: Some(schema.to_owned()), name: name.to_owned() };
        let table = Catalog::new(self.access).existing_table(&name)?;
        if let Some(grantee) = self.grantee {
            grantee.check([&Requirement::new(Privilege::Select, "table", &table.name, &table.grants)])?;
        }
        self.require_restored(&table)?;
        Ok(self.owner_named(owner).map(|owner| {
            let (fragment, placement) = (Fragment { table: table.id, owner }, self.access.placement());
            let history = History::of(&table, fragment, placement);
            let floor = table.floor(fragment, placement);
            Feed { fragment, history, floor, base: table.feed_base(owner) + floor, table }
        }))
    }

    /// The `seq` to go on from, and the position that its change has yet to be found at, if any.
    fn resolve(&mut self, place: Option<FeedCursor>, feed: &Feed) -> Result<(u64, Option<Position>)> {
        let Some(FeedCursor { seq, position, .. }) = place else {
            // Nothing says where such a key came into force, and an update from before that may have changed it.
            if feed.table.later_key().is_some() && feed.table.key_added_at.is_none() {
                return Err(feed.gone(feed.base, "the feed may begin before the table had its primary key").into());
            }
            return Ok((feed.floor, None));
        };
        let Some((count, last)) = self.access.last_change(feed.fragment)? else { return Ok((seq, None)) };
        // Past the feed's end, the cursor may be from a node that is further on. Then its position is later too.
        match seq.cmp(&(feed.base + count)) {
            std::cmp::Ordering::Less => Ok((seq, Some(position).filter(|it| *it > Position::MIN))),
            std::cmp::Ordering::Greater if position > Position::MIN && self.access.has_reached(position) => {
                Err(other_history(feed).into())
            }
            order if order == position.cmp(&last) || position == Position::MIN => Ok((seq, None)),
            _ => Err(other_history(feed).into()),
        }
    }

    /// Another history may have begun with a change of the schema, or a port's loss, that the run has yet to see. Only catching up
    /// tells that from one which was undone, when every data folder was put back.
    fn check_may_be_later(&mut self, cursor: FeedCursor, feed: &Feed) -> Result {
        let seems_later = match cursor.history.start {
            None => false,
            start if start == feed.history.start => cursor.seq >= feed.base + Lineage::VERSION_STEP,
            Some(start) => Catalog::new(self.access).is_before(start)?,
        };
        match seems_later && !self.access.is_beyond_feed(feed.fragment)? {
            true => Ok(()),
            false => Err(other_history(feed).into()),
        }
    }

    /// Until then an update could change what is now the key, and keep its row id.
    fn precedes_later_key(&mut self, table: &Table, change: &Change) -> Result<bool> {
        let Some(index) = table.later_key() else { return Ok(false) };
        if table.key_added_at.is_some_and(|it| change.position <= it) {
            return Ok(true);
        }
        let built = self.access.get(&index.progress_key(Fragment::of(&change.key).owner))?;
        Ok(built.is_some_and(|built| change.position <= built.position))
    }

    fn change_row(
        &mut self,
        table: &Table,
        change: &Change,
        cursor: FeedCursor,
        with_rows: bool,
    ) -> Result<[Value; 6]> {
        let seq = cursor.seq;
        let mut row = vec![Value::Null; table.columns.len()];
        let (operation, deleted) = match change.operation {
            Operation::Insert => ("insert", false),
            Operation::Delete => ("delete", true),
            _ => ("update", false),
        };
        table.decode_key(&change.key, self.access.placement(), &mut row)?;
        for (at, _) in padded_keys(table) {
            row[at] = table.columns[at].modifier.apply(row[at].clone(), CastContext::Assignment)?;
        }
        if spelling::is_kept(table) {
            let spelt = if deleted { Some(change.value.clone()) } else { spelling::of(table, Some(&change.value))? };
            if change.operation == Operation::Respell
                || !spelling::decode(table, &spelt.unwrap_or_default(), &mut row)?
                || !matches!(change.operation, Operation::Insert | Operation::Delete)
                    && self.precedes_later_key(table, change)?
            {
                let message =
                    format!("change {seq} of table {} may spell its key otherwise than the row did", table.name);
                let detail =
                    "It gave the key an equal value, or it is from before the table had that key or the feed kept it.";
                return Err(start_again(message).with_detail(detail).into());
            }
        }
        let object = |row: &[Value], columns: &mut dyn Iterator<Item = usize>| {
            let field = |index: usize| (table.columns[index].name.as_str(), &row[index]);
            json::object(columns.map(field))
        };
        let key = table.later_key().map_or(&table.key, |index| &index.columns);
        let key = object(&row, &mut key.iter().copied().filter(|&column| !table.is_home_column(column)));
        let mut new_row = Value::Null;
        if !deleted && with_rows {
            table.decode_value(&change.value, std::iter::repeat(true), &mut row)?;
            let hint = |error: SqlError| {
                error.with_hint(format!("Read change {seq} without new_row, and its row from the table."))
            };
            // A value that has grown with its type may be too large even to be measured.
            Held::new(&Cell::new(0)).add(row.iter().map(Value::footprint).sum()).map_err(hint)?;
            let bytes = row.iter().map(json::rendered_bytes).sum::<usize>();
            let mut held = Held::new(self.memory);
            held.add(COPIES_OF_JSON * bytes).map_err(hint)?;
            self.spend(bytes)?;
            new_row = self.made(object(&row, &mut table.visible_columns().map(|(column, _)| column)))?;
        }
        Ok([
            seq.cast_signed().into(),
            change.position.to_string().into(),
            operation.into(),
            key,
            new_row,
            cursor.to_string().into(),
        ])
    }
}

fn no_such_owner(owner: &Value) -> String {
    format!("there is no site or group \"{}\"", owner.as_str().unwrap_or_default())
}
