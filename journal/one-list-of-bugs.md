# One list of open bugs

**The problem.** README.md listed nine open bugs, while the journal and the manual admitted about fifty. Some were called limits, some were marked fixed although rules 1 keep them, and some were only a sentence in the manual.

**The rule.** A broken promise is an open bug, whether or not a fix is known, and whichever rules it takes. Each has a line in README.md, a file in bugs/, and a test that is expected to fail. internal/testing/knownbug holds the three to each other.
A test of a late convergence runs on simulated time, and a test of a cost counts work, so that none depends on the machine.

These reports have no entry of their own:

| report | why |
| --- | --- |
| rotating-chains-hold-frontier | It is the second case of [held-writes-show-late](bugs/held-writes-show-late.md), which has two tests of it |
| stall-never-recovers | It is listed with [peak-backlog](bugs/peak-backlog.md). With 40,000 writers, two runs on starved machines never recovered, and a partition of 30 s had not healed in 66 s ([recovery.md](recovery.md)). An operation of a backlog costs 15 to 35% more than one of the calm. That bug's test shows only how a long backlog ends, and `overload --writers 40000` shows the rest |
| largest-run-not-ok | Those runs were of 753c946, and [later ones](../docs/benchmarks.md) replace them. What remains is also listed with peak-backlog: 1,000 replicas took 40 s to heal a partition under load. The run of 40,000 had only half of the peak rate, as README.md says. No test on one machine shows either |
| rules-1-keeps-wrong-rows, convergence-over-30-s | Each names several bugs, which are listed one by one |
| A wrong count in 2 of 120 histories under rules 1, with tags and hashes forced to collide ([checking-from-outside.md](checking-from-outside.md)) | It is a lead. It took a patched build, the replicas matched the model, and it has been neither repeated nor traced. Next: force one kind of tag at a time, and shrink the history |

**The list of promises** had come to allow rewording, and eight promises were narrowed in that commit. It forbids that again. P84, P117, P128 and P130 have lost their exceptions, and are broken by open bugs. P115 has its aim of 0.75 s back.
Three keep what was added. The exception in P67 is what P146 promises, P90's is a refusal that protects the giver, and P94's says what becomes of counters. P33 has since been rewritten with the fixes to restores.
