# Scouting for an honest hub

**The problem.** A phone judged a hub only against its other hubs. If all withheld, it [stayed with them](bugs/withholding-hubs-leave-phone-synced.md) until one place changed, once in 15 minutes.

**The rule.** To withhold everything is to look quiet, so silence is the sign. When a followed group has had no write of another's for a minute, a device with fewer than eight fellows calls one more hub, and hangs up once level, after ten seconds, or when the next scout is due.
The next scout goes after half the silence so far, which makes about six in an hour. While the device holds nothing of the group, the gap is a quarter of the silence and at least four seconds, which makes nine in the first minute.
The families of hubs take turns, and no hub is asked twice before all have been. A hub that brings an operation of a group takes one of the device's places for 15 minutes.

| option | why not |
| --- | --- |
| Compare with one more hub every minute, always | 40,000 phones make 670 handshakes a second at the peak, when hubs have no time. A group that is busy needs none |
| Change a place sooner when quiet | The places are drawn, so ten hubs would take about 30 turns to cover. A move also lasts 30 s, and gives up a hub against which nothing is known |
| Give up a hub whose stated heads lack what the phone has long had | The phone states its own heads to the hub, so a liar need only repeat them |
| Have hubs sign the time and their heads, and pass that on | Liars pass on only each other's. To demand the word of most hubs fails when most lie, and to demand all fails when one is down |
| Say `synced` only after a round of scouts | Each `sync` in a quiet group would take minutes. Doing so only for an empty group stops no liar that gives one old row |

**A wrong guess.** At first only devices with three places sent scouts. But a device learns from its hubs that nobody can call it, so a phone among liars has two, and five of sixteen stayed without their rows.
The next build passed once, and then left four of sixteen. Each liar kept the scout for its ten seconds and a tick, and no scout went while a start's spare links were settling.

**What it costs.** A busy group costs one look in a small map for each saved operation, and a hub nothing. At worst every group writes once in a minute or two, and each of 40,000 phones then scouts about once in two minutes. That is six handshakes a second for each of 60 hubs.
On a network's first day, when the groups are empty, it is up to 170 a second for the first minute if all phones start together. These figures are worked out, and were not measured.
