// Polls the core site's JSON API and renders the overview.

import { createChart } from "./chart.js";
import { renderDetail, renderDetailMessage } from "./detail.js";
import { createElement, createLink, getElement, updateChildren } from "./dom.js";
import { classifyNode, formatCount, formatShare, formatStageTime, formatTime, hasRates, NODE_STATES, sumValues } from "./format.js";
import { renderLabels } from "./labels.js";
import { describeRollout, renderReleases } from "./releases.js";
import { renderRollout } from "./rollout.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 5000;
const MAX_GENERATION_ROWS = 4;
const DEADLINE_MS = 60;
const GRID_COLUMN_COUNT = 25;
const GRID_CELL_PX = 12;

const cardsByHubId = new Map();
let status = null;
let labels = {};
let statusReceivedMs = 0;
let renderedQuery = null;

class RejectedError extends Error {}

function classifyGeneration(generation, isDegraded = false) {
  return classifyNode(generation, isDegraded, status.core?.release);
}

function renderTiles({ core, fleet: { towers, hubs, has_outage: hasOutage }, trend }) {
  const { traffic } = towers;
  const machines = hubs.flatMap((hub) => hub.machines);
  const machineText = `${machines.filter((machine) => machine.generation !== null).length} / ${machines.length} hub machines`;
  const towerText = `${formatCount(towers.connected_count)} / ${formatCount(towers.tower_count)}`;
  const scope = towers.connected_count < towers.tower_count ? " on connected towers" : "";
  const describeRate = (text, caption) => {
    if (!hasRates(traffic)) return ["Unknown", "no tower reports a rate", true];
    return hasOutage ? ["Unknown", text + scope, true] : [text, caption + scope];
  };
  const onTime = describeRate(formatShare(traffic.on_time_share, 2), `${formatCount(sumValues(traffic.fallbacks_per_s))} fallbacks/s`);
  const decisions = describeRate(formatCount(traffic.decisions_per_s), `${formatShare(traffic.low_confidence_share)} low confidence`);
  const times = trend.map((point) => point.timestamp_seconds);
  const tiles = [
    ["On-time escalations", onTime, "on_time_share", [0.99, 1], formatShare],
    ["Decisions per second", decisions, "decisions_per_s", [0, 1], formatCount],
    ["Connected towers", [towerText, machineText, hasOutage], "connected_count", [0, towers.tower_count], formatCount],
    ["Rollout", describeRollout(core, towers, trend.at(-1).rollout_share), "rollout_share", [0, 1], (share) => formatShare(share, 0)],
  ].map(([title, [text, caption, isAlarm], name, limits, formatValue]) => {
    const chart = createChart(times, { accent: trend.map((point) => point[name]) }, limits, formatTime, formatValue);
    return createElement("article", "", createElement("h2", "", title), createElement("strong", isAlarm ? "alarm" : "", text), createElement("small", "", caption), chart);
  });
  updateChildren(getElement("tiles"), tiles);
}

// Each row is [label, share of the bar, colour class, value text]. Unless `isKnown`, rows may be missing.
function renderBars(id, rows, isKnown = true) {
  const cells = rows.flatMap(([label, share, className, text]) => {
    const bar = createElement("div", className);
    bar.style.width = `${Math.min(share, 1) * 100}%`;
    return [createElement("span", "", label), createElement("div", "track", bar), createElement("span", "", text)];
  });
  const caption = isKnown ? (cells.length ? "" : "None") : cells.length ? "Unknown for hubs in an outage" : "Unknown";
  updateChildren(getElement(id), [...cells, ...(caption ? [createElement("small", "", caption)] : [])]);
}

function renderGenerations(towers) {
  const { 0: notReadyCount, ...countsByGeneration } = towers.generation_counts;
  const counts = Object.entries(countsByGeneration).reverse();
  const rows = counts.slice(0, MAX_GENERATION_ROWS).map(([number, count]) => [createLink(`generation:${number}`, `generation ${number}`), count, classifyGeneration(+number)]);
  rows.push(
    ["older", sumValues(counts.slice(MAX_GENERATION_ROWS).map(([, count]) => count)), "outdated"],
    [createLink("not_ready", "not ready"), notReadyCount, "not-ready"],
    [createLink("disconnected"), towers.tower_count - towers.connected_count, "disconnected"],
  );
  const shownRows = rows.filter(([, count]) => count);
  renderBars("generations", shownRows.map(([label, count, className]) => [label, count / towers.tower_count, className, formatCount(count)]));
}

function renderStandbys({ standby_counts: counts, tower_count: towerCount }) {
  const classNames = { active: "canary", ready: "released", unusable: "outdated", none: "not-ready" };
  const rows = Object.entries(counts).map(([state, count]) => [createLink(`standby_${state}`, state), count / towerCount, classNames[state], formatCount(count)]);
  renderBars("standbys", rows, rows.length > 0);
}

