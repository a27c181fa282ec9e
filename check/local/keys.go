package local

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"tidewatch.example/tidewatch/check/agent"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// renewalBranches is how many branches a key may have before its device gets a new one. Five suspend a key,
// and a restore can add one that nobody has heard of yet.
const renewalBranches = 3

// renewKeyIfForked does what docs/operating.md advises for a device that has often been restored.
func (r *run) renewKeyIfForked(ctx context.Context, a *agent.Agent) error {
	if a.Branches(ctx) < renewalBranches {
		return nil
	}
	return r.renewKey(ctx, a)
}

// renewKey gives a device its next key. Its folder and its backup are replaced by new ones, with the same operations.
func (r *run) renewKey(ctx context.Context, a *agent.Agent) error {
	r.logf("replica %d takes a new key", a.Index)
	a.Crash()
	a.NewEpoch(false)
	a.Record.Add(record.Event{Kind: record.Fault, Name: record.NewKey})
	r.noteDestroyed(a.Key().ID())
	if err := a.NextKey(); err != nil {
		return err
	}
	for _, dir := range []string{a.Folder.Dir, r.disks[a.Index].backup} {
		if err := r.moveToKey(replica.Folder{Binary: r.Binary, Dir: dir}, a); err != nil {
			return err
		}
	}
	return a.Start(ctx)
}

func (r *run) moveToKey(folder replica.Folder, a *agent.Agent) error {
	if files, _ := os.ReadDir(folder.Dir); len(files) == 0 {
		return nil
	}
	export := filepath.Join(r.data, a.Key().ID().String()+".ops")
	defer os.Remove(export)
	// A backup that was made just after a restore may know that it lacks something. Only its operations are carried
	// over, since the new folder would rightly refuse to write offline if it were told of the rest.
	file, _, err := folder.ExportCopy(true)
	if err != nil {
		return err
	}
	ops, err := wire.Import(file)
	if err != nil {
		return err
	}
	var encoded [][]byte
	for _, op := range ops {
		encoded = append(encoded, op.Bytes())
	}
	file = wire.Export(a.World.DB, encoded...)
	if err := errors.Join(os.WriteFile(export, file, 0o600), os.RemoveAll(folder.Dir), folder.WriteNewKey(a.Key().PrivateKey)); err != nil {
		return err
	}
	return folder.Run("import", export)
}
