//! The settings that every connection has, and the values that each accepts. A session keeps their values, and the engine
//! shows them in `pg_settings`.
//!
//! A setting that would change what SQL means, such as `DateStyle`, accepts only the value that is implemented.

use std::time::Duration;

use tidemark_base::{LoggedDuration, Scope, Settings};
use tidemark_value::{ChangedSettings, Zone};

use crate::error::{SqlError, fail, sqlstate};

/// A setting that every connection has.
pub struct Known {
    /// As PostgreSQL spells it.
    pub name: &'static str,
    /// Whether the client is told of its value, at login and at each change.
    pub reported: bool,
    pub kind: Kind,
    pub travels: Travels,
}

/// How a setting's value gets to the leader or the owner that runs a transaction, and whether a repeat under a request id must have it too.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Travels {
    /// Only its session acts on it.
    Nowhere,
    /// As a field of the program or of its request. `Terms::of` says which of a request's are forwarded.
    InRequest,
    /// Among each call's changed settings. A repeat may have another value: a position is kept for only seconds, what a session
    /// inherits can change without its client's doing, and the time of `tidemark each` is in its id.
    WithCalls,
    /// Likewise, but the ids that were used before format 13 count it as part of their requests.
    AsHint,
    /// Likewise, but it decides what a statement means. So it is part of the request.
    AsMeaning,
}

