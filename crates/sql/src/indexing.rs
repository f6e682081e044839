//! Fills an index that was added to a table with rows, and stands in for it meanwhile.
//!
//! The site that runs `CREATE INDEX` cannot write other owners' entries. But once a site has adopted the change, every
//! write there keeps its own row's entry right. So all that is missing are the entries of older rows, and each owner
//! adds those in small transactions of its own, recording its [`Progress`] in a row of the index's fragment.
//!
//! The planner does without the index until every part that its site holds [looks built](looks_built), so until then a
//! statement runs exactly as it did before. That is only a hint: a cached plan may also be run at an older position. So
//! a reader trusts an owner's entries only if that row says so, and otherwise works them out from the table. A `UNIQUE`
//! check needs no such stand-in: the index is made only once every row that could be a rival has its entry.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Access, Direction, Fragment, OwnerId, Page, Row, Span, encoding};
use tidemark_value::{SqlError, Value};

use crate::catalog::{Catalog, Index, IndexEntry, Table};
use crate::error::{Result, fail, sqlstate};
use crate::run::{describe_entry, index_entry};
use crate::validation::{first_duplicate, give_verdict, lacks_verdict, note_suspect};

/// The rows of one page of a scan, and of the least step. That is short enough for the site's own thread.
pub const PAGE_ROWS: usize = 256;
/// Stands for the count of rows in a part that is built. A builder passes it back once the part's holders have all that it wrote.
pub const ALL_ROWS: i64 = i64::MAX;
/// A step goes on to no further page once its entries come to this.
pub const STEP_BYTES: usize = 1 << 20;

/// How far one owner has built one index. This is a disk format.
#[derive(Clone, Default, Encode, Decode)]
pub struct Progress {
    #[n(0)]
    pub stage: Stage,
    #[n(1)]
    pub rows: u64,
    /// The keys still to do. Rows that come to lie beyond are newer than the index, so the end does not run away.
    #[n(2)]
    left: Option<Span>,
    /// The first values of a unique index that were found in two rows.
    #[n(3)]
    pub duplicate: Option<String>,
    /// Whether a write has broken the rule on trial. The next step gives the verdict.
    #[cbor(n(4), default)]
    pub is_spoilt: bool,
    /// If it has failed because the index's texts fail on a row.
    #[n(5)]
    pub error: Option<SqlError>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Stage {
    #[default]
    #[n(0)]
    Building,
    #[n(1)]
    Built,
    /// An older row has an entry that does not fit, or breaks a rule on trial, so the part is not built. See [`try_again`].
    #[n(2)]
    Failed,
}

/// One owner's part of an index, by their names.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct UnbuiltPart {
    pub index: String,
    pub owner: String,
    pub is_validation: bool,
    /// How many of its pages cost the site as much as one of an index does. A rule's write nothing, but a foreign key's look for parents.
    pub lightness: u32,
}

/// The parts that this site should go on building. A group's part falls to its first member,
/// without which no member can write anyway. Validations come first, as a statement is waiting for them.
pub fn unbuilt_indexes(access: &mut dyn Access) -> Result<Vec<UnbuiltPart>> {
    unfinished_indexes(access).map(|parts| parts.unbuilt)
}

/// This site's parts.
#[derive(Default)]
pub struct UnfinishedIndexes {
    /// See [`unbuilt_indexes`].
    pub unbuilt: Vec<UnbuiltPart>,
    /// Those of indexes in force that cannot hold one of their rows, as the names of the index and the owner.
    pub failed: Vec<(String, String)>,
}

pub fn unfinished_indexes(access: &mut dyn Access) -> Result<UnfinishedIndexes> {
    let (placement, site) = (access.placement(), access.site());
    let built_here: Vec<_> =
        placement.owners().filter(|&owner| placement.writers(owner).first() == Some(&site)).collect();
    let (mut unbuilt, mut failed) = (Vec::new(), Vec::new());
    for table in Catalog::new(access).tables()? {
        let mut owners = table.owners(access.placement());
        owners.retain(|owner| built_here.contains(owner));
        for (index, &owner) in table.indexes.iter().flat_map(|index| owners.iter().map(move |owner| (index, owner))) {
            if index.always_built {
                continue;
            }
            let progress = progress(index, owner, access)?;
            if progress.stage == Stage::Building || lacks_verdict(index, owner, &progress, access)? {
                let (owner, is_validation) = (access.placement().owner_name(owner).to_owned(), index.is_validating());
                let at = if is_validation { 0 } else { unbuilt.len() };
                let lightness = index.rule.as_ref().map_or(1, |rule| if rule.reference.is_some() { 4 } else { 16 });
                unbuilt.insert(at, UnbuiltPart { index: index.name.clone(), owner, is_validation, lightness });
            } else if progress.stage == Stage::Failed && index.is_in_force() {
                failed.push((index.name.clone(), access.placement().owner_name(owner).to_owned()));
            }
        }
    }
    Ok(UnfinishedIndexes { unbuilt, failed })
}

