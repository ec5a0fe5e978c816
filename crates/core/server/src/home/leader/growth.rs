//! Room for what a home's leader logs: in every voter's memory and on its disk, and in the leader's own log.
//!
//! A try of 2 MiB can write to a quarter of a million new pages, which is a gigabyte. So it is not enough to stop once a replica says
//! that it is full. Each try's new pages are counted before the vote, and stay reserved until it is decided.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_pages::PageStore;
use holdfast_replication::Leadership;
use holdfast_replication::host::{Shortage, Taker};
use holdfast_wire::ids::{Age, GroupId, HomeId, TryKey};
use holdfast_wire::message::{Participants, Prepare, Refusal, SlotPart};
use holdfast_wire::ops::{Op, Ops, are_zeroes};
use holdfast_wire::room::Claim;
use holdfast_wire::space::PAGE_BYTES;
use holdfast_wire::time::Now;

use super::tries::Tries;
use crate::host::Host;

/// Tries in doubt may hold a home's whole share of the disk. Those that can be decided still get this fraction of it besides.
const SHARE_BESIDE_DOUBT: u64 = 8;

/// About what a stream's patch takes beyond the bytes that it changes.
const PATCH_HEADER_BYTES: u64 = 24;

/// What a try asks of this home.
#[derive(Default)]
pub(super) struct Appetite {
    /// The pages that it writes and that hold no bytes yet.
    pub new_pages: u64,
    /// It writes something other than a free does, which only clears bytes and lowers counts.
    stores: bool,
    /// What its writes would add to a stream. A few bytes in each line count as the whole lines.
    patch_bytes: u64,
}

impl Appetite {
    pub fn of(ops: &Ops, pages: &PageStore) -> Appetite {
        let mut appetite = Appetite::default();
        let mut last_page = None;
        for op in ops.iter() {
            let (page, stores, changed_bytes) = match op {
                Op::Read(_) | Op::Zero { .. } => continue,
                Op::Write { page, bytes, .. } => (page, appetite.stores || !are_zeroes(bytes), bytes.len()),
                Op::Scatter { lines, .. } => (lines.page, true, lines.len_bytes()),
                Op::Add { page, delta, .. } => (page, delta > 0, size_of_val(&delta)),
            };
            let is_new = last_page.replace(page) != Some(page) && !pages.page(page).is_held();
            appetite.new_pages += u64::from(is_new);
            appetite.stores |= stores || is_new;
            appetite.patch_bytes += PATCH_HEADER_BYTES + changed_bytes as u64;
        }
        appetite
    }
}

/// The tries that wait for another home's word, as of the last tick.
#[derive(Default)]
struct Doubt {
    bytes: u64,
    awaited: BTreeSet<HomeId>,
}

/// The size that a try has waited to bring the home to. Of several sections, the oldest has its wish first.
///
/// A yes does not end it, since the try may yet lose at another home, and must then find its room at all of them at once.
#[derive(Clone, Copy)]
struct Wish {
    pages: u64,
    /// None for a part of a slot.
    section: Option<Age>,
    /// How long the next try is waited for.
    lasts: Duration,
    until: Now,
}

pub(super) struct Growth {
    group: GroupId,
    /// The most pages that the parts of slots can bring which are logged and not applied.
    arriving_pages: u64,
    /// The size of the prepares that are logged and not applied.
    unapplied_bytes: usize,
    wish: Option<Wish>,
    /// The last one that ran out. If its section comes back, that is slow, and gets twice as long.
    lapsed_wish: Option<Wish>,
    doubt: Doubt,
    /// The last try that was admitted of the section which is first in line for the log, and whether it has committed.
    first_in_line: Option<(TryKey, Age, bool)>,
    /// While writers are held back: the bytes that they may still change, and as of when.
    credit: (u64, Now),
    /// Under a backup's limit: the bytes by which writers are ahead of it, and as of when.
    debt: (u64, Now),
    /// The new pages of the last try that did not fit, and when it was refused.
    refused: Option<(u64, Now)>,
    /// How many pages the home held when it last refused a try for want of room.
    held_at_refusal: u64,
}

impl Growth {
    pub fn new(home: HomeId) -> Growth {
        Growth {
            group: GroupId::Home(home),
            arriving_pages: 0,
            unapplied_bytes: 0,
            wish: None,
            lapsed_wish: None,
            doubt: Doubt::default(),
            first_in_line: None,
            credit: (0, Now::ZERO),
            debt: (0, Now::ZERO),
            refused: None,
            held_at_refusal: 0,
        }
    }

    fn claim(&self, tries: &Tries, pages: &PageStore) -> Claim {
        let pages = pages.footprint().pages + tries.new_pages() + self.arriving_pages;
        Claim { pages, wanted_pages: self.wish.map_or(0, |wish| wish.pages.saturating_sub(pages)) }
    }

