//! The whole schema, as the statements that make it again. `tidemark backup` reads it as `tidemark.schema_dump`.
//!
//! Each record is a kind, the name of its object, and a text:
//!
//! - `schema`, `extension`, `type`, `domain rule`, `table`, `sequence`, `index`, `function`, `foreign key`, `trigger`, `view`, `publication`, `comment`, `role`, `setting`, `grant`: a statement.
//!   Those of one kind are in an order in which they can be run.
//! - `column`, `key`: the columns of a table's rows, internal ones last, and those that they are stored by, in order and quoted.
//! - `home`: a table's home site.
//! - `divided`: the last value of a sequence that has been divided among the sites.

pub mod a4fe59d;
mod dumped_types;
pub mod last_writes;
mod publications;
pub mod requests;
pub mod state;
mod user_types;

pub use dumped_types::DumpedTypes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_base::Access;
use tidemark_value::{ChangedSettings, Type, Value};

use crate::catalog::{Catalog, Check, Commented, Function, Identity, Index, Language, Sequence, Table, TableColumn};
use crate::catalog::{EVERY_ROLE, ForeignKey, Grants, PUBLIC, View, full_name, identifiers, parse_name, quoted};
use crate::catalog::{PUBLIC_COMMENT, literal, name_beside, own_name, shown_name, written_name};
use crate::compile::identity_sequence;
use crate::error::{Checked, Result, fail, sqlstate, syntax_error};
use crate::role::Role;
use crate::setting::{AT, KNOWN_DUMP_EDITION, changed};
use crate::syntax::parse_statement;
use crate::syntax::scan::{Piece, pieces};
use crate::syntax::schema_tree::{Alteration, CreateTable, IndexKind, Schema, TableOptions};
use crate::syntax::tree::{Name, Statement};
use crate::system::argument;

/// A dump's `CREATE TABLE` in two parts, for a restore to load the rows in between. Rows that were accepted once need
/// not pass a check again: it may use `now()`, or a function that has been replaced or that reads another table.
pub struct TableParts {
    /// Without defaults and checks, so it depends on no function.
    pub create: String,
    /// Clauses of `ALTER TABLE` that add those. They are to run with [`crate::setting::RESTORING`] on, which spares the proofs.
    pub alterations: Vec<String>,
    pub column_types: Vec<Type>,
    /// Whether rows whose ids are given are refused, once the alterations have been made.
    pub refuses_ids: bool,
    /// Whether its primary key is one id, which must differ between owners.
    pub has_owner_outside_key: bool,
}

/// What a restore needs to know of a dump's statement for an index or a foreign key.
pub struct ConstraintParts {
    /// Its own name.
    pub name: String,
    /// With its schema, as is `parent`.
    pub table: String,
    /// The table that a foreign key refers to.
    pub parent: Option<String>,
    /// A foreign key's columns, each with the parent's that it refers to. They are quoted.
    pub references: Vec<(String, String)>,
    /// The statement that drops it.
    pub drop: String,
    /// An index's name in the dump, and in errors about the length of its entries.
    pub full_name: String,
}

impl ConstraintParts {
    pub fn of(statement: &str) -> Option<Self> {
        let Statement::Schema(parsed) = parse_statement(statement).ok()? else { return None };
        let mut references = Vec::new();
        let (table, name, parent) = match &parsed {
            Schema::CreateIndex { table, index, .. } => (table, index.name.clone()?, None),
            Schema::AlterTable { name: table, alterations, .. } => {
                let Alteration::AddConstraints { constraints, .. } = alterations.first()? else { return None };
                let key = constraints.foreign_keys.first();
                let pairs = key.into_iter().flat_map(|key| key.columns.iter().zip(&key.parent_columns));
                references.extend(pairs.map(|(own, parents)| (quoted(own), quoted(parents))));
                let names = constraints.uniques.iter().map(|it| &it.name).chain(key.map(|it| &it.name));
                let name = names.chain(constraints.primary_keys.iter().map(|(name, _)| name)).next()?;
                (table, name.clone()?, key.map(|key| written_name(&catalog_name(&key.parent))))
            }
            _ => return None,
        };
        let full_name = name_beside(&catalog_name(table), &name);
        let table = written_name(&catalog_name(table));
        let drop = match parsed {
            Schema::CreateIndex { .. } => format!("DROP INDEX {}", written_name(&full_name)),
            _ => format!("ALTER TABLE {table} DROP CONSTRAINT {}", quoted(&name)),
        };
        Some(Self { name, table, parent, references, drop, full_name })
    }
}

