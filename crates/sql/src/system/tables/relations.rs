//! The tables of `pg_catalog` that describe tables, columns, indexes, constraints, sequences and views.

use std::collections::BTreeSet;

use tidemark_value::{Modifier, Type, Value};

use super::types::{Storage, collation, operator_class};
use super::{Rows, SystemTable, array, row};
use crate::catalog::{ReferentialAction, TableColumn, split_name};
use crate::system::objects::{Attribute, Objects, Relation, TEMPORARY_SCHEMA, class, hashed_oid};
use crate::system::{definitions, privileges};

pub const HEAP: u32 = 2;
pub const BTREE: u32 = 403;

pub static TABLES: &[SystemTable] = &[
    SystemTable {
        name: "pg_namespace",
        oid: 2615,
        columns: "oid:oid nspname:name nspowner:oid=10 nspacl:_text",
        rows: |objects, rows| {
            objects.schemas.iter().for_each(|schema| row!(rows, oid: schema.oid, nspname: &schema.name, nspacl: privileges::of_schema(objects, schema.oid)))
        },
    },
    SystemTable {
        name: "pg_class",
        oid: 1259,
        columns: "oid:oid relname:name relnamespace:oid reltype:oid reloftype:oid relowner:oid=10 relam:oid \
            relfilenode:oid reltablespace:oid relpages:int4 reltuples:float4=-1 relallvisible:int4 reltoastrelid:oid \
            relhasindex:bool relisshared:bool relpersistence:char=p relkind:char relnatts:int2 relchecks:int2 \
            relhasrules:bool relhastriggers:bool relhassubclass:bool relrowsecurity:bool relforcerowsecurity:bool \
            relispopulated:bool=t relreplident:char relispartition:bool relrewrite:oid relfrozenxid:oid \
            relminmxid:oid relacl:_text reloptions:_text relpartbound:text",
        rows: classes,
    },
    SystemTable {
        name: "pg_attribute",
        oid: 1249,
        columns: "attrelid:oid attname:name atttypid:oid attstattarget:int4=-1 attlen:int2 attnum:int2 attndims:int4 \
            attcacheoff:int4=-1 atttypmod:int4 attbyval:bool attalign:char attstorage:char attcompression:char \
            attnotnull:bool atthasdef:bool atthasmissing:bool attidentity:char attgenerated:char attisdropped:bool \
            attislocal:bool=t attinhcount:int4 attcollation:oid attacl:_text attoptions:_text attfdwoptions:_text \
            attmissingval:_text",
        rows: attributes,
    },
    SystemTable { name: "pg_attrdef", oid: 2604, columns: "oid:oid adrelid:oid adnum:int2 adbin:text", rows: defaults },
    SystemTable {
        name: "pg_index",
        oid: 2610,
        columns: "indexrelid:oid indrelid:oid indnatts:int2 indnkeyatts:int2 indisunique:bool indnullsnotdistinct:bool \
            indisprimary:bool indisexclusion:bool indimmediate:bool=t indisclustered:bool indisvalid:bool=t \
            indcheckxmin:bool indisready:bool=t indislive:bool=t indisreplident:bool indkey:int2vector \
            indcollation:oidvector indclass:oidvector indoption:int2vector indexprs:text indpred:text",
        rows: indexes,
    },
    SystemTable {
        name: "pg_constraint",
        oid: 2606,
        columns: "oid:oid conname:name connamespace:oid contype:char condeferrable:bool condeferred:bool \
            convalidated:bool conrelid:oid contypid:oid conindid:oid conparentid:oid confrelid:oid \
            confupdtype:char confdeltype:char confmatchtype:char conislocal:bool=t coninhcount:int4 \
            connoinherit:bool conkey:_int2 confkey:_int2 conpfeqop:_oid conppeqop:_oid conffeqop:_oid \
            confdelsetcols:_int2 conexclop:_oid conbin:text",
        rows: constraints,
    },
    SystemTable {
        name: "pg_sequence",
        oid: 2224,
        columns: "seqrelid:oid seqtypid:oid seqstart:int8 seqincrement:int8 seqmax:int8 seqmin:int8 seqcache:int8 \
            seqcycle:bool",
        rows: sequences,
    },
    SystemTable {
        name: "pg_depend",
        oid: 2608,
        columns: "classid:oid objid:oid objsubid:int4 refclassid:oid=1259 refobjid:oid refobjsubid:int4 deptype:char",
        rows: |objects, rows| {
            dependencies(objects, rows);
            dependencies_on_keys(objects, rows);
            dependencies_on_schemas(objects, rows);
            dependencies_of_texts(objects, rows);
            super::user_types::dependencies(objects, rows);
            super::triggers::dependencies(objects, rows);
            dependencies_with_functions(objects, rows);
            super::extensions::dependencies(objects, rows)
        },
    },
    SystemTable {
        name: "pg_rewrite",
        oid: class::RULE,
        columns: "oid:oid rulename:name=_RETURN ev_class:oid ev_type:char=1 ev_enabled:char=O is_instead:bool=t \
            ev_qual:text ev_action:text",
        rows: |objects, rows| {
            objects
                .relations
                .iter()
                .filter(|it| it.query.is_some())
                .for_each(|view| row!(rows, oid: rule_oid(view), ev_class: view.oid))
        },
    },
    SystemTable {
        name: "pg_tables",
        oid: 12033,
        columns: "schemaname:name tablename:name tableowner:name tablespace:name hasindexes:bool hasrules:bool \
            hastriggers:bool rowsecurity:bool",
        rows: table_summaries,
    },
    SystemTable {
        name: "pg_views",
        oid: 12028,
        columns: "schemaname:name viewname:name viewowner:name definition:text",
        rows: view_summaries,
    },
    SystemTable {
        name: "pg_matviews",
        oid: 12038,
        columns: "schemaname:name matviewname:name matviewowner:name tablespace:name hasindexes:bool ispopulated:bool \
            definition:text",
        rows: materialized_view_summaries,
    },
    SystemTable {
        name: "pg_indexes",
        oid: 12043,
        columns: "schemaname:name tablename:name indexname:name tablespace:name indexdef:text",
        rows: index_summaries,
    },
    SystemTable {
        name: "pg_sequences",
        oid: 12048,
        columns: "schemaname:name sequencename:name sequenceowner:name data_type:regtype start_value:int8 min_value:int8 \
            max_value:int8 increment_by:int8 cycle:bool cache_size:int8 last_value:int8",
        rows: sequence_summaries,
    },
    SystemTable {
        name: "pg_stat_user_tables",
        oid: 12161,
        columns: "relid:oid schemaname:name relname:name seq_scan:int8 seq_tup_read:int8 idx_scan:int8 idx_tup_fetch:int8 \
            n_tup_ins:int8 n_tup_upd:int8 n_tup_del:int8 n_tup_hot_upd:int8 n_live_tup:int8 n_dead_tup:int8 \
            n_mod_since_analyze:int8 n_ins_since_vacuum:int8 last_vacuum:timestamptz last_autovacuum:timestamptz \
            last_analyze:timestamptz last_autoanalyze:timestamptz vacuum_count:int8 autovacuum_count:int8 \
            analyze_count:int8 autoanalyze_count:int8",
        rows: statistics,
    },
    SystemTable {
        name: "pg_statio_all_tables",
        oid: 12170,
        columns: "relid:oid schemaname:name relname:name heap_blks_read:int8 heap_blks_hit:int8 idx_blks_read:int8 \
            idx_blks_hit:int8 toast_blks_read:int8 toast_blks_hit:int8 tidx_blks_read:int8 tidx_blks_hit:int8",
        rows: statistics,
    },
    SystemTable {
        name: "pg_statio_user_tables",
        oid: 12179,
        columns: "relid:oid schemaname:name relname:name heap_blks_read:int8 heap_blks_hit:int8 idx_blks_read:int8 \
            idx_blks_hit:int8 toast_blks_read:int8 toast_blks_hit:int8 tidx_blks_read:int8 tidx_blks_hit:int8",
        rows: statistics,
    },
    SystemTable {
        name: "pg_stat_user_indexes",
        oid: 12192,
        columns: "relid:oid indexrelid:oid schemaname:name relname:name indexrelname:name idx_scan:int8 idx_tup_read:int8 \
            idx_tup_fetch:int8",
        rows: index_statistics,
    },
    SystemTable {
        name: "pg_description",
        oid: 2609,
        columns: "objoid:oid classoid:oid objsubid:int4 description:text",
        rows: descriptions,
    },
];

