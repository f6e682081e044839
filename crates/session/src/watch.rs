//! What a session is doing, where others can see it.
//!
//! Every statement passes here, so the session only takes a lock of its own and shares a text that it has anyway. Whoever looks
//! does the copying.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_base::{Moment, SiteId};
use tidemark_core::Wait;
use tidemark_executor::Statement;
use tidemark_sql::advisory::Lock;
use tidemark_sql::outline::for_activity;

use crate::block::BlockStatus;

/// These are PostgreSQL's defaults.
const QUERY_BYTES_MAX: usize = 1023;
const NAME_BYTES_MAX: usize = 63;
/// An idle session keeps no more than about this for a statement that is over, since nothing counts that memory.
const KEPT_BYTES_MAX: usize = 2 * QUERY_BYTES_MAX;

#[derive(Default)]
pub struct Watch(Mutex<Doing>);

#[derive(Default)]
struct Doing {
    progress: Progress,
    application: String,
    /// The latest text that the client sent, or that of a prepared command.
    text: Arc<String>,
    /// Set if a prepared query has been executed since.
    statement: Option<Arc<Statement>>,
    locks: Vec<Lock>,
    /// It counts only while the session shows a wait for an advisory lock.
    wanted_lock: Option<Lock>,
}

#[derive(Clone, Copy, Default)]
pub struct Progress {
    is_active: bool,
    has_failed: bool,
    wait: Option<(Wait, Option<SiteId>)>,
    pub transaction_began: Option<Moment>,
    pub query_began: Option<Moment>,
    pub state_changed: Option<Moment>,
}

/// What one look at a session shows.
pub struct Glimpse {
    pub progress: Progress,
    pub application: String,
    pub query: String,
    pub locks: Vec<Lock>,
    pub awaited_lock: Option<Lock>,
}

/// Shows a wait until it is dropped.
pub struct Waiting {
    watch: Arc<Watch>,
    before: Option<(Wait, Option<SiteId>)>,
}

impl Watch {
    pub fn look(&self) -> Glimpse {
        let doing = self.0.lock();
        let (progress, application, query) = (doing.progress, doing.application.clone(), doing.query().to_owned());
        let is_awaited = matches!(progress.wait, Some((Wait::AdvisoryLock, _)));
        let (locks, awaited_lock) = (doing.locks.clone(), doing.wanted_lock.filter(|_| is_awaited));
        drop(doing);
        Glimpse { progress, application, query: for_activity(query), locks, awaited_lock }
    }

    pub(crate) fn show_locks(&self, held: Vec<Lock>, wanted: Option<Lock>) {
        let mut doing = self.0.lock();
        (doing.locks, doing.wanted_lock) = (held, wanted);
    }

    pub fn waiting(self: &Arc<Self>, wait: Wait, site: Option<SiteId>) -> Waiting {
        Waiting { watch: self.clone(), before: self.0.lock().progress.wait.replace((wait, site)) }
    }

    pub(crate) fn name_application(&self, name: &str) {
        name[..name.floor_char_boundary(NAME_BYTES_MAX)].clone_into(&mut self.0.lock().application);
    }

    /// Gives the text back shared, in the place of the last one if nobody else still has that.
    pub(crate) fn begin_text(&self, text: String, now: Moment) -> Arc<String> {
        let mut doing = self.0.lock();
        doing.begin(None, now);
        match Arc::get_mut(&mut doing.text) {
            Some(last) => *last = text,
            None => doing.text = Arc::new(text),
        }
        doing.text.clone()
    }

    pub(crate) fn begin_command(&self, text: &Arc<String>, now: Moment) {
        let mut doing = self.0.lock();
        doing.begin(None, now);
        doing.text = text.clone();
    }

    pub(crate) fn begin_query(&self, statement: &Arc<Statement>, now: Moment) {
        self.0.lock().begin(Some(statement.clone()), now);
    }

    pub(crate) fn rest(&self, block: BlockStatus, now: Moment) {
        let mut doing = self.0.lock();
        let progress = &mut doing.progress;
        (progress.is_active, progress.has_failed) = (false, block == BlockStatus::Failed);
        progress.state_changed = Some(now);
        progress.transaction_began.take_if(|_| block == BlockStatus::None);
        let is_last_copy = |statement: &&Arc<Statement>| Arc::strong_count(statement) == 1;
        let bytes = |it: &Arc<Statement>| it.text.len() + it.results.as_deref().map_or(0, size_of_val);
        if doing.text.capacity().max(doing.statement.as_ref().filter(is_last_copy).map_or(0, bytes)) > KEPT_BYTES_MAX {
            (doing.text, doing.statement) = (Arc::new(doing.query().to_owned()), None);
        }
    }
}

impl Doing {
    fn begin(&mut self, statement: Option<Arc<Statement>>, now: Moment) {
        let progress = &mut self.progress;
        (progress.is_active, progress.query_began, progress.state_changed) = (true, Some(now), Some(now));
        progress.transaction_began.get_or_insert(now);
        self.statement = statement;
    }

    fn query(&self) -> &str {
        let text = self.statement.as_ref().map_or(&*self.text, |statement| &statement.text);
        &text[..text.floor_char_boundary(QUERY_BYTES_MAX)]
    }
}

impl Progress {
    /// In PostgreSQL's words. A statement is not over while its answer is stuck on the way out.
    pub fn state(&self) -> &'static str {
        match self.transaction_began {
            _ if self.is_active || self.wait.is_some() => "active",
            _ if self.has_failed => "idle in transaction (aborted)",
            Some(_) => "idle in transaction",
            None => "idle",
        }
    }

    pub fn wait(&self) -> Option<(Wait, Option<SiteId>)> {
        self.wait.or((!self.is_active).then_some((Wait::ClientRead, None)))
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        self.watch.0.lock().progress.wait = self.before;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_is_neither_copied_nor_given_a_new_place() {
        let (watch, text) = (Watch::default(), String::from("SELECT 2"));
        let (place, letters) = (Arc::as_ptr(&watch.begin_text("SELECT 1".into(), Moment(1))), text.as_ptr());
        watch.rest(BlockStatus::None, Moment(2));
        let shared = watch.begin_text(text, Moment(3));
        assert_eq!((Arc::as_ptr(&shared), shared.as_ptr()), (place, letters));
    }

    #[test]
    fn an_idle_session_keeps_only_the_start_of_a_long_text() {
        let watch = Watch::default();
        let long = Arc::downgrade(&watch.begin_text("é".repeat(5000), Moment(1)));
        watch.rest(BlockStatus::None, Moment(2));
        assert_eq!((long.strong_count(), watch.look().query), (0, "é".repeat(511)));
    }
}
