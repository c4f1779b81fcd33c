// The latest slow requests. Each viewer asks for its own, since any but an admin sees only those that it made.

import { ask } from "./ask.js";
import { clock, html, link, millis, show, userText } from "./draw.js";

const STAGES = ["total", "queueing", "syncing", "replicating", "reading"];
let isAsking = false;

export async function refreshSlow() {
  if (isAsking) return;
  isAsking = true;
  const note = (text) => html("p", { class: "empty" }, text);
  try {
    const requests = await ask("slow.json");
    show("slow-list", requests.length ? table(requests) : note("No request that you may see has been slow."));
  } catch (error) {
    show("slow-list", note(error.message));
  }
  isAsking = false;
}

function table(requests) {
  const row = (it) => html("tr", { title: [it.id, it.error].filter(Boolean).join(": ") },
    html("td", {}, html("time", {}, clock(it.time_ms)), " ", html("em", { class: it.error ? "bad" : "" }, it.error ? `failed ${it.kind}` : it.kind),
      it.user ? [" by ", userText(it.user)] : null,
      it.partition == null ? null : [" in ", link({ partition: it.partition }, userText(it.partition))],
      " on ", link({ node: it.node }, `node ${it.node}`)),
    it.times_ms.map((ms) => html("td", {}, ms ? millis(ms) : "–")));
  return html("table", {}, html("tr", {}, html("th", {}), STAGES.map((stage) => html("th", {}, stage))), requests.map(row));
}
