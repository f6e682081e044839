//! What the nodes of a restored cluster begin with: rows from before the first tick, and the catalog as the first change of the schema.
//!
//! Every site gets the same rows at the same position, so no stream has to bring them. The log starts as if trimmed, so a node
//! with an empty disk takes a snapshot, and does not replay the log on an empty store.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Format, Formats, Operation, Plan, Position, SiteId};
use tidemark_wire::change::Decree;
use tidemark_wire::event::Event;
use tidemark_wire::schema::{Attested, ChangeNumber, SchemaChange, SchemaEvent};
use tidemark_wire::stream::{StreamId, Update, Write};

use crate::site::SiteState;
use crate::{Batch, EntryId, HardState, LogId, LogIndex, LogWrite, MemoryStore, RecoveryState, Term, Version, View};

const ROWS_AT: Position = Position { counter: 1, ..Position::MIN };

/// All but the rows. It is written after them.
pub struct Seed {
    pub batch: Batch,
    pub log: LogWrite,
}

impl Seed {
    /// The version that a restored row has, or its deletion. Of two for one key, a store keeps the one that it got last.
    pub fn version(value: Option<Bytes>) -> Version {
        Version { position: ROWS_AT, number: 1, value }
    }

    /// The row that goes with the request id that has this key.
    pub fn receipt_for(id_key: &[u8]) -> (Bytes, Bytes) {
        crate::run::receipt_for_restored(id_key)
    }

    /// `stream_id` must be the same for all of the site's nodes.
    pub fn new(plan: &Plan, site: SiteId, stream_id: u64, catalog: &[(Bytes, Bytes)], format: Format) -> Self {
        let (placement, entry) = (&plan.placement, EntryId { term: Term(1), index: LogIndex(1) });
        let write = |(key, value)| Write { key, operation: Operation::Insert, number: 1, value };
        let change = SchemaChange {
            number: ChangeNumber(1),
            origin: placement.sites().find(|&it| plan.may_administer(it)).unwrap_or(placement.site_at(0)),
            catalog: Update::whole(catalog_position(), catalog.iter().cloned().map(write).collect()),
            voters: placement.founders(),
            rows: None,
            decree: None,
        };
        let raising = (format >= Formats::KNOWN.oldest).then(|| SchemaChange {
            number: ChangeNumber(2),
            catalog: Update::whole(catalog_position(), Vec::new()),
            decree: Some(Decree::Format(format)),
            ..change.clone()
        });
        let adopt = |change| Event::Schema(SchemaEvent::Adopt(Attested { change: Arc::new(change), signature: None }));
        let mut events = vec![Event::BeginWith(Box::new(placement.spec().clone())), adopt(change)];
        events.extend(raising.map(adopt).into_iter().chain([Event::Found(StreamId(stream_id), None)]));
        let mut state = SiteState::load(&MemoryStore::default(), placement, site).expect("an empty store is sound");
        let mut batch = Batch::default();
        state.apply(
            placement,
            &crate::LogEntry { id: entry, data: crate::codec::encode(&events) },
            events,
            |_| true,
            &mut batch,
        );
        let log_id = Some(LogId(stream_id));
        let recovery = RecoveryState { log_id, committed: entry, held: entry, is_complete: true, ..Default::default() };
        let hard_state = Some(HardState { term: entry.term, vote: 0 });
        Self { batch, log: LogWrite { reset: Some(entry), hard_state, recovery: Some(recovery), ..Default::default() } }
    }

    /// Whether the site has begun with a seed.
    pub fn is_beneath(view: &View) -> bool {
        view.frontier.changes.is_restored()
    }
}

fn catalog_position() -> Position {
    ROWS_AT.next_prepared().expect("the first tick is unused")
}
