//! `delete`.

use std::collections::HashSet;

use forklog_client::{Client, delete_each, stopped_after};
use forklog_core::{BaseId, ErrorKind, Result, SessionId};
use forklog_protocol::api::{Delete, DeleteBase, Deleted, ListSessions, Show, ShowBase};
use futures::{StreamExt, TryStreamExt, stream};

use super::flags::Labels;
use crate::report::Report;

const LOOKUPS_AT_ONCE: usize = 64;

#[derive(clap::Args)]
pub struct DeleteArgs {
    /// The id of a session, or the id or name of a base
    #[arg(required_unless_present = "labels", conflicts_with = "labels", value_name = "S")]
    names: Vec<String>,
    #[command(flatten)]
    labels: Labels,
    /// End the leases of sessions that are mounted, instead of refusing
    #[arg(long)]
    force: bool,
    /// The same key again spares a base that has got one of these names since
    #[arg(long, value_name = "K", conflicts_with = "labels")]
    key: Option<String>,
}

/// Each deletion is a commit of its own, in this order. Those that will probably be refused go
/// first, so that a refusal finds nothing changed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    /// Only a deletion tells what is already deleted from what never was, and it changes nothing.
    Absent,
    Doubtful,
    /// A session whose lease shows as live is only [prepared](Delete::prepare) in this turn.
    Mounted,
    /// So is one whose lease shows as lapsed, since its host may yet wake.
    Lapsed,
    Session,
    /// After the sessions, which may be the last to use it.
    Base(BaseId),
}

impl Turn {
    fn only_prepares(self) -> bool {
        matches!(self, Self::Mounted | Self::Lapsed)
    }
}

impl DeleteArgs {
    pub async fn delete(self, client: &Client) -> Result<Report> {
        let force = self.force;
        if self.names.is_empty() {
            let ids = client.delete_labelled(&self.labels.into_map()?, force).await?;
            let deleted = Vec::from_iter(ids.iter().map(SessionId::to_string));
            return Ok(Report::lines(&Deleted { deleted: deleted.clone() }, deleted));
        }
        let mut turns = match self.names.len() {
            1 => vec![Turn::Doubtful],
            _ => each(&self.names, |name| turn_of(client, name, force)).await?,
        };
        if turns.iter().any(|turn| matches!(turn, Turn::Base(_))) {
            let kept = bases_in_use_without(client, &self.names).await?;
            for turn in &mut turns {
                if matches!(turn, Turn::Base(base) if kept.contains(base)) {
                    *turn = Turn::Doubtful;
                }
            }
        }
        let mut order: Vec<_> = turns.into_iter().zip(self.names.iter().enumerate()).collect();
        let held = order.iter().filter(|(turn, _)| turn.only_prepares());
        order.extend(Vec::from_iter(held.map(|(_, named)| (Turn::Session, *named))));
        order.sort();

        let (mut deleted, mut count) = (vec![String::new(); self.names.len()], 0);
        for group in order.chunk_by(|a, b| a.0 == b.0) {
            if group[0].0.only_prepares() {
                delete_each(group, |(_, (_, name))| prepare(client, name), &mut Vec::new())
                    .await
                    .map_err(|error| stopped_after(count, error))?;
                continue;
            }
            let mut ids = Vec::new();
            let outcome = delete_each(
                group,
                |(_, (_, name))| delete(client, name, force, &self.key),
                &mut ids,
            )
            .await;
            if group[0].0 != Turn::Absent {
                count += ids.len();
            }
            outcome.map_err(|error| stopped_after(count, error))?;
            group.iter().zip(ids).for_each(|((_, (index, _)), id)| deleted[*index] = id);
        }
        Ok(Report::lines(&Deleted { deleted: deleted.clone() }, deleted))
    }
}

async fn each<'a, I, T, F: Future<Output = Result<T>>>(
    items: &'a [I],
    work: impl FnMut(&'a I) -> F,
) -> Result<Vec<T>> {
    stream::iter(items).map(work).buffered(LOOKUPS_AT_ONCE).try_collect().await
}

async fn turn_of(client: &Client, name: &str, force: bool) -> Result<Turn> {
    let turn = match name.parse::<SessionId>() {
        Ok(session) => client.call(&Show { session }).await.map(|info| match info.holder {
            Some(holder) if holder.live && !force => Turn::Mounted,
            Some(_) if !force => Turn::Lapsed,
            _ => Turn::Session,
        }),
        Err(_) => {
            client.call(&ShowBase { base: name.to_owned() }).await.map(|it| Turn::Base(it.base))
        }
    };
    turn.or_else(
        |error| if error.kind == ErrorKind::NotFound { Ok(Turn::Absent) } else { Err(error) },
    )
}

/// The bases that will still have sessions once those among `names` are deleted.
async fn bases_in_use_without(client: &Client, names: &[String]) -> Result<HashSet<BaseId>> {
    let named: HashSet<SessionId> = names.iter().filter_map(|name| name.parse().ok()).collect();
    let (mut bases, mut after) = (HashSet::new(), None);
    loop {
        let page = client.call(&ListSessions { after, ..Default::default() }).await?;
        let staying = page.sessions.iter().filter(|it| !named.contains(&it.session));
        bases.extend(staying.map(|it| it.base));
        after = page.next;
        if after.is_none() {
            return Ok(bases);
        }
    }
}

async fn prepare(client: &Client, name: &str) -> Result<Deleted> {
    client.call(&Delete { prepare: true, ..Delete::by_id(name.parse()?, false) }).await
}

async fn delete(client: &Client, name: &str, force: bool, key: &Option<String>) -> Result<String> {
    let done = match name.parse() {
        Ok(session) => client.call(&Delete::by_id(session, force)).await?,
        Err(_) => client.call(&DeleteBase { key: key.clone(), ..DeleteBase::of(name) }).await?,
    };
    Ok(done.deleted.concat())
}
