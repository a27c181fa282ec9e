// What the TypeScript pages use of assets/dom.js.

/** What can be drawn. A string becomes only text. */
export type Child = Node | string | number | false | null | undefined | Child[];

type Attributes = Record<string, string | number | boolean | null | undefined | ((event: Event) => unknown)>;

export function h(selector: "input", attributes: Attributes): HTMLInputElement;
export function h(selector: string, first?: Attributes | Child, ...children: Child[]): HTMLElement;
export function dialog(title: string, ...children: Child[]): { close(): void; signal: AbortSignal };
export function fill(parent: HTMLElement, ...children: Child[]): void;
export function field(label: string, control: Child): HTMLElement;
export function form(selector: string, submit: () => Promise<unknown>, ...children: Child[]): HTMLElement;
export function empty(...text: Child[]): HTMLElement;
export function facts(...pairs: [name: string, value: Child][]): HTMLElement;
export function grid(headings: Child[], rows: Child[]): HTMLElement;
export function painter<Data>(parent: HTMLElement, draw: (data: Data) => Child): (data: Data) => void;
export function problem(error: Error): HTMLElement;
