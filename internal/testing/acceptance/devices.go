package acceptance

import (
	"bytes"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/ports"
)

// InitUnderRules is tidewatch.Init for a database that begins under an earlier rules number. The first Open raises the rules.
func InitUnderRules(dir, schema string, rules uint32) tidewatch.ID {
	signer, folder := SignerOf(dir), must(disk.Dir(dir))
	id := must(replica.Found(folder, signer, op.Genesis{Rules: rules, Founders: []op.Key{signer.Key()}, Threshold: 1, Schema: ledgertest.SchemaUnder(rules, schema)}, time.Now()))
	must(0, node.NoteFounding(folder, signer.Key()))
	return id
}

const Pantry = `
CREATE ROLE cook GRANTED BY founder;
CREATE TABLE items (
  kitchen TEXT NOT NULL,
  name    TEXT NOT NULL,
  count   COUNTER NOT NULL DEFAULT 0,
  PRIMARY KEY (kitchen, name)
);
CREATE POLICY stock ON items FOR ALL USING (has_role('cook', kitchen));`

// One device alone cannot show which columns an operation writes, or whether it adds or
// recounts. These tests merge it with an earlier write that its device had not seen.

// TwoFounded gives a founder and a member who both hold what a transcript wrote. The
// member may write to the table t.
func TwoFounded(t *testing.T, schema, transcript string) (founder, member *tidewatch.DB) {
	t.Helper()
	founder = Found(t, `CREATE ROLE member GRANTED BY founder; CREATE POLICY members ON t USING (has_role('member'));`+schema)
	member = must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: must(founder.Status()).DB, Offline: true}))
	t.Cleanup(func() { member.Close() })
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: member.Key(), Role: "member", Scope: "*"}))
	Play(t, founder, transcript)
	Carry(t, founder, member)
	must(0, member.Ready(t.Context()))
	return founder, member
}

// TransactionOf takes statements that are separated by a semicolon and a space.
func TransactionOf(sql string) (tx tidewatch.Transaction) {
	for statement := range strings.SplitSeq(sql, "; ") {
		tx.Statements = append(tx.Statements, tidewatch.Statement{SQL: statement})
	}
	return tx
}

// BackUp copies the folder of a replica that is closed. Open does not take the result for a copy.
func BackUp(t *testing.T, dir string) string {
	backup := filepath.Join(t.TempDir(), "backup")
	must(0, CopyUnnoticed(backup, dir))
	return backup
}

func OpenOffline(t *testing.T, dir string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true, Listen: ports.Listen(), AnyPort: true, NoDiscovery: true}))
	t.Cleanup(func() { db.Close() })
	return db
}

// EnrolClerk gives a new device a grant and the history, by a file.
func EnrolClerk(t *testing.T, founder *tidewatch.DB) (*tidewatch.DB, string) {
	dir := t.TempDir()
	clerk := OpenOffline(t, dir)
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: clerk.Key(), Role: "clerk", Scope: "*"}))
	Carry(t, founder, clerk)
	return clerk, dir
}

// AwaitOpWithin is awaitOp with a limit.
func AwaitOpWithin(t *testing.T, limit time.Duration, db *tidewatch.DB, id tidewatch.ID) {
	t.Helper()
	Within(t, limit, "the replica has the operation", func() bool { return IsShown(db.StaleOp(t.Context(), id)) })
}

func Link(from, to *tidewatch.DB) {
	must(0, from.Resume())
	must(0, to.Resume())
	must(0, from.AddPeer(must(to.Status()).Addrs[0]))
}

func Carry(t testing.TB, from, to *tidewatch.DB) {
	var file bytes.Buffer
	must(0, from.Export(t.Context(), &file, tidewatch.Holdings{}))
	must(to.Import(t.Context(), &file, 0, nil))
}

// Await waits until a replica shows an operation.
func Await(t *testing.T, db *tidewatch.DB, written tidewatch.Result) {
	must(db.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*written.Op}}))
}

// SlowLink is an address that leads to another, and brings back so many bytes a second.
func SlowLink(t *testing.T, to string, perSecond int) string {
	if fakeclock.IsOn() {
		return fakeclock.SlowLink(to, perSecond)
	}
	return Proxy(t, to, perSecond).Addr().String()
}

// Proxy is the listener of a SlowLink on real sockets. Closing it refuses new connections, and keeps those that it has.
func Proxy(t *testing.T, to string, perSecond int) net.Listener {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", to)
			if err != nil {
				near.Close()
				continue
			}
			go func() { io.Copy(far, near); far.Close() }()
			go func() {
				defer near.Close()
				b := make([]byte, 1024)
				for {
					n, err := far.Read(b)
					if _, werr := near.Write(b[:n]); err != nil || werr != nil {
						return
					}
					time.Sleep(time.Duration(n) * time.Second / time.Duration(perSecond))
				}
			}()
		}
	}()
	return l
}

// These tests hold that what is live, what is taken from peers, what shows and what is hashed agree.

// Convergence is the time in which linked replicas are promised to agree.
const Convergence = 30 * time.Second

func Within(t *testing.T, limit time.Duration, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it did not come about within %s that %s", limit, what)
		}
	}
}
