//! Fetching what the busy lines lead to, before a call misses it.
//!
//! Calls about one address depend on each other, so every miss stops them all for a round trip. The crawler therefore
//! takes any word that looks like an address for a pointer, and follows it, nearest first. It knows nothing of the
//! program's types. How long an object is, it learns from the heap's books.
//!
//! Most busy lines are only just busy. Their calls seldom wait for each other, and they soon cool, so crawling all that they lead
//! to would cost far more than it saves. The crawler goes beyond the first few pointers only where calls are queueing up.
//!
//! A crawl gets one pointer farther with each round trip, and a structure may be hundreds deep. Most of it usually lies on the
//! home of its busy line, so that home is asked to name it all at once.

use std::collections::VecDeque;
use std::ops::Range;

use holdfast_wire::channel::HEARTBEAT;
use holdfast_wire::message::{Call, ProcedureId};
use holdfast_wire::space::{LINE_BYTES, OFFSET_LIMIT, PAGE_BYTES, SPACE_BASE, distance_of, each_line};
use holdfast_wire::time::Now;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::log::Undo;
use super::store::{Line, LineNo, State, Store, UNREACHED, Usage, line_at, words};

/// Pointers this close to a busy line go first, and are followed even if that pushes other lines out.
const NEAR: u8 = 3;
const MAX_POINTERS_WAITING: usize = 1 << 18;
/// What is fetched of an object that is not a small block of its own, such as an element of an array.
const ASSUMED_OBJECT_BYTES: u64 = 256;
const MAX_OBJECT_BYTES: u64 = 1024;
/// Once this many pointers of a kind in a row have led to no block, only one in as many is looked up in the books.
const ARRAY_STREAK: u32 = 16;
const FREED_IN_A_ROW: u32 = 3;
const MAX_REFUSALS: u8 = 6;
const FOLLOWED_BITS: u32 = 10;
const FOLLOWED: usize = 1 << FOLLOWED_BITS;
const MAX_RENEWED: usize = 8;
/// How many pointers ahead of the crawl the processor fetches what that will look at.
const LOOK_AHEAD: usize = 4;
const INPUT_WORDS: usize = 16;
const WORDS_PER_LINE: usize = LINE_BYTES / 8;

/// What an executor must know of the addresses that programs store, and of the heap.
pub trait Geometry {
    /// The offset that `word` points to, if it is an address in the space.
    fn offset_of(&self, word: u64) -> Option<u64>;
    /// Where the books say whether a block starts at `offset`. Freeing the block reads them there too.
    fn entry_of(&self, offset: u64) -> u64;
    /// The length of the block that starts at `offset`, if one does, given the line that holds its entry.
    fn block_len(&self, offset: u64, line: &[u8; LINE_BYTES]) -> Option<u64>;
    /// Whether the line at `offset` is one of the books that every allocation reads, and hardly any writes.
    fn is_read_by_all(&self, _offset: u64) -> bool {
        false
    }
}

#[derive(Clone, Copy)]
struct Pointer {
    offset: u64,
    distance: u8,
    is_deep: bool,
    /// Where in what size of object it was found. Pointers of a kind usually lead to objects of one type.
    kind: u8,
    /// How often the books about its object have been withheld.
    refusals: u8,
}

#[derive(Clone, Copy)]
struct Kind {
    last_len: u64,
    blockless_streak: u32,
}

/// A line that the crawler would like fetched.
#[derive(Clone, Copy)]
pub struct Wish {
    pub line: LineNo,
    pub distance: u8,
    pub is_deep: bool,
    pub is_in_large_object: bool,
    pub refusals: u8,
}

impl Wish {
    /// For a line whose pointers are not to be followed.
    fn plain(line: LineNo) -> Wish {
        Wish { line, distance: UNREACHED, is_deep: false, is_in_large_object: false, refusals: 0 }
    }

    pub fn of(line: &Line) -> Wish {
        Wish {
            line: line.number,
            distance: line.distance,
            is_deep: line.is_crawled_deeply,
            is_in_large_object: line.is_in_large_object,
            refusals: line.refusals,
        }
    }

    pub fn mark(self, line: &mut Line) {
        line.distance = self.distance;
        line.is_crawled_deeply = self.is_deep;
        line.is_in_large_object = self.is_in_large_object;
        line.refusals = self.refusals;
    }
}

