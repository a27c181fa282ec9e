# listening-sets-environment: the first listen changed the environment, which can crash an app that has C threads

**Status:** fixed.

**Found by** a reading of the code against what it relies on. No crash was seen.

**Cause.** The listener set a variable to silence QUIC's warning about its buffers. With cgo that calls C's `setenv`, which is not safe beside another thread's `getenv`.

**Fix.** Only the command sets the variable, as it starts.

**Cost.** An app that embeds a replica may get that warning once in the standard log, unless its environment has `QUIC_GO_DISABLE_RECEIVE_BUFFER_WARNING=true`.

**Test.** `TestListeningLeavesTheEnvironmentAlone` in internal/transport/tunnel.
