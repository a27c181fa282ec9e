CREATE ROLE member GRANTED BY founder;
CREATE TABLE people (id INTEGER PRIMARY KEY, email TEXT UNIQUE, note TEXT);
CREATE POLICY all_of_it ON people USING (has_role('member'));
