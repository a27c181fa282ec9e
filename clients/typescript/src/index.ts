export { Tidewatch } from "./client.js";
export { TidewatchError, type ErrorCode } from "./errors.js";
export { real, type Param, type Params, type Value } from "./json.js";
export type { Connection } from "./transport.js";
export type * from "./types.js";
