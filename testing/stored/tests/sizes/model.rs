//! One collection beside what it must hold, and random operations on both.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use holdfast::collections::Cursor;
use holdfast::collections::raw::ordered::{Direction, Order};
use holdfast::collections::raw::{self, Handle};
use holdfast::{AsyncSection, Result, Section, Space, block_on};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::shapes::{Kind, Shape};

const STEPS_PER_SECTION: u64 = 250;

pub fn priority_of(entry: &[u8]) -> u64 {
    u64::from_le_bytes(*entry.first_chunk().unwrap())
}

#[derive(Clone)]
pub struct Model {
    shape: Shape,
    handle: Handle,
    /// The number of each value. A map has it by its key, an array by its index, and a queue by its priority and its arrival.
    values: BTreeMap<(Vec<u8>, u64, u64), u64>,
    next_number: u64,
}

impl Model {
    /// Of a collection that has the entries with these numbers.
    pub fn of(shape: Shape, handle: Handle, numbers: impl IntoIterator<Item = u64>) -> Model {
        let place = |number| match shape.kind {
            Kind::Array | Kind::Queue { .. } => (Vec::new(), number, number),
            Kind::Map { .. } | Kind::Ordered { .. } => (shape.key(number), 0, 0),
        };
        let values = numbers.into_iter().map(|number| (place(number), number)).collect();
        Model { shape, handle, values, next_number: shape.len }
    }

    pub fn create(space: &Space, shape: Shape, is_load: bool) -> Model {
        let Shape { kind, value_bytes, len } = shape;
        let build = async |section: &mut AsyncSection| {
            let handle = match kind {
                Kind::Array => raw::array::create(section, value_bytes, len).await?,
                Kind::Map { key_bytes, expected } => {
                    raw::map::create(section, key_bytes, value_bytes, expected).await?
                }
                Kind::Ordered { key_bytes } => {
                    raw::ordered::create(section, key_bytes, value_bytes, Order::unsigned(1)).await?
                }
                Kind::Queue { shards } => raw::queue::create(section, value_bytes, shards).await?,
            };
            for number in 0..len {
                let mut value = shape.value(number);
                match kind {
                    Kind::Array => {
                        section.write(raw::array::locate(&handle, value_bytes, number, 1)?, &value)?
                    }
                    Kind::Queue { .. } => raw::queue::push(section, &handle, number, &value).await?,
                    _ => assert!(!raw::map::swap(section, &handle, &shape.key(number), &mut value).await?),
                }
            }
            Ok(handle)
        };
        Model::of(shape, run(space, is_load, build), 0..len)
    }

    /// Checks it while it shrinks, grows and is emptied, and then destroys it.
    pub fn use_up(mut self, space: &Space, rng: &mut StdRng) {
        println!("{:?}", self.shape);
        for chance_to_add in [0.3, 1.0, 0.7, 0.5] {
            self.check(space);
            self.change(space, rng, chance_to_add);
        }
        self.check(space);
        while !self.values.is_empty() && self.shape.kind != Kind::Array {
            self.change(space, rng, 0.0);
        }
        self.check(space);
        run(space, false, async |section| {
            match self.shape.kind {
                Kind::Array => raw::array::destroy(section, &self.handle).await.map(drop)?,
                Kind::Queue { .. } => raw::queue::destroy(section, &self.handle).await?,
                _ => raw::map::destroy(section, &self.handle).await?,
            }
            Ok(())
        });
        assert!(!run(space, false, async |section| raw::is_live(section, &self.handle).await));
    }

