//! Makes this site's [surveys](Survey) of older foreign keys, in the background.
//!
//! Other sites' deletes need a finding, so it is kept until it has been told.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_executor::Input;
use tidemark_sql::{Survey, SurveyFinding};
use tokio::sync::oneshot;

use crate::Backend;
use crate::looks::{UnsureKeys, next_look};
use crate::upkeep::Chore;

const LOOK_INTERVAL: Duration = Duration::from_millis(500);

/// Never returns.
pub async fn survey_foreign_keys(backend: Arc<dyn Backend>) {
    let (mut findings, mut keys) = (BTreeMap::new(), UnsureKeys::default());
    let mut upkeep = Chore::new("tell the other sites of older foreign keys");
    loop {
        next_look(LOOK_INTERVAL).await;
        let due = if keys.are_any(&backend) { backend.list(Survey::due) } else { Vec::new() };
        findings.retain(|survey, _| due.contains(survey));
        let new = Vec::from_iter(due.into_iter().filter(|survey| !findings.contains_key(survey)));
        for survey in new {
            findings.extend(make(backend.clone(), survey.clone()).await.map(|found| (survey, found)));
        }
        if !findings.is_empty() {
            let input = Input::Findings(findings.clone().into_iter().collect());
            upkeep.run(input, &*backend).await;
        }
    }
}

/// It takes one snapshot, so that no row can move past it, and a thread of its own, so that it holds up no stop of the node.
async fn make(backend: Arc<dyn Backend>, survey: Survey) -> Option<SurveyFinding> {
    let (sender, receiver) = oneshot::channel();
    let read = move || sender.send(backend.read_newest(|access| survey.make(access)));
    std::thread::Builder::new().name("survey".into()).spawn(read).ok()?;
    receiver.await.ok()??.0
}
