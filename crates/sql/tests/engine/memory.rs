//! One site's rows in memory, behind [`Access`], with a record of what was read.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_base::{
    Access, Change, Changes, ClusterView, CopyState, Direction, Fragment, Ids, LaneTerms, Operation, OwnerId, Page,
    Placement, PlacementSpec, Position, Row, SchemaBarrier, Scratch, SiteId, Span, Spill, Stop, Summary, Tick,
};

/// The site that the tests run at. It is in group AE1, and copies some tables of BEANR and NLRTM, but none of USLAX.
pub const HOME: &str = "SGSIN";

const COPIED_TABLES: [&str; 3] = ["berth_plans", "sailings", "copied"];
const CHANGES_KEPT: usize = 1000;

pub struct Memory {
    placement: Placement,
    pub site: SiteId,
    pub format: tidemark_base::Format,
    rows: BTreeMap<Bytes, Row>,
    /// What each key that this transaction wrote held before.
    undo: BTreeMap<Bytes, Option<Row>>,
    changes: BTreeMap<Fragment, Vec<Change>>,
    /// How each key that this transaction wrote was spelt before, if it is no longer.
    spellings: BTreeMap<Bytes, Bytes>,
    /// What each key held before an attempt wrote it, and whether the transaction had written it by then.
    attempts: tidemark_base::Attempts<(Option<Row>, bool)>,
    scratch: Scratch,
    commits: u64,
    /// Of users' tables: each `get`, and each row that a `scan` returned.
    pub rows_read: usize,
    pub owners_read: Vec<OwnerId>,
    pub fragments_held: usize,
    pub time_left: u64,
    /// The most memory that a statement has said that it holds.
    pub bytes_held: usize,
    pub last_summary: Option<Summary>,
    pub hides_rows_from_peeks: bool,
    /// Unless it is set, there is no disk to spill to.
    pub spill_above: Option<usize>,
    /// By the serial number of the table. If there are none, the site has one lane.
    pub lanes: BTreeMap<u32, LaneTerms>,
}

/// [`HOME`] copies each of the [`COPIED_TABLES`] from these `owners`.
fn placement(owners: [&[&str]; 3]) -> Placement {
    let names = |names: &[&str]| names.iter().map(|&name| name.to_owned()).collect();
    let copies = owners.map(|owners| owners.iter().map(|&owner| (owner.to_owned(), names(&[HOME]))).collect());
    Placement::new(PlacementSpec {
        sites: ["BEANR", "NLRTM", HOME, "USLAX"].map(|site| (site.to_owned(), 1)).into(),
        groups: [("AE1".to_owned(), names(&[HOME, "NLRTM"]))].into(),
        copies: COPIED_TABLES.map(str::to_owned).into_iter().zip(copies).collect(),
        // Ids follow neither the names nor the order of sites, as after some years of changes.
        ids: Ids {
            owners: [("USLAX", 0), ("NLRTM", 2), ("AE1", 3), (HOME, 5), ("BEANR", 300)]
                .map(|(name, id)| (name.to_owned(), id))
                .into(),
            ..Ids::default()
        },
        ..PlacementSpec::default()
    })
}

impl Memory {
    pub fn new() -> Self {
        let placement = placement([&["BEANR", "NLRTM"]; 3]);
        Self {
            site: placement.site_named(HOME).unwrap(),
            placement,
            rows: BTreeMap::new(),
            undo: BTreeMap::new(),
            changes: BTreeMap::new(),
            spellings: BTreeMap::new(),
            attempts: Default::default(),
            scratch: Scratch::default(),
            commits: 0,
            format: tidemark_base::Formats::KNOWN.newest,
            rows_read: 0,
            owners_read: vec![],
            fragments_held: 0,
            time_left: u64::MAX,
            bytes_held: 0,
            last_summary: None,
            hides_rows_from_peeks: false,
            spill_above: None,
            lanes: BTreeMap::new(),
        }
    }

    /// See [`placement`]. The rows stay.
    pub fn copy_from(&mut self, owners: [&[&str]; 3]) {
        self.placement = placement(owners);
    }

    pub fn commit(&mut self) {
        self.commits += 1;
        self.scratch = Scratch::default();
        let position = self.position();
        for (key, before) in std::mem::take(&mut self.undo) {
            let spelling = self.spellings.remove(&key);
            let update = if spelling.is_some() { Operation::Respell } else { Operation::Update };
            let (operation, value) = match (before, self.rows.get_mut(&key)) {
                (None, None) => continue,
                (Some(_), None) => (Operation::Delete, spelling.unwrap_or_default()),
                (before, Some(row)) => {
                    row.position = position;
                    (if before.is_some() { update } else { Operation::Insert }, row.value.clone())
                }
            };
            let feed = self.changes.entry(Fragment::of(&key)).or_default();
            feed.push(Change { seq: feed.len() as u64 + 1, position, operation, key, value });
        }
    }

