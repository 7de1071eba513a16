// Chooses the nodes that a read goes to, and turns to the next when one fails, lies or is slow.
import { isDeepStrictEqual } from 'node:util';
import { BranchKey } from './branch-key.js';
import { Dialer, type Target, nameOf } from './dialer.js';
import { RefusedError, RetryableError, UnverifiedError, describe, messageOf } from './errors.js';
import { Node, NodeError, OUT_OF_RANGE, PERMISSION_DENIED, UNAVAILABLE } from './node.js';
import type { Settings } from './settings.js';
import { LedgerService } from './tally/v1/ledger_pb.js';
import { Trust } from './verify/trust.js';
import { ProofError, RetiredError } from './verify/wire.js';

export const PAUSE = 100;
const [HEDGE, HELD_UP_AFTER, KEY_PATIENCE] = [250, 1000, 2000];

/** One node's part in a read. It returns only what it has verified. */
type Question<T> = (node: Node) => Promise<T>;

export const isLie = (error: unknown): boolean => error instanceof ProofError && !(error instanceof RetiredError);

export function warnIfLie(target: Target, error: unknown): void {
  if (isLie(error)) process.emitWarning(`an answer of ${nameOf(target)} failed verification: ${messageOf(error)}`, 'Tally');
}

/** The error of a call that no node has served. */
export function failureOf(problems: Map<string, unknown>): Error {
  const why = describe(problems);
  return [...problems.values()].some(isLie) ? new UnverifiedError(`no answer verifies: ${why}`) : new RetryableError(`no node could answer: ${why}`);
}

/** No proof covers a denial, so it takes the word of two voters. */
export class Denials {
  readonly #voters = new Set<string>();

  hear({ voter }: Target, error: unknown): void {
    if (voter && this.#voters.add(voter).size > 1) throw new RefusedError('denied', messageOf(error));
  }
}

export class Nodes {
  readonly trust: Trust;
  readonly dialer: Dialer;
  /** A read is held up by voters, which may have retired. */
  lost = false;
  readonly #known = new Map<string, Node>();
  #favourite = '';

  constructor(settings: Settings) {
    this.trust = new Trust(settings.genesis);
    this.dialer = new Dialer(settings, this.trust, () => this.everybody().map(({ address }) => address));
  }

  node(target: Target): Node {
    const node = this.#known.get(nameOf(target)) ?? new Node(target, this.dialer, this.trust, new BranchKey((shown) => this.#isOwnKey(shown)));
    this.#known.set(nameOf(target), node);
    return node;
  }

  #isOwnKey(certificate: Buffer): Promise<boolean> {
    return this.askTwoVoters(KEY_PATIENCE, async (node) => (await node.call(LedgerService.method.checkBranch, { certificate })).valid);
  }

  branchesFirst(): Target[] {
    return [...this.dialer.settings.branches.map((address) => ({ address, branch: true })), ...this.readers()];
  }

  voters(): Target[] {
    return this.trust.membership.seats.map(({ address, identity }) => ({ address, voter: identity }));
  }

  /** The learners of the connection file, or else the voters. Those join the list if it names one that has retired. */
  readers(): Target[] {
    const { learners } = this.dialer.settings;
    return learners.length && !learners.some((address) => this.trust.hasLeft(address)) ? learners.map((address) => ({ address })) : this.everybody();
  }

  everybody(): Target[] {
    const { voters, learners } = this.dialer.settings;
    const all = [...this.voters(), ...[...voters, ...learners].map((address) => ({ address }))];
    return all.filter((target) => all.find(({ address }) => address === target.address) === target);
  }

  heldUpBy(targets: Target[]): void {
    this.lost ||= this.voters().some((voter) => targets.some(({ address }) => address === voter.address));
  }

  /** Has the next read start at another node than the one that answered last. */
  moveOn(): void {
    const readers = this.#inTurn(this.readers());
    this.#favourite = nameOf(readers[1 % readers.length]);
  }

