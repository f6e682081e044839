//! A connection's settings: their names, the values that each accepts, and how each is shown.
//!
//! A setting that would change what SQL means, such as the time zone, accepts only the value that is implemented.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::Position;
use tidemark_core::Freshness;
use tidemark_sql::Column;
use tidemark_value::{Result, SqlError, Type, sqlstate};

const VALUE_BYTES_MAX: usize = 1024;
const CUSTOM_SETTINGS_MAX: usize = 100;

#[derive(Clone, Debug, Default)]
pub struct Settings {
    pub freshness: Freshness,
    /// Makes transactions read-only, and has them read exactly there.
    pub at: Option<Position>,
    /// For the transaction of the next query, which takes it away.
    pub request_id: Option<String>,
    pub statement_timeout: Option<Duration>,
    pub idle_in_transaction_timeout: Option<Duration>,
    pub default_read_only: bool,
    /// `client_min_messages`.
    pub notice_level: NoticeLevel,
    /// Those that no code here acts on, by lower-case name, where they differ from the default.
    others: BTreeMap<Cow<'static, str>, String>,
}

/// The least severity of the notices that a client wants, as an index into [`SEVERITIES`].
#[derive(Clone, Copy, Debug)]
pub struct NoticeLevel(Option<usize>);

/// From the least to the most important. `INFO` is sent whatever the level.
const SEVERITIES: [&str; 5] = ["log", "notice", "warning", "error", "info"];

/// A setting that every connection has.
pub struct Known {
    /// As PostgreSQL spells it.
    pub name: &'static str,
    /// Whether the client is told of its value, at login and at each change.
    pub reported: bool,
    kind: Kind,
}

enum Kind {
    /// It has a field of its own.
    Field,
    /// The session knows its value.
    Session,
    /// Cannot be set.
    Constant(&'static str),
    /// Always has the first value, but may be set to any of these, or a list of them.
    OneOf(&'static [&'static str]),
    /// Any text, and this by default.
    Free(&'static str),
}

const ISOLATION: Kind = Kind::OneOf(&["serializable", "repeatable read", "read committed", "read uncommitted"]);
const ON: Kind = Kind::OneOf(&["on", "true", "yes", "1"]);
const UTC: Kind = Kind::OneOf(&["UTC", "Etc/UTC", "GMT", "Etc/GMT", "Z", "Zulu", "UCT", "Universal", "0", "+00:00"]);

pub const KNOWN: &[Known] = &[
    reported("application_name", Kind::Free("")),
    quiet("bytea_output", Kind::OneOf(&["hex"])),
    quiet("check_function_bodies", Kind::Free("on")),
    // SQL_ASCII asks for no conversion, and is what psql sends in the C locale.
    reported("client_encoding", Kind::OneOf(&["UTF8", "UTF-8", "unicode", "SQL_ASCII"])),
    quiet("client_min_messages", Kind::Free("notice")),
    reported("DateStyle", Kind::OneOf(&["ISO, MDY", "ISO", "MDY", "US"])),
    quiet("default_transaction_isolation", ISOLATION),
    reported("default_transaction_read_only", Kind::Field),
    quiet("extra_float_digits", Kind::Free("1")),
    quiet("idle_in_transaction_session_timeout", Kind::Field),
    reported("in_hot_standby", Kind::Constant("off")),
    reported("integer_datetimes", Kind::Constant("on")),
    reported("IntervalStyle", Kind::OneOf(&["postgres"])),
    reported("is_superuser", Kind::Constant("off")),
    quiet("lc_collate", Kind::Constant("C")),
    quiet("lock_timeout", Kind::Free("0")),
    quiet("max_identifier_length", Kind::Constant("63")),
    quiet("password_encryption", Kind::OneOf(&["scram-sha-256"])),
    quiet("row_security", Kind::Free("on")),
    quiet("search_path", Kind::OneOf(&["\"$user\", public", "$user", "public", "pg_catalog"])),
    reported("server_encoding", Kind::Constant("UTF8")),
    reported("server_version", Kind::Constant(concat!("15.0 (Tidemark ", env!("CARGO_PKG_VERSION"), ")"))),
    quiet("server_version_num", Kind::Constant("150000")),
    reported("session_authorization", Kind::Session),
    reported("standard_conforming_strings", ON),
    quiet("statement_timeout", Kind::Field),
    quiet("synchronous_commit", Kind::OneOf(&["on", "off", "local", "remote_write"])),
    quiet("tidemark.after", Kind::Field),
    quiet("tidemark.at", Kind::Field),
    quiet("tidemark.lag_ms", Kind::Session),
    quiet("tidemark.max_lag", Kind::Field),
    quiet("tidemark.position", Kind::Session),
    quiet("tidemark.request_id", Kind::Field),
    quiet("tidemark.site", Kind::Session),
    quiet("tidemark.waited_for", Kind::Session),
    reported("TimeZone", UTC),
    quiet("transaction_isolation", ISOLATION),
    quiet("transaction_read_only", Kind::Session),
];

impl Known {
    pub fn can_change(&self) -> bool {
        matches!(self.kind, Kind::Field | Kind::Free(_))
    }
}

impl NoticeLevel {
    fn of(severity: &str) -> Self {
        Self(SEVERITIES.iter().position(|known| known.eq_ignore_ascii_case(severity)))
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
    /// The settings that a client asks for in its startup message, directly or in `options`.
    pub fn at_startup(parameters: &BTreeMap<String, String>) -> Result<Self> {
        let mut settings = Self::default();
        let options = parameters.get("options").map_or(Ok(Vec::new()), |options| parse_options(options))?;
        let direct = parameters.iter().filter(|(name, _)| !matches!(name.as_str(), "user" | "database" | "options"));
        for (name, value) in &options {
            settings.set(&name.to_ascii_lowercase(), value)?;
        }
        for (name, value) in direct {
            match settings.set(&name.to_ascii_lowercase(), value) {
                // Some drivers always send the machine's zone. They are told that it is UTC, and read offsets anyway.
                Err(_) if name.eq_ignore_ascii_case("timezone") => {}
                result => result?,
            }
        }
        Ok(settings)
    }

    /// `name` is in lower case, here and below.
    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        if value.len() > VALUE_BYTES_MAX {
            return Err(invalid(name, "...").with_detail(format!("The limit is {VALUE_BYTES_MAX} bytes.")));
        }
        let given = Some(value).filter(|value| !value.is_empty());
        let timeout = || Ok(Some(parse_duration(name, value)?).filter(|timeout| !timeout.is_zero()));
        match name {
            "tidemark.max_lag" => self.freshness.max_lag = given.map(|lag| parse_duration(name, lag)).transpose()?,
            "tidemark.after" => self.freshness.after = given.map(|after| parse_position(name, after)).transpose()?,
            "tidemark.at" => self.at = given.map(|at| parse_position(name, at)).transpose()?,
            "tidemark.request_id" => self.request_id = given.map(str::to_owned),
            "statement_timeout" => self.statement_timeout = timeout()?,
            "idle_in_transaction_session_timeout" => self.idle_in_transaction_timeout = timeout()?,
            "default_transaction_read_only" => self.default_read_only = parse_bool(name, value)?,
            "client_min_messages" => {
                self.set_other(name, value).map(|()| self.notice_level = NoticeLevel::of(value))?
            }
            _ => self.set_other(name, value)?,
        }
        Ok(())
    }

