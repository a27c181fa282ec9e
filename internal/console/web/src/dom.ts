// Building the page. Every string goes through append, and becomes only text.

import { messageOf } from "./client.js";

/** What can be drawn. A string becomes only text. */
export type Child = Node | string | number | false | null | undefined | Child[];

type Listeners = { [Name in keyof HTMLElementEventMap as `on${Name}`]?: (event: HTMLElementEventMap[Name]) => unknown };
type Attributes = Listeners & Record<string, unknown>;

type TagOf<Selector> = Selector extends `${infer Tag}.${string}` ? Tag : Selector;
type ElementOf<Selector> = TagOf<Selector> extends keyof HTMLElementTagNameMap ? HTMLElementTagNameMap[TagOf<Selector>] : HTMLElement;

// Characters that reorder text or take no room, and so can make one value pass
// for another. A joiner is left alone where a script or an emoji needs it.
const unseen = /([\p{Cc}\p{Cf}\p{Cs}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}](?<!(?![\0-\x7f])[\p{L}\p{M}\p{S}](?:\u200c|\u200d|\ufe0f)))/u;

function spell(character: string): string {
  return { "\n": "\\n", "\t": "\\t" }[character] ??
    `U+${character.codePointAt(0)!.toString(16).toUpperCase().padStart(4, "0")}`;
}

function append(parent: Element, child: Child): void {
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

function build(namespace: string, selector: string, first: Attributes | Child, children: Child[]): Element {
  const [tag = "", ...classes] = selector.split(".");
  const element = document.createElementNS(namespace, tag);
  if (classes.length) element.classList.add(...classes);
  if (first?.constructor === Object) {
    for (const [name, value] of Object.entries(first)) {
      if (typeof value === "function") element.addEventListener(name.slice(2), value as EventListener);
      else if (value != null && value !== false) element.setAttribute(name, value === true ? "" : String(value));
    }
  } else {
    append(element, first as Child);
  }
  append(element, children);
  return element;
}

/** h("a.big", {href, onclick}, "text", ...) makes an element. Attributes are optional. */
export const h = <Selector extends string>(selector: Selector, first?: Attributes | Child, ...children: Child[]) =>
  build("http://www.w3.org/1999/xhtml", selector, first, children) as ElementOf<Selector>;

/** svg is h for drawings. */
export const svg = (selector: string, first?: Attributes | Child, ...children: Child[]) => build("http://www.w3.org/2000/svg", selector, first, children);

/** byID finds an element of the page's own file. */
export const byID = (id: string) => document.getElementById(id)!;

const focusedKey = () => (document.activeElement as HTMLElement | null)?.dataset.key;

const byKey = (within: ParentNode, key: string) => within.querySelector<HTMLElement>(`[data-key="${CSS.escape(key)}"]`);

/** fill replaces what is in parent. The focus moves to the new element with the same data-key. */
export function fill(parent: Element, ...children: Child[]) {
  const focused = parent.contains(document.activeElement) && focusedKey();
  const scrolled = parent.querySelector(".scroll")?.scrollLeft;
  parent.replaceChildren();
  append(parent, children);
  if (scrolled) parent.querySelector(".scroll")?.scrollTo(scrolled, 0);
  if (focused) byKey(parent, focused)?.focus({ preventScroll: true });
}

/** painter returns a function that fills parent with draw(data), unless data is as it was. */
export function painter<Data>(parent: Element, draw: (data: Data) => Child) {
  let shown: string | undefined;
  return (data: Data) => {
    const text = JSON.stringify(data, (_, v) => typeof v === "bigint" ? { bigint: String(v) } : v);
    if (text !== shown) fill(parent, draw(data));
    shown = text;
  };
}

/** dialog opens a modal sheet. Its signal aborts when it closes. However its user leaves it, it asks before it discards typed text. */
export function dialog(title: string, ...children: Child[]): { close(): void; signal: AbortSignal } {
  const life = new AbortController();
  const opener = focusedKey(); // it may have been redrawn by then
  const close = () => element.close();
  const typedIn = new Set<HTMLInputElement>();
  function leave(e: Event) {
    if (![...typedIn].some((field) => field.isConnected && field.value)) return close();
    e.preventDefault();
    const question = dialog("Discard what you have typed?", h("div.actions",
      h("button.primary", { onclick: () => question.close() }, "Keep writing"),
      h("button.danger", { onclick: () => { question.close(); close(); } }, "Discard it")));
  }
  const element: HTMLDialogElement = h("dialog", {
    "aria-label": title,
    onmousedown: (e) => e.target === element && e.detail < 2 && leave(e),
    onkeydown: (e) => e.key === "Escape" && !e.isComposing && leave(e),
    oncancel: (e) => e.target === element && e.cancelable && leave(e), // as by a phone's Back button
    oninput: (e) => e instanceof InputEvent && (e.target as HTMLInputElement).form && typedIn.add(e.target as HTMLInputElement),
    onclose: () => {
      life.abort();
      element.remove();
      if (opener) byKey(document, opener)?.focus();
    },
  }, h("div.sheet", h("header", h("h2", title), h("button.quiet", { onclick: leave }, "Close")), children));
  document.body.append(element);
  element.showModal();
  return { close, signal: life.signal };
}

/** field labels a control. */
export const field = (label: string, control: Child) => h("label.field", h("span", label), control);

/** form runs submit, with its button off meanwhile, and shows a failure beneath. The second click of a double click submits nothing. */
export function form(selector: `form${string}`, submit: () => Promise<unknown>, ...children: Child[]) {
  const failure = h("div.failure");
  let busy = false;
  const element: HTMLElement = h(selector, {
    onclick: (e) => e.detail > 1 && (e.target as Element).closest("button")?.type === "submit" && e.preventDefault(),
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
    },
  }, children, failure);
  return element;
}

export const problem = (error: unknown) => h("p.notice.bad", { role: "alert" }, messageOf(error));

/** caveat draws the warning of a write that has been saved, if it has one. */
export const caveat = (warning?: string) => warning && h("p.notice.warn", { role: "alert" }, `Warning: ${warning}.`);

/** warn shows such a warning in a dialog, for a write whose own controls may be gone by now. */
export function warn(warning?: string) {
  if (warning) dialog("Saved, with a warning", caveat(warning));
}

export const empty = (...text: Child[]) => h("p.empty", text);

/** grid makes a table that scrolls sideways. */
export function grid(headings: Child[], rows: Child[]) {
  return h("div.scroll.card", { tabindex: 0, "data-key": "grid" },
    h("table", h("thead", h("tr", headings)), h("tbody", rows)));
}

/** facts lists [name, value] pairs, leaving out those with no value. */
export function facts(...pairs: [name: string, value: Child][]) {
  return h("dl.facts", pairs.filter(([, value]) => value).map(([name, value]) => [h("dt", name), h("dd", value)]));
}

/** searchBox calls search once typing pauses. */
export function searchBox(label: string, search: (text: string) => void, initial = "") {
  let timer: number | undefined;
  const oninput = (e: Event) => {
    clearTimeout(timer);
    timer = setTimeout(() => search((e.target as HTMLInputElement).value.trim()), 250);
  };
  return h("input", { type: "search", placeholder: label, "aria-label": label, value: initial, oninput });
}
