# paced-ancestors: a paced thief that was first to deliver an honest write held it up on every link

**Status:** fixed.

**How it showed.** By reading. The thief brought a write that descended from its own paced operations, which honest lists leave out as a large cancelled set.
The write waited for as long as the thief was paced.

**Cause.** An ancestor escaped pacing only if another member had listed that ancestor itself. Meanwhile the thief's copy of the write stood for every link's
entry.

**Fix.** Whoever lists the wanted operation counts as having listed its ancestors.

**Test.** `TestWhatAnotherLinkHasBuiltOnIsNotPaced` in internal/sync/engine/paced_test.go. It fails without the fix with "an operation reaches every replica:
not within 1s".

**Cost.** None known.

**Attempts to break it.** An independent check ran eight honest writes on 2,048 paced ancestors, with a thief that then withholds ancestors, hangs up during the fetch, or also brings another's write on them.
The last write came within 0.2 s of the honest link each time.
