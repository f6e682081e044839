//! Lowers `CREATE`, `ALTER` and `DROP` of a `ROLE` or `USER`, and `GRANT` and `REVOKE` of a group.

use std::mem::discriminant;

use pg_query::protobuf::{self as pg, RoleSpecType, RoleStmtType};
use pg_query::{Node, NodeEnum};

use super::{each, inner, refuse, required};
use crate::Command;
use crate::error::{Checked, SqlError, syntax_error, unsupported};
use crate::role::{Attribute, Password, RoleStatement};
use crate::setting::{inherited, parse_duration};

const PASSWORD_BYTES_MAX: usize = 1024;
pub const OPTIONS_HINT: &str = "A role may have LOGIN, PASSWORD, SUPERUSER, REPLICATION, CONNECTION LIMIT and IN ROLE.";

pub fn create(written: &pg::CreateRoleStmt) -> Checked<RoleStatement> {
    let pg::CreateRoleStmt { role, options, stmt_type: _ } = written;
    // The attributes that are written come later, and so win.
    let login = Attribute::Login(written.stmt_type() == RoleStmtType::RolestmtUser);
    Ok(RoleStatement::Create { name: role.clone(), attributes: [vec![login], attributes(options)?].concat() })
}

pub fn alter(pg::AlterRoleStmt { role, options, action: _ }: &pg::AlterRoleStmt) -> Checked<RoleStatement> {
    Ok(RoleStatement::Alter { name: role_name(required(role)?)?, attributes: attributes(options)? })
}

pub fn drop(pg::DropRoleStmt { roles, missing_ok }: &pg::DropRoleStmt) -> Checked<RoleStatement> {
    Ok(RoleStatement::Drop { names: role_names(roles)?, if_exists: *missing_ok })
}

pub fn grant(written: &pg::GrantRoleStmt) -> Checked<RoleStatement> {
    let pg::GrantRoleStmt { granted_roles, grantee_roles, is_grant, opt, grantor, behavior: _ } = written;
    let clauses = [(!opt.is_empty(), "WITH ADMIN OPTION"), (grantor.is_some(), "GRANTED BY")];
    refuse(&clauses, "Only administrators grant, and any may.")?;
    let group = |group: &pg::AccessPriv| match group.cols.is_empty() {
        true => Ok(group.priv_name.clone()),
        false => Err(syntax_error("column names cannot be included in GRANT/REVOKE ROLE")),
    };
    let groups = each!(granted_roles, AccessPriv).map(|granted| group(granted?)).collect::<Checked<_>>()?;
    let names = role_names(grantee_roles)?;
    Ok(if *is_grant { RoleStatement::Grant { groups, names } } else { RoleStatement::Revoke { groups, names } })
}

/// `ALTER ROLE ... SET` or `RESET`, if it is of a limit or a setting that the role itself keeps.
pub fn limit(role: &str, set: Command) -> Checked<Option<RoleStatement>> {
    let (name, value) = match set {
        Command::Set { name, value, .. } => (Some(name), value.filter(|value| !value.is_empty())),
        Command::Reset(name) => (name, None),
        _ => return Ok(None),
    };
    let attribute = match name.as_deref() {
        None => Attribute::NoSettings,
        Some("tidemark.sites") => {
            Attribute::Sites(value.map(|sites| sites.split(',').map(|site| site.trim().to_owned()).collect()))
        }
        Some(name @ "statement_timeout") => {
            let time = value.map(|value| parse_duration(name, &value)).transpose()?;
            Attribute::StatementTimeMax(time.filter(|time| !time.is_zero()))
        }
        Some(name) if let Some(setting) = inherited(name) => {
            Attribute::Setting(setting.name, value.as_deref().map(setting.parse).transpose()?)
        }
        Some(crate::setting::DIRECT_CONNECTION) => Attribute::Setting(crate::setting::DIRECT_CONNECTION, None),
        Some(_) => return Ok(None),
    };
    Ok(Some(RoleStatement::Alter { name: role.to_owned(), attributes: vec![attribute] }))
}

pub fn role_names(written: &[Node]) -> Checked<Vec<String>> {
    each!(written, RoleSpec).map(|role| role_name(role?)).collect()
}

pub fn role_name(written: &pg::RoleSpec) -> Checked<String> {
    match written.roletype() {
        RoleSpecType::RolespecCstring => Ok(written.rolename.clone()),
        RoleSpecType::RolespecPublic => Ok("public".to_owned()),
        _ => Err(unsupported("CURRENT_USER or SESSION_USER as a role", "Name the role.")),
    }
}

fn attributes(options: &[Node]) -> Checked<Vec<Attribute>> {
    let mut attributes: Vec<Attribute> = Vec::new();
    for option in each!(options, DefElem) {
        let option = option?;
        let attribute = match (option.defname.as_str(), option.arg.as_deref().map(inner).transpose()?) {
            ("canlogin", Some(NodeEnum::Boolean(truth))) => Attribute::Login(truth.boolval),
            ("superuser", Some(NodeEnum::Boolean(truth))) => Attribute::Superuser(truth.boolval),
            ("isreplication", Some(NodeEnum::Boolean(truth))) => Attribute::Replication(truth.boolval),
            ("connectionlimit", Some(NodeEnum::Integer(most))) if most.ival < -1 => {
                return Err(SqlError::invalid_parameter(format!("invalid connection limit: {}", most.ival)));
            }
            ("connectionlimit", Some(NodeEnum::Integer(most))) => Attribute::ConnectionsMax(most.ival.try_into().ok()),
            ("password", None) => Attribute::Password(None),
            ("password", Some(NodeEnum::String(text))) => Attribute::Password(password(&text.sval)?),
            ("addroleto", Some(NodeEnum::List(groups))) => Attribute::InGroups(role_names(&groups.items)?),
            // True of every role.
            (name, Some(NodeEnum::Boolean(truth))) if truth.boolval == (name == "inherit") => continue,
            (name, _) => return Err(unsupported(format!("the role option {name}"), OPTIONS_HINT)),
        };
        if attributes.iter().any(|earlier| discriminant(earlier) == discriminant(&attribute)) {
            return Err(syntax_error("conflicting or redundant options"));
        }
        attributes.push(attribute);
    }
    Ok(attributes)
}

fn password(text: &str) -> Checked<Option<Password>> {
    let is_hash = |hash: &str| hash.len() == 32 && hash.bytes().all(|byte| byte.is_ascii_hexdigit());
    if text.strip_prefix("md5").is_some_and(is_hash) {
        return Err(unsupported("an MD5 password", "Give the password itself, or a SCRAM-SHA-256 verifier."));
    }
    if text.len() > PASSWORD_BYTES_MAX {
        return Err(unsupported(format!("a password of over {PASSWORD_BYTES_MAX} bytes"), "Use a shorter one."));
    }
    Ok((!text.is_empty()).then(|| Password(text.to_owned())))
}
