-- Taking tasks, for flood.sql. Add this to that schema, and the volunteers' app lets a volunteer take a task that nobody has.
-- For flood-groups.sql, put PARTITION BY (org) before DECIDED BY. Each group then needs tidewatch appoint: see docs/decisions.md.

CREATE ROLE decider GRANTED BY lead ALLOWANCE 512 MB;

-- Who last took each task.
CREATE TABLE takers (
  org       TEXT NOT NULL,
  task      TEXT NOT NULL,
  volunteer TEXT NOT NULL,
  call      TEXT NOT NULL,
  PRIMARY KEY (org, task)
) DECIDED BY decider IN (org);

CREATE POLICY give ON assignments FOR ALL USING (has_role('decider', org));

CREATE PROCEDURE take_task (task TEXT) FOR volunteer BEGIN
  SELECT RAISE(ABORT, 'closed') WHERE NOT EXISTS (SELECT 1 FROM tasks WHERE org = :org AND id = :task AND status = 'open');
  SELECT RAISE(ABORT, 'taken') FROM assignments WHERE org = :org AND task = :task AND volunteer <> :caller AND status <> 'declined';
  INSERT INTO takers VALUES (:org, :task, :caller, :call) ON CONFLICT DO UPDATE SET volunteer = :caller, call = :call;
  INSERT INTO assignments (org, task, volunteer, status) VALUES (:org, :task, :caller, 'accepted')
    ON CONFLICT DO UPDATE SET status = 'accepted' WHERE status IN ('assigned', 'declined');
UNDO
  DELETE FROM assignments WHERE org = :org AND task = :task AND volunteer = :caller
    AND EXISTS (SELECT 1 FROM takers WHERE org = :org AND task = :task AND volunteer = :caller AND call = :call);
  DELETE FROM takers WHERE org = :org AND task = :task AND volunteer = :caller AND call = :call;
END;
