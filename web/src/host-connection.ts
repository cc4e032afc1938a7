/**
 * A host's session. Chromium encodes one to three renditions for a sender, and WHIP allows one video section. So the
 * gateway sees all senders of one track as one section, and the relay identifies renditions by their RIDs alone.
 */

import { PADDING_RID } from "./renditions.js";
import { SignaledConnection } from "./signaled-connection.js";
import { listSenders } from "./source-tracks.js";

const SIMULCAST_LINES = /^a=(rid|simulcast):.*\r\n/gm;
const BUNDLE_LINE = /^a=group:BUNDLE .*/m;
const MID_LINE = /^a=mid:.*/m;

/** A relay's keepalive is an empty receiver report of 8 bytes, with at most 20 of SRTCP. All feedback is larger. */
const MAX_KEEPALIVE_BYTES = 28;
/** Feedback is missing once packets were sent at this many polls, so a host of 1 frame a second survives lost packets. */
const MIN_UNANSWERED_COUNT = 5;
/** On TCP, a lost segment blocks all later media until its retransmission. */
const TCP_REPAIR_TIME_MS = 3000;

const splitSections = (sdp: string) => sdp.split(/^(?=m=)/m);
const isVideoSection = (section: string) => section.startsWith("m=video");
const listRids = (sdp: string) => Array.from(sdp.matchAll(/^a=rid:(\S+)/gm), (match) => match[1]);

function replaceRids(section: string, rids: string[], direction: "send" | "recv"): string {
  const lines = [...rids.map((rid) => `a=rid:${rid} ${direction}`), `a=simulcast:${direction} ${rids.join(";")}`, ""];
  return section.replace(SIMULCAST_LINES, "") + lines.join("\r\n");
}

export class HostConnection extends SignaledConnection {
  #counts = { sentPacketCount: 0, receivedPacketCount: 0, receivedByteCount: 0 };
  #unansweredCount = 0;
  #feedbackDueTime = Infinity;

  /** Keepalives show only that the path from the origin works. A browser that counts no packets takes them for feedback. */
  protected override measureMissingFeedback(reports: any[]): number {
    const sum = (type: string, field: string) => reports.reduce((total, report) => total + ((report.type === type && report[field]) || 0), 0);
    const previous = this.#counts;
    const counts = (this.#counts = {
      sentPacketCount: sum("outbound-rtp", "packetsSent"),
      receivedPacketCount: sum("candidate-pair", "packetsReceived"),
      receivedByteCount: sum("candidate-pair", "bytesReceived"),
    });
    const packetCount = counts.receivedPacketCount - previous.receivedPacketCount;
    if (counts.receivedByteCount - previous.receivedByteCount > packetCount * MAX_KEEPALIVE_BYTES) {
      [this.#unansweredCount, this.#feedbackDueTime] = [0, Infinity];
    } else if (counts.sentPacketCount > previous.sentPacketCount && ++this.#unansweredCount === MIN_UNANSWERED_COUNT) {
      const pair = reports.find(({ type, nominated }) => type === "candidate-pair" && nominated);
      const isTcp = reports.find(({ id }) => id === pair?.remoteCandidateId)?.protocol === "tcp";
      this.#feedbackDueTime = performance.now() + this.roundTripTimeMs + (isTcp ? TCP_REPAIR_TIME_MS : 0);
    }
    return Math.max(0, performance.now() - this.#feedbackDueTime);
  }

  /** An answer activates every encoding, so this deactivates those that were inactive before it. */
  override async connect(): Promise<void> {
    const senders = this.peer.getSenders();
    const inactiveRids = senders.map((sender) => sender.getParameters().encodings.filter(({ active }) => !active).map(({ rid }) => rid));
    await super.connect();
    for (const [index, sender] of senders.entries()) {
      if (inactiveRids[index].length === 0) continue;
      const parameters = sender.getParameters();
      for (const encoding of parameters.encodings) encoding.active &&= !inactiveRids[index].includes(encoding.rid);
      // Chromium would scale a sender's only active encoding down to the size of another rendition.
      if (inactiveRids[index].includes(PADDING_RID)) parameters.degradationPreference = "maintain-resolution";
      await sender.setParameters(parameters);
    }
  }

  /** Moves the RIDs of the further video sections, which are the last sections, to the first. */
  protected override convertOffer(offer: string): string {
    const count = this.#countFurtherVideoSenders();
    if (count === 0) return offer;
    const rids = listRids(offer).filter((rid) => rid !== PADDING_RID);
    return splitSections(offer)
      .slice(0, -count)
      .map((section) => (isVideoSection(section) ? replaceRids(section, rids, "send") : section))
      .join("")
      .replace(BUNDLE_LINE, (line) => line.split(" ").slice(0, -count).join(" "));
  }

  /** Answers each video section of `offer` with that of `answer`. */
  protected override convertAnswer(answer: string, offer: string): string {
    if (this.#countFurtherVideoSenders() === 0) return answer;
    const sections = splitSections(answer.replace(BUNDLE_LINE, offer.match(BUNDLE_LINE)?.[0] ?? ""));
    const index = sections.findIndex(isVideoSection);
    const answerSection = (offered: string) =>
      replaceRids(sections[index].replace(MID_LINE, offered.match(MID_LINE)?.[0] ?? ""), listRids(offered), "recv");
    const [first, ...further] = splitSections(offer).filter(isVideoSection).map(answerSection);
    sections[index] = first;
    return [...sections, ...further].join("");
  }

  #countFurtherVideoSenders(): number {
    return Math.max(0, listSenders(this.peer, "video").length - 1);
  }
}
