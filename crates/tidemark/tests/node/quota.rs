//! A disk quota, met inside RocksDB on real files. RocksDB treats it differently from a disk that is full.

use std::fs;
use std::process::Command;

use crate::site::Site;

#[tokio::test]
async fn a_node_reads_while_its_quota_is_exceeded_and_writes_again_once_there_is_room() {
    let mut site = Site::new(1);
    let [library, flag] = ["quota.so", "quota-exceeded"].map(|name| site.data_dir(0).with_file_name(name));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/node/quota.c");
    assert!(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().unwrap().success());
    site.preloaded_library = Some(library);
    site.start(0, &["--log-kept-mib", "1"]);
    site.write(0, "CREATE TABLE items (owner text, id integer, body text, PRIMARY KEY (owner, id))").await;
    site.insert(0, 0..5, 10).await;
    assert_eq!(site.count(0).await, 5);

    fs::write(&flag, "").unwrap();
    // Large enough to call for a flush.
    site.insert(0, 5..6, 200_000).await;
    site.status_when(0, |status| status.disk.full).await;
    assert_eq!(site.query(0, "SELECT count(*) FROM items WHERE id < 5").await.unwrap().unwrap(), "5");

    fs::remove_file(&flag).unwrap();
    site.insert(0, 6..10, 10).await;
    assert_eq!(site.count(0).await, 10);
}
