//! A trigger's definition, which is part of its table's. It is stored as it is, so its fields are a disk format.

use minicbor::{Decode, Encode};

use super::{Table, literal, quoted, written_name};

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Trigger {
    #[n(0)]
    pub name: String,
    /// The catalog's name for it. It takes no arguments.
    #[n(1)]
    pub function: String,
    /// What the function finds in `TG_ARGV`.
    #[n(2)]
    pub arguments: Vec<String>,
    #[n(3)]
    pub is_before: bool,
    #[n(4)]
    pub is_for_each_row: bool,
    #[n(5)]
    pub events: Vec<Event>,
    /// Those of `UPDATE OF`.
    #[n(6)]
    pub columns: Vec<usize>,
    /// `WHEN`, under the default search path.
    #[n(7)]
    pub condition: Option<String>,
    /// The names of `REFERENCING`.
    #[n(8)]
    pub old_table: Option<String>,
    #[n(9)]
    pub new_table: Option<String>,
    #[n(10)]
    pub is_enabled: bool,
    #[n(11)]
    pub comment: Option<String>,
    /// Set by `ENABLE ALWAYS`. No session here is a replica, so it is only kept for a dump. An earlier release drops it.
    #[n(12)]
    pub is_always: Option<()>,
}

/// In the order in which PostgreSQL lists them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Event {
    #[n(0)]
    Insert,
    #[n(1)]
    Delete,
    #[n(2)]
    Update,
    #[n(3)]
    Truncate,
}

impl Event {
    pub const ALL: [Self; 4] = [Self::Insert, Self::Delete, Self::Update, Self::Truncate];

    pub fn word(self) -> &'static str {
        ["INSERT", "DELETE", "UPDATE", "TRUNCATE"][self as usize]
    }

    /// Its bit in `pg_trigger.tgtype`, and in the parser's tree.
    pub fn bit(self) -> i32 {
        4 << self as i32
    }
}

impl Trigger {
    pub fn timing(&self) -> &'static str {
        if self.is_before { "BEFORE" } else { "AFTER" }
    }

    pub fn fires_always(&self) -> bool {
        self.is_enabled && self.is_always.is_some()
    }

    pub fn level(&self) -> &'static str {
        if self.is_for_each_row { "ROW" } else { "STATEMENT" }
    }

    /// `EXECUTE FUNCTION ...`, with the function called as `function`.
    pub fn action(&self, function: &str) -> String {
        format!(
            "EXECUTE FUNCTION {function}({})",
            Vec::from_iter(self.arguments.iter().map(|it| literal(it))).join(", ")
        )
    }

    /// The statement that makes it, as `pg_get_triggerdef` has it. `names` are the table's and the function's, as SQL.
    pub fn definition(&self, columns: &[&str], (table, function): (&str, &str)) -> String {
        let event = |event: &Event| match event {
            Event::Update if !columns.is_empty() => {
                format!("UPDATE OF {}", Vec::from_iter(columns.iter().map(|it| quoted(it))).join(", "))
            }
            _ => event.word().to_owned(),
        };
        let named = |(age, name): (&str, &Option<String>)| Some(format!("{age} TABLE AS {} ", quoted(name.as_ref()?)));
        let tables =
            String::from_iter([("OLD", &self.old_table), ("NEW", &self.new_table)].into_iter().filter_map(named));
        format!(
            "CREATE TRIGGER {} {} {} ON {table} {}{tables}FOR EACH {} {}{}",
            quoted(&self.name),
            self.timing(),
            Vec::from_iter(self.events.iter().map(event)).join(" OR "),
            if tables.is_empty() { "" } else { "REFERENCING " },
            self.level(),
            self.condition.as_ref().map_or(String::new(), |source| format!("WHEN ({source}) ")),
            self.action(function),
        )
    }

    /// The statements that make it again as it is.
    pub fn statements(&self, table: &Table) -> String {
        let (name, on) = (quoted(&self.name), written_name(&table.name));
        let mut all = vec![self.definition(&table.column_names(&self.columns), (&on, &written_name(&self.function)))];
        all.extend((!self.is_enabled).then(|| format!("ALTER TABLE {on} DISABLE TRIGGER {name}")));
        all.extend(self.fires_always().then(|| format!("ALTER TABLE {on} ENABLE ALWAYS TRIGGER {name}")));
        all.extend(self.comment.iter().map(|text| format!("COMMENT ON TRIGGER {name} ON {on} IS {}", literal(text))));
        all.join("; ")
    }

    pub fn described(&self, table: &Table) -> String {
        format!("{} on {}", self.name, table.name)
    }
}

impl Table {
    /// By name, which is the order in which they fire.
    #[inline]
    pub fn triggers(&self) -> &[Trigger] {
        self.triggers.as_deref().unwrap_or_default()
    }

    pub fn change_triggers(&mut self, change: impl FnOnce(&mut Vec<Trigger>)) {
        let mut all = self.triggers.take().unwrap_or_default();
        change(&mut all);
        all.sort_by(|one, other| one.name.cmp(&other.name));
        self.triggers = (!all.is_empty()).then_some(all);
    }

    /// Whether a trigger may change any column of a row that is updated.
    pub fn has_trigger_before_update(&self) -> bool {
        self.triggers().iter().any(|it| it.is_enabled && it.precedes_updates())
    }
}

impl Trigger {
    /// Whether it is called for each row before that is updated.
    pub fn precedes_updates(&self) -> bool {
        self.is_before && self.is_for_each_row && self.events.contains(&Event::Update)
    }
}
