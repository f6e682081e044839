//! Decides whether a position can be restored, and from which objects. What may be deleted follows from the same decision.

mod removed;
mod salvage;
mod times;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, anyhow, bail, ensure};
use tidemark_base::{Format, Formats, Position, Tick};
use tidemark_core::archive::{Company, Coverage};

use self::removed::Witness;
use crate::Bucket;
use crate::bucket::is_unsound;
use crate::layout::{Base, Chain, Head, Segment, SegmentName, head_name, history_folder};
use crate::sequel::Sequel;

/// The names of all that one cluster has saved.
pub struct Inventory<'a> {
    bucket: &'a Bucket,
    history: String,
    sites: BTreeMap<String, BTreeMap<Chain, Contents>>,
    /// Those that have been read, by name.
    bases: RefCell<BTreeMap<String, Base>>,
}

/// Of one chain. The bases and the segments are in order.
#[derive(Default)]
struct Contents {
    bases: Vec<(Position, String)>,
    segments: Vec<SegmentName>,
    /// While it is being listed: the first segment that goes past the limit.
    beyond: Option<SegmentName>,
    /// The names of the bases' parts, each after its base's position.
    parts: Vec<(Position, String)>,
    files: Vec<String>,
}

/// All that a restore to one position reads.
pub struct Choice {
    pub position: Position,
    /// The text of the cluster file that was in force.
    pub file: String,
    /// The owners whose rows were closed to writers.
    pub unaccepted: BTreeSet<String>,
    /// Those of the sites to do without that have not saved all up to the position.
    pub incomplete: BTreeSet<String>,
    pub format: Format,
    /// The commits up to the position that are [left out](Inventory::choose_as_time).
    pub belated: BTreeSet<Position>,
    removed: BTreeSet<String>,
    pub(crate) sites: BTreeMap<String, Thread>,
    pub(crate) sequels: Vec<Sequel>,
}

impl Choice {
    /// Whether the commit at `position` is restored.
    pub(crate) fn has(&self, position: Position) -> bool {
        position <= self.position && !self.belated.contains(&position)
    }

    /// How far a site's writes are read, if that is short of the position.
    pub fn end_of(&self, site: &str) -> Option<Position> {
        Some(self.sites.get(site)?.through).filter(|&through| through < self.position)
    }
}

/// One site's part of a [`Choice`].
pub(crate) struct Thread {
    pub chain: Chain,
    pub base: Base,
    /// They follow on from the base, and from each other.
    pub segments: Vec<SegmentName>,
    /// What the site has committed after this is left out.
    pub through: Position,
}

impl<'a> Inventory<'a> {
    pub fn take(bucket: &'a Bucket, history: &str) -> anyhow::Result<Self> {
        Self::take_through(bucket, history, Position::MAX)
    }

    /// Leaves out the segments that only a position after `limit` needs. A week has 600,000 for each site.
    pub(crate) fn take_through(bucket: &'a Bucket, history: &str, limit: Position) -> anyhow::Result<Self> {
        let mut first = Self::list(bucket, history, limit)?;
        // A folder is listed in no order, so of two segments saved meanwhile only the later may show. A second list has the earlier.
        if bucket.is_folder() {
            let mut second = BTreeMap::from_iter(Self::list(bucket, history, limit)?.sites.into_values().flatten());
            for (chain, contents) in first.sites.values_mut().flatten() {
                let (last, again) = (contents.segments.last().copied(), second.remove(chain).unwrap_or_default());
                contents.bases.retain(|it| again.bases.contains(it));
                contents.segments = again.segments.into_iter().filter(|&it| Some(it) <= last).collect();
            }
        }
        Ok(first)
    }

    fn list(bucket: &'a Bucket, history: &str, limit: Position) -> anyhow::Result<Self> {
        let mut inventory = Self::of_names(bucket, history, Vec::new());
        bucket.each_name(&history_folder(history), "", |name| inventory.add(name, limit))?;
        Ok(inventory.sorted())
    }

    fn of_names(bucket: &'a Bucket, history: &str, names: Vec<String>) -> Self {
        let mut inventory = Self { bucket, history: history.into(), sites: BTreeMap::new(), bases: RefCell::default() };
        names.into_iter().for_each(|name| inventory.add(name, Position::MAX));
        inventory.sorted()
    }