    fn change(&mut self, space: &Space, rng: &mut StdRng, chance_to_add: f64) {
        let (seed, is_load) = (rng.random(), rng.random_bool(0.3));
        // Each search of a sharded queue reads all its shards.
        let steps =
            if matches!(self.shape.kind, Kind::Queue { shards: 1000.. }) { 5 } else { STEPS_PER_SECTION };
        *self = run(space, is_load, async |section| {
            let (mut model, rng) = (self.clone(), &mut StdRng::seed_from_u64(seed));
            for _ in 0..steps {
                let adds = rng.random_bool(chance_to_add);
                model.next_number += 1;
                match model.shape.kind {
                    Kind::Array => model.set_element(section, rng)?,
                    Kind::Queue { .. } if adds => model.push(section, rng).await?,
                    Kind::Queue { shards } => model.take(section, rng, shards == 1, is_load).await?,
                    _ => model.change_map(section, rng, adds).await?,
                }
            }
            Ok(model)
        });
    }

    fn any_place(&self, rng: &mut StdRng) -> Option<(Vec<u8>, u64, u64)> {
        self.values.keys().nth(rng.random_range(0..self.values.len().max(1))).cloned()
    }

    fn set_element(&mut self, section: &mut AsyncSection, rng: &mut StdRng) -> Result<()> {
        let Some(place) = self.any_place(rng) else { return Ok(()) };
        let addr = raw::array::locate(&self.handle, self.shape.value_bytes, place.1, 1)?;
        self.values.insert(place, self.next_number);
        section.write(addr, &self.shape.value(self.next_number))
    }

    async fn change_map(&mut self, section: &mut AsyncSection, rng: &mut StdRng, adds: bool) -> Result<()> {
        let drawn = (self.shape.key(rng.random_range(0..self.next_number)), 0, 0);
        let place = self.any_place(rng).filter(|_| !adds && rng.random_bool(0.9)).unwrap_or(drawn);
        let mut value = self.shape.value(self.next_number);
        let (was_there, former) = if adds {
            let was_there = raw::map::swap(section, &self.handle, &place.0, &mut value).await?;
            (was_there, self.values.insert(place, self.next_number))
        } else {
            (raw::map::remove(section, &self.handle, &place.0, &mut value).await?, self.values.remove(&place))
        };
        assert_eq!(was_there.then_some(value), former.map(|number| self.shape.value(number)));
        Ok(())
    }

    async fn push(&mut self, section: &mut AsyncSection, rng: &mut StdRng) -> Result<()> {
        let number = self.next_number;
        let priority = [number, rng.random_range(0..number), 0, u64::MAX][rng.random_range(0..4)];
        self.values.insert((Vec::new(), priority, number), number);
        raw::queue::push(section, &self.handle, priority, &self.shape.value(number)).await
    }

    async fn take(
        &mut self,
        section: &mut AsyncSection,
        rng: &mut StdRng,
        is_exact: bool,
        is_load: bool,
    ) -> Result<()> {
        let (queue, mut value) = (&self.handle, vec![0; self.shape.value_bytes]);
        let priority = match (rng.random_range(0..8), self.any_place(rng)) {
            (0, Some(place)) => {
                value = self.shape.value(self.values[&place]);
                assert!(raw::queue::remove(section, queue, place.1, &value).await?);
                self.forget(place.1, &value);
                return Ok(());
            }
            (1, Some(_)) if !is_load => {
                let (priority, ticket) =
                    raw::queue::claim(section, queue, &mut value, Duration::ZERO, None).await?.unwrap();
                assert_eq!(raw::queue::complete(section, queue, ticket).await?, value);
                Some(priority)
            }
            _ => raw::queue::pop(section, queue, &mut value).await?,
        };
        let first = self.values.keys().next().cloned();
        let taken = priority.map(|priority| self.forget(priority, &value));
        assert!(taken == first || !is_exact && taken.is_some(), "took {taken:?} in place of {first:?}");
        Ok(())
    }

    /// Takes out the first such entry of a queue, and returns its place.
    fn forget(&mut self, priority: u64, value: &[u8]) -> (Vec<u8>, u64, u64) {
        let mut equals = self.values.range((Vec::new(), priority, 0)..=(Vec::new(), priority, u64::MAX));
        let found = equals.find(|&(_, &number)| self.shape.value(number) == value);
        let place = found.expect("the queue has made up an entry").0.clone();
        self.values.remove(&place);
        place
    }

