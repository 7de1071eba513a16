import { type Waiting, readApprovals } from './approvals.js';
import { type Asset, readAsset } from './asset.js';
import { Call } from './call.js';
import { type Command, encodeCommand, readFields } from './commands.js';
import { RefusedError, messageOf } from './errors.js';
import { Follower } from './follower.js';
import { MAX_PAGE, history } from './history.js';
import { lookOut } from './lookout.js';
import type { Movement, Posting } from './movements.js';
import { Nodes } from './nodes.js';
import { Payer } from './payer.js';
import { type Encoded, type Payment, encodePayment, whole } from './payment.js';
import { readBalance } from './reads.js';
import type { Receipt } from './receipt.js';
import { Router } from './router.js';
import type { Balance } from './rows.js';
import { readSettings } from './settings.js';

/** A member's connection to a cluster. It returns only what two voters have signed, or what its own branch says. Make one, and share it. */
export class Tally {
  readonly #timeout: number;
  readonly #nodes: Nodes;
  readonly #router: Router;
  /** A client that only reads leaves the voters alone. */
  #payer: Payer | undefined;

  /** Reads a user's folder, or its connection.json. Nodes are dialled when they are needed. Each call may take so many milliseconds. */
  constructor(folder: string, { timeout = 10_000 }: { timeout?: number } = {}) {
    if (typeof timeout !== 'number' || !(timeout > 0)) throw new RangeError('the timeout must be a positive number');
    this.#timeout = timeout;
    this.#nodes = new Nodes(readSettings(folder));
    this.#router = new Router(timeout);
    void lookOut(this.#nodes, () => this.#router.isStranded());
  }

  get cluster(): string {
    return this.#nodes.trust.genesis.cluster;
  }

  /**
   * Books a payment, or finds that it was booked before. Payments that are under way together may be booked in any order.
   * It fails with RefusedError, with WaitingError, with RetryableError if the payment was never sent, or with UnknownOutcomeError.
   */
  pay(payment: Payment): Promise<Receipt> {
    return this.#send(() => encodePayment(payment));
  }

  /** Books any command of the ledger. It ends as pay does. */
  execute(command: Command): Promise<Receipt> {
    return this.#send(() => encodeCommand(readFields(command)));
  }

  /** Lists the commands that wait and that you have sent or may approve, oldest first, on the word of two voters. */
  async approvals(): Promise<Waiting[]> {
    const read = (start: bigint): ReturnType<typeof readApprovals> => this.#nodes.askTwoVoters(this.#timeout, (node) => readApprovals(node, start));
    const pages = [await read(0n)];
    for (let { next } = pages[0]; next; { next } = pages[pages.length - 1]) pages.push(await read(next));
    return pages.flatMap(({ page }) => page);
  }

  /** Books exactly that command. It ends as pay does. To reject it, execute { reject: { entry } }. */
  approve({ command, attachment }: Waiting, id = ''): Promise<Receipt> {
    return this.#send(() => ({ ...encodeCommand({ ...command, id }), ...(attachment?.length && { attachment: Buffer.from(attachment) }) }));
  }

  #send(encode: () => Encoded): Promise<Receipt> {
    return new Promise((resolve, reject) => {
      const { name, roles } = this.#nodes.dialer.credentials.identity;
      const call = new Call(encode(), name, resolve, reject);
      try {
        this.#nodes.checkUsable();
        if (!roles.includes('client')) throw new RefusedError('denied', `${name} cannot pay: that takes the role client`);
      } catch (error) {
        throw call.sent ? call.failure(messageOf(error)) : error;
      }
      this.#payer ??= new Payer(this.#nodes, this.#router);
      this.#router.add(call);
    });
  }

  /**
   * Proves an account in a state that has every payment which anybody made before this call.
   * With minIndex, any state of at least so many entries will do, which needs no voter. To read your own payment, give its index + 1n.
   * A RefusedError has the code "no_account" if the account is proved not to be open, and "denied" if it is another owner's.
   */
  async balance(account: bigint, { minIndex }: { minIndex?: bigint } = {}): Promise<Balance> {
    whole('an account', account);
    whole('an index', minIndex ?? 0n);
    const found = await this.#nodes.ask(this.#nodes.branchesFirst(), this.#timeout, (node) => readBalance(node, account, minIndex));
    if (!found) throw new RefusedError('no_account', `account ${account} is not open`);
    return found;
  }

  /** Yields an account's movements from an index on, oldest first. They end with the state that balance would give. */
  async *history(account: bigint, { since = 0n, minIndex }: { since?: bigint; minIndex?: bigint } = {}): AsyncGenerator<Movement, void> {
    const { lastIndex } = await this.balance(account, { minIndex });
    if (whole('an index', since) > lastIndex) return;
    yield* history(this.#nodes, () => this.#nodes.branchesFirst(), this.#timeout, { account, floor: since, start: lastIndex, limit: MAX_PAGE });
  }

  /**
   * Says what any open account holds, on the word of two voters.
   * A RefusedError has the code "no_account" if it is not open, and "invalid" if the cluster's upgrade is not finished.
   */
  async asset(account: bigint): Promise<Asset> {
    whole('an account', account);
    const found = await this.#nodes.askTwoVoters(this.#timeout, (node) => readAsset(node, account));
    if (Array.isArray(found)) throw new RefusedError(...found);
    return found;
  }

  /**
   * Yields the proved movements of up to 100,000 accounts, in the log's order, with no gap and no repeat.
   * It starts after the posting that had the cursor, or else at the start of the log. After an error, follow again from the last cursor.
   */
  follow(accounts: Iterable<bigint>, cursor = ''): AsyncGenerator<Posting, void> {
    return new Follower(this.#nodes, accounts, cursor, this.#timeout).postings();
  }

  /** Ends every call, and lets the process exit. A payment that was sent and not yet confirmed fails with UnknownOutcomeError. */
  close(): void {
    this.#payer?.close();
    this.#nodes.dialer.close();
  }
}
