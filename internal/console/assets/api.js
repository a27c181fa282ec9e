// Calls to the HTTP API, and the token that they need.

/** An Exact is a number that JavaScript would change: a REAL, or an INTEGER beyond 53 bits. */
export class Exact {
  constructor(text) { this.text = text; }
  toString() { return this.text; }
  valueOf() { return Number(this.text); }
}

const stringOrNumber = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.e+-]*/gi;

/** parse is JSON.parse, but reads as an Exact each number that JavaScript would change. */
export function parse(json) {
  const marked = json.replace(stringOrNumber, (token) =>
    token[0] === '"' || /^-?\d{1,15}$/.test(token) ? token : `{"$exact":"${token}"}`);
  return JSON.parse(marked, (_, value) => value?.$exact ? new Exact(value.$exact) : value);
}

/** stringify is JSON.stringify, but writes an Exact as a number, digit for digit. */
export function stringify(value) {
  if (value instanceof Exact) return value.text;
  if (Array.isArray(value)) return `[${value.map((item) => stringify(item ?? null))}]`;
  if (value?.constructor !== Object) return JSON.stringify(value);
  const fields = Object.entries(value).filter(([, field]) => field !== undefined);
  return `{${fields.map(([name, field]) => `${JSON.stringify(name)}:${stringify(field)}`)}}`;
}

/** rowKey writes a primary key as the API takes it in a URL. */
export const rowKey = stringify;

// sessionStorage belongs to one tab and one port. A cookie would go to every port of the host.
export const session = {
  get token() { return sessionStorage.getItem("token"); },
  set token(token) { token ? sessionStorage.setItem("token", token) : sessionStorage.removeItem("token"); },
};

/** takeSecret removes #name=... from the address bar, and returns its value. */
export function takeSecret(name) {
  const secret = new URLSearchParams(location.hash.slice(1)).get(name);
  if (secret) history.replaceState(null, "", location.pathname);
  return secret;
}

/** call fails with an Error whose code is the API's, or "unreachable". */
export async function call(method, path, body) {
  let response, answer;
  try {
    response = await fetch(path, {
      method,
      body: body && stringify(body),
      headers: { Authorization: `Bearer ${session.token ?? ""}` },
      cache: "no-store",
    });
    answer = parse(await response.text());
  } catch {
    throw Object.assign(new Error("The replica does not answer."), { code: "unreachable" });
  }
  if (!response.ok) throw Object.assign(new Error(answer.error.message), { code: answer.error.code });
  return answer;
}

export const get = (path, query) => call("GET", query ? `${path}?${new URLSearchParams(query)}` : path);

export const post = (path, body = {}) => call("POST", path, body);

export const query = (sql, params = []) => post("/v1/query", { sql, params });

/** records is query, with each row as an object. */
export async function records(sql, params) {
  const { columns, rows } = await query(sql, params);
  return rows.map((row) => Object.fromEntries(columns.map((name, i) => [name, row[i]])));
}

/** requestID names a write, so that sending it twice saves it once. */
export const requestID = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

/** mayHaveSaved lists the codes after which a write may have been saved all the same. */
export const mayHaveSaved = ["unreachable", "internal", "disk_full"];

/**
 * writer returns a function that posts the writes of one form to path. A write that may have been saved
 * keeps its request id, so that sending it again saves it once, and the answer then has `repeated` set.
 * The same text may also be meant as a new write, so a caller that stays open must tell the user of that.
 */
export function writer(path) {
  const unanswered = new Map(); // the request ids, by the bodies that were sent under them
  return async (body) => {
    const text = stringify(body), repeated = unanswered.has(text);
    const id = unanswered.get(text) ?? requestID();
    unanswered.set(text, id);
    const answer = await post(path, { ...body, request_id: id }).catch((error) => {
      if (!repeated && !mayHaveSaved.includes(error.code)) unanswered.delete(text);
      throw error;
    });
    unanswered.delete(text);
    return { ...answer, repeated };
  };
}

export const quote = (name) => `"${name.replaceAll('"', '""')}"`;