pub fn progress(index: &Index, owner: OwnerId, access: &mut dyn Access) -> Result<Progress> {
    match access.get(&index.progress_key(owner))? {
        None if index.always_built => Ok(Progress { stage: Stage::Built, ..Progress::default() }),
        stored => decode_progress(stored.map(|row| row.value)),
    }
}

/// Whether the part whose progress is at this key is built, as far as this node knows. This is no read, so a statement
/// on one owner's rows does not come to wait for another owner.
pub fn looks_built(progress_key: &[u8], access: &mut dyn Access) -> Result<bool> {
    Ok(decode_progress(access.peek(progress_key)?)?.stage == Stage::Built)
}

/// The progress key of a part of `index` that this site holds, and that does not look built.
pub fn unbuilt_part(index: &Index, owners: &[OwnerId], access: &mut dyn Access) -> Result<Option<Bytes>> {
    let (placement, site) = (access.placement(), access.site());
    let is_held = |&owner: &OwnerId| placement.holding(site, Fragment { table: index.id, owner }).is_some();
    let keys: Vec<_> = owners.iter().copied().filter(is_held).map(|owner| index.progress_key(owner)).collect();
    for key in keys {
        if !looks_built(&key, access)? {
            return Ok(Some(key));
        }
    }
    Ok(None)
}

fn decode_progress(value: Option<Bytes>) -> Result<Progress> {
    let stored = value.map(|value| encoding::decode(&value)).transpose();
    Ok(stored.map_err(|_| fail(sqlstate::DATA_CORRUPTED, "an index's progress cannot be read"))?.unwrap_or_default())
}

/// Takes the next step, of at most so many `pages`, if `progress`, which must be what is stored, is not at its end.
pub fn build(
    table: &Table,
    index: &Index,
    owner: OwnerId,
    pages: usize,
    progress: &mut Progress,
    access: &mut dyn Access,
) -> Result {
    if progress.stage != Stage::Building {
        return Ok(());
    }
    let (had_duplicate, mut bytes) = (progress.duplicate.is_some(), 0);
    for _ in 0..pages {
        bytes += build_page(table, index, owner, progress, access)?;
        if progress.stage != Stage::Building || bytes >= STEP_BYTES {
            break;
        }
    }
    if index.is_validating() && progress.stage == Stage::Built {
        // Writes may have added duplicates meanwhile, or removed those that were found.
        progress.duplicate = first_duplicate(table, index, owner, access)?;
    }
    if index.is_validating() && (progress.stage != Stage::Building || progress.duplicate.is_some() != had_duplicate) {
        give_verdict(index, owner, progress, access)?;
    }
    save(index, owner, progress, access)
}

pub fn save(index: &Index, owner: OwnerId, progress: &Progress, access: &mut dyn Access) -> Result {
    Ok(access.put(index.progress_key(owner), encoding::encode(progress).into()).map(drop)?)
}

/// Records that an owner's part lacks an entry, so that whoever still uses the index scans the table instead.
pub fn give_up(index: &Index, owner: OwnerId, access: &mut dyn Access) -> Result {
    save(index, owner, &Progress { stage: Stage::Failed, ..Progress::default() }, access)
}

/// Starts a failed part anew, since a row whose entry was too long has been changed or deleted.
pub fn try_again(index: &Index, owner: OwnerId, access: &mut dyn Access) -> Result {
    if index.is_in_force() && !index.is_retired && progress(index, owner, access)?.stage == Stage::Failed {
        save(index, owner, &Progress::default(), access)?;
    }
    Ok(())
}

