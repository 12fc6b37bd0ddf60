//! A live session that keeps rewriting one file with a growing number.

use std::ops::RangeInclusive;

use forklog_client::Client;
use forklog_core::{BaseId, LeaseId, Result, SessionId};
use forklog_tree::Ino;
use forklog_workspace::{NewFile, Workspace};
use tokio::sync::Mutex;

use super::fleet::{Fleet, OWNER};
use crate::system::{Context, check};

const FILE: &[u8] = b"turn";

pub struct Resident {
    pub session: SessionId,
    pub lease: LeaseId,
    pub workspace: Workspace,
    file: u64,
    /// Of one write. Each order of magnitude is as likely as another.
    sizes: RangeInclusive<usize>,
    turn: Mutex<u64>,
}

impl Resident {
    pub async fn start(
        client: &Client,
        fleet: &Fleet,
        base: BaseId,
        host: &str,
        sizes: RangeInclusive<usize>,
    ) -> Result<Self> {
        let session = client.create(base).await?;
        let lease = client.resume(session, Some(host)).await?.lease;
        let workspace = fleet.workspace(lease)?;
        let regular = NewFile::new(0o100_644, OWNER);
        let file = workspace.make(Ino::ROOT.0, FILE, regular).await.doing("creating a file")?.ino;
        let resident = Self { session, lease, workspace, file, sizes, turn: Mutex::new(0) };
        resident.write_and_sync().await.map(|()| resident)
    }

    /// The same session under a later lease, at the turn that it shows there.
    pub async fn moved_to(&self, lease: LeaseId, workspace: Workspace) -> Result<Self> {
        let (turn, sizes) = (Mutex::new(self.turn_in(&workspace).await?), self.sizes.clone());
        Ok(Self { session: self.session, lease, workspace, file: self.file, sizes, turn })
    }

    pub async fn turn(&self) -> u64 {
        *self.turn.lock().await
    }

    /// Answers with the turn that it wrote.
    pub async fn write(&self) -> Result<u64> {
        let mut turn = self.turn.lock().await;
        *turn += 1;
        self.workspace.write(self.file, 0, &self.contents(*turn), false).await.doing("writing")?;
        Ok(*turn)
    }

    pub async fn write_and_sync(&self) -> Result<()> {
        self.write().await?;
        self.workspace.save().await.map(drop)
    }

    /// The turn that a fork of this session shows, having checked every byte that it wrote.
    pub async fn turn_in(&self, fork: &Workspace) -> Result<u64> {
        let bytes = fork.read(self.file, 0, *self.sizes.end() as u32).await;
        let bytes = bytes.doing("reading")?.concat();
        let turn = bytes.first_chunk().map_or(0, |turn| u64::from_le_bytes(*turn));
        let is_right = bytes.starts_with(&self.contents(turn));
        check(is_right, format_args!("a fork of {} differs", self.session)).map(|()| turn)
    }

    fn contents(&self, turn: u64) -> Vec<u8> {
        let seed = format!("{} {turn}", self.session);
        let (mut noise, mut draw) =
            (blake3::Hasher::new().update(seed.as_bytes()).finalize_xof(), [0]);
        noise.fill(&mut draw);
        let (least, most) = (*self.sizes.start() as f64, *self.sizes.end() as f64);
        let mut bytes = vec![0; (least * (most / least).powf(f64::from(draw[0]) / 256.0)) as usize];
        noise.fill(&mut bytes);
        bytes[..8].copy_from_slice(&turn.to_le_bytes());
        bytes
    }
}
