//! A function that PostgreSQL has is never said not to exist, since a handler would take that for a verdict on the data.

use std::collections::BTreeSet;

use crate::database::Database;
use crate::scripts::Server;

/// Each function, with the types of its arguments.
const FORMS: &str = "
    SELECT proname::text, ARRAY(SELECT format_type(it, NULL) FROM unnest(proargtypes) WITH ORDINALITY a (it, n) ORDER BY n)
    FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace";

#[test]
fn every_function_of_postgresql_is_there_or_is_refused_as_unsupported() {
    let (server, mut database) = (Server::start(), Database::new(""));
    let forms = server.connect().0.query(FORMS, &[]).unwrap();
    assert!(forms.len() > 3000);
    let (mut unknown, mut unknown_untyped, mut known) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    for form in forms {
        let (name, types): (String, Vec<String>) = (form.get(0), form.get(1));
        let mut argument = |of: &String| {
            let of = match of.as_str() {
                "record" => return "ROW(1)".to_owned(),
                "anyarray" | "anycompatiblearray" => "integer[]",
                "anyelement" | "anynonarray" | "anycompatible" | "\"any\"" => "integer",
                other => other,
            };
            let typed = format!("NULL::{of}");
            if database.run(&format!("SELECT {typed}")).is_ok() { typed } else { "NULL".to_owned() }
        };
        let arguments = Vec::from_iter(types.iter().map(&mut argument));
        let list = match database.answer(&format!("SELECT \"{name}\"({})", arguments.join(", "))).as_str() {
            "42883" if arguments.iter().any(|it| it == "NULL") => &mut unknown_untyped,
            "42883" => &mut unknown,
            _ => &mut known,
        };
        list.insert(name);
    }
    // No value has a type that is missing, so a form for one matters only if a literal would call it.
    unknown.extend(unknown_untyped.difference(&known).cloned());
    assert!(unknown.is_empty(), "add these to value/src/builtin/missing.txt:\n{}", Vec::from_iter(unknown).join(" "));
}
