//! Gets a transaction the values of sequences that it has found that it needs. [`tidemark_sql::Draws`] tells why.
//!
//! While a sequence is seldom used, each statement reserves just what it needs, and values rise across the site's nodes as they
//! would in PostgreSQL. A node that draws often reserves more, and keeps the rest in **stock**, so that most statements need no
//! commit of their own. A stock is only memory: if it is lost, there is a gap.
//!
//! A block's snapshot does not show a stock that the block itself has filled, and its `setval` must not take that for others' draws.
//! So a stock remembers who filled it last, until another transaction takes from it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::{Moment, encoding};
use tidemark_core::{Outcome, Refusal};
use tidemark_executor::{Call, End, Input, Program, Report, Statement};
use tidemark_sql::{Demand, Reserved, Series};
use tidemark_value::Result;

use crate::job::TimeLimit;
use crate::runner::Runner;
use crate::{Host, errors, request_for};

/// The period over which draws are counted. A stock that has lain this long, while other nodes went on, is given up.
const PERIOD: Duration = Duration::from_secs(1);
/// A node that draws for fewer statements than this in a period keeps no stock.
const BUSY_STATEMENTS_MIN: u64 = 32;
/// A stock is meant to last this many periods, and is never more than this share of the sequence.
const PERIODS_IN_STOCK: u64 = 4;
const STOCKS_PER_SEQUENCE_MIN: u64 = 1 << 16;
const STOCKS_MAX: usize = 4096;
/// A reservation whose outcome is unknown is made again. At worst that leaves a gap.
const TRIES_MAX: usize = 3;

/// One node's stocks, by [`Demand::key`].
#[derive(Default)]
pub struct Stocks(Mutex<BTreeMap<u32, Stock>>);

/// The values for one demand.
pub struct Drawn {
    pub values: Vec<Series>,
    /// Set if any may be from a stock. The run that uses them checks that the counter has not been set since.
    /// For a demand that ends the stocks, it is the new epoch. For one that sets values aside, it is how often that has been done.
    pub stock_epoch: Option<u32>,
    /// The last value of the stock, if the transaction has filled it and no other has taken from it.
    pub own_stock_end: Option<i64>,
}

struct Stock {
    /// One that it was filled for, and the epoch of the counter then.
    demand: Demand,
    epoch: u32,
    values: VecDeque<Series>,
    used_at: Moment,
    /// When the current period began, and how many statements have drawn in it and in the one before.
    period_began: Moment,
    statements: [u64; 2],
    /// When a session last set out to fill it. The others meanwhile reserve only for themselves.
    filling_since: Option<Moment>,
    /// The transaction that filled it last, and up to which value, unless another has taken from it since.
    last_filling: Option<(u64, i64)>,
}

impl<H: Host> Runner<H> {
    /// The values for each of `demands`, in the order of their statements. `drawer` identifies their transaction.
    pub async fn draw(&mut self, demands: &[Demand], drawer: u64, limit: TimeLimit) -> Result<Vec<Drawn>> {
        // A run asks for this only once it lacks nothing else.
        if demands.iter().any(Demand::sets_aside) {
            return self.set_aside(demands, limit).await;
        }
        let mut totals = BTreeMap::<u32, (Demand, u64)>::new();
        for demand in demands {
            let (total, statements) = totals.entry(demand.key()).or_insert_with(|| (demand.with_count(0), 0));
            (total.count, *statements) = (total.count.saturating_add(demand.count), *statements + 1);
            total.replaces |= demand.replaces || demand.ends_stocks;
            total.ends_stocks |= demand.ends_stocks;
        }
        let (now, mut drawn, mut orders) = (self.host.now(), BTreeMap::new(), Vec::new());
        let mut epochs = BTreeMap::new();
        for (key, (total, statements)) in totals {
            let counter = self.peek(|access| total.peek(access).ok()).flatten();
            let (Drawn { values, stock_epoch, .. }, lacking, extra) =
                self.shared.stocks.take(&total, drawer, statements, counter, now);
            epochs.insert(key, stock_epoch);
            drawn.insert(key, VecDeque::from(values));
            let extra = if total.ends_stocks { 0 } else { extra };
            let mut order = total.with_count(lacking.saturating_add(extra));
            order.fills_stock = extra > 0;
            orders.extend((lacking > 0 || total.ends_stocks).then_some((order, lacking)));
        }
        if !orders.is_empty() {
            let reserved = self.reserve(orders.iter().map(|(order, _)| order.clone()).collect(), limit).await?;
            for ((order, lacking), Reserved { values, epoch }) in orders.iter().zip(reserved) {
                let mut values = VecDeque::from(values);
                epochs.extend(order.ends_stocks.then_some((order.key(), Some(epoch))));
                drawn.entry(order.key()).or_default().extend(take_front(&mut values, *lacking));
                self.shared.stocks.fill(order, drawer, epoch, values);
            }
        }
        let share = |demand: &Demand| Drawn {
            values: take_front(drawn.entry(demand.key()).or_default(), demand.count),
            stock_epoch: epochs[&demand.key()],
            own_stock_end: self.shared.stocks.own_end(demand, drawer),
        };
        Ok(demands.iter().map(share).collect())
    }