    /// Before the round's entries leave, since they take the claim along.
    pub fn announce(&mut self, tries: &Tries, pages: &PageStore, cx: &mut Host) {
        self.lapsed_wish = self.wish.take_if(|wish| cx.clock.now >= wish.until).or(self.lapsed_wish);
        cx.announce_claim(self.group, self.claim(tries, pages), self.wish.and_then(|wish| wish.section));
        if let Some((_, section, _)) = self.first_in_line.take_if(|&mut (.., has_committed)| has_committed) {
            cx.room.leave_line(section);
        }
    }

    #[inline]
    pub fn note_commit(&mut self, committed: TryKey) {
        if let Some((key, _, has_committed)) = &mut self.first_in_line {
            *has_committed |= *key == committed;
        }
    }

    pub fn tick(&mut self, tries: &Tries, cx: &Host) {
        self.doubt = Doubt::default();
        // They matter only if they hold most of the home's share, and each may await hundreds of homes.
        if tries.bytes() as u64 <= cx.most_undecided_bytes() / 2 {
            return;
        }
        for (_, open) in tries.iter().filter(|(_, open)| !open.decided) {
            if let Some(settling) = &open.settling {
                self.doubt.bytes += open.bytes as u64;
                self.doubt.awaited.extend(settling.unheard.iter().map(|other| other.home));
            }
        }
    }

    /// Whether the undecided tries may come to so many bytes with one more. A lost home must not stop those that do not need it.
    fn allows_undecided(&self, bytes: u64, participants: &Participants, share_bytes: u64) -> bool {
        bytes <= share_bytes
            || (bytes <= self.doubt.bytes + share_bytes / SHARE_BESIDE_DOUBT
                && !participants.iter().any(|to| self.doubt.awaited.contains(&to.home)))
    }

    /// Whether a try may go on while writers are held back. One that changes more than a second's worth waits until they no longer are.
    fn take_credit(&mut self, bytes: u64, leadership: &Leadership, now: Now) -> bool {
        let Some(bytes_per_s) = leadership.restraint_bytes_per_s else { return true };
        let (left_bytes, since) = self.credit;
        let earned_bytes = ((now - since).as_secs_f64() * bytes_per_s as f64) as u64;
        let rest = left_bytes.saturating_add(earned_bytes).min(bytes_per_s).checked_sub(bytes);
        rest.inspect(|&rest_bytes| self.credit = (rest_bytes, now)).is_some()
    }

    /// Whether a try may go on under a backup's limit. A try of any size may, and the next ones then wait for longer.
    #[inline]
    fn keeps_to_limit(&mut self, bytes: u64, cx: &Host) -> bool {
        let now = cx.clock.now;
        let Some((bytes_per_s, _)) = cx.shared.write_limit.filter(|&(_, until)| now < until) else {
            return true;
        };
        let earned_in = |time: Duration| (time.as_secs_f64() * bytes_per_s.get() as f64) as u64;
        let (owed_bytes, since) = self.debt;
        let owed_bytes = owed_bytes.saturating_sub(earned_in(now - since));
        let may_go_on = owed_bytes <= earned_in(cx.timers.retry) || bytes == 0;
        if may_go_on && bytes > 0 {
            self.debt = (owed_bytes + bytes, now);
        }
        may_go_on
    }

    /// Reserves room for a try that is about to get a yes, and is `bytes` long. A try that need only wait is told to try again.
    pub fn admit_try(
        &mut self,
        appetite: &Appetite,
        bytes: usize,
        prepare: &Prepare,
        (tries, pages): (&Tries, &PageStore),
        leadership: &Leadership,
        cx: &mut Host,
    ) -> Result<(), Refusal> {
        // What is logged commits soon, or this leader steps down. So unlike tries in doubt, this cannot hold others up for long.
        if self.unapplied_bytes > cx.shared.config.max_uncommitted_bytes {
            return Err(Refusal::Stale);
        }
        let most_bytes = cx.most_undecided_bytes();
        let fits = tries.bytes() == 0
            || self.allows_undecided((tries.bytes() + bytes) as u64, &prepare.participants, most_bytes);
        let is_named = prepare.witness.is_some_and(|witness| witness.is_named);
        let taken = match appetite.stores {
            _ if is_named && leadership.refuses_names => Err(Shortage::Lasting),
            true if leadership.out_of_room || bytes as u64 > most_bytes => Err(Shortage::Lasting),
            _ if leadership.out_of_log || !cx.spares_last_segment(bytes as u64) => Err(Shortage::Lasting),
            _ if !fits => Err(Shortage::Passing),
            // Also one that only clears or subtracts. It could outrun each stream, and only the others would pay for that.
            _ if !self.take_credit(appetite.patch_bytes, leadership, cx.clock.now) => {
                return Err(Refusal::Stale);
            }
            _ if !self.keeps_to_limit(appetite.patch_bytes, cx) => return Err(Refusal::Stale),
            // A program that has just freed memory counts on having it.
            true => {
                self.take(appetite.new_pages, bytes, Some(prepare), (tries, pages), leadership, cx).map_err(
                    |shortage| if pages.footprint().is_shrinking { Shortage::Passing } else { shortage },
                )
            }
            false => cx.take_room(self.group, self.claim(tries, pages), bytes as u64, Taker::Essential),
        };
        match taken {
            Ok(()) => self.unapplied_bytes += bytes,
            Err(Shortage::Passing) if !leadership.out_of_room => return Err(Refusal::Stale),
            Err(_) => {
                self.held_at_refusal = pages.footprint().pages;
                return Err(Refusal::NoSpace);
            }
        }
        Ok(())
    }

