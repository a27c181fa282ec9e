package demo

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
)

// StartGroups is StartFlood for the schema with groups. Sam is of the group south, hq
// follows every group, and the other devices are of north.
func StartGroups(ctx context.Context, binary string) (*Network, error) {
	n, err := startCast(ctx, binary, examples.FloodGroups)
	if err == nil {
		n.grouped = true
	}
	return n, err
}

const (
	// southernNote is a text that only the followers of south should hold.
	southernNote = "The gate code is 4711"

	// reportsSQL lists every shelter, with its group's report if the device holds that.
	reportsSQL = `SELECT s.org, name, occupancy, note FROM shelters s
		LEFT JOIN reports r ON (r.org, r.shelter) = (s.org, s.id) ORDER BY s.org, s.id`
)

func (s *story) shareByGroup() {
	s.scene("1. Everyone needs to know where the shelters are. Each group keeps its own reports.")
	s.openShelters()
	s.write(s.carl, "INSERT INTO reports (org, shelter, occupancy) VALUES ('north', 'gym', 42)")
	s.write(s.carl, "INSERT INTO reports (org, shelter, occupancy) VALUES ('north', 'hall', 7)")
	s.write(s.sam, "INSERT INTO reports (org, shelter, occupancy, note) VALUES ('south', 'depot', 130, '"+southernNote+"')")
	s.agree(s.net.Devices())
	s.show(s.hq, reportsSQL)
	s.expectOn(s.hq, "SELECT sum(occupancy) FROM reports", 179)
}

func (s *story) lookAtPhones() {
	s.scene("2. Vera's phone has a link to Sam's. Each has every shelter, and only its own group's reports.")
	s.show(s.vera, reportsSQL)
	s.show(s.sam, reportsSQL)
	s.expectOn(s.vera, "SELECT sum(occupancy) FROM reports", 49)
	s.expectOn(s.sam, "SELECT sum(occupancy) FROM reports", 130)
	s.partitionHashes()
	s.refused(s.vera, "INSERT INTO reports (org, shelter, occupancy) VALUES ('south', 'depot', 1)")
}

func (s *story) searchDisks() {
	s.scene("3. The other group's rows are not hidden on her phone. They were never sent to it.")
	s.say("  Searching each device's log for %q:", southernNote)
	t := terminal.NewTable("device", "has it")
	for _, d := range s.net.Devices() {
		log, err := os.ReadFile(filepath.Join(d.Dir, "ops.log"))
		s.must(err)
		has, mayHave := bytes.Contains(log, []byte(southernNote)), d == s.hq || d == s.sam
		if has != mayHave {
			s.must(fmt.Errorf("whether %s has south's note is %t, and should be %t", d.Name, has, mayHave))
		}
		answer := "no"
		if has {
			answer = "yes"
		}
		t.Add(d.Name, answer)
	}
	s.print(t)
	s.say("\nSo whoever steals Vera's phone learns nothing of what south reports.")
}

func (s *story) lendVolunteer() {
	s.scene("4. Lena goes to help in the south. With a grant there, her phone follows that group too.")
	s.say("  hq> tidewatch grant %s volunteer south", s.lena.Key.Short())
	if s.err != nil {
		return
	}
	_, err := client.Post[tidewatch.Result](s.ctx, s.hq.API, "/v1/grants", tidewatch.Grant{Key: s.lena.Key, Role: "volunteer", Scope: "south"})
	s.must(err)
	if s.err == nil {
		s.must(awaitGroups(s.ctx, s.lena, 2))
	}
	s.agree(s.net.Devices())
	s.show(s.lena, reportsSQL)
	s.expectOn(s.lena, "SELECT sum(occupancy) FROM reports", 179)
	s.expectOn(s.vera, "SELECT sum(occupancy) FROM reports", 49)
	s.partitionHashes()
}

// awaitGroups waits until a device follows that many groups.
func awaitGroups(ctx context.Context, d *Device, count int) error {
	return until(d.Name+" did not follow its new group", func() (bool, error) {
		status, err := d.API.Status(ctx)
		return len(status.Partitions) == 1+count, err
	})
}

// partitionHashes prints each device's state hash of each partition that it follows.
func (s *story) partitionHashes() {
	devices := s.net.Devices()
	statuses, err := Statuses(s.ctx, devices)
	s.must(err)
	t := terminal.NewTable("device", "shared tables", "north", "south")
	for i, status := range statuses {
		hashes := map[string]string{"north": "-", "south": "-"}
		for _, p := range status.Partitions {
			hashes[groupOf(p)] = p.StateHash.Short()
		}
		t.Add(devices[i].Name, hashes[rootGroup], hashes["north"], hashes["south"])
		if devices[i] == s.hq {
			s.summary.StateHash = status.StateHash
		}
	}
	s.print(t)
	s.say("")
}
