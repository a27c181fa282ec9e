# The console: staying live, and letting a browser in

## Polling, not streams

A browser allows six HTTP/1.1 connections to one host, over all its tabs, and speaks HTTP/2 only over TLS. A page with a live
query, the change stream and a status feed would hang at its second or third tab.

| option | |
| --- | --- |
| A stream for each view | Reasoned about only. It runs into the limit. Also, `change` events carry no order, so a sorted page would have to be queried again anyway |
| One stream, shared by the tabs through a SharedWorker or a lock | Reasoned about only. It needs a new multiplexed call, and a leader among the tabs |
| Poll the status every 400 ms, and query again when the position has moved | Built. Hidden tabs do nothing |

The page needs the status for its header in any case. The price of polling is that, on a busy database, a view is rerun although
its answer has not changed. So a view rests four times as long as its query took. A test keeps seven tabs live at once. Apps, which
do need every change promptly, have `/v1/subscribe`.

## 40,000 grants

The tree asks for one page of each open branch. `tidewatch_grants` has no index on `granted_by`, so each is a scan. With 40,000
grants under one key, on a busy machine, the browser timed these queries at 154 to 203 ms, and a search by key at 57 ms (one run of
`TestFortyThousandGrants`). An index would cost every replica disk and time for the sake of a page that few open, so there is none.

The table says which key made a grant, but not under which of its grants. So a key with two grants shows the same branch beneath
both. And the roots cannot be just "granted by a key that holds no grant": a thief could hide the whole tree by granting the
founder a role. The founders' keys are read from the genesis.

## A code in the link, not the token

The first plan was the token in the URL's fragment, moved to `sessionStorage`. No request carries a fragment, but the link still
passes through the terminal's scrollback, the opener's arguments and the browser's history, and the token never expires. So the link
has a code that works once. A cookie was ruled out because cookies go to every port of a host, and so to every other local server.

## What the screenshots showed

The demo's picture first coloured each device by its state hash. In the very first screenshot, two different hashes had the same
green. Colours now go by the groups that agree. The links' buttons said "Cut", which read as the state of a healthy link. A long
right-to-left value showed its end and hid its beginning. No test had caught any of these.

## One client

The console had a client of its own, `api.js`, with a second JSON codec and a second list of the failures after which a write may be saved. Its pages were untyped, so a renamed field showed only as an empty cell.
They are now TypeScript, on the TypeScript client and its generated types.

The obstacle was that the editor must tell the REAL 2.0 from the INTEGER 2. The client's option `reals` wraps only those REALs that are whole numbers, since any other comes back as a REAL by itself.
Wrapping every REAL, as `api.js` did, would have made objects of the status's fractions too.
The console turns the client's retries off, since a person is watching and should see a failure at once.

A ninth page pushed the last link out of the bar at 1,180 pixels, which only a screenshot showed. The tests now check the bar's width.
