//! Proves, before a unique index is made, that no owner's rows break it.
//!
//! The site that runs `CREATE UNIQUE INDEX` cannot see most of the rows. So the statement first asks for a *validation*: the
//! same index under another name, added by a change of its own, which no query uses. Each owner builds its part, and tells
//! every site its *verdict* in a note. Then the statement runs again and adopts the validation, or fails. Its transaction stays
//! all or nothing, whatever else is in it.
//!
//! Of two rows with the same values, whichever gets its entry second finds the other's. Until the owner has built its part,
//! those values are only listed as *suspects*, and the verdict says whether any is still in two rows. From then on the
//! verdict must stay true, so such a write is refused. A transaction that has changed an owner's rows, perhaps to mend them,
//! checks that owner's suspects again itself. So no step reads more than a page of the table, however large that is.
//!
//! A `CHECK` or `NOT NULL` is proved in the same way, by a validation that has a [`RowRule`] and no entries. A row that breaks
//! the rule before the owner has vouched for it fails the validation, and one that would afterwards is refused. A new foreign
//! key has a rule on its parent, which asks nothing of the rows that there are, and refuses only the writes that take a key away.
//! Where the statement's transaction may be mending the rows, those that break a rule are only listed as suspects, for it to try again.
//!
//! An owner may be lost, and its holders' copies then take the place of its rows. So it does not say that its part is built until they
//! have those rows as they were proved: see [`give_verdict`].
//!
//! A validation whose session has died must not refuse writes for ever, so it has a *lease*: a note that the session keeps
//! writing. Ending a validation is always safe, since a statement that does not find it asks again.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::encoding::{self, Decodable, Encodable};
use tidemark_base::{Access, Direction, Fragment, OwnerId, Position, SiteId, Span, TableId};
use tidemark_value::{Context, SqlError, Value};

use crate::catalog::{self, Catalog, Index, IndexEntry, IndexForm, RowRule, Table, VALIDATION};
use crate::compile::compile_rule;
use crate::ddl;
use crate::error::{Checked, Error, Result, fail, sqlstate, unsupported};
use crate::indexing::{self, PAGE_ROWS, Progress, Stage};
use crate::syntax::schema_tree::IndexKind;

/// The validation that a statement needs. It is kept in the catalog, and so is a disk format.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Validation {
    /// The same at each run of the statement, and for no other.
    #[n(0)]
    pub(crate) name: String,
    /// The name that it is to have.
    #[n(1)]
    pub(crate) index: String,
    #[n(2)]
    pub(crate) table: String,
    #[n(3)]
    pub(crate) table_id: TableId,
    #[n(4)]
    pub(crate) columns: Vec<usize>,
    /// The owners whose rows the statement's own transaction has changed. For a rule, those whose verdicts it does not need.
    #[n(5)]
    pub(crate) changed: Vec<OwnerId>,
    /// Where its session is.
    #[cbor(n(6), default)]
    pub(crate) site: SiteId,
    /// From [`Self::all`]: where its lease was last written, if it has been.
    #[n(7)]
    pub(crate) renewed_at: Option<Position>,
    /// Once it has begun: the table of its suspects.
    #[n(8)]
    pub(crate) suspects: Option<TableId>,
    /// If it is not for a unique index: the rule, and the error for rows that break it.
    #[n(9)]
    pub(crate) rule: Option<(RowRule, SqlError)>,
    /// Only for [`ValidationStep::Report`]: what keeps a site from building its part.
    #[n(10)]
    pub(crate) obstacle: Option<SqlError>,
    /// The [`Context::transaction`] of its statement.
    #[n(11)]
    pub(crate) transaction: Option<u64>,
    #[n(12)]
    pub(crate) form: Option<Box<IndexForm>>,
}

/// A transaction that is run for a validation. All but a renewal and a report are changes to the schema.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum ValidationStep {
    #[n(0)]
    Begin,
    #[n(1)]
    Renew,
    /// Clears away all that the statement has not adopted.
    #[n(2)]
    End,
    /// The same, unless the lease has been renewed since [`Validation::all`] looked.
    #[n(3)]
    Expire,
    /// Tells every site that this one cannot build its part, so that the statement fails and does not wait for ever.
    #[n(4)]
    Report,
}

/// How a validation stands.
#[derive(Debug, PartialEq, Eq)]
pub enum Finding {
    /// It has not begun, or has ended.
    Absent,
    Awaiting,
    Passed,
    Failed(SqlError),
}

