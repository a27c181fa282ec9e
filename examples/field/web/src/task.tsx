// What every list of tasks shares.

import { MapPin } from "lucide-react";

export interface Task {
  org: string;
  id: string;
  title: string;
  priority: number;
  place: string;
}

export const idOf = ({ org, id }: Pick<Task, "org" | "id">) => JSON.stringify([org, id]);

export const openTasks = "tasks t JOIN shelters s ON (s.org, s.id) = (t.shelter_org, t.shelter) AND t.status = 'open'";

export function Heading({ task }: { task: Task }) {
  return (
    <span className="grow">
      <b>{task.title}</b>
      <small><MapPin />{task.place}{task.priority === 1 && <em> · Urgent</em>}</small>
    </span>
  );
}
