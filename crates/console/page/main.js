// Polls the node for the cluster's state, and draws all of the page from it each time.

import { ask } from "./ask.js";
import { chart } from "./chart.js";
import { addressOf, bytes, clock, cores, counted, exact, html, link, millis, rough, show } from "./draw.js";
import { build, condition, limitsOf, spoken } from "./node.js";
import { refreshPanel } from "./panel.js";
import { refreshPartitions } from "./partitions.js";
import { holdUps, refusals, refusingShards } from "./refusals.js";
import { refreshSlow } from "./slow.js";

// With more nodes than this, each is a shaded tile instead of a card.
const MOST_CARDS = 24;
const MOST_ROWS = 8;

const MEASURES = {
  requests: { format: rough, of: ({ rates }) => rates && rates.writes.per_s + rates.reads.per_s },
  leaders: { format: exact, of: (node) => node.leaders },
  latency: { format: millis, of: ({ rates }) => rates?.writes.p99_ms },
  subscriptions: { format: rough, of: ({ rates }) => rates?.subscriptions },
  deliveries: { format: rough, of: ({ rates }) => rates?.deliveries.per_s },
  lag: { format: millis, of: ({ rates }) => rates?.deliveries.p99_ms },
  slow: { format: rough, of: ({ rates }) => rates?.subscriptions_shed_per_s },
  cores: { format: cores, of: ({ rates }) => rates?.cores },
  memory: { format: bytes, of: (node) => node.memory },
};

const EVENTS = {
  nodes_down: (ids) => ["bad", `${nameNodes(ids)} stopped answering`],
  nodes_up: (ids) => ["good", `${nameNodes(ids)} came up`],
  leaders_moved: ([count, reasons]) =>
    ["first", `${counted(count, "shard")} changed leader${reasons.length ? `: ${reasons.map(spoken).join(", ")}` : ""}`],
  whole: () => ["good", "Every shard is whole again"],
};

const measureChoice = document.getElementById("measure");
let state, nodes, pointedAt;

async function poll() {
  try {
    if (!document.hidden) await refresh();
  } catch (error) {
    document.body.className = "stale";
    announce("bad", error.message);
  }
  setTimeout(poll, state?.interval_ms ?? 1000);
}

async function refresh() {
  state = await ask("state.json");
  const withFigures = (node) => ({ ...node, rates: state.rates[node.id], memory: state.resident_bytes[node.id] });
  nodes = new Map(state.status.nodes.map((node) => [node.id, withFigures(node)]));
  document.body.className = "";
  for (const draw of [drawHeader, drawCharts, drawNodes, drawShards, drawRefusals, drawCatchUp, drawEvents]) draw();
  refreshPartitions();
  refreshSlow();
  refreshPanel(state, nodes);
}

function announce(tone, text) {
  document.getElementById("verdict").className = tone;
  show("verdict", text);
}

function drawHeader() {
  const { cluster, shards, leaderless, under_replicated, moving, directory_leader, standby } = state.status;
  const down = state.trend.at(-1).nodes_down;
  const ailing = state.status.nodes.filter((node) => node.disk_full || node.disk_stalled || node.disk_damaged).length;
  const overdue = state.status.nodes.filter((node) => node.purge_overdue_ms).length;
  const refusing = [...nodes.values()].filter((node) => limitsOf(node).length).length;
  const troubles = [
    ...waitsAmong(state.status.nodes),
    down && `${counted(down, "node")} down`,
    ailing && `${counted(ailing, "disk")} full or stalled`,
    refusing && `${counted(refusing, "node")} overloaded`,
    overdue && `${counted(overdue, "node")} late in purging removed data`,
    !leaderless && under_replicated && `${counted(under_replicated, "shard")} under-replicated`,
    standby?.shards_behind && `the standby region ${leaderless ? "may be" : "is"} behind with ${counted(standby.shards_behind, "shard")}`,
    directory_leader == null && "the directory has no leader",
  ].filter(Boolean);
  const mayBeCutOff = 2 * state.status.nodes.filter((node) => node.up).length <= state.status.nodes.length;
  const proviso = mayBeCutOff ? ` as far as node ${state.surveyor} can see, but it may be cut off: run flotilla status` : "";
  const outages = [leaderless && `${counted(leaderless, "shard")} not serving${proviso}`, ...holdUps(state).map((it) => it.meaning)].filter(Boolean);
  const remarks = [...(outages.length ? outages : ["All shards serving"]), ...troubles, moving && `${exact(moving)} moving`].filter(Boolean);
  announce(outages.length ? "bad" : troubles.length ? "warn" : "good", remarks.join(" · "));
  const { purged_through_ms } = state.status;
  const purged = purged_through_ms ? ` · purged up to ${new Date(purged_through_ms).toLocaleString()}` : "";
  const builds = [...new Set(state.status.nodes.filter((node) => node.up).map(build))];
  const release = builds.length > 2 ? `${builds.length} builds` : builds.join(" and ");
  show("cluster", `cluster ${cluster} · ${release} · ${counted(shards, "shard")}${purged} · seen from node ${state.surveyor}`);
}

