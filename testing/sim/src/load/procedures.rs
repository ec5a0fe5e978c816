//! The bodies of calls, which run alike on a try and in an executor, and leave a record of every access.

use holdfast_checker::Op;
use holdfast_client::executor::{Geometry, Workspace};
use holdfast_client::{Failure, Try};
use holdfast_wire::space::{Extent, LINE_BYTES, PAGE_BYTES, PageNo, SPACE_BASE, pointee};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::scribbles::draw_extent;
use crate::spread;
use crate::world::{Body, Place, ProcedureRun, Program, Scribble, Stroke};

/// Pointers lead to the first lines of the scribbled pages, where plain sections write too.
const LINES_POINTED_TO: u64 = 12;
/// How many lines most calls start at.
const HEADS: u64 = 3;

/// A section, as a procedure uses it.
pub trait Memory {
    async fn read(&mut self, offset: u64, into: &mut [u8]) -> Result<(), Failure>;
    async fn prefetch(&mut self, offset: u64, len: usize) -> Result<(), Failure>;
    fn write(&mut self, offset: u64, from: &[u8]) -> Result<(), Failure>;
    fn add(&mut self, offset: u64, delta: i64) -> Result<(), Failure>;
    fn zero(&mut self, page: PageNo) -> Result<(), Failure>;
}

impl Memory for Try<Program> {
    async fn read(&mut self, offset: u64, into: &mut [u8]) -> Result<(), Failure> {
        Try::read(self, offset, into).await
    }

    async fn prefetch(&mut self, offset: u64, len: usize) -> Result<(), Failure> {
        Try::prefetch(self, &[(offset, len)]).await
    }

    fn write(&mut self, offset: u64, from: &[u8]) -> Result<(), Failure> {
        Try::write(self, offset, from)
    }

    fn add(&mut self, offset: u64, delta: i64) -> Result<(), Failure> {
        Try::add(self, offset, delta)
    }

    fn zero(&mut self, page: PageNo) -> Result<(), Failure> {
        Try::zero(self, page, 1)
    }
}

impl Memory for Workspace {
    async fn read(&mut self, offset: u64, into: &mut [u8]) -> Result<(), Failure> {
        Workspace::read(self, offset, into)
    }

    async fn prefetch(&mut self, offset: u64, len: usize) -> Result<(), Failure> {
        Workspace::prefetch(self, offset, len)
    }

    fn write(&mut self, offset: u64, from: &[u8]) -> Result<(), Failure> {
        Workspace::write(self, offset, from)
    }

    fn add(&mut self, offset: u64, delta: i64) -> Result<(), Failure> {
        Workspace::add(self, offset, delta)
    }

    fn zero(&mut self, page: PageNo) -> Result<(), Failure> {
        Workspace::zero(self, page, 1)
    }
}

/// The load's pointers. It has no heap, so whatever some other line holds stands in for the books.
pub struct Pointers;

impl Geometry for Pointers {
    fn offset_of(&self, word: u64) -> Option<u64> {
        let offset = pointee(word)?;
        Scribble::pages().any(|page| page == offset / PAGE_BYTES as u64).then_some(offset)
    }

    fn entry_of(&self, offset: u64) -> u64 {
        offset ^ (4 * LINE_BYTES as u64)
    }

    fn block_len(&self, _offset: u64, line: &[u8; LINE_BYTES]) -> Option<u64> {
        line[0].is_multiple_of(2).then_some(u64::from(line[1]))
    }
}

pub fn pointer_to(offset: u64) -> u64 {
    SPACE_BASE + offset
}

fn line_of(page: u64, line: u64) -> u64 {
    Scribble::page(page) * PAGE_BYTES as u64 + line * LINE_BYTES as u64
}

fn head_of(seed: u64) -> u64 {
    line_of(2 * (seed % HEADS), 0)
}

/// The offset that its caller names.
pub fn about(body: &Body) -> u64 {
    match body {
        Body::Plan(call) => call.about(),
        &Body::Scribble(seed) => head_of(seed),
    }
}

