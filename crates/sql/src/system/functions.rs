//! The functions that read the schema or the session. All are stable: they give the same throughout a statement.

use std::sync::LazyLock;

use tidemark_base::TableId;
use tidemark_value::Type::{
    Bool, Int4, Int8, Name, Oid, Regclass, Regnamespace, Regproc, Regprocedure, Regrole, Regtype, Text,
};
use tidemark_value::{Element, Type, Value, choose_user_function};

use super::names::{self, look_up_if_any};
use super::objects::FIRST_USER_OID;
use super::objects::{CATALOG_SCHEMA, DATABASE_NAME, Objects, Role, class};
use super::{Caller, definitions, privileges};
use crate::catalog::quoted;
use crate::catalog::{Grants, Privilege};
use crate::error::{Checked, SqlError, fail, sqlstate, unsupported};
use crate::{Grantee, Group, setting};

/// PostgreSQL's number for it.
const UTF8: i64 = 6;

pub struct SystemFunction {
    name: &'static str,
    pub parameters: Vec<Type>,
    pub result: Type,
    pub(super) is_strict: bool,
    pub(super) body: Body,
}

impl SystemFunction {
    /// Whether a call must be made even if nothing uses its result.
    pub fn is_volatile(&self) -> bool {
        self.name == "set_config"
    }
}

#[derive(Clone, Copy)]
pub(super) enum Body {
    /// It reads nothing from the store.
    OfCaller(fn(&Caller, &[Value]) -> Checked<Value>),
    OfSchema(fn(&Objects, &[Value]) -> Checked<Value>),
    /// The position after all that the site has committed, as far as this node knows.
    Present,
    /// It says whose sizes make the answer. None means NULL.
    Size(SizeParts),
    /// It finishes a cast to this type: see [`Type::is_reference`].
    Lookup(Type),
}

type SizeParts = fn(&Objects, &[Value]) -> Checked<Option<Vec<TableId>>>;

#[derive(Default)]
struct Functions(Vec<SystemFunction>);

static FUNCTIONS: LazyLock<Functions> = LazyLock::new(|| {
    let mut all = Functions::default();
    for of in Type::all().filter(|of| of.is_reference()) {
        all.add("", &[&[of]], of, Body::Lookup(of));
    }
    all.add_session();
    all.add_names();
    all.add_definitions();
    all.add_privileges();
    all.add_sizes();
    all.add_absent();
    all.add_replication();
    all
});

/// None if no such function takes these arguments.
pub fn resolve_function(name: &str, types: &[Type]) -> Checked<Option<&'static SystemFunction>> {
    let named = FUNCTIONS.0.iter().enumerate().filter(|(_, function)| function.name == name);
    let candidates: Vec<_> = named.map(|(index, function)| (index, &function.parameters[..])).collect();
    Ok(choose_user_function(name, false, &candidates, types)?.map(|index| &FUNCTIONS.0[index]))
}

pub fn is_function(name: &str) -> bool {
    FUNCTIONS.0.iter().any(|function| function.name == name)
}

/// What must be applied to a value that was read or cast as `of`, if that is a reference or an array of them.
pub fn reference_lookup(of: Type) -> Option<&'static SystemFunction> {
    let scalar = Some(of.element().unwrap_or(of)).filter(|scalar| scalar.is_reference())?;
    FUNCTIONS.0.iter().find(|function| matches!(function.body, Body::Lookup(known) if known == scalar))
}

impl Functions {
    /// Adds a strict function under each of `names`, for each list of parameters.
    fn add(&mut self, names: &'static str, forms: &[&[Type]], result: Type, body: Body) {
        for (name, parameters) in names.split(' ').flat_map(|name| forms.iter().map(move |form| (name, form.to_vec())))
        {
            let is_strict = !matches!(name, "format_type" | "set_config");
            self.0.push(SystemFunction { name, parameters, result, is_strict, body });
        }
    }

    fn of_caller(
        &mut self,
        names: &'static str,
        forms: &[&[Type]],
        result: Type,
        body: fn(&Caller, &[Value]) -> Checked<Value>,
    ) {
        self.add(names, forms, result, Body::OfCaller(body));
    }

