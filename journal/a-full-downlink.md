# A phone with a dozen peers

## The problem

I found this while measuring what [auditions](parked-feeds.md) would cost a phone. The old build was the control, and it was broken too. Behind a phone's
downlink, a replica fetched about 1,400 operations a second from one peer, and about 350 from fifteen. No benchmark had shown it: `rejoin` and `history` had one peer.

Counting why each request was made, it asked for every operation seven times, and nearly two thirds of the requests were because another peer had "stalled". Fifteen links
share 200 KB/s, so a frame of 60 KB takes over 4 s, and 1.5 s of silence was a stall. All that such a peer owed was asked of another, which made every link
slower. Then the log grew too slowly, so the parked feeds were all started, and asked too.

The same counts showed that on a fast link nearly all repeated requests come from one late answer, after which all that the link owes is asked of others. That is 8 to 34% of a join, and is still so.

## Options

Operations fetched in 45 s from 12 or 15 peers, over the lossy link on a busy machine, of a backlog of 60,000. One peer gives 56,800. These are one to three runs each,
and the same build varied by a third. The variants are in 479eb87, all but the last two.

| variant | operations |
| --- | --- |
| before | 15,700 to 24,000 |
| Requests taken over from another link are limited to 16, plus what the taker has lately delivered (9c37b23) | 24,900 |
| And on a full downlink, slowness starts no parked feed, and a stall is 4 s | 29,200 and 39,100 |
| And a link that answers late is asked for fewer | 30,300 |
| Instead, on a full downlink only a stalled link's requests are taken over | **46,200** |
| Instead, two sources and not four, and parked feeds take nothing over | 45,700 and 48,200 |
| The same, with the limit at 2, and a link called lagging only by one that does better (807c83c) | 46,800 and 48,900 |
| As shipped: the limit is 16 KB for an audition, and lagging is remembered (f0f205b) | 36,300 to 49,500 |

The bold one was the simplest, and I wanted it. But a liar can make the downlink look full, and one that answers once a second is not stalled, so it could hold a request for ever. Every
rule that I tried on paper for being patient with a peer that is "still answering" let a liar set the pace. So looking full only slows the asking: a link that is of use
doubles its limit in a round trip or two.

The best figures did not ship either. With those limits the checker's `crowd` of liars won again, and the last row is what it cost to beat both.

`bench history --history 20000 --link phone`, three runs each on an idle machine. This history begins with 3 MB of large grants.

| | seconds | bytes an operation |
| --- | --- | --- |
| one peer, either build | 28.7 to 29.2 | 277 |
| `--peers 12`, 3984a1f | 113, 119, 132 | 1,119 to 1,310 |
| `--peers 12`, 63e9732 | 57, 65, 67 | 546 to 623 |

## What is left

**Twelve peers are still over twice as slow as one there.** A link is first asked for 1,024 operations, whatever their size. If they are large it is late with all of them,
and the others take them over. Sizes in the announcements would let requests be counted in bytes, but that changes the protocol. Asking for an eighth as many on a narrow downlink gained 5% in the tests'
network, and was not committed.

`TestAPhoneDoesNotAskAllItsPeersForTheSame` allows twice the backlog in requests. I had guessed 1.25 times; it makes 1.7, and 2.2 with the limits taken out.
