// Decides which voter gets each payment, and ends each exactly once. It does no I/O and checks no proof.
// Payments go to the nearest voter that gives credit. They move to another when that one closes, refuses or sits on them.
import { Budget } from './budget.js';
import type { Call } from './call.js';
import { describe } from './errors.js';
import { type SavedEntry, conclude } from './receipt.js';
import { type Command, type Outcome, Refusal, type SubmitStreamResponse } from './tally/v1/submit_pb.js';

const [MAX_PENDING, MAX_PENDING_BYTES, BATCH_BYTES] = [65_536, 64 << 20, 128 << 10];
const [PING_INTERVAL, DEAD_AFTER, AVOID_FOR, PAUSE, CLEARLY_NEARER] = [1000, 3000, 5000, 20, 2];
const [MIN_PATIENCE, MAX_PATIENCE, CONFIRMATION_PATIENCE] = [100, 2000, 200];

/** What the router knows of one connection to a voter. */
export class Route {
  /** The unanswered commands, by their numbers in the stream. Some may have moved to another voter since. */
  readonly flights = new Map<number, Call>();
  /** Those that rely on this voter, oldest first. */
  readonly relying = new Set<Call>();
  nextSequence = 0;
  credit = 0;
  roundTrip = DEAD_AFTER;
  pingDue = true;
  pongDue = false;
  pinged = performance.now();
  heard = 0;
  answered = 0;
  pausedUntil = 0;
  avoidedUntil = 0;

  constructor(readonly voter: string, readonly wakeWriter: () => void, readonly hangUp: () => void) {}

  hasRoom(now: number): boolean {
    return this.flights.size < this.credit && now >= this.pausedUntil;
  }
}

export class Router {
  /** By voter. */
  readonly problems = new Map<string, unknown>();
  /** The calls that wait for a confirmation, by index. A second call of one id reads its result. */
  readonly savedAt = new Map<bigint, Call>();
  readonly #pending = new Set<Call>();
  readonly #unsent = new Set<Call>();
  readonly #toResend = new Set<Call>();
  readonly #unconfirmed = new Set<Call>();
  readonly #budget = new Budget();
  #routes: Route[] = [];
  #home: Route | undefined;
  #pendingBytes = 0;
  #usualWait = 0;
  #confirmed = { at: -Infinity, index: 0n };
  #patience = MIN_PATIENCE;

  constructor(readonly timeout: number) {}

