//! A flight recorder: the node's last few seconds, kept in memory and saved to a file when it stalls.
//!
//! The threads that a transaction passes through each run a [`Stopwatch`], which costs them two atomic writes for each
//! piece of work. A thread of the recorder's own reads those twenty times a second, and adds what the kernel and the core
//! know. It takes no lock that a stalled thread could hold for long, and writes no file itself. So if it wakes late,
//! the whole process has been paused.
//!
//! While the node has next to nothing to do, it reads them only twice a second. They keep their longest piece, so no stall is missed.

mod cause;
mod files;
mod kernel;
mod sample;
mod stopwatch;

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::Moment;
use tidemark_core::Pulse;
use tokio::runtime::Handle;

pub use self::cause::Cause;
use self::files::Files;
use self::kernel::Steal;
pub use self::kernel::{ThreadClock, ThreadTimes};
use self::sample::{Sample, longest_wait_in, table};
pub use self::stopwatch::Stopwatch;
use crate::{clock, process};

/// Between two samples.
pub const INTERVAL: Duration = Duration::from_millis(50);
const QUIET_INTERVAL: Duration = Duration::from_millis(500);
/// A node is quiet while its core thread runs for less than this part of the time, and its client thread sleeps.
const QUIET_SHARE: f32 = 0.1;
const SAMPLES_KEPT: usize = 120;
/// A record is saved this many samples after the stall began, so that it usually shows the end as well.
const SAMPLES_AFTER: usize = 30;
/// How many samples without a stall must pass before the next one counts as new.
const SAMPLES_BETWEEN: usize = 20;

#[derive(Default)]
pub struct Recorder {
    /// One round of the core thread's loop, from when it was due to wake.
    pub turn: Stopwatch,
    pub log_sync: Stopwatch,
    pub store_write: Stopwatch,
    /// How much longer than it meant to the core thread has slept. That shows a pause which ends before the next sample is due.
    pub oversleep: Stopwatch,
    /// How long a task waits for a client thread.
    client_queue: Stopwatch,
    core_thread: OnceLock<ThreadClock>,
    /// The latest, and the one with the longest wait since the last sample.
    pulses: Mutex<(Pulse, Option<Pulse>)>,
    samples: Mutex<VecDeque<Sample>>,
    stalls: Mutex<BTreeMap<Cause, u64>>,
}

/// The recorder's own thread.
struct Sampler {
    recorder: Arc<Recorder>,
    clients: Handle,
    /// How often that thread had fallen asleep or woken by the last probe. The count is odd while it sleeps.
    client_naps: u64,
    /// How many samples in a row have been quiet.
    quiet_samples: usize,
    stall_min: Duration,
    files: Files,
    own_thread: ThreadClock,
    /// As they were at the last sample.
    own_times: ThreadTimes,
    core_times: ThreadTimes,
    steal: Steal,
    /// How many samples have been taken since the first of a stall that is yet to be saved, and since the last of any.
    since_onset: Option<usize>,
    since_stall: usize,
}

impl Recorder {
    /// Starts the recorder's threads. Whatever takes `stall_min` or longer is a stall, and its record goes into `folder`.
    pub fn start(self: &Arc<Self>, clients: Handle, stall_min: Duration, folder: PathBuf) -> std::io::Result<()> {
        let (recorder, files) = (self.clone(), Files::start(folder)?);
        process::spawn_urgent("recorder", move || {
            let own_thread = ThreadClock::of_this_thread();
            let (own_times, core_times, steal) = (own_thread.read(), ThreadTimes::default(), Steal::default());
            let (since_onset, since_stall) = (None, SAMPLES_BETWEEN);
            Sampler {
                recorder,
                clients,
                client_naps: 0,
                quiet_samples: 0,
                stall_min,
                files,
                own_thread,
                own_times,
                core_times,
                steal,
                since_onset,
                since_stall,
            }
            .run()
        })
    }

    /// For the core thread, once.
    pub fn watch_this_thread(&self) {
        self.core_thread.get_or_init(ThreadClock::of_this_thread);
    }

    /// For the core thread, at least once in each [`INTERVAL`].
    pub fn note_pulse(&self, pulse: Pulse) {
        let (latest, worst) = &mut *self.pulses.lock();
        if worst.as_ref().is_none_or(|worst| longest_wait_in(worst) <= longest_wait_in(&pulse)) {
            *worst = Some(pulse.clone());
        }
        *latest = pulse;
    }

    /// The last few seconds, as they would be saved.
    pub fn table(&self) -> String {
        table(&self.recent())
    }

    /// How many stalls there have been since the node started.
    pub fn stalls(&self) -> BTreeMap<Cause, u64> {
        self.stalls.lock().clone()
    }

    /// How long a task has usually waited for a client thread, in the last half second.
    pub fn usual_client_wait(&self) -> Duration {
        let mut waits: Vec<_> = self.samples.lock().iter().rev().take(9).map(|sample| sample.client_queue).collect();
        waits.sort_unstable();
        waits.get(waits.len() / 2).copied().unwrap_or_default()
    }

