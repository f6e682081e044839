//! What clients are told when the protocol, rather than SQL, stands in their way.

mod forwarding;

use std::time::Duration;

use tidemark_base::{Fragment, Placement, Position, SiteId, Stop};
use tidemark_core::Refusal;
pub use tidemark_executor::errors::{
    internal, is_stale_statement, parameter_types_changed, read_only, result_type_changed, time_zone_changed, too_large,
};
use tidemark_value::{SqlError, sqlstate};

pub use self::forwarding::{kept_elsewhere, locks_at_two_sites, not_owned, refused_at};

/// `here` is this node's site.
pub fn refused(refusal: &Refusal, placement: &Placement, here: SiteId, table: impl Fn(Fragment) -> String) -> SqlError {
    let name = |site: &SiteId| placement.site_name(*site);
    match refusal {
        Refusal::Unreachable(site) if *site == here => {
            let message = format!("the majority of site {} is unreachable from this node", name(site));
            SqlError::new(sqlstate::SITE_UNREACHABLE, message)
                .with_hint("Nothing was written. Retry, on another node of the site if you can.")
        }
        Refusal::Unreachable(site) => {
            let message = format!("site {}, an eager peer of this write, is unreachable", name(site));
            SqlError::new(sqlstate::SITE_UNREACHABLE, message)
                .with_hint("Nothing was written. Retry when that site is back; `tidemark status` shows it.")
        }
        Refusal::Restarted(awaited) => {
            let (why, remedy) = tidemark_core::explain_restart(name(&here), awaited);
            SqlError::new(sqlstate::SITE_UNREACHABLE, why).with_hint(format!("Nothing was written. {remedy}."))
        }
        Refusal::SitesAway(sites) => {
            let message =
                format!("this change to the schema or roles needs more sites: {} unreachable", are(sites, placement));
            SqlError::new(sqlstate::SITE_UNREACHABLE, message).with_hint(
                "Nothing was written. A change to the schema needs every site that is not retired, and one to roles or privileges a majority.",
            )
        }
        Refusal::Behind { owner, site, lag } => {
            let subject = match owner {
                Some(owner) => format!("the copy of {}'s rows at {}", placement.owner_name(*owner), name(&here)),
                None => format!("the view at {}", name(&here)),
            };
            let message = format!("{subject} is {} ms behind, waiting for site {}", milliseconds(*lag), name(site));
            SqlError::new(sqlstate::COPY_TOO_STALE, message).with_hint(
                "Nothing was written. Retry later. A read-only transaction without tidemark.max_lag, \
                 tidemark.after or tidemark.at can read the older rows.",
            )
        }
        Refusal::Expired(position) => {
            let message = format!("position {position}, which tidemark.at names, is no longer kept at this node");
            SqlError::new(sqlstate::COPY_TOO_STALE, message)
                .with_hint("A node keeps a few seconds, and the position of any open block. Name a newer one.")
        }
        Refusal::Overloaded => SqlError::new(sqlstate::OVERLOADED, format!("site {} is overloaded", name(&here)))
            .with_hint("Nothing was written. Retry later."),
        Refusal::DiskFull => SqlError::new(sqlstate::DISK_FULL, format!("a disk at site {} is full", name(&here)))
            .with_hint("Nothing was written. Writes resume when space is freed."),
        Refusal::NoStandby => no_standby(name(&here)),
        Refusal::NotAccepted => {
            let message = format!("permission denied: site {} takes no writes from this site", name(&here));
            SqlError::new(sqlstate::INSUFFICIENT_PRIVILEGE, message)
                .with_hint("Its cluster file has another [accepts_writes] than this site's. Run `tidemark apply`.")
        }
        Refusal::LockLost => SqlError::new(sqlstate::SERIALIZATION_FAILURE, "this transaction has lost a lock")
            .with_detail(
                "Another has committed with a conflicting lock meanwhile, or the site's leader can no longer tell.",
            )
            .with_hint("Retry the transaction."),
        Refusal::TimedOut => timed_out(),
        Refusal::InTheWay => SqlError::new(
            sqlstate::QUERY_CANCELED,
            "canceling a long write, because it would hold up many others",
        )
        .with_detail("Rows that it reads keep changing, so it could commit only while their writers wait.")
        .with_hint(
            "Nothing was written. Give it narrow ranges of keys, or find the rows in a read-only transaction and \
                     write in another. To make the others wait, for up to a second, SET tidemark.hold_writes = on.",
        ),
        Refusal::Stopped(stop) => stopped(stop, placement, name(&here), table),
    }
}

