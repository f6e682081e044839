//! What a program that has only a dump can tell of the types in it.
//!
//! A backup has its values as text. That text means the same later only as long as every label in it names the same value.

use std::collections::BTreeMap;

use tidemark_value::{Definition, Form, Modifier, Type, UserType};

use super::{catalog_name, created_table};
use crate::catalog::{resolve_type, written_name};
use crate::error::{Checked, sqlstate};
use crate::syntax::parse_statement;
use crate::syntax::schema_tree::Schema;
use crate::syntax::tree::{Statement, TypeName};
use crate::syntax::type_tree::{TypeDefinition, TypeStatement};

#[derive(Default)]
pub struct DumpedTypes {
    /// By name. An enum has the ranks of its labels, unless the dump is of format 12 or earlier.
    definitions: BTreeMap<String, (TypeDefinition, Vec<i64>)>,
}

/// What a later type must have in common with an earlier one. Each label must name the same value in any case.
#[derive(Clone, Copy, PartialEq)]
enum Likeness {
    /// It is known to be the same type, whose fields may have been renamed.
    Same,
    /// It may be another, so only its name tells what a field means.
    Other,
    /// As for another, and all else must be the same too.
    Exact,
}

impl DumpedTypes {
    /// Each statement comes with any ranks.
    pub fn of<'dump>(statements: impl Iterator<Item = (&'dump str, &'dump [i64])>) -> Self {
        let mut types = Self::default();
        for (statement, ranks) in statements {
            if let Ok(Statement::Schema(Schema::Type(TypeStatement::Create(name, definition)))) =
                parse_statement(statement)
            {
                // A manifest may have been edited, and no chain of types may go round.
                let name = catalog_name(&name);
                if !types.reaches(&definition, &name) {
                    types.definitions.insert(name, (definition, ranks.to_vec()));
                }
            }
        }
        types
    }

    fn reaches(&self, definition: &TypeDefinition, name: &str) -> bool {
        let reaches = |part: &TypeName| {
            catalog_name(&part.as_table()) == name || self.find(part).is_some_and(|(it, _)| self.reaches(it, name))
        };
        match definition {
            TypeDefinition::Enum(_) => false,
            TypeDefinition::Composite(fields) => fields.iter().any(|(_, of)| reaches(of)),
            TypeDefinition::Domain { base, .. } => reaches(base),
        }
    }

    fn find(&self, written: &TypeName) -> Option<&(TypeDefinition, Vec<i64>)> {
        resolve_type(written).err().and(self.definitions.get(&catalog_name(&written.as_table())))
    }

    /// What is left of it without domains.
    fn base(&self, written: &TypeName) -> TypeName {
        let Some((TypeDefinition::Domain { base, .. }, _)) = self.find(written) else { return written.clone() };
        let base = self.base(base);
        TypeName { array: base.array || written.array, ..base }
    }

    /// The type of a column's values, and the column's type as SQL. Of an enum or a composite type it knows only the name.
    pub(super) fn resolve(&self, written: &TypeName) -> Checked<(Type, String)> {
        let (of, shown) = outline(written)?;
        Ok((if self.find(written).is_some() { outline(&self.base(written))?.0 } else { of }, shown))
    }

    /// A type that takes the values of `written` where the types are those of `now`, and shows them as they were. It has no constraints.
    pub(super) fn stand_in(&self, written: &TypeName, now: &Self) -> TypeName {
        let base = self.base(written);
        match self.is_alike(&base, (now, &base), Likeness::Exact) {
            true => base,
            false => TypeName { name: "text".into(), modifiers: Vec::new(), array: base.array, of_column: None },
        }
    }

    /// The first column of the table that `statement` makes whose labels may mean other values in that of `later`, under its types.
    /// The later table may have more columns.
    pub fn relabelled_column(&self, statement: &str, later: (&Self, &str)) -> Checked<Option<String>> {
        self.first_misfit(statement, later, Likeness::Same)
    }

    /// The same for a table that only has the same name, and whose fields may mean other things too.
    pub fn unlike_column(&self, statement: &str, later: (&Self, &str)) -> Checked<Option<String>> {
        self.first_misfit(statement, later, Likeness::Other)
    }

    fn first_misfit(
        &self,
        statement: &str,
        (now, later): (&Self, &str),
        likeness: Likeness,
    ) -> Checked<Option<String>> {
        let mut pairs = created_table(statement)?.columns.into_iter().zip(created_table(later)?.columns);
        Ok(pairs.find(|(old, new)| !self.is_alike(&old.type_name, (now, &new.type_name), likeness)).map(|it| it.0.name))
    }

    fn is_alike(&self, written: &TypeName, (now, later): (&Self, &TypeName), likeness: Likeness) -> bool {
        let is_strict = likeness == Likeness::Exact;
        let (written, later) = (self.base(written), now.base(later));
        match (self.find(&written), now.find(&later)) {
            (None, None) => !is_strict || written == later,
            _ if is_strict && written.array != later.array => false,
            (Some((TypeDefinition::Enum(old), old_ranks)), Some((TypeDefinition::Enum(new), new_ranks))) => {
                // Without the ranks, a label that was added cannot be told from one that was renamed and made again.
                let new_pairs = BTreeMap::from_iter(new_ranks.iter().zip(new));
                let is_kept = |(rank, label)| new_pairs.get(rank) == Some(&label);
                old == new || old_ranks.len() == old.len() && old_ranks.iter().zip(old).all(is_kept)
            }
            (Some((TypeDefinition::Composite(old), _)), Some((TypeDefinition::Composite(new), _))) => {
                (!is_strict || old.len() == new.len())
                    && old.iter().zip(new).all(|((old_name, old), (new_name, new))| {
                        (likeness == Likeness::Same || old_name == new_name) && self.is_alike(old, (now, new), likeness)
                    })
            }
            // The text is read as it is, and the operator has said that the column means the same.
            (None, _) | (_, None) => likeness == Likeness::Other,
            _ => false,
        }
    }
}

