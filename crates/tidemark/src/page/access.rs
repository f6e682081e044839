//! Who may use the page.
//!
//! Everything about the cluster needs the key, on loopback too, where other users and other web sites can reach the
//! port. The script sends it in a header. There is no cookie, so a forged request from another site carries nothing
//! (and cookies for localhost would go to every other port there). The `Host` and `Origin` checks are a second wall,
//! against DNS rebinding and cross-site requests.

use std::net::IpAddr;
use std::sync::Arc;

use anyhow::ensure;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use subtle::ConstantTimeEq;

const KEY_LENGTH_MIN: usize = 16;

/// The picture brings its own style sheet. Nothing else is inline, and nothing comes from elsewhere.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self' 'unsafe-inline'; connect-src 'self'; \
                      img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

pub struct Access {
    key: String,
    hosts: Vec<String>,
}

type Rejection = (StatusCode, &'static str);

impl Access {
    pub fn new(key: String, hosts: Vec<String>) -> anyhow::Result<Self> {
        let is_plain = key.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
        ensure!(is_plain && key.len() >= KEY_LENGTH_MIN, "use {KEY_LENGTH_MIN} or more letters, digits, `-` and `_`");
        Ok(Self { key, hosts })
    }

    /// Any IP address will do: rebinding needs a name.
    fn is_own_host(&self, authority: &str) -> bool {
        // A URL may have a user before its host, and this header may not.
        let (Ok(authority), false) = (authority.parse::<Authority>(), authority.contains('@')) else { return false };
        let host = authority.host();
        host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || self.hosts.iter().map(String::as_str).chain(["localhost"]).any(|own| own.eq_ignore_ascii_case(host))
    }
}

pub async fn check_origin(
    State(access): State<Arc<Access>>,
    request: Request,
    next: Next,
) -> Result<Response, Rejection> {
    let Some(host) = text(&request, header::HOST).filter(|host| access.is_own_host(host)) else {
        return Err((StatusCode::MISDIRECTED_REQUEST, "unknown host name; give it to `tidemark page --host`\n"));
    };
    if text(&request, header::ORIGIN)
        .is_some_and(|origin| origin.split_once("://").map(|(_, authority)| authority) != Some(host))
    {
        return Err((StatusCode::FORBIDDEN, "requests from other web sites are refused\n"));
    }
    let mut response = next.run(request).await;
    let headers = [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    Ok(response)
}

pub async fn check_key(State(access): State<Arc<Access>>, request: Request, next: Next) -> Result<Response, Rejection> {
    let key = text(&request, header::AUTHORIZATION).and_then(|value| value.strip_prefix("Bearer "));
    if !key.is_some_and(|key| key.as_bytes().ct_eq(access.key.as_bytes()).into()) {
        return Err((StatusCode::UNAUTHORIZED, "send `Authorization: Bearer` with the page's key\n"));
    }
    Ok(next.run(request).await)
}

/// A header that is not text counts as empty, rather than as missing.
fn text(request: &Request, name: HeaderName) -> Option<&str> {
    request.headers().get(name).map(|value| value.to_str().unwrap_or_default())
}
