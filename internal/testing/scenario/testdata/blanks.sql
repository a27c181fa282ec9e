-- Few keys, and many columns that an insert may leave blank.
CREATE ROLE member GRANTED BY founder;

CREATE TABLE sites (id TEXT PRIMARY KEY, code INTEGER UNIQUE, note TEXT DEFAULT '', stock COUNTER);
CREATE TABLE reports (
  id INTEGER PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE, note TEXT DEFAULT '', contact TEXT, door TEXT,
  opens TEXT NOT NULL DEFAULT '', closes TEXT NOT NULL DEFAULT '', people COUNTER,
  CHECK (length(opens) + length(closes) < 9)
);

CREATE POLICY manage ON sites USING (has_role('member'));
CREATE POLICY manage ON reports USING (has_role('member'));