/// What one owner has found so far. This is a disk format.
#[derive(Encode, Decode)]
struct Verdict {
    /// A validation that has been dropped and begun again keeps its name, but not this.
    #[n(0)]
    index: TableId,
    #[n(1)]
    stage: Stage,
    #[n(2)]
    duplicate: Option<String>,
    #[n(3)]
    error: Option<SqlError>,
}

impl Validation {
    /// One for `table` that is yet to be told what to prove.
    pub(crate) fn new(table: &Table, context: &mut Context, site: SiteId) -> Self {
        Self {
            name: format!("trial_{:016x}", u128::from_be_bytes(context.draw()) as u64),
            index: String::new(),
            table: table.name.clone(),
            table_id: table.id,
            columns: Vec::new(),
            changed: Vec::new(),
            site,
            renewed_at: None,
            suspects: None,
            rule: None,
            obstacle: None,
            transaction: context.transaction,
            form: None,
        }
    }

    /// Every validation. Two looks give equal values as long as its lease is not renewed.
    pub fn all(access: &mut dyn Access) -> Result<Vec<Self>> {
        let mut all = Vec::new();
        for value in catalog::scan(VALIDATION, access)? {
            let validation: Self = decode(&value)?;
            all.push(Self { renewed_at: validation.last_renewal(access)?, ..validation });
        }
        Ok(all)
    }

    /// Whether both are for the same statement.
    pub fn is(&self, other: &Self) -> bool {
        self.name == other.name
    }

    /// The validation whose index is called `name`, ready to report `obstacle`.
    pub fn obstructed(all: Vec<Self>, name: &str, obstacle: SqlError) -> Option<Self> {
        all.into_iter().find(|it| it.name == name).map(|it| Self { obstacle: Some(obstacle), ..it })
    }

    pub fn take(&self, step: ValidationStep, access: &mut dyn Access) -> Result {
        match step {
            ValidationStep::Begin => self.begin(&mut Catalog::new(access)),
            ValidationStep::Renew => Ok(access.put(self.lease_key(), Bytes::new()).map(drop)?),
            ValidationStep::Report => self.report_obstacle(access),
            ValidationStep::Expire if self.last_renewal(access)? != self.renewed_at => Ok(()),
            // A site that lacks this only goes on refusing the writes that would break the constraint.
            ValidationStep::End | ValidationStep::Expire => {
                catalog::unfenced(access, |it| self.end(&mut Catalog::new(it)))
            }
        }
    }

    pub fn finding(&self, access: &mut dyn Access) -> Result<Finding> {
        let table = Catalog::new(access).indexed_table(&self.name)?;
        table.map_or(Ok(Finding::Absent), |table| self.finding_in(&table, access))
    }

    pub(crate) fn finding_in(&self, table: &Table, access: &mut dyn Access) -> Result<Finding> {
        let Some(index) = self.trial_in(table) else { return Ok(Finding::Absent) };
        let mut finding = Finding::Passed;
        for owner in table.owners(access.placement()) {
            let stored = access.get(&verdict_key(&self.name, owner, access))?.map(|row| decode::<Verdict>(&row.value));
            match stored.transpose()?.filter(|verdict| verdict.index == index.id) {
                Some(Verdict { duplicate: Some(values), .. }) if !self.changed.contains(&owner) => {
                    return Ok(Finding::Failed(duplicated(&self.index, table, &values)));
                }
                _ if self.rule.is_some() && self.changed.contains(&owner) => {}
                Some(Verdict { stage: Stage::Failed, error: Some(error), .. }) => return Ok(Finding::Failed(error)),
                Some(Verdict { stage: Stage::Failed, .. }) => {
                    let too_long = || Index { name: self.index.clone(), ..index.clone() }.too_long();
                    return Ok(Finding::Failed(self.rule.as_ref().map_or_else(too_long, |(_, error)| error.clone())));
                }
                Some(Verdict { stage: Stage::Built, .. }) => {}
                _ => {
                    let note = access.get(&self.obstacle_key(access.placement().writers(owner)[0]))?;
                    match note.map(|note| decode::<(TableId, SqlError)>(&note.value)).transpose()? {
                        Some((trial, obstacle)) if trial == index.id => return Ok(Finding::Failed(obstacle)),
                        _ => finding = Finding::Awaiting,
                    }
                }
            }
        }
        Ok(finding)
    }

    /// For one that has not passed. Fails if that is because the statement's own transaction has ended it, by changing a type.
    pub(crate) fn require_not_outdated(&self, access: &mut dyn Access) -> Result {
        if self.is_outdated(access)? { Err(needs_own_type().into()) } else { Ok(()) }
    }

    pub(crate) fn is_outdated(&self, access: &mut dyn Access) -> Result<bool> {
        let key = catalog::key(VALIDATION, &self.name);
        Ok(access.has_written(&key) && access.get(&key)?.is_none())
    }

