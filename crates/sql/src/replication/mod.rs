//! PostgreSQL's logical replication, made from the change feeds. There is no other log.
//!
//! - `lsn` numbers the changes, so that a consumer can say where it is.
//! - `slot` is what a site keeps of a consumer, in rows of its own.
//! - `selection` works out from the catalog which feeds a consumer follows, and `holdings` whose rows it has had.
//! - `decoder` merges those feeds by position, and `pgoutput` writes the messages.
//! - `command` reads what a replication connection says.
//!
//! Nothing here waits or sends. The session does that.

mod command;
mod decoder;
mod holdings;
mod lsn;
mod pgoutput;
mod selection;
mod slot;
mod source;

pub use command::{ReplicationCommand, SnapshotUse, Start};
pub use decoder::{Decoder, Need, Refill, Stretch, is_quiet_at, survey_for_new_slot};
pub use holdings::Holdings;
pub use lsn::Lsn;
pub use pgoutput::keepalive;
pub use selection::Consumer;
pub use slot::{Sender, Slot, SlotWrite};

use tidemark_base::{Access, Fragment};

use crate::error::{SqlError, fail, sqlstate};

/// The only output plugin.
pub const PLUGIN: &str = "pgoutput";

/// Just after the site's present. This is no read.
pub(crate) fn present(access: &dyn Access) -> Lsn {
    let own = Fragment::slots(access.placement().owner_of(access.site()));
    access.copy_state(own).map(|it| Lsn::reading(it.complete_through.tick)).unwrap_or_default()
}

/// For a consumer that would miss something if it went on.
pub fn cannot_go_on(why: impl std::fmt::Display) -> SqlError {
    fail(sqlstate::CHANGES_TRIMMED, format!("this replication slot cannot go on: {why}"))
        .with_hint("Drop the slot, make a new one, and copy the tables again.")
}
