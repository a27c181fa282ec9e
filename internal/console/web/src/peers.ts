// This replica, and its links.

import { history } from "./charts.js";
import { db } from "./client.js";
import { empty, facts, field, fill, form, h, painter, problem } from "./dom.js";
import { badge, bytes, count, joined, plural, stateTag, tag } from "./format.js";
import { keyLink } from "./history.js";
import { onPoll, replica } from "./live.js";
import type { Peer, Status } from "./tidewatch.js";

const rateWindowMs = 4000;
// A write takes a moment to be saved and acknowledged.
const stuckMs = 3000;

type MeteredPeer = Peer & { is_stuck: boolean; rate_in: number; rate_out: number };

type Partition = NonNullable<Status["partitions"]>[number];

/** meter returns a function that adds to a status's peers their recent bytes a second. */
function meter() {
  let samples: { time: number; peers: Peer[] }[] = [];
  return (peers: Peer[]): MeteredPeer[] => {
    const now = performance.now();
    samples = [...samples.filter((s) => now - s.time < rateWindowMs), { time: now, peers }];
    const first = samples[0]!;
    return peers.map((peer) => {
      const before = first.peers.find((p) => p.key === peer.key) ?? peer;
      const rate = (name: "bytes_in" | "bytes_out") => Math.max(0, peer[name] - before[name]) * 1000 / Math.max(1, now - first.time);
      const isStuck = now - first.time > stuckMs && samples.every((s) => s.peers.find((p) => p.key === peer.key)?.lacks);
      return { ...peer, is_stuck: isStuck, rate_in: rate("bytes_in"), rate_out: rate("bytes_out") };
    }).sort((a, b) => a.key.localeCompare(b.key));
  };
}

function standing(peer: MeteredPeer) {
  if (peer.refusal) return badge("refuses this device", "bad");
  if (!peer.member) return badge("not a member", "bad");
  if (peer.behind) return badge(`${plural(peer.behind, "operation")} ahead`, "warn");
  if (peer.lacks && peer.is_stuck) return badge(`lacks ${plural(peer.lacks, "operation")}`, "warn");
  return peer.caught_up ? badge("caught up", "good") : badge("comparing", "warn");
}

function drawPeer(peer: MeteredPeer, drop: (key: string) => unknown) {
  const traffic = (total: number, rate: number) => [bytes(total), h("span.muted", ` · ${bytes(rate)}/s`)];
  return h("li.card",
    h("div.line", keyLink(peer.key), standing(peer),
      h("button.link.push", { "data-key": `drop ${peer.key}`, onclick: () => drop(peer.key) }, "Drop")),
    facts(
      ["Address", [h("code", peer.addr), peer.relayed && [" ", badge("relayed")]]],
      ["Received", traffic(peer.bytes_in, peer.rate_in)], ["Sent", traffic(peer.bytes_out, peer.rate_out)],
      ["It says", peer.refusal && h("bdi", peer.refusal)]));
}

const drawPartition = (p: Partition) => h("li.entry", h("span.line.grow",
  p.group === null ? h("em", "the root") : h("bdi", p.group), stateTag(p.state_hash, 8), h("span.muted", plural(p.position, "operation")),
  p.synced ? badge("synced", "good") : badge("not synced", "warn")));

const drawPartitions = (all?: Partition[]) => all && [h("h2", "Groups that it follows"), h("ul.card.list.groups", all.map(drawPartition))];

function drawSelf(s: Status) {
  const figure = (n: number, name: string) => h("div.card.figure", h("strong", count(n)), h("span.muted", name));
  return [
    h("div.figures", figure(s.position, "operations"), figure(s.cancelled, "cancelled"),
      figure(s.behind, "still to fetch"), figure(s.unacknowledged, "saved only here")),
    h("div.card.padded", facts(
      ["Key", keyLink(s.key, 64)], ["Database", tag(s.db, 64)], ["State hash", stateTag(s.state_hash, 64)],
      ["Rules", s.rules], ["Allowance", s.allowance && `${bytes(Number(s.allowance.left))} left`],
      ["Listens on", joined(s.addrs.map((addr) => h("code", addr)))],
      ["Forked keys", s.forked.length && h("span.line", s.forked.slice(0, 100).map((key) => keyLink(key)))])),
  ];
}

export function peers(signal: AbortSignal) {
  const self = h("div"), groups = h("div"), list = h("div"), failure = h("div");
  const drop = (key: string) => db.dropPeer(key).then(() => fill(failure), (e) => fill(failure, problem(e)));
  const measure = meter();
  const paintSelf = painter(self, drawSelf);
  const paintGroups = painter(groups, drawPartitions);
  const paintList = painter(list, (peers: MeteredPeer[]) =>
    peers.length ? h("ul.cards", peers.map((p) => drawPeer(p, drop))) : empty("No peer is connected."));
  onPoll(signal, () => {
    if (!replica.status) return;
    paintSelf({ ...replica.status, peers: [], partitions: undefined });
    paintGroups(replica.status.partitions);
    paintList(measure(replica.status.peers));
  });

  const addr = h("input", { required: true, placeholder: "HOST:PORT", autocapitalize: "off", spellcheck: "false" });
  const add = async () => {
    await db.addPeer(addr.value.trim());
    addr.value = "";
  };
  return [
    h("h1", "Peers"), failure, list,
    form("form.inline", add, field("Add a peer", addr), h("button", "Connect")),
    groups,
    h("h2", "The last three minutes"), history(signal),
    h("h2", "This replica"), self,
  ];
}
