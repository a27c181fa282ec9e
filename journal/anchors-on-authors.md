# Anchors on authors

## The problem

An honest write must follow each write that it has seen for just as long as that one is live. An anchor named one write, and a change had 128.
With 129 stolen keys an honest writer took on their time for good. And one anchor could stand for many writes by stating a time, which an accomplice could forge and honest writers then passed on.
[many-keys-clock-lasts](bugs/fixed/many-keys-clock-lasts.md) has four earlier attempts.

## The options

Each gives a change one entry for each author who is ahead, and only ever a time that a live write has. Only the last was built. The first was modelled in Python, and passed both of the bug's stories.

| an entry has | it gives | why not |
| --- | --- | --- |
| an author, a depth and a time | the greatest time of that author's live writes within both bounds | that is a search in two dimensions, and a liar can make it scan n writes for each of n entries |
| an author and a time | the greatest time of any of that author's live writes, up to that | it reaches writes that have seen the change. A liar's write would stay ahead of all that its victim wrote later |
| an operation's id, as before, read as its author | the same, among shallower writes | a replica that lacks a cancelled operation does not know its author, so replicas would differ |
| an author and a time | the greatest time of that author's *shallower* live writes, or its own time if that is less | it was chosen. The search is a running maximum by depth |

## What was built

Anchors on writes stay valid, and give a write its *base time*. An anchor on an author reads base times, so there are two levels and no recursion.
An honest writer never copies an excess. It anchors on the author of the write that has one, so an accomplice's time goes with the accomplice.

The anchor gives 1 ms more than the write that it follows. A writer that is within a second of that write, and would only have lifted its change, lifts it 1 ms further if it sees such an anchor.

An anchor on an author takes 18 bytes, and one on a write 39 or more. 500 writes of one thief, each an hour further ahead, now need one anchor.

Both of the bug's tests pass. So does the search in which two thieves sign any times and any anchors and are cut anywhere, with 150 seeds under each of the rules.

## What it costs

- The change stream placed a write from the log alone. For an anchor on an author it now asks the row's history, which takes a flush. That is only for this device's own writes, and for rows that it has written.
- A late write that is shallower than such an anchor's change makes the fold choose the row's winners again.
- A transaction has 12,000 anchors, which is a fifth of an operation. Beyond those a change takes on the time for good, as before. Equal shares were tried first, and let two keys defeat a transaction of 10,000 rows.
- A change still anchors on only 16 authors whose writes are all cancelled. A revived write of a seventeenth can beat it.
