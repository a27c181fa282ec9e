package node

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// Each read of the log and its indexes that a call makes fails in turn. A lookup then gives zeros, and
// the call must either give its usual outcome or stop the replica for a repair.
func TestAFailedReadOfTheLogIsNeverTakenForAnAnswer(t *testing.T) {
	t.Parallel()
	a := foundWith(t, groupedNotes)
	a.grantStranger("north")
	var clerks []*host
	var writes []op.ID
	for i := range 2 {
		clerk := startHost(t, disktest.New(), Config{Signer: op.GenerateSigner(), Offline: true})
		must(a.Do(a.ctx(), replica.Action{Grants: []apitype.Grant{{Key: clerk.key, Role: "clerk", Scope: "*"}}}))
		must(0, carryAll(a, clerk))
		for j := range 40 {
			insert := fmt.Sprintf(`INSERT INTO notes VALUES ('north', '%d.%d', zeroblob(300))`, i, j)
			writes = append(writes, *must(clerk.noteOnce("", insert)).Op)
		}
		must(0, carryAll(clerk, a))
		clerks = append(clerks, clerk)
	}
	revocation := must(a.Do(a.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: clerks[0].key, KeepNone: true}}))
	must(a.noteOnce("first", `INSERT INTO notes VALUES ('north', 'own', NULL)`))
	for range 70 {
		a.grantStranger("north")
	}
	must(clerks[1].noteOnce("", `UPDATE notes SET body = NULL`))
	var later bytes.Buffer
	must(0, clerks[1].Export(a.ctx(), &later, must(a.Holdings())))
	a.Close()

	act := func(action replica.Action) func(*host) error {
		return func(h *host) error { return second(h.Do(h.ctx(), action)) }
	}
	write := func(requestID, sql string) func(*host) error {
		return func(h *host) error { return second(h.noteOnce(requestID, sql)) }
	}
	query := func(sql string, at ...op.ID) func(*host) error {
		return func(h *host) error {
			return second(h.Query(h.ctx(), Query{Statement: sandbox.Statement{SQL: sql}, At: at}))
		}
	}
	revoke := replica.Action{Revoke: &apitype.Revocation{Key: clerks[1].key, KeepNone: true}}
	for name, call := range map[string]func(*host) error{
		"revoke":     act(revoke),
		"keep some":  act(replica.Action{Revoke: &apitype.Revocation{Key: clerks[1].key, KeepThrough: writes[60:61]}}),
		"withdraw":   act(replica.Action{Withdraw: revocation.Op}),
		"grant":      act(replica.Action{Grants: []apitype.Grant{{Key: clerks[0].key, Role: "clerk", Scope: "north"}}}),
		"propose":    func(h *host) error { return second(h.Propose(h.ctx(), revoke)) },
		"type again": write("", `INSERT INTO notes VALUES ('north', '0.0', NULL)`),
		"delete":     write("", `DELETE FROM notes`),
		"retry":      write("first", `INSERT INTO notes VALUES ('north', 'own', NULL)`),
		"migrate":    write("", `ALTER TABLE notes ADD COLUMN more TEXT`),
		"past":       query(`SELECT * FROM notes`, writes[50]),
		"hidden":     query(`SELECT * FROM tidewatch_hidden, tidewatch_grants`),
		"explain":    func(h *host) error { return second(h.Explain(h.ctx(), writes[0])) },
		"row history": func(h *host) error {
			return second(h.History(h.ctx(), "notes", []op.Value{op.Text("north"), op.Text("0.0")}))
		},
		"import": func(h *host) error { return second(h.Import(h.ctx(), bytes.NewReader(later.Bytes()), 0, nil)) },
		"export": func(h *host) error { return h.Export(h.ctx(), io.Discard, apitype.Holdings{Heads: writes[50:51]}) },
		"status": func(h *host) error { return second(h.Status()) },
	} {
		t.Run(name, func(t *testing.T) {
			for nth, failed := int64(1), true; failed; nth += 1 + nth/8 {
				h := must(a.startOffline(a.fs.Kill()))
				var reads atomic.Int64
				h.fs.SetHook(func(c disktest.Call) error {
					if c.Kind == disktest.Read && strings.HasPrefix(c.Name, "ops.") && reads.Add(1) == nth {
						return disktest.ErrInjected
					}
					return nil
				})
				if err := call(h); err != nil && !errors.Is(err, ErrStopped) {
					t.Errorf("after read %d failed, it gave: %v", nth, err)
				}
				failed = reads.Load() >= nth
				h.Close()
			}
		})
	}
}

func second[T any](_ T, err error) error { return err }
