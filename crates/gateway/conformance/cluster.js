// Three real nodes, and gateways in front of them. The binary is $FLOTILLA_BIN.

import { execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

const BINARY = process.env.FLOTILLA_BIN ?? "flotilla";

export class Cluster {
  #dir = mkdtempSync(join(tmpdir(), "flotilla-"));
  /** @type {import("node:child_process").ChildProcess[]} */
  #children = [];
  /** @type {{id: number, pid: number, addr: string}[]} */
  #nodes = [];

  async start() {
    // The ports may be taken.
    for (let attempt = 0; attempt < 5; attempt++) {
      const [dir, port] = [join(this.#dir, `${attempt}`), 20000 + 6 * randomInt(2000)];
      const local = this.#spawn("local", "--dir", dir, "--shards", "8", "--port", `${port}`);
      local.stdout.resume();
      const manifest = join(dir, "cluster.json");
      while (local.exitCode === null && !existsSync(manifest)) await sleep(20);
      if (local.exitCode === null) {
        this.#nodes = JSON.parse(readFileSync(manifest, "utf8")).nodes;
        return;
      }
    }
    throw new Error("the cluster did not start");
  }

  /** @param {string[]} flags */
  async gateway(...flags) {
    const child = this.#spawn("gateway", "--listen", "127.0.0.1:0", "--addr", this.#addrs(), ...flags);
    for await (const line of createInterface(child.stdout)) return { url: line.replace("serving ", ""), child };
    throw new Error("the gateway did not start");
  }

  /** @param {string} partition */
  killLeaderOf(partition) {
    const found = execFileSync(BINARY, ["locate", partition, "--json", "--addr", this.#addrs()], { encoding: "utf8" });
    const leader = this.#nodes.find((node) => node.id === JSON.parse(found).leader);
    if (!leader) throw new Error(`${partition} has no leader`);
    process.kill(leader.pid, "SIGKILL");
  }

  async stop() {
    const running = this.#children.filter((child) => child.exitCode === null && child.signalCode === null);
    await Promise.all(running.map((child) => child.kill() && once(child, "exit")));
    rmSync(this.#dir, { recursive: true });
  }

  #addrs() {
    return this.#nodes.map((node) => node.addr).join();
  }

  /** @param {string[]} words */
  #spawn(...words) {
    const child = spawn(BINARY, words, { stdio: ["ignore", "pipe", "inherit"] });
    this.#children.push(child);
    return child;
  }
}
