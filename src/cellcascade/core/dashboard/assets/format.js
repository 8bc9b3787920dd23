// Converts the API's values to text and to colour classes.

import { createElement } from "./dom.js";

export const NODE_STATES = ["released", "canary", "outdated", "not-ready", "degraded", "disconnected"];

export function sumValues(values) {
  return Object.values(values).reduce((total, value) => total + value, 0);
}

export function formatCount(value) {
  return value === null ? "unknown" : value.toLocaleString("en-US", { maximumFractionDigits: value < 10 ? 1 : 0 });
}

// Rounds down, so that a share below 1 is never shown as 100%.
export function formatShare(share, digitCount = 1) {
  const scale = 10 ** digitCount;
  return share === null ? "–" : `${(Math.floor(share * 100 * scale + 1e-9) / scale).toFixed(digitCount)}%`;
}

export function formatLoss(loss) {
  return loss.toFixed(3);
}

// For a cost, so lower is better. An interval that includes 0 gets no verdict.
export function createDifference({ mean, interval: [low, high] }) {
  const formatSigned = (value) => `${value < 0 ? "−" : "+"}${Math.abs(value).toFixed(4)}`;
  const verdict = high < 0 ? "better" : low > 0 ? "worse" : "";
  return createElement("span", verdict, `${formatSigned(mean)} (${formatSigned(low)} to ${formatSigned(high)}) ${verdict}`.trim());
}

export function formatRates(rates) {
  return Object.entries(rates).sort((first, second) => second[1] - first[1]).map(([name, rate]) => `${name} ${formatCount(rate)}/s`).join(", ") || "none";
}

export function formatStageTime({ mean_ms: meanMs, p99_ms: p99Ms }) {
  return `${meanMs.toFixed(1)} ms (p99 ${p99Ms === null ? "> 50" : `≤ ${p99Ms}`})`;
}

export function formatStageTimes(times) {
  return Object.entries(times).map(([stage, time]) => `${stage} ${formatStageTime(time)}`).join(", ") || "no answers";
}

export function hasRates(traffic) {
  return traffic.decisions_per_s !== null;
}

export function formatQuality(quality) {
  const recall = Object.entries(quality.recall).map(([type, shares]) => `${type} ${shares.map((share) => formatShare(share, 0)).join(" / ")}`);
  const figures = `log loss ${formatLoss(quality.log_loss)}, accuracy ${formatShare(quality.accuracy)}`;
  return `${figures} on ${formatCount(quality.row_count)} outcomes; recall by class: ${recall.join(", ")}`;
}

export function formatTime(timestampSeconds, options = { timeStyle: "medium" }) {
  return new Date(timestampSeconds * 1000).toLocaleString("en-GB", options);
}

export function classifyNode(generation, isDegraded, release) {
  if (generation === null) return "disconnected";
  if (isDegraded) return "degraded";
  if (generation === 0) return "not-ready";
  const released = release?.released ?? generation;
  return generation < released ? "outdated" : generation > released ? "canary" : "released";
}
