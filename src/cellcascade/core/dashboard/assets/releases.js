// The release history and the quality trend.

import { createChart } from "./chart.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatLoss, formatQuality, formatShare, formatTime } from "./format.js";
import { SortableTable } from "./table.js";

const FAILED_VERDICTS = ["rejected", "unhealthy", "rolled_back"];
const VERDICT_CLASSES = { healthy: "released", in_trial: "canary", rolled_back: "outdated", rejected: "disconnected", unhealthy: "disconnected" };
const TIME_FORMAT = { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit", second: "2-digit" };

const table = new SortableTable(
  getElement("history"),
  [
    ["Generation", (record) => record.generation, String],
    ["Time", (record) => record.timestamp_seconds, (seconds) => formatTime(seconds, TIME_FORMAT), "label"],
    ["Kind", (record) => record.kind, (kind, record) => (record.restores ? `${kind} to ${record.restores}` : kind), "label"],
    ["Cause", (record) => record.cause, String, "text"],
    ["Verdict", (record) => record.verdict, createVerdict, "label"],
    ["Evidence", (record) => record.reason || null, String, "text"],
    ["Tower loss", (record) => record.tower_quality?.log_loss, (_, record) => createQuality(record.tower_quality)],
    ["Hub loss", (record) => record.hub_quality?.log_loss, (_, record) => createQuality(record.hub_quality)],
    ["Tower alone → cascade", (record) => record.cascade_quality?.log_loss, createComparison, "label"],
  ],
  -1,
);

function createVerdict(verdict) {
  return createElement("span", "", createElement("i", VERDICT_CLASSES[verdict] ?? "not-ready"), verdict.replace("_", " "));
}

function createQuality(quality) {
  return Object.assign(createElement("span", "", formatLoss(quality.log_loss)), { title: formatQuality(quality) });
}

function createComparison(_, record) {
  return createElement("span", "", createQuality(record.tower_only_quality), " → ", createQuality(record.cascade_quality));
}

function describeTrial(trial) {
  return `stage ${trial.stage}: ${trial.passed_count} of ${trial.node_count} nodes passed, ${trial.failed_count} failed`;
}

// A site that has not read the committed state cannot tell whether a release exists.
function describeMissingRelease(core) {
  return core?.leader_id && !core.suspension ? ["None", "no generation is published"] : ["Unknown", "this site has not read the release state", true];
}

// Returns the text, the caption and the alarm state of the rollout tile. The rollout of a rollback is not a success.
export function describeRollout(core, rolloutShare) {
  if (!core?.release) return describeMissingRelease(core);
  const { released } = core.release;
  const progress = rolloutShare === null ? ["Unknown", `share of towers on generation ${released}`] : [formatShare(rolloutShare), `of connected towers on generation ${released}`];
  const [newest, previous] = core.history;
  const failed = [newest, newest?.kind === "rollback" && previous].find((record) => FAILED_VERDICTS.includes(record?.verdict));
  if (failed) {
    const verdict = failed.verdict === "rejected" || failed.generation === released ? failed.verdict : "rolled back";
    return [`Generation ${failed.generation} ${verdict}`, progress.join(" "), true];
  }
  if (core.trial && core.trial.stage !== "fleet") return [`Generation ${core.trial.generation} in trial`, describeTrial(core.trial), false];
  return progress;
}

export function renderReleases(core) {
  const { history, trial } = core ?? { history: [] };
  getElement("history-state").textContent = core?.release ? "" : describeMissingRelease(core).slice(0, 2).join(": ");
  const reason = trial && `${describeTrial(trial)}; awaiting ${trial.awaited}`;
  table.setRows(history.map((record) => (record.generation === trial?.generation ? { ...record, reason } : record)));
  const scored = history.filter((record) => record.tower_quality || record.hub_quality).reverse();
  const generations = scored.map((record) => record.generation);
  const charts = [["Log loss", "log_loss", formatLoss], ["Accuracy", "accuracy", formatShare]].flatMap(([title, name, formatValue]) => {
    const listValues = (model) => scored.map((record) => record[model]?.[name] ?? null);
    // Beside the cascade's line, the tower's line is scored on the same rows.
    const towerValues = listValues(scored.some((record) => record.cascade_quality) ? "tower_only_quality" : "tower_quality");
    const series = { accent: towerValues, outdated: listValues("hub_quality"), released: listValues("cascade_quality") };
    return [createElement("h3", "", title), createChart(generations, series, [], (number) => `generation ${number}`, formatValue)];
  });
  updateChildren(getElement("quality"), charts);
}
