//! `set_config()` and `current_setting()`: SET and SHOW with parameters. Like those, they are not transactions.

use tidemark_sql::{Argument, Column, SettingCall};
use tidemark_value::{Result, SqlError, Type, Value, sqlstate};

use super::{Protocol, Session};
use crate::protocol::reply;
use crate::settings;

pub fn columns(call: &SettingCall) -> Vec<Column> {
    vec![Column::new(&call.label, Type::Text)]
}

/// The types of the call's parameters, given those that the client has declared.
pub fn parameter_oids(call: &SettingCall, mut oids: Vec<u32>) -> Vec<u32> {
    for argument in call.change.iter().map(|(value, _)| value).chain([&call.name]) {
        if let &Argument::Parameter(index) = argument {
            oids.resize(oids.len().max(index + 1), 0);
        }
    }
    let is_unknown = |oid| Type::from_oid(oid) == Some(Type::Unknown);
    oids.into_iter().map(|oid| if is_unknown(oid) { Type::Text.oid() } else { oid }).collect()
}

impl Session {
    pub(super) fn call_setting(&mut self, call: &SettingCall, parameters: &[Value], protocol: Protocol) -> Result<()> {
        let name = text(&call.name, parameters)?.map(|name| name.to_ascii_lowercase());
        if let Some((value, local)) = &call.change {
            let no_name = || SqlError::new(sqlstate::NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
            self.change_setting(name.as_deref().ok_or_else(no_name)?, text(value, parameters)?.as_deref(), *local)?;
        }
        let value = name.as_deref().and_then(|name| self.setting(name));
        if let Some(name) = name.as_deref().filter(|_| value.is_none() && !call.missing_ok) {
            return Err(settings::unrecognized(name));
        }
        self.write_setting(name.as_deref(), &[vec![value.map_or(Value::Null, Value::text)]], &columns(call), protocol);
        reply::command_complete(&mut self.socket.output, "SELECT 1");
        Ok(())
    }
}

fn text(argument: &Argument, parameters: &[Value]) -> Result<Option<String>> {
    match argument {
        Argument::Literal(text) => Ok(text.clone()),
        Argument::Parameter(index) => match parameters.get(*index) {
            Some(value) => Ok((!value.is_null()).then(|| value.to_string())),
            None => Err(SqlError::new(sqlstate::UNDEFINED_PARAMETER, format!("there is no parameter ${}", index + 1))),
        },
    }
}
