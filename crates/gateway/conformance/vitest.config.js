// The groups of the protocol's suite that test what the gateway does not have.
const LEFT_OUT = [
  "Fork - Creation",
  "Fork - Reading",
  "Fork - Appending",
  "Fork - Recursive",
  "Fork - Live Modes",
  "Fork - Deletion and Lifecycle",
  "Fork - TTL and Expiry",
  "Fork - JSON Mode",
  "Fork - Edge Cases",
  "Reserved subscription APIs",
];

export default { test: { testNamePattern: `^(?! ?(${LEFT_OUT.join("|")}) )`, hookTimeout: 60_000 } };
