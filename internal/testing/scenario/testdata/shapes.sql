-- Keys of every type, foreign keys outside the key and through several levels,
-- NULLs, tied columns, and roles that form a diamond.
CREATE ROLE chief  GRANTED BY founder;
CREATE ROLE east   GRANTED BY chief;
CREATE ROLE west   GRANTED BY chief;
CREATE ROLE member GRANTED BY east, west;

CREATE TABLE parts (
  hits COUNTER DEFAULT 7,
  org  TEXT,
  n    INTEGER,
  at_x REAL,
  at_b BLOB,
  spare_x REAL,
  spare_b BLOB,
  PRIMARY KEY (org, n),
  FOREIGN KEY (at_b, at_x) REFERENCES places (b, x) ON DELETE CASCADE,
  FOREIGN KEY (spare_b, spare_x) REFERENCES places (b, x) ON DELETE SET NULL
);
CREATE TABLE places (
  x REAL, b BLOB,
  low INTEGER, high INTEGER, label TEXT DEFAULT 'none',
  PRIMARY KEY (b, x),
  CHECK (low <= high)
);
-- Two foreign keys that share a column, which is in the key.
CREATE TABLE links (
  org TEXT, who TEXT, n INTEGER NOT NULL, m INTEGER, weight COUNTER, tally COUNTER,
  PRIMARY KEY (who, org),
  FOREIGN KEY (org, n) REFERENCES parts ON DELETE CASCADE,
  FOREIGN KEY (org, m) REFERENCES parts
);
CREATE TABLE marks (org TEXT, who TEXT, PRIMARY KEY (org, who), FOREIGN KEY (who, org) REFERENCES links);
-- A table that can reach itself.
CREATE TABLE steps (n INTEGER PRIMARY KEY, after INTEGER REFERENCES steps ON DELETE CASCADE);
-- UNIQUE values that hide their losers, one that gives way, and a key with a collation.
CREATE TABLE badges (
  name TEXT COLLATE NOCASE PRIMARY KEY, code INTEGER UNIQUE, note TEXT,
  step INTEGER UNIQUE REFERENCES steps ON DELETE SET NULL
);
CREATE INDEX parts_by_place ON parts (at_b, at_x DESC);

CREATE POLICY manage ON parts USING (has_role('east', org) OR has_role('west', org));
CREATE POLICY count ON parts FOR UPDATE OF hits USING (has_role('member', org)) WITH CHECK (hits < 100);
CREATE POLICY manage ON places USING (has_role('member'));
CREATE POLICY manage ON links USING (has_role('east', org) AND has_role('west', org));
CREATE POLICY own ON links USING (who = author() AND has_role('member', org));
CREATE POLICY manage ON marks USING (has_role('member', org));
CREATE POLICY manage ON steps USING (has_role('member'));
CREATE POLICY manage ON badges USING (has_role('member'));
