//! A folder for each site's terminals, with a role that can write rows there and nothing else.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::Context;
use tidemark_server::{AUTHORITY_FILE, Secrets, private_files};
use tidemark_sql::{NAME_BYTES_MAX, literal, quoted};

use crate::out_folder;
use crate::output::note;
use crate::survey::Roster;

/// Also writes the SQL that makes the roles, one file a site, in `out/roles`. A site keeps its password from run to run.
pub fn write(out: &Path, roster: &Roster, authorities: &str) -> anyhow::Result<()> {
    let file = out.join("authority/terminals.json");
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&file)?)?);
    let mut passwords: BTreeMap<String, String> =
        if file.exists() { read().with_context(|| file.display().to_string())? } else { BTreeMap::new() };
    for site in &roster.cluster.sites {
        passwords.entry(site.name.clone()).or_insert_with(|| Secrets::generate().client_password);
    }
    private_files::replace(&file, &serde_json::to_string_pretty(&passwords)?)?;

    out_folder::make_private(&out.join("roles"))?;
    let mut senders = Vec::new();
    for site in roster.cluster.sites.iter().map(|site| &site.name) {
        let (mut role, password) = (format!("terminal_{site}"), &passwords[site]);
        role.truncate(role.floor_char_boundary(NAME_BYTES_MAX));
        let mut sql = format!(
            "CREATE USER {0} PASSWORD {1} IN ROLE tidemark_writer;\nALTER ROLE {0} SET tidemark.sites = {2};\n",
            quoted(&role),
            literal(password),
            literal(site)
        );
        let destinations = roster.cluster.write_destinations(site);
        if !destinations.is_empty() {
            let sites = Vec::from_iter([site].into_iter().chain(destinations).map(String::as_str)).join(",");
            sql += "-- To let it write at the owners that accept writes from here. Its password then works at those sites too.\n";
            sql += &format!("-- ALTER ROLE {} SET tidemark.sites = {};\n", quoted(&role), literal(&sites));
            senders.push(site.as_str());
        }
        private_files::replace(&out.join("roles").join(format!("{site}.sql")), &sql)?;

        let secrets = Secrets { client_user: role, client_password: password.clone(), ..roster.secrets.clone() };
        let authority_file = Some(Path::new("tls").join(AUTHORITY_FILE));
        let dsn = Roster { secrets, authority_file, has_certificate: false, ..roster.clone() }.dsn(site);
        let folder = out.join("terminals").join(site);
        out_folder::make_private(&folder.join("tls"))?;
        private_files::replace(&folder.join("dsn"), &format!("{dsn}\n"))?;
        private_files::replace(&folder.join("tls").join(AUTHORITY_FILE), authorities)?;
    }
    if !senders.is_empty() {
        note!(
            "warning: [accepts_writes] lets {} send writes, but a terminal's role works only at its own site. \
             The files in `roles` have the line that widens it.",
            senders.join(", ")
        );
    }
    Ok(())
}