    pub fn roll_back(&mut self) {
        self.spellings.clear();
        self.scratch = Scratch::default();
        for (key, before) in std::mem::take(&mut self.undo) {
            match before {
                Some(row) => self.rows.insert(key, row),
                None => self.rows.remove(&key),
            };
        }
    }

    pub fn uncommitted_keys(&self) -> Vec<Bytes> {
        self.undo.keys().cloned().collect()
    }

    fn position(&self) -> Position {
        Position { tick: Tick(self.commits), rank: self.placement.rank(self.site), counter: 1 }
    }

    fn read(&mut self, fragment: Fragment) -> Result<(), Stop> {
        if fragment.is_schema() {
            return Ok(());
        }
        self.placement.holding(self.site, fragment).ok_or(Stop::NotHeld(fragment))?;
        if !self.owners_read.contains(&fragment.owner) {
            self.owners_read.push(fragment.owner);
        }
        self.spend(1)
    }

    /// Returns the version that the row had before this transaction.
    fn write(&mut self, key: &Bytes) -> Result<u64, Stop> {
        let fragment = Fragment::of(key);
        if !self.placement.holding(self.site, fragment).is_some_and(|holding| holding.is_writable()) {
            return Err(Stop::NotOwned(fragment));
        }
        self.attempts.note(key, || Some((self.rows.get(key).cloned(), self.undo.contains_key(key))));
        let before = self.undo.entry(key.clone()).or_insert_with(|| self.rows.get(key).cloned());
        Ok(before.as_ref().map_or(0, |row| row.version))
    }
}

impl ClusterView for Memory {
    fn format(&self) -> tidemark_base::Format {
        self.format
    }

    fn placement(&self) -> &Placement {
        &self.placement
    }

    fn site(&self) -> SiteId {
        self.site
    }

    fn holds(&self, fragment: Fragment) -> bool {
        self.copy_state(fragment).is_some()
    }

    fn lane_terms(&self, _: SiteId, fragment: Fragment) -> Option<LaneTerms> {
        self.lanes.get(&fragment.table.serial).cloned()
    }

    fn copy_state(&self, fragment: Fragment) -> Option<CopyState> {
        let mode = self.placement.holding(self.site, fragment)?.mode;
        Some(CopyState { mode, complete_through: self.position(), lag_ms: 0, suspended: Vec::new() })
    }
}

impl Access for Memory {
    fn get(&mut self, key: &[u8]) -> Result<Option<Row>, Stop> {
        self.read(Fragment::of(key))?;
        self.rows_read += usize::from(!Fragment::of(key).is_schema());
        Ok(self.rows.get(key).cloned())
    }

    fn scan(&mut self, span: &Span, direction: Direction, limit: usize) -> Result<Page<(Bytes, Row)>, Stop> {
        assert!(!span.is_empty() && limit > 0 && span.end <= span.fragment().span().end);
        self.read(span.fragment())?;
        let rows = self.rows.range(span.start.clone()..span.end.clone()).map(|(key, row)| (key.clone(), row.clone()));
        let page = match direction {
            Direction::Forward => first_page(rows, limit),
            Direction::Backward => first_page(rows.rev(), limit),
        };
        self.rows_read += if span.fragment().is_schema() { 0 } else { page.rows.len() };
        Ok(page)
    }

    /// Every site's rows are cut down, this one's too, so that all tests would notice a summary that keeps too little.
    fn get_summary(&mut self, key: &[u8], summary: &Summary) -> Result<Option<Row>, Stop> {
        self.last_summary = Some(summary.clone());
        Ok(self.get(key)?.map(|row| cut_down(&row, summary)))
    }

    fn scan_summaries(
        &mut self,
        span: &Span,
        direction: Direction,
        limit: usize,
        summary: &Summary,
    ) -> Result<Page<(Bytes, Row)>, Stop> {
        self.last_summary = Some(summary.clone());
        let mut page = self.scan(span, direction, limit)?;
        page.rows.iter_mut().for_each(|(_, row)| *row = cut_down(row, summary));
        Ok(page)
    }

    fn peek(&mut self, key: &[u8]) -> Result<Option<Bytes>, Stop> {
        Ok(self.rows.get(key).map(|row| row.value.clone()))
    }

    fn peek_page(&mut self, span: &Span, direction: Direction, limit: usize) -> Result<Page<(Bytes, Bytes)>, Stop> {
        let rows =
            self.rows.range(span.start.clone()..span.end.clone()).map(|(key, row)| (key.clone(), row.value.clone()));
        let rows = rows.filter(|_| !self.hides_rows_from_peeks);
        Ok(if direction == Direction::Forward { first_page(rows, limit) } else { first_page(rows.rev(), limit) })
    }

