import { LocateFixed, Pencil } from "lucide-react";
import { useState } from "react";

import { useCounting } from "./counting";
import { count, Empty, type Shelter, useRows, useWorld, useWrite } from "./data";
import { supplies } from "./layout";
import { isRoomKnown, kilometres, type Place, room, ShelterMap, toneOf } from "./map";
import { Form, Meter, Sheet, Stepper, useAttempt } from "./parts";
import { Photos } from "./photos";
import { Recount, RecountButton } from "./recount";
import { useSteady } from "./steady";

function roomText(s: Shelter) {
  if (s.closed) return "Closed";
  if (!isRoomKnown(s)) return "Room not known";
  if (room(s) < 0) return `${-room(s)} over`;
  return room(s) === 0 ? "Full" : count(room(s), "place");
}

const mean = (numbers: number[]) => numbers.reduce((a, b) => a + b, 0) / numbers.length;

const page = 50;

const folded = (text: string) => text.trim().toLowerCase();

export function Shelters() {
  const { shelters } = useWorld();
  const [picked, setPicked] = useState<Shelter>();
  const listed = shelters.find((s) => s.org === picked?.org && s.id === picked.id);
  // The sheet outlasts its shelter, since it may hold a draft.
  return (
    <>
      <Nearby onPick={setPicked} />
      {picked && <ShelterSheet shelter={listed ?? picked} isGone={!listed} onClose={() => setPicked(undefined)} />}
    </>
  );
}

function Nearby({ onPick }: { onPick(shelter: Shelter): void }) {
  const { shelters } = useWorld();
  const [moved, setMoved] = useState<Place>();
  const [search, setSearch] = useState(""), [most, setMost] = useState(page);
  const [attempt, problem] = useAttempt();
  const here = moved ?? { lat: mean(shelters.map((s) => s.lat)), lon: mean(shelters.map((s) => s.lon)) };
  const chanceOfRoom = (s: Shelter) => s.closed ? 0 : isRoomKnown(s) ? Number(room(s) > 0) : 0.5;
  const found = shelters.filter((s) => folded(s.name).includes(folded(search)));
  const sorted = found.toSorted((a, b) => chanceOfRoom(b) - chanceOfRoom(a) || kilometres(here, a) - kilometres(here, b));
  const nearest = useSteady(sorted.slice(0, most), (s) => JSON.stringify([s.org, s.id]));
  if (shelters.length === 0) return <Empty>No shelters have been entered yet.</Empty>;

  const locate = () => attempt(() => new Promise<void>((resolve, reject) => navigator.geolocation.getCurrentPosition(
    ({ coords }) => resolve(setMoved({ lat: coords.latitude, lon: coords.longitude })),
    () => reject("Your position is not available. Tap the map where you are."),
  )));
  return (
    <>
      <div className="map-frame">
        <ShelterMap shelters={shelters} here={here} onMove={setMoved} onPick={onPick} />
        <button className="round" aria-label="Find my position" onClick={locate}><LocateFixed /></button>
      </div>
      <section className="page">
        {problem}
        <h3>Nearest with room{!moved && <small>Tap the map where you are</small>}</h3>
        {shelters.length > 10 && <input type="search" aria-label="Find a shelter" placeholder="Find a shelter" value={search} onChange={(e) => setSearch(e.target.value)} />}
        <ul className="list" data-steady>
          {nearest.map((s) => (
            <li key={`${s.org}/${s.id}`}>
              <button className="row" onClick={() => onPick(s)}>
                <span className="grow">
                  <b>{s.name}</b>
                  <small>{kilometres(here, s).toFixed(1)} km{s.note && ` · ${s.note}`}</small>
                </span>
                <span className={`chip ${toneOf(s)}`}>{roomText(s)}</span>
              </button>
            </li>
          ))}
        </ul>
        {found.length === 0 && <p className="empty">No shelter has that name.</p>}
        {found.length > most && <button onClick={() => setMost(most + page)}>Show more ({found.length - most} left)</button>}
      </section>
    </>
  );
}

interface ShelterProps {
  shelter: Shelter;
  /** It has been removed since its sheet was opened. Only what is being typed is then shown. */
  isGone: boolean;
}