    fn add(&mut self, name: String, limit: Position) {
        let [folder, site, chain, kind, label, ..] = Vec::from_iter(name.split('/'))[..] else { return };
        let chains = self.sites.entry(site.into()).or_default();
        let contents = chains.entry(Chain(format!("{folder}/{site}/{chain}"))).or_default();
        match (kind, Base::position_in(label), SegmentName::parse(label)) {
            ("log", _, Some(it)) if it.complete <= limit => contents.segments.push(it),
            ("log", _, Some(it)) => contents.beyond = Some(contents.beyond.map_or(it, |other| it.min(other))),
            ("base", Some(position), _) => contents.bases.push((position, label.into())),
            ("rows", Some(position), _) => contents.parts.push((position, name)),
            ("file", ..) => contents.files.push(name),
            _ => {}
        }
    }

    fn sorted(mut self) -> Self {
        for contents in self.sites.values_mut().flat_map(BTreeMap::values_mut) {
            contents.segments.extend(contents.beyond.take());
            contents.segments.sort_unstable();
            contents.bases.sort();
        }
        self
    }

    /// What the base covers from which a restore would get the site's writes through `head`. `None` if it could not, or only by
    /// falling back on an earlier base. It lists no more than that restore would read, and reads no rows.
    pub(crate) fn proof(
        bucket: &'a Bucket,
        history: &str,
        site: &str,
        head: &Head,
    ) -> anyhow::Result<Option<Coverage>> {
        let (chain, position) = (&head.chain, head.segment.complete);
        let mut names = bucket.list(&format!("{}/base", chain.0), "")?;
        names.retain(|name| name.rsplit('/').next().and_then(Base::position_in).is_some_and(|it| it <= position));
        let Some(name) = names.pop() else { return Ok(None) };
        let Some(base) = bucket.value_if_sound::<Base>(&name)? else { return Ok(None) };
        let parts = bucket.list(&format!("{}/rows/{}", chain.0, base.label()), "")?;
        if !chain.parts(&base).iter().all(|it| parts.binary_search(it).is_ok()) {
            return Ok(None);
        }
        let first = chain.segment(SegmentName { last: base.entry, ..Default::default() });
        let names = [vec![name.clone()], bucket.list(&format!("{}/log", chain.0), &first)?].concat();
        let inventory = Self { bases: RefCell::new([(name, base)].into()), ..Self::of_names(bucket, history, names) };
        Ok(inventory.thread(site, position, None).ok().map(|it| it.base.coverage))
    }

    /// For each site, the stretches from a chain's first base to its end. This goes by names alone.
    pub fn stretches(&self) -> impl Iterator<Item = (&str, Position, Position)> {
        self.sites.iter().flat_map(|(site, chains)| {
            let stretches = chains.values().filter_map(|it| Some((site.as_str(), it.bases.first()?.0, it.end()?)));
            stretches.filter(|(_, from, through)| from <= through)
        })
    }

    /// When the first site was founded, or else its oldest chain begun. No pruning changes it, since every `head` stays.
    pub fn beginning(&self) -> anyhow::Result<Option<Tick>> {
        let chains = self.sites.values().flatten().filter_map(|(chain, _)| chain.0.rsplit('/').next()?.parse().ok());
        let mut ticks = Vec::from_iter(chains.map(|it: Position| it.tick));
        for site in self.bucket.folders_in(&history_folder(&self.history))? {
            let head = self.bucket.value_if_sound::<Head>(&head_name(&self.history, &site))?;
            ticks.extend(head.and_then(|it| it.founded_at()));
        }
        Ok(ticks.into_iter().min())
    }

    /// The end of the site's newest chain that has a base.
    pub(crate) fn last_segment(&self, site: &str) -> Option<(&Chain, SegmentName)> {
        let mut chains = self.sites.get(site)?.iter().rev().filter(|(_, it)| !it.bases.is_empty());
        chains.find_map(|(chain, it)| Some((chain, *it.segments.last()?)))
    }

    /// The position of the site's base that has `count` later ones.
    pub(crate) fn base_before(&self, site: &str, count: usize) -> Option<Position> {
        let bases = self.sites.get(site)?.values().flat_map(|it| &it.bases);
        BTreeSet::from_iter(bases.map(|it| it.0)).into_iter().nth_back(count)
    }

