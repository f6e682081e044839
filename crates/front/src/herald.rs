//! Follows the site's [notifications](tidemark_sql::notifications) for a node's [listeners](tidemark_session::Hearing).
//!
//! A node has hundreds of views a second. So one task looks at them, and only while somebody is listening.

use std::sync::Arc;
use std::time::Duration;

use tidemark_sql::notifications::hear;

use crate::shared::Front;

/// After a look that has found nothing new. A look takes some tens of microseconds.
const PAUSE: Duration = Duration::from_millis(3);

/// Never returns.
pub async fn wake_listeners(front: Arc<Front>) {
    let (hearing, mut views) = (&front.sessions.hearing, front.backend.views().clone());
    loop {
        let Some(after) = hearing.through() else {
            front.has_listener.notified().await;
            continue;
        };
        views.mark_unchanged();
        let heard = front.backend.read_newest(|access| hear(after, access)).map(|(heard, _)| heard);
        let (end, has_more) = heard.iter().flatten().next().map_or((after, false), |it| (it.end, it.has_more));
        heard.into_iter().for_each(|heard| hearing.extend(after, heard));
        if has_more {
            tokio::task::yield_now().await;
            continue;
        } else if end == after {
            tokio::time::sleep(PAUSE).await;
        }
        // A look that begins anew need not wait for a view.
        if hearing.through() >= Some(end) && views.changed().await.is_err() {
            std::future::pending::<()>().await;
        }
    }
}
