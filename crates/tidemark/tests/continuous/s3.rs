//! Against a real S3-compatible server on loopback, which `./run test` installs.

use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command, Output, Stdio};

use crate::support::{Cluster, NOTES, eventually, up};
use crate::{files_in, now, resume};

struct Minio {
    folder: tempfile::TempDir,
    address: String,
    secret: String,
    process: Option<Child>,
}

impl Minio {
    fn start(&mut self) {
        std::fs::create_dir_all(self.folder.path().join("data/bucket")).unwrap();
        let mut command = Command::new("minio");
        command.args(["server", "data", "--address", &self.address]).current_dir(&self.folder).stdout(Stdio::null());
        command
            .env("HOME", self.folder.path())
            .env("MINIO_ROOT_USER", "tester")
            .env("MINIO_ROOT_PASSWORD", &self.secret);
        command.envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off"), ("MINIO_CI_CD", "on")]);
        self.process = Some(command.spawn().expect("minio is on the path; `./run test` installs it"));
        eventually(|| TcpStream::connect(&self.address).is_ok(), |&is_up| is_up);
    }

    fn stop(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }

    fn run(&self, cluster: &Cluster, words: &str) -> Result<(), String> {
        let mut command = cluster.command(words);
        command.env("AWS_ENDPOINT", format!("http://{}", self.address)).env("AWS_ALLOW_HTTP", "true");
        command
            .env("AWS_ACCESS_KEY_ID", "tester")
            .env("AWS_SECRET_ACCESS_KEY", &self.secret)
            .env("NO_PROXY", "127.0.0.1");
        let Output { status, stderr, .. } = command.output().unwrap();
        if status.success() { Ok(()) } else { Err(String::from_utf8(stderr).unwrap()) }
    }
}

impl Drop for Minio {
    fn drop(&mut self) {
        self.stop();
    }
}

#[test]
fn an_encrypted_backup_in_s3_outlasts_an_outage_of_the_store() {
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let random = || hex::encode(rand::random::<[u8; 32]>());
    let mut minio =
        Minio { folder: tempfile::tempdir().unwrap(), address, secret: random()[..32].into(), process: None };
    minio.start();
    let cluster = Cluster::new("", NOTES);
    ["key", "other"].iter().for_each(|name| cluster.write(name, &random()));
    let key = cluster.path("key").display().to_string();
    let section =
        format!("to = 's3://bucket/a/b'\nevery = '200ms'\nbase_every = '2s'\nkeep = '1h'\nkey_file = '{key}'");
    cluster.write("cluster.toml", &format!("[sites]\nA = 3\n[backup]\n{section}"));
    minio.run(&cluster, &up()).unwrap();
    cluster.await_rows("A", "INSERT INTO notes VALUES ('A', 1, 'confidential') ON CONFLICT DO NOTHING", "");
    let restore = |position: &str| format!("restore s3://bucket/a/b --key-file {key} --until {position}");
    let await_saved = |minio: &Minio, position: &str| {
        eventually(|| minio.run(&cluster, &format!("{} --check", restore(position))), Result::is_ok).unwrap()
    };
    await_saved(&minio, &now(&cluster, &["A"]));

    minio.stop();
    cluster.save_note("A", 2);
    let during = now(&cluster, &["A"]);
    cluster.save_note("A", 3);
    eventually(|| cluster.report("status"), |it| it.contains("The BACKUP of A is behind"));
    minio.start();
    await_saved(&minio, &now(&cluster, &["A"]));
    eventually(|| cluster.report("status"), |it| !it.contains("BACKUP"));

    let new = Cluster::new("", "");
    let refusal = |words: &str| minio.run(&cluster, &format!("restore s3://bucket/a/b --check {words}")).unwrap_err();
    assert!(refusal("").contains("it is encrypted"));
    assert!(refusal("--key-file other").contains("another key"));
    minio.run(&new, &format!("{} --no-start", restore(&during))).unwrap();
    resume(&new);
    new.await_notes("A", "A", &[1, 2]);
    let stored = Vec::from_iter(files_in(minio.folder.path()).iter().filter_map(|it| std::fs::read(it).ok()).flatten());
    let has = |word: &[u8]| stored.windows(word.len()).any(|it| it == word);
    assert!(has(b"TMAR") && !has(b"confidential"));
}
