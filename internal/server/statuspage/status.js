// @ts-check
// Names come from users, so everything reaches the page as text nodes, never as markup.

/**
 * @typedef {{id: number, url: string, role: string, zone: string, state: string, replicas: number, leaders: number, oracle: boolean,
 *   disk_free_bytes: number, disk_pressure: number, read_p99_ms: number, baseline_p99_ms: number,
 *   export_bytes_per_s: number, sync_p99_ms: number, ranges_behind: number, observer_lag_ms?: number, yielding?: string,
 *   release_version?: number, certificate_expires_at?: string}} ClusterNode
 * @typedef {{table?: string, ranges: number, waiting_for: number[], vouch: boolean, lost_state?: number[], went_back?: number[]}} Outage
 * @typedef {{name: string, state: "copying" | "following" | "stopped", lsn: string, lag_s: number, reason?: string}} Source
 * @typedef {{nodes: ClusterNode[], ranges: number, under_replicated: number, meta_under_replicated: boolean,
 *   unavailable: number, outages: Outage[], lost_rows?: string[], lost_outcomes?: string[], snapshots: number, history_bytes: number, cache_bytes: number,
 *   sources?: Source[], cluster_version: number, repair: {replicas: number, bytes: number, left_s?: number}}} Status
 * @typedef {{id: string, owner: string, table: string, format: string, state: string, reason?: string,
 *   bytes: number, sent_bytes: number, confirmed_bytes: number, bytes_per_s: number, held_bytes: number,
 *   storage_budget_bytes?: number, lease_left_s: number, limited_by?: string, progress?: number, verified?: boolean}} Export
 * @typedef {{export: string, owner: string, table: string, format: string, snapshot?: string, snapshot_time?: string, snapshot_ts: string,
 *   rows?: number, bytes?: number, sent_bytes: number, state: string, reason?: string, verified: boolean}} Delivery
 * @typedef {"delivered" | "pulling" | "missing" | "repeating" | "failed" | "not_begun"} CopyState
 * @typedef {{table: string, state: CopyState, reason?: string, exports: number, bytes?: number, sent_bytes: number}} TableCopy
 * @typedef {{partner: string, state: CopyState, tables: TableCopy[]}} PartnerCopy
 * @typedef {{schedule: string, snapshot: string, closes_at: string, live: boolean, partners: PartnerCopy[]}} ScheduleCopies
 * @typedef {{at: number, live: number, baseline: number, limit: number, traffic: number, afterGap: boolean}} Sample
 * @typedef {"live" | "baseline" | "limit" | "traffic"} Series
 * @typedef {{sent: number, rates: number[]}} Progress
 */

const pollMs = 2000;
const deliveriesPollMs = 6000; // there is a look-up for each partner
const silenceMs = 3000; // after which what the page shows is out of date
const chartMs = 5 * 60 * 1000;
const ratesAveraged = 10; // pieces are large, so a single poll's rate jumps about
const stillPolls = 3; // without a byte, after which a download has stopped; one answer may be too low
const endedShown = 5;
const certificateWarningMs = 14 * 24 * 3600 * 1000;
const sourceLagWarning = 60; // seconds, as in the alert
/** @type {Record<CopyState, "good" | "warn" | "bad" | "faint">} */
const copyTones = { delivered: "good", pulling: "warn", missing: "bad", repeating: "bad", failed: "bad", not_begun: "faint" };
const keyItem = "tidemark-key";

/** @type {Sample[]} */
let samples = [];
let deliveriesAt = -Infinity; // when they were last shown
let unanswered = false; // a poll has failed or been late since the last sample
/** @type {Map<string, Progress>} by export */
let progress = new Map();
/** @type {Map<string, HTMLElement>} by export. A row and its button outlive a poll, or a click that spans one would be lost. */
let rows = new Map();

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

/** @param {...(string | Node)} content */
const cell = (...content) => element("td", "", ...content);

/** @param {string} text */
const numberCell = (text) => element("td", "number", text);

/** @param {string} name @param {string} detail */
const nameCell = (name, detail) => element("td", "name", name, element("small", "", detail));

/** @param {"good" | "warn" | "bad" | "faint"} tone @param {string} text */
const badge = (tone, text) => element("span", `badge ${tone}`, text);

