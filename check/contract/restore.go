package contract

import (
	"errors"
	"fmt"
	"os"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// restoreBacklog is how many operations a restored device has to fetch before the last of its own.
const restoreBacklog = 10_000

// staleWriteAfterRestore restores a device whose key has a long branch and a short one. The short one ends behind a backlog.
// A stale write must wait for both.
func (f *fixture) staleWriteAfterRestore() error {
	world := app.NewWorld(f.Seed, 2, false)
	f.db = world.DB.String()
	chain := func(replica, length int, parents ...wire.ID) (ops []*wire.Op) {
		author := &app.Author{World: world, Key: world.Key(replica, 0), Grant: world.Grant(replica, 0)}
		for n := range length {
			entry := app.Entry(app.Org(replica), fmt.Sprint(length, "-", n), "a")
			ops = append(ops, author.Write(&wire.Op{Kind: wire.Rows, Parents: parents[:len(parents):len(parents)], Changes: []wire.Change{entry}}))
		}
		return ops
	}
	long := chain(0, 20)
	backlog := chain(1, restoreBacklog, long[len(long)-1].ID())
	short := chain(0, 3, backlog[len(backlog)-1].ID())

	peer, err := f.newDeviceWithKey(world.Key(1, 1))
	if err != nil {
		return err
	}
	if err := peer.start("--db", f.db); err != nil {
		return err
	}
	for _, ops := range [][]*wire.Op{world.Founding, long, backlog, short} {
		if err := peer.importAll(world.DB, ops); err != nil {
			return err
		}
	}

	restored, err := f.newDeviceWithKey(world.Key(0, 0))
	if err != nil {
		return err
	}
	backup := restored.folder.Dir + ".ops"
	if err := os.WriteFile(backup, wire.Export(world.DB, world.Founding[0].Bytes(), world.Founding[1].Bytes()), 0o600); err != nil {
		return err
	}
	const insert = "INSERT INTO diary VALUES ('north', hex(randomblob(8)), 'a')"
	if err := errors.Join(restored.folder.Run("import", backup), restored.folder.Run("sql", insert)); err != nil {
		return err
	}
	if err := restored.start("--peer", peer.Listen); err != nil {
		return err
	}
	var write replica.Op
	err = f.eventually(func() (err error) {
		request := map[string]any{"stale": true, "statements": []any{map[string]any{"sql": insert}}}
		write, err = replica.Call[replica.Op](f.ctx, restored.API, "POST /v1/execute", request)
		return err
	})
	last := short[len(short)-1].ID().String()
	if err = errors.Join(err, restored.await(last)); err != nil {
		return err
	}
	var positions []int
	for _, op := range []string{last, write.Op} {
		answer, err := replica.Call[struct{ Position int }](f.ctx, restored.API, "GET /v1/ops/"+op, nil)
		if err != nil {
			return err
		}
		positions = append(positions, answer.Position)
	}
	if positions[1] < positions[0] {
		return fmt.Errorf("it wrote at position %d, and the last of its earlier writes came at %d", positions[1], positions[0])
	}
	return nil
}