/// Whether a way to the line would lead the crawler to anything new.
fn is_news(line: &Line, distance: u8, is_deep: bool) -> bool {
    line.distance == UNREACHED || (!line.is_crawled_deeply && (is_deep || distance < line.distance))
}

pub struct Crawler {
    geometry: Box<dyn Geometry>,
    near: VecDeque<Pointer>,
    far: VecDeque<Pointer>,
    /// By the line of the books that will tell their objects' lengths.
    unmeasured: FxHashMap<LineNo, SmallVec<[Pointer; 1]>>,
    kinds: [Kind; 2 * WORDS_PER_LINE],
    refused: Vec<Wish>,
    refused_pointers: Vec<Pointer>,
    retry_at: Now,
    /// Some pointers that have been followed, by their hash. Calls mostly move such pointers about.
    followed: Box<[u64; FOLLOWED + 1]>,
    /// For each procedure and each of the first words of its input: how many lines its calls have missed where that points.
    named: FxHashMap<ProcedureId, [u8; INPUT_WORDS]>,
    pub wishes: Vec<Wish>,
    /// The crowded lines whose homes should be asked what they lead to. That waits until such a line is here, since until then
    /// an earlier executor may hold or lock all of it.
    pub unexplored: Vec<LineNo>,
}

fn lines_of(offset: u64, len: u64) -> Range<LineNo> {
    let end = (offset + len).min((offset + 1).next_multiple_of(PAGE_BYTES as u64));
    line_at(offset)..line_at(end - 1) + 1
}

/// Rules out most other words, at a fraction of what it costs to ask the [`Geometry`].
#[inline]
fn may_be_address(word: u64) -> bool {
    word.wrapping_sub(SPACE_BASE) < OFFSET_LIMIT
}

fn hash(word: u64) -> usize {
    (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - FOLLOWED_BITS)) as usize
}

impl Crawler {
    pub fn new(geometry: Box<dyn Geometry>) -> Crawler {
        Crawler {
            geometry,
            near: VecDeque::new(),
            far: VecDeque::new(),
            unmeasured: FxHashMap::default(),
            kinds: [Kind { last_len: 1, blockless_streak: 0 }; 2 * WORDS_PER_LINE],
            refused: Vec::new(),
            refused_pointers: Vec::new(),
            retry_at: Now::ZERO,
            followed: Box::new([0; FOLLOWED + 1]),
            named: FxHashMap::default(),
            wishes: Vec::new(),
            unexplored: Vec::new(),
        }
    }

    /// The lines of the objects that this line points to. Where the books do not tell an object's length, it is a guess.
    pub fn targets(&self, line: &Line, store: &Store) -> impl Iterator<Item = Range<LineNo>> {
        line.words()
            .filter(|&word| may_be_address(word))
            .filter_map(|word| self.geometry.offset_of(word))
            .map(|offset| {
                let entries = store.get(line_at(self.geometry.entry_of(offset))).filter(|it| it.is_visible());
                let len = entries.and_then(|entries| self.geometry.block_len(offset, &entries.bytes));
                lines_of(offset, len.map_or(ASSUMED_OBJECT_BYTES, |len| len.clamp(1, MAX_OBJECT_BYTES)))
            })
    }

    /// Whether the line is to have no hold, since every allocation in the cluster would wait for its recall.
    pub fn is_shared_at_once(&self, line: &Line) -> bool {
        line.usage != Usage::Written && self.geometry.is_read_by_all(line.number * LINE_BYTES as u64)
    }

    /// The lines that the first words of the call's input point to, by their place.
    fn input_lines<'a>(&'a self, call: &'a Call) -> impl Iterator<Item = (usize, LineNo)> + 'a {
        let words = call.input.as_chunks().0.iter().take(INPUT_WORDS).map(|word| u64::from_le_bytes(*word));
        words.enumerate().filter_map(|(place, word)| Some((place, line_at(self.geometry.offset_of(word)?))))
    }

    /// What the call will probably read, to judge by its input. An address that calls only add to is better left at its home.
    pub fn named_by(&self, call: &Call) -> SmallVec<[LineNo; 8]> {
        let Some(counts) = self.named.get(&call.procedure) else { return SmallVec::new() };
        self.input_lines(call).flat_map(|(place, first)| first..first + u64::from(counts[place])).collect()
    }

