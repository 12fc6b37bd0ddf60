//! Confines a call to its token's namespace.
//!
//! A call that names families is checked here, before its handler runs. One that names none is
//! refused to a team unless it is listed here, as a call whose handler asks for [`namespace`], or
//! tells only of hosts, which all teams see.

use forklog_core::{Error, Namespace, Result};

use crate::api::*;
use crate::{Call, not_allowed};

const SELF_CONFINING: &[&str] = &[
    BeginImport::NAME,
    Build::NAME,
    Check::NAME,
    ClusterStatus::NAME,
    Commit::NAME,
    Create::NAME,
    DeleteBase::NAME,
    DiffFiles::NAME,
    DiskUsage::NAME,
    Exec::NAME,
    ListBases::NAME,
    ListBuildCache::NAME,
    ListFiles::NAME,
    ListHosts::NAME,
    ListSessions::NAME,
    OpenFiles::NAME,
    PlanBuild::NAME,
    Pull::NAME,
    ReadChunks::NAME,
    ReadFile::NAME,
    ReadPack::NAME,
    ShowBase::NAME,
    ShowNotices::NAME,
    ShowOverview::NAME,
    ShowQuota::NAME,
    ShowTop::NAME,
];

tokio::task_local! {
    static NAMESPACE: Option<Namespace>;
}

pub(crate) fn confine<C: Call>(call: &C, namespace: Namespace) -> Result<()> {
    let families = call.families();
    if families.is_empty() && !SELF_CONFINING.contains(&C::NAME) {
        return Err(not_allowed(C::NAME));
    }
    families.into_iter().try_for_each(|family| namespace.check(family))
}

/// The namespace of the current handler's caller, which calls between servers pass on. It fails on
/// any other task, so that work which has lost track of its caller is never taken to be unconfined.
pub fn namespace() -> Result<Namespace> {
    let unknown = || Error::internal("the caller's namespace is not known on this task");
    NAMESPACE.try_with(|it| *it).ok().flatten().ok_or_else(unknown)
}

/// Runs `work` for a caller in `namespace`.
pub fn in_namespace<F: Future>(
    namespace: Option<Namespace>,
    work: F,
) -> impl Future<Output = F::Output> {
    NAMESPACE.scope(namespace, work)
}
