// The controls that several screens share.

import { Minus, Plus, X } from "lucide-react";
import { Component, type FormEvent, type ReactNode, useEffect, useRef, useState } from "react";
import { createPortal } from "react-dom";

import { explain, type Explained } from "./explain";
import { closeOnBack } from "./gestures";

/** Keeps what cannot be shown from blanking the rest of the app. Other devices write the rows, and some of them lie. */
export class Boundary extends Component<{ children: ReactNode }, { failed: boolean }> {
  override state = { failed: false };

  static getDerivedStateFromError = () => ({ failed: true });

  override render() {
    if (!this.state.failed) return this.props.children;
    return <p className="banner bad" role="alert">This part cannot be shown. <button className="link" onClick={() => this.setState({ failed: false })}>Try again</button></p>;
  }
}

/** Whether something has been typed into a form. A form that has been saved is no longer shown. */
const hasDraft = (within: Element) =>
  [...within.querySelectorAll<HTMLInputElement>("form textarea, form input:not([type=checkbox], [type=radio])")].some((field) => field.value !== field.defaultValue.replace(/\r\n?/g, "\n"));

/** A dialog that slides up from the bottom of a phone's screen. However it is left, it asks before it discards a draft. */
export function Sheet({ title, note, onClose, children }: { title: string; note?: ReactNode; onClose(): void; children: ReactNode }) {
  const dialog = useRef<HTMLDialogElement>(null);
  useEffect(() => {
    dialog.current!.showModal();
    return closeOnBack(() => dialog.current?.close());
  }, []);
  const [isAsking, setAsking] = useState(false);
  function leave() {
    if (!hasDraft(dialog.current!)) return onClose();
    // A page cannot always stop the browser from closing a dialog.
    if (!dialog.current!.open) dialog.current!.showModal();
    setAsking(true);
  }
  const ifOwn = (event: { target: EventTarget }) => event.target === dialog.current && leave();
  return createPortal(
    // biome-ignore lint/a11y/useKeyWithClickEvents: the browser closes a dialog on Escape.
    <dialog ref={dialog} aria-label={title} onClose={ifOwn} onClick={ifOwn}>
      <div className="sheet" tabIndex={-1} ref={(sheet) => sheet?.setAttribute("autofocus", "")}>
        <header>
          <div><h2>{title}</h2>{note && <p className="quiet">{note}</p>}</div>
          <button className="round" aria-label="Close" onClick={leave}><X /></button>
        </header>
        {children}
        {isAsking && <DiscardQuestion onKeep={() => setAsking(false)} onDiscard={onClose} />}
      </div>
    </dialog>,
    document.body,
  );
}

/** Runs what a button does, and keeps its failure to show beside it. */
export function useAttempt(): [attempt: (action: () => Promise<unknown>) => Promise<void>, problem: ReactNode, busy: boolean] {
  const [problem, setProblem] = useState<Explained>();
  const [busy, setBusy] = useState(false);
  async function attempt(action: () => Promise<unknown>) {
    setBusy(true);
    await action().then(() => setProblem(undefined), (error) => setProblem(explain(error)));
    setBusy(false);
  }
  const banner = problem && (
    <div className="banner bad" role="alert">{problem.text}{problem.details && <details><summary>Details</summary>{problem.details}</details>}</div>
  );
  return [attempt, banner, busy];
}

function DiscardQuestion({ onKeep, onDiscard }: { onKeep(): void; onDiscard(): void }) {
  return (
    <Sheet title="Discard what you have typed?" onClose={onKeep}>
      <button className="primary" onClick={onKeep}>Keep writing</button>
      <button className="danger" onClick={onDiscard}>Discard it</button>
    </Sheet>
  );
}

interface FormProps {
  action: string;
  onSubmit(fields: Record<string, string>): Promise<unknown>;
  /** For a form that is only a part of its sheet. It gets a button, which asks before it discards a draft. */
  onCancel?(): void;
  children?: ReactNode;
}

