//! Matching losses with the commits that caused them, and summing both by object.
//!
//! Every loss is counted, but only a sample of commits. A loss is shared out among the sections that were seen on its line, by how
//! often each commits there. If no rival was seen there, those seen elsewhere in a large block count, or else those on the same object.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use holdfast::SPACE_BASE;
use holdfast_admin::Holdup;
use holdfast_wire::contention::{Contention, Decline, Event, Recent, Record, Span};
use holdfast_wire::space::distance_of;
use holdfast_wire::space::{LINE_BYTES, OFFSET_LIMIT};
use holdfast_wire::troubles::SectionName;
use serde::Serialize;

use super::objects::{Objects, Place};

const LINE: u64 = LINE_BYTES as u64;
/// Up to this size, a block's lines are taken to be different fields, and not elements that are all alike.
const SMALL_BLOCK: u64 = 4096;

#[derive(Serialize)]
pub struct Report {
    /// None if the homes have counted, since their elections.
    pub period_s: Option<u64>,
    pub commits: u64,
    pub retries: u64,
    /// Those that were held up for longest come first.
    pub sections: Vec<Section>,
    pub objects: Vec<Object>,
    pub holdups: Vec<Holdup>,
}

#[derive(Serialize)]
pub struct Section {
    pub name: String,
    pub commits: u64,
    pub retries: u64,
    pub held_up_ms: u64,
    pub slowest_ms: Option<u64>,
    pub causes: Vec<Cause>,
    pub declined: Vec<Declined>,
}

#[derive(Default, Serialize)]
pub struct Cause {
    pub object: String,
    pub fields: String,
    pub losses: u64,
    pub waits: u64,
    pub winners: Vec<Winner>,
}

#[derive(Serialize)]
pub struct Winner {
    pub name: String,
    /// Whether it wrote there, or only read.
    pub writes: bool,
    pub percent: u64,
}

#[derive(Serialize)]
pub struct Declined {
    /// None if the executor's process did not say.
    pub reason: Option<Decline>,
    pub calls: u64,
}

#[derive(Default, Serialize)]
pub struct Object {
    pub object: String,
    #[serde(rename = "type")]
    pub type_name: Option<String>,
    pub losses: u64,
    pub waits: u64,
    pub waiting_now: u64,
    /// The address of the line with most of those, and its share of them.
    pub busiest_line: String,
    pub busiest_percent: u64,
}

/// A section's name, and whether it wrote.
type Toucher<'a> = (&'a str, bool);
type Weights<'a> = BTreeMap<Toucher<'a>, f64>;

/// What the sampled commits have touched.
#[derive(Default)]
struct Touches<'a> {
    by_line: HashMap<u64, Weights<'a>>,
    /// For an average line of the block.
    by_block: HashMap<u64, Weights<'a>>,
    by_object: HashMap<String, Weights<'a>>,
    /// For each object, the fields that are written together.
    fields: HashMap<String, BTreeSet<String>>,
}

/// With its section's name. A peer's offset may be wild.
fn events(contention: &Contention) -> impl Iterator<Item = (&str, Event, Span, u64)> {
    contention.sections.iter().flat_map(|(name, record)| {
        record.lists.iter().flat_map(move |(&event, list)| {
            list.iter().filter_map(move |&(key, count)| {
                let span = match event {
                    Event::Wrote => Span::from_key(key),
                    Event::Kept(_) | Event::CameBack | Event::Declined(_) => return None,
                    _ => Span { offset: key, len: LINE },
                };
                (span.offset < OFFSET_LIMIT).then_some((name.as_str(), event, span, count.min(1 << 48)))
            })
        })
    })
}

fn is_loss(event: Event) -> bool {
    matches!(event, Event::LostReading | Event::LostWriting | Event::Waited)
}

fn line_of(span: Span) -> u64 {
    span.offset - span.offset % LINE
}

/// For each line, the bytes that most commits write there. A loss on the line is put down to those.
struct Focus(HashMap<u64, Span>);

impl Focus {
    fn new(contention: &Contention) -> Focus {
        let mut written = Vec::from_iter(events(contention).filter(|it| it.1 == Event::Wrote));
        written.sort_by_key(|it| it.3);
        Focus(written.into_iter().map(|(_, _, span, _)| (line_of(span), span)).collect())
    }

    fn on(&self, line: u64) -> Span {
        self.0.get(&line).copied().unwrap_or(Span { offset: line, len: LINE })
    }
}

/// The most important first. None if nothing was held up.
pub fn spans_to_name(contention: &Contention, waiting: &[(u64, u64)]) -> Vec<Span> {
    let focus = Focus::new(contention);
    let mut events = Vec::from_iter(events(contention));
    if waiting.is_empty() && !events.iter().any(|it| is_loss(it.1)) {
        return Vec::new();
    }
    events.sort_by_key(|&(_, event, _, count)| (!is_loss(event), Reverse(count)));
    let spans =
        events.iter().map(|&(_, event, span, _)| if is_loss(event) { focus.on(span.offset) } else { span });
    waiting.iter().map(|it| focus.on(it.0)).chain(spans).collect()
}

