package node

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// vilfBlob is many copies of a frame from another database's log. Each has the checksum for another
// guess at where the blob will lie in the victim's log, so its author need know that only roughly.
func vilfBlob(from int64, guesses int, held uint64) (blob []byte) {
	fs, signer := disktest.New(), op.GenerateSigner()
	must(replica.Found(fs, signer, op.Genesis{Founders: []op.Key{signer.Key()}, Threshold: 1, Schema: `CREATE TABLE t (k TEXT PRIMARY KEY);`}, time.Now()))
	const logHeader = 20
	le, log := binary.LittleEndian, must(disk.ReadFile(fs, logFile))[logHeader:]
	frame := log[:le.Uint32(log[4:])]
	le.PutUint64(frame[8:], held+2)  // the position of its first record
	le.PutUint64(frame[16:], held+1) // how many operations were durable before it
	for guess := range int64(guesses) {
		offset := from + guess + int64(len(blob))
		le.PutUint32(frame, crc32.Update(uint32(offset)^0x7e1de5a7, crc32.MakeTable(crc32.Castagnoli), frame[4:]))
		blob = append(blob, frame...)
	}
	return blob
}

// A power cut tears the save of a member's operation. A torn write must be dropped in silence,
// whatever values it held.
func TestBugAValueInATornWriteCannotKeepAReplicaUnsynced(t *testing.T) {
	knownbug.Expect(t, "value-imitates-log-frame")
	for name, imitates := range map[string]bool{"control": false, "the value imitates a frame": true} {
		t.Run(name, func(t *testing.T) {
			a := foundHost(t)
			member, victim := a.enrol(), a.enrol()
			member.wantNotes("a", a.note("a"))
			victim.eventually("the victim is level", func() bool { return victim.shown.position() == a.shown.position() })
			victim.Node = must(victim.Restart())
			must(0, victim.WaitReady(victim.ctx()))
			before := must(disk.ReadFile(victim.fs, logFile))

			blob := vilfBlob(int64(len(before)), 1000, uint64(victim.shown.position()))
			if !imitates {
				slices.Reverse(blob)
			}
			cut := make(chan *disktest.FS, 1)
			victim.fs.SetHook(func(c disktest.Call) error {
				if c == (disktest.Call{Kind: disktest.Sync, Name: logFile}) && len(cut) == 0 {
					cut <- victim.fs.Kill()
				}
				return nil
			})
			must(member.Execute(member.ctx(), []sandbox.Statement{{SQL: `INSERT INTO notes VALUES ('b', ?)`, Params: []op.Value{op.Blob(blob)}}}, nil, ""))
			victim.eventually("the victim begins to save it", func() bool { return len(cut) == 1 })
			victim.Close()

			// The power fails before that fsync, and the last sector of the write never reaches the disk.
			torn := <-cut
			file := must(torn.Open(logFile))
			end := int64(bytes.Index(must(disk.ReadFile(torn, logFile)), blob) + len(blob))
			must(0, file.Truncate(end/512*512))
			must(0, file.Close())

			victim = startHost(t, torn, Config{Signer: victim.config.Signer, Peers: must(a.Status()).Addrs})
			for deadline := time.Now().Add(20 * time.Second); !victim.synced(); time.Sleep(20 * time.Millisecond) {
				if time.Now().After(deadline) {
					s := must(victim.Status())
					t.Fatalf("it holds %d of %d operations, and is never synced again: %s", s.Position, a.shown.position(), s.Reason)
				}
			}
		})
	}
}