/// The table that `text` begins with, under the default search path, as SQL that has its schema. A list of columns may follow.
pub fn qualified_name(text: &str) -> Checked<String> {
    let name = pieces(text).take_while(|(piece, _)| *piece != Piece::Symbol(b'('));
    let name: String = name.filter(|(piece, _)| *piece != Piece::Blank).map(|(_, range)| &text[range]).collect();
    Ok(written_name(&catalog_name(&parse_name(&name)?)))
}

/// The columns that `text` lists after its table, as for COPY.
pub fn listed_columns(text: &str) -> Checked<Vec<String>> {
    match parse_statement(&format!("COPY {text} FROM STDIN"))? {
        Statement::Data(crate::syntax::tree::Data::Insert(insert)) => Ok(insert.columns),
        _ => Err(syntax_error("expected a table and its columns")),
    }
}

fn catalog_name(name: &Name) -> String {
    full_name(name.qualifier.as_deref().unwrap_or(PUBLIC), &name.name)
}

fn created_table(statement: &str) -> Checked<CreateTable> {
    match parse_statement(statement)? {
        Statement::Schema(Schema::CreateTable(table)) => Ok(table),
        _ => Err(syntax_error("expected CREATE TABLE")),
    }
}

impl TableParts {
    /// Its rows' versions will be above `version_base`.
    pub fn of(statement: &str, types: &DumpedTypes, version_base: u64) -> Checked<Self> {
        Self::of_table(&created_table(statement)?, types, version_base)
    }

    /// For a table like it with another name, in a cluster whose types are those of `now`.
    pub fn of_copy(statement: &str, (types, now): (&DumpedTypes, &DumpedTypes), name: &str) -> Checked<Self> {
        let mut table = created_table(statement)?;
        table.name = parse_name(name)?;
        table.constraints.primary_keys.iter_mut().for_each(|(label, _)| *label = None);
        table.columns.iter_mut().for_each(|column| column.type_name = types.stand_in(&column.type_name, now));
        Self::of_table(&table, now, 0)
    }

    fn of_table(table: &CreateTable, types: &DumpedTypes, version_base: u64) -> Checked<Self> {
        let (mut parts, mut alterations, mut column_types) = (Vec::new(), Vec::new(), Vec::new());
        for column in &table.columns {
            let (name, (of, written)) = (quoted(&column.name), types.resolve(&column.type_name)?);
            parts.push(format!("{name} {written}{}", if column.not_null { " NOT NULL" } else { "" }));
            alterations
                .extend(column.default.as_ref().map(|source| format!("ALTER COLUMN {name} SET DEFAULT {source}")));
            alterations
                .extend(column.generation.iter().map(|it| format!("ALTER COLUMN {name} SET EXPRESSION AS ({it})")));
            column_types.push(of);
        }
        let label = |name: &str| format!("CONSTRAINT {} ", quoted(name));
        for (name, columns) in &table.constraints.primary_keys {
            let columns: Vec<_> = columns.iter().map(|name| quoted(name)).collect();
            parts.push(format!(
                "{}PRIMARY KEY ({})",
                name.as_deref().map(label).unwrap_or_default(),
                columns.join(", ")
            ));
        }
        // Older versions made up names that were too long, and two of those may be the same once they are cut short.
        let mut names = BTreeSet::new();
        for Check { name, source, is_not_valid } in &table.constraints.checks {
            let label = if names.insert(name) { label(name) } else { String::new() };
            alterations.push(format!("ADD {label}CHECK ({source}){}", validity(*is_not_valid)));
        }
        // An earlier release stored a search path with the table. This writes the schemas into its texts instead.
        alterations
            .extend(table.options.search_path.as_ref().map(|_| "SET (tidemark.search_path = 'public')".to_owned()));
        let (mut options, mut refuses_ids) = (TableOptions { version_base, ..table.options.clone() }, false);
        let key = table.constraints.primary_keys.first().map_or(&[][..], |(_, columns)| columns);
        if options.home.is_some() {
            column_types.extend([Type::Text].into_iter().chain(key.is_empty().then_some(Type::Uuid)));
        } else if let owner = options.owner_column.get_or_insert_with(|| key.first().cloned().unwrap_or_default())
            && !key.contains(owner)
        {
            // Such an owner column is given a default when its table is made.
            if table.columns.iter().any(|column| column.name == *owner && column.default.is_none()) {
                alterations.push(format!("ALTER COLUMN {} DROP DEFAULT", quoted(owner)));
            }
            refuses_ids = options.accepts_ids.replace(true) != Some(true);
            alterations.extend(refuses_ids.then(|| "SET (tidemark.accepts_ids = off)".to_owned()));
        }
        let name =
            Vec::from_iter(table.name.qualifier.iter().chain([&table.name.name]).map(|part| quoted(part))).join(".");
        let create = format!("CREATE TABLE {name} ({}){}", parts.join(", "), with_clause(&options));
        let has_owner_outside_key = key.len() == 1 && options.owner_column.is_some_and(|owner| key[0] != owner);
        Ok(Self { create, alterations, column_types, refuses_ids, has_owner_outside_key })
    }
}

