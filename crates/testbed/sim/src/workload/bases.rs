//! Bases come and go too, and a name moves among them, while other shards make sessions of them.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::retry::{FOREVER, retry};
use forklog_core::{BaseId, ChunkRef, ErrorKind, SessionId, StorePacks, UploadId};
use forklog_protocol::api::{At, Commit, IndexImport, ShareImport, When};
use forklog_protocol::api::{BeginImport, Create, DeleteBase, FinishImport, Gc, ImportBegun, Show};
use forklog_tree::testing::store_files;
use forklog_tree::{Chunks, PackWriter};
use futures::future::join_all;

use super::Lab;
use super::agent::NAMES;
use super::merges::{self, Side};
use crate::history::{Base, Files};

/// The only name, so that imports compete for it.
const NAME: &str = "repo";

/// Imports new files, or a copy of a base that shares all its data.
pub async fn import(lab: &Lab) -> Option<BaseId> {
    let original = some_base(lab).filter(|_| lab.world().odds(0.7));
    import_from(lab, original, lab.world().odds(0.3)).await
}

async fn import_from(lab: &Lab, original: Option<BaseId>, is_named: bool) -> Option<BaseId> {
    // A hint may lead to any base with the same files, or to none, and moves no name.
    let (hinted, original) = match !is_named && lab.world().odds(0.4) {
        true => (original, None),
        false => (None, original),
    };
    let (from, name) = (original.map(|base| base.to_string()), is_named.then(|| NAME.to_owned()));
    let begin = BeginImport { source: "dir".into(), name, from, key: lab.fresh_key() };
    let is_name_taken = |kind| is_named && kind == ErrorKind::Invalid;
    let (upload, shared) = match lab.ask(&begin).await {
        Ok(ImportBegun::Open { upload, from }) => (upload, from),
        Err(error) if is_name_taken(error.kind) => return None,
        Err(error) if original.is_some_and(|it| may_be_deleted(lab, it, error.kind)) => {
            return None;
        }
        other => panic!("{begin:?} gave {other:?}"),
    };
    let shared = match hinted {
        Some(base) => share(lab, upload, &begin.key, base).await,
        None => shared,
    };
    let (root, files) = match original.or(hinted).zip(shared) {
        Some((base, root)) => (root, lab.history.lock().bases[&base].files.clone()),
        None => {
            let files = NAMES[..3].iter().map(|name| (name.to_string(), lab.fresh_bytes()));
            let files = Files(files.collect());
            let listed =
                Vec::from_iter(files.0.iter().map(|(name, bytes)| (&name[..], &bytes[..])));
            let chunks = Chunks::new(Arc::new(StorePacks::new(lab.client.store())), 1 << 20);
            let writer = PackWriter::new(chunks, upload);
            (retry(FOREVER, || store_files(&writer, &listed)).await.expect("they are valid"), files)
        }
    };
    let (id, digests) = (BaseId(upload.family), vec![digest(&files)]);
    lab.history.lock().bases.insert(id, Base { files, is_named, ..Base::default() });
    if let Err(error) = lab.ask(&FinishImport { upload, root, key: begin.key.clone() }).await {
        // An import that is silent for too long is given up.
        let is_given_up = error.kind == ErrorKind::Fenced && !lab.is_calm;
        assert!(is_given_up || is_name_taken(error.kind), "{upload}: {error:?}");
        return None;
    }
    if let Some(original) = original.filter(|_| is_named) {
        let now = lab.now();
        lab.history.lock().base(original).unnamed.get_or_insert(now);
    }
    lab.must(&IndexImport { base: id, key: begin.key, digests }).await;
    lab.history.lock().base(id).is_made = true;
    Some(id)
}

/// Pins a base that has the files of `like`, and gives its root.
async fn share(lab: &Lab, upload: UploadId, key: &str, like: BaseId) -> Option<ChunkRef> {
    let digests = vec![digest(&lab.history.lock().bases[&like].files)];
    let roots = lab.ask(&ShareImport { upload, key: key.into(), digests, bases_max: 1 }).await;
    // Finishing an import that has been given up is refused too, and checked there.
    roots.ok()?.pop().map(|(root, _)| root)
}

fn digest(files: &Files) -> [u8; 32] {
    blake3::hash(format!("{files:?}").as_bytes()).into()
}

