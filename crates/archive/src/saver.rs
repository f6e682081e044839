//! One node's part in saving its site. The leader's saves; the others only watch how far that has got, and keep their logs from there.
//!
//! It reads only what is committed, from the disk, so it needs no fencing and nothing ever waits for it.

use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use tidemark_base::{BackupSettings, Plan, Position, encoding};
use tidemark_core::archive::{BaseScan, Company, Coverage, Excerpter, Opening, Seed, Standing, Turn};
use tidemark_core::{EntryId, Log, LogIndex, View};

use crate::layout::{Base, Chain, Former, Head, Segment, SegmentName, head_name, history_folder, push_row};
use crate::{Bucket, Inventory, Origin};

const OBJECT_BYTES: usize = 4 << 20;
const READ_BYTES: usize = 256 << 10;
/// How often `head` is written and read, at most. A base that has failed waits as long.
const HEAD_INTERVAL: Duration = Duration::from_secs(5);
/// A leader writes `head` at once, so a follower that has not found it for so long does not see the leader's store.
const HEADLESS_MAX: Duration = Duration::from_secs(10);
const RESUME: &str = "`tidemark backup --resume`";
const PAUSE: Duration = Duration::from_millis(50);

/// The node that is saved from.
pub trait Source: Send + Sync + 'static {
    /// `None` while the node does not serve.
    fn view(&self) -> Option<Arc<View>>;
    fn log(&self) -> &dyn Log;
    fn is_leader(&self) -> bool;
    fn origin(&self) -> &Origin;
    fn member(&self) -> u8;
    /// The cluster's id.
    fn history(&self) -> &str;
    fn cluster_file(&self, plan: &Plan) -> String;
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BackupStatus {
    /// Through when the site can be restored, as far as this node knows, in microseconds since 1970. Only the leader keeps it up.
    pub saved_through: Option<u64>,
    /// Why saving fails.
    pub error: Option<String>,
    /// Whether the site's updates are of no use until a base is finished.
    pub needs_base: bool,
    /// How often this node has found that its log did not go on from what was saved, since it started.
    pub gaps: u64,
    /// Where the site saves, and with which key. A restore needs it to be the same for all sites.
    pub place: Option<String>,
}

pub struct Saver {
    job: Arc<Job>,
    pub status: BackupStatus,
    /// The log is needed from this entry on.
    pub needed_from: LogIndex,
    head_due: Instant,
    tenure: Option<Tenure>,
    /// The last that was found to end in a gap. An idle site finds that again until it has something to save.
    broken_chain: Option<Chain>,
    /// What `head` named when it last looked as a follower.
    watched: Option<SegmentName>,
    /// Since when it has found no `head` as a follower.
    headless_since: Option<Instant>,
    /// The last that was found to have writes which this node's folder lacks.
    further_chain: Option<Chain>,
    base: Option<JoinHandle<anyhow::Result<(Chain, Coverage)>>>,
    base_failure: Option<(Instant, String)>,
}

struct Job {
    source: Arc<dyn Source>,
    settings: BackupSettings,
    bucket: Bucket,
    site: String,
}

/// What a leader knows of the chain that it adds to.
struct Tenure {
    head: Head,
    /// The base from which a restore would get to `head`, as last [proved](Inventory::proof).
    base: Option<Coverage>,
    /// Set if that must be proved anew, once the chain is complete through this position.
    unproved: Option<Position>,
    proof: Option<mpsc::Receiver<anyhow::Result<Option<Coverage>>>>,
    /// The plan whose file it has saved, and that file's digest.
    file: Option<(Arc<Plan>, String)>,
    /// As in the last segment.
    former: Vec<Former>,
    excerpter: Excerpter,
}

impl Tenure {
    fn new(head: Head, former: Vec<Former>) -> Self {
        let excerpter = Excerpter::new(head.segment.complete);
        Self { head, base: None, unproved: Some(Position::MIN), proof: None, file: None, former, excerpter }
    }
}

impl Saver {
    pub fn new(source: Arc<dyn Source>, site: String, settings: BackupSettings) -> anyhow::Result<Self> {
        let bucket = Bucket::create(&settings.to, settings.key_file.as_ref().map(Into::into))?;
        Ok(Self {
            status: BackupStatus { place: Some(bucket.place()), ..Default::default() },
            job: Arc::new(Job { source, settings, bucket, site }),
            needed_from: LogIndex(0),
            head_due: Instant::now(),
            tenure: None,
            broken_chain: None,
            watched: None,
            headless_since: None,
            further_chain: None,
            base: None,
            base_failure: None,
        })
    }

