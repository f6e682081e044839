//! Operators and functions on `json` and `jsonb`.

use super::Catalog;
use super::slots::{BOOL, INT4, JSON, JSONB, TEXT, TEXT_ARRAY};
use crate::json::edit::{self, Edit};
use crate::json::{self, Layout, jsonb, kind, part_of, unquote};
use crate::overload::Slot;
use crate::resolve::SetColumns;
use crate::{Context, Result, SqlError, Type, Value, array};

const KEY_AND_VALUE: SetColumns = &[("key", Some(Type::Text)), ("value", None)];
const VALUE: SetColumns = &[("value", None)];

pub(super) fn register(catalog: &mut Catalog) {
    register_readers(catalog);
    register_sets(catalog);
    register_builders(catalog);
    register_editors(catalog);
    catalog.add("@>", &[JSONB, JSONB], BOOL, |_, a| json::contains(a[0].str()?, a[1].str()?).map(Value::Bool));
    catalog.add("<@", &[JSONB, JSONB], BOOL, |_, a| json::contains(a[1].str()?, a[0].str()?).map(Value::Bool));
    catalog.add("? jsonb_exists", &[JSONB, TEXT], BOOL, |_, a| {
        Ok(edit::has_keys(a[0].str()?, &a[1..])?.contains(&true).into())
    });
    catalog.add("?| jsonb_exists_any", &[JSONB, TEXT_ARRAY], BOOL, |_, a| {
        Ok(edit::has_keys(a[0].str()?, a[1].elements()?)?.contains(&true).into())
    });
    catalog.add("?& jsonb_exists_all", &[JSONB, TEXT_ARRAY], BOOL, |_, a| {
        Ok((!edit::has_keys(a[0].str()?, a[1].elements()?)?.contains(&false)).into())
    });
}

fn register_readers(catalog: &mut Catalog) {
    let json = (JSON, ["json_typeof", "json_array_length", "json_extract_path", "json_extract_path_text"]);
    let jsonb = (JSONB, ["jsonb_typeof", "jsonb_array_length", "jsonb_extract_path", "jsonb_extract_path_text"]);
    for (slot, [type_of, length, extract, extract_text]) in [json, jsonb] {
        for key in [TEXT, INT4] {
            catalog.add("->", &[slot, key], slot, |_, a| Ok(member(a)?.map(|part| part_of(&a[0], part)).into()));
            catalog.add("->>", &[slot, key], TEXT, |_, a| unquote(member(a)?.unwrap_or("null")));
        }
        catalog.add("#>", &[slot, TEXT_ARRAY], slot, |_, a| part_at(&a[0], a[1].elements()?));
        catalog.add("#>>", &[slot, TEXT_ARRAY], TEXT, |_, a| text_at(&a[0], a[1].elements()?));
        catalog.add_variadic(extract, &[slot, TEXT], slot, |_, a| part_at(&a[0], &a[1..]));
        catalog.add_variadic(extract_text, &[slot, TEXT], TEXT, |_, a| text_at(&a[0], &a[1..]));
        catalog.add(type_of, &[slot], TEXT, |_, a| Ok(kind(a[0].str()?).into()));
        catalog.add(length, &[slot], INT4, |_, a| match kind(a[0].str()?) {
            "array" => Ok((json::members(a[0].str()?)?.len() as i64).into()),
            "object" => Err(SqlError::invalid_parameter("cannot get array length of a non-array")),
            _ => Err(SqlError::invalid_parameter("cannot get array length of a scalar")),
        });
    }
}

fn register_sets(catalog: &mut Catalog) {
    let json = ["json_array_elements", "json_array_elements_text", "json_each", "json_each_text", "json_object_keys"];
    let jsonb =
        ["jsonb_array_elements", "jsonb_array_elements_text", "jsonb_each", "jsonb_each_text", "jsonb_object_keys"];
    for (slot, [elements, texts, each, each_text, keys]) in [(JSON, json), (JSONB, jsonb)] {
        catalog.add_rows(elements, &[slot], (VALUE, slot), |_, a| {
            array::collect(members(&a[0], "array")?.into_iter().map(|(_, part)| Ok(part_of(&a[0], part))))
        });
        catalog.add_rows(texts, &[slot], (VALUE, TEXT), |_, a| {
            array::collect(members(&a[0], "array")?.into_iter().map(|(_, part)| unquote(part)))
        });
        catalog.add_rows(each, &[slot], (KEY_AND_VALUE, slot), |_, a| {
            let rows = members(&a[0], "object")?.into_iter();
            array::collect(rows.flat_map(|(name, part)| [Ok(name.into()), Ok(part_of(&a[0], part))]))
        });
        catalog.add_rows(each_text, &[slot], (KEY_AND_VALUE, TEXT), |_, a| {
            array::collect(
                members(&a[0], "object")?.into_iter().flat_map(|(name, part)| [Ok(name.into()), unquote(part)]),
            )
        });
        catalog.add_set(keys, &[slot], TEXT, |_, a| {
            array::collect(members(&a[0], "object")?.into_iter().map(|(name, _)| Ok(name.into())))
        });
    }
}

