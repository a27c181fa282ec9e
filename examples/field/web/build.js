// Builds the app into ../dist, which is committed so that running it needs only Go.

import { writeFileSync } from "node:fs";
import * as esbuild from "esbuild";

import { town } from "./town.js";

const options = {
  entryPoints: [
    ...["app.tsx", "offline.ts", "index.html", "manifest.webmanifest", "icon.svg", "icon.png"].map((name) => `src/${name}`),
    { in: "../../../clients/typescript/src/worker/worker.ts", out: "engine/worker" },
  ],
  outdir: "../dist",
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
  loader: { ".html": "copy", ".webmanifest": "copy", ".svg": "copy", ".png": "copy" },
  external: ["images/*"], // of the controls of Leaflet's that the app does not show
  alias: { react: "react" }, // the client's hooks must use this package's copy
  logLevel: "warning",
};

await esbuild.build(options);
writeFileSync("../dist/map.json", JSON.stringify(town()));
if (process.argv.includes("--watch")) await (await esbuild.context(options)).watch();
