//! Runs the statements that change roles. Only a verifier is written, so no password reaches a log or a disk.

use tidemark_base::Access;
use tidemark_value::Context;

use super::syntax::{Attribute, Password, RoleStatement};
use super::{Rights, Role, Verifier};
use crate::error::{Checked, Error, Result, SqlError, fail, sqlstate};
use crate::{Notice, Severity, Tag};

pub fn run(
    statement: &RoleStatement,
    founder: &str,
    context: &mut Context,
    access: &mut dyn Access,
    notices: &mut Vec<Notice>,
) -> Result<Tag> {
    let find = |name: &str, access: &mut dyn Access| {
        check_name(name, founder)?;
        Role::find(name, access)
    };
    let existing = |name: &str, access: &mut dyn Access| find(name, access)?.ok_or_else(|| Error::Sql(missing(name)));
    match statement {
        RoleStatement::Create { name, attributes } => {
            if name == founder || find(name, access)?.is_some() {
                return Err(fail(sqlstate::DUPLICATE_OBJECT, format!("role \"{name}\" already exists")).into());
            }
            apply(Role::new(name, access)?, attributes, context, access).map(|()| Tag::CreateRole)
        }
        RoleStatement::Alter { name, attributes } => {
            apply(existing(name, access)?, attributes, context, access).map(|()| Tag::AlterRole)
        }
        RoleStatement::Drop { names, if_exists } => {
            for name in names {
                match find(name, access)? {
                    Some(role) => role.delete(access)?,
                    None if *if_exists => {
                        let message = format!("{}, skipping", missing(name).message);
                        let fields = fail(sqlstate::SUCCESSFUL_COMPLETION, message);
                        notices.push(Notice { severity: Severity::Notice, fields });
                    }
                    None => return Err(missing(name).into()),
                }
            }
            Ok(Tag::DropRole)
        }
        RoleStatement::Grant { groups, names } => {
            for name in names {
                apply(existing(name, access)?, &[Attribute::InGroups(groups.clone())], context, access)?;
            }
            Ok(Tag::GrantRole)
        }
        RoleStatement::Revoke { groups, names } => {
            let revoked = rights_of(groups)?;
            for name in names {
                let mut role = existing(name, access)?;
                role.groups.retain(|group| !revoked.contains(group));
                role.save(access)?;
            }
            Ok(Tag::RevokeRole)
        }
    }
}

fn apply(mut role: Role, attributes: &[Attribute], context: &mut Context, access: &mut dyn Access) -> Result {
    for attribute in attributes {
        match attribute {
            Attribute::Login(on) => role.can_log_in = *on,
            Attribute::Superuser(on) => role.is_superuser = *on,
            Attribute::InGroups(groups) => role.groups.extend(rights_of(groups)?),
            Attribute::Password(None) => role.verifier = None,
            Attribute::Password(Some(Password(text))) => {
                // Paid for first, so that the stretching never happens on a thread that bookings wait for.
                access.spend(Verifier::COST)?;
                role.verifier = Some(Verifier::parse(text).unwrap_or_else(|| Verifier::new(text, context.draw())));
            }
        }
    }
    role.groups.sort();
    role.groups.dedup();
    Ok(role.save(access)?)
}

fn rights_of(groups: &[String]) -> Checked<Vec<Rights>> {
    let rights = |name: &String| {
        Rights::ALL.into_iter().find(|rights| rights.group() == name).ok_or_else(|| {
            fail(sqlstate::UNDEFINED_OBJECT, format!("group role \"{name}\" does not exist"))
                .with_hint("The groups are tidemark_reader, tidemark_writer and tidemark_admin.")
        })
    };
    groups.iter().map(rights).collect()
}

fn check_name(name: &str, founder: &str) -> Checked<()> {
    let reserved = || fail(sqlstate::RESERVED_NAME, format!("role name \"{name}\" is reserved"));
    if name == founder {
        return Err(reserved().with_hint("It is the administrator of the secrets file, and is changed there."));
    }
    let is_group = Rights::ALL.iter().any(|rights| rights.group() == name);
    if is_group || name.starts_with("pg_") || ["public", "none"].contains(&name) { Err(reserved()) } else { Ok(()) }
}

fn missing(name: &str) -> SqlError {
    fail(sqlstate::UNDEFINED_OBJECT, format!("role \"{name}\" does not exist"))
}
