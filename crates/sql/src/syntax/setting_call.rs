//! Recognizes `SELECT set_config(...)`, `SELECT current_setting(...)` and `SELECT tidemark.request_id(...)`.
//!
//! Settings belong to the session, and the engine may run a statement elsewhere and more than once. So a statement of
//! nothing but such calls is served by the session. Any other use goes to the engine, which reads settings but cannot change them.

use super::scan::{self, Piece};
use super::tree::{Data, Expr, Item, Select, Statement, TypeName};
use super::{parse_statement, request_id};
use crate::command::{Argument, SettingCall};

const FUNCTIONS: [&str; 3] = ["set_config", "current_setting", request_id::FUNCTION];

/// Every statement passes here, so most must be turned away without being parsed.
pub fn may_be_one(text: &str) -> bool {
    let mut words =
        scan::pieces(text).filter(|(piece, _)| *piece != Piece::Blank).take(4).map(|(_, range)| &text[range]);
    let is_function = |word: &str| FUNCTIONS.iter().any(|name| name.eq_ignore_ascii_case(word.trim_matches('"')));
    words.next().is_some_and(|first| first.eq_ignore_ascii_case("select")) && words.any(is_function)
}

pub fn recognize(text: &str) -> Option<Vec<SettingCall>> {
    let Ok(Statement::Data(Data::Select(mut select))) = parse_statement(text) else { return None };
    let items = std::mem::take(&mut select.items);
    if *select == Select::default() { items.iter().map(call).collect() } else { None }
}

fn call(item: &Item) -> Option<SettingCall> {
    let Item::One { expr: Expr::Call(call), alias } = item else { return None };
    let is_plain = call.named.is_empty() && !call.distinct && call.filter.is_none() && call.order_by.is_empty();
    let names_request = request_id::is_called_by(call);
    if !is_plain || !names_request && !matches!(call.name.qualifier.as_deref(), None | Some("pg_catalog")) {
        return None;
    }
    let (name, change, missing_ok) = match (call.name.name.as_str(), &call.arguments[..]) {
        // As a query, it would use the id up and leave the write that follows without one.
        (_, [id]) if names_request => {
            (&Expr::String("tidemark.request_id".to_owned()), Some((request_id::argument(id)?, true)), false)
        }
        ("set_config", [name, value, Expr::Boolean(local)]) => (name, Some((argument(value)?, *local)), false),
        ("current_setting", [name, Expr::Boolean(missing_ok)]) => (name, None, *missing_ok),
        ("current_setting", [name]) => (name, None, false),
        _ => return None,
    };
    let label = alias.as_ref().unwrap_or(&call.name.name).clone();
    Some(SettingCall { name: argument(name)?, change, missing_ok, names_request, label })
}

pub fn argument(written: &Expr) -> Option<Argument> {
    match written {
        Expr::Parameter(index) => Some(Argument::Parameter(*index)),
        Expr::Null => Some(Argument::Literal(None)),
        Expr::String(text) => Some(Argument::Literal(Some(text.clone()))),
        Expr::Cast(operand, to) if ["text", "varchar"].iter().any(|name| *to == TypeName::plain(name)) => {
            argument(operand)
        }
        _ => None,
    }
}
