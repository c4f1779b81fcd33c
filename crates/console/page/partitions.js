// The hot partitions. Each viewer asks for its own, since it sees only those that it may read.

import { ask } from "./ask.js";
import { html, link, rough, show, userText } from "./draw.js";

const KINDS = ["writes", "reads", "deliveries"];
const order = document.getElementById("order");
let isAsking = false;

// The nodes sample for a second, and the page does not wait for that.
export async function refreshPartitions() {
  if (isAsking) return;
  isAsking = true;
  const note = (text) => html("p", { class: "empty" }, text);
  try {
    const loads = await ask("top.json", { by: order.value });
    show("partition-list", loads.length ? table(loads) : note("No partition that you may read is in use."));
  } catch (error) {
    show("partition-list", note(error.message));
  }
  isAsking = false;
}

function table(loads) {
  const row = (load) => html("tr", {},
    html("td", {}, link({ shard: load.shard }, userText(load.partition))),
    KINDS.map((kind) => html("td", {}, rough(load[kind]))));
  return html("table", {}, html("tr", {}, html("th", {}), KINDS.map((kind) => html("th", {}, `${kind}/s`))), loads.map(row));
}
