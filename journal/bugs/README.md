# Bugs

One file for each bug: how it showed, what caused it, how it was fixed, which test shows it, what the fix cost, and who tried to break the fix.
The open bugs are in this folder. Once a bug is fixed, its file and its line move to [fixed/](fixed/README.md), which a release leaves out.

## Open

The list of [known issues](../../README.md#known-issues) says what each means for a user.

- [both-seem-revoked](both-seem-revoked.md): two reinstated devices that each take the other for revoked do not sync until a third brings the news
- [crowded-row-slows-writes](crowded-row-slows-writes.md): a liar who has inserted one row tens of thousands of times makes writes wait with each further insert
- [csv-trial-ignores-allowance](csv-trial-ignores-allowance.md): a CSV file passes its trial though the device cannot pay for all of it
- [first-pull-waits](first-pull-waits.md): a large rejoin over a lossy link often shows its first operation after more than five round trips
- [forecast-misses-standby-grant](forecast-misses-standby-grant.md): a forecast calls writes cancelled that stay live
- [former-member-floods-lobby](former-member-floods-lobby.md): a former member at an unknown member's own address can keep it from shaking hands
- [gorm-cannot-drop-column](gorm-cannot-drop-column.md): GORM's `DropColumn` is refused, and its `TranslateError` translates nothing
- [hasty-liars-take-processor](hasty-liars-take-processor.md): members who feed valid writes quickly keep a replica behind that is short of processor time
- [heads-drain-allowance](heads-drain-allowance.md): a thief's heads spend an honest volunteer's allowance
- [held-writes-show-late](held-writes-show-late.md): a verified write can wait up to a minute for room in the frontier
- [hops-add-up](hops-add-up.md): 50,000 cancelled ancestors take over 30 s to cross more than three hops
- [large-database-cannot-list-conflicts](large-database-cannot-list-conflicts.md): the list of conflicts timed out in a large table
- [liars-quota-grows](liars-quota-grows.md): a lying member can have cancelled branches stored again and again, where once is promised
- [many-grants](many-grants.md): with 1.8 million live grants a start takes 6 to 10 s
- [membership-leaks](membership-leaks.md): every device learns each member's key, role and group
- [old-key-taken-for-browser](old-key-taken-for-browser.md): one key in 1,024 from the first release is refused as a founder's
- [peak-backlog](peak-backlog.md): a surge among 40,000 writers feeds its own backlog
- [planted-grant-carries-thiefs-work](planted-grant-carries-thiefs-work.md): retiring a member on whom a thief had planted a grant has every replica store the thief's cancelled work
- [raise-misses-concurrent-grant](raise-misses-concurrent-grant.md): a raise of an allowance misses a paid grant that its drafter did not hold
- [retired-founders-still-act](retired-founders-still-act.md): a threshold of retired founders can still act
- [revocations-carry-branches](revocations-carry-branches.md): a second stolen key that can revoke carries in a thousand branches with each revocation
- [rules-1-revoked-key-reads](rules-1-revoked-key-reads.md): under rules 1, a follower that has missed a revocation in its group serves the root to the revoked key
- [rules-1-ticket-readmits](rules-1-ticket-readmits.md): under rules 1, another group's ticket admits a revoked key
- [slow-seeds](slow-seeds.md): on slow links, thieves' devices get most of the uplink, and honest replicas take minutes to converge
- [twin-starves-large-write](twin-starves-large-write.md): while a folder and its copy both run, a write that takes over 18 s to cross does not arrive