/// The key of a row, other than that at `own_key`, that has the same values as `entry` in a unique index.
///
/// Reading the range, empty or not, is what orders two sites that want the same values for a group's rows.
pub fn rival(
    table: &Table,
    index: &Index,
    entry: &IndexEntry,
    own_key: Option<&[u8]>,
    access: &mut dyn Access,
) -> Result<Option<Bytes>> {
    let Some(length) = entry.unique_bytes else { return Ok(None) };
    let found = first_two(index.entries_in(Span::prefix(&entry.key[..length])), access)?;
    let rival = found.iter().map(|(key, it)| table.indexed_row(key, &it.value)).find(|key| Some(&key[..]) != own_key);
    if rival.is_none() {
        access.note_unique_entry(table.id, &entry.key, length)?;
    }
    Ok(rival)
}

/// The first two rows of `span`, or all if it has fewer.
pub fn first_two(mut span: Span, access: &mut dyn Access) -> Result<Vec<(Bytes, Row)>> {
    let mut page = access.scan(&span, Direction::Forward, 2)?;
    if page.rows.len() == 1 && page.advance(&mut span, Direction::Forward) {
        page.rows.extend(access.scan(&span, Direction::Forward, 1)?.rows);
    }
    Ok(page.rows)
}

/// Gives `take` the entry, if any, and the values of each of an owner's rows, for as long as it wants more.
pub fn entries_by_scan(
    table: &Table,
    index: &Index,
    owner: OwnerId,
    access: &mut dyn Access,
    mut take: impl FnMut(Option<IndexEntry>, &[Value], &mut dyn Access) -> Result<bool>,
) -> Result {
    let mut span = Fragment { table: table.id, owner }.span();
    let mut row = vec![Value::Null; table.columns.len()];
    while !span.is_empty() {
        let page = access.scan(&span, Direction::Forward, PAGE_ROWS)?;
        for (key, stored) in &page.rows {
            access.spend(2 + row.len() as u32 / 2)?;
            table.decode(key, &stored.value, access.placement(), &mut row)?;
            if !take(index_entry(table, index, owner, &row, access)?, &row, access)? {
                return Ok(());
            }
        }
        if !page.advance(&mut span, Direction::Forward) {
            break;
        }
    }
    Ok(())
}

/// Returns the size of the entries that it wrote.
fn build_page(
    table: &Table,
    index: &Index,
    owner: OwnerId,
    progress: &mut Progress,
    access: &mut dyn Access,
) -> Result<usize> {
    let page = next_page(table, owner, progress, access)?;
    let (mut row, mut bytes) = (vec![Value::Null; table.columns.len()], 0);
    for (key, stored) in &page.rows {
        access.spend(4 + row.len() as u32)?;
        table.decode(key, &stored.value, access.placement(), &mut row)?;
        let Some(entry) = index_entry(table, index, owner, &row, access)? else { continue };
        if !entry.fits() {
            (progress.stage, progress.error) = (Stage::Failed, entry.error.map(|error| *error));
            break;
        }
        if rival(table, index, &entry, Some(key), access)?.is_some() {
            if progress.duplicate.is_none() {
                progress.duplicate = Some(describe_entry(table, index, &row, access)?);
            }
            if index.is_validating() {
                note_suspect(index, &entry, access)?;
            }
        }
        bytes += entry.key.len() + key.len();
        access.put(entry.key, IndexEntry::value(key))?;
    }
    Ok(bytes)
}

/// The next of an owner's older rows, which then count as done.
pub fn next_page(
    table: &Table,
    owner: OwnerId,
    progress: &mut Progress,
    access: &mut dyn Access,
) -> Result<Page<(Bytes, Row)>> {
    let mut left = progress.left.take().unwrap_or_else(|| Fragment { table: table.id, owner }.span());
    let page = access.scan(&left, Direction::Forward, PAGE_ROWS)?;
    if let Some((last, _)) = page.rows.last().filter(|_| page.is_full) {
        if progress.rows == 0 {
            let highest = access.scan(&left, Direction::Backward, 1)?.rows;
            left.end = Span::after(highest.first().map_or(last, |(key, _)| key));
        }
        progress.left = Some(Span { start: Span::after(last), ..left }).filter(|left| !left.is_empty());
    }
    if progress.left.is_none() {
        progress.stage = Stage::Built;
    }
    progress.rows += page.rows.len() as u64;
    Ok(page)
}
