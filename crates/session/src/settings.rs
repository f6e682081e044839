//! The values of a connection's settings: how each is read and shown. [`tidemark_sql::setting`] lists them.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{LoggedDuration, LoggedKinds, Position};
use tidemark_core::Freshness;
use tidemark_sql::setting::{
    ASSIGNED_SCOPE, AWAIT_STANDBY, BUSY_COLUMNS, COUNTERS, DIRECT_CONNECTION, HOLD_WRITES, INHERITED, Kind, Known,
    LOG_MIN_DURATION, LOG_STATEMENT, LOOKUPS_MAY_LAPSE, PREFER_LEADER, RESTORING, ROW_SECURITY, SCOPE,
    TEXT_KEYS_NAME_OWNERS, TIME_ZONE, TRUST_EXISTING_ROWS, Travels, USE_UNACCEPTED_ROWS, WRITE_OWNERS, ZONE_UNLIKE_UTC,
    changed, check_free, inherited, known, logged_duration, parse_duration, show_duration, travels,
};
pub use tidemark_sql::setting::{KNOWN, parse_bool, unrecognized};
use tidemark_sql::{Column, SettingCall};
use tidemark_value::{ChangedSettings, Result, SqlError, Type, Zone, sqlstate};

pub const VALUE_BYTES_MAX: usize = 1024;
/// For the names of all the owners that a cluster file may have.
const OWNERS_BYTES_MAX: usize = 768 << 10;
const NAME_BYTES_MAX: usize = 256;
const CUSTOM_SETTINGS_MAX: usize = 100;
const INTERVAL_STYLES: [&str; 2] = ["postgres", "iso_8601"];

#[derive(Clone, Debug, Default)]
pub struct Settings {
    pub freshness: Freshness,
    /// Makes transactions read-only, and has them read exactly there.
    pub at: Option<Position>,
    /// For the transaction of the next query, which takes it away.
    pub request_id: Option<String>,
    /// These two are how [JDBC is known](Self::is_jdbc).
    has_jdbc_date_style: bool,
    has_jdbc_name: bool,
    /// Whether the client has chosen the scope, and not its role or the cluster.
    has_own_scope: bool,
    has_own_max_lag: bool,
    inherited_scope: tidemark_base::Scope,
    pub may_hold_writes: bool,
    pub lookups_may_lapse: bool,
    /// Whether the client has asked for a replication connection.
    pub is_replication: bool,
    pub awaits_standby: bool,
    pub statement_timeout: Option<Duration>,
    /// The role's limit, to which a longer `statement_timeout`, or none, is cut.
    statement_time_max: Option<Duration>,
    pub idle_in_transaction_timeout: Option<Duration>,
    pub default_read_only: bool,
    /// `client_min_messages`.
    pub notice_level: NoticeLevel,
    pub text_style: TextStyle,
    pub logged_kinds: LoggedKinds,
    pub logged_duration: LoggedDuration,
    /// Those that no code here acts on, by lower-case name, where they differ from the default.
    others: BTreeMap<Cow<'static, str>, String>,
    /// What goes with each statement, for `current_setting` and `pg_settings`. Most connections have nothing to send.
    pub changed: Option<Arc<ChangedSettings>>,
}

/// How values are written as text, and read from it.
#[derive(Clone, Debug, Default)]
pub struct TextStyle {
    /// `IntervalStyle`, which bears only on how results are sent.
    pub has_iso_intervals: bool,
    pub zone: Zone,
}

/// The least severity of the notices that a client wants, as an index into [`SEVERITIES`].
#[derive(Clone, Copy, Debug)]
pub struct NoticeLevel(Option<usize>);

/// From the least to the most important. `INFO` is sent whatever the level.
const SEVERITIES: [&str; 5] = ["log", "notice", "warning", "error", "info"];

impl NoticeLevel {
    fn of(severity: &str) -> Self {
        Self(SEVERITIES.iter().position(|known| known.eq_ignore_ascii_case(severity)))
    }

    /// As a level, `info` lies between `log` and `notice`.
    fn wanted(setting: &str) -> Self {
        Self::of(if setting.eq_ignore_ascii_case("info") { "notice" } else { setting })
    }

    pub fn shows(self, severity: &str) -> bool {
        Self::of(severity).0 >= self.0
    }
}