    pub fn note_misses(&mut self, call: &Call, missing: &[LineNo]) {
        let Some(&first) = missing.first() else { return };
        let Some((place, _)) = self.input_lines(call).find(|&(_, line)| line == first) else { return };
        let count = missing.len().min(MAX_OBJECT_BYTES as usize / LINE_BYTES);
        self.named.entry(call.procedure).or_default()[place] = count as u8;
    }

    /// Calls gather at this line.
    pub fn start_at(&mut self, line: LineNo, is_deep: bool, store: &mut Store) {
        self.reach(Wish { distance: 0, is_deep, ..Wish::plain(line) }, store);
    }

    /// A crowd needs this line, which has been asked for.
    pub fn go_on_from(&mut self, line: LineNo, is_in_large_object: bool, store: &mut Store) {
        self.reach(Wish { distance: 1, is_deep: true, is_in_large_object, ..Wish::plain(line) }, store);
    }

    /// An object begins in this line.
    pub fn wish_for_books(&mut self, line: LineNo) {
        if let Some(offset) = self.geometry.offset_of(SPACE_BASE + distance_of(line * LINE_BYTES as u64)) {
            self.wishes.push(Wish::plain(line_at(self.geometry.entry_of(offset))));
        }
    }

    /// The line has become visible.
    pub fn note_arrival(&mut self, line: &Line) {
        if line.distance != UNREACHED {
            self.scan(line);
        }
        for pointer in self.unmeasured.remove(&line.number).into_iter().flatten() {
            self.near.push_front(pointer);
        }
    }

    /// The line will not arrive.
    pub fn note_loss(&mut self, line: LineNo) {
        for pointer in self.unmeasured.remove(&line).into_iter().flatten() {
            if pointer.refusals < MAX_REFUSALS {
                self.refused_pointers.push(Pointer { refusals: pointer.refusals + 1, ..pointer });
            }
        }
    }

    /// All that lies behind a line would be lost with it, though its holder may be gone in a moment, or its slot's move over.
    pub fn note_refusal(&mut self, wish: Wish) {
        if wish.refusals < MAX_REFUSALS {
            self.refused.push(Wish { refusals: wish.refusals + 1, ..wish });
        }
    }

    /// Asks again for what was refused, if it is time to.
    pub fn retry(&mut self, now: Now) {
        if now >= self.retry_at {
            self.retry_at = now + HEARTBEAT;
            self.wishes.append(&mut self.refused);
            self.far.extend(self.refused_pointers.drain(..));
        }
    }

    /// A call has made these writes, so what their lines point to now is likely to be needed soon.
    pub fn note_writes(&mut self, writes: &[Undo], store: &Store) {
        // By their addresses: the lines that the call has freed and allocated again. An old pointer to one leads to something new.
        let mut renewed = SmallVec::<[u64; MAX_RENEWED]>::new();
        for undo in writes.iter().filter(|undo| undo.was_reached) {
            for word in undo.before.into_iter().flat_map(words) {
                // Whatever is no pointer goes to a spare place. A branch would often be mispredicted.
                self.followed[if may_be_address(word) { hash(word) } else { FOLLOWED }] = word;
            }
            if store[undo.place].distance == UNREACHED && renewed.len() < MAX_RENEWED {
                renewed.push(line_at(SPACE_BASE + distance_of(undo.line * LINE_BYTES as u64)));
            }
        }
        for undo in writes {
            let line = &store[undo.place];
            if line.distance == UNREACHED {
                continue;
            }
            // What a busy line points to now is next in turn, and may so far have lain at the edge of a shallow crawl.
            let follows_all = line.distance == 0 && !line.is_crawled_deeply;
            let mut news = 0;
            for (place, (word, former)) in line.words().zip(words(undo.before.unwrap_or([0; _]))).enumerate()
            {
                let is_new = (word != former) & (follows_all | (self.followed[hash(word)] != word));
                news |= u8::from(is_new & may_be_address(word)) << place;
            }
            for &number in &renewed {
                for (place, word) in line.words().enumerate() {
                    news |= u8::from(line_at(word) == number) << place;
                }
            }
            if news != 0 {
                self.follow(line, 0, news);
            }
        }
    }

