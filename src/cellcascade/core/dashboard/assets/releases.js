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
  ],
  -1,
);

function createVerdict(verdict) {
  return createElement("span", "", createElement("i", VERDICT_CLASSES[verdict] ?? "not-ready"), verdict.replace("_", " "));
}

function createQuality(quality) {
  return Object.assign(createElement("span", "", formatLoss(quality.log_loss)), { title: formatQuality(quality) });
}

function describeTrial(trial) {
  return `stage ${trial.stage}: ${trial.passed_count} of ${trial.node_count} nodes passed, ${trial.failed_count} failed`;
}

// Returns the text, the caption and the alarm state of the rollout tile. The rollout of a rollback is not a success.
export function describeRollout(core, rolloutShare) {
  const progress = core?.release ? `${formatShare(rolloutShare)} of connected towers on ${core.release.released}` : "no release";
  const newest = core?.history.find((record) => record.kind !== "rollback" && record.verdict !== "withheld");
  if (FAILED_VERDICTS.includes(newest?.verdict)) return [`Generation ${newest.generation} ${newest.verdict.replace("_", " ")}`, progress, true];
  if (core?.trial && core.trial.stage !== "fleet") return [`Generation ${core.trial.generation} in trial`, describeTrial(core.trial), false];
  return [formatShare(rolloutShare), core?.release ? `of connected towers on generation ${core.release.released}` : progress, false];
}

export function renderReleases(core) {
  const { history, trial } = core ?? { history: [] };
  const reason = trial && `${describeTrial(trial)}; awaiting ${trial.awaited}`;
  table.setRows(history.map((record) => (record.generation === trial?.generation ? { ...record, reason } : record)));
  const scored = history.filter((record) => record.tower_quality || record.hub_quality).reverse();
  const generations = scored.map((record) => record.generation);
  const charts = [["Log loss", "log_loss", formatLoss], ["Accuracy", "accuracy", formatShare]].flatMap(([title, name, formatValue]) => {
    const listValues = (model) => scored.map((record) => record[model]?.[name] ?? null);
    const series = { accent: listValues("tower_quality"), outdated: listValues("hub_quality") };
    return [createElement("h3", "", title), createChart(generations, series, [], (number) => `generation ${number}`, formatValue)];
  });
  updateChildren(getElement("quality"), charts);
}
