//! Describing, locking and deleting bases.

use std::sync::Arc;

use forklog_core::{BaseId, Error, ErrorKind, Result, ShardId, Snapshot};
use forklog_ledger::answers::Answer;
use forklog_ledger::bases::{self, Base, Spelling};
use forklog_ledger::keys::{IdempotencyKey, Scope};
use forklog_ledger::{Reader, builds, finish, pins};
use forklog_log::{Txn, View};
use forklog_protocol::api::{BASES_SHARD, BaseInfo, BasePage, DeleteBase, Deleted, ImageInfo};
use forklog_protocol::api::{HealthcheckInfo, ListBases, ShowBase};
use forklog_protocol::{Attempt, Attempted, Call, namespace};
use forklog_tree::{Healthcheck, ImageConfig, ImageDetails, ImageExtras, ImageSettings, Tree};
use futures::future::try_join_all;

use super::pins::AskPin;
use crate::handlers::attempts::unless_key_refused;
use crate::handlers::limits;
use crate::handlers::namespaces::{name_to_show, spelling};
use crate::{Node, Routes, ShardLeader};

const NANOS: u64 = 1_000_000_000;
const PINS_ASKED_AT_ONCE: usize = 256;

pub fn register(routes: &mut Routes) {
    routes.on_attempt_in(|_, call| check_is_repeatable(call), |_| Scope::Shard, delete_base);
    routes.on_leader_of(|_, _| Ok(BASES_SHARD), list_bases);
    routes.on_leader_of(|_, _| Ok(BASES_SHARD), show_base);
}

async fn list_bases(leader: Arc<ShardLeader>, call: ListBases) -> Result<BasePage> {
    let limit = limits::page_size(call.limit)?;
    let read = async {
        let view = leader.shard.view();
        let found = bases::list(&view, namespace()?, call.after, limit).await?;
        let next = found.get(limit - 1).map(|last| last.id);
        // The steps of builds have a listing of their own.
        let are_steps =
            try_join_all(found.iter().map(|base| builds::is_step(&view, base.id))).await?;
        let listed = Vec::from_iter(found.iter().zip(are_steps).filter(|(_, is_step)| !is_step));
        let bases =
            try_join_all(listed.into_iter().map(|(base, _)| describe(&leader.node, &view, base)))
                .await?;
        Ok(BasePage { bases, next })
    };
    leader.page(limit, read, |page| page.bases.len()).await
}

async fn show_base(leader: Arc<ShardLeader>, call: ShowBase) -> Result<BaseInfo> {
    let view = leader.shard.view();
    let read = async {
        let base = bases::get(&view, &spelling(&call.base)?).await?;
        let tree = Tree::open(leader.node.chunks.clone(), &Snapshot::of_root(base.root));
        // Whoever repairs a damaged base needs its id and name.
        let image = match describe_image(&tree).await {
            Err(error) if error.kind == ErrorKind::Corrupt => None,
            image => image?,
        };
        Ok(BaseInfo { image, ..describe(&leader.node, &view, &base).await? })
    };
    leader.confirmed(read.await).await
}

async fn describe(node: &Node, view: &View, base: &Base) -> Result<BaseInfo> {
    let name = bases::name_of(view, base).await?;
    let namespace = name_to_show(node, base.id.0).await?;
    Ok(BaseInfo {
        base: base.id,
        name,
        namespace,
        from: base.import.from,
        created: base.created,
        image: None,
    })
}

async fn describe_image(tree: &Tree) -> Result<Option<ImageInfo>> {
    let Some(ImageSettings { config, extras, .. }) = tree.image_settings().await? else {
        return Ok(None);
    };
    let ImageConfig { env, working_dir, user } = config;
    let ImageExtras { shell, labels, exposed_ports, volumes, .. } = extras;
    let (architecture, entrypoint, cmd, healthcheck) = match tree.image_details().await? {
        Some(ImageDetails { architecture, entrypoint, cmd, healthcheck }) => {
            (architecture, Some(entrypoint), Some(cmd), healthcheck.map(describe_healthcheck))
        }
        None => Default::default(),
    };
    Ok(Some(ImageInfo {
        architecture,
        entrypoint,
        cmd,
        healthcheck,
        env,
        working_dir,
        user,
        shell,
        labels,
        exposed_ports: Vec::from_iter(exposed_ports),
        volumes: Vec::from_iter(volumes),
    }))
}

fn describe_healthcheck(check: Healthcheck) -> HealthcheckInfo {
    let or =
        |given: i64, default| u64::try_from(given).ok().filter(|it| *it > 0).unwrap_or(default);
    let seconds = |nanos, default: u64| or(nanos, default * NANOS).div_ceil(NANOS);
    HealthcheckInfo {
        test: check.test.unwrap_or_default(),
        interval: seconds(check.interval, 30),
        timeout: seconds(check.timeout, 30),
        start_period: seconds(check.start_period, 0),
        retries: or(check.retries, 3),
    }
}