fn classes(objects: &Objects, rows: &mut Rows) {
    for relation in &objects.relations {
        let (method, replica_identity) = match relation.kind {
            'r' | 'm' => (HEAP, 'd'),
            'i' => (BTREE, 'n'),
            _ => (0, 'n'),
        };
        row!(rows, oid: relation.oid, relname: &relation.name, relnamespace: relation.schema, reltype: relation.row_type,
            relam: method, relfilenode: if matches!(relation.kind, 'v' | 'c') { 0 } else { relation.oid }, relkind: relation.kind,
            relhasindex: relation.has_indexes, relnatts: relation.columns.last().map_or(0, |last| last.number),
            relchecks: relation.check_count, relhasrules: relation.query.is_some(), relispopulated: !relation.is_unpopulated,
            relpersistence: if relation.schema == TEMPORARY_SCHEMA { 't' } else { 'p' },
            relhastriggers: relation.has_triggers,
            relreplident: replica_identity,
            relacl: privileges::listed(objects, if relation.kind == 'S' { "s" } else { "r" }, &relation.grants));
    }
}

fn attributes(objects: &Objects, rows: &mut Rows) {
    for (relation, column) in
        objects.relations.iter().flat_map(|one| one.columns.iter().map(move |column| (one, column)))
    {
        // `pg_dump` takes no gaps in the numbers.
        let before = (1..column.number).rev().find(|&number| relation.column(number).is_some()).unwrap_or(0);
        for number in before + 1..column.number {
            row!(rows, attrelid: relation.oid, attname: TableColumn::dropped(number as usize, Type::Text).name,
                attnum: number, attisdropped: true, attlen: -1, atttypmod: -1, attalign: 'i', attstorage: 'x');
        }
        let Storage { is_by_value, alignment, strategy } = Storage::of(column.of);
        row!(rows, attrelid: relation.oid, attname: &column.name, atttypid: column.modifier.oid(column.of), attnum: column.number,
            attlen: i32::from(column.of.size()), attndims: i32::from(column.of.is_array()),
            atttypmod: super::user_types::own_typmod(column.modifier), attbyval: is_by_value, attalign: alignment, attstorage: strategy,
            attnotnull: column.not_null, atthasdef: column.default.is_some(), attcollation: collation(column.of));
        rows.amend(column.identity.map(|letter| ("attidentity", letter.into())));
        rows.amend(column.is_generated.then(|| ("attgenerated", 's'.into())));
    }
}

