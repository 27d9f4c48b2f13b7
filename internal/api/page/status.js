// @ts-check
// Names come from users, so everything reaches the page as text nodes, never as markup.

/**
 * @typedef {{id: number, url: string, state: string, replicas: number, leaders: number, oracle: boolean,
 *   disk_free_bytes: number, read_p99_ms: number, baseline_p99_ms: number, export_bytes_per_s: number}} ClusterNode
 * @typedef {{nodes: ClusterNode[], ranges: number, under_replicated: number, snapshots: number,
 *   history_bytes: number, cache_bytes: number}} Status
 * @typedef {{id: string, owner: string, table: string, format: string, state: string, reason?: string,
 *   bytes: number, sent_bytes: number, confirmed_bytes: number, bytes_per_s: number, held_bytes: number,
 *   storage_budget_bytes?: number, lease_left_s: number}} Export
 * @typedef {{at: number, live: number, baseline: number}} Sample
 */

const pollMs = 2000;
const chartMs = 5 * 60 * 1000;
const keyItem = "tidemark-key";

/** @type {Sample[]} */
let samples = [];

/** @param {string} id */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} tag @param {string} className @param {...(string | Node)} children */
function element(tag, className, ...children) {
  const e = document.createElement(tag);
  e.className = className;
  e.append(...children);
  return e;
}

/** @param {string} tag @param {Record<string, string | number>} attributes @param {string} [text] */
function shape(tag, attributes, text = "") {
  const e = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) e.setAttribute(name, String(value));
  e.textContent = text;
  return e;
}

/** @param {string} className @param {...(string | Node)} cells */
const row = (className, ...cells) => element("tr", className, ...cells.map((c) => element("td", "", c)));

/** @param {boolean} bad @param {string} text */
const flagged = (bad, text) => element("span", bad ? "bad" : "", text);

