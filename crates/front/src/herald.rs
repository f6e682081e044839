//! Wakes a node's listeners when it has new [notifications](tidemark_sql::notifications).
//!
//! A node has hundreds of views a second. So one task looks at them, and only while somebody is listening.

use std::sync::Arc;
use std::time::Duration;

use tidemark_sql::notifications::last_number;
use tokio::sync::{Notify, watch};

use crate::shared::Front;

/// After a look that has found nothing new. A look takes some tens of microseconds.
const PAUSE: Duration = Duration::from_millis(3);

#[derive(Default)]
pub struct Herald {
    /// The last number that the node has.
    last: watch::Sender<u64>,
    has_listener: Notify,
}

impl Herald {
    /// Completes once the node has a notification after this number.
    pub async fn passes(&self, heard: u64) {
        let mut last = self.last.subscribe();
        self.has_listener.notify_one();
        // The sender is this herald's own, and so outlives the wait.
        drop(last.wait_for(|&last| last > heard).await);
    }
}

/// Never returns.
pub async fn wake_listeners(front: Arc<Front>) {
    let (herald, mut views) = (&front.herald, front.backend.views().clone());
    loop {
        views.mark_unchanged();
        let number = front.backend.read_newest(last_number).and_then(|(number, _)| number);
        if !number.is_some_and(|new| herald.last.send_if_modified(|last| std::mem::replace(last, new) != new)) {
            tokio::time::sleep(PAUSE).await;
        }
        if views.changed().await.is_err() {
            std::future::pending::<()>().await;
        }
        if herald.last.receiver_count() == 0 {
            herald.has_listener.notified().await;
        }
    }
}
