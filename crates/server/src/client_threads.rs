//! The threads that serve clients. Each has a runtime of its own, and keeps the connections that it is given.
//!
//! Threads that share their tasks wake each other to look for work, which made up to half as many wake-ups again. A task here runs for
//! two milliseconds at most, so there is little to gain from that.

use std::time::Duration;

use tokio::runtime::{Builder, Handle};

use crate::{core_share, process};

/// While sessions queue for a thread, it looks at its sockets this often. Only then can a block that holds a hot row go ahead of them.
const TASKS_BETWEEN_POLLS: u32 = 4;

pub fn start(count: usize) -> std::io::Result<Vec<Handle>> {
    let start_one = |_| {
        let mut builder = Builder::new_current_thread();
        builder.thread_name(process::CLIENT_THREAD).thread_stack_size(process::STACK_BYTES);
        // The SQL parser takes one of the process's few thread-local keys for each thread that it ever runs on.
        builder.thread_keep_alive(Duration::from_secs(365 * 24 * 3600));
        builder.on_thread_start(process::become_ordinary);
        builder.event_interval(TASKS_BETWEEN_POLLS);
        // Outcomes come from other threads, and go ahead of new requests.
        let runtime = builder.global_queue_interval(1).enable_all().build()?;
        let handle = runtime.handle().clone();
        let serve = move || {
            core_share::join();
            runtime.block_on(std::future::pending())
        };
        process::spawn_urgent(process::CLIENT_THREAD, serve).map(|()| handle)
    };
    (0..count).map(start_one).collect()
}
