//! From the first byte to a proven password.
//!
//! The costly half of SCRAM, stretching the password, is done once, when it is set. A login then costs the node
//! a few hashes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use pgwire::api::auth::sasl::scram::{ScramSecret, ScramServerAuth};
use pgwire::api::auth::sasl::{SCRAM_SHA_256_METHOD, SCRAM_SHA_256_PLUS_METHOD};
use pgwire::messages::startup::{GssEncRequest, SASLInitialResponse, SslRequest, Startup};
use tidemark_sql::Verifier;
use tidemark_value::{SqlError, sqlstate};
use tokio::sync::watch;

use super::guesses::Guesses;
use super::{Frame, Hangup, Socket, reply, tag};
use crate::unauthenticated::{KeyedMutex, Origin, RateLimiter};
use crate::{FrontConfig, Tls};

/// Nobody who has not logged in may make the node hold more than this.
const MESSAGE_BYTES_MAX: usize = 10_000;
/// Each takes far more room once it is decoded.
const PARAMETERS_MAX: usize = 100;
const CANCEL_REQUEST: i32 = 80_877_102;
const AUTHENTICATION_OK: u32 = 0;
const AUTHENTICATION_SASL: u32 = 10;
const AUTHENTICATION_SASL_CONTINUE: u32 = 11;
const AUTHENTICATION_SASL_FINAL: u32 = 12;

/// Answering a challenge costs a client milliseconds of CPU. Thousands of clients on the node's own machine would starve
/// it, so each origin has one challenge open at a time. The next waits at most this long for a client that is slow or far.
const CHALLENGE_TURN: Duration = Duration::from_millis(4);

/// A TLS handshake costs the threads that serve transactions as much as several transactions, and its caller nothing.
const HANDSHAKES_PER_SECOND_MAX: u32 = 2000;

pub struct Gate {
    handshakes: RateLimiter,
    challenges: KeyedMutex<Origin>,
    guesses: Guesses,
    scram_without_tls: ScramServerAuth,
    tls: Option<watch::Receiver<Arc<Tls>>>,
    write_timeout: Duration,
}

/// What a new connection is for.
pub enum Greeting {
    /// The parameters of the startup message, and any certificate of the client's.
    Startup(BTreeMap<String, String>, Option<Vec<u8>>),
    /// The key of the connection whose statement should be cancelled.
    Cancel(u64),
}

impl Gate {
    pub fn new(config: &FrontConfig) -> Self {
        Self {
            handshakes: RateLimiter::per_second(HANDSHAKES_PER_SECOND_MAX),
            challenges: KeyedMutex::default(),
            guesses: Guesses::default(),
            scram_without_tls: ScramServerAuth::new(),
            tls: config.tls.clone(),
            write_timeout: config.limits.login_time_max,
        }
    }

    /// A login must keep to one, since its proof may be bound to the certificate that it was shown.
    pub fn tls(&self) -> Option<Arc<Tls>> {
        self.tls.as_ref().map(|tls| tls.borrow().clone())
    }

    /// Settles encryption, and reads the client's first real message.
    pub async fn greet(&self, socket: &mut Socket, tls: Option<&Tls>, origin: Origin) -> Result<Greeting, Hangup> {
        let (mut asked_tls, mut asked_gss, mut certificate) = (false, false, None);
        loop {
            let mut body = socket.untagged_body(MESSAGE_BYTES_MAX).await?;
            let code = body.get(..4).map(|mut code| code.get_i32());
            match code.ok_or_else(|| Hangup::violation("invalid length of startup packet"))? {
                SslRequest::BODY_MAGIC_NUMBER if !asked_tls => {
                    asked_tls = true;
                    socket.output.push(if tls.is_some() { b'S' } else { b'N' });
                    socket.flush(self.write_timeout).await?;
                    if let Some(tls) = tls {
                        certificate =
                            Box::pin(socket.accept_tls(tls.config.clone(), self.handshakes.wait(origin))).await?;
                    }
                }
                GssEncRequest::BODY_MAGIC_NUMBER if !asked_gss => {
                    asked_gss = true;
                    socket.output.push(b'N');
                    socket.flush(self.write_timeout).await?;
                }
                CANCEL_REQUEST if body.len() == 12 => return Ok(Greeting::Cancel(body.split_off(4).get_u64())),
                version if version >> 16 != 3 => {
                    let protocol = format!("frontend protocol {}.{}", version >> 16, version & 0xffff);
                    return Err(SqlError::unsupported(protocol, "Use protocol 3.0.").into());
                }
                _ if tls.is_some() && !asked_tls => {
                    let error = SqlError::new(sqlstate::INVALID_AUTHORIZATION_SPECIFICATION, "this node requires TLS");
                    return Err(error.with_hint("Connect with sslmode=verify-full.").into());
                }
                _ if body[4..].split(|&byte| byte == 0).count() / 2 > PARAMETERS_MAX + 1 => {
                    return Err(Hangup::violation(format!("more than {PARAMETERS_MAX} startup parameters")));
                }
                _ => return Ok(Greeting::Startup(negotiate(socket, Frame { tag: 0, body }.decode()?), certificate)),
            }
        }
    }