    fn of_schema(
        &mut self,
        names: &'static str,
        forms: &[&[Type]],
        result: Type,
        body: fn(&Objects, &[Value]) -> Checked<Value>,
    ) {
        self.add(names, forms, result, Body::OfSchema(body));
    }

    fn add_session(&mut self) {
        self.of_caller("current_user current_role user", &[&[]], Name, |caller, _| Ok(caller.current_user().into()));
        self.of_caller("session_user", &[&[]], Name, |caller, _| Ok(caller.user().into()));
        self.of_caller("current_database current_catalog", &[&[]], Name, |_, _| Ok(DATABASE_NAME.into()));
        self.of_caller("pg_backend_pid", &[&[]], Int4, |caller, _| Ok(caller.session.process_id.into()));
        self.of_caller("pg_client_encoding getdatabaseencoding", &[&[]], Name, |_, _| Ok("UTF8".into()));
        self.of_caller("pg_encoding_to_char", &[&[Int4]], Name, |_, a| match a[0].as_int() {
            Some(UTF8) => Ok("UTF8".into()),
            _ => Err(unsupported("an encoding other than UTF8", "Its number is 6.")),
        });
        self.of_caller("pg_char_to_encoding", &[&[Name]], Int4, |_, a| {
            match text(&a[0]).to_ascii_uppercase().as_str() {
                "UTF8" | "UTF-8" => Ok(UTF8.into()),
                _ => Err(unsupported("an encoding other than UTF8", "Use UTF8.")),
            }
        });
        self.of_caller("current_setting", &[&[Text], &[Text, Bool]], Text, |caller, a| {
            match caller.setting(text(&a[0]))? {
                None if !is_true(a.get(1)) => Err(setting::unrecognized(text(&a[0]))),
                value => Ok(value.into()),
            }
        });
        self.of_caller("set_config", &[&[Text, Text, Bool]], Text, |_, _| {
            let hint =
                "Use SET, or a SELECT of nothing but such calls, with literals or parameters as their arguments.";
            Err(unsupported("this use of set_config", hint))
        });
        self.of_schema("current_schema", &[&[]], Name, |objects, _| {
            Ok(objects.search_path.first().and_then(|&schema| objects.schema_name(schema)).into())
        });
        self.of_schema("current_schemas", &[&[Bool]], Type::Array(Element::Name), |objects, a| {
            let schemas =
                objects.searched_schemas().filter(|schema| is_true(a.first()) || objects.search_path.contains(schema));
            Ok(schemas.map(|schema| Value::from(objects.schema_name(schema))).collect::<Vec<_>>().into())
        });
    }

