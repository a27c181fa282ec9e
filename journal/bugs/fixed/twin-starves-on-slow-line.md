# twin-starves-on-slow-line: while a folder and its copy both run, their backlogs barely reach a hub on slow lines

**Status:** fixed.

**Found by.** An independent check, on real processes. 98dc864c does the same.

**How it showed.** Two running folders with one key each had 2,500 writes for a hub, on lines of 40 kB a second. After 60 s the hub had 4 and 1,337 of them (P8). Nothing is lost.

**Cause.** A replica keeps one link for each key, and took a new connection as proof that the last was dead (transport/admit.go). So the two kept displacing each other.

**Fix.** They take turns (transport/twins.go). A call waits while its key's link is under 18 s old, has yet to become level, and has a peer that answers. A new note, `Hail`, asks for that answer.
In the check's own run the hub then had all 5,000 writes after 22 s, which is what the two take when they are started one after the other.

**What failed.** At first the call waited within the 10 s of its handshake, and was then closed. `TestAGivenAddressIsDialledAgainAfterAnotherAnswered` showed that a caller who does not dial again so lost its link.
The wait now outlasts the handshake's time, and only a key's latest call waits, which bounds their number.

A link for each copy was considered, and not built. A stolen key would multiply every quota that is kept for a link, and what a key has acknowledged would come from two disks at once.

**Test.** `TestARunningCopyDoesNotDisplaceALinkThatWorks` in internal/transport/twins_test.go is the test that was expected to fail. Those beside it hold that the copy gets its turn.

**Cost.** The copies share the time of one link, so their backlogs add up. A device whose connection dies in silence, within 18 s of opening and before it is level, waits up to 4 s for its next link.
A copy that runs an earlier build answers no hail, so its link gives way after 4 s of silence. A thief who has the key and calls without pause can still keep its owner from a link, as before, until the key is revoked.
Two copies that both write still find their disks old at some turns, and refuse writes until they have caught up. In one run of 100 writes, 18 were refused, where 7 were before.

**An independent try at breaking it.** Three running copies, each with 300 writes of 1 kB, on lines of 40 kB a second; the hub had all 900 after 31 s.

**An independent try at breaking it.** Three copies, a released copy, and one large write; the first two converged in 27 and 16 s. A write that takes over 18 s to cross does not arrive (twin-starves-large-write). A released hub keeps the old bug.
