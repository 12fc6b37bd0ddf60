//! The ledger's rows, byte for byte. A change here makes existing stores unreadable.

use bytes::Bytes;
use forklog_core::{Change, ChunkHash, ChunkRef, Edits, ErrorKind, FamilyId, PackId, Result};
use forklog_core::{Namespace, Position, SessionId, ShardId, Timestamp, UploadId};
use forklog_ledger::bases::{self, Import};
use forklog_ledger::history::{self, MergeRecord};
use forklog_ledger::hosts::{Heard, Name};
use forklog_ledger::keys::{IdempotencyKey, Scope};
use forklog_ledger::pins::{self, Run};
use forklog_ledger::scan::{Kind, Scan};
use forklog_ledger::uploads::{self, Purpose};
use forklog_ledger::{Writer, families, leases, mirrors, namespaces, private, repair, sessions};
use forklog_ledger::{limits, origins, stored};
use forklog_log::{Shard, Txn};
use forklog_protocol::api::{BeginImport, FileSystem, Labels, Limits, MergePolicy, Owner};
use forklog_protocol::node::HostRun;
use forklog_protocol::{Address, Archive, Author};
use forklog_tree::{Extent, Ino, Key};
use proptest::prelude::*;

const VERSION_1: &str = include_str!("rows-v1.txt");
const VERSION_2: &str = include_str!("rows-v2.txt");
const NOW: Timestamp = Timestamp { seconds: 1_800_000_000, nanos: 0 };

fn repo() -> bases::Spelling {
    bases::Spelling::new(Namespace::ROOT, "repo").unwrap()
}

/// Leaves a row of every kind.
async fn write_rows() -> Result<Vec<(Bytes, Bytes)>> {
    let shard = Shard::in_memory(ShardId(0)).await;
    let txn = &mut shard.begin(0).await?;
    let call = BeginImport { source: "dir".into(), name: None, from: None, key: "key".into() };
    let call_key = IdempotencyKey::new(Scope::Shard, &call.key, &call)?;
    let import = Import { call_key, name: Some("repo".into()), from: None };
    let upload = bases::begin_import(txn, Namespace::ROOT, import, None).await?;
    let pack = PackId { upload, index: 0 };
    let root = ChunkRef { pack, offset: 8, stored_len: 90, len: 200, hash: ChunkHash([7; 32]) };
    bases::finish_import(txn, upload, root, NOW).await?;

    let proxy = mirrors::allocate_proxy(txn).await?;
    let work = uploads::open(txn, proxy, Purpose::Work).await?;
    let base = mirrors::grant(txn, &repo(), work).await?;
    mirrors::establish(txn, work, &repo(), (base.id, root)).await?;
    pins::narrow(
        txn,
        base.id.0,
        UploadId { number: 300, ..work },
        vec![Run { pack, range: 8..98 }],
    )
    .await?;
    let labels = Labels::from([("task".into(), "7".into())]);
    let mirror = mirrors::find(txn, &repo()).await?.unwrap();
    let id = sessions::create(txn, mirror, &labels, call_key.key, NOW).await?;

    let host = HostRun { name: "host".into(), run: 5, address: Address("http://host".into()) };
    let (mut parent, snapshot_ref) =
        (sessions::get(txn, id).await?, history::SnapshotRef::of_root(root));
    leases::acquire(txn, &mut parent, &snapshot_ref, host.clone(), NOW).await?;
    let edits = Edits::from_iter([(Key::Inode(Ino(2)).encode(), None)]);
    leases::append(txn, parent.lease(), Position(0), Change::Edits(edits), NOW).await?;
    leases::release(txn, parent.lease(), NOW).await?;

    let mut parent = sessions::get(txn, id).await?;
    let head = parent.at_head();
    let mut child = sessions::fork(txn, &mut parent, head, 1, &Labels::new(), NOW).await?.remove(0);
    let lost = leases::acquire(txn, &mut child, &snapshot_ref, host.clone(), NOW).await?.upload;
    leases::acquire(txn, &mut child, &snapshot_ref, host, NOW).await?;
    let chunk = ChunkRef { pack: PackId { upload: lost, index: 0 }, ..root };
    let extent =
        (Key::Extent { ino: Ino(2), offset: 0 }.encode(), Some(Extent::whole(chunk).encode()));
    let large =
        (Key::Xattr { ino: Ino(2), name: "user.a".into() }.encode(), Some(vec![b'a'; 512].into()));
    let edits = Change::Edits(Edits::from_iter([extent, large]));
    leases::append(txn, child.lease(), child.head, edits, NOW).await?;
    txn.set((child.id, lost), &private::Owned);
    let upload = uploads::open(txn, id.family, Purpose::Work).await?;
    let policy = MergePolicy { exclude: vec!["*.o".into()], ..MergePolicy::default() };
    let source = child.at_head();
    let exclusion = Some(policy.clone());
    let merge = MergeRecord { upload, source, source_depth: 2, change: None, policy, exclusion };
    history::merge(txn, &mut parent, merge, NOW).await?;
    IdempotencyKey { scope: Scope::Session(id), ..call_key }.record(txn, &Position(2));
    txn.set(Name::Host("host".into()), &Heard);
    txn.set(Name::Machine("machine".into()), &Heard);
    // The log keeps the counters.
    let rows = txn.scan(Bytes::new()..Bytes::from_static(&[0xff]), usize::MAX).await?;
    Ok(rows.into_iter().filter(|(key, _)| key[0] != b'c').collect())
}

