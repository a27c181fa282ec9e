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
var cells = (sql, params) => db.query(sql, params, { arrays: true });
var records = async (sql, params) => (await db.query(sql, params)).rows;
var quote = (name) => `"${name.replaceAll('"', '""')}"`;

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
function build(namespace, selector, first, children2) {
  const [tag2 = "", ...classes] = selector.split(".");
  const element = document.createElementNS(namespace, tag2);
  if (classes.length) element.classList.add(...classes);
  if (first?.constructor === Object) {
    for (const [name, value2] of Object.entries(first)) {
      if (typeof value2 === "function") element.addEventListener(name.slice(2), value2);
      else if (value2 != null && value2 !== false) element.setAttribute(name, value2 === true ? "" : String(value2));
    }
  } else {
    append(element, first);
  }
  append(element, children2);
  return element;
}
var h = (selector, first, ...children2) => build("http://www.w3.org/1999/xhtml", selector, first, children2);
var svg = (selector, first, ...children2) => build("http://www.w3.org/2000/svg", selector, first, children2);
var byID = (id) => document.getElementById(id);
var focusedKey = () => document.activeElement?.dataset.key;
var byKey = (within, key) => within.querySelector(`[data-key="${CSS.escape(key)}"]`);
function fill(parent, ...children2) {
  const focused = parent.contains(document.activeElement) && focusedKey();
  const scrolled = parent.querySelector(".scroll")?.scrollLeft;
  parent.replaceChildren();
  append(parent, children2);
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
function dialog(title, ...children2) {
  const life = new AbortController();
  const opener = focusedKey();
  const close = () => element.close();
  const typedIn = /* @__PURE__ */ new Set();
  function leave2(e) {
    if (![...typedIn].some((field2) => field2.isConnected && field2.value)) return close();
    e.preventDefault();
    const question = dialog("Discard what you have typed?", h(
      "div.actions",
      h("button.primary", { onclick: () => question.close() }, "Keep writing"),
      h("button.danger", { onclick: () => {
        question.close();
        close();
      } }, "Discard it")
    ));
  }
  const element = h("dialog", {
    "aria-label": title,
    onmousedown: (e) => e.target === element && e.detail < 2 && leave2(e),
    onkeydown: (e) => e.key === "Escape" && !e.isComposing && leave2(e),
    oncancel: (e) => e.target === element && e.cancelable && leave2(e),
    // as by a phone's Back button
    oninput: (e) => e instanceof InputEvent && e.target.form && typedIn.add(e.target),
    onclose: () => {
      life.abort();
      element.remove();
      if (opener) byKey(document, opener)?.focus();
    }
  }, h("div.sheet", h("header", h("h2", title), h("button.quiet", { onclick: leave2 }, "Close")), children2));
  document.body.append(element);
  element.showModal();
  return { close, signal: life.signal };
}
var field = (label, control) => h("label.field", h("span", label), control);
function form(selector, submit, ...children2) {
  const failure = h("div.failure");
  let busy = false;
  const element = h(selector, {
    onclick: (e) => e.detail > 1 && e.target.closest("button")?.type === "submit" && e.preventDefault(),
    onsubmit: async (e) => {
      e.preventDefault();
      if (busy) return;
      busy = true;
      element.ariaBusy = "true";
      fill(failure);
      try {
        await submit();
      } catch (error) {
        fill(failure, problem(error));
      }
      busy = false;
      element.ariaBusy = "false";
    }
  }, children2, failure);
  return element;
}
var problem = (error) => h("p.notice.bad", { role: "alert" }, messageOf(error));
var caveat = (warning) => warning && h("p.notice.warn", { role: "alert" }, `Warning: ${warning}.`);
function warn(warning) {
  if (warning) dialog("Saved, with a warning", caveat(warning));
}
var empty = (...text) => h("p.empty", text);
function grid(headings, rows) {
  return h(
    "div.scroll.card",
    { tabindex: 0, "data-key": "grid" },
    h("table", h("thead", h("tr", headings)), h("tbody", rows))
  );
}
function facts(...pairs) {
  return h("dl.facts", pairs.filter(([, value2]) => value2).map(([name, value2]) => [h("dt", name), h("dd", value2)]));
}
function searchBox(label, search, initial = "") {
  let timer;
  const oninput = (e) => {
    clearTimeout(timer);
    timer = setTimeout(() => search(e.target.value.trim()), 250);
  };
  return h("input", { type: "search", placeholder: label, "aria-label": label, value: initial, oninput });
}

// src/format.ts
import { Real } from "./tidewatch.js";
var count = (n) => Number(n).toLocaleString("en");
var plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(n, 1)) / 3));
  return `${(n / 1e3 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}
var duration = (s) => s < 90 ? `${Math.ceil(s)} s` : `${Math.round(s / 60)} min`;
function time(ms) {
  const date = new Date(Number(ms));
  if (Number.isNaN(date.getTime())) return h("time", `${ms} ms`);
  const today = date.toDateString() === (/* @__PURE__ */ new Date()).toDateString();
  const text = today ? date.toLocaleTimeString() : date.toLocaleString();
  return h("time", { datetime: date.toISOString() }, text);
}
function colour(hex) {
  return `oklch(${0.58 + parseInt(hex.slice(4, 5), 16) / 80} 0.16 ${parseInt(hex.slice(0, 4), 16) % 360})`;
}
function tag(hex, digits = 12) {
  const swatch = h("i");
  swatch.style.background = colour(hex);
  return h("code.tag", { title: hex }, swatch, hex.slice(0, digits));
}
var stateTag = (hash, digits) => hash ? tag(hash, digits) : h("span.muted", "rebuilding");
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
var joined = (items, separator = ", ") => items.flatMap((item, i) => i ? [separator, item] : [item]);
var lines = (text) => h("pre", text.split("\n").map((line) => [line, document.createTextNode("\n")]));

// src/live.ts
var pollMs = 400;
var restFactor = 4;
var events = new EventTarget();
var replica = {};
var sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
async function poll(step) {
  while (await step()) {
    do
      await sleep(pollMs);
    while (document.hidden);
  }
}
function pollStatus() {
  return poll(async () => {
    try {
      Object.assign(replica, { status: await db.status(), error: void 0 });
    } catch (error) {
      replica.error = error;
    }
    if (codeOf(replica.error) === "unauthorized") return false;
    events.dispatchEvent(new Event("poll"));
    return true;
  });
}
function onPoll(signal, f) {
  events.addEventListener("poll", f, { signal });
  f();
}
function live(signal, load, draw) {
  const failure = h("div"), content = h("div", h("p.empty.loading", "Loading\u2026"));
  const paint = painter(content, draw);
  let loadedAt, restUntil = 0, running = 0, latest = 0;
  const version = () => `${replica.status?.position} ${replica.status?.state_hash}`;
  async function reload() {
    const turn = ++latest, began = performance.now(), at = version();
    running++;
    const { data, error } = await load().then((data2) => ({ data: data2 }), (error2) => ({ error: error2 }));
    running--;
    if (turn !== latest || signal.aborted) return;
    const now = performance.now();
    restUntil = now + restFactor * (now - began);
    const code = codeOf(error), away = code === "unreachable" || code === "catching_up";
    loadedAt = away || code === "overloaded" ? void 0 : at;
    fill(failure, error && !away && problem(error));
    content.hidden = Boolean(error) && !away;
    if (!error) paint(data);
  }
  onPoll(signal, () => {
    if (!running && !replica.error && loadedAt !== version() && performance.now() >= restUntil) reload();
  });
  return Object.assign(h("div", failure, content), { reload });
}

// src/names.ts
var freshMs = 5e3;
var mostKnown = 5e3;
var known = /* @__PURE__ */ new Map();
var waiting = /* @__PURE__ */ new Map();
async function fetchWaiting() {
  const batch = new Map(waiting);
  waiting.clear();
  if (known.size > mostKnown) known.clear();
  const names = await db.names([...batch.keys()]).catch(() => void 0);
  for (const [key, elements] of batch) {
    const name = names?.get(key);
    known.set(key, { name, at: performance.now() });
    for (const element of elements) fill(element, name);
  }
}
function nameOf(key) {
  const { name, at = -Infinity } = known.get(key) ?? {};
  const element = h("bdi.name", name);
  if (performance.now() - at > freshMs) {
    if (waiting.size === 0) queueMicrotask(fetchWaiting);
    waiting.set(key, [...waiting.get(key) ?? [], element]);
  }
  return element;
}
var forgetNames = () => known.clear();

// src/history.ts
var longValue = 4e3;
var shownItems = 200;
var opLink = (op, text = h("code", op.slice(0, 12))) => h("button.link", { type: "button", "data-key": `op ${op}`, onclick: () => showOp(op) }, text);
var keyLink = (key, digits) => h("a.key", { href: `#/grants/${key}`, "data-key": `key ${key}` }, tag(key, digits), nameOf(key));
var rowName = (table, key) => [table, " (", joined(key.map((v) => value(v))), ")"];
function liveDialog(title, load, draw) {
  const content = h("div");
  content.append(live(dialog(title, content).signal, load, draw));
}
function sets(list, lost = () => false) {
  return h("dl.sets", list.map((set) => {
    const shown = [set.add && Number(set.value) > 0 && "+", set.value === "" ? h("span.special", "empty") : value(set.value, longValue)];
    return [h("dt", set.column), h("dd", lost(set) ? h("del", shown) : shown)];
  }));
}
function verdict(write) {
  if (write.status !== "live") return badge(write.status);
  const won = write.sets.filter((s) => s.won).length;
  if (!won && !write.won) return badge("overwritten");
  return badge(won < write.sets.length ? "partly in effect" : "in effect", "good");
}
function drawWrite(write) {
  return h(
    "li.card",
    h("div.line", h("strong", write.verb), verdict(write), h("span.push.muted", time(write.time_ms))),
    sets(write.sets, (set) => !set.won),
    h("div.line.muted", "by", keyLink(write.author), opLink(write.op, write.status === "cancelled" ? "Why is it cancelled?" : "Details"))
  );
}
function showRow(table, key) {
  liveDialog("Row history", () => db.history(table, key), (writes) => [
    h("p", rowName(table, key)),
    writes.length ? h("ol.stack", writes.map(drawWrite)) : empty("Nobody has written this row."),
    h("p.muted", "A value that is struck out no longer counts. Times are by each author's own clock.")
  ]);
}
function some(items, draw) {
  return [items.slice(0, shownItems).map(draw), items.length > shownItems && h("li.muted", `and ${items.length - shownItems} more`)];
}
var drawGrant = (g) => [h("strong", g.role), " in ", h("bdi", g.scope === "*" ? "every scope" : g.scope), g.replaces && [", in place of ", tag(g.replaces)]];
function drawChange(c) {
  return h(
    "li.card",
    h(
      "div.line",
      h("strong", c.marker ? `settle the ${c.verb} of` : c.verb),
      h("span", rowName(c.table, c.row)),
      h("button.link.push", { onclick: () => showRow(c.table, c.row) }, "History")
    ),
    sets(c.sets)
  );
}
function drawChain(chain) {
  return h("ol.chain", chain.map((g, i) => i === chain.length - 1 ? h("li", h("strong", "the founders")) : h("li", keyLink(g.key), " ", drawGrant(g), " ", g.status !== "live" && badge(g.status))));
}
var section = (title, content) => content && [h("h3", title), content];
function drawOp(e) {
  const ops = (ids) => ids?.length && h("span.line", some(ids, (id) => opLink(id)));
  return [
    e.reason && h("p.notice.bad", e.reason.replace(/\b([0-9a-f]{12})[0-9a-f]{52}\b/g, "$1"), ". ", e.by && opLink(e.by, "See it")),
    facts(
      ["Id", h("code", e.op)],
      ["Kind", [e.kind, " ", badge(e.status)]],
      ["Author", [keyLink(e.author), `, its operation number ${e.seq}`]],
      ["Written", [time(e.time_ms), " by the author's clock"]],
      ["Saved here", time(e.received_ms)],
      ["Also saved by", plural(e.acked_by.length, "peer")],
      ["Parents", ops(e.parents)],
      ["Ends", e.revokes && plural(e.revokes.length, "grant")],
      ["Keeps through", ops(e.marks ? [...e.cut ?? [], ...e.marks.map((m) => m.op)] : e.cut)],
      ["Withdraws", e.withdraws && opLink(e.withdraws)],
      ["Founders", e.founders && [joined(e.founders.map((key) => tag(key))), `, of whom ${e.threshold} must sign`]]
    ),
    section("Changes", e.changes && h("ol.stack", some(e.changes, drawChange))),
    section("Grants", e.grants && h("ul.chain", some(e.grants, (g) => h("li", keyLink(g.key), " ", drawGrant(g))))),
    section("Schema", e.schema && lines(e.schema)),
    section("By whose authority", e.chains.length > 0 && e.chains.map(drawChain))
  ];
}
function showOp(op) {
  liveDialog("Operation", () => db.explain(op), drawOp);
}

