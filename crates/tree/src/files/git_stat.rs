//! What git's index records of an inode.

use forklog_git::index::Stat;

use super::Inode;

impl Inode {
    /// Its times, its size and the inode `number`, cut to 32 bits as git cuts them. The rest is zero.
    pub fn git_stat(&self, number: u64) -> Stat {
        Stat {
            ctime: self.ctime.seconds as u32,
            ctime_nanos: self.ctime.nanos,
            mtime: self.mtime.seconds as u32,
            mtime_nanos: self.mtime.nanos,
            ino: number as u32,
            size: self.size as u32,
            ..Stat::default()
        }
    }
}