fn defaults(objects: &Objects, rows: &mut Rows) {
    for (table, column) in objects.tables().flat_map(|table| table.columns.iter().map(move |column| (table, column))) {
        if let Some((oid, text)) = &column.default {
            row!(rows, oid: *oid, adrelid: table.oid, adnum: column.number, adbin: text.as_str());
        }
    }
}

fn indexes(objects: &Objects, rows: &mut Rows) {
    for (relation, index) in objects.indexes() {
        let keys = &relation.columns[..index.key_count];
        let each = |oid: fn(Type) -> u32| Value::vector(keys.iter().map(|column| oid(column.of).into()));
        let (count, style) =
            (index.columns.len() as i64, |at: usize| index.styles.get(at).cloned().unwrap_or_default());
        let class =
            |(at, column): (usize, &Attribute)| style(at).class.map_or(operator_class(column.of), |it| hashed_oid(&it));
        let option = |at| i64::from(style(at).is_descending) + 2 * i64::from(style(at).has_nulls_first);
        row!(rows, indexrelid: relation.oid, indrelid: index.table, indnatts: count, indnkeyatts: keys.len() as i64,
            indisunique: index.is_unique, indisprimary: index.is_primary,
            indkey: Value::vector(index.columns.iter().map(|&number| number.into())),
            indcollation: each(collation), indclass: Value::vector(keys.iter().enumerate().map(|it| class(it).into())),
            indoption: Value::vector((0..keys.len()).map(option)), indexprs: definitions::index_expressions(index),
            indpred: index.predicate.as_ref().map(|source| definitions::expression(source, false)));
    }
}

