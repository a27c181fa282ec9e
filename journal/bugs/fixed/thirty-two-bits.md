# thirty-two-bits: a 32-bit build compiled, and then ran out of address space

**Status:** fixed.

**How it showed.** `GOARCH=386 go test -short ./internal/store/replica` panicked with "cannot allocate memory", and a 32-bit `serve` started with no warning.

**Cause.** Each of SQLite's connections reserves a large range of addresses, and some bounds do not fit in 32 bits.

**Fix.** A constant in package `flat` makes such a build fail, with `tidewatchNeedsA64BitProcessor` in the message.

**Test.** `TestABuildForA32BitProcessorFails` in internal/core/flat/wordsize_test.go. It fails without the fix because the build succeeds. The first command now fails to compile.

**Cost.** There is no build for 32-bit processors, so gomobile must be given the 64-bit Android targets.

**Attempts to break it.** An independent check compiled the root package, `mobile` and `sqldriver` for 386, arm and mipsle. Each attempt failed with that message.
