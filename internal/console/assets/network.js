// The demo's picture of its network. All of it is read from the replicas.

import { get, post, session, takeSecret } from "./api.js";
import { fill, h, painter, problem, svg } from "./dom.js";
import { badge, plural, resultGrid } from "./format.js";
import { poll } from "./live.js";

const [summary, notices, ring, panel, events] = ["summary", "notices", "ring", "device", "events"].map((id) => document.getElementById(id));

let network, selected = "vera";

function note(content) {
  events.prepend(h("li", content));
  events.children[5]?.remove();
}

async function act(path) {
  try {
    note((await post(path)).said);
  } catch (error) {
    note(problem(error));
  }
}

async function openConsole(device) {
  const tab = open(); // now, while the click still allows it
  try {
    const { url } = await post(`/devices/${device.name}/console`);
    tab.opener = null;
    tab.location = url;
  } catch (error) {
    tab?.close();
    note(problem(error));
  }
}

/** spot is where the ith of n devices stands, in hundredths of the ring's box. */
function spot(i, n) {
  const angle = 2 * Math.PI * i / n;
  return { x: 50 + 36 * Math.sin(angle), y: 54 - 40 * Math.cos(angle) };
}

function place(element, { x, y }) {
  Object.assign(element.style, { left: `${x}%`, top: `${y}%` });
  return element;
}

const trouble = (d) => d.revoked ? badge("revoked", "") : d.stolen && badge("stolen", "bad");

// Colours go by the size of each group that agrees. Taken from the hashes, two are too often alike.
function hues(devices) {
  const size = (hash) => devices.filter((d) => d.hash === hash).length;
  const hashes = [...new Set(devices.map((d) => d.hash))].sort((a, b) => size(b) - size(a));
  return new Map(hashes.map((hash, i) => [hash, [180, 75, 320, 255, 20][i % 5]]));
}

function drawDevice(d, hue) {
  const onclick = () => {
    selected = d.name;
    paint();
  };
  const element = h("button.device", { "aria-pressed": String(d.name === selected), "data-key": d.name, onclick },
    h("strong", d.name), h("small", d.role, d.scope !== "*" && h("span.wide", `, ${d.scope}`)), trouble(d),
    h("code", { title: "The state hash" }, d.hash.slice(0, 8)));
  element.style.setProperty("--hue", hue);
  return element;
}

function drawRing({ devices, links }) {
  const at = new Map(devices.map((d, i) => [d.name, { ...d, ...spot(i, devices.length) }]));
  const hue = hues(devices);
  const wires = links.map(({ from, to, cut }) => {
    const [a, b, verb] = [at.get(from), at.get(to), cut ? "Heal" : "Cut"];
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
    devices.map((d) => place(drawDevice(d, hue.get(d.hash)), at.get(d.name))), wires.map((w) => w.button),
  ];
}

function drawPanel(d) {
  const button = (selector, text, action) => h(selector, { "data-key": action, onclick: () => act(`/devices/${d.name}/${action}`) }, text);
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

function drawSummary({ devices }) {
  const members = devices.filter((d) => !d.revoked);
  // With groups, devices need agree only on the partitions that they share.
  const hashesOf = (group) => new Set(members.flatMap((d) => d.partitions.filter((p) => p.group === group).map((p) => p.hash)));
  const states = Math.max(...members.flatMap((d) => d.partitions.map((p) => hashesOf(p.group).size)));
  return states > 1 ? badge(`${states} different states`, "warn") : badge(`All ${members.length} members agree`, "good");
}

/** brief keeps only what is drawn of a device, so that traffic alone redraws nothing. */
function brief({ status, ...device }) {
  const { state_hash: hash, position, cancelled } = status;
  const partitions = status.partitions?.map((p) => ({ group: p.group, hash: p.state_hash })) ?? [{ group: null, hash }];
  const groups = status.partitions?.map((p) => p.group).filter((group) => group !== null);
  return { ...device, hash, position, cancelled, partitions, groups };
}

const painters = [painter(summary, drawSummary), painter(ring, drawRing), painter(panel, (n) => drawPanel(n.devices.find((d) => d.name === selected)))];

const paint = () => painters.forEach((p) => p({ ...network, selected }));

session.token = takeSecret("token") ?? session.token;
note("Cut both of a device's links and write on each side: the hashes part. Heal one, and they meet again.");
await poll(async () => {
  try {
    const { devices, links } = await get("/network");
    network = { links, devices: devices.map(brief) };
    fill(notices);
    paint();
  } catch (error) {
    fill(notices, problem(error.code === "unreachable" ? new Error("The demo has stopped.") : error));
  }
});
