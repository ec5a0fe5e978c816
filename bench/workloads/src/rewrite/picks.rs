//! Which records a section picks, and what it moves among them.
//!
//! That is a pure function of the [`Plan`] and the section's name: its seat, thread and sequence number. So one
//! number for each thread says all that a run did, and any process can work it out again.

use rand::{Rng, RngCore, SeedableRng};
use rand_distr::{Distribution, Zipf};
use rand_xoshiro::SplitMix64;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::record::RECORDS_PER_PAGE;

/// The most records that one section picks.
pub const MAX_PICKS: usize = 20;
/// The library stripes memory over the homes in runs of this many pages.
pub const PAGES_PER_STRIPE: u64 = 16;
const HOT_CHANCE: f64 = 0.6;
/// One page in so many is hot.
const HOT_ONE_IN: u64 = 20;

/// The variants of the workload.
#[derive(Clone, Debug, Default, Serialize, Deserialize, clap::Args)]
pub struct Mix {
    /// Rewrite all 4 KiB of each page, instead of one record
    #[arg(long)]
    pub whole_pages: bool,
    /// Draw homes by page, with all the hot pages on a quarter of the homes
    #[arg(long)]
    pub hot_homes: bool,
    /// Zipf skew inside the hot set, such as 0.5
    #[arg(long, value_name = "EXPONENT", value_parser = exponent)]
    pub zipf: Option<f64>,
}

fn exponent(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|n| (0.0..=4.0).contains(n)).ok_or("expected a number from 0 to 4")
}

/// What all parts of a run agree on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// Draws the sections, together with the run's generation.
    pub seed: u64,
    /// The variant of the workload.
    pub mix: Mix,
    stripes: u64,
    /// The stripes' homes when the run was opened. The pattern repeats, so it does not grow with the data.
    pattern: Vec<u32>,
}

impl Plan {
    /// `homes` has the home of each stripe of the data.
    pub fn new(seed: u64, mix: Mix, homes: &[u32]) -> Plan {
        Plan { seed, mix, stripes: homes.len() as u64, pattern: homes[..shortest_period(homes)].to_vec() }
    }
}

/// By the longest proper prefix that is also a suffix, as in Knuth-Morris-Pratt.
fn shortest_period(items: &[u32]) -> usize {
    let mut borders = vec![0; items.len()];
    for end in 1..items.len() {
        let mut border = borders[end - 1];
        while border > 0 && items[end] != items[border] {
            border = borders[border - 1];
        }
        borders[end] = border + usize::from(items[end] == items[border]);
    }
    items.len() - borders[items.len() - 1]
}

/// One record of a section, and what the section moves into it.
#[derive(Clone, Copy, Debug)]
pub struct Pick {
    /// The record's number.
    pub record: u64,
    /// A section's amounts sum to zero, wrapping.
    pub amount: u64,
}

/// All of one section's picks, without an allocation.
pub type Picks = SmallVec<[Pick; MAX_PICKS]>;

/// One home's pages, numbered from 0. Every `hot_stride`th is hot, until there are `hot`.
struct Home {
    /// Its places in the pattern.
    places: Vec<u64>,
    pages: u64,
    hot: u64,
    hot_stride: u64,
    zipf: Option<Zipf<f64>>,
}

/// Works out any section of one run from its name.
pub struct Picker {
    seed: u64,
    period: u64,
    homes: Vec<Home>,
    /// If homes are drawn by page: the running totals of the homes' cold pages, and of their hot pages.
    totals: Option<[Vec<u64>; 2]>,
}

impl Picker {
    /// Runs that have the same seed differ by their `generation`.
    pub fn new(plan: &Plan, generation: u64) -> Picker {
        let period = plan.pattern.len() as u64;
        let mut places = std::collections::BTreeMap::<u32, Vec<u64>>::new();
        (0..).zip(&plan.pattern).for_each(|(place, &home)| places.entry(home).or_default().push(place));
        let count = places.len() as u64;
        let hot_homes = if plan.mix.hot_homes { count.div_ceil(4) } else { count };
        let hot_stride = HOT_ONE_IN * hot_homes / count;
        let home = |(index, places): (u64, Vec<u64>)| {
            let in_last_lap = places.partition_point(|&place| place < plan.stripes % period) as u64;
            let pages = (plan.stripes / period * places.len() as u64 + in_last_lap) * PAGES_PER_STRIPE;
            let hot = if index < hot_homes { (pages / hot_stride).max(1) } else { 0 };
            let zipf = plan.mix.zipf.and_then(|exponent| Zipf::new(hot as f64, exponent).ok());
            Home { places, pages, hot, hot_stride, zipf }
        };
        let homes: Vec<Home> = (0..).zip(places.into_values()).map(home).collect();
        let running_total = |pages: fn(&Home) -> u64| {
            let add = |total: &mut u64, home| {
                *total += pages(home);
                Some(*total)
            };
            homes.iter().scan(0, add).collect()
        };
        let totals = (plan.mix.hot_homes)
            .then(|| [running_total(|home| home.pages - home.hot), running_total(|home| home.hot)]);
        Picker { seed: xxh3_64_with_seed(&generation.to_le_bytes(), plan.seed), period, homes, totals }
    }

