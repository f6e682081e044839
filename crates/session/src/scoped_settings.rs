//! Settings inside transactions: a rollback undoes SET, and any end undoes SET LOCAL.

use std::ops::Deref;
use std::sync::Arc;

use tidemark_base::Reservation;
use tidemark_value::Result;

use crate::memory::Reserve;
use crate::settings::Settings;

/// How many times over the names and values may be in memory: twice in each of the copies that can differ.
const COPIES: usize = 8;

/// Derefs to the settings in force.
pub struct ScopedSettings {
    current: Arc<Settings>,
    /// What RESET goes back to.
    initial: Arc<Settings>,
    on_rollback: Option<Arc<Settings>>,
    on_commit: Option<Arc<Settings>>,
    /// What the client was last told, if anything has changed since.
    unreported: Option<Arc<Settings>>,
    /// For the most that they have been. Copies at savepoints are counted by their block.
    memory: Reservation,
}

/// The settings as they were at a savepoint.
pub struct SavedSettings {
    current: Arc<Settings>,
    on_commit: Option<Arc<Settings>>,
}

impl ScopedSettings {
    pub fn new(settings: Settings, memory: Reservation) -> Self {
        let current = Arc::new(settings);
        Self { initial: current.clone(), current, on_rollback: None, on_commit: None, unreported: None, memory }
    }

    /// No value means the one at login.
    pub fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        if value.is_some() {
            self.memory.resize(self.memory.bytes().max(COPIES * self.current.changed_bytes()))?;
        }
        let initial = self.initial.clone();
        self.change(local, |settings| match value {
            Some(value) => settings.set(name, value),
            None => settings.reset(name, &initial),
        })
    }

    pub fn reset_all(&mut self) -> Result<()> {
        let initial = self.initial.clone();
        self.change(false, |settings| {
            settings.clone_from(&initial);
            Ok(())
        })
    }

    /// No rollback or RESET may bring the id back, or it would name a second transaction.
    pub fn take_request_id(&mut self) -> Option<String> {
        let request_id = self.current.request_id.clone()?;
        let saved = self.on_rollback.iter_mut().chain(&mut self.on_commit);
        for settings in saved.chain([&mut self.current, &mut self.initial]) {
            if settings.request_id.is_some() {
                Arc::make_mut(settings).request_id = None;
            }
        }
        Some(request_id)
    }

    /// Whether an id has been set for this transaction only, and no query has taken it.
    pub fn has_local_request_id(&self) -> bool {
        self.request_id.is_some()
            && self.on_commit.as_ref().is_some_and(|lasting| lasting.request_id != self.request_id)
    }

    /// Whether a commit would leave an id waiting on a connection that other clients may share.
    pub fn has_stray_request_id(&self) -> bool {
        self.on_commit.as_ref().unwrap_or(&self.current).request_id.is_some()
    }

    pub fn end_transaction(&mut self, committed: bool) {
        let (on_commit, on_rollback) = (self.on_commit.take(), self.on_rollback.take());
        if let Some(restored) = if committed { on_commit } else { on_rollback } {
            let replaced = std::mem::replace(&mut self.current, restored);
            self.unreported.get_or_insert(replaced);
        }
    }

    pub fn save(&self) -> SavedSettings {
        SavedSettings { current: self.current.clone(), on_commit: self.on_commit.clone() }
    }

    /// The request id stays as it is, so that one which has been taken does not come back, and one that waits is not lost.
    pub fn restore(&mut self, saved: &SavedSettings) {
        let replaced = std::mem::replace(&mut self.current, saved.current.clone());
        let lasting_id = self.on_commit.as_ref().unwrap_or(&replaced).request_id.clone();
        self.on_commit.clone_from(&saved.on_commit);
        if lasting_id != replaced.request_id {
            self.on_commit.get_or_insert_with(|| saved.current.clone());
        }
        let on_commit = self.on_commit.iter_mut().map(|settings| (settings, &lasting_id));
        for (settings, request_id) in on_commit.chain([(&mut self.current, &replaced.request_id)]) {
            if settings.request_id != *request_id {
                Arc::make_mut(settings).request_id.clone_from(request_id);
            }
        }
        self.unreported.get_or_insert(replaced);
    }

    pub fn take_unreported(&mut self) -> Option<Arc<Settings>> {
        self.unreported.take()
    }

    fn change(&mut self, local: bool, change: impl Fn(&mut Settings) -> Result<()>) -> Result<()> {
        self.on_rollback.get_or_insert_with(|| self.current.clone());
        self.unreported.get_or_insert_with(|| self.current.clone());
        if local {
            self.on_commit.get_or_insert_with(|| self.current.clone());
        } else if let Some(on_commit) = &mut self.on_commit {
            change(Arc::make_mut(on_commit))?;
        }
        change(Arc::make_mut(&mut self.current))
    }
}

impl Deref for ScopedSettings {
    type Target = Settings;

    fn deref(&self) -> &Settings {
        &self.current
    }
}
