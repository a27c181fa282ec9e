// Where a shelter's changing facts are kept, which differs between flood.sql and flood-groups.sql.

/** Each write takes the shelter's `org` and `id`. */
export interface Layout {
  /** Lists the shelters, by name. */
  list: string;
  /** Makes the row that `countIn` needs, if a shelter can lack it. */
  beginReport?: string;
  /** Adds `people`, which keeps those whom another phone counts in meanwhile. It counts nobody out of an empty shelter. */
  countIn: string;
  /** Saves `note`, unless the present one differs from `seen`. */
  saveNote: string;
  setClosed: string;
}

const theShelter = "org = :org AND id = :id";

export const withoutGroups: Layout = {
  list: "SELECT * FROM shelters ORDER BY name",
  countIn: `UPDATE shelters SET occupancy = occupancy + :people WHERE ${theShelter} AND (:people > 0 OR occupancy > 0)`,
  saveNote: `UPDATE shelters SET note = :note WHERE ${theShelter} AND note = :seen`,
  setClosed: `UPDATE shelters SET closed = :closed WHERE ${theShelter}`,
};

/**
 * A shelter gets its row of `reports` with its first note, or just before its first count. A count in the insert
 * itself could be meant as a total, so two of them would be listed as a conflict.
 */
export const withGroups: Layout = {
  list: `SELECT s.*, state = 'closed' AS closed, state = 'full' AS "full", ifnull(occupancy, 0) AS occupancy, ifnull(note, '') AS note,
      r.org IS NULL AS unreported
    FROM shelters s LEFT JOIN reports r ON (r.org, r.shelter) = (s.org, s.id) ORDER BY name`,
  beginReport: "INSERT INTO reports (org, shelter) VALUES (:org, :id) ON CONFLICT DO NOTHING",
  countIn: "UPDATE reports SET occupancy = occupancy + :people WHERE org = :org AND shelter = :id AND (:people > 0 OR occupancy > 0)",
  saveNote: "INSERT INTO reports (org, shelter, note) VALUES (:org, :id, :note) ON CONFLICT DO UPDATE SET note = :note WHERE note = :seen",
  setClosed: `UPDATE shelters SET state = iif(:closed, 'closed', 'open') WHERE ${theShelter}`,
};
