//go:build unix

package hostile

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/tables"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// A cost is the work of one phase. None of it depends on how busy the machine is.
type cost struct {
	phase     string
	allocated float64 // bytes
	processor float64 // seconds
	folder    float64 // bytes, afterwards
}

// A victim is the founder's replica.
type victim struct {
	*replica.Replica
	t      testing.TB
	dir    string
	signer *op.Signer
	shown  *replica.Snapshot
}

func (v *victim) check(err error) {
	if err != nil {
		v.t.Helper()
		v.t.Fatal(err)
	}
}

func (v *victim) open() {
	fs, err := disk.Dir(v.dir)
	v.check(err)
	v.Replica, v.shown, err = replica.Open(fs, v.signer, replica.Options{})
	v.check(err)
}

func (v *victim) close() {
	v.check(v.Checkpoint()())
	v.shown.Release()
	v.check(v.Close())
}

func (v *victim) save() {
	saved, err := v.Commit(time.Now())
	v.check(err)
	shown, err := v.Show(saved)
	v.check(err)
	v.shown.Release()
	v.shown = shown
}

// admit saves operations in small batches, as a thief who paces them would have it.
func (v *victim) admit(ops []op.Verified) {
	const batchOps, batchBytes = 16, 256 << 10
	for len(ops) > 0 {
		for n, size := 0, 0; len(ops) > 0 && n < batchOps && size < batchBytes; n, ops = n+1, ops[1:] {
			parents, _ := v.Ledger.Resolve(ops[0].Op())
			valid, err := v.Ledger.CheckFully(ops[0], parents)
			v.check(err)
			v.Ledger.Append(valid)
			size += ops[0].Op().Size()
		}
		v.save()
	}
}

func (v *victim) revoke(thief op.Key) {
	_, err := v.StageAction(time.Now(), replica.Action{Revoke: &apitype.Revocation{Key: thief, KeepNone: true}})
	v.check(err)
	v.save()
}

func (v *victim) restart() {
	v.close()
	v.open()
}

func (v *victim) rebuild() {
	hash := v.shown.Hash()
	v.close()
	fs, err := disk.Dir(v.dir)
	v.check(err)
	v.check(tables.Remove(fs))
	v.open()
	if v.shown.Hash() != hash {
		v.t.Error("the rebuilt tables have another hash")
	}
}

func (v *victim) measure(phase string, do func()) cost {
	runtime.GC()
	before := v.spent()
	do()
	after := v.spent()
	return cost{phase, after.allocated - before.allocated, after.processor - before.processor, after.folder}
}

func (v *victim) spent() (c cost) {
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	var usage syscall.Rusage
	v.check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	c.allocated, c.processor = float64(memory.TotalAlloc), time.Duration(usage.Utime.Nano()).Seconds()
	files, err := filepath.Glob(filepath.Join(v.dir, "*"))
	v.check(err)
	for _, name := range files {
		if info, err := os.Stat(name); err == nil {
			c.folder += float64(info.Size())
		}
	}
	return c
}

// suffer has a new replica admit an attack, revoke the thief, and start again in each way.
func suffer(t testing.TB, a attack, n int) []cost {
	p := newPlot()
	a.write(p, n)
	v := &victim{t: t, dir: t.TempDir(), signer: p.founder.Signer}
	v.open()
	defer v.close()
	return []cost{
		v.measure("admit", func() {
			for _, ops := range p.stages() {
				v.admit(ops)
			}
			v.check(v.Checkpoint()())
		}),
		v.measure("restart", v.restart),
		v.measure("revoke", func() { v.revoke(p.thief.Key()) }),
		v.measure("restart-revoked", v.restart),
		v.measure("rebuild", v.rebuild),
	}
}

// Four times the history may cost eight times the work, where a quadratic cost would be sixteen
// times. The test counts the whole process's work, so nothing in this package is parallel.
func TestCostsGrowLinearly(t *testing.T) {
	long.Test(t)
	const times, allowed = 4, 8
	const fewBytes, fewSeconds = 4e6, 0.25 // Caches and buffers grow in steps of about this much.
	for _, a := range attacks {
		t.Run(a.name, func(t *testing.T) {
			small, large := suffer(t, a, a.small), suffer(t, a, times*a.small)
			for i, s := range small {
				l := large[i]
				t.Logf("%-16s %6.1f to %6.1f MB allocated, %5.1f to %5.1f MB on disk, %.2f to %.2f s",
					s.phase, s.allocated/1e6, l.allocated/1e6, s.folder/1e6, l.folder/1e6, s.processor, l.processor)
				excess := []float64{
					l.allocated - allowed*s.allocated - fewBytes,
					l.folder - allowed*s.folder - fewBytes,
					l.processor - allowed*s.processor - fewSeconds,
				}
				if slices.Max(excess) > 0 {
					t.Errorf("the phase %q costs more than in proportion to the history", s.phase)
				}
			}
		})
	}
}
