// The pages load the bundle of the TypeScript client, which the replica serves beside them.

export * from "../../../../clients/typescript/src/browser.js";
