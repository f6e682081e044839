//! Who runs a statement, and with which settings. The session sends these along, so every run of the statement sees the same.

use tidemark_value::{SessionFacts, Text};

use crate::error::{Checked, unsupported};
use crate::setting::{self, Kind};

#[derive(Clone)]
pub struct Caller {
    pub session: SessionFacts,
    /// The administrator who is not in the catalog, and who is shown as the owner of every object.
    pub founder: Text,
    pub site: Text,
    pub is_administrator: bool,
    /// A `SECURITY DEFINER` function runs as its owner.
    pub is_in_definer: bool,
    /// Whether a name that finds a temporary table is refused.
    pub bars_temporary_tables: bool,
    /// The one in force, which inside a function may not be the session's. None is the default.
    pub search_path: Option<String>,
}

impl Caller {
    pub fn user(&self) -> &str {
        self.session.user.as_ref().unwrap_or(&self.founder)
    }

    pub fn current_user(&self) -> &str {
        if self.is_in_definer { &self.founder } else { self.user() }
    }

    /// Whether the system tables have the same rows for both.
    pub fn is_shown_the_same(&self, other: &Self) -> bool {
        let Self { session, founder, site, is_administrator, is_in_definer, bars_temporary_tables, search_path } = self;
        (&session.user, &session.settings) == (&other.session.user, &other.session.settings)
            && (founder, site, search_path) == (&other.founder, &other.site, &other.search_path)
            && [*is_administrator, *is_in_definer, *bars_temporary_tables]
                == [other.is_administrator, other.is_in_definer, other.bars_temporary_tables]
    }

    /// None if there is no such setting.
    pub fn setting(&self, name: &str) -> Checked<Option<&str>> {
        if let Some(path) = self.search_path.as_ref().filter(|_| name.eq_ignore_ascii_case("search_path")) {
            return Ok(Some(path));
        }
        let mut changed = self.session.settings.iter().flat_map(|changed| changed.iter());
        if let Some((_, value)) = changed.find(|(known, _)| known.eq_ignore_ascii_case(name)) {
            return Ok(Some(value));
        }
        let Some(known) = setting::known(name) else { return Ok(None) };
        match (known.name, &known.kind) {
            ("session_authorization", _) => Ok(Some(self.user())),
            ("is_superuser", _) => Ok(Some(if self.is_administrator { "on" } else { "off" })),
            ("tidemark.site", _) => Ok(Some(&self.site)),
            (name, kind) if name.starts_with("tidemark.") || matches!(kind, Kind::Session) => {
                Err(unsupported(format_args!("reading {name} inside a query"), "Use SHOW."))
            }
            _ => Ok(known.default()),
        }
    }
}
