// What the TypeScript pages use of assets/live.js.

import type { Child } from "./dom.js";

export type LiveElement = HTMLElement & { reload(): Promise<void> };

export function live<Data>(signal: AbortSignal, load: () => Promise<Data>, draw: (data: Data) => Child): LiveElement;
