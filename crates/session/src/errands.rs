//! Lists and signals the site's connections, for a statement that has asked. See [`tidemark_sql::activity`].

use tidemark_sql::activity::{Errand, ErrandsDone, Listed};
use tidemark_value::Result;

use crate::job::TimeLimit;
use crate::memory::Reserve;
use crate::runner::Runner;
use crate::{Cancelled, Host, errors};

impl<H: Host> Runner<H> {
    pub async fn run_errand(&mut self, errand: Errand, done: &mut ErrandsDone, limit: &mut TimeLimit) -> Result<()> {
        match errand {
            Errand::List(topic) => {
                let listing = self.host.list(topic).await.map_err(|Cancelled| errors::cancelled())?;
                self.listings.grow(listing.footprint())?;
                done.listings.insert(topic, Listed(listing));
            }
            Errand::Send(signals) => {
                self.host.signal(&signals).await?;
                done.sent.extend(signals);
            }
        }
        limit.restart_defaults(self.host.now());
        // It may have signalled itself.
        if self.host.take_cancel_request() {
            return Err(errors::cancelled());
        }
        if limit.has_timed_out(self.host.now()) { Err(errors::timed_out()) } else { Ok(()) }
    }
}
