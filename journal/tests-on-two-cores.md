# The tests on two cores

**The problem.** In a fresh clone, `go test -timeout 30m work` should pass on two cores in under 20 minutes. That allows 2,400 s of processor time.
At d1b82ab3 the tests alone took 5,670 s, and building them from a cold cache took 1,020 to 1,170 s more. So two cores needed nearly an hour, where CONTRIBUTING.md said 25 minutes.

All figures are from one shared machine of 32 cores, whose other work inflates processor times. `go test -exec` timed each package, and `-toolexec` each step of the build.

| where the time went | seconds of processor |
| --- | --- |
| `check` | 1,661 |
| the build: compiling 793, linking 83, vet 58 | 1,020 |
| the three packages that drive Chromium | 490 |
| `testing/sim` | 478 |
| `store/tables` | 435 |
| `sync/engine` | 362 |
| `testing/scenario` | 279 |
| `core/ledger` | 252 |
| `cli`, which builds a second program | 240 |
| `testing/released` | 236 |

Waiting matters too. The tests of `acceptance/catchup` use 48 s of processor and last 1,117 s between them, and two cores run only two of them at once.

## The options

- **`-short` in the README's command.** The ARM stage of `.ci/run` already uses `-short`, with sizes of its own. Smaller sizes under that flag would have taken cases from CI. Not built.
- **A flag.** `go test work` gives a flag to every package, and a package that does not define it fails. Not built.
- **A build tag.** Long tests would move to files of their own, away from their subjects, and linters would miss them by default. Not built.
- **An environment variable, `LONG_TESTS`.** Chosen. `.ci/run` exports it once, so no stage can forget it, and child processes inherit it.

## What each change gained

- `long.Count` and `long.Test` cut the tests' processor time from 5,670 s to about 500, which is a whole run's less the build's. 1,941 top-level tests still run by default, and 151 are skipped as long.
- Three acceptance packages run at least 12 tests at once. `catchup` takes 146 s on two cores, where two at a time would need 560.
- The tables' tests released their flushed states only when a test ended, and each state kept a crashed disk in memory. They now release them once the tables are closed.
  One history takes 0.6 GB in place of 4.1. `.ci/run race_tables` peaks at 14 GB and takes 530 s. Before, with the same five tests at once, it had passed 36 GB when it was stopped.

## The result

Both runs are of the README's command in a fresh clone, under `taskset` with two cores, with an empty build cache and the modules already downloaded.

| | time | processor | the machine's load |
| --- | --- | --- | --- |
| as root, at `nice -10`, just before e4d57a2d | 15 min 58 s | 1,520 s | 17 to 55 |
| ab274d38, with `-json`, as `nobody`, without Chromium, Node, gcc, sqlite3, strace or nftables | 14 min 57 s | 1,444 s | 48 on average |

With `LONG_TESTS=1`, the 32 packages that read the variable ran 7,973 tests and subtests, against 7,957 at d1b82ab3. Every name recurred, but for two kinds that differ in any two runs:
the 8 random seeds of `TestChaos`, and 171 of the 3,200 cuts of `TestAFirstOpeningThatIsCutOffLosesNothing`, which are named by the order of the disk's calls.

## As last measured

These are the README's two commands, one after the other, in a fresh clone, as root, under `taskset` with four cores, with an empty build cache and the modules already downloaded. All passed.
Other work shared those four cores. The processor time has doubled since the runs above, and hardly changed with the load. Which tests account for that was not measured.

| | the machine's load | `go test ./internal/core/merge` | `go test -timeout 30m work` | its processor time |
| --- | --- | --- | --- | --- |
| 369cd44b | about 250 | 22 s | 18 min 59 s | 3,230 s |
| 6e6fc517 | about 130 | 18 s | 15 min 35 s | 3,118 s |

## Wrong guesses, and what is left

- The searches seemed to be the whole problem. Once they are cut, **the build is two thirds of the time.** Each package that can reach `ledger.Ledger` compiles the methods of `flat.Array` and `flat.Map` again, for dozens of types.
  So `sqldriver`, with 415 lines, compiles 4,939 functions in 5.8 s. About 80 compilations pay that. Hiding the fields behind interfaces would put a cost on the main path, so it stays. `-dwarf=false` saves only an eighth, and `-vet=off` 58 s.
- `TestOneDeviceBehavesAsSQLiteDoes` has no smaller form. It allows 5% of transactions to be refused, and its first three schemas refuse 5.2%. It is a long test, whole.
- The console's `TestFortyThousandGrants` failed once, at a load of 113, when a query of 0.5 s met the product's limit of 10 s. Counting without a window function saved about 30%, and would have cost each search another pass. The query and the test are unchanged.
- CI runs only the full sizes. A test that depends on its number of seeds could fail at the small size unnoticed.
