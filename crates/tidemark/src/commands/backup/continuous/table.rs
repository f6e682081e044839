//! `restore URL --table T --as NAME`: brings one table back beside the live one.

use std::fs::File;

use anyhow::{Context, bail, ensure};
use tidemark_archive::Bucket;
use tidemark_harness::Writer;
use tidemark_sql::setting::USE_UNACCEPTED_ROWS;
use tidemark_sql::{TableParts, qualified_name};
use tokio::runtime::Runtime;

use super::extract::{Wanted, extract};
use super::point::{Point, shown};
use crate::commands::backup::restore::{Cluster, schema};
use crate::commands::backup::schema::Destination;
use crate::commands::load::Progress;
use crate::local::Folder;
use crate::output::{note, say};

pub fn restore(bucket: &Bucket, point: &Point, (old, new): (&str, &str), folder: &Folder) -> anyhow::Result<()> {
    let (old, new) = (qualified_name(old)?, qualified_name(new)?);
    folder.roster()?;
    let (endpoints, topology) = (folder.endpoints()?, folder.topology()?);
    let scratch = folder.path.join(format!("restore-table-{}", std::process::id()));
    let work = || {
        let mut admin = Writer::new(endpoints.direct(&topology.admin_sites[0])?, 0);
        let types = schema(&Runtime::new()?, &mut admin)?.types();
        let mut manifest = extract(bucket, &point.choice, &Wanted::Table(&old, &types), &scratch)?;
        let mut table = manifest.tables.remove(0);
        for owner in &manifest.owners {
            ensure!(
                topology.owners().any(|it| it == owner),
                "{old} has rows of {owner}, which is no site or group here"
            );
        }
        let mut cluster = Cluster::new(endpoints, topology, Progress::open(&scratch.join("progress"), &new, folder)?)?;
        let parts = TableParts::of_copy(manifest.statement_of(&table)?, (&manifest.types(), &types), &new)?;
        table.name.clone_from(&new);
        cluster
            .define(&format!("{}; {}", parts.create, table.closing_statement(true)))?
            .with_context(|| format!("cannot make {new}"))?;
        let statement = format!("SET {USE_UNACCEPTED_ROWS} = on; {}", table.copy_statement());
        let loaded = cluster.load(&table, &parts, statement, File::open(scratch.join(&table.file))?, false);
        let loaded = loaded.with_context(|| format!("{new} has only some of the rows; drop it, and run this again"))?;
        cluster.define(&table.closing_statement(false))?.with_context(|| format!("cannot open {new} to writers"))?;
        match loaded.rejections() {
            Some(rejections) => bail!("{new} has all the other rows, but not these: {rejections}"),
            None => Ok(table.rows),
        }
    };
    let rows = work();
    let _ = std::fs::remove_dir_all(&scratch);
    say!("{new} has the {} rows that {old} had at {}.", rows?, shown(point.choice.position));
    for site in &point.choice.incomplete {
        note!("warning: it lacks what {site} wrote after its backup ended.");
    }
    Ok(())
}
