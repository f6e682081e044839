//! Time zones, and the one that is in force.
//!
//! The rules come from a database inside the program, never the machine's, so every node agrees. The zone in force is
//! thread-local, because it must reach code that has no room for another argument, such as `Display`. It is set only for the
//! length of a closure, so it cannot outlast an `await` or leak into another session's work. Outside any, it is UTC.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, OnceLock};

use jiff::tz::{AmbiguousOffset, Offset, TimeZone};

use super::{DAY, HOUR, Interval, MINUTE, SECOND, Timestamp};
use crate::{Result, SqlError};

/// After 400 years the calendar repeats, with its weekdays.
const CYCLE: i64 = 146_097 * DAY;
/// Text with a larger offset could not be read back.
const OFFSET_END: i64 = 16 * HOUR;
const NAME_BYTES_MAX: usize = 255;
/// With their hours east. PostgreSQL has more. Each that is also a name in the database is here, since it hides that name.
const ABBREVIATIONS: [(&str, i64); 16] = [
    ("HST", -10),
    ("PST", -8),
    ("MST PDT", -7),
    ("CST MDT", -6),
    ("EST CDT", -5),
    ("EDT", -4),
    ("UTC UCT UT GMT WET Z ZULU", 0),
    ("BST CET MET", 1),
    ("CEST EET", 2),
    ("EEST", 3),
    ("HKT", 8),
    ("JST KST", 9),
    ("AEST", 10),
    ("AEDT", 11),
    ("NZST", 12),
    ("NZDT", 13),
];

/// By name in lower case. Each zone is decoded when it is first used.
static DATABASE: LazyLock<BTreeMap<String, OnceLock<Option<Zone>>>> =
    LazyLock::new(|| tzdb_data::TZ_NAMES.iter().map(|name| (name.to_ascii_lowercase(), OnceLock::new())).collect());

thread_local! {
    static IN_FORCE: RefCell<Zone> = const { RefCell::new(Zone::UTC) };
    static USES: Cell<u64> = const { Cell::new(0) };
}

/// It is cheap to clone, and UTC by default.
#[derive(Clone, Debug, Default)]
pub struct Zone(Option<Arc<Named>>);

#[derive(Debug)]
struct Named {
    name: String,
    rules: Rules,
}

#[derive(Debug)]
enum Rules {
    /// Microseconds east, and the abbreviation.
    Fixed(i64, String),
    Changing(TimeZone),
}

impl Zone {
    pub const UTC: Self = Self(None);

    /// A value of the setting `TimeZone`: a name, a rule in POSIX's form, a number of hours, or `INTERVAL '...'`.
    pub fn of_setting(text: &str) -> Result<Self> {
        let invalid = || SqlError::invalid_parameter(format!("invalid value for parameter \"TimeZone\": \"{text}\""));
        if let Some((_, rest)) = text.split_at_checked(8).filter(|(word, _)| word.eq_ignore_ascii_case("interval")) {
            let quoted = rest.trim_start().strip_prefix('\'').and_then(|rest| rest.strip_suffix('\''));
            let span: Interval = quoted.ok_or_else(invalid)?.parse()?;
            return if span.months == 0 && span.days == 0 { Self::east(span.micros) } else { Err(invalid()) };
        }
        match text.trim_start().parse::<f64>() {
            Ok(hours) if hours.abs() < 168.0 => Self::east((hours * 3600.0) as i64 * SECOND),
            Ok(_) => Err(invalid()),
            Err(_) => Self::find(text)?.ok_or_else(invalid),
        }
    }

