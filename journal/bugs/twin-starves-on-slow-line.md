# twin-starves-on-slow-line: while a folder and its copy both run, their backlogs barely reach a hub on slow lines

**Status:** open.

**Found by.** An independent check, on real processes. 98dc864c does the same.

**How it showed.** Two running folders with one key each had 2,500 writes for a hub, on lines of 40 kB a second. After 60 s the hub had 4 and 1,337 of them (P8). One at a time, each took about 16 s. Nothing is lost.

**Cause.** A replica keeps one link for each key, and takes a new connection as proof that the last is dead (transport/admit.go). So the two keep displacing each other. The test shows the displacing, and the slow run was not traced.

**What was tried.** Nothing yet. Left to try: let a link that has lately brought operations keep its place for some seconds. The wait must be bounded, or a thief could keep the key's owner unlinked, and it must not delay a device that has restarted.

**Test.** `TestBugARunningCopyDisplacesALinkThatWorks` in internal/transport/bug_twin_starves_test.go is expected to fail.
