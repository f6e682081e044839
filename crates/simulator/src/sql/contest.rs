//! Checks that a retry wins, once the faults have healed.
//!
//! Every client that may write sends a few blocks that read the same rows as the others and write back to one of them, and
//! retries each at once. The first client of every site meanwhile keeps changing those rows in one piece. No block may need more than
//! [`TRIES_MAX`] tries. Some seeds allow so little time or room that the leader refuses a retry its turn, or that a try
//! meets a wait for memory. The count then starts again, as it does after any other refusal.

use std::time::Duration;

use tidemark_base::{Mode, SiteId};

use super::request::{Request, Style, Told, held};
use super::statement::{Key, Statement, TABLES};
use crate::check::{Violation, ensure};
use crate::coverage::Path;
use crate::simulation::Simulation;

const TRIES_MAX: usize = 3;
const BLOCKS_PER_CLIENT: usize = 2;
/// The contest ends after this, whatever is left. Some seeds refuse most blocks for want of time or room.
const TIME_MAX: Duration = Duration::from_secs(8);
const PAUSE: Duration = Duration::from_millis(2);

/// A client's part in the contest.
struct Contestant {
    client: usize,
    /// None for one that writes in one piece.
    blocks_left: Option<usize>,
    /// The request under way, and the tries that have lost before it.
    request: Option<usize>,
    lost: Vec<usize>,
}

impl Simulation {
    pub(super) fn hold_contest(&mut self) -> Result<(), Violation> {
        let (sites, deadline) = (self.placement().site_count(), self.now + TIME_MAX);
        let clients = &self.sql().clients;
        let has_spoilers = clients.len() > sites;
        let mut contestants: Vec<_> = (0..clients.len())
            .filter(|&client| !clients[client].is_reader)
            .map(|client| {
                let blocks_left = (client >= sites || !has_spoilers).then_some(BLOCKS_PER_CLIENT);
                Contestant { client, blocks_left, request: None, lost: Vec::new() }
            })
            .collect();
        while self.now < deadline && contestants.iter().any(|it| it.blocks_left > Some(0)) {
            contestants.iter_mut().try_for_each(|contestant| self.advance_contestant(contestant))?;
            self.run_for(PAUSE)?;
        }
        self.await_clients()
    }

    fn advance_contestant(&mut self, it: &mut Contestant) -> Result<(), Violation> {
        if self.sql().clients[it.client].sending.is_some() {
            return Ok(());
        }
        if let Some(number) = it.request.take() {
            let requests = &self.sql().requests;
            let attempt = requests[number].attempts.last();
            match attempt.map(|attempt| &attempt.told) {
                Some(told)
                    if told.is_error("40001")
                        && attempt.is_some_and(|it| it.was_turned_away || it.was_short_of_memory) =>
                {
                    it.lost = vec![number];
                }
                Some(told) if told.is_error("40001") => {
                    it.lost.push(number);
                    let tries = || it.lost.iter().map(|&number| (number, &requests[number])).collect::<Vec<_>>();
                    ensure!(it.lost.len() < TRIES_MAX, Progress, "with no fault, a block keeps losing: {:#?}", tries());
                }
                Some(Told::Committed(_)) => {
                    self.coverage.reach_if(!std::mem::take(&mut it.lost).is_empty(), Path::SqlRetryWon);
                    it.blocks_left = it.blocks_left.map(|left| left - 1);
                }
                _ => it.lost.clear(),
            }
        }
        if it.blocks_left == Some(0) {
            return Ok(());
        }
        let (number, site) = (self.sql().requests.len(), self.sql().clients[it.client].site);
        let request = match it.lost.last() {
            Some(&lost) => self.sql().requests[lost].retry(number),
            None => self.draw_contested(site, number, it.blocks_left.is_some()),
        };
        self.sql().requests.push(request);
        self.sql().clients[it.client].next = Some((number, None));
        it.request = Some(number);
        self.advance_client(it.client)
    }

    fn draw_contested(&mut self, site: SiteId, number: usize, is_block: bool) -> Request {
        let [read, written] = [|mode| mode != Mode::Report, Mode::is_writable].map(|is_fit: fn(Mode) -> bool| {
            let table = self.dice.pick(&TABLES);
            let owners: Vec<_> = held(&self.mix.plan.placement, site, table).filter(|it| is_fit(it.1)).collect();
            Key { table, owner: self.dice.pick(&owners).0.into(), id: 0 }
        });
        let mut statements = Vec::new();
        if is_block {
            let own = if self.dice.chance(0.5) { Statement::Get } else { Statement::GetForUpdate };
            statements.extend([Statement::Get(read), own(written.clone())]);
        }
        let receipt = Statement::Receipt { site: self.placement().site_name(site).into(), request: number };
        statements.extend([Statement::Add { key: written, amount: 1, shows_result: true }, receipt]);
        let style = Style { is_block, is_interactive: is_block, is_prepared: self.dice.chance(0.5) };
        Request { style, ..Request::new(site, statements, true) }
    }
}
