//! The tables of `pg_catalog` that describe the database, its roles and the session's settings.

use super::{Rows, SystemTable, row};
use crate::setting::{KNOWN, Kind};
use crate::system::objects::{DATABASE_NAME, FIRST_USER_OID, Objects};

pub static TABLES: &[SystemTable] = &[
    SystemTable {
        name: "pg_database",
        oid: 1262,
        columns: "oid:oid datname:name datdba:oid=10 encoding:int4=6 datlocprovider:char=c datistemplate:bool \
            datallowconn:bool=t datconnlimit:int4=-1 datfrozenxid:oid datminmxid:oid dattablespace:oid=1663 \
            datcollate:text=C datctype:text=C daticulocale:text datcollversion:text datacl:_text",
        rows: |_, rows| row!(rows, oid: FIRST_USER_OID, datname: DATABASE_NAME),
    },
    SystemTable {
        name: "pg_tablespace",
        oid: 1213,
        columns: "oid:oid spcname:name spcowner:oid=10 spcacl:_text spcoptions:_text",
        rows: |_, rows| row!(rows, oid: 1663, spcname: "pg_default"),
    },
    SystemTable {
        name: "pg_roles",
        oid: 12000,
        columns: "rolname:name rolsuper:bool rolinherit:bool=t rolcreaterole:bool rolcreatedb:bool rolcanlogin:bool \
            rolreplication:bool rolconnlimit:int4=-1 rolpassword:text=******** rolvaliduntil:timestamptz \
            rolbypassrls:bool rolconfig:_text oid:oid",
        rows: roles,
    },
    SystemTable {
        name: "pg_user",
        oid: 12014,
        columns: "usename:name usesysid:oid usecreatedb:bool usesuper:bool userepl:bool usebypassrls:bool \
            passwd:text=******** valuntil:timestamptz useconfig:_text",
        rows: users,
    },
    SystemTable {
        name: "pg_auth_members",
        oid: 1261,
        columns: "roleid:oid member:oid grantor:oid=10 admin_option:bool",
        rows: memberships,
    },
    SystemTable {
        name: "pg_settings",
        oid: 12104,
        columns: "name:text setting:text unit:text category:text short_desc:text extra_desc:text context:text \
            vartype:text=string source:text min_val:text max_val:text enumvals:_text boot_val:text reset_val:text \
            sourcefile:text sourceline:int4? pending_restart:bool",
        rows: settings,
    },
];

fn roles(objects: &Objects, rows: &mut Rows) {
    for role in &objects.roles {
        row!(rows, oid: role.oid, rolname: &role.name, rolsuper: role.is_superuser, rolcanlogin: role.can_log_in,
            rolreplication: role.may_replicate, rolconnlimit: role.connections_max.map_or(-1, i64::from));
    }
}

fn users(objects: &Objects, rows: &mut Rows) {
    for role in objects.roles.iter().filter(|role| role.can_log_in) {
        row!(rows, usesysid: role.oid, usename: &role.name, usesuper: role.is_superuser, userepl: role.may_replicate);
    }
}

fn memberships(objects: &Objects, rows: &mut Rows) {
    for role in &objects.roles {
        role.groups.iter().for_each(|&group| row!(rows, roleid: group, member: role.oid));
    }
}

/// The value of a setting that only SHOW can read is NULL.
fn settings(objects: &Objects, rows: &mut Rows) {
    for known in KNOWN {
        let value = objects.caller.setting(known.name).ok().flatten();
        row!(rows, name: known.name, setting: value, boot_val: known.default(),
            context: if matches!(known.kind, Kind::Constant(_) | Kind::Session) { "internal" } else { "user" },
            source: if value.is_none() || value == known.default() { "default" } else { "session" });
    }
}
