//! Sessions that a script drives query by query. What depends on milliseconds can be tested so, however busy the machine is.

use std::collections::BTreeSet;
use std::task::Poll;

use tidemark_base::NodeId;

use super::client::Client;
use super::wire::{self, Reply};
use super::{Address, SessionTask};
use crate::check::{Concern, Violation};
use crate::machine::Task;
use crate::simulation::Simulation;

#[derive(Clone, Copy)]
pub struct ScriptedSession(Address, NodeId);

impl ScriptedSession {
    pub fn number(self) -> usize {
        self.0.0
    }
}

impl Simulation {
    /// Connects to a node, which must serve, as the founder.
    pub fn open_session(&mut self, node: NodeId) -> ScriptedSession {
        let index = self.sql().clients.len();
        self.sql().clients.push(Client {
            site: node.site,
            is_reader: false,
            connection: None,
            sending: None,
            next: None,
        });
        self.sql().scripted.insert(index, Vec::new());
        self.connect(index, Some(node));
        let connection = self.sql().clients[index].connection.as_ref().expect("the node serves");
        connection.session.port.borrow_mut().shedding = 0.0;
        ScriptedSession(Address(index, connection.number), node)
    }

    /// The session is never held up at its node's door.
    pub fn let_go_first(&mut self, ScriptedSession(address, _): ScriptedSession) {
        let connection = self.sql().clients[address.0].connection.as_ref().expect("the node has not stopped");
        connection.session.port.borrow_mut().goes_first = true;
    }

    pub fn send_query(&mut self, ScriptedSession(address, node): ScriptedSession, text: &str) -> Result<(), Violation> {
        let connection = self.sql().clients[address.0].connection.as_ref().expect("the node has not stopped");
        connection.session.port.borrow_mut().from_client.push_back(wire::query(text));
        self.sql().scripted.insert(address.0, Vec::new());
        self.perform(node, Task::Session(address, SessionTask::Poll))
    }

    /// Once the last query has been answered: its rows, command tags, warnings and error, as in `BEGIN; [7]; SELECT 1; !40001`.
    pub fn replies(&self, ScriptedSession(address, _): ScriptedSession) -> Option<String> {
        let replies = &self.sql.as_ref()?.scripted[&address.0];
        let shown = replies.iter().filter_map(|reply| match reply {
            Reply::Row(text) | Reply::Complete(text) => Some(text.clone()),
            Reply::Error { code, .. } => Some(format!("!{code}")),
            Reply::Warning(_) => Some("WARNING".into()),
            _ => None,
        });
        matches!(replies.last(), Some(Reply::Ready(_))).then(|| Vec::from_iter(shown).join("; "))
    }

    /// The numbers of the sessions that have been answered since this was last asked.
    pub fn take_answered(&mut self) -> BTreeSet<usize> {
        std::mem::take(&mut self.sql().answered)
    }

    pub(super) fn advance_scripted_session(
        &mut self,
        node: NodeId,
        address: Address,
        task: SessionTask,
    ) -> Result<(), Violation> {
        let (now, process) = (self.now, self.process(node));
        let (now, view) = (process.clock.read(now), process.view.clone());
        let Some(connection) = &mut self.sql().clients[address.0].connection else { return Ok(()) };
        let port = connection.session.port.clone();
        {
            let mut port = port.borrow_mut();
            (port.now, port.view) = (now, view);
            if let SessionTask::Outcome(outcome) = task {
                port.outcome = Some(outcome);
            }
        }
        if let Poll::Ready(hangup) = connection.session.poll() {
            return Err(Violation::new(Concern::Contract, format!("a session hung up on a script: {hangup:?}")));
        }
        let replies = wire::replies(&std::mem::take(&mut port.borrow_mut().to_client));
        // Only the tags of statements on rows end in a count.
        let is_on_rows =
            |it: &&Reply| matches!(it, Reply::Complete(tag) if tag.ends_with(|last: char| last.is_ascii_digit()));
        self.process(node).threads.statements += replies.iter().filter(is_on_rows).count() as u32;
        if let Some(Reply::Ready(_)) = replies.last() {
            self.sql().answered.insert(address.0);
        }
        self.sql().scripted.entry(address.0).or_default().extend(replies);
        let effects = std::mem::take(&mut port.borrow_mut().effects);
        self.do_for_session(node, address, effects);
        Ok(())
    }
}
