# browser-misses-present-peer: without WebSockets, a page with over ten absent peers might never call a present one

**Status:** fixed.

**Found by.** An independent reading of the documents, for promises that had gained exceptions.

**How it showed.** In a model of the ration, the same ten addresses took every attempt. It was not shown in a browser.

**Cause.** Chromium allows about ten failed WebTransport calls in five minutes, and whoever asked first got the next.

**Fix.** Addresses queue for attempts. One that has not failed lately still passes those that have.

**Test.** "a peer that is there has its turn among … absent ones" in clients/typescript/test/ration.test.ts.

**Cost.** Each ten absent peers can put a present one off by five minutes. That is Chromium's limit.

**An independent try at breaking it.** A real Chromium with WebTransport alone and 12 absent addresses, whose hub was away for 40 s and came back; it had the hub's new row after 259 s, within the stated bound (one run).
