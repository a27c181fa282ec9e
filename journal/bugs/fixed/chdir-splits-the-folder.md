# chdir-splits-the-folder: after `os.Chdir`, a replica that was opened by a relative path wrote to another folder

**Status:** fixed.

**Found by.** An independent check of the Go package, on real processes.

**How it showed.** An app opened `d`, changed its directory, and went on writing. The journal's files and the checkpoint went to a new `d` there. The next start took the folder for a copy, and refused to answer. By reading, a new part of the log would have gone astray too, with saved writes in it.

**Cause.** `disk.Dir` and `Open` kept the path as it was given.

**Fix.** Both make the path absolute at once, and so does the phone binding, which keeps its own.

**Test.** `TestAReplicaStaysInItsFolderWhenTheAppChangesDirectory` in internal/testing/acceptance/catchup fails without the fix with a stray folder.

**Cost.** Errors name files by their absolute paths.

**An independent try at breaking it.** A Go program changed its directory and saved 500 writes; no stray file appeared, and the folder reopened with all of them.
