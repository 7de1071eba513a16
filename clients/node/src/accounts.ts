// Turns updates into postings, with no gap and no repeat. An update proves each account either by its owner's chain,
// which brings the movements too, or by its row. What a row shows to have moved is read from the account's history.
import { isNode } from './credentials.js';
import { MAX_PAGE, history } from './history.js';
import { type Movement, type Posting, movement } from './movements.js';
import type { Nodes } from './nodes.js';
import { whole } from './payment.js';
import type { Entry } from './tally/v1/common_pb.js';
import type { Line } from './tally/v1/proof_pb.js';
import { type Link, type Update, type Updates, hidesEntry } from './updates.js';

const [MAX_FOLLOWED, BACKLOG_IN_MEMORY] = [100_000, 100_000];

/** What is proved of one account. */
interface Account {
  readonly number: bigint;
  /** The size of the state at which it stood so. */
  through: bigint;
  /** If it is open. */
  owner?: string;
  last: bigint;
  /** The present update's links are all its movements that are yet to be given. */
  linked: boolean;
}

/** Each history's oldest movement, with the very oldest at the end. */
type Backlog = { oldest: Movement; rest: AsyncGenerator<Movement, undefined> }[];

async function refill(past: Backlog, rest: Backlog[0]['rest'], until: bigint): Promise<void> {
  const { value: oldest } = await rest.next();
  if (!oldest || oldest.index >= until) return;
  let [low, high] = [0, past.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (past[middle].oldest.index >= oldest.index) low = middle + 1;
    else high = middle;
  }
  past.splice(low, 0, { oldest, rest });
}

export class Accounts {
  readonly #all: Account[];
  readonly #byNumber: Map<bigint, Account>;
  readonly #readsAll: boolean;

  /** @param next all entries before it have been given */
  constructor(private readonly nodes: Nodes, numbers: Iterable<bigint>, private next: bigint, private readonly timeout: number) {
    const { identity } = nodes.dialer.credentials;
    this.#readsAll = isNode(identity) || identity.roles.includes('reader');
    this.#all = [...new Set(numbers)].map((number) => ({ number: whole('an account', number), through: 0n, last: 0n, linked: false }));
    if (this.#all.length === 0 || this.#all.length > MAX_FOLLOWED) throw new RangeError(`follow 1 to 100,000 accounts, not ${this.#all.length}`);
    this.#all.sort((a, b) => Number(a.number - b.number));
    this.#byNumber = new Map(this.#all.map((account) => [account.number, account]));
  }

  request(): { accounts: bigint[]; attachments: true; minIndex: bigint } {
    const minIndex = this.#all.reduce((a, b) => (a.through > b.through ? a : b)).through;
    return { accounts: [...this.#byNumber.keys()], attachments: true, minIndex };
  }

  /** The index up to which every account is proved. */
  proved(): bigint {
    return this.#all.reduce((a, b) => (a.through < b.through ? a : b)).through;
  }

  /** How many accounts are proved no further than an index. */
  waitingAt(index: bigint): number {
    return this.#all.filter(({ through }) => through <= index).length;
  }

  #touchedBy({ account, more }: Line): Account[] {
    return Array.from({ length: more + 1 }, (_, i) => this.#byNumber.get(account + BigInt(i))).filter((each) => each !== undefined);
  }

  #learn(update: Update): void {
    for (const account of this.#all) {
      const chained = account.owner !== undefined && account.through === update.before && update.chained.has(account.owner);
      account.linked = chained && this.next >= update.before;
      if (chained) account.through = update.size;
    }
    for (const link of update.links) {
      for (const account of link.lines.flatMap((line) => this.#touchedBy(line))) account.last = link.index;
    }
    for (const [number, row] of update.accounts) {
      const account = this.#byNumber.get(number);
      if (account) [account.through, account.owner, account.last] = [update.size, row?.owner, row?.lastIndex ?? 0n];
    }
  }

  /** Yields all that an update completes, and reads its entries. */
  async *take(update: Update, source: Updates): AsyncGenerator<Posting, void> {
    this.#learn(update);
    const [until, links] = [this.proved(), update.links.toReversed()];
    const past = await this.#openBacklog(until);
    while (links.length || past.length) {
      const index = [links.at(-1)?.index, past.at(-1)?.oldest.index].filter((each) => each !== undefined).reduce((a, b) => (a < b ? a : b));
      const movements = await this.#linked(links, index, source);
      while (past.at(-1)?.oldest.index === index) {
        const { oldest, rest } = past.pop()!;
        movements.push(oldest);
        await refill(past, rest, until);
      }
      if (movements.length && this.next <= index && index < until) {
        this.next = index + 1n;
        movements.sort((a, b) => Number(a.account - b.account));
        yield { index, movements, cursor: `${this.nodes.trust.genesis.cluster}:${this.next}` };
      }
    }
    if (this.next < until) this.next = until;
  }

  async #openBacklog(until: bigint): Promise<Backlog> {
    const past: Backlog = [];
    const moved = this.#all.filter(({ owner, linked, last }) => this.next < until && owner && !linked && last >= this.next);
    const limit = Math.min(MAX_PAGE, Math.floor(BACKLOG_IN_MEMORY / moved.length));
    for (const { number, last } of moved) {
      await refill(past, history(this.nodes, () => this.nodes.readers(), this.timeout, { account: number, floor: this.next, start: last, limit }), until);
    }
    return past;
  }

  /** Takes one entry's links from the end of a list, and returns their movements. It reads that entry if the node owes it. */
  async #linked(links: Link[], index: bigint, source: Updates): Promise<Movement[]> {
    const movements: Movement[] = [];
    let entry: Entry | undefined;
    while (links.at(-1)?.index === index) {
      const link = links.pop()!;
      const hidden = hidesEntry(link, this.#readsAll);
      for (const line of link.lines) {
        for (const { number, linked } of this.#touchedBy(line)) {
          if (!hidden) entry ??= await source.entryOf(link);
          if (linked) movements.push(movement(number, index, link.timeMs, line, hidden ? undefined : entry));
        }
      }
    }
    return movements;
  }
}
