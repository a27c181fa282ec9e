// The SQL box.

import { cells, db } from "./client.js";
import { type Child, caveat, empty, fill, form, h } from "./dom.js";
import { count, plural, resultGrid } from "./format.js";
import { opLink } from "./history.js";
import { live } from "./live.js";
import type { Executed, Statement } from "./tidewatch.js";
import { writer } from "./writer.js";

const shownRows = 500;

const sqlToken = /--.*|\/\*[\s\S]*?(?:\*\/|$)|'[^']*'?|"[^"]*"?|`[^`]*`?|\[[^\]]*\]?|\w+|\S/g;
const verbs = /^(?:(INSERT|UPDATE|DELETE|REPLACE)|SELECT|VALUES)$/i;

type Found = { start: number; sql: string; writes?: boolean };

/** split finds a script's statements, and which of them write. The replica judges the rest. */
function split(script: string) {
  const statements: Found[] = [];
  let current: Found | null = null, depth = 0;
  for (const { 0: token, index } of script.matchAll(sqlToken)) {
    if (token === ";") current = null;
    if (token === ";" || /^(--|\/\*)/.test(token)) continue;
    if (!current) {
      current = { start: index, sql: "" };
      statements.push(current);
      depth = 0;
    }
    current.sql = script.slice(current.start, index + token.length);
    depth += Number(token === "(") - Number(token === ")");
    const verb = depth === 0 && verbs.exec(token);
    if (verb) current.writes ??= Boolean(verb[1]);
  }
  return statements;
}

function results(signal: AbortSignal, sql: string) {
  const load = async () => {
    const { columns, rows } = await cells(sql);
    return { columns, rows: rows.slice(0, shownRows), total: rows.length };
  };
  return live(signal, load, ({ columns, rows, total }) => [
    total ? resultGrid(columns, rows) : empty("No rows."),
    h("p.muted", total > shownRows && `The first ${count(shownRows)} of `, plural(total, "row"), ". This answer updates by itself."),
  ]);
}

const execute = writer((statements: Statement[], options) => db.transaction(statements, options));

function drawWritten({ op, rows_affected: rows, repeated }: Executed & { repeated: boolean }) {
  if (op && repeated) {
    return h("p.notice", { role: "status" }, `Saved once: ${plural(rows, "row")}, as operation `, opLink(op),
      ". This repeated a try that got no answer. If that one was saved, nothing more was written now. Run it again to write anew.");
  }
  return op ? h("p.notice.good", { role: "status" }, `Saved: ${plural(rows, "row")}, as operation `, opLink(op))
    : h("p.notice", { role: "status" }, "No row was written.");
}

export function sqlBox(signal: AbortSignal) {
  const output = h("div.output");
  let answer = new AbortController();
  signal.addEventListener("abort", () => answer.abort());

  let lastRun: string | undefined, reports: Child[] = []; // A script that is run again keeps its earlier reports, so that each write has one.

  async function run() {
    answer.abort();
    answer = new AbortController();
    if (input.value !== lastRun) reports = [];
    lastRun = input.value;
    fill(output, reports);
    const statements = split(input.value), [first, second] = statements;
    if (first && !second && !first.writes) return fill(output, results(answer.signal, first.sql));
    if (!statements.length || statements.some((s) => !s.writes)) throw new Error("Give one SELECT, or any number of writes.");
    const written = await execute(statements.map(({ sql }) => ({ sql })));
    reports.unshift(drawWritten(written), caveat(written.warning));
    fill(output, reports);
  }

  const input: HTMLTextAreaElement = h("textarea", {
    rows: 6, spellcheck: "false", autocapitalize: "off", "aria-label": "Statements", placeholder: "SELECT * FROM tidewatch_grants",
    oninput: () => sessionStorage.setItem("sql", input.value),
    onkeydown: (e) => e.key === "Enter" && !e.repeat && (e.ctrlKey || e.metaKey) && input.form?.requestSubmit(),
  });
  input.value = sessionStorage.getItem("sql") ?? "";
  return [
    h("h1.offscreen", "SQL"),
    form("form", run, input, h("div.actions",
      h("button.primary", "Run"),
      h("span.muted", "One SELECT, or writes that are saved together.", h("span.wide", " Ctrl+Enter runs it.")))),
    output,
  ];
}
