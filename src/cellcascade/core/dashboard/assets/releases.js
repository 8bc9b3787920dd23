// The release history and the quality trend.

import { createChart } from "./chart.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { createDifference, formatCount, formatLoss, formatQuality, formatShare, formatTime } from "./format.js";
import { describeRolloutState, describeTrial } from "./rollout.js";
import { SortableTable } from "./table.js";

const FAILED_VERDICTS = ["rejected", "unhealthy", "rolled_back"];
const VERDICT_CLASSES = { healthy: "released", in_trial: "canary", rolled_back: "outdated", rejected: "disconnected", unhealthy: "disconnected", refused: "disconnected" };
const TIME_FORMAT = { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit", second: "2-digit" };
const QUALITY_SERIES = { accent: "tower_quality", "not-ready": "tower_only_quality", outdated: "hub_quality", released: "cascade_quality" };

const table = new SortableTable(
  getElement("history"),
  [
    ["Generation", (record) => record.sort_key ?? record.generation, (_, record) => String(record.generation ?? "none")],
    ["Time", (record) => record.timestamp_seconds, (seconds) => formatTime(seconds, TIME_FORMAT), "label"],
    ["Kind", (record) => record.kind, (kind, record) => (record.restores ? `${kind} to ${record.restores}` : kind), "label"],
    ["Cause", (record) => record.cause, String, "text"],
    ["Verdict", (record) => record.verdict, createVerdict, "label"],
    ["Evidence", (record) => record.reason || null, createEvidence, "text"],
    ["Change of cost on the same rows (95% interval)", (record) => record.comparison?.types[0].figures[0].difference.mean, createComparison, "label"],
    ["Log loss: tower alone → cascade", (record) => record.cascade_quality?.log_loss, createEscalationGain, "label"],
  ],
  -1,
);

function createVerdict(verdict) {
  return createElement("span", "", createElement("i", VERDICT_CLASSES[verdict] ?? "not-ready"), verdict.replace("_", " "));
}

function createEvidence(reason, { shadow }) {
  const lines = (shadow?.types ?? []).map(({ decision_type: type, changed_share: share, cost_difference: mean, interval }) => {
    return createElement("div", "", `${type}: ${formatShare(share)} of actions changed`, ...(interval ? ["; cost ", createDifference({ mean, interval })] : []));
  });
  return createElement("div", "", reason, ...lines);
}

function createComparison(_, { comparison }) {
  const lines = comparison.types.map(({ decision_type: type, figures, row_count: rowCount, changed_share: share }) => {
    const means = figures.map(({ name, reference, candidate }) => `${name} ${reference.mean.toFixed(4)} → ${candidate.mean.toFixed(4)}`);
    const line = createElement("div", "", `${type} against ${comparison.reference}: `, createDifference(figures[0].difference));
    return Object.assign(line, { title: `${means.join(", ")} on ${formatCount(rowCount)} rows; ${formatShare(share)} of actions differ` });
  });
  return createElement("div", "", ...lines);
}

function createQuality(quality) {
  return Object.assign(createElement("span", "", formatLoss(quality.log_loss)), { title: formatQuality(quality) });
}

function createEscalationGain(_, record) {
  return createElement("span", "", createQuality(record.tower_only_quality), " → ", createQuality(record.cascade_quality));
}

// A refused import has no number, so it sorts just above the last generation before it.
function createRefusalRow({ timestamp_seconds: seconds, operator_id: operatorId, label, model_hash: hash, reason }, history) {
  const previous = history.find((record) => record.timestamp_seconds <= seconds);
  const cause = `publish of ${label || hash.slice(0, 12)} by ${operatorId}`;
  return { sort_key: (previous?.generation ?? 0) + 0.5, timestamp_seconds: seconds, kind: "import", cause, verdict: "refused", reason };
}

// A site that has not read the committed state cannot tell whether a release exists.
function describeMissingRelease(core) {
  return core?.leader_id && !core.suspension ? ["None", "no generation is published"] : ["Unknown", "this site has not read the release state", true];
}

// Returns the text, the caption and the alarm state of the rollout tile. The rollout of a rollback is not a success.
export function describeRollout(core, towers, rolloutShare) {
  if (!core?.release) return describeMissingRelease(core);
  const { released } = core.release;
  const progress = rolloutShare === null ? ["Unknown", `share of towers on generation ${released}`] : [formatShare(rolloutShare), `of connected towers on generation ${released}`];
  const [newest, previous] = core.history.filter((record) => record.verdict !== "withheld" || record.kind === "import");
  const failed = [newest, newest?.kind === "rollback" && previous].find((record) => FAILED_VERDICTS.includes(record?.verdict));
  if (failed) {
    const verdict = failed.verdict === "rejected" || failed.generation === released ? failed.verdict : "rolled back";
    return [`Generation ${failed.generation} ${verdict}`, progress.join(" "), true];
  }
  if (core.rollout) {
    const count = towers.generation_counts[core.rollout.generation] ?? 0;
    return [describeRolloutState(core.rollout), `${formatCount(count)} of ${formatCount(towers.connected_count)} connected towers serve it`, false];
  }
  if (core.trial && core.trial.stage !== "fleet") return [`Generation ${core.trial.generation} in trial`, describeTrial(core.trial), false];
  return progress;
}

function listSavings(history) {
  const record = history.find((item) => Object.keys(item.escalation_savings).length);
  if (!record) return [];
  const texts = Object.entries(record.escalation_savings).map(([type, { per_row: mean, standard_error: error, share }]) => {
    return `${type} ${mean.toFixed(4)} ± ${error.toFixed(4)} per row${share === null ? "" : ` (${formatShare(share)})`}`;
  });
  return [createElement("p", "", createElement("b", "", `Cost that escalation saves in generation ${record.generation}: `), texts.join(", "))];
}

// Only the towers' own scores cover the generation in service. The others follow with the next round.
function renderQuality({ history, release }) {
  const scored = history.filter((record) => record.tower_quality || record.hub_quality).reverse();
  const charts = [["Log loss", "log_loss", formatLoss], ["Accuracy", "accuracy", formatShare]].map(([title, name, formatValue]) => {
    const series = Object.fromEntries(Object.entries(QUALITY_SERIES).map(([className, model]) => [className, scored.map((record) => record[model]?.[name] ?? null)]));
    return createElement("div", "", createElement("h3", "", title), createChart([...scored.keys()], series, [], (index) => `generation ${scored[index].generation}`, formatValue));
  });
  updateChildren(getElement("quality"), charts);
  const lines = [release?.released, release?.canary].filter(Boolean).map((number) => {
    const quality = history.find((record) => record.generation === number)?.tower_quality;
    const text = quality ? `accuracy ${formatShare(quality.accuracy)}, log loss ${formatLoss(quality.log_loss)} on ${formatCount(quality.row_count)} outcomes` : "no outcomes yet";
    return createElement("p", "", createElement("b", "", `Generation ${number}, ${number === release.released ? "in service" : "canary"}: `), text);
  });
  updateChildren(getElement("served-quality"), [...lines, ...listSavings(history)]);
}

export function renderReleases(core) {
  const { history, trial, release, refused_imports: refusals } = core ?? { history: [], refused_imports: [] };
  getElement("history-state").textContent = release ? "" : describeMissingRelease(core).slice(0, 2).join(": ");
  const reason = trial && `${describeTrial(trial)}; awaiting ${trial.awaited}`;
  const records = history.map((record) => (record.generation === trial?.generation ? { ...record, reason } : record));
  table.setRows([...records, ...refusals.map((refusal) => createRefusalRow(refusal, history))]);
  renderQuality({ history, release });
}