impl<'a> Touches<'a> {
    fn new(contention: &'a Contention, objects: &Objects) -> Touches<'a> {
        let mut touches = Touches::default();
        for (name, event, span, count) in events(contention).filter(|it| !is_loss(it.1)) {
            let add = |weights: &mut Weights<'a>, weight: f64| {
                *weights.entry((name, event == Event::Wrote)).or_default() += weight
            };
            // A sampled line stands for others too, but it was touched at most once in each commit.
            let commits = contention.sections[&SectionName::new(name)].commits;
            add(touches.by_line.entry(line_of(span)).or_default(), count.min(commits) as f64);
            if let Place { object, fields, block: Some((start, len)), .. } = objects.place_of(span) {
                if event == Event::Wrote {
                    touches.fields.entry(object.clone()).or_default().insert(fields);
                }
                add(touches.by_block.entry(start).or_default(), count as f64 / len.div_ceil(LINE) as f64);
                add(touches.by_object.entry(object).or_default(), count as f64);
            }
        }
        touches
    }

    /// The sections that were seen there, and pass the test.
    fn seen_at(
        &self,
        loser: &str,
        line: u64,
        place: &Place,
        may_win: impl Fn(Toucher) -> bool,
    ) -> Weights<'a> {
        let among = |seen: Option<&Weights<'a>>| {
            let mut weights = seen.cloned().unwrap_or_default();
            weights.retain(|&toucher, weight| *weight > 0.0 && may_win(toucher));
            weights
        };
        let mut weights = among(self.by_line.get(&line));
        if weights.keys().all(|it| it.0 == loser) {
            let large_block = place.block.filter(|it| it.1 > SMALL_BLOCK);
            for (rival, average) in among(large_block.and_then(|it| self.by_block.get(&it.0))) {
                weights.entry(rival).or_insert(average);
            }
        }
        if weights.is_empty() { among(self.by_object.get(&place.object)) } else { weights }
    }

    /// The shares of one loss. The loser's own retry commits there too, so it counts as its own rival only if it `overlaps`, or has no other.
    fn blame(&self, loser: &str, overlaps: bool, event: Event, line: u64, place: &Place) -> Weights<'a> {
        let seen = |with_readers: bool, with_itself: bool| {
            self.seen_at(loser, line, place, |(name, writes)| {
                (writes || with_readers) && (name != loser || with_itself)
            })
        };
        // A wait does not say whether it was to write.
        let writes_there = self.by_line.get(&line).is_some_and(|seen| seen.contains_key(&(loser, true)));
        let mut weights =
            seen(event == Event::LostWriting || event == Event::Waited && writes_there, overlaps);
        for with_itself in [overlaps, true] {
            if weights.is_empty() {
                weights = seen(event != Event::LostReading, with_itself);
            }
        }
        let total: f64 = weights.values().sum();
        weights.values_mut().for_each(|weight| *weight /= total);
        weights
    }
}

impl Report {
    pub fn new(Recent { period, contention }: &Recent, waiting: &[(u64, u64)], objects: &Objects) -> Report {
        let (focus, touches) = (Focus::new(contention), Touches::new(contention, objects));
        let records = || contention.sections.iter().map(|(name, record)| (name.as_str(), record));
        let overlapping = BTreeSet::from_iter(records().filter(|it| it.1.overlaps).map(|it| it.0));
        let mut causes = BTreeMap::<(&str, String, String), (Cause, Weights)>::new();
        let mut sums = BTreeMap::<String, (Object, BTreeMap<u64, u64>)>::new();
        let mut sum = |place: &Place, line: u64, count: u64, add: &dyn Fn(&mut Object)| {
            let (object, lines) = sums.entry(place.object.clone()).or_default();
            (object.object, object.type_name) = (place.object.clone(), place.type_name.clone());
            add(object);
            *lines.entry(line).or_default() += count;
        };
        for (name, event, Span { offset: line, .. }, count) in events(contention).filter(|it| is_loss(it.1)) {
            let mut place = objects.place_of(focus.on(line));
            // No write was sampled on this line, and all the others were of the same fields.
            if let Some(fields) = touches.fields.get(&place.object).filter(|it| it.len() == 1)
                && let Some(only) = fields.first().filter(|only| place.fields.contains(*only))
            {
                place.fields = only.clone();
            }
            let (losses, waits) = if event == Event::Waited { (0, count) } else { (count, 0) };
            sum(&place, line, count, &|it| (it.losses, it.waits) = (it.losses + losses, it.waits + waits));
            let shares = touches.blame(name, overlapping.contains(name), event, line, &place);
            let (cause, winners) = causes.entry((name, place.object, place.fields)).or_default();
            (cause.losses, cause.waits) = (cause.losses + losses, cause.waits + waits);
            shares
                .into_iter()
                .for_each(|(winner, share)| *winners.entry(winner).or_default() += share * count as f64);
        }
        for &(line, count) in waiting {
            sum(&objects.place_of(focus.on(line)), line, count, &|it| it.waiting_now += count);
        }

        let mut by_section = BTreeMap::<&str, Vec<Cause>>::new();
        for ((name, object, fields), (cause, winners)) in causes {
            let cause = Cause { object, fields, winners: in_percent(winners), ..cause };
            by_section.entry(name).or_default().push(cause);
        }
        let section = |(name, record): (&str, &Record)| {
            let mut causes = by_section.remove(name).unwrap_or_default();
            causes.sort_by_key(|cause| Reverse(cause.losses + cause.waits));
            Section {
                name: name.into(),
                commits: record.commits,
                retries: record.retries,
                held_up_ms: record.held_up_us / 1000,
                slowest_ms: Some(record.slowest_ms).filter(|&ms| ms > 0),
                causes,
                declined: declined(record, contention),
            }
        };
        let mut sections = Vec::from_iter(records().map(section));
        sections.retain(|it| {
            it.retries > 0 || it.slowest_ms.is_some() || it.causes.len() + it.declined.len() > 0
        });
        sections.sort_by_key(|it| Reverse((it.held_up_ms, it.slowest_ms)));
        let mut objects = Vec::from_iter(sums.into_values().map(with_busiest_line));
        objects.sort_by_key(|it| Reverse(it.losses + it.waits + it.waiting_now));
        Report {
            period_s: (!period.is_zero()).then(|| period.as_secs_f64().round() as u64),
            commits: records().fold(0, |sum, it| it.1.commits.saturating_add(sum)),
            retries: records().fold(0, |sum, it| it.1.retries.saturating_add(sum)),
            sections,
            objects,
            holdups: Vec::new(),
        }
    }

