// Builds the app into ../dist, which is committed so that running it needs only Go.

import { writeFileSync } from "node:fs";
import * as esbuild from "esbuild";

import { town } from "./town.js";

const options = {
  entryPoints: ["src/app.tsx", "src/index.html", "src/icon.svg"],
  outdir: "../dist",
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
  loader: { ".html": "copy", ".svg": "copy", ".png": "empty" },
  alias: { react: "react" }, // the client's hooks must use this package's copy
  logLevel: "warning",
};

await esbuild.build(options);
writeFileSync("../dist/map.json", JSON.stringify(town()));
if (process.argv.includes("--watch")) await (await esbuild.context(options)).watch();
