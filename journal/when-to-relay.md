# Relaying after validation, or after the signature alone

## The problem

An operation's id covers its parents' ids, and links name parents by their places in a list. So a replica can check a signature only once it has every parent, and until then it relays nothing.
If the record also carries the hash of the parents, the signature can be checked at once, and the operation passed on while its parents are still coming.

## The two ways

**After validation.** A list is in causal order, and holds only valid operations. Showing waits until two thirds of the links have listed an operation, so that few writes name a parent that their next hop lacks.

**After the signature** (0bf684e, removed in a3c1a71). Records of young operations carry 32 more bytes. An operation gets its place in the list when its signature has been checked, and is validated when its last parent has been.
Parents that come later in the list, or not at all yet, travel by name. It is shown no sooner than it is valid, and best at once. That took about 400 lines.

## What was measured

Field links, 5% liars, 2,000 writes a second, one run each.

| | way | p50, ms | p99 | parents | bytes |
| --- | --- | --- | --- | --- | --- |
| simulator, 300 replicas | validated | 448 | 624 | 137 | 483 |
| | validated, pushing 1/24 in place of 1/32 | 427 | 596 | 132 | 510 |
| | signed, shown at half the links | 390 | 582 | 123 | 554 |
| | signed, shown at once | 337 | 578 | 93 | 562 |
| 300 replicas on 24 machines, of which 12 receivers' records were kept | validated | 413 | 560 | | |
| | signed, shown at half the links | 398 | 541 | | |
| **1,000 replicas on 80 machines,** short of processor time, 30 s | validated, at 176 µs an operation | 750 | 1,170 to 1,250 | 333 | 500 |
| | signed, shown at once, at 199 µs; 122 replicas fell behind | 698 | 10,992 | 218 | 573 |
| 40,000 writers behind 6 replicas, on a busy machine; the range of three runs | validated | 709 to 862 | 3,102, in one | 521 to 613 | 335 to 356 |
| | signed, shown at two thirds | 783 to 1,242 | 2,089, in one | 563 to 627 | 385 to 409 |

The simulator counts about 70 bytes more than a real link does. The last two rows took 320 and 332 µs an operation. They show the cost in bytes, and are too noisy to say more.
On the 1,000, the signed way was built on 21ddd76 and the other on d1f4570, a little later, so not all of the difference in processor time need be its own.

## The choice

Validation stays, and the other way was removed in the next commit. Where processors have room it gains 20 to 45 ms at the p99, and up to 110 at the median, for 75 bytes. Where they have none it loses. Spent on pushing, a third of those bytes buys 28 ms.
Only the first hop ever waits for parents, so there was little to gain ([where-the-delay-goes.md](where-the-delay-goes.md)).

And as built it is not safe. No invalid operation is ever shown, but a liar can stall a replica, and have honest ones pass the means on:

- The signature covers the parents' hash and not their names. A relay can change a name, and nobody finds out until all the named parents have come. Nobody can then be blamed, as honest relays send the same.
  The cure is to sign the names too, which changes the format, and makes them cost 5 bytes each wherever a prefix differs.
- A place in a list cannot be taken back. An operation that proves invalid, or whose parent never comes, stays in the window for good. It would need a withdrawal message, and a bound for each author on what travels unvalidated.
- The body refers to grants by their places among the parents, so a relay cannot tell whether the key has been revoked, or has any allowance left.
- The first missing entry of a list may now be waiting for a later one. That it never does is what lets a reader blame a link.

## Wrong guesses

- That it would be the large gain, as the prototype's 167 ms had suggested. That figure was against showing at once. Against waiting for the links to list an operation it was 50 ms there too.
