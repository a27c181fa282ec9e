-- Taking tasks, for flood.sql. Add this to that schema, and the volunteers' app lets a volunteer take a task that nobody has.
-- For flood-groups.sql, put PARTITION BY (org) before DECIDED BY. Each group then needs tidewatch appoint: see docs/decisions.md.

CREATE ROLE decider GRANTED BY lead ALLOWANCE 512 MB;

-- Who last took each task. No UNDO could give an assignment its former status back, so the procedure only ever makes a new assignment.
-- A volunteer who has one already wins a retake, and then changes that assignment by an ordinary write, which a revocation can cancel.
CREATE TABLE takers (
  org       TEXT NOT NULL,
  task      TEXT NOT NULL,
  volunteer TEXT NOT NULL,
  call      TEXT NOT NULL, -- that made the assignment, or ''
  retake    TEXT,          -- the volunteer's last call, if that found an assignment
  resumed   TEXT,          -- the last retake that the volunteer has acted on; until then, the task is held for them
  PRIMARY KEY (org, task)
) DECIDED BY decider IN (org);

CREATE POLICY give ON assignments FOR ALL USING (has_role('decider', org));
CREATE POLICY resume ON takers FOR UPDATE OF resumed USING (has_role('volunteer', org));

CREATE TRIGGER resume_task AFTER UPDATE OF resumed ON takers BEGIN
  UPDATE assignments SET status = 'accepted' WHERE org = new.org AND task = new.task AND volunteer = new.volunteer AND status IN ('assigned', 'declined');
END;

CREATE PROCEDURE take_task (task TEXT) FOR volunteer BEGIN
  SELECT RAISE(ABORT, 'closed') WHERE NOT EXISTS (SELECT 1 FROM tasks WHERE org = :org AND id = :task AND status = 'open');
  SELECT RAISE(ABORT, 'taken') FROM assignments a WHERE org = :org AND task = :task AND volunteer <> :caller AND (status <> 'declined'
    OR EXISTS (SELECT 1 FROM takers WHERE org = :org AND task = :task AND volunteer = a.volunteer AND retake <> coalesce(resumed, '')));
  INSERT INTO takers (org, task, volunteer, call, retake) VALUES (:org, :task, :caller, '', :call)
    ON CONFLICT DO UPDATE SET call = iif(volunteer = :caller, call, ''), volunteer = :caller, retake = :call;
  UPDATE takers SET call = :call, retake = NULL WHERE org = :org AND task = :task
    AND NOT EXISTS (SELECT 1 FROM assignments WHERE org = :org AND task = :task AND volunteer = :caller);
  INSERT INTO assignments (org, task, volunteer, status) VALUES (:org, :task, :caller, 'accepted') ON CONFLICT DO NOTHING;
UNDO
  DELETE FROM assignments WHERE org = :org AND task = :task AND volunteer = :caller
    AND EXISTS (SELECT 1 FROM takers WHERE org = :org AND task = :task AND volunteer = :caller AND call = :call);
  DELETE FROM takers WHERE org = :org AND task = :task AND volunteer = :caller AND call = :call;
  UPDATE takers SET retake = NULL WHERE org = :org AND task = :task AND volunteer = :caller AND retake = :call;
END;
