//! Makes up the requests of one client. They crowd on a few keys at a time, so that transactions do conflict.

use std::ops::Range;
use std::sync::Arc;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Run;
use super::layout::PRIVATE_TABLE;
use crate::record::{
    Action, FragmentIndex, GENERATION_KEYS, Purpose, Request, SECOND, SiteIndex, Step, Style, is_deletable,
};

/// With `--open-fences`, writers read what comes up a backedge only in these seconds of each cycle. A fence opens once
/// none has for 30 s.
const CYCLE_SECONDS: u64 = 45;
const READING_SECONDS: Range<u64> = 12..15;

pub struct Requests {
    run: Arc<Run>,
    pub random: ChaCha8Rng,
    site: SiteIndex,
    writable: Vec<FragmentIndex>,
    readable: Vec<FragmentIndex>,
    /// Those of them that no other site fences here.
    unfenced: Vec<FragmentIndex>,
    /// With the report copies.
    pub reportable: Vec<FragmentIndex>,
}

impl Requests {
    pub fn new(run: &Arc<Run>, site: SiteIndex, random: ChaCha8Rng) -> Self {
        Self {
            run: run.clone(),
            random,
            site,
            writable: run.layout.fragments_where(|fragment| fragment.writers.contains(&site)),
            readable: run.layout.fragments_where(|fragment| fragment.readable_at(site, false)),
            unfenced: run.layout.fragments_where(|fragment| {
                fragment.readable_at(site, false) && !fragment.eager_peers.values().flatten().any(|&peer| peer == site)
            }),
            reportable: run.layout.fragments_where(|fragment| fragment.readable_at(site, true)),
        }
    }

    pub fn plain_read(&mut self) -> Request {
        let steps = (0..self.random.random_range(1..=4)).map(|_| self.read_step(true)).collect();
        self.request(steps)
    }

    /// A read with `max_lag` or `after`.
    pub fn fresh_read(&mut self) -> Request {
        let request = self.plain_read();
        match self.random.random_bool(0.5) {
            true => Request { max_lag_ms: [0, 100, 500].choose(&mut self.random).copied(), ..request },
            false => Request { after: self.run.highest_position(), ..request },
        }
    }

    /// A write that needs no other site.
    pub fn local_write(&mut self) -> Request {
        let (layout, site) = (&self.run.layout, self.site);
        let own =
            layout.fragments_where(|fragment| fragment.table == PRIVATE_TABLE && fragment.owner == layout.sites[site]);
        let steps = vec![Step { fragment: own[0], action: Action::Append { key: self.key() } }];
        Request { has_request_id: self.random.random_bool(0.5), ..self.request(steps) }
    }

    pub fn write(&mut self) -> Request {
        if self.run.forwards && self.random.random_bool(0.3) { self.forwarded_write() } else { self.own_write() }
    }

    /// What a client of another site might write. Nothing in it is of a kind that the manual says is refused.
    fn forwarded_write(&mut self) -> Request {
        let layout = &self.run.layout;
        let owner = (self.site + self.random.random_range(1..layout.sites.len())) % layout.sites.len();
        let is_its_alone = |fragment: FragmentIndex| layout.fragments[fragment].writers == [owner];
        let mut at_owner = Self::new(&self.run, owner, ChaCha8Rng::from_rng(&mut self.random));
        at_owner.writable.retain(|&fragment| is_its_alone(fragment));
        let mut request = at_owner.own_write();
        // A block goes to the owner of the first rows that its own site lacks.
        request.steps.sort_by_key(|step| !is_its_alone(step.fragment) && !self.reportable.contains(&step.fragment));
        Request { forwarded_to: Some(owner), ..request }
    }

    /// Reads of any owner, mixed with appends and deletes.
    fn own_write(&mut self) -> Request {
        let mut steps: Vec<Step> = Vec::new();
        for _ in 0..self.random.random_range(1..=3) {
            let (fragment, key) =
                (*self.writable.choose(&mut self.random).expect("a site has its own rows"), self.key());
            let delete = !steps.is_empty() && is_deletable(key) && self.random.random_bool(0.6);
            if !steps.iter().any(|step| step.fragment == fragment && step.action.written_key() == Some(key)) {
                steps.push(Step {
                    fragment,
                    action: if delete { Action::Delete { key } } else { Action::Append { key } },
                });
            }
        }
        for _ in 0..self.random.random_range(0..=3) {
            let mut step = self.read_step(false);
            if let Action::Read { for_update, .. } = &mut step.action {
                *for_update = self.writable.contains(&step.fragment) && self.random.random_bool(0.2);
            }
            steps.push(step);
        }
        steps.shuffle(&mut self.random);
        let awaits_standby = self.run.layout.standbys.contains_key(&self.site) && self.random.random_bool(0.3);
        let request = Request { has_request_id: self.random.random_bool(0.6), awaits_standby, ..self.request(steps) };
        if self.random.random_bool(0.03) { Request { style: Style::RolledBack, ..request } } else { request }
    }

