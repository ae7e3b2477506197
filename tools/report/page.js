// Draws the digests (digest.cpp) into page.html, with Chart.js.
"use strict";

// Okabe and Ito's colours, which the colour-blind can tell apart.
const COLOURS = ["#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00", "#000000"];
const [BLUE, ORANGE, GREEN, , , RED] = COLOURS;
const GREY = "#cbd2d9";
const FLOOR_GREY = "#616e7c";  // The floor is no run, so it has none of their colours.
const US_IN_AN_HOUR = 3.6e9;
const STEP_CLOCK = "µs after the step's median arrival";

const find = (selector) => document.querySelector(selector);
const figure = (value, digits = 0) =>
  value.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits });
const count = (number, noun) => `${figure(number)} ${noun}${number === 1 ? "" : "s"}`;
const originOf = (run) => (run.summary.modelled ? "modelled" : "measured");
const axis = (text, more) => ({ type: "linear", title: { display: true, text }, ...more });
const line = (label, colour, data, more) => ({
  label, data, borderColor: colour, backgroundColor: colour, showLine: true, borderWidth: 2,
  pointRadius: 0, pointHitRadius: 4, ...more,
});

function draw(id, type, data, options) {
  Chart.getChart(id)?.destroy();
  new Chart(id, { type, data, options: { animation: false, maintainAspectRatio: false, ...options } });
}

function fillTable(selector, heads, rows) {
  const table = find(selector);
  table.replaceChildren();
  for (const cells of [heads, ...rows]) {
    const row = table.insertRow();
    for (const cell of cells) {
      row.appendChild(document.createElement(cells === heads ? "th" : "td")).textContent = cell;
    }
  }
}

// Offers a choice, and shows the first.
function offer(selector, names, show) {
  const select = find(selector);
  select.replaceChildren(...names.map((name) => new Option(name)));
  select.onchange = () => show(select.selectedIndex);
  select.onchange();
}

function markOrigin(section, runs) {
  const origins = [...new Set(runs.map(originOf))].sort();
  const badge = find(`${section} .origin`);
  badge.textContent = origins.join(" and ");
  badge.classList.toggle("modelled", origins.includes("modelled"));
}

// Returns whether the section has anything to draw.
function introduce(section, available, text, excuse) {
  find(`${section} .note`).textContent = available ? text : excuse;
  find(`${section} .body`).hidden = !available;
  return available;
}

// ---- All runs ----

// A run is named by its schedule and by whatever else tells it from the others.
function nameRuns(runs) {
  const traits = [(s) => s.workload, (s) => count(s.ranks, "rank"), (s) => s.order,
                  (s) => `${s.buffers} buffers`];
  const varies = (trait) => new Set(runs.map((run) => trait(run.summary))).size > 1;
  const names = runs.map((run) =>
    [run.summary.schedule, ...traits.filter(varies).map((trait) => trait(run.summary))].join(", ") +
    ` (${originOf(run)})`);
  runs.forEach((run, i) => {
    const unique = names.indexOf(names[i]) === names.lastIndexOf(names[i]);
    run.name = unique ? names[i] : `${run.file}: ${names[i]}`;
  });
}

const subjectOf = ({ summary }) =>
  `${summary.workload}, ${count(summary.ranks, "rank")} on ${count(summary.nodes, "node")}`;

// A bar for each run, and one for each different floor.
function hoursBars(runs) {
  const bar = (name, { summary }, stepUs, colour) => {
    const unavoidableUs = summary.mean_step_us - summary.exposed_us;
    const parts = [summary.compute_us, unavoidableUs - summary.compute_us, stepUs - unavoidableUs];
    return { name, stepUs, parts, colour };
  };
  const floors = new Map(runs.filter((run) => run.summary.floor_step_us)
    .map((run) => [`${subjectOf(run)} ${figure(run.summary.floor_step_us)}`, run]));
  const floorName = (run) => `floor${floors.size > 1 ? ` for ${run.name}` : " (modelled)"}`;
  return [
    ...runs.map((run) => bar(run.name, run, run.summary.mean_step_us, BLUE)),
    ...[...floors.values()].map((run) => bar(floorName(run), run, run.summary.floor_step_us, FLOOR_GREY)),
  ];
}

