//! Reads the commands of a replication connection, which have a small grammar of their own.

use super::{Lsn, PLUGIN};
use crate::catalog::identifiers;
use crate::error::{Checked, SqlError, fail, sqlstate, syntax_error, unsupported};
use crate::setting::parse_bool;
use crate::syntax::NAME_BYTES_MAX;

const BYTES_MAX: usize = 64 << 10;
const LOGICAL_HINT: &str = "Use a logical slot with the plugin pgoutput.";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReplicationCommand {
    IdentifySystem,
    CreateSlot { name: String, snapshot: SnapshotUse },
    DropSlot { name: String, waits: bool },
    Start(Start),
}

/// What becomes of the snapshot that a new slot's changes follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotUse {
    Export,
    Use,
    Nothing,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Start {
    pub slot: String,
    pub from: Lsn,
    pub publications: Vec<String>,
}

#[derive(Debug, PartialEq)]
enum Token {
    /// In lower case.
    Word(String),
    /// A name in double quotes, or a string in single ones.
    Quoted(String),
    Symbol(char),
}

/// What is left of a command, with the next one last.
struct Tokens(Vec<Token>);

impl ReplicationCommand {
    /// None if it is SQL.
    pub fn parse(text: &str) -> Option<Checked<Self>> {
        let first = text.trim_start().split(|it: char| !it.is_ascii_alphabetic() && it != '_').next()?;
        let read: fn(&mut Tokens) -> Checked<Self> = match first.to_ascii_uppercase().as_str() {
            "IDENTIFY_SYSTEM" => |_| Ok(Self::IdentifySystem),
            "CREATE_REPLICATION_SLOT" => Tokens::create_slot,
            "DROP_REPLICATION_SLOT" => |it| Ok(Self::DropSlot { name: it.slot_name()?, waits: it.take_word("wait") }),
            "START_REPLICATION" => Tokens::start,
            "BASE_BACKUP" | "TIMELINE_HISTORY" | "READ_REPLICATION_SLOT" => |_| Err(physical()),
            _ => return None,
        };
        Some(Tokens::of(&text.trim_start()[first.len()..]).and_then(|mut tokens| {
            let command = read(&mut tokens)?;
            tokens.take(&Token::Symbol(';'));
            if tokens.0.is_empty() { Ok(command) } else { Err(malformed()) }
        }))
    }
}

impl Tokens {
    fn of(text: &str) -> Checked<Self> {
        if text.len() > BYTES_MAX {
            return Err(fail(
                sqlstate::PROGRAM_LIMIT_EXCEEDED,
                format!("a replication command may have {BYTES_MAX} bytes"),
            ));
        }
        let (mut letters, mut tokens) = (text.chars().peekable(), Vec::new());
        let is_in_word = |letter: &char| letter.is_alphanumeric() || "_$/".contains(*letter);
        while let Some(first) = letters.next() {
            if is_in_word(&first) {
                let word = std::iter::once(first).chain(std::iter::from_fn(|| letters.next_if(is_in_word)));
                tokens.push(Token::Word(word.map(|letter| letter.to_ascii_lowercase()).collect()));
            } else if first == '"' || first == '\'' {
                let mut quoted = String::new();
                while let letter = letters.next().ok_or_else(malformed)?
                    && (letter != first || letters.next_if_eq(&first).is_some())
                {
                    quoted.push(letter);
                }
                tokens.push(Token::Quoted(quoted));
            } else if !first.is_whitespace() {
                tokens.push(Token::Symbol(first));
            }
        }
        tokens.reverse();
        Ok(Self(tokens))
    }

    fn take(&mut self, token: &Token) -> bool {
        self.0.pop_if(|next| next == token).is_some()
    }

    fn take_word(&mut self, word: &str) -> bool {
        self.take(&Token::Word(word.to_owned()))
    }

    fn text(&mut self) -> Option<String> {
        match self.0.pop_if(|next| !matches!(next, Token::Symbol(_)))? {
            Token::Word(text) | Token::Quoted(text) => Some(text),
            Token::Symbol(_) => None,
        }
    }

    fn slot_name(&mut self) -> Checked<String> {
        let name = self.text().ok_or_else(malformed)?;
        let is_allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'_';
        if !(1..=NAME_BYTES_MAX).contains(&name.len()) || !name.bytes().all(is_allowed) {
            return Err(fail(
                sqlstate::INVALID_NAME,
                format!("\"{name:.63}\" cannot be the name of a replication slot"),
            )
            .with_hint("Use up to 63 lower case letters, numbers and underscores."));
        }
        Ok(name)
    }