  #inTurn(targets: Target[]): Target[] {
    const first = Math.max(0, targets.map(nameOf).indexOf(this.#favourite));
    return [...targets.slice(first), ...targets.slice(0, first)].sort((a, b) => Number(!a.branch) - Number(!b.branch));
  }

  checkUsable(): void {
    if (this.trust.conflict) throw new UnverifiedError(this.trust.conflict);
    if (this.dialer.closed) throw new RetryableError('the client is closed');
  }

  /** Returns the first answer that verifies. */
  async ask<T>(targets: Target[], timeout: number, question: Question<T>): Promise<T> {
    const race = new Race(this, question);
    race.enter(this.#inTurn(targets));
    const { target, answer } = await race.run(performance.now() + timeout);
    this.#favourite = nameOf(target);
    return answer;
  }

  /** Returns an answer that no proof covers, once two voters have given it. */
  askTwoVoters<T>(timeout: number, question: Question<T>): Promise<T> {
    const said = new Map<Node, T>();
    return this.ask(this.voters(), timeout, async (node) => {
      const answer = await question(node);
      const agreeing = [...said.set(node, answer).values()].filter((other) => isDeepStrictEqual(other, answer));
      if (agreeing.length < 2) throw new Error('no second voter has given the same answer');
      return answer;
    });
  }
}

/** One read. A node that has failed gets another turn after a pause, and one that has lied or refused gets none. */
class Race<T> {
  readonly #waiting: { target: Target; notBefore: number }[] = [];
  readonly #ended: ({ target: Target; answer: T } | { target: Target; error: unknown })[] = [];
  readonly #problems = new Map<string, unknown>();
  readonly #entered: Target[] = [];
  readonly #began = performance.now();
  readonly #denials = new Denials();
  #epoch: bigint;
  #wake: (() => void) | undefined;

  constructor(private readonly nodes: Nodes, private readonly question: Question<T>) {
    this.#epoch = nodes.trust.membership.epoch;
  }

  enter(targets: Target[]): void {
    for (const target of targets) {
      if (this.#problems.has(nameOf(target))) continue;
      this.#problems.set(nameOf(target), 'no answer');
      this.#entered.push(target);
      this.#waiting.push({ target, notBefore: 0 });
    }
  }

  async run(deadline: number): Promise<{ target: Target; answer: T }> {
    for (let hedge = 0, running = 0; ; ) {
      this.nodes.checkUsable();
      this.#followSeats();
      const [now, ended] = [performance.now(), this.#ended.shift()];
      const nextTurn = this.#waiting.length ? Math.max(hedge, this.#waiting[0].notBefore) : now + HEDGE;
      if (ended) {
        if ('answer' in ended) return ended;
        this.#failed(ended.target, ended.error);
        [hedge, running] = [0, running - 1];
      } else if (now >= deadline || running + this.#waiting.length === 0) {
        throw failureOf(this.#problems);
      } else if (nextTurn <= now) {
        void this.#attempt(this.#waiting.shift()!.target);
        [hedge, running] = [now + HEDGE, running + 1];
      } else {
        const timer = setTimeout(() => this.#wake?.(), Math.min(nextTurn, deadline) - now);
        await new Promise<void>((resolve) => (this.#wake = resolve));
        clearTimeout(timer);
      }
    }
  }

  /** Turns to the present voters, if it has asked any that have retired. */
  #followSeats(): void {
    const { trust } = this.nodes;
    if (performance.now() - this.#began > HELD_UP_AFTER) this.nodes.heldUpBy(this.#entered);
    if (this.#epoch !== trust.membership.epoch && this.#entered.some((target) => target.voter || trust.hasLeft(target.address))) {
      this.#epoch = trust.membership.epoch;
      this.enter(this.nodes.voters());
    }
  }

  async #attempt(target: Target): Promise<void> {
    try {
      this.#ended.push({ target, answer: await this.question(this.nodes.node(target)) });
    } catch (error) {
      this.#ended.push({ target, error });
    }
    this.#wake?.();
  }

  #failed(target: Target, error: unknown): void {
    this.#problems.set(nameOf(target), error);
    warnIfLie(target, error);
    const code = error instanceof NodeError ? error.code : 0;
    if (!target.voter && (code === UNAVAILABLE || error instanceof ProofError)) this.nodes.node(target).tryAnotherConnection();
    if (code === PERMISSION_DENIED) this.#denials.hear(target, error);
    if (code === PERMISSION_DENIED || code === OUT_OF_RANGE) {
      this.enter(this.nodes.voters()); // Only they can deny a read, and one may have what this node has pruned.
    } else if (!isLie(error)) {
      this.#waiting.push({ target, notBefore: performance.now() + PAUSE });
    }
  }
}