/** @param {number} ms */
const millis = (ms) => `${Number(ms.toPrecision(3))} ms`;

/** @param {number} n */
const perSecond = (n) => `${bytes(n)}/s`;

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
  if (response.status !== 204 && response.headers.get("Content-Type") !== "application/json") {
    throw new Error(`A proxy answered with status ${response.status}, in place of a node.`);
  }
  const body = response.status === 204 ? null : await response.json();
  if (!response.ok) throw new Refusal(response.status, body.error.message);
  return body;
}

/** @param {unknown} error */
function showProblem(error) {
  byId("status").classList.toggle("stale", Boolean(error));
  byId("problem").hidden = !error;
  byId("problem").textContent = error instanceof Error ? error.message : "";
  if (error instanceof Refusal && error.status === 503) {
    byId("problem").append(". The cluster may be down. 'tidemark status --secret-file FILE' says what it waits for, and what would end the wait.");
  }
}

/** Without the meta group a node can check no key, so it tells nothing more, and the last figures may all be false by now. */
function showCutOff() {
  byId("status").hidden = true;
  byId("health").hidden = byId("outages").hidden = false;
  byId("health").replaceChildren(badge("bad", "unavailable"));
  byId("outages").replaceChildren(element("li", "", "This node is out of touch with the meta group, so it serves no table."));
}

/** @param {Status} status */
function showStatus(status) {
  const up = status.nodes.filter((n) => n.state !== "down");
  const down = status.nodes.length - up.length;
  /** @type {[name: string, value: string, bad?: boolean][]} */
  const totals = [
    ["Nodes up", `${up.length} of ${status.nodes.length}`, down > 0],
    ["Ranges", `${status.ranges}`],
    ["Unavailable", `${status.unavailable}`, status.unavailable > 0],
    ["Under-replicated", status.meta_under_replicated ? `${status.under_replicated - 1} + meta` : `${status.under_replicated}`, status.under_replicated > 0],
    ["Pinned instants", `${status.snapshots}`],
    ["Old versions", bytes(status.history_bytes)],
    ["Export cache", bytes(status.cache_bytes)],
  ];
  const degraded = down > 0 || status.under_replicated > 0 || up.some((n) => n.disk_pressure > 0);
  const health = degraded ? badge("warn", "degraded") : badge("good", "healthy");
  byId("health").replaceChildren(status.unavailable > 0 ? badge("bad", "partly unavailable") : health);
  const losses = [
    ...(status.lost_rows ?? []).map((table) => `Some rows of the table ${table} are in a bad block on every replica`),
    ...(status.lost_outcomes ?? []).map((table) => `The table ${table} refuses transactions with an id, since a range of the rows that it has replaced is lost`),
  ].map((text) => element("li", "", `${text}: see 'tidemark ranges recover'.`));
  byId("outages").hidden = status.unavailable + losses.length === 0;
  byId("outages").replaceChildren(...status.outages.map(outageItem), ...losses);
  byId("totals").replaceChildren(...totals.map(([name, value, bad]) =>
    element("div", "", element("dt", "", name), element("dd", bad ? "bad" : "", value))));
  byId("upkeep").replaceChildren(...[...(status.sources ?? []).map(sourceBadge), ...upkeepBadges(status)].flatMap((b) => [b, " "]));
  byId("nodes").replaceChildren(...status.nodes.map(nodeRow));

  const slowest = up.toSorted((a, b) => b.read_p99_ms - a.read_p99_ms)[0];
  const [at, live, baseline] = [performance.now(), slowest?.read_p99_ms ?? 0, slowest?.baseline_p99_ms ?? 0];
  const traffic = up.reduce((sum, n) => sum + n.export_bytes_per_s, 0);
  samples = [...samples.filter((s) => at - s.at < chartMs), { at, live, baseline, limit: 1.5 * baseline, traffic, afterGap: unanswered }];
  unanswered = false;
  showChart("reads-chart", ["live", "baseline", "limit"], millis, 1);
  showChart("traffic-chart", ["traffic"], perSecond, 1e6);
}