    /// The position that every site has got to, those `without` apart. There may be a gap at it.
    pub fn end(&self, without: &[String]) -> anyhow::Result<Position> {
        let (mut ends, mut companies) = (BTreeMap::new(), Vec::new());
        for (site, chains) in self.sites.iter().filter(|(site, _)| !without.contains(site)) {
            if let Some(Head { chain, segment, .. }) = self.bucket.value_if_sound(&head_name(&self.history, site))? {
                // It may be newer than the list. But if it is gone, an earlier one must not pass for the last.
                self.bucket.value::<Segment>(&chain.segment(segment))?;
            }
            let segments = chains.iter().flat_map(|(chain, it)| it.segments.iter().map(move |it| (chain, *it)));
            let Some((chain, last)) = segments.max_by_key(|(_, it)| it.complete) else { continue };
            companies.push((site, last.complete, self.bucket.value::<Segment>(&chain.segment(last))?.company));
            ends.insert(site, last.complete);
        }
        // A site that has not heard of its removal goes on saving.
        let is_in = |site: &String| companies.iter().all(|(.., it)| !it.removed.contains(site));
        let newest = companies.iter().max_by_key(|(site, end, _)| (is_in(site), *end));
        let (.., newest) = newest.context("no site has saved anything yet")?;
        let end_of = |site| ends.get(site).copied().with_context(|| format!("{site} has saved nothing"));
        let mut needed = newest.sites.iter().filter(|site| !without.contains(site));
        needed.try_fold(Position::MAX, |end, site| Ok(end.min(end_of(site)?)))
    }

    /// The last choice at or before `limit` that is found at that, or at the end of a chain.
    pub fn last_choice(&self, limit: Position, without: &[String]) -> Option<Choice> {
        let ends = BTreeSet::from_iter(self.stretches().map(|(.., end)| end.min(limit)));
        ends.into_iter().rev().find_map(|end| self.choose(end, without).ok())
    }

    /// Fails, naming the site, unless every site that is not in `without` has proved `position` complete.
    pub fn choose(&self, position: Position, without: &[String]) -> anyhow::Result<Choice> {
        let mut threads = BTreeMap::from_iter(self.sites.keys().map(|it| (it, self.thread(it, position, None))));
        let mut witnesses = Vec::new();
        for (&site, thread) in &threads {
            let Ok(Thread { chain, segments, base, .. }) = thread else { continue };
            let last = *segments.last().expect("a segment has proved it");
            let (company, file) = self.bucket.value::<Segment>(&chain.segment(last))?.in_force_at(position);
            let has_heritage = base.coverage.has_heritage(&company.removed);
            witnesses.push(Witness { site, company, file: chain.file(&file), complete: last.complete, has_heritage });
        }
        if witnesses.is_empty() {
            return Err(threads.into_values().find_map(Result::err).unwrap_or(anyhow!("nothing has been saved")));
        }
        let present = Witness::sift(&mut witnesses)?;
        let all = |part: fn(&Company) -> &BTreeSet<String>| {
            BTreeSet::from_iter(witnesses.iter().flat_map(|it| part(&it.company)).cloned())
        };
        let mut needed = all(|it| &it.sites);
        needed.extend(present.into_iter().take(1));
        // One that any site still counts on is needed, although others have removed it.
        let removed = &all(|it| &it.removed) - &needed;
        if let Some(stranger) = without.iter().find(|site| !needed.contains(*site) && !removed.contains(*site)) {
            bail!("{stranger} was no site of the cluster then");
        }
        let (mut sites, mut incomplete) = (BTreeMap::new(), BTreeSet::new());
        for site in needed {
            match threads.remove(&site).unwrap_or_else(|| Err(anyhow!("{site} has saved nothing"))) {
                Ok(thread) => drop(sites.insert(site, thread)),
                Err(_) if let Ok((thread, Segment { is_final: true, .. })) = self.last_of(&site, position) => {
                    sites.insert(site, thread);
                }
                Err(_) if without.contains(&site) => {
                    let ends = self.stretches().filter(|&(it, _, end)| it == site && end < position);
                    if let Some(end) = ends.map(|(.., end)| end).max() {
                        sites.insert(site.clone(), Thread { through: position, ..self.thread(&site, end, None)? });
                    }
                    incomplete.insert(site);
                }
                Err(error) => return Err(error),
            }
        }
        incomplete.extend(self.add_removed(&mut sites, &removed, (position, without))?);
        let Witness { file, .. } =
            witnesses.iter().max_by_key(|it| it.company.number).context("no site has saved it")?;
        let format = witnesses.iter().map(|it| it.company.format).max().unwrap_or_default();
        ensure!(format <= Formats::KNOWN.newest, "its rows are in {format}; use the release that wrote them");
        Ok(Choice {
            format,
            position,
            file: self.bucket.value(file)?,
            unaccepted: all(|it| &it.unaccepted),
            incomplete,
            removed,
            sites,
            belated: BTreeSet::new(),
            sequels: Vec::new(),
        })
    }

