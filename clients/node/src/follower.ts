// Follows accounts at one node after another. It leaves a node that fails, lies or stands still.
import { setTimeout as sleep } from 'node:timers/promises';
import { create, toBinary } from '@bufbuild/protobuf';
import { Accounts } from './accounts.js';
import { type Target, nameOf } from './dialer.js';
import { TallyError } from './errors.js';
import type { Posting } from './movements.js';
import { NodeError, PERMISSION_DENIED } from './node.js';
import { Denials, type Nodes, PAUSE, failureOf, isLie, warnIfLie } from './nodes.js';
import { FollowRequestSchema } from './tally/v1/follow_pb.js';
import { Updates } from './updates.js';
import type { Genesis } from './verify/genesis.js';

const MAX_PAUSE = 1000;
/** Even an idle log gets a new certificate five times a second. */
const CUT_OFF_AFTER = 2000;
const HOLDING_BACK_AFTER = 15_000;
/** How many entries follow the newest state of an idle log: its checkpoint, and the seats' hashes. */
const IDLE_ENTRIES = 5n;
/** A node sends rows 1,024 at a time. Far fewer are no progress. */
const LEAST_ROWS = 64;

function indexOf(cursor: string, genesis: Genesis): bigint {
  const parts = /^([0-9a-f]{64}):(\d{1,18})$/.exec(cursor);
  if (!parts) throw new RangeError('a cursor is a cluster id, a colon and an index');
  const [readIn, index] = [parts[1], BigInt(parts[2])];
  const shared = readIn === genesis.cluster ? index : genesis.inheritedFrom(readIn);
  if (shared === undefined) throw new RangeError('the cursor is of neither this cluster nor an ancestor of it');
  if (index <= shared) return index;
  const advice = `void what you read from index ${shared} on, and follow from ${readIn}:${shared}`;
  throw new RangeError(`the cursor is past what this successor has inherited; ${advice}`);
}

export class Follower {
  readonly #accounts: Accounts;
  /** What each node has done wrong since one last moved on. */
  readonly #problems = new Map<string, unknown>();
  #denials = new Denials();
  #moved = 0;
  #newestTime = 0n;

  constructor(private readonly nodes: Nodes, numbers: Iterable<bigint>, cursor: string, private readonly timeout: number) {
    this.#accounts = new Accounts(nodes, numbers, cursor ? indexOf(cursor, nodes.trust.genesis) : 0n, timeout);
  }

  #movedOn(): void {
    this.#moved = performance.now();
    this.#problems.clear();
    this.#denials = new Denials();
  }

  /** It ends once all nodes have lied, or all have failed and the timeout has passed with no progress. */
  async *postings(): AsyncGenerator<Posting, void> {
    this.#movedOn();
    // A learner's refusal proves nothing, so the voters are asked next.
    for (let turn = 0, denied = false; ; turn++) {
      this.nodes.checkUsable();
      const targets = denied ? this.nodes.voters() : this.nodes.readers();
      const target = targets[turn % targets.length];
      try {
        yield* this.#follow(target);
      } catch (error) {
        if (error instanceof TallyError) throw error;
        this.#problems.set(nameOf(target), error);
        this.nodes.heldUpBy([target]);
        warnIfLie(target, error);
        if (error instanceof NodeError && error.code === PERMISSION_DENIED) {
          this.#denials.hear(target, error);
          if (!denied) {
            denied = true;
            continue;
          }
        }
      }
      const hopeless = [...this.#problems.values()].every(isLie) || performance.now() - this.#moved > this.timeout;
      if (hopeless && targets.every((each) => this.#problems.has(nameOf(each)))) throw failureOf(this.#problems);
      await sleep(Math.min(PAUSE + performance.now() - this.#moved, MAX_PAUSE));
    }
  }

  async *#follow(target: Target): AsyncGenerator<Posting, void> {
    const [accounts, request] = [this.#accounts, create(FollowRequestSchema, this.#accounts.request())];
    const frames = await this.nodes.dialer.stream(target, 'LedgerService/Follow', toBinary(FollowRequestSchema, request));
    const updates = new Updates(this.nodes.node(target), frames, request.minIndex);
    let current = performance.now(); // Up to then, the node is known to have held nothing back.
    try {
      for (let logTime = 0n, ticked = current; ; ) {
        const [tail, update] = await updates.next();
        const before = accounts.proved();
        let further = false;
        if (update) {
          const waiting = accounts.waitingAt(before);
          for await (const posting of accounts.take(update, updates)) {
            yield posting;
            this.#movedOn(); // The time that the caller took is no node's fault.
            current = this.#moved;
          }
          further = accounts.waitingAt(before) <= Math.max(0, waiting - LEAST_ROWS);
        }
        if (further || tail.time > logTime) [logTime, ticked] = [tail.time, performance.now()];
        if (further || (logTime > this.#newestTime && tail.size <= before + IDLE_ENTRIES)) {
          if (logTime > this.#newestTime) this.#newestTime = logTime;
          this.#movedOn();
          // A certificate proves the log idle only until its own time. A wrong clock here costs only a change of node.
          current = Math.max(current, this.#moved - (further ? 0 : Math.max(0, Date.now() - Number(logTime))));
        }
        if (performance.now() - ticked > CUT_OFF_AFTER) throw new Error('its log stands still');
        if (performance.now() - current > HOLDING_BACK_AFTER) throw new Error('it holds entries back');
      }
    } finally {
      frames.close();
    }
  }
}
