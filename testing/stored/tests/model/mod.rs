//! Collections and plain blocks that take each other's memory, against a local model of what each holds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast::collections::{Array, Cursor, Map, ShardedQueue};
use holdfast::{Addr, Error, Result, Section, Space};
use holdfast_stored::handles::{self, EXPECTED_ENTRIES, SHARDS, Trio, WORDS};
use holdfast_testbed::Cluster;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const MOST_LIVE: usize = 12;

#[derive(Clone, Copy, Debug)]
pub enum Thing {
    Array(Array<u64>),
    Map(Map<u64, u64>),
    Queue(ShardedQueue<u64>),
    /// With its number of words.
    Block(Addr, usize),
}

/// By index, key or priority. An element that is missing is zero.
type Contents = BTreeMap<u64, u64>;

impl Thing {
    pub fn all_of(trio: Trio) -> [Thing; 3] {
        [Thing::Array(trio.array), Thing::Map(trio.map), Thing::Queue(trio.queue)]
    }

    fn create(section: &mut Section, rng: &mut StdRng) -> Result<(Thing, Contents)> {
        let words = *WORDS.choose(rng).unwrap();
        let thing = match rng.random_range(0..4) {
            0 => Thing::Array(Array::create(section, words)?),
            1 => Thing::Map(Map::create(section, *EXPECTED_ENTRIES.choose(rng).unwrap())?),
            2 => Thing::Queue(ShardedQueue::create(section, *SHARDS.choose(rng).unwrap())?),
            _ => Thing::Block(section.alloc(8 * words, Addr::NULL)?, words),
        };
        let mut contents = Contents::new();
        for _ in 0..*[0, 3, 150].choose(rng).unwrap() {
            thing.change(section, &mut contents, rng)?;
        }
        Ok((thing, contents))
    }

    pub fn addr(self) -> Addr {
        match self {
            Thing::Array(array) => array.addr(),
            Thing::Map(map) => map.addr(),
            Thing::Queue(queue) => queue.addr(),
            Thing::Block(addr, _) => addr,
        }
    }

    fn change(self, section: &mut Section, contents: &mut Contents, rng: &mut StdRng) -> Result<()> {
        // Small numbers look most like a block's header.
        let (key, value, removes) = (rng.random::<u64>(), rng.random_range(1..5), rng.random_bool(0.2));
        let key = match self {
            Thing::Array(array) => {
                let index = key as usize % array.len();
                array.set(section, index, &value).map(|()| index as u64)?
            }
            Thing::Block(addr, words) => {
                let index = key % words as u64;
                section.write(addr + 8 * index, &value.to_le_bytes()).map(|()| index)?
            }
            Thing::Map(map) if removes => {
                assert_eq!(map.remove(section, &(key % 400))?, contents.remove(&(key % 400)));
                return Ok(());
            }
            Thing::Map(map) => {
                assert_eq!(map.insert(section, &(key % 400), &value)?, contents.get(&(key % 400)).copied());
                key % 400
            }
            Thing::Queue(queue) if removes => {
                match queue.pop(section)? {
                    Some((priority, value)) => assert_eq!(contents.remove(&priority), Some(value)),
                    None => assert!(contents.is_empty()),
                }
                return Ok(());
            }
            Thing::Queue(queue) => queue.push(section, key, &value).map(|()| key)?,
        };
        contents.insert(key, value);
        Ok(())
    }

    fn contents(self, section: &mut Section) -> Result<Contents> {
        let nonzero = |words: Vec<u64>| (0..).zip(words).filter(|&(_, word)| word != 0).collect();
        Ok(match self {
            Thing::Array(array) => nonzero(array.to_vec(section)?),
            Thing::Map(map) => map.entries(section)?.into_iter().collect(),
            Thing::Queue(queue) => queue.entries(section)?.into_iter().collect(),
            Thing::Block(addr, len) => {
                let mut words = vec![0; len];
                section.read(addr, holdfast::bytemuck::cast_slice_mut(&mut words))?;
                nonzero(words)
            }
        })
    }

    pub fn destroy(self, section: &mut Section) -> Result<()> {
        match self {
            Thing::Array(array) => array.destroy(section),
            Thing::Map(map) => map.destroy(section),
            Thing::Queue(queue) => queue.destroy(section),
            Thing::Block(addr, _) => section.free(addr),
        }
    }

    /// One of its operations. Those below [`READING_USES`] only read.
    fn used(self, section: &mut Section, which: u32, number: u64) -> Result<()> {
        let index = |len: usize| number as usize % len;
        match (self, which) {
            (_, 0) => self.contents(section).map(drop),
            (Thing::Array(array), 1) => array.get(section, index(array.len())).map(drop),
            (Thing::Array(array), 2) => {
                section.prefetch(&[array.range()])?;
                array.get(section, 0).map(drop)
            }
            (Thing::Array(array), 3) => array.set(section, index(array.len()), &9),
            (Thing::Array(array), 4) => array.write(section, 0, &[9]),
            (Thing::Map(map), 1) => map.get(section, &number).map(drop),
            (Thing::Map(map), 2) => map.scan(section, Cursor::default(), 1).map(drop),
            (Thing::Map(map), 3) => map.insert(section, &number, &9).map(drop),
            (Thing::Map(map), 4) => map.remove(section, &number).map(drop),
            (Thing::Map(map), 5) => map.insert_many(section, &[(number, 9)]),
            (Thing::Queue(queue), 1) => queue.peek(section).map(drop),
            (Thing::Queue(queue), 2) => queue.shard(index(queue.shard_count()))?.peek(section).map(drop),
            (Thing::Queue(queue), 3) => queue.push(section, number, &9),
            (Thing::Queue(queue), 4) => queue.pop_wait(section, Duration::from_millis(1)).map(drop),
            (Thing::Queue(queue), 5) => queue.remove(section, number, &1).map(drop),
            _ => self.destroy(section),
        }
    }

