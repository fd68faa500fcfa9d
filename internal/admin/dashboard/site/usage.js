// Who uses the cluster, and why its slowest requests were slow.

import { patch, patchUnlessInUse } from "./patch.js";
import { showTable } from "./table.js";
import { byId, bytes, clock, duration, element, millis, orElse, rate, small, whole } from "./text.js";

const maxSlowest = 10;
const maxSilentNamed = 5;

const kinds = { blob: "container", table: "table", queue: "queue" };

// In the order in which a request usually meets them.
const stages = {
  client: "waiting for the client",
  admission: "waiting for the front-end's processors or memory",
  lookup: "waiting for the accounts, access rules or keys to be loaded",
  frontend: "at work in the front-end",
  retry: "waiting for the range to be served again",
  credit: "waiting for the owner to have capacity",
  network: "between the front-end and the owner",
  owner: "at the owner, or waiting for one that did not answer",
  log: "waiting for the log's replicas",
  disk: "waiting for disks",
};

// alarming stands out once it is a hundredth of the requests.
const alarming = (count, line) => (count > line.requests_per_second / 100 ? element("mark", {}, rate(count)) : rate(count));

const traffic = [
  ["Requests/s", (l) => rate(l.requests_per_second)],
  ["Denied/s", (l) => alarming(l.denied_per_second, l)],
  ["Other 4xx/s", (l) => rate(Math.max(0, l.refused_per_second - l.denied_per_second))],
  ["5xx/s", (l) => alarming(l.busy_per_second + l.failed_per_second, l)],
  ["p50", (l) => l.p50 && millis(l.p50)],
  ["p99", (l) => l.p99 && millis(l.p99)],
];

const ifRated = traffic.map(([heading, cell]) => [heading, (l) => !l.unrated && cell(l)]);
const moves = ["Bytes/s", (l) => bytes(l.bytes_per_second ?? 0)];
const resource = [["Name", (l) => [small(`${l.account}/`), l.resource], "text long"], ["Kind", (l) => kinds[l.service], "text"]];
const resourceKey = (l) => `${l.account}/${l.service}/${l.resource}`;

// Rows are weighed by whole blocks, so a smaller size means little.
const leastWeighed = 64 * 1024;
const weight = (n) => (n < leastWeighed ? `< ${bytes(leastWeighed)}` : bytes(n));
const holds = ["Holds", (l) => [l.stored_bytes === undefined ? "–" : weight(l.stored_bytes), l.quota_bytes && small(` of ${bytes(l.quota_bytes)}`)]];

let latest = {};

export function showUsage(usage) {
  latest = usage;
  const idle = "There have been no requests in the last minute.";
  showTable("accounts", [["Account", (l) => [l.account, l.full && element("mark", {}, "full")], "text"], holds, ...traffic, moves], usage.accounts, (l) => l.account, idle);
  showTable("resources", [
    ...resource, holds, ...ifRated,
    ["Messages", (l) => l.backlog && whole(l.backlog.messages)],
    ["Oldest", (l) => l.backlog?.messages && duration(l.backlog.oldest_seconds)],
  ], usage.resources, resourceKey, idle);
  showTable("largest", [...resource, holds], usage.largest?.resources, resourceKey, usage.largest ? "Nothing is stored." : "They have not been weighed yet.");
  byId("unweighed").textContent = usage.largest?.unweighed_ranges ? `· ${whole(usage.largest.unweighed_ranges)} of the ranges could not be weighed` : "";
  showTable("operations", [["Operation", (l) => l.operation, "text"], ...traffic], usage.operations, (l) => l.operation, idle);
  showTable("frontends", [["Node", (l) => l.node, "text"], ...traffic], usage.nodes, (l) => l.node, "No front-end has answered.");
  byId("unlisted").textContent = usage.unlisted_accounts ? `· ${whole(usage.unlisted_accounts)} quieter ones are not listed` : "";
  showSlowest();
  showGaps(usage);
}

// showGaps says what the tables lack.
export function showGaps({ error, silent, restarted }) {
  const named = (ids) => ids.slice(0, maxSilentNamed).join(", ") + (ids.length > maxSilentNamed ? ` and ${whole(ids.length - maxSilentNamed)} more` : "");
  const text = [
    error && `These tables cannot be brought up to date: ${error}.`,
    silent?.length && `The requests of ${named(silent)} are missing from these tables.`,
    restarted?.length && `${named(restarted)} started in the last minute, so any requests from before that are missing.`,
  ].filter(Boolean).join(" ");
  byId("gaps").hidden = !text;
  patch(byId("gaps"), [new Text(text)]);
}

function showSlowest() {
  const earlier = byId("slowest-span").value === "all" ? latest.slowest_earlier : null;
  const requests = [...(latest.slowest ?? []), ...(earlier ?? [])].sort((a, b) => b.ms - a.ms).slice(0, maxSlowest);
  patchUnlessInUse(byId("slowest"), orElse(requests.map(describeRequest), "There have been no requests in that time."));
}

// readable decodes the letters that are not ASCII, unless the path was cut short in one. Marks that could reorder the line stay encoded.
function readable(path) {
  return path.replace(/(%[89a-f][0-9a-f])+/gi, (encoded) => {
    try {
      return decodeURIComponent(encoded).replace(/\p{C}/gu, encodeURIComponent);
    } catch {
      return encoded;
    }
  });
}

function describeRequest(r) {
  const spent = Object.keys(stages).map((stage) => [stage, r.stages_ms[stage]]).filter(([, ms]) => ms > r.ms / 200);
  const [longest, longestMs] = spent.toSorted((a, b) => b[1] - a[1])[0] ?? [];
  const bar = element("span", { className: "stages", ariaHidden: true }, ...spent.map(([stage, ms]) => {
    const part = element("i", { className: stage });
    part.style.width = `${(100 * ms) / r.ms}%`;
    return part;
  }));
  const facts = [
    ...spent.map(([stage, ms]) => [stage, `${millis(ms)} ${stages[stage]}`]),
    ...(r.resource ? [[kinds[r.service] ?? "resource", r.resource]] : []),
    ["request", `${r.method} ${readable(r.path)}`], ["answer", `${r.status} ${r.code ?? ""}`], ["request ID", r.request_id], ["time", clock(Date.parse(r.time))],
    ["way", `from ${r.client} through ${r.frontend}${r.owner ? ` to ${r.owner}, for range ${r.range}` : ""}`],
  ];
  return element("details", { key: r.request_id },
    element("summary", {},
      element("b", {}, millis(r.ms)), bar, element("span", {}, longest && `${longest} ${whole((100 * longestMs) / r.ms)}%`),
      element("span", {}, r.operation, r.status >= 400 && element("mark", {}, `${r.status}`)),
      element("code", {}, readable(r.path)), small(r.owner ? `${r.frontend} → ${r.owner}` : r.frontend), element("time", {}, clock(Date.parse(r.time)))),
    element("dl", {}, ...facts.flatMap(([name, value]) => [element("dt", {}, name), element("dd", {}, value)])));
}

byId("stages").append(...Object.entries(stages).map(([stage, title]) => element("i", { className: stage, title }, stage)));
byId("slowest-span").addEventListener("change", () => {
  for (const opened of byId("slowest").querySelectorAll("details")) opened.open = false;
  showSlowest();
});
