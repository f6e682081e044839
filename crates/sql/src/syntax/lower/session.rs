//! Lowers the commands that a session runs by itself.

use pg_query::protobuf::{self as pg, DiscardMode, FetchDirection, TransactionStmtKind, VariableSetKind};
use pg_query::{Node, NodeEnum};

use super::names::{table_name, type_name};
use super::{Lowering, each, refuse, refused};
use crate::catalog::{quoted, resolve_type};
use crate::command::{Command, Declaration, Discard, Modes, Motion, Way};
use crate::error::{Checked, unsupported};
use crate::syntax::tree::Name;

/// PostgreSQL's number for the weakest mode of a lock.
const ACCESS_SHARE: i32 = 1;

impl Lowering<'_> {
    pub fn command(self, written: &NodeEnum) -> Checked<Command> {
        Ok(match written {
            NodeEnum::TransactionStmt(transaction) => self.transaction(transaction)?,
            NodeEnum::VariableSetStmt(set) => self.set(set)?,
            NodeEnum::VariableShowStmt(pg::VariableShowStmt { name }) => {
                Command::Show((name != "all").then(|| name.to_ascii_lowercase()))
            }
            NodeEnum::DiscardStmt(discard) => Command::Discard(match discard.target() {
                DiscardMode::DiscardAll | DiscardMode::Undefined => Discard::All,
                DiscardMode::DiscardPlans => Discard::Plans,
                DiscardMode::DiscardSequences => Discard::Sequences,
                DiscardMode::DiscardTemp => Discard::Temp,
            }),
            NodeEnum::ClosePortalStmt(close) if close.portalname.is_empty() => Command::CloseAll,
            NodeEnum::ClosePortalStmt(close) => Command::Close(close.portalname.clone()),
            NodeEnum::DeclareCursorStmt(declare) => Command::Declare(self.declaration(declare)?),
            NodeEnum::FetchStmt(fetch) => Command::Fetch(Motion {
                cursor: fetch.portalname.clone(),
                returns_rows: !fetch.ismove,
                way: match fetch.direction() {
                    FetchDirection::FetchForward | FetchDirection::Undefined => Way::Over(fetch.how_many),
                    FetchDirection::FetchBackward if fetch.how_many == 0 && !fetch.ismove => {
                        return Err(unsupported("FETCH BACKWARD 0", "Write FETCH 0."));
                    }
                    FetchDirection::FetchBackward => Way::Over(fetch.how_many.saturating_neg()),
                    FetchDirection::FetchAbsolute => Way::Absolute(fetch.how_many),
                    FetchDirection::FetchRelative => Way::Relative(fetch.how_many),
                },
            }),
            NodeEnum::PrepareStmt(prepare) => {
                let oid = |written| Ok(resolve_type(&type_name(written)?)?.0.oid());
                let oids =
                    each!(&prepare.argtypes, TypeName).map(|written| written.and_then(oid)).collect::<Checked<_>>()?;
                let start = self.end_of_first(0..self.text.len(), &["as"])?;
                Command::Prepare { name: prepare.name.clone(), oids, query: self.text[start..].trim().to_owned() }
            }
            NodeEnum::ExecuteStmt(pg::ExecuteStmt { name, params }) => {
                Command::Execute { name: name.clone(), arguments: params.iter().map(argument).collect::<Checked<_>>()? }
            }
            NodeEnum::LockStmt(lock) if lock.mode == ACCESS_SHARE => {
                let written = |name: Name| {
                    Vec::from_iter(name.qualifier.iter().chain([&name.name]).map(|it| quoted(it))).join(".")
                };
                Command::Lock(
                    each!(&lock.relations, RangeVar).map(|it| table_name(it?).map(written)).collect::<Checked<_>>()?,
                )
            }
            NodeEnum::ListenStmt(listen) => Command::Listen(listen.conditionname.clone()),
            NodeEnum::UnlistenStmt(it) => Command::Unlisten(Some(it.conditionname.clone()).filter(|it| !it.is_empty())),
            NodeEnum::DeallocateStmt(pg::DeallocateStmt { name, isall, location: _ }) => {
                Command::Deallocate((!isall).then(|| name.clone()))
            }
            NodeEnum::CopyStmt(copy) => self.copy(copy)?,
            NodeEnum::ConstraintsSetStmt(_) | NodeEnum::LockStmt(_) => Command::Engine,
            _ => return Err(refused::statement(self.text)),
        })
    }

    pub fn set(self, written: &pg::VariableSetStmt) -> Checked<Command> {
        let pg::VariableSetStmt { name, args, is_local, kind: _, jumble_args: _, location: _ } = written;
        let (name, local) = (name.to_ascii_lowercase(), *is_local);
        Ok(match (written.kind(), name.as_str()) {
            (VariableSetKind::VarResetAll, _) => Command::Reset(None),
            (VariableSetKind::VarReset, _) => Command::Reset(Some(name)),
            (VariableSetKind::VarSetMulti, "transaction") => Command::SetTransaction(self.modes(args)?),
            (VariableSetKind::VarSetMulti, "session characteristics") => {
                Command::SetSessionCharacteristics(self.modes(args)?)
            }
            (VariableSetKind::VarSetMulti, _) => Command::SetSnapshot(self.plain_value(args.first())?),
            (_, "role" | "session_authorization") => {
                return Err(unsupported("SET ROLE or SET SESSION AUTHORIZATION", "Connect as that user."));
            }
            (VariableSetKind::VarSetDefault, _) => Command::Set { name, value: None, local },
            // SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE
            (VariableSetKind::VarSetValue, "timezone")
                if let [Node { node: Some(NodeEnum::TypeCast(cast)) }] = &args[..] =>
            {
                Command::Set { value: Some(self.zone_interval(cast)?), name, local }
            }
            (VariableSetKind::VarSetValue, _) => {
                let mut values = args.iter().map(|value| self.plain_value(Some(value))).collect::<Checked<Vec<_>>>()?;
                if name == "search_path" {
                    values.iter_mut().for_each(|schema| {
                        *schema = quoted(&schema[..schema.floor_char_boundary(super::NAME_BYTES_MAX)])
                    });
                }
                Command::Set { name, value: Some(values.join(", ")), local }
            }
            (VariableSetKind::VarSetCurrent | VariableSetKind::Undefined, _) => {
                return Err(unsupported("SET ... FROM CURRENT", "Give the value."));
            }
        })
    }

    /// As the setting takes it.
    fn zone_interval(self, cast: &pg::TypeCast) -> Checked<String> {
        /// The grammar's mask for `INTERVAL '8' HOUR`.
        const HOUR: &str = "1024";
        let text = self.plain_value(cast.arg.as_deref())?;
        let fields = cast.type_name.iter().flat_map(|name| &name.typmods).next();
        match fields.map(|mask| self.plain_value(Some(mask))).transpose()?.as_deref() {
            Some(HOUR) if text.parse::<i32>().is_ok() => Ok(text),
            Some(mask) if mask == HOUR || !text.contains(':') => {
                Err(unsupported("this interval as a time zone", "Write INTERVAL '+08:00' HOUR TO MINUTE."))
            }
            _ => Ok(format!("INTERVAL '{text}'")),
        }
    }

    fn declaration(
        self,
        pg::DeclareCursorStmt { portalname, options, query }: &pg::DeclareCursorStmt,
    ) -> Checked<Declaration> {
        // The bits of `CURSOR_OPT_BINARY`, `_SCROLL`, `_NO_SCROLL`, `_INSENSITIVE` and `_HOLD`.
        let [is_binary, must_scroll, never_scrolls, is_insensitive, holds] =
            [0x1, 0x2, 0x4, 0x8, 0x20].map(|bit| options & bit != 0);
        let locks = matches!(query.as_ref().and_then(|it| it.node.as_ref()),
            Some(NodeEnum::SelectStmt(select)) if !select.locking_clause.is_empty() && !select.from_clause.is_empty());
        let what = "FOR UPDATE in a cursor that is SCROLL, INSENSITIVE or WITH HOLD";
        refuse(&[(locks && (must_scroll || is_insensitive || holds), what)], "Declare a plain cursor inside a block.")?;
        refuse(&[(is_binary, "a BINARY cursor")], "Ask for binary results when you fetch.")?;
        let start = self.end_of_first(0..self.text.len(), &["for"])?;
        let query = self.text_until_closed(start..self.text.len()).to_owned();
        Ok(Declaration { name: portalname.clone(), query, holds, scrolls: !never_scrolls && !locks })
    }

    fn transaction(self, written: &pg::TransactionStmt) -> Checked<Command> {
        use TransactionStmtKind as Kind;
        let pg::TransactionStmt { options, chain, savepoint_name, kind: _, gid: _, location: _ } = written;
        refuse(&[(*chain, "AND CHAIN")], "Start the next transaction with BEGIN.")?;
        match written.kind() {
            Kind::TransStmtBegin => Ok(Command::Begin { modes: self.modes(options)?, start: false }),
            Kind::TransStmtStart => Ok(Command::Begin { modes: self.modes(options)?, start: true }),
            Kind::TransStmtCommit => Ok(Command::Commit),
            Kind::TransStmtRollback => Ok(Command::Rollback),
            Kind::TransStmtSavepoint => Ok(Command::Savepoint(savepoint_name.clone())),
            Kind::TransStmtRelease => Ok(Command::Release(savepoint_name.clone())),
            Kind::TransStmtRollbackTo => Ok(Command::RollbackTo(savepoint_name.clone())),
            _ => Err(unsupported("a prepared transaction", "Use COMMIT or ROLLBACK.")),
        }
    }

    /// Isolation levels and `DEFERRABLE` are dropped: every transaction is serializable.
    fn modes(self, options: &[Node]) -> Checked<Modes> {
        let mut modes = Modes::default();
        for option in each!(options, DefElem) {
            let option = option?;
            if option.defname == "transaction_read_only" {
                modes.read_only = Some(self.plain_value(option.arg.as_deref())? == "1");
            }
        }
        Ok(modes)
    }
}

fn argument(written: &Node) -> Checked<Option<String>> {
    match &written.node {
        Some(NodeEnum::AConst(pg::AConst { val: Some(pg::a_const::Val::Sval(text)), .. })) => {
            Ok(Some(text.sval.clone()))
        }
        Some(NodeEnum::AConst(pg::AConst { isnull: true, .. })) => Ok(None),
        _ => Err(unsupported("this argument of EXECUTE", "Write each value in quotes, as in '7', or NULL.")),
    }
}
