//! Keeps the types of a prepared statement's open parameters in step with the schema.
//!
//! Parse infers them on this node's view, which may lack a change that the site has acknowledged. Each run checks them, and gives
//! `0A000` if they no longer fit. That alone is not enough for two kinds of driver:
//!
//! - JDBC keeps the types that Describe has told it, and declares them itself when it prepares the statement again. No run can
//!   then tell that `'007'` was not meant as an integer. So a write's types are told only as they are at the site's present.
//! - psycopg 3 never asks for the types, and never prepares a statement again. So after such an error they are inferred anew.

use std::sync::Arc;

use tidemark_base::Position;
use tidemark_executor::Statement;
use tidemark_sql::Description;
use tidemark_value::{Result, Type};

use super::Session;
use crate::Host;
use crate::block::BlockStatus;
use crate::statements::{Kind, Prepared, TypesState};

impl<H: Host> Session<H> {
    /// Comes before the client is told of the statement with this `name`.
    pub(super) async fn confirm_parameter_types(&mut self, name: &str) -> Result<()> {
        let prepared = self.statements.get(name)?.clone();
        let Kind::Query(statement, description) = &prepared.kind else { return Ok(()) };
        let is_due = description.can_write
            && statement.declared.is_some()
            && *prepared.types.lock() != TypesState::Told
            && self.block.status != BlockStatus::Failed
            && !self.block.is_read_only(self.settings.default_read_only)
            && self.runner.may_write();
        if is_due {
            let present = self.runner.ask_for_present(self.settings.statement_timeout).await?;
            let description = self.infer_again(statement, Some(present)).await?;
            if description.parameters != statement.parameters {
                self.statements.replace(name, self.share(with_types(&prepared, statement, description)));
            }
        }
        *self.statements.get(name)?.types.lock() = TypesState::Told;
        Ok(())
    }

    /// Comes before values are bound to the statement with this `name`. The client may know its columns, so those must stay.
    pub(super) async fn renew_parameter_types(&mut self, name: &str, prepared: &Prepared) -> Result<()> {
        let Kind::Query(statement, old) = &prepared.kind else { return Ok(()) };
        let description = self.infer_again(statement, None).await?;
        if description.columns == old.columns && description.parameters.len() == prepared.oids.len() {
            self.statements.replace(name, self.share(with_types(prepared, statement, description)));
        }
        Ok(())
    }

    async fn infer_again(&mut self, statement: &Statement, after: Option<Position>) -> Result<Arc<Description>> {
        let parameters = statement.declared.as_ref().unwrap_or(&statement.parameters).clone();
        let asked = Statement { text: statement.text.clone(), parameters, results: None, declared: None };
        let (mut job, limit) = self.describe_job(Arc::new(asked));
        if after.is_some() {
            (job.request.freshness.after, job.runs_at) = (after, None);
        }
        let asked = job.statement.clone();
        let described = self.runner.describe(job, self.block.transaction.as_deref_mut(), &self.memory, limit).await;
        self.or_as_first_attempt(&asked, described.map(|(description, _)| description)).await
    }
}

pub(super) fn with_types(prepared: &Prepared, statement: &Statement, description: Arc<Description>) -> Prepared {
    let declared = statement.declared.as_ref().unwrap_or(&statement.parameters);
    let oid = |(index, inferred): (usize, &Type)| match declared.get(index) {
        None | Some(Type::Unknown) => inferred.oid(),
        Some(_) => prepared.oids[index],
    };
    let oids = description.parameters.iter().enumerate().map(oid).collect();
    let (text, parameters) = (statement.text.clone(), description.parameters.clone());
    let results = Some(description.columns.clone().unwrap_or_default());
    let renewed = Statement { text, parameters, results, declared: statement.declared.clone() };
    Prepared::new(oids, Kind::Query(Arc::new(renewed), description), statement.text.len())
}