    fn add_names(&mut self) {
        self.of_schema("to_regclass", &[&[Text]], Regclass, |objects, a| look_up_if_any(objects, Regclass, &a[0]));
        self.of_schema("to_regtype", &[&[Text]], Regtype, |objects, a| look_up_if_any(objects, Regtype, &a[0]));
        self.of_schema("to_regproc", &[&[Text]], Regproc, |objects, a| look_up_if_any(objects, Regproc, &a[0]));
        self.of_schema("to_regprocedure", &[&[Text]], Regprocedure, |objects, a| {
            look_up_if_any(objects, Regprocedure, &a[0])
        });
        self.of_schema("to_regnamespace", &[&[Text]], Regnamespace, |objects, a| {
            look_up_if_any(objects, Regnamespace, &a[0])
        });
        self.of_schema("to_regrole", &[&[Text]], Regrole, |objects, a| look_up_if_any(objects, Regrole, &a[0]));
        self.of_schema("format_type", &[&[Oid, Int4]], Text, |objects, a| {
            let name = |oid| names::type_name(objects, oid, a[1].as_int().map(|typmod| typmod as i32));
            let unknown = || if oid(&a[0]) == 0 { "-" } else { "???" }.to_owned();
            Ok((!a[0].is_null()).then(|| name(oid(&a[0])).unwrap_or_else(unknown)).into())
        });
        self.of_schema("pg_get_userbyid", &[&[Oid]], Name, |objects, a| {
            Ok(objects
                .role(oid(&a[0]))
                .map_or_else(|| format!("unknown (OID={})", a[0]).into(), |role| role.name.clone().into()))
        });
        self.of_schema("pg_table_is_visible", &[&[Oid]], Bool, |objects, a| {
            Ok(objects.relation(oid(&a[0])).map(|relation| objects.is_visible(relation)).into())
        });
        self.of_schema("pg_type_is_visible", &[&[Oid]], Bool, |objects, a| {
            let built_in = || names::type_name(objects, oid(&a[0]), None).map(|_| true);
            Ok(objects.is_type_visible(oid(&a[0])).or_else(built_in).into())
        });
        self.of_schema("pg_function_is_visible", &[&[Oid]], Bool, |objects, a| {
            let schema = objects.routine(oid(&a[0])).map_or(CATALOG_SCHEMA, |routine| routine.schema);
            Ok(objects.searched_schemas().any(|searched| searched == schema).into())
        });
        // All of these are in `pg_catalog`.
        let names = "pg_collation_is_visible pg_opclass_is_visible pg_operator_is_visible pg_statistics_obj_is_visible \
            pg_ts_config_is_visible pg_conversion_is_visible";
        self.of_caller(names, &[&[Oid]], Bool, |_, _| Ok(true.into()));
        self.of_schema("obj_description", &[&[Oid], &[Oid, Name]], Text, |objects, a| {
            let class = a
                .get(1)
                .map(|name| objects.relation_named(Some(CATALOG_SCHEMA), text(name)).map_or(0, |table| table.oid));
            let found = objects.comments.get(&(oid(&a[0]), 0));
            Ok(found
                .filter(|(found, _)| class.is_none_or(|class| class == *found))
                .map(|(_, comment)| comment.as_str())
                .into())
        });
        self.of_schema("col_description", &[&[Oid, Int4]], Text, |objects, a| {
            let found = objects.comments.get(&(oid(&a[0]), oid(&a[1]).cast_signed()));
            Ok(found.filter(|(found, _)| *found == class::RELATION).map(|(_, comment)| comment.as_str()).into())
        });
    }