function showHours(runs, runSteps) {
  const hours = (us) => (us * runSteps) / US_IN_AN_HOUR;
  const isPartial = (run) => "left_out_share" in run.summary || "no_hours" in run.summary;
  const bars = hoursBars(runs.filter((run) => !isPartial(run)));
  find("#left-out").textContent = runs.filter(isPartial).map(({ name, summary }) =>
    "no_hours" in summary ? `${name} has no hours: ${summary.no_hours}.` :
    `${name} has no hours: its recording leaves out ${figure(100 * summary.left_out_share, 2)}% of the ` +
    "program's bytes, so one of its steps may be many of the program's.").join(" ");
  const part = (label, i, backgroundColor) =>
    ({ label, backgroundColor, data: bars.map((bar) => hours(bar.parts[i])) });
  find("#run-steps").textContent = figure(runSteps);
  find("#hours .chart").style.height = `${100 + 36 * bars.length}px`;
  draw("hours-chart", "bar", {
    labels: bars.map((bar) => `${bar.name}: ${figure(hours(bar.stepUs), 2)} h`),
    datasets: [part("computing", 0, GREY), part("the latest rank's lateness", 1, ORANGE),
               part("communication", 2, bars.map((bar) => bar.colour))],
  }, { indexAxis: "y", scales: { x: axis("hours", { stacked: true }), y: { stacked: true } } });

  fillTable("#runs", ["run", "hours", "steps timed", "mean µs", "p50 µs", "p99 µs", "exposed µs", "wrong"],
    runs.map(({ name, summary: s }) => [name, isPartial({ summary: s }) ? "" : figure(hours(s.mean_step_us), 2),
      ...[s.steps, s.mean_step_us, s.p50_step_us, s.p99_step_us, s.exposed_us, s.wrong]
        .map((value) => figure(value))]));
}

// At most a thousand points, and always the slowest step.
function cumulative(times) {
  const sorted = Float64Array.from(times).sort();
  const points = Math.min(sorted.length, 1000);
  return Array.from({ length: points + 1 }, (_, i) => {
    const steps = Math.round((i * sorted.length) / points);
    return { x: sorted[Math.max(steps - 1, 0)], y: (100 * steps) / sorted.length };
  });
}

function showStepTimes(runs) {
  const datasets = runs.map((run, i) =>
    line(run.name, COLOURS[i % COLOURS.length], cumulative(run.step_us), { stepped: true }));
  draw("steps-chart", "scatter", { datasets },
    { scales: { x: axis("step time, µs", { min: 0 }), y: axis("% of steps", { min: 0, max: 100 }) } });
}

// ---- One run ----

function showLateness(run) {
  const ranks = run.ranks.map(([node, last, mean, worst], rank) => ({ rank, node, last, mean, worst }));
  const dots = (label, colour, key) => line(label, colour,
    ranks.map((row) => ({ x: row.rank, y: row[key] })),
    { showLine: false, borderWidth: 0, pointRadius: ranks.length > 256 ? 2 : 4, clip: 6 });
  draw("late-chart", "scatter",
    { datasets: [dots("on average", BLUE, "mean"), dots("at worst", ORANGE, "worst")] },
    { scales: { x: axis("rank", { min: 0, max: ranks.length - 1, ticks: { precision: 0 } }),
                y: axis("late, µs", { min: 0 }) } });

  const steps = run.step_us.length;
  const latest = ranks.filter((row) => row.last > 0).sort((a, b) => b.last - a.last || b.mean - a.mean);
  fillTable("#latecomers",
    [`most often last, of ${count(latest.length, "rank")} that ever were`, "node", "times last",
     "% of steps", "mean late µs", "worst late µs"],
    latest.slice(0, 8).map((row) => [`rank ${row.rank}`, row.node, figure(row.last),
      figure((100 * row.last) / steps, 1), figure(row.mean, 1), figure(row.worst, 1)]));
}

// The three ranks that are most often last have colours of their own.
function showHistory({ late_steps: steps, ranks, summary }) {
  const stride = Math.ceil(steps.length / 2000);
  const points = [];
  steps.forEach(([rank, y], x) => {
    const place = Math.floor(x / stride);
    if (!(points[place]?.y >= y)) points[place] = { x, y, rank };
  });
  const named = [...new Set(points.map((point) => point.rank))]
    .sort((a, b) => ranks[b][1] - ranks[a][1]).slice(0, 3);
  const dots = (label, colour, chosen) =>
    line(label, colour, points.filter(chosen), { showLine: false, borderWidth: 0, pointRadius: 3, clip: 6 });
  const datasets = [
    ...named.map((rank, i) => dots(`rank ${rank}`, COLOURS[i], (point) => point.rank === rank)),
    dots("other ranks", FLOOR_GREY, (point) => !named.includes(point.rank)),
  ].filter((set) => set.data.length > 0);
  const label = ({ raw }) => `step ${raw.x}: rank ${raw.rank}, ${figure(raw.y, 1)} µs`;
  draw("history-chart", "scatter", { datasets }, {
    scales: { x: axis("step", { min: 0, ticks: { precision: 0 } }), y: axis("late, µs", { min: 0 }) },
    plugins: { tooltip: { callbacks: { label } } },
  });
  find("#history .note").textContent = !summary.recording ? "" :
    "A recording knows how long each rank computed from one main allreduce to the next, and nothing of " +
    "the time in the library. Ranks are numbered node by node." +
    (summary.no_hours ? ` Its steps are in doubt: ${summary.no_hours}.` : "");
}

