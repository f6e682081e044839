//! Makes work take time, so that a node can have too much of it. Each node has a thread for its core, and one for its clients.
//!
//! What a turn does takes effect at its start, and the thread is then busy for as long as that costs.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_base::NodeId;
use tidemark_core::Input;

use crate::check::Violation;
use crate::machine::Task;
use crate::simulation::Simulation;

/// What each piece of work takes.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    /// Of the core's thread, however little it brings.
    pub turn: Duration,
    /// An input.
    pub input: Duration,
    /// A thousand units of the runs on that thread.
    pub thousand_units: Duration,
    /// A version that it applies, be it the site's own or a copy.
    pub row: Duration,
    /// Each time that a session goes on, on the clients' thread.
    pub session_step: Duration,
    /// Beside that, each statement on rows that it answers.
    pub statement: Duration,
}

#[derive(Clone, Copy)]
pub enum Thread {
    Core,
    Clients,
}

#[derive(Default)]
pub struct Threads {
    /// By [`Thread`]: what waits for it, if it is busy.
    queues: [Option<VecDeque<Task>>; 2],
    /// Those that the core's thread has applied and not yet paid for.
    pub rows: u32,
    /// The same for the statements that the clients' thread has answered.
    pub statements: u32,
}

impl Simulation {
    pub(crate) fn perform_in_turn(&mut self, node: NodeId, task: Task, costs: Costs) -> Result<(), Violation> {
        let thread = match task {
            Task::Free(thread) => thread,
            Task::Session(..) | Task::Door(_) => Thread::Clients,
            _ => Thread::Core,
        };
        let queue = &mut self.process(node).threads.queues[thread as usize];
        let tasks = match (task, queue.as_mut()) {
            (Task::Free(_), Some(waiting)) if waiting.is_empty() => {
                *queue = None;
                return Ok(());
            }
            (Task::Free(_), Some(waiting)) => match thread {
                Thread::Core => std::mem::take(waiting),
                Thread::Clients => waiting.drain(..1).collect(),
            },
            (task, Some(waiting)) => {
                waiting.push_back(task);
                return Ok(());
            }
            (task, None) => {
                *queue = Some(VecDeque::new());
                VecDeque::from([task])
            }
        };
        let time = match thread {
            Thread::Core => self.take_turn(node, tasks, costs)?,
            Thread::Clients => {
                let steps = tasks.iter().filter(|task| matches!(task, Task::Session(..))).count();
                tasks.into_iter().try_for_each(|task| self.perform_now(node, task))?;
                costs.session_step * steps as u32
                    + costs.statement * std::mem::take(&mut self.process(node).threads.statements)
            }
        };
        self.assign(node, time, Task::Free(thread));
        Ok(())
    }

    /// As the server's driver: it takes in all the news, and then polls once.
    fn take_turn(&mut self, node: NodeId, tasks: VecDeque<Task>, costs: Costs) -> Result<Duration, Violation> {
        let (before, mut inputs, mut is_due) = (self.process(node).node.work_done(), 0, false);
        for task in tasks {
            match task {
                Task::Wake(at) => is_due |= self.process(node).is_woken_at(at),
                task => {
                    is_due |= matches!(task, Task::Input(_) | Task::Write(_) | Task::Transfer(_));
                    inputs += u32::from(matches!(task, Task::Input(Input::Message { .. } | Input::Submit { .. })));
                    self.perform_now(node, task)?;
                }
            }
        }
        if !is_due {
            return Ok(Duration::ZERO);
        }
        self.poll(node)?;
        let process = self.process(node);
        let (units, rows) =
            (process.node.work_done().saturating_sub(before), std::mem::take(&mut process.threads.rows));
        Ok(costs.turn + costs.input * inputs + costs.thousand_units * units as u32 / 1000 + costs.row * rows)
    }
}
