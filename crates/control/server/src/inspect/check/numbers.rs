//! Finds the bases and sessions in which files share inode numbers, as the builds of 0.6.0 left them.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::{BaseId, ErrorKind, Result};
use forklog_protocol::api::{At, BASES_SHARD, ListBases, Problem, SessionInfo};
use forklog_protocol::api::{Subject, When};
use forklog_tree::{NumberFaults, Tree};
use futures::{StreamExt, TryStreamExt, stream};

use super::problems::PROBLEMS_MAX;
use crate::Node;
use crate::handlers::sessions::listings;
use crate::inspect::Files;

const TREES_AT_ONCE: usize = 16;

struct Search<'a> {
    node: &'a Node,
    /// For each base that has been looked at, whether its sessions must be too.
    suspects_sessions: BTreeMap<BaseId, bool>,
    problems: Vec<Problem>,
}

/// Looks at one session and its base, or else at all of both. A cached step counts only if it has a
/// session, since no build uses one of 0.6.0 again.
pub async fn problems(node: &Node, only: Option<SessionInfo>) -> Result<Vec<Problem>> {
    let mut search = Search { node, suspects_sessions: BTreeMap::new(), problems: Vec::new() };
    if let Some(session) = only {
        return search.sessions(vec![session]).await.map(|()| search.problems);
    }
    let mut bases = Some(ListBases::default());
    while let Some(call) = bases.take_if(|_| search.problems.len() <= PROBLEMS_MAX)
        && let Some(page) = if_readable(node.call(BASES_SHARD, &call).await)?
    {
        search.bases(page.bases.iter().map(|it| it.base).collect()).await?;
        bases = page.next.map(|after| ListBases { after: Some(after), ..call });
    }
    for shard in node.all_shards().await? {
        let mut rest = Some(None);
        while let Some(after) = rest.filter(|_| search.problems.len() <= PROBLEMS_MAX)
            && let Some(page) = if_readable(listings::list_in(node, shard, after).await)?
        {
            search.sessions(page.sessions).await?;
            rest = page.next.map(Some);
        }
    }
    Ok(search.problems)
}

impl Search<'_> {
    async fn bases(&mut self, mut bases: BTreeSet<BaseId>) -> Result<()> {
        bases.retain(|base| !self.suspects_sessions.contains_key(base));
        let subjects = Vec::from_iter(bases.iter().map(|it| Subject::Base(it.to_string())));
        for (base, faults) in bases.into_iter().zip(self.faults_of(subjects).await?) {
            let is_named = !faults.repeated.is_empty();
            self.suspects_sessions.insert(base, faults.has_low_count && !is_named);
            let rest = ", in its sessions too; build it again or build FROM it, and then delete it";
            self.report(base.to_string(), &faults, rest);
        }
        Ok(())
    }

    async fn sessions(&mut self, mut sessions: Vec<SessionInfo>) -> Result<()> {
        self.bases(sessions.iter().map(|it| it.base).collect()).await?;
        sessions.retain(|it| self.suspects_sessions[&it.base]);
        let head =
            |it: &SessionInfo| Subject::Session(At { session: it.session, when: When::Saved });
        let found = self.faults_of(sessions.iter().map(head).collect()).await?;
        for (info, faults) in sessions.iter().zip(found) {
            let rest = "; commit it and build FROM that, and then delete both";
            self.report(info.session.to_string(), &faults, rest);
        }
        Ok(())
    }

    fn report(&mut self, at: String, faults: &NumberFaults, rest: &str) {
        let count = faults.repeated.len();
        let message = format!("{count} of its files have another's inode number{rest}");
        self.problems.extend((count > 0).then_some(Problem { at, file: None, message }));
    }

    async fn faults_of(&self, subjects: Vec<Subject>) -> Result<Vec<NumberFaults>> {
        let node = self.node;
        let read = move |subject| async move {
            let (files, reserve) = (
                Files::open(node, subject).await?,
                node.work.reserve_shared(Tree::FIRST_REACH_BYTES),
            );
            let ([files], job) = Files::once_reserved(node, [files], reserve).await?;
            files.explain(node, files.tree.number_faults(&job).await).await
        };
        let reads = stream::iter(subjects).map(read).buffered(TREES_AT_ONCE);
        reads.map(|it| if_readable(it).map(Option::unwrap_or_default)).try_collect().await
    }
}

/// Either may have just been deleted, and the rest of the check reports a damaged tree or shard.
fn if_readable<T>(answer: Result<T>) -> Result<Option<T>> {
    match answer {
        Err(error) if matches!(error.kind, ErrorKind::Corrupt | ErrorKind::NotFound) => Ok(None),
        answer => answer.map(Some),
    }
}
