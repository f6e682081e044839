//! A real node that is a whole site, on disks in memory, driven by whoever calls it.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Executor, Moment, NodeId, Placement, PlacementSpec, Plan, Settings, SiteId, Tick};
use tidemark_core::{
    Input, Limits, MemoryLog, MemoryStore, Node, Outcome, Output, Request, Setup, Ticket, Tuning, View,
};

/// What the examples work on.
pub const SCHEMA: &str = include_str!("../seeds/schema.sql");

const STEP: Duration = Duration::from_millis(1);

pub struct LoneSite {
    node: Node,
    store: Arc<MemoryStore>,
    log: Arc<MemoryLog>,
    pub now: Moment,
    pub view: Option<Arc<View>>,
}

impl LoneSite {
    /// Site `A`, on empty disks. It is also the only member of group `G`.
    pub fn start(executor: Arc<dyn Executor>, now: Moment) -> Self {
        let groups = [("G".into(), ["A".into()].into())].into();
        let placement = Placement::new(PlacementSpec { sites: vec![("A".into(), 1)], groups, ..Default::default() });
        let (round_trips, lags) = (vec![vec![Duration::ZERO]], vec![Duration::ZERO]);
        let plan = Plan {
            addresses: Default::default(),
            placement,
            round_trips,
            relays: [].into(),
            lags,
            stops: Vec::new(),
            settings: Settings::default(),
        };
        let (store, log) = (Arc::<MemoryStore>::default(), Arc::<MemoryLog>::default());
        let setup = Setup {
            formats: tidemark_base::Formats::KNOWN,
            plan: Arc::new(plan),
            node: NodeId { site: SiteId(0), member: 0 },
            tuning: Tuning { limits: Limits { background_time_max: STEP, ..Limits::default() }, ..Tuning::default() },
            seed: 0,
            notary: None,
            lost_members: Vec::new(),
            accepted_loss: None,
            executor,
            store: store.clone(),
            log: log.clone(),
            now,
            wall: Tick(1_800_000_000_000_000 + now.0),
        };
        let mut site = Self { node: Node::start(setup).expect("memory does not fail"), store, log, now, view: None };
        while site.view.is_none() {
            site.step();
        }
        site
    }

    /// Runs a request to its end. Its own timeout is dropped, so that no loop outlasts the site's short one.
    pub fn submit(&mut self, request: Request) -> Outcome {
        self.handle(Input::Submit { ticket: Ticket(self.now.0), request: Request { timeout: None, ..request } });
        loop {
            if let Some(outcome) = self.step() {
                return outcome;
            }
        }
    }

    fn step(&mut self) -> Option<Outcome> {
        self.now = self.now + STEP;
        let (mut outputs, mut answer) = (Vec::new(), None);
        self.node.poll(self.now, &mut outputs).expect("memory does not fail");
        for output in outputs {
            match output {
                Output::WriteLog(write) => {
                    self.log.write(&write);
                    self.handle(Input::LogSynced(write.number));
                }
                Output::Apply(mut apply) => {
                    apply.batch.join_long_values();
                    self.store.write(&apply.batch);
                    self.view = apply.view;
                    answer = answer.or(apply.outcomes.pop().map(|(_, outcome)| outcome));
                    self.handle(Input::Applied(apply.batch.applied));
                }
                Output::Answer { outcome, .. } => answer = Some(outcome),
                Output::RunInBackground(job) => self.handle(Input::BackgroundFinished(job.run(&|| self.now))),
                // It has no peers, and its disks neither fail nor need flushing.
                _ => {}
            }
        }
        answer
    }

    fn handle(&mut self, input: Input) {
        self.node.handle(self.now, input).expect("memory does not fail");
    }
}
