// Where a shelter's changing facts are kept, which differs between flood.sql and flood-groups.sql.

/** Where a number that several phones add to is kept. */
export interface Count {
  table: string;
  column: string;
  /** Finds the row, by named parameters. */
  row: string;
  /** The largest amount or total that the schema lets a volunteer write. */
  mostByVolunteer: number;
  /** Makes the row with a count of 0, if it can be missing. A count in the insert itself could be meant as a total, so two of them would be listed as a conflict. */
  begin?: string;
}

export const supplies: Count = {
  table: "supplies",
  column: "quantity",
  row: "org = :org AND shelter_org = :shelter_org AND shelter = :shelter AND item = :item",
  mostByVolunteer: 10_000,
  begin: "INSERT INTO supplies (org, shelter_org, shelter, item) VALUES (:org, :shelter_org, :shelter, :item) ON CONFLICT DO NOTHING",
};

/** Each write takes the shelter's `org` and `id`. */
export interface Layout {
  /** Lists the shelters, by name. */
  list: string;
  headcount: Count;
  /** Saves `note`, unless the present one differs from `seen`. */
  saveNote: string;
  setClosed: string;
}

const theShelter = "org = :org AND id = :id";

export const withoutGroups: Layout = {
  list: "SELECT * FROM shelters ORDER BY name",
  headcount: { table: "shelters", column: "occupancy", row: theShelter, mostByVolunteer: 500 },
  saveNote: `UPDATE shelters SET note = :note WHERE ${theShelter} AND note = :seen`,
  setClosed: `UPDATE shelters SET closed = :closed WHERE ${theShelter}`,
};

/** A shelter gets its row of `reports` with its first note, or just before its first count. */
export const withGroups: Layout = {
  list: `SELECT s.*, state = 'closed' AS closed, state = 'full' AS "full", ifnull(occupancy, 0) AS occupancy, ifnull(note, '') AS note,
      r.org IS NULL AS unreported
    FROM shelters s LEFT JOIN reports r ON (r.org, r.shelter) = (s.org, s.id) ORDER BY name`,
  headcount: {
    table: "reports",
    column: "occupancy",
    row: "org = :org AND shelter = :id",
    mostByVolunteer: 500,
    begin: "INSERT INTO reports (org, shelter) VALUES (:org, :id) ON CONFLICT DO NOTHING",
  },
  saveNote: "INSERT INTO reports (org, shelter, note) VALUES (:org, :id, :note) ON CONFLICT DO UPDATE SET note = :note WHERE note = :seen",
  setClosed: `UPDATE shelters SET state = iif(:closed, 'closed', 'open') WHERE ${theShelter}`,
};
