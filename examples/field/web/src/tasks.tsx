import { ChevronRight, Plus, X } from "lucide-react";
import { useState } from "react";
import { useTidewatch } from "tidewatch/react";

import { Empty, nameOf, nameSql, peopleSql, type Person, useRows, useWorld, useWrite } from "./data";
import { Choice, Confirm, Form, type Option, Sheet, useAttempt } from "./parts";
import { Photos } from "./photos";
import { useSteady } from "./steady";
import { isWaiting, sharers, taker, TasksToTake, useTake } from "./taking";
import { Heading, idOf, openTasks, type Task } from "./task";

type Move = [status: string, action: string];

/** Each move can be taken back by another. The policy lets no volunteer go back to "assigned". */
const stages: Record<string, { label: string; tone: string; next?: Move; back?: Move }> = {
  assigned: { label: "New", tone: "warn", next: ["accepted", "Accept"], back: ["declined", "I can't"] },
  accepted: { label: "Accepted", tone: "info", next: ["on_site", "I have arrived"], back: ["declined", "I can't"] },
  on_site: { label: "On site", tone: "info", next: ["done", "Finished"], back: ["accepted", "Not there yet"] },
  done: { label: "Done", tone: "good", back: ["on_site", "Not finished"] },
  declined: { label: "Declined", tone: "off", back: ["accepted", "I can after all"] },
};

/** A task that volunteers have taken is had again only by taking it again, since another may have done so meanwhile. */
function stageOf({ status, taker }: { status: string; taker: string | null }, me: string) {
  const stage = stages[status]!;
  if (status === "accepted" && taker === me) return { ...stage, label: "Yours", tone: "good" };
  return status === "declined" && taker !== null ? { ...stage, back: undefined } : stage;
}

interface Assignment {
  task: string;
  key: string;
  name: string | null;
  status: string;
  /** Whether the phone still has a role. */
  live: number;
}

type MyTask = Task & { status: string; taker: string | null; sharers: number };

export function useMyTasks() {
  const { me, hasTaking } = useWorld();
  return useRows<MyTask>(
    `SELECT t.org, t.id, t.title, t.priority, s.name AS place, a.status, ${hasTaking ? taker : "NULL"} AS taker, ${sharers} AS sharers
     FROM ${openTasks} JOIN assignments a ON (a.org, a.task) = (t.org, t.id) WHERE a.volunteer = ? ${hasTaking ? `AND NOT ${isWaiting}` : ""}
     ORDER BY a.status IN ('done', 'declined'), t.priority, t.title`,
    [me.acts_as],
  );
}

export function Tasks() {
  const { me, hasTaking } = useWorld(), write = useWrite(), mine = useSteady(useMyTasks(), idOf);
  const [attempt, problem] = useAttempt();
  const take = useTake(), mayTake = hasTaking && me.reports && !me.coordinates;
  // A task that nobody has may be taken at any moment, so only the decider can give it back.
  const isFree = (task: MyTask) => mayTake && task.status === "declined" && task.sharers === 0;
  const answer = (task: MyTask, status: string) =>
    attempt(() => isFree(task) ? take(task) : write("UPDATE assignments SET status = ? WHERE org = ? AND task = ? AND volunteer = ?", [status, task.org, task.id, me.acts_as]));
  return (
    <section className="page">
      {(mine.length > 0 || !me.coordinates) && <h3>Your tasks</h3>}
      {problem}
      {mine.length === 0 && !me.coordinates && <Empty>Nothing is assigned to you.</Empty>}
      {mine.map((task) => {
        const { label, tone, next, back } = stageOf(task, me.acts_as);
        return (
          <article className="card" data-steady key={`${task.org}/${task.id}`}>
            <div className="spread"><Heading task={task} /><span className={`chip ${tone}`}>{label}</span></div>
            {task.taker !== null && task.sharers > 0 && task.status !== "declined" && <p className="quiet">Someone else has this task too. Ask a coordinator who should do it.</p>}
            {me.holds("volunteer", task.org) && (
              <div className="buttons">
                {next && <button disabled={task.isGone} className="primary" aria-label={`${next[1]}: ${task.title}`} onClick={() => answer(task, next[0])}>{next[1]}</button>}
                {back && <button disabled={task.isGone} aria-label={`${back[1]}: ${task.title}`} onClick={() => answer(task, back[0])}>{back[1]}</button>}
              </div>
            )}
            <Photos of="task" org={task.org} id={task.id} title={task.title} />
          </article>
        );
      })}
      {mayTake && <TasksToTake />}
      {me.coordinates ? <Board /> : <WhoMakesTasks />}
      <DoneLately />
    </section>
  );
}

function WhoMakesTasks() {
  const coordinators = useRows<Person>(peopleSql("scope = ? AND role = 'coordinator' AND status = 'live'"), [useWorld().me.org]);
  return <p className="quiet">Only a coordinator can make or assign a task.{coordinators.length > 0 && ` Ask ${coordinators.slice(0, 3).map(nameOf).join(" or ")}.`}</p>;
}

const markTask = "UPDATE tasks SET status = ? WHERE org = ? AND id = ?";

function useAssignments(org: string) {
  return useRows<Assignment>(
    `SELECT task, volunteer AS key, ${nameSql("volunteer", "scope = org")} AS name, status,
       EXISTS (SELECT 1 FROM tidewatch_grants g WHERE g.acts_as = volunteer AND g.status = 'live') AS live
     FROM assignments WHERE org = ? ORDER BY name`,
    [org],
  );
}