fn frozen_rows(text: &'static str) -> Vec<(Bytes, Bytes)> {
    let byte = |pair| u8::from_str_radix(str::from_utf8(pair).unwrap(), 16).unwrap();
    let bytes = |hex: &'static str| hex.as_bytes().chunks(2).map(byte).collect();
    let lines = text.lines().map(|line| line.split_once(' ').unwrap());
    lines.map(|(key, value)| (bytes(key), bytes(value))).collect()
}

/// Requires the frozen rows, each followed by no more than the defaults of fields that it has
/// [gained](stored::added) since.
#[track_caller]
fn assert_frozen(rows: &[(Bytes, Bytes)], frozen: &'static str) {
    let hex = |bytes: &Bytes| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    let lines = rows.iter().map(|(key, row)| format!("{} {}\n", hex(key), hex(row)));
    let frozen = frozen_rows(frozen);
    let is_same = rows.iter().zip(&frozen).all(|((key, row), (old_key, old_row))| {
        let gained = row.strip_prefix(&old_row[..]);
        key == old_key && gained.is_some_and(|rest| rest.iter().all(|byte| *byte == 0))
    });
    assert!(is_same && rows.len() == frozen.len(), "now written:\n{}", String::from_iter(lines));
}

/// Decodes every row, and reads the files of every record. Gives the number of records.
#[tokio::main(flavor = "current_thread")]
async fn read_all(rows: Vec<(Bytes, Bytes)>) -> Result<usize> {
    let shard = Shard::in_memory(ShardId(0)).await;
    let mut txn = shard.begin(0).await?;
    rows.into_iter().for_each(|(key, row)| txn.put(key, row));
    txn.commit().await?;
    let view = &shard.view();
    bases::get(view, &repo()).await?;
    sessions::list(view, Namespace::ROOT, &Labels::new(), None, 10).await?;
    mirrors::find(view, &repo()).await?;
    families::next_dirty(view, None).await?;
    private::pending(view, None, 10).await?;
    let mut records = 0;
    for family in [1, 2, (1 << 55) + 1].map(|number| FamilyId { shard: ShardId(0), number }) {
        let sessions = Scan::sessions(view, family, 0..=u64::MAX);
        for mut scan in Scan::shared(view, family).into_iter().chain([sessions]) {
            while let Some(entry) = scan.next().await? {
                match entry.kind {
                    Kind::Family => _ = scan.read::<families::Family>(&entry).await?,
                    Kind::Upload(_) => drop(scan.read::<uploads::Upload>(&entry).await?),
                    Kind::Pin => drop(scan.read::<pins::Pin>(&entry).await?),
                    Kind::Use(..) => drop(scan.read::<pins::Use>(&entry).await?),
                    Kind::Links(_) => drop(scan.read::<history::Links>(&entry).await?),
                    Kind::Edits(_) => drop(scan.chunks_named(&entry).await?),
                    Kind::Record(point) => {
                        history::snapshot(view, point).await?;
                        records += 1;
                    }
                    _ => {}
                }
            }
        }
    }
    Ok(records)
}

