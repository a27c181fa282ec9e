# retired-thread-kills-child: in an app that calls `TuneRuntime`, a child process could be killed when spare threads were retired

**Status:** fixed.

**Found by** a reading of the code against what it relies on.

**Cause.** Linux sends a child its `Pdeathsig` when the thread that started it ends, and the tuning ended idle threads.

**Fix.** A thread asks the kernel whether it has children of its own, and stays if so.

**Test.** `TestRetiringThreadsKillsNoChild` in internal/node/tuning.