    /// Every operation must say that it was destroyed.
    pub fn assert_refused(self, space: &Space, number: u64) {
        for which in 0..USES {
            let body = |section: &mut Section| self.used(section, which, number);
            let reads = (which < READING_USES).then(|| space.run_read_only(body));
            for result in reads.into_iter().chain([space.run(body)]) {
                let is_refused = matches!(&result, Err(Error::Invalid(why)) if why.contains("was destroyed"));
                assert!(is_refused, "use {which} of {self:?} gave {result:?}");
            }
        }
    }
}

const READING_USES: u32 = 3;
const USES: u32 = 7;

pub struct Model {
    rng: StdRng,
    live: Vec<(Thing, Contents)>,
    destroyed: Vec<Thing>,
    /// How many stale handles have been tried at the very address of something live.
    pub reused: BTreeSet<usize>,
}

impl Model {
    pub fn new(seed: u64) -> Model {
        Model {
            rng: StdRng::seed_from_u64(seed),
            live: Vec::new(),
            destroyed: Vec::new(),
            reused: BTreeSet::new(),
        }
    }

    /// Each try of a section draws the same numbers.
    fn seeded(&mut self) -> impl Fn() -> StdRng + use<> {
        let seed = self.rng.random();
        move || StdRng::seed_from_u64(seed)
    }

    /// Takes on what an earlier release has [left](handles::leave).
    pub fn adopt(&mut self, live: &[Trio]) {
        for (nth, &trio) in live.iter().enumerate() {
            for thing in Thing::all_of(trio) {
                let mut contents = handles::contents(nth);
                if let Thing::Array(array) = thing {
                    contents.retain(|&index, _| index < array.len() as u64);
                }
                self.live.push((thing, contents));
            }
        }
    }

    fn create(&mut self, space: &Space) {
        let rng = self.seeded();
        let create = |section: &mut Section| Thing::create(section, &mut rng());
        self.live
            .push(if self.rng.random_bool(0.1) { space.load(create) } else { space.run(create) }.unwrap());
    }

    fn change(&mut self, space: &Space) {
        let (rng, which) = (self.seeded(), self.rng.random_range(0..self.live.len()));
        let (thing, contents) = self.live[which].clone();
        let change = |section: &mut Section| {
            let (mut contents, mut rng) = (contents.clone(), rng());
            (0..5).try_for_each(|_| thing.change(section, &mut contents, &mut rng)).map(|()| contents)
        };
        if self.rng.random_bool(0.2) {
            // As if its program had died before the commit.
            let died = space.run(|section| change(section).and(Err::<(), _>(Error::Cancelled)));
            assert_eq!(died, Err(Error::Cancelled));
        } else {
            self.live[which].1 = space.run(change).unwrap();
        }
    }

    /// Half the time, the same section puts a plain block of small numbers in its place.
    fn destroy(&mut self, space: &Space) {
        let (thing, _) = self.live.swap_remove(self.rng.random_range(0..self.live.len()));
        let (is_replaced, word) = (self.rng.random_bool(0.5), self.rng.random_range(0..3_u64));
        let destroy = |section: &mut Section| -> Result<_> {
            let words = section.allocation_at(thing.addr())?.unwrap().len as usize / 8;
            thing.destroy(section)?;
            if is_replaced {
                section.alloc_at(thing.addr(), 8 * words)?;
                section.write(thing.addr(), &word.to_le_bytes().repeat(words))?;
            }
            Ok(words)
        };
        let words = space.run(destroy).unwrap();
        if is_replaced {
            let contents = (0..words as u64).map(|index| (index, word)).filter(|_| word != 0).collect();
            self.live.push((Thing::Block(thing.addr(), words), contents));
        }
        if !matches!(thing, Thing::Block(..)) {
            self.destroyed.push(thing);
        }
    }

    /// It prefers a handle that leads to something live.
    fn misuse(&mut self, space: &Space) {
        let is_reused =
            |&which: &usize| self.live.iter().any(|(it, _)| it.addr() == self.destroyed[which].addr());
        let untried = (0..self.destroyed.len()).filter(is_reused).find(|which| !self.reused.contains(which));
        self.reused.extend(untried);
        if let Some(thing) =
            untried.map(|which| &self.destroyed[which]).or(self.destroyed.choose(&mut self.rng))
        {
            thing.assert_refused(space, self.rng.random());
        }
    }

    /// Every so often one node is killed, just before a step, and the last victim comes back.
    pub fn run(&mut self, cluster: &mut Cluster, space: &Space, steps: u32) {
        space.set_timeout(Duration::from_secs(120));
        for _ in 0..steps / 100 {
            let victim = self.rng.random_range(0..3);
            cluster.kill(victim);
            for _ in 0..100 {
                match self.rng.random_range(0..4) {
                    _ if self.live.is_empty() => self.create(space),
                    0 if self.live.len() < MOST_LIVE => self.create(space),
                    0 | 1 => self.destroy(space),
                    2 => self.change(space),
                    _ => self.misuse(space),
                }
            }
            cluster.start_node(victim);
            cluster.wait_healthy();
        }
        self.check(space);
    }

    /// All that lives is as in the model, before and after each stale handle is tried.
    pub fn check(&mut self, space: &Space) {
        self.destroyed.iter().for_each(|thing| thing.assert_refused(space, self.rng.random()));
        for (thing, contents) in &self.live {
            assert!(
                space.run_read_only(|section| thing.contents(section)).unwrap() == *contents,
                "{thing:?}"
            );
        }
    }
}
