//! Runs the statements that change roles. Only a verifier is written, so no password reaches a log or a disk.

use tidemark_base::Access;
use tidemark_value::Context;

use super::syntax::{Attribute, Password, RoleStatement};
use super::{Grantee, Group, PUBLIC_ROLE, Role, Verifier};
use crate::catalog::Catalog;
use crate::error::{Checked, Error, Result, SqlError, fail, sqlstate};
use crate::setting::BUSY_COLUMNS;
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
                        Catalog::new(access).require_newest()?;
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
            for name in names {
                let mut role = existing(name, access)?;
                for group in groups {
                    match Group::named(group) {
                        Some(group) => role.groups.retain(|other| *other != group),
                        None => drop(role.member_of.remove(&(group.clone(), parent(group, access)?.serial))),
                    }
                }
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
            Attribute::Replication(false) => role.may_replicate = None,
            Attribute::Replication(true) => {
                role.may_replicate = Some(true);
            }
            Attribute::InGroups(groups) => groups.iter().try_for_each(|group| join(&mut role, group, access))?,
            Attribute::ConnectionsMax(most) => role.connections_max = *most,
            Attribute::StatementTimeMax(time) => role.statement_time_max = *time,
            Attribute::Sites(sites) => {
                if let Some(unknown) =
                    sites.iter().flatten().find(|site| access.placement().site_ever_named(site).is_none())
                {
                    return Err(SqlError::invalid_parameter(format!("there is no site \"{unknown}\"")).into());
                }
                role.sites.clone_from(sites);
            }
            Attribute::Setting(BUSY_COLUMNS, Some(_)) if access.format() < tidemark_base::Format::THIRTEEN => {
                let what = format!("storing {BUSY_COLUMNS} for a role before format 13");
                return Err(SqlError::unsupported(what, "Run `tidemark upgrade` first.").into());
            }
            Attribute::Setting(name, Some(value)) => drop(role.settings.insert((*name).into(), value.clone())),
            Attribute::Setting(name, None) => drop(role.settings.remove(*name)),
            Attribute::NoSettings => {
                role.settings.clear();
                (role.sites, role.statement_time_max) = (None, None);
                Catalog::new(access).set_text_key_rule(&role.name, None)?;
            }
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

fn join(role: &mut Role, group: &str, access: &mut dyn Access) -> Result {
    if let Some(group) = Group::named(group) {
        role.groups.push(group);
        return Ok(());
    }
    let parent = parent(group, access)?;
    let membership = (parent.name.clone(), parent.serial);
    if Grantee::of(parent, |name| Role::find(name, access))?.includes(role.serial) {
        let message = format!("role \"{group}\" is a member of role \"{}\"", role.name);
        return Err(fail(sqlstate::INVALID_GRANT_OPERATION, message).into());
    }
    role.member_of.insert(membership);
    Ok(())
}

fn parent(name: &str, access: &mut dyn Access) -> Result<Role> {
    let hint = "The built-in groups are tidemark_reader, tidemark_writer and tidemark_admin.";
    Ok(Role::find(name, access)?.filter(|_| name != PUBLIC_ROLE).ok_or_else(|| missing(name).with_hint(hint))?)
}

fn check_name(name: &str, founder: &str) -> Checked<()> {
    let reserved = || fail(sqlstate::RESERVED_NAME, format!("role name \"{name}\" is reserved"));
    if name == founder {
        return Err(reserved().with_hint("It is the administrator of the secrets file, and is changed there."));
    }
    let is_group = Group::named(name).is_some();
    if is_group || name.starts_with("pg_") || [PUBLIC_ROLE, "none"].contains(&name) { Err(reserved()) } else { Ok(()) }
}

fn missing(name: &str) -> SqlError {
    fail(sqlstate::UNDEFINED_OBJECT, format!("role \"{name}\" does not exist"))
}
