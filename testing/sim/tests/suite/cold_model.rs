//! A store whose pages go cold, against one that keeps them all. Both take the same writes. The first also meets evictions, folds,
//! reads that are late, spoilt or of a recycled file, and crashes. None of that may change an answer, a digest or a copy.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use holdfast_pages::{Hashed, PageStore, Pager, Port, Selection, Stretch};
use holdfast_wire::chunk::Piece;
use holdfast_wire::disk::{CHUNK_HEADER_BYTES, DiskEvent, DiskOp, FileId};
use holdfast_wire::message::{Readers, decode};
use holdfast_wire::ops::{Op, Ops, OpsBuilder, RunsBuilder};
use holdfast_wire::space::{Extent, LINE_BYTES, Lines, PAGE_BYTES, PageNo, each_line};
use holdfast_wire::time::Time;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

const PAGES: PageNo = 20;
const COPY: u64 = u64::MAX;

/// What a stream has made. Once it has ended, also its notes and the length of the log.
#[derive(Default)]
struct Streamed {
    chunks: Vec<Bytes>,
    end: Option<((Time, Vec<Stretch>), usize)>,
}

impl Streamed {
    fn bytes(&self) -> Vec<u8> {
        self.chunks
            .iter()
            .flat_map(|chunk| [&[0; CHUNK_HEADER_BYTES as usize], &chunk[..]].concat())
            .collect()
    }

    fn load_into(&self, store: &mut PageStore, file: Option<FileId>) {
        let mut end = 0;
        for mut chunk in self.chunks.iter().map(|chunk| &chunk[..]) {
            end += CHUNK_HEADER_BYTES + chunk.len() as u64;
            while !chunk.is_empty() {
                let piece;
                (piece, chunk) = decode(chunk).unwrap();
                match piece {
                    Piece::Bytes { page, start, time, bytes } => {
                        store.load(page, start, bytes, time);
                        if let Some(file) = file.filter(|_| bytes.len() == PAGE_BYTES) {
                            store.note_loaded(page, file, end - (chunk.len() + PAGE_BYTES) as u64);
                        }
                    }
                    Piece::Add { page, start, time, delta } => store.load_add(page, start, delta, time),
                    Piece::Rest(_) => panic!("a store streams only pages"),
                }
            }
            store.shed();
        }
        store.load_notes(self.end.clone().unwrap().0);
    }
}

#[derive(Debug, Default)]
struct Tally {
    answers: u64,
    cold_pasts: u64,
    pending: u64,
    late_digests: u64,
    folds: u64,
    copies: u64,
    crashes: u64,
}

struct Model {
    rng: SmallRng,
    warm: PageStore,
    cold: PageStore,
    pager: Pager,
    port: Arc<Port>,
    log: Vec<(Ops, Time)>,
    now: u64,
    readers: Readers,
    base: Option<(FileId, Streamed)>,
    fold: Option<(FileId, Streamed)>,
    copy: Option<Streamed>,
    files: BTreeMap<FileId, Vec<u8>>,
    reads: Vec<DiskOp>,
    answers: Vec<DiskEvent>,
    /// What the late digest must come to.
    digest: Option<Hashed>,
    /// A read of the past that was pending, and is tried again.
    parked: Option<(Extent, Time)>,
}