#[tokio::test]
async fn rows_are_written_as_they_were_frozen() {
    assert_frozen(&write_rows().await.unwrap(), VERSION_2);
}

/// These kinds came after the others, with no new version.
#[tokio::test]
async fn later_rows_are_written_as_they_were_frozen() -> Result<()> {
    let shard = Shard::in_memory(ShardId(0)).await;
    let txn = &mut shard.begin(0).await?;
    let namespace = namespaces::find_or_add(txn, "team".parse()?).await?;
    let session = SessionId { family: families::allocate(txn, namespace).await?, number: 1 };
    let owner = Some(Owner { uid: 3, gid: 4 });
    leases::set_terms(
        txn,
        session,
        leases::Terms { ttl_ms: Some(5), ..leases::Terms::of_owner(owner) },
    )
    .await?;
    txn.set((), &repair::Repaired);
    let frozen = "6366 0000000000000001\n636e 0000000000000001\n6372 01
660510000000010401010a 010105010304\n747465616d 0101";
    let rows = txn.scan(Bytes::new()..Bytes::from_static(&[0xff]), usize::MAX).await?;
    assert_frozen(&rows, frozen);
    Ok(())
}

#[tokio::test]
async fn the_rows_that_version_4_added_are_frozen() -> Result<()> {
    let shard = Shard::in_memory(ShardId(0)).await;
    let txn = &mut shard.begin(0).await?;
    let author = Author { token: Some([0x11; 16]), archive: Archive::Read([0x22; 32]) };
    origins::record(txn, "b-0-1".parse()?, author);
    origins::keep_name(txn, (Namespace(1), "a:latest"), "docker.io/library/b", author).await?;
    let frozen =
        format!("6f0101 0101{0}01{1}\n70312061 01016201{0}", "11".repeat(16), "22".repeat(32));
    let rows = txn.scan(Bytes::new()..Bytes::from_static(&[0xff]), usize::MAX).await?;
    assert_frozen(&rows, frozen.leak());

    use forklog_ledger::endings::Cause::*;
    let causes = [Expired, Drained, TakenOver, HostLost, Failed, NeverMounted];
    assert_eq!(postcard::to_stdvec(&causes).unwrap(), [0, 1, 2, 3, 4, 5]);
    Ok(())
}

#[tokio::test]
async fn the_row_of_a_startup_is_frozen() -> Result<()> {
    use forklog_protocol::api::{Service, Startup};
    let shard = Shard::in_memory(ShardId(0)).await;
    let (txn, session) = (&mut shard.begin(0).await?, "s-0-1-1".parse()?);
    let service = Service { command: vec!["c".into()], tty: true, ..Service::default() };
    let startup = Startup {
        env: [("a".into(), "b".into())].into(),
        workdir: Some("/".into()),
        user: None,
        services: [("d".into(), service)].into(),
        first: Some("d".into()),
    };
    forklog_ledger::startup::record(txn, [session], startup.clone());
    let rows = txn.scan(Bytes::new()..Bytes::from_static(&[0xff]), usize::MAX).await?;
    assert_frozen(&rows, "6601010401010d 01010161016201012f0001016401016300010001010164");
    assert_eq!(forklog_ledger::startup::of(txn, session).await?, startup);
    Ok(())
}

