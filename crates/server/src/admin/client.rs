//! Asks one node, over a new connection each time.

use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{Method, Request, header};
use hyper_util::rt::TokioIo;
use tidemark_base::{Appointment, Format, Heirs, PlanSpec, encoding};
use tidemark_core::CheckRequest;
use tokio::net::TcpStream;

use crate::tls::Stream;
use crate::{Activity, Faults, NodeStatus, Plans, Trust};

/// Far more than any status or plan. A node that has been taken over could send without end.
const ANSWER_BYTES_MAX: usize = 64 << 20;

/// The node has answered that the request is wrong, so there is no use in sending it again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct AdminRefusal(String);

#[derive(Clone)]
pub struct AdminClient {
    address: String,
    token: String,
    fault_token: String,
    placement_token: String,
    /// With the name of the node that must answer.
    tls: Option<(Trust, String)>,
    timeout: Duration,
}

impl AdminClient {
    /// `address` is the node's admin address, as `host:port`. Requests give up after 2 s.
    pub fn new(address: impl ToString, token: &str) -> Self {
        let (address, timeout) = (address.to_string(), Duration::from_secs(2));
        Self {
            address,
            token: token.into(),
            fault_token: String::new(),
            placement_token: String::new(),
            tls: None,
            timeout,
        }
    }

    pub fn with_fault_token(self, token: &str) -> Self {
        Self { fault_token: token.into(), ..self }
    }

    pub fn with_placement_token(self, token: &str) -> Self {
        Self { placement_token: token.into(), ..self }
    }

    /// With `trust`, no token is sent until the other end has proved that it is `node`.
    pub fn with_tls(self, trust: Option<&Trust>, node: &str) -> Self {
        Self { tls: trust.map(|trust| (trust.clone(), node.into())), ..self }
    }

    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    pub async fn status(&self) -> anyhow::Result<NodeStatus> {
        Ok(serde_json::from_slice(&self.request(Method::GET, "/status", Vec::new()).await?)?)
    }

    pub async fn activity(&self) -> anyhow::Result<Activity> {
        Ok(serde_json::from_slice(&self.request(Method::GET, "/activity", Vec::new()).await?)?)
    }

    /// For a path that answers GET with text.
    pub async fn text(&self, path: &str) -> anyhow::Result<String> {
        Ok(String::from_utf8_lossy(&self.request(Method::GET, path, Vec::new()).await?).into())
    }

    /// Tells the node that its site has just been saved.
    pub async fn note_backup(&self) -> anyhow::Result<()> {
        self.request(Method::POST, "/backup", Vec::new()).await.map(drop)
    }

    pub async fn resume_backup(&self) -> anyhow::Result<()> {
        self.request(Method::POST, "/resume-backup", Vec::new()).await.map(drop)
    }

    /// Whether the node is up and answers clients.
    pub async fn is_ready(&self) -> bool {
        self.request(Method::GET, "/ready", Vec::new()).await.is_ok()
    }

    /// Asks a site's leader to compare the site's copies. Its status shows whether it has begun, and then the report.
    pub async fn start_check(&self, request: CheckRequest) -> anyhow::Result<()> {
        self.request(Method::POST, "/check", serde_json::to_vec(&request)?).await.map(drop)
    }

    /// Only a node that serves answers.
    pub async fn plans(&self) -> anyhow::Result<Plans> {
        let plans: Plans = encoding::decode(&self.request(Method::GET, "/plan", Vec::new()).await?)?;
        ensure!(plans.aim.iter().chain([&plans.in_force]).all(PlanSpec::is_well_formed), "its plan is malformed");
        Ok(plans)
    }

    /// Asks a site's leader to begin a change to `plan`. Its status shows whether it has, or why not.
    pub async fn begin_change(&self, plan: &PlanSpec) -> anyhow::Result<()> {
        self.request(Method::POST, "/plan", encoding::encode(plan).to_vec()).await.map(drop)
    }

    /// The same for the next change of a retirement.
    pub async fn retire(&self, request: &tidemark_base::RetirementRequest) -> anyhow::Result<()> {
        let (heirs, last) = (&request.retirement.heirs, PlanSpec::of(&request.retirement.last));
        let body = encoding::encode(&(last, heirs, request.step, request.has_sequel));
        self.request(Method::POST, "/retire", body.to_vec()).await.map(drop)
    }

