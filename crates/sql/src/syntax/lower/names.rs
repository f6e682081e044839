//! Names of objects and types. The parser has already folded them and cut them to length.

use pg_query::Node;
use pg_query::protobuf::{self as pg, a_const::Val};

use super::{each, refuse};
use crate::DATABASE_NAME;
use crate::catalog::TEMPORARY_SCHEMA;
use crate::error::{Checked, fail, sqlstate, syntax_error, unsupported};
use crate::syntax::tree::{Name, TypeName};

pub const NAME_BYTES_MAX: usize = 63;

pub fn identifiers(written: &[Node]) -> Checked<Vec<String>> {
    each!(written, String).map(|part| Ok(part?.sval.clone())).collect()
}

/// A name that is written as a list of its parts.
pub fn name(written: &[Node]) -> Checked<Name> {
    qualified(identifiers(written)?)
}

pub fn column_name(written: &[Node]) -> Checked<Name> {
    qualified_column(identifiers(written)?)
}

/// The name of a column or a variable, which may follow its table, schema and database.
pub fn qualified_column(parts: Vec<String>) -> Checked<Name> {
    match &parts[..] {
        [database, rest @ ..] if rest.len() == 3 => {
            require_own(database).and_then(|()| qualified_column(rest.to_vec()))
        }
        [schema, table, name] => Ok(Name { qualifier: Some(Name::table_in(schema, table)), name: name.clone() }),
        _ => qualified(parts),
    }
}

/// What comes before `.*`, as a column's qualifier.
pub fn starred_table(written: &[Node]) -> Checked<String> {
    let Name { qualifier, name } = name(written)?;
    Ok(qualifier.map_or_else(|| name.clone(), |schema| Name::table_in(&schema, &name)))
}

pub fn qualified(mut parts: Vec<String>) -> Checked<Name> {
    match (parts.pop(), parts.pop(), &parts[..]) {
        (Some(name), qualifier, []) => Ok(Name { qualifier, name }),
        (Some(name), qualifier, [database]) => require_own(database).map(|()| Name { qualifier, name }),
        _ => Err(syntax_error("improper qualified name (too many dotted names)")),
    }
}

fn require_own(database: &str) -> Checked<()> {
    refuse(&[(database != DATABASE_NAME, "a reference to another database")], "The only one is called tidemark.")
}

/// A table's name, without its alias. No table inherits from another, so `ONLY` changes nothing.
pub fn table_name(written: &pg::RangeVar) -> Checked<Name> {
    let pg::RangeVar { catalogname, schemaname, relname, relpersistence, inh: _, alias: _, location: _ } = written;
    given(catalogname).as_deref().map_or(Ok(()), require_own)?;
    if relpersistence == "t" && !["", TEMPORARY_SCHEMA].contains(&schemaname.as_str()) {
        return Err(fail(
            sqlstate::INVALID_TABLE_DEFINITION,
            "cannot create temporary relation in non-temporary schema",
        ));
    }
    let schemaname = if relpersistence == "t" { TEMPORARY_SCHEMA } else { schemaname };
    refuse(&[(relpersistence == "u", "CREATE UNLOGGED TABLE")], "Leave out UNLOGGED.")?;
    Ok(Name { qualifier: given(schemaname), name: relname.clone() })
}

/// The parser's tree has an empty string for a name that was not given.
pub fn given(name: &str) -> Option<String> {
    (!name.is_empty()).then(|| name.to_owned())
}

pub fn type_name(written: &pg::TypeName) -> Checked<TypeName> {
    refuse(&[(written.setof, "SETOF here")], "Only a function can return a set.")?;
    element_of_set(written)
}

/// The type, without any `SETOF` before it. The grammar has replaced SQL's spellings by the catalog's, such as `int4`.
pub fn element_of_set(written: &pg::TypeName) -> Checked<TypeName> {
    let pg::TypeName { names, pct_type, typmods, array_bounds, setof: _, type_oid: _, typemod: _, location: _ } =
        written;
    if *pct_type {
        let column = column_name(names)?;
        return Ok(TypeName { of_column: Some(column.clone()), ..TypeName::plain(&format!("{column}%TYPE")) });
    }
    refuse(&[(array_bounds.len() > 1, "an array of arrays")], "Arrays have one dimension.")?;
    let name = match name(names)? {
        Name { qualifier: Some(schema), name } if schema == "pg_catalog" => name,
        other => other.to_string(),
    };
    let modifier = |constant: Checked<&pg::AConst>| match constant.map(|constant| &constant.val) {
        Ok(Some(Val::Ival(number))) => Ok(i64::from(number.ival)),
        _ => Err(syntax_error("invalid type modifier")),
    };
    let modifiers = each!(typmods, AConst).map(modifier).collect::<Checked<_>>()?;
    Ok(TypeName { name, modifiers, array: !array_bounds.is_empty(), of_column: None })
}

/// An operator's symbol. All operators are in `pg_catalog`.
pub fn operator(written: &[Node]) -> Checked<String> {
    match name(written)? {
        Name { qualifier, name } if matches!(qualifier.as_deref(), None | Some("pg_catalog")) => Ok(name),
        other => Err(unsupported(format!("the operator {other}"), "Leave out the schema.")),
    }
}
