//! The binary calls that clients may make, with requests that the library would never send.
//! `python/tests/test_security.py` tries every endpoint with every kind of token.

mod common;

use std::sync::Arc;

use common::Cluster;
use forklog_client::{Client, ClusterDir, fresh_key};
use forklog_core::ErrorKind::{self, Denied, Invalid};
use forklog_core::{ChunkRef, PackId, StorePacks, UploadId};
use forklog_protocol::Call;
use forklog_protocol::api::*;
use forklog_tree::testing::store_files;
use forklog_tree::{Chunks, Extent, Ino, Key, Map, PackWriter};

fn client(cluster: &Cluster, token_flags: &str) -> Client {
    let token = cluster.ok(&format!("token {token_flags}"));
    ClusterDir::new(&cluster.cluster_dir()).unwrap().connect(Some(&token)).unwrap()
}

async fn refusal<C: Call>(client: &Client, call: C) -> Option<ErrorKind> {
    client.call(&call).await.err().map(|error| error.kind)
}

/// The exact position or base, and a chunk of its file `name`.
async fn chunk_of(client: &Client, at: &str, name: &str) -> (Subject, ChunkRef) {
    let (at, tree) = client.open_files(at.parse().unwrap()).await.unwrap();
    let file = tree.resolve(name.as_bytes()).await.unwrap().unwrap();
    (at, tree.extents(file.ino, 0..1).await.unwrap()[0].1.chunk().unwrap())
}

/// The call that would finish an import of one file, and the writer that stored it.
async fn upload(
    cluster: &Cluster,
    client: &Client,
    from: Option<&str>,
) -> (FinishImport, PackWriter) {
    let (from, key) = (from.map(str::to_owned), fresh_key());
    let begin = BeginImport { source: "dir".into(), name: None, from, key: key.clone() };
    let ImportBegun::Open { upload, .. } = client.call(&begin).await.unwrap() else { panic!() };
    let packs = StorePacks::new(cluster.local().store_args().open().unwrap());
    let writer = PackWriter::new(Chunks::new(Arc::new(packs), 1 << 20), upload);
    let root = store_files(&writer, &[("file", &[7; 1000][..])]).await.unwrap();
    (FinishImport { upload, root, key }, writer)
}

#[tokio::test]
async fn a_family_token_gets_only_chunks_that_its_trees_name() {
    let cluster = Cluster::start();
    let base = cluster.base("seq 1000 > shared");
    let [own, other] = [(); 2].map(|()| cluster.ok(&format!("create {base}")));
    // Both files go into one pack.
    cluster.edit(&other, "seq 200000 > given; seq 5 300000 > secret");
    let (anyone, confined) = (client(&cluster, ""), client(&cluster, &format!("--family {own}")));
    let (others, secret) = chunk_of(&anyone, &other, "secret").await;
    let (before, shared) = chunk_of(&confined, &own, "shared").await;
    let read = |at: &Subject, chunk| ReadChunks { at: at.clone(), chunks: vec![chunk] };
    assert_eq!(refusal(&confined, read(&before, shared)).await, None);
    assert_eq!(refusal(&confined, read(&before, secret)).await, Some(Denied));
    assert_eq!(refusal(&confined, read(&others, secret)).await, Some(Denied));
    assert_eq!(refusal(&confined, read(&base.parse().unwrap(), secret)).await, Some(Denied));
    assert_eq!(refusal(&confined, OpenFiles { at: others }).await, Some(Denied));
    let raw = ReadPack { chunks: vec![secret], from_store: false };
    assert_eq!(refusal(&confined, raw).await, Some(Denied));

    cluster.ok(&format!("merge {other} --into {own} --exclude secret"));
    let (after, given) = chunk_of(&confined, &own, "given").await;
    assert_eq!(refusal(&confined, read(&after, given)).await, None);
    assert_eq!(refusal(&confined, read(&after, secret)).await, Some(Denied));
}

#[tokio::test]
async fn an_upload_is_written_and_finished_only_by_its_own_import() {
    let cluster = Cluster::start();
    let session = cluster.session("");
    let (owner, stranger) = (client(&cluster, ""), client(&cluster, ""));
    let confined = client(&cluster, &format!("--family {session}"));
    let (finish, _) = upload(&cluster, &owner, None).await;
    let FinishImport { upload, root, ref key } = finish;
    let write = |pack, key: &str| WritePack { pack, bytes: "junk".into(), key: key.into() };
    for (client, key) in [(&stranger, "a guess"), (&confined, &key[..])] {
        assert_eq!(refusal(client, write(root.pack, key)).await, Some(Denied));
        assert_eq!(refusal(client, TouchImport { upload, key: key.into() }).await, Some(Denied));
        let finish = FinishImport { upload, root, key: key.into() };
        assert_eq!(refusal(client, finish).await, Some(Denied));
    }
    let base = owner.call(&finish).await.unwrap().base;

    // Nor can the packs of a finished import, of a lease or of a shard's checkpoints be replaced.
    cluster.resume(&session, "");
    let family = session.parse::<forklog_core::SessionId>().unwrap().family;
    let mut packs = vec![root.pack];
    for family in [family, forklog_core::FamilyId { number: 0, ..family }] {
        packs.extend((0..8).map(|number| PackId { upload: UploadId { family, number }, index: 0 }));
    }
    for pack in packs {
        assert_eq!(refusal(&owner, write(pack, key)).await, Some(ErrorKind::Fenced), "{pack}");
    }
    assert_eq!(cluster.ok(&format!("cat {base} file")).len(), 1000);
    cluster.ok("check");
}

#[tokio::test]
async fn an_import_names_no_data_but_its_own_and_its_earlier_bases() {
    let cluster = Cluster::start();
    let (earlier, unrelated) = (cluster.base("seq 1000 > file"), cluster.base("seq 2000 > file"));
    let client = client(&cluster, "");
    for (from, planted, expected) in [
        (None, &unrelated, Some(Invalid)),
        (Some(&earlier[..]), &unrelated, Some(Invalid)),
        (Some(&earlier[..]), &earlier, None),
    ] {
        let (finish, writer) = upload(&cluster, &client, from).await;
        let (at, chunk) = chunk_of(&client, planted, "file").await;
        let key = Key::Extent { ino: Ino(99), offset: 0 }.encode();
        let map = Map::open(writer.chunks().clone(), finish.root);
        let root = map.apply([(key, Some(Extent::whole(chunk).encode()))], &writer).await.unwrap();
        writer.flush().await.unwrap();
        if expected.is_some() {
            let root = client.call(&OpenFiles { at }).await.unwrap().snapshot.root;
            assert_eq!(refusal(&client, FinishImport { root, ..finish.clone() }).await, expected);
        }
        assert_eq!(refusal(&client, FinishImport { root, ..finish }).await, expected);
    }
}
