// Fetches state.json once a second and redraws everything. Text from the cluster only ever becomes text nodes.
"use strict";

const REFRESH_MS = 1000;
const SHORTEST_CHART_MS = 60_000;
// Beyond this many, nodes and homes shrink to squares.
const MAX_TILES = 48;

const byId = (id) => document.getElementById(id);
const clock = (unixMs) => new Date(unixMs).toLocaleTimeString("en-GB");
const whole = (number) => Math.round(number).toLocaleString("en");
const brief = (number) => number.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });

function bytes(count) {
  const power = Math.min(4, Math.floor(Math.log2(count || 1) / 10));
  return `${+(count / 1024 ** power).toFixed(1)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

function fill(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}
const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function drawBanner(state, detail, tone) {
  byId("banner").className = tone;
  byId("state").textContent = state;
  byId("verdict").textContent = detail;
  document.title = `Holdfast: ${state.toLowerCase()}`;
}

function drawFigures({ status, samples }) {
  const last = samples.at(-1) ?? {};
  const latency = (ms) => (ms == null ? ["–", ""] : [brief(ms), "ms"]);
  const open = status.computes.reduce((sum, compute) => sum + (compute.open_sections ?? 0), 0);
  const figures = [
    ["Sections a second", whole(last.sections_per_s ?? 0), ""],
    ["Latency, p50", ...latency(last.p50_ms)],
    ["Latency, p99", ...latency(last.p99_ms)],
    ["Nodes up", whole(status.nodes.filter((node) => node.state == "up").length), `of ${whole(status.nodes.length)}`],
    ["Compute nodes", whole(status.computes.length), `${whole(open)} open sections`],
    ["Space used", bytes(status.used_bytes), `of ${bytes(status.space_bytes)}`],
  ];
  const figure = ([name, value, note]) =>
    html("div", {}, html("dt", {}, name), html("dd", {}, value, html("small", {}, note)));
  byId("figures").replaceChildren(...figures.map(figure));
}

// Four steps of a round size that cover the highest value.
function linearScale(values) {
  const rough = Math.max(4, ...values) / 4;
  const unit = 10 ** Math.floor(Math.log10(rough));
  const step = unit * [1, 2, 2.5, 5, 10].find((factor) => factor * unit >= rough);
  return { ticks: [0, 1, 2, 3, 4].map((n) => n * step), place: (value) => value / (4 * step) };
}

// Whole decades, so that one stall does not flatten the rest.
function logScale(values) {
  const low = Math.floor(Math.log10(Math.min(1, ...values)));
  const high = Math.ceil(Math.log10(Math.max(100, ...values)));
  const ticks = Array.from({ length: high - low + 1 }, (_, n) => 10 ** (low + n));
  return { ticks, place: (value) => (Math.log10(value) - low) / (high - low) };
}

function drawChart(id, { samples, timeline }, fields, makeScale) {
  const chart = byId(id);
  const [left, right, top, bottom] = [42, chart.clientWidth - 4, 8, chart.clientHeight - 20];
  const start = samples[0]?.unix_ms ?? Date.now();
  const span = Math.max(SHORTEST_CHART_MS, (samples.at(-1)?.unix_ms ?? 0) - start);
  const scale = makeScale(samples.flatMap((sample) => fields.map((field) => sample[field] ?? [])).flat());
  const x = (unixMs) => left + ((unixMs - start) / span) * (right - left);
  const y = (value) => bottom - scale.place(value) * (bottom - top);

  const grid = scale.ticks.flatMap((tick) => [
    svg("line", { x1: left, x2: right, y1: y(tick), y2: y(tick) }),
    svg("text", { x: left - 8, y: y(tick) + 4, "text-anchor": "end" }, brief(tick)),
  ]);
  const times = ["start", "middle", "end"].map((anchor, n) => {
    const at = start + (span * n) / 2;
    return svg("text", { x: x(at), y: bottom + 17, "text-anchor": anchor }, clock(at));
  });
  const marks = timeline.events
    .filter((event) => event.kind != "change" && event.unix_ms >= start)
    .map((event) => svg("line", { class: event.kind, x1: x(event.unix_ms), x2: x(event.unix_ms), y1: top, y2: bottom }));
  const lines = fields.map((field, n) => {
    const steps = samples.map((sample, at) => {
      if (sample[field] == null) return "";
      const point = `${x(sample.unix_ms).toFixed(1)} ${y(sample[field]).toFixed(1)}`;
      return samples[at - 1]?.[field] == null ? `M${point}h0` : `L${point}`;
    });
    return svg("path", { class: ["first", "second"][n], d: steps.join("") });
  });
  chart.replaceChildren(...grid, ...times, ...marks, ...lines.reverse());
}

function drawTiles(id, tiles) {
  const dense = tiles.length > MAX_TILES;
  byId(id).classList.toggle("dense", dense);
  const draw = ({ name, state, hint, body }) =>
    html("div", { class: state, title: `${name}: ${hint}` }, ...(dense ? [] : [html("b", {}, name), ...body]));
  byId(id).replaceChildren(...tiles.map(draw));
}

function drawNodes({ status }) {
  const led = new Map();
  status.homes.forEach((home) => led.set(home.leader, (led.get(home.leader) ?? 0) + 1));
  drawTiles("nodes", status.nodes.map((node) => ({
    name: `node ${node.id}`,
    state: node.state == "up" && node.problem ? "degraded" : node.state,
    hint: `${node.address}, ${node.problem ?? "up"}`,
    body: [html("small", {}, node.state == "up" ? `leads ${led.get(node.id) ?? 0}` : "down")],
  })));
}

function drawHomes({ status, home_rates }) {
  const tile = (name, group, note) => {
    const dot = (node) => {
      const tone = group.caught_up.includes(node) ? "up" : status.nodes[node]?.state == "up" ? "behind" : "down";
      return html("i", { class: `${tone} ${node == group.leader ? "leads" : ""}`, title: `node ${node}` });
    };
    const lead = group.leader != null ? `led by node ${group.leader}` : ["lost", "halted"].includes(group.state) ? group.state : "no leader";
    const hint = [lead, ...group.behind.map(({ node, progress }) => `node ${node} ${progress}`)].join("; ");
    const body = [...group.replicas.map(dot), html("small", {}, group.leader != null ? note : lead)];
    return { name, state: group.state, hint, body };
  };
  const homes = status.homes.map((home) => tile(`home ${home.id}`, home, `${brief(Math.round(home_rates[home.id]))}/s`));
  drawTiles("homes", [tile("root", status.root, `term ${status.root.term}`), ...homes]);
}

function drawTimeline({ timeline }) {
  const row = (event) => html("li", { class: event.kind }, html("time", {}, clock(event.unix_ms)), event.text);
  byId("timeline").replaceChildren(...timeline.events.map(row).reverse());
}

function drawTroubles({ troubles }) {
  const cells = ({ name, retries, slow, slowest_ms }) => [name, whole(retries), whole(slow), slow ? whole(slowest_ms) : "–"];
  const row = (trouble) => html("tr", {}, ...cells(trouble).map((text) => html("td", {}, text)));
  byId("named").hidden = troubles.length == 0;
  byId("troubles").replaceChildren(...troubles.map(row));
}

function draw(state) {
  const [word, detail] = state.verdict.split(/: (.*)/);
  drawBanner(word, detail[0].toUpperCase() + detail.slice(1), word.toLowerCase());
  drawFigures(state);
  drawChart("rate", state, ["sections_per_s", "retries_per_s"], linearScale);
  drawChart("latency", state, ["p50_ms", "p99_ms"], logScale);
  drawNodes(state);
  drawHomes(state);
  drawTimeline(state);
  drawTroubles(state);
}

async function refresh() {
  const state = await fetch("state.json" + location.search).then((response) => response.json()).catch(() => null);
  setTimeout(refresh, REFRESH_MS);
  if (state) draw(state);
  else drawBanner("NO DATA", "`holdfast watch` does not answer, or has a new link. What is shown is old.", "stale");
}

refresh();
