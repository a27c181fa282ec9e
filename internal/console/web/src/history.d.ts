// What the TypeScript pages use of assets/history.js.

import type { Child } from "./dom.js";

export function keyLink(key: string, digits?: number): HTMLElement;
export function opLink(op: string, text?: Child): HTMLElement;
export function rowName(table: string, key: unknown[]): Child[];
