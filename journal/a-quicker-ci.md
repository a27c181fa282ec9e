# A quicker and steadier CI

**The problem.** `.ci/run` took 15 to 23 minutes. Its later lanes waited for three stages in a row, a failure in a lane showed only at the end,
and some tests failed under load. The aim was ten minutes on 32 idle cores, in 64 GB. **Neither is met or shown.**

All figures are from one machine of 32 cores that other work kept at a load of 130 to 500. Processor times are inflated by that, and no run had the machine to itself.

## Where the time goes

These are from a run of 071e7c39 in a fresh clone, with a warm build cache. It took 1,523 s.

| stage | seconds | seconds of processor | its largest parts, in seconds of processor |
| --- | --- | --- | --- |
| `test` | 1,039 | 9,531 | `check` 2,001, `released` 850, `scenario` 747, `engine` 620 |
| `arm` | 1,111 | 7,076 | `tables` 3,158, `ledger` 2,846 |
| `race` | 1,266 | 3,617 | `node` 640 |
| `race_tables` | 1,176 | 3,047 | one of the four shards 1,803, and the smallest 167 |
| `cross` | 241 | 1,401 | |
| the other six | 23 to 143 | 1,964 | |

**Why ten minutes is missed:**

- The sum is 26,600 s, which is 14 minutes of 32 cores. Ten minutes is 19,200 s. So no order of the jobs meets the bar, unless idle cores do the same work in a quarter less, which is not measured.
- Shards are dealt by the tests' order, and not by their cost. The longest took 1,064 s under the race detector, and 996 s under the emulator.
- Four stages run at once, since [more made tests miss their deadlines](#fewer-jobs-at-once). The seven short stages began only from 1,047 s, and the last of them runs alone.

The emulator and the tables under the race detector are 38% of the sum. Running those less would give ten minutes a chance, but the bar asks for every test.
Even shards might save a few minutes. They were not tried, since they crowd the minutes in which the real clocks' tests run.

## What was built

- **One queue, and a job for each package.** `go test` holds a package's output until all earlier packages have ended, so `-exec` runs each as a job that reports at once.
  One `go test` for each package was not built: commands that run side by side each compile what they share.
- **Pools.** Tests that meet no deadline keep off a quarter of the cores. At first they all gave way too. The longest then got under one core each, and were left to end alone, so those no longer give way.
- **Temporary files in memory.** The processor seemed to be the limit, but at one time it was the disk: the linker's output made an fsync take 50 to 900 ms, and 220 threads were waiting.
  On a fake clock, `TestACopyWaitsForAPeerUnlessItsOwnerAcceptsIt` took 38 s on that disk. `check`, `cli`, `node` and the packages that use the file system stay on the disk.
- **`-trimpath`,** so that clones share the build cache. **One program** for the Go tests that run it. **`known` inside `test`.** Their gains were not measured singly.
- **A fake clock** for the acceptance tests of `catchup`, `groups` and `members` that wait two seconds or more. Of 289 candidates 278 passed unchanged, and 99 of those waited 1,617 s between them.
  Each passed ten times more. The race stage runs the same tests on the real clock and real sockets.
  Wrapping every test from `TestMain` would have edited no test, but needs `unsafe`, and a new test that called `t.Run` would panic. So a test opts in.
  `values` is left out, since its waits also go by the machine's uptime.

## Unsteady tests

| test | cause |
| --- | --- |
| `TestAReplicaRelaysWhileItsDiskStalls` | The test stalled a disk before the replica had saved what it had already relayed. It failed 3 times in under 60 runs. The test now waits |
| "a liar gets no value of another group" | The checker's trader kept the late answer to a request that had timed out, and gave it for the next. Forcing one timeout showed "a revoked member gets a value" 2 times in 2, and none after the fix |
| `TestPromises`, once, at 2f309bff | A replica with an empty disk never answered again, and the output cut off its reason. One of the liar's random messages can claim that it keeps a log. A restored replica then waits for that member, as the manual says, and the check's owner never ended that wait. Forcing the message gave the same three lines. So the cause is likely, and not proved. Wrong guesses: a download that had stalled at 24 operations, and the 60 that were lost, which is usual. Thirty-five replays of the same faults and eight whole runs did not fail. The first fix covered only the list of keepers, and a run with nothing but random messages showed that a statement or an acknowledgement does the same |
| `TestAPhoneThatLacksAGroupRevokesOnlyPartially` | Not found. It passed 2,660 times under load. cf00fcc9 had mended one race in it |
| `TestFortyThousandGrants`, `TestALargeSortLeavesNoValueInTheTablesFile` | The product's ten seconds for a statement, on a machine with ten times more work than cores. Other jobs now give way to the first |
| `TestPausedPeerKeepsItsLink`, once at a load of 250 | The test stopped its child as soon as the dialler had the link, while the child's handshake could still time out. A hundred runs on two crowded cores did not show that. With 300 ms added to the end of that handshake it failed with the same lines, and so did `TestAPeerWhoseWindowIsShutKeepsItsLink`. Both now wait for the child's end (c847e999), and pass with the delay |
| The second of those, once, with "signal: hangup" | Not the test's. The shell that had started the loop ended while the child was stopped, and a stopped `sleep` dies in the same way. A job of `.ci/run` outlives its processes |
| `TestADropTakesBackItsAcknowledgements`, at 6c07f287 | A drop shortens the log, so on the next link the hub forgets all of that device's acknowledgements, until the device repeats them a few milliseconds later. The test could look in between: 33 times in 640 with 16 copies at once, though nine runs of the whole package had passed. It now puts that link off, and looks both before and after it: 0 in 640, and 0 in 120 under the race detector. It still fails if the hub ignores the retraction. A hub that takes back every group's acknowledgements passes, since the open link restores them at once. The earlier guess, the second for which a drop waits, was wrong: some failing runs took less than that in all |
| `TestTheCoreFusesNoFloats`, at 6c07f287 | Large files had been deleted from Go's build cache by hand, to free the disk. The compiler's saved listings of 8 packages in 16 were gone, and `go build` left those out without a word. The test noticed, as it should. It passed after a `go build -a` |
| `TestScripts/contacts` | The script stopped its phone before that had finished syncing, and then expected nothing unsent. It failed 8 times in 90 under load, and at 369cd44b too. The phone now syncs first (38069a8c): 0 in 160 |
| `TestScripts/basics`, at aa08a3bf | A replica that was killed came back on another port. The system had chosen the first, and most likely gave it to another socket meanwhile. `invite` had the same gap. Both now begin on a port from `testing/ports`. The first try changed nothing, because `TestMain` runs in each command too and set the variable back. So the same cure in `replace-only-peer` had never worked |
| `TestScripts/rowfiles`, once in 13 runs | An insert of 9,000 rows met the product's ten seconds, with six packages' tests on eight cores beside a run of CI. It is unchanged |

## What is left

- Memory. Under the race detector `node` took 38 GB, and under the emulator `tables` took 27. A run was seen at 69 GB.
  Package `testing` keeps a parallel test's cleanups until all tests end, and those held whole disks. Both packages' cleanups now let go.
  Without the race detector, `node`'s heap then peaked at 2.1 GB in place of 8. [Later runs](#the-last-runs) were measured only together with other work.
- The other tests that go by the real clock: the large statements of `acceptance/rows` and `api/hrana`, the five tries in `testing/released`, and the deadlines of `node`, `transport` and the browsers' tests.

## Fewer jobs at once

With the build in the cache, eight stages began together and the load average reached 270. Three tests then failed that had passed in three earlier runs:
`TestHiddenRowsMayExceedOneResult` met the product's 10 s under the race detector, `TestADropTakesBackItsAcknowledgements` probably met [its own race](#unsteady-tests), and
`TestCallsOfAbsentPeersDoNotKeepABrowserFromItsLaptop` never converged, which is not explained.
The run was no quicker for it, since `race`'s package `node`, `race_tables` and `arm` each took about 20 minutes beside other work. So four stages run at once, with half as many packages each, and `race_urgent` runs alone again.
`node` was slow because each grant of a request read all of its key's grants, to look for an identity. That is now asked once for each key.
The emulated tests of `tables` were seen at 53 GB.

## What is still left to chance

Each source was run again and again, at loads of up to 260, on commits from 369cd44b to 6c07f287.

| source | what one run of CI draws | the search | failures |
| --- | --- | --- | --- |
| `TestChaos` | 8 fresh seeds | 1,670 fresh seeds, over four commits | **2** |
| The 34 fuzz targets | 2,000 inputs each | at 369cd44b, 100 s each, 6 minutes more for 13 of them, and 606 runs of 2,000 from an empty corpus: over 25 million inputs | 0 |
| `FuzzConversation`, whose input is a seed | seeds near its first 150, since the fuzzer moves an integer by at most 100 at a time | every seed below 3,000, at four commits, the last being 6c07f287 | 0 |
| Counts of allocations | one run of each | 8 to 1,800 runs of each, and 5 to 83 of those that run under the race detector | 0 |
| New tests on the real clock, in `node`, `transport`, `cli`, `acceptance`, `lab` and `e2e` | one run, or two | from 2 runs of the slowest to hundreds, and fewer under the race detector | 0 |
| Whole packages, with their random keys | one run, or two | `groups` 23 times, `transport` 12, `catchup` 9, `lab/bench` 7, `members` and `values` 4 | the hangup above |
| The checker's liars and pauses | each run and story once | its four short runs under load 3 times, and `TestPhones` 5 times | 0 |

**So `TestChaos` fails about one run of CI in a hundred,** as far as two failures can say. Both are the open bug [slow-seeds](bugs/slow-seeds.md), whose page has the seeds.
Fixed seeds or a wider bound would end that, and would hide a fault of the product, so the test is unchanged.
A few runs of a test show only that it does not fail often: these missed the race in the test of a drop. The checker's stories, the older tests of the browser, the emulator and the clients were not looped.

## The last runs

Each was a whole `.ci/run` in a fresh clone, beside other work. The memory is the whole machine's, that work included.

| commit | result | seconds | seconds of processor | peak memory |
| --- | --- | --- | --- | --- |
| 369cd44b | stopped to free the cores, with 153 jobs passed and none failed | 1,777 | | 78 GB |
| 071e7c39 | passed | 1,523 | 26,600 | 85 GB |
| 72658afc | stopped for a later commit, with no test failed | 101 | | 23 GB |
| 6c07f287 | **failed:** `TestADropTakesBackItsAcknowledgements` and `TestTheCoreFusesNoFloats`, for [these causes](#unsteady-tests) | 1,330 | 25,600 | 65 GB |
| aa08a3bf | **failed:** `TestScripts/basics`, and was then stopped | 817 | | 60 GB |
| aff22473 | **failed:** the checker hung in `TestRules2`, and was ended after 26 minutes | | | |

In that hang the replicas answered throughout. The liar was blocked in the write of a flood, long past its deadline. By yamux's code, a stream that closes wakes one blocked writer and clears the deadline, and the flood was written beside the link's beats.
It is now written under the link's lock. The hang was seen once and not reproduced.

So five passes in a row are not shown either.
