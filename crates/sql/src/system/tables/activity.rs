//! `pg_stat_activity`, whose rows come from the site's nodes and not from the schema. Its last two columns are not PostgreSQL's.

use tidemark_value::{Timestamp, Value};

use super::{Rows, SystemTable, array, row};
use crate::activity::Client;
use crate::system::objects::{DATABASE_NAME, FIRST_USER_OID};

pub(super) static TABLES: &[SystemTable] = &[SystemTable {
    name: "pg_stat_activity",
    oid: 12222,
    columns: "datid:oid? datname:name pid:int4? leader_pid:int4? usesysid:oid? usename:name application_name:text \
        client_addr:inet client_hostname:text client_port:int4? backend_start:timestamptz xact_start:timestamptz \
        query_start:timestamptz state_change:timestamptz wait_event_type:text wait_event:text state:text \
        backend_xid:oid? backend_xmin:oid? query_id:int8 query:text backend_type:text node:text wait_sites:_text",
    rows: |_, _| {},
}];

pub fn client_row(client: &Client, role_oid: Option<u32>, shows_all: bool) -> Vec<Value> {
    one_row(|rows| {
        row!(rows, datid: FIRST_USER_OID, datname: DATABASE_NAME, pid: client.process_id, usesysid: role_oid,
            usename: client.user.as_str(), application_name: client.application.as_str(), node: client.node.as_str(),
            query: if shows_all { client.query.as_str() } else { "<insufficient privilege>" });
        if !shows_all {
            return;
        }
        let (time, wait) = (|time: Option<Timestamp>| Value::from(time), client.wait.as_ref());
        let sites = wait.map(|wait| &wait.sites).filter(|sites| !sites.is_empty());
        rows.amend([
            ("client_addr", client.address.into()),
            ("client_port", u32::from(client.port).into()),
            ("backend_start", time(Some(client.logged_in))),
            ("xact_start", time(client.transaction_began)),
            ("query_start", time(client.query_began)),
            ("state_change", time(Some(client.state_changed))),
            ("wait_event_type", wait.map(|wait| wait.kind.as_str()).into()),
            ("wait_event", wait.map(|wait| wait.name.as_str()).into()),
            ("wait_sites", sites.map(|sites| array(sites.iter().map(String::as_str))).into()),
            ("state", client.state.as_str().into()),
            ("backend_type", "client backend".into()),
        ]);
    })
}

/// Stands for the connections of a node that did not answer, since most drivers show no warnings.
pub fn silent_node_row(node: &str) -> Vec<Value> {
    one_row(|rows| row!(rows, node: node, backend_type: "unreachable node"))
}

fn one_row(add: impl FnOnce(&mut Rows)) -> Vec<Value> {
    let mut rows = Rows { layout: TABLES[0].layout(), rows: Vec::new() };
    add(&mut rows);
    rows.rows.remove(0)
}
