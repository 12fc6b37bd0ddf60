//! Everything that the ledger has on one family, for the collector and for checks.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use forklog_core::{BaseId, Edits, FamilyId, Position, Result, SessionId, UploadId};
use forklog_protocol::api::Point;

use crate::Reader;
use crate::bases::Base;
use crate::families::{Dirty, Family};
use crate::history::{Links, Record};
use crate::layout::{self, Key, Parts};
use crate::pins::{Pin, Use};
use crate::sessions::Session;
use crate::table::decode;
use crate::uploads::{Hold, Upload};

const PAGE_ROWS: usize = 4096;

pub struct Inventory {
    pub id: FamilyId,
    pub base: Option<Base>,
    pub family: Option<Family>,
    pub dirty: Option<Dirty>,
    pub uploads: BTreeMap<UploadId, Upload>,
    pub pins: Vec<Pin>,
    /// By the family that has the pin, and the upload that made it.
    pub uses: BTreeMap<(FamilyId, UploadId), Use>,
    pub sessions: BTreeMap<SessionId, Session>,
    pub links: BTreeMap<Point, Links>,
    pub records: BTreeMap<Point, Record>,
    pub edits: BTreeMap<Point, Edits>,
    /// The keys of the outcomes and releases that deleted sessions left behind.
    pub leftovers: Vec<Bytes>,
}

impl Inventory {
    /// `from` must not change meanwhile.
    pub async fn read(from: &impl Reader, id: FamilyId) -> Result<Self> {
        let mut inventory = Self::empty(id);
        inventory.base = from.row(BaseId(id)).await?;
        inventory.dirty = from.row(id).await?;
        let prefix = Key::of_family(id).len();
        let mut range = Key::of_family(id).range();
        loop {
            let page = from.scan_bytes(range.clone(), PAGE_ROWS).await?;
            for (key, value) in &page {
                inventory.add(key, Parts(&key[prefix..]), value)?;
            }
            match page.get(PAGE_ROWS - 1) {
                Some((last, _)) => range.start = [last, &[0][..]].concat().into(),
                None => return Ok(inventory),
            }
        }
    }

    pub fn empty(id: FamilyId) -> Self {
        Self {
            id,
            base: None,
            family: None,
            dirty: None,
            uploads: BTreeMap::new(),
            pins: Vec::new(),
            uses: BTreeMap::new(),
            sessions: BTreeMap::new(),
            links: BTreeMap::new(),
            records: BTreeMap::new(),
            edits: BTreeMap::new(),
            leftovers: Vec::new(),
        }
    }

    /// A row that it does not know is an error: a newer format might be keeping packs alive.
    pub(crate) fn add(&mut self, key: &Bytes, mut parts: Parts<'_>, value: &[u8]) -> Result<()> {
        let family = self.id;
        match parts.tag()? {
            layout::FAMILY => self.family = Some(decode(value)?),
            layout::UPLOAD => {
                self.uploads.insert(UploadId { family, number: parts.number()? }, decode(value)?);
            }
            layout::PIN => self.pins.push(decode(value)?),
            layout::USE => {
                let id = (parts.family()?, UploadId { family, number: parts.number()? });
                self.uses.insert(id, decode(value)?);
            }
            layout::SESSIONS => {
                let session = SessionId { family, number: parts.number()? };
                let tag = parts.tag()?;
                let mut point =
                    || parts.number().map(|at| Point { session, position: Position(at) });
                match tag {
                    layout::SESSION => _ = self.sessions.insert(session, decode(value)?),
                    layout::LINKS => _ = self.links.insert(point()?, decode(value)?),
                    layout::RECORD => _ = self.records.insert(point()?, decode(value)?),
                    layout::EDITS => _ = self.edits.insert(point()?, decode(value)?),
                    // A session's own row comes before these.
                    layout::OUTCOME | layout::RELEASED | layout::LOST => {
                        if !self.sessions.contains_key(&session) {
                            self.leftovers.push(key.clone());
                        }
                    }
                    _ => return Err(Parts::damaged()),
                }
            }
            _ => return Err(Parts::damaged()),
        }
        Ok(())
    }

    /// What open uploads and other families hold.
    pub fn holds(&self) -> impl Iterator<Item = &Hold> {
        let of_uploads = self.uploads.values().flat_map(|upload| match upload {
            Upload::Open(open) => &open.holds[..],
            Upload::Closed(_) => &[],
        });
        of_uploads.chain(self.pins.iter().flat_map(|pin| &pin.holds))
    }

    /// The points that a later fork or merge may start from.
    pub fn retained(&self) -> BTreeSet<Point> {
        let is_retained = |point: &&Point| {
            self.sessions
                .get(&point.session)
                .is_some_and(|session| point.position >= session.oldest)
        };
        let held = self.holds().filter_map(|hold| hold.point);
        self.records.keys().filter(is_retained).copied().chain(held).collect()
    }
}
