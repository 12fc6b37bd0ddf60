//! `delete`.

use forklog_client::Client;
use forklog_core::{ErrorKind, Result, SessionId};
use forklog_protocol::api::{Delete, DeleteBase, Deleted, Show, ShowBase};
use futures::{StreamExt, TryStreamExt, stream};

use crate::report::Report;

/// Enough for many deletions to share each commit.
const AT_ONCE: usize = 64;

#[derive(clap::Args)]
pub struct DeleteArgs {
    /// The id of a session, or the id or name of a base
    #[arg(required = true, value_name = "S")]
    names: Vec<String>,
}

/// Each deletion is a commit of its own, in this order. Those that will probably be refused go
/// first, so that a refusal finds nothing changed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    Doubtful,
    Session,
    /// After the sessions, which may be the last to use it.
    Base,
}

impl DeleteArgs {
    pub async fn delete(self, client: &Client) -> Result<Report> {
        let turns = match self.names.len() {
            1 => vec![Turn::Doubtful],
            _ => each(&self.names, |name| turn_of(client, name)).await?,
        };
        let mut order: Vec<_> = turns.into_iter().zip(self.names.iter().enumerate()).collect();
        order.sort();

        let mut deleted = vec![String::new(); order.len()];
        for group in order.chunk_by(|a, b| a.0 == b.0) {
            let ids =
                each(group, |(_, (_, name))| delete(client, name)).await.map_err(|error| {
                    match group[0].0 == Turn::Base && order.iter().any(|it| it.0 == Turn::Session) {
                        true => error.with_hint("the sessions that were named are deleted"),
                        false => error,
                    }
                })?;
            group.iter().zip(ids).for_each(|((_, (index, _)), id)| deleted[*index] = id);
        }
        Ok(Report::lines(&Deleted { deleted: deleted.clone() }, deleted))
    }
}

async fn each<'a, I, T, F: Future<Output = Result<T>>>(
    items: &'a [I],
    work: impl FnMut(&'a I) -> F,
) -> Result<Vec<T>> {
    stream::iter(items).map(work).buffered(AT_ONCE).try_collect().await
}

async fn turn_of(client: &Client, name: &str) -> Result<Turn> {
    let turn = match name.parse::<SessionId>() {
        Ok(session) => client.call(&Show { session }).await.map(|info| match info.holder {
            Some(holder) if holder.live => Turn::Doubtful,
            _ => Turn::Session,
        }),
        Err(_) => client.call(&ShowBase { base: name.to_owned() }).await.map(|_| Turn::Base),
    };
    // Only a deletion tells what is already deleted from what never was.
    turn.or_else(
        |error| if error.kind == ErrorKind::NotFound { Ok(Turn::Doubtful) } else { Err(error) },
    )
}

async fn delete(client: &Client, name: &str) -> Result<String> {
    let done = match name.parse() {
        Ok(session) => client.call(&Delete { session }).await?,
        Err(_) => client.call(&DeleteBase { base: name.to_owned() }).await?,
    };
    Ok(done.deleted.concat())
}
