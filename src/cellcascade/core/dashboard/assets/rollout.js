// The waves of the open rollout, or the result of its shadow run.

import { createElement, createLink, getElement, updateChildren } from "./dom.js";
import { createDifference, formatCount, formatShare } from "./format.js";
import { SortableTable } from "./table.js";

const STATES = {
  shadow: ["in a shadow run", "It answers no client. “cellcascade promote” starts its trial, and “cellcascade rollback --shadow” ends the run."],
  checking: ["in trial", "A wave that fails rolls it back."],
  held: ["held", "“cellcascade promote SELECTOR” adds a wave, “cellcascade promote” completes the rollout, and “cellcascade rollback” ends it. Learning waits."],
  restarting: ["restarting", "The core has recovered, and starts the trial again under a new number."],
};

const shadowTable = new SortableTable(getElement("shadow"), [
  ["Decision type", (item) => item.decision_type, String, "label"],
  ["Rows", (item) => item.row_count, formatCount],
  ["Changed actions", (item) => item.changed_share, (share) => formatShare(share)],
  ["Outcomes", (item) => item.outcome_count, formatCount],
  ["Cost as served", (item) => item.served_cost, (cost) => cost.toFixed(4)],
  ["Change of cost (95% interval)", (item) => item.cost_difference, (mean, { interval }) => createDifference({ mean, interval })],
]);

export function describeTrial(trial) {
  return `stage ${trial.stage}: ${trial.passed_count} of ${trial.node_count} nodes passed, ${trial.failed_count} failed`;
}

export function describeRolloutState({ generation, state }) {
  return `Generation ${generation} ${STATES[state][0]}`;
}

function createWave(selector, className, text) {
  const name = { "": "the core's canaries", "*": "all other towers" }[selector] ?? createLink(selector);
  return createElement("li", "", createElement("i", className), createElement("b", "", name), createElement("small", "", text));
}

function listWaves({ waves, shadow, is_held: isHeld }, trial, towerCount) {
  if (shadow) return [createWave(shadow.selector, "not-ready", `${formatCount(shadow.reporting_count)} of ${formatCount(shadow.tower_count)} towers report`)];
  const items = waves.map(({ selector, tower_count: count, has_passed: hasPassed }) => {
    const state = hasPassed ? "passed" : trial ? describeTrial(trial) : "in trial";
    return createWave(selector, hasPassed ? "released" : "canary", `${formatCount(count)} towers · ${state}`);
  });
  const remainingCount = waves.reduce((count, wave) => count - wave.tower_count, towerCount);
  if (waves.length && remainingCount > 0) items.push(createWave("*", "not-ready", `${formatCount(remainingCount)} towers · ${isHeld ? "waiting for promote" : "next"}`));
  return items;
}

export function renderRollout({ core, fleet }) {
  const rollout = core?.rollout;
  getElement("rollout").hidden = !rollout;
  if (!rollout) return;
  getElement("rollout-title").textContent = describeRolloutState(rollout);
  getElement("rollout-hint").textContent = STATES[rollout.state][1];
  updateChildren(getElement("waves"), listWaves(rollout, core.trial, fleet.towers.tower_count));
  shadowTable.setRows(rollout.shadow?.types ?? []);
}
