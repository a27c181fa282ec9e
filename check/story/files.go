package story

import (
	"os/exec"
	"strings"
)

// In these stories rows and schemas come from elsewhere.
var fileStories = []Story{
	{"a spreadsheet's file is read as it was meant, or refused", []int{105, 165}, spreadsheet},
	{"a dump loads, and its triggers do not act twice", []int{166}, dump},
	{"a slip in a schema is refused", []int{167}, slips},
	{"a UNIQUE that meets a policy on its key is dropped", []int{80, 168}, uniqueMeetsAPolicy},
}

func spreadsheet(s *stage) {
	founder := s.found("CREATE TABLE beds (shelter_name TEXT PRIMARY KEY, zip TEXT, price REAL, is_open BOOLEAN, cots COUNTER);")
	load := func(option, file string) object {
		answer, err := founder.try("POST /v1/import/csv?table=beds"+option, []byte(file))
		if err != nil {
			return nil
		}
		return answer
	}
	const all = "SELECT * FROM beds ORDER BY shelter_name"
	const header = "Shelter name;zip;price;is_open;cots\r\n"
	for _, bad := range []string{"Hall;007;1,5;yes;1.000\r\n", "Hall;007;1,5;maybe;4\r\n", "Hall;007;1,5;yes;4\r\nTotal;;;;4\r\n", "Hall\xe9;007;1,5;yes;4\r\n"} {
		load("", header+"Gym;1;1;no;1\r\n"+bad)
		founder.expect(all, "[]")
	}
	load("", "\ufeffBeds in March\r\n\r\n"+header+"Hall;007;51,5;yes;40\r\n;;;;\r\n\"Gym; east\";;2;N;3\r\n")
	founder.expect(all, "[[Gym; east <nil> 2.0 0 3] [Hall 007 51.5 1 40]]")
	const recounted = header + "Hall;007;51,5;yes;40\r\n\"Gym; east\";;2;N;9\r\n"
	load("&update=true", recounted)
	founder.expect("SELECT cots FROM beds ORDER BY cots", "[[3] [40]]")
	answer := load("&update=true", header+"Hall;007;51,5;yes;40\r\n\"Gym; east\";;4;N;3\r\n")
	require(answer.text("result", "unchanged") == "1", "an update gives %v", answer)
	load("&update=true&recount=true", recounted)
	founder.expect("SELECT cots FROM beds ORDER BY cots", "[[9] [40]]")
	s.agree(founder)
}

func dump(s *stage) {
	founder := s.found("CREATE ROLE member GRANTED BY founder;")
	command := exec.CommandContext(s.ctx, s.Binary, "sql", "--dir", founder.folder.Dir)
	command.Stdin = strings.NewReader(`PRAGMA foreign_keys=OFF;
BEGIN TRANSACTION;
CREATE TABLE tasks (id INTEGER PRIMARY KEY AUTOINCREMENT, owner TEXT REFERENCES owners, title TEXT);
INSERT INTO tasks VALUES(1,'ann',replace('two\nlines','\n',char(10)));
CREATE TABLE owners (id TEXT PRIMARY KEY, tasks INTEGER);
INSERT INTO owners VALUES('ann',1);
DELETE FROM sqlite_sequence;
INSERT INTO sqlite_sequence VALUES('tasks',1);
CREATE TRIGGER counted AFTER INSERT ON tasks BEGIN UPDATE owners SET tasks = tasks + 1 WHERE id = new.owner; END;
COMMIT;
`)
	out, err := command.CombinedOutput()
	require(err == nil, "the dump does not load: %v: %s", err, out)
	founder.expect("SELECT length(title), tasks FROM tasks JOIN owners ON owner = owners.id", "[[9 1]]")
	founder.write("INSERT INTO tasks (owner) VALUES ('ann')")
	founder.expect("SELECT tasks FROM owners", "[[2]]")
	s.agree(founder)
}

func slips(s *stage) {
	founder := s.found(stock)
	for _, column := range []string{"n INTEGER COUNTER", "n COUNTER(10)", "n COUNTR", "n\u00a0COUNTER"} {
		founder.rejects("CREATE TABLE more (id TEXT PRIMARY KEY, " + column + ")")
	}
	founder.write("INSERT INTO stock VALUES ('water', 1), ('cots', 2)")
	founder.rejects("DELETE FROM stock -- only one\rWHERE id = 'water'")
}

func uniqueMeetsAPolicy(s *stage) {
	first, second := s.foundWithTwo(memberRole+"CREATE TABLE claims (who TEXT, id TEXT, bed INTEGER, PRIMARY KEY (who, id));", 1)
	first.write("CREATE UNIQUE INDEX one_bed ON claims (bed)")
	first.write("INSERT INTO claims VALUES ('ann', 'a', 7)")
	second.write("CREATE POLICY own ON claims USING (who = author() AND has_role('member'))")
	member := second.enrol("member", "member", "*")
	member.write("INSERT INTO claims VALUES (author(), 'b', 7)")
	s.agree(first, second, member)
	first.expect("SELECT id FROM claims ORDER BY id", "[[a] [b]]")
	first.awaitAlert("dropped_unique")
}
