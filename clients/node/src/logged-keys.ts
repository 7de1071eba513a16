// What the log says of the nodes' keys. Any node may tell, since each row comes with its proof.
import { X509Certificate } from 'node:crypto';
import { debuglog } from 'node:util';
import { Authorities, type StoredTrust, generation } from './authorities.js';
import { type Credentials, checkUnrevoked, fingerprint, identityOf, serial } from './credentials.js';
import { type Fact, type JoinAnswer, provedFacts } from './verify/facts.js';
import type { Trust } from './verify/trust.js';
import { base64, utf8 } from './verify/wire.js';

const [HOLDER, TRUST] = [6, 7];
const [ASK_EVERY, LEAST_GAP, NEWS_PATIENCE] = [15_000, 1000, 1000];

interface Row extends StoredTrust {
  keys?: { fingerprint: string }[];
  trust?: StoredTrust;
}

/** Learns the CAs, the revocations, and which keys from the voters' issuing CAs the log lists. It keeps them only in memory. */
export class LoggedKeys {
  readonly #revoked = new Map<bigint, number>();
  /** A key that has ended since is among the revocations. */
  readonly #listed = new Set<string>();
  #heard: Promise<void> | undefined;
  #asked = 0;
  #gap = ASK_EVERY;

  constructor(
    private readonly trust: Trust,
    private readonly credentials: Credentials,
    private readonly addresses: () => string[],
    private readonly exchange: (address: string, request: Uint8Array) => Promise<Buffer>,
    private readonly recheck: () => void,
  ) {}

  /** Asks again when that is due, once the client has dialled. */
  keepCurrent(): void {
    if (this.#heard && performance.now() > this.#asked + this.#gap) this.#heard = this.#askAll();
  }

  /** Brings the next asking forward, since a handshake has met what may be a new CA. */
  hurry(): void {
    this.#gap = LEAST_GAP;
  }

  /** Waits a moment for two answers, since one may be a thief's, with old rows. */
  awaitNews(): Promise<void> {
    this.keepCurrent();
    return (this.#heard ??= this.#askAll());
  }

  #askAll(): Promise<void> {
    [this.#asked, this.#gap] = [performance.now(), ASK_EVERY];
    return new Promise((heard) => {
      let answers = 0;
      const ask = async (address: string): Promise<void> => {
        if ((await this.#ask(address, {})) && ++answers > 1) heard();
      };
      void Promise.all(this.addresses().map(ask)).then(() => heard());
      setTimeout(heard, NEWS_PATIENCE).unref();
    });
  }

  async #ask(address: string, fields: object): Promise<boolean> {
    const request = { ...fields, cluster: this.trust.genesis.cluster, known_epoch: Number(this.trust.membership.epoch) };
    try {
      const answer = JSON.parse((await this.exchange(address, utf8(JSON.stringify(request)))).toString()) as JoinAnswer;
      for (const fact of provedFacts(this.trust, answer)) this.#learn(fact);
      return !answer.error;
    } catch (error) {
      debuglog('tally')("%s proves nothing of the nodes' keys: %s", address, error);
      return false;
    }
  }

  #learn({ type, key, value }: Fact): void {
    if (!value.length || (type !== HOLDER && type !== TRUST)) return;
    const row = JSON.parse(value.toString()) as Row;
    if (type === HOLDER) return row.keys?.forEach((each) => this.#listed.add(each.fingerprint));
    const news = Object.entries((row.trust ?? row).revoked ?? {}).filter(([digits, time]) => time > (this.#revoked.get(serial(digits)) ?? 0));
    for (const [digits, time] of news) this.#revoked.set(serial(digits), time);
    if (news.length) this.recheck();
    if (key !== 'authorities' || !row.trust) return;
    this.credentials.learn(Authorities.stored(row.trust));
    this.recheck();
  }

  check(der: Buffer): void {
    const certificate = new X509Certificate(der);
    this.credentials.judge(certificate);
    checkUnrevoked(this.#revoked, certificate);
  }

  /** An issuing key lives on a voter, and may be stolen. So its certificates count only once some node proves them listed. */
  async demandListed(der: Buffer, address: string): Promise<void> {
    const certificate = new X509Certificate(der);
    if (!generation(certificate.issuer)) return;
    const node = identityOf(certificate);
    const listing = { name: node.name, fingerprint: base64(fingerprint(certificate, node)), certificate: base64(der) };
    for (const addresses of [[address], this.addresses().filter((other) => other !== address)]) {
      if (!this.#listed.has(listing.fingerprint)) await Promise.all(addresses.map((each) => this.#ask(each, { listing })));
    }
    if (!this.#listed.has(listing.fingerprint)) throw new Error(`no node proves that the log lists this key of ${node.name}`);
  }
}
