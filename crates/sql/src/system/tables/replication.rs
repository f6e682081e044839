//! What the system tables show of publications and replication slots.

use tidemark_base::Access;
use tidemark_value::Value;

use super::{Rows, SystemTable, array, row};
use crate::catalog::{Actions, Publication};
use crate::error::Result;
use crate::replication::{Lsn, PLUGIN, Slot};
use crate::system::load::serial_oid;
use crate::system::objects::{DATABASE_NAME, FIRST_USER_OID, Objects, Relation, hashed_oid};

pub const SLOTS: &str = "pg_replication_slots";

pub static TABLES: &[SystemTable] = &[
    SystemTable {
        name: "pg_publication",
        oid: 6104,
        columns: "oid:oid pubname:name pubowner:oid=10 puballtables:bool pubinsert:bool pubupdate:bool pubdelete:bool \
            pubtruncate:bool pubviaroot:bool",
        rows: publications,
    },
    SystemTable {
        name: "pg_publication_rel",
        oid: 6106,
        columns: "oid:oid prpubid:oid prrelid:oid prqual:text prattrs:int2vector",
        rows: listed_tables,
    },
    SystemTable {
        name: "pg_publication_tables",
        oid: 12068,
        columns: "pubname:name schemaname:name tablename:name attnames:_name rowfilter:text",
        rows: published_tables,
    },
    // There is no type `pg_lsn`. Its rows are no part of the schema, and come from `slots`.
    SystemTable {
        name: SLOTS,
        oid: 12261,
        columns: "slot_name:name plugin:name slot_type:text=logical datoid:oid database:name temporary:bool active:bool \
            active_pid:int4? xmin:oid? catalog_xmin:oid? restart_lsn:text confirmed_flush_lsn:text wal_status:text \
            safe_wal_size:int8 two_phase:bool",
        rows: |_, _| {},
    },
];

fn publications(objects: &Objects, rows: &mut Rows) {
    for it in &objects.publications {
        row!(rows, oid: serial_oid(it.serial), pubname: it.name.as_str(), puballtables: it.has_all_tables(),
            pubinsert: it.actions.has(Actions::INSERT), pubupdate: it.actions.has(Actions::UPDATE),
            pubdelete: it.actions.has(Actions::DELETE), pubtruncate: it.actions.has(Actions::TRUNCATE),
            pubviaroot: it.is_via_root);
    }
}

fn listed_tables(objects: &Objects, rows: &mut Rows) {
    for publication in objects.publications.iter().filter(|it| !it.has_all_tables()) {
        for table in objects.tables_of(publication) {
            let oid = hashed_oid(&format!("publication {} of {}", publication.serial, table.oid));
            row!(rows, oid: oid, prpubid: serial_oid(publication.serial), prrelid: table.oid);
        }
    }
}

fn published_tables(objects: &Objects, rows: &mut Rows) {
    for publication in &objects.publications {
        for table in objects.tables_of(publication) {
            row!(rows, pubname: publication.name.as_str(), schemaname: objects.schema_name(table.schema),
                tablename: &table.name, attnames: array(table.columns.iter().map(|it| &it.name)));
        }
    }
}

/// This site's, as this node has them just now.
pub fn slots(table: &SystemTable, access: &mut dyn Access) -> Result<Vec<Vec<Value>>> {
    let slots = Slot::peek_at_all(access)?;
    Ok(table.collect(|rows| {
        for (name, slot, is_active) in slots {
            let process_id = slot.sender.filter(|_| is_active).map(|it| it.process_id);
            row!(rows, slot_name: name.as_str(), plugin: PLUGIN, datoid: FIRST_USER_OID, database: DATABASE_NAME,
                active: is_active, active_pid: process_id, restart_lsn: Lsn::end_of(slot.restart).to_string(),
                confirmed_flush_lsn: slot.confirmed.to_string());
        }
    }))
}

impl Relation {
    pub fn is_publishable(&self) -> bool {
        self.kind == 'r' && self.stored.is_some_and(|id| !id.is_temporary())
    }
}

impl Objects {
    pub fn tables_of(&self, publication: &Publication) -> Vec<&Relation> {
        match publication.has_all_tables() {
            true => self.relations.iter().filter(|it| it.is_publishable()).collect(),
            false => publication.tables().flatten().filter_map(|serial| self.relation(serial_oid(serial))).collect(),
        }
    }
}