function renderDrift({ drifted_inputs: inputs, towers }) {
  const rows = Object.entries(inputs).map(([name, { node_count: count }]) => [createLink(`input_drift:${name}`, name), count / towers.tower_count, "degraded", formatCount(count)]);
  renderBars("drift", rows);
  getElement("drift").parentElement.hidden = !rows.length;
}

function renderWorstTowers({ worst_towers: worst, towers, has_outage: hasOutage }) {
  const rows = worst.map(({ id, failures_per_s: rate, on_time_share: share }) => {
    return [createLink(id), rate / worst[0].failures_per_s, "degraded", `${formatCount(rate)}/s${share === null ? "" : ` · ${formatShare(share)} on time`}`];
  });
  renderBars("worst", rows, hasRates(towers.traffic) && !hasOutage);
}

function renderRates(id, ratesByName, isKnown) {
  const rates = Object.entries(ratesByName).sort((first, second) => second[1] - first[1]);
  renderBars(id, rates.map(([name, rate]) => [name, rate / rates[0][1], "accent", `${formatCount(rate)}/s`]), isKnown);
}

// Each figure is [name, getValue(hub), formatValue, value of a full bar]. A value of null is unknown.
function renderMaxima(id, figures) {
  const rows = figures.flatMap(([name, getValue, formatValue = (ratio) => formatShare(ratio, 0), limit = 1]) => {
    const hubs = status.fleet.hubs.filter((hub) => !hub.is_unreachable && getValue(hub) !== null);
    const highest = hubs.sort((first, second) => getValue(second) - getValue(first)).slice(0, 1);
    return highest.map((hub) => [`${name} (${hub.id})`, getValue(hub) / limit, "accent", formatValue(getValue(hub))]);
  });
  renderBars(id, rows, rows.length > 0 && !status.fleet.has_outage);
}

function renderTraffic({ towers: { traffic }, has_outage: hasOutage }) {
  const isKnown = hasRates(traffic) && !hasOutage;
  ["fallbacks", "misses", "errors"].forEach((id) => renderRates(id, traffic[`${id}_per_s`], isKnown));
  renderBars("stages", Object.entries(traffic.stage_times).map(([stage, time]) => [stage, time.mean_ms / DEADLINE_MS, "accent", formatStageTime(time)]), isKnown);
  renderMaxima("budgets", [
    ["tower link", (hub) => (hasRates(hub.towers.traffic) ? hub.towers.max_budget_ratio : null)],
    ["access link", (hub) => (hasRates(hub.towers.traffic) ? hub.access_budget_ratio : null)],
    ["hub to core", (hub) => hub.core_budget_ratio],
    ["worker", (hub) => hub.max_worker_utilization],
  ]);
  renderMaxima("links", [
    ["round trip", (hub) => hub.towers.max_round_trip_ms, (value) => `${value} ms`, DEADLINE_MS],
    ["loss", (hub) => hub.towers.max_loss_ratio, (ratio) => formatShare(ratio, 2)],
  ]);
}

function renderVersions(nodes) {
  const rows = ["software", "settings"].flatMap((kind) => {
    const counts = nodes[`${kind}_versions`];
    return Object.entries(counts).map(([version, count]) => [`${kind} ${version}`, count / sumValues(counts), "accent", formatCount(count)]);
  });
  renderBars("versions", rows, rows.length > 0);
}

// One canvas per hub instead of one element per tower keeps a fleet of thousands cheap to draw.
function drawTowerGrid({ tower_generations: generations, degraded_tower_indices: degradedIndices, standby_tower_indices: standbyIndices }, colours) {
  const canvas = createElement("canvas", "");
  canvas.width = GRID_COLUMN_COUNT * GRID_CELL_PX;
  canvas.height = Math.ceil(generations.length / GRID_COLUMN_COUNT) * GRID_CELL_PX;
  const context = canvas.getContext("2d");
  generations.forEach((generation, index) => {
    const [column, row] = [index % GRID_COLUMN_COUNT, Math.floor(index / GRID_COLUMN_COUNT)];
    context.fillStyle = colours[classifyGeneration(generation, degradedIndices.includes(index))];
    context.fillRect(column * GRID_CELL_PX, row * GRID_CELL_PX, GRID_CELL_PX - 2, GRID_CELL_PX - 2);
    if (standbyIndices.includes(index)) context.clearRect(column * GRID_CELL_PX + 2, row * GRID_CELL_PX + 2, GRID_CELL_PX - 6, GRID_CELL_PX - 6);
  });
  return canvas;
}