function showRelief({ relieved }) {
  introduce("#relief", relieved.length > 0,
    "Other nodes did a part of these nodes' work. Each operation names one of them at most.",
    "No node had its work done by others.");
  fillTable("#relieved", ["node", "why", "operations", "times as slow as the others"],
    relieved.slice(0, 8).map(([node, reason, operations, slowdown]) =>
      [`node ${node}`, reason, figure(operations), slowdown > 0 ? figure(slowdown, 1) : ""]));
}

// A message is *inward* if it holds some ranks' inputs. Nodes are laid out depth first along the
// inward messages, so that each subtree is one band, whatever the nodes' numbers.
function layOut(edges) {
  const parents = new Map(edges.filter((edge) => edge.ranks > 0).map((edge) => [edge.from, edge.to]));
  const nodes = [...new Set(edges.flatMap((edge) => [edge.from, edge.to]))].sort((a, b) => a - b);
  const children = new Map(nodes.map((node) => [node, []]));
  for (const node of nodes) children.get(parents.get(node))?.push(node);
  const rows = new Map();
  const place = (node) => {
    if (rows.has(node)) return;
    rows.set(node, rows.size);
    children.get(node).forEach(place);
  };
  nodes.filter((node) => !parents.has(node)).forEach(place);
  nodes.forEach(place); // A root that once handed a sum to another node has a parent too.
  return rows;
}

// The messages that carry the late node's input: from each node, the next to leave once it is there.
function lateWay(inward, step) {
  const way = new Set();
  for (let [node, time] = [step.late_node, step.last_arrival_us]; ; ) {
    const next = inward.find((edge) => edge.from === node && edge.sent >= time && !way.has(edge));
    if (!next) return way;
    way.add(next);
    [node, time] = [next.to, next.received];
  }
}

function showTree(step, tree) {
  const edges = tree.edges.map(([topic, from, to, ranks, sent, received]) =>
    ({ topic, from, to, ranks, sent, received }));
  const rows = layOut(edges);
  const nodes = [...rows.keys()];
  const inward = edges.filter((edge) => edge.ranks > 0);
  const late = lateWay(inward, step);
  const borderWidth = rows.size > 128 ? 0.6 : 1.2;
  const strokes = (label, colour, chosen, more) => line(label, colour, chosen.flatMap((edge) => [
    { x: edge.sent, y: rows.get(edge.from), edge }, { x: edge.received, y: rows.get(edge.to), edge },
    { x: NaN, y: NaN },
  ]), { borderWidth, ...more });
  const datasets = [
    line("the late node arrives", "#000",
      [-1, rows.get(step.late_node) ?? -1, rows.size].map((y) => ({ x: step.last_arrival_us, y })),
      { borderDash: [4, 4], borderWidth: 1, pointRadius: [0, 5, 0] }),
    strokes("the late node's input", RED, [...late], { borderWidth: 3, pointRadius: 3 }),
    strokes("other inputs and sums", BLUE, inward.filter((edge) => !late.has(edge))),
    strokes("results", "#8fd0bd", find("#results").checked ? edges.filter((edge) => !edge.ranks) : []),
  ];
  const label = ({ raw: { edge } }) => !edge ? `node ${step.late_node} arrives` :
    `${edge.topic}${edge.ranks ? ` of ${count(edge.ranks, "rank")}` : ""}, node ${edge.from} to ${edge.to}`;
  const ticks = { precision: 0, callback: (row) => nodes[row] ?? "" };
  draw("tree-chart", "scatter", { datasets }, {
    scales: { x: axis(STEP_CLOCK),
              y: axis("node, in the order of the tree", { reverse: true, min: -1, max: rows.size, ticks }) },
    plugins: { tooltip: { callbacks: { label } } },
  });
}