fn constraints(objects: &Objects, rows: &mut Rows) {
    super::user_types::constraints(objects, rows);
    for (constraint, table) in objects.constraints_of_tables() {
        let foreign = constraint.foreign.as_ref();
        row!(rows, oid: constraint.oid, conname: &constraint.name, connamespace: table.schema, contype: constraint.kind,
            condeferrable: constraint.is_deferrable, condeferred: constraint.is_deferred, conrelid: table.oid,
            convalidated: !constraint.is_not_valid,
            conindid: constraint.index, connoinherit: constraint.kind != 'c',
            conkey: (!constraint.columns.is_empty()).then(|| array(constraint.columns.iter().copied())),
            conbin: constraint.check.as_ref().map(|source| definitions::expression(source, false)),
            confrelid: foreign.map_or(0, |foreign| foreign.table),
            confkey: foreign.map(|foreign| array(foreign.columns.iter().copied())),
            confupdtype: foreign.map_or(' ', |foreign| letter(foreign.rules.on_update)),
            confdeltype: foreign.map_or(' ', |foreign| letter(foreign.rules.on_delete)),
            confdelsetcols: foreign.and_then(|foreign| Some(array(foreign.set_on_delete.as_ref()?.iter().copied()))),
            confmatchtype: foreign.map_or(' ', |foreign| if foreign.rules.matches_fully { 'f' } else { 's' }));
    }
}

fn letter(action: ReferentialAction) -> char {
    match action {
        ReferentialAction::NoAction => 'a',
        ReferentialAction::Restrict => 'r',
        ReferentialAction::Cascade => 'c',
        ReferentialAction::SetNull => 'n',
        ReferentialAction::SetDefault => 'd',
    }
}

fn sequences(objects: &Objects, rows: &mut Rows) {
    for (relation, sequence) in objects.sequences() {
        row!(rows, seqrelid: relation.oid, seqtypid: sequence.of.oid(), seqstart: sequence.start,
            seqincrement: sequence.increment, seqmax: sequence.max, seqmin: sequence.min, seqcache: sequence.cache);
    }
}

/// What goes when a column goes: its sequence, its indexes, its constraints and its default. And what keeps it from going:
/// foreign keys and views.
fn dependencies(objects: &Objects, rows: &mut Rows) {
    let mut add = |class: u32, oid: u32, table: u32, column: i32, kind: char| {
        row!(rows, classid: class, objid: oid, refobjid: table, refobjsubid: column, deptype: kind);
    };
    for (relation, sequence) in objects.sequences() {
        let Some((table, number)) = sequence.owner else { continue };
        add(class::RELATION, relation.oid, table, number, if sequence.is_identity { 'i' } else { 'a' });
    }
    let mut behind_constraints = std::collections::HashSet::new();
    for constraint in &objects.constraints {
        behind_constraints.extend(constraint.foreign.is_none().then_some(constraint.index));
        constraint
            .columns
            .iter()
            .for_each(|&column| add(class::CONSTRAINT, constraint.oid, constraint.table, column, 'a'));
        if let Some(foreign) = &constraint.foreign {
            foreign
                .columns
                .iter()
                .for_each(|&column| add(class::CONSTRAINT, constraint.oid, foreign.table, column, 'n'));
            add(class::CONSTRAINT, constraint.oid, constraint.index, 0, 'n');
        }
    }
    for (view, query) in objects.relations.iter().filter_map(|view| Some((view, view.query.as_ref()?))) {
        add(class::RULE, rule_oid(view), view.oid, 0, 'i');
        for (schema, name) in
            view.uses.iter().map(|name| split_name(name)).filter(|it| definitions::mentions(query, it.1))
        {
            let Some(used) = objects.relation_named(objects.schema_named(schema), name) else { continue };
            let columns = definitions::columns_mentioned(query, used);
            for &column in if columns.is_empty() { &[0][..] } else { &columns } {
                add(class::RULE, rule_oid(view), used.oid, column, 'n');
            }
        }
    }
    for (relation, index) in objects.indexes().filter(|(relation, _)| !behind_constraints.contains(&relation.oid)) {
        // One with only expressions depends on the whole table too.
        let has_column = index.columns.iter().any(|&column| column != 0);
        let columns = index.columns.iter().chain(&index.reads).filter(|&&column| column != 0 || !has_column);
        BTreeSet::from_iter(columns)
            .into_iter()
            .for_each(|&it| add(class::RELATION, relation.oid, index.table, it, 'a'));
    }
    for (table, column) in objects.tables().flat_map(|table| table.columns.iter().map(move |column| (table, column))) {
        let Some((oid, _)) = &column.default else { continue };
        add(class::DEFAULT, *oid, table.oid, column.number, 'a');
    }
}

