//! A folder is opened only by its own node, and only once at a time.

use std::path::Path;

use tidemark_core::{Log, LogWrite, Part, RecoveryState};
use tidemark_store::{DataFolder, Identity, OpenError};

use crate::support::*;

/// Why both opening and setting aside are refused. Neither may change anything.
fn refusal(path: &Path, identity: &Identity) -> String {
    let before = read_files(path);
    assert!(matches!(DataFolder::set_aside(path, identity, Part::Everything), Err(OpenError::Refused { .. })));
    let Err(OpenError::Refused { reason, .. }) = DataFolder::open(path, identity, MEMORY_BYTES) else { panic!() };
    assert!(read_files(path) == before);
    reason
}

#[test]
fn a_folder_is_locked_while_any_handle_lives() {
    let path = tempfile::tempdir().unwrap();
    let path = path.path().join("made/on/demand");
    let store = open(&path).store();
    assert!(matches!(try_open(&path), Err(OpenError::InUse(_))));
    assert!(matches!(DataFolder::set_aside(&path, &identity(), Part::Everything), Err(OpenError::InUse(_))));
    drop(store);
    open(&path);
}

#[test]
fn the_folder_of_another_node_or_placement_is_refused() {
    let path = tempfile::tempdir().unwrap();
    open(path.path());
    let reason = refusal(path.path(), &Identity { node: "SGSIN-2".into(), ..identity() });
    assert!(reason.starts_with("belongs to node SGSIN-1, not SGSIN-2"), "{reason}");
    let mut other = identity();
    other.placement.sites[1].1 = 5;
    other.placement.groups.insert("pool".into(), ["SGSIN".into()].into());
    let reason = refusal(path.path(), &other);
    let expected = r#"groups.pool was absent and is now {"SGSIN"}; site NLRTM was 3 nodes and is now 5 nodes"#;
    assert!(reason.contains(expected), "{reason}");
}

/// The identity file is the one that commit 6632af8 wrote for a site of one node. Nothing else may even be read.
#[test]
fn a_folder_of_an_earlier_release_is_refused_with_advice_and_left_as_it_is() {
    let files = [
        ("tidemark-identity".into(), include_bytes!("identity-6632af8").to_vec()),
        ("raft-log/000000000001.segment".into(), vec![1; 8192]),
        ("store-1/CURRENT".into(), b"MANIFEST-000012\n".to_vec()),
    ];
    let reason = refusal(write_files(&files.into()).path(), &Identity { node: "A-1".into(), ..identity() });
    assert!(reason.starts_with("has data in format 2, from an earlier release"), "{reason}");
    assert!(reason.contains("`tidemark backup`") && reason.contains("`tidemark restore`"), "{reason}");
}

#[test]
fn an_unrelated_folder_is_refused() {
    let path = write_files(&[("thesis.tex".into(), vec![1]), ("store-1/receipt".into(), vec![2])].into());
    assert!(refusal(path.path(), &identity()).contains("thesis.tex"));
}

#[test]
fn a_condemned_folder_is_corrupt_until_it_is_set_aside() {
    let path = tempfile::tempdir().unwrap();
    let folder = open(path.path());
    assert!(folder.free_bytes().unwrap() > 0);
    folder.store().write(&numbered_batch(1)).unwrap();
    folder.condemn("a bad block").unwrap();
    drop(folder);
    std::fs::write(path.path().join("notes"), "an operator's").unwrap();
    assert!(try_open(path.path()).is_err_and(|error| error.is_corrupt() && error.to_string().contains("a bad block")));
    DataFolder::set_aside(path.path(), &identity(), Part::Everything).unwrap();
    assert_eq!(check_numbered(&open(path.path())), Ok((0, 0)));
    assert!(path.path().join("notes").exists());
}

#[test]
fn a_creation_that_was_cut_short_is_finished_by_the_next_open() {
    let path = tempfile::tempdir().unwrap();
    open(path.path()).store().write(&numbered_batch(1)).unwrap();
    std::fs::write(path.path().join("tidemark-unfinished"), "").unwrap();
    assert_eq!(check_numbered(&open(path.path())), Ok((0, 0)));
}

#[test]
fn all_damaged_data_is_kept_whole_even_over_a_crash() {
    let path = tempfile::tempdir().unwrap();
    let path = path.path();
    let mut generations = Vec::new();
    for round in 1..=3 {
        let folder = open(path);
        assert_eq!(check_numbered(&folder), Ok((0, 0)));
        assert_eq!(folder.set_aside_folders(Part::Everything).unwrap().len() as u64, round - 1);
        (1..=round).for_each(|index| folder.log().write(&[numbered_entry(index)]).unwrap());
        drop(folder);
        generations.push(read_files(&path.join("raft-log")));
        // As if a crash had come between two moves.
        std::fs::create_dir(path.join("damaged.tmp")).unwrap();
        std::fs::rename(path.join("store-1"), path.join("damaged.tmp/store-1")).unwrap();
        assert!(try_open(path).is_err_and(|error| error.is_corrupt()));
        DataFolder::set_aside(path, &identity(), Part::Everything).unwrap();
    }
    assert_eq!(path.read_dir().unwrap().count(), 3);
    for (round, log) in (1..).zip(generations) {
        assert!(read_files(&path.join(format!("damaged-{round}/raft-log"))) == log);
        assert_eq!(check_numbered(&open(&path.join(format!("damaged-{round}")))), Ok((0, round)));
    }

    let folder = open(path);
    drop(folder.discard_set_aside(Part::Everything).unwrap());
    assert_eq!(folder.set_aside_folders(Part::Everything).unwrap().len(), 0);
}

