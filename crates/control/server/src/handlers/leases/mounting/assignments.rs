//! Leases on their way to hosts, and the call that mounts them.

use forklog_core::limits::MESSAGE_BYTES_MAX;
use forklog_core::{Error, LeaseId, Result};
use forklog_ledger::leases::Holder;
use forklog_protocol::api::Resumed;
use forklog_protocol::node::{Files, Grant, HostRun, Mount};

use crate::Node;

const CALL_TAIL_BYTES_MAX: usize = MESSAGE_BYTES_MAX / 4;

pub struct Assignment {
    pub host: HostRun,
    pub grant: Grant,
    /// The hosts that it has been given to in this call.
    pub tries: u32,
}

impl Assignment {
    pub fn new(lease: LeaseId, Holder { host, upload, acquired }: Holder, files: Files) -> Self {
        let grant = Grant { lease, upload, position: acquired, files };
        Self { host, grant, tries: 1 }
    }

    pub fn lease(&self) -> LeaseId {
        self.grant.lease
    }

    pub fn mounted(self, path: String) -> Resumed {
        let Grant { lease, position, .. } = self.grant;
        let LeaseId { session, epoch } = lease;
        Resumed { session, host: self.host.name, path, lease, epoch, position, ended: false }
    }
}

/// One group for each host, unless the tails in its grants would not fit one call.
pub fn by_host(mut assignments: Vec<Assignment>) -> Vec<Vec<Assignment>> {
    assignments.sort_by(|a, b| a.host.cmp(&b.host));
    let (mut groups, mut bytes) = (Vec::<Vec<Assignment>>::new(), 0);
    for assignment in assignments {
        // The call carries the files of siblings once.
        let (files, last) = (&assignment.grant.files, groups.last().and_then(|it| it.last()));
        if last.is_none_or(|last| last.grant.files != *files) {
            bytes += files.snapshot.tail_bytes();
        }
        match groups.last_mut() {
            Some(group) if group[0].host == assignment.host && bytes < CALL_TAIL_BYTES_MAX => {
                group.push(assignment)
            }
            _ => {
                bytes = 0;
                groups.push(vec![assignment]);
            }
        }
    }
    groups
}

/// One call for all the seats of one host. With nowhere else to go, it waits as long as it can.
pub async fn mount(
    node: &Node,
    group: Vec<Assignment>,
    is_fixed: bool,
) -> (Vec<Assignment>, Result<Vec<String>>) {
    let host = &group[0].host;
    let grants = group.iter().map(|assignment| assignment.grant.clone()).collect();
    let call = Mount { host: host.clone(), grants };
    let answer = tokio::select! {
        biased;
        answer = node.mounts.time(node.call_host(&host.address, &call)) => answer,
        () = node.mounts.falls_silent(node, host), if !is_fixed => {
            Err(Error::unavailable("it does not answer"))
        }
    };
    let miscounted = || Error::internal("the host gave the wrong number of paths");
    let is_whole = |paths: &Vec<_>| paths.len() == group.len();
    let answer = answer.and_then(|paths| Some(paths).filter(is_whole).ok_or_else(miscounted));
    (group, answer)
}
