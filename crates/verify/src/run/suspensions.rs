//! Asks each node by itself whom its site has suspended. `tidemark status` waits for all nodes, so it can miss a whole fault.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;

use super::Run;
use super::session::Session;
use crate::record::{Event, NodeIndex, Suspension};

const INTERVAL: Duration = Duration::from_millis(150);

/// Never ends, unless the record cannot be written.
pub async fn note_suspensions(run: Arc<Run>, node: NodeIndex) -> Result<()> {
    let (mut session, site) = (Session::new(&run, node), run.layout.nodes[node].site);
    loop {
        tokio::time::sleep(INTERVAL).await;
        if session.connect().await.is_err() {
            continue;
        }
        let asked = run.now();
        let Ok(answer) = session.query("SELECT string_agg(suspended, ',') FROM tidemark.copies").await else {
            continue;
        };
        let names = answer.outcomes.first().and_then(|it| it.value()).unwrap_or_default();
        for (peer, name) in run.layout.sites.iter().enumerate() {
            if names.split([',', ' ']).any(|it| it == name) {
                run.record(&Event::Suspension(Suspension { site, peer, seen: asked..run.now() }))?;
            }
        }
    }
}