/** Describes the zones, repair, the version and the certificates. @param {Status} status */
function upkeepBadges({ nodes, repair, cluster_version }) {
  const badges = [...new Set(nodes.map((n) => n.zone))].filter(Boolean).sort().map((zone) => {
    const all = nodes.filter((n) => n.zone === zone);
    const up = all.filter((n) => n.state !== "down").length;
    return badge(up === all.length ? "good" : up ? "warn" : "bad", `zone ${zone}: ${up} of ${all.length} up`);
  });
  if (repair.replicas) {
    const pace = repair.left_s ? `${duration(repair.left_s)} to go` : "none finished lately";
    badges.push(badge("warn", `repair: ${repair.replicas} replicas, ${bytes(repair.bytes)}, ${pace}`));
  }
  const upgraded = nodes.filter((n) => (n.release_version ?? 0) > cluster_version).length;
  const version = `cluster version ${cluster_version}`;
  badges.push(upgraded ? badge("warn", `${version}: ${upgraded} of ${nodes.length} nodes run a later release`) : badge("faint", version));
  const expires = nodes.flatMap((n) => n.certificate_expires_at ?? []).sort()[0];
  if (expires) badges.push(badge(Date.parse(expires) - Date.now() < certificateWarningMs ? "bad" : "faint", `certificates valid until ${expires.slice(0, 10)}`));
  return badges;
}

/** @param {Source} s */
function sourceBadge({ name, state, lsn, lag_s, reason }) {
  if (state === "copying") return badge("warn", `source ${name}: copying for ${duration(lag_s)}`);
  const where = lsn === "0/0" ? "before its copy was whole" : `at ${lsn}, ${duration(lag_s)} behind`;
  const shown = badge(state === "stopped" ? "bad" : lag_s > sourceLagWarning ? "warn" : "good", `source ${name}: ${state} ${where}`);
  return Object.assign(shown, { title: reason ?? "" });
}

/** @param {Outage} o */
function outageItem(o) {
  const ranges = `${o.ranges} ${o.ranges === 1 ? "range" : "ranges"} of the table ${o.table}`;
  if (o.went_back) {
    return element("li", "", `${ranges} cannot serve: the disks of nodes ${o.went_back.join(", ")} have gone back, so acknowledged writes may be missing. See 'tidemark status'.`);
  }
  const cause = o.waiting_for.length ? `waiting for ${o.waiting_for.length === 1 ? "node" : "nodes"} ${o.waiting_for.join(", ")}` : "no leader";
  const word = o.vouch ? ", or for 'tidemark nodes vouch' if no running node's disk was put back from an image" : "";
  const remedy = o.lost_state ? " A bad block has taken a saved state: see 'tidemark ranges recover'." : "";
  return element("li", "", `${ranges} cannot serve: ${cause}${word}.${remedy}`);
}

/** @param {ClusterNode} n */
function nodeRow(n) {
  const figures = [
    n.read_p99_ms ? millis(n.read_p99_ms) : "–", n.baseline_p99_ms ? millis(n.baseline_p99_ms) : "–",
    n.sync_p99_ms ? millis(n.sync_p99_ms) : "–",
    n.ranges_behind ? `${n.ranges_behind} ranges` : n.observer_lag_ms ? millis(n.observer_lag_ms) : "–",
    perSecond(n.export_bytes_per_s), bytes(n.disk_free_bytes),
  ];
  const state = badge(n.state === "up" ? "good" : n.state === "down" ? "bad" : "warn", n.state);
  const disk = n.disk_pressure > 0 ? badge("bad", "disk low") : "";
  return element("tr", "",
    cell(`${n.id}`), cell(n.url), cell(n.zone ? `${n.role}, zone ${n.zone}` : n.role), cell(state, " ", n.oracle ? badge("faint", "oracle") : "", " ", disk, " ", n.yielding ? badge("warn", n.yielding) : ""),
    numberCell(`${n.replicas}`), numberCell(`${n.leaders}`), ...figures.map((text) => numberCell(n.state === "down" ? "–" : text)));
}

/**
 * @param {string} id
 * @param {Series[]} series the first is shaded
 * @param {(value: number) => string} label
 * @param {number} least the axis reaches at least this far
 */
