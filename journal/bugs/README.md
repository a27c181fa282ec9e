# Bugs

One file for each bug: how it showed, what caused it, how it was fixed, which test shows it, what the fix cost, and who tried to break the fix.
The open bugs are in this folder. Once a bug is fixed, its file and its line move to [fixed/](fixed/README.md), which a release leaves out.

## Open

### Someone reads or acts who must not

- [retired-founders-still-act](retired-founders-still-act.md): Whoever holds a whole threshold of any earlier set of founders' keys can still act as the founders, by leaving the succession out of its past. Destroy retired keys.
- [rules-1-revoked-key-reads](rules-1-revoked-key-reads.md): If a grant was made in a group under rules 1, a member who has not heard of its revocation there goes on serving shared rows to the revoked key, and a renewal that has not heard of it lets the key back in. After the upgrade, [renew the group](../../docs/upgrading.md#grants-that-were-made-under-rules-1).
- [rules-1-ticket-readmits](rules-1-ticket-readmits.md): A key whose grant from rules 1 was revoked before its group was renewed can join another group, if it gets a ticket for that one.
- [membership-leaks](membership-leaks.md): Every device learns the key, role and group of every member. A device that was once revoked shows its own grants even to a revoked key, and any device shows them to a thief that it dials under a fresh key. A stolen coordinator can add twice its allowance to its group.

### Converging late, and stalls

- [peak-backlog](peak-backlog.md): With 40,000 writers, a replica that a surge has put over 500,000 operations or about 100 s behind does not recover while the load lasts. Each write then needs dozens of extra operations to name its parents, which feeds the backlog. At the peak rate, a network split takes about as long again to heal, a surge in a database with groups takes over a minute, and neither heals on machines with no time to spare.
- [crowded-row-slows-writes](crowded-row-slows-writes.md): A member who has inserted one row tens of thousands of times can make other writes wait with each further insert, for a second or more if the row has many counters. The member's [share](../../SECURITY.md#how-much-it-can-slow-others-down) limits how often, unless a separately enrolled key made the earlier inserts. Members who keep crafting such changes can also keep a replica that is short of processor time from catching up within 30 s.
- [held-writes-show-late](held-writes-show-late.md): A verified write can take 8 s to show while thousands of lagging devices write at the peak rate, or while a lying member with dozens of keys floods a replica. It can take a minute if its author never pauses, and five if the liar has thousands of keys, claims a backlog, and has or relays the writes of eight sponsors.
- [slow-seeds](slow-seeds.md): About one simulated run in nine with slow links and thieves takes over 30 s to converge, and some take minutes. Only a part of the delay is shown to be unavoidable.
- [former-member-floods-lobby](former-member-floods-lobby.md): A former member can keep a new member from connecting to a replica that does not know the new member yet. That takes thousands of calls a second, from the new member's own IP address.
- [many-grants](many-grants.md): A start reads every live grant. If a stolen key with no allowance has made 1.8 million grants, a start takes 6 to 10 s until the key is revoked, and a write waits about half a second during the revocation.
- [both-seem-revoked](both-seem-revoked.md): Two devices that thieves had revoked, and that are reinstated, may each take the other for revoked. They sync only once a third device brings the news.
- [hasty-liars-take-processor](hasty-liars-take-processor.md): Twelve members who write quickly can keep a slow replica with one honest peer behind for about a minute, if the honest backlog is the work of very few separately enrolled members. Among twelve such liars, one sponsor's backlog on one link gets a thirteenth of the time, or about one part in 32 if the liars have dozens of sponsors, and less on a narrow line.
- [hops-add-up](hops-add-up.md): A write with 50,000 cancelled ancestors takes about nine seconds for each hop, so replicas that are four hops apart take over 30 s to converge.
- [twin-starves-large-write](twin-starves-large-write.md): While a folder and its copy both run with one key, a write that takes over 18 s to cross their link does not arrive. Stop one of them.
- [first-pull-waits](first-pull-waits.md): If one of its first packets is lost, a meeting takes over five round trips to bring its first operation.
- [forecast-misses-standby-grant](forecast-misses-standby-grant.md): If a standby grant opens a key's fifth branch, a replica can prepare for the wrong verdicts, and writes then wait while it corrects them.

### Other promises

- [planted-grant-carries-thiefs-work](planted-grant-carries-thiefs-work.md): If a thief gives an honest member a grant, and that member is later revoked, every replica stores the thief's cancelled work from before the grant.
- [liars-quota-grows](liars-quota-grows.md): A lying member can make a peer store [its quota](../../SECURITY.md#what-it-can-cost) of a revoked key's cancelled branches again and again, after ever longer waits. If the revoked key could grant, there is no quota.
- [heads-drain-allowance](heads-drain-allowance.md): A thief who keeps thousands of concurrent operations in being can spend an honest writer's allowance. The writer gets `allowance_spent`, and needs a top-up.
- [raise-misses-concurrent-grant](raise-misses-concurrent-grant.md): Raising a role's allowance misses the grants that an offline coordinator has made meanwhile. Run the statement again to reach them.
- [old-key-taken-for-browser](old-key-taken-for-browser.md): About one key in 1,024 that the first release made is taken for a browser's, and refused as a new founder's. Make another key with `tidewatch id` in a new folder.
- [revocations-carry-branches](revocations-carry-branches.md): In a database that began under rules 1, two stolen coordinators can have every device store thousands of cancelled branches of 1 MB each. An upgrade does not end that.

## Found at b0b9117f or later

- [liar-clears-synced](liar-clears-synced.md): a member that names a false operation keeps its own peers from saying `synced`
- [gone-keeper-counts](gone-keeper-counts.md): for a week after its only keeper has lost its disk, a photo still counts as shared
- [standing-flag](standing-flag.md): `--accept-old-disk`, if left in a service's file, counts again after the whole disk is restored
- [dropped-key-stalls-every-replica](dropped-key-stalls-every-replica.md): dropping a foreign key whose cascades have removed many rows holds up other writes
- [starved-hub-holds-pushes](starved-hub-holds-pushes.md): a hub that was starved takes up to 800 MB while it catches up, where its bound is 500
- [granter-poses-as-member](granter-poses-as-member.md): whoever may grant a `REPLACEABLE` role can act as any member in its scope
- [move-cancels-unsent-work](move-cancels-unsent-work.md): a leaver's revocation, or a move that is told to go ahead, cancels the saved writes that had not reached its signer
- [old-top-up-readmits](old-top-up-readmits.md): a top-up that one of the first two releases signed can keep a revoked key a member
- [hubs-read-notes](hubs-read-notes.md): phones behind NAT share a confidential value only through a hub that can read it
- [withholding-hubs-leave-phone-synced](withholding-hubs-leave-phone-synced.md): a phone whose hubs all withhold says `synced`, and does not call an honest hub that it knows of
- [restored-retry-has-no-results](restored-retry-has-no-results.md): after a restore, a retry is told that its write is saved, but not its results
- [first-writes-show-to-other-groups](first-writes-show-to-other-groups.md): a member of another group can see a device's first writes arrive
- [confirmed-answer-changes](confirmed-answer-changes.md): a device that cannot know of a term can still change a procedure's answer, with no force
- [drop-makes-the-folder-larger](drop-makes-the-folder-larger.md): dropping a group can take more space than it frees
- [conflicts-time-out-on-a-long-history](conflicts-time-out-on-a-long-history.md): on a long history the list of conflicts times out many times running
- [root-ahead-says-synced](root-ahead-says-synced.md): a group can say `synced` while the root shows a later write of an author whose earlier write in the group is missing
- [restored-hub-waits-for-every-phone](restored-hub-waits-for-every-phone.md): a restored hub does not answer until every phone that it has met is back, or its owner gives up the promise
- [constraint-change-closes-table](constraint-change-closes-table.md): some changes of constraints keep a large table closed while every row is judged again
- [device-gets-two-identities](device-gets-two-identities.md): granters who are apart, or a later `--replaces`, can give a device two identities
- [lying-hub-hides-missing-member](lying-hub-hides-missing-member.md): one lying hub can hide that a member is missing
- [hub-trades-short-backlog](hub-trades-short-backlog.md): a hub that is a few thousand operations behind, or has time to spare, trades that backlog with every phone
- [second-large-revocation-stalls](second-large-revocation-stalls.md): revoking, withdrawing and revoking again stops all writes for minutes
- [boasting-hub-slows-phones](boasting-hub-slows-phones.md): a hub that boasts of a backlog makes its phones fetch a seventh of the writes twice
- [star-view-amounts-refused](star-view-amounts-refused.md): a sound addition through a view with a star, a `UNION` or an `ORDER BY` of the counter is refused
- [view-amount-erases-additions](view-amount-erases-additions.md): a difference that the client's own update of a view works out erases other devices' additions
