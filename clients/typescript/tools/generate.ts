// Writes src/schemas.ts from the schemas of docs/openapi.yaml. Run it with `npm run generate`.

import { writeFileSync } from "node:fs";
import { pathToFileURL } from "node:url";

import openapiTS, { astToString } from "openapi-typescript";
import ts from "typescript";

/** The client decodes these into more than JSON has: see json.ts. */
function decoded(path = ""): ts.TypeNode | undefined {
  if (path.endsWith("/schemas/Value")) return ts.factory.createTypeReferenceNode("Value");
  // An author may claim any time, and choose any key.
  if (path.endsWith("/time_ms") || path.endsWith("/last_insert_id")) return ts.factory.createTypeReferenceNode("number | bigint");
  return undefined;
}

const all = await openapiTS(pathToFileURL("../../docs/openapi.yaml"), { transform: (_, { path }) => decoded(path) });
const components = all.filter((node) => ts.isInterfaceDeclaration(node) && node.name.text === "components");

writeFileSync("src/schemas.ts", `// Generated from docs/openapi.yaml by npm run generate.

import type { Value } from "./json.js";

${astToString(components).replaceAll("@description ", "")}`);
