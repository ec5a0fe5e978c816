//! What writing tries and their coordinators do with the [`Cache`].

use std::sync::atomic::Ordering::SeqCst;

use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::HomeId;
use holdfast_wire::message::{FeedCursor, LinesAhead};
use holdfast_wire::space::{LineMask, Lines};
use holdfast_wire::time::{Span, Time};

use super::lines::Origin;
use super::{Cache, HomeCache};

/// How far a miss in a full cache may reach to either side, in lines.
const NEIGHBOURS: u32 = 2;

pub enum LineLookup {
    /// With how many of the lines were there because they were fetched ahead.
    Hit(Span, u32),
    /// The lines are there, but the home's last notice is too old to use them.
    Behind,
    Miss,
}

impl Cache {
    /// Appends the lines to `into`, if the home's last notice `is_fresh` and they hold at `at_least` or later.
    #[inline]
    pub(crate) fn look_up_lines(
        &self,
        home: HomeId,
        lines: Lines,
        is_fresh: bool,
        at_least: Time,
        into: &mut Vec<u8>,
    ) -> LineLookup {
        let cached = self.of_home(home);
        let mut is_there = false;
        let accept = |span: Span| {
            is_there = true;
            is_fresh && span.from.max(at_least) <= span.until
        };
        match cached.lines.copy(lines, cached.until, accept, into) {
            Some((span, were_ahead)) => LineLookup::Hit(span, were_ahead),
            None if is_there => LineLookup::Behind,
            None => LineLookup::Miss,
        }
    }

    /// Until when the lines are known to hold what they held at `time`.
    pub(crate) fn lines_hold_until(&self, home: HomeId, lines: Lines, time: Time) -> Option<Time> {
        if !self.policy.may_have(lines.page) {
            return None;
        }
        let cached = self.of_home(home);
        let span = cached.lines.span_of(lines, cached.until)?;
        (span.from <= time || planted(Bug::MovesUpOnNewerLine)).then_some(span.until)
    }

    /// What to fetch along with lines that were missed.
    ///
    /// The page's lines that have changed, since they were cached for a reason. While there is room, all of a page that
    /// has been missed twice. Otherwise the nearest lines, as long as those are then read often enough.
    pub(crate) fn worth_fetching_ahead(&self, home: HomeId, missed: Lines) -> LineMask {
        let cached = self.of_home(home);
        let had = cached.lines.holdings(missed.page);
        let has_room = !cached.is_full;
        drop(cached);
        let absent = !(had.valid | had.changed | missed.mask);
        let near = (1..=NEIGHBOURS).fold(0, |near, by| near | missed.mask << by | missed.mask >> by) & absent;
        let new = if has_room && had.valid & !missed.mask != 0 {
            absent
        } else if near != 0 && self.policy.may_fetch_ahead(near) {
            near
        } else {
            0
        };
        let mask = new | had.changed & !missed.mask;
        mask & !self.policy.hot_lines(Lines { mask, ..missed })
    }

    /// Leaves of `all_lines` what has changed since it was cached, and is not write-hot.
    pub(crate) fn retain_changed(&self, home: HomeId, all_lines: &mut Vec<Lines>) {
        let cached = self.of_home(home);
        all_lines.retain_mut(|lines| {
            lines.mask &= cached.lines.holdings(lines.page).changed & !self.policy.hot_lines(*lines);
            lines.mask != 0
        });
    }

    /// Adds lines that a try has read from their home.
    pub(crate) fn insert_lines(
        &self,
        home: HomeId,
        lines: Lines,
        bytes: &[u8],
        span: Span,
        cursor: FeedCursor,
    ) {
        let mut cached = self.of_home_mut(home);
        cached.insert_lines(lines, bytes, span, cursor, Origin::Wanted);
        cached.shrink_to(self.bytes_per_home);
    }

    pub(crate) fn insert_ahead(&self, home: HomeId, ahead: &LinesAhead) {
        let mut rest = &ahead.bytes[..];
        for &(lines, from) in &ahead.pieces {
            let span = Span { from, until: ahead.until.time() };
            let Some(bytes) = rest.split_off(..lines.len_bytes()).filter(|_| from <= span.until) else {
                return;
            };
            // Tries get the lock in between.
            let mut cached = self.of_home_mut(home);
            cached.insert_lines(lines, bytes, span, ahead.cursor, Origin::Ahead);
            cached.shrink_to(self.bytes_per_home);
        }
    }

    /// A place in the home's feed that no prepare which is sent from now on can precede.
    pub(crate) fn cursor(&self, home: HomeId) -> Option<FeedCursor> {
        self.of_home(home).cursor
    }

    /// A try of this process has committed a change to the lines at `time`.
    pub(crate) fn note_own_write(&self, home: HomeId, lines: Lines, time: Time) {
        if self.policy.may_have(lines.page) && !planted(Bug::OwnCommitUnseen) {
            self.of_home_mut(home).lines.note_write(lines, time, self.write_table_len);
        }
    }

    /// Adds lines that such a try wrote, and that its prepare subscribed after `cursor`.
    pub(crate) fn insert_own(
        &self,
        home: HomeId,
        lines: Lines,
        bytes: &[u8],
        time: Time,
        cursor: FeedCursor,
    ) {
        if !planted(Bug::OwnCommitUnseen) {
            self.insert_lines(home, lines, bytes, Span { from: time, until: time }, cursor);
            self.policy.forgive_change(lines);
        }
    }

    /// A try has lost on one of these lines, so they have changed or are about to.
    pub(crate) fn note_loss(&self, home: HomeId, lines: Lines) {
        if self.policy.may_have(lines.page) {
            self.policy.note_loss(lines);
            self.of_home_mut(home).lines.invalidate(lines);
        }
    }

    /// Counts, from 1, how often the process has learnt of a commit that it could not apply to the cache.
    #[inline]
    pub(crate) fn doubts(&self) -> u64 {
        self.doubts.load(SeqCst)
    }

    /// No try that begins from now on uses a line before its home has been asked what has changed.
    pub(crate) fn doubt(&self) {
        self.doubts.fetch_add(1, SeqCst);
    }
}

impl HomeCache {
    fn insert_lines(&mut self, lines: Lines, bytes: &[u8], span: Span, cursor: FeedCursor, origin: Origin) {
        let is_followed = self.follow(cursor) && cursor.sequence >= self.lines_known_from;
        if (is_followed || planted(Bug::LinesOutliveFeed))
            && self.lines.insert(lines, bytes, span, origin, self.until).is_err()
        {
            self.distrust(lines.page);
        }
    }
}
