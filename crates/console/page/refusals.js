// Why work is refused: shards that have no leader or cannot use it, full disks, and the limits that nodes have reached.

import { counted, html, link, rough } from "./draw.js";

const MOST_NODES_NAMED = 6;

// A row for each reason that any of `nodes` has.
export function refusals(state, nodes) {
  const limits = Object.entries(state.limits).map(([limit, meaning]) => {
    const rateOf = (node) => node.rates?.refusals_per_s[limit] ?? 0;
    const refusing = nodes.filter(rateOf).sort((a, b) => rateOf(b) - rateOf(a));
    return { limit, meaning, refusing, rate: refusing.reduce((sum, node) => sum + rateOf(node), 0) };
  });
  const unconfirmed = nodes.filter((node) => node.waits_for.length || node.waits_for_emptied.length);
  return [
    reason("disk full", "", "free space is below the reserve, so data may not grow", nodes.filter((node) => node.disk_full)),
    reason("unconfirmed", "", "after a reboot, replicas wait for a peer or for flotilla vouch", unconfirmed),
    ...limits.sort((a, b) => b.rate - a.rate).map((it) => reason(it.limit, `${rough(it.rate)}/s`, it.meaning, it.refusing)),
  ].filter(Boolean);
}

// Why shards that have a leader do not serve.
export function holdUps({ status: { restoring, stalls } }) {
  const restore = { name: "restoring", meaning: `${counted(restoring, "shard")} not serving until flotilla restore has finished` };
  const stalled = Object.entries(stalls).sort().map(([stall, shards]) => ({ name: "stalled", meaning: `${counted(shards, "shard")} waiting for ${stall}` }));
  return restoring ? [restore, ...stalled] : stalled;
}

export function refusingShards(state) {
  const { leaderless } = state.status;
  const unled = { name: "no leader", meaning: `${counted(leaderless, "shard")} without a leader, which takes a majority of the replicas` };
  return [...(leaderless ? [unled] : []), ...holdUps(state)].map(({ name, meaning }) => row(name, "", meaning));
}

function reason(name, rate, meaning, nodes) {
  const named = nodes.slice(0, MOST_NODES_NAMED).flatMap(({ id }, n) => [n ? ", " : " ", link({ node: id }, id)]);
  const more = nodes.length > MOST_NODES_NAMED && ` and ${nodes.length - MOST_NODES_NAMED} more`;
  return nodes.length && row(name, rate, meaning, nodes.length > 1 ? ": nodes" : ": node", ...named, more);
}

function row(name, rate, ...explanation) {
  return html("li", { class: "progress" }, html("em", { class: "warn" }, name), html("b", {}, rate), html("small", {}, explanation));
}