// src/activity.ts
function drawEntry(e) {
  return h(
    "li.entry",
    opLink(e.op, h(e.status === "cancelled" ? "del" : "span", h("bdi", e.summary))),
    e.status !== "live" && badge(e.status),
    h("span.line.push.muted", keyLink(e.author), time(e.received_ms))
  );
}
function activity(signal, author) {
  let status;
  const cursors = [];
  const onchange = (e) => {
    status = e.target.value === "cancelled" ? "cancelled" : void 0;
    cursors.length = 0;
    page.reload();
  };
  const step = (text, possible, move) => h("button", { disabled: !possible, "data-key": text, onclick: () => {
    move();
    page.reload();
  } }, text);
  const load = async () => ({
    depth: cursors.length,
    ...await db.logPage({ status, before: cursors.at(-1), author: author || void 0 })
  });
  const page = live(signal, load, ({ ops, next, depth }) => [
    ops.length ? h("ol.card.list", ops.map(drawEntry)) : empty(next ? "Nothing in this stretch. There may be older ones." : "No such operations."),
    h("div.pager", h("span"), (depth > 0 || next > 0) && [step("Newer", depth, () => cursors.pop()), step("Older", next, () => cursors.at(-1) !== next && cursors.push(next))])
  ]);
  return [
    h(
      "div.toolbar",
      h("h1", "Activity", /^[0-9a-f]+$/.test(author) && [" of ", keyLink(author)]),
      h(
        "select",
        { "aria-label": "Status", onchange },
        h("option", { value: "" }, "All operations"),
        h("option", { value: "cancelled" }, "Only cancelled")
      )
    ),
    page
  ];
}

// src/writer.ts
import { encode, TidewatchError as TidewatchError2 } from "./tidewatch.js";
function writer(send) {
  const unanswered = /* @__PURE__ */ new Map();
  return async (body) => {
    const text = encode(body), requestId = unanswered.get(text);
    const answer = await send(body, { requestId }).catch((error) => {
      if (error instanceof TidewatchError2 && error.maybeSaved) unanswered.set(text, error.requestId);
      throw error;
    });
    unanswered.delete(text);
    return { ...answer, repeated: requestId !== void 0 };
  };
}
var newRequestId = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

// src/confirm.ts
var shownGrants = 8;
var shownOps = 5;
var andMore = (n, capped = false) => n > 0 && h("li.muted", `and ${capped ? "at least " : ""}${count(n)} more`);
async function drawOps(ids, total, fate) {
  const ops = await Promise.all(ids.slice(0, shownOps).map((id) => db.op(id)));
  return total > 0 && [
    h("h3", `${plural(total, "operation")} would be ${fate}`),
    h("ul.chain", ops.map((o) => h("li", opLink(o.op, h("bdi", o.summary)))), andMore(total - ops.length))
  ];
}
function drawLastSync({ linked, last_sync_ms }) {
  if (linked) return h("p", "The device is linked to this one now, and all its work so far is here.");
  if (!last_sync_ms) return h("p.notice.warn", "None of the device's work has reached this one. Whatever it has done would be cancelled.");
  return h("p.notice.warn", "The device's work has reached this one up to ", time(last_sync_ms), ". Whatever it has done since would be cancelled.");
}
async function drawEffect(e) {
  const { grants: grants2, revocations: revocations2 } = e;
  return [
    revocations2.length > 0 && [
      h("h3", "Revocations that would change"),
      h("ul.chain", revocations2.map((r) => h("li", "of ", r.keys.slice(0, shownGrants).map((key) => tag(key)), " by ", tag(r.author), " would be ", badge(r.status))))
    ],
    grants2.length > 0 && [
      h("h3", "Grants that would change"),
      h(
        "ul.chain",
        grants2.slice(0, shownGrants).map((g) => h("li", tag(g.key), nameOf(g.key), " ", drawGrant(g), " would be ", badge(g.status))),
        andMore(grants2.length - shownGrants, grants2.length >= 1e3)
      )
    ],
    await drawOps(e.cancelled_ops, e.cancelled, "cancelled"),
    await drawOps(e.revived_ops, e.revived, "back in effect"),
    e.cut && !e.cancelled && drawLastSync(e.cut),
    e.warning && h("p", `Warning: ${e.warning}.`),
    !e.cancelled && !e.revived && h("h3", "No operation that is here now would be affected")
  ];
}
function confirm(title, verb, inputs, steps) {
  const effect = h("div.card.padded.effect", { "aria-live": "polite" }), button = h("button.primary.danger", verb);
  let latest = 0, requestId, changeAnswers;
  async function preview() {
    const turn = ++latest;
    requestId = newRequestId();
    button.disabled = true;
    fill(effect, h("p.muted", "Working out what would happen\u2026"));
    const draw = async (e) => ({ shown: e && await (steps.draw ?? drawEffect)(e), changesAnswers: e?.changes_answers });
    const { shown, changesAnswers, error } = await steps.preview().then(draw).catch((error2) => ({ error: error2 }));
    if (turn !== latest) return;
    changeAnswers = changesAnswers;
    fill(effect, error ? problem(error) : shown);
    effect.hidden = !error && !shown;
    button.disabled = !shown;
  }
  const submit = async () => {
    const answer = await steps.act({ requestId, changeAnswers });
    close();
    steps.done?.(answer);
  };
  const body = form("form.stack", submit, inputs, effect, button);
  body.addEventListener("input", preview);
  const { close } = dialog(title, body);
  preview();
}

// src/handover.ts
async function showHandOver(key) {
  const status = await db.status().catch(() => ({ values: true }));
  if (!status.values) return;
  const verdict2 = h("div", { "aria-live": "polite" }, h("p.muted", "Asking the device to hand over its photos and other values\u2026"));
  dialog("The device is revoked", verdict2);
  const answer = await db.askToHandOver(key).catch((error) => ({ may_wipe: false, reason: messageOf(error) }));
  if (answer.may_wipe) fill(verdict2, h("p", "The device has handed over its photos and other values, and may be wiped."));
  else fill(verdict2, h("p.notice.warn", `Do not wipe the device yet: ${answer.reason}. Run tidewatch wipe there, which hands them over first.`));
}

// src/asking.ts
function ask(title, warning, verb, act) {
  const submit = () => act().then(() => sheet.close());
  const sheet = dialog(title, form("form.stack", submit, h("div", warning), h("button.primary.danger", verb)));
}
async function listReferences() {
  const { tables: tables2 } = await db.catalog();
  const references = [];
  for (const { name: child } of tables2) {
    const columns = await records("SELECT * FROM pragma_foreign_key_list(?) ORDER BY id, seq", [child]);
    for (const { id, table, on_delete } of columns.filter(({ seq }) => seq === 0)) {
      const pairs = columns.filter((column) => column.id === id);
      const parent = tables2.find(({ name }) => name.toLowerCase() === String(table).toLowerCase());
      if (!parent) continue;
      const from = pairs.map((pair) => quote(String(pair.from))).join();
      const to = pairs.map((pair, i) => quote(String(pair.to ?? parent.key[i]))).join();
      references.push({ child, from, parent: parent.name, to, onDelete: String(on_delete) });
    }
  }
  return references;
}
var fates = { CASCADE: "will be deleted too", "SET NULL": "will lose the reference", "SET DEFAULT": "will lose the reference" };
async function listEffects(table, where, key) {
  const references = await listReferences();
  const reached = /* @__PURE__ */ new Map();
  let hasCycle = false;
  function follow2(parent, condition2, path) {
    for (const reference of references.filter((r) => r.parent === parent)) {
      const { child, from, to, onDelete } = reference;
      const fate = fates[onDelete];
      hasCycle ||= path.includes(reference);
      if (!fate || path.includes(reference)) continue;
      const refers = `(${from}) IN (SELECT ${to} FROM ${quote(parent)} WHERE ${condition2})`;
      reached.set(fate + child, { child, fate, conditions: [...reached.get(fate + child)?.conditions ?? [], refers] });
      if (onDelete === "CASCADE") follow2(child, refers, [...path, reference]);
    }
  }
  follow2(table, where, []);
  const effects = [];
  for (const { child, fate, conditions } of reached.values()) {
    const [counted] = await records(`SELECT count(*) AS n FROM ${quote(child)} WHERE ${conditions.join(" OR ")}`, key);
    if (counted?.n) effects.push(`${hasCycle ? "At least " : ""}${plural(counted.n, "row")} of ${child} ${fate}.`);
  }
  const children2 = [...reached.values()].map(({ child }) => child);
  return [...effects, ...await listUnknowns(table, children2)];
}
async function listUnknowns(table, children2) {
  const sql = "SELECT name FROM sqlite_master WHERE type = 'trigger' AND tbl_name COLLATE NOCASE IN (SELECT value FROM json_each(?)) ORDER BY name";
  const { rows: triggers, groups, unsynced_groups: unsynced } = await cells(sql, [JSON.stringify([table, ...children2])]);
  const lacksGroups = groups && (!groups.includes("*") || Boolean(unsynced?.length));
  return [
    ...children2.length > 0 && lacksGroups ? ["Rows of groups that this device lacks, or has not synced, may be deleted too."] : [],
    ...triggers.length > 0 ? [`Triggers may change or delete other rows: ${triggers.join(", ")}.`] : []
  ];
}
function askToDelete(table, where, key, remove) {
  const warning = h("div", { "aria-live": "polite" }, "Rows that refer to it may be deleted too.");
  let said;
  async function recount() {
    const effects = await listEffects(table, where, key).catch(() => ["Rows that refer to it may be deleted too. They could not be counted."]);
    const lines2 = effects.length > 0 ? effects : ["No other row goes with it."], before = said;
    warning.replaceChildren(...lines2.map((text) => h("p", text)));
    said = lines2.join();
    return (before ?? said) === said;
  }
  ask("Delete this row?", warning, "Delete it on every device", async () => {
    if (!await recount()) throw new Error("What goes with this row has changed. It is not deleted yet. Confirm again to delete it.");
    return remove();
  });
  void recount();
}

