package tidewatch_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// vanishedGroupWithin reports whether something comes about in that time.
func vanishedGroupWithin(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// vanishedGroupStory has a thief's grant open the group "east". An honest steward, who is offline,
// writes a task there while the founder revokes the thief. The steward's own grant is the founders',
// so the task is live, and the two honest replicas must agree once they are linked again.
func vanishedGroupStory(t *testing.T, alsoOpenedHonestly bool) {
	c := newCounty(t)
	ctx := t.Context()
	thief, _ := c.enrol("steward", "*")
	honest, _ := c.enrol("steward", "*")
	if alsoOpenedHonestly {
		c.grant(must(tidewatch.DeviceKey(t.TempDir())), "lead", "east")
	}
	opened := must(thief.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "lead", Scope: "east"}))
	for _, db := range []*tidewatch.DB{c.hub, honest} {
		eventually(t, "the grant has spread", func() bool { return second(db.Op(ctx, *opened.Op)) == nil })
	}
	thiefKey := thief.Key()
	must(0, thief.Close())

	must(0, honest.Pause())
	task := must(addTask(t, honest, "east", "sandbags"))
	revocation := must(c.hub.Revoke(ctx, tidewatch.Revocation{Key: thiefKey, KeepNone: true}))
	must(0, honest.Resume())
	eventually(t, "the revocation has spread", func() bool { return second(honest.Op(ctx, *revocation.Op)) == nil })
	if e := must(honest.Explain(ctx, *task.Op)); e.Status != "live" {
		t.Fatalf("the honest steward's task is not live: %+v", e)
	}

	vanishedGroupWantAlike(t, c.hub, honest)
}

func vanishedGroupWantAlike(t *testing.T, a, b *tidewatch.DB) {
	t.Helper()
	tasks := func(db *tidewatch.DB) string { return fmt.Sprint(tasksOf(t, db).Rows) }
	if !vanishedGroupWithin(35*time.Second, func() bool { return tasks(a) == tasks(b) }) {
		t.Fatalf("two linked honest hubs still differ after 35 s:\n  one has the tasks %s (synced: %v)\n  the other has %s (synced: %v)",
			tasks(a), must(a.Status()).Synced, tasks(b), must(b.Status()).Synced)
	}
}

// vanishedGroupAttack has a thief do it all: its puppet opens a group, it writes a task there, and it
// revokes the puppet. It gives one hub the task first, and the other the revocation first.
func vanishedGroupAttack(t *testing.T) {
	c := newCounty(t)
	ctx := t.Context()
	thief, _ := c.enrol("lead", "*")
	honest, _ := c.enrol("steward", "*")
	puppetDir := t.TempDir()
	must(thief.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(puppetDir)), Role: "coordinator", Scope: "*"}))
	puppet := c.open(puppetDir, tidewatch.Options{Peers: must(thief.Status()).Addrs})
	eventually(t, "the puppet is synced", func() bool { return must(puppet.Status()).Synced })
	opened := must(puppet.Grant(ctx, tidewatch.Grant{Key: puppet.Key(), Role: "observer", Scope: "east"}))
	for _, db := range []*tidewatch.DB{c.hub, honest, thief} {
		eventually(t, "the grant has spread", func() bool { return second(db.Op(ctx, *opened.Op)) == nil })
	}

	must(0, honest.Pause())
	task := must(addTask(t, thief, "east", "bogus"))
	eventually(t, "one hub has the task", func() bool { return second(c.hub.Op(ctx, *task.Op)) == nil })
	revocation := must(thief.Revoke(ctx, tidewatch.Revocation{Key: puppet.Key(), KeepNone: true}))
	var all, root bytes.Buffer
	must(0, thief.Export(ctx, &all, tidewatch.Holdings{}))
	r, w := opfile.NewReader(&all), opfile.NewWriter(&root, op.ID(c.id))
	for o, err := r.Next(); err == nil; o, err = r.Next() {
		if o.Partition == "" {
			must(0, w.Write(o))
		}
	}
	must(0, w.Close())
	must(honest.Import(ctx, &root, 0, nil))
	eventually(t, "both hubs have the revocation", func() bool { return second(c.hub.Op(ctx, *revocation.Op)) == nil })
	must(0, honest.Resume())
	vanishedGroupWantAlike(t, c.hub, honest)
}

func TestBugALiveWriteSpreadsThoughItsGroupsOnlyGrantIsCancelled(t *testing.T) {
	knownbug.Expect(t, "vanished-group")
	t.Run("control: an honest grant names the group too", func(t *testing.T) { vanishedGroupStory(t, true) })
	t.Run("only the thief's grant named the group", func(t *testing.T) { vanishedGroupStory(t, false) })
	t.Run("a thief splits two hubs on purpose", vanishedGroupAttack)
}
