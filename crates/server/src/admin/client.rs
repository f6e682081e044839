//! Asks one node, over a new connection each time.

use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{Method, Request, header};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;

use crate::{Faults, NodeStatus};

#[derive(Clone)]
pub struct AdminClient {
    address: String,
    token: String,
    timeout: Duration,
}

impl AdminClient {
    /// `address` is the node's admin address, as `host:port`. Requests give up after 2 s.
    pub fn new(address: impl ToString, token: &str) -> Self {
        Self { address: address.to_string(), token: token.into(), timeout: Duration::from_secs(2) }
    }

    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    pub async fn status(&self) -> anyhow::Result<NodeStatus> {
        Ok(serde_json::from_slice(&self.request(Method::GET, "/status", Vec::new()).await?)?)
    }

    /// Whether the node is up and answers clients.
    pub async fn is_ready(&self) -> bool {
        self.request(Method::GET, "/ready", Vec::new()).await.is_ok()
    }

    pub async fn faults(&self) -> anyhow::Result<Faults> {
        Ok(serde_json::from_slice(&self.request(Method::GET, "/faults", Vec::new()).await?)?)
    }

    /// Returns once these faults, or newer ones, are in force.
    pub async fn set_faults(&self, faults: &Faults) -> anyhow::Result<()> {
        self.request(Method::PUT, "/faults", serde_json::to_vec(faults)?).await.map(drop)
    }

    async fn request(&self, method: Method, path: &str, body: Vec<u8>) -> anyhow::Result<Bytes> {
        let request = Request::builder()
            .method(method)
            .uri(path)
            .header(header::HOST, &self.address)
            .header(header::AUTHORIZATION, format!("Bearer {}", self.token))
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::CONNECTION, "close")
            .body(Full::new(Bytes::from(body)))?;
        let answer = tokio::time::timeout(self.timeout, self.exchange(request)).await;
        let answer = answer.unwrap_or_else(|_| Err(anyhow!("no answer within {:?}", self.timeout)));
        answer.with_context(|| format!("asking the node at {} for {path}", self.address))
    }

    async fn exchange(&self, request: Request<Full<Bytes>>) -> anyhow::Result<Bytes> {
        let stream = TcpStream::connect(&self.address).await?;
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        let answer = async move {
            let response = sender.send_request(request).await?;
            let status = response.status();
            let body = response.into_body().collect().await?.to_bytes();
            ensure!(status.is_success(), "{status}: {}", String::from_utf8_lossy(&body).trim());
            Ok(body)
        };
        tokio::join!(answer, connection).0
    }
}
