// A chart of the recent past, headed by its latest values. Times when a node was down are tinted.

import { clock, html, svg } from "./draw.js";

// It opens on so many surveys, and widens as more are taken.
const LEAST_SPAN = 45;

// Each of `series` has a `name`, a `tone` for the style sheet, and its `value` at a point.
export function chart({ trend, interval_ms }, title, format, series) {
  const end = trend.at(-1).at_ms;
  const start = Math.min(trend[0].at_ms, end - LEAST_SPAN * interval_ms);
  const top = roundUp(Math.max(2, ...series.flatMap(({ value }) => trend.map((it) => value(it) ?? 0))));
  const x = (point) => (100 * (point.at_ms - start)) / (end - start);

  const outages = runs(trend, interval_ms, (point) => point.nodes_down > 0).map((run) =>
    svg("rect", { class: "outage", x: x(run[0]), width: x(run.at(-1)) - x(run[0]), height: 100 }));
  const lines = series.flatMap(({ tone, value }) =>
    runs(trend, interval_ms, (point) => value(point) != null).map((run) => {
      const points = run.map((point) => `${x(point)},${100 - (100 * value(point)) / top}`).join(" ");
      return svg("g", { class: tone },
        svg("polygon", { points: `${x(run[0])},100 ${points} ${x(run.at(-1))},100` }),
        svg("polyline", { points }));
    }));
  const figure = ({ name, tone, value }) =>
    html("p", { class: tone }, html("b", {}, format(value(trend.at(-1)))), html("span", {}, name));
  const labels = (name, texts) => html("div", { class: name }, texts.map((it) => html("span", {}, it)));

  return [
    html("h2", {}, title),
    html("div", { class: "figures" }, series.map(figure)),
    html("div", { class: "plot" },
      labels("y", [top, top / 2, 0].map(format)),
      svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" },
        outages, svg("path", { class: "grid", d: "M0 0H100M0 50H100M0 100H100" }), lines.reverse()),
      labels("x", [start, (start + end) / 2, end].map(clock))),
  ];
}

// Stretches of points that pass `test`. Nothing is drawn across a time when nobody was looking.
function runs(trend, interval_ms, test) {
  const found = [];
  trend.forEach((point, index) => {
    if (!test(point)) return;
    const previous = trend[index - 1];
    const continues = previous && test(previous) && point.at_ms - previous.at_ms < 10 * interval_ms;
    if (continues) found.at(-1).push(point);
    else found.push([point]);
  });
  return found;
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 8, 10].find((step) => step * power >= value);
}
