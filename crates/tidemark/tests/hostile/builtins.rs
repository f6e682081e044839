//! Endless calls of every built-in operator, function, aggregate and cast. The list comes from the registry itself, so a
//! new built-in is attacked as soon as it exists.

use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tidemark_value::{Cast, CastContext, Type, builtin_forms, is_aggregate};

use crate::{Action, Attack, Role};

/// The first sizes can be made on the thread that owns the node, and the last is near the limit for a value.
const SIZES: [usize; 4] = [2_000, 50_000, 500_000, 30_000_000];

/// Each round draws other arguments.
pub fn attacks(round: u64) -> Vec<Attack> {
    let mut random = ChaCha8Rng::seed_from_u64(round);
    let mut calls: Vec<(String, Vec<Type>, String)> = Vec::new();
    let mut types = Vec::new();
    for form in builtin_forms() {
        let names: Vec<_> = (0..form.arguments.len()).map(|index| format!("a{index}")).collect();
        let call = match (form.name, &names[..]) {
            ("count", []) => "count(*) FROM generate_series(1, 1000000000)".to_owned(),
            (name, _) if is_aggregate(name) => {
                format!("{name}({}) FROM generate_series(1, 1000000000)", names.join(", "))
            }
            (name, _) if name.contains(char::is_alphabetic) => format!("\"{name}\"({})", names.join(", ")),
            (name, [only]) => format!("{name} {only}"),
            (name, _) => names.join(&format!(" {name} ")),
        };
        types.extend(form.arguments.iter().copied().filter(|of| !types.contains(of)).collect::<Vec<_>>().first());
        calls.push((form.name.to_owned(), form.arguments, call));
    }
    for (&from, &to) in types.iter().flat_map(|from| types.iter().map(move |to| (from, to))) {
        if from != to && Cast::resolve(from, to, CastContext::Explicit).is_some() {
            calls.push((format!("cast to {to}"), vec![from], format!("a0::{to}")));
        }
    }
    let mut attacks = Vec::new();
    for ((name, arguments, call), role) in calls.iter().flat_map(|call| [(call, Role::Reader), (call, Role::Writer)]) {
        let size = *SIZES.choose(&mut random).unwrap();
        let declare = |(index, &of)| format!("a{index} {of} := {};", extreme(of, size, &mut random));
        let variables: String = arguments.iter().enumerate().map(declare).collect();
        // A write that is never reached still sends the whole block to the leader.
        let write = if role == Role::Writer { "DELETE FROM junk;" } else { "" };
        let query = format!("DO $$ DECLARE {variables} BEGIN LOOP PERFORM {call}; END LOOP; {write} END $$");
        let name = format!("built-in {name}({})", arguments.iter().map(Type::to_string).collect::<Vec<_>>().join(", "));
        attacks.push(Attack { name, role, action: Action::Query(query) });
    }
    attacks
}

/// An expression for a value that is likely to be slow to work on, of about `size` bytes if the type allows.
fn extreme(of: Type, size: usize, random: &mut ChaCha8Rng) -> String {
    let many = |piece: &str| format!("repeat('{piece}', {})", size / piece.len());
    let list =
        |open: &str, item: &str, close: &str| format!("'{open}' || {} || '{item}{close}'", many(&format!("{item},")));
    let plain = |choices: &[&str]| choices.iter().map(|&choice| choice.to_owned()).collect();
    let choices: Vec<String> = match of {
        Type::Array(_) => {
            let element = of.element().unwrap();
            let each = if element == Type::Numeric { 2000 } else { 50 };
            let value = extreme(element, 20, random);
            vec![format!("array_fill({value}, ARRAY[{}])", size / each), format!("ARRAY[{value}]")]
        }
        Type::Text | Type::Bpchar => {
            let mut texts: Vec<_> = ["a", "%a", "%2$*1$s", "%1$I", "9", " ", "\\", "1 day ", "é"].map(many).into();
            texts.extend([list("[", "1e1999", "]"), list("{", "0e1999", "}"), format!("{} || 0", many(" "))]);
            texts.extend(plain(&[
                "'%' || repeat('a', 900) || 'b'",
                "repeat('Y', 4000)",
                "'a'",
                "''",
                "'escape'",
                "'(a*)*(.?){200}b'",
            ]));
            texts
        }
        Type::Json | Type::Jsonb => vec![list("[", "1", "]"), list("{", "\"a\":1", "}")],
        Type::Bytea => vec![many("a"), many("%a"), "'a'".into()],
        Type::Numeric => {
            plain(&["repeat('7', 1999) || '.' || repeat('3', 1999)", "1e-1999", "2 + 1e-470", "999", "0.5"])
        }
        Type::Int2 => plain(&["32767", "1"]),
        Type::Int4 | Type::Int8 => plain(&["1000000", "30000000", "2147483647", "-2147483647", "1999", "1"]),
        Type::Oid | Type::Name | Type::Char => plain(&["'1'"]),
        Type::Time => plain(&["'24:00'"]),
        Type::Inet => plain(&["'::1/100'"]),
        Type::Bool => plain(&["true"]),
        Type::Uuid => plain(&["gen_random_uuid()"]),
        Type::Interval => plain(&["'100000 years'", "'1 microsecond'"]),
        Type::Date | Type::Timestamp | Type::Timestamptz => plain(&["'9999-12-31'", "'0001-01-01'"]),
        _ => plain(&["1e30", "1e-30"]),
    };
    format!("({})::{of}", choices.choose(random).unwrap())
}