// Which nodes wait to be confirmed by an absent or emptied one, and the way out.
function waitsAmong(all) {
  const advise = (isRestored, isEmptied) => {
    const awaited = (node) => ((isEmptied ? node.waits_for_emptied : node.waits_for) ?? []).filter((id) => id !== node.id);
    const waiting = all.filter((node) => awaited(node).length && node.restored === isRestored);
    const peers = [...new Set(waiting.flatMap(awaited))].map((id) => `node ${id}`).join(", ");
    const ids = waiting.map((node) => node.id);
    const wait = isEmptied ? `cannot be confirmed by emptied ${peers}:` : `wait for ${peers}: bring that back, or`;
    const way = isRestored ? "see flotilla recover" : `if they were not rolled back, run flotilla vouch ${ids.join(" ")}`;
    return ids.length && `${isRestored ? "restored" : "rebooted"} nodes (${ids.join(", ")}) ${wait} ${way}`;
  };
  const alone = all.filter((node) => node.waits_for?.includes(node.id)).map(({ id, restored }) => restored
    ? `restored node ${id} has no peer: start any nodes that have joined since, or see flotilla recover`
    : `rebooted node ${id} has no peer to confirm its disk: if it was not rolled back, run flotilla vouch ${id}`);
  return [...[false, true].flatMap((isRestored) => [advise(isRestored, false), advise(isRestored, true)]), ...alone];
}

// What is added up over the nodes leaves out those that have given no figures.
function among(hasFigures) {
  const count = [...nodes.values()].filter(hasFigures).length;
  return count && count < nodes.size ? `on ${count} of ${nodes.size} nodes` : "";
}

const amongAnswering = () => among((node) => node.up);
const amongMeasured = () => among((node) => node.rates);

function drawCharts() {
  const totalled = (title) => [title, html("small", {}, amongMeasured())];
  show("throughput", chart(state, totalled("Throughput"), rough, [
    { name: "writes/s", tone: "first", value: (point) => point.writes?.per_s },
    { name: "reads/s", tone: "second", value: (point) => point.reads?.per_s },
  ]));
  show("latency", chart(state, totalled("Latency in the leaders"), millis, [
    { name: "write p99", tone: "third", value: (point) => point.writes?.p99_ms },
    { name: "write p50", tone: "first", value: (point) => point.writes?.p50_ms },
    { name: "read p99", tone: "second", value: (point) => point.reads?.p99_ms },
  ]));
  show("failures", chart(state, totalled("Failed calls"), rough, [
    { name: "failed/s", tone: "bad", value: (point) => point.failed_per_s },
    { name: "refused as overloaded/s", tone: "warn", value: (point) => point.refused_per_s },
  ]));
  show("safety", chart(state, "Shard health", exact, [
    { name: "under-replicated", tone: "warn", value: (point) => point.under_replicated },
    { name: "leaderless", tone: "bad", value: (point) => point.leaderless },
  ]));
}

function drawNodes() {
  const all = [...nodes.values()];
  const measure = MEASURES[measureChoice.value];
  const most = Math.max(0, ...all.map((node) => measure.of(node) ?? 0));
  const draw = all.length > MOST_CARDS ? tile : card;
  const racks = [...Map.groupBy(all, (node) => node.rack)]
    .sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }))
    .map(([name, members]) =>
      html("div", { class: "rack" },
        html("h3", {}, name || "no rack", html("small", {}, countUp(members))),
        html("div", {}, members.map((node) => draw(node, measure.of(node) / most)))));
  document.getElementById("nodes").className = `${draw.name}s`;
  show("racks", racks);
  show("node-count", countUp(all));
  show("scale", "0", html("i", {}), measure.format(most));
  drawDetail();
}

const countUp = (members) => `${members.filter((node) => node.up).length} of ${members.length} up`;

function facts(node) {
  const fact = (value, name) => html("span", {}, html("b", {}, value), ` ${name}`);
  return [
    fact(exact(node.leaders), `of ${exact(node.replicas)} led`),
    fact(rough(MEASURES.requests.of(node)), "req/s"),
    fact(millis(MEASURES.latency.of(node)), "p99"),
    fact(node.rates?.cores.toFixed(2) ?? "–", "cores"),
    fact(bytes(node.memory), ""),
    ...(node.rates?.subscriptions ? [
      fact(rough(node.rates.subscriptions), "subscribed"),
      fact(rough(MEASURES.deliveries.of(node)), "sent/s"),
      fact(millis(MEASURES.lag.of(node)), "lag"),
    ] : []),
    ...(node.rates?.subscriptions_behind ? [fact(rough(node.rates.subscriptions_behind), "catching up")] : []),
    ...(MEASURES.slow.of(node) ? [fact(rough(MEASURES.slow.of(node)), "slow or refused/s")] : []),
  ];
}

