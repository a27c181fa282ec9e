// Generated from internal/console/web by npm run build.

// src/client.ts
import { Tidewatch, TidewatchError } from "./tidewatch.js";
var token = () => sessionStorage.getItem("token") ?? "";
var connect = () => new Tidewatch({ url: location.origin, token: token(), retryForMs: 0, reals: true });
var db = connect();
function setToken(token2) {
  if (token2) sessionStorage.setItem("token", token2);
  else sessionStorage.removeItem("token");
  db = connect();
}
function takeSecret(name) {
  const secret = new URLSearchParams(location.hash.slice(1)).get(name);
  if (secret) history.replaceState(null, "", location.pathname);
  return secret;
}
var codeOf = (error) => error instanceof TidewatchError ? error.code : void 0;
var messageOf = (error) => codeOf(error) === "unreachable" ? "The replica does not answer." : error.message;

// src/dom.ts
var unseen = /([\p{Cc}\p{Cf}\p{Cs}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}](?<!(?![\0-\x7f])[\p{L}\p{M}\p{S}](?:\u200c|\u200d|\ufe0f)))/u;
function spell(character) {
  return { "\n": "\\n", "	": "\\t" }[character] ?? `U+${character.codePointAt(0).toString(16).toUpperCase().padStart(4, "0")}`;
}
function append(parent, child) {
  if (child == null || child === false) return;
  if (Array.isArray(child)) {
    for (const each of child) append(parent, each);
    return;
  }
  if (child instanceof Node) return void parent.append(child);
  String(child).split(unseen).forEach((part, i) => {
    if (part) parent.append(i % 2 ? h("span.unseen", spell(part)) : part);
  });
}
function build(namespace, selector, first, children) {
  const [tag = "", ...classes] = selector.split(".");
  const element = document.createElementNS(namespace, tag);
  if (classes.length) element.classList.add(...classes);
  if (first?.constructor === Object) {
    for (const [name, value2] of Object.entries(first)) {
      if (typeof value2 === "function") element.addEventListener(name.slice(2), value2);
      else if (value2 != null && value2 !== false) element.setAttribute(name, value2 === true ? "" : String(value2));
    }
  } else {
    append(element, first);
  }
  append(element, children);
  return element;
}
var h = (selector, first, ...children) => build("http://www.w3.org/1999/xhtml", selector, first, children);
var svg = (selector, first, ...children) => build("http://www.w3.org/2000/svg", selector, first, children);
var byID = (id) => document.getElementById(id);
var focusedKey = () => document.activeElement?.dataset.key;
var byKey = (within, key) => within.querySelector(`[data-key="${CSS.escape(key)}"]`);
function fill(parent, ...children) {
  const focused = parent.contains(document.activeElement) && focusedKey();
  const scrolled = parent.querySelector(".scroll")?.scrollLeft;
  parent.replaceChildren();
  append(parent, children);
  if (scrolled) parent.querySelector(".scroll")?.scrollTo(scrolled, 0);
  if (focused) byKey(parent, focused)?.focus({ preventScroll: true });
}
function painter(parent, draw) {
  let shown;
  return (data) => {
    const text = JSON.stringify(data, (_, v) => typeof v === "bigint" ? { bigint: String(v) } : v);
    if (text !== shown) fill(parent, draw(data));
    shown = text;
  };
}
var problem = (error) => h("p.notice.bad", { role: "alert" }, messageOf(error));
function grid(headings, rows) {
  return h(
    "div.scroll.card",
    { tabindex: 0, "data-key": "grid" },
    h("table", h("thead", h("tr", headings)), h("tbody", rows))
  );
}