// Cards persist between polls, so that a refresh does not take away the keyboard focus.
function renderHubs(hubs) {
  if (hubs.map((hub) => hub.id).join() !== [...cardsByHubId.keys()].join()) {
    cardsByHubId.clear();
    for (const { id } of hubs) {
      cardsByHubId.set(id, Object.assign(createElement("button", "hub"), { onclick: () => (location.hash = id) }));
    }
    getElement("hubs").replaceChildren(...cardsByHubId.values());
  }
  const style = getComputedStyle(document.documentElement);
  const colours = Object.fromEntries(NODE_STATES.map((state) => [state, style.getPropertyValue(`--${state}`)]));
  for (const hub of hubs) {
    const card = cardsByHubId.get(hub.id);
    const machines = hub.machines.map((machine) => createElement("i", classifyGeneration(machine.generation, machine.is_degraded)));
    card.classList.toggle("unhealthy", status.unhealthy_hub_ids.includes(hub.id));
    const isKnown = hasRates(hub.towers.traffic);
    const captions = [
      hub.is_unreachable && "outage",
      isKnown ? `${formatShare(hub.towers.traffic.on_time_share)} on time` : "values unknown",
      isKnown && !hub.is_unreachable && `link ${formatShare(hub.access_budget_ratio, 0)}`,
      hub.towers.standby_counts.active && `${hub.towers.standby_counts.active} on standby`,
      hub.active_guest_count && `guests: ${hub.active_guest_count}`,
    ];
    card.replaceChildren(
      createElement("div", "", createElement("b", "", hub.id), ...machines),
      createElement("small", "", captions.filter(Boolean).join(" · ")),
      drawTowerGrid(hub, colours),
    );
  }
}

function renderProblems(problems) {
  const items = problems.map(({ severity, text, query }) => createElement("li", severity, text, " ", query ? createLink(query, "Details") : ""));
  updateChildren(getElement("problems"), items);
}

// The dialog covers the page, so it has its own copy of the warning.
function renderStaleWarning(error) {
  const ageSeconds = Math.round((Date.now() - statusReceivedMs) / 1000);
  const age = status ? ` The data is ${formatCount(ageSeconds)} s old, from ${formatTime(statusReceivedMs / 1000)}.` : "";
  document.body.classList.toggle("stale", Boolean(error));
  for (const element of document.querySelectorAll(".stale-warning")) {
    element.textContent = error ? `The core site does not respond (${error.message}).${age}` : "";
  }
}

function renderStatus() {
  const { site_id: siteId, core, fleet } = status;
  const facts = {
    site: siteId,
    leader: core?.leader_id,
    "released generation": core?.release?.released,
    canary: core?.release?.canary,
  };
  getElement("site").textContent = Object.entries(facts).filter(([, value]) => value).map((fact) => fact.join(" ")).join(" · ");
  renderProblems(status.problems);
  updateChildren(getElement("notices"), status.notices.map(({ timestamp_seconds: seconds, text }) => createElement("li", "", `${formatTime(seconds)} · ${text}`)));
  renderTiles(status);
  renderRollout(status);
  renderLabels(labels, status);
  renderWorstTowers(fleet);
  renderGenerations(fleet.towers);
  renderStandbys(fleet.towers);
  renderDrift(fleet);
  renderTraffic(fleet);
  renderVersions(fleet.nodes);
  renderReleases(core);
  renderHubs(fleet.hubs);
}

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.json();
  if (!response.ok) throw new RejectedError(body.error);
  return body;
}

// The URL fragment holds the query whose result the dialog shows.
function getQuery() {
  return new URLSearchParams(`query=${location.hash.slice(1)}`).get("query");
}

async function refreshDetail() {
  const [dialog, query] = [getElement("detail"), getQuery()];
  if (!query) return dialog.close();
  if (query !== renderedQuery || !dialog.open) renderDetailMessage(query);
  renderedQuery = query;
  if (!dialog.open) dialog.showModal();
  try {
    const result = await fetchJson(`api/v1/towers/${encodeURIComponent(query)}`);
    if (query === getQuery() && status) renderDetail(query, result, status);
  } catch (error) {
    if (!(error instanceof RejectedError)) throw error;
    if (query === getQuery()) renderDetailMessage(error.message);
  }
}

async function pollStatus() {
  try {
    const next = await fetchJson("api/v1/status");
    if (next.fleet_timestamp_seconds !== status?.fleet_timestamp_seconds) labels = await fetchJson("api/v1/labels");
    status = next;
    statusReceivedMs = Date.now();
    renderStatus();
    await refreshDetail();
    renderStaleWarning(null);
  } catch (error) {
    renderStaleWarning(error);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

function closeDetail(event) {
  event.preventDefault();
  history.pushState(null, "", location.pathname);
  getElement("detail").close();
}

getElement("search").onsubmit = (event) => {
  event.preventDefault();
  location.hash = encodeURIComponent(event.target.query.value.trim());
};
getElement("close").onclick = getElement("detail").oncancel = closeDetail;
window.onhashchange = () => refreshDetail().catch(renderStaleWarning);
pollStatus();
