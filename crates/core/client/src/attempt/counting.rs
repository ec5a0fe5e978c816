//! What a try tells the operator: where it lost or waited and, for a sample of commits, what it touched.

use std::time::Duration;

use holdfast_wire::contention::{Event, Record, Span};
use holdfast_wire::message::BEAT_INTERVAL;
use holdfast_wire::space::{Extent, LINE_BYTES, Lines, PAGE_BYTES, each_line};
use holdfast_wire::troubles::{SectionName, Trouble};

use super::Try;
use crate::Label;
use crate::port::{Port, Query, Question, Role};

/// A sample has at most so many of a commit's written lines, and as many of the others.
const LINES_PER_SAMPLE: usize = 32;
const MAX_NEW_BLOCKS: usize = 16;
/// In pages.
const NARROW_FETCH: usize = 3;

impl<P: Port> Try<P> {
    /// Names the section for the slow log and the operator, from now on. An empty name is none.
    pub fn set_section_name(&mut self, name: &str) {
        self.section_name = (!name.is_empty()).then(|| SectionName::new(name));
        if let Some(name) = &self.section_name {
            self.label = Some(Label::Name(name.clone()));
        }
    }

    /// What `holdfast conflicts` calls the section until it is named. One with no label is not counted.
    pub fn set_label(&mut self, label: Label) {
        self.label = Some(label);
    }

    /// The try has allocated this block. Filling a large one would otherwise pass for the cause of later conflicts there.
    #[inline]
    pub fn note_new_block(&mut self, offset: u64, len: u64) {
        if len >= PAGE_BYTES as u64 && self.this.new_blocks.len() < MAX_NEW_BLOCKS {
            self.this.new_blocks.push(offset..offset + len);
        }
    }

    /// Lets `count` add to the record of the section's label.
    pub fn count(&self, count: impl FnOnce(&mut Record)) {
        if let Some(label) = &self.label {
            self.shared.contention.count(label, count);
        }
    }

    fn count_trouble(&self, count: impl FnOnce(&mut Trouble)) {
        if let Some(name) = &self.section_name {
            self.shared.tally.count_trouble(name, count);
        }
    }

    /// Whether an earlier try of the section lost on one of these bytes' lines.
    pub fn has_lost_in(&self, offset: u64, len: usize) -> bool {
        Extent::split(offset, len as u64).any(|extent| self.history.has_lost_on(extent.into()))
    }

    pub(super) fn count_loss(&self, offset: u64) {
        let line = Lines::at(offset);
        let written = self.this.writes.page(line.page).map_or(0, |it| it.put_lines() | it.added_lines());
        let event = if written & line.mask == 0 { Event::LostReading } else { Event::LostWriting };
        self.count_at(event, line);
    }

    /// It is not told which of the lines was the busy one. Of a wide fetch, only one that it has lost on is likely.
    pub(super) fn count_wait(&self, questions: &[Question]) {
        let extents = questions.iter().flat_map(|question| match &question.query {
            Query::Read(read) => &read.extents[..],
            _ => &[],
        });
        let lost_on = extents.clone().find(|&&extent| self.history.has_lost_on(extent.into()));
        if let Some(extent) = lost_on.or(extents.clone().next().filter(|_| questions.len() <= NARROW_FETCH)) {
            self.count_at(Event::Waited, Lines::at(extent.offset()));
        }
    }

    fn count_at(&self, event: Event, line: Lines) {
        self.count(|record| {
            record.note_try(
                self.this.caller.epoch,
                self.this.caller.number,
                self.this.began,
                self.port.now(),
            );
            record.count(event, line.offset(), 1);
        });
    }

    pub(super) fn count_retry(&self) {
        self.count_trouble(|trouble| trouble.retries += 1);
        self.count(|record| {
            record.retries += 1;
            record.held_up_us += self.time_of_try_us();
        });
    }

    pub(super) fn count_commit(&self, took: Duration) {
        self.shared.tally.count_commit(took);
        let was_held_up = self.this.was_queued || self.this.caller.role == Role::Retry;
        if was_held_up {
            self.count(|record| record.held_up_us += self.time_of_try_us());
        }
        if took >= BEAT_INTERVAL && (was_held_up || self.section_name.is_some()) {
            self.count_trouble(|trouble| trouble.count_slow(took));
            self.count(|record| record.slowest_ms = record.slowest_ms.max(took.as_millis() as u64));
        }
        if let Some(label) = self.label.as_ref().filter(|_| !self.is_read_only) {
            self.shared.contention.sample(label, |record, commits| self.describe(record, commits));
        }
    }

    fn time_of_try_us(&self) -> u64 {
        self.port.now().saturating_sub(self.this.began).as_micros() as u64
    }

    fn describe(&self, record: &mut Record, commits: u64) {
        let (reads, writes) = (&self.this.reads, &self.this.writes);
        // A try that wrote nothing took no lock.
        if writes.is_empty() {
            return;
        }
        let offset_of = |page, line| page * PAGE_BYTES as u64 + (line * LINE_BYTES) as u64;
        let is_old = |page| !self.this.new_blocks.iter().any(|block| block.contains(&offset_of(page, 0)));
        let written = || {
            writes.pages().filter(move |it| is_old(it.0)).flat_map(move |(number, page)| {
                each_line(page.put_lines() | page.added_lines()).map(move |line| {
                    // An add does not say which bytes it changes.
                    let bytes = Some(page.written_in(line)).filter(|&bytes| bytes != 0).unwrap_or(u64::MAX);
                    let first = u64::from(bytes.trailing_zeros());
                    let len = u64::from(bytes.ilog2()) + 1 - first;
                    Span { offset: offset_of(number, line) + first, len }.to_key()
                })
            })
        };
        let only_read = || {
            reads.read().filter(move |it| is_old(it.page)).flat_map(move |Lines { page, mask }| {
                let written = writes.page(page).map_or(0, |it| it.put_lines() | it.added_lines());
                each_line(mask & !written).map(move |line| offset_of(page, line))
            })
        };
        let mut count_some = |event, count: usize, keys: &mut dyn Iterator<Item = u64>| {
            let step = count.div_ceil(LINES_PER_SAMPLE).max(1);
            // Sampled tries may have numbers that are all multiples of the step.
            let first = (self.this.caller.number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize % step;
            keys.skip(first).step_by(step).for_each(|key| record.count(event, key, commits * step as u64));
        };
        count_some(Event::Wrote, written().count(), &mut written());
        count_some(Event::Read, only_read().count(), &mut only_read());
    }
}
