//! A headless Chromium, driven through the `chromedriver` on the PATH.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use fantoccini::{Client, ClientBuilder, Locator};
use hyper_util::client::legacy::connect::HttpConnector;
use rustix::process::{Pid, Signal, geteuid, kill_process_group};
use serde_json::json;
use tokio::runtime::Runtime;

use super::eventually;

pub struct Browser {
    client: Client,
    runtime: Runtime,
    _driver: Driver,
}

/// The driver and its browser, as one process group.
struct Driver {
    process: Child,
    _profile: tempfile::TempDir,
}

impl Browser {
    pub fn start() -> Self {
        let profile = tempfile::tempdir().unwrap();
        let mut command = Command::new("chromedriver");
        command.arg("--port=0").env("TMPDIR", profile.path()).process_group(0).stdout(Stdio::piped());
        let process = command.spawn().expect("this test needs chromium and chromedriver; `./run test` installs them");
        let mut driver = Driver { process, _profile: profile };
        let port = BufReader::new(driver.process.stdout.as_mut().unwrap()).lines().find_map(|line| {
            Some(line.ok()?.split_once("started successfully on port ")?.1.trim_end_matches('.').to_owned())
        });

        let flags = "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking \
                     --disable-component-update --disable-sync --disable-dev-shm-usage --window-size=1440,1100";
        // Chromium refuses to start its sandbox as root.
        let flags: Vec<_> = flags.split_whitespace().chain(geteuid().is_root().then_some("--no-sandbox")).collect();
        let mut builder = ClientBuilder::new(HttpConnector::new());
        builder.capabilities([("goog:chromeOptions".into(), json!({ "args": flags }))].into_iter().collect());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let client = runtime.block_on(builder.connect(&format!("http://127.0.0.1:{}", port.unwrap()))).unwrap();
        Self { client, runtime, _driver: driver }
    }

    pub fn open(&self, address: &str) {
        self.runtime.block_on(self.client.goto(address)).unwrap();
    }

    /// Whether, in a window of this width, the page fits without scrolling sideways.
    pub fn fits_width(&self, pixels: u32) -> bool {
        self.runtime.block_on(self.client.set_window_size(pixels, 900)).unwrap();
        let script = "const page = document.documentElement; return page.scrollWidth <= page.clientWidth";
        self.runtime.block_on(self.client.execute(script, Vec::new())).unwrap() == true
    }

    pub fn address(&self) -> String {
        self.runtime.block_on(self.client.current_url()).unwrap().into()
    }

    /// The text of each visible element that matches.
    pub fn texts(&self, selector: &str) -> Vec<String> {
        let script = "return [...document.querySelectorAll(arguments[0])]
            .filter((it) => it.checkVisibility()).map((it) => it.textContent)";
        let texts = self.runtime.block_on(self.client.execute(script, vec![json!(selector)])).unwrap();
        serde_json::from_value(texts).unwrap()
    }

    #[track_caller]
    pub fn await_text(&self, selector: &str, expected: &str) {
        eventually(|| self.texts(selector), |texts| texts.iter().any(|text| text.contains(expected)));
    }

    /// Waits until something matches the XPath and takes the click.
    #[track_caller]
    pub fn click(&self, path: &str) {
        let click = async || self.client.find(Locator::XPath(path)).await?.click().await;
        let _ = eventually(|| self.runtime.block_on(click()), Result::is_ok);
    }

    pub fn type_into(&self, selector: &str, text: &str) {
        self.runtime.block_on(async { self.client.find(Locator::Css(selector)).await?.send_keys(text).await }).unwrap();
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.process), Signal::KILL);
        let _ = self.process.wait();
    }
}
