//! Makes a backup's schema again, in two steps with the rows between them. `restore` does so in a cluster, and `backup` in memory.
//!
//! It reproduces what the old cluster held, and does not judge it again. So defaults, checks and foreign keys are added after the rows,
//! the checks as `NOT VALID`, and the bodies of functions are stored without being compiled. What is rejected even so is listed,
//! and the rest is made. Roles come last, so that no application can log in to a cluster that is half restored.

use tidemark_harness::Failure;
use tidemark_sql::setting::{TRUST_EXISTING_ROWS, USE_UNACCEPTED_ROWS};
use tidemark_sql::{ConstraintParts, TableParts, literal};

use super::a4fe59d;
use super::manifest::{Definition, Manifest, Table, array};
use crate::output::note;

const UNDEFINED_FUNCTION: &str = "42883";
const TABLES_OPENED_AT_ONCE: usize = 32;

/// Where the schema is made.
pub trait Destination {
    /// Runs statements as one transaction. The inner error is their rejection, and the outer one any other failure.
    fn define(&mut self, statements: &str) -> anyhow::Result<Result<(), Failure>>;

    fn has_site(&self, name: &str) -> bool;
}

pub struct Rebuild<'backup, D> {
    pub manifest: &'backup Manifest,
    pub destination: D,
    /// Each object that could not be made, with the reason.
    pub missing: Vec<String>,
}

/// What is there to be filled.
pub struct Made<'backup> {
    pub tables: Vec<(&'backup Table, TableParts)>,
    pub indexes: Vec<&'backup Definition>,
}