    fn add_definitions(&mut self) {
        self.of_schema("acldefault", &[&[Type::Char, Oid]], Type::Array(Element::Text), |objects, a| {
            let owner = objects.role(oid(&a[1])).map_or_else(|| a[1].to_string(), |role| role.name.to_string());
            privileges::by_default(text(&a[0]), &owner)
        });
        // The catalog's expressions are text already.
        self.of_caller("pg_get_expr", &[&[Text, Oid], &[Text, Oid, Bool]], Text, |_, a| Ok(a[0].clone()));
        self.of_schema("pg_get_indexdef", &[&[Oid], &[Oid, Int4, Bool]], Text, |objects, a| {
            let Some((relation, index)) = objects.relation(oid(&a[0])).and_then(|one| Some((one, one.index.as_ref()?)))
            else {
                return Ok(Value::Null);
            };
            Ok(match a.get(1).map_or(0, oid).cast_signed() {
                0 => definitions::index(objects, relation, index, is_true(a.get(2))).into(),
                number => {
                    let at = usize::try_from(number).map_or(usize::MAX, |number| number - 1);
                    definitions::index_column(relation, index, at, is_true(a.get(2))).unwrap_or_default().into()
                }
            })
        });
        self.of_schema("pg_get_constraintdef", &[&[Oid], &[Oid, Bool]], Text, |objects, a| {
            Ok(objects
                .constraint(oid(&a[0]))
                .and_then(|one| definitions::constraint(objects, one, is_true(a.get(1))))
                .into())
        });
        let forms: &[&[Type]] = &[&[Oid], &[Oid, Bool], &[Oid, Int4], &[Text], &[Text, Bool]];
        self.of_schema("pg_get_viewdef", forms, Text, |objects, a| {
            let view = objects.relation(named_or_numbered(objects, Regclass, &a[0])?);
            if let Some(view) = view.filter(|view| view.is_outgrown) {
                let what = format!("dumping the view {}, whose tables have gained columns,", view.name);
                return Err(unsupported(
                    what,
                    "CREATE OR REPLACE it with no * and no NATURAL JOIN, or use pg_dump -T.",
                ));
            }
            Ok(view.and_then(definitions::view).into())
        });
        self.of_schema("pg_get_triggerdef", &[&[Oid], &[Oid, Bool]], Text, |objects, a| {
            Ok(definitions::trigger(objects, oid(&a[0]), is_true(a.get(1))).into())
        });
        self.of_schema("pg_get_functiondef", &[&[Oid]], Text, |objects, a| {
            Ok(objects.routine(oid(&a[0])).map(|routine| definitions::function(objects, routine)).into())
        });
        self.of_schema("pg_get_function_result", &[&[Oid]], Text, |objects, a| {
            Ok(objects.routine(oid(&a[0])).and_then(|routine| definitions::result(objects, routine)).into())
        });
        self.of_schema("pg_get_function_arguments", &[&[Oid]], Text, |objects, a| {
            Ok(objects.routine(oid(&a[0])).map(|routine| definitions::arguments(&routine.function, true)).into())
        });
        self.of_schema("pg_get_function_identity_arguments", &[&[Oid]], Text, |objects, a| {
            Ok(objects.routine(oid(&a[0])).map(|routine| definitions::arguments(&routine.function, false)).into())
        });
        self.of_schema("pg_index_column_has_property", &[&[Regclass, Int4, Text]], Bool, |objects, a| {
            let index = objects.relation(oid(&a[0])).filter(|relation| relation.kind == 'i');
            let style = index.and_then(|it| it.index.as_ref()?.styles.get((oid(&a[1]) as usize).checked_sub(1)?));
            let style = style.cloned().unwrap_or_default();
            let holds = match text(&a[2]).to_ascii_lowercase().as_str() {
                order @ ("asc" | "desc") => Some(style.is_descending == (order == "desc")),
                order @ ("nulls_first" | "nulls_last") => Some(style.has_nulls_first == (order == "nulls_first")),
                "orderable" | "returnable" | "search_array" | "search_nulls" => Some(true),
                "distance_orderable" => Some(false),
                _ => None,
            };
            Ok(index.and_then(|index| index.column(oid(&a[1]).cast_signed())).and(holds).into())
        });
    }

    /// Each takes a role, which may be left out, then an object by its name or its OID, and last the privileges to ask about.
    fn add_privileges(&mut self) {
        let forms = |object: &[&[Type]]| -> Vec<Vec<Type>> {
            let roles: [&[Type]; 3] = [&[], &[Name], &[Oid]];
            roles.iter().flat_map(|role| object.iter().map(move |object| [role, *object, &[Text]].concat())).collect()
        };
        let mut add = |names, object: &[&[Type]], body| {
            self.of_schema(names, &forms(object).iter().map(Vec::as_slice).collect::<Vec<_>>(), Bool, body);
        };
        let plain: &[&[Type]] = &[&[Text], &[Oid]];
        add("has_table_privilege has_any_column_privilege", plain, |objects, a| on_relation(objects, a, 1));
        add("has_function_privilege", plain, |objects, a| {
            let oid = named_or_numbered(objects, Type::Regprocedure, &a[a.len() - 2])?;
            let routine = objects.routines.iter().find(|routine| routine.oid == oid);
            has_privilege(objects, a, 1, routine.map(|routine| routine.function.grants_in_force()).as_ref())
        });
        add(
            "has_column_privilege",
            &[&[Text, Text], &[Oid, Text], &[Text, Type::Int2], &[Oid, Type::Int2]],
            |objects, a| on_relation(objects, a, 2),
        );
        add("has_schema_privilege", plain, |objects, a| {
            let name = a[a.len() - 2].as_str().map(quoted);
            name.map(|name| names::oid_named(objects, Regnamespace, &name)).transpose()?;
            has_privilege(objects, a, 1, None)
        });
        add("has_sequence_privilege", plain, |objects, a| {
            let relation = objects.relation(named_or_numbered(objects, Regclass, &a[a.len() - 2])?);
            let grants = relation.map(|relation| relation.grants.clone()).unwrap_or_default();
            has_privilege(objects, a, 1, Some(&grants))
        });
        add("has_type_privilege", plain, |objects, a| {
            named_or_numbered(objects, Regtype, &a[a.len() - 2]).and_then(|_| has_privilege(objects, a, 1, None))
        });
        add("has_database_privilege", plain, |objects, a| match a[a.len() - 2].as_str() {
            Some(name) if name != DATABASE_NAME => {
                Err(fail(sqlstate::INVALID_CATALOG_NAME, format!("database \"{name}\" does not exist")))
            }
            _ => has_privilege(objects, a, 1, None),
        });
        add("pg_has_role", &[&[Name], &[Oid]], |objects, a| {
            let (member, group) = (asking_role(objects, a, 1)?, named_role(objects, &a[a.len() - 2])?);
            let is_in = |(member, group): (&Role, &Role)| {
                let is_inherited = group.serial.is_some_and(|serial| member.grantee.includes(serial));
                member.oid == group.oid || member.groups.contains(&group.oid) || is_inherited
            };
            // Only administrators may grant a role.
            let is_plain = text(&a[a.len() - 1]).split(',').any(|asked| !asked.to_ascii_uppercase().contains(" WITH "));
            let is_member = is_plain && member.zip(group).is_some_and(is_in);
            Ok((member.is_some_and(|member| member.is_superuser) || is_member).into())
        });
    }