/// Runs the call's procedure once, and books the run. Returns its place in the books, and whether the procedure succeeded.
pub async fn run(
    program: &Program,
    call: usize,
    place: Place,
    memory: &mut impl Memory,
) -> (usize, Result<bool, Failure>) {
    let body = program.books.borrow().calls[call].body.clone();
    let mut pen = Pen { memory, strokes: Vec::new() };
    let mut record = None;
    let result = match &*body {
        Body::Plan(call) => pen.follow_plan(call).await.map(|output| {
            record = Some(output);
            !call.fails()
        }),
        &Body::Scribble(seed) => pen.scribble(seed).await,
    };
    let at = program.true_time();
    let runs = &mut program.books.borrow_mut().runs;
    runs.push(ProcedureRun {
        showings: Vec::new(),
        call,
        at,
        strokes: pen.strokes,
        succeeded: result.ok(),
        record,
        place,
    });
    (runs.len() - 1, result)
}

/// Makes a run's accesses, and notes each.
struct Pen<'a, M> {
    memory: &'a mut M,
    strokes: Vec<Stroke>,
}

impl<M: Memory> Pen<'_, M> {
    async fn read(&mut self, offset: u64, len: usize) -> Result<Vec<u8>, Failure> {
        let mut bytes = vec![0; len];
        self.memory.read(offset, &mut bytes).await?;
        self.strokes.extend(Stroke::each_page(offset, &bytes, Stroke::Saw));
        Ok(bytes)
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<(), Failure> {
        self.memory.write(offset, bytes)?;
        self.strokes.extend(Stroke::each_page(offset, bytes, Stroke::Wrote));
        Ok(())
    }

    fn add(&mut self, offset: u64, delta: i64) -> Result<(), Failure> {
        self.memory.add(offset, delta)?;
        self.strokes.extend(Extent::split(offset, 8).map(|word| Stroke::Added(word, delta)));
        Ok(())
    }

    async fn follow_plan(&mut self, call: &holdfast_checker::Call) -> Result<holdfast_checker::Try, Failure> {
        let mut open = call.run();
        while let Some(op) = open.next_op() {
            match op {
                Op::Read { offset, len } => open.got(&self.read(offset, len).await?, 0),
                Op::Write { offset, bytes } => self.write(offset, &bytes)?,
                Op::Add { offset, delta } => self.add(offset, delta)?,
            }
        }
        Ok(open.into_record())
    }

    /// What it writes, and whether it fails, depend on what it has read. So no run can pass for another.
    async fn scribble(&mut self, seed: u64) -> Result<bool, Failure> {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut digest = seed;
        let mut line = head_of(seed);
        for _ in 0..spread(&mut rng, 1, 10) {
            let extent = draw_extent(&mut rng);
            let other_line =
                line_of(rng.random_range(0..Scribble::PAGES), rng.random_range(0..LINES_POINTED_TO));
            digest = digest.wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(29);
            match rng.random_range(0..64) {
                0..20 => {
                    let bytes = self.read(line, 16).await?;
                    let words = bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
                    digest = words.clone().fold(digest, u64::wrapping_add);
                    let target = words.filter_map(|word| Pointers.offset_of(word)).next();
                    line = target.map_or(other_line, |offset| offset - offset % LINE_BYTES as u64);
                }
                20..30 => {
                    let bytes = self.read(extent.offset(), extent.len.into()).await?;
                    digest = bytes.into_iter().map(u64::from).fold(digest, u64::wrapping_add);
                }
                30..38 => {
                    self.write(line, [pointer_to(other_line), digest].map(u64::to_le_bytes).as_flattened())?
                }
                38..46 => {
                    let mut words = [digest; LINE_BYTES / 8];
                    words[0] = pointer_to(line);
                    self.write(other_line, words.map(u64::to_le_bytes).as_flattened())?;
                }
                46..51 => self.write(extent.offset(), &vec![digest as u8; extent.len.into()])?,
                51..56 => self.add(other_line + 8, digest as i64)?,
                56..60 => self.add(extent.offset() & !7, digest as i64)?,
                60..63 => self.memory.prefetch(extent.offset(), extent.len.into()).await?,
                _ => {
                    self.memory.zero(extent.page)?;
                    self.strokes.push(Stroke::Zeroed(extent.page..extent.page + 1));
                }
            }
        }
        Ok(!digest.is_multiple_of(8))
    }
}
