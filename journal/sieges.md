# Sieges: liars beside one honest link

`TestLiarsNeitherStallNorFillAReplica` in internal/testing/sim gives a replica one honest link, and one to four liars. The log, the ledger and the protocol are the product's.
The liars have 18 tactics (tactics_test.go), each named for the bug that it comes from. In an even seed they all keep to one, and in an odd seed they mix them. They start again on the same link,
hang up, or come back under a member's key, a revoked one or a new one. The honest peer has a backlog of up to 2,500 operations, with cancelled ancestors, a proof and twin names.
Lines run from a phone's to the field's, with up to 3% loss.

    go test ./internal/testing/sim -run NeitherStall -v -siege-from 44000000 -siege-seeds 500    # about 0.3 s of CPU a seed

The suite runs 21 fixed seeds. A run fails if honest writes take over 30 s to cross, and the report then says which way they were stuck, on what line, and under which tactics.

**5,500 fresh seeds, from 44000000, all passed. None took over 30 s.**

| | the worst | the bound |
| --- | --- | --- |
| time to cross, once writes stopped | 11.75 s | 30 s |
| memory that the engine points to | 3.7 MB | 32 to 36 MB, by the number of links |
| orphans | 2,493 | 1,536 for each link, and 10,082 aside |
| branches of one key stored on trust | 28 | 160 |

**What that does not show.**
- Against b834b71, with 30 seeds for each tactic, only eight tactics made the test fail: two of `branch-flood`, `empty-pushes`, `forged-proof`, `kept-aside`, `leftover-twin`, and once each `asked-for-ever` and
  `control-starves-lists`. The other ten are too small here to do their old harm, or cost processor time and reads that the simulator does not charge. Their own tests hold them.
- No run lasts the two minutes after which a quota is raised, and no branch makes a grant. So [liars-quota-grows](bugs/liars-quota-grows.md) does not show.
- There are no groups, and no liar sends large operations. Those are in `sim chaos`, which does take over 30 s in some runs: see [slow-seeds](bugs/slow-seeds.md).

**Fresh keys.** Each has its own burst of `WastedOps`, so strangers who change keys can keep one core checking signatures. In one run apart from these, eight strangers offered 40,000 cancelled operations each.
The victim checked about 22,000 a second for all of the 12 s, and had an honest peer's backlog of 5,000 within 2 s.