    fn add_sizes(&mut self) {
        fn parts(objects: &Objects, a: &[Value], has_rows: bool, has_indexes: bool) -> Checked<Option<Vec<TableId>>> {
            Ok(objects.relation(named_or_numbered(objects, Regclass, &a[0])?).map(|relation| {
                let indexes = relation.stored_indexes.iter().filter(|_| has_indexes);
                relation.stored.iter().filter(|_| has_rows).chain(indexes).copied().collect()
            }))
        }
        let mut add = |names, forms, body| self.add(names, forms, Int8, Body::Size(body));
        add("pg_table_size pg_relation_size", &[&[Regclass]], |objects, a| parts(objects, a, true, false));
        add("pg_indexes_size", &[&[Regclass]], |objects, a| parts(objects, a, false, true));
        add("pg_total_relation_size", &[&[Regclass]], |objects, a| parts(objects, a, true, true));
        add("pg_database_size", &[&[Name], &[Oid]], |objects, a| {
            let is_ours = a[0].as_str() == Some(DATABASE_NAME) || a[0].as_int() == Some(FIRST_USER_OID.into());
            let tables = objects.relations.iter().filter(|relation| relation.kind == 'r');
            Ok(is_ours.then(|| tables.flat_map(|it| it.stored.iter().chain(&it.stored_indexes)).copied().collect()))
        });
    }

    /// Functions on objects of which there are none.
    fn add_absent(&mut self) {
        let nothing = |_: &Caller, _: &[Value]| Ok(Value::Null);
        let names = "pg_get_partkeydef pg_get_partition_constraintdef pg_get_statisticsobjdef pg_get_statisticsobjdef_columns \
            pg_get_function_sqlbody";
        self.of_caller(names, &[&[Oid]], Text, nothing);
        self.of_caller("pg_get_ruledef", &[&[Oid], &[Oid, Bool]], Text, nothing);
        self.of_caller("shobj_description", &[&[Oid, Name]], Text, nothing);
        self.of_caller("pg_tablespace_size", &[&[Name], &[Oid]], Int8, nothing);
        self.of_caller("pg_tablespace_location", &[&[Oid]], Text, |_, _| Ok("".into()));
    }

