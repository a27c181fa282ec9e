// Draws Marlow Ferry, an invented town on a river, as GeoJSON. For a real place, serve
// any GeoJSON as map.json whose features have the same kinds.

const centre = { lat: 52.2, lon: -2.22 };

/** Turns kilometres east and north of the centre into a position. */
const at = ([east, north]) => [centre.lon + east / 68.2, centre.lat + north / 111.2].map((degrees) => Number(degrees.toFixed(5)));

const range = (from, to, step) => Array.from({ length: Math.round((to - from) / step) + 1 }, (_, i) => from + i * step);
const feature = (type, coordinates, kind, name) => ({ type: "Feature", properties: { kind, name }, geometry: { type, coordinates } });
const line = (kind, points) => feature("LineString", points.map(at), kind);
const area = (kind, points) => feature("Polygon", [[...points, points[0]].map(at)], kind);
const label = (name, point) => feature("Point", at(point), "label", name);

const riverAt = (north) => 0.42 * Math.sin(north * 1.25 + 0.4) + 0.16 * Math.sin(north * 2.9) - 0.12 * north;
const floodAt = (north) => 0.3 + 0.13 * Math.sin(north * 2.3 + 1) + 0.05 * Math.sin(north * 7);

function alongRiver(kind, halfWidth) {
  const norths = range(-6, 6, 0.06);
  const bank = (side) => norths.map((north) => [riverAt(north) + side * halfWidth(north + side), north]);
  return area(kind, [...bank(-1), ...bank(1).reverse()]);
}

const blob = (kind, [east, north], radius) => area(kind, range(0, 6, 0.3).map((angle) => {
  const reach = radius * (1 + 0.18 * Math.sin(3 * angle + east * 5) + 0.08 * Math.cos(5 * angle));
  return [east + reach * Math.cos(angle), north + reach * Math.sin(angle)];
}));

/** Bends the street grid, so that it looks grown and not drawn. */
const bend = ([east, north]) => [east + 0.16 * north + 0.07 * Math.sin(north * 2.1 + east), north - 0.1 * east + 0.06 * Math.sin(east * 1.8 + north)];

/** Keeps the runs of a street that lie in town and clear of the river. */
function streets(points) {
  const runs = [[]];
  for (const [east, north] of points.map(bend)) {
    const inTown = Math.hypot(east, north * 0.9) < 2.3 + 0.35 * Math.sin(4 * Math.atan2(north, east));
    if (inTown && Math.abs(east - riverAt(north)) > 0.13) runs.at(-1).push([east, north]);
    else runs.push([]);
  }
  return runs.filter((run) => run.length > 2).map((run) => line("street", run));
}

export function town() {
  const along = range(-3, 3, 0.1), far = range(-6, 6, 0.2);
  const grid = range(-3, 3, 0.24).map((offset) => offset + 0.05 * Math.sin(offset * 9));
  return {
    type: "FeatureCollection",
    features: [
      ...grid.flatMap((offset) => [...streets(along.map((t) => [offset, t])), ...streets(along.map((t) => [t, offset]))]),
      blob("park", [-1.25, 0.55], 0.3), blob("park", [1.35, -0.75], 0.36), blob("park", [0.95, 1.75], 0.26), blob("park", [-2.6, -2], 0.8),
      alongRiver("flood", floodAt),
      alongRiver("water", () => 0.06),
      ...[-1.3, 0.15, 1.35].map((north) => line("road", far.map((t) => bend([t, north])))),
      ...[-0.85, 0.95].map((east) => line("road", far.map((t) => bend([east - 0.25 * t, t])))),
      label("Old Town", [-1.1, -0.35]), label("Mill Quarter", [1.3, 0.45]), label("Highfield", [-1.2, 1.75]), label("Southgate", [1, -1.85]),
    ],
  };
}