// src/invites.ts
var changed = new EventTarget();
function roleSelect() {
  const select = h("select", { required: true });
  db.catalog().then(({ roles }) => select.append(...roles.slice(1).reverse().map((r) => h("option", { value: r.name }, r.name))));
  return select;
}
function drawCode(rows) {
  const path = rows.flatMap((row, y) => [...row].map((cell2, x) => cell2 === "1" ? `M${x} ${y}h1v1h-1z` : "")).join("");
  return svg("svg.qr", { viewBox: `0 0 ${rows.length} ${rows.length}`, role: "img", "aria-label": "The ticket, as a QR code" }, svg("path", { d: path }));
}
function showTicket({ ticket, qr, expires, warning }) {
  changed.dispatchEvent(new Event("change"));
  dialog("The ticket", h(
    "div.stack",
    caveat(warning),
    qr && drawCode(qr),
    h("p", "On the new device, scan this or run the command, before ", time(Date.parse(expires)), ". This device must be serving then."),
    h("code.card.padded", `tidewatch join ${ticket}`)
  ));
}
function inviteForm() {
  const role = roleSelect(), scope = h("input", { required: true, placeholder: "a group, or * for all" });
  const name = h("input", { placeholder: "or let each device choose" }), label = h("input", { placeholder: "for your own list" });
  const uses = h("input", { type: "number", min: 1, max: 1e3, value: 1, required: true });
  const life = h("select", Object.entries({ "An hour": 1, "A day": 24, "A week": 168 }).map(([text, hours]) => h("option", { value: hours * 3600 }, text)));
  const submit = async () => {
    const ticket = await db.invite({
      role: role.value,
      scope: scope.value.trim(),
      name: name.value.trim(),
      label: label.value.trim(),
      uses: Number(uses.value),
      seconds: Number(life.value),
      qr: true
    });
    close();
    showTicket(ticket);
  };
  const { close } = dialog("Invite", form(
    "form.stack",
    submit,
    field("Role", role),
    field("Scope", scope),
    field("Name", name),
    field("Label", label),
    field("Devices", uses),
    field("Good for", life),
    h("button.primary", "Make a ticket")
  ));
}
function tickets(signal) {
  const withdraw2 = (id) => ask("Void this ticket?", "It will let no more devices in. Those that have joined stay.", "Void it", () => db.voidTicket(id).then(list.reload));
  const load = async () => (await db.tickets()).filter((t, i) => t.status === "open" || i < 5);
  const list = live(signal, load, (all) => all.length > 0 && [
    h("h2", "This device's tickets"),
    h("ul.card.list", all.map((t) => h(
      "li.entry",
      h(
        "span.line.grow",
        h("bdi", t.label || t.name),
        h("span", drawGrant(t)),
        h("span.muted", `${t.joined.length} of ${t.uses} used`),
        t.status === "open" ? h("span.muted", "until ", time(Date.parse(t.expires))) : badge(t.status)
      ),
      t.status === "open" && h("button.link.danger", { "data-key": `void ${t.id}`, onclick: () => withdraw2(t.id) }, "Void")
    )))
  ]);
  changed.addEventListener("change", list.reload, { signal });
  return list;
}

// src/revoke.ts
var localTime = (ms) => new Date(ms - new Date(ms).getTimezoneOffset() * 6e4).toISOString().slice(0, 19);
function revoke(key, { move, sinceMs } = {}) {
  const radio = (name) => h("input", { type: "radio", name });
  const stolen = radio("why"), leaving = radio("why"), again = radio("why"), until = radio("cut"), none = radio("cut");
  const replace = h("input", { type: "checkbox" });
  const partial = h("input", { type: "checkbox" });
  const partly = h("fieldset", { hidden: true }, h("label", partial, "Go ahead, though this device has left out some groups, or cannot pay to end every grant"));
  const since = h("input", {
    type: "datetime-local",
    step: 1,
    max: localTime(Date.now() + 6e4),
    "aria-label": "When it was last in safe hands",
    oninput: () => {
      until.checked = true;
      sinceMs = void 0;
    }
  });
  if (sinceMs) {
    stolen.checked = until.checked = true;
    since.value = localTime(sinceMs);
  }
  const disputes = h("fieldset", { hidden: true });
  let disputed = {};
  let shown = {};
  const cuts = h(
    "fieldset",
    { hidden: true },
    h("legend", "Which of its work stays?"),
    h("label", until, h("span.line", "What had arrived here by", since)),
    h("label", none, "Nothing")
  );
  function chosenCut() {
    if (leaving.checked) return { keep_all: true };
    if (again.checked) return { keep_live: true };
    if (stolen.checked && none.checked) return { keep_none: true };
    if (stolen.checked && until.checked && since.value) return { since: new Date(sinceMs ?? since.value).toISOString() };
  }
  function askAbout(proposed, since2) {
    const choice = (cut, ...label) => h("label", h("input", { type: "radio", name: "last", oninput: () => {
      disputed.cut = cut;
    } }), h("span.line", label));
    disputed = { since: since2 };
    disputes.hidden = false;
    fill(
      disputes,
      h("legend", "These changes say that they were made on one side of that time, and arrived here on the other. Which is the last that was really the owner's?"),
      choice({ tips: proposed.tips }, "Go by when they arrived"),
      proposed.disputed.map((e) => choice({ keep_through: e.op }, "Keep up to ", h("bdi", e.summary), h("span.muted", "says ", time(e.time_ms), ", arrived ", time(e.received_ms))))
    );
  }
  const revocationBy = (cut) => ({ key, ...cut, move, partial: partial.checked || void 0 });
  function dryRun(cut) {
    const revocation = revocationBy(cut);
    return db.dryRun({ revoke: revocation }).catch(async (error) => {
      if (codeOf(error) === "forbidden") {
        await db.dryRun({ revoke: { ...revocation, partial: true } });
        partly.hidden = false;
      }
      throw error;
    });
  }
  async function preview() {
    cuts.hidden = !stolen.checked;
    const chosen = chosenCut();
    if (chosen?.since !== disputed.since) disputed = {};
    disputes.hidden = !disputed.since;
    const cut = disputed.since ? disputed.cut : chosen;
    if (!cut) return;
    const mine = {};
    shown = mine;
    const effect = await dryRun(cut), proposed = effect.cut;
    if (mine !== shown) return;
    if (proposed.disputed.length > 0) return void askAbout(proposed, cut.since);
    shown.tips = proposed.tips;
    shown.bystanders = proposed.bystanders;
    return effect;
  }
  async function sign(options) {
    if (!stolen.checked && String((await dryRun(chosenCut())).cut.tips) !== String(shown.tips)) {
      leaving.dispatchEvent(new Event("input", { bubbles: true }));
      throw new Error("More of the device's work has just arrived, so nothing was changed. Look again, and confirm.");
    }
    const revocation = { ...revocationBy({ tips: shown.tips }), bystanders: shown.bystanders };
    if (String((await dryRun({ tips: shown.tips })).cut.bystanders) !== String(shown.bystanders)) {
      leaving.dispatchEvent(new Event("input", { bubbles: true }));
      throw new Error("The cut has just come to cancel other members' work, so nothing was changed. Look again, and confirm.");
    }
    return replace.checked ? db.replace({ ...revocation, qr: true }, options) : db.revoke(revocation, options);
  }
  function done(answer) {
    if ("ticket" in answer) showTicket(answer);
    else if (replace.checked) warn(answer.warning);
    if (!stolen.checked && !move) showHandOver(key);
  }
  confirm(move ? "Move a cut" : "Revoke a device", move ? "Move" : "Revoke", [
    h("p", tag(key, 64), nameOf(key)),
    h(
      "fieldset",
      h("legend", "What happened?"),
      h("label", stolen, "It was stolen or lost"),
      h("label", leaving, "It is leaving, and all its work so far stays"),
      h("label", again, "It was revoked before or has cancelled work, and only what is live stays")
    ),
    cuts,
    disputes,
    partly,
    !move && h("fieldset", h("label", replace, "Make a ticket for a device that replaces it"))
  ], { preview, act: sign, done });
}
function withdraw(op) {
  confirm("Withdraw a revocation", "Withdraw", h("p", "The device gets its rights back, and what the revocation cancelled counts again."), {
    preview: () => db.dryRun({ withdraw: op }),
    act: (options) => db.withdraw(op, options)
  });
}

// src/alerts.ts
function topUpButton(key, failure) {
  const requestId = newRequestId();
  function done({ warning }) {
    fill(failure);
    warn(warning);
  }
  const onclick = () => db.topUp(key, { requestId }).then(done, (error) => fill(failure, problem(error)));
  return h("button.link", { "data-key": `top up ${key}`, "aria-label": `Top up ${key.slice(0, 12)}`, onclick }, "Top up");
}
var ownAlerts = ({ key, alerts: alerts2 }) => alerts2.filter((a) => a.key === key).map((a) => h(["low_allowance", "unaccepted_grant"].includes(a.kind) ? "p.notice.warn" : "p.notice.bad", `This device ${a.message}. `, a.op && acceptButton(a.op)));
function acceptButton(op) {
  const onclick = () => db.accept(op).catch((error) => warn(messageOf(error)));
  return h("button.link", { "data-key": `accept ${op}`, onclick }, "Accept");
}
function drawAlert(a, failure) {
  return h(
    "li.entry",
    h("span.line.grow", keyLink(a.key), `${a.message}.`, a.enrolled_by && h("span.muted", "Enrolled by ", keyLink(a.enrolled_by))),
    h(
      "span.line.tools",
      h("a", { href: `#/activity/${a.key}` }, "Activity"),
      a.kind === "low_allowance" && topUpButton(a.key, failure),
      a.kind === "disputed_cut" ? h("button.link", { "data-key": `alert ${a.kind} ${a.key}`, onclick: () => revoke(a.key, { move: true, sinceMs: a.since_ms }) }, "Confirm or move") : h("button.link.danger", { "data-key": `alert ${a.kind} ${a.key}`, onclick: () => revoke(a.key) }, "Revoke")
    )
  );
}
function follow(signal, pick2, draw) {
  const element = h("div"), paint = painter(element, draw);
  onPoll(signal, () => replica.status && paint(pick2(replica.status)));
  return element;
}
var othersAlerts = ({ key, alerts: alerts2 }) => alerts2.filter((a) => a.key !== key);
var alerts = (signal, failure) => follow(signal, othersAlerts, (all) => all.length > 0 && h("ul.card.list.alerts", { "aria-label": "Needs a look" }, all.map((a) => drawAlert(a, failure))));
var writers = (signal) => follow(signal, (status) => status.writers, (all) => all.length > 0 && [
  h("h2", "Writing most"),
  h("ul.card.list", all.map((w) => h("li.entry", h("span.line.grow", keyLink(w.key), h("span.push.muted", `${bytes(w.recent)} in the last minutes, ${bytes(w.spent)} in all`)))))
]);

