package values

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
)

// A clinic is a story whose values are for medics.
type clinic struct {
	*story
	// mayHold has, for each value, its author and every key that has had the role since the value was made.
	mayHold map[value.Handle][]op.Key
}

// In these stories devices gain and lose the role, beside the steps of the other stories and a member that poses as a medic.
// No value may lose its last copy, reach a device that was never its reader, or be shown without the role.
func TestNoStoryLosesOrLeaksAConfidentialValue(t *testing.T) {
	search(t, func(s *story) {
		c := &clinic{s, map[value.Handle][]op.Key{}}
		write, toggleRole, link := step{"writes", c.write}, step{"gains or loses the role", c.toggleRole}, step{"links", s.link}
		steps := []step{
			write, write, write, toggleRole, toggleRole, toggleRole, toggleRole, link, link, link,
			{"deletes or revives a row", s.toggleRow}, {"reads and evicts", s.readAndEvict}, {"gets or loses a cache", s.toggleCache},
			{"crashes", s.crash}, {"is restored", s.restore}, {"leaves or follows", s.toggleFollowing}, {"meets an impostor", c.meetImpostor},
			{"syncs and loses its disk", s.retire}, {"is asked to leave", s.askToLeave}, {"goes together with another", s.goTogether},
			{"goes together with another", s.goTogether}, {"waits", func(int) { time.Sleep(time.Duration(s.rng.IntN(25)) * time.Minute) }},
		}
		for i, plain := range steps {
			steps[i].take = func(device int) {
				plain.take(device)
				c.judgeSecrecy()
			}
		}
		s.takeSteps(steps)
		for _, d := range s.devices {
			s.medics.Store(d.self, true)
		}
		s.end()
	})
}

func (c *clinic) isMedic(d *device) bool {
	_, isMedic := c.medics.Load(d.self)
	return isMedic
}

func (c *clinic) write(i int) {
	d := c.devices[i]
	if d.hasLeft.Load() {
		return
	}
	size := []int{100, value.SmallBytes + 1}[c.rng.IntN(2)]
	h := d.name(must(d.PutFor("north", medic, photo[:size])), "north")
	c.shots = append(c.shots, &shot{handle: h, author: d, isNamed: true})
	for _, other := range c.devices {
		if other == d || c.isMedic(other) {
			c.mayHold[h] = append(c.mayHold[h], other.self)
		}
	}
}

func (c *clinic) toggleRole(i int) {
	key := c.devices[i].self
	if _, hadRole := c.medics.LoadAndDelete(key); !hadRole {
		c.medics.Store(key, true)
		for h, keys := range c.mayHold {
			c.mayHold[h] = append(keys, key)
		}
	}
	for _, d := range c.devices {
		d.generation.Add(1)
	}
}

// meetImpostor links a member that asks for every value, and says that it keeps them all.
func (c *clinic) meetImpostor(i int) {
	c.haveLeft, c.cacheBytes = false, -1
	impostor := c.add()
	impostor.posesAsMedic.Store(true)
	impostor.generation.Add(1)
	c.connect(impostor, c.devices[i], func(m *message) bool {
		if m.kind == kindAudited {
			m.data = bytes.Repeat([]byte{byte(keeps)}, len(m.data))
		}
		return true
	})
	time.Sleep(5 * time.Second)
	if len(impostor.vault.Entries()) > 0 {
		c.t.Fatal("the impostor has been given a value")
	}
}

func (c *clinic) judgeSecrecy() {
	for n, v := range c.shots {
		for i, d := range c.devices {
			if _, isHeld := d.vault.Entry(v.handle); isHeld && !slices.Contains(c.mayHold[v.handle], d.self) {
				c.t.Fatalf("device %d has some of value %d, and has never been its reader", i, n)
			}
			if c.isMedic(d) {
				continue
			}
			if _, err := d.Get(c.t.Context(), v.handle); !errors.Is(err, ErrNotCleared) || d.contentsOf(v.handle) != nil {
				c.t.Fatalf("device %d does not refuse to show value %d: %v", i, n, err)
			}
		}
	}
}