    fn scan(&mut self, line: &Line) {
        if line.is_crawled_deeply && line.distance == 0 {
            self.unexplored.push(line.number);
        }
        let pointers = line.words().enumerate().map(|(place, word)| u8::from(may_be_address(word)) << place);
        self.follow(line, line.distance, pointers.sum());
    }

    /// `places` has a bit for each of the line's words that is to be followed.
    fn follow(&mut self, line: &Line, distance: u8, places: u8) {
        let distance = (distance + 1).min(UNREACHED - 1);
        let is_deep = line.is_crawled_deeply;
        let queue = match distance {
            ..=NEAR => &mut self.near,
            _ if is_deep => &mut self.far,
            _ => return,
        };
        for place in each_line(places.into()) {
            if let Some(offset) = self.geometry.offset_of(u64::from_le_bytes(line.bytes.as_chunks().0[place]))
                && queue.len() < MAX_POINTERS_WAITING
            {
                let kind = place + WORDS_PER_LINE * usize::from(line.is_in_large_object);
                queue.push_back(Pointer { offset, distance, is_deep, kind: kind as u8, refusals: 0 });
            }
        }
    }

    /// Follows one pointer, which may add [`Crawler::wishes`]. Returns false if there is none to follow.
    pub fn step(&mut self, store: &mut Store, has_room: bool) -> bool {
        let next = self.near.pop_front().or_else(|| has_room.then(|| self.far.pop_front()).flatten());
        let Some(pointer) = next else { return false };
        let upcoming = if self.near.is_empty() { &self.far } else { &self.near };
        if let Some(later) = upcoming.get(2 * LOOK_AHEAD) {
            store.warm_index(line_at(later.offset));
        }
        store.warm(upcoming.get(LOOK_AHEAD).into_iter().map(|next| line_at(next.offset)));
        if store
            .get(line_at(pointer.offset))
            .is_some_and(|line| !is_news(line, pointer.distance, pointer.is_deep))
        {
            return true;
        }
        let Some(len) = self.measure(pointer, store) else { return true };
        let lines = lines_of(pointer.offset, len);
        let is_in_large_object = lines.end - lines.start > 1;
        for line in lines {
            self.reach(
                Wish {
                    line,
                    distance: pointer.distance,
                    is_deep: pointer.is_deep,
                    is_in_large_object,
                    refusals: 0,
                },
                store,
            );
        }
        true
    }

    /// If the books are not at hand, asks for them, and meanwhile for as much as such objects have had.
    fn measure(&mut self, pointer: Pointer, store: &Store) -> Option<u64> {
        let kind = &mut self.kinds[usize::from(pointer.kind)];
        if kind.blockless_streak >= ARRAY_STREAK && !kind.blockless_streak.is_multiple_of(ARRAY_STREAK) {
            kind.blockless_streak = kind.blockless_streak.saturating_add(1);
            return Some(ASSUMED_OBJECT_BYTES);
        }
        let books = line_at(self.geometry.entry_of(pointer.offset));
        let Some(entries) = store.get(books).filter(|line| line.is_visible()) else {
            self.wishes.extend(lines_of(pointer.offset, kind.last_len).chain([books]).map(Wish::plain));
            self.unmeasured.entry(books).or_default().push(pointer);
            return None;
        };
        let len = self.geometry.block_len(pointer.offset, &entries.bytes);
        kind.blockless_streak = if len.is_some() { 0 } else { kind.blockless_streak + 1 };
        kind.last_len = match len {
            Some(len) => len.clamp(1, MAX_OBJECT_BYTES),
            // It has been freed since the pointer was found, and its neighbours belong to others.
            None if kind.blockless_streak <= FREED_IN_A_ROW => kind.last_len,
            None => ASSUMED_OBJECT_BYTES,
        };
        Some(kind.last_len)
    }

    /// Marks the line as one that a busy line leads to. Its pointers are followed now, or when it arrives.
    fn reach(&mut self, wish: Wish, store: &mut Store) {
        match store.get_mut(wish.line) {
            None => self.wishes.push(wish),
            Some(line)
                if is_news(line, wish.distance, wish.is_deep)
                    || (wish.distance == 0 && line.distance > 0) =>
            {
                wish.mark(line);
                if matches!(line.state, State::Ready | State::Shared) {
                    self.scan(line);
                }
            }
            Some(_) => {}
        }
    }
}
