# One signature for a run of operations

**A design. Nothing here is built, and nobody has attacked it yet.**

## The problem

Signatures are over half of [a packed backlog](packing-a-backlog.md). A census found 212,000 operations in 10,620 chains, and reckoned that the median group would pack to 6.6 MB with one signature for each chain.

An id is the hash of the header and the content, and the header has the id of the author's previous operation. So a good signature on the last of a run proves that its author named every earlier one.

## Why it cannot be only a saving on the wire

An id does not cover its signature, so the last signature says nothing about whether the earlier ones are good, or exist. [That is why it was turned down before](cheaper-signatures.md). If some replicas took a run on its last signature and others checked each, an author could split them with one bad signature.
So it must be a rule, which every replica applies alike.

## The rule

An operation is **authentic** if it has a good signature, or if an authentic operation of the same author names it as its previous. A parent link from another author vouches for nothing.

Authenticity only grows with what a replica holds, and never depends on which copy came first. A bad signature still says nothing about an id, so no id is remembered as bad.

## How it would work

1. Authors sign every operation, as now. Live traffic does not change.
2. In a backlog, a sender leaves a signature out if the author's next operation follows within the same *window*, of at most 4 MB. The reader asks for this.
3. The reader holds a window's unsigned operations apart, charged to that link. It saves, shows and relays none until its voucher is verified. What is unvouched at the window's end is dropped, and counts against the sender.
4. The log saves such an operation with a mark in place of its signature, in the same commit as its voucher. It keeps the voucher's signed header for as long as the operation, even if the voucher is cancelled or waits for a parent.
5. Whoever must prove one operation alone sends the headers from it to the next signed one, each with what is needed to compute its id. Senders keep every 64th signature, so that takes at most 64.

## What needs a signature for each operation today

| | what it would need |
| --- | --- |
| A proof of a fork, which has 5 to 8 signed headers | The chains of step 5, so up to 64 times the size. Or keep the signatures of headers that proofs use, if those can be told beforehand |
| A revocation's cut, and an export or a fetch that ends inside a run | The chain past the end, as headers only |
| A peer or a file of an older build | Cannot be served from a log that lacks signatures. So the rule comes with new rules for the database |
| The repair of a decayed frame | A lost voucher leaves up to 63 operations unproved until it is fetched again |

## Where to attack it

- **A thief vouches for what the owner never signed.** It could have signed that anyway. But does any rule treat "signed before the theft" as different from "named after it"?
- **A voucher beyond a cut.** A replica that refuses a revoked key's later operations must still take their headers as proof. Can a revoked key spend a replica's disk that way?
- **A voucher in another group.** If a chain ever crosses groups, its header would tell a reader of writes that it may not see.
- **A relay strips signatures** to make all later proofs long. The bound of 64 must be checked by the reader, and not only kept by the sender.
- **Memory.** A window for each of 1,000 links is 4 GB, so only a few links may have one at a time.

## What it would gain

Less than the census says. A backlog is sent in causal order, where chains interleave, so a window ends many runs early. Replay a recorded backlog with the window and the bound of 64 before building anything.

## Why it was not built

It may be built only once an independent attack has shown that no honest replicas can disagree, and that nothing unsigned can show. There has been no such attack. Reading the design against the code raised three more doubts, and none has an answer yet:

- **An operation that needs no signature of its own can be spoilt for its relay.** A replica that holds only the voucher's proof cannot give an operation to a peer by `PullFull`, `Ancestors` or `Lost`, which each carry single operations. All three, the export file and the repair would need the chains of step 5. If one is missed, an honest replica holds what it cannot pass on, and its own later writes never show elsewhere.
- **A proof of a fork is an operation, whose validity must follow from its bytes.** A replica that took both branches on vouchers could not make a proof in today's form. So the bound on a key's branches would depend on how each replica had come by them.
- **The log's record has the signature in its bytes,** and a checksum over those. A mark in its place is a new format, which every reader of old folders would have to keep apart.

So it changes what is valid, the log, the wire and the export together, and a fault in it would split the network for good. What it buys is a first download of about one minute in place of two and a quarter, once for each phone.
**The first download therefore stays at about 27 MB, against a bar of 22.** Signatures alone are 13.6 MB of that, and [the best packing that was tried](packing-a-backlog.md) would give 25.

The next step is the replay that is asked for above, and then the attack.
