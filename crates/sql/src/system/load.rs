//! Makes the [`Objects`] from our catalog.

use super::user_types::{DefinedType, show};
use crate::catalog::{StoredType, TypeKind};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use tidemark_base::{Access, TableId};
use tidemark_value::{Modifier, Text, Type};

use super::definitions::{columns_mentioned, default_text};
use super::names::relation_name;
use super::objects::{
    Attribute, CATALOG_SCHEMA, Constraint, FIRST_HASHED_OID, FIRST_USER_OID, FOUNDER, Foreign, INFORMATION_SCHEMA,
    Index, Objects, PUBLIC_SCHEMA, Relation, Role, Routine, Schema, Sequence, TEMPORARY_SCHEMA, class, hashed_oid,
};
use super::tables::{self, types::RECORD};
use super::{Caller, ROW_NANOSECONDS, qualified};
use crate::catalog::{
    self, Catalog, Check, Commented, Deferral, ForeignKey, Function, Identity, Namespace, PUBLIC, Table, View, literal,
    own_name, parse_name, split_name,
};
use crate::compile::{Binding, Setting, is_of_identity, meaning};
use crate::ddl::is_builtin;
use crate::error::Result;
use crate::run::pay;
use crate::{Grantee, Group};

const FIRST_GROUP_OID: u32 = 6000;
const SOURCE_BYTE_NANOSECONDS: usize = 50;

struct Loader<'tables> {
    objects: Objects,
    hashed_oids: HashSet<u32>,
    /// By the catalog's names for them.
    tables: HashMap<&'tables str, &'tables Table>,
}

pub fn load(caller: Caller, access: &mut dyn Access) -> Result<Objects> {
    let mut catalog = Catalog::new(access);
    let (mut tables, qualifies) = (catalog.tables()?, qualified::is_wanted(&mut catalog));
    tables.extend(catalog.temporary_tables()?);
    if qualifies {
        tables.iter_mut().try_for_each(|table| qualified::table(table, &mut catalog))?;
    }
    for table in tables.iter_mut().filter(|table| table.columns.iter().any(|it| it.of.user().is_some())) {
        Arc::make_mut(table).columns.iter_mut().try_for_each(|it| show(&mut it.of, &mut it.modifier, &mut catalog))?;
    }
    let mut loader = Loader::new(caller, &tables);
    catalog.schema(PUBLIC)?.into_iter().chain(catalog.schemas()?).for_each(|schema| loader.add_schema(schema));
    if catalog.access.has_temporary_tables() {
        loader.objects.schemas.push(Schema { oid: TEMPORARY_SCHEMA, name: catalog::TEMPORARY_SCHEMA.into() });
    }
    for name in catalog.search_path() {
        let objects = &mut loader.objects;
        let schema = objects.schema_named(&name).filter(|schema| !objects.search_path.contains(schema));
        objects.search_path.extend(schema);
    }
    tables::as_relations().iter().for_each(|relation| loader.add_relation(relation.clone()));
    for mut stored in catalog.stored_types()? {
        pay(catalog.access, (1 + stored.parts().len()) * ROW_NANOSECONDS)?;
        if let TypeKind::Domain(domain) = &mut stored.kind {
            if qualifies {
                qualified::domain(domain, &mut catalog)?;
            }
            show(&mut domain.of, &mut domain.modifier, &mut catalog)?;
        }
        loader.add_type(stored);
    }
    for mut sequence in catalog.sequences()? {
        pay(catalog.access, ROW_NANOSECONDS)?;
        let is_identity = is_of_identity(&sequence, &mut catalog)?;
        // Earlier releases allowed an owner in another schema, which PostgreSQL could not load.
        sequence
            .owned_by
            .take_if(|(table, _)| qualifies && !is_identity && split_name(table).0 != split_name(&sequence.name).0);
        loader.add_sequence(sequence, is_identity);
    }
    for table in &tables {
        let defaults = table.columns.iter().filter_map(|column| column.default.as_ref());
        let source_bytes: usize = defaults.chain(table.checks.iter().map(|check| &check.source)).map(String::len).sum();
        pay(catalog.access, table.columns.len() * ROW_NANOSECONDS + source_bytes * SOURCE_BYTE_NANOSECONDS)?;
        loader.add_table(table, catalog.access)?;
    }
    for mut view in catalog.views()? {
        // A materialized view's columns may have been renamed.
        let renamed = loader.tables.get(view.name.as_str()).into_iter().flat_map(|table| table.visible_columns());
        view.columns.iter_mut().zip(renamed).for_each(|(column, (_, stored))| column.name.clone_from(&stored.name));
        if qualifies {
            qualified::columns(&mut view, &mut catalog)?;
        }
        let is_outgrown = qualifies && qualified::is_outgrown(&view, &mut catalog)?;
        if qualifies {
            qualified::view(&mut view, &mut catalog)?;
        }
        pay(catalog.access, view.columns.len() * ROW_NANOSECONDS + view.source.len())?;
        loader.add_view(view, is_outgrown);
    }
    for mut function in catalog.all_functions()? {
        if qualifies {
            qualified::function(&mut function, &mut catalog)?;
        }
        pay(catalog.access, ROW_NANOSECONDS + function.body.len())?;
        let oid = loader.new_oid(&format!("function {}", function.signature()));
        function.change_types(|of, modifier| show(of, modifier, &mut catalog))?;
        loader.add_function(oid, function);
    }
    tables.iter().for_each(|table| loader.add_triggers(table));
    loader.objects.publications = catalog.publications()?;
    loader.add_roles(crate::Role::all(catalog.access)?)?;
    Ok(loader.objects)
}