impl Default for NoticeLevel {
    fn default() -> Self {
        Self::of("notice")
    }
}

impl Settings {
    /// What a session has from its role and its cluster.
    pub fn inherited(of_role: &BTreeMap<String, String>, cluster: &tidemark_base::Settings) -> Result<Self> {
        let mut settings = Self::default();
        for setting in INHERITED {
            let value = of_role.get(setting.name).map_or((setting.of_cluster)(cluster), String::as_str);
            settings.set(setting.name, value)?;
        }
        settings.inherited_scope =
            settings.show(SCOPE).as_deref().and_then(tidemark_base::Scope::named).unwrap_or_default();
        settings.note_change(SCOPE);
        Ok(settings)
    }

    /// Adds the settings that a client asks for in its startup message, directly or in `options`.
    pub fn at_startup(
        self,
        parameters: &BTreeMap<String, String>,
        statement_time_max: Option<Duration>,
    ) -> Result<Self> {
        let mut settings =
            Self { statement_timeout: statement_time_max, statement_time_max, has_own_scope: false, ..self };
        if statement_time_max.is_some() {
            settings.note_change("statement_timeout");
        }
        if prefers_leader(parameters)? {
            settings.others.insert(PREFER_LEADER.into(), show_bool(true));
        }
        let options = parameters.get("options").map_or(Ok(Vec::new()), |options| parse_options(options))?;
        let direct = parameters
            .iter()
            .filter(|(name, _)| !matches!(name.as_str(), "user" | "database" | "options" | "replication"));
        match parameters.get("replication").map(String::as_str) {
            // Its queries are for the first copy, which must have the rows whose changes are sent.
            Some("database") => settings.set(SCOPE, "held").map(|()| settings.is_replication = true)?,
            Some(other) if parse_bool("replication", other)? => {
                return Err(SqlError::unsupported("physical replication", "Connect with replication=database."));
            }
            _ => {}
        }
        for (name, value) in options.iter().filter(|(name, _)| !name.eq_ignore_ascii_case(PREFER_LEADER)) {
            settings.set(&name.to_ascii_lowercase(), value)?;
        }
        for (name, value) in direct.filter(|(name, _)| !name.eq_ignore_ascii_case(PREFER_LEADER)) {
            settings.set(&name.to_ascii_lowercase(), value)?;
        }
        if settings.request_id.is_some() { Err(crate::errors::stray_request_id()) } else { Ok(settings) }
    }

    /// For a login at a node that cannot write just now. A client with `target_session_attrs=read-write` then tries its next host.
    /// A subscriber does so only if the login fails.
    pub fn report_as_standby(&mut self) -> Result<()> {
        if self.is_replication {
            let message = "this node cannot serve replication while it is cut off from its site";
            return Err(SqlError::new(sqlstate::CANNOT_CONNECT_NOW, message));
        }
        self.others.insert("in_hot_standby".into(), show_bool(true));
        self.note_change("in_hot_standby");
        Ok(())
    }

    /// Some drivers ask for `transaction_read_only` instead, which in PostgreSQL follows from this.
    pub fn is_reported_as_standby(&self) -> bool {
        self.others.contains_key("in_hot_standby")
    }

