# How a phone finds its group

**The problem.** In a database with groups, only a follower of a group can carry its writes. The policy in
[peer-selection.md](peer-selection.md) does the opposite of what that needs: it spreads a replica's links over as many groups as it can.
Groups are very uneven. With 40,000 devices spread by Zipf's law over 600 groups, the largest has 7,400 members and hundreds have under 16,
who will never meet by chance. One device in a hundred, a *hub*, follows everything.

**How it was measured.** `go test ./internal/transport/peering -run 'Every|Liars' -v -devices N` runs the production policy on N devices that all
start at once, each with one address of a random device. It counts those that no honest path of followers joins to the hubs. Dials take no time,
and nothing fails by chance. Only the last version below was committed (f33d7a7); the others were steps towards it.

| version | devices | cut off after 60 s |
| --- | --- | --- |
| slots for fellows, hubs and outsiders; hubs take 160 callers | 1,200 | 158 |
| and a hub that lacks other hubs calls more outsiders, to hear of theirs | 1,200; 8,000 | 32; 3,231 |
| and whoever lacks a hub asks for peers every 4 s, not ever more seldom | 8,000 | 992 |
| and each hub moves towards its own random choice of hubs | 8,000 | 385 |
| **and a hub asks each caller for its peers** | 8,000; 40,000 | 0; 0 |
| the same, but every phone also moves towards its own random hub | 8,000 | 0, for half as many dials again |

**Wrong guesses.**

- I expected the hard part to be phones finding each other, and planned a directory of members at each hub. It was the *hubs* that did not find each
  other. A hub is surrounded by phones that know no other hub, so the hubs formed separate clusters, each content with its eight links.
- I first meant to keep hubs to 30 links like everyone else. Their 7,200 slots then go to the large groups, which do not need them, and a group of 7
  gets 0.7. Rationing them by a group's size fails when few of its members are online. Letting a hub take a link from each of 160 phones is simpler, and costs
  little, as each such link carries only one group.

**What was not built.** Signed addresses would let hubs be introduced by hearsay, which spreads faster than first-hand introductions do. A distributed hash table
would find a group directly. Both need new messages, and the policy reaches everyone without them.

**At 40,000.** Half the devices are joined up after 10 s, 98% after 30 s, and all after 60 s, at 26 dials each. Of those in groups of 4 to 15, a third have met no
fellow by then, and hear their group only through their two hubs. The test's own assertions are for its default size, and at 40,000 it fails two of them: that share, and one
device that had 7 links.

**How small a group can be before liars cut it off.** A liar here takes links as anyone does, introduces only liars and carries nothing. Hubs lie as often as phones.
The table gives the share of honest members that were cut off after 60 s, at 40,000 devices.

| honest members of the group | 1 to 3 | 4 to 15 | 16 to 63 | 64 to 255 | 256 to 1,023 | 1,024 to 4,095 | more |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5% liars | 2.6% | 1.0% | 0.7% | 0.4% | 0.2% | 0.1% | none |
| 30% liars | 68% | 66% | 64% | 61% | 58% | 45% | 13% |

No size is safe by itself, and size matters less than the share of hubs that lie. With 30% the honest hubs probably do not join up within the minute; at 1,200
devices the same share of liars cut off 3%. The simulation never replaces a link for being useless, as a real replica does, and is shorter than one rotation of links.
A `*` grant is therefore worth guarding, and a small group should give its devices the address of a hub that it trusts.

The test of liars failed at first, with 10% cut off in small groups where it allows 9%. The cause was that a phone with four fellows kept only one hub. It now keeps two
until it has eight fellows.

## What the model left out

With real processes, `bench field --schema groups --discovery` never finished linking. Of 123 replicas, 20 were still on islands with no hub after 16 s, and stayed there.
The model above takes every key to be a known member. In truth three keys in four are *strangers* to a given device, since a volunteer's grant is held only in its group.
A stranger that found the six outsiders' slots taken was refused before it could show its credentials, and so got no referral. It then left that address alone for five minutes,
because it had links, all of them to its own island.

Since 7d0b5c7 strangers have slots of their own, are introduced as soon as they prove to be members, and only then compete for a member's slot. A device with no hub keeps
redialling what it was given. 130 replicas then linked in 7 s, 200 over lossy links in 10 s, and 400 in 11 s. The same commit has a phone behind NAT choose only relays that know its fellows.

The lesson is that a simulation of one package proves that package's assumptions, and nothing more. The tables above still come from that model.

A second such assumption: hubs here took 160 callers, and the sync engine had room for 128 links. It closed the rest, which their diallers took for a fault. Both now come from
one limit of 192, which leaves 150 for callers.
I first tried to fit hubs within 128. At 8,000 devices that left 16 cut off after 60 s with 86 callers, and 2 with about 100, and the dialling never died down. With 150 there are none.
