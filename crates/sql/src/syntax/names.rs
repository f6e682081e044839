//! Names of objects and types, folded and cut to length as PostgreSQL does.

use sqlparser::ast::{self, Ident};

use super::expression::refuse_foreign;
use super::tree::{Name, TypeName};
use crate::error::{Checked, syntax_error, unsupported};

pub const NAME_BYTES_MAX: usize = 63;

pub fn name(written: ast::ObjectName) -> Checked<Name> {
    let part = |part| match part {
        ast::ObjectNamePart::Identifier(ident) => identifier(ident),
        ast::ObjectNamePart::Function(_) => Err(refuse_foreign("a name")),
    };
    qualified(written.0.into_iter().map(part).collect::<Checked<_>>()?)
}

/// `sqlparser` has a variant for each spelling of each dialect's types, so this goes by how they print.
pub fn type_name(written: &ast::DataType) -> Checked<TypeName> {
    use ast::ArrayElemTypeDef::{Qualified, SquareBracket};
    if let ast::DataType::Array(SquareBracket(element, _) | Qualified(element, _)) = written {
        if matches!(**element, ast::DataType::Array(_)) {
            return Err(unsupported("an array of arrays", "Arrays have one dimension."));
        }
        return Ok(TypeName { array: true, ..type_name(element)? });
    }
    let text = written.to_string().to_ascii_lowercase().replace('"', "");
    let text = text.strip_prefix("pg_catalog.").unwrap_or(&text);
    let Some((head, (modifiers, tail))) =
        text.split_once('(').and_then(|(head, rest)| Some((head, rest.split_once(')')?)))
    else {
        return Ok(TypeName::plain(text));
    };
    let modifiers = modifiers.split(',').map(|modifier| modifier.trim().parse()).collect::<Result<_, _>>();
    let modifiers = modifiers.map_err(|_| syntax_error("invalid type modifier"))?;
    Ok(TypeName { name: format!("{head}{tail}"), modifiers, array: false })
}

pub fn identifier(ident: Ident) -> Checked<String> {
    if ident.quote_style == Some('\'') {
        return Err(syntax_error(format!("syntax error at or near \"{ident}\"")));
    }
    fold(ident.value, ident.quote_style.is_some())
}

pub fn qualified(mut parts: Vec<String>) -> Checked<Name> {
    if parts.len() == 3 && parts[0] == "public" {
        parts.remove(0);
    }
    match (parts.pop(), parts.pop(), parts.is_empty()) {
        (Some(name), qualifier, true) => Ok(Name { qualifier, name }),
        _ => Err(unsupported("a name with more than two parts", "Leave out the database and the schema.")),
    }
}

pub fn fold(mut name: String, quoted: bool) -> Checked<String> {
    if name.is_empty() || name.contains('\0') {
        return Err(syntax_error("invalid delimited identifier"));
    }
    if !quoted {
        name.make_ascii_lowercase();
    }
    name.truncate(name.floor_char_boundary(NAME_BYTES_MAX));
    Ok(name)
}
