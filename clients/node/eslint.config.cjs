const js = require("@eslint/js");
const typescript = require("typescript-eslint");

module.exports = [
  { ignores: ["dist", "eslint.config.cjs"] },
  js.configs.recommended,
  ...typescript.configs.recommendedTypeChecked.map((config) => ({ ...config, files: ["src/**/*.ts"] })),
  { files: ["src/**/*.ts"], languageOptions: { parserOptions: { projectService: true } } },
  // tsc finds undefined names in the source, and the tests find their own.
  { rules: { "no-undef": "off", eqeqeq: "error", "prefer-const": "error" } },
];