#[test]
fn a_store_is_set_aside_without_the_log_whether_or_not_it_is_open() {
    let path = tempfile::tempdir().unwrap();
    let path = path.path();
    let folder = open(path);
    folder.log().write(&[numbered_entry(1)]).unwrap();
    folder.store().write(&numbered_batch(1)).unwrap();
    folder.store().flush().unwrap();
    folder.replace_damaged_store().unwrap();
    assert_eq!(check_numbered(&folder), Ok((0, 1)));
    drop(folder);

    std::fs::write(path.join("store-2/CURRENT"), "rubbish").unwrap();
    assert!(matches!(try_open(path), Err(error @ OpenError::Store(_)) if error.is_corrupt()));
    DataFolder::set_aside(path, &identity(), Part::Store).unwrap();
    let folder = open(path);
    assert_eq!(check_numbered(&folder), Ok((0, 1)));
    assert_eq!(folder.set_aside_folders(Part::Store).unwrap().len(), 2);
    drop(folder);

    // What an operator does to put one back.
    std::fs::rename(path.join("damaged-store-1"), path.join("store-4")).unwrap();
    assert_eq!(check_numbered(&open(path)), Ok((1, 1)));
}

#[test]
fn a_site_keeps_its_number_of_nodes_whatever_the_placements_number() {
    let path = tempfile::tempdir().unwrap();
    open(path.path());
    let mut later = identity();
    later.placement.number = 1;
    DataFolder::open(path.path(), &later, MEMORY_BYTES).unwrap();
    later.placement.sites[0].1 = 1;
    assert!(refusal(path.path(), &later).starts_with("was made for a site of 3 nodes, and the cluster file lists 1"));
}

#[test]
fn another_clusters_folder_is_foreign_and_shows_nothing_once_it_is_set_aside() {
    let path = tempfile::tempdir().unwrap();
    let path = path.path();
    open(path).log().write(&[numbered_entry(1)]).unwrap();
    assert!(refusal(path, &Identity { cluster: None, ..identity() }).contains("names none"));
    let (other, before) = (Identity { cluster: Some("other".into()), ..identity() }, read_files(path));
    assert!(DataFolder::open(path, &other, MEMORY_BYTES).is_err_and(|error| error.is_foreign()));
    assert!(read_files(path) == before);
    DataFolder::set_aside(path, &other, Part::Everything).unwrap();
    let lost = DataFolder::open(path, &other, MEMORY_BYTES).unwrap().lost_logs().unwrap();
    assert_eq!(lost, [tidemark_core::LostLog { is_foreign: true, ..Default::default() }]);
}

#[test]
fn a_folder_in_format_6_is_refused_and_left_as_it_is() {
    let json = r#"{"format": 6, "identity": {"node": "SGSIN-1"}}"#;
    let text = format!("{json}\ncrc32 {:08x}\n", crc32fast::hash(json.as_bytes()));
    let path = write_files(&[("tidemark-identity".into(), text.into_bytes())].into());
    assert!(refusal(path.path(), &identity()).starts_with("has data in format 6, from an earlier release"));
    assert!(DataFolder::check_identity(path.path(), &identity()).is_err());
}

#[test]
fn a_folder_in_format_7_becomes_one_in_format_12_wherever_the_first_try_was_killed() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("tidemark-identity");
    open(folder.path());
    let raised = std::fs::read_to_string(&file).unwrap();
    assert!(raised.contains(r#""format": 12"#));
    let in_format = |format: u32| {
        let json =
            raised.rsplit_once("\ncrc32").unwrap().0.replace(r#""format": 12"#, &format!(r#""format": {format}"#));
        format!("{json}\ncrc32 {:08x}\n", crc32fast::hash(json.as_bytes()))
    };
    for draft in [None, Some(""), Some(&raised[..20]), Some(&raised[..])] {
        std::fs::write(&file, in_format(7)).unwrap();
        draft.into_iter().for_each(|draft| std::fs::write(folder.path().join("scratch-0"), draft).unwrap());
        open(folder.path());
        assert_eq!(std::fs::read_to_string(&file).unwrap(), raised);
        assert!(!folder.path().join("scratch-0").exists());
    }
    std::fs::write(&file, in_format(14)).unwrap();
    assert!(refusal(folder.path(), &identity()).starts_with("has data in format 14, from a later release"));
}

#[test]
fn a_withdrawn_stop_stays_so_although_a_later_write_names_its_keeper() {
    let path = tempfile::tempdir().unwrap();
    let stop = |number: u8| {
        let process = minicbor::decode(&[number]).unwrap();
        let recovery = RecoveryState { keeper: Some((1, process)), stopped: [Some(process); 3], ..Default::default() };
        [LogWrite { recovery: Some(recovery), ..LogWrite::default() }]
    };
    let has_keeper = || open(path.path()).log().state().unwrap().recovery.keeper.is_some();
    open(path.path()).log().write(&stop(1)).unwrap();
    assert!(has_keeper() && has_keeper());

    let folder = open(path.path());
    folder.withdraw_stop().unwrap();
    folder.log().write(&stop(1)).unwrap();
    drop(folder);
    assert!(!has_keeper());
    open(path.path()).log().write(&stop(2)).unwrap();
    assert!(has_keeper());
}