impl<'tables> Loader<'tables> {
    fn new(caller: Caller, tables: &'tables [Arc<Table>]) -> Self {
        let schemas = [(CATALOG_SCHEMA, "pg_catalog"), (INFORMATION_SCHEMA, "information_schema")];
        let objects = Objects {
            caller,
            schemas: schemas.map(|(oid, name)| Schema { oid, name: name.into() }).into(),
            search_path: Vec::new(),
            relations: Vec::new(),
            constraints: Vec::new(),
            routines: Vec::new(),
            roles: Vec::new(),
            triggers: Vec::new(),
            publications: Vec::new(),
            types: Vec::new(),
            comments: BTreeMap::new(),
            places: HashMap::new(),
            relations_by_name: HashMap::new(),
        };
        Self {
            objects,
            hashed_oids: HashSet::new(),
            tables: tables.iter().map(|table| (&*table.name, &**table)).collect(),
        }
    }

    fn add_schema(&mut self, Namespace { name, serial, comment }: Namespace) {
        let oid = if name == PUBLIC { PUBLIC_SCHEMA } else { serial_oid(serial) };
        self.add_comment(class::SCHEMA, oid, comment.as_ref());
        self.objects.schemas.push(Schema { oid, name: name.into() });
    }

    fn add_sequence(&mut self, sequence: catalog::Sequence, is_identity: bool) {
        let catalog::Sequence { of, start, increment, min, max, cache, .. } = sequence;
        let owner = sequence.owned_by.as_ref().and_then(|(table, column)| {
            let table = self.tables.get(table.as_str())?;
            Some((table_oid(table), number(table, *column)))
        });
        let columns = [("last_value", Type::Int8), ("log_cnt", Type::Int8), ("is_called", Type::Bool)];
        let column =
            |((name, of), number)| Attribute { not_null: true, ..Attribute::new(name, number, of, Modifier::None) };
        let relation = Relation {
            columns: columns.into_iter().zip(1..).map(column).collect(),
            sequence: Some(Sequence { of, start, increment, min, max, cache, owner, is_identity }),
            grants: sequence.grants,
            ..self.relation(serial_oid(sequence.serial), &sequence.name, 'S')
        };
        self.add_comment(class::RELATION, relation.oid, sequence.comment.as_ref());
        self.add_relation(relation);
    }

