//! `COMMENT ON`.

use super::{alter, column, find_relation, grant};
use crate::catalog::{Catalog, Commented, Namespace, Sequence, View, own_name};
use crate::error::{Result, unsupported};
use crate::syntax::schema_tree::{CommentSubject, RelationKind};

pub fn set(subject: &CommentSubject, text: Option<&str>, catalog: &mut Catalog) -> Result {
    let comment = text.filter(|text| !text.is_empty()).map(str::to_owned);
    let (table, part) = match subject {
        CommentSubject::Schema(name) => {
            let schema = catalog.existing_schema(name)?;
            return Ok(catalog.put_schema(Namespace { comment, ..schema })?);
        }
        CommentSubject::Extension(name) => return super::extension::require_comment(name, text, catalog),
        CommentSubject::Function(name, types) => {
            let signature = grant::existing_function(name, types.as_deref(), catalog)?;
            return catalog.change_function(&signature, |function| function.comment.clone_from(&comment));
        }
        CommentSubject::Relation(kind, name) => {
            let name = find_relation(*kind, name, catalog)??;
            if let Some(view) = catalog.view(&name)? {
                return Ok(catalog.put_view(View { comment, ..view })?);
            } else if let Some(sequence) = catalog.sequence(&name)? {
                return Ok(catalog.put_sequence(Sequence { comment, ..sequence })?);
            }
            match catalog.indexed_table(&name)? {
                Some(table) => (table, Commented::Index(own_name(&name).to_owned())),
                None => (catalog.named_table(&name)?, Commented::Table),
            }
        }
        CommentSubject::Column(table, _) if find_relation(RelationKind::View, table, catalog)?.is_ok() => {
            return Err(unsupported("a comment on a view's column", "Comment on the view.").into());
        }
        CommentSubject::Column(table, name) => {
            let table = catalog.existing_table(table)?;
            let at = column::find(&table, name)?;
            (table, Commented::Column(at))
        }
        CommentSubject::Constraint(table, name) => {
            let table = catalog.existing_table(table)?;
            if table.constraint_names().all(|other| other != name) {
                return Err(alter::missing_constraint(&table, name).into());
            }
            (table, Commented::Constraint(name.clone()))
        }
    };
    catalog.change_table(&table.name, |table| {
        table.comments.retain(|(other, _)| *other != part);
        table.comments.extend(comment.map(|comment| (part, comment)));
    })
}
