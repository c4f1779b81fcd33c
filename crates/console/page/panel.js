// The panel for one partition, shard or node. The address names it, as in #shard=7, so it can be linked to.

import { ask } from "./ask.js";
import { bytes, exact, html, link, millis, rough, show, userText } from "./draw.js";
import { build, condition, spoken } from "./node.js";
import { refusals } from "./refusals.js";

const TONES = { leader: "leader", follower: "good", "no answer": "bad" };
// The address whose answer is awaited.
let askedFor;

export async function refreshPanel(state, nodes) {
  const address = location.hash;
  const [kind, name] = [...new URLSearchParams(address.slice(1))][0] ?? [];
  const heading = new Map([["node", "Node "], ["shard", "Shard "], ["partition", "Partition "]]).get(kind);
  const panel = document.getElementById("panel");
  panel.hidden = !heading;
  if (panel.dataset.address !== address) {
    panel.dataset.address = address;
    show("panel-title", heading, userText(name ?? ""));
    show("panel-body");
  }
  if (!heading || askedFor === address) return;
  if (kind === "node") return show("panel-body", ofNode(state, nodes.get(Number(name))));
  askedFor = address;
  const body = await ask("shard.json", { [kind]: name }).then((it) => ofShard(it, kind), (error) => error.message);
  if (askedFor === address) askedFor = undefined;
  if (location.hash === address) show("panel-body", body);
}

function ofShard({ shard, replicas }, kind) {
  const leader = replicas.find((it) => it.role === "leader");
  const row = (it) => html("tr", {},
    html("td", {}, link({ node: it.node }, `Node ${it.node}`), " ", html("em", { class: TONES[it.role] ?? "warn" }, it.role)),
    [it.term, it.committed, it.last_index].map((value) => html("td", {}, exact(value))));
  return [
    html("p", {}, kind === "partition" && ["It is in ", link({ shard }, `shard ${shard}`), ". "],
      leader ? `Node ${leader.node} leads it.` : html("em", { class: "bad" }, "It has no leader, so it refuses reads and writes.")),
    html("table", {}, html("tr", {}, ["", "term", "committed", "logged"].map((it) => html("th", {}, it))), replicas.map(row)),
  ];
}

const subscriptions = (rates) => `${rough(rates.subscriptions)} live, ${rough(rates.subscriptions_behind)} catching up, ` +
  `${rough(rates.subscriptions_shed_per_s)}/s too slow or refused`;

function ofNode(state, node) {
  if (!node) return "There is no such node.";
  const [tone, word] = condition(node);
  const flow = (it) => it && `${rough(it.per_s)}/s${it.per_s ? `, p99 ${millis(it.p99_ms)}` : ""}`;
  const hot = state.hottest.filter(([shard]) => shard.leader === node.id);
  const facts = {
    State: html("em", { class: tone }, word),
    Address: node.addr,
    Rack: node.rack,
    Replicas: `${exact(node.replicas)}, of which it leads ${exact(node.leaders)}`,
    Neighbours: exact(node.neighbours),
    ...(node.up && {
      Release: build(node),
      Format: `speaks up to ${node.newest_format}; ${state.status.format} is in force`,
      Writes: flow(node.rates?.writes),
      Reads: flow(node.rates?.reads),
      Subscriptions: node.rates && subscriptions(node.rates),
      Deliveries: flow(node.rates?.deliveries),
      "Hot shards": hot.length && hot.flatMap(([{ shard }], n) => [n > 0 && ", ", link({ shard }, shard)]),
      "CPU and memory": `${node.rates?.cores.toFixed(2) ?? "–"} cores, ${bytes(node.memory)}`,
      Disk: `${bytes(node.data_bytes)} of data, ${bytes(node.free_bytes)} free`,
      "Leader capacity": node.leadership?.limited_by && `${node.leadership.capacity_sixteenths}/16: ${spoken(node.leadership.limited_by)}`,
      "Purge held up": node.purge_holdup,
    }),
  };
  const known = Object.entries(facts).filter(([, value]) => value);
  const refused = refusals(state, [node]);
  return [
    html("dl", {}, known.flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)])),
    node.up && (refused.length ? html("ul", {}, refused) : html("p", { class: "empty" }, "It refuses no work.")),
  ];
}