function title(node) {
  const [tone, word] = condition(node);
  return [html("strong", {}, `Node ${node.id}`), html("small", {}, node.addr), html("em", { class: tone }, word)];
}

const nodeAttributes = (node) => ({ class: `node ${condition(node)[0]}`, "data-node": node.id, href: addressOf({ node: node.id }) });

function card(node, share) {
  return html("a", nodeAttributes(node),
    html("h4", {}, title(node)), html("i", { class: "bar", share }), html("p", {}, facts(node)));
}

function tile(node, share) {
  return html("a", { ...nodeAttributes(node), share }, node.id);
}

function drawDetail() {
  const node = nodes.get(pointedAt);
  show("detail", node ? [...title(node), ...facts(node)] : "Point at a node for its figures.");
}

function list(id, heading, remark, rows, otherwise) {
  show(id, html("h2", {}, heading, html("small", {}, remark)),
    rows.length ? html("ul", {}, rows) : html("p", { class: "empty" }, otherwise));
}

function drawShards() {
  const name = ({ shard }) => html("span", { class: "name" }, link({ shard }, `Shard ${shard}`));
  const chips = ({ leader, replicas }) =>
    html("span", { class: "chips" }, replicas.map((id) => {
      const [tone, word] = id === leader ? ["leader", "leader"] : condition(nodes.get(id) ?? { state: "removed" });
      return html("i", { class: tone, title: `Node ${id}: ${word}` }, link({ node: id }, id));
    }));

  const risks = state.at_risk.map((shard) =>
    html("li", {}, name(shard), chips(shard), shard.leader == null
      ? html("em", { class: "bad" }, "no leader")
      : html("small", {}, `led by ${shard.leader}`)));
  const { shards_at_risk } = state;
  const listed = shards_at_risk > risks.length ? `the first ${risks.length} are listed` : "";
  list("at-risk", shards_at_risk ? `${counted(shards_at_risk, "shard")} at risk` : "Shards at risk", listed, risks, "Every shard has all of its replicas.");

  const hot = state.hottest.map(([shard, load]) =>
    html("li", {}, name(shard), chips(shard),
      html("i", { class: "bar", share: load / state.hottest[0][1] }), html("b", {}, rough(load))));
  list("hottest", "Hot shards", `requests/s ${amongAnswering()}`, hot, "No shard is in use.");
}

function drawRefusals() {
  list("refusals", "Refused work", amongMeasured(), [...refusingShards(state), ...refusals(state, [...nodes.values()])], "No work is being refused.");
}

// The most that each node has had left to fetch, against which its progress is drawn.
let backlogs = new Map();

function drawCatchUp() {
  const behind = state.status.nodes.filter((node) => node.catch_up);
  backlogs = new Map(behind.map(({ id, catch_up }) => [id, Math.max(catch_up.bytes_left, backlogs.get(id) ?? 0)]));
  const rows = behind.slice(0, MOST_ROWS / 2).map(({ id, catch_up: it }) =>
    html("li", { class: "progress" },
      html("span", { class: "name" }, `Node ${id}`),
      html("i", { class: "bar", share: 1 - it.bytes_left / backlogs.get(id) }),
      html("b", {}, it.seconds_left == null ? "waiting" : it.bytes_left ? `${exact(it.seconds_left)} s` : ""),
      html("small", {}, `${counted(it.shards_left, "shard")}${it.bytes_left ? ` and ${bytes(it.bytes_left)}` : ""} left, at ${bytes(it.bytes_per_s)}/s`)));
  list("catch-up", "Catching up", behind.length ? counted(behind.length, "node") : amongAnswering(), rows, "No node is catching up.");
}

function nameNodes(ids) {
  return ids.length > 4 ? counted(ids.length, "node") : `Node${ids.length > 1 ? "s" : ""} ${ids.join(", ")}`;
}

function drawEvents() {
  const rows = state.events.map(({ at_ms, kind, detail }) => {
    const [tone, text] = EVENTS[kind](detail);
    return html("li", { class: tone }, html("time", {}, clock(at_ms)), html("span", {}, text));
  });
  list("events", "Events", "while watched", rows, "Nothing has happened.");
}

measureChoice.addEventListener("change", () => state && drawNodes());
document.getElementById("racks").addEventListener("pointerover", ({ target }) => {
  pointedAt = Number(target.closest(".node")?.dataset.node ?? pointedAt);
  drawDetail();
});
addEventListener("hashchange", () => state && refreshPanel(state, nodes));
addEventListener("keydown", ({ key }) => key === "Escape" && document.getElementById("close").click());
document.getElementById("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  const { kind, wanted } = event.target.elements;
  location.hash = addressOf({ [kind.value]: wanted.value });
});
poll();
