// Telling the replica about the phone's battery and link, as far as the browser knows them.

import { useEffect } from "react";
import type { Conditions } from "tidewatch/index";
import { useTidewatch } from "tidewatch/react";

/** Chromium, and so Android's web view, has these. A native shell tells the replica itself. */
interface Sensors {
  getBattery?(): Promise<EventTarget & { charging: boolean; level: number }>;
  connection?: EventTarget & { type?: string; saveData?: boolean };
}

const lowBattery = 0.2;

export function useDeviceConditions() {
  const db = useTidewatch();
  useEffect(() => {
    const stop = new AbortController(), { signal } = stop;
    function follow(source: EventTarget, events: string[], read: () => Conditions) {
      const tell = () => void db.setConditions(read(), { signal }).catch(() => {}); // it is only a hint
      for (const event of events) source.addEventListener(event, tell, { signal });
      tell();
    }
    const sensors = navigator as Sensors, link = sensors.connection;
    if (link) follow(link, ["change"], () => ({ metered: link.type === "cellular" || link.saveData === true }));
    sensors.getBattery?.().then(
      (battery) => follow(battery, ["levelchange", "chargingchange"], () => ({ battery_low: !battery.charging && battery.level <= lowBattery })),
      () => {},
    );
    return () => stop.abort();
  }, [db]);
}
