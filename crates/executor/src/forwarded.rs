//! What an owner demands of a program that another site has forwarded. It takes that site's word only for which role has logged in.
//! Which rows the program may write is the core's business.

use minicbor::{Decode, Encode};
use tidemark_base::{Access, Stop};
use tidemark_sql::{Error, Group, Rights};
use tidemark_value::{SqlError, sqlstate};

use crate::{Input, Program, Report, errors};

/// Whether administrators must show a certificate to log in at this node. That can change while it runs.
pub type CertificatePolicy = Box<dyn Fn() -> bool + Send + Sync>;

/// A run has come upon rows that its site does not write, or does not hold.
#[derive(Debug, Encode, Decode)]
pub struct Misplacement {
    #[n(0)]
    pub stop: Stop,
    /// Whether it was about to make its first write, of another site's rows. All its writes may then be that site's.
    #[n(1)]
    pub is_first_write: bool,
}

impl Misplacement {
    /// For a run that has come to this `stop`.
    pub(crate) fn of(stop: &Stop, has_written: bool, access: &dyn Access) -> Option<Box<Self>> {
        let is_first_write = match *stop {
            Stop::NotOwned(rows) => !has_written && !access.placement().writers(rows.owner).contains(&access.site()),
            Stop::NotHeld(_) => false,
            _ => return None,
        };
        Some(Box::new(Self { stop: stop.clone(), is_first_write }))
    }
}

/// Before a program's notifications are published. One that has come only for what it reads has its listeners at its own site.
pub(crate) fn admit_notifications(program: &Program, report: &Report, access: &dyn Access) -> Result<(), SqlError> {
    let is_write = || report.has_tried_to_write || program.calls.iter().any(|call| call.statement.is_write());
    if access.client_site() == access.site() || report.has_written || is_write() {
        return Ok(());
    }
    let [here, there] = [access.site(), access.client_site()].map(|site| access.placement().site_name(site));
    let message = format!("a transaction that notifies at {there} cannot read rows of which {there} has no real copy");
    Err(SqlError::new(sqlstate::NO_COPY_HELD, message).with_hint(format!(
        "Notify in a transaction of its own, or give {there} a real copy of {here}'s rows in the cluster file."
    )))
}

/// `rights` are those of its role at this site.
pub(crate) fn admit(
    program: &Program,
    rights: Rights,
    needs_certificates: Option<&CertificatePolicy>,
    access: &mut dyn Access,
) -> Result<(), Error> {
    let role = program.identity.as_deref().map(|identity| identity.role(access)).transpose()?.flatten();
    let (placement, client) = (access.placement(), access.client_site());
    let [here, there] = [access.site(), client].map(|site| placement.site_name(site));
    let denied = |why: String| SqlError::new(sqlstate::INSUFFICIENT_PRIVILEGE, format!("permission denied: {why}"));
    if let Some(role) = role.filter(|role| !role.may_work_at(placement, client)) {
        return Err(denied(format!("role \"{}\" may not work at site {there}", role.name)).into());
    }
    if rights.level == Group::Administrator && needs_certificates.is_some_and(|needs| needs()) {
        let hint =
            format!("An administrator must show its certificate to {here} itself. Connect there, or use another role.");
        return Err(denied(format!("site {here} takes no administrator's writes from {there}")).with_hint(hint).into());
    }
    // A ROLLBACK TO may be followed by an `Advance`, which writes only after a setval, and is then refused as that is.
    let is_statement = |input: &Input| {
        use Input::{Advance, Claim, Compilation, Copy, FailedCompilation, Parameters, RowClaims};
        matches!(input, Parameters(_) | Copy(_) | Compilation | FailedCompilation | Advance(_) | RowClaims(_))
            || matches!(input, Claim(claim) if claim.is_only_advisory())
    };
    if !program.calls.iter().all(|call| is_statement(&call.input) && !call.statement.changes_schema()) {
        return Err(errors::forwarded_change(here).into());
    }
    Ok(())
}