    pub(crate) fn trial_in<'table>(&self, table: &'table Table) -> Option<&'table Index> {
        self.place_in(table).map(|at| &table.indexes[at])
    }

    /// Makes it the index that the statement asked for, once it has passed. The caller must then write `table`.
    pub(crate) fn adopt(&self, table: &mut Table, wanted: Index, catalog: &mut Catalog) -> Result {
        let index = table.indexes.remove(self.place_in(table).expect("it has passed"));
        for &owner in &self.changed {
            if let Some(values) = first_duplicate(table, &index, owner, catalog.access)? {
                return Err(duplicated(&self.index, table, &values).into());
            }
        }
        Self::forget(&self.name, catalog)?;
        catalog.free_name(&index)?;
        let index = Index { id: index.id, ..wanted };
        catalog.put_index(&index, table)?;
        table.indexes.push(index);
        Ok(())
    }

    /// Takes the validation of a rule out of `table`, once it has passed. The caller must write `table` with the constraint.
    pub(crate) fn conclude(&self, table: &mut Table, catalog: &mut Catalog) -> Result {
        catalog.drop_index(table, self.place_in(table).expect("it has passed"))?;
        Self::forget(&self.name, catalog)
    }

    /// Which of `table`'s indexes it is.
    fn place_in(&self, table: &Table) -> Option<usize> {
        let rule = self.rule.as_ref().map(|(rule, _)| rule);
        let is_alike =
            |index: &Index| index.columns == self.columns && index.form == self.form && index.rule.as_ref() == rule;
        table.indexes.iter().position(|index| index.is_validating() && index.name == self.name && is_alike(index))
    }

    fn begin(&self, catalog: &mut Catalog) -> Result {
        // The statement's transaction may have renamed the table.
        let table = catalog.tables()?.into_iter().find(|table| table.id == self.table_id);
        let Some(table) = table.filter(|table| self.place_in(table).is_none()) else {
            return Ok(());
        };
        // An earlier run of the statement may have asked for another under this name, if the table has changed since.
        self.end(catalog)?;
        let mut table = (*catalog.named_table(&table.name)?).clone();
        ddl::add_index(
            &mut table,
            self.name.clone(),
            (self.columns.clone(), self.form.clone()),
            IndexKind::Validating,
            catalog,
        )?;
        catalog.new_table_id(&table.name)?;
        let rule = self.rule.as_ref().map(|(rule, _)| rule.clone());
        // Every write to the table is about to compile it.
        if let Some(rule) = &rule {
            // The statement has read its literals, so one that is bad here has a label that is not committed.
            let is_label = |error: &SqlError| error.code == sqlstate::INVALID_TEXT_REPRESENTATION;
            let compiled = Error::apart(compile_rule(&table, rule, catalog.access))?;
            compiled.map_err(|error| if is_label(&error) { needs_own_type() } else { error })?;
        }
        let index = table.indexes.last_mut().expect("it was just added");
        index.rule = rule;
        let suspects = Some(index.suspects(OwnerId(0)).table);
        catalog.access.put(catalog::key(VALIDATION, &self.name), encode(&Self { suspects, ..self.clone() }))?;
        Ok(catalog.put_table(table)?)
    }

    fn end(&self, catalog: &mut Catalog) -> Result {
        Self::end_named(&self.name, catalog)
    }

    pub(crate) fn end_named(name: &str, catalog: &mut Catalog) -> Result {
        if let Some(mut table) = catalog.indexed_table(name)?.map(|table| (*table).clone())
            && let Some(at) = table.indexes.iter().position(|index| index.is_validating() && index.name == name)
        {
            catalog.drop_index(&mut table, at)?;
            catalog.put_table(table)?;
        }
        Self::forget(name, catalog)
    }

    /// Removes its entry and its suspects, which outlast the index if that was dropped by other means.
    fn forget(name: &str, catalog: &mut Catalog) -> Result {
        let key = catalog::key(VALIDATION, name);
        let Some(stored) = catalog.access.get(&key)? else { return Ok(()) };
        decode::<Self>(&stored.value)?.suspects.map_or(Ok(()), |suspects| catalog.discard_rows(suspects))?;
        Ok(catalog.access.delete(key)?)
    }

    fn report_obstacle(&self, access: &mut dyn Access) -> Result {
        let table = Catalog::new(access).indexed_table(&self.name)?;
        let trial = table.and_then(|table| Some(table.indexes[self.place_in(&table)?].id));
        let Some(note) = trial.zip(self.obstacle.clone()) else { return Ok(()) };
        Ok(access.put(self.obstacle_key(access.site()), encode(&note)).map(drop)?)
    }

    fn obstacle_key(&self, builder: SiteId) -> Bytes {
        Fragment::note_key(builder, format!("obstacle {}\0", self.name).as_bytes())
    }

    fn last_renewal(&self, access: &mut dyn Access) -> Result<Option<Position>> {
        Ok(access.get(&self.lease_key())?.map(|lease| lease.position))
    }

    fn lease_key(&self) -> Bytes {
        Fragment::note_key(self.site, format!("lease {}\0", self.name).as_bytes())
    }
}