// src/charts.ts
var spanMs = 18e4;
var stepMs = 1e3;
var samples = [];
var last;
function recordHistory(signal) {
  onPoll(signal, () => {
    const { status, error } = replica, now = performance.now();
    if (!status || error || last && now - last.time < stepMs) return;
    if (last) {
      const { time: time2, status: before } = last;
      const perSecond = (n) => n * 1e3 / (now - time2);
      const traffic = (name) => perSecond(status.peers.reduce((sum, peer) => sum + Math.max(0, peer[name] - (before.peers.find((p) => p.key === peer.key) ?? peer)[name]), 0));
      samples.push({
        time: now,
        received: traffic("bytes_in"),
        sent: traffic("bytes_out"),
        shown: perSecond(Math.max(0, status.position - before.position)),
        "to fetch": status.behind,
        unacknowledged: status.unacknowledged,
        lag: status.lag_ms ?? 0
      });
    }
    last = { time: now, status };
    while (samples[0] && now - samples[0].time > spanMs) samples.shift();
  });
}
var whole = (n) => count(Math.round(n));
var charts = [
  { title: "Lag", series: ["lag"], spell: (ms) => `${whole(ms)} ms` },
  { title: "Backlog", series: ["to fetch", "unacknowledged"], spell: whole },
  { title: "Traffic", series: ["received", "sent"], spell: (n) => `${bytes(n)}/s` },
  { title: "Operations a second", series: ["shown"], spell: whole }
];
function ceiling(most) {
  const power = 10 ** Math.floor(Math.log10(Math.max(most, 1)));
  return power * ([1, 2, 5].find((step) => step * power >= most) ?? 10);
}
function drawChart({ title, series, spell: spell4 }) {
  const top = ceiling(Math.max(0, ...samples.flatMap((s) => series.map((name) => s[name]))));
  const end = samples.at(-1);
  const path = (name) => samples.map((s, i) => `${s.time - (samples[i - 1]?.time ?? -Infinity) < 5 * stepMs ? "L" : "M"}${100 - (end.time - s.time) / spanMs * 100} ${100 - s[name] / top * 100}`).join("");
  return h(
    "li.card",
    h("div.line", h("strong", title), h("span.push.muted", `up to ${spell4(top)}`)),
    svg(
      "svg.chart",
      { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": "true" },
      series.map((name, i) => svg(`path.series${i}`, { d: path(name) }))
    ),
    h("div.line", series.map((name, i) => h(`span.legend.series${i}`, `${name} ${spell4(end?.[name] ?? 0)}`)))
  );
}
function history2(signal) {
  const list = h("ul.cards.charts");
  onPoll(signal, () => fill(list, charts.map(drawChart)));
  return list;
}

// src/conflicts.ts
import { decodeValues, encode as encode2 } from "./tidewatch.js";
var shownConflicts = 200;
var settle = writer((settlement, options) => db.settle(settlement, options));
var applying = { stranded: "Apply to a row", barred: "Make it after all", hidden: "Restore", entered_again: "It was a total", saved_back: "It was a recount", copied: "Undo the cancelled writes" };
var parse = (json) => decodeValues(json, { reals: true });
var spell2 = (values) => Object.keys(values).length > 0 && joined(Object.entries(values).map(([column, v]) => [h("bdi", column), " = ", value(v)]));
function askAndApply(conflict, onSettled) {
  const takesRow = conflict.kind !== "hidden";
  const row = h("input", { value: encode2(conflict.key), spellcheck: "false" });
  const set = h("input", { placeholder: '{"column": "value"}', spellcheck: "false" });
  async function submit() {
    await settle({ conflict: conflict.id, decision: "apply", row: takesRow ? parse(row.value) : void 0, set: parse(set.value || "{}") });
    sheet.close();
    onSettled();
  }
  const sheet = dialog(applying[conflict.kind], form(
    "form",
    submit,
    takesRow ? field("The row's primary key, as JSON", row) : h("p", "The row comes back with its children, if its values are free."),
    field("Other values for its columns, as JSON", set),
    h("button.primary", "Apply")
  ));
}
function askAndRecount(conflict, onSettled) {
  const warning = h("div");
  let shown;
  function show(recounts) {
    shown = recounts;
    fill(warning, Object.keys(recounts).length > 0 ? ["The row will have ", spell2(recounts), " on every device."] : "There is nothing to correct. Delete the row, or dismiss this.");
  }
  show(conflict.recounts);
  ask(applying[conflict.kind], warning, "Settle it", async () => {
    const [now] = await db.conflicts({ table: conflict.table_name, id: conflict.id });
    if (now && encode2(now.recounts) !== encode2(shown)) {
      show(now.recounts);
      throw new Error("The count has just changed, so nothing was done. Look again, and confirm.");
    }
    await settle({ conflict: conflict.id, decision: "apply" });
    onSettled();
  });
}
function drawConflict(conflict, onSettled) {
  const { id, kind, others } = conflict;
  const askToApply = ["stranded", "barred", "hidden"].includes(kind) ? askAndApply : askAndRecount;
  const askToDismiss = () => ask(
    "Dismiss",
    "The rows stay as they are, and the write leaves this list on every device.",
    "Settle it",
    () => settle({ conflict: id, decision: "dismiss" }).then(onSettled)
  );
  return h(
    "li.card",
    h("div.line", h("strong", rowName(conflict.table_name, conflict.key)), badge(kind.replace("_", " "), "warn"), h("span.push.muted", time(conflict.time))),
    facts(
      ["Written by", [keyLink(conflict.author), " in ", opLink(conflict.op)]],
      ["Because", conflict.reason],
      ["Values", spell2(conflict.written)],
      ["Amounts", spell2(conflict.amounts)],
      ["It met", others.length > 0 && others.map((other) => h("div", opLink(other.op, other.verb), " by ", keyLink(other.author), " ", spell2(other.amounts)))],
      ["If applied", spell2(conflict.recounts)]
    ),
    h(
      "div.line",
      h("button", { "data-key": `apply ${id}`, onclick: () => askToApply(conflict, onSettled) }, applying[kind]),
      h("button", { "data-key": `dismiss ${id}`, onclick: askToDismiss }, "Dismiss")
    )
  );
}
function conflicts(signal) {
  const page = live(signal, () => db.conflicts({ limit: shownConflicts + 1 }), (all) => all.length === 0 ? empty("There are no conflicts.") : [
    h("ol.stack", all.slice(0, shownConflicts).map((conflict) => drawConflict(conflict, () => page.reload()))),
    all.length > shownConflicts && h("p.muted", `These are the first ${shownConflicts}.`)
  ]);
  return [h("div.toolbar", h("h1", "Conflicts")), page];
}

// src/contacts.ts
var minute = 6e4;
var silences = [["5 minutes", 5 * minute], ["an hour", 60 * minute], ["a day", 1440 * minute], ["3 days", 4320 * minute]];
var refreshMs = 2e4;
var shownRows = 1e3;
var farBehind = 100;
var silenceMs = 60 * minute;
var outOfTouch = "coalesce(last_contact, 0) < unixepoch('subsec') * 1000 - ?1";
var groupsSQL = `SELECT scope, count(*) AS members, sum(${outOfTouch}) AS out, sum(last_contact IS NULL) AS never,
    sum(unsent > 0 AND ${outOfTouch} IS true) AS unsent, sum(last_contact NOTNULL AND coalesce(behind >= ${farBehind}, true)) AS behind
  FROM (SELECT DISTINCT scope, key FROM tidewatch_grants WHERE status = 'live') LEFT JOIN tidewatch_contacts USING (key)
  GROUP BY scope ORDER BY 1.0 * out / members DESC, out DESC, behind DESC, scope LIMIT ${shownRows + 1}`;
var membersSQL = `SELECT key, last_contact, seen_by, build, behind, unsent, last_write, ${outOfTouch} AS out
  FROM (SELECT DISTINCT key FROM tidewatch_grants WHERE status = 'live' AND scope = ?2) LEFT JOIN tidewatch_contacts USING (key)
  ORDER BY out DESC, iif(out, last_contact, 0), behind NOTNULL, behind DESC, key LIMIT ${shownRows + 1}`;
var heading = (name, isNumber2 = false) => h("th", { class: isNumber2 && "right" }, name);
var figure = (n, tone) => h("td.right", n !== null && (n > 0 && tone ? badge(count(n), tone) : count(n)));
function limited(rows, headings, draw) {
  if (rows.length === 0) return empty("Nobody holds a grant here.");
  return [grid(headings, rows.slice(0, shownRows).map((row) => h("tr", draw(row)))), rows.length > shownRows && h("p.muted", `These are the worst ${count(shownRows)}.`)];
}
var drawGroups = (groups) => limited(
  groups,
  [heading("Group"), ...["Members", "Out of touch", "Never heard from", "Left with unsent work", "Far behind"].map((name) => heading(name, true))],
  (g) => [
    h("td", h("a", { href: `#/contacts/${encodeURIComponent(g.scope)}`, "data-key": `group ${g.scope}` }, h("bdi", g.scope))),
    figure(g.members),
    figure(g.out, "bad"),
    figure(g.never),
    figure(g.unsent ?? 0, "bad"),
    figure(g.behind, "warn")
  ]
);
var drawMembers = (members) => limited(
  members,
  [heading("Device"), heading("Last contact"), heading("Behind", true), heading("Unsent", true), heading("Last write"), heading("Build"), heading("According to")],
  (m) => [
    h("td", keyLink(m.key)),
    h("td", m.last_contact === null ? badge("never", "bad") : [time(m.last_contact), " ", m.out > 0 && badge("out of touch", "bad")]),
    m.last_contact !== null && m.behind === null ? h("td.right", badge("not syncing", "warn")) : figure(m.behind, (m.behind ?? 0) >= farBehind ? "warn" : void 0),
    figure(m.unsent, m.out ? "bad" : void 0),
    h("td", m.last_write === null ? "never" : time(m.last_write)),
    h("td", h("bdi", m.build)),
    h("td", m.seen_by ? keyLink(m.seen_by) : m.last_contact !== null && "this device")
  ]
);
function drawHubs(hubs) {
  const silent = hubs.filter((hub) => hub.failure);
  if (hubs.length === 0) return h("p.notice.warn", "No other hub was asked, so a member may have been in touch with others since. Only a hub that is serving can ask.");
  if (silent.length === 0) return h("p.muted", `This includes the word of ${plural(hubs.length, "other hub")}.`);
  return h(
    "p.notice.warn",
    `${count(silent.length)} of ${plural(hubs.length, "other hub")} did not answer, so their members may seem out of touch: `,
    joined(silent.map((hub) => h("span", { title: hub.failure }, keyLink(hub.key))))
  );
}
function contacts(signal, scope) {
  const hubs = h("div", h("p.muted", "Asking the other hubs\u2026")), failure = h("div"), list = h("div", h("p.empty.loading", "Loading\u2026"));
  const paint = painter(list, (rows) => scope ? drawMembers(rows) : drawGroups(rows));
  let latest = 0;
  async function load() {
    const turn = ++latest;
    const rows = await (scope ? records(membersSQL, [silenceMs, scope]) : records(groupsSQL, [silenceMs]));
    if (turn === latest) paint(rows);
  }
  async function gather() {
    fill(hubs, drawHubs(await db.gatherContacts()));
    await load();
  }
  const report = (work) => work.then(() => fill(failure), (error) => fill(failure, problem(error)));
  async function refresh() {
    if (signal.aborted) return;
    if (!document.hidden) await report(gather());
    setTimeout(refresh, document.hidden ? 1e3 : refreshMs);
  }
  report(load());
  refresh();
  function choose(event) {
    silenceMs = Number(event.target.value);
    report(load());
  }
  const choice = h("select", { onchange: choose }, silences.map(([name, ms]) => h("option", { value: ms, selected: ms === silenceMs }, name)));
  return [
    h("div.toolbar", h("h1", scope ? [h("a", { href: "#/contacts" }, "Contacts"), ": ", h("bdi", scope)] : "Contacts"), field("Out of touch after", choice)),
    hubs,
    failure,
    list
  ];
}

// src/decisions.ts
var shownRows2 = 200;
async function groupColumn() {
  const { tables: tables2 } = await db.catalog(), named = (name) => tables2.find((table) => table.name === name);
  const [column] = named("terms")?.key ?? [];
  return column && named("witnessed") && named("handovers") ? quote(column) : void 0;
}
async function whoMayServe() {
  const [{ roles, founders }, schema2] = await Promise.all([db.catalog(), db.schema()]);
  const deciding = /POLICY witness ON witnessed .*?has_role\('((?:[^']|'')+)'/s.exec(schema2)?.[1]?.replaceAll("''", "'") ?? "";
  const able = /* @__PURE__ */ new Set([deciding]);
  for (const name of able) {
    for (const granter of roles.find((role) => role.name === name)?.granted_by ?? []) able.add(granter);
  }
  return { roles: JSON.stringify([...able]), founders: founders.keys.join() };
}
var lacksRole = (seat) => `coalesce(NOT instr(:founders, ${seat}) AND NOT EXISTS (SELECT 1 FROM tidewatch_grants
  WHERE key = ${seat} AND status = 'live' AND scope IN (n.name, '*') AND role IN (SELECT value FROM json_each(:roles))), 0)`;
