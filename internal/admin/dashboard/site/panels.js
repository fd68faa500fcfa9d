// The overview's figures and lists.

import { totalRate } from "./charts.js";
import { patch, patchUnlessInUse } from "./patch.js";
import { inService } from "./racks.js";
import { showTable } from "./table.js";
import { brief, byId, bytes, clock, duration, element, millis, orElse, rate, shorten, small, whole } from "./text.js";

const maxEventsShown = 100;

// Of a longer key the middle is left out, until it has the focus. What is shown always includes the account.
const maxKeyChars = 100;

const keyText = (key) => element("code", { title: key, ...(key.length > maxKeyChars && { tabIndex: 0 }) }, shorten(key, maxKeyChars));

export function showFigures(overview, traffic) {
  const nodes = inService(overview);
  const unready = nodes.filter((n) => n.state === "unready").length; // A new leader may not have checked them yet.
  const backup = overview.last_backup;
  const figures = [
    ["Requests a second", traffic && whole(totalRate(traffic)), traffic && `${bytes(traffic.bytes_per_second)}/s`],
    ["Slowest 1%", traffic?.p99 && millis(traffic.p99), traffic?.p50 && `median ${millis(traffic.p50)}`],
    ["Errors a second", traffic && rate(traffic.errors_per_second), traffic?.errors_per_second ? `${rate(traffic.busy_per_second)} turned away` : "5xx"],
    ["Denied a second", traffic && rate(traffic.denied_per_second ?? 0), "401 or 403"],
    ["Nodes up", whole(nodes.filter((n) => n.state === "up").length), `of ${whole(nodes.length)}${unready ? `; ${whole(unready)} more answer` : ""}`],
    ["Ranges", whole(overview.ranges), overview.balancing ? "balancer on" : "balancer off"],
    ["Room for data", bytes(overview.space.room_bytes), `${bytes(overview.space.used_bytes)} of disk in use`],
    ["Last good backup", backup ? duration(Math.max(0, overview.time - Date.parse(backup.began)) / 1000) : "None", backup ? "ago" : "on record"],
  ];
  const hard = overview.space.hard_disks;
  if (hard) figures.push(["Room on hard disks", bytes(hard.room_bytes), `${bytes(hard.used_bytes)} of them in use`]);
  const { code, coded_bytes: coded } = overview.erasure ?? {};
  if (code || coded) figures.push(["Erasure coded", bytes(coded), code]);
  const [behind] = [...overview.sites ?? []].sort((a, b) => b.lag_seconds - a.lag_seconds);
  if (behind) figures.push(["Second site's lag", behind.role !== "secondary" && `${behind.lag_seconds.toFixed(1)} s`, `${behind.account} is ${behind.role} here`]);
  patch(byId("figures"), figures.map(([name, value, aside]) => element("div", {}, element("dt", {}, name), element("dd", {}, value || "–", small(aside || "")))));
  byId("about").textContent = `led by ${overview.leader} · as of ${clock(overview.time)}`;
}

export function showHotKeys(overview) {
  const keys = (overview.hot_keys ?? []).filter((k) => k.requests_per_second >= 1).sort((a, b) => b.requests_per_second - a.requests_per_second);
  const items = keys.map((k) => element("li", { key: k.key },
    keyText(k.key), small(k.owner), element("b", {}, `${brief(Math.round(k.requests_per_second))}/s`),
    element("progress", { value: k.requests_per_second / keys[0].requests_per_second, ariaHidden: true })));
  patchUnlessInUse(byId("keys"), orElse(items, "No key stands out."));
}

export function showRanges(overview) {
  const bound = (key, open) => (key ? keyText(key) : small(open));
  showTable("ranges", [
    ["Range", (r) => [r.id, r.state !== "serving" && element("mark", {}, r.state)], "text"],
    ["Owner", (r) => r.owner, "text"],
    ["Requests/s", (r) => rate(r.requests_per_second)],
    ["Holds", (r) => (r.size_unknown ? "unknown" : bytes(r.row_bytes + r.blob_bytes))],
    ["From", (r) => bound(r.start, "the first key"), "text long"],
    ["Up to", (r) => bound(r.end, "the end"), "text long"],
  ], overview.busiest_ranges, (r) => r.id, "No range is known.");
}

export function showEvents(events) {
  const items = events.slice(-maxEventsShown).reverse().map((e) => element("li", { key: `${e.time} ${e.text}`, className: e.kind },
    element("span", {}, e.text, small(e.reason ?? "")), element("time", {}, clock(e.time))));
  patchUnlessInUse(byId("events"), orElse(items, "Nothing has happened since this leader took over."));
}