/// Rises whenever a cluster comes to hold something that the `backup` of an earlier release would leave out.
pub const DUMP_EDITION: u32 = 2;

/// The kinds of records that the first edition lacks.
const SECOND_EDITION: [&str; 5] = ["extension", "type", "domain rule", "trigger", "publication"];

/// The nodes make this check, since a program cannot know what came after it. The `backup` of every release reads the dump at a position.
pub fn require_known_edition(settings: Option<&ChangedSettings>, kind: &Value) -> Result {
    let needed = 1 + u32::from(kind.as_str().is_some_and(|kind| SECOND_EDITION.contains(&kind)));
    let known = changed(settings, KNOWN_DUMP_EDITION).and_then(|it| it.parse().ok());
    if changed(settings, AT).is_some() && known < Some(needed) {
        let message = "this cluster runs a later release than the program that is backing it up, which would leave things out; \
                       use the cluster's own release";
        let hint = format!("To read the dump at a position by hand, SET {KNOWN_DUMP_EDITION} = {DUMP_EDITION}.");
        return Err(fail(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_hint(hint).into());
    }
    Ok(())
}

fn require_administrator(access: &dyn Access) -> Result {
    if !access.may_see_verifiers() {
        let error = fail(sqlstate::INSUFFICIENT_PRIVILEGE, "permission denied to dump the schema");
        return Err(error.with_hint("That takes a role in tidemark_admin.").into());
    }
    Ok(())
}

pub fn records(access: &mut dyn Access) -> Result<Vec<[Value; 3]>> {
    require_administrator(access)?;
    let mut records = Vec::new();
    let mut add = |kind: &str, name: &str, text: String| records.push([kind.into(), name.into(), text.into()]);
    let mut catalog = Catalog::new(access);
    let (tables, mut comments, mut grants) = (catalog.tables()?, Vec::new(), Vec::new());
    for schema in catalog.schemas()? {
        add("schema", &schema.name, format!("CREATE SCHEMA {}", quoted(&schema.name)));
        comments.push((format!("SCHEMA {}", quoted(&schema.name)), schema.comment));
    }
    if let Some(public) = catalog.schema(PUBLIC)?.filter(|it| it.comment.as_deref() != Some(PUBLIC_COMMENT)) {
        let text = public.comment.as_deref().map_or("NULL".to_owned(), literal);
        add("comment", "SCHEMA public", format!("COMMENT ON SCHEMA public IS {text}"));
    }
    comments.extend(user_types::add_all(&mut catalog, &mut add)?);
    for table in &tables {
        let name = shown_name(&table.name);
        for source in table.columns.iter().filter_map(|column| column.default.as_ref()) {
            crate::compile::spend_on_statement(source, catalog.access)?;
        }
        add("table", &name, create_table(table));
        let internal = table.key.iter().copied().filter(|&at| table.columns[at].is_hidden);
        let columns: Vec<_> = table.visible_columns().map(|(at, _)| at).chain(internal).collect();
        table.column_names(&columns).into_iter().for_each(|column| add("column", &name, quoted(column)));
        table.column_names(&table.key).into_iter().for_each(|column| add("key", &name, quoted(column)));
        table.home.iter().for_each(|home| add("home", &name, home.clone()));
        for index in table.indexes.iter().filter(|index| index.is_in_force()) {
            add("index", &index.name, create_index(table, index));
        }
        for key in &table.foreign_keys {
            add("foreign key", &key.name, add_foreign_key(table, key, &mut catalog)?);
        }
        table.triggers().iter().for_each(|it| add("trigger", &it.described(table), it.statements(table)));
        grants.push((format!("TABLE {name}"), table.grants.clone()));
        comments.extend(table.comments.iter().map(|(on, text)| (commented(table, on), Some(text.clone()))));
    }
    for sequence in catalog.sequences()? {
        let name = written_name(&sequence.name);
        add("sequence", &name, create_sequence(&sequence, &tables, catalog.access)?);
        add("divided", &name, sequence.divided_through.to_string());
        grants.push((format!("SEQUENCE {name}"), sequence.grants));
        comments.push((format!("SEQUENCE {name}"), sequence.comment));
    }
    let functions = catalog.all_functions()?;
    for extension in &crate::ddl::extension::EXTENSIONS {
        extension.statement(&functions).into_iter().for_each(|text| add("extension", extension.name, text));
    }
    for function in functions {
        let head = function_head(&function);
        let language = if function.language == Language::Sql { "sql" } else { "plpgsql" };
        let body = literal(&function.body);
        if function.extension.is_none() {
            add("function", &function.name, format!("CREATE OR REPLACE {head} LANGUAGE {language} AS {body}"));
        }
        let inputs = Vec::from_iter(function.inputs().map(|it| it.type_name()));
        let signature = format!("{}({})", shown_name(&function.name), inputs.join(", "));
        if function.is_revoked_from_public {
            add("grant", &signature, format!("REVOKE EXECUTE ON FUNCTION {signature} FROM PUBLIC"));
        }
        grants.push((format!("FUNCTION {signature}"), function.grants));
        comments.push((format!("FUNCTION {signature}"), function.comment));
    }
    let mut views = catalog.views()?;
    // A view uses all that the views which it reads use, and those views too.
    views.sort_by_key(|view| view.uses.len());
    for view in views {
        let (name, (kind, statement)) = (written_name(&view.name), create_view(&view, &mut catalog)?);
        add("view", &view.name, statement);
        grants.push((format!("TABLE {name}"), view.grants));
        comments.push((format!("{kind} {name}"), view.comment));
    }
    catalog.publications()?.iter().for_each(|it| add("publication", &it.name, publications::create(it, &tables)));
    for (role, value) in catalog.text_key_rules()? {
        let role = if role.is_empty() { "ALL".to_owned() } else { quoted(&role) };
        add("setting", &role, format!("ALTER ROLE {role} SET {} = {value}", crate::setting::TEXT_KEYS_NAME_OWNERS));
    }
    for (subject, text) in comments {
        text.inspect(|text| add("comment", &subject, format!("COMMENT ON {subject} IS {}", literal(text))));
    }
    add_roles(Role::all(access)?, grants, add);
    Ok(records)
}

/// `grants` are those on each object, which is named as `GRANT ... ON` names it.
fn add_roles(roles: Vec<Role>, grants: Vec<(String, Grants)>, mut add: impl FnMut(&str, &str, String)) {
    let mut names: BTreeMap<_, _> = roles.iter().map(|role| (role.serial, quoted(&role.name))).collect();
    for role in &roles {
        add("role", &role.name, create_role(role));
        for parent in role.member_of.iter().filter_map(|(_, serial)| names.get(serial)) {
            add("grant", &role.name, format!("GRANT {parent} TO {}", quoted(&role.name)));
        }
    }
    names.insert(EVERY_ROLE, "PUBLIC".to_owned());
    for (object, grants) in grants {
        for (privilege, role) in grants.iter().filter_map(|(privilege, role)| Some((privilege, names.get(&role)?))) {
            add("grant", &object, format!("GRANT {} ON {object} TO {role}", privilege.name()));
        }
    }
}

fn create_table(table: &Table) -> String {
    let column = |column: &TableColumn| {
        let not_null = if column.not_null { " NOT NULL" } else { "" };
        let default = column.default.as_ref().filter(|_| column.identity.is_none());
        let default = default.map_or(String::new(), |source| format!(" DEFAULT {}", column_default(source)));
        let default =
            column.generation.as_ref().map_or(default, |it| format!(" GENERATED ALWAYS AS ({}) STORED", it.source));
        format!("{} {}{not_null}{default}", quoted(&column.name), column.modifier.describe(column.of))
    };
    let mut parts: Vec<_> = table.visible_columns().map(|(_, one)| column(one)).collect();
    if let Some((name, columns)) = table.primary_key().filter(|_| !table.has_row_ids()) {
        parts.push(format!("CONSTRAINT {} PRIMARY KEY ({})", quoted(name), list(table, columns)));
    }
    parts.extend(table.checks.iter().map(|Check { name, source, is_not_valid }| {
        format!("CONSTRAINT {} CHECK ({source}){}", quoted(name), validity(*is_not_valid))
    }));
    // The owner is the key's first column unless the statement says otherwise, as in the backups of older releases.
    let is_declared = table.home.is_none() && table.declared_key.is_some();
    let options = TableOptions {
        owner_column: is_declared.then(|| table.columns[table.key[0]].name.clone()),
        home: table.home.clone(),
        accepts_ids: Some(table.accepts_ids),
        search_path: table.search_path.clone(),
        version_base: 0,
        // A restore finds that out from the rows.
        has_wide_rows: None,
        awaits_restore: None,
        on_commit: None,
    };
    format!("CREATE TABLE {} ({}){}", shown_name(&table.name), parts.join(", "), with_clause(&options))
}

/// `ALTER TABLE` takes any expression as a default, but `CREATE TABLE` needs brackets around some.
pub(crate) fn column_default(source: &str) -> String {
    let is_whole = match parse_statement(&format!("CREATE TABLE t (c text DEFAULT {source})")) {
        Ok(Statement::Schema(Schema::CreateTable(table))) => {
            table.columns.first().is_some_and(|column| column.default.as_deref() == Some(source))
        }
        _ => false,
    };
    if is_whole { source.to_owned() } else { format!("({source})") }
}

/// A stored search path, as `SET` takes it. A name of no length can only be written as a string.
fn search_path_list(path: &str) -> String {
    let schemas = identifiers(path, ',').filter(|schemas| !schemas.is_empty()).unwrap_or_else(|| vec![String::new()]);
    Vec::from_iter(schemas.iter().map(|name| if name.is_empty() { literal(name) } else { quoted(name) })).join(", ")
}

/// Its kind, and its statement. A materialized one's rows come back as a table's, which that statement then takes over.
fn create_view(view: &View, catalog: &mut Catalog) -> Result<(&'static str, String)> {
    let (kind, data) = match catalog.table(&view.name)?.and_then(|table| table.is_populated) {
        None => ("VIEW", ""),
        Some(is_populated) => ("MATERIALIZED VIEW", if is_populated { "\nWITH DATA" } else { "\nWITH NO DATA" }),
    };
    let columns = Vec::from_iter(view.columns.iter().map(|it| quoted(&it.name))).join(", ");
    let columns = if columns.is_empty() { columns } else { format!(" ({columns})") };
    let setting = view.search_path.as_ref().map(|path| format!("SET LOCAL search_path = {}; ", search_path_list(path)));
    let (setting, name, with) = (setting.unwrap_or_default(), written_name(&view.name), view_widths(view, catalog)?);
    Ok((kind, format!("{setting}CREATE {kind} {name}{columns}{with} AS {}{data}", view.source)))
}

/// The clause that hides from a view the columns that were added after it was made. They could change what its text means.
fn view_widths(view: &View, catalog: &mut Catalog) -> Result<String> {
    let mut options = Vec::new();
    for (name, width) in BTreeSet::from_iter(&view.widths) {
        let places = match catalog.table(name)? {
            Some(table) => Vec::from_iter(table.visible_columns().map(|(at, _)| at)),
            None => Vec::from_iter(0..catalog.view(name)?.map_or(0, |view| view.columns.len())),
        };
        let seen = places.partition_point(|at| at < width);
        options.extend(
            (seen < places.len()).then(|| format!("tidemark.sees_columns = {}", literal(&format!("{seen} of {name}")))),
        );
    }
    Ok(if options.is_empty() { String::new() } else { format!(" WITH ({})", options.join(", ")) })
}

fn add_foreign_key(table: &Table, key: &ForeignKey, catalog: &mut Catalog) -> Result<String> {
    let definition = key.definition(table, &*catalog.named_table(&key.parent)?);
    Ok(format!("ALTER TABLE {} ADD CONSTRAINT {} {definition}", shown_name(&table.name), quoted(&key.name)))
}

fn create_index(table: &Table, index: &Index) -> String {
    let (name, on) = (quoted(own_name(&index.name)), shown_name(&table.name));
    let element = |&at: &usize| {
        index.expression(at).map_or_else(|| quoted(&table.columns[at].name), |it| format!("({})", it.source))
    };
    let clauses = crate::catalog::IndexForm::clauses(table.column_names(index.included()), index.predicate());
    let columns = crate::catalog::ColumnStyle::list(index.columns.iter().map(element), &index.styles);
    let columns = format!("({columns}){clauses}");
    match index.kind {
        _ if own_name(&index.name) == table.key_name => {
            format!("ALTER TABLE {on} ADD CONSTRAINT {name} PRIMARY KEY {columns}")
        }
        IndexKind::Plain => format!("CREATE INDEX {name} ON {on} {columns}"),
        IndexKind::Unique | IndexKind::Validating => format!("CREATE UNIQUE INDEX {name} ON {on} {columns}"),
        IndexKind::Constraint => format!("ALTER TABLE {on} ADD CONSTRAINT {name} UNIQUE {columns}"),
    }
}

fn function_head(function: &Function) -> String {
    let arguments: Vec<_> = function.arguments.iter().map(argument).collect();
    let result = match (&function.returned_table, &function.results[..]) {
        // Without its schema, it could be taken for a type of that name.
        (Some(table), _) => written_name(table),
        (None, [(_, only)]) => function.domain.map_or_else(|| only.to_string(), |domain| domain.describe(*only)),
        (None, _) => "record".to_owned(),
    };
    let set_of = if function.returns_set { "SETOF " } else { "" };
    let volatility = function.volatility();
    let strict = if function.strict { " STRICT" } else { "" };
    let traits =
        if function.is_procedure { String::new() } else { format!(" RETURNS {set_of}{result} {volatility}{strict}") };
    let security = if function.is_definer { " SECURITY DEFINER" } else { "" };
    let path = |path: &String| format!(" SET search_path = {}", search_path_list(path));
    let search_path = function.search_path.as_ref().map(path).unwrap_or_default();
    format!(
        "{} {}({}){traits}{security}{search_path}",
        function.kind(),
        shown_name(&function.name),
        arguments.join(", ")
    )
}

/// Its limits are in the same transaction, so that no restore leaves the role without them.
fn create_role(role: &Role) -> String {
    let mut words = vec![format!("CREATE ROLE {}", quoted(&role.name))];
    words.extend(role.can_log_in.then(|| "LOGIN".to_owned()));
    words.extend(role.is_superuser.then(|| "SUPERUSER".to_owned()));
    words.extend(role.may_replicate.map(|_| "REPLICATION".to_owned()));
    words.extend(role.verifier.as_ref().map(|verifier| format!("PASSWORD {}", literal(&verifier.to_text()))));
    let groups: Vec<_> = role.groups.iter().map(|rights| rights.name()).collect();
    words.extend((!groups.is_empty()).then(|| format!("IN ROLE {}", groups.join(", "))));
    words.extend(role.connections_max.map(|most| format!("CONNECTION LIMIT {most}")));
    let sites = role.sites.as_ref().map(|sites| ("tidemark.sites", sites.join(",")));
    let time = role.statement_time_max.map(|time| ("statement_timeout", time.as_millis().to_string()));
    let settings = role.settings.iter().map(|(name, value)| (name.as_str(), value.clone()));
    for (name, value) in sites.into_iter().chain(time).chain(settings) {
        words.push(format!("; ALTER ROLE {} SET {name} = {}", quoted(&role.name), literal(&value)));
    }
    words.join(" ")
}

fn validity(is_not_valid: bool) -> &'static str {
    if is_not_valid { " NOT VALID" } else { "" }
}

