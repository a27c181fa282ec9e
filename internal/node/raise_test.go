package node

import (
	"errors"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// foundedUnderRules1 is the folder of a database as the first release began it, and its founder's key.
func foundedUnderRules1(text string) (*disktest.FS, *op.Signer) {
	fs, signer := disktest.New(), op.GenerateSigner()
	must(replica.Found(fs, signer, op.Genesis{Rules: 1, Founders: []op.Key{signer.Key()}, Threshold: 1, Schema: text}, time.Now()))
	return fs, signer
}

// signBeforeUpgrade saves an operation of the founders' that has seen only the genesis and some others of its kind.
func (h *host) signBeforeUpgrade(partition string, body op.Body, parents ...op.ID) (id op.ID) {
	must(0, h.save(func(now time.Time) error {
		genesis := must(h.replica.Log.Op(1))
		ledgertest.Know(genesis)
		d := op.Draft{DB: genesis.ID, Partition: partition, Seq: 1, Time: now.UnixMilli(), Parents: parents, Uses: []op.GrantRef{{Op: genesis.ID}}, Body: body}
		v := must(h.replica.Signer.Cosign(must(ledgertest.Sign(op.GenerateSigner(), d))))
		id = v.Op().ID
		_, err := h.replica.Ledger.Submit(v)
		return err
	}))
	return id
}

// wantUnderOwnRules checks that an operation has the standard raise in its past.
func (h *host) wantUnderOwnRules(id op.ID) {
	h.t.Helper()
	db := must(h.Status()).DB
	o := must(locked(h.Node, func() (*op.Op, error) { return h.replica.Log.Op(h.replica.Log.Find(id)) }))
	if raise := must(schema.StandardRaise(db, limit.Rules)); o.Catalog != schema.HashOfVersions(db, raise.Op().ID) {
		h.t.Error("the write is under earlier rules")
	}
}

func TestAStartRaisesTheRulesOnce(t *testing.T) {
	t.Parallel()
	fs, signer := foundedUnderRules1(testSchema)
	for range 2 {
		h := startHost(t, fs, Config{Signer: signer, Offline: true})
		if s := must(h.Status()); s.Rules != limit.Rules || s.Position != 2 || s.Unacknowledged != 1 || len(s.Alerts) > 0 {
			t.Errorf("the status is %+v", s)
		}
		must(0, h.Close())
	}
}

func TestOnAFullDiskNothingIsWrittenUntilTheRulesAreRaised(t *testing.T) {
	t.Parallel()
	fs, signer := foundedUnderRules1(testSchema)
	sayIfNew(fs, signer)
	fs.SetHook(refuseChanges)
	h := startHost(t, fs, Config{Signer: signer, Offline: true})
	if _, err := h.noteOnce("", `INSERT INTO notes VALUES ('a', '')`); !errors.Is(err, disk.ErrFull) || must(h.Status()).Rules != 1 {
		t.Fatalf("a write gave %v", err)
	}
	if _, err := h.Propose(h.ctx(), replica.Action{Grants: []apitype.Grant{{Key: signer.Key(), Role: "clerk", Scope: "*"}}}); !errors.Is(err, disk.ErrFull) {
		t.Errorf("a proposal gave %v", err)
	}
	fs.SetHook(nil)
	h.wantUnderOwnRules(h.note("a"))
}

// The genesis and the grant come as they would from a peer that withholds the raise.
func TestADeviceThatIsNotSentTheRaiseMakesItBeforeItWrites(t *testing.T) {
	t.Parallel()
	founder, signer := op.GenerateSigner(), op.GenerateSigner()
	genesis := ledgertest.GenesisUnder(2, testSchema, 1, founder)
	_, grant := ledgertest.Founder(founder, genesis).Enrol(signer, "clerk", "*")
	h := startHost(t, disktest.New(), Config{Signer: signer, DB: genesis.Op().ID, Offline: true, AcceptOldDisk: true})
	must(0, h.save(func(time.Time) error {
		must(h.replica.Ledger.Submit(genesis))
		_, err := h.replica.Ledger.Submit(grant)
		return err
	}))
	if rules := must(h.Status()).Rules; rules != 2 {
		t.Fatalf("the save that brought the genesis has left the rules at %d", rules)
	}
	h.wantUnderOwnRules(h.forge(op.Merge{}))
}
