// Real replica processes, in a temporary folder.

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Connection, Tidewatch } from "../src/index.js";
import { fromFolder } from "../src/node.js";

const root = mkdtempSync(join(tmpdir(), "tidewatch-ts-"));
process.on("exit", () => rmSync(root, { recursive: true, force: true }));

const binary = join(root, "tidewatch.exe");
execFileSync("go", ["build", "-o", binary, "tidewatch.example/tidewatch/cmd/tidewatch"], { stdio: "inherit" });

export const schema = `
  CREATE ROLE member GRANTED BY founder;
  CREATE TABLE items (
    org TEXT NOT NULL, id INTEGER NOT NULL, name TEXT, weight REAL, photo BLOB,
    stock COUNTER NOT NULL DEFAULT 0, PRIMARY KEY (org, id));
  CREATE POLICY own ON items FOR ALL USING (has_role('member', org));`;

export class Replica {
  readonly dir = mkdtempSync(join(root, "replica-"));
  readonly key: string = this.#run("id").key;
  db!: Tidewatch;
  url = "";
  #flags: string[] = [];
  #process?: ChildProcess;

  constructor(readonly t: TestContext) {
    t.after(() => this.kill());
  }

  static found(t: TestContext, text = schema): Promise<Replica> {
    const replica = new Replica(t), file = `${replica.dir}.sql`;
    writeFileSync(file, text);
    replica.#run("init", "--schema", file);
    return replica.start();
  }

  #run(...args: string[]) {
    return JSON.parse(execFileSync(binary, [...args, "--dir", this.dir, "--json"], { encoding: "utf8" }));
  }

  /** Starts another device, as a member of "north". */
  async enrol(): Promise<Replica> {
    const other = new Replica(this.t);
    await this.db.grant({ key: other.key, role: "member", scope: "north" });
    const { db, addrs } = await this.db.status();
    other.#flags = ["--db", db, "--peer", addrs[0]!];
    return other.start();
  }

  /** Each start takes a new port for the API, unless the flags fix one. */
  async start(...more: string[]): Promise<this> {
    const flags = ["--dir", this.dir, "--json", "--listen", "127.0.0.1:0", "--no-discovery", "--until-stdin-closes", "--log-level", "error"];
    this.#process = spawn(binary, ["serve", ...flags, ...this.#flags, ...more], { stdio: ["pipe", "pipe", "inherit"] });
    for await (const line of createInterface(this.#process.stdout!)) {
      this.url = `http://${JSON.parse(line).api}`;
      this.db = await this.client();
      return this;
    }
    throw new Error("the replica did not start");
  }

  async kill(signal: NodeJS.Signals = "SIGKILL") {
    if (this.#process?.kill(signal)) await once(this.#process, "exit");
  }

  /** Stops the process for a time, as a phone does with an app in the background. */
  async suspend(ms: number) {
    this.#process!.kill("SIGSTOP");
    await sleep(ms);
    this.#process!.kill("SIGCONT");
  }

  client(options?: Omit<Connection, "url" | "token">) {
    return fromFolder(this.dir, options);
  }

  get token() {
    return readFileSync(join(this.dir, "api-token"), "utf8").trim();
  }
}
