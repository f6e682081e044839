//! What `tidemark apply` asks of a node: which plan the cluster goes by, and that it change to another.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::encoding::Encodable;
use tidemark_base::{
    Access, Appointment, Heirs, LayoutId, Plan, PlanSpec, Retirement, RetirementRequest, RetirementStep, Warrant,
    encoding,
};
use tidemark_core::Input;
use tokio::sync::oneshot;

use super::Admin;
use super::monitor::read_catalog;
use super::routes::{Rejection, token_in};
use crate::config::check_peers_are_local;
use crate::mailbox::Event;
use crate::{NodeStatus, warrant};

#[derive(Clone, Debug, Encode, Decode)]
pub struct Plans {
    /// The one that the site's transactions go by.
    #[n(0)]
    pub in_force: PlanSpec,
    /// The one that the last change leads to, or has led to. `None` if there has been no change.
    #[n(1)]
    pub aim: Option<PlanSpec>,
    /// Of every table in the schema, by name. A table that is given copies must keep the layout that its rows have.
    #[n(2)]
    pub layouts: BTreeMap<String, LayoutId>,
    /// Of those that have one.
    #[cbor(n(3), default)]
    pub homes: BTreeMap<String, String>,
}

pub async fn get(State(admin): State<Arc<Admin>>) -> Result<Vec<u8>, Rejection> {
    let view = admin.views.borrow().clone();
    let read = |access: &mut dyn Access| tidemark_sql::table_layouts(access).zip(tidemark_sql::table_homes(access));
    let tables = view.and_then(|view| read_catalog(&view, read).flatten());
    let (layouts, homes) = tables.ok_or((StatusCode::SERVICE_UNAVAILABLE, "catching up\n".into()))?;
    let (reply, plans) = oneshot::channel();
    admin.mailbox.post(Event::Plans(reply));
    let (in_force, aim) = plans.await.expect("the core thread answers");
    Ok(encoding::encode(&Plans { in_force, aim, layouts, homes }).to_vec())
}

/// Only a leader acts on it. The caller follows the change in `/status`, which also says if it was refused.
pub async fn begin_change(State(admin): State<Arc<Admin>>, body: Bytes) -> Result<StatusCode, Rejection> {
    let plan = checked(&admin, encoding::decode(&body).ok())?;
    admin.mailbox.post(Event::Input(Input::ChangePlan(Arc::new(plan))));
    Ok(StatusCode::ACCEPTED)
}

/// The same for the next change of a retirement.
pub async fn retire(State(admin): State<Arc<Admin>>, headers: HeaderMap, body: Bytes) -> Result<StatusCode, Rejection> {
    let (last, heirs, step, has_sequel) = encoding::decode::<(PlanSpec, Heirs, RetirementStep, bool)>(&body)
        .map_err(|_| (StatusCode::BAD_REQUEST, "that is not a retirement\n".to_owned()))?;
    let retirement = Retirement { heirs, last: checked(&admin, Some(last))? };
    let warrants = token_in(&headers).filter(|_| step == RetirementStep::Seal).map(|token| {
        let sign = |site: &String| (site.clone(), warrant::sign(token, admin.config.cluster_id.as_deref(), site));
        retirement.heirs.keys().map(sign).collect()
    });
    let request = RetirementRequest { retirement, step, has_sequel, warrants };
    admin.mailbox.post(Event::Input(Input::Retire(Arc::new(request))));
    Ok(StatusCode::ACCEPTED)
}

/// The caller shows a warrant in place of the `placement_token`, since this need be no admin site. `/plan` shows the outcome.
pub async fn appoint(State(admin): State<Arc<Admin>>, body: Bytes) -> Result<StatusCode, Rejection> {
    let (appointment, shown) = encoding::decode::<(Appointment, Warrant)>(&body)
        .map_err(|_| (StatusCode::BAD_REQUEST, "that is not an appointment\n".to_owned()))?;
    require_warrant(&admin, &shown, &appointment)?;
    admin.mailbox.post(Event::Input(Input::Appoint(appointment)));
    Ok(StatusCode::ACCEPTED)
}

/// It takes a warrant too, since an index takes much room. A node that cannot serve, or cannot write, is not worth waiting for.
pub async fn prepare_loss(State(admin): State<Arc<Admin>>, body: Bytes) -> Result<Vec<u8>, Rejection> {
    let (heirs, shown) = encoding::decode::<(Heirs, Warrant)>(&body)
        .map_err(|_| (StatusCode::BAD_REQUEST, "those are not sites with their heirs\n".to_owned()))?;
    if !admin.config.secrets.current().warrant_keys.is_empty() {
        require_warrant(&admin, &shown, &heirs)?;
    }
    let view = admin.views.borrow().clone();
    let is_indexing = view.is_some_and(|view| view.unbale_for_loss(&heirs));
    let is_stuck = |status: NodeStatus| status.disk.full || status.core.storage.hung;
    Ok(encoding::encode(&(is_indexing && !is_stuck(admin.status().await))).to_vec())
}

fn require_warrant(admin: &Admin, shown: &Warrant, subject: &impl Encodable) -> Result<(), Rejection> {
    let fits = |key: &Vec<u8>| warrant::is_genuine(shown, key, admin.config.cluster_id.as_deref(), subject);
    let is_genuine = admin.config.secrets.current().warrant_keys.iter().any(fits);
    let refusal = "this node has no secrets.pub that fits the caller's placement_token\n";
    is_genuine.then_some(()).ok_or_else(|| (StatusCode::FORBIDDEN, refusal.into()))
}

fn checked(admin: &Admin, spec: Option<PlanSpec>) -> Result<Plan, Rejection> {
    let refuse = |reason: String| (StatusCode::BAD_REQUEST, format!("{reason}\n"));
    let spec = spec.filter(PlanSpec::is_well_formed);
    let plan = spec.ok_or_else(|| refuse("that is not a plan that a node can run by".into()))?.to_plan();
    let nodes: BTreeSet<_> = plan.placement.sites().flat_map(|site| plan.placement.nodes(site)).collect();
    if !nodes.iter().eq(plan.addresses.keys()) {
        return Err(refuse("the plan must have the addresses of all its nodes, and of no others".into()));
    }
    if !admin.may_leave_loopback {
        check_peers_are_local(&plan).map_err(|error| refuse(error.to_string()))?;
    }
    Ok(plan)
}
