//! Applies the committed log to this node's copy of the site's state, and follows it into the store.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::context::Context;
use crate::network_time::NetworkTime;
use crate::read::Readers;
use crate::site::{Event, SiteState};
use crate::stream::Record;
use crate::{Batch, DiskError, EntryId, LogIndex, Retention, Store, View};

pub(crate) struct Replica {
    pub state: SiteState,
    /// The newest view whose batch is known to be in the store, and its index.
    pub view: Arc<View>,
    pub stored: LogIndex,
    unstored: VecDeque<(LogIndex, Arc<View>)>,
    retention: Arc<Retention>,
    /// The entries at which the state was saved, from the last that is known to be durable.
    saved: VecDeque<LogIndex>,
    requests_ended: u64,
}

impl Replica {
    pub fn load(context: Arc<Context>, store: Arc<dyn Store>, time: NetworkTime) -> Result<Self, DiskError> {
        let state = SiteState::load(&*store, context.placement(), context.site)?;
        let retention = Arc::new(state.history.retention.clone());
        let readers = Arc::<Readers>::default();
        readers.retain(&mut Retention::clone(&retention));
        let view = View {
            context,
            store,
            readers,
            frontier: state.frontier.clone(),
            retention: retention.clone(),
            time,
            requests_ended: 0,
        };
        let stored = state.applied.index;
        Ok(Self {
            state,
            view: Arc::new(view),
            stored,
            unstored: VecDeque::new(),
            retention,
            saved: [stored].into(),
            requests_ended: 0,
        })
    }

    pub fn apply(&mut self, id: EntryId, events: Vec<Event>, batch: &mut Batch) -> Option<Record> {
        let tidies = events.iter().any(|event| matches!(event, Event::Tidy(_)));
        self.requests_ended += events.iter().filter(|event| matches!(event, Event::Conclude { .. })).count() as u64;
        let record = self.state.apply(self.view.context.placement(), id, events, batch);
        if tidies {
            self.saved.push_back(id.index);
        }
        record
    }

    /// Completes a batch, and returns the view that will hold once it is written.
    pub fn seal(&mut self, batch: &mut Batch, time: NetworkTime) -> Arc<View> {
        if let Some(retention) = &mut batch.retention {
            self.retention = Arc::new(retention.clone());
            self.view.readers.retain(retention);
            let oldest_read = retention.oldest_read();
            self.state.reclaim_dropped(oldest_read, batch);
        }
        let view = Arc::new(View {
            context: self.view.context.clone(),
            store: self.view.store.clone(),
            readers: self.view.readers.clone(),
            frontier: self.state.frontier.clone(),
            retention: self.retention.clone(),
            time,
            requests_ended: self.requests_ended,
        });
        self.unstored.push_back((batch.applied, view.clone()));
        view
    }

    pub fn note_stored(&mut self, index: LogIndex) {
        while let Some(newest) = self.unstored.pop_front_if(|(applied, _)| *applied <= index) {
            (self.stored, self.view) = newest;
        }
    }

    /// Returns the entry from which a restart would now replay the log.
    pub fn note_flushed(&mut self, index: LogIndex) -> LogIndex {
        while self.saved.get(1).is_some_and(|&next| next <= index) {
            self.saved.pop_front();
        }
        self.saved[0]
    }

    /// If flushing the store would let more of the log go, the entry from which the log is needed until then.
    pub fn flushable_after(&self) -> Option<LogIndex> {
        self.saved.get(1).is_some_and(|&next| next <= self.stored).then_some(self.saved[0])
    }
}