/// Tells every site what `owner` has found in building its part of a validation. If other sites hold the rows, it does not yet say
/// that the part is built. The answer to a note names the sites that lack it, and so whatever came before it in the stream. Once
/// that is none of the holders, the builder asks for [`give_last_verdict`].
pub fn give_verdict(index: &Index, owner: OwnerId, progress: &Progress, access: &mut dyn Access) -> Result {
    let holding = access.placement().holding(access.site(), Fragment { table: index.id, owner });
    let awaits_holders = progress.stage == Stage::Built && holding.is_some_and(|it| !it.audience.is_empty());
    write_verdict(index, owner, if awaits_holders { Stage::Building } else { progress.stage }, progress, access)
}

pub fn give_last_verdict(index: &Index, owner: OwnerId, progress: &Progress, access: &mut dyn Access) -> Result {
    write_verdict(index, owner, progress.stage, progress, access)
}

fn write_verdict(index: &Index, owner: OwnerId, stage: Stage, progress: &Progress, access: &mut dyn Access) -> Result {
    let verdict =
        Verdict { index: index.id, stage, duplicate: progress.duplicate.clone(), error: progress.error.clone() };
    Ok(access.put(verdict_key(&index.name, owner, access), encode(&verdict)).map(drop)?)
}

/// Whether `owner`'s part of a validation is finished, but the site that builds it has not said so. That site is waiting for
/// its holders, or has taken the part over from another in a change of placement.
pub fn lacks_verdict(index: &Index, owner: OwnerId, progress: &Progress, access: &mut dyn Access) -> Result<bool> {
    if !index.is_validating() || progress.stage == Stage::Building {
        return Ok(false);
    }
    let stored = access.get(&verdict_key(&index.name, owner, access))?.map(|row| decode::<Verdict>(&row.value));
    Ok(stored.transpose()?.is_none_or(|verdict| verdict.index != index.id || verdict.stage == Stage::Building))
}

/// Lists the values of `entry`, which another entry of the validation has too.
pub fn note_suspect(index: &Index, entry: &IndexEntry, access: &mut dyn Access) -> Result {
    let values = &entry.key[Fragment::BYTES..entry.unique_bytes.expect("only such an entry has rivals")];
    let key = index.suspects(Fragment::of(&entry.key).owner).key(&[values, &[0]].concat());
    Ok(access.put(key, Bytes::copy_from_slice(values)).map(drop)?)
}

/// A write has given a second row the values of `entry`. It is refused only if the owner has vouched that none has.
pub fn note_duplicate_write(
    table: &Table,
    index: &Index,
    entry: &IndexEntry,
    context: &Context,
    access: &mut dyn Access,
) -> Result {
    match indexing::progress(index, Fragment::of(&entry.key).owner, access)?.stage {
        Stage::Built if !is_own(index, context, access)? => Err(undecided(table, index).into()),
        Stage::Built | Stage::Building | Stage::Failed => note_suspect(index, entry, access),
    }
}

/// Lists the row at `key`, which has broken the rule that `trial` is for.
pub fn note_suspected_row(trial: &Index, key: &[u8], access: &mut dyn Access) -> Result {
    let suspect = trial.suspects(Fragment::of(key).owner).key(&key[Fragment::BYTES..]);
    Ok(access.put(suspect, Bytes::new()).map(drop)?)
}

/// The keys of the rows that are listed at the start of `rest`, which is a part of some suspects and is left None at their end.
pub fn next_suspected_rows(table: &Table, rest: &mut Option<Span>, access: &mut dyn Access) -> Result<Vec<Bytes>> {
    let Some(mut span) = rest.take() else { return Ok(Vec::new()) };
    let page = access.scan(&span, Direction::Forward, PAGE_ROWS)?;
    *rest = page.advance(&mut span, Direction::Forward).then_some(span);
    Ok(page.rows.iter().map(|(suspect, _)| table.indexed_row(suspect, &suspect[Fragment::BYTES..])).collect())
}

