//! Lists and signals a node's client connections, for itself or for another node of its site.
//!
//! A call is one frame each way, on a connection of its own. So it needs no leader, and nothing of the core thread but the details
//! of waits: an operator asks just when those are in trouble.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::encoding::Encodable;
use tidemark_front::{Connections, Inquiry, NodeReport};

use super::{Wire, frame};
use crate::clock;
use crate::config::Config;
use crate::disk::Disk;
use crate::mailbox::{Event, Mailbox};

const SILENCE_MAX: Duration = Duration::from_secs(1);
const CORE_WAIT_MAX: Duration = Duration::from_millis(250);

pub struct Respondent {
    pub config: Arc<Config>,
    pub mailbox: Arc<Mailbox>,
    pub clients: Connections,
    pub disk: Arc<Disk>,
}

impl Respondent {
    /// It blocks, like all in this file.
    pub fn respond(&self, inquiry: Inquiry) -> NodeReport {
        match inquiry {
            Inquiry::List => {
                let (reply, waits) = std::sync::mpsc::channel();
                self.mailbox.post(Event::Waits(reply));
                let (waits, plan) = (waits.recv_timeout(CORE_WAIT_MAX), self.config.directory.plan());
                self.clients.report(waits.unwrap_or_default(), &plan.placement, self.config.node, clock::now())
            }
            Inquiry::Statements => self.clients.report_statements(),
            Inquiry::Reset => self.clients.reset_statements(),
            Inquiry::Sizes(tables) => {
                let store = self.disk.folder().store();
                NodeReport::of_sizes(tables.into_iter().map(|table| (table, store.table_bytes(table))).collect())
            }
            Inquiry::Deliver(signals) => {
                signals.into_iter().for_each(|signal| self.clients.deliver(signal));
                NodeReport::default()
            }
        }
    }

    pub fn answer(&self, mut wire: Wire) -> anyhow::Result<()> {
        prepare(&wire)?;
        send(&self.respond(frame::read(&mut wire)?), &mut wire)
    }
}

pub fn ask(mut wire: Wire, inquiry: &Inquiry) -> anyhow::Result<NodeReport> {
    prepare(&wire)?;
    send(inquiry, &mut wire)?;
    Ok(frame::read(&mut wire)?)
}

fn prepare(wire: &Wire) -> std::io::Result<()> {
    wire.socket.set_nonblocking(false)?;
    wire.socket.set_read_timeout(Some(SILENCE_MAX))?;
    wire.socket.set_write_timeout(Some(SILENCE_MAX))
}

fn send(value: &impl Encodable, wire: &mut Wire) -> anyhow::Result<()> {
    let mut buffer = Vec::new();
    frame::append(value, &mut buffer)?;
    wire.write_all(&buffer)?;
    Ok(wire.flush()?)
}