    /// `name` is in lower case, here and below.
    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        if name.len() > NAME_BYTES_MAX {
            let message = format!("the name of a setting may have at most {NAME_BYTES_MAX} bytes");
            return Err(SqlError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let bytes_max = if name == WRITE_OWNERS { OWNERS_BYTES_MAX } else { VALUE_BYTES_MAX };
        if value.len() > bytes_max {
            return Err(invalid(name, "...").with_detail(format!("The limit is {bytes_max} bytes.")));
        }
        let given = Some(value).filter(|value| !value.is_empty());
        let timeout = || Ok(Some(parse_duration(name, value)?).filter(|timeout| !timeout.is_zero()));
        match name {
            "tidemark.max_lag" => self.freshness.max_lag = given.map(|lag| parse_duration(name, lag)).transpose()?,
            "tidemark.after" => self.freshness.after = given.map(|after| parse_position(name, after)).transpose()?,
            "tidemark.at" => self.at = given.map(|at| parse_position(name, at)).transpose()?,
            "tidemark.request_id" => self.request_id = given.map(str::to_owned),
            HOLD_WRITES => self.may_hold_writes = parse_bool(name, value)?,
            LOOKUPS_MAY_LAPSE => self.lookups_may_lapse = parse_bool(name, value)?,
            AWAIT_STANDBY => self.awaits_standby = parse_bool(name, value)?,
            DIRECT_CONNECTION => {
                let hint = "Leave it out, and send each request id with its transaction.";
                return Err(SqlError::unsupported(DIRECT_CONNECTION, hint));
            }
            "statement_timeout" => self.statement_timeout = timeout()?.into_iter().chain(self.statement_time_max).min(),
            "idle_in_transaction_session_timeout" => self.idle_in_transaction_timeout = timeout()?,
            "default_transaction_read_only" => self.default_read_only = parse_bool(name, value)?,
            "intervalstyle" => {
                let hint = "Use postgres or iso_8601.";
                let style = INTERVAL_STYLES.iter().position(|style| style.eq_ignore_ascii_case(value));
                let style = style
                    .ok_or_else(|| SqlError::unsupported(format_args!("setting IntervalStyle to \"{value}\""), hint))?;
                self.text_style.has_iso_intervals = style == 1;
            }
            "client_min_messages" if NoticeLevel::wanted(value).0.is_none() && !is_debug_level(value) => {
                return Err(invalid(name, value));
            }
            "client_min_messages" => {
                self.set_other(name, value).map(|()| self.notice_level = NoticeLevel::wanted(value))?
            }
            // Any positive number asks for the shortest text that reads back exactly.
            "extra_float_digits" if value.trim().parse::<f64>().is_ok_and(|digits| digits < 1.0) => {
                return Err(SqlError::unsupported("extra_float_digits below 1", "Use round()."));
            }
            TIME_ZONE => {
                let zone = Zone::of_setting(value)?;
                match zone.is_like_utc() {
                    true => self.others.remove(ZONE_UNLIKE_UTC),
                    false => self.others.insert(ZONE_UNLIKE_UTC.into(), zone.name().to_owned()),
                };
                self.text_style.zone = zone;
                self.note_change(ZONE_UNLIKE_UTC);
            }
            BUSY_COLUMNS | COUNTERS => self.set_other(name, &tidemark_sql::counters::parse(name, value)?)?,
            "lock_timeout" => self.set_other(name, &show_duration(parse_duration(name, value)?))?,
            "check_function_bodies" | ROW_SECURITY => self.set_other(name, &show_bool(parse_bool(name, value)?))?,
            RESTORING | TEXT_KEYS_NAME_OWNERS | TRUST_EXISTING_ROWS | USE_UNACCEPTED_ROWS => {
                let value = given.map(|value| parse_bool(name, value)).transpose()?;
                self.set_other(name, &value.map(show_bool).unwrap_or_default())?
            }
            _ if let Some(setting) = inherited(name) => self.set_other(name, &(setting.parse)(value)?)?,
            _ => self.set_other(name, value)?,
        }
        match name {
            SCOPE => self.has_own_scope = true,
            "datestyle" => self.has_jdbc_date_style |= is_sign_of_jdbc(name, value),
            "application_name" => self.has_jdbc_name = is_sign_of_jdbc(name, value),
            "tidemark.max_lag" => self.has_own_max_lag = given.is_some(),
            ROW_SECURITY => self.follow_row_security()?,
            LOG_STATEMENT => self.logged_kinds = LoggedKinds::named(value).unwrap_or_default(),
            LOG_MIN_DURATION => self.logged_duration = logged_duration(value),
            _ => {}
        }
        match travels(name) {
            Travels::Nowhere | Travels::InRequest => {}
            Travels::WithCalls | Travels::AsHint | Travels::AsMeaning => self.note_change(name),
        }
        Ok(())
    }

    /// Whether the client looks like PostgreSQL's JDBC driver, which logs in with `DateStyle=ISO` and names itself unless it is
    /// given a name. PgBouncer passes both on.
    pub fn is_jdbc(&self) -> bool {
        self.has_jdbc_date_style || self.has_jdbc_name
    }

    /// None is the default.
    pub fn search_path(&self) -> Option<&str> {
        changed(self.changed.as_deref(), "search_path")
    }

    /// About the memory of the names and values that go with each statement. A copy of the settings has them twice.
    pub fn changed_bytes(&self) -> usize {
        let changed = self.changed.iter().flat_map(|changed| changed.iter());
        changed.map(|(name, value)| 2 * size_of::<String>() + name.len() + value.len()).sum()
    }

    fn note_change(&mut self, name: &str) {
        let value = self.show(name).filter(|value| known(name).and_then(Known::default) != Some(value));
        let others = self.changed.iter().flat_map(|changed| changed.iter()).filter(|(other, _)| other != name).cloned();
        let changed: Vec<_> = others.chain(value.map(|value| (name.to_owned(), value))).collect();
        self.changed = (!changed.is_empty()).then(|| Arc::new(changed));
        if name == SCOPE {
            match self.inherited_scope.as_str() {
                assigned if self.show(SCOPE).as_deref() == Some(assigned) => self.others.remove(ASSIGNED_SCOPE),
                assigned => self.others.insert(ASSIGNED_SCOPE.into(), assigned.to_owned()),
            };
            self.note_change(ASSIGNED_SCOPE);
        }
    }

    /// Gives a setting the value that it has in `initial`.
    pub fn reset(&mut self, name: &str, initial: &Self) -> Result<()> {
        match initial.show(name) {
            Some(value) => self.set(name, &value),
            None => self.set(name, ""),
        }?;
        match name {
            SCOPE => self.has_own_scope = initial.has_own_scope,
            "tidemark.max_lag" => self.has_own_max_lag = initial.has_own_max_lag,
            _ => return Ok(()),
        }
        self.follow_row_security()
    }

    /// [`ROW_SECURITY`] decides the scope and the lag, unless the client has.
    fn follow_row_security(&mut self) -> Result<()> {
        let wants_every_row = self.show(ROW_SECURITY).as_deref() == Some("off");
        if !self.has_own_max_lag {
            self.freshness.max_lag = wants_every_row.then_some(Duration::ZERO);
        }
        if !self.has_own_scope {
            self.set_other(SCOPE, if wants_every_row { "all" } else { self.inherited_scope.as_str() })?;
            self.note_change(SCOPE);
        }
        Ok(())
    }

    /// Nothing, if the setting is unknown or only the session knows its value.
    pub fn show(&self, name: &str) -> Option<String> {
        Some(match name {
            "tidemark.max_lag" => self.freshness.max_lag.map(show_duration).unwrap_or_default(),
            "tidemark.after" => self.freshness.after.map(|after| after.to_string()).unwrap_or_default(),
            "tidemark.at" => self.at.map(|at| at.to_string()).unwrap_or_default(),
            "tidemark.request_id" => self.request_id.clone().unwrap_or_default(),
            HOLD_WRITES => show_bool(self.may_hold_writes),
            LOOKUPS_MAY_LAPSE => show_bool(self.lookups_may_lapse),
            AWAIT_STANDBY => show_bool(self.awaits_standby),
            "statement_timeout" => show_duration(self.statement_timeout.unwrap_or_default()),
            "idle_in_transaction_session_timeout" => {
                show_duration(self.idle_in_transaction_timeout.unwrap_or_default())
            }
            TIME_ZONE => self.text_style.zone.name().to_owned(),
            "intervalstyle" => INTERVAL_STYLES[usize::from(self.text_style.has_iso_intervals)].to_owned(),
            "default_transaction_read_only" => show_bool(self.default_read_only),
            _ => self.others.get(name).map(String::as_str).or_else(|| known(name)?.default())?.to_owned(),
        })
    }

    fn custom_count(&self) -> usize {
        self.others.keys().filter(|name| name.contains('.') && !name.starts_with("tidemark.")).count()
    }

    fn set_other(&mut self, name: &str, value: &str) -> Result<()> {
        let name: Cow<str> = match known(name) {
            Some(Known { name, kind: Kind::Free(default), .. }) => {
                check_free(name, default, value)?;
                (*name).into()
            }
            Some(Known { name, kind: Kind::OneOf(accepted), .. }) => {
                let is_accepted = |part: &str| {
                    accepted.iter().any(|accepted| accepted.eq_ignore_ascii_case(part.trim_matches([' ', '"', '\''])))
                };
                let refusal = || {
                    let hint = format!("{name} is always {}.", accepted[0]);
                    SqlError::unsupported(format_args!("setting {name} to \"{value}\""), hint)
                };
                return value.split(',').all(is_accepted).then_some(()).ok_or_else(refusal);
            }
            Some(_) => {
                let message = format!("parameter \"{name}\" cannot be changed");
                return Err(SqlError::new(sqlstate::CANT_CHANGE_RUNTIME_PARAM, message));
            }
            // A misspelt `tidemark.max_lag` must not pass for an application's own setting.
            None if !name.contains('.') || name.starts_with("tidemark.") => return Err(unrecognized(name)),
            None if !self.others.contains_key(name) && self.custom_count() >= CUSTOM_SETTINGS_MAX => {
                return Err(SqlError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, "too many custom settings"));
            }
            None => name.to_owned().into(),
        };
        self.others.insert(name, value.to_owned());
        Ok(())
    }
}