pub enum Kind {
    /// The session acts on it, and this is its default.
    Field(&'static str),
    /// The session knows its value.
    Session,
    /// Cannot be set.
    Constant(&'static str),
    /// Always has the first value, but may be set to any of these, or a list of them.
    OneOf(&'static [&'static str]),
    /// Any value that passes [`check_free`], and this by default. Most of these tune parts of PostgreSQL that Tidemark does not have.
    Free(&'static str),
}

/// A setting that a session takes at login from its role, or else from `[settings]` in the cluster file. The connection string and
/// SET come before both.
pub struct Inherited {
    pub name: &'static str,
    /// Checks a value, and spells it as SHOW does.
    pub parse: fn(&str) -> Result<String, SqlError>,
    pub of_cluster: fn(&Settings) -> &'static str,
}

/// Each is also among the [`KNOWN`].
pub const INHERITED: &[Inherited] = &[
    Inherited {
        name: SCOPE,
        parse: |value| parse_scope(value).map(|scope| scope.as_str().into()),
        of_cluster: |cluster| cluster.scope.as_str(),
    },
    Inherited {
        name: AWAIT_STANDBY,
        parse: |value| parse_bool(AWAIT_STANDBY, value).map(|is_on| if is_on { "on" } else { "off" }.into()),
        of_cluster: |_| "off",
    },
    Inherited { name: BUSY_COLUMNS, parse: |value| crate::counters::parse(BUSY_COLUMNS, value), of_cluster: |_| "" },
    // The cluster's own values of these two are not a session's to change.
    Inherited {
        name: LOG_STATEMENT,
        parse: |value| check_free(LOG_STATEMENT, "", value).map(|()| value.to_ascii_lowercase()),
        of_cluster: |_| "none",
    },
    Inherited {
        name: LOG_MIN_DURATION,
        parse: |value| {
            check_free(LOG_MIN_DURATION, "", value)?;
            Ok(parse_duration(LOG_MIN_DURATION, value).map_or_else(|_| "-1".into(), show_duration))
        },
        of_cluster: |_| "-1",
    },
];

pub const LOG_STATEMENT: &str = "log_statement";
pub const LOG_MIN_DURATION: &str = "log_min_duration_statement";

/// For a value that [`Inherited::parse`] has passed.
pub fn logged_duration(value: &str) -> LoggedDuration {
    parse_duration(LOG_MIN_DURATION, value).map_or(LoggedDuration(-1), |least| LoggedDuration(least.as_millis() as i32))
}

pub fn only_for_administrators(name: &str) -> SqlError {
    fail(sqlstate::INSUFFICIENT_PRIVILEGE, format!("permission denied to set parameter \"{name}\""))
}

/// Holds the answer to a write until the site's standby has it.
///
/// Such a write then outlives its whole site. It is off because it adds a round trip to another port, and makes the write depend on
/// that port. Turn it on for writes that could not be made again. See `journal/standby.md`.
pub const AWAIT_STANDBY: &str = "tidemark.await_standby";

/// No longer a setting. The roles in a backup may still have it.
pub const DIRECT_CONNECTION: &str = "tidemark.direct_connection";

/// Given at login, it has a node send the client on to its next host if another node leads the site.
///
/// That saves each write a hop. It is off because it puts all such clients on one node, and a client with one host could not log in.
/// Turn it on for writers whose connection string lists all of a site's nodes. See `journal/a-short-path.md`.
pub const PREFER_LEADER: &str = "tidemark.prefer_leader";

/// While it is on, a long write whose rows keep changing may make any number of other writes wait, instead of being refused.
///
/// That lets it commit at a busy site. It is off because bookings there then wait for up to a second. Turn it on for one job that
/// gets `57014` and cannot be split. See `journal/long-writes-and-hostages.md`.
pub const HOLD_WRITES: &str = "tidemark.hold_writes";

/// While it is on, a block that has only read the catalogs may go on to a newer table, and those answers then need not hold.
///
/// That lets Airflow make its first migration, which asks in an open block for tables that it then makes on another connection. It is
/// off because such a block is two transactions in the serial order, and not one. Turn it on only for a tool that stops at that
/// `40001`, in its own connection string. See `journal/outdated-lookups.md`.
pub const LOOKUPS_MAY_LAPSE: &str = "tidemark.lookups_may_lapse";

/// A list of columns. See [`crate::counters`].
pub const COUNTERS: &str = "tidemark.counters";
/// See `run/busy_columns.rs`.
pub const BUSY_COLUMNS: &str = "tidemark.busy_columns";

/// See [`Scope`].
pub const SCOPE: &str = "tidemark.scope";

/// A list of owners, with commas. A write then changes or adds only their rows, and skips the others. `tidemark each` gives every
/// site its share in this way.
pub const WRITE_OWNERS: &str = "tidemark.write_owners";
/// What `now()` and its kin give beside [`WRITE_OWNERS`], from format 12 on. `tidemark each` gives every site the same.
/// Only an administrator may use it.
pub const WRITE_TIME: &str = "tidemark.write_time";
/// `pg_dump` turns it off, to say that it wants every row or an error.
pub const ROW_SECURITY: &str = "row_security";

/// Whether a new table whose primary key starts with a `text` column has that as its owner column. If the session has no value,
/// its role's counts, then the database's, and then `on`.
pub const TEXT_KEYS_NAME_OWNERS: &str = "tidemark.text_keys_name_owners";

/// While it is on, a new foreign key counts as valid without a look at the rows. A restore uses it.
pub const TRUST_EXISTING_ROWS: &str = "tidemark.trust_existing_rows";

/// While it is on, DDL and COPY accept what earlier releases accepted and their backups may therefore hold, such as two primary
/// keys of one name.
pub const RESTORING: &str = "tidemark.restoring";

/// While it is on, an administrator may write, and so mend, the rows of a lost site that have yet to be accepted.
pub const USE_UNACCEPTED_ROWS: &str = "tidemark.use_unaccepted_rows";

/// Names of sites, with commas between. Together with [`USE_UNACCEPTED_ROWS`], a group's rows are read without what those have yet
/// to send. `backup --without` uses it.
pub const WITHOUT_SITES: &str = "tidemark.without_sites";

/// The position that reads are made at, if it is not the present.
pub const AT: &str = "tidemark.at";

/// The latest [edition](crate::DUMP_EDITION) of the dump that the client can save in full.
pub const KNOWN_DUMP_EDITION: &str = "tidemark.known_dump_edition";

pub const TIME_ZONE: &str = "timezone";

/// Among a session's changed settings: its zone again, if that is unlike UTC. SET cannot name it. An earlier release computes in
/// UTC, and knows by this name that it must refuse whatever depends on the zone.
pub const ZONE_UNLIKE_UTC: &str = "TimeZone at login";

/// Likewise: the scope of its role or its cluster, if it has chosen another.
pub const ASSIGNED_SCOPE: &str = "Scope as assigned";

const ISOLATION: Kind = Kind::OneOf(&["serializable", "repeatable read", "read committed", "read uncommitted"]);
const ON: Kind = Kind::OneOf(&["on", "true", "yes", "1"]);
const OFF: Kind = Kind::OneOf(&["off", "false", "no", "0"]);
const LOCALE: Kind = Kind::OneOf(&["C", "POSIX", "C.UTF-8"]);

pub const KNOWN: &[Known] = &[
    reported("application_name", Kind::Free("")),
    quiet("array_nulls", ON),
    quiet("block_size", Kind::Constant("8192")),
    quiet("bytea_output", Kind::OneOf(&["hex"])),
    quiet("check_function_bodies", Kind::Free("on")),
    // SQL_ASCII asks for no conversion, and is what psql sends in the C locale.
    reported("client_encoding", Kind::OneOf(&["UTF8", "UTF-8", "unicode", "SQL_ASCII"])),
    quiet("client_min_messages", Kind::Free("notice")),
    quiet("data_directory_mode", Kind::Constant("0700")),
    reported("DateStyle", Kind::OneOf(&["ISO, MDY", "ISO", "MDY", "US"])),
    quiet("default_table_access_method", Kind::OneOf(&["heap"])),
    quiet("default_tablespace", Kind::OneOf(&["", "pg_default"])),
    quiet("default_transaction_deferrable", Kind::Free("off")),
    quiet("default_transaction_isolation", ISOLATION),
    reported("default_transaction_read_only", Kind::Field("off")),
    quiet("default_with_oids", OFF),
    quiet("enable_bitmapscan", Kind::Free("on")),
    quiet("enable_hashjoin", Kind::Free("on")),
    quiet("enable_indexscan", Kind::Free("on")),
    quiet("enable_mergejoin", Kind::Free("on")),
    quiet("enable_nestloop", Kind::Free("on")),
    quiet("enable_seqscan", Kind::Free("on")),
    quiet("escape_string_warning", Kind::Free("off")),
    quiet("extra_float_digits", Kind::Free("1")),
    quiet("idle_in_transaction_session_timeout", Kind::Field("0")),
    quiet("idle_session_timeout", Kind::OneOf(&["0"])),
    reported("in_hot_standby", Kind::Constant("off")),
    reported("integer_datetimes", Kind::Constant("on")),
    reported("IntervalStyle", Kind::Field("postgres")),
    reported("is_superuser", Kind::Session),
    quiet("jit", Kind::Free("off")),
    quiet("lc_collate", Kind::Constant("C")),
    quiet("lc_ctype", Kind::Constant("C")),
    quiet("lc_messages", LOCALE),
    quiet("lc_monetary", LOCALE),
    quiet("lc_numeric", LOCALE),
    quiet("lc_time", LOCALE),
    quiet("lock_timeout", Kind::Free("0")),
    quiet("log_min_duration_statement", Kind::Free("-1")),
    quiet("log_statement", Kind::Free("none")),
    quiet("maintenance_work_mem", Kind::Free("64MB")),
    quiet("max_function_args", Kind::Constant("100")),
    quiet("max_identifier_length", Kind::Constant("63")),
    quiet("max_index_keys", Kind::Constant("32")),
    quiet("max_parallel_workers_per_gather", Kind::Free("0")),
    quiet("max_prepared_transactions", Kind::Constant("0")),
    quiet("password_encryption", Kind::OneOf(&["scram-sha-256"])),
    quiet("plan_cache_mode", Kind::Free("auto")),
    quiet("plpgsql.check_asserts", ON),
    quiet("plpgsql.extra_errors", Kind::OneOf(&["none"])),
    quiet("plpgsql.variable_conflict", Kind::OneOf(&["error"])),
    quiet("quote_all_identifiers", OFF),
    quiet("random_page_cost", Kind::Free("4")),
    quiet("role", Kind::Constant("none")),
    quiet(ROW_SECURITY, Kind::Free("on")),
    travelling("search_path", Kind::Free("\"$user\", public"), Travels::AsMeaning),
    reported("server_encoding", Kind::Constant("UTF8")),
    reported("server_version", Kind::Constant(concat!("15.0 (Tidemark ", env!("CARGO_PKG_VERSION"), ")"))),
    quiet("server_version_num", Kind::Constant("150000")),
    reported("session_authorization", Kind::Session),
    quiet("session_replication_role", Kind::OneOf(&["origin"])),
    reported("standard_conforming_strings", ON),
    quiet("statement_timeout", Kind::Field("0")),
    quiet("synchronize_seqscans", Kind::Free("off")),
    quiet("synchronous_commit", Kind::OneOf(&["on", "off", "local", "remote_write"])),
    quiet("tcp_keepalives_count", Kind::Free("0")),
    quiet("tcp_keepalives_idle", Kind::Free("0")),
    quiet("tcp_keepalives_interval", Kind::Free("0")),
    travelling("tidemark.after", Kind::Field(""), Travels::InRequest),
    travelling(AT, Kind::Field(""), Travels::WithCalls),
    travelling(AWAIT_STANDBY, Kind::Field("off"), Travels::InRequest),
    travelling(BUSY_COLUMNS, Kind::Free(""), Travels::AsHint),
    travelling(COUNTERS, Kind::Free(""), Travels::AsHint),
    travelling(KNOWN_DUMP_EDITION, Kind::Free(""), Travels::WithCalls),
    travelling("tidemark.lag_ms", Kind::Session, Travels::Nowhere),
    travelling(LOOKUPS_MAY_LAPSE, Kind::Field("off"), Travels::Nowhere),
    travelling("tidemark.max_lag", Kind::Field(""), Travels::InRequest),
    travelling("tidemark.position", Kind::Session, Travels::Nowhere),
    travelling(PREFER_LEADER, Kind::Constant("off"), Travels::Nowhere),
    travelling("tidemark.request_id", Kind::Field(""), Travels::InRequest),
    travelling(RESTORING, Kind::Free(""), Travels::AsMeaning),
    travelling(SCOPE, Kind::Free("all"), Travels::WithCalls),
    travelling("tidemark.site", Kind::Session, Travels::Nowhere),
    travelling(TEXT_KEYS_NAME_OWNERS, Kind::Free(""), Travels::AsMeaning),
    travelling(TRUST_EXISTING_ROWS, Kind::Free(""), Travels::AsMeaning),
    travelling(HOLD_WRITES, Kind::Field("off"), Travels::InRequest),
    travelling(USE_UNACCEPTED_ROWS, Kind::Free(""), Travels::AsMeaning),
    travelling("tidemark.waited_for", Kind::Session, Travels::Nowhere),
    travelling(WITHOUT_SITES, Kind::Free(""), Travels::AsMeaning),
    travelling(WRITE_OWNERS, Kind::Free(""), Travels::AsMeaning),
    travelling(WRITE_TIME, Kind::Free(""), Travels::WithCalls),
    reported("TimeZone", Kind::Field("UTC")),
    quiet("transaction_deferrable", Kind::Free("off")),
    quiet("transaction_isolation", ISOLATION),
    quiet("transaction_read_only", Kind::Session),
    quiet("transaction_timeout", Kind::OneOf(&["0"])),
    quiet("transform_null_equals", OFF),
    quiet("wal_level", Kind::Constant("logical")),
    quiet("wal_segment_size", Kind::Constant("16MB")),
    quiet("work_mem", Kind::Free("4MB")),
    quiet("xmloption", Kind::Free("content")),
];

impl Known {
    pub fn can_change(&self) -> bool {
        matches!(self.kind, Kind::Field(_) | Kind::Free(_))
    }

    pub fn default(&self) -> Option<&'static str> {
        match self.kind {
            Kind::Field(value) | Kind::Constant(value) | Kind::Free(value) => Some(value),
            Kind::OneOf(values) => values.first().copied(),
            Kind::Session => None,
        }
    }
}

pub fn known(name: &str) -> Option<&'static Known> {
    KNOWN.iter().find(|known| known.name.eq_ignore_ascii_case(name))
}