fn list(table: &Table, columns: &[usize]) -> String {
    table.column_names(columns).into_iter().map(quoted).collect::<Vec<_>>().join(", ")
}

fn with_clause(options: &TableOptions) -> String {
    let TableOptions {
        owner_column,
        home,
        accepts_ids,
        search_path,
        version_base,
        has_wide_rows: _,
        awaits_restore: _,
        on_commit: _,
    } = options;
    let version_base = (*version_base > 0).then(|| version_base.to_string());
    let accepts_ids = accepts_ids.filter(|&accepts| accepts).map(|_| "on".to_owned());
    let options = [
        ("owner_column", owner_column),
        ("home", home),
        ("accepts_ids", &accepts_ids),
        ("search_path", search_path),
        ("version_base", &version_base),
    ];
    let option =
        |(name, value): (&str, &Option<String>)| Some(format!("tidemark.{name} = {}", literal(value.as_ref()?)));
    let options: Vec<_> = options.into_iter().filter_map(option).collect();
    if options.is_empty() { String::new() } else { format!(" WITH ({})", options.join(", ")) }
}

fn create_sequence(sequence: &Sequence, tables: &[Arc<Table>], access: &mut dyn Access) -> Result<String> {
    let Sequence { of, start, increment, min, max, cache, .. } = sequence;
    let options = format!("START {start} INCREMENT {increment} MINVALUE {min} MAXVALUE {max} CACHE {cache}");
    let name = written_name(&sequence.name);
    let owner =
        sequence.owned_by.as_ref().and_then(|(name, at)| Some((tables.iter().find(|it| it.name == *name)?, *at)));
    let Some((table, at)) = owner.filter(|(table, at)| !table.columns[*at].is_hidden) else {
        return Ok(format!("CREATE SEQUENCE {name} AS {of} {options}"));
    };
    let (table_name, column) = (written_name(&table.name), quoted(&table.columns[at].name));
    let is_own = identity_sequence(table, at, access)?.is_some_and(|own| own.name == sequence.name);
    let when = match table.columns[at].identity.filter(|_| is_own) {
        None => return Ok(format!("CREATE SEQUENCE {name} AS {of} {options} OWNED BY {table_name}.{column}")),
        Some(Identity::Always) => "ALWAYS",
        Some(Identity::ByDefault) => "BY DEFAULT",
    };
    let head = format!("ALTER TABLE {table_name} ALTER {column} ADD GENERATED {when}");
    let other_type = (*of != table.columns[at].of).then(|| of.to_string());
    Ok(identity_statement(&head, &name, other_type.as_deref(), *increment, &options))
}

/// An identity's sequence is made with its column's type, and can only then be given another.
fn identity_statement(head: &str, name: &str, other_type: Option<&str>, increment: i64, options: &str) -> String {
    match other_type {
        None => format!("{head} AS IDENTITY (SEQUENCE NAME {name} {options})"),
        Some(of) => format!(
            "{head} AS IDENTITY (SEQUENCE NAME {name} INCREMENT {increment}); ALTER SEQUENCE {name} AS {of} {options}"
        ),
    }
}

/// What a comment of `table` is on, in the words of `COMMENT ON`.
fn commented(table: &Table, subject: &Commented) -> String {
    let name = shown_name(&table.name);
    match subject {
        Commented::Table => format!("TABLE {name}"),
        Commented::Column(at) => format!("COLUMN {name}.{}", quoted(&table.columns[*at].name)),
        Commented::Constraint(constraint) => format!("CONSTRAINT {} ON {name}", quoted(constraint)),
        Commented::Index(index) => format!("INDEX {}", shown_name(&name_beside(&table.name, index))),
    }
}
