//! The usual way in which a driver calls a prepared query, BEGIN or COMMIT: Bind, perhaps Describe, Execute and Sync, all sent at once.
//!
//! The call is made straight from the Bind, with no copy of a name or a parameter. Outside a block the Sync ends the portal, so there
//! need be none. This only recognizes: whatever is unusual or wrong is left untouched, for the
//! messages' own handlers.

use std::sync::Arc;

use smallvec::SmallVec;
use tidemark_executor::{Call, Input};
use tidemark_sql::Command;
use tidemark_value::{Result, Value};

use super::extended::{Unsent, formats};
use super::{Failure, MESSAGE_OVERHEAD_BYTES, Session};
use crate::Host;
use crate::block::BlockStatus;
use crate::parameters::Parameters;
use crate::protocol::reply::{self, Formats};
use crate::protocol::{Frame, tag};
use crate::replies::Style;
use crate::statements::{Kind, Prepared, TypesState};

/// For the unnamed portal, and with no limit on the rows.
const DESCRIBE: (u8, &[u8]) = (tag::DESCRIBE, b"P\0");
const EXECUTE: (u8, &[u8]) = (tag::EXECUTE, &[0; 5]);
const SYNC: (u8, &[u8]) = (tag::SYNC, &[]);
/// A longer Bind has more work in its values than in its handling.
const BIND_BYTES_MAX: usize = 4096;

pub(super) enum Whole {
    /// It has been added to the transaction.
    Call,
    /// A BEGIN or COMMIT, which has yet to be carried out.
    Command(Arc<Prepared>),
}

/// A Bind of the unnamed portal.
struct Bind<'a> {
    statement: &'a str,
    parameter_codes: Codes,
    parameters: SmallVec<[Option<&'a [u8]>; 16]>,
    result_codes: Codes,
}

type Codes = SmallVec<[i16; 16]>;

impl<H: Host> Session<H> {
    /// Takes all but the Sync, if `bind` begins a whole call. An error is that of the Execute.
    #[inline]
    pub(super) fn take_whole_call(&mut self, bind: &Frame) -> Result<Option<Whole>> {
        if bind.tag != tag::BIND || !self.read_ahead.is_empty() {
            return Ok(None);
        }
        let is_in_block = self.block.status == BlockStatus::Explicit;
        let is_at_rest = self.block.status == BlockStatus::None && self.block.transaction.is_none();
        if !(is_at_rest || is_in_block) || !self.portals.are_done() || bind.body.len() > BIND_BYTES_MAX {
            return Ok(None);
        }
        let is_described = self.runner.host.are_next(&[DESCRIBE, EXECUTE, SYNC]);
        if !is_described && !self.runner.host.are_next(&[EXECUTE, SYNC]) {
            return Ok(None);
        }
        let bytes = bind.body.len() + 3 * MESSAGE_OVERHEAD_BYTES;
        let Some(bind) = Bind::read(&bind.body) else { return Ok(None) };
        let Ok(prepared) = self.statements.get(bind.statement).cloned() else { return Ok(None) };
        let rest: &[_] = if is_described { &[DESCRIBE, EXECUTE] } else { &[EXECUTE] };
        let (statement, description) = match &prepared.kind {
            Kind::Query(statement, description) => (statement, description),
            Kind::Command(command) if matches!(**command, Command::Begin { .. } | Command::Commit) => {
                let is_bare = prepared.oids.is_empty()
                    && bind.parameters.is_empty()
                    && matches!(bind.parameter_codes[..], [] | [0 | 1]);
                let is_taken = is_bare && self.block.has_room_for_messages(bytes);
                return Ok(is_taken.then(|| self.take_command(prepared, rest)));
            }
            _ => return Ok(None),
        };
        // JDBC is told other sizes of the columns, and keeps them.
        if is_described && self.settings.is_jdbc() {
            return Ok(None);
        }
        if prepared.is_of_other_zone(&self.settings.text_style.zone) {
            return Ok(None);
        }
        let columns = description.columns.as_deref();
        let (Ok(sent_as), Ok(formats)) = (
            formats(&bind.parameter_codes, bind.parameters.len(), "parameter"),
            columns.map_or(Ok(Formats::Text), |columns| formats(&bind.result_codes, columns.len(), "result")),
        ) else {
            return Ok(None);
        };
        let sent = Parameters { oids: &prepared.oids, formats: &sent_as, data: &bind.parameters };
        if sent.data.len() != sent.oids.len() || *prepared.types.lock() == TypesState::Outdated {
            return Ok(None);
        }
        let Ok(Some(values)) = self.settings.text_style.zone.apply(|| sent.read_briefly()) else { return Ok(None) };
        if !self.block.has_room_for_messages(bytes + values.iter().map(Value::footprint).sum::<usize>()) {
            return Ok(None);
        }

        self.runner.host.skip(rest);
        self.exchange.arrived = self.runner.host.now();
        let (unsent, written) = (std::mem::take(&mut self.exchange.unsent), self.replies.output.len());
        if is_in_block {
            self.portals.bind_and_finish(prepared.clone(), formats.clone());
        }
        let mut call = Call::new(statement.clone(), Input::Parameters(values));
        (call.is_lookup, call.sent) = (description.is_lookup, self.digest_of(&prepared, &sent));
        let (out, is_unprepared) = (&mut self.replies.output, unsent == Unsent::Parsed && bind.statement.is_empty());
        reply::bare(out, reply::BIND_COMPLETE);
        let style = match columns {
            // See [`Unsent`].
            Some(_) if is_described && is_unprepared && !matches!(formats, Formats::Each(_)) => {
                call.allows_other_columns = true;
                Style::DescribedPortal(formats, description.clone())
            }
            _ => {
                if is_described {
                    reply::result_description(out, columns, &formats);
                }
                Style::Portal(formats)
            }
        };
        self.show_execution(&prepared);
        self.add_known_call(call, style, prepared.known.as_ref())?;
        self.reserve_replies(written).map(|()| Some(Whole::Call))
    }

