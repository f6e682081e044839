//! The store of objects behind a URL, with calls that block. Every object passes through [`crate::sealing`].

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures_util::TryStreamExt;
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

/// Make, use and drop it outside any runtime.
pub struct Bucket {
    url: String,
    store: Arc<dyn ObjectStore>,
    key: Option<Key>,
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
        if let Some(folder) = url.strip_prefix("file://") {
            use std::os::unix::fs::DirBuilderExt;
            let made = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(folder);
            made.with_context(|| format!("cannot make the folder {folder}"))?;
        }
        Self::open(url, key_file)
    }

    pub fn open(url: &str, key_file: Option<PathBuf>) -> anyhow::Result<Self> {
        let store: Arc<dyn ObjectStore> = match url.split_once("://") {
            Some(("file", folder)) if folder.starts_with('/') => {
                ensure!(std::path::Path::new(folder).is_dir(), "there is no folder {folder}");
                Arc::new(LocalFileSystem::new_with_prefix(folder)?.with_fsync(true).with_automatic_cleanup(true))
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
                let store = AmazonS3Builder::from_env()
                    // The first limit runs to a body's last byte, however steadily that comes.
                    .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1h")
                    .with_config(
                        AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout),
                        format!("{}s", STALL.as_secs()),
                    )
                    .with_bucket_name(bucket)
                    .with_retry(retry)
                    .build()?;
                Arc::new(PrefixStore::new(store, Path::parse(folder)?))
            }
            _ => bail!("{url} is no place for backups; write file:///var/backups or s3://bucket/folder"),
        };
        let key = key_file.as_deref().map(Key::read).transpose()?;
        let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("backup-io").enable_all().build()?;
        Ok(Self {
            url: url.trim_end_matches('/').into(),
            store,
            key,
            runtime: runtime.handle().clone(),
            threads: Some(runtime),
        })
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    /// The ids of the clusters that have saved here.
    pub fn histories(&self) -> anyhow::Result<Vec<String>> {
        let listed = self.runtime.block_on(self.store.list_with_delimiter(None));
        let folders = listed.with_context(|| format!("cannot list {}", self.url))?.common_prefixes;
        Ok(folders.iter().filter_map(|it| Some(it.filename()?.strip_prefix("cluster-")?.to_owned())).collect())
    }

    /// The object appears whole or not at all, and is durable on return.
    pub(crate) fn put(&self, name: &str, contents: &[u8]) -> anyhow::Result<()> {
        let sealed = seal(self.key.as_ref(), name, contents);
        let put = self.call(self.store.put(&Path::parse(name)?, sealed.into()));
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
            let finish = || match self.runtime.block_on(task)? {
                Err(object_store::Error::NotFound { .. }) => bail!("it is missing"),
                sealed => unseal(self.key.as_ref(), &name, &sealed?),
            };
            Some(finish().with_context(|| self.cannot_read(&name)))
        })
    }

    /// The names under `folder`, at any depth, that sort after `after`. They are sorted.
    pub(crate) fn list(&self, folder: &str, after: &str) -> anyhow::Result<Vec<String>> {
        let (prefix, after) = (Path::parse(folder)?, Path::parse(after.max(folder))?);
        let names = async {
            self.store.list_with_offset(Some(&prefix), &after).map_ok(|it| it.location.to_string()).try_collect().await
        };
        let mut names: Vec<_> =
            self.runtime.block_on(names).with_context(|| format!("cannot list {}/{folder}", self.url))?;
        names.sort();
        Ok(names)
    }

    pub(crate) fn has(&self, name: &str) -> anyhow::Result<bool> {
        match self.call(self.store.get(&Path::parse(name)?)) {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            found => found.map(|_| true).with_context(|| self.cannot_read(name)),
        }
    }

    pub(crate) fn is_folder(&self) -> bool {
        self.url.starts_with("file:")
    }

    /// Waits for a request about one object. The library limits the time only of those to S3.
    fn call<T>(&self, request: impl Future<Output = object_store::Result<T>>) -> object_store::Result<T> {
        let limit = if self.is_folder() { STALL } else { Duration::MAX };
        let answer = self.runtime.block_on(async { tokio::time::timeout(limit, request).await });
        answer.map_err(|_| object_store::Error::Generic { store: "folder", source: "it does not answer".into() })?
    }

    pub(crate) fn delete(&self, names: Vec<String>) -> anyhow::Result<()> {
        let paths = futures_util::stream::iter(names.into_iter().map(|name| Ok(Path::parse(name)?)));
        let deleted = self.runtime.block_on(async { self.store.delete_stream(Box::pin(paths)).try_collect().await });
        deleted.map(drop::<Vec<_>>).with_context(|| format!("cannot delete from {}", self.url))
    }

    fn cannot_read(&self, name: &str) -> String {
        format!("cannot read {}/{name}", self.url)
    }
}

async fn fetch(store: Arc<dyn ObjectStore>, name: String) -> object_store::Result<Bytes> {
    store.get(&Path::parse(name)?).await?.bytes().await
}
