//! The rows of a query that its first run has left for later. See [`Portion`].

use std::sync::Arc;

use tidemark_base::{Access, FixedPosition, Stop};
use tidemark_sql::{Caller, Cut, Error, Portion, Rights, Tally, Tap};
use tidemark_value::{Context, SqlError};

use crate::run::context_of;
use crate::{Answer, Call, Identity, Program, Run, grantee_of};

/// All that it takes to run one call again, without its transaction.
#[derive(Clone, Debug)]
pub struct Remainder {
    /// The call's place in its program.
    pub index: usize,
    /// The rows that have been computed.
    pub tally: Tally,
    pub position: FixedPosition,
    pub rights: Rights,
    pub(crate) call: Call,
    pub(crate) context: Context,
    pub(crate) identity: Option<Arc<Identity>>,
}

impl Remainder {
    /// For the `answer` to the last call of `program`, if that has been cut short.
    #[cold]
    pub(crate) fn of(answer: &Answer, program: &Program, rights: Rights, access: &mut dyn Access) -> Option<Box<Self>> {
        let (Cut { tally, position }, index) = (answer.cut.as_deref()?, program.calls.len() - 1);
        Some(Box::new(Self {
            index,
            position: position.clone()?,
            tally: tally.clone(),
            rights,
            call: Call { guesses: answer.guesses.clone(), ..program.calls[index].clone() },
            // A query that has read the clock is not cut, so this is as it was when the call began.
            context: context_of(program, index, access),
            identity: program.identity.clone(),
        }))
    }

    /// See [`Portion::After`].
    pub fn run(&self, run: Run, tap: Option<Tap>, access: &mut dyn Access) -> Result<Result<Answer, SqlError>, Stop> {
        let (mut guesses, mut context) = (self.call.guesses.clone(), self.context.clone());
        Error::apart(grantee_of(self.identity.as_deref(), self.rights, access).and_then(|grantee| {
            let (guesses, portion) = (Some(&mut guesses), Portion::After(&self.tally, tap));
            let caller = Caller { grantee: grantee.as_ref(), guesses, portion, may_spool: true, ..Caller::default() };
            run.lone_call((self.index, &self.call), caller, &mut context, access)
        }))
    }
}