/// Takes any type that is not built in for an enum or a composite one.
fn outline(written: &TypeName) -> Checked<(Type, String)> {
    let name = match resolve_type(written) {
        Err(error) if error.code == sqlstate::UNDEFINED_OBJECT => catalog_name(&written.as_table()),
        built_in => return built_in.map(|(of, modifier)| (of, modifier.describe(of))),
    };
    let (shown, form) = (written_name(&name), Form::Outline { is_enum: false, typmod: Modifier::None.typmod() });
    let of = Type::User(UserType::new(Definition { oid: 0, name: name.into(), shown: shown.as_str().into(), form })?);
    Ok(if written.array { (of.array()?, shown + "[]") } else { (of, shown) })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TableParts;

    const TABLE: &str = "CREATE TABLE t (port text, legs public.leg[], paid public.flags, PRIMARY KEY (port))";

    fn types(labels: &str, ranks: &[i64], more_fields: &str) -> DumpedTypes {
        let statements = [
            format!("CREATE TYPE public.stage AS ENUM ({labels})"),
            "CREATE DOMAIN public.step AS public.stage".to_owned(),
            format!("CREATE TYPE public.leg AS (step public.step{more_fields})"),
            "CREATE DOMAIN public.price AS numeric(12,2)".to_owned(),
            "CREATE DOMAIN public.flags AS public.price[]".to_owned(),
        ];
        DumpedTypes::of(statements.iter().map(|it| (it.as_str(), ranks)))
    }

    #[test]
    fn a_label_must_be_known_to_name_the_same_value() {
        let is_relabelled = |ranks: &[i64], labels: &str, later_ranks: &[i64]| {
            let (saved, now) = (types("'held', 'booked'", ranks, ""), types(labels, later_ranks, ""));
            saved.relabelled_column(TABLE, (&now, TABLE)).unwrap().inspect(|it| assert_eq!(it, "legs")).is_some()
        };
        assert!(!is_relabelled(&[], "'held', 'booked'", &[10, 20]));
        assert!(!is_relabelled(&[10, 20], "'cancelled', 'held', 'booked'", &[0, 10, 20]));
        assert!(is_relabelled(&[10, 20], "'cancelled', 'held', 'booked'", &[10, 15, 20]));
        assert!(is_relabelled(&[10, 20], "'booked', 'held'", &[10, 20]));
        assert!(is_relabelled(&[], "'held', 'booked', 'cancelled'", &[10, 15, 20]));
    }

    #[test]
    fn the_fields_of_another_type_go_by_their_names() {
        let of = |fields| types("'held'", &[10], fields);
        let (saved, now) = (of(", bay integer, tier integer"), of(", tier integer, bay integer"));
        assert!(TableParts::of_copy(TABLE, (&saved, &now), "copy").unwrap().create.contains("legs text[]"));
        assert_eq!(saved.unlike_column(TABLE, (&now, TABLE)).unwrap().as_deref(), Some("legs"));
        assert_eq!(saved.unlike_column(TABLE, (&saved, TABLE)).unwrap(), None);
        assert_eq!(saved.relabelled_column(TABLE, (&now, TABLE)).unwrap(), None);
    }

    #[test]
    fn a_copy_has_no_domain_and_no_type_that_has_changed() {
        let saved = types("'held'", &[10], "");
        let columns = |now: DumpedTypes| TableParts::of_copy(TABLE, (&saved, &now), "copy").unwrap().create;
        assert!(columns(types("'held', 'booked'", &[10, 20], "")).contains("legs public.leg[], paid numeric(12,2)[]"));
        for now in [types("'taken'", &[10], ""), types("'held'", &[10], ", teu integer"), DumpedTypes::default()] {
            assert!(columns(now).contains("legs text[], paid numeric(12,2)[]"));
        }
    }
}