impl ShardLeader {
    /// Locks the base that an id or a name stands for.
    pub(crate) async fn begin_on_base(&self, text: &Spelling) -> Result<(Txn, Base)> {
        let found = async {
            let txn = self.begin(bases::identify(&self.shard, text).await?.0).await?;
            let base = bases::get(&txn, text).await?;
            Ok((txn, base))
        };
        match found.await {
            Err(refusal) => self.confirmed(Err(refusal)).await,
            found => found,
        }
    }
}

/// A late copy of a bare delete by name has the same bytes as a new call for the next base of that
/// name, so no answer to it could be right for both.
fn check_is_repeatable(Attempted { call, attempt }: &Attempted<DeleteBase>) -> Result<ShardId> {
    if call.base.parse::<BaseId>().is_err() && call.key.is_none() && attempt.is_none() {
        return Err(Error::invalid("a delete by name needs a `key`")
            .with_hint("give a new key for each base that you mean, or give the base's id"));
    }
    Ok(BASES_SHARD)
}

async fn delete_base(
    leader: Arc<ShardLeader>,
    call: DeleteBase,
    attempt: Attempt,
) -> Result<Deleted> {
    let namespace = namespace()?;
    if call.prepare {
        let check = async {
            check_unused(&leader, bases::identify(&leader.shard, &spelling(&call.base)?).await?)
                .await
        };
        return leader.confirmed(check.await.map(|()| Deleted { deleted: Vec::new() })).await;
    }
    let Some(key) = &call.key else {
        // An id always stands for the same base, but a name may have moved on since an earlier copy.
        let answer = Answer::of(namespace, attempt.series, &[DeleteBase::NAME, &call.base]);
        let answer = call.base.parse::<BaseId>().is_err().then_some(&answer);
        return delete_once(&leader, &call, answer).await;
    };
    let call_key = IdempotencyKey::new(Scope::Shard, key, &call)?.within(namespace);
    let answer = Answer::of(namespace, 0, &[DeleteBase::NAME, &call.base, key]);
    // A success outweighs an earlier refusal of the key, which would be repeated below.
    if let Some(first) = answer.lookup(&leader.shard).await? {
        return leader.confirmed(Ok(first)).await;
    }
    let deletion = Box::pin(delete_once(&leader, &call, Some(&answer)));
    unless_key_refused(&leader, call_key, attempt, deletion).await
}

/// The caller sees to it that the calls which share an `answer` take turns.
async fn delete_once(
    leader: &Arc<ShardLeader>,
    call: &DeleteBase,
    answer: Option<&Answer>,
) -> Result<Deleted> {
    if let Some(answer) = answer
        && let Some(first) = answer.lookup(&leader.shard).await?
    {
        return leader.confirmed(Ok(first)).await;
    }
    let id = leader.confirmed(bases::identify(&leader.shard, &spelling(&call.base)?).await).await?;
    leader.keep_old_names_of(id, None).await?;
    leader.repair_mirrors().await?;
    // Asking first spares a base that is in use the loss of its mirrors.
    if leader.shard.row::<Base>(id).await?.is_some() {
        check_unused(leader, id).await?;
    }
    let mut txn = leader.begin_unmirrored(id).await?;
    let outcome = async {
        if let Some(base) = txn.row::<Base>(id).await? {
            // Only now can no `create` succeed, so only this answer stays true.
            check_unused(leader, id).await?;
            bases::delete(&mut txn, &base).await?;
        }
        let deleted = Deleted { deleted: vec![id.to_string()] };
        if let Some(answer) = answer {
            answer.record(&mut txn, &deleted, leader.node.env.now());
        }
        Ok(deleted)
    }
    .await;
    finish(txn, outcome).await
}

/// `Held` if any session comes from the base.
async fn check_unused(leader: &ShardLeader, id: BaseId) -> Result<()> {
    let mut after = None;
    loop {
        let pins = pins::list(&leader.shard, id.0, after, PINS_ASKED_AT_ONCE).await?;
        let Some(last) = pins.last() else { return Ok(()) };
        after = Some(last.user);
        let asks = pins.iter().map(|pin| async {
            let ask = AskPin { owner: id.0, user: pin.user };
            match leader.node.call(pin.user.family.shard, &ask).await?.used_by {
                Some(family) => {
                    Err(Error::held(format!("base {id} is used by sessions of family {family}"))
                        .with_hint("delete them first; `forklog list` shows each session's base"))
                }
                None => Ok(()),
            }
        });
        try_join_all(asks).await?;
    }
}
