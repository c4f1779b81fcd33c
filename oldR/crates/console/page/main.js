// Polls the node for the cluster's state, and draws all of the page from it each time.

import { chart } from "./chart.js";
import { bytes, clock, cores, counted, exact, html, millis, rough, show } from "./draw.js";

// With more nodes than this, each is a shaded tile instead of a card.
const MOST_CARDS = 24;
const MOST_ROWS = 8;

const MEASURES = {
  requests: { format: rough, of: ({ rates }) => rates && rates.writes.per_s + rates.reads.per_s },
  leaders: { format: exact, of: (node) => node.leaders },
  latency: { format: millis, of: ({ rates }) => rates?.writes.p99_ms },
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
    const isSilent = error instanceof TypeError || error.name === "TimeoutError";
    announce("bad", isSilent ? "This node is not answering. Any other serves the same console." : error.message);
  }
  setTimeout(poll, state?.interval_ms ?? 1000);
}

async function refresh() {
  // By way of the origin, because a request may not inherit a password from the page's address.
  const address = new URL("console/state.json", location.origin + location.pathname);
  const response = await fetch(address, { signal: AbortSignal.timeout(15000) });
  if (!response.ok) throw new Error((await response.text()) || response.statusText);
  state = await response.json();
  const withFigures = (node) => ({ ...node, rates: state.rates[node.id], memory: state.resident_bytes[node.id] });
  nodes = new Map(state.status.nodes.map((node) => [node.id, withFigures(node)]));
  document.body.className = "";
  for (const draw of [drawHeader, drawCharts, drawNodes, drawShards, drawCatchUp, drawEvents]) draw();
}

function announce(tone, text) {
  document.getElementById("verdict").className = tone;
  show("verdict", text);
}

function drawHeader() {
  const { cluster, shards, leaderless, under_replicated, moving, directory_leader } = state.status;
  const down = state.trend.at(-1).nodes_down;
  const ailing = state.status.nodes.filter((node) => node.disk_full || node.disk_stalled || node.disk_damaged).length;
  const refusing = [...nodes.values()].filter((node) => limitsOf(node).length).length;
  const troubles = [
    down && `${counted(down, "node")} down`,
    ailing && `${counted(ailing, "disk")} full or stalled`,
    refusing && `${counted(refusing, "node")} overloaded`,
    !leaderless && under_replicated && `${counted(under_replicated, "shard")} under-replicated`,
    directory_leader == null && "the directory has no leader",
  ].filter(Boolean);
  const serving = leaderless ? `${counted(leaderless, "shard")} not serving` : "All shards serving";
  const remarks = [serving, ...troubles, moving && `${exact(moving)} moving`].filter(Boolean);
  announce(leaderless ? "bad" : troubles.length ? "warn" : "good", remarks.join(" · "));
  show("cluster", `cluster ${cluster} · ${counted(shards, "shard")} · seen from node ${state.surveyor}`);
}

function drawCharts() {
  show("throughput", chart(state, "Throughput", rough, [
    { name: "writes/s", tone: "first", value: (point) => point.writes?.per_s },
    { name: "reads/s", tone: "second", value: (point) => point.reads?.per_s },
  ]));
  show("latency", chart(state, "Latency in the leaders", millis, [
    { name: "write p99", tone: "third", value: (point) => point.writes?.p99_ms },
    { name: "write p50", tone: "first", value: (point) => point.writes?.p50_ms },
    { name: "read p99", tone: "second", value: (point) => point.reads?.p99_ms },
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

const limitsOf = (node) => Object.keys(node.rates?.refusals_per_s ?? {});
const spoken = (reason) => reason.replaceAll("_", " ");

function condition(node) {
  if (!node.up) return ["bad", node.state === "active" ? "down" : `${node.state}, down`];
  if (node.disk_damaged) return ["warn", "disk damaged"];
  if (node.stopped_replicas) return ["warn", "replicas stopped"];
  if (node.disk_stalled) return ["warn", "disk stalled"];
  if (node.disk_full) return ["warn", "disk full"];
  if (limitsOf(node).length) return ["warn", `overloaded: ${limitsOf(node).join(", ")}`];
  if (node.log_only_replicas) return ["warn", `refilling ${node.log_only_replicas} log-only`];
  if (node.catch_up) return ["warn", "catching up"];
  if (node.state === "active" && node.leadership?.limited_by) return ["warn", spoken(node.leadership.limited_by)];
  return node.state === "active" ? ["good", "up"] : ["third", node.state];
}

function facts(node) {
  const fact = (value, name) => html("span", {}, html("b", {}, value), ` ${name}`);
  return [
    fact(exact(node.leaders), `of ${exact(node.replicas)} led`),
    fact(rough(MEASURES.requests.of(node)), "req/s"),
    fact(millis(MEASURES.latency.of(node)), "p99"),
    fact(node.rates?.cores.toFixed(2) ?? "–", "cores"),
    fact(bytes(node.memory), ""),
  ];
}

function title(node) {
  const [tone, word] = condition(node);
  return [html("strong", {}, `Node ${node.id}`), html("small", {}, node.addr), html("em", { class: tone }, word)];
}

function card(node, share) {
  return html("article", { class: `node ${condition(node)[0]}`, "data-node": node.id },
    html("h4", {}, title(node)), html("i", { class: "bar", share }), html("p", {}, facts(node)));
}

function tile(node, share) {
  return html("span", { class: `node ${condition(node)[0]}`, "data-node": node.id, share }, node.id);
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
  const name = ({ shard }) => html("span", { class: "name" }, `Shard ${shard}`);
  const chips = ({ leader, replicas }) =>
    html("span", { class: "chips" }, replicas.map((id) => {
      const [tone, word] = id === leader ? ["leader", "leader"] : condition(nodes.get(id) ?? { state: "removed" });
      return html("i", { class: tone, title: `Node ${id}: ${word}` }, id);
    }));

  const risks = state.at_risk.map((shard) =>
    html("li", {}, name(shard), chips(shard), shard.leader == null
      ? html("em", { class: "bad" }, "no leader")
      : html("small", {}, `led by ${shard.leader}`)));
  const { under_replicated } = state.status;
  const listed = under_replicated > risks.length ? `${risks.length} of ${exact(under_replicated)}` : "";
  list("at-risk", "Shards at risk", listed, risks, "Every shard has all of its replicas.");

  const hot = state.hottest.map(([shard, load]) =>
    html("li", {}, name(shard), chips(shard),
      html("i", { class: "bar", share: load / state.hottest[0][1] }), html("b", {}, rough(load))));
  list("hottest", "Hot shards", "requests/s", hot, "No shard is in use.");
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
  list("catch-up", "Catching up", behind.length ? counted(behind.length, "node") : "", rows, "No node is catching up.");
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
poll();
