//! What a team needs before it can start a session.

use std::sync::Arc;

use forklog_client::Client;
use forklog_core::{BaseId, StorePacks};
use forklog_protocol::api::{BeginImport, FinishImport, ImportBegun};
use forklog_sim::world::Process;
use forklog_tree::testing::store_files;
use forklog_tree::{Chunks, PackWriter};

pub async fn import(client: &Client, process: &Process) -> BaseId {
    let begin = BeginImport { source: "dir".into(), name: None, from: None, key: "key".into() };
    let Ok(ImportBegun::Open { upload, .. }) = client.call(&begin).await else { panic!() };
    let chunks = Chunks::new(Arc::new(StorePacks::new(process.store())), 1 << 20);
    let root = store_files(&PackWriter::new(chunks, upload), &[("file", b"x")]).await.unwrap();
    client.call(&FinishImport { upload, root, key: begin.key }).await.unwrap();
    BaseId(upload.family)
}
