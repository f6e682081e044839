//! The store of objects behind a URL, with calls that block. Every object passes through [`crate::sealing`].

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures_util::TryStreamExt;
use futures_util::stream::BoxStream;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, RetryConfig};
use tidemark_base::encoding::{self, Decodable, Encodable};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::sealing::{DAMAGED, Key, seal, unseal};

/// Any of these sets, if whole, says where S3's credentials come from. Without one, the client would call a cloud's metadata address unasked.
const CREDENTIALS: [&[&str]; 5] = [
    &["AWS_ACCESS_KEY_ID"],
    &["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"],
    &["AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"],
    &["AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"],
    &["AWS_METADATA_ENDPOINT"],
];

/// How long a store may give no sign of life.
const STALL: Duration = Duration::from_secs(30);

/// Reads of rows share the link, many at once, so one from a folder may take so many times as long.
const READ_STALLS: u32 = 20;
/// A store is silent while an object is sent to it, so each so many bytes allow for one more [`STALL`].
const SENT_BYTES_PER_STALL: usize = 512 << 10;
const ABANDONED_AFTER: Duration = Duration::from_secs(3600);
const MISSING: &str = "it is missing";

/// Make, use and drop it outside any runtime.
pub struct Bucket {
    url: String,
    folder: Option<String>,
    store: Arc<dyn ObjectStore>,
    /// The same, but the library never takes it for stalled.
    unhurried: Arc<dyn ObjectStore>,
    key: Option<Key>,
    /// For each answer. The library limits the time only of those from S3.
    patience: Duration,
    runtime: Handle,
    /// Taken by `drop`.
    threads: Option<Runtime>,
}

impl Drop for Bucket {
    /// Does not wait for a call that hangs in a dead mount.
    fn drop(&mut self) {
        self.threads.take().expect("it is dropped once").shutdown_background();
    }
}

