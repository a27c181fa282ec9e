# narrow-path-blocks-webtransport: a browser behind a link of MTU 1,280 reached no replica by WebTransport

**Status:** fixed.

**How it showed.** An independent check of our use of libraries put Chromium behind such a link, and `join` timed out. caf34bae had joined.

**Cause.** Given the bare socket, quic-go forbids fragments, and begins with 1,280 bytes of payload.

**Fix.** It begins with 1,200, which is the least that QUIC allows.

**Test.** `TestAQUICCallerGetsInOverAPathOfTheLeastMTU` in internal/transport/tunnel/tunnel_test.go.

**Cost.** Packets are 80 bytes smaller until QUIC has probed the path.
