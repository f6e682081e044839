//! `CREATE`, `ALTER` and `DROP` of a `ROLE` or `USER`, and `GRANT` and `REVOKE` of a group.

use std::fmt;
use std::mem::discriminant;

use sqlparser::tokenizer::Token;

use crate::error::{Checked, syntax_error, unsupported};
use crate::syntax::Cursor;

const PASSWORD_BYTES_MAX: usize = 1024;
const GROUPS_HINT: &str =
    "Rights come from three groups: GRANT tidemark_reader, tidemark_writer or tidemark_admin TO a role.";
#[rustfmt::skip]
const OTHER_OPTIONS: &[&str] = &[
    "admin", "bypassrls", "connection limit", "createdb", "createrole", "in database", "noinherit", "rename",
    "replication", "reset", "role", "set", "sysid", "unencrypted", "user", "valid until",
];
#[rustfmt::skip]
const PRIVILEGES: &[&str] = &[
    "admin option", "all", "alter system", "connect", "create", "delete", "execute", "grant option", "insert",
    "references", "select", "set", "temp", "temporary", "trigger", "truncate", "update", "usage",
];

#[derive(Clone, Debug, PartialEq)]
pub enum RoleStatement {
    Create { name: String, attributes: Vec<Attribute> },
    Alter { name: String, attributes: Vec<Attribute> },
    Drop { names: Vec<String>, if_exists: bool },
    Grant { groups: Vec<String>, names: Vec<String> },
    Revoke { groups: Vec<String>, names: Vec<String> },
}

#[derive(Clone, Debug, PartialEq)]
pub enum Attribute {
    Login(bool),
    Superuser(bool),
    Password(Option<Password>),
    InGroups(Vec<String>),
}

#[derive(Clone, PartialEq)]
pub struct Password(pub String);

/// Takes nothing from the cursor if the statement is about something else.
pub fn parse(cursor: &mut Cursor) -> Checked<Option<RoleStatement>> {
    let starts =
        ["create role", "create user", "alter role", "alter user", "drop role", "drop user", "grant", "revoke"];
    let Some(start) = cursor.eat_any(&starts) else { return Ok(None) };
    Ok(Some(match start {
        "create role" | "create user" => {
            let name = role_name(cursor)?;
            // The attributes that are written come later, and so win.
            let attributes = [vec![Attribute::Login(start == "create user")], attributes(cursor, true)?].concat();
            RoleStatement::Create { name, attributes }
        }
        "alter role" | "alter user" => {
            RoleStatement::Alter { name: role_name(cursor)?, attributes: attributes(cursor, false)? }
        }
        "drop role" | "drop user" => {
            RoleStatement::Drop { if_exists: cursor.eat("if exists"), names: cursor.list(role_name)? }
        }
        _ => {
            if PRIVILEGES.iter().any(|words| cursor.at(words)) {
                return Err(unsupported("a privilege on one object", GROUPS_HINT));
            }
            let groups = cursor.list(Cursor::identifier)?;
            cursor.expect(if start == "grant" { "to" } else { "from" })?;
            let names = cursor.list(role_name)?;
            cursor.refuse_any(&["with admin option", "granted by"], "Only administrators grant, and any may.")?;
            if start == "grant" {
                RoleStatement::Grant { groups, names }
            } else {
                RoleStatement::Revoke { groups, names }
            }
        }
    }))
}

fn role_name(cursor: &mut Cursor) -> Checked<String> {
    cursor.refuse_any(&["all", "current_role", "current_user", "session_user"], "Name the role.")?;
    cursor.identifier()
}

fn attributes(cursor: &mut Cursor, is_new: bool) -> Checked<Vec<Attribute>> {
    let mut attributes: Vec<Attribute> = Vec::new();
    cursor.eat("with");
    while !cursor.at_end() && cursor.peek(0) != &Token::SemiColon {
        cursor.refuse_any(OTHER_OPTIONS, "A role may have LOGIN, PASSWORD, SUPERUSER and IN ROLE.")?;
        let attribute = if let Some(word) = cursor.eat_any(&["login", "nologin"]) {
            Attribute::Login(word == "login")
        } else if let Some(word) = cursor.eat_any(&["superuser", "nosuperuser"]) {
            Attribute::Superuser(word == "superuser")
        } else if cursor.eat_any(&["password", "encrypted password"]).is_some() {
            Attribute::Password(password(cursor)?)
        } else if is_new && cursor.eat_any(&["in role", "in group"]).is_some() {
            Attribute::InGroups(cursor.list(Cursor::identifier)?)
        } else if cursor.eat_any(&["inherit", "nobypassrls", "nocreatedb", "nocreaterole", "noreplication"]).is_some() {
            continue; // True of every role.
        } else {
            return Err(cursor.unexpected());
        };
        if attributes.iter().any(|earlier| discriminant(earlier) == discriminant(&attribute)) {
            return Err(syntax_error("conflicting or redundant options"));
        }
        attributes.push(attribute);
    }
    Ok(attributes)
}

fn password(cursor: &mut Cursor) -> Checked<Option<Password>> {
    if cursor.eat("null") {
        return Ok(None);
    }
    // The usual message would quote what may be the password.
    let text = cursor.string().ok_or_else(|| syntax_error("syntax error: a password must be a quoted string"))?;
    if text
        .strip_prefix("md5")
        .is_some_and(|hash| hash.len() == 32 && hash.bytes().all(|byte| byte.is_ascii_hexdigit()))
    {
        return Err(unsupported("an MD5 password", "Give the password itself, or a SCRAM-SHA-256 verifier."));
    }
    if text.len() > PASSWORD_BYTES_MAX {
        return Err(unsupported(format!("a password of over {PASSWORD_BYTES_MAX} bytes"), "Use a shorter one."));
    }
    Ok((!text.is_empty()).then_some(Password(text)))
}

impl fmt::Debug for Password {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Password(..)")
    }
}
