//! What an owner demands of a program that another site has forwarded. It takes that site's word only for which role has logged in.
//! Which rows the program may write is the core's business.

use tidemark_base::Access;
use tidemark_sql::{Error, Group, Rights};
use tidemark_value::{SqlError, sqlstate};

use crate::{Input, Program, errors};

/// Whether administrators must show a certificate to log in at this node. That can change while it runs.
pub type CertificatePolicy = Box<dyn Fn() -> bool + Send + Sync>;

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