fn draw_op(is_add: bool, ops: &mut OpsBuilder, rng: &mut SmallRng) {
    let page = rng.random_range(0..PAGES);
    let start = rng.random_range(0..200u16);
    let bytes = Vec::from_iter((0..rng.random_range(1..100)).map(|_| rng.random::<u8>()));
    match rng.random_range(0..30) {
        _ if is_add => ops.push(Op::Add { page, start: start / 8 * 8, delta: rng.random() }),
        0 => ops.push(Op::Zero { first: page, count: 3 }),
        1 => ops.push(Op::Write { page, start: 0, read: false, bytes: &[bytes[0]; PAGE_BYTES] }),
        // A byte or two in many lines, which a page keeps as a patch when it is read in.
        8..14 => {
            let (mut runs, mask) = (RunsBuilder::default(), rng.random::<u64>() | 1);
            let run = &bytes[..bytes.len().min(2)];
            each_line(mask).for_each(|line| runs.push(line * LINE_BYTES + usize::from(start % 62), run));
            ops.push(Op::Scatter { lines: Lines { page, mask }, read: false, runs: runs.runs() });
        }
        2..8 => {
            let mut runs = RunsBuilder::default();
            let starts = [usize::from(start), usize::from(start) + 120];
            starts.into_iter().for_each(|start| runs.push(start, &bytes));
            let lines_from =
                |start: usize| Extent { page, start: start as u16, len: bytes.len() as u16 }.lines();
            let lines = Lines { page, mask: lines_from(starts[0]) | lines_from(starts[1]) };
            ops.push(Op::Scatter { lines, read: false, runs: runs.runs() });
        }
        _ => ops.push(Op::Write { page, start, read: false, bytes: &bytes }),
    }
}

impl Model {
    fn new(seed: u64) -> Model {
        let pager = Pager::default();
        pager.switch(true);
        let port = pager.open_port(0);
        let mut cold = PageStore::new(1);
        cold.connect(port.clone());
        Model {
            rng: SmallRng::seed_from_u64(seed),
            warm: PageStore::new(1),
            cold,
            pager,
            port,
            log: Vec::new(),
            now: 0,
            readers: Readers { horizon: Time::ZERO, older: Vec::new() },
            base: None,
            fold: None,
            copy: None,
            files: BTreeMap::new(),
            reads: Vec::new(),
            answers: Vec::new(),
            digest: None,
            parked: None,
        }
    }

    /// Adds are decided out of order.
    fn write(&mut self) {
        let is_add = self.rng.random_bool(0.3);
        let mut times = [1, 2].map(|nth| Time(self.now + nth));
        self.now += 2;
        if is_add {
            times.shuffle(&mut self.rng);
        }
        for time in times {
            let mut ops = OpsBuilder::default();
            draw_op(is_add, &mut ops, &mut self.rng);
            let ops = ops.finish();
            self.warm.apply(ops.borrowed(), time, &|_| true);
            self.cold.apply(ops.borrowed(), time, &|_| true);
            self.log.push((ops, time));
        }
    }

    fn move_horizon(&mut self) {
        let Readers { horizon, older } = &mut self.readers;
        let next = Time(self.rng.random_range(horizon.0..=self.now));
        older.retain(|_| self.rng.random_bool(0.8));
        older.extend(Some(*horizon).filter(|&stamp| stamp < next && self.rng.random_bool(0.2)));
        *horizon = next;
        self.warm.set_readers(&self.readers, usize::MAX);
        self.cold.set_readers(&self.readers, usize::MAX);
    }

    fn read_file(&self, op: DiskOp) -> DiskEvent {
        let DiskOp::ReadPages { ticket, file, offset, bytes } = op else { panic!("{op:?} is no read") };
        let bytes = self.files.get(&file).and_then(|file| file.get(offset as usize..offset as usize + bytes));
        DiskEvent::PagesRead { ticket, bytes: bytes.map(Bytes::copy_from_slice) }
    }

    /// A read and its answer each wait for a random time.
    fn run_disk(&mut self) {
        self.pager.submit_reads(|op| self.reads.push(op));
        for op in Vec::from_iter(self.reads.extract_if(.., |_| self.rng.random_bool(0.6))) {
            self.answers.push(self.read_file(op));
        }
        for answer in Vec::from_iter(self.answers.extract_if(.., |_| self.rng.random_bool(0.4))) {
            let DiskEvent::PagesRead { ticket, bytes } = answer else { unreachable!() };
            let bytes = match self.rng.random_range(0..40) {
                0 => None,
                1 => bytes.map(|bytes| vec![0; bytes.len()].into()),
                _ => bytes,
            };
            self.pager.deliver(ticket, bytes);
        }
    }

