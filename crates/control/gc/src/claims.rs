//! What keeps a family's data besides its sessions, and what it keeps of other families.

use std::collections::BTreeMap;

use forklog_core::{BaseId, FamilyId, Reservation, Result, UploadId};
use forklog_ledger::Reader;
use forklog_ledger::bases::Base;
use forklog_ledger::families::Family;
use forklog_ledger::mirrors::Proxy;
use forklog_ledger::pins::{Pin, Use};
use forklog_ledger::scan::{Kind, Scan};
use forklog_ledger::uploads::{Hold, Open, Purpose, Upload};
use forklog_log::View;

use crate::batches::Batches;
use crate::limits::Charge;

/// About what one takes in memory, with a hold.
const CLAIM_BYTES: usize = 400;

pub struct Claims<'a> {
    view: View,
    pub id: FamilyId,
    pub base: Option<Base>,
    pub family: Option<Family>,
    /// The pins on a proxy are all alike, so only its first is read.
    pub is_proxy: bool,
    pub open: BTreeMap<UploadId, Open>,
    pub pins: Vec<Pin>,
    /// By the family that has the pin, and the upload that made it.
    pub uses: BTreeMap<(FamilyId, UploadId), Use>,
    charge: Charge<'a>,
}

impl<'a> Claims<'a> {
    pub async fn read(view: &View, id: FamilyId, job: &'a Reservation) -> Result<Self> {
        let (base, charge) = (view.row(BaseId(id)).await?, Charge::new(job));
        let is_proxy = view.row::<Proxy>(id).await?.is_some();
        let (family, open, pins, uses) = Default::default();
        let mut claims =
            Self { view: view.clone(), id, base, family, is_proxy, open, pins, uses, charge };
        for mut scan in Scan::shared(view, id) {
            while let Some(entry) = scan.next().await? {
                match entry.kind {
                    Kind::Family => claims.family = Some(scan.read(&entry).await?),
                    Kind::Upload(upload) => {
                        if let Upload::Open(open) = scan.read(&entry).await? {
                            claims.open.insert(upload, open);
                        }
                    }
                    Kind::Pin if !is_proxy || claims.pins.is_empty() => {
                        claims.pins.push(scan.read(&entry).await?)
                    }
                    Kind::Use(owner, user) => {
                        claims.uses.insert((owner, user), scan.read(&entry).await?);
                    }
                    _ => continue,
                }
                let count = claims.open.len() + claims.pins.len() + claims.uses.len();
                claims.charge.set(count * CLAIM_BYTES).await?;
            }
        }
        Ok(claims)
    }

    /// Closes the uploads that nobody is working under, and gives them. At worst a worker is told to
    /// start again. An upload that has changed is left alone, since its worker may have gone because
    /// it was done: the upload that makes a mirror stays open as that mirror.
    pub async fn close_abandoned(
        &self,
        is_abandoned: impl Fn(UploadId, &Purpose) -> bool,
    ) -> Result<Vec<UploadId>> {
        let (mut batches, mut closed) = (Batches::new(&self.view, self.id), Vec::new());
        for (&upload, open) in &self.open {
            if !is_abandoned(upload, &open.purpose) {
                continue;
            }
            let mut step = batches.next().await?;
            if step.is_unchanged::<Upload>(upload).await? {
                step.set(upload, &Upload::closed(None)).await?;
                step.mark_dirty(self.id).await?;
                closed.push(upload);
            }
        }
        batches.stage().map(|()| closed)
    }

    /// The pins whose users may have come to nothing without saying so. A base that exists keeps
    /// its data in any case, and a proxy's users are made in the same commit as their pins.
    pub fn pins_in_doubt(&self) -> &[Pin] {
        if self.base.is_some() || self.is_proxy { &[] } else { &self.pins }
    }

    /// Whether only other families' pins are left of a base. A session's hold always has a point.
    pub(crate) fn is_deleted_base(&self) -> bool {
        self.base.is_none()
            && match &self.family {
                // A committed base's tree lies in the family of its session.
                Some(family) => family.sessions_left == 0,
                None => self.holds().all(|it| it.point.is_none()),
            }
    }

    /// What open uploads and other families hold.
    pub fn holds(&self) -> impl Iterator<Item = &Hold> {
        let of_uploads = self.open.values().flat_map(|open| &open.holds);
        of_uploads.chain(self.pins.iter().flat_map(|pin| &pin.holds))
    }
}