    fn add_view(&mut self, view: View, is_outgrown: bool) {
        if let Some(table) = self.tables.get(view.name.as_str()) {
            let (oid, is_unpopulated) = (table_oid(table), table.is_populated == Some(false));
            let rows = &mut self.objects.relations[self.objects.places[&oid]];
            (rows.kind, rows.query, rows.uses) = ('m', Some(view.source), view.uses);
            (rows.is_outgrown, rows.is_unpopulated) = (is_outgrown, is_unpopulated);
            return self.add_comment(class::RELATION, oid, view.comment.as_ref());
        }
        let columns = view.columns.iter().zip(1..);
        let relation = Relation {
            columns: columns
                .map(|(column, number)| Attribute::new(&column.name, number, column.of, column.modifier))
                .collect(),
            query: Some(view.source),
            is_outgrown,
            uses: view.uses,
            grants: view.grants,
            ..self.relation(serial_oid(view.serial), &view.name, 'v')
        };
        self.add_comment(class::RELATION, relation.oid, view.comment.as_ref());
        self.add_relation(relation);
    }

    fn add_table(&mut self, table: &Arc<Table>, access: &mut dyn Access) -> Result {
        let (oid, indexes) = (table_oid(table), indexes_of(table));
        let relation = Relation {
            columns: table.visible_columns().map(|(column, _)| self.attribute(table, column)).collect(),
            has_indexes: !indexes.is_empty(),
            has_triggers: table.triggers.is_some() || !table.foreign_keys.is_empty() || !table.referenced_by.is_empty(),
            check_count: table.checks.len() as i32,
            grants: table.grants.clone(),
            stored: Some(table.id),
            stored_indexes: table.indexes.iter().map(|index| index.id).collect(),
            ..self.relation(oid, &table.name, 'r')
        };
        indexes.into_iter().for_each(|index| self.add_index(table, &relation, index));
        for check in &table.checks {
            let (name, columns) = (check.name.as_str().into(), checked_columns(table, check, &relation, access)?);
            let (check, is_not_valid) = (Some(check.source.clone()), check.is_not_valid);
            self.add_constraint(
                table,
                Constraint { name, kind: 'c', columns, check, is_not_valid, ..Constraint::default() },
            );
        }
        table.foreign_keys.iter().for_each(|key| self.add_foreign_key(table, key));
        for (subject, comment) in &table.comments {
            let column = match *subject {
                Commented::Table => 0,
                Commented::Column(column) if !table.columns[column].is_hidden => number(table, column),
                _ => continue,
            };
            self.objects.comments.insert((oid, column), (class::RELATION, comment.clone()));
        }
        self.add_relation(relation);
        Ok(())
    }

    fn attribute(&mut self, table: &Table, index: usize) -> Attribute {
        let (column, number) = (&table.columns[index], number(table, index));
        let source = column.default.as_ref().filter(|_| column.identity.is_none());
        let default =
            source.map(|source| self.drawing_default(source).unwrap_or_else(|| default_text(source, column.of)));
        let default = default.or_else(|| column.generation.as_ref().map(|it| super::definitions::shown(&it.source)));
        Attribute {
            is_generated: column.generation.is_some(),
            not_null: column.not_null,
            default: default.map(|text| (self.new_oid(&format!("default {} {number}", table_oid(table))), text)),
            identity: column.identity.map(|identity| if identity == Identity::Always { 'a' } else { 'd' }),
            ..Attribute::new(&column.name, number, column.of, column.modifier)
        }
    }

    /// A default that only draws from a sequence, in the form by which tools know a `serial` column.
    fn drawing_default(&self, source: &str) -> Option<String> {
        let argument = source.strip_prefix("nextval('")?.strip_suffix(')')?;
        let name = parse_name(&argument.trim_end_matches("::regclass").strip_suffix('\'')?.replace("''", "'")).ok()?;
        let schema = self.objects.schema_named(name.qualifier.as_deref().unwrap_or(PUBLIC))?;
        let sequence = self.objects.relation_named(Some(schema), &name.name)?;
        Some(format!("nextval({}::regclass)", literal(&relation_name(&self.objects, sequence))))
    }

