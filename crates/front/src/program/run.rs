//! Runs a program's calls in order, on any [`Access`].

use tidemark_base::{Access, Stop};
use tidemark_sql::{Engine, Error, Rights, Tag};
use tidemark_value::{Context, SqlError, sqlstate};

use super::guard::Guard;
use super::{Answer, Call, End, Input, Program, Report, rights};
use crate::panics::catch_panic;
use crate::{copy, errors};

/// Compiling cannot be interrupted, so it is paid for beforehand: a unit for this many bytes of a call.
const BYTES_PER_UNIT: usize = 4;

#[derive(Clone, Copy)]
pub struct Run<'a> {
    pub engine: &'a Engine,
    pub answer_bytes_max: usize,
    /// Whether new answers should say which rows they came from.
    pub keep_reads: bool,
}

impl Run<'_> {
    /// Runs the calls from number `from` on, up to the first that fails or no longer gives the answer that was seen.
    pub fn program(self, program: &Program, from: usize, access: &mut dyn Access) -> Result<Report, Stop> {
        let rights = match rights::rights_of(program.identity.as_deref(), access)? {
            Ok(rights) => rights,
            Err(error) => return Ok(Report::failed(error)),
        };
        let mut answers = Vec::new();
        let mut answer_bytes = 0;
        for (index, call) in program.calls.iter().enumerate().skip(from) {
            // Each call has its own random numbers, so that it draws the same whether or not the run began with it.
            let mut context = Context::new(program.now, program.seed.wrapping_add(index as u64));
            let mut guard =
                Guard::new(access, call.read_only, self.keep_reads || call.seen.is_some()).with_rights(rights);
            let result = match catch_panic(|| self.call(call, rights, &mut context, &mut guard)) {
                Ok(answer) => Ok(answer),
                Err(Error::Sql(error)) => Err(error),
                Err(Error::Stop(Stop::ReadOnly)) if call.read_only => Err(errors::read_only("a write")),
                Err(Error::Stop(Stop::ReadOnly)) if rights == Rights::Reader => Err(rights::denied(Rights::Writer)),
                Err(Error::Stop(Stop::ReadOnly)) if guard.has_denied_schema => {
                    Err(rights::denied(Rights::Administrator))
                }
                Err(Error::Stop(stop)) => return Err(stop),
            };
            let end = match (result, call.seen) {
                (Ok(Answer { untried: trials, .. }), _) if !trials.is_empty() => End::Untried { call: index, trials },
                (Ok(answer), Some(seen)) if answer.digest() == seen => continue,
                (_, Some(_)) => End::Changed { call: index, reads: guard.into_reads() },
                (Err(error), None) if answer_bytes + error.footprint() > self.answer_bytes_max => {
                    End::Failed(self.too_large())
                }
                (Err(error), None) => End::Failed(error),
                (Ok(answer), None) => {
                    answer_bytes += answer.footprint();
                    if answer_bytes <= self.answer_bytes_max {
                        let for_update = std::mem::take(&mut guard.for_update);
                        answers.push(Answer { reads: guard.into_reads(), for_update, ..answer });
                        continue;
                    }
                    End::Failed(self.too_large())
                }
            };
            return Ok(Report { answers, end });
        }
        Ok(Report { answers, end: End::Done })
    }

    fn too_large(self) -> SqlError {
        errors::too_large("the answers of this transaction", self.answer_bytes_max)
    }

    fn call(
        self,
        call: &Call,
        rights: Rights,
        context: &mut Context,
        access: &mut dyn Access,
    ) -> Result<Answer, Error> {
        let statement = &*call.statement;
        let (text, types) = (&statement.text, &statement.parameters);
        // PostgreSQL refuses these even if they would change no row.
        if call.read_only
            && let Some(verb) = statement.starts_with(&["INSERT", "UPDATE", "DELETE", "CREATE", "DROP", "ALTER"])
        {
            return Err(errors::read_only(verb).into());
        }
        rights::check(statement, rights)?;
        access.spend(u32::try_from(call.bytes() / BYTES_PER_UNIT).unwrap_or(u32::MAX))?;
        let answer = match &call.input {
            Input::Parameters(values) => self.engine.execute(text, types, values, context, access)?,
            Input::Copy(copy) => {
                let mut bad_row = None;
                let rows = copy::Reader::new(&copy.table, &copy.options, types, &copy.data);
                let rows = rows.map_while(|row| row.map_err(|error| bad_row = Some(error)).ok());
                let answer = self.engine.execute_many(text, types, rows, context, access)?;
                bad_row.map_or(Ok(answer), Err)?
            }
            Input::Trial(errand) => {
                let (trial, step) = &**errand;
                trial.take(*step, access)?;
                let (description, rows, notices, untried) = Default::default();
                tidemark_sql::Answer { description, rows, tag: Tag::CreateIndex, notices, won: None, untried }
            }
        };
        let description = answer.description;
        if call.read_only && description.locks_rows {
            return Err(errors::read_only("SELECT FOR UPDATE").into());
        }
        if rights == Rights::Reader && description.locks_rows {
            return Err(rights::denied(Rights::Writer).into());
        }
        if !statement.fits(description.columns.as_deref()) {
            let error = SqlError::new(sqlstate::FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
            return Err(error.with_hint("The schema has changed. Prepare the statement again.").into());
        }
        Ok(Answer {
            columns: description.columns.clone(),
            rows: answer.rows,
            tag: answer.tag,
            notices: answer.notices,
            locks_rows: description.locks_rows,
            reads: Vec::new(),
            for_update: Vec::new(),
            won: answer.won,
            untried: answer.untried,
        })
    }
}