    pub fn settings(&self) -> &BackupSettings {
        &self.job.settings
    }

    /// Does what is due. Call it as often as the settings say.
    pub fn step(&mut self) {
        let done = if self.job.source.is_leader() { self.lead() } else { self.follow() };
        let of_base = self.base_failure.as_ref().map(|(_, error)| error.clone());
        self.status.error = done.err().map(|error| describe(&error)).or(of_base);
    }

    fn follow(&mut self) -> anyhow::Result<()> {
        (self.tenure, self.base_failure, self.status.needs_base) = (None, None, false);
        if self.head_due <= Instant::now() || !self.job.source.origin().has_saved_to(&self.job.settings.to) {
            let head = self.job.head()?;
            self.needed_from = head.as_ref().map_or(LogIndex(0), |head| head.segment.last);
            let Job { source, settings, .. } = &*self.job;
            if head.is_some() || self.headless_since.get_or_insert_with(Instant::now).elapsed() > HEADLESS_MAX {
                self.headless_since = None;
                source.origin().note_saving_to(&settings.to);
            }
            // It may lead only once its log has been trimmed, and can no longer be compared.
            if let Some(head) = head.as_ref().filter(|_| source.origin().is_unproven())
                && let Ok(Standing { entry, .. }) = self.job.synced_standing()
                && head.segment.last <= entry.index
            {
                self.job.note_if_put_back(&head.chain, head.segment, entry.index)?;
            }
            // It must see the chain grow. A copy that was behind gets older entries from the other copies too.
            if let Some(Head { segment, .. }) = head
                && self.watched.replace(segment).is_some_and(|before| before != segment)
                && self.job.goes_on_from(segment, source.log().state()?.last.index).unwrap_or(false)
            {
                source.origin().note_saved(segment.last);
            }
            self.head_due = Instant::now() + HEAD_INTERVAL;
        }
        Ok(())
    }

    fn lead(&mut self) -> anyhow::Result<()> {
        let job = self.job.clone();
        // After an error it looks again at what there is, since a write that has failed may have been made.
        let (mut tenure, is_new) = match self.tenure.take() {
            Some(tenure) => (tenure, false),
            None => (self.take_office()?, true),
        };
        let (now, standing, before) = (wall_clock(), job.synced_standing()?, tenure.head.segment);
        let is_head_due = self.head_due <= Instant::now();
        // Somebody may have emptied the store, and segments alone are of no use.
        ensure!(is_new || !is_head_due || job.head()?.is_some(), "what the site has saved is gone");
        while tenure.head.segment.last < standing.entry.index {
            job.save_segment(&mut tenure, &standing, now)?;
        }
        if tenure.head.segment == before && is_new {
            return Ok(());
        }
        if is_new || is_head_due {
            job.bucket.put_value(&head_name(job.source.history(), &job.site), &tenure.head)?;
            job.source.origin().note_saving_to(&job.settings.to);
            job.source.origin().note_saved(tenure.head.segment.last);
            self.head_due = Instant::now() + HEAD_INTERVAL;
        }
        self.needed_from = tenure.head.segment.last;
        self.tend_base(&mut tenure, &standing)?;
        let is_restorable = tenure.base.as_ref().is_some_and(|it| it.has_heritage(&standing.company.removed));
        if is_restorable || tenure.unproved.is_none() {
            self.status.needs_base = !is_restorable;
        }
        if is_restorable {
            // Positions may have run ahead of the clocks.
            self.status.saved_through = Some(tenure.head.segment.complete.tick.0.min(wall_clock()));
        }
        self.tenure = Some(tenure);
        Ok(())
    }