/// A write at `key` has broken the rule that `trial` is for. It is refused only if the owner has vouched that no row does.
pub fn note_breaking_write(
    table: &Table,
    trial: &Index,
    key: &[u8],
    context: &Context,
    access: &mut dyn Access,
) -> Result {
    let owner = Fragment::of(key).owner;
    let mut progress = indexing::progress(trial, owner, access)?;
    // A child's transaction may yet write its parent.
    let may_be_mended = trial.rule.as_ref().is_some_and(|it| it.may_be_mended(owner) || it.reference.is_some());
    match progress.stage {
        Stage::Built if !is_own(trial, context, access)? => {
            Err(pending(format!("a constraint is being added to {}, and this write would break it", table.name)).into())
        }
        Stage::Building if may_be_mended => note_suspected_row(trial, key, access),
        Stage::Building if !progress.is_spoilt => {
            progress.is_spoilt = true;
            indexing::save(trial, owner, &progress, access)
        }
        Stage::Built | Stage::Building | Stage::Failed => Ok(()),
    }
}

/// Whether `owner` has promised to keep the values that `trial` is to keep, from this writer.
pub fn keeps_keys(trial: &Index, owner: OwnerId, context: &Context, access: &mut dyn Access) -> Result<bool> {
    Ok(indexing::progress(trial, owner, access)?.stage == Stage::Built && !is_own(trial, context, access)?)
}

/// For a write that takes such values away.
pub fn key_is_kept(table: &Table) -> SqlError {
    pending(format!("a foreign key to {} is being added, and this write might break it", table.name))
}

/// Whether the writer is the transaction that asked for `trial`. Its write comes before the constraint, and so is not refused:
/// the statement that adds the constraint looks at the rows that its transaction has changed.
fn is_own(trial: &Index, context: &Context, access: &mut dyn Access) -> Result<bool> {
    let Some(stored) = access.get(&catalog::key(VALIDATION, &trial.name))? else { return Ok(false) };
    Ok(context.transaction.is_some() && decode::<Validation>(&stored.value)?.transaction == context.transaction)
}

fn needs_own_type() -> SqlError {
    let what = "this constraint or index in the transaction that changes a type that it uses";
    unsupported(what, "Commit that first, so that other sites can check their rows.")
}

fn pending(message: String) -> SqlError {
    fail(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Nothing was written. Retry when the statement that adds the constraint has ended.")
}

/// The first of an owner's suspects that is still in two rows, in words.
pub fn first_duplicate(
    table: &Table,
    index: &Index,
    owner: OwnerId,
    access: &mut dyn Access,
) -> Result<Option<String>> {
    let mut rest = index.suspects(owner).span();
    loop {
        let page = access.scan(&rest, Direction::Forward, PAGE_ROWS)?;
        for (_, suspect) in &page.rows {
            let entries = Span::prefix(&Fragment { table: index.id, owner }.key(&suspect.value));
            let found = indexing::first_two(index.entries_in(entries), access)?;
            let [_, (entry, stored)] = &found[..] else { continue };
            let (key, mut row) = (table.indexed_row(entry, &stored.value), vec![Value::Null; table.columns.len()]);
            let value = access.get(&key)?.map(|row| row.value).unwrap_or_default();
            table.decode(&key, &value, access.placement(), &mut row)?;
            return crate::run::describe_entry(table, index, &row, access).map(Some);
        }
        if !page.advance(&mut rest, Direction::Forward) {
            return Ok(None);
        }
    }
}

pub fn duplicated(index: &str, table: &Table, values: &str) -> SqlError {
    fail(sqlstate::UNIQUE_VIOLATION, format!("could not create unique index \"{index}\""))
        .with_detail(format!("Key {values} is duplicated."))
        .with_table(crate::catalog::split_name(&table.name))
        .with_constraint(index)
}

/// For a write that would make a duplicate. It is no violation, since the index may never be made.
fn undecided(table: &Table, index: &Index) -> SqlError {
    let columns = index.names(&index.columns, table);
    let message = format!("a unique index on {} ({columns}) is being built, and this write would break it", table.name);
    fail(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Nothing was written. Retry when the statement that makes the index has ended.")
}

/// It is a note of the site that builds the owner's part.
fn verdict_key(validation: &str, owner: OwnerId, access: &dyn Access) -> Bytes {
    Fragment::note_key(access.placement().writers(owner)[0], format!("verdict {validation} {}\0", owner.0).as_bytes())
}

fn encode(value: &impl Encodable) -> Bytes {
    encoding::encode(value).into()
}

fn decode<T: Decodable>(value: &[u8]) -> Checked<T> {
    encoding::decode(value).map_err(|_| catalog::unreadable())
}