/** @param {number} n */
function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(n, 1)) / 3));
  return `${(n / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

/** @param {number} seconds */
function duration(seconds) {
  const s = Math.ceil(seconds);
  if (s < 120) return `${s} s`;
  return s < 7200 ? `${Math.round(s / 60)} min` : `${(s / 3600).toFixed(1)} h`;
}

class Refusal extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** @param {string} method @param {string} path */
async function call(method, path) {
  const response = await fetch(path, {
    method,
    headers: { Authorization: `Bearer ${sessionStorage.getItem(keyItem)}` },
    signal: AbortSignal.timeout(10_000),
  });
  const body = response.status === 204 ? null : await response.json();
  if (!response.ok) throw new Refusal(response.status, body.error.message);
  return body;
}

/** @param {unknown} error */
function showProblem(error) {
  byId("problem").hidden = !error;
  byId("problem").textContent = error instanceof Error ? error.message : "";
}

/** @param {Status} status */
function showStatus(status) {
  const up = status.nodes.filter((n) => n.state !== "down");
  /** @type {[string, string | Node][]} */
  const totals = [
    ["Nodes up", flagged(up.length < status.nodes.length, `${up.length} of ${status.nodes.length}`)],
    ["Ranges", `${status.ranges}`],
    ["Under-replicated", flagged(status.under_replicated > 0, `${status.under_replicated}`)],
    ["Pinned instants", `${status.snapshots}`],
    ["Old versions", bytes(status.history_bytes)],
    ["Cache", bytes(status.cache_bytes)],
  ];
  byId("totals").replaceChildren(...totals.map(([name, value]) =>
    element("div", "", element("dt", "", name), element("dd", "", value))));
  byId("nodes").replaceChildren(...status.nodes.map((n) => row("",
    `${n.id}`, n.url, flagged(n.state === "down", n.oracle ? `${n.state}, oracle` : n.state), `${n.replicas}`, `${n.leaders}`,
    `${n.read_p99_ms.toFixed(2)} ms`, `${bytes(n.export_bytes_per_s)}/s`, bytes(n.disk_free_bytes))));

  const slowest = up.toSorted((a, b) => b.read_p99_ms - a.read_p99_ms)[0];
  const now = performance.now();
  samples = samples.filter((s) => now - s.at < chartMs);
  if (slowest) samples.push({ at: now, live: slowest.read_p99_ms, baseline: slowest.baseline_p99_ms });
  showChart(now);
}

/** @param {number} now */
function showChart(now) {
  const [left, right, top, bottom] = [60, 995, 10, 150];
  const highest = 1.1 * Math.max(0.1, ...samples.flatMap((s) => [s.live, 1.5 * s.baseline]));
  const span = Math.max(30_000, now - (samples[0]?.at ?? now));
  const y = (/** @type {number} */ ms) => bottom - (ms / highest) * (bottom - top);
  /** @param {string} name @param {(s: Sample) => number} value */
  const series = (name, value) => shape("polyline", {
    class: name,
    points: samples.map((s) => `${right - ((now - s.at) / span) * (right - left)},${y(value(s))}`).join(" "),
  });
  byId("chart").replaceChildren(
    ...[0, highest / 2, highest].flatMap((ms) => [
      shape("line", { x1: left, x2: right, y1: y(ms), y2: y(ms) }),
      shape("text", { x: 0, y: y(ms) + 4 }, `${ms.toFixed(2)} ms`),
    ]),
    shape("text", { x: left, y: bottom + 16 }, `${duration(span / 1000)} ago`),
    shape("text", { x: right, y: bottom + 16, "text-anchor": "end" }, "now"),
    series("limit", (s) => 1.5 * s.baseline),
    series("baseline", (s) => s.baseline),
    series("live", (s) => s.live),
  );
}

/** @param {Export} e */
function exportRow(e) {
  const names = [e.id, e.owner, `${e.table}.${e.format}`];
  if (e.state !== "active") {
    return row("ended", ...names, "", "", "", "", "", e.state === "expired" ? `expired (${e.reason})` : e.state, "");
  }
  // Bytes sent include repeats, so they are only an estimate of progress.
  const done = Math.min(e.bytes, Math.max(e.sent_bytes, e.confirmed_bytes));
  const secondsLeft = e.bytes_per_s > 0 ? (e.bytes - done) / e.bytes_per_s : null;
  const late = secondsLeft !== null && secondsLeft > e.lease_left_s;
  const bar = Object.assign(document.createElement("progress"), { value: e.bytes ? done / e.bytes : 1 });
  const cancel = element("button", "", "Cancel");
  cancel.onclick = () => {
    if (confirm(`End the export of ${e.table} by ${e.owner}? Its download cannot be resumed.`)) {
      call("DELETE", `v1/exports/${encodeURIComponent(e.id)}`).then(refresh, showProblem);
    }
  };
  return row("", ...names,
    element("span", "", bar, `${bytes(done)} of ${bytes(e.bytes)}`),
    `${bytes(e.bytes_per_s)}/s`,
    secondsLeft === null ? "–" : duration(secondsLeft),
    duration(e.lease_left_s),
    bytes(e.held_bytes) + (e.storage_budget_bytes ? ` of ${bytes(e.storage_budget_bytes)}` : ""),
    flagged(late, late ? "will miss its lease" : "active"),
    cancel);
}

/** @returns {Promise<Export[] | null>} null for a monitor's key, which may not list exports */
async function listExports() {
  try {
    return (await call("GET", "v1/exports")).exports;
  } catch (error) {
    if (error instanceof Refusal && error.status === 403) return null;
    throw error;
  }
}

/** @param {Export[] | null} exports */
function showExports(exports) {
  byId("exports-section").hidden = !exports;
  const activeFirst = exports?.toSorted((a, b) => Number(b.state === "active") - Number(a.state === "active")) ?? [];
  byId("exports").replaceChildren(...activeFirst.map(exportRow));
}

/** @param {string | null} key */
function useKey(key) {
  if (key) sessionStorage.setItem(keyItem, key);
  else sessionStorage.removeItem(keyItem);
  byId("sign-in").hidden = Boolean(key);
  byId("sign-out").hidden = byId("status").hidden = !key;
}

async function refresh() {
  if (!sessionStorage.getItem(keyItem)) return;
  try {
    showStatus(await call("GET", "v1/status"));
    showExports(await listExports());
    showProblem(null);
  } catch (error) {
    if (error instanceof Refusal && [401, 403].includes(error.status)) useKey(null);
    showProblem(error);
  }
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (byId("key"));
  useKey(input.value.trim());
  input.value = "";
  refresh();
};
byId("sign-out").onclick = () => useKey(null);

useKey(sessionStorage.getItem(keyItem));
(async function poll() {
  await refresh();
  setTimeout(poll, pollMs);
})();
