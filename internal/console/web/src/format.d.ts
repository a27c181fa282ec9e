// What the TypeScript pages use of assets/format.js.

import type { Child } from "./dom.js";

export function badge(text: string, tone?: "good" | "bad" | "warn"): HTMLElement;
export function joined(items: Child[], separator?: string): Child[];
export function time(ms: number): HTMLElement;
export function value(v: unknown, most?: number): HTMLElement;
export function plural(n: number, noun: string): string;
export function count(n: number): string;