/// For a `name` as a session's changed settings have it. One with a dot that is not known is an application's own.
pub fn travels(name: &str) -> Travels {
    let unlisted = || if name.contains('.') { Travels::AsMeaning } else { Travels::WithCalls };
    KNOWN.iter().find(|known| known.name == name).map_or_else(unlisted, |known| known.travels)
}

pub fn inherited(name: &str) -> Option<&'static Inherited> {
    INHERITED.iter().find(|inherited| inherited.name == name)
}

/// A setting's value among those that a session has changed.
#[inline]
pub fn changed<'a>(settings: Option<&'a ChangedSettings>, name: &str) -> Option<&'a str> {
    settings?.iter().find(|(other, _)| other == name).map(|(_, value)| value.as_str())
}

pub fn parse_bool(name: &str, value: &str) -> Result<bool, SqlError> {
    match value.to_ascii_lowercase().as_str() {
        "on" | "true" | "t" | "yes" | "y" | "1" => Ok(true),
        "off" | "false" | "f" | "no" | "n" | "0" => Ok(false),
        _ => Err(SqlError::invalid_parameter(format!("parameter \"{name}\" requires a Boolean value"))),
    }
}

fn parse_scope(value: &str) -> Result<Scope, SqlError> {
    Scope::named(value).ok_or_else(|| {
        SqlError::invalid_parameter(format!("invalid value for parameter \"{SCOPE}\": \"{value}\""))
            .with_hint("Available values: all, own, held.")
    })
}

