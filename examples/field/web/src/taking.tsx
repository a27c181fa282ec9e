// Taking a task that nobody has, with the procedure of examples/taking.sql. The group's decider gives it to one volunteer.

import { useEffect } from "react";
import { useTidewatch } from "tidewatch/react";

import { useRows, useWorld, useWrite } from "./data";
import { useAttempt } from "./parts";
import { useSteady } from "./steady";
import { Heading, idOf, openTasks, type Task } from "./task";

/** The answers to this phone's calls for the task `t`. */
const myCalls = "answers c WHERE c.org = t.org AND c.caller = author() AND c.name = 'take_task' AND c.args ->> 'task' = t.id";

/** The decider's assignment shows before it is witnessed, and may yet be cancelled. So the task is not this phone's while its call is pending. */
export const isWaiting = `EXISTS (SELECT 1 FROM ${myCalls} AND c.state IN ('pending', 'undone'))`;

/** Who last took the task `t`. */
export const taker = "(SELECT volunteer FROM takers WHERE org = t.org AND task = t.id)";

/** A row of `takers` is a retake that its volunteer has yet to act on. */
const isHeld = "retake <> coalesce(resumed, '')";

const assigned = `SELECT 1 FROM assignments a WHERE (a.org, a.task) = (t.org, t.id)
  AND (a.status <> 'declined' OR EXISTS (SELECT 1 FROM takers WHERE (org, task, volunteer) = (a.org, a.task, a.volunteer) AND ${isHeld}))`;

/** How many others have the task `t`, besides the volunteer of the assignment `a`. */
export const sharers = "(SELECT count(*) FROM assignments WHERE (org, task) = (t.org, t.id) AND volunteer <> a.volunteer AND status <> 'declined')";

export function useTake() {
  const db = useTidewatch();
  return (task: Task) => db.call("take_task", task.org, { task: task.id }, { waitMs: 0, stale: true });
}

/** The decider leaves an assignment that exists to its volunteer. So this phone accepts the task again once its call is confirmed. */
function useResuming(attempt: (action: () => Promise<unknown>) => Promise<void>) {
  const write = useWrite(), { me } = useWorld();
  const won = `org = ? AND volunteer = author() AND ${isHeld}
    AND EXISTS (SELECT 1 FROM answers c WHERE (c.org, c.caller, c.id, c.state) = (takers.org, takers.volunteer, takers.retake, 'confirmed'))`;
  const retakes = useRows<{ retake: string }>(`SELECT retake FROM takers WHERE ${won}`, [me.org]).map((row) => row.retake).join();
  // biome-ignore lint/correctness/useExhaustiveDependencies: only other retakes call for another write
  useEffect(() => {
    if (retakes) void attempt(() => write(`UPDATE takers SET resumed = retake WHERE ${won}`, [me.org]));
  }, [retakes]);
}

type Standing = "free" | "waiting" | "taken";

export function TasksToTake() {
  const take = useTake(), { me } = useWorld();
  const [attempt, problem, busy] = useAttempt();
  useResuming(attempt);
  const listed = useRows<Task & { standing: Standing }>(
    `SELECT * FROM (
       SELECT t.org, t.id, t.title, t.priority, s.name AS place, CASE
         WHEN ${isWaiting} THEN 'waiting'
         WHEN NOT EXISTS (${assigned}) THEN 'free'
         WHEN EXISTS (SELECT 1 FROM ${myCalls} AND c.state = 'refused') AND NOT EXISTS (${assigned} AND a.volunteer = author()) THEN 'taken'
       END AS standing FROM ${openTasks} WHERE t.org = ?
     ) WHERE standing NOT NULL ORDER BY priority, title`,
    [me.org],
  );
  const tasks = useSteady(listed, idOf);
  return (
    <>
      {tasks.length > 0 && <h3>Tasks to take</h3>}
      {problem}
      {tasks.map((task) => (
        <article className="card" data-steady key={task.id}>
          <div className="spread">
            <Heading task={task} />
            {task.standing === "waiting" && !task.isGone && <span className="chip warn">Waiting</span>}
            {task.standing === "taken" && <span className="chip off">Taken</span>}
            {task.standing === "free" && <button className="small" disabled={task.isGone || busy} aria-label={`Take: ${task.title}`} onClick={() => attempt(() => take(task))}>Take</button>}
          </div>
          {task.standing === "waiting" && !task.isGone && <p className="quiet">It is not yours yet. The answer comes once this phone reaches your group's desk.</p>}
          {task.standing === "taken" && <p className="quiet">Someone else has this task.</p>}
        </article>
      ))}
    </>
  );
}
