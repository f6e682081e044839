//! A store whose failures are reported wherever they happen.
//!
//! Reads run on client and background threads too. There a failure would become one client's error, and the node would go
//! on voting and serving from a damaged disk.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Direction, Pack, Position, Span};
use tidemark_core::{DiskError, Store, Version, Visit};
use tidemark_store::DiskStore;

use super::Disk;

pub struct WatchedStore {
    pub store: Arc<DiskStore>,
    pub disk: Arc<Disk>,
}

impl WatchedStore {
    fn report(&self, error: &DiskError) {
        self.disk.store_failed(&self.store, error);
    }
}

impl Store for WatchedStore {
    fn get(&self, key: &[u8], at: Position) -> Result<Option<Version>, DiskError> {
        self.store.get(key, at).inspect_err(|error| self.report(error))
    }

    fn scan(&self, span: &Span, at: Position, direction: Direction, visit: Visit<Version>) -> Result<(), DiskError> {
        self.store.scan(span, at, direction, visit).inspect_err(|error| self.report(error))
    }

    fn versions(&self, span: &Span, visit: Visit<Version>) -> Result<(), DiskError> {
        self.store.versions(span, visit).inspect_err(|error| self.report(error))
    }

    fn get_once(&self, key: &[u8], at: Position) -> Result<Option<Version>, DiskError> {
        self.store.get_once(key, at).inspect_err(|error| self.report(error))
    }

    fn gap(&self, span: &Span, direction: Direction) -> Option<(Span, Position)> {
        self.store.gap(span, direction)
    }

    fn pack(&self, span: &Span, direction: Direction, may_pack: bool) -> Result<Option<Arc<Pack>>, DiskError> {
        self.store.pack(span, direction, may_pack).inspect_err(|error| self.report(error))
    }

    fn look_for_gap(&self, span: &Span) -> Result<(), DiskError> {
        self.store.look_for_gap(span).inspect_err(|error| self.report(error))
    }

    fn is_waiting_for_disk(&self) -> bool {
        self.store.is_waiting_for_disk()
    }

    fn spill(&self, user: u64) -> Option<Box<dyn tidemark_base::Spill>> {
        self.store.spill(user)
    }

    fn has_bales(&self, stack: tidemark_core::Stack) -> bool {
        self.store.has_bales(stack)
    }

    fn unbale(&self, stack: tidemark_core::Stack) {
        self.store.unbale(stack);
    }

    fn record(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.store.record(key).inspect_err(|error| self.report(error))
    }

    fn records(&self, start: &[u8], end: &[u8], direction: Direction, visit: Visit<Bytes>) -> Result<(), DiskError> {
        self.store.records(start, end, direction, visit).inspect_err(|error| self.report(error))
    }
}
