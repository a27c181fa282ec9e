# terminal-tests-skipped: no test of the program on a terminal ran

**Status:** fixed.

**How it showed.** A verbose run of one test in e2e/terminal said that it was skipped for want of a pseudo-terminal, on a machine that has them.

**Cause.** The module required version 1.1.9 of creack/pty, which cannot start a process under this version of Go. The tests took any failure to start for a missing terminal.

**Fix.** Version 1.1.24. Only a missing file now skips them.

**Test.** All eight in e2e/terminal, which passed unchanged.

**Cost.** About 10 s of CI.