#[tokio::test]
async fn the_digest_of_a_local_import_is_frozen() -> Result<()> {
    let shard = Shard::in_memory(ShardId(0)).await;
    let txn = &mut shard.begin(0).await?;
    origins::record_local_files(txn, "b-0-1".parse()?, [0x22; 32]);
    let rows = txn.scan(Bytes::new()..Bytes::from_static(&[0xff]), usize::MAX).await?;
    assert_frozen(&rows, format!("790101 01{}", "22".repeat(32)).leak());
    Ok(())
}

#[tokio::test]
async fn the_rows_of_a_quota_are_frozen_and_a_late_copy_leaves_them() -> Result<()> {
    use forklog_ledger::quotas::{self, Quota};
    let shard = Shard::in_memory(ShardId(0)).await;
    let txn = &mut shard.begin(0).await?;
    for (key, row) in frozen_rows("750101 01010501020807") {
        txn.put(key, row);
    }
    for (series, weight) in [(9, 2), (10, 3), (9, 2), (7, 2)] {
        let set = |it: &mut Quota| *it = Quota { leases: Some(5), weight };
        quotas::change(txn, Namespace(1), series, Default::default(), set).await?;
    }
    let rows = txn.scan(Bytes::from_static(b"u")..Bytes::from_static(b"v"), usize::MAX).await?;
    assert_frozen(&rows, "750101 01010503020807");
    assert_eq!(quotas::all(txn).await?.of(Namespace(1)).weight, 3);
    Ok(())
}

/// Stores a frozen family that has no limits. Gives its first session, and its row's key and value.
fn put_frozen_family(txn: &mut Txn) -> (SessionId, Bytes, Bytes) {
    let is_family = |(key, _): &(Bytes, Bytes)| matches!(key[..], [b'f', 1, _, 0]);
    let (key, row) = frozen_rows(VERSION_2).into_iter().find(is_family).unwrap();
    txn.put(key.clone(), row.clone());
    let family = FamilyId { shard: ShardId(0), number: key[2].into() };
    (SessionId { family, number: 1 }, key, row)
}

const ASKED_ROW: &[u8] = b"\x01\x01\x64\x00\x01\x02\x01\x0a\x00\x00\x00\x08\x00\x00";
const STORED_DEFAULTS: &[u8] = b"\x00\x01\x80\x80\x80\x08\x01\x01\x01\x01r\x00";

/// The limits that [`ASKED_ROW`] and [`STORED_DEFAULTS`] hold.
fn asked_and_defaults() -> Result<(Limits, Limits)> {
    let network = Some("10.0.0.0/8".parse()?);
    let asked = Limits { cpus: Some("0.1".parse()?), network, ..Limits::default() };
    let (memory, runtime) = (Some("16m".parse()?), Some("r".into()));
    Ok((asked, Limits { memory, runtime, network: Some("out".parse()?), ..Limits::default() }))
}

#[tokio::test]
async fn the_limits_of_earlier_versions_are_read_and_seal_nothing() -> Result<()> {
    let shard = Shard::in_memory(ShardId(0)).await;
    let txn = &mut shard.begin(0).await?;
    let (session, key, old) = put_frozen_family(txn);
    assert!(limits::of(txn, session).await?.in_force().is_empty());

    txn.put([&key[..key.len() - 1], &[4, 1, 1, 11]].concat(), ASKED_ROW);
    let (asked, defaults) = asked_and_defaults()?;
    for (end, era_ms, processes) in
        [(&[][..], None, None), (&[5], Some(5), None), (&[0, 9], None, Some(9))]
    {
        txn.put(key.clone(), [&[2], &old[1..], STORED_DEFAULTS, end].concat());
        let expected = Limits { processes, ..asked.clone().or(&defaults) };
        assert_eq!(limits::of(txn, session).await?.in_force(), expected);
        assert_eq!(families::get(txn, session.family).await?.era_ms, era_ms);
    }
    Ok(())
}