  add(call: Call): void {
    if (this.#pending.size >= MAX_PENDING || this.#pendingBytes >= MAX_PENDING_BYTES) throw call.failure('too many payments are waiting');
    this.#pending.add(call);
    this.#pendingBytes += call.size;
    call.moveTo(this.#unsent, call.began);
    if (this.#unsent.size === 1) this.#wake(call.began);
  }

  #end(call: Call): boolean {
    if (!this.#pending.delete(call)) return false;
    call.moveTo();
    this.#pendingBytes -= call.size;
    if (call.saved && this.savedAt.get(call.saved.index) === call) this.savedAt.delete(call.saved.index);
    return true;
  }

  #fail(call: Call, why: string): void {
    if (this.#end(call)) call.reject(call.failure(why));
  }

  /** Ends a call with a result that two voters have signed. */
  confirm(call: Call, result: Uint8Array): void {
    try {
      if (call.saved && this.#end(call)) call.resolve(conclude(call.saved, result));
    } catch (error) {
      call.reject(error);
    }
  }

  isPending(call: Call): boolean {
    return this.#pending.has(call);
  }

  isStranded(): boolean {
    return !this.#home && this.#pending.size > 0;
  }

  connected(route: Route): void {
    this.#routes.push(route);
    this.problems.delete(route.voter);
    route.wakeWriter();
  }

  disconnected(route: Route): void {
    this.#routes = this.#routes.filter((other) => other !== route);
    this.#leave(route, performance.now());
    this.#choose(performance.now());
  }

  /** Returns what to write to a voter now. */
  take(route: Route): { ping: boolean; commands: Command[] } | undefined {
    const [now, ping] = [performance.now(), route.pingDue];
    if (ping) [route.pingDue, route.pongDue, route.pinged] = [false, true, now];
    const commands: Command[] = [];
    let size = 0;
    for (const call of this.#waiting()) {
      if (route !== this.#home || !route.hasRoom(now) || size >= BATCH_BYTES) break;
      if (call.place === this.#toResend) {
        if (!this.#budget.take(call.size, this.#pending.size, this.#pendingBytes, now)) break;
        call.copied = true;
      }
      if (route.relying.size === 0) route.answered = now;
      call.sent = true;
      call.moveTo(route.relying, now);
      route.flights.set(route.nextSequence++, call);
      commands.push(call.message);
      size += call.size;
    }
    return ping || commands.length ? { ping, commands } : undefined;
  }

  /** Takes a response, with the call of each outcome, and its checked receipt if it has one. */
  receive(route: Route, response: SubmitStreamResponse, calls: Call[], receipts: (SavedEntry | undefined)[]): void {
    const now = (route.heard = performance.now());
    route.credit = response.credit ?? route.credit;
    if (response.pong && route.pongDue) {
      const took = now - route.pinged;
      route.pongDue = false;
      route.roundTrip = Math.min(took, route.roundTrip + (took - route.roundTrip) / 16); // A late pong says little of the distance.
    }
    if (response.receiving || calls.length) route.answered = now;
    if (response.confirmations.length) this.#confirmed = { at: now, index: response.confirmations[0].index };
    calls.forEach((call, i) => {
      const saved = receipts[i];
      if (saved && call.place && !call.saved) {
        this.#usualWait += (now - call.since - this.#usualWait) / 8;
        this.#patience = Math.min(MAX_PATIENCE, Math.max(MIN_PATIENCE, 3 * this.#usualWait));
        call.saved = saved;
        call.result = response.outcomes[i].result;
        call.moveTo(this.#unconfirmed, now);
        if (!this.savedAt.has(saved.index)) this.savedAt.set(saved.index, call);
        this.#budget.earn(call.size, now);
        if (call.copied) this.#budget.won(call.size, this.#pending.size, this.#pendingBytes);
      } else if (saved && call.saved) this.#budget.needless(call.size);
      else if (call.place === route.relying) this.#refused(route, call, response.outcomes[i], now);
    });
    if (route.credit === 0 && route.relying.size) this.#leave(route, now);
    this.#choose(now);
  }

  #refused(route: Route, call: Call, { refusal, detail }: Outcome, now: number): void {
    if (refusal === Refusal.UNKNOWN && call.noteRefuser(route.voter)) {
      return this.#fail(call, `${detail}; if it was sent just now, check this host's clock`);
    }
    if (refusal === Refusal.CLASH || refusal === Refusal.INVALID) return this.#fail(call, detail);
    if ([Refusal.FULL, Refusal.WINDOW_FULL, Refusal.CHECKSUM].includes(refusal)) call.moveTo(this.#toResend, now);
    else this.#leave(route, now); // It is unavailable, does not take the id, or has given a receipt of a retired membership.
    this.problems.set(route.voter, detail);
    route.pausedUntil = now + PAUSE;
  }

  /** Sends a voter's calls elsewhere. If it answers after all, that still counts. */
  #leave(route: Route, now: number): void {
    route.avoidedUntil = now + AVOID_FOR;
    for (const call of route.relying) call.moveTo(this.#toResend, now);
  }

  #waiting(): Set<Call> {
    return this.#toResend.size ? this.#toResend : this.#unsent;
  }

  #choose(now: number): void {
    const avoided = (route: Route): number => Math.max(now, route.avoidedUntil);
    const distance = (route: Route): number => route.roundTrip - (route === this.#home ? CLEARLY_NEARER : 0);
    [this.#home] = this.#routes.filter((route) => route.credit).sort((a, b) => avoided(a) - avoided(b) || distance(a) - distance(b));
    this.#wake(now);
  }

  #wake(now: number): void {
    if (this.#waiting().size && this.#home?.hasRoom(now)) this.#home.wakeWriter();
  }

  /**
   * Acts on the passing of time, and returns the calls whose confirmations are overdue.
   * While the event loop is held up, answers lie unread. So voters get as much longer as this tick is late.
   */
  tick(seated: string[], late: number): Call[] {
    const now = performance.now();
    const judged = now - 2 * late;
    for (const call of this.#pending) {
      if (now - call.began <= this.timeout) break;
      this.#fail(call, `${this.#home ? 'the time is up' : 'no voter takes payments'}. ${describe(this.problems)}`.trim());
    }
    for (const route of this.#routes) {
      const pinging = route.pingDue || route.pongDue;
      if (!seated.includes(route.voter) || (pinging && judged - Math.max(route.pinged, route.heard) > DEAD_AFTER)) route.hangUp();
      else if (!pinging && now - route.pinged > PING_INTERVAL) {
        [route.pingDue, route.pinged] = [true, now];
        route.wakeWriter();
      }
      if (this.#stalls(route, judged) && this.#routes.some((other) => other !== route && other.credit)) {
        this.#leave(route, now);
        this.#patience = Math.min(MAX_PATIENCE, 2 * this.#patience); // If the whole cluster is slow, copies make it worse.
      }
    }
    this.#choose(now);
    const overdue: Call[] = [];
    const limit = Math.max(CONFIRMATION_PATIENCE, this.#usualWait);
    for (const call of this.#unconfirmed) {
      // While confirmations of earlier entries keep coming, this one is only queued, and reading it would add to the load.
      const queued = judged - this.#confirmed.at < limit && this.#confirmed.index < call.saved!.index;
      if (judged - call.since <= (queued ? MAX_PATIENCE : limit)) break;
      call.moveTo();
      overdue.push(call);
    }
    return overdue;
  }

  #stalls(route: Route, now: number): boolean {
    const [oldest] = route.relying;
    const quiet = now - route.answered > this.#patience + route.roundTrip;
    if (!oldest) return quiet && route === this.#home && this.#waiting().size > 0 && route.flights.size >= route.credit;
    return quiet || now - oldest.since > MAX_PATIENCE + this.#patience;
  }

  failAll(why: string): void {
    for (const call of this.#pending) this.#fail(call, why);
  }
}
