import { MapPin, Plus } from "lucide-react";
import { useState } from "react";
import { useTidewatch } from "tidewatch/react";

import { Empty, nameOf, peopleSql, type Person, useRows, useWorld, useWrite } from "./data";
import { Form, Sheet, useAttempt } from "./parts";
import { Photos } from "./photos";

interface Task {
  org: string;
  id: string;
  title: string;
  priority: number;
  place: string;
}

export const stages: Record<string, { label: string; tone: string; next?: [status: string, action: string] }> = {
  assigned: { label: "New", tone: "warn", next: ["accepted", "Accept"] },
  accepted: { label: "Accepted", tone: "info", next: ["on_site", "I have arrived"] },
  on_site: { label: "On site", tone: "info", next: ["done", "Finished"] },
  done: { label: "Done", tone: "good" },
  declined: { label: "Declined", tone: "off" },
};

const openTasks = "tasks t JOIN shelters s ON (s.org, s.id) = (t.shelter_org, t.shelter) AND t.status = 'open'";

export function useMyTasks() {
  return useRows<Task & { status: string }>(
    `SELECT t.org, t.id, t.title, t.priority, s.name AS place, a.status
     FROM ${openTasks} JOIN assignments a ON (a.org, a.task) = (t.org, t.id) WHERE a.volunteer = ?
     ORDER BY a.status IN ('done', 'declined'), t.priority, t.title`,
    [useWorld().me.key],
  );
}

function Heading({ task }: { task: Task }) {
  return (
    <span className="grow">
      <b>{task.title}</b>
      <small><MapPin />{task.place}{task.priority === 1 && <em> · Urgent</em>}</small>
    </span>
  );
}

export function Tasks() {
  const { me } = useWorld(), write = useWrite(), mine = useMyTasks();
  const [attempt, problem] = useAttempt();
  const answer = (task: Task, status: string) =>
    attempt(() => write("UPDATE assignments SET status = ? WHERE org = ? AND task = ? AND volunteer = ?", [status, task.org, task.id, me.key]));
  return (
    <section className="page">
      {(mine.length > 0 || !me.coordinates) && <h3>Your tasks</h3>}
      {problem}
      {mine.length === 0 && !me.coordinates && <Empty>Nothing is assigned to you.</Empty>}
      {mine.map((task) => {
        const { label, tone, next } = stages[task.status]!;
        return (
          <article className="card" key={`${task.org}/${task.id}`}>
            <div className="spread"><Heading task={task} /><span className={`chip ${tone}`}>{label}</span></div>
            {next && me.holds("volunteer", task.org) && (
              <div className="buttons">
                <button className="primary" aria-label={`${next[1]}: ${task.title}`} onClick={() => answer(task, next[0])}>{next[1]}</button>
                {task.status === "assigned" && <button onClick={() => answer(task, "declined")}>I can't</button>}
              </div>
            )}
            <Photos of="task" org={task.org} id={task.id} title={task.title} />
          </article>
        );
      })}
      {me.coordinates && <Board />}
    </section>
  );
}

/** A coordinator's view of the group's tasks, and of who has each. */
function Board() {
  const { me } = useWorld(), write = useWrite();
  const [attempt, problem] = useAttempt();
  const [assigning, setAssigning] = useState<Task | "new">();
  const tasks = useRows<Task>(`SELECT t.org, t.id, t.title, t.priority, s.name AS place FROM ${openTasks} WHERE t.org = ? ORDER BY t.priority, t.title`, [me.org]);
  const assignments = useRows<{ task: string; key: string; name: string | null; status: string }>(
    `SELECT task, volunteer AS key, (SELECT max(name) FROM tidewatch_grants WHERE key = volunteer AND scope = org) AS name, status
     FROM assignments WHERE org = ? ORDER BY name`,
    [me.org],
  );
  const finish = (task: Task) => attempt(() => write("UPDATE tasks SET status = 'done' WHERE org = ? AND id = ?", [task.org, task.id]));
  return (
    <>
      <h3>Open tasks <button className="primary small" onClick={() => setAssigning("new")}><Plus />New task</button></h3>
      {problem}
      {tasks.length === 0 && <Empty>No task is open.</Empty>}
      {tasks.map((task) => (
        <article className="card" key={task.id}>
          <Heading task={task} />
          {assignments.filter((a) => a.task === task.id).map((a) => (
            <div className="spread" key={a.key}><span className="grow">{nameOf(a)}</span><span className={`chip ${stages[a.status]!.tone}`}>{stages[a.status]!.label}</span></div>
          ))}
          <div className="buttons">
            <button aria-label={`Assign: ${task.title}`} onClick={() => setAssigning(task)}>Assign</button>
            <button onClick={() => finish(task)}>Mark as done</button>
          </div>
          <Photos of="task" org={task.org} id={task.id} title={task.title} />
        </article>
      ))}
      {assigning && <AssignSheet task={assigning === "new" ? undefined : assigning} onClose={() => setAssigning(undefined)} />}
    </>
  );
}

/** Assigns a task, which it first makes if there is none. */
function AssignSheet({ task, onClose }: { task?: Task; onClose(): void }) {
  const db = useTidewatch(), { me, shelters } = useWorld();
  const volunteers = useRows<Person>(peopleSql("scope = ? AND role = 'volunteer' AND status = 'live'"), [me.org]);
  async function save({ title, shelter, priority, volunteer }: Record<string, string>) {
    // A random id, since no phone can know what the others have used.
    const id = task?.id ?? crypto.getRandomValues(new Uint32Array(2)).join("-");
    const create = () => ({
      sql: "INSERT INTO tasks (org, id, title, priority, shelter_org, shelter) VALUES (?, ?, ?, ?, ?, ?)",
      params: [me.org, id, title!, Number(priority), ...JSON.parse(shelter!)],
    });
    const assign = {
      sql: "INSERT INTO assignments (org, task, volunteer) VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET status = 'assigned'",
      params: [me.org, id, volunteer!],
    };
    await db.transaction([...task ? [] : [create()], ...volunteer ? [assign] : []], { stale: true });
    onClose();
  }
  return (
    <Sheet title={task?.title ?? "New task"} onClose={onClose}>
      <Form action={task ? "Assign" : "Add task"} onSubmit={save}>
        {!task && (
          <>
            <label>What needs doing<input name="title" required maxLength={200} /></label>
            <div className="pair">
              <label>Where<select name="shelter" required>{shelters.map((s) => <option key={`${s.org}/${s.id}`} value={JSON.stringify([s.org, s.id])}>{s.name}</option>)}</select></label>
              <label>Priority<select name="priority" defaultValue={3}><option value={1}>Urgent</option><option value={3}>Normal</option><option value={5}>Can wait</option></select></label>
            </div>
          </>
        )}
        <label>
          Who
          <select name="volunteer" required={Boolean(task)}>
            <option value="">Nobody yet</option>
            {volunteers.map((v) => <option key={v.key} value={v.key}>{nameOf(v)}</option>)}
          </select>
        </label>
      </Form>
    </Sheet>
  );
}
