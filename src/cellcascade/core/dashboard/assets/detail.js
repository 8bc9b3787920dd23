// The dialog that shows a hub, one node or the result of a search.

import { createElement, createLink, getElement, updateChildren } from "./dom.js";
import { classifyNode, formatCount, formatLoss, formatQuality, formatRates, formatShare, formatStageTimes, hasRates, sumValues } from "./format.js";
import { SortableTable } from "./table.js";

// The value of such a column is unknown for a node that does not report.
function defineReportedColumn(title, getValue, formatValue = (share) => formatShare(share), className = "") {
  return [title, (node) => (node.generation === null ? null : getValue(node)), formatValue, className];
}

function defineRateColumn(title, name) {
  return [title, ({ traffic }) => (hasRates(traffic) ? sumValues(traffic[name]) : null), (_, { traffic }) => formatRates(traffic[name])];
}

// The hub model is scored a round later than the tower model, so the two losses are usually of different generations.
function formatGenerationLoss(loss, generation) {
  return createElement("span", "", formatLoss(loss), createElement("small", "", ` of generation\u00a0${generation ?? "?"}`));
}

function createLabelLinks(_, { labels }) {
  return createElement("span", "", ...Object.entries(labels).flatMap((label) => [createLink(label.join("=")), " "]));
}

const NAME_COLUMNS = [
  ["Node", (node) => node.id, (id) => createLink(id), "label"],
  ["State", (node) => node.state, (state) => createElement("span", "", createElement("i", state), state === "released" ? "healthy" : state.replace("-", " ")), "label"],
];
const SYNC_COLUMNS = [
  defineReportedColumn("Generation", (node) => node.generation || null, String),
  defineReportedColumn("Download", (node) => node.transfer_share),
  defineReportedColumn("Budget use", (node) => (hasRates(node.traffic) ? node.budget_ratio : null)),
];
const WORKER_COLUMN = defineReportedColumn(
  "Worker utilization",
  (node) => (node.worker_utilizations.length ? Math.max(...node.worker_utilizations) : null),
  (_, node) => node.worker_utilizations.map((ratio) => (ratio === null ? "unknown" : formatShare(ratio, 0))).join(", "),
);
const TOWER_COLUMNS = [
  defineReportedColumn("Decisions/s", (node) => node.traffic.decisions_per_s, formatCount),
  defineReportedColumn("Low confidence", (node) => node.traffic.low_confidence_share),
  defineReportedColumn("On time", (node) => node.traffic.on_time_share),
  defineRateColumn("Fallbacks", "fallbacks_per_s"),
  defineRateColumn("Miss causes", "misses_per_s"),
  defineReportedColumn("Shed", (node) => node.traffic.shed_share),
  defineRateColumn("Errors", "errors_per_s"),
  defineReportedColumn("Round trip", (node) => node.round_trip_ms, (value) => `${value} ms`),
  ["Standby hub", (node) => node.standby_hub, (id) => createLink(id), "label"],
  defineReportedColumn("Standby", (node) => node.standby_state, String, "label"),
  defineReportedColumn("Standby round trip", (node) => node.standby_round_trip_ms, (value) => `${value} ms`),
  defineReportedColumn("Link loss", (node) => node.loss_ratio, (ratio) => formatShare(ratio, 2)),
  defineReportedColumn("Path MTU", (node) => node.mtu_bytes, String),
  defineReportedColumn("Tower loss", (node) => node.quality?.log_loss, (loss, node) => formatGenerationLoss(loss, node.generation)),
  defineReportedColumn("Hub loss", (node) => node.hub_quality?.log_loss, (loss, node) => formatGenerationLoss(loss, node.hub_generation)),
  defineReportedColumn("Unsent deltas", (node) => node.outbox_deltas, formatCount),
];
const VERSION_COLUMNS = [
  defineReportedColumn("Software", (node) => node.software_version, String),
  defineReportedColumn("Settings", (node) => node.settings_version, String),
  defineReportedColumn("Watermark", (node) => (node.has_persistent_watermark ? "persistent" : "volatile"), String),
];
const LABEL_COLUMN = ["Labels", (node) => Object.values(node.labels).join() || null, createLabelLinks, "label"];
const COLUMNS_BY_GROUP = {
  cores: [...NAME_COLUMNS, ...VERSION_COLUMNS],
  machines: [...NAME_COLUMNS, WORKER_COLUMN, ...SYNC_COLUMNS, ...VERSION_COLUMNS],
  towers: [...NAME_COLUMNS, SYNC_COLUMNS[0], ...TOWER_COLUMNS, ...SYNC_COLUMNS.slice(1), ...VERSION_COLUMNS, LABEL_COLUMN],
};
const GROUPS = Object.keys(COLUMNS_BY_GROUP);
const tables = Object.fromEntries(GROUPS.map((group) => [group, new SortableTable(getElement(group), COLUMNS_BY_GROUP[group])]));
const conditionTable = new SortableTable(getElement("conditions"), [
  NAME_COLUMNS[0],
  ["Condition", (row) => row.name, String, "label"],
  ["Explanation", (row) => row.explanation, String, "text"],
]);

