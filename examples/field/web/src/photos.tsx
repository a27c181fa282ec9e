// The photos of a shelter or a task. Each row holds a handle, and the picture travels apart from it.

import { Camera } from "lucide-react";
import { useEffect, useRef, useState } from "react";
import { TidewatchError, type ValueInfo } from "tidewatch/index";
import { useTidewatch } from "tidewatch/react";

import { ago, nameOf, nameSql, useRows, useWorld, useWrite } from "./data";
import { Meter, useAttempt } from "./parts";

interface Subject {
  of: "shelter" | "task";
  org: string;
  id: string;
  title: string;
}

interface Photo {
  org: string;
  id: string;
  key: string;
  name: string | null;
  taken: number;
  picture: string;
}

const longestSide = 1600;

/** Draws a picture no larger than a phone needs. Only pixels reach the page, whatever another member has sent. */
async function draw(file: Blob, canvas: HTMLCanvasElement) {
  const image = await createImageBitmap(file).catch(() => Promise.reject("This is not a picture that this phone can show."));
  const scale = Math.min(1, longestSide / Math.max(image.width, image.height));
  canvas.width = Math.ceil(image.width * scale);
  canvas.height = Math.ceil(image.height * scale);
  canvas.getContext("2d")!.drawImage(image, 0, 0, canvas.width, canvas.height);
  image.close();
}

/** Makes a camera's file smaller. That also drops the place at which it was taken. */
async function shrink(file: Blob): Promise<Blob> {
  const canvas = document.createElement("canvas");
  await draw(file, canvas);
  return new Promise((resolve, reject) => canvas.toBlob((blob) => blob ? resolve(blob) : reject("The picture cannot be saved."), "image/jpeg", 0.8));
}

/** Shows nothing unless the schema has the table of examples/photos.sql. */
export function Photos(subject: Subject) {
  const hasTable = useRows("SELECT name FROM sqlite_master WHERE name = 'photos'").length > 0;
  return hasTable ? <Album {...subject} /> : null;
}

function Album({ of, org, id, title }: Subject) {
  const db = useTidewatch(), { me, status } = useWorld(), write = useWrite();
  const [attempt, problem, busy] = useAttempt();
  const chooser = useRef<HTMLInputElement>(null);
  const photos = useRows<Photo>(
    `SELECT org, id, taker AS key, ${nameSql("taker", "scope IN (org, '*')")} AS name, taken, picture
     FROM photos WHERE org = ? AND ${of} = ? ORDER BY taken DESC`,
    [org, id],
  );
  async function add(file: File) {
    const picture = await db.putValue(await shrink(file), status.partitions ? { group: org } : {});
    const photoId = crypto.getRandomValues(new Uint32Array(2)).join("-");
    await write(`INSERT INTO photos (org, id, ${of}, taker, taken, picture) VALUES (?, ?, ?, ?, ?, ?)`, [org, photoId, id, me.acts_as, Date.now(), picture]);
  }
  function choose(input: HTMLInputElement) {
    const file = input.files?.[0];
    if (file) void attempt(() => add(file));
    input.value = "";
  }
  return (
    <>
      {photos.map((photo) => <Picture key={`${photo.key}/${photo.id}/${photo.picture}`} photo={photo} />)}
      {problem}
      {me.holds("volunteer", org) && (
        <button aria-label={`Add a photo: ${title}`} disabled={busy} onClick={() => chooser.current!.click()}><Camera />{busy ? "Saving…" : "Add a photo"}</button>
      )}
      <input ref={chooser} type="file" accept="image/*" hidden onChange={(event) => choose(event.currentTarget)} />
    </>
  );
}

/** Follows how much of a picture is here, until it is both here and on another device. */
function useProgress(picture: string): ValueInfo | undefined {
  const db = useTidewatch();
  const [info, setInfo] = useState<ValueInfo>();
  const isSettled = Boolean(info?.here && info.shared);
  useEffect(() => {
    if (isSettled) return;
    const stop = new AbortController(), { signal } = stop;
    (async () => {
      while (!signal.aborted) {
        await db.valueInfo(picture, { signal }).then(setInfo, () => {});
        await new Promise((resolve) => setTimeout(resolve, 500));
      }
    })();
    return () => stop.abort();
  }, [db, picture, isSettled]);
  return info;
}

function Picture({ photo }: { photo: Photo }) {
  const db = useTidewatch(), { me } = useWorld(), write = useWrite(), info = useProgress(photo.picture);
  const [attempt, problem, busy] = useAttempt();
  const [isDrawn, setDrawn] = useState(false), [isRemoving, setRemoving] = useState(false);
  const canvas = useRef<HTMLCanvasElement>(null);
  const show = () => attempt(async () => {
    const file = await db.getValue(photo.picture).catch((error) =>
      Promise.reject(error instanceof TidewatchError && error.code === "timeout" ? "No device in reach has this photo. Try again later." : error));
    if (canvas.current) await draw(file, canvas.current);
    setDrawn(true);
  });
  useEffect(() => {
    if (info?.here && !isDrawn && !busy) void show();
  }, [info?.here]);
  const remove = () => attempt(() => write("DELETE FROM photos WHERE org = ? AND taker = ? AND id = ?", [photo.org, photo.key, photo.id]));
  const mayRemove = me.holds(photo.key === me.acts_as ? "volunteer" : "coordinator", photo.org);
  return (
    <figure className="photo">
      <canvas ref={canvas} role="img" aria-label={`Photo by ${nameOf(photo)}`} hidden={!isDrawn} />
      {info && !info.here && !isDrawn && (busy
        ? <Meter share={info.received / info.size} tone="info" label="How much of the photo has come" />
        : <button onClick={show}>Show photo · {Math.ceil(info.size / 1000).toLocaleString("en")} kB</button>)}
      {info && !info.shared && info.sent > 0 && <Meter share={info.sent / info.size} tone="warn" label="How much of the photo has been sent" />}
      {problem}
      <figcaption className="spread">
        <small className="grow">{nameOf(photo)} · {ago(photo.taken)}</small>
        {info && photo.key === me.acts_as && <span className={`chip ${info.shared ? "good" : "warn"}`}>{info.shared ? "Sent" : info.sent > 0 ? "Sending" : "Only on this phone"}</span>}
        {mayRemove && !isRemoving && <button className="link" onClick={() => setRemoving(true)}>Remove</button>}
      </figcaption>
      {isRemoving && (
        <div className="buttons">
          <button className="danger" onClick={remove}>Remove for everyone</button>
          <button onClick={() => setRemoving(false)}>Keep it</button>
        </div>
      )}
    </figure>
  );
}
