//! The views whose rows come from the site's nodes and not from the schema. `pg_stat_activity` has columns of our own from `node`
//! on, and `pg_stat_statements` from `usename` on.

use tidemark_value::{Timestamp, Value};

use super::{Rows, SystemTable, array, row};
use crate::WaitInWords;
use crate::activity::Client;
use crate::statistics::Statistics;
use crate::system::objects::{DATABASE_NAME, FIRST_USER_OID};

pub(super) static TABLES: &[SystemTable] = &[
    SystemTable {
        name: "pg_stat_activity",
        oid: 12222,
        columns: "datid:oid? datname:name pid:int4? leader_pid:int4? usesysid:oid? usename:name application_name:text \
        client_addr:inet client_hostname:text client_port:int4? backend_start:timestamptz xact_start:timestamptz \
        query_start:timestamptz state_change:timestamptz wait_event_type:text wait_event:text state:text \
        backend_xid:oid? backend_xmin:oid? query_id:int8 query:text backend_type:text node:text wait_sites:_text \
        wait_read:text wait_hint:text",
        rows: |_, _| {},
    },
    SystemTable {
        name: "pg_locks",
        oid: 12073,
        columns: "locktype:text database:oid? relation:oid? page:int4? tuple:int2? virtualxid:text transactionid:oid? classid:oid? \
        objid:oid? objsubid:int2? virtualtransaction:text pid:int4 mode:text granted:bool fastpath:bool waitstart:timestamptz",
        rows: |_, _| {},
    },
    SystemTable {
        name: "pg_stat_statements",
        oid: 12999,
        columns: "userid:oid? dbid:oid toplevel:bool=t queryid:int8 query:text plans:int8=0 total_plan_time:float8=0 \
        min_plan_time:float8=0 max_plan_time:float8=0 mean_plan_time:float8=0 stddev_plan_time:float8=0 calls:int8 \
        total_exec_time:float8 min_exec_time:float8 max_exec_time:float8 mean_exec_time:float8 stddev_exec_time:float8 rows:int8 \
        shared_blks_hit:int8=0 shared_blks_read:int8=0 shared_blks_dirtied:int8=0 shared_blks_written:int8=0 \
        local_blks_hit:int8=0 local_blks_read:int8=0 local_blks_dirtied:int8=0 local_blks_written:int8=0 temp_blks_read:int8=0 \
        temp_blks_written:int8=0 blk_read_time:float8=0 blk_write_time:float8=0 temp_blk_read_time:float8=0 \
        temp_blk_write_time:float8=0 wal_records:int8=0 wal_fpi:int8=0 wal_bytes:numeric=0 jit_functions:int8=0 \
        jit_generation_time:float8=0 jit_inlining_count:int8=0 jit_inlining_time:float8=0 jit_optimization_count:int8=0 \
        jit_optimization_time:float8=0 jit_emission_count:int8=0 jit_emission_time:float8=0 usename:name p50_exec_time:float8 \
        p95_exec_time:float8 p99_exec_time:float8 rows_written:int8 retries:int8 refusals:int8 errors:int8 \
        total_failed_time:float8",
        rows: |_, _| {},
    },
];

pub fn client_row(client: &Client, role_oid: Option<u32>, shows_all: bool, read: Option<&WaitInWords>) -> Vec<Value> {
    one_row(0, |rows| {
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
            ("wait_read", read.map(|it| it.read.as_str()).into()),
            ("wait_hint", read.map(|it| it.hint.as_str()).into()),
            ("state", client.state.as_str().into()),
            ("backend_type", "client backend".into()),
        ]);
    })
}

/// Stands for the connections of a node that did not answer, since most drivers show no warnings.
pub fn silent_node_row(node: &str) -> Vec<Value> {
    one_row(0, |rows| row!(rows, node: node, backend_type: "unreachable node"))
}

/// Its advisory locks, and any lock that it waits for.
pub fn lock_rows(client: &Client) -> impl Iterator<Item = Vec<Value>> {
    let row = move |kind: &str, is_shared: bool, is_granted: bool, key: Option<(i64, Option<i64>)>| {
        one_row(1, |rows| {
            row!(rows, locktype: kind, database: FIRST_USER_OID, pid: client.process_id, granted: is_granted,
                mode: if is_shared { "ShareLock" } else { "ExclusiveLock" },
                waitstart: client.query_began.filter(|_| !is_granted));
            let parts = key.map(|(first, second)| second.map_or([first >> 32, first, 1], |second| [first, second, 2]));
            let parts = parts.into_iter().flatten().map(|part| Value::from(part as u32));
            rows.amend(["classid", "objid", "objsubid"].into_iter().zip(parts));
        })
    };
    let held = client.locks.iter().map(|&lock| (lock, true));
    let advisory = held.chain(client.awaited_lock.map(|lock| (lock, false)));
    let other = client.wait.as_ref().and_then(|wait| match wait.name.as_str() {
        kind @ ("tuple" | "site") => Some(row(kind, false, false, None)),
        "LongWriteAlone" => Some(row("site", false, true, None)),
        _ => None,
    });
    advisory.map(move |(lock, is_granted)| row("advisory", lock.is_shared, is_granted, Some(lock.key))).chain(other)
}

pub fn statement_row(statistics: &Statistics, role_oid: Option<u32>, shows_all: bool) -> Vec<Value> {
    let Statistics {
        user,
        role: _,
        id,
        query,
        rows: count,
        times,
        refusals,
        errors,
        failed_micros,
        retries,
        rows_written,
    } = statistics;
    let (number, ms) = (|number: &u64| number.cast_signed(), |micros: u64| micros as f64 / 1e3);
    one_row(2, |rows| {
        row!(rows, userid: role_oid, usename: user.as_str(), dbid: FIRST_USER_OID, queryid: shows_all.then_some(*id),
            query: if shows_all { query.as_str() } else { "<insufficient privilege>" }, calls: number(&times.count),
            total_exec_time: ms(times.sum), min_exec_time: ms(times.min), max_exec_time: ms(times.max),
            mean_exec_time: times.mean() / 1e3, stddev_exec_time: times.deviation() / 1e3, rows: number(count),
            p50_exec_time: times.percentile(50).map(ms), p95_exec_time: times.percentile(95).map(ms),
            p99_exec_time: times.percentile(99).map(ms), rows_written: number(rows_written), retries: number(retries),
            refusals: number(refusals), errors: number(errors), total_failed_time: ms(*failed_micros));
    })
}

/// `table` is an index into [`TABLES`].
fn one_row(table: usize, add: impl FnOnce(&mut Rows)) -> Vec<Value> {
    TABLES[table].collect(add).remove(0)
}