    fn add_index(&mut self, table: &Table, indexed: &Relation, index: TableIndex) {
        let TableIndex { oid, name, constraint, is_unique, .. } = index;
        if let Some(kind) = constraint {
            let (name, columns) = (name.into(), numbers(table, index.columns));
            self.add_constraint(table, Constraint { name, kind, columns, index: oid, ..Constraint::default() });
        }
        let form = index.stored.and_then(|it| it.form.as_deref()).cloned().unwrap_or_default();
        let all = || index.columns.iter().chain(&form.included).copied();
        let expression = |at: usize| index.stored?.expression(at);
        let attribute = |(at, number): (usize, i32)| match expression(at) {
            Some(it) => Attribute::new(&it.name, number, it.of, tidemark_value::Modifier::None),
            None => Attribute::new(&table.columns[at].name, number, table.columns[at].of, table.columns[at].modifier),
        };
        self.add_comment(class::RELATION, oid, comment(table, &Commented::Index(name.to_owned())));
        self.add_relation(Relation {
            oid,
            name: name.into(),
            schema: indexed.schema,
            kind: 'i',
            stored: table.indexes.iter().find(|it| own_name(&it.name) == name).map(|it| it.id),
            columns: all().zip(1..).map(attribute).collect(),
            index: Some(Index {
                table: indexed.oid,
                columns: all().map(|at| if expression(at).is_some() { 0 } else { number(table, at) }).collect(),
                key_count: index.columns.len(),
                expressions: form.expressions.iter().map(|it| it.source.clone()).collect(),
                predicate: form.predicate.clone(),
                reads: numbers(table, &form.reads),
                styles: index.stored.map_or(vec![], |it| it.styles.clone()),
                is_unique,
                is_primary: constraint == Some('p'),
            }),
            ..Relation::default()
        });
    }

    fn add_foreign_key(&mut self, table: &Table, key: &ForeignKey) {
        let Some(&parent) = self.tables.get(key.parent.as_str()) else { return };
        let is_referred_to = |index: &TableIndex| {
            index.is_unique
                && !index.stored.is_some_and(catalog::Index::has_texts)
                && index.columns.len() == key.parent_columns.len()
                && index.columns.iter().all(|column| key.parent_columns.contains(column))
        };
        let (columns, rules) = (numbers(parent, &key.parent_columns), key.rules);
        let set_on_delete = key.columns_set_on_delete().map(|columns| numbers(table, &columns));
        self.add_constraint(
            table,
            Constraint {
                name: key.name.as_str().into(),
                kind: 'f',
                columns: numbers(table, &key.columns),
                index: indexes_of(parent).into_iter().find(is_referred_to).map_or(0, |index| index.oid),
                foreign: Some(Foreign { table: table_oid(parent), columns, rules, set_on_delete }),
                is_not_valid: !key.is_valid,
                is_deferrable: rules.deferral != Deferral::NotDeferrable,
                is_deferred: rules.deferral == Deferral::InitiallyDeferred,
                ..Constraint::default()
            },
        );
    }

    fn add_constraint(&mut self, table: &Table, constraint: Constraint) {
        let oid = self.new_oid(&format!("constraint {} {}", table_oid(table), constraint.name));
        self.add_comment(class::CONSTRAINT, oid, comment(table, &Commented::Constraint(constraint.name.to_string())));
        self.objects.places.insert(oid, self.objects.constraints.len());
        self.objects.constraints.push(Constraint { oid, table: table_oid(table), ..constraint });
    }

    fn add_triggers(&mut self, table: &Table) {
        for trigger in table.triggers() {
            let oid = self.new_oid(&format!("trigger {} {}", table_oid(table), trigger.name));
            let is_it = |it: &&Routine| it.function.name == trigger.function && it.function.arguments.is_empty();
            let function = self.objects.routines.iter().find(is_it).map_or(0, |it| it.oid);
            self.add_comment(class::TRIGGER, oid, trigger.comment.as_ref());
            let (columns, trigger) = (numbers(table, &trigger.columns), trigger.clone());
            self.objects.triggers.push(super::objects::TableTrigger {
                oid,
                table: table_oid(table),
                function,
                columns,
                trigger,
            });
        }
    }

