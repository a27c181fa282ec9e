-- A caller asks for a procedure to be run. The policy of each procedure says who may.
CREATE TABLE calls (
  {group} TEXT{check},
  caller TEXT DEFAULT (author()) CHECK (length(caller) = 64),
  id     TEXT DEFAULT (lower(hex(randomblob(8)))) CHECK (octet_length(id) BETWEEN 1 AND {id}),
  name   TEXT NOT NULL CHECK (length(name) <= 64),
  args   TEXT NOT NULL DEFAULT '{}' CHECK (json_valid(args) AND octet_length(args) <= {args}),
  PRIMARY KEY ({group}, caller, id)
){partition};
CREATE TRIGGER keep_calls BEFORE DELETE ON calls BEGIN
  SELECT RAISE(ABORT, 'a call cannot be taken back');
END;
CREATE TRIGGER freeze_calls BEFORE UPDATE ON calls BEGIN
  SELECT RAISE(ABORT, 'a call cannot change');
END;

-- The decider records each call that it runs, in the same operation as the effects. A batch is what one save decided.
CREATE TABLE decisions (
  {group} TEXT, turn INTEGER, batch TEXT,
  caller TEXT NOT NULL, id TEXT NOT NULL, name TEXT NOT NULL, args TEXT NOT NULL, outcome TEXT NOT NULL, reason TEXT,
  PRIMARY KEY ({group}, turn, batch)
){partition};
CREATE INDEX decisions_by_call ON decisions ({group}, caller, id, turn);
CREATE POLICY decided_by ON decisions FOR INSERT, UPDATE USING {decider} WITH CHECK (outcome IN ('confirmed', 'refused', 'undone', 'kept'));
CREATE TRIGGER keep_decisions BEFORE DELETE ON decisions BEGIN
  SELECT RAISE(ABORT, 'a decision cannot be taken back');
END;
CREATE TRIGGER freeze_decisions BEFORE UPDATE ON decisions WHEN old.outcome NOT IN ('running', 'undoing') BEGIN
  SELECT RAISE(ABORT, 'a decision cannot change');
END;

-- The witness signs for a batch, up to a turn.
CREATE TABLE witnessed ({group} TEXT, batch TEXT, turn INTEGER, PRIMARY KEY ({group}, batch, turn)){partition};
CREATE POLICY witness ON witnessed FOR INSERT, UPDATE USING {decider};

-- A superior says who decides the turns after after_turn, and who witnesses them.
CREATE TABLE terms (
  {group} TEXT, term INTEGER CHECK (term BETWEEN 1 AND 1000000000), tag TEXT,
  decider TEXT NOT NULL, witness TEXT NOT NULL, appointer TEXT NOT NULL, after_turn INTEGER NOT NULL,
  PRIMARY KEY ({group}, term, tag)
){partition};
CREATE POLICY appoint ON terms FOR INSERT, UPDATE USING {superior};

-- A superior asks for the end of a term, and each of that term's devices answers that it has stopped.
CREATE TABLE handovers (
  {group} TEXT, term INTEGER CHECK (term BETWEEN 1 AND 1000000000), tag TEXT, asker TEXT NOT NULL,
  PRIMARY KEY ({group}, term, tag)
){partition};
CREATE POLICY ask ON handovers USING {superior};
CREATE TABLE stops ({group} TEXT, tag TEXT, device TEXT, PRIMARY KEY ({group}, tag, device)){partition};
CREATE POLICY stop ON stops FOR INSERT, UPDATE USING {decider};

CREATE VIEW answers AS SELECT c.{group}, c.caller, c.id, coalesce(d.name, c.name) AS name, coalesce(d.args, c.args) AS args,
    iif(d.outcome = 'kept', 'confirmed', coalesce(d.outcome, 'pending')) AS state, d.reason, d.turn
  FROM calls c LEFT JOIN decisions d ON d.{group} = c.{group} AND (d.turn, d.batch) = (
    SELECT e.turn, e.batch FROM decisions e WHERE e.{group} = c.{group} AND e.caller = c.caller AND e.id = c.id
      AND EXISTS (SELECT 1 FROM witnessed w WHERE w.{group} = e.{group} AND w.batch = e.batch AND w.turn >= e.turn)
    ORDER BY e.turn DESC LIMIT 1);
