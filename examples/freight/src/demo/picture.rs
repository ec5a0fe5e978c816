//! The demo's picture, as one SVG file: the routes on the left, and throughput through the faults on the right.

use std::fmt::Write;
use std::time::Duration;

use anyhow::Result;

use super::map::Map;
use super::stage::{HOMES, NODES, Record, WORKERS};

const WIDTH: f64 = 1400.0;
const HEIGHT: f64 = 820.0;
const MARGIN: f64 = 24.0;
const MAP_WIDTH: f64 = 590.0;
/// The chart's plotting area.
const LEFT: f64 = 700.0;
const RIGHT: f64 = WIDTH - 40.0;
const TOP: f64 = 320.0;
const BOTTOM: f64 = 720.0;
const BUCKET: Duration = Duration::from_millis(200);

const INK: &str = "#e6edf7";
const FAINT: &str = "#8fa0b8";
const ALARM: &str = "#ff7b82";
const WORKER_COLOURS: [&str; WORKERS] = ["#59c2ff", "#5ce1d0", "#b59cff"];

pub fn draw(map: &Map, record: &Record) -> Result<String> {
    let mut svg = format!(
        r##"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}"
  font-family="Inter, Helvetica, Arial, sans-serif">
<rect width="100%" height="100%" rx="12" fill="#0d1420"/>
<g transform="translate({MARGIN} {MARGIN})">{}</g>
"##,
        map.draw(MAP_WIDTH, HEIGHT - 2.0 * MARGIN)?
    );
    headline(&mut svg, map, record);
    chart(&mut svg, record)?;
    Ok(svg + "</svg>\n")
}

fn text(svg: &mut String, (x, y): (f64, f64), size: u32, colour: &str, attributes: &str, words: &str) {
    let _ = writeln!(
        svg,
        r#"<text x="{x:.1}" y="{y:.1}" font-size="{size}" fill="{colour}" {attributes}>{words}</text>"#
    );
}

fn headline(svg: &mut String, map: &Map, record: &Record) {
    let (left, bold) = (LEFT - 48.0, r#"font-weight="bold""#);
    let (trucks, shipments) = (map.snapshot.trucks.len(), thousands(map.snapshot.shipments.len() as u64));
    text(svg, (left, 66.0), 31, INK, bold, "Routing New York while processes die");
    let what = format!(
        "{trucks} trucks, {shipments} shipments and {} roads in one Holdfast space,",
        thousands(map.graph.arcs.len() as u64)
    );
    text(svg, (left, 98.0), 17, FAINT, "", &what);
    text(
        svg,
        (left, 122.0),
        17,
        FAINT,
        "",
        &format!("on {NODES} nodes with {HOMES} homes, while travel times keep changing."),
    );
    let figures = [
        (thousands(map.snapshot.dispatches() as u64), "dispatches"),
        // The picture is drawn only after verification has passed.
        ("0".into(), "lost, torn or repeated"),
        (format!("{} ms", record.longest_stall_ms()), "longest stall"),
        (format!("{} ms", record.slowest_ms()), "slowest section"),
    ];
    for (place, (figure, label)) in figures.iter().enumerate() {
        let x = left + 184.0 * place as f64;
        text(svg, (x, 190.0), 32, INK, bold, figure);
        text(svg, (x, 214.0), 15, FAINT, "", label);
    }
    text(svg, (left, TOP - 44.0), 17, INK, bold, "Dispatches a second");
}

/// The workers' rates, stacked.
fn chart(svg: &mut String, record: &Record) -> Result<()> {
    let mut stacks = vec![[0.0; WORKERS]; record.length.div_duration_f64(BUCKET) as usize];
    for &(at, worker, count) in &record.dispatches {
        if let Some(stack) = stacks.get_mut(at.div_duration_f64(BUCKET) as usize) {
            stack[worker..].iter_mut().for_each(|rate| *rate += count as f64 / BUCKET.as_secs_f64());
        }
    }
    let peak = stacks.iter().map(|stack| stack[WORKERS - 1]).fold(10.0, f64::max);
    let step = round_step(peak / 5.0);
    let x = |at: Duration| LEFT + (RIGHT - LEFT) * at.div_duration_f64(record.length);
    let y = |rate: f64| BOTTOM - (BOTTOM - TOP) * rate / (peak * 1.05);

    for rate in (0..=peak as u64).step_by(step) {
        writeln!(svg, r##"<path d="M{LEFT},{:.1}H{RIGHT}" stroke="#243044"/>"##, y(rate as f64))?;
        text(svg, (LEFT - 8.0, y(rate as f64) + 5.0), 14, FAINT, r#"text-anchor="end""#, &thousands(rate));
    }
    for second in (0..=record.length.as_secs()).step_by(round_step(record.length.as_secs_f64() / 10.0)) {
        let at = (x(Duration::from_secs(second)), BOTTOM + 22.0);
        text(svg, at, 14, FAINT, r#"text-anchor="middle""#, &format!("{second} s"));
    }
    for fault in &record.faults {
        let (from, until) = (x(fault.from), x(fault.until));
        let (width, height) = (until - from, BOTTOM - TOP);
        writeln!(
            svg,
            r#"<rect x="{from:.1}" y="{TOP}" width="{width:.1}" height="{height}" fill="{ALARM}" opacity="0.14"/>"#
        )?;
        text(svg, ((from + until) / 2.0, TOP - 9.0), 15, ALARM, r#"text-anchor="middle""#, &fault.label);
    }
    for (worker, colour) in WORKER_COLOURS.iter().enumerate() {
        let edge = |level: Option<usize>| {
            let corners = stacks.iter().zip(0..).flat_map(move |(stack, bucket): (_, u32)| {
                [bucket, bucket + 1].map(|end| (x(BUCKET * end), y(level.map_or(0.0, |level| stack[level]))))
            });
            corners.map(|(x, y)| format!("{x:.1},{y:.1} ")).collect::<Vec<_>>()
        };
        let outline: String =
            edge(Some(worker)).into_iter().chain(edge(worker.checked_sub(1)).into_iter().rev()).collect();
        writeln!(svg, r#"<polygon points="{outline}" fill="{colour}" opacity="0.85"/>"#)?;
        let key = LEFT + 120.0 * worker as f64;
        writeln!(
            svg,
            r#"<rect x="{key}" y="{}" width="14" height="14" rx="3" fill="{colour}"/>"#,
            BOTTOM + 46.0
        )?;
        text(svg, (key + 21.0, BOTTOM + 58.0), 15, FAINT, "", &format!("worker {worker}"));
    }
    Ok(())
}

/// The next of 1, 2, 5, 10, 20, ...
fn round_step(at_least: f64) -> usize {
    let steps = (0..).flat_map(|power| [1, 2, 5].map(|digit| digit * 10_usize.pow(power)));
    steps.into_iter().find(|&step| step as f64 >= at_least).expect("the steps never end")
}

fn thousands(number: u64) -> String {
    match number / 1000 {
        0 => number.to_string(),
        more => format!("{},{:03}", thousands(more), number % 1000),
    }
}
