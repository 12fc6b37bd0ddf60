use proptest::prelude::*;

use super::*;
use crate::flow::Pace;
use crate::memory::MemoryStore;
use crate::{ChunkHash, ErrorKind};

const FROZEN_RUNS: &[u8] = b"\x02\x01\x04bcde\x08\x01i";

fn chunk(offset: u32, len: u32) -> ChunkRef {
    let pack = "p-0-1-1-0".parse().unwrap();
    ChunkRef { pack, offset, stored_len: len, len, hash: ChunkHash([0; 32]) }
}

fn sealed(version: u8, runs: &[u8]) -> Vec<u8> {
    [b"FLTP".as_slice(), &[version], blake3::hash(runs).as_bytes(), runs].concat()
}

#[test]
fn the_thin_format_is_frozen() {
    let thin = ThinPack::keeping(&"abcdefghij".into(), &[8..9, 1..3, 3..5]);
    assert_eq!(thin.as_ref().unwrap().encode(), sealed(1, FROZEN_RUNS));
    assert_eq!(ThinPack::decode(&sealed(1, FROZEN_RUNS)), thin);
    assert_eq!(thin.unwrap().read(0..99), "\0bcde\0\0\0i");
    assert!(ThinPack::decode(&sealed(2, FROZEN_RUNS)).unwrap_err().message.contains("version 2"));
}

proptest! {
    #[test]
    fn any_changed_byte_of_a_thin_pack_is_noticed(at: prop::sample::Index, flip in 1..=255_u8) {
        let mut stored = sealed(1, FROZEN_RUNS);
        *at.get_mut(&mut stored) ^= flip;
        prop_assert!(ThinPack::decode(&stored).is_err());
    }

    #[test]
    fn no_thin_pack_causes_a_panic(keep in 0..FROZEN_RUNS.len(), rest: Vec<u8>, from in 0..300_usize) {
        prop_assert!(ThinPack::decode(&rest).is_err());
        if let Ok(thin) = ThinPack::decode(&sealed(1, &[&FROZEN_RUNS[..keep], &rest].concat())) {
            prop_assert!(thin.read(from..from + 50).len() <= 50);
        }
    }
}

#[tokio::test]
async fn live_chunks_outlast_thinning_again_and_again() {
    let store = Arc::new(MemoryStore::default());
    let (pack, packs) = (chunk(0, 0).pack, || StorePacks::new(store.clone()));
    let bytes: Bytes = (0..100_000_u32).map(|n| (n % 251) as u8).collect();
    packs().write(pack, bytes.clone()).await.unwrap();
    let (live, collector) = ([chunk(10, 500), chunk(70_000, 900), chunk(99_999, 1)], packs());
    for live in [&live[..], &live[1..], &live[1..2]] {
        let ranges = Vec::from_iter(live.iter().map(ChunkRef::range));
        let size = collector.thin(pack, &ranges, |_, _, _| Ok(())).await.unwrap();
        store.delete(&[pack.key(), pack.thin_spare_key()]).await.unwrap();
        assert!(store.bytes_stored() == size && size < 1500);
        for chunk in live {
            let read = packs().read(chunk, Freshness::Cached).await.unwrap();
            assert_eq!(read, bytes[chunk.offset as usize..][..chunk.len as usize]);
        }
    }
    store.delete(&[thin_key(pack)]).await.unwrap();
    let gone = collector.read(&live[1], Freshness::FromStore).await;
    assert_eq!(gone.unwrap_err().kind, ErrorKind::Corrupt);
}

#[tokio::test(start_paused = true)]
async fn hedging_follows_the_stores_pace() {
    let pace = Pace::new(Duration::from_millis(30), 80e6);
    for _ in 0..100 {
        let transfer = tokio::time::sleep(Duration::from_millis(100));
        pace.time(0, futures::FutureExt::unit_error(transfer)).await.unwrap();
    }
    assert!((190..=205).contains(&pace.overdue_after(0).as_millis()));
}

/// Every pack is all zeroes, and each read takes [`LATENCY`].
struct Distant;

const LATENCY: Duration = Duration::from_millis(30);

#[async_trait]
impl Store for Distant {
    async fn get_range(&self, _: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        tokio::time::sleep(LATENCY).await;
        Ok(Some(vec![0; (range.end - range.start) as usize].into()))
    }

    async fn get(&self, _: &str) -> Result<Option<Object>> {
        unreachable!()
    }

    async fn put(&self, _: &str, _: Bytes, _: Condition) -> Result<PutOutcome> {
        unreachable!()
    }

    async fn list(&self, _: &str) -> Result<Vec<crate::Listed>> {
        unreachable!()
    }

    async fn delete(&self, _: &[String]) -> Result<()> {
        unreachable!()
    }
}

#[tokio::test(start_paused = true)]
async fn a_block_of_nodes_does_not_wait_for_a_storm_of_records_from_the_same_upload() {
    let packs = Arc::new(StorePacks::new(Arc::new(Distant)));
    for packs in std::iter::repeat_n(packs.clone(), 10_000) {
        tokio::spawn(async move { packs.read_apart(&chunk(0, 1000)).await });
    }
    tokio::time::sleep(LATENCY / 2).await;
    let asked = tokio::time::Instant::now();
    packs.read(&chunk(0, 1 << 20), Freshness::Cached).await.unwrap();
    assert!(asked.elapsed() < 3 * LATENCY, "{:?}", asked.elapsed());
}
