//! Runs DDL, as ordinary reads and writes of the catalog.
//!
//! The keys that a change writes are fenced at every site, so each later transaction that looks them up has the change. But a
//! statement sees only the rows that its site holds. For what must hold of other sites' rows, it asks for a [`Validation`].

mod adoption;
mod alter;
mod column;
mod comment;
mod dependents;
mod derived;
pub(crate) mod domain;
pub mod extension;
mod foreign_key;
mod function;
mod generated;
mod grant;
mod handovers;
mod index;
mod index_form;
mod indexed_types;
mod namespace;
mod owner;
mod ownership;
mod proof;
mod publication;
mod rename;
mod rewrite;
mod sequence;
mod stepwise;
mod table;
pub mod temporary;
mod texts;
mod tried_types;
mod trigger;
mod unique;
mod user_type;
mod view;

use tidemark_base::Access;
use tidemark_value::{Context, SqlState, Type, Value};

pub use self::column::widens;
use self::dependents::Removal;
pub use self::derived::create_derived;
pub use self::function::is_builtin;
pub use self::handovers::note_handovers;
pub use self::index::add as add_index;
pub use self::ownership::{id_sequence, require_forward};
use crate::catalog::{Catalog, Table, full_name, name_beside, own_name};
use crate::error::{Checked, Result, SqlError, fail, sqlstate, unsupported};
use crate::setting::{RESTORING, SCOPE, TEXT_KEYS_NAME_OWNERS, changed};
use crate::syntax::NAME_BYTES_MAX;
use crate::syntax::schema_tree::{Alteration, RelationKind, Renaming, Schema};
use crate::syntax::tree::Name;
use crate::{Engine, Notice, Severity, Tag, Validation};
pub use ownership::LOCAL_SITE;
pub use ownership::{id_as_number, is_string};
pub use texts::pin;

/// What a statement has besides the catalog: its time and random numbers, and the parts of its answer.
pub struct Statement<'run> {
    pub engine: &'run Engine,
    pub context: &'run mut Context,
    pub draws: Option<&'run mut crate::Draws>,
    pub notices: &'run mut Vec<Notice>,
    pub unvalidated: &'run mut Vec<Validation>,
    /// See [`crate::Caller::raised`].
    pub raised: &'run mut Option<SqlState>,
}

pub fn run(written: &Schema, statement: &mut Statement, access: &mut dyn Access) -> Result<Tag> {
    let mut run = |access: &mut dyn Access| {
        let catalog = &mut statement.catalog(access);
        if temporary::is_meant(written, catalog)? {
            return temporary::run(written, statement, catalog);
        }
        if written.may_skip_what_is_missing() {
            catalog.require_newest()?;
        }
        let tag = carry_out(written, statement, catalog)?.in_format(catalog.access.format());
        if catalog.has_written.0 { Err(temporary::refusal().into()) } else { Ok(tag) }
    };
    match written {
        Schema::Grant(_) | Schema::SetTextKeyRule { .. } => crate::unfenced(access, run),
        _ => run(access),
    }
}