    /// Goes on with the site's chain if this node's log does, and otherwise begins another.
    fn take_office(&mut self) -> anyhow::Result<Tenure> {
        let Job { source, bucket, site, .. } = &*self.job;
        let founding = self.job.synced_standing()?.founding;
        let head = self.job.head()?.map_or_else(|| self.job.recover_head(founding), |it| Ok(Some(it)))?;
        if let Some(Head { chain, segment, founding: saved }) = head {
            ensure!(
                saved == founding,
                "this site has begun again on empty disks, and saves nothing over what it had. Get that back with \
                 `tidemark restore`, or give [backup] another place"
            );
            let later = bucket.list(&format!("{}/log", chain.0), &chain.segment(segment))?;
            // What lies beyond a hole is of no use, and is saved again.
            let follow = |end: SegmentName, next: SegmentName| if next.after <= end.last { next } else { end };
            let segment = later.iter().filter_map(|name| SegmentName::parse(name)).fold(segment, follow);
            let applied = self.job.synced_standing()?.entry.index;
            let goes_on = self.job.goes_on_from(segment, applied)?;
            self.job.require_home()?;
            if goes_on && let Some(Segment { former, .. }) = bucket.value_if_sound(&chain.segment(segment))? {
                return Ok(Tenure::new(Head { chain, segment, founding }, former));
            }
            // One that has been replaced and does not know it yet finds the chain ahead of its log too.
            std::thread::sleep(Duration::from_secs(1) + self.job.settings.every.min(HEAD_INTERVAL));
            ensure!(
                bucket
                    .list(&format!("{}/log", chain.0), &chain.segment(segment))?
                    .iter()
                    .all(|it| later.binary_search(it).is_ok()),
                "another node goes on saving this site. If that is in a copy of this cluster, stop the copy"
            );
            let has_moved = self.job.synced_standing()?.entry.index;
            let is_behind = applied < segment.last && (has_moved == applied || segment.last <= has_moved);
            ensure!(source.is_leader() && !is_behind, "another member has saved more than this one has");
            self.job.note_if_put_back(&chain, segment, has_moved)?;
            if let Some(copied_at) = source.origin().copied_at().filter(|_| !goes_on)
                && (self.further_chain.as_ref() == Some(&chain)
                    || self.job.may_lack_writes(&chain, segment, copied_at)?)
            {
                self.further_chain = Some(chain);
                bail!(
                    "this node's data folder lacks writes which the site has saved, so it saves nothing over \
                     those. Get them back with `tidemark restore`, or go on without them with {RESUME}"
                );
            }
            if self.broken_chain.replace(chain.clone()) != Some(chain) {
                tracing::warn!(after = %segment.complete, "the backup has a gap, which a new base will close");
                self.status.gaps += 1;
            }
        } else if source.origin().has_saved_to(&self.job.settings.to) {
            self.job.require_home()?;
            // A mount that has failed gives no error. It is an empty folder on the machine's own disk.
            ensure!(
                !bucket.is_folder(),
                "what the site has saved is gone. Mount the folder, or if it has been emptied, begin anew with {RESUME}"
            );
            let emptied = Chain(String::new());
            if self.broken_chain.replace(emptied.clone()) != Some(emptied) {
                tracing::warn!("what the site has saved is gone, and it begins anew");
                self.status.gaps += 1;
            }
        }
        let view = self.job.view()?;
        let chain = Chain::new(source.history(), site, view.position());
        let mut last = LogIndex(0);
        if source.log().state()?.trimmed.index == last && !Seed::is_beneath(&view) {
            bucket.put_value(&chain.base(&Base::default().label()), &Base::default())?;
        } else {
            last = Opening::of(&view)?.context("the site has yet to save its state")?.entry;
        }
        Ok(Tenure::new(Head { chain, segment: SegmentName { last, ..Default::default() }, founding }, Vec::new()))
    }

    fn tend_base(&mut self, tenure: &mut Tenure, standing: &Standing) -> anyhow::Result<()> {
        match self.base.take_if(|it| it.is_finished()).map(|it| it.join().expect("a panic ends the process")) {
            Some(Ok((chain, coverage))) if chain == tenure.head.chain => {
                (tenure.unproved, tenure.proof, self.base_failure) = (Some(coverage.position), None, None);
            }
            Some(Err(error)) => {
                self.base_failure = Some((Instant::now(), format!("cannot save a base: {}", describe(&error))))
            }
            _ => {}
        }
        self.job.prove(tenure)?;
        // A former member's later bases lack what it wrote to a group, and are of use only beside as new a base of a member's.
        let (placement, site) = (&standing.plan.placement, self.job.view()?.site());
        let has_former_writer = placement.owners().any(|owner| {
            let writers = placement.writers(owner);
            writers.contains(&site) && placement.authors(owner).iter().any(|it| !writers.contains(it))
        });
        let is_due = tenure.base.as_ref().is_none_or(|base| {
            standing.complete.tick.since(base.position.tick) >= self.job.settings.base_every
                || !base.has_heritage(&standing.company.removed)
                || (has_former_writer && base.number < placement.spec().number)
        });
        let has_rested = self.base_failure.as_ref().is_none_or(|(at, _)| at.elapsed() >= HEAD_INTERVAL);
        if is_due && has_rested && self.base.is_none() && tenure.unproved.is_none() {
            let (job, chain) = (self.job.clone(), tenure.head.chain.clone());
            let work = move || job.save_base(&chain).map(|coverage| (chain, coverage));
            self.base = Some(std::thread::Builder::new().name("backup-base".into()).spawn(work)?);
        }
        Ok(())
    }
}