    fn add_replication(&mut self) {
        // There is no type `pg_lsn`, and no node is in recovery.
        self.add("pg_current_wal_lsn", &[&[]], Text, Body::Present);
        self.of_caller("pg_last_wal_receive_lsn", &[&[]], Text, |_, _| Ok(Value::Null));
        self.of_schema("pg_get_replica_identity_index", &[&[Regclass]], Oid, |objects, a| {
            let primary = objects.indexes().find(|(_, index)| index.is_primary && index.table == oid(&a[0]));
            Ok(primary.map(|(index, _)| index.oid).into())
        });
        // It is behind `pg_get_publication_tables`.
        self.of_schema("publication.tables", &[&[Text]], Type::Array(Element::Oid), |objects, a| {
            let publication = objects.publications.iter().find(|it| it.name == text(&a[0]));
            let absent = || fail(sqlstate::UNDEFINED_OBJECT, format!("publication \"{}\" does not exist", a[0]));
            Ok(Vec::from_iter(objects.tables_of(publication.ok_or_else(absent)?).iter().map(|it| Value::from(it.oid)))
                .into())
        });
        self.of_schema("pg_relation_is_publishable", &[&[Regclass]], Bool, |objects, a| {
            Ok(objects.relation(oid(&a[0])).map(|relation| relation.is_publishable()).into())
        });
    }
}

/// `object_arguments` is how many of `a` name the object.
fn on_relation(objects: &Objects, a: &[Value], object_arguments: usize) -> Checked<Value> {
    let relation = objects.relation(named_or_numbered(objects, Regclass, &a[a.len() - 1 - object_arguments])?);
    relation.map_or(Ok(Value::Null), |relation| {
        has_privilege(objects, a, object_arguments, Some(&relation.grants).filter(|_| relation.oid >= FIRST_USER_OID))
    })
}

/// Whether the role has any of the privileges in the last argument. An object without `grants` is open to every role.
fn has_privilege(objects: &Objects, a: &[Value], object_arguments: usize, grants: Option<&Grants>) -> Checked<Value> {
    let public = Grantee::public();
    let grantee = asking_role(objects, a, object_arguments)?.map_or(&public, |role| &role.grantee);
    let mut has_any = grantee.group() == Some(Group::Administrator);
    for written in text(&a[a.len() - 1]).split(',').map(str::trim) {
        let upper = written.to_ascii_uppercase();
        let word = upper.strip_suffix(" WITH GRANT OPTION").unwrap_or(&upper);
        let has = match (Privilege::named(word), grants, word) {
            (Some(privilege), Some(grants), _) => grantee.has(privilege, grants),
            (_, None, "USAGE") | (_, _, "CONNECT") => true,
            (Some(privilege), None, _) => !privilege.changes_rows() || grantee.group() >= Some(Group::Writer),
            (None, _, "TRUNCATE" | "REFERENCES" | "TRIGGER" | "CREATE" | "TEMP" | "TEMPORARY") => false,
            _ => return Err(SqlError::invalid_parameter(format!("unrecognized privilege type: \"{written}\""))),
        };
        has_any |= has && word == upper;
    }
    Ok(has_any.into())
}

fn asking_role<'a>(objects: &'a Objects, a: &[Value], object_arguments: usize) -> Checked<Option<&'a Role>> {
    if a.len() > object_arguments + 1 {
        named_role(objects, &a[0])
    } else {
        Ok(objects.role_named(objects.caller.user()))
    }
}

fn named_role<'a>(objects: &'a Objects, given: &Value) -> Checked<Option<&'a Role>> {
    match given.as_str() {
        None => Ok(objects.role(oid(given))),
        Some("public") => Ok(None),
        Some(name) => {
            let missing = || fail(sqlstate::UNDEFINED_OBJECT, format!("role \"{name}\" does not exist"));
            objects.role_named(name).map(Some).ok_or_else(missing)
        }
    }
}

fn named_or_numbered(objects: &Objects, of: Type, given: &Value) -> Checked<u32> {
    given.as_str().map_or(Ok(oid(given)), |name| names::oid_named(objects, of, name))
}

fn oid(value: &Value) -> u32 {
    if let Value::Reference(reference) = value { reference.oid } else { value.as_int().unwrap_or(0) as u32 }
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

fn is_true(value: Option<&Value>) -> bool {
    value.and_then(Value::as_bool) == Some(true)
}
