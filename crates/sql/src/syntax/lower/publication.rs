//! Lowers `CREATE`, `ALTER` and `DROP PUBLICATION`.

use pg_query::protobuf::{self as pg, AlterPublicationAction, ObjectType, PublicationObjSpecType, RoleSpecType};
use pg_query::{Node, NodeEnum};

use super::names::{identifiers, table_name};
use super::{Lowering, each, refuse, required, role};
use crate::catalog::Actions;
use crate::error::{Checked, syntax_error};
use crate::syntax::publication_tree::{PublicationChange, PublicationOptions, PublicationStatement};
use crate::syntax::tree::Name;

impl Lowering<'_> {
    pub fn publication_statement(self, written: &NodeEnum) -> Checked<Option<PublicationStatement>> {
        let own_name = |object: &Option<Box<Node>>| Ok(identifiers(std::slice::from_ref(required(object)?))?.concat());
        let (name, change): (Checked<String>, _) = match written {
            NodeEnum::CreatePublicationStmt(pg::CreatePublicationStmt {
                pubname,
                options,
                pubobjects,
                for_all_tables,
            }) => {
                let tables = (!for_all_tables).then(|| tables(pubobjects)).transpose()?;
                let options = self.publication_options(options)?;
                return Ok(Some(PublicationStatement::Create { name: pubname.clone(), tables, options }));
            }
            NodeEnum::DropStmt(drop) if drop.remove_type() == ObjectType::ObjectPublication => {
                return Ok(Some(PublicationStatement::Drop {
                    names: identifiers(&drop.objects)?,
                    if_exists: drop.missing_ok,
                }));
            }
            NodeEnum::AlterPublicationStmt(alter) => {
                let tables = tables(&alter.pubobjects)?;
                let change = match alter.action() {
                    _ if tables.is_empty() => PublicationChange::SetOptions(self.publication_options(&alter.options)?),
                    AlterPublicationAction::ApDropObjects => PublicationChange::DropTables(tables),
                    AlterPublicationAction::ApSetObjects => PublicationChange::SetTables(tables),
                    _ => PublicationChange::AddTables(tables),
                };
                (Ok(alter.pubname.clone()), change)
            }
            NodeEnum::RenameStmt(rename) if rename.rename_type() == ObjectType::ObjectPublication => {
                (own_name(&rename.object), PublicationChange::Rename(rename.newname.clone()))
            }
            NodeEnum::AlterOwnerStmt(alter) if alter.object_type() == ObjectType::ObjectPublication => {
                let owner =
                    Some(required(&alter.newowner)?).filter(|it| it.roletype() == RoleSpecType::RolespecCstring);
                (own_name(&alter.object), PublicationChange::Owner(owner.map(role::role_name).transpose()?))
            }
            _ => return Ok(None),
        };
        Ok(Some(PublicationStatement::Alter { name: name?, change }))
    }

    fn publication_options(self, written: &[Node]) -> Checked<PublicationOptions> {
        let mut options = PublicationOptions::default();
        for option in each!(written, DefElem) {
            let (name, argument) = option.map(|it| (it.defname.as_str(), it.arg.as_deref()))?;
            let value = argument.map(|it| self.plain_value(Some(it))).transpose()?;
            let was_set = match (name, value) {
                ("publish", Some(list)) => options.actions.replace(actions(&list)?).is_some(),
                ("publish", None) => return Err(syntax_error("publish requires a parameter")),
                ("publish_via_partition_root", value) => {
                    let is_on = value.map_or(Ok(true), |value| crate::setting::parse_bool(name, &value))?;
                    options.is_via_root.replace(is_on).is_some()
                }
                _ => return Err(syntax_error(format!("unrecognized publication parameter: \"{name}\""))),
            };
            if was_set {
                return Err(syntax_error("conflicting or redundant options"));
            }
        }
        Ok(options)
    }
}

/// Debezium asks for its transaction's id before a snapshot. There are none here, and an id that did not rise would mislead other
/// programs, so the function stays refused. This one question gets the answer that a standby gives it, which means "none".
pub fn without_transaction_id(text: &str) -> &str {
    const QUESTION: &str =
        "select (case pg_is_in_recovery() when 't' then '0'::xid8 else pg_current_xact_id() end) AS pg_current_txid";
    if text == QUESTION { "SELECT 0::bigint AS pg_current_txid" } else { text }
}

fn actions(list: &str) -> Checked<Actions> {
    let words = crate::catalog::identifiers(list, ',');
    let words = words.ok_or_else(|| syntax_error("invalid list syntax in parameter \"publish\""))?;
    words.iter().try_fold(Actions::NONE, |all, word| match Actions::NAMES.iter().find(|(name, _)| name == word) {
        Some(&(_, action)) => Ok(all.and(action)),
        None => Err(syntax_error(format!("unrecognized value for publication option \"publish\": \"{word}\""))),
    })
}

fn tables(written: &[Node]) -> Checked<Vec<Name>> {
    let table = |object: &pg::PublicationObjSpec| {
        let is_schema = object.pubobjtype() != PublicationObjSpecType::PublicationobjTable;
        refuse(&[(is_schema, "TABLES IN SCHEMA")], "List the tables, or publish ALL TABLES.")?;
        let pg::PublicationTable { relation, where_clause, columns } = &**required(&object.pubtable)?;
        let parts =
            [(where_clause.is_some(), "a row filter"), (!columns.is_empty(), "a publication's list of columns")];
        refuse(&parts, "Publish the whole table.")?;
        table_name(required(relation)?)
    };
    each!(written, PublicationObjSpec).map(|object| table(object?)).collect()
}