    fn take_command(&mut self, prepared: Arc<Prepared>, rest: &[(u8, &[u8])]) -> Whole {
        self.runner.host.skip(rest);
        (self.exchange.arrived, self.exchange.unsent) = (self.runner.host.now(), Unsent::Nothing);
        self.portals.bind_and_finish(prepared.clone(), Formats::Text);
        reply::bare(&mut self.replies.output, reply::BIND_COMPLETE);
        if rest.contains(&DESCRIBE) {
            reply::bare(&mut self.replies.output, reply::NO_DATA);
        }
        self.show_execution(&prepared);
        self.count_statement(&prepared);
        Whole::Command(prepared)
    }

    /// Does the rest. `is_synced` is set once an error would be that of the Sync.
    pub(super) async fn finish_whole_call(&mut self, whole: Whole, is_synced: &mut bool) -> Result<(), Failure> {
        match whole {
            Whole::Command(prepared) if let &Command::Begin { modes, start } = prepared.command() => {
                self.begin_block(modes, start)?
            }
            Whole::Command(_) => self.commit_block().await?,
            Whole::Call => {}
        }
        self.runner.host.skip(&[SYNC]);
        *is_synced = true;
        self.require_whole_pipeline()?;
        Ok(self.answer_or_commit().await?)
    }
}

impl<'a> Bind<'a> {
    fn read(body: &'a [u8]) -> Option<Self> {
        let rest = &mut body.strip_prefix(&[0])?;
        let name = rest.split_off(..=rest.iter().position(|&byte| byte == 0)?)?;
        let statement = str::from_utf8(&name[..name.len() - 1]).ok()?;
        let parameter_codes = codes(rest)?;
        let mut parameters = SmallVec::new();
        for _ in 0..u16::from_be_bytes(take(rest)?) {
            parameters.push(match i32::from_be_bytes(take(rest)?) {
                -1 => None,
                length => Some(rest.split_off(..usize::try_from(length).ok()?)?),
            });
        }
        let result_codes = codes(rest)?;
        rest.is_empty().then_some(Self { statement, parameter_codes, parameters, result_codes })
    }
}

fn codes(rest: &mut &[u8]) -> Option<Codes> {
    (0..u16::from_be_bytes(take(rest)?)).map(|_| take(rest).map(i16::from_be_bytes)).collect()
}

fn take<const N: usize>(rest: &mut &[u8]) -> Option<[u8; N]> {
    rest.split_off(..N)?.try_into().ok()
}
