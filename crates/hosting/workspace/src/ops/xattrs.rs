//! Extended attributes.

use bytes::Bytes;
use forklog_tree::{Ino, Key, is_acl};

use super::NAME_BYTES_MAX;
use crate::fault::{Outcome, ensure};
use crate::save::Touches;
use crate::txn::{Txn, xattr_bytes};
use crate::view::Step;
use crate::{Errno, FsResult, Workspace, XattrMode};

/// For all the names and values of one inode. ext4 allows one block, and Linux one such value.
const XATTR_BYTES_MAX: i64 = 64 << 10;
/// They are ext4's. Of `system.`, only the two access control lists are known.
const NAMESPACES: [&[u8]; 4] = [b"user.", b"trusted.", b"security.", b"gnu."];
/// Every inode has it, so that any path leads to its mount's lease. It is never listed or saved. No path leads
/// to a sealed lease, and an overlay cannot refuse a name, so there a program may set one of its own.
const LEASE_XATTR: &[u8] = b"user.forklog.lease";
/// This gives the path at which programs should see the workspace.
const FIXED_PATH_XATTR: &[u8] = b"system.forklog.at";
/// Reading this fails once the lease is known to be lost. If an operation has failed for damage in the
/// store, it gives the milliseconds since the last did.
const LIVE_XATTR: &[u8] = b"system.forklog.live";
/// This gives how many operations have failed in that way.
const DAMAGE_XATTR: &[u8] = b"system.forklog.damage";
/// Reading this saves, and gives the position. It serves `forklog sync` where there is no token.
const SYNC_XATTR: &[u8] = b"system.forklog.sync";
/// Reading this brings in what programs have stored to mapped pages, which moves those files' times.
const STORES_XATTR: &[u8] = b"system.forklog.stores";
/// This gives a file's edition and its size. If a later reading gives the same edition, the file has
/// only been appended to, apart from stores that are yet to be brought in.
const EDITION_XATTR: &[u8] = b"system.forklog.edition";

impl Workspace {
    pub async fn get_xattr(&self, ino: u64, name: &[u8]) -> FsResult<Bytes> {
        if name == LEASE_XATTR {
            let own = if self.is_sealed() { self.stored_xattr(ino, name).await? } else { None };
            return own.or(self.lease().map(|it| it.to_string().into())).ok_or(Errno::NODATA);
        }
        if name == FIXED_PATH_XATTR {
            let path = self.query(|view| async move { Ok(view.live.tree.fixed_path().await?) });
            return Ok(path.await?.to_string().into());
        }
        if name == LIVE_XATTR {
            self.query(|_| async { Ok(()) }).await?;
            let since = self.shared.damage().map(|it| it.age.as_millis());
            return Ok(since.map(|it| it.to_string().into()).unwrap_or_default());
        }
        if name == DAMAGE_XATTR {
            return Ok(self.shared.damage().map_or(0, |it| it.count).to_string().into());
        }
        if name == SYNC_XATTR {
            return Ok(Box::pin(self.save()).await.or(Err(Errno::IO))?.to_string().into());
        }
        if name == STORES_XATTR {
            if self.leased().ok().and_then(|it| it.mount()).is_none_or(|it| it.may_have_stores()) {
                self.take_in_mmap_writes().await?;
            }
            return Ok(Bytes::new());
        }
        if name == EDITION_XATTR {
            let edition = self.edition(Ino(ino));
            return Ok(format!("{edition} {}", self.getattr(ino).await?.size).into());
        }
        check_name(name)?;
        self.stored_xattr(ino, name).await?.ok_or(Errno::NODATA)
    }

    async fn stored_xattr(&self, ino: u64, name: &[u8]) -> FsResult<Option<Bytes>> {
        let ino = Ino(ino);
        self.query(|view| async move { Ok(view.files_of(ino).tree.xattr(ino, name).await?) }).await
    }

    fn edition(&self, ino: Ino) -> u64 {
        let Ok(saver) = self.leased() else { return 0 };
        let draw = || saver.resources.env.random();
        self.shared.edit(|view| *view.editions.entry(ino).or_insert_with(draw))
    }

    pub async fn list_xattrs(&self, ino: u64) -> FsResult<Vec<Bytes>> {
        let ino = Ino(ino);
        self.query(|view| async move {
            let xattrs = view.files_of(ino).tree.xattrs(ino).await?;
            // An import may have stored names that cannot be read here, and `cp -a` would trip on them.
            let names = xattrs.into_iter().map(|(name, _)| name);
            Ok(names.filter(|name| is_shown_xattr(name)).collect())
        })
        .await
    }

    pub async fn set_xattr(
        &self,
        ino: u64,
        name: &[u8],
        value: &[u8],
        mode: XattrMode,
    ) -> FsResult<()> {
        self.change_xattr(Ino(ino), name, Some(value), mode).await
    }

    pub async fn remove_xattr(&self, ino: u64, name: &[u8]) -> FsResult<()> {
        self.change_xattr(Ino(ino), name, None, XattrMode::Replace).await
    }

    async fn change_xattr(
        &self,
        ino: Ino,
        name: &[u8],
        value: Option<&[u8]>,
        mode: XattrMode,
    ) -> FsResult<()> {
        if is_acl(name) {
            return self.set_acl(ino.0, name, value, false).await;
        }
        check_name(name)?;
        ensure(name != LEASE_XATTR || self.is_sealed(), Errno::PERM)?;
        self.change(Touches::Metadata, |mut txn| async move {
            let mut inode = txn.inode(ino).await?;
            put_xattr(&mut txn, ino, name, value, mode).await?;
            txn.put_changed(ino, &mut inode);
            txn.done(())
        })
        .await
    }
}

/// Sets or removes an attribute, and leaves it to the caller to store the inode.
pub(super) async fn put_xattr(
    txn: &mut Txn<'_>,
    ino: Ino,
    name: &[u8],
    value: Option<&[u8]>,
    mode: XattrMode,
) -> Outcome<()> {
    let xattrs = txn.view.files_of(ino).tree.xattrs(ino).await?;
    let old = xattrs.iter().find(|old| old.0 == name);
    ensure(mode != XattrMode::Create || old.is_none(), Errno::EXIST)?;
    ensure(mode != XattrMode::Replace || old.is_some(), Errno::NODATA)?;
    if old.is_none() && value.is_none() {
        return Ok(());
    }
    let size = |(name, value): &(Bytes, Bytes)| xattr_bytes(name, value);
    let added = value.map_or(0, |value| xattr_bytes(name, value)) - old.map_or(0, size);
    let total = xattrs.iter().map(size).sum::<i64>() + added;
    ensure(added <= 0 || total <= XATTR_BYTES_MAX, Errno::NOSPC)?;
    txn.grow(ino, added)?;
    let key = Key::Xattr { ino, name: Bytes::copy_from_slice(name) };
    txn.push(Step::Set(key, value.map(Bytes::copy_from_slice)));
    Ok(())
}

pub fn is_shown_xattr(name: &[u8]) -> bool {
    check_name(name).is_ok()
}

fn check_name(name: &[u8]) -> FsResult<()> {
    ensure(name.len() <= NAME_BYTES_MAX, Errno::RANGE)?;
    if is_acl(name) {
        return Ok(());
    }
    let rest = NAMESPACES.iter().find_map(|namespace| name.strip_prefix(*namespace));
    ensure(!rest.ok_or(Errno::OPNOTSUPP)?.is_empty(), Errno::INVAL)
}
