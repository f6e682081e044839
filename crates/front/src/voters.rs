//! Keeps the sites that decide changes of the schema in step with the placement.
//!
//! Each change names the sites that decide the next. So once a site has left, a change must follow, even if nobody wants one.
//! `retire` makes it, but can be cut short, and so any node that may change the schema does too. That also mends a cluster that
//! an earlier release has grown. A site that joins now has its vote before it serves.

use std::sync::Arc;
use std::time::Duration;

use tidemark_executor::{Call, Input, Program, Statement};
use tokio::time::sleep;

use crate::Backend;

/// A change that changes nothing, and needs only a majority of the sites, as any change to roles does.
pub const RENEWAL_OF_VOTERS: &str = "DROP ROLE IF EXISTS \"tidemark: no role, but a renewal of the voters\"";

const LOOK_INTERVAL: Duration = Duration::from_millis(500);

/// Never returns.
pub async fn renew_voters(backend: Arc<dyn Backend>) {
    let is_due = || {
        let view = backend.view().filter(|view| view.plan().may_administer(view.site()))?;
        let placement = &view.plan().placement;
        (view.has_outdated_voters() && !placement.is_retired(view.site())).then(|| placement.index(view.site()))
    };
    loop {
        sleep(LOOK_INTERVAL).await;
        let Some(place) = is_due() else { continue };
        // They wait for different times, so that usually only one tries.
        sleep(LOOK_INTERVAL.mul_f64(place.min(20) as f64 + rand::random_range(0.0..1.0))).await;
        if is_due().is_some() {
            let call = Call::new(Statement::plain(RENEWAL_OF_VOTERS), Input::Parameters(Vec::new()));
            backend.run(&Program::of(call)).await;
        }
    }
}