    /// A zone as `AT TIME ZONE` or a timestamp names it. Abbreviations come first.
    pub(crate) fn named(name: &str) -> Result<Self> {
        let is_among = |names: &str| names.split(' ').any(|other| other.eq_ignore_ascii_case(name));
        if let Some((_, hours)) = ABBREVIATIONS.iter().find(|(names, _)| is_among(names)) {
            return if *hours == 0 { Ok(Self::UTC) } else { Self::east(hours * HOUR) };
        }
        Self::find(name)?.ok_or_else(|| {
            if (3..=6).contains(&name.len()) && name.bytes().all(|byte| byte.is_ascii_alphabetic()) {
                let hint = "Give its full name, such as Asia/Singapore.";
                return SqlError::unsupported(format_args!("the time zone \"{name}\""), hint);
            }
            SqlError::invalid_parameter(format!("time zone \"{name:.63}\" not recognized"))
        })
    }

    /// As SHOW spells it. [`Self::of_setting`] reads it back.
    pub fn name(&self) -> &str {
        self.0.as_ref().map_or("UTC", |zone| &zone.name)
    }

    /// Whether its clocks always show what those in UTC do.
    pub fn is_like_utc(&self) -> bool {
        let changes = |rules: &TimeZone| rules.following(jiff::Timestamp::MIN).next().is_some();
        !matches!(self.rules(), Some(Rules::Changing(rules)) if changes(rules)) && self.offset_at(Timestamp(0)) == 0
    }

    /// Runs `work` with this zone in force.
    #[inline]
    pub fn apply<T>(&self, work: impl FnOnce() -> T) -> T {
        struct Restore(Zone);
        impl Drop for Restore {
            fn drop(&mut self) {
                IN_FORCE.set(std::mem::take(&mut self.0));
            }
        }
        let is_in_force = self.0.is_none() && IN_FORCE.with_borrow(|zone| zone.0.is_none());
        let _earlier = (!is_in_force).then(|| Restore(IN_FORCE.replace(self.clone())));
        work()
    }

    pub fn in_force() -> Self {
        USES.set(USES.get() + 1);
        IN_FORCE.with_borrow(Self::clone)
    }

    /// How often this thread has asked for the zone in force. Work that leaves the count as it was is right in every zone.
    pub fn uses() -> u64 {
        USES.get()
    }

    /// In microseconds east, here and below.
    pub(crate) fn offset_at(&self, moment: Timestamp) -> i64 {
        self.offset(|rules| rules.to_offset(instant(moment)))
    }

    /// The offset when its clocks show this. If they do twice, it is that of the later time. A time that they skip is read as if
    /// they had not changed. Both are as in PostgreSQL.
    pub(crate) fn offset_showing(&self, shown: Timestamp) -> i64 {
        self.offset(|rules| match rules.to_ambiguous_timestamp(Offset::UTC.to_datetime(instant(shown))).offset() {
            AmbiguousOffset::Unambiguous { offset }
            | AmbiguousOffset::Gap { before: offset, .. }
            | AmbiguousOffset::Fold { after: offset, .. } => offset,
        })
    }

    pub(crate) fn abbreviation_at(&self, moment: Timestamp) -> String {
        match self.rules() {
            None => "UTC".to_owned(),
            Some(Rules::Fixed(_, abbreviation)) => abbreviation.clone(),
            Some(Rules::Changing(rules)) => rules.to_offset_info(instant(moment)).abbreviation().to_owned(),
        }
    }

    fn rules(&self) -> Option<&Rules> {
        self.0.as_ref().map(|zone| &zone.rules)
    }

    fn offset(&self, look_up: impl FnOnce(&TimeZone) -> Offset) -> i64 {
        match self.rules() {
            None => 0,
            Some(Rules::Fixed(offset, _)) => *offset,
            Some(Rules::Changing(rules)) => i64::from(look_up(rules).seconds()) * SECOND,
        }
    }

    fn east(offset: i64) -> Result<Self> {
        let east = offset_text(offset, false);
        let name = format!("<{east}>{}{}", if offset < 0 { '+' } else { '-' }, &east[1..]);
        Self::new(name, Rules::Fixed(offset, east))
    }