    fn add_type(&mut self, stored: StoredType) {
        let (oid, (schema, name)) = (stored.oid(), self.located(&stored.name));
        self.add_comment(class::TYPE, oid, stored.comment.as_ref());
        let mut relation = 0;
        if let TypeKind::Composite(fields) = &stored.kind {
            relation = self.new_oid(&format!("fields {oid}"));
            let columns = fields
                .iter()
                .zip(1..)
                .map(|(it, number)| Attribute::new(&it.name, number, it.of, it.modifier))
                .collect();
            self.add_relation(Relation {
                oid: relation,
                name: name.clone(),
                schema,
                kind: 'c',
                row_type: oid,
                columns,
                ..Relation::default()
            });
        }
        for Check { name, source, is_not_valid } in stored.domain().into_iter().flat_map(|domain| &domain.checks) {
            let own = self.new_oid(&format!("constraint {oid} {name}"));
            self.objects.places.insert(own, self.objects.constraints.len());
            self.objects.constraints.push(Constraint {
                oid: own,
                name: name.into(),
                domain: oid,
                kind: 'c',
                check: Some(source.clone()),
                is_not_valid: *is_not_valid,
                ..Constraint::default()
            });
        }
        self.objects.types.push(DefinedType { oid, name, schema, relation, stored });
    }

    fn add_function(&mut self, oid: u32, function: Function) {
        let returned = function
            .returned_table
            .as_deref()
            .and_then(|name| self.objects.relation(table_oid(self.tables.get(name)?)));
        let result = match (returned, &function.results[..]) {
            (Some(table), _) => table.row_type,
            (None, [(_, only)]) => function.outputs()[0].modifier.oid(*only),
            (None, _) => RECORD,
        };
        let (schema, name) = self.located(&function.name);
        self.add_comment(class::ROUTINE, oid, function.comment.as_ref());
        self.objects.places.insert(oid, self.objects.routines.len());
        self.objects.routines.push(Routine { oid, name, schema, result, function });
    }

    /// With no columns yet.
    fn relation(&mut self, oid: u32, catalog_name: &str, kind: char) -> Relation {
        let (schema, name) = self.located(catalog_name);
        let row_type = if kind == 'S' { 0 } else { row_type_oid(oid) };
        self.hashed_oids.extend([row_type, row_type + 1]);
        Relation { oid, name, schema, kind, row_type, ..Relation::default() }
    }

    fn located(&self, catalog_name: &str) -> (u32, Text) {
        let (schema, name) = split_name(catalog_name);
        (self.objects.schema_named(schema).unwrap_or(PUBLIC_SCHEMA), name.into())
    }

    fn add_relation(&mut self, relation: Relation) {
        let (place, objects) = (self.objects.relations.len(), &mut self.objects);
        objects
            .places
            .extend([relation.oid, relation.row_type].into_iter().filter(|&oid| oid != 0).map(|oid| (oid, place)));
        objects.relations_by_name.entry(relation.name.clone()).or_default().push(place);
        objects.relations.push(relation);
    }

    fn add_comment(&mut self, class: u32, oid: u32, comment: Option<&String>) {
        self.objects.comments.extend(comment.map(|comment| ((oid, 0), (class, comment.clone()))));
    }

    /// As in PostgreSQL, anyone may list the roles. Their passwords are left behind.
    fn add_roles(&mut self, roles: Vec<crate::Role>) -> Result {
        let group_oid = |group: Group| FIRST_GROUP_OID + group as u32;
        let built_in = |oid, name: &str, group| Role {
            oid,
            name: name.into(),
            is_superuser: false,
            can_log_in: false,
            may_replicate: false,
            serial: None,
            grantee: Grantee::of_group(group),
            connections_max: None,
            groups: vec![],
        };
        let founder = built_in(FOUNDER, &self.objects.caller.founder, Group::Administrator);
        self.objects.roles.push(Role { is_superuser: true, can_log_in: true, may_replicate: true, ..founder });
        self.objects.roles.extend(Group::ALL.map(|group| built_in(group_oid(group), group.name(), group)));
        let oids: BTreeMap<_, _> =
            roles.iter().map(|role| (role.serial, self.new_oid(&format!("role {}", role.serial)))).collect();
        let by_name: BTreeMap<_, _> = roles.iter().map(|role| (role.name.as_str(), role)).collect();
        for role in &roles {
            let parents = role.member_of.iter().filter_map(|(_, serial)| oids.get(serial).copied());
            self.objects.roles.push(Role {
                oid: oids[&role.serial],
                name: role.name.as_str().into(),
                is_superuser: role.is_superuser,
                can_log_in: role.can_log_in,
                may_replicate: role.may_replicate.is_some(),
                serial: Some(role.serial),
                grantee: Grantee::of(role.clone(), |name| Ok(by_name.get(name).map(|&role| role.clone())))?,
                connections_max: role.connections_max,
                groups: role.groups.iter().copied().map(group_oid).chain(parents).collect(),
            });
        }
        Ok(())
    }

