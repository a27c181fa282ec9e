package story

import "fmt"

// In these stories an app saves a row that it read before another device's addition came.
var savedRowStories = []Story{
	{"no way of saving a row erases an addition", []int{17, 60, 67}, func(s *stage) { staleSaves(s, savesOfTables) }},
	{"nor does saving it through a view", []int{17, 60, 67}, func(s *stage) { staleSaves(s, savesOfViews) }},
}

const depot = `
CREATE ROLE member GRANTED BY founder;
CREATE TABLE depot (item TEXT PRIMARY KEY, note TEXT, n COUNTER);
CREATE POLICY ours ON depot USING (has_role('member'));
CREATE VIEW whole AS SELECT * FROM depot;
CREATE TRIGGER whole_update INSTEAD OF UPDATE ON whole BEGIN UPDATE depot SET note = new.note, n = new.n; END;
CREATE VIEW split AS SELECT * FROM depot;
CREATE TRIGGER split_update INSTEAD OF UPDATE ON split BEGIN UPDATE depot SET note = new.note; UPDATE depot SET n = new.n; END;
CREATE VIEW adding AS SELECT * FROM depot;
CREATE TRIGGER adding_update INSTEAD OF UPDATE ON adding BEGIN UPDATE depot SET note = new.note, n = n + new.n - old.n; END;`

// Each of these saves the row with a count.
var (
	savesOfTables = []string{
		"UPDATE depot SET note = 'edited', n = %d",
		"UPDATE depot SET n = %d",
		"UPDATE OR IGNORE depot SET (note, n) = ('edited', %d)",
		"REPLACE INTO depot VALUES ('cots', 'edited', %d)",
		"INSERT INTO depot VALUES ('cots', 'edited', %d) ON CONFLICT DO UPDATE SET note = excluded.note, n = excluded.n",
	}
	savesOfViews = []string{
		"UPDATE whole SET note = 'edited', n = %d",
		"UPDATE split SET note = 'edited', n = %d",
		"UPDATE adding SET note = 'edited', n = %d",
	}
)

// staleSaves tries each save with a count that lacks an addition which has arrived, and then with one that lacks an addition which has not.
func staleSaves(s *stage, saves []string) {
	founder := s.found(depot)
	founder.write("INSERT INTO depot VALUES ('cots', '', 40)")
	phone := founder.enrol("phone", "member", "*")
	count := 40
	add := func() {
		phone.write("UPDATE depot SET n = n + 4")
		count += 4
	}
	for _, save := range saves {
		add()
		founder.take(phone)
		founder.rejects(fmt.Sprintf(save, count-4))
		add()
		founder.write(fmt.Sprintf(save, count-4))
		meet(founder, phone)
		founder.expect("SELECT note, n FROM depot", fmt.Sprintf("[[edited %d]]", count))
	}
	founder.try("POST /v1/import/csv?table=depot&update=true", []byte("item,note,n\ncots,from a file,40\n"))
	founder.expect("SELECT note, n FROM depot", fmt.Sprintf("[[edited %d]]", count))
	s.agree(founder, phone)
}
