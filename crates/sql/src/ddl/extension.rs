//! `CREATE EXTENSION` and `DROP EXTENSION`. An extension is a few ordinary functions that are marked with its name, and it is
//! installed while they exist. PL/pgSQL has none, and is always installed.

use super::dependents::{Removal, objects_depend};
use super::{Statement, excuse, function, missing};
use crate::catalog::{Catalog, Function, Signature, quoted, split_name};
use crate::error::{Result, SqlError, fail, sqlstate, unsupported};
use crate::syntax::parse_statement;
use crate::syntax::schema_tree::Schema;
use crate::syntax::tree::{self, Name};

pub struct Extension {
    pub name: &'static str,
    pub version: &'static str,
    /// PostgreSQL's, since a dump from there sets it.
    pub comment: &'static str,
    /// The head, the volatility and the result of each. All return `uuid`.
    functions: &'static [(&'static str, &'static str, &'static str)],
}

pub static EXTENSIONS: [Extension; 2] = [
    Extension { name: "plpgsql", version: "1.0", comment: "PL/pgSQL procedural language", functions: &[] },
    Extension {
        name: "uuid-ossp",
        version: "1.1",
        comment: "generate universally unique identifiers (UUIDs)",
        functions: &[
            ("uuid_nil()", "IMMUTABLE", "'00000000-0000-0000-0000-000000000000'::uuid"),
            ("uuid_ns_dns()", "IMMUTABLE", "'6ba7b810-9dad-11d1-80b4-00c04fd430c8'::uuid"),
            ("uuid_ns_url()", "IMMUTABLE", "'6ba7b811-9dad-11d1-80b4-00c04fd430c8'::uuid"),
            ("uuid_ns_oid()", "IMMUTABLE", "'6ba7b812-9dad-11d1-80b4-00c04fd430c8'::uuid"),
            ("uuid_ns_x500()", "IMMUTABLE", "'6ba7b814-9dad-11d1-80b4-00c04fd430c8'::uuid"),
            ("uuid_generate_v1()", "VOLATILE", "pg_catalog.tidemark_uuid_v1()"),
            ("uuid_generate_v1mc()", "VOLATILE", "pg_catalog.tidemark_uuid_v1()"),
            ("uuid_generate_v3(namespace uuid, name text)", "IMMUTABLE", "pg_catalog.tidemark_uuid_v3($1, $2)"),
            ("uuid_generate_v4()", "VOLATILE", "pg_catalog.gen_random_uuid()"),
            ("uuid_generate_v5(namespace uuid, name text)", "IMMUTABLE", "pg_catalog.tidemark_uuid_v5($1, $2)"),
        ],
    },
];

impl Extension {
    /// The schema that it is installed in, if it is.
    pub fn schema<'all>(&self, mut functions: impl Iterator<Item = &'all Function>) -> Option<&'all str> {
        let part = functions.find(|function| function.extension.as_deref() == Some(self.name));
        part.map(|function| split_name(&function.name).0).or(self.functions.is_empty().then_some("pg_catalog"))
    }

    /// For a backup. None if there is nothing to make.
    pub fn statement(&self, functions: &[Function]) -> Option<String> {
        let schema = self.schema(functions.iter()).filter(|_| !self.functions.is_empty())?;
        Some(format!("CREATE EXTENSION IF NOT EXISTS {} SCHEMA {}", quoted(self.name), quoted(schema)))
    }
}

pub fn create(
    name: &str,
    schema: Option<&str>,
    version: Option<&str>,
    if_not_exists: bool,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result {
    if installed(name, catalog)?.is_some() {
        let exists = fail(sqlstate::DUPLICATE_OBJECT, format!("extension \"{name}\" already exists"));
        return Ok(excuse(if_not_exists, exists, statement.notices)?);
    }
    let hint = "There are plpgsql and uuid-ossp. gen_random_uuid(), md5() and sha256() are built in.";
    let extension = EXTENSIONS.iter().find(|it| it.name == name);
    let extension = extension.ok_or_else(|| unsupported(format!("the extension {name}"), hint))?;
    if version.is_some_and(|version| version != extension.version) {
        return Err(SqlError::invalid_parameter(format!("{name} has only the version {}", extension.version)).into());
    }
    for (head, volatility, result) in extension.functions {
        let text =
            format!("CREATE FUNCTION {head} RETURNS uuid {volatility} STRICT LANGUAGE sql AS $$SELECT {result}$$");
        let tree::Statement::Schema(Schema::CreateFunction(mut written)) = parse_statement(&text)? else {
            unreachable!("the text makes a function")
        };
        written.name = Name { qualifier: schema.map(str::to_owned), ..written.name };
        function::create(&written, false, catalog)?;
        let own = catalog.new_name(&written.name)?;
        let made = catalog.functions(&own)?.pop().expect("the newest comes last");
        catalog.change_function(&made.signature(), |function| function.extension = Some(name.to_owned()))?;
    }
    Ok(())
}

pub fn drop(
    names: &[String],
    if_exists: bool,
    cascade: bool,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result {
    let mut removal = Removal::default();
    for name in names {
        match installed(name, catalog)? {
            None => excuse(if_exists, missing(sqlstate::UNDEFINED_OBJECT, "extension", name), statement.notices)?,
            Some(Extension { functions: [], .. }) => {
                return Err(unsupported(format!("dropping {name}"), "It is built in.").into());
            }
            Some(_) => {
                let parts = catalog.all_functions()?.into_iter().filter(|it| it.extension.as_ref() == Some(name));
                removal.functions.extend(parts.map(|function| function.signature()));
            }
        }
    }
    removal.carry_out(cascade, catalog, statement.notices)
}

/// For `COMMENT ON EXTENSION`, which may only say what it says already.
pub fn require_comment(name: &str, text: Option<&str>, catalog: &mut Catalog) -> Result {
    let extension = installed(name, catalog)?.ok_or_else(|| missing(sqlstate::UNDEFINED_OBJECT, "extension", name))?;
    if text != Some(extension.comment) {
        return Err(unsupported("changing the comment on an extension", "Leave it out.").into());
    }
    Ok(())
}

/// For a function that is to be dropped or changed by itself. A backup has only the extension's name.
pub fn require_no_part(signature: &Signature, catalog: &mut Catalog) -> Result {
    let function = catalog.functions(&signature.name)?.into_iter().find(|it| it.signature() == *signature);
    let Some(extension) = function.and_then(|it| it.extension) else { return Ok(()) };
    let line = format!("extension {extension} requires function {signature}");
    Err(objects_depend(&[line]).with_hint("Drop the extension instead.").into())
}

fn installed(name: &str, catalog: &mut Catalog) -> Result<Option<&'static Extension>> {
    let functions = catalog.all_functions()?;
    Ok(EXTENSIONS.iter().find(|it| it.name == name && it.schema(functions.iter()).is_some()))
}
