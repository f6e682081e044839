//! SHOW, and the settings that a client is told of unasked.

use tidemark_sql::Column;
use tidemark_value::{Result, Type, Value};

use super::pending::Pending;
use super::{Block, Protocol, Session};
use crate::errors;
use crate::protocol::reply::{self, Formats};
use crate::settings::{self, KNOWN, Settings};

/// These describe the last committed transaction.
const STANDING: [&str; 3] = ["tidemark.position", "tidemark.lag_ms", "tidemark.waited_for"];

/// No name means `ALL`.
pub fn columns(name: Option<&str>) -> Vec<Column> {
    let column = |name: &str| Column::new(name, Type::Text);
    match name {
        Some(name) => vec![column(settings::known(name).map_or(name, |known| known.name))],
        None => ["name", "setting", "description"].map(column).into(),
    }
}

impl Session {
    pub(super) fn show(&mut self, name: Option<&str>, protocol: Protocol) -> Result<()> {
        let rows = match name {
            Some(name) => vec![vec![Value::text(self.setting(name).ok_or_else(|| settings::unrecognized(name))?)]],
            None => {
                let row =
                    |name: &str| [name, &self.setting(&name.to_lowercase()).unwrap_or_default(), ""].map(Value::text);
                KNOWN.iter().map(|known| row(known.name).into()).collect()
            }
        };
        self.write_setting(name, &rows, &columns(name), protocol);
        reply::command_complete(&mut self.socket.output, "SHOW");
        Ok(())
    }

    pub(super) fn write_setting(
        &mut self,
        name: Option<&str>,
        rows: &[Vec<Value>],
        columns: &[Column],
        protocol: Protocol,
    ) {
        if protocol == Protocol::Simple {
            reply::row_description(&mut self.socket.output, columns, &Formats::Text);
        }
        match STANDING.into_iter().find(|&standing| name == Some(standing)) {
            // Sent along with a transaction that has no BEGIN, it is about that transaction, which has yet to run.
            Some(name) if !self.pending.is_empty() && self.block != Block::Explicit => {
                self.leave_gap(Pending::show(name));
            }
            // Text is the same in both formats.
            _ => rows.iter().for_each(|row| reply::data_row(&mut self.socket.output, row, columns, &Formats::Text)),
        }
    }

    pub(super) fn show_late(&mut self, name: &str) {
        let row = [Value::text(self.setting(name).unwrap_or_default())];
        reply::data_row(&mut self.socket.output, &row, &columns(Some(name)), &Formats::Text);
    }

    /// Tells the client of the settings that differ from `before`, or else of all.
    pub(super) fn report_settings(&mut self, before: Option<&Settings>) {
        for known in KNOWN.iter().filter(|known| known.reported && (before.is_none() || known.can_change())) {
            let name = known.name.to_ascii_lowercase();
            let value = self.setting(&name);
            if before.is_none_or(|before| before.show(&name) != value) {
                reply::parameter_status(&mut self.socket.output, known.name, &value.unwrap_or_default());
            }
        }
    }

    pub(super) fn setting(&self, name: &str) -> Option<String> {
        let (placement, last) = (&self.plan.placement, self.last.as_ref());
        Some(match name {
            "tidemark.position" => last.map(|last| last.position.to_string()).unwrap_or_default(),
            "tidemark.lag_ms" => last.map_or(0, |last| errors::milliseconds(last.lag)).to_string(),
            "tidemark.waited_for" => {
                let sites = last.into_iter().flat_map(|last| &last.waited_for);
                sites.map(|&site| placement.site_name(site)).collect::<Vec<_>>().join(",")
            }
            "tidemark.site" => placement.site_name(self.site).to_owned(),
            "session_authorization" => self.user.clone(),
            "transaction_read_only" => settings::show_bool(self.is_read_only()),
            _ => return self.settings.show(name),
        })
    }
}
