-- Marlow Ferry, on the second day of a flood.

INSERT INTO shelters (org, id, name, lat, lon, capacity, occupancy, closed, note) VALUES
  ('north', 'school',  'Riverside School',     52.2052, -2.2292, 180, 132, 0, 'Step-free entrance on Mill Lane'),
  ('north', 'church',  'St Anne''s Hall',      52.1936, -2.2318,  60,  54, 0, 'Pets welcome'),
  ('north', 'leisure', 'Highfield Leisure',    52.2128, -2.2452, 320, 141, 0, 'Showers, and a nurse until 22:00'),
  ('north', 'library', 'Mill Quarter Library', 52.2088, -2.2012,  45,  45, 0, ''),
  ('north', 'rowing',  'Rowing Club',          52.2124, -2.2204,  40,   0, 1, 'Ground floor is flooded'),
  ('south', 'college', 'Southgate College',    52.1884, -2.2036, 250, 178, 0, 'Hot meals at 12:00 and 18:00'),
  ('south', 'scouts',  'Scout Hut',            52.1972, -2.1925,  30,  11, 0, '');

INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES
  ('north', 'north', 'school',  'Blankets', 64),
  ('north', 'north', 'school',  'Camp beds', 7),
  ('north', 'north', 'school',  'Water, 5 litres', 210),
  ('north', 'north', 'church',  'Blankets', 12),
  ('north', 'north', 'church',  'Dog food', 4),
  ('north', 'north', 'leisure', 'Camp beds', 150),
  ('north', 'north', 'leisure', 'First-aid kits', 18),
  ('north', 'north', 'library', 'Water, 5 litres', 36),
  ('south', 'south', 'college', 'Meals', 420),
  ('north', 'south', 'college', 'Blankets', 40);

INSERT INTO tasks (org, id, title, priority, shelter_org, shelter) VALUES
  ('north', 'beds',     'Bring 40 camp beds from Highfield', 1, 'north', 'school'),
  ('north', 'insulin',  'Collect insulin from the pharmacy', 1, 'north', 'church'),
  ('north', 'desk',     'Staff the welcome desk until 20:00', 3, 'north', 'school'),
  ('north', 'sandbags', 'Sandbag the boiler room', 3, 'north', 'library'),
  ('north', 'charging', 'Set up a phone-charging table', 5, 'north', 'leisure');

INSERT INTO assignments (org, task, volunteer, status) VALUES
  ('north', 'beds',     'vera',  'assigned'),
  ('north', 'beds',     'sam',   'accepted'),
  ('north', 'desk',     'vera',  'on_site'),
  ('north', 'insulin',  'priya', 'accepted'),
  ('north', 'sandbags', 'sam',   'assigned');