var groupsSQL2 = (g) => `
  SELECT name, t.decider, t.witness, t.appointer, count(t.term) AS rivals,
    (SELECT min(asker) FROM handovers WHERE ${g} = n.name AND term >= t.term) AS asker,
    (SELECT count(*) FROM calls c WHERE c.${g} = n.name AND NOT EXISTS (SELECT 1 FROM decisions d WHERE (d.${g}, d.caller, d.id) = (c.${g}, c.caller, c.id))) AS undecided,
    (SELECT count(*) FROM answers WHERE ${g} = n.name AND state IN ('pending', 'undone')) AS waiting,
    ${lacksRole("t.decider")} + ${lacksRole("t.witness")} AS unseated
  FROM (SELECT ${g} AS name FROM terms UNION SELECT ${g} FROM calls) n
    LEFT JOIN terms t ON t.${g} = name AND t.term = (SELECT max(term) FROM terms WHERE ${g} = name)
  GROUP BY name ORDER BY waiting DESC, name LIMIT ${shownRows2}`;
var answersSQL = (g) => `SELECT turn, caller, name, args, state, reason FROM answers WHERE ${g} = ? ORDER BY turn DESC NULLS FIRST LIMIT ${shownRows2}`;
function appointForm(group) {
  const keyInput = (key) => h("input", { required: true, value: key, list: "members", placeholder: "its key, or the first digits", spellcheck: "false" });
  const decider = keyInput(group?.decider), witness = keyInput(group?.witness), members = h("datalist", { id: "members" });
  const name = h("input", { value: group?.name, placeholder: "empty if one decider decides all rows", onchange: offerMembers });
  const force = h("input", { type: "checkbox" });
  async function offerMembers() {
    const sql = `SELECT key, name FROM tidewatch_grants WHERE status = 'live' AND scope = ? GROUP BY key ORDER BY name LIMIT ${shownRows2}`;
    const found = await records(sql, [name.value.trim() || "*"]).catch(() => []);
    fill(members, found.map((member) => h("option", { value: member.key }, member.name)));
  }
  async function submit() {
    const { term, revoked, warning } = await db.appoint({ group: name.value.trim(), decider: decider.value.trim(), witness: witness.value.trim(), force: force.checked }, { signal: sheet.signal });
    sheet.close();
    dialog(
      `Term ${term} has begun`,
      caveat(warning),
      revoked.length > 0 ? h("p", "The deciders' role there was taken from ", joined(revoked.map((key) => keyLink(key))), ".") : h("p", "Nobody was revoked.")
    );
  }
  const sheet = dialog("Appoint a decider", form(
    "form.stack",
    submit,
    field("Group", name),
    field("Decider", decider),
    field("Witness", witness),
    members,
    h("p.muted", "Choose two devices that stay on. A handover waits up to 10 seconds for the last term's devices."),
    h("fieldset", h("label", force, group?.decider ? "Go ahead without them, since they are lost, or cancel unsound decisions. Answers may change" : "Go ahead even if the first appointment is another device's to make. If it has made one, answers may change")),
    h("button.primary", "Appoint")
  ));
  void offerMembers();
}
function showReplay(group) {
  const verdict2 = h("div", { "aria-live": "polite" }, h("p.muted", "Running each decision again\u2026"));
  const { signal } = dialog("Replay", verdict2);
  db.verifyDecisions(group, { signal }).then(
    ({ ok, decisions: decisions2, undecided, problems }) => fill(verdict2, ok ? h("p.notice.good", `${plural(decisions2, "decision")} replayed, and none differs from its procedure, with ${plural(undecided, "call")} undecided.`) : problems.map((text) => h("p.notice.bad", text))),
    (error) => fill(verdict2, problem(error))
  );
}
function standing({ name, decider, asker, rivals, unseated, undecided, waiting: waiting2 }) {
  if (decider === null) return badge("nobody appointed", "bad");
  if (rivals > 1) return badge("appointed twice", "bad");
  if (asker !== null) return [badge("being handed over", "warn"), " by ", device(asker)];
  if (unseated > 0) return [badge("halted", "bad"), " since its decider or its witness has been revoked"];
  const alert = replica.status?.alerts.find((each) => each.kind === "halted_group" && each.message.includes(JSON.stringify(name)));
  if (alert) return [badge("halted", "bad"), ` This device ${alert.message}.`];
  const unwitnessed = waiting2 - undecided;
  return [undecided > 0 && badge(`${count(undecided)} undecided`, "warn"), unwitnessed > 0 && badge(`${count(unwitnessed)} unwitnessed`, "warn"), waiting2 === 0 && badge("all answered", "good")];
}
var drawGroups2 = (groups) => groups.length === 0 ? empty("Nobody has been appointed, and no call has been made.") : grid(
  ["Group", "Calls", "Decider", "Witness", "Appointed by", ""].map((name) => h("th", name)),
  groups.map((g) => h(
    "tr",
    h("td", h("a", { href: `#/decisions/${encodeURIComponent(g.name)}`, "data-key": `group ${g.name}` }, h("bdi", g.name))),
    h("td", standing(g)),
    [g.decider, g.witness, g.appointer].map((key) => h("td", key && device(key))),
    h(
      "td.right.tools",
      h("button.link", { "data-key": `appoint ${g.name}`, onclick: () => appointForm(g) }, g.decider ? "Hand over" : "Appoint"),
      " ",
      h("button.link", { "data-key": `replay ${g.name}`, onclick: () => showReplay(g.name) }, "Replay")
    )
  ))
);
var device = (key) => /^[0-9a-f]{64}$/.test(key) ? [keyLink(key), key === replica.status?.key && [" ", badge("this device")]] : value(key);
var tones2 = { confirmed: "good", pending: "warn", refused: "bad" };
var drawAnswers = (answers) => answers.length === 0 ? empty("No call has been made here.") : [
  grid([h("th.right", "Turn"), ["Caller", "Call", "Answer"].map((name) => h("th", name))], answers.map((a) => h(
    "tr",
    h("td.right", a.turn !== null && value(a.turn)),
    h("td", device(a.caller)),
    h("td", h("strong", value(a.name)), " ", value(a.args)),
    h("td", badge(a.state, tones2[a.state]), a.reason !== null && [" ", value(a.reason)])
  ))),
  answers.length === shownRows2 && h("p.muted", `These are the latest ${shownRows2}.`)
];
function decisions(signal, group) {
  async function load() {
    const column = await groupColumn();
    if (!column) return {};
    return group ? { answers: await records(answersSQL(column), [group]) } : { groups: await records(groupsSQL2(column), await whoMayServe()) };
  }
  return live(signal, load, ({ groups, answers }) => [
    h(
      "div.toolbar",
      h("h1", group ? [h("a", { href: "#/decisions" }, "Decisions"), ": ", h("bdi", group)] : "Decisions"),
      groups && h("button.primary", { "data-key": "appoint", onclick: () => appointForm() }, "Appoint")
    ),
    groups ? drawGroups2(groups) : answers ? drawAnswers(answers) : empty("The schema has no procedures.")
  ]);
}

// src/grants.ts
var pageGrants = 50;
var branchSQL = (where) => `
  WITH page AS MATERIALIZED (
    SELECT *, count(*) OVER () AS total FROM tidewatch_grants WHERE ${where} ORDER BY scope, role, key, id LIMIT :most),
  made AS (
    SELECT granted_by AS key, count(*) AS made FROM tidewatch_grants WHERE granted_by IN (SELECT key FROM page) GROUP BY 1)
  SELECT id, op, key, name, role, scope, granted_by, status, coalesce(allowance, 0) AS allowance, spent, total, coalesce(made, 0) AS made
  FROM page LEFT JOIN made USING (key) ORDER BY scope, role, key, id`;
var roots = "instr(:founders, granted_by) OR granted_by NOT IN (SELECT key FROM tidewatch_grants)";
var children = "granted_by = :key";
var matches = `substr(key, 1, length(:text)) = lower(:text) OR instr(lower(concat_ws(' ', name, role, scope, status)), lower(:text))
  OR key IN (SELECT key FROM tidewatch_grants WHERE instr(lower(name), lower(:text)))`;
