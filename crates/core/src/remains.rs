//! What to say about a site that may have to be retired.

/// What to tell an operator who may have lost all of one site's data. Restoring a backup would take every other site back as well.
pub fn advice_on_lost_disks(site: &str) -> String {
    format!(
        "If the data of {site} is gone for good, stop its nodes and run `tidemark retire {site} --heir SITE --lost --backup DIR`, \
         which keeps all that the other sites have written"
    )
}
