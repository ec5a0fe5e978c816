//! The report as text, with advice on what it shows. Names come from programs, so they are escaped.

use std::collections::BTreeSet;
use std::fmt::{self, Display, Formatter};

use holdfast::SPACE_BASE;
use holdfast_wire::contention::Decline;
use holdfast_wire::space::distance_of;

use super::causes::{Cause, Declined, Object, Report, Section, Winner};
use super::objects::BOOKS;

const CAUSES_SHOWN: usize = 4;
const WINNERS_SHOWN: usize = 3;
/// With this many waiting, a section waits several times as long as it runs.
const WAITING_FOR_A_CALL: u64 = 4;

const ONE_AT_A_TIME: &str = "\
A line serves one section at a time, so more threads only wait longer. For a counter, use an add. For a queue, use its own calls, or
shard it. Otherwise use a call that is shared: plain::call in C++, hf_define_shared in C, or define_shared in Rust.";

const MOVE_THE_READS: &str = "\
A writing section's reads hold up writers. If they need not be current at the commit, move them to a read-only section, or to
plain::snapshot_read.";

const FIND_THE_THREAD: &str = "\
A retry keeps others from the lines that it has read, for HOLDFAST_CLAIM_MS at first, and twice as long each time that
it loses because that was too short, up to HOLDFAST_MAX_CLAIM_MS. Move slow work out of these threads' sections.";

fn quoted(name: &str) -> String {
    if name.is_empty() { "(other sections)".into() } else { format!("{name:?}") }
}

/// Only control characters are escaped, so that a path can be given to `holdfast show`.
fn plain(text: &str) -> String {
    text.chars()
        .map(|it| if "'\"".contains(it) { it.into() } else { it.escape_debug().to_string() })
        .collect()
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        match self.period_s {
            Some(seconds) => writeln!(
                f,
                "In the last {seconds} s: {} retries, and about {} commits.",
                self.retries, self.commits
            )?,
            None => writeln!(
                f,
                "Since their elections, the homes have counted {} conflicts. Names and periods come with `holdfast upgrade --finish`.",
                self.retries
            )?,
        }
        self.sections.iter().try_for_each(|section| write!(f, "\n{section}"))?;
        if !self.objects.is_empty() {
            writeln!(f, "\n{:>9} {:>9} {:>7}  {:<19}  object", "losses", "waits", "waiting", "busiest line")?;
        }
        for Object { object, type_name, losses, waits, waiting_now, busiest_line, busiest_percent } in
            &self.objects
        {
            let type_name = type_name.as_ref().map(|name| format!(": {}", plain(name))).unwrap_or_default();
            write!(f, "{losses:>9} {waits:>9} {waiting_now:>7}  {busiest_line} {busiest_percent:>3}%")?;
            writeln!(f, "  {}{type_name}", plain(object))?;
        }
        self.advise(f)?;
        if !self.holdups.is_empty() {
            writeln!(f, "\nThreads that others have waited for, latest first")?;
            for holdup in self.holdups.iter().take(CAUSES_SHOWN) {
                writeln!(f, "  {:#x}  {holdup}", SPACE_BASE + distance_of(holdup.seen.offset))?;
            }
            writeln!(f, "{FIND_THE_THREAD}")?;
        }
        Ok(())
    }
}

impl Report {
    fn advise(&self, f: &mut Formatter) -> fmt::Result {
        // A call that is declined has taken that advice already.
        let by_calls = self.sections.iter().filter(|it| !it.declined.is_empty()).flat_map(|it| &it.causes);
        let of_calls = BTreeSet::from_iter(by_calls.map(|cause| &cause.object));
        let all: u64 = self.objects.iter().map(|it| it.losses + it.waits).sum();
        let is_queued_for = |it: &&Object| it.waiting_now >= WAITING_FOR_A_CALL || it.waits > all / 3;
        if let Some(busy) = self
            .objects
            .iter()
            .filter(is_queued_for)
            .find(|it| it.object != BOOKS && !of_calls.contains(&it.object))
        {
            writeln!(f, "\nSections wait in line for {}.\n{ONE_AT_A_TIME}", plain(&busy.object))?;
        }
        let mut main_causes =
            self.sections.iter().filter_map(|section| Some((section, section.causes.first()?)));
        let by_reader = main_causes.find_map(|(section, cause)| {
            let reader = cause.winners.first().filter(|it| !it.writes && it.name != section.name)?;
            Some((reader, cause))
        });
        if let Some((reader, cause)) = by_reader {
            writeln!(f, "\n{} only reads {}.\n{MOVE_THE_READS}", quoted(&reader.name), plain(&cause.object))?;
        }
        Ok(())
    }
}

impl Display for Section {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Section { name, commits, retries, held_up_ms, slowest_ms, causes, declined } = self;
        write!(f, "{}: {retries} retries, {commits} commits", quoted(name))?;
        write!(f, ", held up for {:.1} s", *held_up_ms as f64 / 1000.0)?;
        writeln!(f, "{}", slowest_ms.map(|ms| format!(", slowest {ms} ms")).unwrap_or_default())?;
        for Cause { object, fields, losses, waits, winners } in causes.iter().take(CAUSES_SHOWN) {
            let winner = |Winner { name: winner, writes, percent }: &Winner| {
                let who = if winner == name { "itself".into() } else { quoted(winner) };
                let whose = if *writes || winner == name { who } else { format!("reads of {who}") };
                if winners.len() == 1 { whose } else { format!("{whose} ({percent}%)") }
            };
            let mut winners = Vec::from_iter(winners.iter().take(WINNERS_SHOWN).map(winner)).join(", ");
            if winners.is_empty() {
                winners = "a section that was not sampled".into();
            }
            let verb = if waits > losses { "waits for" } else { "loses to" };
            let fields = if fields.is_empty() { String::new() } else { format!(": {}", plain(fields)) };
            writeln!(f, "{:>9}  {verb} {winners} on {}{fields}", losses + waits, plain(object))?;
        }
        for Declined { reason, calls } in declined {
            writeln!(f, "{calls:>9}  calls were declined, and ran as sections: {}", explain(*reason))?;
        }
        Ok(())
    }
}

fn explain(reason: Option<Decline>) -> &'static str {
    match reason {
        Some(Decline::NotShared) => {
            "the procedure is not shared. Use plain::call, hf_define_shared or define_shared"
        }
        Some(Decline::Surroundings) => {
            "a thread's floating-point mode, locale, time zone or stack did not fit"
        }
        Some(Decline::Exiting) => "a process was ending",
        Some(Decline::TimedOut) => "no executor finished them within the timeout",
        Some(Decline::Slow) => {
            "the procedure's runs are too slow for an executor. Do the long work before the call"
        }
        Some(Decline::Unfit) => "the body waits for a change, takes its try's id, or touches too much",
        Some(Decline::ByProcedure) => {
            "the body uses a global or thread-local variable or a pointer into its process, or it throws, prints or reads a \
             clock. Capture what it needs by value"
        }
        None => {
            "executors died or shed a slow procedure, a run kept missing lines, or the home had no room for results"
        }
    }
}