    /// By a name in the database, or a rule in POSIX's form.
    fn find(text: &str) -> Result<Option<Self>> {
        if text.eq_ignore_ascii_case("utc") || text.eq_ignore_ascii_case("z") {
            return Ok(Some(Self::UTC));
        }
        if text.len() > NAME_BYTES_MAX {
            return Ok(None);
        }
        if let Some(decoded) = DATABASE.get(&text.to_ascii_lowercase()) {
            return Ok(decoded.get_or_init(|| Self::decode(text.as_bytes())).clone());
        }
        let name = text.to_ascii_uppercase();
        // A rule that does not say when the clocks change goes by the United States.
        let changing = || TimeZone::posix(&name).or_else(|_| TimeZone::posix(&format!("{name},M3.2.0,M11.1.0")));
        let rules = fixed_rule(&name).or_else(|| changing().ok().map(Rules::Changing));
        rules.map(|rules| Self::new(name, rules)).transpose()
    }

    fn decode(name: &[u8]) -> Option<Self> {
        let (name, data) = (tzdb_data::normalize_name(name)?, tzdb_data::find_raw(name)?);
        let rules = Rules::Changing(TimeZone::tzif(name, data).ok()?);
        Some(Self(Some(Arc::new(Named { name: name.to_owned(), rules }))))
    }

    /// For rules that a user has made up.
    fn new(name: String, rules: Rules) -> Result<Self> {
        let zone = Self(Some(Arc::new(Named { name, rules })));
        let offsets = [0, 182 * DAY].map(|moment| zone.offset_at(Timestamp(moment)));
        if offsets.iter().all(|offset| (1 - OFFSET_END..OFFSET_END).contains(offset) && offset % MINUTE == 0) {
            return Ok(zone);
        }
        let hint = "Give an offset of whole minutes, and under 16 hours.";
        Err(SqlError::unsupported(format_args!("the time zone \"{}\"", zone.name()), hint))
    }
}

/// `+08`, `+05:30` or `-00:44:30`.
pub(super) fn offset_text(offset: i64, always_has_minutes: bool) -> String {
    let (sign, all) = (if offset < 0 { '-' } else { '+' }, (offset / SECOND).abs());
    match (all / 3600, all / 60 % 60, all % 60) {
        (hours, 0, 0) if !always_has_minutes => format!("{sign}{hours:02}"),
        (hours, minutes, 0) => format!("{sign}{hours:02}:{minutes:02}"),
        (hours, minutes, seconds) => format!("{sign}{hours:02}:{minutes:02}:{seconds:02}"),
    }
}

/// `GMT-08:00` or `<+08>-8`, whose hours count west. Unlike POSIX and the library, PostgreSQL lets the abbreviation be empty.
fn fixed_rule(rule: &str) -> Option<Rules> {
    let (abbreviation, west) = match rule.strip_prefix('<') {
        Some(rest) => rest.split_once('>')?,
        None => rule.split_at(rule.find(|letter| matches!(letter, '0'..='9' | '+' | '-' | ','))?),
    };
    let mut offset = 0;
    let parts = west.strip_prefix(['+', '-']).unwrap_or(west).splitn(3, ':');
    for (digits, (unit, end)) in parts.zip([(HOUR, 168), (MINUTE, 60), (SECOND, 61)]) {
        let number = digits.parse::<u8>().ok().filter(|&number| number < end && !digits.starts_with('+'))?;
        offset += i64::from(number) * unit;
    }
    Some(Rules::Fixed(if west.starts_with('-') { offset } else { -offset }, abbreviation.to_owned()))
}

/// The library ends at the year 9999, so a moment is moved by whole cycles to between the years 1200 and 2800.
fn instant(Timestamp(micros): Timestamp) -> jiff::Timestamp {
    let micros = micros % CYCLE + (micros / CYCLE).signum() * CYCLE;
    jiff::Timestamp::from_second(Timestamp(micros).unix_micros().div_euclid(SECOND)).expect("it is near our time")
}