function grantForm() {
  const key = h("input", { required: true, pattern: "\\s*[0-9a-f]{64}\\s*", title: "64 hex digits, from tidewatch id", spellcheck: "false" });
  const role = roleSelect(), scope = h("input", { required: true, placeholder: "a group, or * for all" }), name = h("input");
  const grant = writer((grant2, options) => db.grant(grant2, options));
  const submit = async () => {
    await grant({ key: key.value.trim(), role: role.value, scope: scope.value.trim(), name: name.value.trim() });
    close();
  };
  const { close } = dialog(
    "Grant a role",
    form("form.stack", submit, field("The device's key", key), field("Role", role), field("Scope", scope), field("Name", name), h("button.primary", "Grant"))
  );
}
function renameForm(grant) {
  const name = h("input", { required: true, value: grant.name });
  const rename = writer((name2, options) => db.rename(grant.key, name2, options));
  const submit = async () => {
    await rename(name.value.trim());
    forgetNames();
    close();
  };
  const { close } = dialog("Name a device", form("form.stack", submit, h("p", tag(grant.key, 64)), field("Name", name), h("button.primary", "Save")));
}
function tree(signal, view2, failure) {
  const open = /* @__PURE__ */ new Map([["", pageGrants]]);
  let founders;
  async function loadBranch(path, where, params) {
    const grants2 = await records(branchSQL(where), { ...params, most: open.get(path) ?? pageGrants });
    for (const g of grants2) {
      g.path = `${path}/${g.id}`;
      if (open.has(g.path)) g.branch = await loadBranch(g.path, children, { key: g.key });
    }
    return { path, grants: grants2 };
  }
  async function load() {
    if (view2.search) return loadBranch("", matches, { text: view2.search });
    founders ??= (await db.explain((await db.status()).db)).founders ?? [];
    return loadBranch("", roots, { founders: founders.join() });
  }
  function show(path, most) {
    most ? open.set(path, most) : open.delete(path);
    element.reload();
  }
  function drawNode(g) {
    const toggle = { "aria-expanded": String(Boolean(g.branch)), "data-key": g.path, onclick: () => show(g.path, g.branch ? 0 : pageGrants) };
    return h(
      "li",
      h(
        "div.entry",
        g.made ? h("button.twisty", toggle, h("span.offscreen", `Grants made by ${g.key.slice(0, 12)}`)) : h("span.twisty"),
        h(
          "span.line.grow",
          tag(g.key),
          g.name && h("bdi.name", g.name),
          h(g.status === "live" ? "span" : "del", drawGrant(g)),
          g.status !== "live" && badge(g.status),
          g.key === replica.status?.key && badge("this device"),
          g.status === "live" && g.allowance > 0 && g.spent > 0 && h("span.muted", `${bytes(g.spent)} of ${bytes(g.allowance)} spent`),
          g.made > 0 && h("span.muted", `made ${plural(g.made, "grant")}`),
          view2.search && h("span.muted", "from ", keyLink(g.granted_by))
        ),
        h(
          "span.line.tools",
          h("a", { href: `#/activity/${g.key}`, "data-key": `activity ${g.path}` }, "Activity"),
          h("button.link", { "data-key": `rename ${g.path}`, onclick: () => renameForm(g) }, "Rename"),
          g.status === "live" && g.allowance > 0 && topUpButton(g.key, failure),
          g.status !== "cancelled" && h("button.link.danger", {
            "data-key": `revoke ${g.path}`,
            "aria-label": `Revoke ${g.key.slice(0, 12)}`,
            onclick: () => revoke(g.key)
          }, "Revoke")
        )
      ),
      g.branch && h("ul", drawBranch(g.branch))
    );
  }
  function drawBranch({ path, grants: grants2 }) {
    const rest = (grants2[0]?.total ?? 0) - grants2.length;
    return [grants2.map(drawNode), rest > 0 && h(
      "li.entry",
      h("span.twisty"),
      h("button.link", { "data-key": `more ${path}`, onclick: () => show(path, grants2.length + 4 * pageGrants) }, `Show more (${count(rest)} left)`)
    )];
  }
  const element = live(signal, load, (root) => root.grants.length ? h("ul.card.list.tree", drawBranch(root)) : empty(view2.search ? "No grant matches. A founder needs none." : "The founders have made no grants yet."));
  return element;
}
function revocations(signal) {
  const load = () => records(`
    SELECT op, key, revoked_by, time, status FROM tidewatch_revocations GROUP BY op ORDER BY time DESC LIMIT ${pageGrants}`);
  return live(signal, load, (list) => list.length > 0 && [
    h("h2", "Latest revocations"),
    h("ul.card.list", list.map((r) => h(
      "li.entry",
      h("span.line.grow", keyLink(r.key), "revoked by", keyLink(r.revoked_by), h("span.muted", time(r.time)), r.status !== "live" && badge(r.status)),
      h(
        "span.line.tools",
        opLink(r.op, "Details"),
        r.status === "live" && h("button.link", { "data-key": `move ${r.op}`, onclick: () => revoke(r.key, { move: true }) }, "Move the cut"),
        r.status === "live" && h("button.link.danger", { "data-key": `withdraw ${r.op}`, onclick: () => withdraw(r.op) }, "Withdraw")
      )
    )))
  ]);
}
function grants(signal, search) {
  const view2 = { search };
  const failure = h("div"), branches = tree(signal, view2, failure);
  const find = (text) => {
    view2.search = text;
    branches.reload();
  };
  return [
    h(
      "div.toolbar",
      h("h1", "Grants"),
      searchBox("Name, key, role or scope", find, search),
      h("button", { onclick: grantForm }, "Grant a role"),
      h("button.primary", { onclick: inviteForm }, "Invite")
    ),
    failure,
    alerts(signal, failure),
    branches,
    writers(signal),
    tickets(signal),
    revocations(signal)
  ];
}

// src/peers.ts
var rateWindowMs = 4e3;
var stuckMs = 3e3;
function meter() {
  let samples2 = [];
  return (peers2) => {
    const now = performance.now();
    samples2 = [...samples2.filter((s) => now - s.time < rateWindowMs), { time: now, peers: peers2 }];
    const first = samples2[0];
    return peers2.map((peer) => {
      const before = first.peers.find((p) => p.key === peer.key) ?? peer;
      const rate = (name) => Math.max(0, peer[name] - before[name]) * 1e3 / Math.max(1, now - first.time);
      const isStuck = now - first.time > stuckMs && samples2.every((s) => s.peers.find((p) => p.key === peer.key)?.lacks);
      return { ...peer, is_stuck: isStuck, rate_in: rate("bytes_in"), rate_out: rate("bytes_out") };
    }).sort((a, b) => a.key.localeCompare(b.key));
  };
}
function standing2(peer) {
  if (peer.refusal) return badge("refuses this device", "bad");
  if (!peer.member) return badge("not a member", "bad");
  if (peer.behind) return badge(`${plural(peer.behind, "operation")} ahead`, "warn");
  if (peer.lacks && peer.is_stuck) return badge(`lacks ${plural(peer.lacks, "operation")}`, "warn");
  return peer.caught_up ? badge("caught up", "good") : badge("comparing", "warn");
}
function drawPeer(peer, drop) {
  const traffic = (total, rate) => [bytes(total), h("span.muted", ` \xB7 ${bytes(rate)}/s`)];
  return h(
    "li.card",
    h(
      "div.line",
      keyLink(peer.key),
      standing2(peer),
      h("button.link.push", { "data-key": `drop ${peer.key}`, onclick: () => drop(peer.key) }, "Drop")
    ),
    facts(
      ["Address", [h("code", peer.addr), peer.relayed && [" ", badge("relayed")]]],
      ["Received", traffic(peer.bytes_in, peer.rate_in)],
      ["Sent", traffic(peer.bytes_out, peer.rate_out)],
      ["It says", peer.refusal && h("bdi", peer.refusal)]
    )
  );
}
var drawPartition = (p) => h("li.entry", h(
  "span.line.grow",
  p.group === null ? h("em", "the root") : h("bdi", p.group),
  stateTag(p.state_hash, 8),
  h("span.muted", plural(p.position, "operation")),
  p.synced ? badge("synced", "good") : badge("not synced", "warn")
));
var drawPartitions = (all) => all && [h("h2", "Groups that it follows"), h("ul.card.list.groups", all.map(drawPartition))];
function drawSelf(s) {
  const figure2 = (n, name) => h("div.card.figure", h("strong", count(n)), h("span.muted", name));
  return [
    h(
      "div.figures",
      figure2(s.position, "operations"),
      figure2(s.cancelled, "cancelled"),
      figure2(s.behind, "still to fetch"),
      figure2(s.unacknowledged, "saved only here")
    ),
    h("div.card.padded", facts(
      ["Key", keyLink(s.key, 64)],
      ["Database", tag(s.db, 64)],
      ["State hash", stateTag(s.state_hash, 64)],
      ["Rules", s.rules],
      ["Allowance", s.allowance && `${bytes(Number(s.allowance.left))} left`],
      ["Listens on", joined(s.addrs.map((addr) => h("code", addr)))],
      ["Forked keys", s.forked.length && h("span.line", s.forked.slice(0, 100).map((key) => keyLink(key)))]
    ))
  ];
}
function peers(signal) {
  const self = h("div"), groups = h("div"), list = h("div"), failure = h("div");
  const drop = (key) => db.dropPeer(key).then(() => fill(failure), (e) => fill(failure, problem(e)));
  const measure = meter();
  const paintSelf = painter(self, drawSelf);
  const paintGroups = painter(groups, drawPartitions);
  const paintList = painter(list, (peers2) => peers2.length ? h("ul.cards", peers2.map((p) => drawPeer(p, drop))) : empty("No peer is connected."));
  onPoll(signal, () => {
    if (!replica.status) return;
    paintSelf({ ...replica.status, peers: [], partitions: void 0 });
    paintGroups(replica.status.partitions);
    paintList(measure(replica.status.peers));
  });
  const addr = h("input", { required: true, placeholder: "HOST:PORT", autocapitalize: "off", spellcheck: "false" });
  const add = async () => {
    await db.addPeer(addr.value.trim());
    addr.value = "";
  };
  return [
    h("h1", "Peers"),
    failure,
    list,
    form("form.inline", add, field("Add a peer", addr), h("button", "Connect")),
    groups,
    h("h2", "The last three minutes"),
    history2(signal),
    h("h2", "This replica"),
    self
  ];
}

// src/schema.ts
function drawTable(table) {
  return h(
    "li.card",
    h("a", { href: `#/tables/${encodeURIComponent(table.name)}` }, h("strong", table.name)),
    h("dl.sets", table.columns.map((c) => [
      h("dt", c.name),
      h("dd", c.type.toLowerCase(), table.key.includes(c.name) ? h("strong", " key") : !c.not_null && h("span.muted", " or NULL"))
    ]))
  );
}
var drawRole = (role) => h("li.entry", h("strong", role.name), role.granted_by.length > 0 && h("span.muted", "granted by ", joined(role.granted_by)));
function migrate(text) {
  const input = h("textarea", { rows: 14, spellcheck: "false", "aria-label": "The new schema" });
  input.value = text;
  confirm("Change the schema", "Change it on every device", [input], {
    preview: () => db.dryRun({ schema: input.value, based_on: text }),
    act: (options) => db.migrate(input.value, { ...options, basedOn: text }),
    draw: (e) => e.steps?.length ? [h("h3", "The schema would change"), h("ul.chain", e.steps.map((step) => h("li", step)))] : h("p.muted", "Nothing differs yet.")
  });
}
function schema(signal) {
  const load = async () => ({ ...await db.catalog(), schema: await db.schema() });
  return live(signal, load, ({ tables: tables2, roles, schema: schema2 }) => [
    h("div.toolbar", h("h1", "Schema"), h("button", { "data-key": "migrate", onclick: () => migrate(schema2) }, "Change the schema")),
    h("ul.cards", tables2.map(drawTable)),
    h("h2", "Roles"),
    h("ul.card.list", roles.map(drawRole)),
    h("h2", "In full, with its policies"),
    lines(schema2)
  ]);
}