    /// A list in brackets, if there is one. An option with no value is true.
    fn options(&mut self) -> Checked<Vec<(String, String)>> {
        let mut options: Vec<(String, String)> = Vec::new();
        while self.take(&Token::Symbol(if options.is_empty() { '(' } else { ',' })) {
            let name = self.text().ok_or_else(malformed)?;
            if options.iter().any(|(other, _)| *other == name) {
                return Err(syntax_error("conflicting or redundant options"));
            }
            options.push((name, self.text().unwrap_or_else(|| "true".to_owned())));
        }
        if options.is_empty() || self.take(&Token::Symbol(')')) { Ok(options) } else { Err(malformed()) }
    }

    fn create_slot(&mut self) -> Checked<ReplicationCommand> {
        let (name, mut snapshot) = (self.slot_name()?, SnapshotUse::Export);
        if self.take_word("temporary") {
            return Err(unsupported("a temporary replication slot", "Make a lasting one, and drop it."));
        } else if self.take_word("physical") {
            return Err(physical());
        }
        let plugin = self.take_word("logical").then(|| self.text()).flatten().ok_or_else(malformed)?;
        if plugin != PLUGIN {
            return Err(unsupported(format!("the output plugin \"{plugin:.63}\""), LOGICAL_HINT));
        }
        let mut options = self.options()?;
        options.extend(std::iter::from_fn(|| self.text()).map(|word| (word, "true".to_owned())));
        for (option, value) in &options {
            match (option.as_str(), value.as_str()) {
                ("export_snapshot", _) | ("snapshot", "export") => snapshot = SnapshotUse::Export,
                ("use_snapshot", _) | ("snapshot", "use") => snapshot = SnapshotUse::Use,
                ("noexport_snapshot", _) | ("snapshot", "nothing") => snapshot = SnapshotUse::Nothing,
                ("two_phase", _) => require_off(option, value)?,
                _ => return Err(unknown(option, value)),
            }
        }
        Ok(ReplicationCommand::CreateSlot { name, snapshot })
    }

    fn start(&mut self) -> Checked<ReplicationCommand> {
        let slot = self.take_word("slot").then(|| self.slot_name()).transpose()?;
        let slot = slot.filter(|_| self.take_word("logical")).ok_or_else(physical)?;
        let from = self.text().and_then(|text| text.parse().ok()).ok_or_else(malformed)?;
        let (mut publications, mut has_version) = (Vec::new(), false);
        for (option, value) in &self.options()? {
            match option.as_str() {
                // The later versions only add what a server need not send.
                "proto_version" if ["1", "2", "3"].contains(&value.as_str()) => has_version = true,
                "proto_version" => return Err(unsupported(format!("proto_version {value:.20}"), "Use 1, 2 or 3.")),
                "publication_names" => publications = identifiers(value, ',').ok_or_else(|| unknown(option, value))?,
                "messages" | "streaming" => drop(parse_bool(option, value)?),
                "binary" | "two_phase" => require_off(option, value)?,
                _ => return Err(unknown(option, value)),
            }
        }
        if publications.is_empty() || !has_version {
            return Err(SqlError::invalid_parameter("pgoutput needs the options proto_version and publication_names"));
        }
        Ok(ReplicationCommand::Start(Start { slot, from, publications }))
    }
}

fn require_off(option: &str, value: &str) -> Checked<()> {
    if parse_bool(option, value)? { Err(unsupported(format!("the option {option}"), "Leave it out.")) } else { Ok(()) }
}

fn unknown(option: &str, value: &str) -> SqlError {
    SqlError::invalid_parameter(format!("unrecognized option: {option:.63} '{value:.63}'"))
}

fn physical() -> SqlError {
    unsupported("physical replication", LOGICAL_HINT)
}

fn malformed() -> SqlError {
    syntax_error("syntax error in a replication command")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commands_are_read_as_clients_write_them() {
        let parse = |text| ReplicationCommand::parse(text).unwrap().unwrap();
        for (text, snapshot) in [
            ("CREATE_REPLICATION_SLOT \"s\" LOGICAL pgoutput (SNAPSHOT 'use')", SnapshotUse::Use),
            ("CREATE_REPLICATION_SLOT s  LOGICAL \"pgoutput\" NOEXPORT_SNAPSHOT;", SnapshotUse::Nothing),
            (" create_replication_slot S logical pgoutput ", SnapshotUse::Export),
        ] {
            assert_eq!(parse(text), ReplicationCommand::CreateSlot { name: "s".into(), snapshot });
        }
        let start = Start { slot: "s".into(), from: Lsn(10 << 32 | 11), publications: vec!["It's".into(), "b".into()] };
        let text = r#"START_REPLICATION SLOT "s" LOGICAL A/B ("proto_version" '3', streaming 'on', publication_names '"It''s",B')"#;
        assert_eq!(parse(text), ReplicationCommand::Start(start));
        assert!(ReplicationCommand::parse("SELECT 1").is_none());
        // No part of a command is taken for the whole.
        assert!((17..text.len()).all(|length| ReplicationCommand::parse(&text[..length]).unwrap().is_err()));
    }
}
