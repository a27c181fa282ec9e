# panic-stalls-saves: after a panic in a write, a replica answered on and saved nothing

**Status:** fixed.

**Who found it.** CI, in the run that found [close-after-halt](close-after-halt.md).

**How it showed.** In three breaks of that run the replicas did not agree within 35 s, where they otherwise take under a second.

**Cause.** A writer makes a save on its own goroutine, and the HTTP server recovers from a panic there. The writers' turn was never given back, so the next write
stayed in the queue. Peers' operations are left to a queued write's save, so those were not saved either, except along with a grant or the like. The log
does not say when the panic came, so this is read from the code. It fits the one break between them that did agree, which followed a new key's grant.

**Fix.** A panic in a save ends the process, as one on the saver's own goroutine always did. Giving the turn back would not do, since half a save may be staged.

**Test.** `TestNoCallerSurvivesAPanicInASave` in internal/node/save.

**Cost.** None, unless another bug panics there. The replica must then be started again, as it had to be before.
