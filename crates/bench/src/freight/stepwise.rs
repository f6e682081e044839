//! A booking sent one statement at a time, between BEGIN and COMMIT, as an application without stored functions sends it.
//!
//! It does what `book` does, but makes its decision in the client. So COMMIT may find that an answer no longer holds, and
//! fail with `40001`.

use tidemark_harness::{Answer, Failure};

use super::transactions::{Style, pick};

#[derive(Clone, Copy, PartialEq)]
pub enum Step {
    Begin,
    PartnerPlan,
    OwnPlan,
    OnwardRoom,
    Slot,
    OwnRoom,
    TakeRoom,
    Sell,
    Record,
    Commit,
}

/// Runs a step's statement with these parameters, and waits for its answer. If that is an error, it ends the block.
pub trait Exchange {
    async fn run(&mut self, step: Step, parameters: &[i64]) -> Result<Answer, Failure>;
}

impl Step {
    /// The steps that a style uses.
    pub fn all(style: Style) -> impl Iterator<Item = Self> {
        use Step::*;
        let all = [Begin, PartnerPlan, OwnPlan, OnwardRoom, Slot, OwnRoom, TakeRoom, Sell, Record, Commit];
        all.into_iter().filter(move |&step| style.is_stepwise() && (step != OwnRoom || style != Style::Careful))
    }

    /// The name of its prepared statement.
    pub fn name(self) -> &'static str {
        match self {
            Self::Begin => "begin",
            Self::PartnerPlan => "partner_plan",
            Self::OwnPlan => "own_plan",
            Self::OnwardRoom => "onward_room",
            Self::Slot => "slot",
            Self::OwnRoom => "own_room",
            Self::TakeRoom => "take_room",
            Self::Sell => "sell",
            Self::Record => "record",
            Self::Commit => "commit",
        }
    }

    /// `$1` is always the voyage.
    pub fn text(self, style: Style, site: &str, partners: &[String]) -> String {
        let here = format!("port = '{site}' AND voyage = $1");
        let there = format!("port = {} AND voyage = $1", pick(partners, 2));
        match (self, style) {
            (Self::Begin, _) => "BEGIN;".to_owned(),
            (Self::PartnerPlan, _) => format!("SELECT open, revision FROM berth_plans WHERE {there};"),
            (Self::OwnPlan, _) => format!("SELECT open, revision FROM berth_plans WHERE {here};"),
            (Self::OnwardRoom, Style::Careful) => format!("SELECT count(*) FROM sailings WHERE {there} AND free > 0;"),
            (Self::OnwardRoom, _) => format!("SELECT capacity, free FROM sailings WHERE {there};"),
            (Self::Slot, _) => format!("SELECT sold FROM slots WHERE {here} AND slot = $2;"),
            (Self::OwnRoom, Style::Locking) => format!("SELECT capacity, free FROM sailings WHERE {here} FOR UPDATE;"),
            (Self::OwnRoom, _) => format!("SELECT capacity, free FROM sailings WHERE {here};"),
            (Self::TakeRoom, Style::Careful) => format!("UPDATE sailings SET free = free - 1 WHERE {here};"),
            (Self::TakeRoom, _) => format!("UPDATE sailings SET free = $2 WHERE {here};"),
            (Self::Sell, _) => format!("UPDATE slots SET sold = true WHERE {here} AND slot = $2;"),
            (Self::Record, _) => {
                let route = [4, 5, 6].map(|parameter| pick(partners, parameter)).join(" || ' ' || ");
                format!("INSERT INTO bookings VALUES ('{site}', $1, $2, $3, {route}, $7);")
            }
            (Self::Commit, _) => "COMMIT;".to_owned(),
        }
    }
}

/// Takes the parameters of `book`, and gives the answer that it would.
pub async fn book(style: Style, parameters: &[i64], exchange: &mut impl Exchange) -> Result<&'static str, Failure> {
    let &[voyage, slot, customer, first, second, third] = parameters else { panic!("a booking has six parameters") };
    exchange.run(Step::Begin, &[]).await?;
    let mut plans = Vec::new();
    for call in [first, second, third] {
        plans.push(exchange.run(Step::PartnerPlan, &[voyage, call]).await?);
    }
    plans.push(exchange.run(Step::OwnPlan, &[voyage]).await?);
    let onward_room = last_number(&exchange.run(Step::OnwardRoom, &[voyage, first]).await?);
    let is_for_sale = exchange.run(Step::Slot, &[voyage, slot]).await?.value() == Some("f");

    let verdict = if !plans.iter().all(|plan| plan.value() == Some("t")) {
        "berth closed"
    } else if onward_room <= 0 {
        "no onward room"
    } else if !is_for_sale {
        "slot taken"
    } else {
        if style == Style::Careful {
            exchange.run(Step::TakeRoom, &[voyage]).await?;
        } else {
            let room = last_number(&exchange.run(Step::OwnRoom, &[voyage]).await?);
            exchange.run(Step::TakeRoom, &[voyage, room - 1]).await?;
        }
        exchange.run(Step::Sell, &[voyage, slot]).await?;
        let revisions = plans.iter().map(last_number).sum();
        exchange.run(Step::Record, &[voyage, slot, customer, first, second, third, revisions]).await?;
        "booked"
    };
    exchange.run(Step::Commit, &[]).await?;
    Ok(verdict)
}

/// The last column of the first row, or 0 if there is no row.
fn last_number(answer: &Answer) -> i64 {
    let number = || answer.outcomes.first()?.rows.first()?.last()?.as_ref()?.parse().ok();
    number().unwrap_or(0)
}
