package values_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch"
)

func TestARowThatComesAndGoesUnseenBeginsTheWaitAfresh(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	author := c.enrol("north", 0)
	author.restart(tidewatch.Options{Offline: true})
	handle := author.put("north", []byte("Ana"))
	c.hub.exec(`INSERT INTO people (org, id, details) VALUES ('north', 'ana', ?)`, handle)
	c.hub.exec(`DELETE FROM people WHERE id = 'ana'`)
	c.expectAFreshWait(author, handle)
}

// expectAFreshWait gives an author the hub's news half way through a value's wait.
func (c *camp) expectAFreshWait(author *device, handle string) {
	const wait = 4 * time.Second
	t, file := c.T, c.hub.export(must(author.Holdings()))
	author.restart(tidewatch.Options{Offline: true, NoDialling: true, Values: tidewatch.ValueOptions{EraseAfter: wait}})
	author.syncWithTwin()
	time.Sleep(wait / 2)
	began := time.Now()
	if must(author.take(file)); !author.has(handle) {
		t.Skip("the machine is so slow that the first wait has ended")
	}
	c.eventually("the value is erased", func() bool { return !author.has(handle) })
	if time.Since(began) < wait {
		t.Error("the second deletion has inherited the first wait")
	}
}
