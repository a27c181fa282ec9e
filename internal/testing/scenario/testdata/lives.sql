-- Few keys, and each way in which a life can be hidden.
CREATE ROLE member GRANTED BY founder;

CREATE TABLE sites (id TEXT PRIMARY KEY, code INTEGER UNIQUE, note TEXT, stock COUNTER);
CREATE TABLE items (site TEXT PRIMARY KEY REFERENCES sites ON DELETE CASCADE, stock COUNTER, sent COUNTER);
CREATE TABLE jobs (
  id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, after INTEGER REFERENCES jobs ON DELETE CASCADE,
  spare TEXT UNIQUE REFERENCES sites ON DELETE SET NULL, note TEXT, hours COUNTER
);

CREATE POLICY manage ON sites USING (has_role('member'));
CREATE POLICY manage ON items USING (has_role('member'));
CREATE POLICY manage ON jobs USING (has_role('member'));