impl Bucket {
    /// Makes a folder that is missing, for its owner alone.
    pub fn create(url: &str, key_file: Option<PathBuf>) -> anyhow::Result<Self> {
        if let Some(folder) = folder_of(url) {
            use std::os::unix::fs::DirBuilderExt;
            let made = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder);
            made.with_context(|| format!("cannot make the folder {folder}"))?;
        }
        Self::open(url, key_file)
    }

    pub fn open(url: &str, key_file: Option<PathBuf>) -> anyhow::Result<Self> {
        let folder = folder_of(url);
        let (store, unhurried): (Arc<dyn ObjectStore>, Arc<dyn ObjectStore>) = match url.split_once("://") {
            _ if let Some(folder) = &folder => {
                ensure!(std::path::Path::new(folder).is_dir(), "there is no folder {folder}");
                let store =
                    Arc::new(LocalFileSystem::new_with_prefix(folder)?.with_fsync(true).with_automatic_cleanup(true));
                (store.clone(), store)
            }
            Some(("s3", rest)) => {
                ensure!(
                    CREDENTIALS.iter().any(|set| set.iter().all(|name| std::env::var_os(name).is_some())),
                    "{url} needs credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
                );
                // It fails only if that has been done.
                #[allow(deprecated, reason = "ring is the one provider that we build")]
                let _ = tokio_rustls::rustls::crypto::ring::default_provider().install_default();
                let (bucket, folder) = rest.split_once('/').unwrap_or((rest, ""));
                let retry = RetryConfig { max_retries: 4, retry_timeout: STALL * 2, ..Default::default() };
                let unhurried = AmazonS3Builder::from_env()
                    // This limit runs to a body's last byte, however steadily that comes.
                    .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1h")
                    .with_bucket_name(bucket)
                    // The library panics if the answer to a bulk deletion names a key that it did not send.
                    .with_disable_bulk_delete(true)
                    .with_retry(retry);
                let silence = AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout);
                let usual = unhurried.clone().with_config(silence, format!("{}s", STALL.as_secs()));
                let build =
                    |it: AmazonS3Builder| anyhow::Ok(Arc::new(PrefixStore::new(it.build()?, Path::parse(folder)?)));
                (build(usual)?, build(unhurried)?)
            }
            _ => bail!("{url} is no place for backups; write file:///var/backups or s3://bucket/folder"),
        };
        let key = key_file.as_deref().map(Key::read).transpose()?;
        let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("backup-io").enable_all().build()?;
        Ok(Self {
            url: url.trim_end_matches('/').into(),
            folder,
            store,
            unhurried,
            key,
            patience: if url.starts_with("file:") { STALL } else { Duration::MAX },
            runtime: runtime.handle().clone(),
            threads: Some(runtime),
        })
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    /// For an operator to compare.
    pub(crate) fn place(&self) -> String {
        let key = self.key.as_ref().map_or("no key".into(), |key| format!("key {}", key.fingerprint()));
        format!("{} with {key}", self.url)
    }

    /// The ids of the clusters that have saved here.
    pub fn histories(&self) -> anyhow::Result<Vec<String>> {
        Ok(self.folders_in("")?.iter().filter_map(|it| Some(it.strip_prefix("cluster-")?.to_owned())).collect())
    }

    pub(crate) fn folders_in(&self, folder: &str) -> anyhow::Result<Vec<String>> {
        let listed = self.call(self.store.list_with_delimiter(Some(&Path::parse(folder)?)));
        let folders = listed.with_context(|| format!("cannot list {}", self.url))?.common_prefixes;
        Ok(folders.iter().filter_map(|it| Some(it.filename()?.to_owned())).collect())
    }

    /// The object appears whole or not at all, and is durable on return.
    pub(crate) fn put(&self, name: &str, contents: &[u8]) -> anyhow::Result<()> {
        let sealed = seal(self.key.as_ref(), name, contents);
        let put = match u32::try_from(sealed.len() / SENT_BYTES_PER_STALL)? {
            0 => self.call(self.store.put(&Path::parse(name)?, sealed.into())),
            more => {
                self.wait(STALL * (1 + more), self.unhurried.put(&Path::parse(name)?, sealed.into())).and_then(|it| it)
            }
        };
        put.map(drop).with_context(|| format!("cannot write {}/{name}", self.url))
    }

    pub(crate) fn put_value(&self, name: &str, value: &impl Encodable) -> anyhow::Result<()> {
        self.put(name, &encoding::encode(value))
    }

    pub(crate) fn value<T: Decodable>(&self, name: &str) -> anyhow::Result<T> {
        let contents = self.get_each([name.to_owned()], 1).next().expect("one was asked for")?;
        encoding::decode_sharing(&contents).with_context(|| self.cannot_read(name))
    }

    /// `None` if it is missing or damaged.
    pub(crate) fn value_if_sound<T: Decodable>(&self, name: &str) -> anyhow::Result<Option<T>> {
        let sealed = match self.call(fetch(self.store.clone(), name.into())) {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            fetched => fetched.with_context(|| self.cannot_read(name))?,
        };
        match unseal(self.key.as_ref(), name, &sealed) {
            Err(error) if error.to_string() == DAMAGED => Ok(None),
            opened => Ok(Some(encoding::decode(&opened.with_context(|| self.cannot_read(name))?)?)),
        }
    }

    /// The contents, in order. Up to `ahead` objects are on their way at once.
    pub(crate) fn get_each(
        &self,
        names: impl IntoIterator<Item = String>,
        ahead: usize,
    ) -> impl Iterator<Item = anyhow::Result<Bytes>> {
        let (mut names, mut coming) = (names.into_iter(), VecDeque::new());
        std::iter::from_fn(move || {
            let start = |name: String| (self.runtime.spawn(fetch(self.store.clone(), name.clone())), name);
            coming.extend(names.by_ref().take(ahead - coming.len()).map(start));
            let (task, name) = coming.pop_front()?;
            let finish = || match self.wait(self.patience.saturating_mul(READ_STALLS), task)?? {
                Err(object_store::Error::NotFound { .. }) => bail!(MISSING),
                sealed => unseal(self.key.as_ref(), &name, &sealed?),
            };
            Some(finish().with_context(|| self.cannot_read(&name)))
        })
    }

    /// The names under `folder`, at any depth, that sort after `after`. They are sorted.
    pub(crate) fn list(&self, folder: &str, after: &str) -> anyhow::Result<Vec<String>> {
        let mut names = Vec::new();
        self.each_name(folder, after, |name| names.push(name))?;
        names.sort();
        Ok(names)
    }

    /// The same, in no order.
    pub(crate) fn each_name(&self, folder: &str, after: &str, mut found: impl FnMut(String)) -> anyhow::Result<()> {
        let (prefix, after) = (Path::parse(folder)?, Path::parse(after.max(folder))?);
        let listed = self.gather(|| self.store.list_with_offset(Some(&prefix), &after), |it| found(it.location.into()));
        listed.map(drop).with_context(|| format!("cannot list {}/{folder}", self.url))
    }

    pub(crate) fn has(&self, name: &str) -> anyhow::Result<bool> {
        match self.call(self.store.get(&Path::parse(name)?)) {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            found => found.map(|_| true).with_context(|| self.cannot_read(name)),
        }
    }

    pub(crate) fn is_folder(&self) -> bool {
        self.folder.is_some()
    }

    fn call<T>(&self, request: impl Future<Output = object_store::Result<T>>) -> object_store::Result<T> {
        self.wait(self.patience, request)?
    }

    fn wait<T>(&self, limit: Duration, request: impl Future<Output = T>) -> object_store::Result<T> {
        let answer = self.runtime.block_on(async { tokio::time::timeout(limit, request).await });
        answer.map_err(|_| object_store::Error::Generic { store: "store", source: "it does not answer".into() })
    }

    /// Waits for as long as answers keep coming.
    fn gather<T, U>(
        &self,
        request: impl FnOnce() -> BoxStream<'static, object_store::Result<T>>,
        mut keep: impl FnMut(T) -> U,
    ) -> object_store::Result<Vec<U>> {
        // Outside the runtime, a folder would be read on this thread.
        let mut answers = self.runtime.block_on(async { request() });
        std::iter::from_fn(|| self.call(answers.try_next()).transpose()).map(|it| it.map(&mut keep)).collect()
    }

    pub(crate) fn delete(&self, names: Vec<String>) -> anyhow::Result<()> {
        let paths = futures_util::stream::iter(names.into_iter().map(|name| Ok(Path::parse(name)?)));
        let deleted = self.gather(|| self.store.delete_stream(Box::pin(paths)), drop);
        deleted.map(drop).with_context(|| format!("cannot delete from {}", self.url))
    }

    /// A node that dies while it writes to a folder leaves `NAME#1`, which no listing shows.
    pub(crate) fn delete_unfinished(&self, under: &str) -> std::io::Result<()> {
        let mut folders = Vec::from_iter(self.folder.iter().map(|it| PathBuf::from(it).join(under)));
        while let Some(folder) = folders.pop() {
            for entry in std::fs::read_dir(folder)?.flatten() {
                let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
                if entry.file_type()?.is_dir() {
                    folders.push(entry.path());
                } else if entry.file_name().to_string_lossy().contains('#') && age() > Some(ABANDONED_AFTER) {
                    std::fs::remove_file(entry.path())?;
                }
            }
        }
        Ok(())
    }

    fn cannot_read(&self, name: &str) -> String {
        format!("cannot read {}/{name}", self.url)
    }
}

