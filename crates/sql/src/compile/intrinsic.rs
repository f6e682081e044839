//! The built-in functions that need the store or the catalog: those of sequences and advisory locks, and the defaults of generated columns.

use std::sync::Arc;

use tidemark_value::{CastContext, Type, Value};

use super::call::is_builtin_schema;
use super::{Compiler, Typed};
use crate::advisory::LockCall;
use crate::catalog::{Privilege, signature};
use crate::error::{Result, fail, sqlstate, unsupported};
use crate::plan::{Expr, Intrinsic, Operation};
use crate::syntax::request_id;
use crate::syntax::tree::{Call, Expr as Written, LOCK_TABLE, NOTIFY};

impl Compiler<'_> {
    /// None if it is a call of some other function.
    pub fn intrinsic(&mut self, call: &Call) -> Result<Option<Typed>> {
        let is_ours = call.name.qualifier.as_deref() == Some("tidemark");
        let (names, numbers, flags) = (Type::Text.array()?, Type::Int8.array()?, Type::Bool.array()?);
        let blobs = Type::Bytea.array()?;
        let (operation, wanted, result): (_, &[Type], _) = match (call.name.name.as_str(), call.arguments.len()) {
            _ if !call.named.is_empty() => return Ok(None),
            (_, 1) if request_id::is_called_by(call) => return self.request_id(&call.arguments[0]).map(Some),
            (LOCK_TABLE, 3) => return self.lock_table(&call.arguments).map(Some),
            (NOTIFY, 2) => (Operation::Notify { is_statement: true }, &[Type::Text, Type::Text], Type::Bool),
            ("local_site", 0) if is_ours => (Operation::LocalSite, &[], Type::Text),
            ("new_row_id", 0) if is_ours => (Operation::NewRowId, &[], Type::Uuid),
            ("exact_text", 1) if is_ours => return self.exact_text(&call.arguments[0]).map(Some),
            ("feed_cursor", 2) if is_ours => (Operation::FeedCursor, &[Type::Text, Type::Text], Type::Text),
            ("restore_sequence", 5 | 8) if is_ours => (
                Operation::RestoreSequence,
                &[Type::Text, names, numbers, numbers, Type::Int8, names, numbers, flags],
                Type::Void,
            ),
            ("restore_crossings", 4) if is_ours => {
                (Operation::RestoreCrossings, &[Type::Text, Type::Text, names, names], Type::Void)
            }
            ("restore_request_ids", 3) if is_ours => {
                (Operation::RestoreRequestIds, &[Type::Text, names, blobs], Type::Void)
            }
            ("restore_writes", 6) if is_ours => {
                (Operation::RestoreWrites, &[blobs, blobs, blobs, Type::Bytea, Type::Bytea, Type::Bytea], Type::Bytea)
            }
            ("gathered_keys", 1) if is_ours => (Operation::GatheredKeys, &[Type::Bytea], Type::Bytea),
            _ if !is_builtin_schema(&call.name) => return Ok(None),
            ("pg_notify", 2) => (Operation::Notify { is_statement: false }, &[Type::Text, Type::Text], Type::Void),
            ("nextval", 1) => (Operation::NextValue, &[Type::Text], Type::Int8),
            ("currval", 1) => (Operation::CurrentValue, &[Type::Text], Type::Int8),
            ("pg_trigger_depth", 0) => (Operation::TriggerDepth, &[], Type::Int4),
            ("lastval", 0) => (Operation::LastValue, &[], Type::Int8),
            ("setval", 2 | 3) => (Operation::SetValue, &[Type::Text, Type::Int8, Type::Bool], Type::Int8),
            ("pg_get_serial_sequence", 2) => (Operation::SerialSequence, &[Type::Text, Type::Text], Type::Text),
            ("pg_cancel_backend", 1) => (Operation::Signal { terminates: false }, &[Type::Int4], Type::Bool),
            ("pg_terminate_backend", 1) => (Operation::Signal { terminates: true }, &[Type::Int4], Type::Bool),
            ("pg_blocking_pids", 1) => (Operation::BlockingProcesses, &[Type::Int4], Type::Int4.array()?),
            ("pg_stat_statements_reset", 0) => (Operation::ResetStatistics, &[], Type::Void),
            ("pg_terminate_backend", 2) => {
                let hint = "Leave it out, and see in pg_stat_activity when the connection has gone.";
                return Err(unsupported("a timeout for pg_terminate_backend", hint).into());
            }
            ("pg_advisory_unlock_all", 0) => (Operation::Lock(LockCall::ReleaseAll), &[], Type::Void),
            (name, count @ (1 | 2)) if let Some(call) = LockCall::named(name, (0, None)) => {
                let key: &[Type] = if count == 1 { &[Type::Int8] } else { &[Type::Int4, Type::Int4] };
                (Operation::Lock(call), key, if call.returns_void() { Type::Void } else { Type::Bool })
            }
            _ => return Ok(None),
        };
        self.operation(call, operation, (wanted, result)).map(Some)
    }

    fn operation(&mut self, call: &Call, operation: Operation, (wanted, result): (&[Type], Type)) -> Result<Typed> {
        let mut arguments = Vec::new();
        for (index, (written, &to)) in call.arguments.iter().zip(wanted).enumerate() {
            let is_name = index == 0 && operation.names_sequence();
            let typed = self.expr(if is_name { without_regclass(written) } else { written })?;
            let (from, context) = (typed.of, if is_name { CastContext::Explicit } else { CastContext::Implicit });
            arguments.push(self.cast(typed, to, context)?.ok_or_else(|| {
                let message = format!("function {} does not take {from}", signature(&call.name.name, wanted));
                fail(sqlstate::UNDEFINED_FUNCTION, message)
            })?);
        }
        // As in PostgreSQL, any other name than a literal is looked up at each call. That includes `'name'::text`.
        let is_literal = matches!(call.arguments.first().map(without_regclass), Some(Written::String(_)));
        let name = arguments.first().and_then(|name| name.as_constant()?.as_str());
        let name = name.filter(|_| is_literal && operation.names_sequence());
        let sequence = name.map(|name| self.catalog.sequence_written_as(name)).transpose()?.map(Arc::new);
        if let Some((name, sequence)) = name.zip(sequence.as_ref()) {
            self.bind_string(name, sequence.serial);
        }
        self.volatile_calls += usize::from(operation.is_volatile());
        self.unit.reads_feed_or_draw |=
            matches!(operation, Operation::FeedCursor | Operation::CurrentValue | Operation::LastValue);
        self.unit.reads_node |= operation != Operation::LocalSite;
        self.unit.calls_advisory_locks |= matches!(operation, Operation::Lock(_));
        self.unit.signals |=
            matches!(operation, Operation::Signal { .. } | Operation::ResetStatistics | Operation::Notify { .. });
        self.uses.sequence_calls +=
            usize::from(matches!(operation, Operation::NextValue | Operation::CurrentValue | Operation::LastValue));
        self.outlines.may_draw |= operation.names_sequence() && operation != Operation::CurrentValue;
        self.unit.draws |= operation == Operation::NextValue;
        self.unit.reads_sequences |= matches!(operation, Operation::CurrentValue | Operation::LastValue);
        self.unit.writes |= matches!(
            operation,
            Operation::SetValue
                | Operation::RestoreSequence
                | Operation::RestoreCrossings
                | Operation::RestoreRequestIds
                | Operation::RestoreWrites
                | Operation::GatheredKeys
        );
        self.unit.sequences.extend(sequence.as_ref().map(|sequence| sequence.name.clone()));
        let intrinsic = Intrinsic { operation, sequence, arguments, is_for_identity: self.in_identity_default };
        Ok(Typed::new(Expr::Intrinsic(Box::new(intrinsic)), result))
    }

    /// It is true once the session has the lock.
    fn lock_table(&mut self, arguments: &[Written]) -> Result<Typed> {
        let [Written::Name(name), Written::Number(mode), Written::Boolean(waits)] = arguments else {
            unreachable!("only LOCK TABLE calls it")
        };
        let table = self.catalog.existing_table(name)?;
        self.require(Privilege::Update, &table);
        (self.unit.calls_advisory_locks, self.volatile_calls) = (true, self.volatile_calls + 1);
        let operation =
            Operation::LockTable(LockCall::for_table(mode.parse().expect("it is from 1 to 8"), *waits), table.id);
        let arguments = [Value::Int(table.oid_serial().into()), Value::text(&name.name)].map(Expr::Constant).into();
        let intrinsic = Intrinsic { operation, sequence: None, arguments, is_for_identity: false };
        Ok(Typed::boolean(Expr::Intrinsic(Box::new(intrinsic))))
    }

    /// It takes any type.
    fn exact_text(&mut self, written: &Written) -> Result<Typed> {
        let (operation, arguments) = (Operation::ExactText, vec![self.expr(written)?.expr]);
        let intrinsic = Intrinsic { operation, sequence: None, arguments, is_for_identity: false };
        Ok(Typed::new(Expr::Intrinsic(Box::new(intrinsic)), Type::Text))
    }

    /// The session has named the transaction by the time that this runs, so it only gives its argument back.
    fn request_id(&mut self, written: &Written) -> Result<Typed> {
        let hint = "Call it in the statement that the client sends, with a string or a parameter: SELECT tidemark.request_id($1), book(...).";
        let refusal = || unsupported("this use of tidemark.request_id()", hint);
        if self.request_id.is_none() || request_id::argument(written) != self.request_id {
            return Err(refusal().into());
        }
        let typed = self.expr(written)?;
        Ok(Typed::new(self.cast(typed, Type::Text, CastContext::Explicit)?.ok_or_else(refusal)?, Type::Text))
    }
}

/// The name in `'name'::regclass`.
fn without_regclass(written: &Written) -> &Written {
    match written {
        Written::Cast(name, to) if to.name == "regclass" && matches!(**name, Written::String(_)) => name,
        other => other,
    }
}
