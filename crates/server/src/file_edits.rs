//! Refuses an edited cluster file that would have no effect.
//!
//! A node takes its settings and addresses from its file only while the file has the number of the last change of placement.
//! An older file is passed over, so that nodes need no new one after `tidemark apply`. But an operator who edits such a file,
//! or deploys it anew, expects the edit to count. A file that the node has started with before is never refused.

use std::path::Path;

use anyhow::ensure;
use ring::digest;
use tidemark_base::{Plan, encoding};
use tidemark_core::Node;

use crate::private_files;

/// In the data folder: the number and the [`terms`] of the file that the node was last started with.
const LAST_FILE: &str = "cluster-file.digest";
/// Beside it: a digest of that file's text. Unlike its terms, that is the same in every release.
const LAST_TEXT: &str = "cluster-text.digest";

/// `node` has just been started with `file`, which was read from `source`.
pub fn check_and_note(file: &Plan, source: &Path, node: &Node, data_dir: &Path) -> anyhow::Result<()> {
    let (number, path) = (file.placement.spec().number, data_dir.join(LAST_FILE));
    let (last, now) = (std::fs::read_to_string(&path).unwrap_or_default(), format!("{number} {}\n", terms(file)));
    let text_path = data_dir.join(LAST_TEXT);
    let (last_text, text) = (std::fs::read_to_string(&text_path).ok(), hex_digest(&std::fs::read(source)?));
    if last == now && last_text.as_ref() == Some(&text) {
        return Ok(());
    }
    let has_same_number = last.starts_with(&format!("{number} "));
    // A release that noted no text may have encoded the same terms otherwise, so its digest is no proof of an edit.
    let is_edited = last != now && last_text.map_or(!has_same_number, |last_text| last_text != text);
    if let Some(aim) = node.plan_aimed_at().filter(|aim| is_edited && aim.placement.number > number) {
        let applied = Vec::from_iter(node.plans_numbered(number)?.iter().map(|plan| terms(&plan.to_plan())));
        let is_known_number = !applied.is_empty() || has_same_number;
        ensure!(
            !is_known_number || applied.contains(&terms(file)) || terms(&aim.to_plan()) == terms(file),
            "the cluster file has been given other settings or addresses, but they would be ignored: it is of placement \
             {number}, and the cluster has gone on to {}. Make the change with `tidemark apply`, or in the \
             resolved-cluster.toml of the operator's folder from which that was last run",
            aim.placement.number
        );
    }
    // A full disk must not keep the node from starting.
    if let Err(error) = private_files::replace(&path, &now).and_then(|()| private_files::replace(&text_path, &text)) {
        tracing::warn!("cannot note which cluster file the node has started with: {error:#}");
    }
    Ok(())
}

/// A digest of the settings and addresses.
fn terms(plan: &Plan) -> String {
    hex_digest(&encoding::encode(&(&plan.settings, &plan.addresses)))
}

fn hex_digest(bytes: &[u8]) -> String {
    let digest = digest::digest(&digest::SHA256, bytes);
    digest.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}
