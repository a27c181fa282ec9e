-- Three uses of procedures: a claim, stock with shares to spend offline, and a transfer between groups.
-- docs/decisions.md explains them.

CREATE ROLE lead        GRANTED BY founder;
CREATE ROLE decider     GRANTED BY lead        ALLOWANCE 512 MB;
CREATE ROLE coordinator GRANTED BY lead        ALLOWANCE 512 MB, 1 MB IN ROOT REPLACEABLE;
CREATE ROLE volunteer   GRANTED BY coordinator ALLOWANCE 4 MB REPLACEABLE;

-- 1. A task or a bed has one holder.
CREATE TABLE holders (
  org TEXT, task TEXT, volunteer TEXT NOT NULL, call TEXT NOT NULL,
  PRIMARY KEY (org, task)
) PARTITION BY (org) DECIDED BY decider;

CREATE PROCEDURE claim (task TEXT) FOR volunteer BEGIN
  SELECT RAISE(ABORT, 'taken') FROM holders WHERE org = :org AND task = :task;
  INSERT INTO holders VALUES (:org, :task, :caller, :call);
UNDO
  DELETE FROM holders WHERE org = :org AND task = :task AND volunteer = :caller AND call = :call;
END;

CREATE PROCEDURE release (task TEXT) FOR volunteer BEGIN
  SELECT RAISE(ABORT, 'not yours') WHERE NOT EXISTS
    (SELECT 1 FROM holders WHERE org = :org AND task = :task AND volunteer = :caller);
  DELETE FROM holders WHERE org = :org AND task = :task;
END;

-- 2. Stock never goes below zero.
CREATE TABLE stock (
  org TEXT, item TEXT, free INTEGER NOT NULL CHECK (free >= 0),
  PRIMARY KEY (org, item)
) PARTITION BY (org) DECIDED BY decider;

CREATE PROCEDURE deliver (item TEXT, n INTEGER) FOR coordinator BEGIN
  SELECT RAISE(ABORT, 'bad amount') WHERE :n NOT BETWEEN 1 AND 1000000;
  INSERT INTO stock VALUES (:org, :item, :n) ON CONFLICT DO UPDATE SET free = free + :n;
END;

CREATE PROCEDURE take (item TEXT, n INTEGER) FOR volunteer BEGIN
  SELECT RAISE(ABORT, 'bad amount') WHERE :n < 1;
  SELECT RAISE(ABORT, 'too few') WHERE NOT EXISTS (SELECT 1 FROM stock WHERE org = :org AND item = :item AND free >= :n);
  UPDATE stock SET free = free - :n WHERE org = :org AND item = :item;
UNDO
  UPDATE stock SET free = free + :n WHERE org = :org AND item = :item;
END;

-- A share is spent offline. Its holder and its size are in its key, so every replica enforces the bound.
-- A holder may have several devices, which could each spend all of it while apart. So only the one that it names does.
CREATE TABLE shares (
  org TEXT, holder TEXT, id TEXT, item TEXT, size INTEGER, device TEXT NOT NULL,
  used INTEGER NOT NULL DEFAULT 0 CHECK (used BETWEEN 0 AND size),
  PRIMARY KEY (org, holder, id, item, size)
) PARTITION BY (org) DECIDED BY decider;
CREATE POLICY spend ON shares FOR UPDATE OF used USING (holder = author() AND has_role('volunteer', org));

CREATE PROCEDURE take_share (item TEXT, n INTEGER, device TEXT) FOR volunteer BEGIN
  SELECT RAISE(ABORT, 'bad amount') WHERE :n < 1;
  SELECT RAISE(ABORT, 'too few') WHERE NOT EXISTS (SELECT 1 FROM stock WHERE org = :org AND item = :item AND free >= :n);
  UPDATE stock SET free = free - :n WHERE org = :org AND item = :item;
  INSERT INTO shares VALUES (:org, :caller, :call, :item, :n, :device, 0);
END;

-- The share's device marks it all as used, and calls this in the same transaction. No other device knows how much is left.
CREATE PROCEDURE give_back (share TEXT, n INTEGER, device TEXT) FOR volunteer BEGIN
  SELECT RAISE(ABORT, 'no such share') WHERE NOT EXISTS
    (SELECT 1 FROM shares WHERE org = :org AND holder = :caller AND id = :share AND :n BETWEEN 0 AND size);
  SELECT RAISE(ABORT, 'not this device''s') FROM shares WHERE org = :org AND holder = :caller AND id = :share AND device <> :device;
  UPDATE stock SET free = free + :n WHERE org = :org
    AND item = (SELECT item FROM shares WHERE org = :org AND holder = :caller AND id = :share);
  DELETE FROM shares WHERE org = :org AND holder = :caller AND id = :share;
END;

-- 3. A transfer is one call in each group, with one waybill.
CREATE TABLE waybills (
  org TEXT, source TEXT, id TEXT, target TEXT NOT NULL, item TEXT NOT NULL, n INTEGER NOT NULL CHECK (n BETWEEN 1 AND 1000000),
  PRIMARY KEY (org, source, id)
) PARTITION BY (org) DECIDED BY decider;

CREATE PROCEDURE send (target TEXT, item TEXT, n INTEGER) FOR coordinator BEGIN
  SELECT RAISE(ABORT, 'too few') WHERE NOT EXISTS (SELECT 1 FROM stock WHERE org = :org AND item = :item AND free >= :n);
  UPDATE stock SET free = free - :n WHERE org = :org AND item = :item;
  INSERT INTO waybills VALUES (:org, :org, :call, :target, :item, :n);
END;

CREATE PROCEDURE receive (source TEXT, waybill TEXT, item TEXT, n INTEGER) FOR coordinator BEGIN
  SELECT RAISE(ABORT, 'counted already') FROM waybills WHERE org = :org AND source = :source AND id = :waybill;
  INSERT INTO waybills VALUES (:org, :source, :waybill, :org, :item, :n);
  INSERT INTO stock VALUES (:org, :item, :n) ON CONFLICT DO UPDATE SET free = free + :n;
END;
