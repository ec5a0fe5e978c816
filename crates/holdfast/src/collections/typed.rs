//! The typed handles. They turn values into bytes and back, and leave the rest to the byte-level modules.

use std::borrow::Borrow;
use std::marker::PhantomData;
use std::time::Duration;

use bytemuck::{bytes_of, bytes_of_mut, pod_read_unaligned};

use super::contents::{Contents, no_memory, reserve};
use super::cursor::{Cursor, scan};
use super::handle::{Handle, STRING_KEYS, whole};
use super::{array, claims, estimate, key, map, queue, queue_calls};
use crate::layout::{Builder, Kind, Type};
use crate::{Addr, AsyncSection, Error, Plain, Ptr, Result, Section, Space, block_on, fingerprint};

/// A copy of a whole array has the timeout for each so many bytes.
const COPY_STEP_BYTES: usize = 32 << 20;

/// Declares a handle type that can itself be stored in the space.
macro_rules! handle {
    ($(#[$doc:meta])* $name:ident<$($item:ident),+>) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        #[repr(transparent)]
        pub struct $name<$($item),+>(Handle, PhantomData<fn() -> ($($item,)+)>);

        // SAFETY: a transparent `Handle`, which is `Plain`.
        unsafe impl<$($item: Plain),+> bytemuck::Zeroable for $name<$($item),+> {}
        // SAFETY: a transparent `Handle`, which is `Plain`.
        unsafe impl<$($item: Plain),+> bytemuck::Pod for $name<$($item),+> {}

        impl<$($item: Plain),+> Plain for $name<$($item),+> {
            const NAME: u64 = fingerprint(stringify!($name), &[$($item::NAME),+]);

            fn describe(layout: &mut Builder) -> Type {
                let [key @ .., value] = [$(layout.of::<$item>()),+];
                // In C++ it is a `Map` too.
                let (name, key) = match stringify!($name) {
                    "StringMap" => ("Map", Some(layout.text())),
                    name => (name, key.first().copied()),
                };
                Type::of::<Self>(name, Kind::Collection { key, value })
            }
        }

        impl<$($item: Plain),+> $name<$($item),+> {
            fn wrap(handle: Handle) -> Self {
                $name(handle, PhantomData)
            }

            /// Where its first allocation starts.
            pub fn addr(&self) -> Addr {
                self.0.addr()
            }
        }
    };
}

/// Defines each operation twice from one body: for a blocking section, and for an async one.
macro_rules! operations {
    ($(
        $(#[$doc:meta])*
        fn $name:ident | $name_async:ident($(&$this:ident,)? $section:ident $(, $arg:ident: $type:ty)*)
            -> $output:ty $body:block
    )*) => {$(
        $(#[$doc])*
        pub fn $name($(&$this,)? section: &mut Section $(, $arg: $type)*) -> Result<$output> {
            block_on(Self::$name_async($($this,)? section.as_async() $(, $arg)*))
        }

        #[doc = concat!("[`", stringify!($name), "`](Self::", stringify!($name), ") for an async section.")]
        pub async fn $name_async($(&$this,)? section: &mut AsyncSection $(, $arg: $type)*) -> Result<$output> {
            whole(section, async move |$section| $body).await
        }
    )*};
}

pub(super) use {handle, operations};

handle! {
    /// A fixed number of elements. A large array is striped over the homes.
    Array<T>
}

impl<T: Plain> Array<T> {
    /// The number of elements, which is fixed at creation. It is in the handle, so this reads nothing.
    pub fn len(&self) -> usize {
        self.0.count as usize
    }

    /// Whether it was created with no elements.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// A pointer to one element.
    #[inline]
    pub fn at(&self, index: usize) -> Result<Ptr<T>> {
        self.locate(index, 1).map(Ptr::at)
    }

    /// All its bytes, for `prefetch`.
    pub fn range(&self) -> (Addr, usize) {
        (self.addr(), self.len().saturating_mul(size_of::<T>()))
    }

    /// A copy of one element.
    #[inline]
    pub fn get(&self, section: &mut Section, index: usize) -> Result<T> {
        let mut element = [T::zeroed()];
        self.read(section, index, &mut element).map(|()| element[0])
    }

    /// Copies the elements from `start` on into `into`.
    #[inline]
    pub fn read(&self, section: &mut Section, start: usize, into: &mut [T]) -> Result<()> {
        let addr = self.locate(start, into.len()).map_err(|error| section.fail(error))?;
        if section.0.has_heard(array::witness(&self.0)) {
            return section.read(addr, bytemuck::cast_slice_mut(into));
        }
        block_on(self.read_async(section.as_async(), start, into))
    }

    /// [`get`](Self::get) for an async section.
    pub async fn get_async(&self, section: &mut AsyncSection, index: usize) -> Result<T> {
        let mut element = [T::zeroed()];
        whole(section, async |section| {
            self.at(index)?;
            self.read_async(section, index, &mut element).await
        })
        .await?;
        Ok(element[0])
    }

    /// [`read`](Self::read) for an async section.
    pub async fn read_async(&self, section: &mut AsyncSection, start: usize, into: &mut [T]) -> Result<()> {
        let addr = self.locate(start, into.len()).map_err(|error| section.fail(error))?;
        let into = bytemuck::cast_slice_mut(into);
        if section.has_heard(array::witness(&self.0)) {
            return section.read(addr, into).await;
        }
        whole(section, async |section| array::read(section, &self.0, addr, into).await).await
    }

    #[inline]
    fn locate(&self, start: usize, count: usize) -> Result<Addr> {
        array::locate(&self.0, size_of::<T>(), start as u64, count as u64)
    }

    operations! {
        /// `len` zeroed elements. They cost nothing until they are written.
        fn create | create_async(section, len: usize) -> Self {
            array::create(section, size_of::<T>(), len as u64).await.map(Self::wrap)
        }

        /// A new array that holds a copy of `elements`.
        fn from_slice | from_slice_async(section, elements: &[T]) -> Self {
            let array = Self::create_async(section, elements.len()).await?;
            array.write_async(section, 0, elements).await.map(|()| array)
        }

        /// Replaces one element.
        fn set | set_async(&self, section, index: usize, value: &T) -> () {
            let ptr = self.at(index)?;
            array::expect_live(section, &self.0, None).await?;
            section.store(ptr, value)
        }

        /// Replaces the elements from `start` on.
        fn write | write_async(&self, section, start: usize, from: &[T]) -> () {
            let addr = self.locate(start, from.len())?;
            array::expect_live(section, &self.0, None).await?;
            section.write(addr, bytemuck::cast_slice(from))
        }

        /// A copy of every element.
        fn to_vec | to_vec_async(&self, section) -> Vec<T> {
            section.time_each_step();
            let (addr, len) = self.range();
            // Fetching its end first refuses a damaged length before that can exhaust this process's memory.
            let last = Addr(addr.0.wrapping_add(len.saturating_sub(1) as u64));
            let ranges = [(addr, len.min(COPY_STEP_BYTES)), (last, usize::from(len > COPY_STEP_BYTES))];
            section.prefetch_with(array::witness(&self.0), &ranges).await?;
            section.ask_witness(array::witness(&self.0)).await?;
            let mut elements = bytemuck::try_zeroed_vec::<T>(self.len())
                .map_err(|()| Error::Invalid("this process has no memory for a copy of the array".into()))?;
            let step = COPY_STEP_BYTES.div_ceil(size_of::<T>().max(1));
            for (nth, part) in elements.chunks_mut(step).enumerate() {
                self.read_async(section, nth * step, part).await?;
            }
            Ok(elements)
        }

        /// Frees the elements.
        fn destroy | destroy_async(&self, section) -> () {
            array::destroy(section, &self.0).await.map(drop)
        }
    }
}

handle! {
    /// A hash map that grows without bound. Keys are compared as bytes. Sections that use different keys
    /// rarely conflict, and nothing counts the entries.
    Map<K, V>
}

handle! {
    /// A [`Map`] whose keys are strings of up to 1,024 bytes.
    StringMap<V>
}

macro_rules! map_operations {
    ($name:ident<$($item:ident),+>, $key:ty, $owned:ty, $key_bytes:expr, $to_bytes:expr, $from_bytes:expr) => {
        impl<$($item: Plain),+> $name<$($item),+> {
            const KEY_BYTES: usize = $key_bytes;

            fn checked(&self) -> Result<&Handle> {
                self.0.expect_entries(Self::KEY_BYTES, size_of::<V>()).map(|()| &self.0)
            }

            operations! {
                /// An empty map. Up to `expected` entries a lookup takes one round trip, and then one more for each
                /// eightfold.
                fn create | create_async(section, expected: usize) -> Self {
                    map::create(section, Self::KEY_BYTES, size_of::<V>(), expected as u64).await.map(Self::wrap)
                }

                /// A copy of the key's value.
                fn get | get_async(&self, section, key: &$key) -> Option<V> {
                    let mut value = V::zeroed();
                    let key = $to_bytes(key);
                    let found = map::get(section, self.checked()?, key, bytes_of_mut(&mut value)).await?;
                    Ok(found.then_some(value))
                }

                /// Sets the key's value, and returns the one that it had.
                fn insert | insert_async(&self, section, key: &$key, value: &V) -> Option<V> {
                    let mut value = *value;
                    let key = $to_bytes(key);
                    let found = map::swap(section, self.checked()?, key, bytes_of_mut(&mut value)).await?;
                    Ok(found.then_some(value))
                }

                /// Sets each key's value, in order. The inserts share their round trips.
                fn insert_many | insert_many_async(&self, section, entries: &[(impl Borrow<$key>, V)]) -> () {
                    let entries = entries.iter().map(|(key, value)| ($to_bytes(key.borrow()), bytes_of(value)));
                    map::insert_many(section, self.checked()?, &Vec::from_iter(entries)).await
                }

                /// Takes the key out, and returns its value.
                fn remove | remove_async(&self, section, key: &$key) -> Option<V> {
                    let mut value = V::zeroed();
                    let key = $to_bytes(key);
                    let found = map::remove(section, self.checked()?, key, bytes_of_mut(&mut value)).await?;
                    Ok(found.then_some(value))
                }

                /// Every entry, in no particular order. It reads the whole map, so prefer a read-only section.
                fn entries | entries_async(&self, section) -> Vec<($owned, V)> {
                    let entries = map::walk(section, self.checked()?).await?.entries;
                    decode_map(section, &self.0, &entries, $from_bytes).await
                }

                /// The next `count` entries or a few more, and the cursor after them. Only the last part has fewer. Each
                /// part may be read in a section of its own. No key comes twice, and one that stays in the map comes once.
                fn scan | scan_async(&self, section, from: Cursor, count: usize) -> (Vec<($owned, V)>, Cursor) {
                    let (entries, next) = scan(section, self.checked()?, &from, count).await?;
                    Ok((decode_map(section, &self.0, &entries, $from_bytes).await?, next))
                }

                /// Every allocation that the map owns, for a leak check.
                fn allocations | allocations_async(&self, section) -> Vec<Addr> {
                    Ok(map::walk(section, &self.0).await?.allocations)
                }

                /// Frees the map, but nothing that its entries point to.
                fn destroy | destroy_async(&self, section) -> () {
                    map::destroy(section, &self.0).await
                }
            }
        }
    };
}
map_operations!(Map<K, V>, K, K, size_of::<K>(), bytes_of, |key| Ok(pod_read_unaligned(key)));
map_operations!(StringMap<V>, str, String, STRING_KEYS, str::as_bytes, decode_string);

fn decode_string(key: &[u8]) -> Result<String> {
    String::from_utf8(key.to_vec())
        .map_err(|_| Error::Invalid(format!("the map's key \"{}\" is not UTF-8", key.escape_ascii())))
}

async fn decode_map<K, V: Plain>(
    section: &mut AsyncSection,
    map: &Handle,
    entries: &[u8],
    decode_key: fn(&[u8]) -> Result<K>,
) -> Result<Vec<(K, V)>> {
    let mut decoded = Vec::new();
    reserve(section, &mut decoded, entries.len() / map.entry_bytes())?;
    let push =
        |key: &[u8], value: &[u8]| decode_key(key).map(|key| decoded.push((key, pod_read_unaligned(value))));
    key::each_entry(section, map, entries, push).await?;
    Ok(decoded)
}

handle! {
    /// An exact priority queue: the lowest priority leaves first, and equal ones in the order in which they
    /// came. Sections' pops take turns, so for many threads use [`Queue::call_pop`], or a [`ShardedQueue`].
    Queue<T>
}

handle! {
    /// A priority queue whose rate grows with threads, at the price of order. With `n` shards, about `5n/6`
    /// entries are on average more urgent than the one popped. A pop finds nothing only if it is empty.
    ShardedQueue<T>
}

/// A job that a worker has taken from a queue. It returns there unless it is completed. Dropping this value changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim<T> {
    /// The job's priority.
    pub priority: u64,
    /// The job.
    pub value: T,
    ticket: claims::Ticket,
}

macro_rules! queue_operations {
    ($($name:ident),+) => {$(
        impl<T: Plain> $name<T> {
            operations! {
                /// Adds an entry. Lower priorities leave first.
                fn push | push_async(&self, section, priority: u64, value: &T) -> () {
                    queue::push(section, &self.0, priority, bytes_of(value)).await
                }

                /// Takes an entry out, with its priority.
                fn pop | pop_async(&self, section) -> Option<(u64, T)> {
                    let mut value = T::zeroed();
                    let priority = queue::pop(section, &self.0, bytes_of_mut(&mut value)).await?;
                    Ok(priority.map(|priority| (priority, value)))
                }

                /// Like [`pop`](Self::pop), but sleeps for up to `timeout` while the queue is empty. Use it
                /// inside [`Space::run`](crate::Space::run): when an entry arrives the try fails with a
                /// conflict, and the body runs again.
                fn pop_wait | pop_wait_async(&self, section, timeout: Duration) -> Option<(u64, T)> {
                    let mut value = T::zeroed();
                    let priority = queue::pop_wait(section, &self.0, bytes_of_mut(&mut value), timeout).await?;
                    Ok(priority.map(|priority| (priority, value)))
                }

                /// Takes out `count` entries, or all if there are fewer. While the queue is empty it sleeps for up to
                /// `timeout`, as [`pop_wait`](Self::pop_wait) does. A sharded queue gives many from each shard that it chooses.
                fn pop_many | pop_many_async(&self, section, count: usize, timeout: Duration) -> Vec<(u64, T)> {
                    self.0.expect_sizes(size_of::<u64>(), size_of::<T>())?;
                    let entries = queue::pop_many(section, &self.0, count, timeout).await?;
                    decode(&self.0, Contents { entries, ..Contents::default() })
                }

                /// Takes an entry out as [`pop_wait`](Self::pop_wait) does. It returns to the queue if this program is fenced, or
                /// once `time_limit` has passed, unless the claim has been completed or released by then.
                fn claim | claim_async(&self, section, wait: Duration, time_limit: Option<Duration>) -> Option<Claim<T>> {
                    let mut value = T::zeroed();
                    let claimed = claims::claim(section, &self.0, bytes_of_mut(&mut value), wait, time_limit).await?;
                    Ok(claimed.map(|(priority, ticket)| Claim { priority, value, ticket }))
                }

                /// Ends the claim for good. Call it in the section that saves the job's result. If the claim has ended already,
                /// the try fails as [`Error::Lapsed`], so each job is completed once.
                fn complete | complete_async(&self, section, claim: &Claim<T>) -> () {
                    claims::complete(section, &self.0, claim.ticket).await.map(drop)
                }

                /// Ends the claim, and puts its entry back. It is refused as [`complete`](Self::complete) is.
                fn release | release_async(&self, section, claim: &Claim<T>) -> () {
                    claims::release(section, &self.0, claim.ticket).await
                }

                /// Fails the try as [`Error::Lapsed`] unless the claim lasts, and leaves it as it is.
                fn validate | validate_async(&self, section, claim: &Claim<T>) -> () {
                    claims::validate(section, &self.0, claim.ticket).await
                }

                /// The entries that are under a claim, in no particular order. It reads every claim, so prefer a read-only section.
                fn claimed | claimed_async(&self, section) -> Vec<(u64, T)> {
                    decode(&self.0, claims::claimed(section, &self.0).await?)
                }

                /// About how many entries it has, from a sample. It conflicts with no push or pop, so the number is only
                /// a hint: use [`peek`](Self::peek) to learn whether the queue is empty.
                fn approximate_len | approximate_len_async(&self, section) -> u64 {
                    estimate::approximate_len(section, &self.0).await
                }

                /// An entry that a pop could take, left in place.
                fn peek | peek_async(&self, section) -> Option<(u64, T)> {
                    let mut value = T::zeroed();
                    let priority = queue::peek(section, &self.0, bytes_of_mut(&mut value)).await?;
                    Ok(priority.map(|priority| (priority, value)))
                }

                /// Takes out one entry with this priority and this value, and says whether there was one.
                fn remove | remove_async(&self, section, priority: u64, value: &T) -> bool {
                    queue::remove(section, &self.0, priority, bytes_of(value)).await
                }

                /// Gives such an entry a new priority, behind those that have it already, and says whether there
                /// was one.
                fn reprioritize | reprioritize_async(&self, section, priority: u64, value: &T, new: u64) -> bool {
                    queue::reprioritize(section, &self.0, priority, bytes_of(value), new).await
                }

                /// Every entry, shard by shard in the order of leaving. It reads the whole queue, and fails if
                /// its links or its order are broken.
                fn entries | entries_async(&self, section) -> Vec<(u64, T)> {
                    decode(&self.0, queue::walk(section, &self.0).await?)
                }

                /// Every allocation that the queue owns, for a leak check.
                fn allocations | allocations_async(&self, section) -> Vec<Addr> {
                    Ok(queue::walk(section, &self.0).await?.allocations)
                }

                /// Frees the queue, but nothing that its entries point to.
                fn destroy | destroy_async(&self, section) -> () {
                    queue::destroy(section, &self.0).await
                }
            }
        }
    )+};
}
queue_operations!(Queue, ShardedQueue);

impl<T: Plain> Queue<T> {
    /// What any push reads first. Prefetching it, and then [`push_range`](Self::push_range), along with the
    /// section's other reads saves the push its own round trips.
    pub fn index_range(&self) -> Result<(Addr, usize)> {
        queue::index_range(&self.0)
    }

    /// A push by itself, as a [call](crate::Procedure::call): it takes effect exactly once, and never ends with
    /// [`Error::Unknown`]. While the queue is busy, all programs' calls gather in one executor, and commit many at a time.
    pub fn call_push(&self, space: &Space, priority: u64, value: &T) -> Result<()> {
        queue_calls::call_push(space, &self.0, priority, bytes_of(value))
    }

    /// A pop by itself, likewise. It sleeps for up to `wait` while the queue is empty.
    pub fn call_pop(&self, space: &Space, wait: Duration) -> Result<Option<(u64, T)>> {
        let mut value = T::zeroed();
        let pop = || queue_calls::call_pop(space, &self.0, bytes_of_mut(&mut value));
        let priority = queue_calls::call_until_found(space, &self.0, wait, pop)?;
        Ok(priority.map(|priority| (priority, value)))
    }

    /// A [`claim`](Self::claim) by itself, likewise. Complete it in a section, as any other.
    pub fn call_claim(
        &self,
        space: &Space,
        wait: Duration,
        time_limit: Option<Duration>,
    ) -> Result<Option<Claim<T>>> {
        let mut value = T::zeroed();
        let claim = || queue_calls::call_claim(space, &self.0, bytes_of_mut(&mut value), time_limit);
        let claimed = queue_calls::call_until_found(space, &self.0, wait, claim)?;
        Ok(claimed.map(|(priority, ticket)| Claim { priority, value, ticket }))
    }

    operations! {
        /// An empty queue.
        fn create | create_async(section) -> Self {
            queue::create(section, size_of::<T>(), 1).await.map(Self::wrap)
        }

        /// The next few entries in the order of leaving, for `prefetch`. It reads no more than a pop does. Pops shorten
        /// the list, and the one that empties it brings in the next few.
        fn upcoming | upcoming_async(&self, section) -> Vec<(u64, T)> {
            decode(&self.0, queue::upcoming(section, &self.0).await?)
        }

        /// The block that a push with this priority would go to, for `prefetch`.
        fn push_range | push_range_async(&self, section, priority: u64) -> (Addr, usize) {
            queue::push_range(section, &self.0, priority).await
        }
    }
}

impl<T: Plain> ShardedQueue<T> {
    /// Fixed at creation. More shards mean fewer conflicts, and a looser order.
    pub fn shard_count(&self) -> usize {
        self.0.count as usize
    }

    /// The first blocks of all the shards, to `prefetch` before a great many pushes.
    pub fn range(&self) -> Result<(Addr, usize)> {
        queue::range(&self.0)
    }

    /// One shard, which is an exact queue.
    pub fn shard(&self, index: usize) -> Result<Queue<T>> {
        queue::shard(&self.0, index as u64).map(Queue::wrap)
    }

    operations! {
        /// An empty queue. Eight shards for each section that uses it at one time keep conflicts rare.
        fn create | create_async(section, shards: usize) -> Self {
            queue::create(section, size_of::<T>(), shards as u64).await.map(Self::wrap)
        }

        /// The shard that a pop would take from, or `None` if all are empty. A section that pops and then
        /// pushes touches fewer homes if it does both there.
        fn choose | choose_async(&self, section) -> Option<Queue<T>> {
            queue::choose(section, &self.0).await?.map(|index| self.shard(index as usize)).transpose()
        }
    }
}

pub(super) fn decode<K: Plain, V: Plain>(handle: &Handle, contents: Contents) -> Result<Vec<(K, V)>> {
    handle.expect_sizes(size_of::<K>(), size_of::<V>())?;
    let entries = contents.entries.chunks_exact(handle.entry_bytes());
    let halves = entries.map(|entry| entry.split_at(size_of::<K>()));
    let mut decoded = Vec::new();
    decoded.try_reserve_exact(halves.len()).map_err(|_| no_memory())?;
    decoded.extend(halves.map(|(key, value)| (pod_read_unaligned(key), pod_read_unaligned(value))));
    Ok(decoded)
}
