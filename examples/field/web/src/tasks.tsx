import { MapPin, Plus, X } from "lucide-react";
import { useState } from "react";
import { useTidewatch } from "tidewatch/react";

import { Empty, nameOf, peopleSql, type Person, useRows, useWorld, useWrite } from "./data";
import { Confirm, Form, Sheet, useAttempt } from "./parts";
import { Photos } from "./photos";

interface Task {
  org: string;
  id: string;
  title: string;
  priority: number;
  place: string;
}

type Move = [status: string, action: string];

/** Each move can be taken back by another. The policy lets no volunteer go back to "assigned". */
const stages: Record<string, { label: string; tone: string; next?: Move; back?: Move }> = {
  assigned: { label: "New", tone: "warn", next: ["accepted", "Accept"], back: ["declined", "I can't"] },
  accepted: { label: "Accepted", tone: "info", next: ["on_site", "I have arrived"], back: ["declined", "I can't"] },
  on_site: { label: "On site", tone: "info", next: ["done", "Finished"], back: ["accepted", "Not there yet"] },
  done: { label: "Done", tone: "good", back: ["on_site", "Not finished"] },
  declined: { label: "Declined", tone: "off", back: ["accepted", "I can after all"] },
};

interface Assignment {
  task: string;
  key: string;
  name: string | null;
  status: string;
  /** Whether the phone still has a role. */
  live: number;
}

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
        const { label, tone, next, back } = stages[task.status]!;
        return (
          <article className="card" key={`${task.org}/${task.id}`}>
            <div className="spread"><Heading task={task} /><span className={`chip ${tone}`}>{label}</span></div>
            {me.holds("volunteer", task.org) && (
              <div className="buttons">
                {next && <button className="primary" aria-label={`${next[1]}: ${task.title}`} onClick={() => answer(task, next[0])}>{next[1]}</button>}
                {back && <button aria-label={`${back[1]}: ${task.title}`} onClick={() => answer(task, back[0])}>{back[1]}</button>}
              </div>
            )}
            <Photos of="task" org={task.org} id={task.id} title={task.title} />
          </article>
        );
      })}
      {me.coordinates ? <Board /> : <WhoMakesTasks />}
    </section>
  );
}

function WhoMakesTasks() {
  const coordinators = useRows<Person>(peopleSql("scope = ? AND role = 'coordinator' AND status = 'live'"), [useWorld().me.org]);
  return <p className="quiet">Only a coordinator can make or assign a task.{coordinators.length > 0 && ` Ask ${coordinators.slice(0, 3).map(nameOf).join(" or ")}.`}</p>;
}

