//! Bases come and go too, while other shards make sessions of them.

use std::sync::Arc;

use forklog_core::retry::{FOREVER, retry};
use forklog_core::{BaseId, ErrorKind, StorePacks};
use forklog_protocol::api::{BeginImport, Create, DeleteBase, FinishImport, ImportBegun};
use forklog_tree::testing::store_files;
use forklog_tree::{Chunks, PackWriter};

use super::Lab;
use super::agent::NAMES;
use crate::history::{Base, Files};

/// Imports new files, or a copy of a base that shares all its data.
pub async fn import(lab: &Lab) {
    let original = some_base(lab).filter(|_| lab.world().odds(0.7));
    let from = original.map(|base| base.to_string());
    let begin = BeginImport { source: "dir".into(), name: None, from, key: lab.fresh_key() };
    let (upload, shared) = match lab.ask(&begin).await {
        Ok(ImportBegun::Open { upload, from }) => (upload, from),
        Err(error) if original.is_some_and(|base| may_be_deleted(lab, base, error.kind)) => return,
        other => panic!("{begin:?} gave {other:?}"),
    };
    let (root, files) = match original.zip(shared) {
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
    match lab.ask(&FinishImport { upload, root, key: begin.key }).await {
        Ok(imported) => {
            lab.history.lock().bases.insert(imported.base, Base { files, is_delete_asked: false });
        }
        // An import that is silent for too long is given up.
        Err(error) => {
            assert!(error.kind == ErrorKind::Fenced && !lab.is_calm, "{upload}: {error:?}")
        }
    }
}

pub async fn create(lab: &Lab) {
    let Some(base) = some_base(lab) else { return };
    let create =
        Create { base: base.to_string(), labels: Default::default(), key: lab.fresh_key() };
    match lab.ask(&create).await {
        Ok(created) => lab.history.lock().add_root(created.session, base),
        Err(error) => {
            assert!(may_be_deleted(lab, base, error.kind), "{create:?} was refused: {error:?}");
            import(lab).await;
        }
    }
}

pub async fn delete(lab: &Lab, base: BaseId) {
    lab.history.lock().bases.entry(base).and_modify(|base| base.is_delete_asked = true);
    let refusal = lab.ask(&DeleteBase { base: base.to_string() }).await.err();
    assert!(
        refusal.as_ref().is_none_or(|error| error.kind == ErrorKind::Held),
        "{base}: {refusal:?}"
    );
}

pub fn some_base(lab: &Lab) -> Option<BaseId> {
    lab.world().pick(lab.history.lock().bases.keys().copied())
}

fn may_be_deleted(lab: &Lab, base: BaseId, refusal: ErrorKind) -> bool {
    refusal == ErrorKind::NotFound && lab.history.lock().bases[&base].is_delete_asked
}
