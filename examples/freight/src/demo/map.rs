//! The map in the demo's picture: every road, faintly, and each truck's route along them.

use std::fmt::Write;

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};

use crate::model::Truck;
use crate::roads::{Graph, Point};
use crate::search::Searcher;
use crate::verify::Snapshot;

/// The roads are too many for SVG lines, so they are an image with this many pixels to a unit.
const SHARPNESS: f64 = 1.5;
/// A route's line leaves out points that are nearer than this to the last.
const MIN_STEP: f64 = 1.2;
const ROUTE_COLOURS: [&str; 8] =
    ["#ffb454", "#59c2ff", "#7fd962", "#f07178", "#d2a6ff", "#5ce1d0", "#ffe26a", "#ff8fd0"];

pub struct Map<'a> {
    pub graph: &'a Graph,
    pub points: &'a [Point],
    pub snapshot: &'a Snapshot,
}

type Place = (f64, f64);

impl Map<'_> {
    /// SVG elements that fill `width` by `height` from the origin.
    pub fn draw(&self, width: f64, height: f64) -> Result<String> {
        let places = self.fit(width, height);
        let image = BASE64_STANDARD.encode(self.road_image(&places, width, height)?);
        let mut svg =
            format!(r#"<image width="{width}" height="{height}" href="data:image/png;base64,{image}"/>"#);
        svg += r#"<g fill="none" stroke-width="1.1" stroke-linejoin="round" stroke-linecap="round">"#;
        let mut searcher = Searcher::new(places.len());
        for (truck, colour) in self.snapshot.trucks.iter().zip(ROUTE_COLOURS.iter().cycle()) {
            let stops = self.stops_of(truck);
            let mut line = vec![places[truck.yard_node as usize]];
            for leg in stops.windows(2) {
                if searcher.shortest(self.graph, leg[0], leg[1])?.is_some() {
                    let way = searcher.way_to(leg[1]).into_iter();
                    line.extend(way.map(|arc| places[self.graph.arcs[arc as usize].to as usize]));
                }
            }
            line.dedup_by(|next, kept| (next.0 - kept.0).hypot(next.1 - kept.1) < MIN_STEP);
            let line: String = line.iter().map(|(x, y)| format!("{x:.1},{y:.1} ")).collect();
            let dot =
                |&node: &u32| format!("M{:.1},{:.1}h0", places[node as usize].0, places[node as usize].1);
            let dots: String = stops.iter().map(dot).collect();
            writeln!(
                svg,
                r#"<g stroke="{colour}"><polyline points="{line}"/><path stroke-width="2.8" d="{dots}"/></g>"#
            )?;
        }
        Ok(svg + "</g>")
    }

    /// The nodes of the round trip, with the yard at both ends.
    fn stops_of(&self, truck: &Truck) -> Vec<u32> {
        let shipments = truck.visits().iter().filter_map(|visit| self.snapshot.stops.get(&visit.stop));
        let nodes =
            shipments.filter_map(|stop| self.snapshot.shipment(stop.shipment)).map(|shipment| shipment.node);
        [truck.yard_node].into_iter().chain(nodes).chain([truck.yard_node]).collect()
    }

    /// Each node's place in the picture, with north up.
    fn fit(&self, width: f64, height: f64) -> Vec<Place> {
        let bounds = |axis: fn(&Point) -> i32| {
            let values = self.points.iter().map(axis);
            (f64::from(values.clone().min().unwrap_or(0)), f64::from(values.max().unwrap_or(0)))
        };
        let ((west, east), (south, north)) = (bounds(|point| point.x), bounds(|point| point.y));
        let scale = (width / (east - west + 1.0)).min(height / (north - south + 1.0));
        let place =
            |point: &Point| ((f64::from(point.x) - west) * scale, (north - f64::from(point.y)) * scale);
        self.points.iter().map(place).collect()
    }

    /// A PNG whose pixels are the more opaque the more road crosses them.
    fn road_image(&self, places: &[Place], width: f64, height: f64) -> Result<Vec<u8>> {
        const SHADES: u8 = 6;
        let (columns, rows) = ((width * SHARPNESS) as usize, (height * SHARPNESS) as usize);
        let mut road = vec![0.0; columns * rows];
        for (node, from) in places.iter().enumerate() {
            for to in self.graph.arcs_from(node as u32).iter().map(|arc| places[arc.to as usize]) {
                let length = (to.0 - from.0).hypot(to.1 - from.1) * SHARPNESS;
                let steps = (2.0 * length).ceil().max(1.0);
                for share in (0..steps as u32).map(|step| (f64::from(step) + 0.5) / steps) {
                    let pixel = |from: f64, to: f64, limit: usize| {
                        (((from + (to - from) * share) * SHARPNESS) as usize).min(limit - 1)
                    };
                    road[pixel(from.1, to.1, rows) * columns + pixel(from.0, to.0, columns)] +=
                        length / steps;
                }
            }
        }
        let shades: Vec<u8> =
            road.into_iter().map(|length: f64| (length.ceil() as u8).min(SHADES - 1)).collect();
        let mut bytes = Vec::new();
        let mut encoder = png::Encoder::new(&mut bytes, columns as u32, rows as u32);
        encoder.set_color(png::ColorType::Indexed);
        encoder.set_palette([0x8b, 0xa3, 0xc7].repeat(SHADES.into()));
        encoder.set_trns((0..SHADES).map(|shade| shade * 22).collect::<Vec<u8>>());
        encoder.write_header()?.write_image_data(&shades)?;
        Ok(bytes)
    }
}
