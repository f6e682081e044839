//! Referrals, by which all the attempts that one site gets under a request id take effect once, whichever owners they choose.
//!
//! An id is used up at the site that commits, and another attempt may choose another owner. So before the client's site forwards
//! a commit, it logs a numbered **referral** to that owner. While that stands, it neither commits under the id itself nor refers it to
//! another. To go on it has the owner **withdraw** it: that either finds the id used, or logs that it takes no attempt up to that number.
//!
//! An owner may also have the id from an attempt that wrote nothing, and that had no referral. So an owner's answer counts only once the
//! client's site names that owner. `tidemark_model::ids` checks these rules.
//!
//! Each step is a transaction at one site, which may be repeated or left undone. So nothing is held, and nothing needs cleaning up.
//! The rows expire like ids. Every site is told of a referral, so that any heir has it.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Access, Fragment, LayoutId, Placement, SiteId, Stop, TableId, encoding};

use crate::program::encode;
use crate::{End, Program, Report, RequestId, errors};

/// A site's own referrals and those that it has withdrawn, by the site that made them and the id.
const REFERRALS: TableId = TableId { layout: LayoutId::REQUESTS, serial: 2 };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Referral {
    #[n(0)]
    pub from: SiteId,
    /// Where the id is now, if an attempt has used it.
    #[n(1)]
    pub to: SiteId,
    /// It rises with each attempt.
    #[n(2)]
    pub number: i64,
}

/// What a program has to do with referrals.
#[derive(Clone, Debug, Encode, Decode)]
pub enum Referring {
    /// At the client's site: these have been withdrawn. With an owner, the program has no calls and only refers the id to that.
    #[n(0)]
    After(#[n(0)] Vec<Referral>, #[n(1)] Option<SiteId>),
    /// At the owner: it commits only if this one has not been withdrawn.
    #[n(1)]
    Under(#[n(0)] Referral),
    /// At the owner. The program has no calls.
    #[n(2)]
    Withdraw(#[n(0)] Referral),
    /// Like `After`, for an owner that has given the first attempt's answer. That a copy shows the attempt is then no reason to stop.
    #[n(3)]
    Answered(#[n(0)] Vec<Referral>, #[n(1)] SiteId),
}

impl Referring {
    /// Whether its program commits only a referral or a withdrawal, while the transaction may have more calls to come.
    pub(crate) fn is_step(&self) -> bool {
        matches!(self, Self::After(_, Some(_)) | Self::Withdraw(_) | Self::Answered(..))
    }
}

#[derive(Encode, Decode)]
struct Row {
    #[n(0)]
    number: i64,
    /// By name, since a restore may give it another id.
    #[n(1)]
    to: String,
}

/// The report of a program that ends before its calls. Its request `id` is unused at this site.
pub(crate) fn take_step(id: &RequestId, program: &Program, access: &mut dyn Access) -> Result<Option<Report>, Stop> {
    let (here, done) = (access.site(), || Report::new(Vec::new(), End::Done));
    let (from, to, number) = match id.referring {
        None | Some(Referring::After(_, None)) => return Ok(None),
        Some(Referring::Under(Referral { from, number, .. })) => {
            let is_withdrawn = read(id, program, [here, from], access)?.is_some_and(|row| row.number >= number);
            return Ok(is_withdrawn.then(|| Report::failed(errors::request_overtaken())));
        }
        Some(Referring::After(_, Some(to)) | Referring::Answered(_, to)) => {
            match standing(id, program, Some(to), access)? {
                Some(report) => return Ok(Some(report)),
                // By the clock, it is also above a withdrawal that outlives this site's row.
                None => (here, to, program.now.0),
            }
        }
        Some(Referring::Withdraw(Referral { from, number, .. })) => (from, here, number),
    };
    if !matches!(id.referring, Some(Referring::Answered(..)))
        && let Some(refusal) = id.look_elsewhere(program.identity.as_deref(), false, access)?
    {
        return Ok(Some(refusal));
    }
    let last = read(id, program, [here, from], access)?.map(|row| row.number.saturating_add((from == here).into()));
    let row = Row { number: number.max(last.unwrap_or(number)), to: access.placement().site_name(to).to_owned() };
    access.put(key(id, program, [here, from], access.placement()), encode(&row))?;
    if from == here {
        access.spread_referral(&key_of_id(id, program, here, access.placement()), encode(&row));
    }
    Ok(Some(Report { referral: Some(Box::new(Referral { from, to, number: row.number })), ..done() }))
}

/// The refusal of an attempt that is to commit at the `owner`, or else to be answered here, while the id is referred to another site.
pub(crate) fn standing(
    id: &RequestId,
    program: &Program,
    owner: Option<SiteId>,
    access: &mut dyn Access,
) -> Result<Option<Report>, Stop> {
    let withdrawn = match &id.referring {
        Some(Referring::After(withdrawn, _) | Referring::Answered(withdrawn, _)) => &withdrawn[..],
        _ => &[],
    };
    let (here, placement) = (access.site(), access.placement());
    let homes = Vec::from_iter(placement.homes_written_by(here).filter(|&it| has_ids_of(placement, here, it)));
    for from in homes {
        let own = read(id, program, [from, from], access)?;
        let spread = if from == here {
            None
        } else {
            access.inherited_referral(&key_of_id(id, program, from, access.placement()))?
        };
        let rows = own.into_iter().chain(spread.and_then(|it| encoding::decode(&it).ok()));
        let Some(Row { number, to }) = rows.max_by_key(|it| it.number) else { continue };
        let placement = access.placement();
        let Some(first) = placement.site_ever_named(&to) else { continue };
        let keepers = placement.writers(placement.owner_of(first)).iter().copied();
        let to = keepers.min_by_key(|&site| (!has_ids_of(placement, site, first), site)).unwrap_or(first);
        let is_withdrawn = withdrawn.iter().any(|it| (it.from, it.number) == (from, number));
        if to != here && Some(to) != owner && !is_withdrawn {
            let error = errors::request_referred(placement.site_name(to));
            return Ok(Some(Report {
                referral: Some(Box::new(Referral { from, to, number })),
                ..Report::failed(error)
            }));
        }
    }
    Ok(None)
}

fn has_ids_of(placement: &Placement, site: SiteId, home: SiteId) -> bool {
    placement.holding(site, Fragment::requests(placement.owner_of(home))).is_some_and(|it| it.is_writable())
}

fn read(id: &RequestId, program: &Program, sites: [SiteId; 2], access: &mut dyn Access) -> Result<Option<Row>, Stop> {
    let row = access.get(&key(id, program, sites, access.placement()))?;
    Ok(row.and_then(|row| encoding::decode(&row.value).ok()))
}

/// Among the rows of `home`, that for the referrals `from` a site.
fn key(id: &RequestId, program: &Program, [home, from]: [SiteId; 2], placement: &Placement) -> Bytes {
    let (owner, of_id) = (placement.owner_of(home), key_of_id(id, program, home, placement));
    Fragment { table: REFERRALS, owner }.key(&[&from.0.to_be_bytes()[..], &of_id[Fragment::BYTES..]].concat())
}

fn key_of_id(id: &RequestId, program: &Program, home: SiteId, placement: &Placement) -> Bytes {
    id.keys(program.identity.as_deref(), placement.owner_of(home)).next().expect("an id has a key")
}
