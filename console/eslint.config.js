import js from "@eslint/js";
import globals from "globals";

// Stored text must never be parsed as markup.
const markupProperties = ["innerHTML", "outerHTML", "insertAdjacentHTML", "write"];

export default [
  { ignores: ["target"] },
  js.configs.recommended,
  {
    files: ["src/**"],
    languageOptions: { globals: { ...globals.browser, cytoscape: "readonly" } },
    rules: {
      eqeqeq: "error",
      "no-restricted-properties": ["error", ...markupProperties.map((property) => ({ property }))],
    },
  },
  { files: ["test/**"], languageOptions: { globals: { ...globals.node, ...globals.browser } } },
];
