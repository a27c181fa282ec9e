export { Tidewatch } from "./client.js";
export { TidewatchError, type ErrorCode } from "./errors.js";
export { decodeValues, encode, fromSQLTime, Real, real, toSQLTime, type Param, type Params, type Value } from "./json.js";
export type { RowEvent, RowMark, RowOptions } from "./rows.js";
export type { Connection } from "./transport.js";
export type * from "./types.js";
