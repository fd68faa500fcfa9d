// Asks for an overview every two seconds while the page can be seen. The page keeps
// the frames and events that it has been sent, so a change of leader costs it none.

import { drawLatency, drawRates } from "./charts.js";
import { drawHeatMap } from "./heatmap.js";
import { showEvents, showFigures, showHotKeys, showRacks, showRepair, showVerdict } from "./panels.js";

const intervalMs = 2000;
const timeoutMs = 8000;
const keptMs = 10 * 60_000;
const maxEvents = 500;

let frames = [];
let events = [];

async function ask() {
  // Built from its parts, since fetch refuses an address that has inherited a password.
  const url = new URL(`api/overview?after=${frames.at(-1)?.time ?? 0}`, location.origin + location.pathname);
  try {
    return await (await fetch(url, { signal: AbortSignal.timeout(timeoutMs) })).json();
  } catch {
    const summary = `${location.host} does not answer. Every other node's admin port shows this page too.`;
    return { verdict: { level: "unknown", summary, causes: [] } };
  }
}

function remember(overview) {
  // A new leader's clock may be behind the last one's.
  frames = [...frames, ...(overview.frames ?? [])].filter((f) => overview.time - keptMs < f.time && f.time <= overview.time);
  const distinct = new Map([...events, ...(overview.events ?? [])].map((e) => [`${e.time} ${e.text}`, e]));
  events = [...distinct.values()].sort((a, b) => a.time - b.time).slice(-maxEvents);
}

function drawCharts() {
  if (frames.length === 0) return;
  drawHeatMap(frames, events);
  drawRates(frames);
  drawLatency(frames);
}

async function refresh() {
  const overview = await ask();
  showVerdict(overview.verdict);
  document.body.classList.toggle("stale", !overview.nodes);
  if (!overview.nodes) return;
  remember(overview);
  showRepair(overview);
  showFigures(overview, frames.at(-1)?.traffic);
  showRacks(overview);
  showHotKeys(overview);
  showEvents(events);
  drawCharts();
}

async function watch() {
  try {
    if (!document.hidden) await refresh();
  } finally {
    setTimeout(watch, intervalMs);
  }
}

addEventListener("resize", drawCharts);
watch();
