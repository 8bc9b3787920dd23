// The states of the towers that have each label value.

import { createElement, createLink, getElement, updateChildren } from "./dom.js";
import { classifyNode, formatCount, NODE_STATES, sumValues } from "./format.js";

function countStates(indicesByHubId, hubs, release) {
  const counts = Object.fromEntries(NODE_STATES.map((state) => [state, 0]));
  for (const hub of hubs) {
    const degradedIndices = new Set(hub.degraded_tower_indices);
    for (const index of indicesByHubId.get(hub.id) ?? []) counts[classifyNode(hub.tower_generations[index] ?? null, degradedIndices.has(index), release)] += 1;
  }
  return counts;
}

// `labels` is the result of /api/v1/labels.
export function renderLabels(labels, { core, fleet }) {
  const cells = Object.keys(labels).sort().flatMap((name) =>
    Object.keys(labels[name]).sort().flatMap((value) => {
      const counts = countStates(new Map(Object.entries(labels[name][value])), fleet.hubs, core?.release);
      const bars = NODE_STATES.filter((state) => counts[state]).map((state) => {
        const bar = Object.assign(createElement("div", state), { title: `${formatCount(counts[state])} ${state}` });
        bar.style.flexGrow = counts[state];
        return bar;
      });
      return [createLink(`${name}=${value}`), createElement("div", "track", ...bars), createElement("span", "", formatCount(sumValues(counts)))];
    }),
  );
  updateChildren(getElement("labels"), cells);
  getElement("labels").parentElement.hidden = !cells.length;
}