/// The warning for a change to the schema, or to a table under `await_holders`, that has committed without some sites.
pub fn not_yet_everywhere(absent: &[SiteId], placement: &Placement) -> SqlError {
    let message = format!("the change is committed, but {} not known to have it yet", are(absent, placement));
    SqlError::new(sqlstate::WARNING, message).with_detail(
        "A site that is away or behind keeps its older schema, roles and rows, and takes the change as soon as it can.",
    )
}

/// In place of that warning, for a transaction that has asked for the standby.
pub fn not_at_standby(absent: &[SiteId], placement: &Placement) -> SqlError {
    let message = format!("the transaction is committed here, but {} not known to have it", are(absent, placement));
    SqlError::new(sqlstate::STATEMENT_COMPLETION_UNKNOWN, message)
        .with_detail("It would be lost if this site were destroyed now.")
        .with_hint("If it had a tidemark.request_id, repeat it with the same one: that waits for the standby again.")
}

fn no_standby(site: &str) -> SqlError {
    let message = format!("tidemark.await_standby is on, but site {site} has no standby");
    SqlError::new(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Nothing was written. Name one under [standby] in the cluster file, and run `tidemark apply`.")
}

/// `site A is`, or `sites A, B are`.
fn are(sites: &[SiteId], placement: &Placement) -> String {
    match &sites.iter().map(|&site| placement.site_name(site)).collect::<Vec<_>>()[..] {
        [only] => format!("site {only} is"),
        names => format!("sites {} are", names.join(", ")),
    }
}

pub fn lock_timed_out() -> SqlError {
    SqlError::new(sqlstate::LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout")
}

pub fn timed_out() -> SqlError {
    SqlError::new(sqlstate::QUERY_CANCELED, "canceling statement due to statement timeout")
}

/// For a COMMIT that has run out of the client's `statement_timeout`.
pub fn with_hint_on_replay(error: SqlError) -> SqlError {
    error.with_hint(
        "Nothing was written. COMMIT runs all the statements of its block again, within one statement_timeout. \
         If they take longer together, raise it with SET LOCAL before COMMIT.",
    )
}

/// For a write that the leader gave up on, though the client had set no limit.
pub fn write_timed_out() -> SqlError {
    timed_out().with_hint(
        "Nothing was written. It waited too long for other nodes, or it computes for long over rows that keep changing. \
         Run a long report in a read-only transaction, and save its result in another.",
    )
}

pub fn cancelled() -> SqlError {
    SqlError::new(sqlstate::QUERY_CANCELED, "canceling statement due to user request")
}

pub fn not_leading() -> SqlError {
    SqlError::new(sqlstate::CANNOT_CONNECT_NOW, "another node leads this site")
        .with_hint("List all the nodes of the site as hosts, or leave out tidemark.prefer_leader.")
}

pub fn catching_up() -> SqlError {
    SqlError::new(sqlstate::CANNOT_CONNECT_NOW, "this node is catching up with its site")
        .with_hint("Use another node of the site, or retry in a moment.")
}

pub fn outcome_unknown() -> SqlError {
    SqlError::new(sqlstate::STATEMENT_COMPLETION_UNKNOWN, "the outcome is unknown, because of a failure")
        .with_detail("The transaction took effect entirely or not at all.")
        .with_hint("If it had a tidemark.request_id, repeat it with the same one.")
}

pub fn fetch_after_change() -> SqlError {
    let what = "a fetch after a write or a SET that the functions in its query could see";
    SqlError::unsupported(what, "Fetch all the rows first, or declare a function that reads tables STABLE.")
}

pub fn fetch_of_changed_row() -> SqlError {
    let what = "a fetch with FOR UPDATE after a write that may have changed a row yet to be fetched";
    SqlError::unsupported(what, "Change only rows that you have fetched, and put FOR UPDATE on the outermost query.")
}

pub fn already_committed(position: Position) -> SqlError {
    let message = format!("a transaction with this request id has already committed at position {position}");
    SqlError::new(sqlstate::ALREADY_COMMITTED, message).with_detail(position.to_string())
}

/// For a block that has shown only its first statements. Another request may begin with the same.
pub fn request_id_used(position: Position) -> SqlError {
    let message =
        format!("this request id has been used by a transaction that began like this one, at position {position}");
    SqlError::new(sqlstate::ALREADY_COMMITTED, message).with_detail(position.to_string()).with_hint(
        "This attempt wrote nothing. If no other request has had this id, that transaction was this request. To have them \
         compared, send the whole block in one piece: another request gets 55T06.",
    )
}

pub fn cut_request() -> SqlError {
    SqlError::new(sqlstate::NO_ACTIVE_SQL_TRANSACTION, "the driver would send only a part of this request under its id")
        .with_detail(
            "Under autocommit, JDBC cuts a request into transactions if it is long, or in the simple query mode.",
        )
        .with_hint("Turn autocommit off for this request.")
}

/// It ends the connection.
pub fn stray_request_id() -> SqlError {
    SqlError::new(sqlstate::NO_ACTIVE_SQL_TRANSACTION, "tidemark.request_id was set apart from its transaction")
        .with_detail("The request would run with no id, and a pooler could give the id to another client.")
        .with_hint(
            "Use SELECT tidemark.request_id($1), ... or send the SET before its query in the same string, pipeline or block.",
        )
}

/// For a request without BEGIN that waits for an answer which it cannot be given. It may yet go on otherwise than the first attempt.
/// Its client must not take this for a failure and go on under a new id, so the code is that of an unknown outcome.
pub fn may_be_repeat(position: Position, lacks_lock: bool) -> SqlError {
    let (reason, hint) = match lacks_lock {
        true => ("its advisory lock is taken", "Repeat the request once that is free."),
        false => {
            ("its answers cannot be repeated midway", "Send the request with no Flush, or after BEGIN, to learn which.")
        }
    };
    let message = format!("this request id belongs to a transaction that began like this one, and {reason}");
    SqlError::new(sqlstate::STATEMENT_COMPLETION_UNKNOWN, message)
        .with_detail(format!("That transaction committed at position {position}. It may or may not be this request."))
        .with_hint(format!("Keep the id. {hint}"))
}

/// For an attempt that cannot get an advisory lock from another under the same id. Its client must keep that id.
pub fn overlapping_attempt() -> SqlError {
    let message = "another attempt under this request id holds the advisory lock, and may yet commit";
    SqlError::new(sqlstate::STATEMENT_COMPLETION_UNKNOWN, message)
        .with_hint("Keep the id. Repeat the request once that attempt has ended, or has released the lock.")
}

pub fn request_id_taken(position: Position) -> SqlError {
    let message = "this request id belongs to a transaction with other statements, parameters or settings";
    SqlError::new(sqlstate::REQUEST_ID_TAKEN, message)
        .with_detail(format!("That transaction committed at position {position}."))
        .with_hint("Nothing was written. Give each request an id of its own, and repeat a request exactly.")
}

/// `number` counts the transaction's statements from 1.
pub fn answer_changed(number: usize, row: Option<String>) -> SqlError {
    let culprit = row.map_or_else(String::new, |row| format!(" of {row}"));
    SqlError::new(
        sqlstate::SERIALIZATION_FAILURE,
        format!("could not serialize access due to concurrent update{culprit}"),
    )
    .with_detail(format!("The answer to statement {number} of this transaction no longer holds."))
    .with_hint("Retry the transaction. One that is sent in one piece never gets this error.")
}

pub fn lookup_changed(number: usize) -> SqlError {
    answer_changed(number, Some("the schema".into())).with_hint(
        "Retry the transaction. If a migration tool cannot, add options=-c%20tidemark.lookups_may_lapse%3Don to its connection \
         string. What its blocks first look up in the catalogs then need not hold.",
    )
}

pub fn in_failed_transaction() -> SqlError {
    let message = "current transaction is aborted, commands ignored until end of transaction block";
    SqlError::new(sqlstate::IN_FAILED_SQL_TRANSACTION, message)
}

pub fn too_many(what: &str, count_max: usize) -> SqlError {
    SqlError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, format!("a connection may have at most {count_max} {what}"))
        .with_hint("Close those that are no longer used.")
}

/// Rounded up, because a lag must never be understated.
pub fn milliseconds(lag: Duration) -> u128 {
    lag.as_micros().div_ceil(1000)
}

fn stopped(stop: &Stop, placement: &Placement, here: &str, table: impl Fn(Fragment) -> String) -> SqlError {
    let rows = |fragment: &Fragment| format!("{}'s rows of {}", placement.owner_name(fragment.owner), table(*fragment));
    let writers = |fragment: &Fragment| {
        let names: Vec<_> = placement.writers(fragment.owner).iter().map(|&site| placement.site_name(site)).collect();
        names.join(" or ")
    };
    match stop {
        Stop::NotHeld(fragment) => {
            let message = format!("site {here} holds no copy of {} that this transaction may use", rows(fragment));
            SqlError::new(sqlstate::NO_COPY_HELD, message).with_hint(format!(
                "Connect to {}. tidemark.copies lists what is held here; a transaction that reads a report copy may not write.",
                writers(fragment)
            ))
        }
        Stop::Retired => {
            let heir = placement.spec().heirs.get(here).map_or("its heir", String::as_str);
            SqlError::new(sqlstate::INSUFFICIENT_PRIVILEGE, format!("site {here} has been retired"))
                .with_hint(format!("Connect to {heir}, which writes its rows now."))
        }
        Stop::Withheld(fragment) => {
            let message = format!("{} may be incomplete, because a site that wrote them has been lost", rows(fragment));
            SqlError::new(sqlstate::COPY_TOO_STALE, message).with_hint(
                match placement.withheld(*fragment) != Some(tidemark_base::Withheld::Unaccepted) {
                    true => "`tidemark retire` is gathering them from their copies. Try again when it has finished.",
                    false if placement.is_withheld_by_restore(*fragment) => {
                        "Only read-only transactions may use them, until `tidemark restore --accept` has been run."
                    }
                    false => "Only read-only transactions may use them, until `tidemark retire --accept` has been run.",
                },
            )
        }
        Stop::NotOwned(fragment) if fragment.is_schema() => {
            let message = format!("permission denied: the schema and roles may not be changed from site {here}");
            SqlError::new(sqlstate::INSUFFICIENT_PRIVILEGE, message)
                .with_hint("Connect to one of the sites that `admin_sites` names in the cluster file.")
        }
        Stop::NotOwned(fragment) => {
            let message = format!("permission denied: site {here} may not write {}", rows(fragment));
            let owner = placement.owner_name(fragment.owner);
            SqlError::new(sqlstate::INSUFFICIENT_PRIVILEGE, message)
                .with_hint(format!("The owner is {owner}. Connect to {} to write them.", writers(fragment)))
        }
        Stop::ReadOnly => read_only("a write"),
        Stop::TooLarge => {
            SqlError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, "the transaction writes or holds too much data")
                .with_hint("Split the work into smaller transactions. The limit follows from the node's --memory-mib.")
        }
        Stop::OutOfMemory => SqlError::new(sqlstate::OUT_OF_MEMORY, "out of memory for large statements")
            .with_hint("Others are using it. Retry later, or in smaller pieces."),
        Stop::OutOfTime => timed_out(),
        Stop::Incomplete => SqlError::new(sqlstate::COPY_TOO_STALE, format!("a copy at site {here} is too far behind")),
        Stop::Disk(error) => SqlError::new(sqlstate::IO_ERROR, format!("could not read the disk: {error}")),
    }
}

/// Whether a prepared statement no longer compiles, or no longer fits its description. PostgreSQL finds that at Bind.
pub fn belongs_to_bind(error: &SqlError) -> bool {
    let is_of_compiling = error.code.as_str().starts_with("42") && error.code != sqlstate::INSUFFICIENT_PRIVILEGE;
    is_stale_statement(error) || is_of_compiling && error.context.is_none()
}