fn carry_out(written: &Schema, statement: &mut Statement, catalog: &mut Catalog) -> Result<Tag> {
    match written {
        Schema::CreateTable(written) => {
            if let Some(name) = free_name(&written.name, written.if_not_exists, statement, catalog)? {
                table::create(name.clone(), vec![], written, statement, catalog)?;
                texts::require_lasting_in_table(&name, None, catalog)?;
            }
            Ok(Tag::CreateTable)
        }
        Schema::DropRelations { kind, names, if_exists, cascade } => {
            drop_relations(*kind, names, *if_exists, *cascade, statement, catalog)
        }
        Schema::AlterTable { name, if_exists, alterations } => {
            alter_table(name, *if_exists, alterations, statement, catalog).map(|()| Tag::AlterTable)
        }
        Schema::Rename { kind, name, if_exists, renaming } => {
            rename(*kind, name, *if_exists, renaming, statement, catalog)
        }
        Schema::Truncate { names, restarts_sequences, cascade } => {
            rewrite::truncate(names, *restarts_sequences, *cascade, statement, catalog).map(|()| Tag::TruncateTable)
        }
        Schema::CreateIndex { table, if_not_exists, concurrently, index, styles } => {
            let table = (*catalog.existing_table(table)?).clone();
            match &index.name {
                Some(name) if *if_not_exists && catalog.is_taken(&name_beside(&table.name, name))? => {
                    excuse(true, already_exists(name), statement.notices)?
                }
                _ => index::create(table, index, styles, *concurrently, statement, catalog)?,
            }
            Ok(Tag::CreateIndex)
        }
        Schema::CreateSequence { name, if_not_exists, options } => {
            if let Some(name) = free_name(name, *if_not_exists, statement, catalog)? {
                sequence::create(name, options, catalog)?;
            }
            Ok(Tag::CreateSequence)
        }
        Schema::AlterSequence { name, if_exists, options } => {
            if let Some(name) = existing(RelationKind::Sequence, name, *if_exists, statement, catalog)?
                && let Some(sequence) = catalog.sequence(&name)?
            {
                sequence::alter(sequence, options, catalog)?;
            }
            Ok(Tag::AlterSequence)
        }
        Schema::Grant(written) => grant::run(written, statement.engine.founder(), catalog),
        Schema::AlterFunction { name, types, change } => grant::alter_function(name, types.as_deref(), change, catalog),
        Schema::ChangeOwner { object, owner, tag } => owner::change(object, owner, statement, catalog).map(|()| *tag),
        Schema::CreateView(written) => view::create(written, catalog).map(|()| Tag::CreateView),
        Schema::CreateMaterializedView(query, table) => derived::create_materialized(query, table, statement, catalog),
        Schema::CreateExtension { name, schema, version, if_not_exists } => {
            let (schema, version) = (schema.as_deref(), version.as_deref());
            extension::create(name, schema, version, *if_not_exists, statement, catalog).map(|()| Tag::CreateExtension)
        }
        Schema::DropExtensions { names, if_exists, cascade } => {
            extension::drop(names, *if_exists, *cascade, statement, catalog).map(|()| Tag::DropExtension)
        }
        Schema::CreateNamespace { name, owner, if_not_exists } => {
            namespace::create(name, owner, *if_not_exists, statement, catalog).map(|()| Tag::CreateSchema)
        }
        Schema::DropNamespaces { names, if_exists, cascade } => {
            names.iter().try_for_each(|name| namespace::drop(name, *if_exists, *cascade, statement, catalog))?;
            Ok(Tag::DropSchema)
        }
        Schema::Comment(subject, text) => comment::set(subject, text.as_deref(), catalog).map(|()| Tag::Comment),
        Schema::SetTextKeyRule { role, names_owners, tag } => {
            set_text_key_rule(role.as_deref(), *names_owners, statement, catalog).map(|()| *tag)
        }
        Schema::Trigger { table, name, change } => trigger::run(table, name, change, statement, catalog),
        Schema::Publication(written) => publication::run(written, statement, catalog),
        Schema::Type(written) => user_type::run(written, statement, catalog),
        Schema::CreateFunction(written) => function::create(written, statement.checks_function_bodies(), catalog)
            .map(|()| if written.is_procedure { Tag::CreateProcedure } else { Tag::CreateFunction }),
        Schema::DropFunctions { functions, are_procedures, if_exists, cascade } => {
            function::drop_all(functions, *are_procedures, *if_exists, *cascade, statement, catalog)
        }
    }
}