#[tokio::test]
async fn the_limits_of_version_6_are_frozen() -> Result<()> {
    let shard = Shard::in_memory(ShardId(0)).await;
    let txn = &mut shard.begin(0).await?;
    let (session, _, old) = put_frozen_family(txn);
    let (asked, defaults) = asked_and_defaults()?;
    let asked = Limits { sealed: Some(false), file_system: Some(FileSystem::Overlay), ..asked };
    let defaults = Limits { sealed: Some(true), processes: Some(9), ..defaults };
    families::set_era(txn, session.family, 5).await?;
    limits::ask(txn, &[session], asked.clone()).await?;
    limits::add_defaults(txn, session.family, &defaults).await?;

    let rows = txn.scan(Bytes::new()..Bytes::from_static(&[0xff]), usize::MAX).await?;
    assert_eq!(rows[0].1, [&[3], &old[1..], &[1, 5], STORED_DEFAULTS, &[1, 9, 1, 1, 0]].concat());
    assert_eq!(rows[1].1, [ASKED_ROW, &[1, 1, 0, 1, 1]].concat());
    let recorded = limits::of(txn, session).await?;
    assert_eq!((recorded.asked, recorded.defaults), (asked, defaults));
    assert_eq!(families::get(txn, session.family).await?.era_ms, Some(5));
    Ok(())
}

#[test]
fn a_row_reads_its_added_fields_as_defaults_only_where_it_ends() {
    #[derive(Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
    struct Row {
        old: u8,
        #[serde(with = "stored::added")]
        first: Option<u32>,
        #[serde(with = "stored::added")]
        second: String,
    }
    let (old, read) = (7, |bytes| postcard::from_bytes::<Row>(bytes).ok());
    assert_eq!(read(&[7]), Some(Row { old, ..Row::default() }));
    assert_eq!(read(&[7, 1, 1, 9]), Some(Row { old, first: Some(9), ..Row::default() }));

    let (row, bytes) = (Row { old, first: None, second: "a".into() }, [7, 0, 1, 1, b'a']);
    assert_eq!(postcard::to_stdvec(&row).unwrap(), bytes);
    assert_eq!(read(&bytes), Some(row));
    for damaged in [&bytes[..3], &bytes[..4], &[7, 2]] {
        assert_eq!(read(damaged), None);
    }
}

#[test]
fn old_rows_are_read_and_newer_ones_refused() {
    assert_eq!(read_all(frozen_rows(VERSION_1)), Ok(4));
    assert_eq!(read_all(frozen_rows(VERSION_2)), Ok(5));
    let newer = |(key, row): (Bytes, Bytes)| (key, [&[4], &row[1..]].concat().into());
    let error = read_all(frozen_rows(VERSION_2).into_iter().map(newer).collect()).unwrap_err();
    assert!(error.is_too_old(), "{error:?}");
}

proptest! {
    #[test]
    fn a_damaged_row_is_never_a_panic(
        row: prop::sample::Index,
        at: prop::sample::Index,
        in_key: bool,
        cut: bool,
        junk in prop::collection::vec(any::<u8>(), 0..12),
    ) {
        let mut rows = frozen_rows(VERSION_2);
        let (key, value) = row.get_mut(&mut rows);
        let bytes = if in_key { key } else { value };
        let at = at.index(bytes.len());
        let rest = bytes.get(at + junk.len()..).filter(|_| !cut).unwrap_or(&[]);
        *bytes = [&bytes[..at], &junk, rest].concat().into();
        if let Err(error) = read_all(rows) {
            let is_damage = matches!(error.kind, ErrorKind::Corrupt | ErrorKind::NotFound);
 prop_assert!(is_damage || error.is_too_old(), "{error}");
        }
    }
}
