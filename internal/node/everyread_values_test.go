package node

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/enrol/invite"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

func TestNoFailedOrInterruptedReadErasesAValueOrSpoilsATicketOrADrop(t *testing.T) {
	t.Parallel()
	w := newValuedPast(t)
	searchReads(t, map[string]sabotagedCall{
		"sweep":          {w.founder, true, w.sweep},
		"back up":        {w.founder, false, w.backUp},
		"spend a ticket": {w.founder, false, spendATicket},
		"drop":           {w.leaver, false, w.drop},
	})
}

// A valuedPast is the closed folders of a founder and of a device that has left south.
// The founder's values are named by rows that show, by a stranded write, and by the child of a hidden row.
type valuedPast struct {
	t               *testing.T
	founder, leaver *host
	named           []value.Handle
}

func newValuedPast(t *testing.T) *valuedPast {
	fs, signer := disktest.New(), op.GenerateSigner()
	text := strings.Replace(eventfulSchema, "body TEXT", "body ERASABLE TEXT", 1)
	must(replica.Found(fs, signer, op.Genesis{Founders: []op.Key{signer.Key()}, Threshold: 1, Schema: text}, time.Now()))
	a := startHost(t, fs, Config{Signer: signer, Offline: true, ValuesPath: t.TempDir()})
	b := startHost(t, disktest.New(), Config{Signer: op.GenerateSigner(), Offline: true, ValuesPath: t.TempDir()})
	w := &valuedPast{t: t, founder: a, leaver: b}
	a.grantStranger("north")
	a.grantStranger("south")
	must(a.Do(a.ctx(), replica.Action{Grants: []apitype.Grant{{Key: b.key, Role: "lead", Scope: "*"}}}))
	must(a.noteOnce("", `INSERT INTO sites VALUES ('shown', 'A'), ('deleted', 'B')`))
	must(0, carryAll(a, b))
	must(a.noteOnce("", `INSERT INTO sites VALUES ('hidden', 'C')`))
	for i, site := range []string{"shown", "shown", "deleted", "hidden"} {
		w.named = append(w.named, must(PutValue(a.ctx(), a.Node, "north", "", []byte("a photo"))))
		must(a.noteOnce("", fmt.Sprintf(`INSERT INTO notes VALUES ('north', '%d', '%s', '%s', 1)`, i, site, w.named[i])))
	}
	must(b.noteOnce("", `DELETE FROM sites WHERE id = 'deleted'`))
	must(b.noteOnce("", `INSERT INTO sites VALUES ('taker', 'C')`))
	must(b.noteOnce("", `INSERT INTO notes VALUES ('south', 'own', 'shown', NULL, 1)`))
	must(0, carryAll(b, a))
	for i := range 48 { // The last entries of a log stay in memory.
		must(a.noteOnce("", fmt.Sprintf(`UPDATE sites SET name = '%d' WHERE id = 'shown'`, i)))
	}
	must(0, carryAll(a, b))
	for _, h := range []*host{a, b} {
		h.Close()
		options := ledgertest.Uncached
		options.Own, options.Inline = h.key, true
		must(0, must(oplog.Open(h.fs, options)).Close())
	}
	a.config.Values.EraseAfter, b.config.Follow = 100*time.Millisecond, []string{"north"}
	return w
}

// sweep waits until a new value that no row names is erased, or the node has stopped or has had ample time. No other value may go in any case.
func (w *valuedPast) sweep(ctx context.Context, n *Node) (any, error) {
	has := func(h value.Handle) bool {
		return second(os.Stat(filepath.Join(n.config.ValuesPath, strings.TrimPrefix(h.String(), value.Prefix)))) == nil
	}
	c := n.config // A device erases only while it is synced. This peer has no values, so it can bring none back.
	c.Folder, c.Signer, c.Scratch, c.ValuesPath = w.leaver.fs.Kill(), w.leaver.config.Signer, w.t.TempDir(), ""
	peer := must(Start(c))
	defer peer.Close()
	must(0, peer.Resume())
	stray, err := PutValue(ctx, n, "north", "", nil)
	err = cmp.Or(err, n.Resume(), n.AddPeer(must(peer.Status()).Addrs[0]))
	for end := time.Now().Add(time.Minute); err == nil && has(stray); {
		if !sleep(n.life, 5*time.Millisecond) || time.Now().After(end) {
			err = ErrStopped
		}
	}
	n.Close()
	for i, h := range w.named {
		if !has(h) {
			w.t.Errorf("the named value %d is erased", i)
		}
	}
	return nil, err
}

func (w *valuedPast) backUp(ctx context.Context, n *Node) (any, error) {
	var file bytes.Buffer
	err := n.Export(ctx, &file, apitype.Holdings{})
	return bytes.Count(file.Bytes(), []byte("a photo")), err
}

// spendATicket has two devices try a ticket for one.
func spendATicket(ctx context.Context, n *Node) (any, error) {
	offer := invite.Offer{Rights: []invite.Right{{Role: "clerk", Scope: "north"}}, Uses: 1}
	ticket, err := n.Inviter.Invite(ctx, offer, time.Hour, []string{"127.0.0.1:1"})
	if err != nil {
		return nil, err
	}
	if _, err := ticket.ReadReply(time.Now(), n.Inviter.Answer(op.NewSigner([32]byte{1}).Key(), ticket.Secret[:])); err != nil {
		return nil, err
	}
	n.Inviter.Answer(op.NewSigner([32]byte{2}).Key(), ticket.Secret[:])
	listed, listErr := n.Inviter.Tickets()
	grants, err := n.Query(ctx, Query{Statement: sandbox.Statement{SQL: `SELECT count(*) FROM tidewatch_grants`}})
	if err := cmp.Or(listErr, err); err != nil {
		return nil, err
	}
	return []any{listed[0].Status, grants.Rows}, nil
}

// drop answers with what is left in the log, and with the own writes that are set aside.
func (w *valuedPast) drop(ctx context.Context, n *Node) (any, error) {
	c := n.config
	c.Folder, c.Signer, c.Scratch, c.Follow = w.founder.fs.Kill(), w.founder.config.Signer, w.t.TempDir(), nil
	c.ValuesPath = w.t.TempDir()
	peer := must(Start(c))
	defer peer.Close()
	must(0, peer.Resume())
	if err := cmp.Or(n.Resume(), n.AddPeer(must(peer.Status()).Addrs[0])); err != nil {
		return nil, err
	}
	stop := func() error {
		_, _, err := n.StopToDropGroup(ctx, "south", apitype.HandOver{})
		return err
	}
	for err := stop(); err != nil; err = stop() {
		if ctx.Err() != nil || !sleep(n.life, 5*time.Millisecond) {
			return nil, err
		}
	}
	dropErr := n.CloseAndDropGroup("south")
	fs := n.config.Folder.(*disktest.FS).Kill()
	aside, log := must(replica.SetAsideTips(fs, n.key)), must(oplog.Open(fs, oplog.Options{Own: n.key}))
	defer log.Close()
	if left := log.Len(); left < peer.shown.Position() && len(aside) == 0 {
		w.t.Errorf("a drop that gave %v has left %d operations, and set none aside", dropErr, left)
	}
	return []any{log.Len(), aside}, dropErr
}
