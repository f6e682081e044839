//! Recognizes `SELECT set_config(...)` and `SELECT current_setting(...)`.
//!
//! Settings belong to the session, and the engine may run a statement elsewhere and more than once. So only a call that
//! is a whole statement is served, and by the session. Any other use goes to the engine, which refuses it.

use sqlparser::tokenizer::Token;

use super::cursor::Cursor;
use super::scan::{self, Piece};
use crate::command::{Argument, SettingCall};
use crate::error::Checked;

const FUNCTIONS: [&str; 2] = ["set_config", "current_setting"];

/// Every statement passes here, so most must be turned away without being tokenized.
pub fn may_be_one(text: &str) -> bool {
    let mut words =
        scan::pieces(text).filter(|(piece, _)| *piece != Piece::Blank).take(4).map(|(_, range)| &text[range]);
    let is_function = |word: &str| FUNCTIONS.iter().any(|name| name.eq_ignore_ascii_case(word));
    words.next().is_some_and(|first| first.eq_ignore_ascii_case("select")) && words.any(is_function)
}

pub fn recognize(text: &str) -> Option<SettingCall> {
    Cursor::read(text, call).ok()
}

fn call(cursor: &mut Cursor) -> Checked<SettingCall> {
    cursor.expect("select")?;
    if cursor.eat("pg_catalog") {
        cursor.expect_token(Token::Period)?;
    }
    let function = cursor.eat_any(&FUNCTIONS).ok_or_else(|| cursor.unexpected())?;
    cursor.expect_token(Token::LParen)?;
    let mut call = SettingCall { name: argument(cursor)?, change: None, missing_ok: false, label: function.into() };
    if function == "set_config" {
        cursor.expect_token(Token::Comma)?;
        let value = argument(cursor)?;
        cursor.expect_token(Token::Comma)?;
        call.change = Some((value, boolean(cursor)?));
    } else if cursor.eat_token(Token::Comma) {
        call.missing_ok = boolean(cursor)?;
    }
    cursor.expect_token(Token::RParen)?;
    if cursor.eat("as") {
        call.label = cursor.identifier()?;
    }
    Ok(call)
}

fn argument(cursor: &mut Cursor) -> Checked<Argument> {
    let number = match cursor.peek(0) {
        Token::Placeholder(name) => {
            name.strip_prefix('$').and_then(|digits| digits.parse::<u16>().ok()?.checked_sub(1))
        }
        _ => None,
    };
    let argument = match number {
        Some(index) => {
            cursor.take();
            Argument::Parameter(index.into())
        }
        None if cursor.eat("null") => Argument::Literal(None),
        None => Argument::Literal(Some(cursor.string().ok_or_else(|| cursor.unexpected())?)),
    };
    if cursor.eat_token(Token::DoubleColon) {
        cursor.eat_any(&["text", "varchar"]).ok_or_else(|| cursor.unexpected())?;
    }
    Ok(argument)
}

fn boolean(cursor: &mut Cursor) -> Checked<bool> {
    Ok(cursor.eat_any(&["true", "false"]).ok_or_else(|| cursor.unexpected())? == "true")
}