/// Makes a base of a fork that nobody else touches. That is deleted, so only the base keeps its files.
pub async fn commit(lab: &Lab, from: At) {
    let Some(forked) = lab.fork(from, 1, true).await else { return };
    let session = forked.children[0];
    if let Ok(Side { head, files, .. }) = merges::edit(lab, session).await {
        let (from, key) = (At { session, when: When::Exactly(head.position) }, lab.fresh_key());
        let commit = Commit { from, name: key.clone(), image: Default::default(), key };
        let collect = async {
            lab.think(Duration::from_millis(300)).await;
            lab.must(&Gc {}).await
        };
        let (made, _) = tokio::join!(biased; lab.must(&commit), collect);
        while !lab.delete(session).await {
            lab.think(Duration::from_secs(2)).await;
        }
        assert_eq!(lab.must(&commit).await, made, "applied twice: {commit:?}");
        lab.history
            .lock()
            .bases
            .insert(made.base, Base { files, is_made: true, ..Base::default() });
        lab.world().strike("checked: commits");
        // A base that follows on from it must keep those files too, once it is deleted.
        if lab.world().odds(0.5)
            && let Some(next) = import_from(lab, Some(made.base), false).await
        {
            lab.must(&Gc {}).await;
            delete(lab, made.base).await;
            create_from(lab, Some(next)).await;
        }
    }
    lab.history.lock().session(session).is_private = false;
}

pub async fn create(lab: &Lab) {
    let by_id = some_base(lab).filter(|_| lab.world().odds(0.7));
    if create_from(lab, by_id).await.is_none() {
        import(lab).await;
    }
}

/// With no `base`, it goes by the name.
async fn create_from(lab: &Lab, base: Option<BaseId>) -> Option<SessionId> {
    let text = base.map_or(NAME.to_owned(), |base| base.to_string());
    let create = Create {
        base: text,
        labels: Default::default(),
        startup: Default::default(),
        limits: Default::default(),
        key: lab.fresh_key(),
    };
    let began = lab.now();
    let session = match lab.ask(&create).await {
        Ok(created) => created.session,
        Err(error) => {
            let is_explained = base.is_none_or(|base| may_be_deleted(lab, base, error.kind));
            assert!(is_explained && error.kind == ErrorKind::NotFound, "{create:?}: {error:?}");
            return None;
        }
    };
    let given = lab.must(&Show { session }).await.base;
    let mut history = lab.history.lock();
    let Base { is_named, unnamed, deleted, .. } = *history.base(given);
    let is_meant =
        base.map_or(is_named && unnamed.is_none_or(|at| at > began), |base| base == given);
    assert!(is_meant, "stale: {create:?} gave {given}");
    assert!(deleted.is_none(), "lost: {given} was deleted under {session}");
    history.add_root(session, given);
    Some(session)
}

/// Has each shard make its first mirror of a new base while that is collected, deleted or renamed.
/// The second round finds out whether the first has left every mirror sound.
pub async fn race(lab: &Lab) {
    let world = lab.world();
    let Some(base) = import_from(lab, None, world.odds(0.5)).await else { return };
    let is_named = lab.history.lock().bases[&base].is_named;
    let soon = || lab.think(Duration::from_millis(300));
    for _ in 0..2 {
        let create = async |_| {
            soon().await;
            create_from(lab, Some(base).filter(|_| !is_named || world.odds(0.5))).await
        };
        let rival = async {
            soon().await;
            match world.below(4) {
                0 => delete(lab, base).await,
                1 => drop(import_from(lab, Some(base), is_named).await),
                _ => drop(lab.must(&Gc {}).await),
            }
        };
        let (sessions, ()) = tokio::join!(biased; join_all((0..3).map(create)), rival);
        if world.odds(0.5) && sessions.iter().any(Option::is_some) {
            delete(lab, base).await;
        }
        join_all(sessions.into_iter().flatten().map(|session| lab.delete(session))).await;
        lab.must(&Gc {}).await;
    }
    world.strike("checked: races for a base");
}

pub async fn delete(lab: &Lab, base: BaseId) {
    lab.history.lock().base(base).is_delete_asked = true;
    match lab.ask(&DeleteBase::of(base)).await {
        Ok(_) => {
            let (now, mut history) = (lab.now(), lab.history.lock());
            history.base(base).deleted.get_or_insert(now);
            crate::checker::no_base_in_use_is_deleted(&history).unwrap_or_else(|it| panic!("{it}"));
        }
        Err(refusal) => assert_eq!(refusal.kind, ErrorKind::Held, "{base}: {refusal:?}"),
    }
}

pub fn some_base(lab: &Lab) -> Option<BaseId> {
    let history = lab.history.lock();
    lab.world().pick(history.bases.iter().filter(|(_, base)| base.is_made).map(|(id, _)| *id))
}

fn may_be_deleted(lab: &Lab, base: BaseId, refusal: ErrorKind) -> bool {
    refusal == ErrorKind::NotFound && lab.history.lock().bases[&base].is_delete_asked
}
