# squatter-keeps-connection: whoever had a fixed `--api` port could keep a page's connection, and be sent a login code for the next run

**Status:** fixed.

**How it showed.** By reading. A squatter accepts an open page's connection, and closes only its listener. `serve` starts. The squatter reads the new run's name from any refusal, and gives it to the page over
the connection that it kept. The page answers there with a code that works. A test showed that `serve` does start beside such a connection. The rest was not played in a browser.

**Cause.** The fix of [fixed-port-gets-token](fixed-port-gets-token.md) took it that a squatter is gone once `serve` has the port. But connections outlive their listener, and a browser uses them again.

**Fix.** Once it has bound a fixed port, and before it accepts anything, `serve` looks for a connection at that address that some process holds. If one stays for 2 seconds, it stops with an error.

**Test.** `TestTheAPIDoesNotStartBesideASquattersConnection` in internal/cli/apiport_linux_test.go. It fails without the fix with "listening beside the squatter's connection gives <nil>".

**Cost.** None known. It needs `/proc/net/tcp`, and so does nothing but on Linux.

**Attempts to break it.** An independent check ran its test again, and otherwise only read it. A connection that is half shut, or at a mapped IPv6 address, still counts. The table is not read at one instant,
so a squatter that churns sockets might make the kernel skip a line; that was not tried. Other systems were left to [kept-connection-unseen](kept-connection-unseen.md).
