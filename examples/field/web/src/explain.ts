// What the replica says, in a volunteer's words.

import { type ErrorCode, TidewatchError } from "tidewatch/index";

const explanations: Partial<Record<ErrorCode, string>> = {
  forbidden: "You are not allowed to change that.",
  constraint: "That goes against the rules for this entry.",
  too_large: "That is too large to save.",
  not_found: "That is no longer here.",
  allowance_spent: "This phone has used up its allowance. Ask your coordinator for a top-up.",
  upgrade_needed: "This app is out of date. Update it, and try again.",
  catching_up: "This phone is still catching up. Try again in a moment.",
  overloaded: "This phone is busy. Try again in a moment.",
  timeout: "That took too long. Try again in a moment.",
  disk_full: "This phone has no room left.",
  unreachable: "The app cannot reach this phone's database.",
  ticket_wrong: "That is not a whole invitation. Scan or paste it again.",
  ticket_used: "That invitation has been used already. Ask for a new one.",
  ticket_void: "That invitation has been withdrawn. Ask for a new one.",
  ticket_expired: "That invitation has expired. Ask for a new one.",
};

/** For these, only the replica's own message says what is wrong. */
const vague: ErrorCode[] = ["constraint", "not_found"];

export interface Explained {
  text: string;
  /** The replica's own message, for whoever is asked to help. */
  details?: string;
}

export function explain(error: unknown): Explained {
  if (!(error instanceof TidewatchError)) return { text: String(error) };
  const outcome = error.maybeSaved ? "It may have been saved." : "Nothing was changed.";
  if (error.code === "constraint" && error.message.includes("FOREIGN KEY")) return { text: `What this belongs to has just been removed. ${outcome}` };
  const known = explanations[error.code];
  return { text: `${known ?? "That did not work."} ${outcome}`, details: known && !vague.includes(error.code) ? undefined : error.message };
}

/** Rewords the warning of a revocation's preview. The app's only erasable values are photos. */
export const explainWarning = (warning: string) => warning.replace(
  /this replica still lacks (\d+) of the values [^;]*/,
  "this phone has yet to get $1 of their photos. Keep the two phones together until it has, or photos may be lost",
);