// src/format.ts
import { Real } from "./tidewatch.js";
var count = (n) => Number(n).toLocaleString("en");
var plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(n, 1)) / 3));
  return `${(n / 1e3 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}
var tones = { live: "good", cancelled: "bad", revoked: "bad", waiting: "warn", overwritten: "warn" };
var badge = (text, tone = tones[text]) => h("span", { class: `badge ${tone ?? ""}` }, text);
var isNumber = (v) => typeof v === "number" || typeof v === "bigint" || v instanceof Real;
function value(v, most = 200) {
  if (v === null) return h("span.special", "NULL");
  if (isNumber(v)) return h("span.number", String(v));
  if (typeof v !== "string") return h("span.special", `blob, ${bytes(v.length)}`);
  return h("bdi", v.length > most ? `${v.slice(0, most).replace(/[\ud800-\udbff]$/, "")}\u2026` : v);
}
var cell = (v) => h("td", { class: isNumber(v) && "right", dir: typeof v === "string" && "auto" }, value(v));
function resultGrid(columns, rows) {
  const headings = columns.map((name, i) => h("th", { class: isNumber(rows[0]?.[i]) && "right" }, name));
  return grid(headings, rows.map((row) => h("tr", row.map(cell))));
}

// src/live.ts
var pollMs = 400;
var events = new EventTarget();
var sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
async function poll(step) {
  while (await step()) {
    do
      await sleep(pollMs);
    while (document.hidden);
  }
}

// src/network.ts
var summary = byID("summary");
var notices = byID("notices");
var ring = byID("ring");
var panel = byID("device");
var events2 = byID("events");
async function callDemo(method, path) {
  const response = await fetch(path, { method, headers: { Authorization: `Bearer ${token()}` }, cache: "no-store" }).catch(() => Promise.reject(new Error("The demo has stopped.")));
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.error.message);
  return answer;
}
var network = { devices: [], links: [] };
var selected = "vera";
function note(content) {
  events2.prepend(h("li", content));
  events2.children[5]?.remove();
}
async function act(path) {
  try {
    note((await callDemo("POST", path)).said);
  } catch (error) {
    note(problem(error));
  }
}
async function openConsole(device) {
  const tab = open();
  try {
    const { url } = await callDemo("POST", `/devices/${device.name}/console`);
    if (!tab) throw new Error("The browser has not let this page open a tab.");
    tab.opener = null;
    tab.location = url;
  } catch (error) {
    tab?.close();
    note(problem(error));
  }
}
function spot(i, n) {
  const angle = 2 * Math.PI * i / n;
  return { x: 50 + 36 * Math.sin(angle), y: 54 - 40 * Math.cos(angle) };
}
function place(element, { x, y }) {
  Object.assign(element.style, { left: `${x}%`, top: `${y}%` });
  return element;
}
var trouble = (d) => d.revoked ? badge("revoked", "") : d.stolen && badge("stolen", "bad");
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
  const element = h(
    "button.device",
    { "aria-pressed": String(d.name === selected), "data-key": d.name, onclick },
    h("strong", d.name),
    h("small", d.role, d.scope !== "*" && h("span.wide", `, ${d.scope}`)),
    trouble(d),
    h("code", { title: "The state hash" }, d.hash.slice(0, 8))
  );
  element.style.setProperty("--hue", String(hue));
  return element;
}
function drawRing({ devices, links }) {
  const at = new Map(devices.map((d, i) => [d.name, { ...d, ...spot(i, devices.length) }]));
  const hue = hues(devices);
  const wires = links.map(({ from, to, cut }) => {
    const a = at.get(from), b = at.get(to), verb = cut ? "Heal" : "Cut";
    const button = h(cut ? "button.wire.cut" : "button.wire", {
      "aria-label": `${verb} ${from} to ${to}`,
      "data-key": `${from} ${to}`,
      onclick: () => act(`/links/${from}/${to}/${verb.toLowerCase()}`)
    }, verb, h("span.wide", " link"));
    return {
      line: svg("line", { x1: a.x, y1: a.y, x2: b.x, y2: b.y, class: cut ? "cut" : (a.revoked || b.revoked) && "refused" }),
      button: place(button, { x: (a.x + b.x) / 2, y: (a.y + b.y) / 2 })
    };
  });
  return [
    svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": "true" }, wires.map((w) => w.line)),
    devices.map((d) => place(drawDevice(d, hue.get(d.hash)), at.get(d.name))),
    wires.map((w) => w.button)
  ];
}
function drawPanel({ devices }) {
  const d = devices.find(({ name }) => name === selected);
  const button = (selector, text, action) => h(selector, { "data-key": action, onclick: () => act(`/devices/${d.name}/${action}`) }, text);
  return h(
    "div.card.padded",
    h("div.line", h("h2", `On ${d.name}'s device`), trouble(d)),
    h(
      "div.line.muted",
      `${plural(d.position, "operation")}, ${d.cancelled} cancelled`,
      h("button.link.push", { "data-key": "console", onclick: () => openConsole(d) }, "Its console")
    ),
    d.groups && h("p", `It holds every shelter, and the reports of ${d.groups.join(" and ") || "no group"}.`),
    h(
      "div.actions",
      button(d.stolen ? "button" : "button.primary", d.stolen ? "Write a lie" : "Count 5 people in", "write"),
      d.superior && !d.stolen && button("button.danger", "Steal it", "steal"),
      d.stolen && !d.revoked && button("button.primary.danger", `Have ${d.superior} revoke it`, "revoke"),
      d.revoked && button("button.primary", "Give it back to its owner", "recover")
    ),
    resultGrid(d.shelters.columns, d.shelters.rows)
  );
}
function drawSummary({ devices }) {
  const members = devices.filter((d) => !d.revoked);
  const hashesOf = (group) => new Set(members.flatMap((d) => d.partitions.filter((p) => p.group === group).map((p) => p.hash)));
  const states = Math.max(...members.flatMap((d) => d.partitions.map((p) => hashesOf(p.group).size)));
  return states > 1 ? badge(`${states} different states`, "warn") : badge(`All ${members.length} members agree`, "good");
}
function brief({ status, ...device }) {
  const { state_hash: hash = "unknown", position, cancelled } = status;
  const partitions = status.partitions?.map((p) => ({ group: p.group, hash: p.state_hash ?? hash })) ?? [{ group: null, hash }];
  const groups = status.partitions?.map((p) => p.group).filter((group) => group !== null);
  return { ...device, hash, position, cancelled, partitions, groups };
}
var painters = [painter(summary, drawSummary), painter(ring, drawRing), painter(panel, drawPanel)];
function paint() {
  const drawn = { ...network, selected };
  for (const each of painters) each(drawn);
}
setToken(takeSecret("token") ?? token());
note("Cut both of a device's links and write on each side: the hashes part. Heal one, and they meet again.");
await poll(async () => {
  try {
    const { devices, links } = await callDemo("GET", "/network");
    network = { links, devices: devices.map(brief) };
    fill(notices);
    paint();
  } catch (error) {
    fill(notices, problem(error));
  }
  return true;
});
