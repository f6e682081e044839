//! Loads from a backup the rows of a lost site that no other site had a copy of. Writers are still kept from them meanwhile.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use tidemark_sql::setting::USE_UNACCEPTED_ROWS;

use crate::commands::backup::manifest::Manifest;
use crate::commands::load::{Format, Job, Progress, send_file};
use crate::local::Folder;
use crate::output::say;

pub struct Backup {
    path: PathBuf,
    manifest: Manifest,
}

impl Backup {
    pub fn open(path: &Path, site: &str) -> anyhow::Result<Self> {
        let manifest =
            Manifest::verify(path).with_context(|| format!("{} is damaged or unfinished", path.display()))?;
        ensure!(!manifest.lacking.contains(site), "{} was made without the rows of {site}", path.display());
        Ok(Self { path: path.into(), manifest })
    }

    /// The position as of which it has the rows of `owner` in `table`, if it has them.
    pub fn position_of(&self, table: &str, owner: &str) -> Option<&str> {
        let has_table = self.manifest.tables.iter().any(|it| is_named(&it.name, table));
        (has_table && !self.manifest.lacking.contains(owner)).then_some(&self.manifest.position)
    }

    /// Loads each of `wanted`, a table with an owner, unless an earlier run has. The progress file is kept for that reason.
    pub fn load(&self, folder: &Folder, site: &str, wanted: &[(String, String)]) -> anyhow::Result<()> {
        let (endpoints, topology) = (folder.endpoints()?, folder.topology()?);
        let beside = |extension: &str| folder.endpoints_file().with_file_name(format!("retire-{site}.{extension}"));
        let progress = Arc::new(Progress::open(&beside("progress"), &self.manifest.position)?);
        for (table, parts) in self.manifest.table_parts()? {
            let owners = wanted.iter().filter(|(name, _)| is_named(&table.name, name));
            let owners: Vec<_> = owners.map(|(_, owner)| owner.as_bytes()).collect();
            if owners.is_empty() {
                continue;
            }
            let owner_field = *table.key.first().context("a table has no key")?;
            // COPY's text format escapes every tab and line break within a field, and no owner's name needs an escape.
            let mut rows = BufWriter::new(File::create(beside("rows"))?);
            for line in BufReader::new(File::open(self.path.join(&table.file))?).split(b'\n') {
                let line = line?;
                if line.split(|&byte| byte == b'\t').nth(owner_field).is_some_and(|owner| owners.contains(&owner)) {
                    rows.write_all(&line)?;
                    rows.write_all(b"\n")?;
                }
            }
            rows.flush()?;
            let (name, columns) = (&table.name, table.columns.join(", "));
            let job = Job {
                statement: format!("SET {USE_UNACCEPTED_ROWS} = on; COPY {name} ({columns}) FROM STDIN"),
                file: File::open(beside("rows"))?,
                format: Format::Text,
                header: false,
                owner_field,
                connections: 2,
                column_types: Some(parts.column_types),
            };
            std::fs::remove_file(beside("rows"))?;
            let count =
                send_file(job, &endpoints, &topology, &progress).with_context(|| format!("cannot load {name}"))?;
            say!("Loaded {count} rows of {name} from the backup.");
        }
        Ok(())
    }
}

/// A backup has names as SQL quotes them, and the catalog has them bare.
fn is_named(quoted: &str, bare: &str) -> bool {
    let unquoted = Vec::from_iter(quoted.split("\"\"").map(|part| part.replace('"', ""))).join("\"");
    unquoted == bare || unquoted.strip_prefix("public.") == Some(bare)
}
