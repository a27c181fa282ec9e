# One roll call in place of the rounds and the doubt

## The problem

[The floor](the-floor.md) says what a replica lacks, but not whose word is enough. Two countdowns answered that: the *rounds* for a start, and the *doubt* for an old folder. Each had its own field on the wire, its own list of peers and its own exceptions.

They disagreed. The outside check restarted three replicas together, one of them restored, and all three remembered keys that had gone for good. The two ordinary replicas were synced with each other after five seconds.
But each needed two synced members to end its doubt, and the restored one counted only members who had no doubt. So it waited for ten minutes, though the manual says that two other members will do.

## The options

| option | result |
| --- | --- |
| Delete both, and rely on notes of progress | Eight tests of fixed bugs fail: see [the floor](the-floor.md#notes-of-progress) |
| One countdown, in which any one working member takes the place of an ordinary replica's absent peers (c6384e0b) | It ends the wait. But a relay that missed its hub then vouched for a copy at once, beside a member of another group or one that had given up too. Two rows of the rule's test had to go from ten minutes to none |
| **One countdown, in which an old folder counts any two working members** (729b613e) | It ends the wait after ten seconds, and both rows are as they were |

The second option passed the node's tests and showed no fault in 7,000 [stories](stories-of-real-nodes.md), whose judge excuses a write that only an absent peer has. Only reading the diff of the test showed that it undid parts of
[given-up-peer-vouches](bugs/fixed/given-up-peer-vouches.md) and [outsider-ends-copys-wait](bugs/fixed/outsider-ends-copys-wait.md).

The rule is at the top of internal/node/rollcall.go. With deliveries.go it has about 280 lines, where gate.go and doubt.go had 306.

## What it costs

- A copy now goes by two working members after ten seconds, even if both still miss the hub that has its later write. That took ten minutes. It is within the stated limit [absent-peer-outweighed](bugs/fixed/absent-peer-outweighed.md).
- By reading, replicas that start together may take the whole 4.5 s beside a member that misses a peer, if no working member covers their groups. One number cannot say which of the two waits it is for.
- A copy whose only peer has restarted, and misses a peer of its own, still waits for ten minutes. That is on purpose, and its status says why.

## A wait that stays unexplained

`TestADeviceThatIsRestoredFromAnExportWaitsForAPeer` once waited without end: see [replaced-tests.md](replaced-tests.md#two-failures-that-did-not-come-back). It has not come back in 160 more runs, nor in 20 on a busy machine under the present rule.
Neither of the endless waits that the stories found can occur in it, since it cuts no file short and gives nothing up. A port that another test took is still the likeliest cause.

Since [one rule for old disks](one-rule-for-old-disks.md), no timer and no other member takes the place of a peer that a copy remembers.