impl<'backup, D: Destination> Rebuild<'backup, D> {
    pub fn before_rows(&mut self, without_index: &[String]) -> anyhow::Result<Made<'backup>> {
        let (manifest, mut made) = (self.manifest, Made { tables: Vec::new(), indexes: Vec::new() });
        self.in_any_order("schema", manifest.definitions("schema"), "")?;
        self.in_any_order("extension", manifest.definitions("extension"), "")?;
        self.in_any_order("type", manifest.definitions("type"), "")?;
        for table in &manifest.tables {
            let object = format!("table {}, with its {} rows in {}", table.name, table.rows, table.file);
            let close = format!("; {}", table.closing_statement(true));
            match manifest.parts_of(table) {
                Ok(parts) if self.define_or_list(&object, &format!("{}{close}", parts.create))? => {
                    made.tables.push((table, parts))
                }
                Ok(_) => {}
                Err(error) => self.missing.push(format!("{object}: {error:#}")),
            }
        }
        for Definition { name, statement, .. } in manifest.definitions("sequence") {
            let state = manifest.sequence_state(name, |site| self.destination.has_site(site));
            self.define_or_list(&format!("sequence {name}"), &format!("{statement}; {state}"))?;
        }
        // The default of an argument may call another function, so those without defaults come first.
        let mut functions: Vec<_> = manifest.definitions("function").collect();
        functions.sort_by_key(|function| function.statement.contains(" DEFAULT "));
        self.in_any_order("function", functions.into_iter(), " SET check_function_bodies = off")?;
        // An index that is there before the rows is filled with them, which is far quicker than building it afterwards.
        for index in manifest.definitions("index").filter(|index| !without_index.contains(&index.name)) {
            if self.define_or_list(&format!("index {}", index.name), &index.statement)? {
                made.indexes.push(index);
            }
        }
        Ok(made)
    }

    /// `lacking_rows` names the tables that could not be filled.
    pub fn after_rows(&mut self, made: &Made, lacking_rows: &[&str]) -> anyhow::Result<()> {
        let manifest = self.manifest;
        for Definition { statement, .. } in manifest.definitions("domain rule") {
            self.define_or_list(statement, statement)?;
        }
        for (table, parts) in &made.tables {
            self.defaults_and_checks(table, &parts.alterations)?;
        }
        for key in manifest.definitions("foreign key") {
            self.foreign_key(key, lacking_rows)?;
        }
        self.in_any_order("trigger", manifest.definitions("trigger"), "")?;
        self.in_any_order("view", manifest.definitions("view"), "")?;
        self.in_any_order("publication", manifest.definitions("publication"), "")?;
        for Definition { name, statement, .. } in manifest.definitions("comment") {
            let failure = self.define(statement)?.err().filter(|failure| !a4fe59d::is_stale_comment(manifest, failure));
            self.missing.extend(failure.map(|failure| format!("comment {name}: {failure}")));
        }
        // Rights are taken away before there is any role, so none ever has more than it had.
        let (revocations, grants): (Vec<_>, _) =
            manifest.definitions("grant").partition(|grant| grant.statement.starts_with("REVOKE "));
        for Definition { name, statement, .. } in revocations {
            let Err(failure) = self.define(statement)? else { continue };
            self.missing.push(format!("revocation on {name}: {failure}"));
            if failure.code() != UNDEFINED_FUNCTION {
                self.missing.push("all roles and grants, since the roles would have been able to call it".to_owned());
                return Ok(());
            }
        }
        for object in manifest.definitions("role").chain(manifest.definitions("setting")).chain(grants) {
            self.define_or_list(&format!("{} {}", object.kind, object.name), &object.statement)?;
        }
        Ok(())
    }

    /// The last step, since the first administrator's clients can log in all along.
    pub fn open_to_writers(&mut self, made: &Made) -> anyhow::Result<()> {
        for tables in made.tables.chunks(TABLES_OPENED_AT_ONCE) {
            let statements = Vec::from_iter(tables.iter().map(|(table, _)| table.closing_statement(false)));
            // Each writes its table's whole definition again, and together these may be more than one change may have.
            if self.define(&statements.join("; "))?.is_err() {
                statements.iter().try_for_each(|statement| anyhow::Ok(self.define(statement)??))?;
            }
        }
        Ok(())
    }

    /// Every statement of a restore goes through here.
    pub fn define(&mut self, statements: &str) -> anyhow::Result<Result<(), Failure>> {
        self.destination
            .define(&format!("SET LOCAL tidemark.restoring = on; SET LOCAL {USE_UNACCEPTED_ROWS} = on; {statements}"))
    }

    /// Returns whether it was made.
    pub fn define_or_list(&mut self, object: &str, statement: &str) -> anyhow::Result<bool> {
        let outcome = self.define(statement)?;
        Ok(outcome.map_err(|failure| self.missing.push(format!("{object}: {failure}"))).is_ok())
    }

    /// Those that are rejected are tried again for as long as any succeeds.
    fn in_any_order(
        &mut self,
        kind: &str,
        objects: impl Iterator<Item = &'backup Definition>,
        ending: &str,
    ) -> anyhow::Result<()> {
        let mut waiting: Vec<_> = objects.collect();
        loop {
            let mut rejected = Vec::new();
            for &object in &waiting {
                let outcome = self.define(&format!("{}{ending}", object.statement))?;
                rejected.extend(outcome.err().map(|failure| (object, failure)));
            }
            if rejected.len() == waiting.len() {
                self.missing
                    .extend(rejected.iter().map(|(object, failure)| format!("{kind} {}: {failure}", object.name)));
                return Ok(());
            }
            waiting = rejected.into_iter().map(|(object, _)| object).collect();
        }
    }

    /// All in one statement, since each is a round among the sites. If that is rejected, one by one.
    fn defaults_and_checks(&mut self, table: &Table, alterations: &[String]) -> anyhow::Result<()> {
        let alter = |clauses: &str| format!("ALTER TABLE {} {clauses}", table.name);
        if alterations.is_empty() || self.define(&alter(&alterations.join(", ")))?.is_ok() {
            return Ok(());
        }
        alterations.iter().map(|clause| alter(clause)).try_for_each(|it| self.define_or_list(&it, &it).map(drop))
    }

    /// It is not called valid if some of its parents may be missing.
    fn foreign_key(&mut self, key: &Definition, lacking_rows: &[&str]) -> anyhow::Result<()> {
        let (Definition { name, statement, crossings, .. }, manifest) = (key, self.manifest);
        let mut statements =
            format!("SET LOCAL tidemark.restoring = on; SET LOCAL {TRUST_EXISTING_ROWS} = on; {statement}");
        let parts = ConstraintParts::of(statement);
        let parent = parts.as_ref().and_then(|parts| parts.parent.as_deref());
        let is_child = |table: &Table| parts.as_ref().is_none_or(|parts| parts.table == table.qualified_name());
        let is_copied = |owner| manifest.tables.iter().any(|it| it.from_copies.contains(owner));
        let may_lack_parents = parent.is_some_and(|parent| lacking_rows.contains(&parent))
            || manifest.incomplete.iter().any(|owner| !is_copied(owner))
            || manifest.tables.iter().any(|it| is_child(it) && !it.from_copies.is_empty())
            || crossings
                .iter()
                .any(|(owner, child)| manifest.lacking.contains(owner) && !manifest.lacking.contains(child));
        if may_lack_parents && !statement.ends_with(" NOT VALID") {
            statements += " NOT VALID";
            note!("warning: a restore makes foreign key {name} NOT VALID, since rows that it refers to may be missing");
        }
        if let Some(ConstraintParts { table, name, .. }) = parts {
            let parents = array(crossings.iter().map(|(parent, _)| literal(parent)), "text");
            let children = array(crossings.iter().map(|(_, child)| literal(child)), "text");
            let (table, name) = (literal(&table), literal(&name));
            statements += &format!("; SELECT tidemark.restore_crossings({table}, {name}, {parents}, {children})");
        }
        self.define_or_list(&format!("foreign key {name}"), &statements).map(drop)
    }
}