    /// If two keys have one hash, the second takes the next number that is free.
    fn new_oid(&mut self, key: &str) -> u32 {
        let mut oid = hashed_oid(key);
        while !self.hashed_oids.insert(oid) {
            oid = FIRST_HASHED_OID + (oid + 1) % FIRST_HASHED_OID;
        }
        oid
    }
}

/// A primary key or an index, as its user knows it.
struct TableIndex<'table> {
    oid: u32,
    name: &'table str,
    columns: &'table [usize],
    /// None for a primary key.
    stored: Option<&'table catalog::Index>,
    /// The kind of the constraint that it stands behind.
    constraint: Option<char>,
    is_unique: bool,
}

fn indexes_of(table: &Table) -> Vec<TableIndex<'_>> {
    let key = table.primary_key();
    // A table that is stored by row ids has an index for its primary key, under the key's name.
    let others =
        table.indexes.iter().filter(|index| index.is_in_force() && Some(own_name(&index.name)) != key.map(|key| key.0));
    let others = others.map(|index| TableIndex {
        oid: serial_oid(index.id.serial),
        name: own_name(&index.name),
        columns: &index.columns,
        stored: Some(index),
        constraint: index.is_constraint().then_some('u'),
        is_unique: index.is_unique(),
    });
    let key = key.map(|(name, columns)| TableIndex {
        oid: table_oid(table) + 1,
        name,
        columns,
        stored: None,
        constraint: Some('p'),
        is_unique: true,
    });
    key.into_iter().chain(others).collect()
}

/// The numbers of the columns that a check reads. Most checks are spared a compilation: they have one column's name in them.
fn checked_columns(
    table: &Arc<Table>,
    check: &Check,
    relation: &Relation,
    access: &mut dyn Access,
) -> Result<Vec<i32>> {
    let mut columns = columns_mentioned(&check.source, relation);
    if columns.len() > 1 || columns.iter().filter_map(|&number| relation.column(number)).any(|it| is_builtin(&it.name))
    {
        let bindings =
            meaning(&check.source, &Setting::Row(table.clone()), table.search_path.as_deref(), access)?.bindings;
        let is_it = |binding: &Binding, wanted| matches!(binding, Binding::Column(path, _) if number(table, path.column) == wanted);
        columns.retain(|&wanted| bindings.iter().any(|binding| is_it(binding, wanted)));
    }
    Ok(columns)
}

fn comment<'table>(table: &'table Table, subject: &Commented) -> Option<&'table String> {
    table.comments.iter().find(|(known, _)| known == subject).map(|(_, comment)| comment)
}

fn number(table: &Table, column: usize) -> i32 {
    table.attribute_number(column) as i32
}

fn numbers(table: &Table, columns: &[usize]) -> Vec<i32> {
    columns.iter().map(|&column| number(table, column)).collect()
}

pub fn table_oid(table: &Table) -> u32 {
    serial_oid(table.oid_serial())
}

/// That of the rows of the relation with this OID.
pub fn row_type_oid(relation: u32) -> u32 {
    hashed_oid(&format!("type {relation}"))
}

/// With room after it for a table's primary key or a type's array, which have no serial numbers.
pub fn serial_oid(serial: u32) -> u32 {
    FIRST_USER_OID + 2 * (serial & !TableId::INDEX) % (FIRST_HASHED_OID - FIRST_USER_OID)
}