    /// Reads a row to compare and set afterwards: a group's, if the site is in one.
    pub fn read_for_version(&mut self) -> Request {
        let shared = self.writable.iter().copied().filter(|index| self.run.layout.fragments[*index].writers.len() > 1);
        let shared: Vec<_> = shared.collect();
        let fragment = *shared.choose(&mut self.random).or(self.writable.choose(&mut self.random)).expect("own rows");
        let key = self.generation_start();
        self.request(vec![Step { fragment, action: Action::Read { from: key, to: key, for_update: false } }])
    }

    /// Reads that same row `FOR UPDATE`, and then appends to it.
    pub fn read_and_write(&mut self) -> Request {
        let Step { fragment, action } = self.read_for_version().steps[0];
        let Action::Read { from: key, .. } = action else { unreachable!("it is a read") };
        let actions = [Action::Read { from: key, to: key, for_update: true }, Action::Append { key }];
        let style = if self.random.random_bool(0.1) { Style::RolledBack } else { Style::Interactive };
        Request { style, ..self.request(actions.map(|action| Step { fragment, action }).into()) }
    }

    pub fn compare_and_set(&mut self, fragment: FragmentIndex, key: i32, version: i64) -> Request {
        let steps = vec![Step { fragment, action: Action::CompareAndSet { key, version } }];
        Request { has_request_id: self.random.random_bool(0.5), ..self.request(steps) }
    }

    /// A good write together with a step that this site may not take, if there is any such.
    pub fn trespass(&mut self) -> Option<Request> {
        let (site, key) = (self.site, self.key());
        let mut foreign = self.run.layout.fragments_where(|fragment| !fragment.writers.contains(&site));
        if self.keeps_off_fences() {
            // An append reads its row before it is refused, and that would close the fence as any writer's read does.
            foreign.retain(|fragment| self.unfenced.contains(fragment) || !self.readable.contains(fragment));
        }
        let fragment = *foreign.choose(&mut self.random)?;
        let read = !self.readable.contains(&fragment) && self.random.random_bool(0.5);
        let action = if read { Action::Read { from: key, to: key, for_update: false } } else { Action::Append { key } };
        let mut request = Request { purpose: Purpose::Trespass, ..self.local_write() };
        request.steps.push(Step { fragment, action });
        Some(request)
    }

    /// Half are left alone, to catch a cancel request that outlives the statement for which it was meant.
    pub fn perhaps_cancelled(&mut self) -> Request {
        let request = if self.random.random_bool(0.8) { self.write() } else { self.fresh_read() };
        if self.random.random_bool(0.5) {
            return request;
        }
        // From before it has reached the leader, to about when the most distant write commits.
        let cancel_after_ms = Some(self.random.random_range(0..256) >> self.random.random_range(0..8));
        let purpose = if self.random.random_bool(0.1) { Purpose::Endless } else { Purpose::Load };
        Request { cancel_after_ms, purpose, ..request }
    }

    fn request(&mut self, steps: Vec<Step>) -> Request {
        let style = [Style::QueryString, Style::Pipeline, Style::Interactive][self.random.random_range(0..3)];
        Request { id: self.run.next_id(), style, steps, ..Request::default() }
    }

    fn read_step(&mut self, read_only: bool) -> Step {
        let for_writers = if self.keeps_off_fences() { &self.unfenced } else { &self.readable };
        let fragments = if read_only { &self.reportable } else { for_writers };
        let (fragment, key) = (*fragments.choose(&mut self.random).expect("a site has its own rows"), self.key());
        let (from, to) = match self.random.random_bool(0.4) {
            // Reaches back, so that a stalled copy has rows to show, and ahead, over rows that do not exist yet.
            true => ((key - self.random.random_range(0..2 * GENERATION_KEYS)).max(0), key + GENERATION_KEYS),
            false => (key, key),
        };
        Step { fragment, action: Action::Read { from, to, for_update: false } }
    }

    fn keeps_off_fences(&self) -> bool {
        self.run.opens_fences && !READING_SECONDS.contains(&(self.run.now() / SECOND % CYCLE_SECONDS))
    }

    fn key(&mut self) -> i32 {
        self.generation_start() + self.random.random_range(0..GENERATION_KEYS)
    }

    fn generation_start(&self) -> i32 {
        (self.run.now() / SECOND) as i32 * GENERATION_KEYS
    }
}
