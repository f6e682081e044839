//! Keeps the store from collecting versions that a reader on another thread still needs.
//!
//! The core says what to keep for reads that start now. But a read may run for a long time on an old view, and an open
//! transaction learns its position, and pins it, only after its first statement. So the store is told what the core
//! wanted when the *oldest view still in use* was published, and the pins on top. A session that pins before it lets
//! go of its view is therefore covered at every moment, however long it was held up in between.

use std::any::Any;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidemark_base::Position;
use tidemark_core::Retention;

#[derive(Default)]
pub struct Readers(Mutex<State>);

#[derive(Default)]
struct State {
    newest: Arc<Retention>,
    /// Oldest first, each with what was the newest when it was admitted.
    readers: Vec<(Weak<dyn Any + Send + Sync>, Arc<Retention>)>,
    /// With the number of guards for each.
    pins: BTreeMap<Position, usize>,
}

pub struct Pin {
    readers: Arc<Readers>,
    position: Position,
}

impl Readers {
    /// Keeps all that can be read now for as long as `reader` lives.
    pub fn admit<T: Any + Send + Sync>(&self, reader: &Arc<T>) {
        let mut state = self.0.lock();
        let entry = (Arc::downgrade(reader) as Weak<dyn Any + Send + Sync>, state.newest.clone());
        state.readers.retain(|(reader, _)| reader.strong_count() > 0);
        state.readers.push(entry);
    }

    pub fn pin(self: &Arc<Self>, position: Position) -> Pin {
        *self.0.lock().pins.entry(position).or_default() += 1;
        Pin { readers: self.clone(), position }
    }

    /// Takes the core's new wish, which holds for readers admitted from now on.
    pub fn advance(&self, retention: Retention) {
        self.0.lock().newest = Arc::new(retention);
    }

    /// What the store must keep.
    pub fn retention(&self) -> Retention {
        let state = self.0.lock();
        let oldest = state.readers.iter().find(|(reader, _)| reader.strong_count() > 0);
        let mut retention = Retention::clone(oldest.map_or(&state.newest, |(_, retention)| retention));
        let horizon = retention.horizon;
        state.pins.range(..horizon).for_each(|(&position, _)| retention.pin(position));
        retention
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        if let Entry::Occupied(mut guards) = self.readers.0.lock().pins.entry(self.position) {
            *guards.get_mut() -= 1;
            if *guards.get() == 0 {
                guards.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::{SiteId, Tick};

    use super::*;

    #[test]
    fn a_session_that_pins_late_is_covered_throughout() {
        let at = |tick| Position::start_of(Tick(tick), SiteId(0));
        let readers = Arc::new(Readers::default());
        let can_read = |position| readers.retention().readable_at_or_before(position) == Some(position);

        readers.advance(Retention { horizon: at(10), ..Retention::default() });
        let view = Arc::new(());
        readers.admit(&view);
        readers.advance(Retention { horizon: at(50), ..Retention::default() });
        assert!(can_read(at(20)));

        let (first, second) = (readers.pin(at(20)), readers.pin(at(20)));
        drop((view, first));
        assert!(can_read(at(20)) && !can_read(at(30)));

        drop(second);
        assert!(!can_read(at(20)));
    }
}