/// See [`Settings::is_jdbc`].
pub fn is_sign_of_jdbc(name: &str, value: &str) -> bool {
    let signs = [("datestyle", "ISO"), ("application_name", "PostgreSQL JDBC Driver")];
    signs.iter().any(|sign| name.eq_ignore_ascii_case(sign.0) && value == sign.1)
}

/// Whether the `parameters` of a startup message ask for the site's leader.
pub fn prefers_leader(parameters: &BTreeMap<String, String>) -> Result<bool> {
    let options = parameters.get("options").map_or(Ok(Vec::new()), |options| parse_options(options))?;
    let mut all = options.iter().map(|(name, value)| (name, value)).chain(parameters);
    let last = all.rfind(|(name, _)| name.eq_ignore_ascii_case(PREFER_LEADER));
    last.map_or(Ok(false), |(_, value)| parse_bool(PREFER_LEADER, value))
}

/// The columns of SHOW. No name means `ALL`.
pub fn columns(name: Option<&str>) -> Vec<Column> {
    let column = |name: &str| Column::new(name, Type::Text);
    match name {
        Some(name) => vec![column(known(name).map_or(name, |known| known.name))],
        None => ["name", "setting", "description"].map(column).into(),
    }
}

pub fn call_columns(calls: &[SettingCall]) -> Vec<Column> {
    calls.iter().map(|call| Column::new(&call.label, Type::Text)).collect()
}

