import { readFile } from "node:fs/promises";
import { join } from "node:path";

import { Tidewatch } from "./client.js";
import type { Connection } from "./transport.js";

/**
 * Connects to the `tidewatch serve` that runs on a folder. The address is read
 * anew for each try, so the client follows a restart to another port.
 */
export async function fromFolder(dir: string, options: Omit<Connection, "url" | "token"> = {}): Promise<Tidewatch> {
  const read = async (name: string) => (await readFile(join(dir, name), "utf8")).trim();
  return new Tidewatch({ ...options, token: await read("api-token"), url: async () => `http://${await read("api-addr")}` });
}
