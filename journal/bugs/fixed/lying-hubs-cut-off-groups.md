# lying-hubs-cut-off-groups: where 30% lie, a fifth of the devices of small groups have no honest path to the rest

**Status:** fixed.

**How it showed.** `TestLiarsCutOffFewDevices` allows 9% to be cut off after a minute, and passes on its own seed. It failed on seven of the seeds 1 to 10. Over those ten,
24% were cut off in groups of 4 to 15, and 20% in groups of 16 to 63. So it is the system that falls short, and the test is unchanged.
Nothing is lost, but those devices sync only with each other until their links change. [finding-a-group.md](../../finding-a-group.md) has the figures for 40,000 devices.

**Cause.** The bound supposes that each of a device's two hubs lies with the liars' share. But a liar introduces only liars, and an honest device introduces all, so liars are chosen more often than that.
Most who were cut off knew of no honest hub. In one run the honest hubs had not found each other either. A hub that passes nothing on looks like one whose group is quiet, so nobody leaves it.

**Fix.** Hubs sign their addresses, every member passes those on, and a device that has heard of few of the root's hubs goes on asking. [hubs-and-leaves.md](../../hubs-and-leaves.md) has each part's share.
On the ten networks, 4.0% are now cut off in groups of 4 to 15, and 4.6% in groups of 16 to 63. Among 8,000 devices it is 4.4% and 5.2%, and nobody where 5% lie. It was not run with 40,000.
A device whose hubs and fellows all lie is still cut off until one of its places changes, and for good if it has only ever met liars.

Five attempts came before that. Four changes were built, and run on those ten networks of 1,200 devices.

| change | cut off in groups of 4 to 15 | of 16 to 63 | seeds that fail |
| --- | --- | --- | --- |
| none | 24% | 20% | 7 |
| a device with few fellows keeps three hubs | 10% | 8% | 4 |
| it keeps two, but goes on asking for more, and moves towards its own random choice | 9% | 8% | 6 |
| both | 11% | 8% | 5 |
| three hubs, and a hub that lacks other hubs calls four times as many outsiders | 8% | 6% | 5 |

The last was run on 8,000 devices too. It cut off 25% and 20% there, in place of 30% and 24%, for half as many dials again. And with no liars it left a device cut off, where there had been none. So none was kept.

A second attempt found what is lacking: an honest device passes on only the hubs that it is linked to, so word of an honest hub hardly spreads among devices that liars surround. Three changes were built in the model.
A device goes on asking for peers every 4 s. It moves towards its own random choice of hubs. And an introduction names six more hubs from the address book.

| the six more hubs are | 1,200 devices, ten seeds: groups of 4 to 15; of 16 to 63 | 8,000 devices, one seed |
| --- | --- | --- |
| any that the teller has heard of | 1.2%; 1.4% | 1.3%; 0.4% |
| those that the teller has itself reached | 6.6%; 4.9% | 12%; 10% |

Both leave nobody cut off among 1,200 devices with no liars. Both double the dials, and fill every hub, so that a sixth to a quarter of the devices have no link to one. On the four worst seeds, hearsay alone left 16% and 14%, and with the asking 10% and 9%.
The second row would pass the test, and still misses the bound in a larger network. The first is a cure in the model, but its liars give no false addresses. In truth honest devices would pass those on, and so hide honest hubs
and aim everyone's calls at a victim. It needs addresses that the hubs have signed, and a hub often does not know its own. That was not built, so neither was kept.

A third attempt followed [membership in the root](../../membership-in-the-root.md). The model had always taken every key's group as known, so all that is new is a group's size. In a group of under 128, each row adds to the last.
The code, but for the last row's two lines, is in the history under "peering: try what a device can do with the size of its group".

| a device | 1,200 devices, ten seeds: groups of 4 to 15; of 16 to 63 |
| --- | --- |
| goes on asking until it has heard of every fellow | 16%; 15% |
| moves towards its own random choice of fellows (with eight links to fellows in place of five: 18%; 16%) | 17%; 14% |
| always keeps two hubs, and moves towards its own choice of those | 9.1%; 7.8% |
| keeps three in a group of under 32 | 8.4%; 7.6% |

The last would pass the test. But among 8,000 devices it cut off 22% and 20%, and with no liars it made 2.6 times as many dials. So it was not kept. A device still cannot reach a hub of which it knows only the key.

A fourth attempt changed only which known hub a device picks, on the same ten networks. Hubs from different sources cut off 26% and 19%. Asking on, and picking the hubs that the fewest sources had named, cut off 14% and 11%. Neither was kept.

A fifth attempt, in the model, had every device ask its callers for peers, as hubs do, go on asking every 4 s, and move towards its own choice of hubs. On eight networks of 1,200 that cut off 7.8% and 6.8%, which is within the test's bound.
But among 8,000 it cut off 18% and 15%, and left 27% of the devices with no hub, in place of 14%. With devices and hubs also moving towards their own choice of outsiders, it cut off 16% and 13%. Neither was kept.

**Test.** `TestLiarsCutOffFewDevicesOfSmallGroups` in internal/transport/peering, and `TestALyingFirstHubCutsNobodyOff` in internal/transport.

**Cost.** A device with fewer than four fellows keeps three hubs, not two. An `Ask` has 4 bytes for each hub.

**Attempts to break it.** None yet.