fn register_builders(catalog: &mut Catalog) {
    catalog.add("to_json", &[Slot::Any], JSON, to_json);
    catalog.add("array_to_json", &[Slot::SameArray], JSON, to_json);
    catalog.add("to_jsonb", &[Slot::Any], JSONB, |_, a| jsonb(&json::render(&a[0])?));
    for parameters in [&[][..], &[Slot::Any]] {
        let mut add = |name, result, body| match parameters {
            [] => catalog.add(name, parameters, result, body),
            _ => catalog.add_variadic(name, parameters, result, body),
        };
        add("json_build_object", JSON, |_, a| json::object_of(Type::Json, Layout::BUILT, a));
        add("jsonb_build_object", JSONB, |_, a| json::object_of(Type::Jsonb, Layout::BUILT, a));
        add("json_build_array", JSON, |_, a| json::array_of(Type::Json, ", ", a));
        add("jsonb_build_array", JSONB, |_, a| json::array_of(Type::Jsonb, ", ", a));
        // What the compiler makes of a whole row that is to become JSON: its columns' names and values by turns.
        add("tidemark_row_to_json", JSON, |_, a| json::object_of(Type::Json, Layout::ROW, a));
    }
}

fn register_editors(catalog: &mut Catalog) {
    catalog.add("||", &[JSONB, JSONB], JSONB, |_, a| jsonb(&edit::concatenate(a[0].str()?, a[1].str()?)));
    catalog.add("-", &[JSONB, TEXT], JSONB, |_, a| jsonb(&edit::without_keys(a[0].str()?, &a[1..])?));
    catalog.add("-", &[JSONB, TEXT_ARRAY], JSONB, |_, a| jsonb(&edit::without_keys(a[0].str()?, a[1].elements()?)?));
    catalog.add("-", &[JSONB, INT4], JSONB, |_, a| {
        edit::require_container(a[0].str()?, "cannot delete from scalar")?;
        if kind(a[0].str()?) == "object" {
            return Err(SqlError::invalid_parameter("cannot delete from object using integer index"));
        }
        jsonb(&edit::at_path(a[0].str()?, &[a[1].to_string().into()], 0, Edit::Delete)?)
    });
    catalog.add("#-", &[JSONB, TEXT_ARRAY], JSONB, |_, a| edited(a, Edit::Delete));
    for parameters in [&[JSONB, TEXT_ARRAY, JSONB][..], &[JSONB, TEXT_ARRAY, JSONB, BOOL]] {
        catalog.add("jsonb_set", parameters, JSONB, |_, a| {
            edited(a, Edit::Set { new: a[2].str()?, creates: a.get(3).map_or(Ok(true), Value::bool)? })
        });
        catalog.add("jsonb_insert", parameters, JSONB, |_, a| {
            edited(a, Edit::Insert { new: a[2].str()?, after: a.get(3).map_or(Ok(false), Value::bool)? })
        });
    }
    catalog.add("json_strip_nulls", &[JSON], JSON, |_, a| Ok(Value::Json(edit::without_nulls(a[0].str()?, 0)?.into())));
    catalog.add("jsonb_strip_nulls", &[JSONB], JSONB, |_, a| jsonb(&edit::without_nulls(a[0].str()?, 0)?));
    catalog.add("jsonb_pretty", &[JSONB], TEXT, |_, a| {
        let mut out = String::new();
        edit::write_indented(a[0].str()?, 0, &mut out)?;
        Ok(out.into())
    });
}

fn member(a: &[Value]) -> Result<Option<&str>> {
    Ok(if matches!(a[0], Value::Jsonb(_)) { json::jsonb_member } else { json::member }(a[0].str()?, &a[1]))
}

fn part_at(whole: &Value, path: &[Value]) -> Result<Value> {
    if whole.is_null() {
        return Ok(Value::Null);
    }
    Ok(json::follow(whole.str()?.trim(), path)?.map(|part| part_of(whole, part)).into())
}

fn text_at(whole: &Value, path: &[Value]) -> Result<Value> {
    unquote(part_at(whole, path)?.str().unwrap_or("null"))
}

fn members<'a>(whole: &'a Value, wanted: &str) -> Result<Vec<(String, &'a str)>> {
    let found = kind(whole.str()?);
    if found == wanted {
        return json::members(whole.str()?);
    }
    let what = if wanted == "array" { "elements" } else { "members" };
    let from = if matches!(found, "object" | "array") { format!("an {found}") } else { "a scalar".to_owned() };
    Err(SqlError::invalid_parameter(format!("cannot extract {what} from {from}")))
}

fn to_json(_: &mut Context, a: &[Value]) -> Result<Value> {
    Ok(Value::Json(json::render(&a[0])?.into()))
}

fn edited(a: &[Value], edit: Edit) -> Result<Value> {
    let complaint =
        if matches!(edit, Edit::Delete) { "cannot delete path in scalar" } else { "cannot set path in scalar" };
    edit::require_container(a[0].str()?, complaint)?;
    if matches!(a[0].str()?, "[]" | "{}") && matches!(edit, Edit::Delete | Edit::Set { creates: false, .. }) {
        return Ok(a[0].clone());
    }
    jsonb(&edit::at_path(a[0].str()?, a[1].elements()?, 0, edit)?)
}
