# How many branches a revoker may name

## The problem

The parent rule lets nobody build on five branches of a key. It exempts the parents that a revocation or a withdrawal must name: the makers of the revoked grants, the cut, and the withdrawn revocation.
[An independent check](membership-checked.md) had one stolen coordinator carry 19,000 branches of another into the root in that way, each of up to 5 MB. Every phone stores the root.

## The options

| rule | a thief carries | who else pays | verdict |
| --- | --- | --- | --- |
| No exemption for makers, or only for a superior's | 4 | A coordinator cannot revoke a volunteer with grants on five branches of an equal | built earlier, and [taken out](bugs/revocations-carry-branches.md) |
| A cap on one revocation's exempt parents | about 7,000, one in each revocation | nobody | too weak |
| Each parent that needs the exemption costs a sixteenth of the allowance | 16 | Each revocation of a forked equal's volunteer, and each cut of a forked key | reasoned, and not built |
| The same, but a sixteenth of the forker's allowance | 16 of an equal | Less: a volunteer's cut costs 250 KB | reasoned, and not built |
| **All that one branch of the revoker has named lies on at most 16 branches of each key** | 16 | Only a revoker who has named that many | built |

The price looked best at first. But whether a parent *needs* the exemption depends on the branches in the operation's past, and finding those reads every operation since the fork.
Until now only liars, and writes concurrent with the fork, caused that search. With a price, an honest coordinator who revoked a forked phone an hour later would have every replica read 7 million records.
The cost of an operation would also have depended on that search, so a writer could not have chosen its grants without it.

The count needs no search. It reads only the revoker's own chain, and only if the log holds more than 16 branches of a named key. The result is cached for the next revocation.
Volunteers who were enrolled before the fork lie on one branch, so their revocations count once between them. A key with no allowance can store anything anyway, and has no bound.

## What it costs

An honest planner names cancelled grants only while it stays within 12 branches. That leaves four for the branches that the granter's own revoker may keep, where live volunteers can be.
Beyond that it refuses, or with `--partial` ends the live grants, as it does when its allowance is too small. Ordinary operations never reach the check.

## What is left

- Each of a revoker's four branches has the count to itself, so two thieves can carry 64 branches before both are suspended.
- In a database that began under rules 1, a liar can leave the raise out of its past. It then has the bound of rules 1, and no worse.