/// Of S3's own words it keeps only the code, since the rest may quote the credentials.
fn describe(error: &anyhow::Error) -> String {
    let text = format!("{error:#}");
    let Some((ours, theirs)) = text.split_once("<Error") else { return text };
    let code = theirs.split_once("<Code>").and_then(|(_, rest)| rest.split('<').next());
    format!("{ours}{}", code.unwrap_or_default())
}

/// In microseconds since 1970.
fn wall_clock() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

impl Job {
    /// Asks the store what a restore would find. That can take long, so saving goes on meanwhile.
    fn prove(self: &Arc<Self>, tenure: &mut Tenure) -> anyhow::Result<()> {
        if tenure.proof.is_none() && tenure.unproved.is_some_and(|it| it <= tenure.head.segment.complete) {
            let (job, head, (done, proof)) = (self.clone(), tenure.head.clone(), mpsc::channel());
            let work = move || drop(done.send(Inventory::proof(&job.bucket, job.source.history(), &job.site, &head)));
            std::thread::Builder::new().name("backup-proof".into()).spawn(work)?;
            tenure.proof = Some(proof);
        }
        let patience = self.settings.every.min(HEAD_INTERVAL) / 2;
        if let Some(base) = tenure.proof.as_ref().and_then(|it| it.recv_timeout(patience).ok()) {
            (tenure.base, tenure.unproved, tenure.proof) = (base?, None, None);
        }
        Ok(())
    }

    /// Returns its digest.
    fn save_file(&self, chain: &Chain, plan: &Plan) -> anyhow::Result<String> {
        let text = self.source.cluster_file(plan);
        let digest = hex::encode(&ring::digest::digest(&ring::digest::SHA256, text.as_bytes()).as_ref()[..12]);
        self.bucket.put_value(&chain.file(&digest), &text)?;
        Ok(digest)
    }

    fn view(&self) -> anyhow::Result<Arc<View>> {
        self.source.view().context("the node does not serve")
    }

    fn head(&self) -> anyhow::Result<Option<Head>> {
        self.bucket.value_if_sound(&head_name(self.source.history(), &self.site))
    }

    /// Stands in for a `head` that is missing or damaged. Only the log can then show that what is saved is this site's.
    fn recover_head(&self, founding: u64) -> anyhow::Result<Option<Head>> {
        let inventory = Inventory::take(&self.bucket, self.source.history())?;
        let Some((chain, segment)) = inventory.last_segment(&self.site) else { return Ok(None) };
        ensure!(
            self.goes_on_from(segment, self.synced_standing()?.entry.index)?,
            "the backup's `head` is missing or damaged, and this site's log does not go on from what is saved, so it \
             saves nothing over that. Get it back with `tidemark restore`, or give [backup] another place"
        );
        Ok(Some(Head { chain: chain.clone(), segment, founding }))
    }

    fn require_home(&self) -> anyhow::Result<()> {
        ensure!(
            !self.source.origin().has_left_home(),
            "this node's data folder is a copy from another path or machine, so it saves nothing in the place of the original. \
             If the cluster has moved here for good, run {RESUME}"
        );
        Ok(())
    }

    /// Marks the folder as a copy if `chain` ends where the log has another entry, or none yet. A log that begins later only leaves a gap.
    fn note_if_put_back(&self, chain: &Chain, end: SegmentName, applied: LogIndex) -> anyhow::Result<()> {
        let (origin, trimmed) = (self.source.origin(), || self.source.log().state().map(|it| it.trimmed.index));
        if !origin.is_unproven() || self.goes_on_from(end, applied)? || end.last <= trimmed()? {
            return Ok(());
        }
        let first = chain.segment(SegmentName { last: trimmed()?, ..Default::default() });
        let names = self.bucket.list(&format!("{}/log", chain.0), &first)?;
        let mut segments = names.iter().rev().filter_map(|it| SegmentName::parse(it));
        let shared = segments.find(|&it| self.goes_on_from(it, applied).unwrap_or(false));
        origin.note_put_back(shared.map_or(LogIndex(0), |it| it.last));
        Ok(())
    }

