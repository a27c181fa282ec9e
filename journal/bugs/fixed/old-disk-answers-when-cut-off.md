# old-disk-answers-when-cut-off: a folder that was known to be a copy answered after 5 s, and forked its key

**Status:** fixed.

**How it showed.** A restored folder that reached no peer answered without its own acknowledged write, and took another.

**Cause.** The gate gave up in the same time whatever was known of the disk. Only the command line knew of the copy, and it only warned.

**Fix.** `serve` and `sync` open such a folder with `Options.Copied`. A replica that knows of peers, and is a copy or has had its log cut, waits until a member has
vouched for the root and for each of its groups. The folder counts as a copy until then, across restarts. `--accept-old-disk` is the owner's word to go on, and `stale`
reads are answered throughout.

**Test.** `TestACopyWaitsForAPeerUnlessItsOwnerAcceptsIt` and `TestCopiesThatAllStartAtOnceDoNotWaitForEachOtherForEver` in catchup_test.go, and
`TestADamagedLogIsFetchedAgain` in internal/node/fault_test.go. The last fails without the fix with "it answers from a log that it knows to be cut". The first
reproduction now passes.

**Cost.** Availability: such a replica takes no write while it is cut off, unless its owner says so. An app that embeds the library has to say itself that it has restored
a folder.

**Attempts to break it.** An independent check gave a copy only a member of another group, which ended its wait: [outsider-ends-copys-wait](outsider-ends-copys-wait.md).
So did a relay that had given up: [given-up-peer-vouches](given-up-peer-vouches.md). A restore from an export was not noticed at all:
[export-restore-answers-when-cut-off](export-restore-answers-when-cut-off.md).