    fn put(&mut self, key: Bytes, value: Bytes) -> Result<u64, Stop> {
        self.put_moved(key, value, 0)
    }

    fn put_moved(&mut self, key: Bytes, value: Bytes, version: u64) -> Result<u64, Stop> {
        let version = version.max(self.write(&key)? + 1).max(self.rows.get(&key).map_or(0, |row| row.version));
        self.rows.insert(key, Row { value, version, position: Position::MAX });
        Ok(version)
    }

    fn delete(&mut self, key: Bytes) -> Result<(), Stop> {
        self.write(&key)?;
        self.rows.remove(&key);
        Ok(())
    }

    fn spell_key(&mut self, key: Bytes, old: Option<Bytes>, new: Option<Bytes>) {
        let former =
            self.spellings.remove(&key).or(old).filter(|it| self.undo[&key].is_some() && Some(it) != new.as_ref());
        self.spellings.extend(former.map(|former| (key, former)));
    }

    fn begin_attempt(&mut self) {
        self.attempts.begin();
        self.scratch.begin_attempt();
    }

    fn end_attempt(&mut self, is_kept: bool) {
        self.scratch.end_attempt(is_kept);
        for (key, before) in self.attempts.end(is_kept) {
            let (row, was_written) = before.unwrap_or_default();
            if !was_written {
                self.undo.remove(&key);
            }
            match row {
                Some(row) => self.rows.insert(key, row),
                None => self.rows.remove(&key),
            };
        }
    }

    fn may_see_verifiers(&self) -> bool {
        true
    }

    fn scratch(&mut self) -> &mut Scratch {
        &mut self.scratch
    }

    fn keys_written(&self, fragment: Fragment) -> Vec<Bytes> {
        self.undo.keys().filter(|key| Fragment::of(key) == fragment).cloned().collect()
    }

    fn first_deleted(&self, span: &Span) -> Option<Bytes> {
        let mut written = self.undo.range(span.start.clone()..span.end.clone());
        written.find(|(key, before)| before.is_some() && !self.rows.contains_key(*key)).map(|(key, _)| key.clone())
    }

    fn follow_older_schemas(&mut self, _: SchemaBarrier) {}

    fn hold_fragment(&mut self, _: Fragment) -> Result<(), Stop> {
        self.fragments_held += 1;
        Ok(())
    }

    fn spill_above(&self) -> usize {
        self.spill_above.unwrap_or(usize::MAX)
    }

    fn spill(&self) -> Option<Box<dyn Spill>> {
        self.spill_above.map(|_| Box::new(File(Vec::new())) as _)
    }

    fn hold(&mut self, bytes: usize) -> Result<(), Stop> {
        self.bytes_held = self.bytes_held.max(bytes);
        Ok(())
    }

    fn last_change(&mut self, fragment: Fragment) -> Result<Option<(u64, Position)>, Stop> {
        self.read(fragment)?;
        let last = self.changes.get(&fragment).and_then(|feed| feed.last());
        Ok(Some(last.map_or((0, Position::MIN), |change| (change.seq, change.position))))
    }

    fn changes(&mut self, fragment: Fragment, after_seq: u64, limit: usize) -> Result<Changes, Stop> {
        self.read(fragment)?;
        let feed = self.changes.get(&fragment).map_or(&[][..], Vec::as_slice);
        let through_seq = feed.len().saturating_sub(CHANGES_KEPT) as u64;
        if after_seq < through_seq {
            return Ok(Changes::Gone { through_seq });
        }
        Ok(Changes::Found(first_page(feed.iter().skip(after_seq as usize).cloned(), limit)))
    }

    fn spend(&mut self, units: u32) -> Result<(), Stop> {
        self.time_left = self.time_left.checked_sub(units.into()).ok_or(Stop::OutOfTime)?;
        Ok(())
    }
}

/// A node cuts a page short if its rows are large. This cuts all long pages short, so that no caller can rely on them.
fn first_page<T>(rows: impl Iterator<Item = T>, limit: usize) -> Page<T> {
    let limit = limit.min(300);
    let rows: Vec<_> = rows.take(limit).collect();
    Page { is_full: rows.len() == limit, rows }
}

fn cut_down(row: &Row, summary: &Summary) -> Row {
    Row { value: tidemark_sql::summarize(&row.value, summary), version: 0, position: row.position }
}

struct File(Vec<u8>);

impl Spill for File {
    fn append(&mut self, bytes: &[u8]) -> Result<(), String> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> Result<(), String> {
        bytes.copy_from_slice(&self.0[offset as usize..][..bytes.len()]);
        Ok(())
    }
}