    pub fn keep_top(&mut self, top: usize) {
        self.sections.truncate(top);
        self.sections.iter_mut().for_each(|section| section.causes.truncate(top));
        self.objects.truncate(top);
        self.holdups.truncate(top);
    }
}

/// A section that both reads and writes there counts once, as what it mostly does.
fn in_percent<'a>(weights: Weights<'a>) -> Vec<Winner> {
    let total: f64 = weights.values().sum();
    let weight = |toucher| weights.get(&toucher).copied().unwrap_or_default();
    let winner = |&(name, _): &Toucher<'a>| {
        let (wrote, read) = (weight((name, true)), weight((name, false)));
        Winner {
            name: name.into(),
            writes: wrote >= read,
            percent: (100.0 * (wrote + read) / total).round() as u64,
        }
    };
    let mut winners = Vec::from_iter(weights.keys().map(winner).filter(|it| it.percent > 0));
    winners.dedup_by(|one, other| one.name == other.name);
    winners.sort_by_key(|it| Reverse(it.percent));
    winners
}

fn with_busiest_line((object, lines): (Object, BTreeMap<u64, u64>)) -> Object {
    let total: u64 = lines.values().sum();
    let (line, count) = lines.into_iter().max_by_key(|it| it.1).unwrap_or_default();
    Object {
        busiest_line: format!("{:#x}", SPACE_BASE + distance_of(line)),
        busiest_percent: count * 100 / total.max(1),
        ..object
    }
}

/// Only the caller knows the call's name, and only the executor why it sent the call back. Both know the procedure.
fn declined(record: &Record, contention: &Contention) -> Vec<Declined> {
    let mut calls = BTreeMap::<Option<Decline>, u64>::new();
    let mut add = |reason, count: u64| {
        let sum = calls.entry(reason).or_default();
        *sum = sum.saturating_add(count);
    };
    let by_executors = || contention.sections.values().flat_map(|record| &record.lists);
    for (event, list) in &record.lists {
        for &(procedure, count) in list {
            match *event {
                Event::Kept(why) => add(Some(why), count),
                Event::CameBack => {
                    let mut unexplained = count;
                    for (event, list) in by_executors() {
                        let Event::Declined(why) = *event else { continue };
                        for said in list.iter().filter(|it| it.0 == procedure) {
                            add(Some(why), said.1.min(unexplained));
                            unexplained = unexplained.saturating_sub(said.1);
                        }
                    }
                    // The two report at different moments.
                    if unexplained > count / 2 {
                        add(None, unexplained);
                    }
                }
                _ => {}
            }
        }
    }
    let mut declined = Vec::from_iter(calls.into_iter().map(|(reason, calls)| Declined { reason, calls }));
    declined.retain(|it| it.calls > 0);
    declined.sort_by_key(|it| Reverse(it.calls));
    declined
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_waits_for_the_reader_of_its_line_and_not_for_a_neighbour() {
        let touches = Touches {
            by_line: [(0, [(("feed", true), 100.0), (("plan", false), 40.0)].into())].into(),
            by_block: [(0, [(("feed", true), 2.0), (("neighbour", true), 30.0)].into())].into(),
            ..Touches::default()
        };
        let place = Place {
            object: "roads".into(),
            type_name: None,
            fields: String::new(),
            block: Some((0, 1 << 20)),
        };
        assert_eq!(touches.blame("feed", false, Event::Waited, 0, &place), [(("plan", false), 1.0)].into());
        assert_eq!(touches.blame("plan", false, Event::Waited, 0, &place), [(("feed", true), 1.0)].into());
    }
}