/// Escapes are decoded, unless a folder has that very name: earlier releases saved to such a one.
fn folder_of(url: &str) -> Option<String> {
    let written = url.strip_prefix("file://").filter(|it| it.starts_with('/'))?;
    let is_escaped = written.contains('%') && !std::path::Path::new(written).is_dir();
    let decoded = Path::from_url_path(written).ok().filter(|_| is_escaped);
    Some(decoded.map_or_else(|| written.into(), |it| format!("/{it}")))
}

/// Whether an object could not be read because it is damaged or missing, so that no second try would help.
pub(crate) fn is_unsound(error: &anyhow::Error) -> bool {
    [DAMAGED, MISSING].contains(&error.root_cause().to_string().as_str())
}

async fn fetch(store: Arc<dyn ObjectStore>, name: String) -> object_store::Result<Bytes> {
    store.get(&Path::parse(name)?).await?.bytes().await
}

#[cfg(test)]
mod tests {
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    #[test]
    fn escapes_are_decoded_unless_a_folder_has_them_in_its_name() {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir(root.path().join("old%20one")).unwrap();
        for (written, meant) in [("my%20backups", "my backups"), ("old%20one", "old%20one"), ("a 100%", "a 100%")] {
            let bucket = Bucket::create(&format!("file://{}/{written}", root.path().display()), None).unwrap();
            bucket.put_value("one", &1u8).unwrap();
            assert!(root.path().join(meant).join("one").exists(), "{written}");
        }
    }

    #[test]
    fn a_folder_that_hangs_is_given_up_whatever_is_asked_of_it() {
        let folder = tempfile::tempdir().unwrap();
        let mut bucket = Bucket::open(&format!("file://{}", folder.path().display()), None).unwrap();
        bucket.put_value("cluster-a/one", &1u8).unwrap();
        let long = Duration::from_secs(600);
        let hanging = ThrottleConfig {
            wait_delete_per_call: long,
            wait_get_per_call: long,
            wait_list_per_call: long,
            wait_list_with_delimiter_per_call: long,
            ..Default::default()
        };
        bucket.store = Arc::new(ThrottledStore::new(bucket.store.clone(), hanging));
        bucket.patience = Duration::from_millis(5);
        for error in [
            bucket.histories().unwrap_err(),
            bucket.list("cluster-a", "").unwrap_err(),
            bucket.value::<u8>("cluster-a/one").unwrap_err(),
            bucket.delete(vec!["cluster-a/one".into()]).unwrap_err(),
        ] {
            assert!(format!("{error:#}").contains("it does not answer") && !is_unsound(&error), "{error:#}");
        }
    }
}
