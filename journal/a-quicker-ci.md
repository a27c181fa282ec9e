# A quicker and steadier CI

**The problem.** `.ci/run` took 15 to 23 minutes. Its later lanes waited for three stages in a row, a failure in a lane showed only at the end,
and some tests failed under load. The aim was ten minutes on 32 idle cores, in 64 GB. **Neither is met or shown.**

All figures are from one machine of 32 cores that other work kept at a load of 130 to 500. Processor times are inflated by that, and no run had the machine to itself.

## Where the time goes

These are seconds of processor in a run of a5edaa80, with a cache that had only the dependencies.

| job | seconds |
| --- | --- |
| `test`, with its build | 9,356, of which `check` 2,317, `scenario` 872, `released` 852, `sim` 643 |
| `arm` | over 3,600, of which `ledger` over 1,670 and `tables` over 1,450 |
| `race_tables` | over 1,130 |
| `cross`, `fuzz`, `encrypted`, `race_urgent` | 1,241, 537, 389, 387 |

With `race`, that is over 20,000 s, and ten minutes of 32 cores is 19,200. So no order of the jobs gives ten minutes unless most of the build is in the cache.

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

## What is left

- Memory. Under the race detector `node` took 38 GB, and under the emulator `tables` took 27. A run was seen at 69 GB.
  Package `testing` keeps a parallel test's cleanups until all tests end, and those held whole disks. Both packages' cleanups now let go.
  Without the race detector, `node`'s heap then peaked at 2.1 GB in place of 8. A whole run has not been measured since.
- The other tests that go by the real clock: the large statements of `acceptance/rows` and `api/hrana`, the five tries in `testing/released`, and the deadlines of `node`, `transport` and the browsers' tests.

## Fewer jobs at once

With the build in the cache, eight stages began together and the load average reached 270. Three tests then failed that had passed in three earlier runs:
`TestHiddenRowsMayExceedOneResult` met the product's 10 s under the race detector, `TestADropTakesBackItsAcknowledgements` probably met the second for which a drop waits, and
`TestCallsOfAbsentPeersDoNotKeepABrowserFromItsLaptop` never converged, which is not explained.
The run was no quicker for it, since `race`'s package `node`, `race_tables` and `arm` each took about 20 minutes beside other work. So four stages run at once, with half as many packages each, and `race_urgent` runs alone again.
`node` was slow because each grant of a request read all of its key's grants, to look for an identity. That is now asked once for each key.
The emulated tests of `tables` were seen at 53 GB.
