// Building the page. Every string goes through append, and becomes only text.

// Characters that reorder text or take no room, and so can make one value pass
// for another. A joiner is left alone where a script or an emoji needs it.
const unseen = /([\p{Cc}\p{Cf}\p{Cs}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}](?<!(?![\0-\x7f])[\p{L}\p{M}\p{S}][\u200c\u200d\ufe0f]))/u;

function spell(character) {
  return { "\n": "\\n", "\t": "\\t" }[character] ??
    "U+" + character.codePointAt(0).toString(16).toUpperCase().padStart(4, "0");
}

function append(parent, child) {
  if (child == null || child === false) return;
  if (Array.isArray(child)) return child.forEach((c) => append(parent, c));
  if (child instanceof Node) return parent.append(child);
  String(child).split(unseen).forEach((part, i) => {
    if (part) parent.append(i % 2 ? h("span.unseen", spell(part)) : part);
  });
}

function build(namespace, selector, children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElementNS(namespace, tag);
  if (classes.length) element.classList.add(...classes);
  if (children[0]?.constructor === Object) {
    for (const [name, value] of Object.entries(children.shift())) {
      if (typeof value === "function") element.addEventListener(name.slice(2), value);
      else if (value != null && value !== false) element.setAttribute(name, value === true ? "" : value);
    }
  }
  append(element, children);
  return element;
}

/** h("a.big", {href, onclick}, "text", ...) makes an element. Attributes are optional. */
export const h = (selector, ...children) => build("http://www.w3.org/1999/xhtml", selector, children);

/** svg is h for drawings. */
export const svg = (selector, ...children) => build("http://www.w3.org/2000/svg", selector, children);

/** fill replaces what is in parent. The focus moves to the new element with the same data-key. */
export function fill(parent, ...children) {
  const focused = parent.contains(document.activeElement) && document.activeElement.dataset.key;
  const scrolled = parent.querySelector(".scroll")?.scrollLeft;
  parent.replaceChildren();
  append(parent, children);
  if (scrolled) parent.querySelector(".scroll")?.scrollTo(scrolled, 0);
  if (focused) parent.querySelector(`[data-key="${CSS.escape(focused)}"]`)?.focus({ preventScroll: true });
}

/** painter returns a function that fills parent with draw(data), unless data is as it was. */
export function painter(parent, draw) {
  let shown;
  return (data) => {
    const text = JSON.stringify(data);
    if (text !== shown) fill(parent, draw(data));
    shown = text;
  };
}

/** dialog opens a modal sheet. Its signal aborts when it closes. However its user leaves it, it asks before it discards typed text. */
export function dialog(title, ...children) {
  const life = new AbortController();
  const opener = document.activeElement?.dataset.key; // it may have been redrawn by then
  const close = () => element.close();
  const typedIn = new Set();
  function leave(e) {
    if (![...typedIn].some((field) => field.isConnected && field.value)) return close();
    e.preventDefault();
    const question = dialog("Discard what you have typed?", h("div.actions",
      h("button.primary", { onclick: () => question.close() }, "Keep writing"),
      h("button.danger", { onclick: () => { question.close(); close(); } }, "Discard it")));
  }
  const element = h("dialog", {
    "aria-label": title,
    onmousedown: (e) => e.target === element && e.detail < 2 && leave(e),
    onkeydown: (e) => e.key === "Escape" && !e.isComposing && leave(e),
    oncancel: (e) => e.target === element && e.cancelable && leave(e), // as by a phone's Back button
    oninput: (e) => e.inputType && e.target.form && typedIn.add(e.target),
    onclose: () => {
      life.abort();
      element.remove();
      if (opener) document.querySelector(`[data-key="${CSS.escape(opener)}"]`)?.focus();
    },
  }, h("div.sheet", h("header", h("h2", title), h("button.quiet", { onclick: leave }, "Close")), children));
  document.body.append(element);
  element.showModal();
  return { close, signal: life.signal };
}

/** field labels a control. */
export const field = (label, control) => h("label.field", h("span", label), control);

/** form runs submit, with its button off meanwhile, and shows a failure beneath. The second click of a double click submits nothing. */
export function form(selector, submit, ...children) {
  const failure = h("div.failure");
  let busy = false;
  const element = h(selector, {
    onclick: (e) => e.detail > 1 && e.target.closest("button")?.type === "submit" && e.preventDefault(),
    onsubmit: async (e) => {
      e.preventDefault();
      if (busy) return;
      element.ariaBusy = busy = true;
      fill(failure);
      try {
        await submit();
      } catch (error) {
        fill(failure, problem(error));
      }
      element.ariaBusy = busy = false;
    },
  }, children, failure);
  return element;
}

export const problem = (error) => h("p.notice.bad", { role: "alert" }, error.message);

/** caveat draws the warning of a write that has been saved, if it has one. */
export const caveat = (warning) => warning && h("p.notice.warn", { role: "alert" }, `Warning: ${warning}.`);

/** warn shows such a warning in a dialog, for a write whose own controls may be gone by now. */
export function warn(warning) {
  if (warning) dialog("Saved, with a warning", caveat(warning));
}

export const empty = (...text) => h("p.empty", text);

/** grid makes a table that scrolls sideways. */
export function grid(headings, rows) {
  return h("div.scroll.card", { tabindex: 0, "data-key": "grid" },
    h("table", h("thead", h("tr", headings)), h("tbody", rows)));
}

/** facts lists [name, value] pairs, leaving out those with no value. */
export function facts(...pairs) {
  return h("dl.facts", pairs.filter(([, value]) => value).map(([name, value]) => [h("dt", name), h("dd", value)]));
}

/** searchBox calls search once typing pauses. */
export function searchBox(label, search, initial = "") {
  let timer;
  const oninput = (e) => {
    clearTimeout(timer);
    timer = setTimeout(() => search(e.target.value.trim()), 250);
  };
  return h("input", { type: "search", placeholder: label, "aria-label": label, value: initial, oninput });
}
