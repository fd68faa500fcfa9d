// Words, numbers and elements. Whatever the cluster says goes into the page as text, never as markup.

export const byId = (id) => document.getElementById(id);

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

const grouped = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const compact = new Intl.NumberFormat("en", { notation: "compact" });
const twoDigits = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 });
const timeOfDay = new Intl.DateTimeFormat("en", { timeStyle: "medium", hourCycle: "h23" });

export const whole = grouped.format;
export const brief = compact.format;
export const clock = timeOfDay.format;
export const millis = (ms) => (ms < 1000 ? `${twoDigits.format(ms)} ms` : `${twoDigits.format(ms / 1000)} s`);

export function bytes(n) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const power = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(1, n)) / 10));
  const scaled = n / 1024 ** power;
  return `${scaled < 10 ? twoDigits.format(scaled) : whole(scaled)} ${units[power]}`;
}

export function duration(seconds) {
  if (seconds < 100) return `${seconds} s`;
  return seconds < 100 * 60 ? `${whole(seconds / 60)} min` : `${whole(seconds / 3600)} h`;
}

// sortable undoes a key's %XX, so that keys compare as the cluster compares them.
export const sortable = (key) => key.replace(/%(..)/g, (_, hex) => String.fromCharCode(parseInt(hex, 16)));

// shortKey drops the account and then the middle, until the key has at most that many characters.
export function shortKey(key, most) {
  const rest = key.length <= most ? key : key.slice(key.indexOf("/") + 1);
  const head = Math.floor(most / 3);
  return rest.length <= most ? rest : `${rest.slice(0, head)}…${rest.slice(head + 1 - most)}`;
}

// showTip puts lines beside the pointer, or hides the tip if there are none.
export function showTip(pointer, lines) {
  const tip = byId("tip");
  tip.hidden = !lines;
  if (!lines) return;
  tip.textContent = lines.filter(Boolean).join("\n");
  const place = (at, size, room) => `${Math.max(0, at + size + 24 > room ? at - size - 12 : at + 12)}px`;
  tip.style.left = place(pointer.clientX, tip.offsetWidth, innerWidth);
  tip.style.top = place(pointer.clientY, tip.offsetHeight, innerHeight);
}
