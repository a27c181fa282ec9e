
-- Photos for flood.sql. Add this to that schema, and the volunteers' app lets people take them.
-- For flood-groups.sql, end the table with PARTITION BY (org).
-- The row has only a handle. The picture travels beside the log, and is erased once its row has been gone for 14 days.

CREATE TABLE photos (
  org     TEXT NOT NULL,
  id      TEXT NOT NULL,
  shelter TEXT,
  task    TEXT,
  taker   TEXT NOT NULL,
  taken   INTEGER NOT NULL, -- in Unix milliseconds
  picture ERASABLE TEXT NOT NULL,
  PRIMARY KEY (org, taker, id),
  FOREIGN KEY (org, shelter) REFERENCES shelters (org, id) ON DELETE CASCADE,
  FOREIGN KEY (org, task) REFERENCES tasks (org, id) ON DELETE CASCADE
);

CREATE POLICY manage ON photos FOR DELETE USING (has_role('coordinator', org));
CREATE POLICY take ON photos FOR ALL USING (taker = author() AND has_role('volunteer', org));