fn alter_table(
    name: &Name,
    if_exists: bool,
    alterations: &[Alteration],
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result<()> {
    // A restore sets options of the table under a materialized view.
    let is_view = catalog.is_restoring && find_relation(RelationKind::MaterializedView, name, catalog)?.is_ok();
    let kind = if is_view { RelationKind::MaterializedView } else { RelationKind::Table };
    let Some(name) = existing(kind, name, if_exists, statement, catalog)? else { return Ok(()) };
    temporary::require_lasting(&name)?;
    alter::alter(&name, alterations, statement, catalog)
}

fn set_text_key_rule(
    role: Option<&str>,
    value: Option<bool>,
    statement: &Statement,
    catalog: &mut Catalog,
) -> Result<()> {
    if let Some(role) = role.filter(|role| *role != statement.engine.founder())
        && crate::Role::find(role, catalog.access)?.is_none()
    {
        return Err(missing(sqlstate::UNDEFINED_OBJECT, "role", role).into());
    }
    Ok(catalog.set_text_key_rule(role.unwrap_or_default(), value)?)
}

enum Known {
    ByName,
    BySerial,
}

fn in_use(table: &Table, verb: &str) -> SqlError {
    let message = format!("cannot {verb} table \"{}\" while a cursor or a loop of this session reads it", table.name);
    fail(sqlstate::OBJECT_IN_USE, message).with_hint("Close the cursor, or end the loop, first.")
}

impl Statement<'_> {
    pub fn catalog<'access>(&self, access: &'access mut dyn Access) -> Catalog<'access> {
        let mut catalog = Catalog::new(access);
        catalog.is_restoring = changed(self.context.session.settings.as_deref(), RESTORING) == Some("on");
        catalog.scope = crate::scope::of_session(self.context.session.settings.as_deref());
        catalog.statement_seed = self.context.seed();
        catalog
    }

    /// Runs a statement on rows, under the session's search path. No scope narrows it.
    fn query(&mut self, text: &str, catalog: &mut Catalog) -> Result<Vec<Vec<Value>>> {
        self.query_with(text, (&[], &[]), catalog)
    }

    fn query_with(
        &mut self,
        text: &str,
        (types, values): (&[Type], &[Value]),
        catalog: &mut Catalog,
    ) -> Result<Vec<Vec<Value>>> {
        let settings = self.context.session.settings.clone();
        if let Some(unscoped) = &mut self.context.session.settings {
            std::sync::Arc::make_mut(unscoped).retain(|(name, _)| name != SCOPE);
        }
        let caller =
            crate::Caller { draws: self.draws.as_deref_mut(), raised: Some(self.raised), ..crate::Caller::default() };
        let answer = self.engine.execute_portal(text, types, values, caller, self.context, catalog.access);
        self.context.session.settings = settings;
        Ok(answer?.rows)
    }

    /// Whether an open cursor or portal reads `table`, and if so whether it is known only by its name.
    ///
    /// A portal's tables are, since its statement may have been prepared when those names were other tables'. So is a table that
    /// this transaction has made, since it may have had another serial in the run that described the cursor.
    fn cursor_on(&self, table: &Table, catalog: &mut Catalog) -> Result<Option<Known>> {
        let session = &self.context.session;
        if !table.is_new() && session.cursor_tables.iter().any(|(_, serial)| *serial == table.oid_serial()) {
            let has_portal = session.tables_in_use.contains(&table.name)
                && session.cursor_tables.iter().all(|(name, _)| *name != table.name);
            return Ok(Some(if has_portal { Known::ByName } else { Known::BySerial }));
        }
        if !session.tables_in_use.contains(&table.name) {
            return Ok(None);
        }
        // The name may be that of an older table, which has been renamed since.
        let older = Vec::from_iter(catalog.tables()?.iter().filter(|it| !it.is_new()).map(|it| it.oid_serial()));
        let mut named = session.cursor_tables.iter().filter(|(name, _)| *name == table.name).peekable();
        let is_anothers = named.peek().is_some() && named.all(|(_, serial)| older.contains(serial));
        Ok((!is_anothers).then_some(Known::ByName))
    }

    fn require_no_cursor(&self, table: &Table, verb: &str, catalog: &mut Catalog) -> Result {
        self.cursor_on(table, catalog)?.map_or(Ok(()), |_| Err(in_use(table, verb).into()))
    }

    /// PostgreSQL renames a table under any cursor. Here one that goes by name would lose track of it.
    fn require_no_cursor_by_name(&self, table: &Table, catalog: &mut Catalog) -> Result {
        match self.cursor_on(table, catalog)? {
            Some(Known::ByName) => Err(in_use(table, "rename").into()),
            _ => Ok(()),
        }
    }

    /// A dump turns this off, since its functions come before their tables.
    fn checks_function_bodies(&self) -> bool {
        changed(self.context.session.settings.as_deref(), "check_function_bodies") != Some("off")
    }

    /// The value of [`TEXT_KEYS_NAME_OWNERS`] for this statement, if it has been set.
    fn text_names_owner(&self, catalog: &mut Catalog) -> Result<Option<bool>> {
        let (session, rules) = (&self.context.session, catalog.text_key_rules()?);
        let own = changed(session.settings.as_deref(), TEXT_KEYS_NAME_OWNERS).map(|value| value == "on");
        let stored = |name: &str| rules.iter().find(|(role, _)| role == name).map(|&(_, value)| value);
        Ok(own.or(stored(session.user.as_deref().unwrap_or(self.engine.founder()))).or(stored("")))
    }
}

