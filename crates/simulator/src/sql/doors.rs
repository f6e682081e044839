//! Each node's real [`Door`], with what the server's tasks do for it: its probes, its beats, and waking those whose turn has come.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::task::{Wake, Waker};
use std::time::Duration;

use tidemark_base::NodeId;
use tidemark_session::door::{Door, NeedsBeats, Probe};

use super::{Address, SessionTask};
use crate::machine::Task;
use crate::simulation::Simulation;

pub struct Doors {
    doors: BTreeMap<NodeId, Arc<Door>>,
    woken: (Sender<Woken>, Receiver<Woken>),
}

pub enum DoorTask {
    Probe(Probe),
    Beat,
}

type Woken = (NodeId, Address);

struct Bell(Sender<Woken>, Woken);

impl Default for Doors {
    fn default() -> Self {
        Self { doors: BTreeMap::new(), woken: channel() }
    }
}

impl Doors {
    pub fn of(&self, node: NodeId) -> Arc<Door> {
        self.doors[&node].clone()
    }

    pub fn renew(&mut self, node: NodeId) {
        self.doors.insert(node, Arc::default());
    }

    pub fn waker(&self, node: NodeId, address: Address) -> Waker {
        Arc::new(Bell(self.woken.0.clone(), (node, address))).into()
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        // Nobody listens once the run is over.
        let _ = self.0.send(self.1);
    }
}

impl Simulation {
    /// Whether the door of any node limits any kind of transaction.
    pub fn has_limit_at_a_door(&self) -> bool {
        self.sql.iter().flat_map(|sql| sql.doors.doors.values()).any(|door| door.has_limit())
    }

    pub(crate) fn attend_door(&mut self, node: NodeId, task: DoorTask) {
        let (now, door) = (self.process(node).clock, self.sql().doors.of(node));
        let now = now.read(self.now);
        let (probe, need) = match task {
            DoorTask::Probe(probe) => door.note_probe(now, probe),
            DoorTask::Beat => (None, door.beat(now).then_some(NeedsBeats)),
        };
        probe.into_iter().for_each(|probe| self.assign(node, Duration::ZERO, Task::Door(DoorTask::Probe(probe))));
        need.into_iter().for_each(|need| self.begin_beats(node, need));
        self.poll_woken_sessions();
    }

    pub(super) fn begin_beats(&mut self, node: NodeId, _: NeedsBeats) {
        self.assign(node, Door::BEAT, Task::Door(DoorTask::Beat));
    }

    pub(super) fn poll_woken_sessions(&mut self) {
        while let Ok((node, address)) = self.sql().doors.woken.1.try_recv() {
            self.assign(node, Duration::ZERO, Task::Session(address, SessionTask::Poll));
        }
    }
}
