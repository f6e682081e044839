//! Lowers `GRANT` and `REVOKE` of privileges on objects.

use pg_query::protobuf::{self as pg, GrantTargetType, ObjectType};

use super::names::{identifiers, table_name};
use super::{each, function, refuse, role};
use crate::catalog::Privilege;
use crate::error::{Checked, fail, sqlstate, unsupported};
use crate::syntax::schema_tree::{Grant, GrantedOn};

pub fn grant(written: &pg::GrantStmt) -> Checked<Grant> {
    let pg::GrantStmt { is_grant, objects, privileges, grantees, grant_option, grantor, .. } = written;
    let clauses = [(*grant_option, "GRANT OPTION"), (grantor.is_some(), "GRANTED BY")];
    refuse(&clauses, "Only administrators grant, and any may.")?;
    let is_all = written.targtype() == GrantTargetType::AclTargetAllInSchema;
    let (on, possible): (_, &[_]) = match written.objtype() {
        ObjectType::ObjectTable if is_all => (GrantedOn::RelationsIn(identifiers(objects)?), &Privilege::ON_RELATIONS),
        ObjectType::ObjectTable => {
            let names = each!(objects, RangeVar).map(|table| table_name(table?)).collect::<Checked<_>>()?;
            (GrantedOn::Relations(names), &Privilege::ON_RELATIONS)
        }
        ObjectType::ObjectFunction | ObjectType::ObjectRoutine | ObjectType::ObjectProcedure if is_all => (
            GrantedOn::FunctionsIn(identifiers(objects)?, function::are_procedures(written.objtype())),
            &[Privilege::Execute],
        ),
        ObjectType::ObjectFunction | ObjectType::ObjectRoutine | ObjectType::ObjectProcedure => {
            let functions = each!(objects, ObjectWithArgs).map(|written| function::signature(written?));
            (GrantedOn::Functions(functions.collect::<Checked<_>>()?), &[Privilege::Execute])
        }
        ObjectType::ObjectSequence => return on_sequences(written, is_all),
        _ => (on_unguarded(written)?, &[]),
    };
    let named = each!(privileges, AccessPriv).filter(|_| !possible.is_empty());
    let named = named.map(|written| privilege(written?, possible)).collect::<Checked<Vec<_>>>()?;
    let privileges = if named.is_empty() { possible.to_vec() } else { named };
    Ok(Grant { is_grant: *is_grant, privileges, on, roles: role::role_names(grantees)? })
}

fn privilege(pg::AccessPriv { priv_name, cols }: &pg::AccessPriv, possible: &[Privilege]) -> Checked<Privilege> {
    refuse(&[(!cols.is_empty(), "a privilege on some columns")], "Make a view of them, and grant SELECT on that.")?;
    let word = priv_name.to_uppercase();
    let is_schema_change = ["TRUNCATE", "REFERENCES", "TRIGGER"].contains(&word.as_str());
    refuse(&[(is_schema_change, &format!("the privilege {word}"))], "Only administrators may change the schema.")?;
    Privilege::named(&word).filter(|privilege| possible.contains(privilege)).ok_or_else(|| {
        fail(sqlstate::INVALID_GRANT_OPERATION, format!("invalid privilege type {word} for this kind of object"))
    })
}

/// `setval` goes by groups, so `UPDATE` cannot be granted.
fn on_sequences(written: &pg::GrantStmt, is_all: bool) -> Checked<Grant> {
    let pg::GrantStmt { is_grant, objects, privileges, grantees, .. } = written;
    let asked = each!(privileges, AccessPriv).collect::<Checked<Vec<_>>>()?;
    let kept = |asked: &&pg::AccessPriv| {
        Privilege::named(&asked.priv_name.to_uppercase())
            .filter(|it| matches!(it, Privilege::Select | Privilege::Usage))
    };
    let is_possible = |asked: &&pg::AccessPriv| {
        asked.cols.is_empty() && (kept(asked).is_some() || !is_grant && asked.priv_name == "update")
    };
    let hint = "SELECT and USAGE can be granted and revoked, and setval takes a role in tidemark_writer.";
    refuse(&[(asked.is_empty() || !asked.iter().all(is_possible), "changing this privilege on a sequence")], hint)?;
    let on = match is_all {
        true => GrantedOn::SequencesIn(identifiers(objects)?),
        false => GrantedOn::Sequences(each!(objects, RangeVar).map(|name| table_name(name?)).collect::<Checked<_>>()?),
    };
    let privileges = asked.iter().filter_map(kept).collect();
    Ok(Grant { is_grant: *is_grant, privileges, on, roles: role::role_names(grantees)? })
}

/// Every role may use every schema and the database, and only administrators may create anything. A statement that
/// asks for just that is accepted, and one that asks for anything else is refused.
fn on_unguarded(written: &pg::GrantStmt) -> Checked<GrantedOn> {
    let (on, held): (_, &[_]) = match written.objtype() {
        ObjectType::ObjectSchema => (GrantedOn::Schemas(identifiers(&written.objects)?), &["usage"]),
        ObjectType::ObjectDatabase => (GrantedOn::Unguarded, &["connect"]),
        _ => {
            return Err(unsupported(
                "a privilege on this kind of object",
                "Grant on tables, views, sequences and functions.",
            ));
        }
    };
    let asked = each!(&written.privileges, AccessPriv).collect::<Checked<Vec<_>>>()?;
    let is_so_already = |asked: &&pg::AccessPriv| held.contains(&asked.priv_name.as_str()) == written.is_grant;
    let hint = "Every role may use every schema, and only administrators may create objects.";
    refuse(&[(asked.is_empty() || !asked.iter().all(is_so_already), "changing this privilege")], hint)?;
    Ok(on)
}