    /// An unknown user goes through the same steps as a wrong password, and gets the same answer.
    pub async fn authenticate(
        &self,
        socket: &mut Socket,
        tls: Option<&Tls>,
        origin: Origin,
        user: &str,
        verifier: Verifier,
    ) -> Result<(), Hangup> {
        let scram = tls.map_or(&self.scram_without_tls, |tls| &tls.scram);
        let first = self.agree_on_mechanism(socket, scram).await?;
        let secret = ScramSecret::Verifier {
            salt: verifier.salt,
            iterations: verifier.iterations.get() as usize,
            stored_key: verifier.stored_key.into(),
            server_key: verifier.server_key.into(),
        };
        let (challenge, waiting) = scram
            .on_client_first_message_with_secret(&first, secret)
            .map_err(|_| Hangup::violation("malformed SCRAM message"))?;
        let turn = self.challenges.lock(origin).await;
        let proof = {
            let proof = self.ask(socket, AUTHENTICATION_SASL_CONTINUE, challenge.as_bytes());
            tokio::pin!(proof);
            let prompt = tokio::time::timeout(CHALLENGE_TURN, &mut proof).await;
            drop(turn);
            if let Ok(proof) = prompt { proof } else { proof.await }?
        };
        let signature = tokio::select! {
            biased;
            signature = self.guesses.check(origin, user, || waiting.on_client_final_message(&proof.body).ok()) => signature,
            () = socket.closed() => return Err(Hangup::Quiet),
        };
        let Some(signature) = signature else {
            let message = format!("password authentication failed for user \"{user}\"");
            return Err(SqlError::new(sqlstate::INVALID_PASSWORD, message).into());
        };
        reply::authentication(&mut socket.output, AUTHENTICATION_SASL_FINAL, signature.as_bytes());
        reply::authentication(&mut socket.output, AUTHENTICATION_OK, &[]);
        Ok(())
    }

    /// Returns the client's first SCRAM message. With `-PLUS` its proof will cover the certificate that it saw, so
    /// someone in the middle cannot pass it on.
    async fn agree_on_mechanism(&self, socket: &mut Socket, scram: &ScramServerAuth) -> Result<Bytes, Hangup> {
        let offer = match scram.supports_channel_binding() {
            true => format!("{SCRAM_SHA_256_PLUS_METHOD}\0{SCRAM_SHA_256_METHOD}\0\0"),
            false => format!("{SCRAM_SHA_256_METHOD}\0\0"),
        };
        let choice: SASLInitialResponse = self.ask(socket, AUTHENTICATION_SASL, offer.as_bytes()).await?.decode()?;
        let first = choice.data.unwrap_or_default();
        let fitting = if first.starts_with(b"p=") { SCRAM_SHA_256_PLUS_METHOD } else { SCRAM_SHA_256_METHOD };
        if choice.auth_method != fitting {
            return Err(Hangup::violation("client selected an invalid SASL authentication mechanism"));
        }
        Ok(first)
    }

    async fn ask(&self, socket: &mut Socket, code: u32, data: &[u8]) -> Result<Frame, Hangup> {
        reply::authentication(&mut socket.output, code, data);
        socket.flush(self.write_timeout).await?;
        let frame = socket.frame(MESSAGE_BYTES_MAX).await?;
        match frame.tag {
            tag::SASL_RESPONSE => Ok(frame),
            tag::TERMINATE => Err(Hangup::Quiet),
            other => Err(Hangup::violation(format!("expected SASL response, got message type {other}"))),
        }
    }
}

/// KeyedMutex down later minor versions and protocol extensions, and returns the ordinary parameters.
fn negotiate(socket: &mut Socket, startup: Startup) -> BTreeMap<String, String> {
    let (extensions, parameters): (BTreeMap<_, _>, _) =
        startup.parameters.into_iter().partition(|(name, _)| name.starts_with("_pq_."));
    if startup.protocol_number_minor > 0 || !extensions.is_empty() {
        reply::negotiate_version(&mut socket.output, &extensions.keys().map(String::as_str).collect::<Vec<_>>());
    }
    parameters
}