    /// Like [`Self::choose`], but reads the bases' rows, and takes an earlier base in the place of one that is damaged.
    pub fn choose_sound(&mut self, position: Position, without: &[String]) -> anyhow::Result<Choice> {
        self.soundly(|it| it.choose(position, without))
    }

    /// The names of the objects that say how far each chain goes on after a choice, for [`Self::extend`].
    pub fn ends_after(&self, choice: &Choice) -> Vec<String> {
        let mut names = Vec::new();
        for (chain, it) in self.sites.values().flatten().filter(|(_, it)| it.end() >= Some(choice.position)) {
            let is_read = choice.sites.values().any(|thread| thread.chain == *chain);
            names.extend(it.bases.first().filter(|_| !is_read).map(|(_, label)| chain.base(label)));
            names.extend(it.segments.last().map(|&last| chain.segment(last)));
        }
        names
    }

    /// Has a restore read on to those `ends`, and no further, so that restores at different times agree.
    pub fn extend(&self, choice: &mut Choice, ends: &[String]) {
        for (site, chains) in Self::of_names(self.bucket, &self.history, ends.to_vec()).sites {
            for (chain, end) in chains {
                let all = self.sites.get(&site).and_then(|it| it.get(&chain)).map_or(&[][..], |it| &it.segments);
                let segments = all.iter().filter(|&it| Some(it) < end.segments.last()).chain(&end.segments);
                let (segments, base) = (segments.copied().collect(), end.bases.first().map(|it| chain.base(&it.1)));
                choice.sequels.push(Sequel { chain, base, segments });
            }
        }
    }

    fn soundly(&mut self, choose: impl Fn(&Self) -> anyhow::Result<Choice>) -> anyhow::Result<Choice> {
        let mut choice = choose(self)?;
        loop {
            let damaged = choice.sites.iter().find_map(|(site, it)| Some((site, it, self.read_rows(it).err()?)));
            let Some((site, Thread { chain, base, .. }, error)) = damaged else { return Ok(choice) };
            let contents = self.sites.get_mut(site).and_then(|it| it.get_mut(chain)).expect("it was chosen from these");
            contents.bases.retain(|(_, label)| *label != base.label());
            match choose(self) {
                Ok(next)
                    if next.incomplete == choice.incomplete
                        && next.sites.get(site).is_some_and(|it| it.chain == *chain) =>
                {
                    choice = next
                }
                _ => return Err(error),
            }
        }
    }

    fn read_rows(&self, Thread { chain, base, .. }: &Thread) -> anyhow::Result<()> {
        self.bucket.get_each(chain.parts(base), 4).try_for_each(|part| part.map(drop))
    }

    /// Deletes what `site` has saved that no restore to `oldest` or later needs, nor one to the last position before that can be restored.
    pub fn prune(&self, site: &str, oldest: Position) -> anyhow::Result<()> {
        let Some(Choice { sites, removed, .. }) = self.last_choice(oldest, &[]) else { return Ok(()) };
        let Some(kept) = sites.get(site) else { return Ok(()) };
        self.read_rows(kept)?;
        if sites.keys().find(|it| !removed.contains(*it)).is_some_and(|first| first == site) {
            for gone in removed.iter().filter(|it| self.sites.contains_key(*it) && !sites.contains_key(*it)) {
                let mut names = self.bucket.list(&format!("{}/{gone}", history_folder(&self.history)), "")?;
                names.retain(|name| *name != head_name(&self.history, gone));
                self.bucket.delete(names)?;
            }
        }
        // A base that took long to begin may need more of the log than an earlier one.
        let mut needed_from = kept.base.entry;
        for (_, label) in self.sites[site][&kept.chain].bases.iter().filter(|it| it.0 >= kept.base.coverage.position) {
            match self.base(kept.chain.base(label)) {
                Err(error) if is_unsound(&error) => {}
                base => needed_from = needed_from.min(base?.entry),
            }
        }
        let head = self.bucket.value::<Head>(&head_name(&self.history, site))?;
        let (mut bases, mut rest) = (Vec::new(), Vec::new());
        for (chain, contents) in self.sites[site].range(..=&kept.chain) {
            let is_over = *chain != kept.chain;
            if is_over && contents.end() >= Some(kept.base.coverage.position) {
                continue;
            }
            let is_old = |(position, _): &&(Position, String)| is_over || *position < kept.base.coverage.position;
            bases.extend(contents.bases.iter().filter(is_old).map(|(_, label)| chain.base(label)));
            rest.extend(contents.parts.iter().filter(is_old).map(|(_, name)| name.clone()));
            let segments = contents.segments.iter().filter(|it| is_over || it.last < needed_from);
            rest.extend(segments.map(|&it| chain.segment(it)));
            rest.extend(contents.files.iter().filter(|_| is_over).cloned());
        }
        rest.retain(|name| *name != head.chain.segment(head.segment));
        // In this order, no base is ever listed without what it needs.
        self.bucket.delete(bases)?;
        self.bucket.delete(rest)
    }