// src/sql.ts
var shownRows3 = 500;
var sqlToken = /--.*|\/\*[\s\S]*?(?:\*\/|$)|'[^']*'?|"[^"]*"?|`[^`]*`?|\[[^\]]*\]?|\w+|\S/g;
var verbs = /^(?:(INSERT|UPDATE|DELETE|REPLACE)|SELECT|VALUES)$/i;
function split(script) {
  const statements = [];
  let current = null, depth = 0;
  for (const { 0: token2, index } of script.matchAll(sqlToken)) {
    if (token2 === ";") current = null;
    if (token2 === ";" || /^(--|\/\*)/.test(token2)) continue;
    if (!current) {
      current = { start: index, sql: "" };
      statements.push(current);
      depth = 0;
    }
    current.sql = script.slice(current.start, index + token2.length);
    depth += Number(token2 === "(") - Number(token2 === ")");
    const verb = depth === 0 && verbs.exec(token2);
    if (verb) current.writes ??= Boolean(verb[1]);
  }
  return statements;
}
function results(signal, sql) {
  const load = async () => {
    const { columns, rows } = await cells(sql);
    return { columns, rows: rows.slice(0, shownRows3), total: rows.length };
  };
  return live(signal, load, ({ columns, rows, total }) => [
    total ? resultGrid(columns, rows) : empty("No rows."),
    h("p.muted", total > shownRows3 && `The first ${count(shownRows3)} of `, plural(total, "row"), ". This answer updates by itself.")
  ]);
}
var execute = writer((statements, options) => db.transaction(statements, options));
function drawWritten({ op, rows_affected: rows, repeated }) {
  if (op && repeated) {
    return h(
      "p.notice",
      { role: "status" },
      `Saved once: ${plural(rows, "row")}, as operation `,
      opLink(op),
      ". This repeated a try that got no answer. If that one was saved, nothing more was written now. Run it again to write anew."
    );
  }
  return op ? h("p.notice.good", { role: "status" }, `Saved: ${plural(rows, "row")}, as operation `, opLink(op)) : h("p.notice", { role: "status" }, "No row was written.");
}
function sqlBox(signal) {
  const output = h("div.output");
  let answer = new AbortController();
  signal.addEventListener("abort", () => answer.abort());
  let lastRun, reports = [];
  async function run() {
    answer.abort();
    answer = new AbortController();
    if (input.value !== lastRun) reports = [];
    lastRun = input.value;
    fill(output, reports);
    const statements = split(input.value), [first, second] = statements;
    if (first && !second && !first.writes) return fill(output, results(answer.signal, first.sql));
    if (!statements.length || statements.some((s) => !s.writes)) throw new Error("Give one SELECT, or any number of writes.");
    const written = await execute(statements.map(({ sql }) => ({ sql })));
    reports.unshift(drawWritten(written), caveat(written.warning));
    fill(output, reports);
  }
  const input = h("textarea", {
    rows: 6,
    spellcheck: "false",
    autocapitalize: "off",
    "aria-label": "Statements",
    placeholder: "SELECT * FROM tidewatch_grants",
    oninput: () => sessionStorage.setItem("sql", input.value),
    onkeydown: (e) => e.key === "Enter" && !e.repeat && (e.ctrlKey || e.metaKey) && input.form?.requestSubmit()
  });
  input.value = sessionStorage.getItem("sql") ?? "";
  return [
    h("h1.offscreen", "SQL"),
    form("form", run, input, h(
      "div.actions",
      h("button.primary", "Run"),
      h("span.muted", "One SELECT, or writes that are saved together.", h("span.wide", " Ctrl+Enter runs it."))
    )),
    output
  ];
}

// src/editor.ts
import { encode as encode4, real, TidewatchError as TidewatchError3 } from "./tidewatch.js";

// src/unseen.ts
import { encode as encode3 } from "./tidewatch.js";
var spell3 = (value2) => typeof value2 === "string" ? `\u201C${value2}\u201D` : value2 === null ? "NULL" : value2 instanceof Uint8Array ? "another blob" : String(value2);
var SeenRow = class {
  constructor(table, key, seen) {
    this.table = table;
    this.key = key;
    this.seen = seen;
  }
  table;
  key;
  seen;
  /** Finds the row only while some of its columns are as they were seen. */
  unchanged(columns) {
    return {
      sql: [this.key.sql, ...columns.map((column) => `${quote(column)} IS ? COLLATE BINARY`)].join(" AND "),
      params: [...this.key.params, ...columns.map((column) => this.seen.get(column) ?? null)]
    };
  }
  /** Says why that condition has found no row. */
  async explainMiss(columns) {
    return await this.describeChange(columns, "Yours is not saved yet. Save again to replace theirs.") ?? "No row was written.";
  }
  /** Says how the row has changed in some columns, if it has. The values that the answer names then count as seen. */
  async describeChange(columns, advice) {
    const { rows: [row] } = await cells(`SELECT ${[...columns.map(quote), 1]} FROM ${quote(this.table)} WHERE ${this.key.sql}`, this.key.params);
    if (!row) return "That row is gone: another device has deleted it, or changed its key.";
    const news = [];
    for (const [i, column] of columns.entries()) {
      const now = row[i] ?? null;
      if (encode3(now) !== encode3(this.seen.get(column))) news.push(`${column} is now ${spell3(now)}`);
      this.seen.set(column, now);
    }
    if (news.length === 0) return void 0;
    return `Someone has just changed this row: ${news.join(", and ")}. ${advice}`;
  }
};

// src/editor.ts
var keyOf = (table, values) => table.key.map((name) => values[table.columns.findIndex((c) => c.name === name)] ?? null);
var number = /^-?(0|[1-9]\d*)(\.\d+)?(e[+-]?\d+)?$/i;
function refuseRounding(column, text) {
  if (/[.e]/i.test(text) && Math.abs(Number(text)) > Number.MAX_SAFE_INTEGER) {
    throw new Error(`${column.name} cannot hold ${text.trim()} exactly. Write a large number in plain digits.`);
  }
}
function typed(column, old, text) {
  if (column.type === "INTEGER" || column.type === "COUNTER") refuseRounding(column, text);
  const isNumber2 = column.type === "ANY" && typeof old !== "string" && number.test(text.trim());
  if (!isNumber2) return text;
  const whole2 = /[.e]/i.test(text) ? void 0 : BigInt(text);
  return whole2 !== void 0 && BigInt.asIntN(64, whole2) === whole2 ? whole2 : real(Number(text));
}
function keepBreaks(input, old) {
  const breaks = typeof old === "string" && old.match(/\r\n?|\n/g) || [], [usual] = breaks;
  if (!usual) return () => input.value;
  const breaksIn = (text) => text.split("\n").length - 1;
  let before = input.value;
  function follow2() {
    const now = input.value, shorter = Math.min(before.length, now.length);
    let head = 0, tail = 0;
    while (tail < Math.min(shorter, now.length - (input.selectionEnd ?? 0)) && before.at(-1 - tail) === now.at(-1 - tail)) tail++;
    while (head + tail < shorter && before[head] === now[head]) head++;
    while (head + tail < shorter && before.at(-1 - tail) === now.at(-1 - tail)) tail++;
    const first = breaksIn(now.slice(0, head));
    const nearest = breaks[first] ?? breaks.at(-1) ?? usual;
    const added = Array(breaksIn(now.slice(head, now.length - tail))).fill(nearest);
    breaks.splice(first, breaksIn(before.slice(head, before.length - tail)), ...added);
    before = now;
  }
  input.addEventListener("input", follow2);
  return () => {
    follow2();
    let line = 0;
    return input.value.replace(/\n/g, () => breaks[line++]);
  };
}
function plainControl(column, old, adding) {
  const isBlob = old instanceof Uint8Array || column.type === "BLOB";
  const mayHaveLines = column.type === "TEXT" || typeof old === "string" && /[\r\n]/.test(old);
  const input = h(mayHaveLines && !adding ? "textarea" : "input", {
    rows: 1,
    "aria-label": column.name,
    disabled: isBlob,
    spellcheck: "false",
    placeholder: isBlob ? "a blob, which only SQL can set" : adding && "its default"
  });
  input.value = isBlob ? "" : String(old ?? "");
  const shown = input.value;
  const edited = keepBreaks(input, old);
  const isNull = h("input", { type: "checkbox", checked: old === null, "aria-label": `NULL for ${column.name}` });
  input.addEventListener("input", () => {
    isNull.checked = false;
  });
  return {
    element: h("div.control", input, !column.not_null && h("label.line", isNull, "NULL")),
    edit() {
      if (isNull.checked) return old === null ? void 0 : ["?", null];
      return !isBlob && (input.value !== shown || old === null) ? ["?", typed(column, old, edited())] : void 0;
    }
  };
}
function counterControl(column, old) {
  const how = h("select", { "aria-label": `How to change ${column.name}` }, h("option", { value: "add" }, `${old}, and add`), h("option", { value: "set" }, "recount to"));
  const amount = h("input", { type: "number", step: 1, "aria-label": column.name });
  return {
    element: h("div.control", how, amount),
    adds: () => how.value === "add",
    // The replica converts the text as SQL does, and refuses what is no whole number of 64 bits. A sum that overflows is refused too.
    edit: () => amount.value ? [how.value === "add" ? `${quote(column.name)} + ?` : "recount(?)", typed(column, old, amount.value)] : void 0
  };
}
function insertion(table, edits) {
  const values = edits.length ? `(${edits.map((e) => e.name)}) VALUES (${edits.map((e) => e.sql)})` : "DEFAULT VALUES";
  return { sql: `INSERT INTO ${quote(table.name)} ${values}`, params: edits.map((e) => e.value) };
}
function update(table, edits, condition2) {
  const sets2 = edits.map((e) => `${e.name} = ${e.sql}`);
  return { sql: `UPDATE ${quote(table.name)} SET ${sets2} WHERE ${condition2.sql}`, params: [...edits.map((e) => e.value), ...condition2.params] };
}
function editRow(table, values) {
  const controls = table.columns.map((column, i) => values && column.type === "COUNTER" ? counterControl(column, values[i]) : plainControl(column, values?.[i], !values));
  const where = table.key.map((name) => `${quote(name)} = ?`).join(" AND ");
  const key = keyOf(table, values ?? []);
  const seen = new SeenRow(table.name, { sql: where, params: key }, new Map(table.columns.map(({ name }, i) => [name, values?.[i] ?? null])));
  const execute2 = writer((statements, options) => db.transaction(statements, options));
  let doubtful;
  async function write(statements, replaced = []) {
    const text = encode4(statements);
    if (doubtful && doubtful !== text) {
      throw new Error("Your last try may have been saved. Repeat it unchanged, or close this and look at the row first.");
    }
    const { rows_affected: affected, warning } = await execute2(statements).catch((error) => {
      if (error instanceof TidewatchError3 && error.maybeSaved) doubtful = text;
      throw error;
    });
    doubtful = void 0;
    if (affected === 0) throw new Error(values ? await seen.explainMiss(replaced) : "No row was written.");
    close();
    warn(warning);
  }
  async function save() {
    const edits = controls.flatMap((control, i) => {
      const [sql, value2 = null] = control.edit() ?? [];
      return sql ? { name: quote(table.columns[i].name), sql, value: value2 } : [];
    });
    if (!values) return write([insertion(table, edits)]);
    if (edits.length === 0) return close();
    const replaced = table.columns.filter((_, i) => controls[i].edit() && !controls[i].adds?.()).map(({ name }) => name);
    return write([update(table, edits, seen.unchanged(replaced))], replaced);
  }
  async function remove() {
    const change = !doubtful && await seen.describeChange(table.columns.map(({ name }) => name), "It is not deleted yet. Confirm again to delete it.");
    if (change) throw new Error(change);
    return write([{ sql: `DELETE FROM ${quote(table.name)} WHERE ${where}`, params: key }]);
  }
  const askFirst = () => askToDelete(table.name, table.key.map((name, i) => `${quote(name)} = ?${i + 1}`).join(" AND "), key, remove);
  const { close } = dialog(values ? "Edit a row" : "Add a row", form(
    "form.stack",
    save,
    controls.map((control, i) => field(table.columns[i].name, control.element)),
    h("div.actions", h("button.primary", "Save"), values && h("button.link.danger.push", { type: "button", onclick: askFirst }, "Delete"))
  ));
}