    fn advance(&mut self, id: u64, streamed: &mut Streamed) {
        let (chunks, is_last) = self.cold.stream(id, self.rng.random_range(1..4 * PAGE_BYTES)).unwrap();
        streamed.chunks.extend(chunks);
        if is_last {
            self.cold.close_stream(id);
            streamed.end = Some((self.cold.notes(), self.log.len()));
        }
    }

    fn advance_fold(&mut self, tally: &mut Tally) {
        let Some((file, mut fold)) = self.fold.take() else {
            let file = self.rng.random();
            self.cold.open_stream(file, Selection::Checkpoint);
            return self.fold = Some((file, Streamed::default()));
        };
        if self.rng.random_bool(0.02) {
            return self.cold.close_stream(file);
        }
        if fold.end.is_none() {
            self.advance(file, &mut fold);
        } else if self.rng.random_bool(0.4) {
            self.cold.rebase(file);
            // The former base's file is used again.
            self.files.values_mut().for_each(|former| former.reverse());
            self.files.insert(file, fold.bytes());
            tally.folds += 1;
            return self.base = Some((file, fold));
        }
        self.fold = Some((file, fold));
    }

    fn advance_copy(&mut self, tally: &mut Tally) {
        let Some(mut copy) = self.copy.take() else {
            self.cold.open_stream(COPY, Selection::All);
            return self.copy = Some(Streamed::default());
        };
        self.advance(COPY, &mut copy);
        if copy.end.is_none() {
            return self.copy = Some(copy);
        }
        let mut store = PageStore::new(1);
        copy.load_into(&mut store, None);
        assert_eq!(store.whole_digest(), self.warm.whole_digest(), "a copy differs");
        tally.copies += 1;
    }

    /// It starts with no cache, and replays its log without a read. Neither store has a past afterwards.
    fn crash(&mut self, tally: &mut Tally) {
        self.pager = Pager::default();
        self.pager.switch(true);
        self.port = self.pager.open_port(0);
        self.cold = PageStore::new(1);
        self.cold.connect(self.port.clone());
        (self.fold, self.copy, self.digest, self.parked) = (None, None, None, None);
        self.reads.clear();
        self.answers.clear();
        let mut replayed_from = 0;
        if let Some((file, base)) = &self.base {
            base.load_into(&mut self.cold, Some(*file));
            replayed_from = base.end.as_ref().unwrap().1;
        }
        for (ops, time) in &self.log[replayed_from..] {
            self.cold.apply(ops.borrowed(), *time, &|_| true);
        }
        for store in [&mut self.warm, &mut self.cold] {
            store.drop_versions();
            store.keep_versions(Time(self.now), usize::MAX);
        }
        self.readers = Readers { horizon: Time(self.now), older: Vec::new() };
        tally.crashes += 1;
    }

    fn compare_digests(&mut self, tally: &mut Tally) {
        if let Some(expected) = self.digest {
            let Poll::Ready(late) = self.cold.take_late_digest() else { return };
            assert!(late.is_none_or(|late| late == expected), "a late digest differs");
            tally.late_digests += u64::from(late.is_some());
        }
        let in_doubt = [Extent { page: self.rng.random_range(0..PAGES), start: 0, len: 256 }];
        let [warm, cold] = [&self.warm, &self.cold].map(|store| store.digest(0, 7, &in_doubt, |_| None));
        assert!(cold.is_err() || cold == warm, "a digest differs");
        self.digest = warm.ok().filter(|_| cold.is_err());
    }

