//! The end of the node's log, kept in memory for a support bundle. It lacks the audit log and the statement log, which hold
//! clients' texts, names and addresses.

use std::collections::VecDeque;
use std::io;

use parking_lot::Mutex;
use tidemark_front::{AUDIT, STATEMENT_LOG};
use tracing::Subscriber;
use tracing_subscriber::Layer;
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::registry::LookupSpan;

const LINES_MAX: usize = 1000;
const LINE_BYTES_MAX: usize = 1024;

static LINES: Mutex<VecDeque<String>> = Mutex::new(VecDeque::new());

/// Is given each line in one piece.
struct Keeper;

pub fn layer<S: Subscriber + for<'span> LookupSpan<'span>>() -> impl Layer<S> {
    let is_kept = filter_fn(|line| ![AUDIT, STATEMENT_LOG].contains(&line.target()));
    tracing_subscriber::fmt::layer().with_ansi(false).with_writer(|| Keeper).with_filter(is_kept)
}

pub fn text() -> String {
    LINES.lock().iter().flat_map(|line| [line, "\n"]).collect()
}

impl io::Write for Keeper {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut lines = LINES.lock();
        if lines.len() == LINES_MAX {
            lines.pop_front();
        }
        lines.push_back(String::from_utf8_lossy(&line[..line.len().min(LINE_BYTES_MAX)]).trim_end().into());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