/// A view that groups by a primary key may show the table's other columns, so a dump must make the key first. Any view that groups
/// is taken to do so.
fn dependencies_on_keys(objects: &Objects, rows: &mut Rows) {
    let groups = |view: &&Relation| view.query.as_ref().is_some_and(|query| definitions::mentions(query, "group"));
    for view in objects.relations.iter().filter(groups) {
        for (key, table) in objects.constraints_of_tables().filter(|(key, _)| key.kind == 'p') {
            let name = (objects.schema_name(table.schema).unwrap_or_default(), table.name.as_str());
            if view.uses.iter().any(|used| split_name(used) == name) {
                row!(rows, classid: class::RULE, objid: rule_oid(view), refclassid: class::CONSTRAINT,
                    refobjid: key.oid, deptype: 'n');
            }
        }
    }
}

/// `pg_dump` orders the refreshes only of those materialized views that depend on something themselves, and not just by their rules.
fn dependencies_on_schemas(objects: &Objects, rows: &mut Rows) {
    for view in of_kind(objects, 'm') {
        row!(rows, classid: class::RELATION, objid: view.oid, refclassid: class::SCHEMA, refobjid: view.schema,
            deptype: 'n');
    }
}

/// A function needs the table whose rows it returns. `pg_dump` would otherwise write it first.
fn dependencies_with_functions(objects: &Objects, rows: &mut Rows) {
    for table in objects.tables().chain(of_kind(objects, 'm')).filter(|table| table.row_type != 0) {
        row!(rows, classid: class::TYPE, objid: table.row_type, refobjid: table.oid, deptype: 'i');
    }
    for routine in objects.routines.iter().filter(|routine| routine.function.returned_table.is_some()) {
        row!(rows, classid: class::ROUTINE, objid: routine.oid, refclassid: class::TYPE, refobjid: routine.result,
            deptype: 'n');
    }
}

/// A view, a default or a check needs the relations that it names in strings, and every function with a name that it calls.
fn dependencies_of_texts(objects: &Objects, rows: &mut Rows) {
    let mut routines = std::collections::HashMap::<&str, Vec<u32>>::new();
    objects.routines.iter().for_each(|routine| routines.entry(routine.name.as_str()).or_default().push(routine.oid));
    // Two overloads whose defaults both call a third must not be taken to need each other.
    let mut noted = std::collections::HashSet::new();
    let mut add = |class: u32, oid: u32, source: &str| {
        let relations = definitions::relations_in_strings(objects, source).into_iter().map(|it| (class::RELATION, it));
        let called = definitions::names_called(source).filter_map(|name| routines.get(name.as_str())).flatten();
        let needed = relations.chain(called.map(|&it| (class::ROUTINE, it)));
        let is_new =
            |&other: &(u32, u32)| noted.insert(((class, oid), other)) && !noted.contains(&(other, (class, oid)));
        for (other_class, other) in needed.filter(is_new) {
            row!(rows, classid: class, objid: oid, refclassid: other_class, refobjid: other, deptype: 'n');
        }
    };
    for relation in &objects.relations {
        relation.query.iter().for_each(|query| add(class::RULE, rule_oid(relation), query));
        let defaults = relation.columns.iter().filter_map(|column| column.default.as_ref());
        defaults.for_each(|(oid, source)| add(class::DEFAULT, *oid, source));
    }
    for defined in &objects.types {
        defined
            .stored
            .domain()
            .iter()
            .flat_map(|it| &it.default)
            .for_each(|source| add(class::TYPE, defined.oid, source));
    }
    for constraint in &objects.constraints {
        constraint.check.iter().for_each(|source| add(class::CONSTRAINT, constraint.oid, source));
    }
    for routine in &objects.routines {
        let defaults = routine.function.arguments.iter().filter_map(|argument| argument.default.as_ref());
        defaults.for_each(|source| add(class::ROUTINE, routine.oid, source));
    }
}