    fn compare_reads(&mut self, tally: &mut Tally) {
        let Readers { horizon, older } = &self.readers;
        let is_open = |&(_, stamp): &(Extent, Time)| stamp >= *horizon || older.contains(&stamp);
        let parked = self.parked.take().filter(is_open);
        let (extent, stamp) = parked.unwrap_or_else(|| {
            let pinned = older.get(self.rng.random_range(0..=older.len())).copied();
            let stamp = pinned.unwrap_or(Time(self.rng.random_range(horizon.0..=self.now)));
            (Extent { page: self.rng.random_range(0..PAGES), start: 0, len: 512 }, stamp)
        });
        let answer = |store: &PageStore| {
            let page = store.page(extent.page);
            let mut past = Vec::new();
            let is_known = match page.changed_at(extent.lines(), stamp) <= stamp {
                true => page.read(extent).map(|bytes| past.extend(bytes)).map(|()| true),
                false => page.read_past(extent, stamp, &mut past),
            };
            Ok::<_, holdfast_pages::Pending>((is_known?.then_some(past), page.read(extent)?.to_vec()))
        };
        let expected = answer(&self.warm).unwrap();
        match answer(&self.cold) {
            Ok(got) => {
                assert!(got == expected, "{extent:?} differs at {stamp:?} or now");
                tally.answers += 1;
                tally.cold_pasts += u64::from(parked.is_some() && got.0.is_some_and(|past| past != got.1));
            }
            Err(_) => {
                self.parked = Some((extent, stamp));
                tally.pending += 1;
            }
        }
    }

    /// Validation reads no page in. A time that is too late costs a try, and one that is too early would let a wrong one pass.
    fn compare_times(&self, line: u64) {
        for page in 0..PAGES {
            let [warm, cold] =
                [&self.warm, &self.cold].map(|it| it.page(page).changed_at(1 << line, Time::ZERO));
            assert!(cold >= warm, "line {line} of page {page} differs in its time: {cold:?}, not {warm:?}");
        }
    }

    fn step(&mut self, tally: &mut Tally) {
        match self.rng.random_range(0..100) {
            0..15 => self.write(),
            15..18 => self.move_horizon(),
            18..35 => self.run_disk(),
            35..53 => self.advance_fold(tally),
            53..58 => self.advance_copy(tally),
            58..61 => self.compare_digests(tally),
            61..70 => self.compare_reads(tally),
            70..85 => (0..3).for_each(|_| self.cold.evict(self.rng.random_range(0..PAGES))),
            85..87 => [&mut self.warm, &mut self.cold][self.rng.random_range(0..2)].tidy(&mut 2),
            87..89 => self.port.limit_cache([0, 0, 300, u64::MAX][self.rng.random_range(0..4)]),
            89 if self.rng.random_bool(0.2) => self.crash(tally),
            _ => {
                self.pager.tick();
                self.cold.tend();
            }
        }
    }

    /// The store's sums are kept step by step, and the node's memory rests on them.
    fn check_end(&mut self) {
        let read = |op| self.read_file(op);
        assert_eq!(self.cold.whole_digest_reading(&read), Some(self.warm.whole_digest()));
        self.cold.report();
        let cold_pages = (0..PAGES + 3).filter(|&page| self.cold.page_before_zeroes(page).is_cold()).count();
        assert_eq!(self.port.residency().cold_pages, cold_pages as u64);
    }
}

#[test]
pub fn cold_pages_change_no_answer_digest_or_copy() {
    let mut tally = Tally::default();
    for seed in 0..150 {
        let mut model = Model::new(seed);
        model.warm.keep_versions(Time::ZERO, usize::MAX);
        model.cold.keep_versions(Time::ZERO, usize::MAX);
        for step in 0..2000 {
            model.step(&mut tally);
            model.compare_times(step % 8);
        }
        model.check_end();
    }
    let Tally { answers, cold_pasts, pending, late_digests, folds, copies, crashes } = tally;
    let counts = [answers, cold_pasts, pending, late_digests, folds, copies, crashes];
    assert!(counts.iter().all(|&count| count > 200), "{tally:?}");
}