    /// The same for a try of the leader's own, which only zeroes pages.
    pub fn admit_own(
        &mut self,
        bytes: usize,
        (tries, pages): (&Tries, &PageStore),
        leadership: &Leadership,
        cx: &mut Host,
    ) -> bool {
        let has_room = !leadership.out_of_log
            && cx.spares_last_segment(bytes as u64)
            && cx.take_room(self.group, self.claim(tries, pages), bytes as u64, Taker::Essential).is_ok();
        if has_room {
            self.unapplied_bytes += bytes;
        }
        has_room
    }

    pub fn note_try_applied(&mut self, bytes: usize) {
        self.unapplied_bytes -= bytes;
    }

    /// Whether there is room for a part of a slot. If not, its old home goes on serving it.
    pub fn admit_part(
        &mut self,
        part: &SlotPart,
        (tries, pages): (&Tries, &PageStore),
        leadership: &Leadership,
        cx: &mut Host,
    ) -> bool {
        let has_room = !leadership.out_of_room
            && self.take(most_pages_in(part), part.bytes.len(), None, (tries, pages), leadership, cx).is_ok();
        if has_room {
            self.arriving_pages += most_pages_in(part);
        }
        has_room
    }

    pub fn note_part_applied(&mut self, part: &SlotPart) {
        self.arriving_pages -= most_pages_in(part);
    }

    fn take(
        &mut self,
        new_pages: u64,
        bytes: usize,
        prepare: Option<&Prepare>,
        (tries, store): (&Tries, &PageStore),
        leadership: &Leadership,
        cx: &mut Host,
    ) -> Result<(), Shortage> {
        let section = prepare.map(|prepare| prepare.age);
        let before = self.claim(tries, store);
        let pages = before.pages + new_pages;
        if let Some(quota) = leadership.quota.filter(|quota| new_pages > 0 && pages > quota.ready_pages) {
            let in_vain = self.wish.take_if(|wish| wish.pages > quota.most_pages);
            if pages > quota.most_pages {
                // The quota may be this low only because of what that section wants at other homes. Or this one's last try may
                // still hold its pages.
                if in_vain.is_some_and(|wish| wish.section != section)
                    || pages - tries.fleeting_pages() <= quota.most_pages
                {
                    return Err(Shortage::Passing);
                }
                if prepare.is_some() {
                    self.refused = Some((new_pages, cx.clock.now));
                }
                return Err(Shortage::Lasting);
            }
            let gives_way = |wish: Wish| {
                if wish.section == section {
                    pages >= wish.pages
                } else {
                    section < wish.section || wish.pages <= quota.ready_pages
                }
            };
            if self.wish.is_none_or(gives_way) {
                let lapsed = self.lapsed_wish.filter(|wish| section.is_some() && wish.section == section);
                let lasts = lapsed.map_or(cx.timers.give_up, |wish| 2 * wish.lasts);
                self.wish = Some(Wish { pages, section, lasts, until: cx.clock.now + lasts });
            }
            return Err(Shortage::Passing);
        }
        let claim = Claim { pages, wanted_pages: before.wanted_pages.saturating_sub(new_pages) };
        let Some(&Prepare { key, age, ref participants, .. }) = prepare else {
            return cx.take_room(self.group, claim, bytes as u64, Taker::Writer);
        };
        let is_shared = participants.iter().nth(1).is_some();
        cx.take_room_in_turn(self.group, claim, bytes as u64, age, is_shared)?;
        if cx.room.is_first_in_line(age) {
            self.first_in_line = Some((key, age, false));
        }
        Ok(())
    }

    /// With room for fewer, the home counts as full. Its last few pages are of no use to a program that needs more.
    /// A node's homes all count the same free pages, so a refusal stands until this home has freed some, however many seem left.
    pub fn needed_pages(&self, pages: &PageStore, cx: &Host) -> u64 {
        match self.refused.filter(|&(_, at)| cx.clock.now < at + cx.timers.memory) {
            Some(_) if pages.footprint().pages >= self.held_at_refusal => u64::MAX,
            refused => refused.map_or(1, |(new_pages, _)| new_pages),
        }
    }

    /// How many more pages every voter has room for, unless that is plenty.
    pub fn free_pages(&self, tries: &Tries, pages: &PageStore, leadership: &Leadership) -> Option<u64> {
        let claimed = self.claim(tries, pages).pages;
        let free = leadership.quota.map(|quota| quota.most_pages.saturating_sub(claimed));
        if leadership.out_of_room { Some(0) } else { free }
    }
}

/// Not counting the first writes to new pages that follow the walk, for which the margins must do.
fn most_pages_in(part: &SlotPart) -> u64 {
    (part.bytes.len() / PAGE_BYTES) as u64
}
