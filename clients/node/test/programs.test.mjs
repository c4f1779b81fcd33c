// Whole programs: the README's, and how the client lives in a process.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { startCluster } from "./cluster.mjs";

const source = fileURLToPath(new URL("..", import.meta.url));
const project = mkdtempSync(join(tmpdir(), "flotilla-project-"));
const cluster = await startCluster();
after(() => cluster.stop().then(() => rmSync(project, { recursive: true })));

const inProject = (command, ...words) => promisify(execFile)(command, words, { cwd: project, env: { ...process.env, FLOTILLA_ADDR: cluster.address }, timeout: 120_000 });
await inProject("npm", "pack", "--offline", source);
mkdirSync(join(project, "node_modules"));
await inProject("sh", "-c", "npm install --offline --no-audit ./flotilla-*.tgz");

/** It must end by itself, with nothing on stderr. */
async function run(name, text) {
  writeFileSync(join(project, name), text);
  const { stdout, stderr } = await inProject(process.execPath, name);
  assert.equal(stderr, "");
  return stdout;
}

const examples = [...readFileSync(join(source, "README.md"), "utf8").matchAll(/^```js\n(.*?)^```/gms)].map((it) => it[1]).join("");

test("the README's examples run on the installed package, and an idle client lets the program end", async () => {
  assert.match(await run("readme.mjs", examples), /^\d+n Ahoy\ntopic: Boats\n$/);
});

test("they pass a strict check against the package's types, and a mistake does not", async () => {
  const check = (text) => {
    writeFileSync(join(project, "typed.mts"), text);
    const tools = join(source, "../node_modules");
    return inProject(join(tools, ".bin/tsc"), ..."--strict --noEmit --target es2022 --module node16 --types node --typeRoots".split(" "), join(tools, "@types"), "typed.mts");
  };
  await check(`${examples} if (!(page instanceof FlotillaError) && !(topic instanceof FlotillaError)) console.log(page.end + (topic?.version ?? 0n));`);
  await assert.rejects(check(`${examples} await client.trim("room", "messages", 7);`), { stdout: /'number' is not assignable to parameter of type 'bigint'/ });
});

test("a follow that is awaited keeps its program alive", async () => {
  const program = `
    const { connect } = require("flotilla");
    connect(process.env.FLOTILLA_ADDR).then(async (client) => {
      setTimeout(() => client.append("alive", "m", "late"), 500).unref();
      console.log(String((await client.follow("alive", "m").next()).value.value));
    });`;
  assert.equal(await run("alive.cjs", program), "late\n");
});

test("worker threads have clients of their own, and may be ended amid their calls", async () => {
  const program = `
    import { once } from "node:events";
    import { Worker, isMainThread, parentPort } from "node:worker_threads";
    if (isMainThread) {
      for (let round = 0; round < 5; round++) {
        const workers = [0, 1, 2].map(() => new Worker(new URL(import.meta.url)));
        await Promise.all(workers.map((worker) => once(worker, "message").then(() => worker.terminate())));
      }
      console.log("ended");
    } else {
      const client = await (await import("flotilla")).connect(process.env.FLOTILLA_ADDR, { timeoutMs: 60_000 });
      for (let caller = 0; caller < 50; caller++) (async () => { for (;;) await client.append("workers", "m", Buffer.alloc(100)); })();
      let count = 0;
      for await (const record of client.follow("workers", "m", { from: 2n ** 62n })) if (++count === 200) parentPort.postMessage(record.kind);
    }`;
  assert.equal(await run("workers.mjs", program), "ended\n");
});