/** A coordinator's view of the group's tasks, and of who has each. */
function Board() {
  const { me } = useWorld(), write = useWrite();
  const [attempt, problem] = useAttempt();
  const [assigning, setAssigning] = useState<Task | "new">();
  const tasks = useRows<Task>(`SELECT t.org, t.id, t.title, t.priority, s.name AS place FROM ${openTasks} WHERE t.org = ? ORDER BY t.priority, t.title`, [me.org]);
  const assignments = useRows<Assignment>(
    `SELECT task, volunteer AS key, (SELECT max(name) FROM tidewatch_grants WHERE key = volunteer AND scope = org) AS name, status,
       EXISTS (SELECT 1 FROM tidewatch_grants g WHERE g.key = volunteer AND g.status = 'live') AS live
     FROM assignments WHERE org = ? ORDER BY name`,
    [me.org],
  );
  const [mostDone, setMostDone] = useState(5);
  const done = useRows<Task>("SELECT org, id, title FROM tasks WHERE org = ? AND status <> 'open' ORDER BY tidewatch_time('tasks', org, id) DESC LIMIT ?", [me.org, mostDone + 1]);
  const mark = (task: Task, status: string) => attempt(() => write("UPDATE tasks SET status = ? WHERE org = ? AND id = ?", [status, task.org, task.id]));
  const unassign = (a: Assignment) => write("DELETE FROM assignments WHERE org = ? AND task = ? AND volunteer = ?", [me.org, a.task, a.key]);
  return (
    <>
      <h3>Open tasks <button className="primary small" onClick={() => setAssigning("new")}><Plus />New task</button></h3>
      {problem}
      {tasks.length === 0 && <Empty>No task is open.</Empty>}
      {tasks.map((task) => (
        <article className="card" key={task.id}>
          <Heading task={task} />
          {assignments.filter((a) => a.task === task.id).map((a) => (
            <div className="spread" key={a.key}>
              <span className="grow">{nameOf(a)}</span>
              {a.live || a.status === "done" ? <span className={`chip ${stages[a.status]!.tone}`}>{stages[a.status]!.label}</span> : <span className="chip bad">Phone revoked</span>}
              <Confirm className="round" label={`Unassign ${nameOf(a)}: ${task.title}`} question={`Take ${nameOf(a)} off this task?`} action="Unassign" onConfirm={() => unassign(a)}
                warning={`“${task.title}” will leave their list.`}>
                <X />
              </Confirm>
            </div>
          ))}
          <div className="buttons">
            <button aria-label={`Assign: ${task.title}`} onClick={() => setAssigning(task)}>Assign</button>
            <button onClick={() => mark(task, "done")}>Mark as done</button>
          </div>
          <Photos of="task" org={task.org} id={task.id} title={task.title} />
        </article>
      ))}
      {done.length > 0 && <h3>Done lately</h3>}
      <ul className="list">
        {done.slice(0, mostDone).map((task) => (
          <li className="row" key={task.id}>
            <s className="grow">{task.title}</s>
            <button className="small" aria-label={`Reopen: ${task.title}`} onClick={() => mark(task, "open")}>Reopen</button>
          </li>
        ))}
      </ul>
      {done.length > mostDone && <button onClick={() => setMostDone(mostDone + 20)}>Show earlier ones</button>}
      {assigning && <AssignSheet task={assigning === "new" ? undefined : assigning} assignments={assignments} onClose={() => setAssigning(undefined)} />}
    </>
  );
}

/** Assigns a task, which it first makes if there is none. */
function AssignSheet({ task, assignments, onClose }: { task?: Task; assignments: Assignment[]; onClose(): void }) {
  const db = useTidewatch(), { me, shelters } = useWorld();
  const volunteers = useRows<Person>(peopleSql("scope = ? AND role = 'volunteer' AND status = 'live'"), [me.org]);
  const [chosen, setChosen] = useState("");
  const earlier = assignments.find((a) => a.task === task?.id && a.key === chosen && a.status !== "assigned");
  async function save({ title, shelter, priority, volunteer, replaces }: Record<string, string>) {
    // A random id, since no phone can know what the others have used.
    const id = task?.id ?? crypto.getRandomValues(new Uint32Array(2)).join("-");
    const create = () => ({
      sql: "INSERT INTO tasks (org, id, title, priority, shelter_org, shelter) VALUES (?, ?, ?, ?, ?, ?)",
      params: [me.org, id, title!, Number(priority), ...JSON.parse(shelter!)],
    });
    const assign = {
      sql: "INSERT INTO assignments (org, task, volunteer) VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET status = 'assigned' WHERE status = ?",
      params: [me.org, id, volunteer!, replaces ?? null],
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
          <select name="volunteer" required={Boolean(task)} onChange={(e) => setChosen(e.target.value)}>
            <option value="">Nobody yet</option>
            {volunteers.map((v) => <option key={v.key} value={v.key}>{nameOf(v)}</option>)}
          </select>
        </label>
        {earlier && (
          <label className="banner warn spread" key={chosen + earlier.status}>
            <input type="checkbox" name="replaces" value={earlier.status} aria-label="Ask again" required />
            {nameOf(earlier)} has marked this “{stages[earlier.status]!.label}”. Ask them again, from the start?
          </label>
        )}
      </Form>
    </Sheet>
  );
}