/// Refuses what is outside the type or the range that the setting has in PostgreSQL.
pub fn check_free(name: &str, default: &str, value: &str) -> Result<(), SqlError> {
    let is_one_of = |words: &[&str]| words.iter().any(|word| word.eq_ignore_ascii_case(value));
    let is_within = |min: i32, max: i32, units: &[(&str, f64)]| {
        let with_unit = units.iter().find_map(|&(unit, scale)| Some((value.trim().strip_suffix(unit)?, scale)));
        let (number, scale) = with_unit.unwrap_or((value, 1.0));
        let range = f64::from(min)..=f64::from(max);
        number.trim().parse::<f64>().is_ok_and(|number| range.contains(&(number * scale).round_ties_even()))
    };
    let kilobytes = [("kB", 1.0), ("MB", 1024.0), ("GB", 1_048_576.0), ("TB", 1_073_741_824.0), ("B", 1.0 / 1024.0)];
    let milliseconds = [("us", 1e-3), ("ms", 1.0), ("s", 1e3), ("min", 6e4), ("h", 3.6e6), ("d", 8.64e7)];
    let seconds = milliseconds.map(|(unit, scale)| (unit, scale / 1e3));
    let is_valid = match name {
        _ if matches!(default, "on" | "off") => return parse_bool(name, value).map(drop),
        "work_mem" => is_within(64, i32::MAX, &kilobytes),
        "maintenance_work_mem" => is_within(1024, i32::MAX, &kilobytes),
        "lock_timeout" => is_within(0, i32::MAX, &milliseconds),
        "log_min_duration_statement" => is_within(-1, i32::MAX, &milliseconds),
        "tcp_keepalives_idle" | "tcp_keepalives_interval" => is_within(0, i32::MAX, &seconds),
        "tcp_keepalives_count" => is_within(0, i32::MAX, &[]),
        "extra_float_digits" => is_within(-15, 3, &[]),
        "max_parallel_workers_per_gather" => is_within(0, 1024, &[]),
        "random_page_cost" => value.trim().parse().is_ok_and(|cost| (0.0..=f64::MAX).contains(&cost)),
        "log_statement" => is_one_of(&["none", "ddl", "mod", "all"]),
        "plan_cache_mode" => is_one_of(&["auto", "force_generic_plan", "force_custom_plan"]),
        "xmloption" => is_one_of(&["content", "document"]),
        _ => true,
    };
    let invalid = || SqlError::invalid_parameter(format!("invalid value for parameter \"{name}\": \"{value}\""));
    is_valid.then_some(()).ok_or_else(invalid)
}

