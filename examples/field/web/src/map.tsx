// A map that needs no internet: Leaflet draws the shapes in map.json, and fetches no tiles.

import L from "leaflet";
import { useEffect, useRef, useState } from "react";

import type { Shelter } from "./data";

export interface Place {
  lat: number;
  lon: number;
}

export const kilometres = (a: Place, b: Place) => L.latLng(a.lat, a.lon).distanceTo([b.lat, b.lon]) / 1000;

export const isRoomKnown = (s: Shelter) => s.isKnown || Boolean(s.full);

/** How many more people a shelter is known to have room for. Phones that are apart can count it below zero. */
export const room = (s: Shelter) => s.full || !s.isKnown ? 0 : s.capacity - Math.max(0, s.occupancy);

export function toneOf(s: Shelter) {
  if (s.closed || !isRoomKnown(s)) return "off";
  if (room(s) <= 0) return "bad";
  return room(s) < s.capacity / 6 ? "warn" : "good";
}

/** Text comes from other devices, so it reaches the map as an element and never as HTML. */
function icon(className: string, text: string, size: L.PointTuple) {
  return L.divIcon({ className, iconSize: size, html: Object.assign(document.createElement("span"), { textContent: text }) });
}

async function drawTown(map: L.Map) {
  const town = await (await fetch("map.json")).json();
  L.geoJSON(town, {
    interactive: false,
    style: (feature) => ({ className: `shape ${feature?.properties.kind}` }),
    pointToLayer: ({ properties }, at) => L.marker(at, { icon: icon("district", properties.name, [120, 16]), interactive: false, keyboard: false, zIndexOffset: -1000 }),
  }).addTo(map);
}

export function ShelterMap({ shelters, here, onMove, onPick }: { shelters: Shelter[]; here: Place; onMove(to: Place): void; onPick(s: Shelter): void }) {
  const element = useRef<HTMLDivElement>(null);
  const [map, setMap] = useState<L.Map>();

  useEffect(() => {
    const made = L.map(element.current!, { zoomControl: false, attributionControl: false, zoomSnap: 0.25, minZoom: 11, maxZoom: 17 });
    made.fitBounds(shelters.map((s) => [s.lat, s.lon]), { padding: [28, 28], animate: false });
    made.on("click", ({ latlng }) => onMove({ lat: latlng.lat, lon: latlng.lng }));
    drawTown(made).catch(() => {}); // the shelters show without it
    setMap(made);
    return () => void made.remove();
  }, []);

  useEffect(() => {
    if (!map) return;
    const pins = L.layerGroup([
      L.marker([here.lat, here.lon], { icon: icon("here", "", [18, 18]), interactive: false, keyboard: false }),
      ...shelters.map((s) => {
        const text = s.closed ? "×" : isRoomKnown(s) ? String(Math.max(0, room(s))) : "?";
        return L.marker([s.lat, s.lon], { icon: icon(`pin ${toneOf(s)}`, text, [34, 34]), title: s.name, keyboard: false }).on("click", () => onPick(s));
      }),
    ]).addTo(map);
    return () => void pins.remove();
  }, [map, shelters, here.lat, here.lon]);

  return <div className="map" ref={element} />;
}
