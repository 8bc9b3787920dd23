// Polls the core site's JSON API and renders it. All server text enters the page as text nodes.

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 5000;
const HISTORY_LENGTH = 150;
const MAX_GENERATION_ROWS = 4;
const HEALTHY_ON_TIME_SHARE = 0.99;
const HEALTHY_CONNECTED_SHARE = 0.95;
const GRID_COLUMN_COUNT = 25;
const GRID_CELL_PX = 12;

const TABLE_COLUMNS = [
  ["Node", (node) => node.id, String],
  ["Generation", (node) => node.generation, formatGeneration],
  ["Decisions/s", (node) => node.traffic.decisions_per_s, formatCount],
  ["Low confidence", (node) => node.traffic.low_confidence_share, formatShare],
  ["On time", (node) => node.traffic.on_time_share, formatShare],
  ["Fallbacks/s", (node) => sumValues(Object.values(node.traffic.fallbacks_per_s)), formatCount],
  ["Budget use", (node) => node.budget_ratio, formatShare],
  ["Download", (node) => node.transfer_share, formatShare],
  ["Unsent deltas", (node) => node.outbox_deltas, formatCount],
];
const MACHINE_COLUMN_TITLES = ["Node", "Generation", "Budget use", "Download"];

const historyByTitle = new Map();
const cardsByHubId = new Map();
let status = null;
let towerList = null;
let sortColumnIndex = 0;

function getElement(id) {
  return document.getElementById(id);
}

function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

function sumValues(values) {
  return values.reduce((total, value) => total + value, 0);
}

function formatCount(value) {
  return value.toLocaleString("en-US", { maximumFractionDigits: value < 10 ? 1 : 0 });
}

// Rounds down, so that a share below 1 is never shown as 100%.
function formatShare(share, digitCount = 1) {
  const scale = 10 ** digitCount;
  return share === null ? "–" : `${(Math.floor(share * 100 * scale + 1e-9) / scale).toFixed(digitCount)}%`;
}

function formatGeneration(generation) {
  return generation === null ? "disconnected" : generation === 0 ? "not ready" : String(generation);
}

function classifyGeneration(generation) {
  if (!generation) return generation === null ? "disconnected" : "not-ready";
  const released = status.core?.release?.released ?? generation;
  return generation < released ? "outdated" : generation > released ? "canary" : "released";
}

function createSparkline(title, value) {
  const values = [...(historyByTitle.get(title) ?? []), ...(value === null ? [] : [value])].slice(-HISTORY_LENGTH);
  historyByTitle.set(title, values);
  const maximum = Math.max(...values) || 1;
  const [svg, line] = ["svg", "polyline"].map((tag) => document.createElementNS("http://www.w3.org/2000/svg", tag));
  svg.setAttribute("viewBox", `0 0 ${Math.max(values.length - 1, 1)} 1`);
  svg.setAttribute("preserveAspectRatio", "none");
  line.setAttribute("points", values.map((sample, index) => `${index},${1 - sample / maximum}`).join(" "));
  svg.append(line);
  return svg;
}

function createTile(title, value, text, caption) {
  const labels = [createElement("h2", "", title), createElement("strong", "", text), createElement("small", "", caption)];
  return createElement("article", "", ...labels, createSparkline(title, value));
}

function renderTiles({ towers, hubs }, release) {
  const { traffic, connected_count: connectedCount } = towers;
  const current = Object.entries(towers.generation_counts).filter(([generation]) => generation >= release?.released);
  const rolloutShare = release && connectedCount ? sumValues(current.map(([, count]) => count)) / connectedCount : null;
  const machines = hubs.flatMap((hub) => hub.machines);
  const machineText = `${machines.filter((machine) => machine.generation !== null).length} / ${machines.length}`;
  const towerText = `${formatCount(connectedCount)} / ${formatCount(towers.tower_count)}`;
  const fallbackText = formatCount(sumValues(Object.values(traffic.fallbacks_per_s)));
  const lowConfidenceText = `${formatShare(traffic.low_confidence_share)} low confidence`;
  const transferText = towers.transfer_share === null ? "of connected towers" : `downloads at ${formatShare(towers.transfer_share, 0)}`;
  getElement("tiles").replaceChildren(
    createTile("On-time escalations", traffic.on_time_share, formatShare(traffic.on_time_share, 2), `${fallbackText} fallbacks/s`),
    createTile("Decisions per second", traffic.decisions_per_s, formatCount(traffic.decisions_per_s), lowConfidenceText),
    createTile("Connected towers", connectedCount, towerText, `${machineText} hub machines`),
    createTile("Rollout", rolloutShare, formatShare(rolloutShare), transferText),
  );
}

