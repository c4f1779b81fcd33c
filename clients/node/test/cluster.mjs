// Three real nodes, which end with the test file.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const binary = process.env.FLOTILLA_BIN ?? "flotilla";

export async function startCluster(...flags) {
  for (let attempt = 0; attempt < 5; attempt++) { // The ports may be taken.
    const [dir, port] = [mkdtempSync(join(tmpdir(), "flotilla-")), 20000 + 6 * Math.floor(2000 * Math.random())];
    const local = spawn(binary, ["local", "--dir", dir, "--shards", "8", "--port", String(port), ...flags], { stdio: "ignore" });
    const [exit, manifest] = [once(local, "exit"), join(dir, "cluster.json")];
    while (!existsSync(manifest) && local.exitCode === null) await sleep(20);
    if (local.exitCode === null) return new Cluster(dir, JSON.parse(readFileSync(manifest, "utf8")).nodes, local, exit);
    rmSync(dir, { recursive: true });
  }
  throw new Error("the cluster did not start");
}

class Cluster {
  constructor(dir, nodes, local, exit) {
    Object.assign(this, { dir, nodes, local, exit, address: nodes.map((it) => it.addr).join(",") });
  }

  run(...words) {
    return execFileSync(binary, words, { env: { FLOTILLA_ADDR: this.address }, encoding: "utf8" }).trim();
  }

  leader(partition) {
    const { leader } = JSON.parse(this.run("locate", partition, "--json"));
    return this.nodes.find((it) => it.id === leader);
  }

  /** A node serves until the signal has taken hold. */
  pause(nodes) {
    for (const { pid } of nodes) {
      process.kill(pid, "SIGSTOP");
      while (!execFileSync("ps", ["-o", "state=", "-p", String(pid)], { encoding: "utf8" }).trim().startsWith("T"));
    }
  }

  resume() {
    this.nodes.forEach((it) => process.kill(it.pid, "SIGCONT"));
  }

  async stop() {
    this.resume();
    this.local.kill();
    await this.exit;
    rmSync(this.dir, { recursive: true });
  }
}

export async function collect(iterator, count = Infinity) {
  const all = [];
  for await (const each of iterator) if (all.push(each) === count) break;
  return all;
}
