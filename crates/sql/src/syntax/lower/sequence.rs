//! Lowers `CREATE SEQUENCE` and `ALTER SEQUENCE`, and the options that identity columns share with them.

use pg_query::protobuf as pg;
use pg_query::{Node, NodeEnum};

use super::names::{identifiers, name, qualified, table_name, type_name};
use super::{Lowering, each, inner, items, required, unexpected};
use crate::catalog::Identity;
use crate::error::{Checked, fail, sqlstate, syntax_error, unsupported};
use crate::syntax::schema_tree::{Generator, Schema, SequenceOptions};

impl Lowering<'_> {
    pub fn create_sequence(self, written: &pg::CreateSeqStmt) -> Checked<Schema> {
        let pg::CreateSeqStmt { sequence, options, if_not_exists, owner_id: _, for_identity: _ } = written;
        let (name, options) = (table_name(required(sequence)?)?, self.generator(options)?.options);
        Ok(Schema::CreateSequence { name, if_not_exists: *if_not_exists, options })
    }

    pub fn alter_sequence(self, written: &pg::AlterSeqStmt) -> Checked<Schema> {
        let pg::AlterSeqStmt { sequence, options, missing_ok, for_identity: _ } = written;
        let (name, options) = (table_name(required(sequence)?)?, self.generator(options)?.options);
        Ok(Schema::AlterSequence { name, if_exists: *missing_ok, options })
    }

    /// `GENERATED ... AS IDENTITY`.
    pub fn identity(self, written: &pg::Constraint) -> Checked<Generator> {
        let identity = if written.generated_when == "a" { Identity::Always } else { Identity::ByDefault };
        Ok(Generator { identity: Some(identity), ..self.generator(&written.options)? })
    }

    pub fn generator(self, written: &[Node]) -> Checked<Generator> {
        let (mut identity, mut options, mut seen) = (None, SequenceOptions::default(), Vec::new());
        for option in each!(written, DefElem) {
            let pg::DefElem { defname, arg, .. } = &**option?;
            if seen.contains(&defname) {
                return Err(syntax_error("conflicting or redundant options"));
            }
            seen.push(defname);
            let number = || arg.as_deref().map(|value| self.big_integer(value)).transpose();
            match defname.as_str() {
                "increment" => options.increment = number()?,
                "minvalue" => options.min = Some(number()?),
                "maxvalue" => options.max = Some(number()?),
                "start" => options.start = number()?,
                "restart" => options.restart = Some(number()?),
                "cache" => options.cache = number()?,
                "generated" if number()? == Some(b'a'.into()) => identity = Some(Identity::Always),
                "generated" => identity = Some(Identity::ByDefault),
                "cycle" if self.plain_value(arg.as_deref())? == "false" => {}
                "sequence_name" => options.name = Some(name(items(required(arg)?)?)?),
                "as" => match inner(required(arg)?)? {
                    NodeEnum::TypeName(of) => options.of = Some(type_name(of)?),
                    _ => return Err(unexpected(required(arg)?)),
                },
                "owned_by" => {
                    let mut parts = identifiers(items(required(arg)?)?)?;
                    let column = parts.pop().unwrap_or_default();
                    let is_none = parts.is_empty() && column == "none";
                    options.owned_by = Some(if is_none { None } else { Some((qualified(parts)?, column)) });
                }
                other => {
                    let what = format!("a sequence with {}", other.to_uppercase());
                    return Err(unsupported(what, "Leave it out. A sequence never repeats a value."));
                }
            }
        }
        Ok(Generator { identity, options })
    }

    fn big_integer(self, written: &Node) -> Checked<i64> {
        let text = self.plain_value(Some(written))?;
        let message = || format!("value \"{text:.63}\" is out of range for type bigint");
        text.parse().map_err(|_| fail(sqlstate::NUMERIC_VALUE_OUT_OF_RANGE, message()))
    }
}
