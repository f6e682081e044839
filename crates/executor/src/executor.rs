//! Runs programs for the leader, and makes request ids work.
//!
//! A request id is an ordinary row, read and written inside the transaction that it names and holding its answers. So
//! the id is used up exactly when the transaction commits, survives whatever the transaction survives, and two attempts
//! that race are put in order like any two writers of one row.

use tidemark_base::{Access, Executor, Fragment, Stop, Verdict};
use tidemark_sql::{Engine, Error, Rights, RowVersion};

use super::program::encode;
use super::rights::rights_of;
use super::{End, Program, Read, Report, Run};
use crate::errors;

/// Answers travel in the site's log.
const ANSWER_BYTES_MAX: usize = 64 << 20;
const DECODED_BYTES_PER_UNIT: usize = 16;

/// Runs the programs that sessions submit. Give the same one to the node and to its sessions, so that they share
/// compiled statements.
#[derive(Default)]
pub struct SqlExecutor {
    pub engine: Engine,
}

impl SqlExecutor {
    pub fn new() -> Self {
        Self::default()
    }

    /// `founder` is the administrator who is not in the catalog.
    pub fn with_founder(founder: &str) -> Self {
        Self { engine: Engine::with_founder(founder) }
    }

    fn run_once(&self, program: &Program, access: &mut dyn Access) -> Result<Report, Stop> {
        let run = Run { engine: &self.engine, answer_bytes_max: ANSWER_BYTES_MAX, keep_notes: false };
        let Some(request_id) = &program.request_id else { return replay(run, program, access) };
        // A role that may not write has no effects to repeat, and may not fill the disk with ids.
        if !Error::apart(rights_of(program.identity.as_deref(), access))?.is_ok_and(|rights| rights >= Rights::Writer) {
            return replay(run, program, access);
        }
        // Each role has ids of its own. An id has no zero byte, so with one at its end no key is a prefix of another.
        let role = program.identity.as_ref().map_or(0, |identity| identity.serial).to_be_bytes();
        let requests = Fragment::requests(access.placement().owner_of(access.site()));
        let key = requests.key(&[&role, request_id.as_bytes(), &[0]].concat());
        if let Some(first) = access.get(&key)? {
            let answers = program.repeatable.then(|| postcard::from_bytes(&first.value).ok()).flatten();
            return Ok(Report { answers: answers.unwrap_or_default(), end: End::Repeat(first.position) });
        }
        let report = replay(run, program, access)?;
        if program.commit && matches!(report.end, End::Done) {
            let answers = if program.repeatable { &report.answers[..] } else { &[] };
            access.put(key, encode(&answers))?;
        }
        Ok(report)
    }
}

impl Executor for SqlExecutor {
    fn run(&self, program: &[u8], access: &mut dyn Access) -> Result<Verdict, Stop> {
        // Paid for first, so that a large program is not decoded on the leader's own thread.
        access.spend(u32::try_from(program.len() / DECODED_BYTES_PER_UNIT).unwrap_or(u32::MAX))?;
        let Ok(program) = postcard::from_bytes::<Program>(program) else {
            let report = Report::failed(errors::internal("the leader cannot read this node's program"));
            return Ok(Verdict { commit: false, answer: encode(&report) });
        };
        let report = self.run_once(&program, access)?;
        Ok(Verdict { commit: program.commit && matches!(report.end, End::Done), answer: encode(&report) })
    }
}

/// A compare-and-set that has lost since the client saw it succeed dooms the transaction. That is looked for first,
/// since the calls before it may read the same row, and would wait for its fences only to fail.
fn replay(run: Run, program: &Program, access: &mut dyn Access) -> Result<Report, Stop> {
    for (call, won) in program.calls.iter().enumerate().filter_map(|(index, call)| Some((index, call.won.as_ref()?))) {
        let RowVersion { key, version } = &**won;
        if access.is_past_version(key, *version)? {
            return Ok(Report {
                answers: Vec::new(),
                end: End::Changed { call, reads: vec![Read { key: key.clone(), written: None }] },
            });
        }
    }
    run.program(program, 0, access)
}
