//! `pull`: the [`Puller`] that the server was given makes the base, and this gives it its name.

use std::sync::Arc;

use forklog_core::{Error, Namespace, Result, offload};
use forklog_ledger::answers::Answer;
use forklog_ledger::keys::{IdempotencyKey, Scope};
use forklog_ledger::{bases, finish, origins};
use forklog_protocol::api::{Pull, Pulled, PulledImage};
use forklog_protocol::{Attempt, Call, author, namespace, while_wanted};
use futures::future::BoxFuture;

use crate::handlers::limits;
use crate::inspect::check;
use crate::soft_state::LastNamed;
use crate::{Routes, ShardLeader};

/// This crate reaches the network only through what it is given, and that goes for registries too.
pub type Puller =
    Box<dyn Fn(Namespace, Pull) -> BoxFuture<'static, Result<PulledImage>> + Send + Sync>;

pub fn register(routes: &mut Routes) {
    routes.on_attempt(|_| Scope::Shard, pull);
}

async fn pull(leader: Arc<ShardLeader>, mut call: Pull, attempt: Attempt) -> Result<Pulled> {
    // Pulls that differ only in this share their work.
    let moves_name = !std::mem::take(&mut call.spares_name);
    let (namespace, name) = (namespace()?, call.name.clone().unwrap_or(call.reference.clone()));
    limits::check_base_name(&name)?;
    let answer = Answer::of(namespace, attempt.series, &[Pull::NAME, &call.reference, &name]);
    if let Some(first) = answer.lookup(&leader.shard).await? {
        return leader.confirmed(Ok(first)).await;
    }
    let reference = call.reference.clone();
    leader.keep_old_name(namespace, &name).await?;
    let may_name =
        origins::check_name(&leader.shard, (namespace, &name), Some(&reference), author()?);
    if let Err(refusal) = may_name.await {
        return leader.confirmed(Err(refusal)).await;
    }
    let puller =
        leader.node.puller.get().ok_or_else(|| Error::denied("this server pulls no images"))?;
    let (last, mut is_afresh) =
        (leader.pulled_names.watch(namespace, bases::shortest(&name)), call.no_share);
    let mut image = while_wanted(puller(namespace, call.clone())).await?;
    let (id, import) = (image.pulled.base, &image.import);
    let call_key = IdempotencyKey::new(Scope::Shard, &import.key, import)?.within(namespace);
    let is_old_under_new_name = async || -> Result<bool> {
        Ok(!image.is_new
            && bases::holder_of(&leader.shard, namespace, &name).await? != Some(id)
            && call_key.lookup(&leader.shard).await? == Some(id))
    };
    // A damaged base gets no further name. Pulls take turns to find out, so that only the first reads it.
    let turn = match is_old_under_new_name().await? {
        true => Some(while_wanted(leader.in_flight.enter(&call_key)).await?),
        false => None,
    };
    let node = leader.node.clone();
    let is_sound = while_wanted(offload(async move { check::is_sound(&node, id).await }));
    if turn.is_some() && is_old_under_new_name().await? && !is_sound.await? {
        is_afresh = true;
        image = while_wanted(puller(namespace, Pull { no_share: true, ..call })).await?;
    }
    let naming = Naming {
        leader: &leader,
        namespace,
        name,
        reference,
        image,
        is_afresh,
        moves_name,
        answer,
        last,
    };
    while !naming.commit().await? {}
    Ok(naming.image.pulled)
}

struct Naming<'a> {
    leader: &'a ShardLeader,
    namespace: Namespace,
    name: String,
    reference: String,
    image: PulledImage,
    /// Whether the base was stored afresh, to replace the one that plain pulls have been given.
    is_afresh: bool,
    /// Whether it takes the name from another base.
    moves_name: bool,
    answer: Answer,
    last: Arc<LastNamed>,
}

impl Naming<'_> {
    /// Takes the name from any other base, as a tag moves. That base stays, for the sessions that it
    /// has. False if a later pull overtook this one meanwhile, and nothing was done.
    async fn commit(&self) -> Result<bool> {
        let Self { leader, namespace, name, reference, image, .. } = self;
        let (id, import) = (image.pulled.base, &image.import);
        let call_key = IdempotencyKey::new(Scope::Shard, &import.key, import)?.within(*namespace);
        let is_overtaken = |last: Option<_>| {
            last.is_some_and(|(other, asked_at)| other != call_key.key && asked_at > image.asked_at)
        };
        let holder = bases::holder_of(&leader.shard, *namespace, name).await?;
        let was_overtaken = is_overtaken(*self.last.lock())
            || !self.moves_name && holder.is_some_and(|it| it != id);
        let mut txn = match holder.filter(|holder| *holder != id && !was_overtaken) {
            Some(holder) => leader.begin_unmirrored(holder).await?,
            None => leader.begin(id.0).await?,
        };
        let may_name =
            origins::check_name(&txn, (*namespace, name), Some(reference), author()?).await;
        if let Err(refusal) = may_name {
            return finish(txn, Err(refusal)).await;
        }
        match origins::old_keeper(&txn, (*namespace, name), Some(reference), author()?).await? {
            keeper if was_overtaken || keeper == Some(id) => {}
            Some(_) => return finish(txn, Err(origins::kept_since_upgrade(name))).await,
            None => origins::keep_name(&mut txn, (*namespace, name), reference, author()?).await?,
        }
        if self.is_afresh {
            bases::take_key(&mut txn, id, call_key).await?;
        } else if call_key.lookup(&txn).await? != Some(id) {
            return Err(Error::unavailable(format!("base {id} has just been deleted or replaced")));
        }
        match bases::holder_of(&txn, *namespace, name).await? {
            now if now == Some(id) || was_overtaken => {}
            // Another base has taken the name meanwhile, and its mirrors were not revoked.
            now if now != holder => {
                return Err(Error::unavailable(format!("{name} has just moved")));
            }
            _ => bases::give_name(&mut txn, id, name).await?,
        }
        self.answer.record(&mut txn, &image.pulled, leader.node.env.now());
        let staged = {
            let last = &mut *self.last.lock();
            if is_overtaken(*last) && !was_overtaken {
                return Ok(false);
            }
            let staged = txn.stage()?;
            if !was_overtaken {
                let asked_at = last.map_or(image.asked_at, |(_, at)| at.max(image.asked_at));
                *last = Some((call_key.key, asked_at));
            }
            staged
        };
        staged.durable().await.map(|()| true)
    }
}