/** A form whose button cannot be pressed twice. */
export function Form({ action, onSubmit, onCancel, children }: FormProps) {
  const [attempt, problem, busy] = useAttempt();
  const [isAsking, setAsking] = useState(false);
  function submit(event: FormEvent<HTMLFormElement>) {
    event.preventDefault();
    // An entry of spaces then counts as missing.
    for (const input of event.currentTarget.querySelectorAll<HTMLInputElement>("input:not([type])")) input.value = input.value.replace(/\s+/g, " ").trim();
    if (!event.currentTarget.reportValidity()) return;
    const fields = [...new FormData(event.currentTarget)].map(([name, value]) => [name, String(value).trim()]);
    void attempt(() => onSubmit(Object.fromEntries(fields)));
  }
  const button = <button className="primary" disabled={busy}>{action}</button>;
  const cancel = onCancel && <button type="button" onClick={({ currentTarget }) => hasDraft(currentTarget.form!) ? setAsking(true) : onCancel()}>Cancel</button>;
  return (
    <>
      <form onSubmit={submit}>{children}{problem}{cancel ? <div className="buttons">{button}{cancel}</div> : button}</form>
      {isAsking && onCancel && <DiscardQuestion onKeep={() => setAsking(false)} onDiscard={onCancel} />}
    </>
  );
}

export type Option = [value: string, text: string];

interface ChoiceProps {
  label: string;
  name: string;
  /** The first is chosen to begin with. */
  options: Option[];
  required: boolean;
  /** What to say of the chosen option, once that has left the list. */
  ifGone: string;
  onChange?(value: string): void;
}

/** A choice among rows that other phones may remove. A browser would then choose the first instead. This asks for another choice. */
export function Choice({ label, name, options, required, ifGone, onChange }: ChoiceProps) {
  const [chosen, setChosen] = useState<Option | undefined>(options[0]);
  const isGone = !options.some(([value]) => value === chosen?.[0]);
  function choose({ value, selectedIndex }: HTMLSelectElement) {
    setChosen(options[isGone ? selectedIndex - 1 : selectedIndex]);
    onChange?.(value);
  }
  return (
    <label>
      {label}
      <select name={name} required={required || isGone} value={isGone ? "" : chosen![0]} onChange={(event) => choose(event.target)}>
        {isGone && <option value="" disabled>Choose another</option>}
        {options.map(([value, text]) => <option key={value} value={value}>{text}</option>)}
      </select>
      {isGone && chosen && <span className="banner warn" role="alert">{chosen[1]} {ifGone}.</span>}
    </label>
  );
}

interface ConfirmProps {
  question: string;
  /** What will be lost. */
  warning: string;
  /** The text of the button that goes ahead. */
  action: string;
  onConfirm(): Promise<unknown>;
  className?: string;
  /** The name of the button that asks, if its children are no text. */
  label?: string;
  children: ReactNode;
}

/** A button for what cannot be undone, which asks first. */
export function Confirm({ question, warning, action, onConfirm, className, label, children }: ConfirmProps) {
  const [isAsking, setAsking] = useState(false);
  const [attempt, problem, busy] = useAttempt();
  const close = () => setAsking(false);
  return (
    <>
      <button className={className} aria-label={label} onClick={() => setAsking(true)}>{children}</button>
      {isAsking && (
        <Sheet title={question} onClose={close}>
          <p>{warning}</p>
          {problem}
          <button className="primary danger" disabled={busy} onClick={() => attempt(() => onConfirm().then(close))}>{action}</button>
          <button onClick={close}>Go back</button>
        </Sheet>
      )}
    </>
  );
}

/** A number with a button on each side. It cannot be taken below zero. */
export function Stepper({ value, note, less, more, onStep }: { value: number; note?: string; less: string; more: string; onStep?(by: number): void }) {
  return (
    <div className="stepper" data-repeats>
      {onStep && <button className="round" aria-label={less} disabled={value <= 0} onClick={() => onStep(-1)}><Minus /></button>}
      <output>{value}{note && <small>{note}</small>}</output>
      {onStep && <button className="round" aria-label={more} onClick={() => onStep(1)}><Plus /></button>}
    </div>
  );
}

export function Meter({ share, tone, label }: { share: number; tone: string; label: string }) {
  const percent = Math.round(100 * Math.max(0, Math.min(1, share)));
  // biome-ignore lint/a11y/useSemanticElements: each browser styles <meter> in its own way.
  return <div className={`meter ${tone}`} role="meter" aria-label={label} aria-valuenow={percent}><i style={{ width: `${percent}%` }} /></div>;
}

export function Avatar({ name, id }: { name: string; id: string }) {
  const initials = name.split(" ").slice(0, 2).map((word) => [...word][0]).join("");
  return <span className={`avatar hue${parseInt(id.slice(0, 2), 16) % 5}`} aria-hidden>{initials}</span>;
}