    /// How long the core thread has waited for a core each time that it needed one, in the last second. The worst two samples do not
    /// count, since a stall is over by the time that anything could allow for it.
    pub fn usual_core_wait(&self) -> Duration {
        let mut times: Vec<_> = self.samples.lock().iter().rev().take(20).map(|sample| sample.core).collect();
        times.sort_unstable_by_key(|it| it.waiting);
        times.truncate(times.len().saturating_sub(2));
        let runs: u64 = times.iter().map(|it| it.runs).sum();
        times.iter().map(|it| it.waiting).sum::<Duration>() / runs.max(1) as u32
    }

    /// The share of the last quarter of a second for which the core thread has run.
    pub fn core_running(&self) -> f32 {
        let samples = self.samples.lock();
        let sum = |part: fn(&Sample) -> Duration| samples.iter().rev().take(5).map(part).sum::<Duration>();
        sum(|it| it.core.running).div_duration_f32(sum(|it| it.length).max(INTERVAL))
    }

    fn take_pulse(&self) -> Pulse {
        let (latest, worst) = &mut *self.pulses.lock();
        worst.take().unwrap_or_else(|| latest.clone())
    }

    fn recent(&self) -> Vec<Sample> {
        self.samples.lock().iter().cloned().collect()
    }
}

/// How often a client thread that has only its timers and a few statements to serve may fall asleep or wake in `interval`.
fn naps_max(interval: Duration) -> u64 {
    8 * (interval.as_micros() / INTERVAL.as_micros()) as u64
}

impl Sampler {
    fn run(mut self) {
        loop {
            let is_quiet = self.quiet_samples >= SAMPLES_BETWEEN && self.since_onset.is_none();
            let (began, interval) = (clock::now(), if is_quiet { QUIET_INTERVAL } else { INTERVAL });
            std::thread::sleep(interval);
            let sample = self.take_sample(began, interval);
            let is_stalled = sample.longest_wait() >= self.stall_min;
            let mut samples = self.recorder.samples.lock();
            if samples.len() == SAMPLES_KEPT {
                samples.pop_front();
            }
            samples.push_back(sample);
            drop(samples);
            self.follow_stall(is_stalled);
        }
    }

    /// It `began` to sleep then, and meant to for `interval`.
    fn take_sample(&mut self, began: Moment, interval: Duration) -> Sample {
        let (now, recorder) = (clock::now(), &self.recorder);
        let own = self.own_thread.read().since_last(&mut self.own_times);
        let core =
            recorder.core_thread.get().map(ThreadClock::read).unwrap_or_default().since_last(&mut self.core_times);
        let late = now.since(began + interval);
        let mut sample = Sample {
            wall: clock::wall(),
            length: interval + late,
            paused: late.saturating_sub(own.waiting).max(recorder.oversleep.read(now).saturating_sub(core.waiting)),
            stolen: Duration::ZERO,
            turn: recorder.turn.read(now),
            core,
            log_sync: recorder.log_sync.read(now),
            store_write: recorder.store_write.read(now),
            client_queue: recorder.client_queue.read(now),
            pulse: recorder.take_pulse(),
        };
        sample.stolen = self.steal.since_last(now, sample.longest_wait() >= self.stall_min);
        // A thread that has slept since the last probe has kept no task waiting, and another would only wake it.
        let naps = self.clients.metrics().worker_park_unpark_count(0);
        let has_slept = naps % 2 == 1 && naps <= std::mem::replace(&mut self.client_naps, naps) + naps_max(interval);
        let is_quiet = core.running < interval.mul_f32(QUIET_SHARE) && sample.longest_wait() < self.stall_min;
        self.quiet_samples = match is_quiet {
            true if has_slept => self.quiet_samples.saturating_add(1),
            // One probe shows whether it is stuck.
            true if self.quiet_samples >= SAMPLES_BETWEEN => SAMPLES_BETWEEN - 2,
            true => self.quiet_samples,
            false => 0,
        };
        if !recorder.client_queue.is_running() && !has_slept {
            recorder.client_queue.start(now);
            let recorder = recorder.clone();
            // A task from outside goes ahead of the thread's own queue, and one that it spawns goes behind.
            let stop = async move { recorder.client_queue.stop(clock::now()) };
            self.clients.spawn(async move { drop(tokio::spawn(stop)) });
        }
        sample
    }

    /// A stall that goes on, or keeps coming back, is saved once.
    fn follow_stall(&mut self, is_stalled: bool) {
        let is_onset = is_stalled && self.since_stall >= SAMPLES_BETWEEN;
        self.since_stall = if is_stalled { 0 } else { self.since_stall.saturating_add(1) };
        self.since_onset = self.since_onset.map(|count| count + 1).or(is_onset.then_some(0));
        if self.since_onset.take_if(|count| *count >= SAMPLES_AFTER).is_none() {
            return;
        }
        let samples = self.recorder.recent();
        let stall = cause::diagnose(&samples, samples.len() - 1 - SAMPLES_AFTER, self.stall_min);
        *self.recorder.stalls.lock().entry(stall.cause).or_default() += 1;
        self.files.save(stall, samples);
    }
}