function showTrees({ step }) {
  const text = step && `In step ${step.number}, rank ${step.last_rank} on node ${step.late_node} came ` +
    `last, ${figure(step.last_arrival_us)} µs late, and all had their results ` +
    `${figure(step.end_us - step.last_arrival_us)} µs after that. A line is one message, from its ` +
    "sender when it left to its receiver when it arrived.";
  const excuse = "This record has no messages. A real run needs LATECOMER_PATHS and more than one node.";
  if (!introduce("#tree", step?.trees.length > 0, text, excuse)) return;
  offer("#piece", step.trees.map((tree) => tree.name), (i) => showTree(step, step.trees[i]));
  find("#results").onchange = find("#piece").onchange;
}

function showLink(samples) {
  const series = (value) => samples.map((sample) => ({ x: sample.at, y: value(sample) }));
  const burst = () => line("other traffic", "#e69f0033", series((sample) => 100 * sample.burst),
    { yAxisID: "share", stepped: true, fill: true, borderWidth: 0 });
  // Axes of one width keep the two charts' times above each other.
  const scales = (text) => ({ scales: {
    x: axis(STEP_CLOCK, { min: samples[0].at, max: samples.at(-1).at, ticks: { includeBounds: false } }),
    y: axis(text, { min: 0, afterFit: (scale) => { scale.width = 70; } }),
    share: axis("% of the link", { position: "right", min: 0, max: 100, grid: { display: false } }),
  } });
  draw("queue-chart", "scatter",
    { datasets: [line("wait in the switch", RED, series((sample) => sample.queue)), burst()] },
    scales("µs"));
  const window = line("the limit on that backlog", BLUE,
    series((sample) => sample.window / 1024 || NaN), { stepped: true });
  const backlog = line("waiting in the node's own card", GREEN, series((sample) => sample.backlog / 1024));
  const paced = samples.some((sample) => sample.window > 0);
  draw("pace-chart", "scatter", { datasets: [backlog, ...(paced ? [window] : []), burst()] }, scales("KiB"));
}

function showLinks({ step }) {
  const byNode = new Map();
  for (const [node, at, queue, burst, backlog, window] of step?.links ?? []) {
    if (!byNode.has(node)) byNode.set(node, []);
    byNode.get(node).push({ at, queue, burst, backlog, window });
  }
  const inBurst = (node) => byNode.get(node).some((sample) => sample.burst > 0);
  const nodes = [...byNode.keys()].sort((a, b) => inBurst(b) - inBurst(a));
  const text = `The links whose switch ports queued most in step ${step?.number}, and the late node's.`;
  const excuse = "This record has no links: only the simulator can see inside a switch.";
  if (!introduce("#link", nodes.length > 0, text, excuse)) return;
  const name = (node) => `node ${node}${inBurst(node) ? ", which met a burst" : ""}` +
    (node === step.late_node ? ", the late one" : "");
  offer("#node", nodes.map(name), (i) => showLink(byNode.get(nodes[i])));
}

function showRun(run) {
  for (const section of ["#late", "#history", "#relief", "#tree", "#link"]) markOrigin(section, [run]);
  for (const section of ["#relief", "#tree", "#link"]) find(section).hidden = Boolean(run.summary.recording);
  showLateness(run);
  showHistory(run);
  showRelief(run);
  showTrees(run);
  showLinks(run);
}

function showReport({ runs, run_steps: runSteps }) {
  Chart.defaults.font.size = 13;
  Chart.defaults.color = "#3e4c59";
  Chart.defaults.plugins.legend.labels.boxWidth = 14;
  nameRuns(runs);
  const modelled = runs.some((run) => run.summary.modelled);
  find("#subject").textContent = `Workload ${[...new Set(runs.map(subjectOf))].join("; ")}.` +
    (modelled ? " Modelled figures come from the simulator, and were not measured on any machine." : "");
  find("#wrong").textContent = runs.filter(({ summary }) => summary.wrong > 0 || summary.error)
    .map(({ name, summary }) => `${name}: ${summary.error ?? count(summary.wrong, "wrong result")}.`).join(" ");
  const timed = runs.filter((run) => !run.summary.recording);
  for (const section of ["#hours", "#steps"]) {
    markOrigin(section, timed);
    find(section).hidden = timed.length === 0;
  }
  showHours(timed, runSteps);
  showStepTimes(timed);
  offer("#run", runs.map((run) => run.name), (i) => showRun(runs[i]));
}