function showChart(id, series, label, least) {
  const [left, right, top, bottom] = [72, 636, 8, 138];
  const peak = Math.max(least, ...samples.flatMap((s) => series.map((name) => s[name])));
  const step = 10 ** Math.floor(Math.log10(peak / 2));
  const highest = Math.ceil(peak / step) * step;
  const [first, last] = [samples[0].at, samples[samples.length - 1].at];
  const span = Math.max(30_000, last - first);
  const x = (/** @type {number} */ at) => right - ((last - at) / span) * (right - left);
  const y = (/** @type {number} */ value) => bottom - (value / highest) * (bottom - top);
  const points = (/** @type {Sample[]} */ run, /** @type {Series} */ name) => run.map((s) => `${x(s.at)},${y(s[name])}`).join(" ");
  byId(id).replaceChildren(
    ...[0, highest / 2, highest].flatMap((value) => [
      shape("line", { x1: left, x2: right, y1: y(value), y2: y(value) }),
      shape("text", { x: left - 8, y: y(value) + 4, "text-anchor": "end" }, label(value)),
    ]),
    shape("text", { x: left, y: bottom + 17 }, `${duration(span / 1000)} ago`),
    shape("text", { x: right, y: bottom + 17, "text-anchor": "end" }, "now"),
    ...unbrokenRuns().flatMap((run) => [
      shape("polygon", { class: series[0], points: `${x(run[0].at)},${bottom} ${points(run, series[0])} ${x(run[run.length - 1].at)},${bottom}` }),
      ...series.toReversed().map((name) => shape("polyline", { class: name, points: points(run, name) })),
    ]),
  );
}

/** Divides the samples wherever a poll went unanswered, since nothing is known of that time. @returns {Sample[][]} */
function unbrokenRuns() {
  /** @type {Sample[][]} */
  const runs = [];
  for (const [i, s] of samples.entries()) {
    if (i === 0 || s.afterGap) runs.push([]);
    runs[runs.length - 1].push(s);
  }
  return runs;
}

/**
 * Estimates how far a download has come. An answer has too low a count if the meta leader was slow to give its own.
 * @param {Export} e @param {Progress} [before] @returns {Progress}
 */
function advance(e, before = { sent: 0, rates: [] }) {
  return { sent: Math.max(before.sent, e.sent_bytes), rates: [...before.rates, e.bytes_per_s].slice(-ratesAveraged) };
}

/** @param {Export} e */
function newExportRow(e) {
  const cancel = element("button", "", "Cancel");
  cancel.onclick = () => {
    if (confirm(`End the export of ${e.table} by ${e.owner}? Its download cannot be resumed.`)) {
      call("DELETE", `v1/exports/${encodeURIComponent(e.id)}`).then(refresh, showProblem);
    }
  };
  return element("tr", "", cell(cancel));
}

/** @param {HTMLElement} row @param {Export} e */
function fillExportRow(row, e) {
  const known = progress.get(e.id);
  const [className, cells] = e.state === "preparing" ? preparingCells(e) : known ? activeCells(e, known) : endedCells(e);
  row.className = className;
  while (row.children.length > 1) row.children[0].remove();
  row.prepend(nameCell(e.owner, e.id), nameCell(e.table, e.format), ...cells);
  if (!known) row.querySelector("button")?.remove();
}

/** @param {Export} e @returns {[string, HTMLElement[]]} */
function endedCells(e) {
  const state = e.verified ? badge("good", "verified") : badge("warn", e.state === "expired" ? `expired (${e.reason})` : `${e.state}, not verified`);
  return ["ended", [Object.assign(cell(e.bytes === undefined ? "ended while it was preparing" : `ended; its file had ${bytes(e.bytes)}`), { colSpan: 5 }), cell(state)]];
}

/** @param {Export} e @returns {[string, HTMLElement[]]} */
function preparingCells(e) {
  const bar = Object.assign(document.createElement("progress"), { value: e.progress ?? 0 });
  const waiting = [cell(bar, `${Math.round(100 * (e.progress ?? 0))}% measured`), numberCell("–"), numberCell("–")];
  return ["", [...waiting, numberCell(duration(e.lease_left_s)), numberCell(bytes(e.held_bytes)), cell(badge("faint", "preparing"))]];
}