fn drop_relations(
    kind: RelationKind,
    names: &[Name],
    if_exists: bool,
    cascade: bool,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result<Tag> {
    let mut removal = Removal::default();
    for name in names {
        let found = crate::Error::apart(existing(kind, name, if_exists, statement, catalog))?;
        // Only DROP has a code of its own for a missing index.
        let found = found.map_err(|error| match (kind, error.code) {
            (RelationKind::Index, sqlstate::UNDEFINED_TABLE) => {
                missing(sqlstate::UNDEFINED_OBJECT, "index", &name.name)
            }
            _ => error,
        });
        let Some(name) = found? else { continue };
        if let Some(table) = catalog.table(&name)? {
            statement.require_no_cursor(&table, "drop", catalog)?;
            removal.tables.push(table);
        }
        removal.sequences.extend(catalog.sequence(&name)?);
        removal.views.extend(catalog.view(&name)?.map(|view| view.name));
        if let Some(table) = catalog.indexed_table(&name)? {
            statement.require_no_cursor(&table, "drop an index of", catalog)?;
            index::drop((*table).clone(), &name, catalog)?;
            // A view can rest on a primary key, but on no index that can be dropped by itself.
            dependents::settle(&table, None, &texts::Watch(vec![]), cascade, catalog, statement.notices)?;
        }
    }
    removal.tables.iter().try_for_each(|it| indexed_types::require_name_undeclared(it, &removal.tables, catalog))?;
    removal.carry_out(cascade, catalog, statement.notices)?;
    Ok(kind.drop_tag())
}

impl RelationKind {
    fn drop_tag(self) -> Tag {
        match self {
            Self::Table => Tag::DropTable,
            Self::Index => Tag::DropIndex,
            Self::View => Tag::DropView,
            Self::MaterializedView => Tag::DropMaterializedView,
            Self::Sequence => Tag::DropSequence,
        }
    }
}

fn rename(
    kind: RelationKind,
    name: &Name,
    if_exists: bool,
    renaming: &Renaming,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result<Tag> {
    let tag = match kind {
        RelationKind::Table => Tag::AlterTable,
        RelationKind::Index => Tag::AlterIndex,
        RelationKind::View => Tag::AlterView,
        RelationKind::MaterializedView => Tag::AlterMaterializedView,
        RelationKind::Sequence => Tag::AlterSequence,
    };
    // As in PostgreSQL, ALTER TABLE and ALTER INDEX rename any kind of relation.
    let located = catalog.locate(name)?.filter(|_| matches!(kind, RelationKind::Table | RelationKind::Index));
    if let (None, RelationKind::Index, Renaming::To(new)) = (&located, kind, renaming) {
        // A primary key that an earlier release made has no entry under its name.
        let candidates = catalog.candidates(name);
        if let Some(table) =
            catalog.tables()?.iter().find(|it| candidates.contains(&name_beside(&it.name, &it.key_name)))
        {
            return rename::constraint(catalog.table_to_change(&table.name)?, &name.name, new, catalog).map(|()| tag);
        }
    }
    let found = if located.is_some() { located } else { existing(kind, name, if_exists, statement, catalog)? };
    let Some(old) = found else { return Ok(tag) };
    temporary::require_lasting(&old)?;
    let table = catalog.table(&old)?;
    if let (Renaming::To(_) | Renaming::ToSchema(_), Some(table)) = (renaming, &table) {
        statement.require_no_cursor_by_name(table, catalog)?;
    }
    match (renaming, table) {
        (Renaming::To(new), _) => rename::relation(&old, &name_beside(&old, new), catalog)?,
        (Renaming::ToSchema(schema), _) if catalog.indexed_table(&old)?.is_none() => {
            let new = full_name(&catalog.existing_schema(schema)?.name, own_name(&old));
            if catalog.sequence(&old)?.is_some_and(|sequence| sequence.owned_by.is_some()) {
                let message = "cannot move an owned sequence into another schema";
                return Err(fail(sqlstate::FEATURE_NOT_SUPPORTED, message).with_hint("Move its table.").into());
            }
            if new != old {
                rename::relation(&old, &new, catalog)?;
            }
        }
        (Renaming::Column { old, new }, Some(table)) => rename::column((*table).clone(), old, new, catalog)?,
        (Renaming::Constraint { old, new }, Some(table)) => rename::constraint((*table).clone(), old, new, catalog)?,
        _ => return Err(unsupported(format!("this change to {old}, which is no table"), "Make it again.").into()),
    }
    Ok(tag)
}

/// The catalog's name for a new relation. None if it is taken, and that is excused.
pub fn free_name(
    name: &Name,
    if_not_exists: bool,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result<Option<String>> {
    unless_taken(catalog.new_name(name)?, if_not_exists, statement, catalog)
}

fn unless_taken(
    new: String,
    if_not_exists: bool,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result<Option<String>> {
    if !catalog.is_taken(&new)? {
        return Ok(Some(new));
    }
    Ok(excuse(if_not_exists, already_exists(own_name(&new)), statement.notices).map(|()| None)?)
}

/// The catalog's name for a relation of this kind. None if there is none, and that is excused.
fn existing(
    kind: RelationKind,
    name: &Name,
    if_exists: bool,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result<Option<String>> {
    match find_relation(kind, name, catalog)? {
        Ok(found) => Ok(Some(found)),
        Err(error) => {
            let is_missing = ![sqlstate::WRONG_OBJECT_TYPE, sqlstate::INSUFFICIENT_PRIVILEGE].contains(&error.code);
            Ok(excuse(if_exists && is_missing, error, statement.notices).map(|()| None)?)
        }
    }
}

/// The inner error says why there is no such relation.
fn find_relation(kind: RelationKind, name: &Name, catalog: &mut Catalog) -> Result<Checked<String>> {
    if let Some(schema) = name.qualifier.as_ref().filter(|_| !temporary::is_new_temporary(name))
        && let Err(error) = crate::Error::apart(catalog.existing_schema(schema))?
    {
        return Ok(Err(error));
    }
    let found = catalog.locate(name)?;
    let other = found.as_deref().unwrap_or_default();
    let is_materialized = catalog.table(other)?.map(|table| table.is_populated.is_some());
    let (word, is_of_kind) = match kind {
        RelationKind::Table => ("table", is_materialized == Some(false)),
        RelationKind::MaterializedView => ("materialized view", is_materialized == Some(true)),
        RelationKind::Index => ("index", catalog.indexed_table(other)?.is_some()),
        RelationKind::View => ("view", is_materialized.is_none() && catalog.view(other)?.is_some()),
        RelationKind::Sequence => ("sequence", catalog.sequence(other)?.is_some()),
    };
    Ok(match found {
        Some(found) if is_of_kind => Ok(found),
        Some(_) => Err(fail(sqlstate::WRONG_OBJECT_TYPE, format!("\"{}\" is no {word}", name.name))),
        None => Err(missing(sqlstate::UNDEFINED_TABLE, word, &name.name)),
    })
}

/// The name that PostgreSQL makes up for a constraint or an index, such as `bookings_teu_check1`. `columns` may be empty,
/// and a `number` of 0 is left out. The longer of the first two parts is shortened until the whole fits.
fn made_up_name(table: &str, columns: &str, label: &str, number: u64) -> String {
    let label = if number == 0 { label.to_owned() } else { format!("{label}{number}") };
    let available = NAME_BYTES_MAX - label.len() - if columns.is_empty() { 1 } else { 2 };
    let table_bytes = table.len().min(available.saturating_sub(columns.len()).max(available.div_ceil(2)));
    let shortened = |part: &str, bytes: usize| part[..part.floor_char_boundary(bytes)].to_owned();
    let parts = [shortened(table, table_bytes), shortened(columns, available - table_bytes), label];
    parts.into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join("_")
}

/// With IF [NOT] EXISTS, an error becomes a notice.
fn excuse(excused: bool, mut error: SqlError, notices: &mut Vec<Notice>) -> Checked<()> {
    if !excused {
        return Err(error);
    }
    error.message.push_str(", skipping");
    if ![sqlstate::DUPLICATE_TABLE, sqlstate::DUPLICATE_COLUMN, sqlstate::DUPLICATE_SCHEMA].contains(&error.code) {
        error.code = sqlstate::SUCCESSFUL_COMPLETION;
    }
    notices.push(Notice { severity: Severity::Notice, fields: error });
    Ok(())
}

fn already_exists(name: &str) -> SqlError {
    fail(sqlstate::DUPLICATE_TABLE, format!("relation \"{name}\" already exists"))
}

fn missing(code: SqlState, kind: &str, name: &str) -> SqlError {
    fail(code, format!("{kind} \"{name}\" does not exist"))
}