// Each row is [label, share of the bar, colour class, value text].
function renderBars(id, rows) {
  const cells = rows.flatMap(([label, share, className, text]) => {
    const bar = createElement("div", className);
    bar.style.width = `${Math.min(share, 1) * 100}%`;
    return [createElement("span", "", label), createElement("div", "track", bar), createElement("span", "", text)];
  });
  getElement(id).replaceChildren(...(cells.length ? cells : [createElement("small", "", "None")]));
}

function renderGenerations(towers) {
  const { 0: notReadyCount, ...countsByGeneration } = towers.generation_counts;
  const counts = Object.entries(countsByGeneration).reverse();
  const rows = counts.slice(0, MAX_GENERATION_ROWS).map(([number, count]) => [`generation ${number}`, count, classifyGeneration(+number)]);
  rows.push(
    ["older", sumValues(counts.slice(MAX_GENERATION_ROWS).map(([, count]) => count)), "outdated"],
    ["not ready", notReadyCount, "not-ready"],
    ["disconnected", towers.tower_count - towers.connected_count, "disconnected"],
  );
  const shownRows = rows.filter(([, count]) => count);
  renderBars("generations", shownRows.map(([label, count, className]) => [label, count / towers.tower_count, className, formatCount(count)]));
}

function renderFallbacks(fallbacksPerSecond) {
  const rates = Object.entries(fallbacksPerSecond).sort((first, second) => second[1] - first[1]);
  renderBars("fallbacks", rates.map(([reason, rate]) => [reason, rate / rates[0][1], "accent", `${formatCount(rate)}/s`]));
}

function renderBudgets(hubs) {
  const links = [
    ["tower link", (hub) => hub.towers.max_budget_ratio],
    ["access link", (hub) => hub.access_budget_ratio],
    ["hub to core", (hub) => hub.core_budget_ratio],
  ];
  const rows = links.flatMap(([name, getRatio]) => {
    const busiest = hubs.toSorted((first, second) => getRatio(second) - getRatio(first)).slice(0, 1);
    return busiest.map((hub) => [`${name} (${hub.id})`, getRatio(hub), "accent", formatShare(getRatio(hub), 0)]);
  });
  renderBars("budgets", rows);
}

// One canvas per hub instead of one element per tower keeps a fleet of thousands cheap to draw.
function drawTowerGrid(generations, colours) {
  const canvas = createElement("canvas", "");
  canvas.width = GRID_COLUMN_COUNT * GRID_CELL_PX;
  canvas.height = Math.ceil(generations.length / GRID_COLUMN_COUNT) * GRID_CELL_PX;
  const context = canvas.getContext("2d");
  generations.forEach((generation, index) => {
    const [column, row] = [index % GRID_COLUMN_COUNT, Math.floor(index / GRID_COLUMN_COUNT)];
    context.fillStyle = colours[classifyGeneration(generation)];
    context.fillRect(column * GRID_CELL_PX, row * GRID_CELL_PX, GRID_CELL_PX - 2, GRID_CELL_PX - 2);
  });
  return canvas;
}

function isHubHealthy({ machines, towers }) {
  return (
    machines.every((machine) => machine.generation !== null) &&
    (towers.traffic.on_time_share ?? 1) >= HEALTHY_ON_TIME_SHARE &&
    towers.connected_count >= HEALTHY_CONNECTED_SHARE * towers.tower_count
  );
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
  const states = ["released", "canary", "outdated", "not-ready", "disconnected"];
  const colours = Object.fromEntries(states.map((state) => [state, style.getPropertyValue(`--${state}`)]));
  for (const hub of hubs) {
    const card = cardsByHubId.get(hub.id);
    const machines = hub.machines.map((machine) => createElement("i", classifyGeneration(machine.generation)));
    card.classList.toggle("unhealthy", !isHubHealthy(hub));
    card.replaceChildren(
      createElement("div", "", createElement("b", "", hub.id), ...machines),
      createElement("small", "", `${formatShare(hub.towers.traffic.on_time_share)} on time · link ${formatShare(hub.access_budget_ratio, 0)}`),
      drawTowerGrid(hub.tower_generations, colours),
    );
  }
}