const UNITS: [(&str, u128); 5] = [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

/// A number with a unit, or else of milliseconds.
pub fn parse_duration(name: &str, value: &str) -> Result<Duration, SqlError> {
    let text = value.trim();
    let number = text.trim_end_matches(|character: char| character.is_ascii_alphabetic());
    let scale = match &text[number.len()..] {
        "" => Some(1.0),
        "us" => Some(0.001),
        unit => UNITS.iter().find(|(known, _)| *known == unit).map(|&(_, milliseconds)| milliseconds as f64),
    };
    let milliseconds = number.trim().parse::<f64>().ok().zip(scale).map(|(number, scale)| (number * scale).round());
    let in_range = milliseconds.filter(|milliseconds| (0.0..=f64::from(i32::MAX)).contains(milliseconds));
    in_range.map(|milliseconds| Duration::from_millis(milliseconds as u64)).ok_or_else(|| {
        SqlError::invalid_parameter(format!("invalid value for parameter \"{name}\": \"{value}\""))
            .with_hint("Give a time such as '500ms'. The units are us, ms, s, min, h and d.")
    })
}

pub fn show_duration(duration: Duration) -> String {
    let milliseconds = duration.as_millis();
    let unit = UNITS.iter().find(|(_, size)| milliseconds > 0 && milliseconds.is_multiple_of(*size));
    unit.map_or_else(|| "0".into(), |(unit, size)| format!("{}{unit}", milliseconds / size))
}

/// The zone of a session with these `settings`.
#[inline]
pub fn time_zone(settings: Option<&ChangedSettings>) -> Result<Zone, SqlError> {
    changed(settings, TIME_ZONE).or_else(|| changed(settings, ZONE_UNLIKE_UTC)).map_or(Ok(Zone::UTC), Zone::of_setting)
}

pub fn unrecognized(name: &str) -> SqlError {
    fail(sqlstate::UNDEFINED_OBJECT, format!("unrecognized configuration parameter \"{name}\""))
        .with_hint("SHOW ALL lists the settings.")
}

const fn reported(name: &'static str, kind: Kind) -> Known {
    Known { reported: true, ..quiet(name, kind) }
}

/// One of PostgreSQL's, which any query may ask for.
const fn quiet(name: &'static str, kind: Kind) -> Known {
    let is_own = matches!(name.as_bytes().first_chunk(), Some(b"tidemark."));
    assert!(!is_own, "each of Tidemark's own settings says how it travels");
    travelling(name, kind, Travels::WithCalls)
}

const fn travelling(name: &'static str, kind: Kind, travels: Travels) -> Known {
    Known { name, reported: false, kind, travels }
}