    /// A base lacks what its site wrote to a group that it has left. Unless a base of that group's is as new, an older one must do.
    fn cover_former_owners(&self, sites: &mut BTreeMap<String, Thread>) -> anyhow::Result<()> {
        loop {
            let is_covered = |owner, number| {
                let mut coverages = sites.values().map(|it| &it.base.coverage);
                coverages.any(|it| it.number >= number && it.owners.contains_key(owner))
            };
            let lacking = sites.iter().find(|(_, Thread { base: Base { coverage, .. }, .. })| {
                !coverage.former_owners.iter().all(|owner| is_covered(owner, coverage.number))
            });
            let Some((site, Thread { base, segments, .. })) = lacking else { return Ok(()) };
            let end = segments.last().expect("a segment has proved it").complete;
            sites.insert(site.clone(), self.thread(site, end, Some(base.coverage.position))?);
        }
    }

    /// From the site's newest base that will do and whose manifest is sound, or its newest that is `before` another.
    fn thread(&self, site: &str, position: Position, before: Option<Position>) -> anyhow::Result<Thread> {
        let reaching = self.sites[site].iter().filter(|(_, it)| it.end() >= Some(position));
        let bases = reaching.flat_map(|(chain, it)| it.bases.iter().map(move |base| (base, chain, it)));
        let usable = bases.filter(|((at, _), ..)| *at <= position && before.is_none_or(|before| *at < before));
        let Some((newest, chain, contents)) = usable.max_by_key(|&(base, ..)| base) else {
            let own = || self.stretches().filter(|&(it, ..)| it == site);
            let ended = own().map(|(.., end)| end).filter(|&end| end < position).max();
            match (ended, own().map(|(_, from, _)| from).filter(|&from| from > position).min()) {
                (Some(end), Some(from)) => bail!("what {site} has saved has a gap from {end} to {from}"),
                (Some(end), None) => bail!("{site} has saved its writes only through {end}"),
                (None, Some(from)) => bail!("what {site} has saved begins at {from}"),
                (None, None) => bail!("{site} has saved no base that is old enough"),
            }
        };
        let mut read = contents.bases.iter().rev().filter(|it| *it <= newest).map(|it| self.base(chain.base(&it.1)));
        let base = match read.next().expect("it is one of these") {
            Err(error) if is_unsound(&error) => read.find(|it| !it.as_ref().is_err_and(is_unsound)).ok_or(error)??,
            base => base?,
        };
        let (mut segments, mut reached, through) = (Vec::new(), base.entry, position);
        let mut later = Vec::from_iter(contents.segments.iter().filter(|it| it.last >= base.entry));
        later.sort_by_key(|it| it.after);
        for &segment in later {
            ensure!(
                segment.after <= reached,
                "{site}'s segment {}/{}/log/{:016x}_* is missing",
                self.bucket.url(),
                chain.0,
                segment.after.0
            );
            segments.extend((segment.last > reached || segment.complete >= position).then_some(segment));
            reached = reached.max(segment.last);
            #[cfg(debug_assertions)]
            let position = match crate::is_planted("TakeLogForComplete") {
                true => Position::end_of(position.tick - std::time::Duration::from_millis(200)),
                false => position,
            };
            if segment.complete >= position && !segments.is_empty() {
                return Ok(Thread { chain: chain.clone(), base, segments, through });
            }
        }
        bail!("{site} has saved no updates since its base at {}", base.coverage.position)
    }

    fn base(&self, name: String) -> anyhow::Result<Base> {
        let mut bases = self.bases.borrow_mut();
        if !bases.contains_key(&name) {
            bases.insert(name.clone(), self.bucket.value(&name)?);
        }
        Ok(bases[&name].clone())
    }
}

impl Contents {
    fn end(&self) -> Option<Position> {
        self.segments.iter().map(|it| it.complete).max()
    }
}