function showNotice(text) {
  Object.assign(getElement("notice"), { textContent: text, hidden: !text });
}

function describeCoreProblem(core) {
  if (core?.suspension) return `Commits are suspended: ${core.suspension}`;
  if (!core?.leader_id) return "This site knows no leader. Publishing waits for a quorum; decisions continue.";
  if (!core.release) return "No generation exists yet. Run cellcascade publish.";
  return core.paused ? "Releases are paused. Run cellcascade resume to continue." : "";
}

function renderStatus() {
  const { site_id: siteId, core, fleet } = status;
  const facts = { site: siteId, leader: core?.leader_id, "released generation": core?.release?.released, canary: core?.release?.canary };
  getElement("site").textContent = Object.entries(facts).filter(([, value]) => value).map((fact) => fact.join(" ")).join(" · ");
  showNotice(describeCoreProblem(core));
  renderTiles(fleet, core?.release);
  renderGenerations(fleet.towers);
  renderFallbacks(fleet.towers.traffic.fallbacks_per_s);
  renderBudgets(fleet.hubs);
  renderHubs(fleet.hubs);
}

function renderNodeTable() {
  const getValue = TABLE_COLUMNS[sortColumnIndex][1];
  const towers = towerList.towers.toSorted((first, second) => (sortColumnIndex ? (getValue(second) ?? -1) - (getValue(first) ?? -1) : 0));
  const machines = status.fleet.hubs.find((hub) => hub.id === towerList.hub_id)?.machines ?? [];
  const rows = [...machines, ...towers].map((node) => {
    const cells = TABLE_COLUMNS.map(([title, getCellValue, formatValue]) => {
      const isApplicable = !machines.includes(node) || MACHINE_COLUMN_TITLES.includes(title);
      return createElement("td", "", isApplicable ? formatValue(getCellValue(node)) : "");
    });
    cells[0].prepend(createElement("i", classifyGeneration(node.generation)));
    return createElement("tr", `#${node.id}` === location.hash ? "selected" : "", ...cells);
  });
  getElement("detail-title").textContent = `${towerList.hub_id}: ${machines.length} machines, ${towers.length} towers`;
  getElement("nodes").replaceChildren(...rows);
}

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

// The URL fragment holds the ID of the hub or tower that the dialog shows.
async function refreshDetail() {
  const [dialog, fragment] = [getElement("detail"), location.hash];
  if (!fragment) return dialog.close();
  try {
    towerList = await fetchJson(`api/v1/towers/${encodeURIComponent(decodeURIComponent(fragment.slice(1)))}`);
    renderNodeTable();
  } catch (error) {
    towerList = null;
    getElement("detail-title").textContent = error.message;
    getElement("nodes").replaceChildren();
  }
  if (!dialog.open && fragment === location.hash) {
    dialog.showModal();
    dialog.querySelector(".selected")?.scrollIntoView({ block: "center" });
  }
}

async function pollStatus() {
  try {
    status = await fetchJson("api/v1/status");
    document.body.classList.remove("stale");
    renderStatus();
    await refreshDetail();
  } catch (error) {
    document.body.classList.add("stale");
    showNotice(`The core site does not respond (${error.message}). The figures below are out of date.`);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

TABLE_COLUMNS.forEach(([title], index) => {
  const button = createElement("button", "", title);
  button.onclick = () => {
    sortColumnIndex = index;
    if (towerList) renderNodeTable();
  };
  getElement("columns").append(createElement("th", "", button));
});
getElement("search").onsubmit = (event) => {
  event.preventDefault();
  location.hash = encodeURIComponent(event.target.query.value.trim().toLowerCase());
};
getElement("detail").onclose = () => history.replaceState(null, "", location.pathname);
window.onhashchange = refreshDetail;
pollStatus();