    /// Whether `chain`, which ends at `end`, may have a commit that a log lacks which has parted from it after `copied_at`.
    fn may_lack_writes(&self, chain: &Chain, end: SegmentName, copied_at: LogIndex) -> anyhow::Result<bool> {
        if end.last <= copied_at {
            return Ok(self.source.log().state()?.trimmed.index < end.last);
        }
        let first = SegmentName { last: LogIndex(copied_at.0 + 1), ..Default::default() };
        let names = self.bucket.list(&format!("{}/log", chain.0), &chain.segment(first))?;
        let names = Vec::from_iter(names.iter().filter_map(|it| SegmentName::parse(it)));
        let mut reached = copied_at;
        for (name, contents) in names.iter().zip(self.bucket.get_each(names.iter().map(|&it| chain.segment(it)), 16)) {
            let Segment { excerpts, .. } = encoding::decode_sharing(&contents?)?;
            for excerpt in excerpts.iter().filter(|it| it.entry > copied_at) {
                if !excerpt.commits()?.is_empty() {
                    return Ok(true);
                }
            }
            if name.after <= reached {
                reached = name.last;
            }
        }
        Ok(reached < end.last)
    }

    fn goes_on_from(&self, segment: SegmentName, applied: LogIndex) -> anyhow::Result<bool> {
        let is_in_log = self.source.log().state()?.trimmed.index < segment.last && segment.last <= applied;
        Ok(is_in_log && SegmentName::check_of(&self.entry(segment.last)?) == segment.check)
    }

    fn entry(&self, index: LogIndex) -> anyhow::Result<tidemark_core::LogEntry> {
        Ok(self.source.log().entries(index, LogIndex(index.0 + 1), 0)?.remove(0))
    }

    /// A node may apply what only the others have synced, while its own disk still has other entries in that place.
    fn synced_standing(&self) -> anyhow::Result<Standing> {
        let (standing, began) = (Standing::of(&*self.view()?), Instant::now());
        loop {
            let last = self.source.log().state()?.last;
            let is_synced =
                |entry: EntryId| last.index > entry.index && self.entry(entry.index).is_ok_and(|it| it.id == entry);
            if last == standing.entry || is_synced(standing.entry) {
                return Ok(standing);
            }
            ensure!(began.elapsed() < HEAD_INTERVAL, "this node's log is not being synced");
            std::thread::sleep(PAUSE / 10);
        }
    }

