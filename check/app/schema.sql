CREATE ROLE lead        GRANTED BY founder;
CREATE ROLE coordinator GRANTED BY lead;
CREATE ROLE volunteer   GRANTED BY coordinator;
CREATE ROLE observer    GRANTED BY coordinator;
CREATE ROLE mentor      GRANTED BY coordinator ALLOWANCE 60 KB;
CREATE ROLE trainee     GRANTED BY mentor      ALLOWANCE 20 KB;
CREATE ROLE warden      GRANTED BY lead        ALLOWANCE 512 MB;
CREATE ROLE helper      GRANTED BY warden      ALLOWANCE 4 MB;

CREATE TABLE shelters (
  org TEXT, id TEXT,
  name      TEXT NOT NULL CHECK (length(name) BETWEEN 1 AND 120),
  lat       REAL NOT NULL,
  beds      INTEGER NOT NULL,
  reserved  INTEGER NOT NULL,
  occupancy COUNTER,
  note      TEXT,
  PRIMARY KEY (org, id),
  CHECK (reserved BETWEEN 0 AND beds)
);

CREATE TABLE tasks (
  org TEXT, id TEXT,
  shelter_org TEXT NOT NULL,
  shelter     TEXT NOT NULL,
  PRIMARY KEY (org, id),
  FOREIGN KEY (shelter_org, shelter) REFERENCES shelters ON DELETE CASCADE
) /* by group */;

CREATE TABLE assignments (
  org TEXT, task TEXT, volunteer TEXT,
  status TEXT NOT NULL CHECK (status IN ('assigned', 'accepted', 'done')),
  PRIMARY KEY (org, task, volunteer),
  FOREIGN KEY (org, task) REFERENCES tasks ON DELETE CASCADE
) /* by group */;

-- Every transaction leaves its request's id in its client's row.
CREATE TABLE receipts (
  org TEXT, client TEXT,
  request TEXT NOT NULL,
  writes  COUNTER,
  PRIMARY KEY (org, client)
);

-- The same, for a transaction in a group.
CREATE TABLE group_receipts (
  org TEXT, client TEXT,
  request TEXT NOT NULL,
  writes  COUNTER,
  PRIMARY KEY (org, client)
) /* by group */;

-- These two have the other kinds of foreign key.
CREATE TABLE depots (
  org TEXT, id TEXT,
  name TEXT NOT NULL,
  PRIMARY KEY (org, id)
);

CREATE TABLE crates (
  org TEXT, id TEXT,
  depot      TEXT NOT NULL,
  origin_org TEXT,
  origin     TEXT,
  PRIMARY KEY (org, id),
  FOREIGN KEY (org, depot) REFERENCES depots,
  FOREIGN KEY (origin_org, origin) REFERENCES depots ON DELETE SET NULL
);

-- These three have a UNIQUE constraint, the children of the rows that it hides, and a trigger's total.
CREATE TABLE radios (
  org TEXT, id TEXT,
  channel INTEGER,
  holder  TEXT NOT NULL,
  PRIMARY KEY (org, id),
  UNIQUE (org, channel)
);

CREATE TABLE batteries (
  org TEXT, id TEXT,
  radio TEXT NOT NULL,
  PRIMARY KEY (org, id),
  FOREIGN KEY (org, radio) REFERENCES radios ON DELETE CASCADE
);

CREATE TABLE tallies (
  org TEXT, id TEXT,
  handovers COUNTER,
  PRIMARY KEY (org, id)
);

CREATE TRIGGER issued AFTER INSERT ON radios BEGIN
  INSERT INTO tallies VALUES (new.org, new.id, 1) ON CONFLICT DO UPDATE SET handovers = handovers + 1;
END;
CREATE TRIGGER handed_over AFTER UPDATE OF holder ON radios BEGIN
  INSERT INTO tallies VALUES (new.org, new.id, 1) ON CONFLICT DO UPDATE SET handovers = handovers + 1;
END;

-- These two grow. Most reads leave them out, and the state hash speaks for them.
CREATE TABLE diary (
  org TEXT, id TEXT,
  body TEXT NOT NULL,
  PRIMARY KEY (org, id)
) /* by group */;

CREATE TABLE stock (
  org TEXT, id TEXT,
  label    TEXT NOT NULL,
  quantity COUNTER,
  PRIMARY KEY (org, id)
) /* by group */;

CREATE POLICY manage ON shelters USING (has_role('coordinator', org));
CREATE POLICY report ON shelters FOR UPDATE OF occupancy, note
  USING (has_role('volunteer', org)) WITH CHECK (occupancy BETWEEN -500 AND 500);
CREATE POLICY manage ON tasks USING (has_role('coordinator', org));
CREATE POLICY manage ON assignments USING (has_role('coordinator', org));
CREATE POLICY respond ON assignments FOR UPDATE OF status
  USING (volunteer = author() AND has_role('volunteer', org)) WITH CHECK (status <> 'assigned');
CREATE POLICY manage ON receipts USING (has_role('lead', org));
CREATE POLICY manage ON group_receipts USING (has_role('lead', org));
CREATE POLICY manage ON depots USING (has_role('lead', org));
CREATE POLICY manage ON crates USING (has_role('lead', org));
CREATE POLICY manage ON radios USING (has_role('coordinator', org));
CREATE POLICY manage ON batteries USING (has_role('lead', org));
CREATE POLICY manage ON tallies USING (has_role('lead', org));
CREATE POLICY manage ON stock USING (has_role('lead', org));
CREATE POLICY manage ON diary USING (has_role('volunteer', org));
CREATE POLICY help ON tallies USING (has_role('volunteer', org) OR has_role('helper', org));
CREATE POLICY help ON diary USING (has_role('helper', org));
CREATE POLICY learn ON tasks USING (has_role('trainee', org));
CREATE POLICY learn ON diary USING (has_role('trainee', org));