function addState(node, group, release) {
  // A core node serves no generation.
  const generation = group === "cores" && node.generation !== null ? (release?.released ?? 1) : node.generation;
  return { ...node, group, state: classifyNode(generation, node.is_degraded, release), placeholder: hasRates(node.traffic) ? "–" : "unknown" };
}

function listNodeFacts(node, hubId) {
  const facts = COLUMNS_BY_GROUP[node.group].slice(1).map(([title, getValue, formatValue]) => {
    const value = getValue(node) ?? null;
    return [title, value === null ? node.placeholder : formatValue(value, node)];
  });
  if (hubId) facts.unshift(["Hub", createLink(hubId)]);
  if (node.group === "towers" && hasRates(node.traffic)) facts.push(["Escalation time", formatStageTimes(node.traffic.stage_times), "wide"]);
  return facts;
}

function listGroupFacts(towers, isUnreachable = false) {
  const outage = isUnreachable ? [["State", "outage: no machine reports", "wide"]] : [];
  const { traffic } = towers;
  if (!hasRates(traffic)) return isUnreachable ? outage : [["Traffic", "unknown: no tower reports a rate", "wide"]];
  return [
    ...outage,
    ["Connected towers", `${formatCount(towers.connected_count)} / ${formatCount(towers.tower_count)}`],
    ["Generations", Object.entries(towers.generation_counts).reverse().map(([number, count]) => `${formatCount(count)} ${+number ? `on ${number}` : "not ready"}`).join(", ")],
    ["Decisions/s", formatCount(traffic.decisions_per_s)],
    ["On time", formatShare(traffic.on_time_share, 2)],
    ["Fallbacks", formatRates(traffic.fallbacks_per_s)],
    ["Miss causes", formatRates(traffic.misses_per_s)],
    ["Errors", formatRates(traffic.errors_per_s)],
    ["Escalation time", formatStageTimes(traffic.stage_times), "wide"],
  ];
}

function listQualityFacts({ qualities, hub_quality: hubQuality, hub_quality_generation: hubGeneration }) {
  const facts = Object.entries(qualities).reverse().map(([number, quality]) => [`Tower model of generation ${number}, since its activation`, quality]);
  if (hubQuality) facts.push([`Hub model of generation ${hubGeneration ?? "?"}, on the samples of the last round`, hubQuality]);
  return facts.map(([title, quality]) => [title, formatQuality(quality), "wide"]);
}

function renderContent(title, facts, listedNodes, nodes) {
  getElement("detail-title").textContent = title;
  updateChildren(getElement("facts"), facts.map(([name, value, className = ""]) => createElement("div", className, createElement("dt", "", name), createElement("dd", "", value))));
  GROUPS.forEach((group) => tables[group].setRows(listedNodes.filter((node) => node.group === group)));
  conditionTable.setRows(nodes.flatMap(({ id, conditions }) => Object.entries(conditions).map(([name, explanation]) => ({ id, name, explanation }))));
}

export function renderDetailMessage(message) {
  renderContent(message, [], [], []);
}

export function renderDetail(query, result, { core, fleet }) {
  const nodes = GROUPS.flatMap((group) => result[group].map((node) => addState({ ...node, hub_generation: result.hub_quality_generation }, group, core?.release)));
  const qualityFacts = listQualityFacts(result);
  const hub = fleet.hubs.find(({ id }) => id === query.toLowerCase());
  if (hub) {
    renderContent(`${hub.id}: ${result.machines.length} machines, ${result.towers.length} towers`, [...listGroupFacts(hub.towers, hub.is_unreachable), ...qualityFacts], nodes, nodes);
  } else if (nodes.length === 1) {
    renderContent(nodes[0].id, [...listNodeFacts(nodes[0], result.hub_id), ...qualityFacts], [], nodes);
  } else {
    const omission = result.omitted_count ? ` (${formatCount(result.omitted_count)} are not shown)` : "";
    const facts = result.towers.length ? [...listGroupFacts(result.group), ...qualityFacts] : [];
    renderContent(`${formatCount(nodes.length + result.omitted_count)} nodes match “${query}”${omission}`, facts, nodes, nodes);
  }
}