function ShelterSheet({ shelter: s, isGone, onClose }: ShelterProps & { onClose(): void }) {
  const { me, layout } = useWorld(), write = useWrite();
  const [attempt, problem] = useAttempt();
  const summary = s.org === me.org ? roomText(s) : `${roomText(s)} · run by the ${s.org} group`;
  return (
    <Sheet title={s.name} note={!isGone && summary} onClose={onClose}>
      {isGone && <p className="banner warn" role="alert">This shelter has just been removed. Copy anything that you have typed and still need.</p>}
      {s.isFollowed && !s.isKnown && !isGone && <p className="banner warn">This phone may not have the {s.org} group's headcount and note yet. What you count here is added to theirs.</p>}
      {s.isFollowed ? <Report shelter={s} isGone={isGone} /> : !isGone && <p className="banner off">It is meant for {s.capacity} people. Only the {s.org} group has this shelter's headcount and note.</p>}
      {!isGone && <Photos of="shelter" org={s.org} id={s.id} title={s.name} />}
      <Stock shelter={s} isGone={isGone} />
      {problem}
      {!isGone && me.holds("coordinator", s.org) && (
        <button className={s.closed ? "" : "danger"} onClick={() => attempt(() => write(layout.setClosed, { org: s.org, id: s.id, closed: 1 - s.closed }))}>
          {s.closed ? "Reopen this shelter" : "Mark as closed"}
        </button>
      )}
      {!isGone && !me.holds("coordinator", s.org) && <p className="quiet">Only a coordinator of the {s.org} group can {s.closed ? "reopen" : "close"} this shelter.</p>}
    </Sheet>
  );
}

/** A shelter's headcount and its note. */
function Report({ shelter: s, isGone }: ShelterProps) {
  const { me, layout } = useWorld(), headcount = useCounting(layout.headcount);
  const [attempt, problem] = useAttempt();
  const [editing, setEditing] = useState(false), [isRecounting, setRecounting] = useState(false);
  // So many have arrived at a closed shelter. The question comes once while the sheet is open.
  const [inQuestion, setInQuestion] = useState(0), [isClosureKnown, setClosureKnown] = useState(false);
  const reports = me.holds("volunteer", s.org);
  const key = { org: s.org, id: s.id };
  const add = (people: number) => attempt(() => headcount.add(key, people));
  const countIn = (people: number) => s.closed && people > 0 && !isClosureKnown ? setInQuestion(people) : add(people);
  function countInAnyway() {
    void add(inQuestion);
    setClosureKnown(true);
    setInQuestion(0);
  }
  if (isGone && !editing) return null;
  return (
    <>
      {!isGone && (
        <div className="card headcount">
          <Stepper value={s.occupancy} note={s.occupancy < 0 ? "more out than in" : `of ${s.capacity} people`} less="Count one out" more="Count one in" onStep={reports ? countIn : undefined} />
          <Meter share={s.occupancy / s.capacity} tone={toneOf(s)} label="How full it is" />
          {reports && <div className="buttons" data-repeats>{[2, 4, 10].map((n) => <button key={n} onClick={() => countIn(n)}>{n} arrived</button>)}</div>}
          {!reports && <p className="quiet">Only the {s.org} group's volunteers can count people here.</p>}
        </div>
      )}
      {inQuestion > 0 && (
        <Sheet title="This shelter is closed" onClose={() => setInQuestion(0)}>
          <p>People should go to another shelter. Count them in only if they are staying here.</p>
          <button className="primary" onClick={countInAnyway}>Count {inQuestion} in all the same</button>
          <button onClick={() => setInQuestion(0)}>Go back</button>
        </Sheet>
      )}
      {!isGone && reports && <RecountButton what="The headcount" onClick={() => setRecounting(true)} />}
      {!isGone && (
        <Recount
          what="The headcount"
          value={s.occupancy}
          count={layout.headcount}
          row={[s.org, s.id]}
          most={me.holds("coordinator", s.org) ? undefined : layout.headcount.mostByVolunteer}
          isEntering={isRecounting}
          setEntering={setRecounting}
          onRecount={reports ? (total) => headcount.recount(key, total) : undefined}
        />
      )}
      {problem}
      <h3>Note {reports && !editing && <button className="link" onClick={() => setEditing(true)}>Edit note</button>}</h3>
      {editing ? <NoteForm shelter={s} isGone={isGone} onClose={() => setEditing(false)} /> : <p className={s.note ? "lines" : "quiet"}>{s.note || (s.isKnown ? "Nothing to report." : "Not known.")}</p>}
    </>
  );
}

const putCaretLast = (field: HTMLTextAreaElement | null) => field?.setSelectionRange(field.value.length, field.value.length);

/** Saves a note only over the text that its writer has seen. */
function NoteForm({ shelter: s, isGone, onClose }: ShelterProps & { onClose(): void }) {
  const { layout } = useWorld(), write = useWrite();
  const [first] = useState(s.note), [seen, setSeen] = useState(s.note);
  async function save({ note }: Record<string, string>) {
    if (isGone) throw "The note is not saved, since its shelter has been removed.";
    const { rows_affected } = await write(layout.saveNote, { org: s.org, id: s.id, note: note!, seen });
    if (rows_affected > 0) return onClose();
    setSeen(s.note);
    throw "Yours is not saved yet. Add what you need of theirs, and save again to replace it.";
  }
  return (
    <Form action="Save note" onSubmit={save} onCancel={onClose}>
      <textarea name="note" aria-label="Note" defaultValue={first} maxLength={2000} autoFocus ref={putCaretLast} />
      {!isGone && s.note !== first && <p className="banner warn" role="alert">Someone has just {s.note ? `changed the note to “${s.note}”` : "cleared the note"}.</p>}
    </Form>
  );
}

function Stock({ shelter: s, isGone }: ShelterProps) {
  const { me, status } = useWorld(), quantities = useCounting(supplies);
  const [attempt, problem] = useAttempt();
  const [adding, setAdding] = useState(false), [recounting, setRecounting] = useState<string>();
  const stock = useRows<{ org: string; item: string; quantity: number }>(
    "SELECT org, item, quantity FROM supplies WHERE shelter_org = ? AND shelter = ? ORDER BY item, org",
    [s.org, s.id],
  );
  const shown = useSteady(stock, ({ org, item }) => JSON.stringify([org, item]));
  const keyOf = (org: string, item: string) => ({ org, shelter_org: s.org, shelter: s.id, item });
  const add = (org: string, item: string, by: number) => quantities.add(keyOf(org, item), by);
  // With one spelling, two phones that add the same item offline make one row.
  const spelt = (item: string) => stock.find((had) => had.org === me.org && folded(had.item) === folded(item))?.item ?? item.replace(/^./u, (first) => first.toUpperCase());
  if (isGone && !adding) return null;
  return (
    <>
      <h3>Stock {me.reports && !adding && <button className="link" onClick={() => setAdding(true)}>Add a delivery</button>}</h3>
      {adding && (
        <Form action="Add to stock" onSubmit={({ item, quantity }) => add(me.org, spelt(item!), Number(quantity)).then(() => setAdding(false))} onCancel={() => setAdding(false)}>
          <div className="pair">
            <label>Item<input name="item" list="items" required maxLength={60} autoFocus /></label>
            <label>How many<input name="quantity" type="number" required min={1} max={supplies.mostByVolunteer} /></label>
          </div>
          <datalist id="items">{stock.map(({ org, item }) => <option key={org + item} value={item} />)}</datalist>
        </Form>
      )}
      {problem}
      {shown.length === 0 && <Empty className="quiet">{status.partitions ? "Your group has no stock here." : "Nothing is stocked here."}</Empty>}
      <ul className="list" data-steady>
        {shown.map(({ org, item, quantity, isGone: isRemoved }) => (
          <li key={`${org}/${item}`} className="row">
            <span className="grow">{item}{org !== me.org && <small>the {org} group's</small>}{quantity < 10 && <small className="low">Low</small>}</span>
            {me.holds("volunteer", org) && !isRemoved && (
              <button className="round plain" aria-label={`Recount: ${item}`} onClick={() => setRecounting(`${org}/${item}`)}><Pencil /></button>
            )}
            <Stepper
              value={quantity}
              less={`Take one: ${item}`}
              more={`Return one: ${item}`}
              onStep={me.holds("volunteer", org) && !isRemoved ? (by) => attempt(() => add(org, item, by)) : undefined}
            />
          </li>
        ))}
      </ul>
      {stock.map(({ org, item, quantity }) => (
        <Recount
          key={`${org}/${item}`}
          what={item}
          value={quantity}
          count={supplies}
          row={[org, s.org, s.id, item]}
          most={me.holds("coordinator", org) ? undefined : supplies.mostByVolunteer}
          isEntering={recounting === `${org}/${item}`}
          setEntering={(isEntering) => setRecounting(isEntering ? `${org}/${item}` : undefined)}
          onRecount={me.holds("volunteer", org) ? (total) => quantities.recount(keyOf(org, item), total) : undefined}
        />
      ))}
    </>
  );
}