    /// Reads all of it, in each way that there is.
    fn check(&self, space: &Space) {
        let check = async |section: &mut AsyncSection| match self.shape.kind {
            Kind::Array => self.check_array(section).await,
            Kind::Queue { shards } => self.check_queue(section, shards).await,
            _ => self.check_map(section).await,
        };
        space.run_read_only(|section| block_on(check(section.as_async()))).unwrap();
    }

    async fn check_array(&self, section: &mut AsyncSection) -> Result<()> {
        let Shape { value_bytes, len, .. } = self.shape;
        raw::array::expect_live(section, &self.handle, None).await?;
        let mut all = vec![0; value_bytes * len as usize];
        section.read(raw::array::locate(&self.handle, value_bytes, 0, len)?, &mut all).await?;
        assert!(all.into_iter().eq(self.values.values().flat_map(|&number| self.shape.value(number))));
        assert!(raw::array::locate(&self.handle, value_bytes, len, 1).is_err());
        Ok(())
    }

    async fn check_queue(&self, section: &mut AsyncSection, shards: u64) -> Result<()> {
        let entries = raw::queue::walk(section, &self.handle).await?.entries;
        let mut found = Vec::from_iter(
            entries.chunks(self.handle.entry_bytes()).map(|it| (priority_of(it), it[8..].to_vec())),
        );
        let mut expected =
            Vec::from_iter(self.values.iter().map(|(place, &number)| (place.1, self.shape.value(number))));
        if shards > 1 {
            found.sort_unstable();
            expected.sort_unstable();
        }
        assert!(found == expected, "it has {} entries, and should have {}", found.len(), expected.len());
        let estimate = raw::queue::approximate_len(section, &self.handle).await? as usize;
        assert!(
            shards > 256 || estimate.abs_diff(found.len()) <= found.len() / 4,
            "{} entries seem {estimate}",
            found.len()
        );
        Ok(())
    }

    async fn check_map(&self, section: &mut AsyncSection) -> Result<()> {
        let map = &self.handle;
        let expected = Vec::from_iter(
            self.values.iter().map(|(place, &number)| (place.0.clone(), self.shape.value(number))),
        );
        let mut in_parts = Vec::new();
        if let Kind::Ordered { .. } = self.shape.kind {
            in_parts =
                raw::ordered::range(section, map, [Bound::Unbounded; 2], Direction::Ascending, usize::MAX)
                    .await?;
        } else {
            let mut cursor = Cursor::default();
            while !cursor.is_at_end() {
                let (entries, next) = raw::map::scan(section, map, &cursor, 50).await?;
                in_parts.extend(entries);
                cursor = next;
            }
        }
        for entries in [raw::map::walk(section, map).await?.entries, in_parts] {
            let mut found = Vec::new();
            let note = |key: &[u8], value: &[u8]| {
                found.push((key.to_vec(), value.to_vec()));
                Ok(())
            };
            raw::map::each_entry(section, map, &entries, note).await?;
            if let Kind::Map { .. } = self.shape.kind {
                found.sort_unstable();
            }
            assert!(found == expected, "it has {} entries, and should have {}", found.len(), expected.len());
        }
        let keys = Vec::from_iter(expected.iter().map(|(key, _)| &key[..]));
        let values = raw::map::get_many(section, map, &keys).await?;
        assert!(values.iter().map(Option::as_ref).eq(expected.iter().map(|(_, value)| Some(value))));
        Ok(())
    }
}

fn run<T>(space: &Space, is_load: bool, body: impl AsyncFn(&mut AsyncSection) -> Result<T>) -> T {
    let body = |section: &mut Section| block_on(body(section.as_async()));
    if is_load { space.load(body) } else { space.run(body) }.unwrap()
}