/** @param {Export} e @param {Progress} known @returns {[string, HTMLElement[]]} */
function activeCells(e, { sent, rates }) {
  const repeating = sent > e.bytes; // so the count no longer says how far it has come
  const done = repeating ? e.confirmed_bytes : sent;
  const recent = rates.slice(Math.max(0, rates.findIndex((r) => r > 0))); // since it began to move
  const stopped = recent.slice(-stillPolls).every((r) => r === 0);
  const rate = stopped ? 0 : recent.reduce((sum, r) => sum + r) / recent.length;
  const secondsLeft = rate > 0 && sent < e.bytes ? (e.bytes - done) / rate : null;
  const late = secondsLeft !== null && secondsLeft > e.lease_left_s;
  let state = badge("good", "downloading");
  if (late) state = badge("bad", "will miss its lease");
  else if (repeating && done < e.bytes) state = badge("bad", "repeating");
  else if (rate === 0 || done === e.bytes) state = badge("faint", done < e.bytes ? "waiting" : "not verified yet");

  const bar = Object.assign(document.createElement("progress"), { value: e.bytes ? done / e.bytes : 1 });
  return [late ? "late" : "", [
    cell(bar, `${bytes(sent)} of ${bytes(e.bytes)}`),
    element("td", "number", perSecond(rate), e.limited_by ? element("small", "", `limited by the ${e.limited_by}`) : ""),
    numberCell(secondsLeft === null ? "–" : duration(secondsLeft)),
    numberCell(duration(e.lease_left_s)),
    numberCell(bytes(e.held_bytes) + (e.storage_budget_bytes ? ` of ${bytes(e.storage_budget_bytes)}` : "")),
    cell(state),
  ]];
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

/** @param {Export} e */
function hasEnded(e) {
  return e.state !== "active" && e.state !== "preparing";
}

/** @param {Export[] | null} exports */
function showExports(exports) {
  const active = exports?.filter((e) => !hasEnded(e)) ?? [];
  const ended = exports?.filter(hasEnded).slice(-endedShown).reverse() ?? [];
  progress = new Map(active.map((e) => [e.id, advance(e, progress.get(e.id))]));
  const [shown, body] = [[...active, ...ended], byId("exports")];
  const kept = new Map(shown.map((e) => [e.id, rows.get(e.id) ?? newExportRow(e)]));
  for (const [id, row] of rows) if (!kept.has(id) || !progress.has(id)) row.remove(); // so that no active row has to move
  for (const [i, e] of shown.entries()) {
    const row = /** @type {HTMLElement} */ (kept.get(e.id));
    fillExportRow(row, e);
    if (body.children[i] !== row) body.insertBefore(row, body.children[i] ?? null);
  }
  rows = kept;
  byId("exports-table").hidden = !exports?.length;
  byId("exports-note").hidden = Boolean(exports?.length);
  byId("exports-note").textContent = exports ? "There have been none yet." : "Only an admin key can see exports.";
}

/** @param {TableCopy} c */
function tableBadge(c) {
  const details = [
    c.reason === "released" ? "cancelled, or not verified" : c.reason,
    c.state !== "delivered" && c.bytes ? `${bytes(c.sent_bytes)} sent of ${bytes(c.bytes)}` : "",
    c.state !== "delivered" && c.exports > 1 ? `${c.exports} exports` : "",
  ].filter(Boolean).join("; ");
  return badge(copyTones[c.state], `${c.table} ${c.state.replace("_", " ")}${details && ` (${details})`}`);
}

/** @param {ScheduleCopies} night */
function copiesCard({ schedule, snapshot, closes_at, live, partners }) {
  const counts = /** @type {CopyState[]} */ (["missing", "pulling", "delivered"]).flatMap((state) => {
    const count = partners.filter((p) => p.state === state).length;
    return [badge(count ? copyTones[state] : "faint", `${count} ${state}`), " "];
  });
  const left = duration(Math.max(0, Date.parse(closes_at) - Date.now()) / 1000);
  return element("section", "card",
    element("h2", "", `Copies of ${schedule} `, element("span", "faint", snapshot)),
    element("p", "faint", ...counts, live ? `Partners have ${left} left.` : "The snapshot has ended, or has yet to be taken."),
    element("table", "",
      element("thead", "", element("tr", "", ...["Partner", "Copy", "Tables"].map((name) => element("th", "", name)))),
      element("tbody", "", ...partners.map((p) =>
        element("tr", "", element("td", "name", p.partner), cell(badge(copyTones[p.state], p.state)), cell(...p.tables.map(tableBadge)))))));
}

/** Keeps each card scrolled as it was. @param {ScheduleCopies[]} nights */
function showCopies(nights) {
  const [box, cards] = [byId("copies"), nights.filter((night) => night.partners.length).map(copiesCard)];
  const scrolled = [...box.children].map((card) => card.scrollTop);
  box.hidden = cards.length === 0;
  box.replaceChildren(...cards);
  for (const [i, card] of cards.entries()) card.scrollTop = scrolled[i] ?? 0;
}

/** A partner's last request says nothing of what a schedule owes it, so it is shown only for a partner that has no schedule. */
async function refreshPartners() {
  /** @type {[{schedules: ScheduleCopies[]}, {deliveries: Delivery[]}]} */
  const [{ schedules }, { deliveries }] = await Promise.all([call("GET", "v1/copies"), call("GET", "v1/deliveries?latest=true")]);
  if (!sessionStorage.getItem(keyItem)) return; // forgotten meanwhile
  const scheduled = new Set(schedules.flatMap((night) => night.partners.map((p) => p.partner)));
  showCopies(schedules);
  showDeliveries(deliveries.filter((d) => !scheduled.has(d.owner)));
}

/** @param {Delivery} d */
function deliveryRow(d) {
  const unverified = d.reason ? badge("warn", `not verified (${d.reason})`) : badge("faint", d.state);
  return element("tr", "",
    nameCell(d.owner, d.export), nameCell(d.table, d.format), nameCell(d.snapshot ?? d.snapshot_ts, d.snapshot_time ?? ""),
    numberCell(d.rows?.toLocaleString("en") ?? "–"), numberCell(d.bytes === undefined ? "–" : `${bytes(d.sent_bytes)} of ${bytes(d.bytes)}`),
    cell(d.verified ? badge("good", "verified") : unverified));
}

/** Lists first the deliveries that need attention. @param {Delivery[]} deliveries */
function showDeliveries(deliveries) {
  deliveriesAt = performance.now();
  byId("deliveries-card").hidden = deliveries.length === 0;
  byId("deliveries-note").textContent = `${deliveries.filter((d) => d.verified).length} of ${deliveries.length} copies are reported as verified.`;
  byId("deliveries").replaceChildren(...deliveries.toSorted((a, b) => Number(a.verified) - Number(b.verified)).map(deliveryRow));
}

/** @param {string | null} key */
function useKey(key) {
  if (key) sessionStorage.setItem(keyItem, key);
  else sessionStorage.removeItem(keyItem);
  byId("sign-in").hidden = Boolean(key);
  byId("sign-out").hidden = !key;
  byId("deliveries-card").hidden = byId("copies").hidden = true;
  deliveriesAt = -Infinity;
  byId("status").hidden = byId("health").hidden = byId("outages").hidden = true; // until the key has worked
}

/** @param {unknown} error */
function showNoAnswer(error) {
  unanswered = true;
  byId("health").replaceChildren(badge("bad", "no answer"));
  if (error instanceof Refusal && error.status === 503) showCutOff();
  showProblem(error);
}

async function refresh() {
  const key = sessionStorage.getItem(keyItem);
  if (!key) return;
  const silence = setTimeout(() => showNoAnswer(new Error("The node has not answered yet.")), silenceMs);
  try {
    if (!/^[ -~]+$/.test(key)) throw new Refusal(401, "That is not a key: it has a character such as a curly quote.");
    const [status, exports] = [await call("GET", "v1/status"), await listExports()];
    if (!sessionStorage.getItem(keyItem)) return; // forgotten meanwhile
    showStatus(status);
    showExports(exports);
    byId("status").hidden = byId("health").hidden = false;
    showProblem(null);
    if (exports && performance.now() - deliveriesAt >= deliveriesPollMs) await refreshPartners();
  } catch (error) {
    if (error instanceof Refusal && [401, 403].includes(error.status)) useKey(null);
    showNoAnswer(error);
  } finally {
    clearTimeout(silence);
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