    /// Gives a setting the value that it has in `initial`.
    pub fn reset(&mut self, name: &str, initial: &Self) -> Result<()> {
        match initial.show(name) {
            Some(value) => self.set(name, &value),
            None => self.set(name, ""),
        }
    }

    /// Nothing, if the setting is unknown or only the session knows its value.
    pub fn show(&self, name: &str) -> Option<String> {
        Some(match name {
            "tidemark.max_lag" => self.freshness.max_lag.map(show_duration).unwrap_or_default(),
            "tidemark.after" => self.freshness.after.map(|after| after.to_string()).unwrap_or_default(),
            "tidemark.at" => self.at.map(|at| at.to_string()).unwrap_or_default(),
            "tidemark.request_id" => self.request_id.clone().unwrap_or_default(),
            "statement_timeout" => show_duration(self.statement_timeout.unwrap_or_default()),
            "idle_in_transaction_session_timeout" => {
                show_duration(self.idle_in_transaction_timeout.unwrap_or_default())
            }
            "default_transaction_read_only" => show_bool(self.default_read_only),
            _ => match (self.others.get(name), known(name).map(|known| &known.kind)) {
                (Some(value), _) => value.clone(),
                (None, Some(&(Kind::Constant(value) | Kind::Free(value) | Kind::OneOf(&[value, ..])))) => value.into(),
                (None, _) => return None,
            },
        })
    }

    fn set_other(&mut self, name: &str, value: &str) -> Result<()> {
        let name: Cow<str> = match known(name) {
            Some(Known { name, kind: Kind::Free(_), .. }) => (*name).into(),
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
            None if self.others.len() >= CUSTOM_SETTINGS_MAX && !self.others.contains_key(name) => {
                return Err(SqlError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, "too many custom settings"));
            }
            None => name.to_owned().into(),
        };
        self.others.insert(name, value.to_owned());
        Ok(())
    }
}

pub fn known(name: &str) -> Option<&'static Known> {
    KNOWN.iter().find(|known| known.name.eq_ignore_ascii_case(name))
}

/// The columns of SHOW. No name means `ALL`.
pub fn columns(name: Option<&str>) -> Vec<Column> {
    let column = |name: &str| Column::new(name, Type::Text);
    match name {
        Some(name) => vec![column(known(name).map_or(name, |known| known.name))],
        None => ["name", "setting", "description"].map(column).into(),
    }
}

pub fn unrecognized(name: &str) -> SqlError {
    SqlError::new(sqlstate::UNDEFINED_OBJECT, format!("unrecognized configuration parameter \"{name}\""))
        .with_hint("SHOW ALL lists the settings.")
}

pub fn parse_bool(name: &str, value: &str) -> Result<bool> {
    match value.to_ascii_lowercase().as_str() {
        "on" | "true" | "t" | "yes" | "y" | "1" => Ok(true),
        "off" | "false" | "f" | "no" | "n" | "0" => Ok(false),
        _ => Err(SqlError::invalid_parameter(format!("parameter \"{name}\" requires a Boolean value"))),
    }
}

pub fn show_bool(value: bool) -> String {
    if value { "on" } else { "off" }.into()
}

const fn reported(name: &'static str, kind: Kind) -> Known {
    Known { name, reported: true, kind }
}

const fn quiet(name: &'static str, kind: Kind) -> Known {
    Known { name, reported: false, kind }
}

/// Each unit in milliseconds, largest first.
const UNITS: [(&str, u128); 5] = [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

/// A number with a unit, or else of milliseconds.
fn parse_duration(name: &str, value: &str) -> Result<Duration> {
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
        invalid(name, value).with_hint("Give a time such as '500ms'. The units are us, ms, s, min, h and d.")
    })
}

fn show_duration(duration: Duration) -> String {
    let milliseconds = duration.as_millis();
    let unit = UNITS.iter().find(|(_, size)| milliseconds > 0 && milliseconds.is_multiple_of(*size));
    unit.map_or_else(|| "0".into(), |(unit, size)| format!("{}{unit}", milliseconds / size))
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
