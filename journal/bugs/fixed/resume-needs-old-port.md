# resume-needs-old-port: a replica that had asked for any port could not resume if its last was taken

**Status:** fixed.

**How it showed.** `Resume` failed with "address already in use" when another program had taken the port during a pause.

**Cause.** The port that the replica had got replaced the 0 that was asked for. `serve` without `--listen` likewise passed on a certain port.

**Fix.** The replica remembers that any port will do (`AnyPort`), tries its last, and then takes another. `serve` sets that when no address was given.

**Test.** `TestAReplicaThatAskedForAnyPortResumesWhenItsLastIsTaken` in dialling_test.go. It fails without the fix with "the replica stays off the network". Both first reproductions now pass.

**Cost.** None known.

**Attempts to break it.** An independent check ran the first reproduction again and read the fix, and found no hole. No new attack was run.
