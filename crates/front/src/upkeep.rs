//! Runs the transactions of a background task, and tells the operator if those keep failing.

use std::time::Duration;

use tidemark_base::{Moment, encoding};
use tidemark_core::Outcome;
use tidemark_executor::{Call, End, Input, Program, Report, Statement};

use crate::Backend;

/// A failover or a burst of load is over sooner.
const FAILING_FOR_MAX: Duration = Duration::from_secs(60);

pub struct Chore {
    /// What it does, as it would follow "cannot".
    job: &'static str,
    /// When it first failed, or was last reported.
    failing_since: Option<Moment>,
}

impl Chore {
    pub fn new(job: &'static str) -> Self {
        Self { job, failing_since: None }
    }

    /// Whether it has taken effect.
    pub async fn run(&mut self, input: Input, backend: &dyn Backend) -> bool {
        self.run_program(&Program::of(Call::new(Statement::plain(""), input)), backend).await
    }

    pub async fn run_program(&mut self, program: &Program, backend: &dyn Backend) -> bool {
        let reason = match backend.run(program).await {
            Outcome::Finished(finished) => match encoding::decode(&finished.answer) {
                Ok(Report { end: End::Failed(error), .. }) => error.to_string(),
                _ => {
                    self.failing_since = None;
                    return true;
                }
            },
            Outcome::Refused(refusal) => format!("{refusal:?}"),
            Outcome::Unknown => "no answer".to_owned(),
        };
        let now = backend.now();
        if now.since(*self.failing_since.get_or_insert(now)) >= FAILING_FOR_MAX {
            tracing::warn!(reason, "cannot {}, and will go on trying", self.job);
            self.failing_since = Some(now);
        }
        false
    }
}