pub fn show_bool(value: bool) -> String {
    if value { "on" } else { "off" }.into()
}

fn is_debug_level(value: &str) -> bool {
    matches!(value.to_ascii_lowercase().strip_prefix("debug"), Some("" | "1" | "2" | "3" | "4" | "5"))
}

fn parse_position(name: &str, value: &str) -> Result<Position> {
    value.parse().map_err(|_| invalid(name, value).with_hint("Use a value from SHOW tidemark.position."))
}

/// Reads `-c name=value` and `--name=value`. Blanks separate words, unless a backslash comes before them.
fn parse_options(options: &str) -> Result<Vec<(String, String)>> {
    let mut words = vec![String::new()];
    let mut characters = options.chars();
    while let Some(character) = characters.next() {
        let word = words.last_mut().expect("there is always a word");
        match character {
            '\\' => word.extend(characters.next()),
            _ if character.is_ascii_whitespace() => words.push(String::new()),
            _ => word.push(character),
        }
    }
    let mut words = words.iter().map(String::as_str).filter(|word| !word.is_empty());
    let mut pairs = Vec::new();
    while let Some(word) = words.next() {
        let assignment = if word == "-c" { words.next() } else { word.strip_prefix("-c").or(word.strip_prefix("--")) };
        let (name, value) = assignment.and_then(|assignment| assignment.split_once('=')).ok_or_else(|| {
            SqlError::new(sqlstate::SYNTAX_ERROR, format!("invalid command-line argument for server process: {word}"))
                .with_hint("Write each option as -c name=value.")
        })?;
        pairs.push((name.replace('-', "_"), value.to_owned()));
    }
    Ok(pairs)
}

fn invalid(name: &str, value: &str) -> SqlError {
    SqlError::invalid_parameter(format!("invalid value for parameter \"{name}\": \"{value}\""))
}
