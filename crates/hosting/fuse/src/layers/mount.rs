//! The FUSE mount of a shared lower. It is in no mount table, so nobody can reach it by a path, and a
//! dead host leaves nothing to clear.

use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::{Arc, Once};

use forklog_core::Result;
use rustix::fs::{Mode, OFlags, openat};

use super::base::Base;
use super::fill::fill;
use super::pins::Pins;
use super::requests::LowerFiles;
use crate::attach::{mount_read_only, open_device};
use crate::connection::{Connection, Reader};
use crate::context::MountContext;
use crate::fuse::Device;
use crate::mount::{check_descriptors, failed};
use crate::self_calls::PrivateFd;

/// Dropping it blocks, since the last reference to a superblock frees all that the kernel has cached.
pub struct LowerMount {
    pub connection: Arc<Connection>,
    pub pins: Arc<Pins>,
    /// Its root, for the host's own calls.
    pub top: PrivateFd,
    filling: Once,
    _reader: Reader,
    /// Pins are opened through this mount, which must stay in its anonymous namespace for that.
    pub anchor: OwnedFd,
}

impl LowerMount {
    /// Blocks.
    pub fn new(context: &MountContext, base: Arc<Base>, serves_xattrs: bool) -> Result<Arc<Self>> {
        check_descriptors()?;
        let device = open_device()?;
        let anchor = mount_read_only(device.as_fd()).map_err(failed)?;
        let device = Device::greet(device, context.queue_limit)?;
        let connection = Connection::new(device, context.self_calls.clone(), false);
        let files = connection.serve_as_shared_lower(LowerFiles::new(base.clone(), serves_xattrs));
        connection.show(base.files.clone());
        let reader = Reader::start(connection.clone()).map_err(failed)?;
        // Only the first opening sends requests, for which a thread must not hold the host's descriptors.
        let path = format!("/proc/self/fd/{}", anchor.as_raw_fd());
        let top = context.self_calls.open(path.into()).map_err(failed)?;
        let again = openat(&anchor, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
        let pins = Pins::new(again.map_err(|errno| failed(errno.into()))?);
        let _ = files.pins.set(pins.clone());
        Ok(Arc::new(Self { connection, pins, top, filling: Once::new(), _reader: reader, anchor }))
    }

    /// Does nothing but for the first lease, which must be a user of the pins by now.
    pub fn start_filling(self: &Arc<Self>, base: &Base) {
        self.filling
            .call_once(|| drop(tokio::spawn(fill(Arc::downgrade(self), base.files.tree()))));
    }

    /// Another mount of the same superblock, which is not yet attached anywhere. Blocks.
    pub fn mount_again(&self) -> std::io::Result<OwnedFd> {
        mount_read_only(self.connection.device.as_fd())
    }
}

impl Drop for LowerMount {
    fn drop(&mut self) {
        self.connection.close();
    }
}
