// The protocol's own suite, unmodified. vitest.config.js names what is left out.

import { runConformanceTests } from "@durable-streams/server-conformance-tests";
import { afterAll, beforeAll } from "vitest";

import { Cluster } from "./cluster.js";

const cluster = new Cluster();
const options = { baseUrl: "", subscriptions: false };

beforeAll(async () => {
  await cluster.start();
  // Several tests wait for a long poll to run out, and have five seconds in all.
  options.baseUrl = (await cluster.gateway("--long-poll", "2s")).url;
});
afterAll(() => cluster.stop());

runConformanceTests(options);
