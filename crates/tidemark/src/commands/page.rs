//! `tidemark page`

use std::net::SocketAddr;

use anyhow::{Context, ensure};
use tidemark_server::Secrets;
use tokio::net::TcpListener;

use crate::local::Folder;
use crate::output::{note, say};
use crate::page::{Access, open_in_browser, serve};
use crate::watched::{Watched, WatchedArguments};

const KEY_VARIABLE: &str = "TIDEMARK_PAGE_KEY";

#[derive(clap::Args)]
#[command(after_help = "Prints the page's address, which ends with the key that logs in. Set TIDEMARK_PAGE_KEY to \
                        choose the key; otherwise it is random.")]
pub struct Arguments {
    #[command(flatten)]
    watched: WatchedArguments,

    /// Where to listen. Port 0 is any free port
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:0")]
    listen: SocketAddr,

    /// A host name by which browsers may reach the page, besides localhost and IP addresses
    #[arg(long = "host", value_name = "NAME")]
    hosts: Vec<String>,

    /// Listen beyond loopback, although the key and the page are not encrypted
    #[arg(long)]
    allow_unencrypted_network: bool,

    /// Open the page in a browser, if there is a desktop
    #[arg(long, conflicts_with = "cluster")]
    open: bool,

    /// Marks a page that `down` stops.
    #[arg(long, hide = true)]
    until_down: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Watched { roster, folder } = arguments.watched.read()?;
    ensure!(
        arguments.listen.ip().is_loopback() || arguments.allow_unencrypted_network,
        "the page is not encrypted; reach it on loopback through `ssh -L` or a TLS proxy, or give \
         --allow-unencrypted-network"
    );
    let key = std::env::var(KEY_VARIABLE).unwrap_or_else(|_| Secrets::generate().admin_token[..32].into());
    let access = Access::new(key.clone(), arguments.hosts).context(KEY_VARIABLE)?;
    let listener = TcpListener::bind(arguments.listen).await;
    let listener = listener.with_context(|| format!("cannot listen on {}; give another --listen", arguments.listen))?;
    // A browser sends the part after `#` to nobody.
    let address = format!("http://{}/#key={key}", listener.local_addr()?);
    say!("{address}");
    if let Some(Err(error)) = folder.as_ref().filter(|_| arguments.open).map(|folder| open_in_browser(folder, &address))
    {
        note!("warning: cannot open a browser: {error:#}");
    }
    let is_deployed = folder.as_ref().map(Folder::state).transpose()?.is_some_and(|state| state.is_deployed);
    serve(listener, access, roster, folder.filter(|_| !is_deployed)).await
}
