// What the TypeScript pages use of assets/api.js.

export function parse(json: string): unknown;
export function stringify(value: unknown): string;
export function query(sql: string, params?: unknown[]): Promise<{ rows: unknown[][]; groups?: string[]; unsynced_groups?: string[] }>;
export function records(sql: string, params?: unknown[]): Promise<Record<string, unknown>[]>;
export function writer(path: string): (body: object) => Promise<{ repeated: boolean }>;
export function get(path: string): Promise<unknown>;
export function post(path: string, body: object): Promise<unknown>;
export function quote(name: string): string;
