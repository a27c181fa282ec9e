// The session token, by which a replica knows what this client has written and seen.

export const sessionHeader = "Tidewatch-Session";

/** A token is a version and then receipts. Each receipt begins with a slot, a generation and a position, joined by dots. */
const version = "s1", separator = "~";

/** A replica takes no longer token. */
const mostBytes = 3000;

const receiptsOf = (token: string) => token.split(separator).slice(1);
const slotOf = (receipt: string) => receipt.slice(0, receipt.indexOf("."));

function isLater(receipt: string, other: string): boolean {
  const [, generation, position] = receipt.split(".", 3).map(Number), [, otherGeneration, otherPosition] = other.split(".", 3).map(Number);
  return generation === otherGeneration ? position! > otherPosition! : generation! > otherGeneration!;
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
    const kept = receiptsOf(this.token).filter((receipt) => given.includes(receipt) || !shown.includes(receipt));
    const bySlot = new Map(kept.map((receipt) => [slotOf(receipt), receipt]));
    for (const receipt of given.filter((receipt) => !shown.includes(receipt))) {
      const slot = slotOf(receipt), held = bySlot.get(slot);
      if (held !== undefined && !isLater(receipt, held)) continue;
      bySlot.delete(slot); // so that the oldest stays first
      bySlot.set(slot, receipt);
    }
    const receipts = [...bySlot.values()];
    while ((this.token = [version, ...receipts].join(separator)).length > mostBytes) receipts.shift();
  }
}
