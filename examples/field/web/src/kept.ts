// What the app keeps between runs.
//
// A replica's API takes a new port at each start, and localStorage belongs to one port. A cookie belongs to the host.
// Other programs on the device may read it or change it, so it holds nothing secret, and it is checked when it is read.

import type { Status } from "tidewatch/index";

const lifetimeSeconds = 400 * 24 * 60 * 60; // the most that browsers allow

let isPrivate = false;

/** Uses localStorage from now on. A published site has one origin, and its host must not be sent what is kept. */
export const keepWithoutCookies = () => void (isPrivate = true);

const fullName = (name: string, { db, key }: Status) => `field.${name}.${db.slice(0, 12)}.${key.slice(0, 12)}`;

export function keep(name: string, device: Status, text: string) {
  if (isPrivate) return localStorage.setItem(fullName(name, device), text);
  // biome-ignore lint/suspicious/noDocumentCookie: the Cookie Store API is asynchronous, and needs a secure context.
  document.cookie = `${fullName(name, device)}=${encodeURIComponent(text)}; max-age=${lifetimeSeconds}; path=/; samesite=strict`;
}

export function kept(name: string, device: Status): string | undefined {
  if (isPrivate) return localStorage.getItem(fullName(name, device)) ?? undefined;
  const prefix = `${fullName(name, device)}=`;
  const cookie = document.cookie.split("; ").find((pair) => pair.startsWith(prefix));
  try {
    return cookie && decodeURIComponent(cookie.slice(prefix.length));
  } catch {
    return undefined;
  }
}
