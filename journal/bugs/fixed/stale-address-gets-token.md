# stale-address-gets-token: after a crash, the API's token was sent to whoever had taken the old port

**Status:** fixed.

**How it showed.** Another user of the machine listened on the port of a `serve` that had crashed. The TypeScript client sent it the token, and took its answer for a saved write. The command line did so while the next `serve` was opening the folder. The token worked after the restart.

**Cause.** Clients trusted `api-addr`, which a crash leaves behind, and the only token was one that lasts. Removing the file sooner cannot cure that, since a client may have read it already.

**Fix.** `serve` writes `api-run`, with the address, a token that ends with the run, and a secret that is never sent. An answer proves the secret if the request has a challenge. The command line has each connection proved before it uses it. `fromFolder` cannot choose its connection, so it asks for a proof before each try, and checks another in the answer. If the port changes hands between the two, the stranger sees that one request, with a token that is dead, and is not believed. A web page that was left open also went on calling the old port, so a login code now stands for the run's token, unless `--api` fixes the port. `serve` removes a stale address before it opens the folder.

With a fixed port, a page still kept the lasting token.

**Test.** `TestWhoeverHasADeadServersPortIsSentNothing` in internal/cli/client/attach_test.go, and three tests in clients/typescript/test/access.test.ts. Without the fix those three fail. Both first reproductions now pass.

**Cost.** A client from `fromFolder` makes one more round trip on loopback for each call. The folder has one more file while `serve` runs.

**Attempts to break it.** An independent check ran the client's tests, and read the proof for replay and relay. The challenge is fresh, and only the run that has ended could answer it. With a fixed port a page's token did outlast the run, which is [fixed-port-gets-token](fixed-port-gets-token.md).