// src/tables.ts
import { encode as encode5 } from "./tidewatch.js";
var pageRows = 50;
async function pick(name) {
  const { tables: tables2 } = await db.catalog();
  return { tables: tables2, table: tables2.find((t) => t.name === name) ?? tables2[0] };
}
async function readPage(table, { search, sort, descending, offset }) {
  const columns = table.columns.map((c) => quote(c.name));
  const where = search ? `WHERE ${columns.map((c) => `instr(lower(${c}), lower(?1))`).join(" OR ")}` : "";
  const order = [...sort ? [quote(sort) + (descending ? " DESC" : "")] : [], ...table.key.map(quote)];
  const { rows } = await cells(
    `SELECT ${columns} FROM ${quote(table.name)} ${where} ORDER BY ${order} LIMIT ${pageRows + 1} OFFSET ${offset}`,
    search ? [search] : []
  );
  return { rows: rows.slice(0, pageRows), more: rows.length > pageRows };
}
function tables(signal, name) {
  const view2 = { search: "", sort: null, descending: false, offset: 0 };
  let seen = null;
  function change(to) {
    Object.assign(view2, { offset: 0 }, to);
    seen = null;
    page.reload();
  }
  function heading2(table, column) {
    const sorted = view2.sort === column.name;
    const onclick = () => change({ sort: column.name, descending: sorted && !view2.descending });
    return h("th", {
      class: !["TEXT", "BLOB"].includes(column.type) && "right",
      "aria-sort": sorted && (view2.descending ? "descending" : "ascending")
    }, h(
      "button.plain",
      { onclick, "data-key": `sort ${column.name}` },
      column.name,
      h("small", column.type.toLowerCase(), table.key.includes(column.name) && " key")
    ));
  }
  function row(table, values) {
    const key = keyOf(table, values);
    const onclick = () => getSelection()?.isCollapsed && showRow(table.name, key);
    const edit = (e) => {
      e.stopPropagation();
      editRow(table, values);
    };
    return h(
      seen && !seen.has(encode5(values)) ? "tr.opens.fresh" : "tr.opens",
      { onclick },
      values.map(cell),
      h(
        "td.right.tools",
        h("button.link", { "data-key": `edit ${encode5(key)}`, onclick: edit }, "Edit"),
        " ",
        h("button.link", { "data-key": `row ${encode5(key)}` }, "History")
      )
    );
  }
  function pager(table, shown, more) {
    const step = (text, by, possible) => h("button", { disabled: !possible, "data-key": text, onclick: () => change({ offset: view2.offset + by }) }, text);
    return h(
      "div.pager",
      h("span.muted", shown > 0 && `Rows ${count(view2.offset + 1)} to ${count(view2.offset + shown)}`),
      h("button", { "data-key": "add", onclick: () => editRow(table) }, "Add a row"),
      (more || view2.offset > 0) && [step("Previous", -pageRows, view2.offset > 0), step("Next", pageRows, more)]
    );
  }
  function draw({ table, rows = [], more = false }) {
    if (!table) return empty("The schema has no tables.");
    const body = rows.map((values) => row(table, values));
    seen = new Set(rows.map(encode5));
    return [
      rows.length ? grid([...table.columns.map((c) => heading2(table, c)), h("th", h("span.offscreen", "History"))], body) : empty(view2.search ? "No row matches." : "No rows here. They will appear as they arrive."),
      pager(table, rows.length, more)
    ];
  }
  const tabs = live(signal, () => pick(name), ({ tables: tables2, table }) => h("nav.chips", { "aria-label": "Tables" }, tables2.map((t) => h("a", {
    href: `#/tables/${encodeURIComponent(t.name)}`,
    "aria-current": t.name === table?.name && "page"
  }, t.name))));
  const page = live(signal, async () => {
    const { table } = await pick(name);
    return { table, ...view2, ...table && await readPage(table, view2) };
  }, draw);
  return [h("h1.offscreen", "Tables"), h("div.toolbar", tabs, searchBox("Search rows", (search) => change({ search }))), page];
}

// src/app.ts
import { redeem } from "./tidewatch.js";
var sections = [
  { path: "tables", title: "Tables", view: tables },
  { path: "sql", title: "SQL", view: sqlBox },
  { path: "schema", title: "Schema", view: schema },
  { path: "activity", title: "Activity", view: activity },
  { path: "conflicts", title: "Conflicts", view: conflicts },
  { path: "decisions", title: "Decisions", view: decisions },
  { path: "grants", title: "Grants", view: grants },
  { path: "contacts", title: "Contacts", view: contacts },
  { path: "peers", title: "Peers", view: peers }
];
var nav = byID("nav");
var summary = byID("summary");
var notices = byID("notices");
var view = byID("view");
var visit = new AbortController();
function leave() {
  visit.abort();
  visit = new AbortController();
  for (const open of document.querySelectorAll("dialog")) open.close();
}
function route() {
  leave();
  const [, path, argument = ""] = location.hash.split("/");
  const current = sections.find((s) => s.path === path) ?? sections[0];
  document.title = `${current.title} \xB7 Tidewatch`;
  fill(nav, sections.map((s) => h("a", { href: `#/${s.path}`, "data-key": s.path, "aria-current": s === current && "page" }, s.title)));
  fill(view, current.view(visit.signal, decodeURIComponent(argument)));
}
function condition(status, error) {
  if (error) return badge(codeOf(error) === "catching_up" ? "repairing" : "no answer", "bad");
  if (status.upgrade_needed) return badge("out of date", "bad");
  if (!status.ready || status.behind >= farBehind2) return badge("catching up", "warn");
  if (status.limited_by) return badge("behind", "warn");
  if (!status.peers.length) return badge("no peers", "warn");
  return status.synced ? badge(plural(status.peers.length, "peer"), "good") : badge("not synced", "warn");
}
function drawSummary() {
  const { status } = replica;
  return status && [
    h("span.wide", h("span.label", "operations"), count(status.position)),
    h("span", h("span.label", "state"), stateTag(status.state_hash, 8)),
    condition(status, replica.error)
  ];
}
var farBehind2 = 2e3;
var namedGroups = 5;
function progress({ position, behind, seconds_left: left, reason }) {
  return h(
    "div.notice.warn",
    behind ? `Catching up: about ${plural(behind, "operation")} to go` : `Not ready: ${reason}`,
    left !== void 0 && left > 0 && `, ${duration(left)} left`,
    h("progress", { "aria-label": "Catching up", max: position + behind, value: behind ? position : null })
  );
}
var overload = ({ limited_by: limit, lag_ms: lag = 0 }) => h("p.notice.warn", `This device is not keeping up: its ${limit} is the limit.`, lag > 0 && ` Other devices' changes show about ${duration(lag / 1e3)} late.`);
function followed({ partitions = [] }) {
  const groups = partitions.filter((p) => p.group !== null);
  const names = groups.length > namedGroups ? plural(groups.length, "group") : groups.map((p) => p.group).join(", ");
  return { names, unsynced: groups.filter((p) => !p.synced).length };
}
function groupsNotice(status) {
  const { names, unsynced } = followed(status);
  return h(
    unsynced ? "p.notice.warn" : "p.notice",
    "This device holds the shared tables",
    names ? [", and the rows of ", h("bdi", names)] : ", and no group's rows",
    ". ",
    unsynced > 0 && `${plural(unsynced, "group")} may be out of date. `,
    h("a", { href: "#/peers" }, "See each group")
  );
}
function drawNotices() {
  const { status, error } = replica;
  if (error) return h("p.notice.bad", messageOf(error), " What is shown may be out of date.");
  const others = status ? othersAlerts(status).length : 0;
  return status && [
    ownAlerts(status),
    others > 0 && h("p.notice.warn", h("a", { href: "#/grants" }, `${plural(others, "alert")} about other devices`)),
    (!status.ready || status.behind >= farBehind2) && progress(status),
    status.limited_by && overload(status),
    status.partitions && groupsNotice(status),
    status.ready && !status.synced && !status.upgrade_needed && h("p.notice.warn", "This device is not in sync with any peer, so this may be out of date.")
  ];
}
function signIn(error) {
  leave();
  for (const part of [nav, summary, notices]) fill(part);
  const input = h("input", { type: "password", autocomplete: "off", required: true });
  return new Promise((resolve) => {
    const submit = async () => {
      setToken(input.value.trim());
      await db.status().catch((error2) => {
        throw codeOf(error2) === "unauthorized" ? new Error("That is not this replica's token.") : error2;
      });
      resolve();
    };
    fill(view, form(
      "form.card.signin",
      submit,
      h("h1", "Sign in"),
      error !== void 0 && problem(error),
      h("p", "Run ", h("code", "tidewatch console"), " on this device, or paste what is in the file ", h("code", "api-token"), " in the replica's folder."),
      field("Token", input),
      h("button.primary", "Sign in")
    ));
  });
}
async function followLink() {
  const code = takeSecret("code");
  try {
    if (code) setToken(await redeem(location.origin, code));
  } catch (error) {
    return error;
  }
}
async function showUntilSignedOut() {
  const signedIn = new AbortController();
  const paintSummary = painter(summary, drawSummary), paintNotices = painter(notices, drawNotices);
  replica.error = void 0;
  onPoll(signedIn.signal, () => {
    const { status: s, error } = replica;
    paintSummary([s?.position, s?.state_hash, s && condition(s, error).textContent]);
    paintNotices([
      error && messageOf(error),
      s?.ready,
      s?.synced,
      s?.reason,
      s?.alerts,
      (!s?.ready || s.behind >= farBehind2) && s?.behind,
      s?.limited_by,
      s?.limited_by && duration((s.lag_ms ?? 0) / 1e3),
      s?.partitions && followed(s)
    ]);
  });
  recordHistory(signedIn.signal);
  addEventListener("hashchange", route, { signal: signedIn.signal });
  route();
  await pollStatus();
  signedIn.abort();
  setToken("");
}
addEventListener("hashchange", () => location.hash.startsWith("#code=") && location.reload());
for (let error = await followLink(); ; error = void 0) {
  if (!token()) await signIn(error);
  await showUntilSignedOut();
}