/// That of the rule which is a view's query. A table's primary key has the same place.
fn rule_oid(view: &Relation) -> u32 {
    view.oid + 1
}

fn descriptions(objects: &Objects, rows: &mut Rows) {
    super::extensions::descriptions(objects, rows);
    for (&(oid, column), (class, comment)) in &objects.comments {
        row!(rows, objoid: oid, classoid: *class, objsubid: column, description: comment.as_str());
    }
}

fn table_summaries(objects: &Objects, rows: &mut Rows) {
    for table in of_kind(objects, 'r') {
        row!(rows, schemaname: objects.schema_name(table.schema), tablename: &table.name,
            tableowner: &objects.caller.founder, hasindexes: table.has_indexes, hastriggers: table.has_triggers);
    }
}

fn view_summaries(objects: &Objects, rows: &mut Rows) {
    for view in of_kind(objects, 'v') {
        row!(rows, schemaname: objects.schema_name(view.schema), viewname: &view.name,
            viewowner: &objects.caller.founder, definition: definitions::view(view));
    }
}

fn materialized_view_summaries(objects: &Objects, rows: &mut Rows) {
    for view in of_kind(objects, 'm') {
        row!(rows, schemaname: objects.schema_name(view.schema), matviewname: &view.name,
            matviewowner: &objects.caller.founder, hasindexes: view.has_indexes, ispopulated: !view.is_unpopulated,
            definition: definitions::view(view));
    }
}

fn index_summaries(objects: &Objects, rows: &mut Rows) {
    for (relation, index) in objects.indexes() {
        row!(rows, schemaname: objects.schema_name(relation.schema), indexname: &relation.name,
            tablename: objects.relation(index.table).map(|table| &table.name),
            indexdef: definitions::index(objects, relation, index, false));
    }
}

/// Each site has a last value of its own, so that column is NULL.
fn sequence_summaries(objects: &Objects, rows: &mut Rows) {
    for (relation, sequence) in objects.sequences() {
        row!(rows, schemaname: objects.schema_name(relation.schema), sequencename: &relation.name,
            sequenceowner: &objects.caller.founder, start_value: sequence.start, increment_by: sequence.increment,
            data_type: Value::reference(sequence.of.oid(), Modifier::None.describe(sequence.of)),
            min_value: sequence.min, max_value: sequence.max, cache_size: sequence.cache);
    }
}

/// The users' tables. Nothing is counted, so all but the names is NULL.
fn statistics(objects: &Objects, rows: &mut Rows) {
    for table in of_kind(objects, 'r').filter(|table| table.row_type != 0) {
        row!(rows, relid: table.oid, schemaname: objects.schema_name(table.schema), relname: &table.name);
    }
}

fn index_statistics(objects: &Objects, rows: &mut Rows) {
    for (relation, index) in objects.indexes() {
        row!(rows, relid: index.table, indexrelid: relation.oid, schemaname: objects.schema_name(relation.schema),
            relname: objects.relation(index.table).map(|table| &table.name), indexrelname: &relation.name);
    }
}

fn of_kind(objects: &Objects, kind: char) -> impl Iterator<Item = &Relation> {
    objects.relations.iter().filter(move |relation| relation.kind == kind)
}