    /// Asks a node to index the request ids that it will look up once the sites of `heirs` are removed. Says whether it is still at it.
    pub async fn prepare_loss(&self, cluster_id: Option<&str>, heirs: &Heirs) -> anyhow::Result<bool> {
        let warrant = crate::warrant::sign(self.placement_token.as_bytes(), cluster_id, heirs);
        let answer = self.request(Method::POST, "/prepare-loss", encoding::encode(&(heirs, warrant)).to_vec()).await?;
        Ok(encoding::decode(&answer)?)
    }

    /// Asks a site's leader to log `appointment`. Its plans show whether it has.
    pub async fn appoint(&self, cluster_id: Option<&str>, appointment: &Appointment) -> anyhow::Result<()> {
        let warrant = crate::warrant::sign(self.placement_token.as_bytes(), cluster_id, appointment);
        self.request(Method::POST, "/appoint", encoding::encode(&(appointment, warrant)).to_vec()).await.map(drop)
    }

    /// Asks a site's leader to go on without the eager peer `site`. Its status shows whether it does.
    pub async fn suspend(&self, site: &str) -> anyhow::Result<()> {
        self.request(Method::POST, "/suspend", serde_json::to_vec(site)?).await.map(drop)
    }

    /// Tells a node that its site may take writes, although it has restarted and has not heard from the others.
    pub async fn resume(&self) -> anyhow::Result<()> {
        self.request(Method::POST, "/resume", Vec::new()).await.map(drop)
    }

    /// Asks the leader of an admin site to put `format` in force. Each node's status shows whether it is.
    pub async fn upgrade(&self, format: Format) -> anyhow::Result<()> {
        self.request(Method::POST, "/upgrade", serde_json::to_vec(&format)?).await.map(drop)
    }

    pub async fn faults(&self) -> anyhow::Result<Faults> {
        Ok(serde_json::from_slice(&self.request(Method::GET, "/faults", Vec::new()).await?)?)
    }

    /// Returns once these faults, or newer ones, are in force.
    pub async fn set_faults(&self, faults: &Faults) -> anyhow::Result<()> {
        self.request(Method::PUT, "/faults", serde_json::to_vec(faults)?).await.map(drop)
    }

    async fn request(&self, method: Method, path: &str, body: Vec<u8>) -> anyhow::Result<Bytes> {
        let (token, content_type) = match (&method, path) {
            (&Method::PUT, _) => (&self.fault_token, "application/json"),
            (&Method::POST, "/plan" | "/retire") => (&self.placement_token, "application/cbor"),
            (&Method::POST, "/suspend" | "/resume" | "/upgrade") => (&self.placement_token, "application/json"),
            (&Method::POST, "/appoint" | "/prepare-loss") => (&self.token, "application/cbor"),
            _ => (&self.token, "application/json"),
        };
        let request = Request::builder()
            .method(method)
            .uri(path)
            .header(header::HOST, &self.address)
            .header(header::AUTHORIZATION, format!("Bearer {token}"))
            .header(header::CONTENT_TYPE, content_type)
            .header(header::CONNECTION, "close")
            .body(Full::new(Bytes::from(body)))?;
        let answer = tokio::time::timeout(self.timeout, self.exchange(request)).await;
        let answer = answer.unwrap_or_else(|_| Err(anyhow!("no answer within {:?}", self.timeout)));
        answer.with_context(|| format!("asking the node at {} for {path}", self.address))
    }

    async fn exchange(&self, request: Request<Full<Bytes>>) -> anyhow::Result<Bytes> {
        let socket = TcpStream::connect(&self.address).await?;
        socket.set_nodelay(true)?;
        let stream: Box<dyn Stream> = match &self.tls {
            Some((trust, node)) => Box::new(trust.connect(node, socket).await?),
            None => Box::new(socket),
        };
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        let answer = async move {
            let response = sender.send_request(request).await?;
            let status = response.status();
            let body = Limited::new(response.into_body(), ANSWER_BYTES_MAX).collect().await;
            let body = body.map_err(anyhow::Error::from_boxed)?.to_bytes();
            let complaint = || format!("{status}: {}", String::from_utf8_lossy(&body).trim());
            ensure!(!status.is_client_error(), AdminRefusal(complaint()));
            ensure!(status.is_success(), complaint());
            Ok(body)
        };
        tokio::join!(answer, connection).0
    }
}
