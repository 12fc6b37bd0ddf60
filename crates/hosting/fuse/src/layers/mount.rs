//! The FUSE mount of a shared lower. It is in no mount table, so nobody can reach it by a path, and a
//! dead host leaves nothing to clear.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;

use forklog_core::Result;
use rustix::fs::{Mode, OFlags, openat};

use super::base::Base;
use super::pins::Pins;
use super::requests::LowerFiles;
use crate::attach::{mount_read_only, open_device};
use crate::connection::{Connection, Reader};
use crate::context::MountContext;
use crate::fuse::Device;
use crate::mount::{check_descriptors, failed};
use crate::self_calls::with_own_descriptors;

/// Dropping it blocks, since the last reference to a superblock frees all that the kernel has cached.
pub struct LowerMount {
    pub connection: Arc<Connection>,
    pub pins: Arc<Pins>,
    _reader: Reader,
    /// Pins are opened through this mount, which must stay in its anonymous namespace for that.
    _anchor: OwnedFd,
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
        let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
        let open_top = || Ok(openat(&anchor, ".", flags, Mode::empty())?);
        // Only the first of these sends requests, for which a thread must not hold the host's descriptors.
        with_own_descriptors(&[anchor.as_fd()], || open_top().map(drop)).map_err(failed)?;
        let pins = Pins::new(open_top().map_err(failed)?);
        let _ = files.pins.set(pins.clone());
        Ok(Arc::new(Self { connection, pins, _reader: reader, _anchor: anchor }))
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
