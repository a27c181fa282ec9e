-- So few rows that every write meets another.
CREATE ROLE high   GRANTED BY founder;
CREATE ROLE middle GRANTED BY high;
CREATE ROLE low    GRANTED BY middle;

CREATE TABLE totals (org TEXT PRIMARY KEY, amount COUNTER, remark TEXT);
CREATE TABLE entries (n INTEGER PRIMARY KEY, org TEXT REFERENCES totals, amount COUNTER);

CREATE POLICY manage ON totals USING (has_role('low', org));
CREATE POLICY manage ON entries USING (has_role('low'));
