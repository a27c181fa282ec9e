// The demo's picture of its network. All of it is read from the replicas.

import { type Cell, setToken, takeSecret, token } from "./client.js";
import { byID, type Child, fill, h, painter, problem, svg } from "./dom.js";
import { badge, plural, resultGrid } from "./format.js";
import { poll } from "./live.js";
import type { Status } from "./tidewatch.js";

const summary = byID("summary"), notices = byID("notices"), ring = byID("ring"), panel = byID("device"), events = byID("events");

/** The demo's own answers, from internal/cli/demo/picture.go. */
interface DeviceView {
  name: string;
  role: string;
  scope: string;
  stolen: boolean;
  revoked: boolean;
  superior: string;
  status: Status;
  shelters: { columns: string[]; rows: Cell[][] };
}

type Link = { from: string; to: string; cut: boolean };
type Device = ReturnType<typeof brief>;
type Network = { devices: Device[]; links: Link[] };
type Spot = { x: number; y: number };

/** The demo is no replica, so the client cannot call it. */
async function callDemo<Answer>(method: "GET" | "POST", path: string): Promise<Answer> {
  const response = await fetch(path, { method, headers: { Authorization: `Bearer ${token()}` }, cache: "no-store" })
    .catch(() => Promise.reject(new Error("The demo has stopped.")));
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.error.message);
  return answer;
}

let network: Network = { devices: [], links: [] }, selected = "vera";

function note(content: Child) {
  events.prepend(h("li", content));
  events.children[5]?.remove();
}

async function act(path: string) {
  try {
    note((await callDemo<{ said: string }>("POST", path)).said);
  } catch (error) {
    note(problem(error));
  }
}

async function openConsole(device: Device) {
  const tab = open(); // now, while the click still allows it
  try {
    const { url } = await callDemo<{ url: string }>("POST", `/devices/${device.name}/console`);
    if (!tab) throw new Error("The browser has not let this page open a tab.");
    tab.opener = null;
    tab.location = url;
  } catch (error) {
    tab?.close();
    note(problem(error));
  }
}

/** spot is where the ith of n devices stands, in hundredths of the ring's box. */
function spot(i: number, n: number): Spot {
  const angle = 2 * Math.PI * i / n;
  return { x: 50 + 36 * Math.sin(angle), y: 54 - 40 * Math.cos(angle) };
}

function place(element: HTMLElement, { x, y }: Spot) {
  Object.assign(element.style, { left: `${x}%`, top: `${y}%` });
  return element;
}

const trouble = (d: Device) => d.revoked ? badge("revoked", "") : d.stolen && badge("stolen", "bad");

// Colours go by the size of each group that agrees. Taken from the hashes, two are too often alike.
function hues(devices: Device[]) {
  const size = (hash: string) => devices.filter((d) => d.hash === hash).length;
  const hashes = [...new Set(devices.map((d) => d.hash))].sort((a, b) => size(b) - size(a));
  return new Map(hashes.map((hash, i) => [hash, [180, 75, 320, 255, 20][i % 5]]));
}

function drawDevice(d: Device, hue?: number) {
  const onclick = () => {
    selected = d.name;
    paint();
  };
  const element = h("button.device", { "aria-pressed": String(d.name === selected), "data-key": d.name, onclick },
    h("strong", d.name), h("small", d.role, d.scope !== "*" && h("span.wide", `, ${d.scope}`)), trouble(d),
    h("code", { title: "The state hash" }, d.hash.slice(0, 8)));
  element.style.setProperty("--hue", String(hue));
  return element;
}

function drawRing({ devices, links }: Network) {
  const at = new Map(devices.map((d, i) => [d.name, { ...d, ...spot(i, devices.length) }]));
  const hue = hues(devices);
  const wires = links.map(({ from, to, cut }) => {
    const a = at.get(from)!, b = at.get(to)!, verb = cut ? "Heal" : "Cut";
    const button = h(cut ? "button.wire.cut" : "button.wire", {
      "aria-label": `${verb} ${from} to ${to}`, "data-key": `${from} ${to}`, onclick: () => act(`/links/${from}/${to}/${verb.toLowerCase()}`),
    }, verb, h("span.wide", " link"));
    return {
      line: svg("line", { x1: a.x, y1: a.y, x2: b.x, y2: b.y, class: cut ? "cut" : (a.revoked || b.revoked) && "refused" }),
      button: place(button, { x: (a.x + b.x) / 2, y: (a.y + b.y) / 2 }),
    };
  });
  return [
    svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": "true" }, wires.map((w) => w.line)),
    devices.map((d) => place(drawDevice(d, hue.get(d.hash)), at.get(d.name)!)), wires.map((w) => w.button),
  ];
}

function drawPanel({ devices }: Network) {
  const d = devices.find(({ name }) => name === selected)!;
  const button = (selector: string, text: string, action: string) => h(selector, { "data-key": action, onclick: () => act(`/devices/${d.name}/${action}`) }, text);
  return h("div.card.padded",
    h("div.line", h("h2", `On ${d.name}'s device`), trouble(d)),
    h("div.line.muted", `${plural(d.position, "operation")}, ${d.cancelled} cancelled`,
      h("button.link.push", { "data-key": "console", onclick: () => openConsole(d) }, "Its console")),
    d.groups && h("p", `It holds every shelter, and the reports of ${d.groups.join(" and ") || "no group"}.`),
    h("div.actions",
      button(d.stolen ? "button" : "button.primary", d.stolen ? "Write a lie" : "Count 5 people in", "write"),
      d.superior && !d.stolen && button("button.danger", "Steal it", "steal"),
      d.stolen && !d.revoked && button("button.primary.danger", `Have ${d.superior} revoke it`, "revoke"),
      d.revoked && button("button.primary", "Give it back to its owner", "recover")),
    resultGrid(d.shelters.columns, d.shelters.rows));
}

function drawSummary({ devices }: Network) {
  const members = devices.filter((d) => !d.revoked);
  // With groups, devices need agree only on the partitions that they share.
  const hashesOf = (group: string | null) => new Set(members.flatMap((d) => d.partitions.filter((p) => p.group === group).map((p) => p.hash)));
  const states = Math.max(...members.flatMap((d) => d.partitions.map((p) => hashesOf(p.group).size)));
  return states > 1 ? badge(`${states} different states`, "warn") : badge(`All ${members.length} members agree`, "good");
}

/** brief keeps only what is drawn of a device, so that traffic alone redraws nothing. */
function brief({ status, ...device }: DeviceView) {
  const { state_hash: hash = "unknown", position, cancelled } = status;
  const partitions = status.partitions?.map((p) => ({ group: p.group, hash: p.state_hash ?? hash })) ?? [{ group: null, hash }];
  const groups = status.partitions?.map((p) => p.group).filter((group) => group !== null);
  return { ...device, hash, position, cancelled, partitions, groups };
}

const painters = [painter(summary, drawSummary), painter(ring, drawRing), painter(panel, drawPanel)];

function paint() {
  const drawn = { ...network, selected };
  for (const each of painters) each(drawn);
}

setToken(takeSecret("token") ?? token());
note("Cut both of a device's links and write on each side: the hashes part. Heal one, and they meet again.");
await poll(async () => {
  try {
    const { devices, links } = await callDemo<{ devices: DeviceView[]; links: Link[] }>("GET", "/network");
    network = { links, devices: devices.map(brief) };
    fill(notices);
    paint();
  } catch (error) {
    fill(notices, problem(error));
  }
  return true;
});
