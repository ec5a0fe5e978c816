//! Futures that are dropped at any point, while other sections fight over the same data.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use holdfast::collections::{Map, Queue};
use holdfast::{AsyncSection, Ptr, block_on};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const THREADS: u64 = 8;
const BLOCK_BYTES: [usize; 6] = [16, 200, 3000, 4096, 70_000, 1 << 20];

/// Each job is a block in the map and in the queue. Its first and last words hold its key, and the rest is zero.
#[derive(Clone, Copy)]
struct Jobs {
    blocks: Map<u64, [u64; 2]>,
    order: Queue<u64>,
    count: Ptr<i64>,
}

/// Polls the future a few times, and drops it if it has not ended.
fn impatiently<T>(random: &mut StdRng, future: impl Future<Output = T>) -> Option<T> {
    let mut future = pin!(future);
    for _ in 0..random.random_range(1..8) {
        if let Poll::Ready(value) = future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return Some(value);
        }
        thread::sleep(Duration::from_micros(random.random_range(0..400)));
    }
    None
}

impl Jobs {
    async fn add(self, section: &mut AsyncSection, random: &mut StdRng, key: u64) -> Result<()> {
        let len = BLOCK_BYTES[random.random_range(0..BLOCK_BYTES.len())];
        let block = match impatiently(random, section.alloc(len, Addr::NULL)) {
            Some(block) => block?,
            None => section.alloc(len, Addr::NULL).await?,
        };
        for word in [block, block + (len as u64 - 8)] {
            impatiently(random, section.prefetch(&[(word, 8)])).transpose()?;
            assert_eq!(section.load(Ptr::<u64>::at(word)).await?, 0);
            section.add(word, key as i64)?;
        }
        section.increase(self.count, 1)?;
        assert_eq!(self.blocks.insert_async(section, &key, &[block.0, len as u64]).await?, None);
        self.order.push_async(section, random.random_range(0..50), &key).await
    }

    async fn take(self, section: &mut AsyncSection, random: &mut StdRng) -> Result<Option<u64>> {
        let Some((_, key)) = self.order.pop_async(section).await? else { return Ok(None) };
        let [block, len] = self.blocks.remove_async(section, &key).await?.expect("it was in the queue");
        for word in [block, block + len - 8].map(|word| Ptr::<u64>::at(Addr(word))) {
            impatiently(random, section.load(word)).transpose()?;
            assert_eq!(section.load(word).await?, key);
        }
        section.increase(self.count, -1)?;
        match impatiently(random, section.free(Addr(block))) {
            Some(freed) => freed?,
            None => section.free(Addr(block)).await?,
        }
        Ok(Some(key))
    }
}

/// Adds one job and perhaps takes one. Returns how that has changed the count of each key, if it committed.
fn one_section(space: &Space, jobs: Jobs, key: u64) -> Vec<(u64, i64)> {
    let random = &mut StdRng::seed_from_u64(key);
    let mut section = space.begin_async();
    loop {
        let mut changes = vec![(key, 1)];
        let ran = block_on(async {
            jobs.add(&mut section, random, key).await?;
            if random.random_bool(0.7) {
                changes.extend(jobs.take(&mut section, random).await?.map(|taken| (taken, -1)));
            }
            Ok(())
        });
        let id = section.id();
        let ended = ran.map(|()| impatiently(random, section.commit())).and_then(Option::transpose);
        let committed = match ended {
            Ok(Some(())) => true,
            Ok(None) | Err(Error::Unknown) => {
                if random.random() {
                    section = space.begin_async();
                }
                space.outcome(id).unwrap()
            }
            Err(error) => {
                assert!(error.is_retryable(), "{error}");
                false
            }
        };
        if committed {
            return changes;
        }
        impatiently(random, section.retry());
        block_on(section.retry()).unwrap();
    }
}

#[test]
fn dropped_futures_lose_and_leak_nothing_while_leaders_die() {
    let (mut cluster, space) = start();
    let spaces = [space.clone(), attach(&cluster)];
    spaces.iter().for_each(|space| space.set_timeout(Duration::from_secs(60)));
    let create = |section: &mut Section| -> Result<Jobs> {
        let (blocks, order) = (Map::create(section, 0)?, Queue::create(section)?);
        Ok(Jobs { blocks, order, count: section.create(&0)? })
    };
    let jobs = space.run(create).unwrap();
    let expected = std::sync::Mutex::new(BTreeMap::<u64, i64>::new());
    let step = |thread: u64, nth| {
        let changes = one_section(&spaces[thread as usize % 2], jobs, 1 + nth * THREADS + thread);
        let mut expected = expected.lock().unwrap();
        changes.into_iter().for_each(|(key, change)| *expected.entry(key).or_default() += change);
    };
    meanwhile(THREADS, step, || {
        for home in 0..2 {
            thread::sleep(Duration::from_secs(2));
            let leader = cluster.leader_of(home);
            cluster.kill(leader);
            thread::sleep(Duration::from_secs(1));
            cluster.start_node(leader);
            cluster.wait_healthy();
        }
    });

    let mut expected = expected.into_inner().unwrap();
    expected.retain(|_, count| *count != 0);
    let section = &mut space.begin_read_only().unwrap();
    let blocks = jobs.blocks.entries(section).unwrap();
    assert_eq!(blocks.iter().map(|&(key, _)| (key, 1)).collect::<BTreeMap<_, _>>(), expected);
    assert_eq!(jobs.order.entries(section).unwrap().len(), expected.len());
    assert_eq!(section.load(jobs.count), Ok(expected.len() as i64));
    let mut owned = BTreeSet::from_iter(blocks.iter().map(|&(_, [block, _])| Addr(block)));
    owned.extend(jobs.blocks.allocations(section).unwrap());
    owned.extend(jobs.order.allocations(section).unwrap());
    owned.insert(jobs.count.addr());
    assert_eq!(BTreeSet::from_iter(section.allocations().unwrap().iter().map(|block| block.addr)), owned);
}