    /// The picks of a thread's section number `sequence`. Every process gets the same.
    pub fn picks(&self, seat: u64, thread: u64, sequence: u64) -> Picks {
        let name = xxh3_64_with_seed(bytemuck::bytes_of(&[seat, thread, sequence]), self.seed);
        let rng = &mut SplitMix64::seed_from_u64(name);
        let count = rng.random_range(3..=MAX_PICKS);
        let homes = self.draw_homes(count, rng);
        let (mut picks, mut sum) = (Picks::new(), 0u64);
        while picks.len() < count {
            let is_hot = rng.random_bool(HOT_CHANCE);
            let home = match &self.totals {
                Some(totals) => {
                    let totals = &totals[usize::from(is_hot)];
                    let page = rng.random_range(0..totals[totals.len() - 1]);
                    totals.partition_point(|&total| total <= page)
                }
                // Each of the homes gets one page, and the rest fall where they may.
                None => *homes.get(picks.len()).unwrap_or_else(|| &homes[rng.random_range(0..homes.len())]),
            };
            let page = self.draw_page(&self.homes[home], is_hot, rng);
            if picks.iter().all(|pick| pick.record / RECORDS_PER_PAGE != page) {
                let amount = if picks.len() + 1 < count { rng.next_u64() } else { sum.wrapping_neg() };
                sum = sum.wrapping_add(amount);
                let record = page * RECORDS_PER_PAGE + rng.random_range(0..RECORDS_PER_PAGE);
                picks.push(Pick { record, amount });
            }
        }
        picks
    }

    fn draw_homes(&self, picks: usize, rng: &mut SplitMix64) -> SmallVec<[usize; 12]> {
        let count = rng.random_range(4..=12).min(picks).min(self.homes.len());
        let mut homes = SmallVec::new();
        // Floyd's sampling: no draw is wasted, however few homes there are.
        for limit in self.homes.len() - count..self.homes.len() {
            let home = rng.random_range(0..=limit);
            homes.push(if homes.contains(&home) { limit } else { home });
        }
        homes
    }

    fn draw_page(&self, home: &Home, is_hot: bool, rng: &mut SplitMix64) -> u64 {
        let local = match home.zipf {
            Some(zipf) if is_hot => {
                (zipf.sample(rng) as u64).min(home.hot).saturating_sub(1) * home.hot_stride
            }
            None if is_hot => rng.random_range(0..home.hot) * home.hot_stride,
            _ => {
                let cold = rng.random_range(0..home.pages - home.hot);
                cold + (cold / (home.hot_stride - 1) + 1).min(home.hot)
            }
        };
        let (stripe, places) = (local / PAGES_PER_STRIPE, home.places.len() as u64);
        let stripe = stripe / places * self.period + home.places[(stripe % places) as usize];
        stripe * PAGES_PER_STRIPE + local % PAGES_PER_STRIPE
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const SECTIONS: u64 = 100_000;

    fn home_of(page: u64) -> u32 {
        (page / PAGES_PER_STRIPE % 100 % 12) as u32
    }

    /// The pages of many sections, and all pages with their numbers of picks, most picked first.
    fn sample(mix: Mix) -> (Vec<Vec<u64>>, Vec<(u64, u64)>) {
        let homes: Vec<u32> = (0..1_050).map(|stripe| home_of(stripe * PAGES_PER_STRIPE)).collect();
        let plan = Plan::new(7, mix, &homes);
        assert_eq!(plan.pattern.len(), 100);
        let picker = Picker::new(&plan, 1);
        let mut counts: Vec<_> = (0..1_050 * PAGES_PER_STRIPE).map(|page| (page, 0)).collect();
        let pages =
            |sequence| picker.picks(0, 0, sequence).iter().map(|p| p.record / RECORDS_PER_PAGE).collect();
        let sections: Vec<Vec<u64>> = (0..SECTIONS).map(pages).collect();
        sections.iter().flatten().for_each(|&page| counts[page as usize].1 += 1);
        counts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        (sections, counts)
    }

    fn hot_share(counts: &[(u64, u64)]) -> f64 {
        let sum = |counts: &[(u64, u64)]| counts.iter().map(|(_, count)| count).sum::<u64>() as f64;
        sum(&counts[..counts.len() / 20]) / sum(counts)
    }

    #[test]
    fn sections_have_the_stated_shape() {
        let (sections, counts) = sample(Mix::default());
        let mut shapes = BTreeSet::new();
        for pages in &sections {
            assert_eq!(pages.iter().collect::<BTreeSet<_>>().len(), pages.len());
            shapes.insert((
                pages.len(),
                pages.iter().map(|&page| home_of(page)).collect::<BTreeSet<_>>().len(),
            ));
        }
        assert_eq!(shapes, (3..=20).flat_map(|n| (4..=12).map(move |homes| (n, n.min(homes)))).collect());
        assert!((0.59..0.61).contains(&hot_share(&counts)));
        assert!(counts.last().unwrap().1 > 0, "every page can be picked");
    }

    #[test]
    fn hot_homes_hold_the_whole_hot_set() {
        let (_, counts) = sample(Mix { hot_homes: true, ..Mix::default() });
        assert!(counts[..counts.len() / 20].iter().all(|&(page, _)| home_of(page) < 3));
        assert!((0.54..0.61).contains(&hot_share(&counts)));
    }

    #[test]
    fn zipf_skews_the_hot_set() {
        let (_, counts) = sample(Mix { zipf: Some(0.5), ..Mix::default() });
        assert!(counts[0].1 > 7 * counts[800].1, "{:?} against {:?}", counts[0], counts[800]);
    }
}
