import { setTimeout as sleep } from 'node:timers/promises';
import { debuglog } from 'node:util';
import type { Call } from './call.js';
import { nameOf } from './dialer.js';
import { type Nodes, warnIfLie } from './nodes.js';
import { readResult } from './reads.js';
import type { Router } from './router.js';
import { SEATS } from './verify/membership.js';
import { VoterStream } from './voter-stream.js';

const [TICK, MIN_REDIAL, MAX_REDIAL] = [20, 50, 1000];
const RESULT_READERS = 32;

/** Runs the connections and the timer that payments need. */
export class Payer {
  readonly #timer = setInterval(() => this.#tick(), TICK);
  readonly #overdue = new Set<Call>();
  #readers = 0;
  #ticked = performance.now();

  constructor(private readonly nodes: Nodes, private readonly router: Router) {
    for (let seat = 0; seat < SEATS; seat++) void this.#keepConnected(seat);
  }

  async #keepConnected(seat: number): Promise<void> {
    const { dialer, trust } = this.nodes;
    for (let pause = MIN_REDIAL; !dialer.closed; ) {
      const [voter, began] = [this.nodes.voters()[seat], performance.now()];
      try {
        const frames = await dialer.dial(voter, 'tally-submit/1');
        await new VoterStream(nameOf(voter), frames, this.router, trust, dialer.credentials.identity.name).run();
      } catch (error) {
        this.router.problems.set(nameOf(voter), error);
        warnIfLie(voter, error);
      }
      pause = performance.now() - began > MAX_REDIAL ? MIN_REDIAL : Math.min(2 * pause, MAX_REDIAL);
      await sleep((pause * (1 + Math.random())) / 2, undefined, { ref: false });
    }
  }

  #tick(): void {
    const late = Math.max(0, performance.now() - this.#ticked - TICK);
    this.#ticked = performance.now();
    if (this.nodes.trust.conflict) this.router.failAll(this.nodes.trust.conflict);
    for (const call of this.router.tick(this.nodes.voters().map(nameOf), late)) {
      this.#overdue.add(call);
      if (this.#readers < RESULT_READERS) void this.#readResults();
    }
  }

  async #readResults(): Promise<void> {
    this.#readers++;
    for (const call of this.#overdue) {
      this.#overdue.delete(call);
      try {
        if (!this.router.isPending(call)) continue;
        const { index } = call.saved!;
        this.router.confirm(call, await this.nodes.ask(this.nodes.everybody(), this.router.timeout, (node) => readResult(node, index)));
      } catch (error) {
        // Its confirmation may still come. If not, its deadline ends it.
        debuglog('tally')('no node proves the result of %s: %s', call.message.id, error);
      }
    }
    this.#readers--;
  }

  close(): void {
    clearInterval(this.#timer);
    this.router.failAll('the client was closed');
  }
}
