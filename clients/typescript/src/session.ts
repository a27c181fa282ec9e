// The session token, by which a replica knows what this client has written and seen.

export const sessionHeader = "Tidewatch-Session";

/** A token is a version and then receipts. Each receipt begins with a slot, a generation and a position, joined by dots. */
const version = "s1", separator = "~";

/** A replica takes no longer token. */
const mostBytes = 3000;

const receiptsOf = (token: string) => token.split(separator).slice(1);
const positionOf = (receipt: string) => Number(receipt.split(".")[2]);

/** Of two receipts with one slot and one generation, the one with the greater position covers the other. A position of 0 says nothing of order. */
function covers(receipt: string, other: string): boolean {
  const seriesOf = (receipt: string) => receipt.split(".", 2).join();
  return receipt === other || (seriesOf(receipt) === seriesOf(other) && positionOf(other) > 0 && positionOf(receipt) >= positionOf(other));
}

/** A receipt's last field has 16 bytes, two varints, 32 bytes, and then 1 for a write or 0 for a log. */
function isOfLog(receipt: string): boolean {
  const bytes = atob(receipt.slice(receipt.lastIndexOf(".") + 1).replaceAll("-", "+").replaceAll("_", "/"));
  let at = 16;
  for (let varints = 0; varints < 2 && at < bytes.length; at++) varints += Number(bytes.charCodeAt(at) < 0x80);
  return bytes.charCodeAt(at + 32) === 0;
}

/** Holds the token. Calls overlap and their answers come in any order, so each answer's token is merged into it. */
export class Session {
  /** What the next call sends. It is empty at first. */
  token: string;

  constructor(token = "") {
    this.token = token;
  }

  /** Takes in the token of an answer, whose call had sent another. */
  hear(sent: string, answered: string | null | undefined) {
    if (!answered?.startsWith(version) || answered === sent) return;
    const given = receiptsOf(answered), shown = receiptsOf(sent);
    // The replica has replaced, or has told of the loss of, each receipt that it was shown and has not given back.
    let receipts = receiptsOf(this.token).filter((receipt) => given.includes(receipt) || !shown.includes(receipt));
    for (const receipt of given.filter((receipt) => !shown.includes(receipt))) {
      // Only the replica knows what descends from what, so the receipts that it has given together all stay.
      const isRival = (held: string) => held === receipt || !given.includes(held);
      if (receipts.some((held) => isRival(held) && covers(held, receipt))) continue;
      receipts = [...receipts.filter((held) => !(isRival(held) && covers(receipt, held))), receipt];
    }
    // The receipts of logs give way before those of writes, but for the newest receipt of all.
    while ((this.token = [version, ...receipts].join(separator)).length > mostBytes) receipts.splice(Math.max(receipts.slice(0, -1).findIndex(isOfLog), 0), 1);
  }
}