    async fn set_aside(&mut self, demands: &[Demand], limit: TimeLimit) -> Result<Vec<Drawn>> {
        let mut totals = BTreeMap::<u32, Demand>::new();
        for demand in demands {
            totals.entry(demand.key()).or_insert_with(|| demand.clone()).cover(demand);
        }
        let reserved = self.reserve(totals.values().cloned().collect(), limit).await?;
        let counts = BTreeMap::from_iter(totals.into_keys().zip(reserved.iter().map(|it| it.epoch)));
        Ok(demands
            .iter()
            .map(|it| Drawn { values: Vec::new(), stock_epoch: counts.get(&it.key()).copied(), own_stock_end: None })
            .collect())
    }

    async fn reserve(&mut self, demands: Vec<Demand>, limit: TimeLimit) -> Result<Vec<Reserved>> {
        let program = Program::of(Call::new(Statement::plain(""), Input::Reservation(demands)));
        for _ in 0..TRIES_MAX {
            let submission = self.submit(request_for(&program), limit).await;
            return match submission.outcome {
                _ if submission.was_cancelled => Err(errors::cancelled()),
                Outcome::Finished(finished) => match encoding::decode(&finished.answer) {
                    Ok(Report { end: End::Reserved(reserved), .. }) => Ok(reserved),
                    Ok(Report { end: End::Failed(error), .. }) => Err(error),
                    _ => Err(errors::internal("the leader's answer to a reservation cannot be read")),
                },
                Outcome::Refused(refusal) => Err(self.explain_refusal(&refusal)),
                Outcome::Unknown => continue,
            };
        }
        Err(self.explain_refusal(&Refusal::Unreachable(self.location.site)))
    }
}

impl Stocks {
    /// Returns the values that it has for `demand`, how many more must be reserved, and how many to reserve for the stock.
    /// `counter` is from [`Demand::peek`].
    fn take(
        &self,
        demand: &Demand,
        drawer: u64,
        statements: u64,
        counter: Option<(u32, Option<i64>)>,
        now: Moment,
    ) -> (Drawn, u64, u64) {
        let mut stocks = self.0.lock();
        if stocks.len() >= STOCKS_MAX {
            stocks.clear();
        }
        let stock = stocks.entry(demand.key()).or_insert_with(|| Stock::new(demand, now));
        let is_good = counter.is_some_and(|(epoch, last_reserved)| {
            let is_overtaken = last_reserved != stock.values.back().map(|series| series.last());
            epoch <= stock.epoch && !(is_overtaken && now.since(stock.used_at) >= PERIOD)
        });
        if !is_good || demand.replaces || !stock.demand.has_same_sequence(demand) {
            (stock.demand, stock.values) = (demand.clone(), VecDeque::new());
        }
        let recent = stock.count_statements(statements, now);
        let values = take_front(&mut stock.values, demand.count);
        let lacking = demand.count - values.iter().map(|series| series.count).sum::<u64>();
        stock.last_filling.take_if(|&mut (filler, _)| filler != drawer && !values.is_empty());
        let values = Drawn { stock_epoch: (!values.is_empty()).then_some(stock.epoch), values, own_stock_end: None };
        let is_filling = stock.filling_since.is_some_and(|since| now.since(since) < PERIOD);
        if lacking == 0 || is_filling || recent < BUSY_STATEMENTS_MIN {
            return (values, lacking, 0);
        }
        stock.filling_since = Some(now);
        let extra = (recent * PERIODS_IN_STOCK).saturating_mul(demand.count.div_ceil(statements));
        (values, lacking, extra.min(demand.capacity() / STOCKS_PER_SEQUENCE_MIN))
    }

    fn fill(&self, demand: &Demand, drawer: u64, epoch: u32, values: VecDeque<Series>) {
        let mut stocks = self.0.lock();
        let Some(stock) = stocks.get_mut(&demand.key()).filter(|_| !values.is_empty()) else { return };
        stock.filling_since = None;
        if stock.demand.has_same_sequence(demand) && epoch >= stock.epoch {
            if epoch > stock.epoch {
                (stock.epoch, stock.values) = (epoch, VecDeque::new());
            }
            stock.last_filling = values.back().map(|series| (drawer, series.last()));
            stock.values.extend(values);
        }
    }

    fn own_end(&self, demand: &Demand, drawer: u64) -> Option<i64> {
        let (filler, end) = self.0.lock().get(&demand.key())?.last_filling?;
        (filler == drawer).then_some(end)
    }
}

impl Stock {
    fn new(demand: &Demand, now: Moment) -> Self {
        let (demand, values) = (demand.clone(), VecDeque::new());
        let (filling_since, last_filling) = (None, None);
        Self {
            demand,
            epoch: 0,
            values,
            used_at: now,
            period_began: now,
            statements: [0; 2],
            filling_since,
            last_filling,
        }
    }

    /// Returns how many statements have drawn in a period, lately.
    fn count_statements(&mut self, statements: u64, now: Moment) -> u64 {
        let age = now.since(self.period_began);
        if age >= PERIOD {
            (self.period_began, self.statements) = (now, [0, if age < 2 * PERIOD { self.statements[0] } else { 0 }]);
        }
        self.statements[0] += statements;
        self.used_at = now;
        self.statements[0].max(self.statements[1])
    }
}

/// Takes up to `count` values.
fn take_front(values: &mut VecDeque<Series>, mut count: u64) -> Vec<Series> {
    let mut taken = Vec::new();
    while count > 0
        && let Some(first) = values.front_mut()
    {
        let front = first.split_off_front(count);
        count -= front.count;
        taken.push(front);
        values.pop_front_if(|first| first.count == 0);
    }
    taken
}
