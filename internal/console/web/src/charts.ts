// The last few minutes of the replica's lag and traffic, as this tab has seen them.

import { fill, h, svg } from "./dom.js";
import { bytes, count } from "./format.js";
import { onPoll, replica } from "./live.js";
import type { Status } from "./tidewatch.js";

const spanMs = 180_000, stepMs = 1000;

type Sample = Record<"time" | "received" | "sent" | "shown" | "to fetch" | "unacknowledged" | "lag", number>;

const samples: Sample[] = [];
let last: { time: number; status: Status } | undefined;

/** recordHistory samples the status for as long as the tab is signed in, whichever page is open. */
export function recordHistory(signal: AbortSignal) {
  onPoll(signal, () => {
    const { status, error } = replica, now = performance.now();
    if (!status || error || last && now - last.time < stepMs) return;
    if (last) {
      const { time, status: before } = last;
      const perSecond = (n: number) => n * 1000 / (now - time);
      const traffic = (name: "bytes_in" | "bytes_out") => perSecond(status.peers.reduce((sum, peer) =>
        sum + Math.max(0, peer[name] - (before.peers.find((p) => p.key === peer.key) ?? peer)[name]), 0));
      samples.push({
        time: now, received: traffic("bytes_in"), sent: traffic("bytes_out"), shown: perSecond(Math.max(0, status.position - before.position)),
        "to fetch": status.behind, unacknowledged: status.unacknowledged, lag: status.lag_ms ?? 0,
      });
    }
    last = { time: now, status };
    while (samples[0] && now - samples[0].time > spanMs) samples.shift();
  });
}

const whole = (n: number) => count(Math.round(n));

type Chart = { title: string; series: (keyof Sample)[]; spell(n: number): string };

const charts: Chart[] = [
  { title: "Lag", series: ["lag"], spell: (ms) => `${whole(ms)} ms` },
  { title: "Backlog", series: ["to fetch", "unacknowledged"], spell: whole },
  { title: "Traffic", series: ["received", "sent"], spell: (n) => `${bytes(n)}/s` },
  { title: "Operations a second", series: ["shown"], spell: whole },
];

/** ceiling is the round number at the top of a chart. */
function ceiling(most: number) {
  const power = 10 ** Math.floor(Math.log10(Math.max(most, 1)));
  return power * ([1, 2, 5].find((step) => step * power >= most) ?? 10);
}

function drawChart({ title, series, spell }: Chart) {
  const top = ceiling(Math.max(0, ...samples.flatMap((s) => series.map((name) => s[name]))));
  const end = samples.at(-1);
  // A hidden tab takes no samples, so a gap breaks the line.
  const path = (name: keyof Sample) => samples.map((s, i) =>
    `${s.time - (samples[i - 1]?.time ?? -Infinity) < 5 * stepMs ? "L" : "M"}${100 - (end!.time - s.time) / spanMs * 100} ${100 - s[name] / top * 100}`).join("");
  return h("li.card",
    h("div.line", h("strong", title), h("span.push.muted", `up to ${spell(top)}`)),
    svg("svg.chart", { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": "true" },
      series.map((name, i) => svg(`path.series${i}`, { d: path(name) }))),
    h("div.line", series.map((name, i) => h(`span.legend.series${i}`, `${name} ${spell(end?.[name] ?? 0)}`))));
}

export function history(signal: AbortSignal) {
  const list = h("ul.cards.charts");
  onPoll(signal, () => fill(list, charts.map(drawChart)));
  return list;
}
