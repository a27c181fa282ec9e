# collected-handle-hangs-browser: a browser's replica could stop for good while it opened a file

**Status:** fixed.

**Found by.** `TestABrowserShowsWhatTheIndependentModelDoesAmongForgeries`, once in CI.

**How it showed.** `db.status()` got no answer for a minute, and the test failed after 72 s. The Worker went on answering pings, so nothing restarted it.

The unchanged test was looped on a busy machine, with a build that logged every message and could dump its goroutines. It failed once in 170 runs. One goroutine had waited a minute for the promise of `createSyncAccessHandle`, while it saved the list of peers. It held the volume's lock, so each user of a file queued behind it, and then whoever needed that user's locks.

**Cause.** Chromium 156 never settles that promise if the `FileSystemFileHandle` is collected first. Go dropped its reference as soon as the call had been made. So a hang took one collection by Go, which releases the handle, and then one by V8, both within one opening. A busy machine makes an opening long enough.

A Worker with no Go in it confirmed that:

| while the promise is pending | openings | never settled |
| --- | --- | --- |
| nothing | 3,514 | 0 |
| writes and flushes of another file | 1,973 | 0 |
| `gc()` | 8 | 8 |
| `gc()`, with the handle kept | 644 | 0 |

Under `gc()` with nothing kept, `getDirectory`, `getDirectoryHandle`, an iterator's `next`, a Blob's `arrayBuffer` and a request for a lock each settled 168 times of 168.

**Fix.** `jsval.AwaitCall` keeps an object until its method's promise has settled, and every such call goes through it.

**Test.** `TestAFileOpensAlthoughBothCollectorsRunMeanwhile` in e2e/browser holds an opening up, has both collectors run, and looks whether the handle is still there.

**Cost.** None.

**What else was considered.** Three guesses were wrong. A lost message between the tabs and the Worker: the log showed each one arriving. A deadlock among Go's own locks: the dump had one root. A lost turn in `turn.Yield`, if the collector switched goroutines inside it: 160,000 turns over 36 collections lost none. A deadline on the opening would have hidden the cause, and cost a stall each time.

**After the fix** the unchanged test passed 30 times in a row on a busy machine. Before it, the test had also failed once among the other tests of its package, at the same line and after the same 72 s as in CI, with no dump.

**Unexplained.** With the fix, `TestBrowsersThatAreKilledUnderLoadAmongLiarsLoseNothing` once met its deadline while it added a peer. The page ran no script at all afterwards, so its renderer had died or stopped, which is not this hang. About 400 further runs of that step, with Chromium's log kept, all passed.
Eight runs of the whole test, at a load of about 200 on 32 cores, passed too. The cause is still unknown.
A script that meets its deadline now prints whether the page answers, who holds its locks, whether the renderer has died, and how long each of the renderer's threads has run and queued.

A later search at 957e019d did not bring it back either:

| tried | result |
| --- | --- |
| the unchanged test, 96 times, at loads of 20 to 330 | all passed |
| 3,480 additions of lying peers over 58 kills and starts, by both tunnels, with pauses, and with V8's collector stressed in two thirds | no hang and no crash |
| killing only the renderer during a script | the same deadline, with a page that runs no script. The diagnostics name the death |
| reading the start, the lock's hand-over, the calls and the tunnels | every loop on the page's thread awaits, and a Worker that is silent for 13 pings is stopped. A wait in the Worker would leave the page running scripts |

So the symptom is that of a renderer that died. What killed it is not known, and the product is not ruled out.

**Another failure of that test was slowness.** At a load of 340, the browser did not save its 20 to 120 writes within the minute, while the page went on answering. Stopping the renderer for most of the time does the same.
With about 17%, 8% and 3% of the time, it saved 116, 50 and 19 writes in 56 s beside the laptop's 200 a second. No write failed, the count rose in every 7 s, and all agreed afterwards. The test's limits are unchanged.