    /// The `standing` has all that the site had committed by the wall clock's `now`.
    fn save_segment(&self, tenure: &mut Tenure, standing: &Standing, now: u64) -> anyhow::Result<()> {
        let Head { chain, segment: previous, .. } = &tenure.head;
        tenure.file.take_if(|(plan, _)| !Arc::ptr_eq(plan, &standing.plan));
        let file = match &tenure.file {
            Some((_, digest)) => digest.clone(),
            None => {
                let digest = self.save_file(chain, &standing.plan)?;
                tenure.file.insert((standing.plan.clone(), digest)).1.clone()
            }
        };
        let (mut name, mut excerpts, mut bytes) = (SegmentName { after: previous.last, ..*previous }, Vec::new(), 0);
        let (end, mut turns) = (standing.entry.index, Vec::new());
        let shares = |owner| standing.shared.contains(&owner);
        while name.last < end && bytes < OBJECT_BYTES {
            let entries = self.source.log().entries(LogIndex(name.last.0 + 1), LogIndex(end.0 + 1), READ_BYTES)?;
            for entry in &entries {
                let Some(excerpt) = tenure.excerpter.excerpt(entry, shares, &mut turns)? else { continue };
                bytes += excerpt.items.len();
                excerpts.push(excerpt);
            }
            let last = entries.last().expect("a log gives at least one");
            (name.last, name.check) = (last.id.index, SegmentName::check_of(last));
        }
        excerpts.extend(tenure.excerpter.rest(name.last));
        if name.last == end {
            name.complete = name.complete.max(standing.complete);
        }
        tenure.former.retain(|it| it.through > previous.complete);
        for Turn { old, through } in turns {
            // One that is still open is of a change that was given up, and the next replaces the same plan.
            let last = tenure.former.pop_if(|it| old.is_none() || it.through == Position::MAX);
            let describe = |old: Plan| {
                let company = Company::of(&old.placement, &old.placement, standing.company.format);
                anyhow::Ok(Former { through, company, file: self.save_file(chain, &old)? })
            };
            tenure.former.extend(old.map(describe).transpose()?.or(last.map(|it| Former { through, ..it })));
        }
        let (saved_at, former) = (Some(wall_clock()), tenure.former.clone());
        let (placement, is_last) = (&standing.plan.placement, name.last == end);
        let is_final = is_last && placement.site_ever_named(&self.site).is_some_and(|it| placement.is_retired(it));
        let (whole_at, site) = (is_last.then_some(now), Some(standing.site));
        self.bucket.put_value(
            &chain.segment(name),
            &Segment { company: standing.company.clone(), file, excerpts, saved_at, former, whole_at, is_final, site },
        )?;
        // A write succeeds in a bare mount point too. It counts only if it lies beside the one before.
        if self.bucket.is_folder() && *previous != (SegmentName { last: previous.last, ..Default::default() }) {
            for segment in [*previous, name] {
                ensure!(self.bucket.has(&chain.segment(segment))?, "what the site has saved is gone");
            }
        }
        tenure.head.segment = name;
        Ok(())
    }

    fn save_rows(&self, chain: &Chain, scan: &mut BaseScan, base: &mut Base) -> anyhow::Result<()> {
        let (mut part, mut has_more) = (Vec::new(), true);
        while has_more {
            let began = Instant::now();
            has_more = scan.step(&*self.view()?, READ_BYTES, |key, version| push_row(&mut part, key, version))?;
            // It takes a quarter of a core at most, and leaves the disk to bookings for the rest of the time.
            std::thread::sleep((began.elapsed() * 3).clamp(Duration::from_millis(1), PAUSE * 10));
            if part.len() >= OBJECT_BYTES || !has_more {
                self.bucket.put(&chain.part(&base.label(), base.parts), &part)?;
                base.parts += 1;
                part.clear();
            }
        }
        Ok(())
    }

    fn save_base(&self, chain: &Chain) -> anyhow::Result<Coverage> {
        let mut opening = None;
        let (mut scan, Opening { entry, staged, .. }) = loop {
            let view = self.view()?;
            opening = opening.or_else(|| Opening::of(&view).ok().flatten());
            if let Some(scan) = opening.as_ref().and_then(|it| it.scan(&view, Standing::of(&view).complete)) {
                break (scan, opening.expect("it has begun the scan"));
            }
            std::thread::sleep(PAUSE);
        };
        let (coverage, member) = (scan.coverage.clone(), self.source.member());
        let mut base = Base { coverage, entry, staged: Some(staged), parts: 0, member };
        let label = base.label();
        // Or else each try would leave more behind, and a full store would stay full.
        self.save_rows(chain, &mut scan, &mut base).inspect_err(|_| drop(self.bucket.delete(chain.parts(&base))))?;
        // With a base, a bare mount point would pass for a store that has only lost its `head`.
        ensure!(self.head()?.is_some(), "what the site has saved is gone");
        self.bucket.put_value(&chain.base(&label), &base)?;
        tracing::info!(position = %base.coverage.position, parts = base.parts, "saved a base of the backup");
        drop(scan);
        let oldest = Position::end_of(base.coverage.position.tick - self.settings.keep);
        let pruned = Inventory::take_through(&self.bucket, self.source.history(), oldest).and_then(|it| {
            // A clock that jumps ages every base at once, but adds only one. So their count must agree.
            let count = self.settings.keep.div_duration_f64(self.settings.base_every).ceil() as usize;
            let counted = it.base_before(&self.site, count.saturating_add(1));
            counted.map_or(Ok(()), |counted| it.prune(&self.site, oldest.min(counted)))?;
            Ok(self.bucket.delete_unfinished(&format!("{}/{}", history_folder(self.source.history()), self.site))?)
        });
        pruned.unwrap_or_else(|error| tracing::warn!("cannot delete old backups: {}", describe(&error)));
        Ok(base.coverage)
    }
}
