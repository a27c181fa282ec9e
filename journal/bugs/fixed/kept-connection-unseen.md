# kept-connection-unseen: except on Linux, `serve` did not notice a connection that a squatter had kept on its fixed `--api` port

**Status:** fixed.

**Found by.** An independent check of the fix of [squatter-keeps-connection](squatter-keeps-connection.md).

**How it showed.** By reading, and on Linux with the tables of sockets hidden. By its kernel's source, macOS refuses to bind beside another user's socket, but not if that socket has opted out.

**Cause.** That fix read `/proc/net/tcp`, and took a missing table for an empty one.

**Fix.** On Windows `serve` reads the table from `GetExtendedTcpTable`, and refuses a fixed port if it cannot. Elsewhere, if there is no table, it binds without `SO_REUSEADDR`, which the kernel refuses while any connection has the address.
It tries that for two minutes, and logs that it is waiting.

**Test.** `TestWithoutProcTheAPIDoesNotStartBesideASquattersConnection` in internal/cli/apiport_linux_test.go is the old reproduction. It was also played on real processes with `/proc/net` hidden.
`TestOnWindowsTheAPIDoesNotStartBesideASquattersConnection` passes under Wine 8, and fails there if the table is ignored. CI does not run it. Nothing was run on macOS, Android or Windows itself.

**Cost.** With no table, the last run's closed connections look like a squatter's. So on macOS and Android a restart on a fixed port waits for them to expire, and does not sync meanwhile.
That took 58 seconds on Linux with the tables hidden. The default, a free port, never waits.

**Attempts to break it.** An independent check restarted `serve` on a fixed port with a client still connected, on Linux. It started at once with the tables of sockets, and after 59 seconds with them hidden, a wait that an interrupt ends. It did not listen beside a squatter's connection in either case.
