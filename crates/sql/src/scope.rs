//! What a [`Scope`] covers at this site, and the errors for what lies outside it. docs/scope.md has the rules.

use tidemark_base::{Access, Fragment, OwnerId, Scope, SiteId};
use tidemark_value::ChangedSettings;

use crate::catalog::Table;
use crate::error::{Checked, SqlError, fail, sqlstate};
use crate::setting::{ASSIGNED_SCOPE, SCOPE, changed};

/// An error names this many owners, and counts the rest.
const NAMES_MAX: usize = 4;

#[inline]
pub fn of_session(settings: Option<&ChangedSettings>) -> Scope {
    changed(settings, SCOPE).and_then(Scope::named).unwrap_or_default()
}

/// See [`ASSIGNED_SCOPE`].
pub fn assigned(settings: Option<&ChangedSettings>) -> Option<Scope> {
    changed(settings, ASSIGNED_SCOPE).and_then(Scope::named)
}

/// For a view or a definer function from which the session's `scope` would keep rows of `table`.
pub fn lifts_guard(scope: Scope, table: &Table) -> SqlError {
    let scope = scope.as_str();
    let message = format!("permission denied to narrow a view or a definer function to the scope '{scope}'");
    fail(sqlstate::INSUFFICIENT_PRIVILEGE, message).with_table(crate::catalog::split_name(&table.name)).with_hint(
        format!(
            "Name the owners, or keep your role's scope. An administrator can ALTER ROLE ... SET {SCOPE} = '{scope}'."
        ),
    )
}

/// Whether a statement that names no owner means these rows.
pub fn covers(scope: Scope, table: &Table, owner: OwnerId, access: &dyn Access) -> bool {
    match scope {
        Scope::All => true,
        Scope::Own => access.placement().writers(owner).contains(&access.client_site()),
        Scope::Held if access.client_site() == access.site() => access.holds(Fragment { table: table.id, owner }),
        Scope::Held => access.placement().holding(access.client_site(), Fragment { table: table.id, owner }).is_some(),
    }
}

/// Refuses to drop `what`, which is `table` or a part of it, if the session cannot have seen or copied all its values.
pub fn require_whole(scope: Scope, table: &Table, what: &str, access: &dyn Access) -> Checked<()> {
    let mut outside = table.owners(access.placement());
    outside.retain(|&owner| !covers(scope, table, owner, access));
    if outside.is_empty() || table.home.is_some() || table.is_new() {
        return Ok(());
    }
    let (owners, scope) = (list(&outside, access), scope.as_str());
    let message =
        format!("dropping {what} would destroy the values of {owners}, which are outside the scope '{scope}'");
    Err(fail(sqlstate::NO_COPY_HELD, message).with_table(crate::catalog::split_name(&table.name)).with_hint(format!(
        "Run the whole migration after SET {SCOPE} = 'all'. To copy values at every site first, use `tidemark each`."
    )))
}

/// Under `all` a lock excludes the whole cluster. A shared one must keep an exclusive one out, so it is taken in the same place.
pub fn keeper_of_locks(scope: Scope, access: &dyn Access) -> Checked<Option<SiteId>> {
    if scope != Scope::All {
        return Ok(None);
    }
    let (placement, client) = (access.placement(), access.client_site());
    let keeper = access.keeper_of_locks().ok_or_else(locks_are_moving)?.site;
    let owner = placement.owner_of(keeper);
    if keeper == client || access.destination(Fragment::private(owner)) == Some(keeper) {
        return Ok(Some(keeper));
    }
    let [here, keeper] = [client, keeper].map(|site| placement.site_name(site));
    let message = format!("advisory locks for the whole cluster are taken at {keeper}, and this is {here}");
    Err(fail(sqlstate::NO_COPY_HELD, message).with_hint(format!(
        "Connect to {keeper}. For a lock among the sessions of {here} alone, SET {SCOPE} = 'own'. To take it from here, for writes \
         of {keeper}'s rows, add `{keeper} = [\"{here}\"]` under [accepts_writes] in the cluster file."
    )))
}

pub fn locks_are_moving() -> SqlError {
    let message = "a change of the cluster is moving the advisory locks for the whole cluster to another site";
    fail(sqlstate::NO_COPY_HELD, message).with_hint("Try again when it has ended.")
}

/// For a statement that could match rows of the `missing` owners.
pub fn not_held(scope: Scope, table: &Table, missing: &[OwnerId], access: &dyn Access) -> SqlError {
    let (name, column) = (&table.name, &table.columns[table.key[0]].name);
    let (site, owners) = (access.placement().site_name(access.site()), list(missing, access));
    let message =
        format!("this statement could match rows of {name} that site {site} does not hold: those of {owners}");
    let detail = format!(
        "The scope is '{}'. Under any scope, a condition on {column} stands for every owner that could pass it.",
        scope.as_str()
    );
    fail(sqlstate::NO_COPY_HELD, message).with_table(crate::catalog::split_name(name)).with_detail(detail).with_hint(format!(
        "Name the owners, as in WHERE {column} = '{site}'; or copy their rows to {site}, under [copies.{name}] in the cluster \
         file; or SET {SCOPE} to 'own' for the rows that this site writes, or to 'held' for all that it holds."
    ))
}

fn list(owners: &[OwnerId], access: &dyn Access) -> String {
    let names = Vec::from_iter(owners.iter().take(NAMES_MAX).map(|&owner| access.placement().owner_name(owner)));
    match owners.len() - names.len() {
        0 => names.join(", "),
        more => format!("{} and {more} more", names.join(", ")),
    }
}
