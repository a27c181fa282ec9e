# call-without-id-runs-twice: an interrupted `tidewatch call` gave no id, so a repeat ran twice

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** Ctrl-C or a restart ended the command with no word of the saved call.

**Cause.** The replica chose the id, and the command learnt it only from the answer.

**Fix.** The command makes the id, and gives it with every error but a refusal to save the call.

**Test.** The script decisions.txtar in internal/cli/testdata.

**Cost.** None.