function Answer({ assignment: a }: { assignment: Assignment }) {
  const { tone, label } = a.live || a.status === "done" ? stages[a.status]! : { tone: "bad", label: "Phone revoked" };
  return <><span className="grow">{nameOf(a)}</span><span className={`chip ${tone}`}>{label}</span></>;
}

/** A coordinator's view of the group's tasks, and of who has each. */
function Board() {
  const { me } = useWorld(), write = useWrite();
  const [attempt, problem] = useAttempt();
  const [assigning, setAssigning] = useState<Task | "new">();
  const open = useRows<Task>(`SELECT t.org, t.id, t.title, t.priority, s.name AS place FROM ${openTasks} WHERE t.org = ? ORDER BY t.priority, t.title`, [me.org]);
  const tasks = useSteady(open, idOf), assignments = useAssignments(me.org);
  const finish = (task: Task) => attempt(() => write(markTask, ["done", task.org, task.id]));
  const unassign = (a: Assignment) => write("DELETE FROM assignments WHERE org = ? AND task = ? AND volunteer = ?", [me.org, a.task, a.key]);
  return (
    <>
      <h3>Open tasks <button className="primary small" onClick={() => setAssigning("new")}><Plus />New task</button></h3>
      {problem}
      {tasks.length === 0 && <Empty>No task is open.</Empty>}
      {tasks.map((task) => (
        <article className="card" data-steady key={task.id}>
          <Heading task={task} />
          {assignments.filter((a) => a.task === task.id).map((a) => (
            <div className="spread" key={a.key}>
              <Answer assignment={a} />
              <Confirm className="round" label={`Unassign ${nameOf(a)}: ${task.title}`} question={`Take ${nameOf(a)} off this task?`} action="Unassign" onConfirm={() => unassign(a)}
                warning={`“${task.title}” will leave their list.`}>
                <X />
              </Confirm>
            </div>
          ))}
          <div className="buttons">
            <button disabled={task.isGone} aria-label={`Assign: ${task.title}`} onClick={() => setAssigning(task)}>Assign</button>
            <button disabled={task.isGone} onClick={() => finish(task)}>Mark as done</button>
          </div>
          <Photos of="task" org={task.org} id={task.id} title={task.title} />
        </article>
      ))}
      {assigning && <AssignSheet task={assigning === "new" ? undefined : assigning} assignments={assignments} onClose={() => setAssigning(undefined)} />}
    </>
  );
}

type DoneTask = Pick<Task, "org" | "id" | "title"> & { status: string; declined: number };

/** The closed tasks that were assigned to this phone, and for a coordinator all the group's. Answers and photos may still arrive. */
function DoneLately() {
  const { me } = useWorld(), write = useWrite();
  const [attempt, problem] = useAttempt();
  const [most, setMost] = useState(5);
  const [picked, setPicked] = useState<DoneTask>();
  const done = useRows<DoneTask>(
    `SELECT org, id, title, status, (SELECT count(*) FROM assignments a WHERE (a.org, a.task) = (t.org, t.id) AND a.status = 'declined') AS declined
     FROM tasks t WHERE status <> 'open' AND (org = ? OR (org, id) IN (SELECT org, task FROM assignments WHERE volunteer = ?))
     ORDER BY tidewatch_time('tasks', org, id) DESC LIMIT ?`,
    [me.coordinates ? me.org : null, me.acts_as, most + 1],
  );
  const reopen = (task: DoneTask) => attempt(() => write(markTask, ["open", task.org, task.id]));
  return (
    <>
      {done.length > 0 && <h3>Done lately</h3>}
      {problem}
      <ul className="list">
        {done.slice(0, most).map((task) => (
          <li className="row" key={`${task.org}/${task.id}`}>
            <span className="grow"><s>{task.title}</s>{task.declined > 0 && <small><em>{task.declined} declined</em></small>}</span>
            {task.status === "cancelled" && <span className="chip off">Cancelled</span>}
            {me.holds("coordinator", task.org) && <button className="small" aria-label={`Reopen: ${task.title}`} onClick={() => reopen(task)}>Reopen</button>}
            <button className="round" aria-label={`Details: ${task.title}`} onClick={() => setPicked(task)}><ChevronRight /></button>
          </li>
        ))}
      </ul>
      {done.length > most && <button onClick={() => setMost(most + 20)}>Show earlier ones</button>}
      {picked && <DoneSheet task={picked} onClose={() => setPicked(undefined)} />}
    </>
  );
}

function DoneSheet({ task, onClose }: { task: DoneTask; onClose(): void }) {
  const assignments = useAssignments(task.org).filter((a) => a.task === task.id);
  return (
    <Sheet title={task.title} note={task.status === "cancelled" && "This task was cancelled."} onClose={onClose}>
      {assignments.length === 0 && <Empty className="quiet">Nobody was assigned.</Empty>}
      {assignments.map((a) => <div className="spread" key={a.key}><Answer assignment={a} /></div>)}
      <Photos of="task" org={task.org} id={task.id} title={task.title} />
    </Sheet>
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
              <Choice label="Where" name="shelter" required options={shelters.map((s) => [JSON.stringify([s.org, s.id]), s.name])} ifGone="has just been removed" />
              <label>Priority<select name="priority" defaultValue={3}><option value={1}>Urgent</option><option value={3}>Normal</option><option value={5}>Can wait</option></select></label>
            </div>
          </>
        )}
        <Choice label="Who" name="volunteer" required={Boolean(task)} onChange={setChosen} ifGone="is no longer a volunteer here"
          options={[["", "Nobody yet"], ...volunteers.map((v): Option => [v.acts_as, nameOf(v)])]} />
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
